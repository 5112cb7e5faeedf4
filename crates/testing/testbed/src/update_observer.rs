//! Reads the rows of `updates.csv` off a node.

use std::collections::BTreeSet;

use cowbridge_audit::{Update, UpdateKind};
use cowbridge_node::{Node, NoticeKind};
use cowbridge_protocol::{ChargerId, Operation, PrivateRecord};
use cowbridge_sync::RecordSet;

use crate::treasurer::PUBLICATION_DURATION_S;

/// A restarted process repeats its rows. The earliest one counts.
#[derive(Default)]
pub(crate) struct UpdateObserver {
    own_length: u32,
    /// The final transfers to the charger that it had not taken in at the previous call, as (source, sequence number).
    incoming_transfers: BTreeSet<(ChargerId, u32)>,
    records: RecordSet,
    /// The last successor log of the charger whose first entry has been final.
    final_successor: Option<ChargerId>,
    /// The signing time of the assignment that decided the charger's tariff at the previous call.
    assignment_time: Option<i64>,
    /// The kinds that are already written, each with its publication time.
    release_rows: BTreeSet<(UpdateKind, u64)>,
}

impl UpdateObserver {
    /// Appends to `rows` what charger `observer` has sent or learned since the previous call.
    pub fn observe_updates(&mut self, observer: ChargerId, node: &Node, time: i64, rows: &mut Vec<Update>) {
        let replica = node.get_replica();
        let mut push_row = |kind, peer, number| rows.push(Update { time, observer, kind, peer, number });
        while let Some(entry) = replica.read_entry(observer, self.own_length) {
            for operation in &entry.operations {
                match *operation {
                    Operation::TransferOut { destination, .. } => {
                        push_row(UpdateKind::TransferSent, Some(destination), self.own_length.into())
                    }
                    Operation::TransferIn { source, sequence, .. }
                        if !self.incoming_transfers.contains(&(source, sequence)) =>
                    {
                        push_row(UpdateKind::TransferReceived, Some(source), sequence.into())
                    }
                    _ => {}
                }
            }
            self.own_length += 1;
        }
        if let Some(log) = replica.get_own_log().filter(|&log| log != observer && replica.get_final_length(log) > 0)
            && self.final_successor.replace(log) != Some(log)
        {
            push_row(UpdateKind::SuccessorFinal, None, log.0.into());
        }
        let tariffs = replica.get_directory().get_charger_tariffs(replica.get_own_log().unwrap_or(observer));
        // The tariff's definition precedes its assignment.
        if tariffs.find_tariff(0, time).is_some()
            && let Some(&(_, signing_time)) = tariffs.list_deciding_records(0, time).get(1)
            && self.assignment_time.replace(signing_time) != Some(signing_time)
        {
            push_row(UpdateKind::TariffAssigned, None, signing_time as u64);
        }
        let incoming = replica.list_notices().filter(|&(source, notice)| {
            matches!(notice.kind, NoticeKind::IncomingTransfer { .. })
                && replica.is_transfer_spendable(cowbridge_protocol::EntryId { log: source, sequence: notice.sequence })
        });
        let incoming = BTreeSet::from_iter(incoming.map(|(source, notice)| (source, notice.sequence)));
        for &(source, sequence) in incoming.difference(&self.incoming_transfers) {
            push_row(UpdateKind::TransferReceived, Some(source), sequence.into());
        }
        self.incoming_transfers = incoming;
        for number in replica.get_held_records().iter().flat_map(|run| self.records.gaps(run)).flatten() {
            // For a later member, one charger cannot tell a first key from a replacement.
            if let Some(PrivateRecord::DriverKey { driver, .. }) = replica.read_private_record(number)
                && cowbridge_ledger::Citations::get_founders(replica).read_founder(driver).is_ok_and(|it| it.is_some())
            {
                push_row(UpdateKind::Revocation, None, number);
            }
        }
        if let Some(publication) = replica.get_directory().get_publication().filter(|it| !it.files.is_empty()) {
            let publication_time = (publication.end_time - PUBLICATION_DURATION_S) as u64;
            let completion = node.holds_publication().then_some(UpdateKind::ReleaseComplete);
            for kind in [UpdateKind::ReleaseAnnounced].into_iter().chain(completion) {
                if self.release_rows.insert((kind, publication_time)) {
                    push_row(kind, None, publication_time);
                }
            }
        }
        self.records.clone_from(replica.get_held_records());
    }
}
