//! The rows that chargers have reported about the driver's accounts.
//!
//! Any one charger may lie or lag. Its rows are *shown* at once, and are *confirmed* only when the office or a second
//! charger reports the same. A shown row yields to any later report that is no older than what the wallet knows for
//! certain, so a false `log_length` cannot make a false row permanent.

use std::collections::BTreeMap;

use cowbridge_protocol::{AccountRow, AccountRows, ChargerId};
use serde::{Deserialize, Serialize};

use crate::wallet::OwnTransfer;

/// How long one charger's word stays shown while others cannot confirm it: about twice the time that an entry or a record
/// takes to reach all chargers.
pub(crate) const PROPAGATION_TIMEOUT_S: u64 = 4 * 86_400;

/// The witness of a shown row that combines two chargers' reports. Either may be the next to report, so a repetition of
/// that row confirms nothing.
const MIXED_WITNESS: ChargerId = ChargerId::MAX;

/// Selects whose word counts.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Basis {
    Shown,
    Confirmed,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
struct Provenance {
    /// The charger that reported the shown row, or [`MIXED_WITNESS`].
    witness: ChargerId,
    /// The length of the log when its own charger last reported it, and the time.
    first_hand: Option<(u32, i64)>,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct AccountView {
    shown: AccountRows,
    confirmed: AccountRows,
    provenances: BTreeMap<ChargerId, Provenance>,
}

pub(crate) fn get_log_length(rows: &AccountRows, log: ChargerId) -> u32 {
    rows.get(&log).map_or(0, |row| row.log_length)
}

/// Compares all but the age of two rows.
fn has_same_content(first: &AccountRow, second: &AccountRow) -> bool {
    let normalize = |row: &AccountRow| {
        let mut row = AccountRow { log_length: 0, ..row.clone() };
        row.incoming.iter_mut().for_each(|transfer| transfer.is_final = false);
        row
    };
    normalize(first) == normalize(second)
}

/// Takes the `reported` rows for which `is_adopted` holds, and keeps each transfer in exactly one row. Returns the logs
/// whose row has gained a transfer from the row that was not chosen.
fn merge_rows(
    rows: &mut AccountRows,
    reported: &AccountRows,
    is_adopted: impl Fn(ChargerId, &AccountRow) -> bool,
) -> Vec<ChargerId> {
    let (empty_row, mut inherited) = (AccountRow::default(), Vec::new());
    let merge_row = |(&log, reported_row): (&ChargerId, &AccountRow)| {
        let held_row = rows.get(&log).unwrap_or(&empty_row);
        let (mut row, origin, other_row) = match is_adopted(log, reported_row) {
            true => (reported_row.clone(), reported, held_row),
            false => (held_row.clone(), &*rows, reported_row),
        };
        // A row cannot have taken in a transfer that its origin has not seen.
        for &transfer in &other_row.incoming {
            if transfer.source.sequence >= get_log_length(origin, transfer.source.log)
                && row.incoming.iter().all(|listed| listed.source != transfer.source)
            {
                row.incoming.push(transfer);
                inherited.push((log, transfer));
            }
        }
        row.incoming.sort_by_key(|transfer| transfer.source);
        row.incoming.dedup_by_key(|transfer| transfer.source);
        (log, row)
    };
    let merged = Vec::from_iter(reported.iter().map(merge_row));
    rows.extend(merged);
    let lengths = BTreeMap::from_iter(rows.iter().map(|(&log, row)| (log, row.log_length)));
    // An early transfer stays with the row that listed it. If it were inherited, an invented one would stay for good.
    for (log, row) in rows.iter_mut() {
        row.incoming.retain(|&transfer| {
            Some(&transfer.source.sequence) < lengths.get(&transfer.source.log)
                || !inherited.contains(&(*log, transfer))
        });
    }
    inherited.into_iter().filter(|(log, transfer)| rows[log].incoming.contains(transfer)).map(|(log, _)| log).collect()
}

impl AccountView {
    pub fn get_rows(&self, basis: Basis) -> &AccountRows {
        match basis {
            Basis::Shown => &self.shown,
            Basis::Confirmed => &self.confirmed,
        }
    }

    pub fn is_confirmed(&self, log: ChargerId) -> bool {
        let empty_row = AccountRow::default();
        has_same_content(self.shown.get(&log).unwrap_or(&empty_row), self.confirmed.get(&log).unwrap_or(&empty_row))
    }

    /// Takes rows from the office or the genesis file. A longer row of a stopped log may be from a branch that has lost.
    pub fn apply_trusted_rows(&mut self, rows: &AccountRows) {
        for held in [&mut self.shown, &mut self.confirmed] {
            let lengths = BTreeMap::from_iter(held.iter().map(|(&log, row)| (log, row.log_length)));
            merge_rows(held, rows, |log, row| row.is_stopped || Some(&row.log_length) >= lengths.get(&log));
        }
    }

    /// Returns the length of `log` that its own charger has recently reported, and when.
    fn find_first_hand_length(&self, log: ChargerId, time: i64) -> Option<(u32, i64)> {
        let first_hand = self.provenances.get(&log)?.first_hand;
        first_hand.filter(|&(_, report_time)| time.abs_diff(report_time) < PROPAGATION_TIMEOUT_S)
    }

    fn is_outdated(&self, log: ChargerId, row: &AccountRow, time: i64) -> bool {
        let first_hand_length = self.find_first_hand_length(log, time).map_or(0, |(length, _)| length);
        row.log_length < get_log_length(&self.confirmed, log).max(first_hand_length)
    }

    /// Returns the logs whose reported row is older than the shown one. If `rows` predate one of `transfers` that is
    /// shown, its source and its destination count together: otherwise its credit would be in both rows or in neither.
    fn list_outdated_logs(
        &self,
        witness: ChargerId,
        rows: &AccountRows,
        transfers: &[OwnTransfer],
        time: i64,
    ) -> Vec<ChargerId> {
        let is_outdated =
            |&log: &ChargerId| log != witness && rows.get(&log).is_some_and(|row| self.is_outdated(log, row, time));
        let mut logs = Vec::from_iter(rows.keys().copied().filter(is_outdated));
        for transfer in transfers.iter().filter(|it| it.is_reported(&self.shown) && !it.is_reported(rows)) {
            let route = [transfer.order.value.source, transfer.order.value.destination];
            logs.extend(route.into_iter().filter(|_| route.iter().any(is_outdated)));
        }
        logs
    }

    /// `is_usable` is false for a stopped log. That may have forked, so the lengths of its rows cannot be compared.
    pub fn apply_report(
        &mut self,
        witness: ChargerId,
        rows: &AccountRows,
        transfers: &[OwnTransfer],
        time: i64,
        is_usable: impl Fn(ChargerId) -> bool,
    ) {
        let outdated_logs = self.list_outdated_logs(witness, rows, transfers, time);
        let (mut shown_logs, mut confirmed_rows) = (Vec::new(), rows.clone());
        let mut confirmed_logs = Vec::new();
        for (&log, row) in &mut confirmed_rows {
            let (previous, confirmed_length) = (self.provenances.get(&log), get_log_length(&self.confirmed, log));
            let first_hand =
                if log == witness { Some((row.log_length, time)) } else { self.find_first_hand_length(log, time) };
            let first_hand_length = first_hand.map_or(0, |(length, _)| length);
            let is_shown = !is_usable(log) || row.is_stopped || log == witness || !outdated_logs.contains(&log);
            let has_other_witness = previous.is_some_and(|it| ![witness, MIXED_WITNESS].contains(&it.witness));
            let independent_row = self.shown.get(&log).filter(|_| has_other_witness);
            if let Some(shown) = independent_row.filter(|shown| has_same_content(shown, row)) {
                row.log_length = row.log_length.min(shown.log_length);
                confirmed_logs.extend((row.is_stopped || row.log_length >= confirmed_length).then_some(log));
            } else {
                // `merge_rows` takes transfers from unconfirmed rows too, so each needs its own second witness.
                let witnessed = independent_row.map_or(&[][..], |shown| &shown.incoming);
                row.incoming.retain(|transfer| {
                    witnessed.iter().any(|it| (it.source, it.amount_wh) == (transfer.source, transfer.amount_wh))
                });
            }
            if log == witness && first_hand_length < confirmed_length {
                // Two colluding chargers have overstated this log, or its own charger understates it.
                self.confirmed.entry(log).or_default().log_length = first_hand_length;
            }
            if is_shown {
                shown_logs.push(log);
                self.provenances.insert(log, Provenance { witness, first_hand });
            }
        }
        for log in merge_rows(&mut self.shown, rows, |log, _| shown_logs.binary_search(&log).is_ok()) {
            self.provenances.entry(log).and_modify(|provenance| provenance.witness = MIXED_WITNESS);
        }
        // A destination sells nothing from a transfer that it has not seen, whoever else has it final.
        if let Some((shown, reported)) = self.shown.get_mut(&witness).zip(rows.get(&witness)) {
            shown.incoming.iter_mut().for_each(|transfer| transfer.is_final &= reported.incoming.contains(transfer));
        }
        merge_rows(&mut self.confirmed, &confirmed_rows, |log, _| confirmed_logs.binary_search(&log).is_ok());
    }
}
