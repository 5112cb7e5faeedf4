//! Abandoned logs in a replay. The record numbers a charger's entries through all its logs, so the checks treat them as one.
//!
//! During the run, rows name a successor log by its own index. [`join_charger_logs`] renumbers them at the end.

use std::collections::BTreeMap;

use cowbridge_audit::{self as audit, RunRecord};
use cowbridge_ledger::LogState;
use cowbridge_node::Node;
use cowbridge_office::{AcceptedSale, LateSales, Office};
use cowbridge_protocol::{ChargerId, DriverId, EntryId};

use crate::Sample;
use crate::observer::list_ledger_rows;

/// A plug-in names the charger, so the upper half of its receipt's sequence number holds the index of a successor log.
pub(crate) fn pack_sequence(charger: ChargerId, EntryId { log, sequence }: EntryId) -> u64 {
    u64::from(if log == charger { 0 } else { log.0 }) << 32 | u64::from(sequence)
}

impl Sample {
    pub(crate) fn from_plug_in(row: &audit::PlugIn) -> Option<Self> {
        let sequence = row.get_receipt()?.sequence;
        let charger = if sequence >> 32 == 0 { row.charger } else { ChargerId((sequence >> 32) as u32) };
        Some(Self { charger, sequence: sequence as u32 })
    }
}

/// Books what `office serve` books without a decision: the closes and the authorized sales under a terminal head.
pub(crate) fn book_ended_logs(office: &mut Office) -> anyhow::Result<()> {
    if office.get_node().get_replica().get_directory().list_abandoned_logs().next().is_none() {
        return Ok(());
    }
    let mut entries = LateSales::new(office).list_late_entries()?;
    let sales = entries.sales.iter().filter(|sale| sale.is_authorized).map(|sale| AcceptedSale {
        charger: sale.charger,
        sequence: sale.session.sequence,
        driver: sale.session.driver,
        paid_wh: sale.session.paid_wh,
        returned_wh: sale.session.returned_wh,
        has_late_payment: true,
    });
    let closes = entries.closes.iter().map(|&(charger, close)| AcceptedSale {
        charger,
        sequence: close.payment_sequence,
        driver: close.driver,
        paid_wh: close.returned_wh,
        returned_wh: Some(close.returned_wh),
        has_late_payment: false,
    });
    let sales = sales.chain(closes).filter(|sale| entries.ended_logs.contains(&sale.charger)).collect();
    entries.debt_changes.retain(|(log, _)| entries.ended_logs.contains(log));
    LateSales::new(office).set_accepted_sales(sales, entries.debt_changes);
    Ok(())
}

/// Appends to `ledger` the entries between the final prefix of each abandoned log and its terminal head. Returns those
/// logs, each after its predecessor.
pub(crate) fn read_abandoned_logs(
    node: &Node,
    driver_indexes: &BTreeMap<DriverId, u32>,
    ledger: &mut Vec<audit::LedgerRow>,
) -> Vec<audit::AbandonedLog> {
    let (replica, directory) = (node.get_replica(), node.get_replica().get_directory());
    let (mut offsets, mut logs) = (BTreeMap::new(), Vec::new());
    for log in directory.list_abandoned_logs() {
        let (successor, mut state) = (directory.find_successor_log(log), LogState::new(log));
        replica.replay_final_entries(&mut state, |_| {});
        let cited_head =
            successor.filter(|&id| replica.get_final_length(id) > 0).and_then(|id| replica.find_cited_head(id));
        let terminal_head = cited_head
            .filter(|head| replica.is_terminal_entry(log, head.length) && node.find_conviction(log).is_none());
        let (final_length, mut length) = (state.get_length(), state.get_length());
        if let Some(head) = terminal_head {
            node.replay_claim(&state.into_partial(), head, |entry| {
                length = entry.sequence + 1;
                ledger.extend(list_ledger_rows(&entry, |number| driver_indexes.get(&number).copied()));
            });
        }
        let offset = offsets.get(&log).copied().unwrap_or(0);
        offsets.extend(successor.map(|successor| (successor, offset + u64::from(length))));
        logs.push(audit::AbandonedLog {
            charger: directory.get_voter(log),
            final_length: offset + u64::from(final_length),
            length: offset + u64::from(length),
            successor_log: successor.map(|successor| successor.0),
        });
    }
    logs
}

/// Gives every row about a successor log the index of its charger, and a sequence number after the abandoned log's.
pub(crate) fn join_charger_logs(record: &mut RunRecord) {
    let origins = record.abandoned_logs.iter().filter_map(|row| Some((ChargerId(row.successor_log?), *row)));
    let origins = BTreeMap::from_iter(origins);
    let renumber = |log: &mut ChargerId, positions: &mut [&mut u64]| {
        if let Some(origin) = origins.get(log) {
            *log = origin.charger;
            positions.iter_mut().for_each(|position| **position += origin.length);
        }
    };
    for row in &mut record.plug_ins {
        if let (Some(mut sample), audit::Outcome::Receipt(receipt)) = (Sample::from_plug_in(row), &mut row.outcome) {
            receipt.sequence = sample.sequence.into();
            renumber(&mut sample.charger, &mut [&mut receipt.sequence]);
        }
    }
    for rows in [&mut record.ledger, &mut record.late_ledger].into_iter().chain(&mut record.office_ledger) {
        rows.iter_mut().for_each(|row| renumber(&mut row.charger, &mut [&mut row.sequence]));
        rows.sort_by_key(|row| (row.charger, row.sequence));
    }
    for rows in [&mut record.finality, &mut record.applied, &mut record.certified, &mut record.tampered_finality] {
        rows.iter_mut().for_each(|row| renumber(&mut row.charger, &mut [&mut row.sequence]));
    }
    record.convictions.iter_mut().for_each(|row| renumber(&mut row.charger, &mut []));
    record.late_lengths.iter_mut().for_each(|row| renumber(&mut row.charger, &mut [&mut row.final_length]));
    for row in &mut record.differences {
        renumber(&mut row.charger, &mut [&mut row.final_length, &mut row.held_length]);
    }
    for row in &mut record.log_ends {
        let audit::LogEnd { charger, final_length, held_length, applied_length, certified_length, .. } = row;
        renumber(charger, &mut [final_length, held_length, applied_length, certified_length]);
    }
}
