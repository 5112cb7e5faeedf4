//! Which of the recent office records the chargers around this one need. Most records concern one driver's chargers, and only
//! the nodes that apply those valleys read them.

use std::collections::VecDeque;

use cowbridge_protocol::{ChargerId, Grant, PrivateRecord, Recall, RecordNumber};

use crate::consensus::Consensus;
use crate::replica::HORIZON_S;
use crate::{Replica, ValleyState};

/// Four times the usual arrivals within the horizon.
const MAX_RECORD_COUNT: usize = 8_192;

/// The numbers with their arrival times, oldest first. It is in memory only.
#[derive(Default)]
pub(super) struct LocalRecords(VecDeque<(i64, RecordNumber)>);

/// Returns whether `record` names a charger for which `is_local` holds, or concerns no particular chargers.
fn is_local_record(record: &PrivateRecord, is_local: impl Fn(ChargerId) -> bool) -> bool {
    match record {
        PrivateRecord::Grant(Grant { totals_wh: amounts_wh, .. })
        | PrivateRecord::Recall(Recall { limits_wh: amounts_wh, .. })
        | PrivateRecord::WriteOff { amounts_wh, .. } => amounts_wh.iter().any(|&(charger, _)| is_local(charger)),
        _ => true,
    }
}

impl LocalRecords {
    /// Call it once the replica holds the record `number`.
    pub fn note_arrival(&mut self, number: RecordNumber, consensus: &Consensus, replica: &Replica, time: i64) {
        let is_local = |charger| {
            consensus.find_committee(charger, replica).is_some_and(|committee| {
                committee.is_nearby() || replica.get_valley_target(committee.get_valley()) == ValleyState::Applied
            })
        };
        if replica.read_private_record(number).is_none_or(|record| is_local_record(&record, is_local)) {
            while let Some(&(oldest_time, _)) = self.0.front()
                && (self.0.len() >= MAX_RECORD_COUNT || time.abs_diff(oldest_time) > HORIZON_S as u64)
            {
                self.0.pop_front();
            }
            self.0.push_back((time, number));
        }
    }

    /// Lists the last arrival first.
    pub fn list_numbers(&self) -> impl Iterator<Item = RecordNumber> {
        self.0.iter().rev().map(|&(_, number)| number)
    }
}
