//! Sales that a retirement has overtaken, and the treasurer's decisions. A retired charger's key may be stolen, so none is
//! booked by itself, unless its charger continues in a successor log.

use std::collections::{HashMap, HashSet};

use cowbridge_office::{
    AcceptedRedemption, AcceptedSale, DebtChange, LateEntries, LateSale, PendingClose, PendingSession,
};
use cowbridge_protocol::{ChargerId, DriverId, VoucherHash};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Result, Treasury};

#[derive(Debug, thiserror::Error)]
pub enum LateSaleError {
    #[error("charger={0:?} has no late sale that waits for a decision; see `office late-sales`")]
    NoneOpen(String),
    #[error("no authorized late sale waits for a decision, except disputed ones; see `office late-sales`")]
    NoneAuthorized,
    #[error(
        "charger={charger:?} has no late sale with sequence={sequence} that can be decided; see `office late-sales`"
    )]
    NotDecidable { charger: String, sequence: u32 },
    #[error("charger={0:?} is convicted, so its late sales cannot be booked; `office correct-payout` pays its host")]
    Convicted(String),
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LateSaleState {
    Open,
    Accepted,
    Rejected,
}

impl LateSaleState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Accepted => "accepted",
            Self::Rejected => "rejected",
        }
    }
}

/// A late payment, or a final one whose close is late.
#[derive(Debug, Deserialize, Serialize)]
pub struct LateSaleRow {
    pub charger: String,
    pub sequence: u32,
    pub driver: DriverId,
    pub member_id: Option<String>,
    /// By the charger's clock.
    pub start_time: i64,
    pub paid_wh: i64,
    /// `None` until the close arrives.
    pub delivered_wh: Option<i64>,
    /// Whether the office has checked the driver's authorization.
    pub is_authorized: bool,
    pub state: LateSaleState,
    /// Whether the payment is final and billed, so that only its close is decided.
    pub is_close: bool,
}

impl LateSaleRow {
    pub fn get_kind_name(&self) -> &'static str {
        if self.is_close { "close" } else { "sale" }
    }

    /// Returns what the decision means for the member and the host, or `None` while it is open.
    pub fn describe_decision(&self) -> Option<&'static str> {
        match (self.state, self.is_close) {
            (LateSaleState::Open, _) => None,
            (LateSaleState::Accepted, false) => Some(
                "The member is billed, and the host is paid. If the credit was replaced, the member owes its value.",
            ),
            (LateSaleState::Rejected, false) => Some("Nobody is billed, and no host is paid."),
            (LateSaleState::Accepted, true) => {
                Some("The close is booked: only the delivered energy of the final payment is billed and paid out.")
            }
            (LateSaleState::Rejected, true) => {
                Some("The close is discarded: the whole final payment stays billed, and the host is paid for it.")
            }
        }
    }
}

#[derive(Clone, Copy)]
pub struct LateSaleIndex<'a> {
    treasury: &'a Treasury,
}

impl<'a> LateSaleIndex<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Adds new sales and closes, and the closes and authorizations of known ones.
    pub fn store_late_entries(self, entries: LateEntries) -> Result<()> {
        let LateEntries { sales, closes, debt_changes, redemptions, ended_logs } = entries;
        let entries = debt_changes.chunk_by(|left, right| (left.0, left.1.sequence) == (right.0, right.1.sequence));
        for (position, &(charger, change)) in entries.flat_map(|changes| (0_u32..).zip(changes)) {
            self.treasury.execute(
                "INSERT INTO late_debt_changes VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)
                 ON CONFLICT DO UPDATE SET key_record = ?7 WHERE key_record IS NULL AND ?7 NOT NULL AND driver = ?4",
                (
                    charger,
                    change.sequence,
                    position,
                    change.driver,
                    change.change_wh,
                    change.payment_sequence,
                    change.key_record,
                ),
            )?;
        }
        for LateSale { charger, session, is_authorized } in sales {
            let PendingSession { sequence, driver, start_time, paid_wh, returned_wh, duration_minutes, .. } = session;
            let sql = "SELECT EXISTS (SELECT 1 FROM late_sales WHERE charger = ? AND sequence = ?)";
            if !self.treasury.query_row::<bool>(sql, (charger, sequence))? {
                crate::SaleTermIndex::new(self.treasury).store_terms(charger, sequence, &session.terms)?;
            }
            self.treasury.execute(
                "INSERT INTO late_sales VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, 'open') ON CONFLICT DO UPDATE
                 SET returned_wh = coalesce(returned_wh, ?6), duration_minutes = coalesce(duration_minutes, ?7),
                     is_authorized = is_authorized OR ?8
                 WHERE (driver, start_time, paid_wh) = (?3, ?4, ?5)",
                (charger, sequence, driver, start_time, paid_wh, returned_wh, duration_minutes, is_authorized),
            )?;
        }
        for (charger, PendingClose { sequence, payment_sequence, driver, returned_wh, duration_minutes }) in closes {
            self.treasury.execute(
                "INSERT OR IGNORE INTO late_closes VALUES (?, ?, ?, ?, ?, ?, 'open')",
                (charger, payment_sequence, sequence, driver, returned_wh, duration_minutes),
            )?;
            // The payment of a late sale can become final before its close arrives.
            self.treasury.execute(
                "UPDATE late_sales SET (returned_wh, duration_minutes) = (?, ?)
                 WHERE (charger, sequence, driver) = (?, ?, ?) AND returned_wh IS NULL",
                (returned_wh, duration_minutes, charger, payment_sequence, driver),
            )?;
        }
        for charger in ended_logs {
            for sql in [
                "UPDATE late_sales SET state = 'accepted' WHERE charger = ? AND state = 'open' AND is_authorized",
                "UPDATE late_closes SET state = 'accepted' WHERE charger = ? AND state = 'open'",
            ] {
                self.treasury.execute(sql, [charger])?;
            }
        }
        redemptions.into_iter().try_for_each(|redemption| self.accept_redemption(redemption))
    }

    /// Only the holder of a code can redeem it, so a stolen charger key gains nothing from a voucher that is neither
    /// blocked nor valid elsewhere. The rest of its credit is replaced at once, so it waits for the decisions on the
    /// sales that it has paid for.
    fn accept_redemption(self, (charger, hash, driver): (ChargerId, VoucherHash, DriverId)) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO accepted_redemptions
                   SELECT hash, ?2, ?3 FROM voucher_hashes JOIN vouchers USING (batch, number, charger)
                   WHERE hash = ?1 AND NOT is_blocked
                   AND NOT EXISTS (SELECT 1 FROM late_sales WHERE charger = ?2 AND driver = ?3 AND state = 'open')";
        self.treasury.execute(sql, (hash.0, charger, driver)).map(drop)
    }

    pub fn list_accepted_redemptions(self) -> Result<Vec<AcceptedRedemption>> {
        let sql = "SELECT hash, late.charger, driver, amount_wh FROM accepted_redemptions AS late
                   CROSS JOIN voucher_hashes USING (hash) CROSS JOIN voucher_batches USING (batch)";
        let build_redemption = |(hash, charger, driver, amount_wh): (ByteBuf, _, _, _)| {
            Ok(AcceptedRedemption { charger, hash: cowbridge_protocol::codec::decode(&hash)?, driver, amount_wh })
        };
        self.treasury.query_rows(sql, [])?.into_iter().map(build_redemption).collect()
    }

    /// Deletes the sales and closes that have become final without being accepted.
    pub fn delete_final_sales(self) -> Result<()> {
        self.treasury.execute_batch(
            "DELETE FROM late_sales
             WHERE state != 'accepted' AND sequence < (SELECT length FROM cursors WHERE charger = late_sales.charger);
             DELETE FROM late_sale_checks WHERE (charger, sequence) NOT IN (SELECT charger, sequence FROM late_sales);
             DELETE FROM late_closes
             WHERE state != 'accepted' AND sequence < (SELECT length FROM cursors WHERE charger = late_closes.charger)",
        )
    }

    /// Returns them in the order of their postings.
    pub fn list_debt_changes(self) -> Result<Vec<(ChargerId, DebtChange)>> {
        let sql = "SELECT charger, sequence, driver, change_wh, payment_sequence, key_record FROM late_debt_changes
                   ORDER BY charger, sequence, position";
        let build_change = |(charger, sequence, driver, change_wh, payment_sequence, key_record)| {
            (charger, DebtChange { sequence, driver, change_wh, payment_sequence, key_record })
        };
        Ok(self.treasury.query_rows(sql, [])?.into_iter().map(build_change).collect())
    }

    pub fn list_accepted_sales(self) -> Result<Vec<AcceptedSale>> {
        self.treasury.query_rows("SELECT * FROM accepted_sales", [])
    }

    pub fn list_late_sales(self) -> Result<Vec<LateSaleRow>> {
        self.treasury.query_rows(
            "SELECT chargers.name AS charger, sequence, driver, member_id, start_time, paid_wh,
                    paid_wh - returned_wh AS delivered_wh, is_authorized, state,
                    (charger, sequence) NOT IN (SELECT charger, sequence FROM late_sales) AS is_close
             FROM late_decisions JOIN chargers USING (charger) LEFT JOIN members USING (driver)
             ORDER BY chargers.name, sequence",
            [],
        )
    }

    /// Returns the name of each charger with sales that wait for the treasurer, and their number.
    pub fn count_open_sales(self) -> Result<Vec<(String, u32)>> {
        self.treasury.query_rows("SELECT name, count(*) FROM open_late_sales GROUP BY name", [])
    }

    /// Decides the sale at `sequence`, or else all open ones of `charger`, and returns them. A rejected sale can still be
    /// accepted by its sequence number. The next refresh books the accepted ones.
    ///
    /// Rejecting a close bills its whole payment, so that needs `sequence`. Without it, closes are always accepted.
    pub fn decide_sales(
        self,
        charger: ChargerId,
        sequence: Option<u32>,
        is_accepted: bool,
    ) -> Result<Vec<LateSaleRow>> {
        let sql = "SELECT name, standing = 'convicted' FROM chargers WHERE charger = ?";
        let (name, is_convicted): (String, bool) = self.treasury.query_row(sql, [charger])?;
        if is_accepted && is_convicted {
            return Err(LateSaleError::Convicted(name).into());
        }
        let is_selected = |row: &LateSaleRow| match sequence {
            Some(sequence) => row.sequence == sequence && row.state != LateSaleState::Accepted,
            None => row.state == LateSaleState::Open,
        };
        let list_selected = || -> Result<_> {
            Ok(Vec::from_iter(
                self.list_late_sales()?.into_iter().filter(|row| row.charger == name && is_selected(row)),
            ))
        };
        // A convicted charger's entries are never booked.
        let accepts_closes = is_accepted || sequence.is_none() && !is_convicted;
        let decide_selected = || self.store_decisions(charger, list_selected()?, is_accepted, accepts_closes);
        let mut rows = decide_selected()?;
        if rows.is_empty() {
            return Err(match sequence {
                Some(sequence) => LateSaleError::NotDecidable { charger: name, sequence },
                None => LateSaleError::NoneOpen(name),
            }
            .into());
        }
        // The closes before a rejected sale now need decisions of their own.
        if sequence.is_none() {
            rows.extend(decide_selected()?);
        }
        Ok(rows)
    }

    /// Accepts the open closes and authorized sales of every retired charger, and returns them. It omits the sales
    /// that have an open dispute.
    pub fn accept_authorized_sales(self) -> Result<Vec<LateSaleRow>> {
        let sql = "SELECT name, charger FROM chargers WHERE standing = 'retired'";
        let chargers = HashMap::<String, ChargerId>::from_iter(self.treasury.query_rows(sql, [])?);
        let sql = "SELECT charger, sequence FROM disputes WHERE resolution IS NULL";
        let disputed_sessions = HashSet::<(String, u32)>::from_iter(self.treasury.query_rows(sql, [])?);
        let mut rows = Vec::new();
        for row in self.list_late_sales()? {
            let is_disputed = !row.is_close && disputed_sessions.contains(&(row.charger.clone(), row.sequence));
            let is_selected = row.state == LateSaleState::Open && (row.is_authorized || row.is_close) && !is_disputed;
            if let Some(&charger) = chargers.get(&row.charger).filter(|_| is_selected) {
                rows.extend(self.store_decisions(charger, vec![row], true, true)?);
            }
        }
        if rows.is_empty() { Err(LateSaleError::NoneAuthorized.into()) } else { Ok(rows) }
    }

    fn store_decisions(
        self,
        charger: ChargerId,
        mut rows: Vec<LateSaleRow>,
        accepts_sales: bool,
        accepts_closes: bool,
    ) -> Result<Vec<LateSaleRow>> {
        for row in &mut rows {
            let is_accepted = if row.is_close { accepts_closes } else { accepts_sales };
            row.state = if is_accepted { LateSaleState::Accepted } else { LateSaleState::Rejected };
            for sql in [
                "UPDATE late_sales SET state = ? WHERE charger = ? AND sequence = ?",
                "UPDATE late_closes SET state = ? WHERE charger = ? AND payment_sequence = ?",
            ] {
                self.treasury.execute(sql, (row.state.get_name(), charger, row.sequence))?;
            }
        }
        Ok(rows)
    }
}
