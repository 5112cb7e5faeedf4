//! Joins the valley snapshots in the replica with agreement, the store and the link.

use cowbridge_protocol::{ReleasePiece, ValleyIndex};
use cowbridge_sync::{
    ContactError, Link, MAX_SNAPSHOT_REQUEST_COUNT, Message, SNAPSHOT_WIRE_VERSION, SnapshotRequest,
    verify_snapshot_piece,
};

use crate::consensus::Consensus;
use crate::replica::{Installation, SnapshotStep};
use crate::store::{HaltCause, Store};
use crate::{Node, NodeError, Replica, ValleyState};

/// A stricter owner's certificates need the signature of a charger that is no validator.
pub(super) fn is_snapshot_builder(
    valley: ValleyIndex,
    consensus: &Consensus,
    replica: &Replica,
    store: &Store,
) -> bool {
    consensus.is_voting_on(valley, replica, store)
        || (replica.get_valley_target(valley) == ValleyState::Applied
            && consensus.is_publishing_on(valley, replica, store))
}

impl Node {
    /// A charger that lacks `count` entries of the valleys' snapshots starts from those instead.
    pub fn set_min_skipped_entry_count(&mut self, count: u64) {
        self.replica.set_min_skipped_entry_count(count);
    }

    /// Does a bounded part of the work on valley snapshots: it builds them, and starts logs from them. Returns whether
    /// more steps remain.
    pub fn run_snapshot_step(&mut self, time: i64) -> Result<bool, NodeError> {
        self.advance_snapshots(false, time)
    }

    /// Like [`Self::run_snapshot_step`], as if the charger validated every valley that it applies. A benchmark has no other
    /// source of snapshots.
    pub fn run_validator_snapshot_step(&mut self, time: i64) -> Result<bool, NodeError> {
        self.advance_snapshots(true, time)
    }

    fn advance_snapshots(&mut self, validates_all: bool, time: i64) -> Result<bool, NodeError> {
        let true_time = self.estimate_true_time(time);
        let (Self { replica, store, consensus, checkpoints, .. }, mut step) = (&mut *self, SnapshotStep::Idle);
        store.write_durably(|store| {
            step = replica.run_snapshot_step(
                |replica, valley| validates_all || is_snapshot_builder(valley, consensus, replica, store),
                |replica, valley| {
                    checkpoints.find_proposal_interval(&consensus.list_committees()[usize::from(valley)], replica)
                },
                true_time,
            )?;
            Ok(())
        })?;
        match step {
            SnapshotStep::Idle if std::mem::take(&mut self.has_uncommitted_installation) => self.commit(time)?,
            SnapshotStep::Idle => return Ok(false),
            SnapshotStep::Progress => {}
            SnapshotStep::Installed(installation) => self.note_installation(installation),
        }
        Ok(true)
    }

    fn note_installation(&mut self, installation: Installation) {
        match installation {
            Installation::Records(records) if records.is_empty() => return,
            Installation::Records(records) => {
                records.iter().for_each(|record| self.store.note_urgent_record(record));
                if records.iter().any(|record| !record.value.is_sealed) {
                    self.apply_key_changes(&records);
                    self.consensus.update_roster(&mut self.replica);
                }
            }
            Installation::Log { id, final_length, has_new_start } => {
                if Some(id) == self.replica.get_own_log() && final_length > self.store.get_own_length() {
                    let cause =
                        HaltCause::Snapshot { log: id, final_length, guarded_length: self.store.get_own_length() };
                    self.evidence.halt_signing(cause, &mut self.store);
                }
                if has_new_start {
                    self.begin_consensus().continue_restarted_log(id);
                }
            }
        }
        self.store.require_snapshot();
        self.has_uncommitted_installation = true;
    }

    /// Tells the phone which pieces this charger lacks, if any.
    pub(super) fn send_snapshot_requests(&mut self, link: &mut Link, time: i64) {
        let time = self.estimate_true_time(time);
        self.replica.count_waiting_contact(time);
        let mut requests = self.replica.list_snapshot_requests(!self.gossip.is_low_traffic(), time);
        requests.truncate(MAX_SNAPSHOT_REQUEST_COUNT);
        if !requests.is_empty() && link.get_wire_version() >= Some(SNAPSHOT_WIRE_VERSION) {
            // It must not take the bytes of a short window.
            link.try_send(&Message::SnapshotRequests(requests), link.count_remaining_bytes() / 16 * 15);
        }
    }

    /// Returns the `requests` of a phone, for its download.
    pub(super) fn receive_snapshot_requests(
        &mut self,
        requests: Vec<SnapshotRequest>,
        time: i64,
    ) -> Result<Vec<SnapshotRequest>, ContactError> {
        let (requests, time) = (SnapshotRequest::check_limits(requests)?, self.estimate_true_time(time));
        requests.iter().for_each(|request| self.replica.note_snapshot_request(request, time));
        Ok(requests)
    }

    pub(super) fn receive_snapshot_piece(&mut self, piece: &ReleasePiece) -> Result<(), ContactError> {
        if verify_snapshot_piece(self.replica.find_snapshot_file(&piece.root), piece)? {
            self.store.write_durably(|_| Ok(self.replica.store_snapshot_piece(piece)?))?;
        }
        Ok(())
    }
}
