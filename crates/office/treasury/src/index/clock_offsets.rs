//! The errors of chargers' clocks, from the reports in their final entries.

use cowbridge_protocol::ChargerId;

use crate::accounting::hosts::Hosts;
use crate::accounting::sales::Session;
use crate::{DAY_S, Result, Treasury};

/// A charger that starts with a slow clock reports that to its third visitor.
const UNREPORTED_SALE_COUNT: u32 = 2;

/// A report whose offset differs from the one before it.
pub(crate) struct ClockReport {
    pub charger: ChargerId,
    pub sequence: u32,
    pub entry_time: i64,
    pub offset_minutes: i32,
}

#[derive(Clone, Copy)]
pub(crate) struct ClockOffsets<'a> {
    treasury: &'a Treasury,
}

impl<'a> ClockOffsets<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    fn get_offset_minutes(self, charger: ChargerId, sequence: u32) -> Result<i32> {
        let sql = "SELECT offset_minutes FROM clock_offsets WHERE charger = ? AND sequence <= ? ORDER BY sequence DESC LIMIT 1";
        Ok(self.treasury.find_row(sql, (charger, sequence))?.unwrap_or(0))
    }

    /// Returns the session's start by the clocks of the charger's visitors.
    pub fn correct_start_time(self, session: &Session) -> Result<i64> {
        Ok(session.start_time - 60 * i64::from(self.get_offset_minutes(session.charger, session.sequence)?))
    }

    /// The sessions before the report must be in the index.
    pub fn store_report(self, report: &ClockReport, time: i64) -> Result<()> {
        let &ClockReport { charger, mut sequence, entry_time, mut offset_minutes } = report;
        // A charger whose clock is before the founding corrects the times of its entries itself.
        if entry_time - 60 * i64::from(offset_minutes) > time + DAY_S {
            offset_minutes = 0;
        }
        if offset_minutes < self.get_offset_minutes(charger, sequence)?.min(0) {
            let sql = "SELECT coalesce(min(sequence), ?2) FROM (
                           SELECT sequence FROM sessions WHERE charger = ?1 AND sequence < ?2
                           AND sequence >= (SELECT coalesce(max(sequence), 0) FROM clock_offsets WHERE charger = ?1)
                           ORDER BY sequence DESC LIMIT ?3)";
            sequence = self.treasury.query_row(sql, (charger, sequence, UNREPORTED_SALE_COUNT))?;
        }
        self.treasury.execute("REPLACE INTO clock_offsets VALUES (?, ?, ?)", (charger, sequence, offset_minutes))?;
        Hosts::new(self.treasury).reattribute_sales(charger)
    }
}
