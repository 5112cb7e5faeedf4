//! A charger's move from its abandoned log to the successor log. A restart can interrupt it at any step.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Claim, Entry, Operation, Record, Segment};
use cowbridge_sync::Peer;

use crate::store::HaltCause;
use crate::store::{LogChange, Store};
use crate::{Node, NodeError, Replica};

/// That many closes fit into any entry.
const MAX_CLOSE_COUNT: usize = 8;

/// Follows the loading of the data directory. A snapshot that has no entry of the successor log may be from before the
/// move.
pub(super) fn resume_successor_log(store: &mut Store, replica: &mut Replica) -> Result<(), NodeError> {
    for change in store.list_log_changes() {
        replica.replay_record(&change.record);
    }
    if let Some(change) = store.list_log_changes().last()
        && replica.get_log(change.successor).get_checked() == 0
    {
        replica.reindex_own_log(change.record.value.number);
    }
    store.load_ended_logs(replica)
}

impl Node {
    /// Returns who the node is to a phone, and the record that lets any phone verify that.
    pub(super) fn describe_peer(&self) -> (Peer, Option<Arc<Record>>) {
        match self.store.list_log_changes().last() {
            Some(change) => (Peer::Charger(change.successor), Some(change.record.clone())),
            None => (self.identity.peer, self.identity.enrollment.clone()),
        }
    }

    /// Returns the successor of the own log, if that is abandoned and the charger may go on.
    pub fn find_due_successor_log(&self) -> Option<ChargerId> {
        let directory = self.replica.get_directory();
        let successor = directory.find_successor_log(self.replica.get_own_log()?)?;
        let is_own = Some(directory.get_voter(successor)) == self.replica.get_voter();
        let is_new = self.store.list_log_changes().iter().all(|change| change.successor != successor);
        (is_own && is_new && !self.store.is_halted()).then_some(successor)
    }

    /// Counts the entries of the charger's abandoned logs.
    pub fn count_abandoned_entries(&self) -> u32 {
        self.store.list_log_changes().iter().map(|change| change.head.length).sum()
    }

    /// Ends the own log after `closes`, and moves to its successor. Returns whether it has moved.
    ///
    /// While the data directory lacks entries of the own log, it waits for phones to bring them, unless the successor
    /// is abandoned too: they are then lost for good, and the log gets no terminal entry.
    pub fn move_to_successor_log(&mut self, closes: &[Operation], time: i64) -> Result<bool, NodeError> {
        let Some((log, successor)) = self.replica.get_own_log().zip(self.find_due_successor_log()) else {
            return Ok(false);
        };
        self.require_storage()?;
        let held_length = self.replica.get_held_length(successor);
        if held_length > 0 {
            self.evidence.halt_signing(HaltCause::SuccessorLog { log: successor, held_length }, &mut self.store);
            return Ok(false);
        }
        self.begin_successor_log(time)?;
        let is_ended = self.end_own_log(log, closes).is_some();
        let directory = self.replica.get_directory();
        if !is_ended && !directory.is_abandoned(successor) {
            return Ok(false);
        }
        let head = self.store.get_own_head().unwrap_or(Claim { length: 0, hash: directory.compute_initial_hash(log) });
        let record = directory.get_enrollment(successor).expect("an abandonment enrols its successor").clone();
        let first_record = record.value.number;
        self.persist_own_log()?;
        self.store.change_own_log(LogChange { record, successor, head }, is_ended)?;
        tracing::warn!(log = log.0, successor = successor.0, is_ended, "the log is abandoned; moved to its successor");
        self.replica.set_own_log(successor);
        self.replica.reindex_own_log(first_record);
        self.gossip.reset_own_log();
        self.begin_successor_log(time).map(|()| true)
    }

    /// Writes the first entry of a successor log, unless it has one. That names no driver, so it precedes the selection
    /// of a ledger key.
    pub(super) fn begin_successor_log(&mut self, time: i64) -> Result<(), NodeError> {
        match self.store.list_log_changes().last().filter(|_| self.store.get_own_length() == 0) {
            Some(change) => {
                self.append_operations(vec![Operation::ContinueLog(change.head.into())], &[], time).map(drop)
            }
            None => Ok(()),
        }
    }

    /// Signs `closes` and the terminal entry, unless the log has that. It needs no state, which a lost record can make
    /// incomputable. Returns `None` while the node lacks an entry of the log, or its ledger key.
    fn end_own_log(&mut self, log: ChargerId, closes: &[Operation]) -> Option<()> {
        let length = self.store.get_own_trusted_length(log, &self.replica)?;
        if self.replica.is_terminal_entry(log, length) {
            return Some(());
        }
        let (format, key) = self.replica.find_entry_coding(log, length).map(|(format, key)| (format, key.clone()))?;
        for operations in closes.chunks(MAX_CLOSE_COUNT).chain([&[Operation::EndLog][..]]) {
            let (directory, tip) = (self.replica.get_directory(), self.replica.get_log(log).get_chain().get_tip());
            let plaintext =
                directory.encode_entry(&Entry { elapsed_minutes: 0, operations: operations.into() }, format);
            let segment =
                Segment::append_entry(directory, (&self.identity.secret_key, &key), log, tip, [&plaintext, &[]]);
            self.store.append_own_segment(&segment, &mut self.replica);
        }
        Some(())
    }
}

impl Replica {
    /// Returns whether the first `length` entries of `log` end with a terminal entry.
    pub fn is_terminal_entry(&self, log: ChargerId, length: u32) -> bool {
        let entry = length.checked_sub(1).and_then(|sequence| self.read_entry(log, sequence));
        entry.is_some_and(|entry| entry.operations.contains(&Operation::EndLog))
    }

    /// Returns the sealed heads of `log`, if it has a successor. The credit beyond them may have been reissued.
    pub(crate) fn list_terminal_heads(&self, log: ChargerId) -> &[Claim] {
        let directory = self.get_directory();
        directory.find_successor_log(log).and_then(|_| directory.get_plans().find_seal(log)).unwrap_or_default()
    }

    /// Returns whether the followed branch holds all of [`Self::list_terminal_heads`], and `claim` is a prefix of none.
    pub(crate) fn is_beyond_seal(&self, log: ChargerId, claim: &Claim) -> bool {
        let heads = self.list_terminal_heads(log);
        !heads.is_empty()
            && heads.iter().all(|head| self.holds_claim(log, head))
            && !(self.holds_claim(log, claim) && heads.iter().any(|head| head.length >= claim.length))
    }

    /// Returns the head of the abandoned log that the first entry of its successor `log` cites.
    pub fn find_cited_head(&self, log: ChargerId) -> Option<Claim> {
        self.read_entry(log, 0)?.operations.into_iter().find_map(|operation| match operation {
            Operation::ContinueLog(head) => Some(*head),
            _ => None,
        })
    }
}
