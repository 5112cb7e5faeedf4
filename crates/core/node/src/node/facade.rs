//! The methods of [`Node`] that only forward to its parts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_fba::{QuorumPolicy, Succession};
use cowbridge_ledger::{LogState, Violation};
use cowbridge_protocol::{
    AccountRows, Accusation, ChargerId, Claim, ClaimPair, DecodeError, DriverId, EntryId, Evidence, Proof, Receipt,
    ReceiptTerms, ReceivedStatement, Record, RecordRun, Segment, VerifyError,
};
use cowbridge_storage::{Disk, StorageError};
use cowbridge_sync::{ReceiptStatus, StatementCache};

use crate::evidence::EvidenceChecker;
use crate::replica::{AccountEvictor, AccountReporter, ReportPurpose};
use crate::{
    AppliedEntry, Identity, Node, NodeError, Notice, PlanStatus, Replica, ScrubCursor, Statistics, Unavailable,
    ValleyVotes,
};

impl Node {
    /// Returns the driver's rows for `logs`, and for both ends of each of their transfers that is in transit.
    /// `known_transfers` are checked too: a store that was written by format version 1 has no notices of them.
    /// It replays at most `entry_budget` entries, and lowers that budget.
    pub fn describe_accounts(
        &self,
        driver: DriverId,
        logs: BTreeSet<ChargerId>,
        known_transfers: &[EntryId],
        entry_budget: &mut u32,
    ) -> AccountRows {
        self.describe_accounts_for(ReportPurpose::Wallet, driver, logs, known_transfers, entry_budget)
    }

    /// Like [`Self::describe_accounts`], for another `purpose` than a wallet's report.
    pub fn describe_accounts_for(
        &self,
        purpose: ReportPurpose,
        driver: DriverId,
        logs: BTreeSet<ChargerId>,
        known_transfers: &[EntryId],
        entry_budget: &mut u32,
    ) -> AccountRows {
        let reporter = AccountReporter::new(&self.replica);
        let mut rows = reporter.describe_accounts(driver, logs, known_transfers, purpose, entry_budget);
        let stopped_rows = rows.iter_mut().filter(|(log, _)| !self.is_active(**log));
        stopped_rows.for_each(|(&log, row)| reporter.mark_stopped(driver, log, row));
        rows
    }

    /// Reads the next few archived blocks or records. The next commit drops the damaged ones, so that phones bring them
    /// again. Returns whether the pass goes on.
    pub fn scrub_archive(&self, cursor: &mut ScrubCursor) -> bool {
        cursor.scrub_archive(&self.replica)
    }

    /// Returns the encoded own entries that no phone has taken yet, at most the last few blocks.
    pub fn encode_untaken_entries(&self) -> Vec<u8> {
        self.gossip.encode_untaken_entries(&self.replica)
    }

    /// Returns lists of segments with the own entries that no other honest charger is known to hold. If those exceed
    /// `max_bytes`, it returns [`Self::encode_untaken_entries`].
    pub fn encode_unreplicated_entries(&self, max_bytes: usize) -> Vec<Vec<u8>> {
        self.get_gossip_view().encode_unreplicated_entries(max_bytes)
    }

    /// A receipt without a valid signature stays pending. Any other answer would tell a phone whether it has guessed
    /// the driver and the amount of an entry.
    pub fn get_receipt_status(&self, receipt: &Receipt) -> ReceiptStatus {
        EvidenceChecker::new(&self.replica).list_receipt_statuses(std::slice::from_ref(receipt))[0]
    }

    /// Returns whether the held entries contradict `terms`, be they checked or not.
    pub fn is_receipt_false(&self, terms: &ReceiptTerms) -> bool {
        EvidenceChecker::new(&self.replica).is_receipt_false(terms, &mut 1)
    }

    /// Returns whether the claims of `pair` conflict, or `None` if this node lacks the entries between them.
    pub fn is_double_vote(&self, pair: ClaimPair) -> Option<bool> {
        self.evidence.get_vote_paths().is_double_vote(pair, &self.replica)
    }

    /// Returns the rule that the entry at `sequence` of `segment` breaks, if the replica holds its prefix.
    pub fn find_violation(&self, segment: &Segment, sequence: u32, replay_count: &mut u32) -> Option<Violation> {
        EvidenceChecker::new(&self.replica).find_violation(segment, sequence, replay_count)
    }

    /// Returns whether `charger` is neither convicted nor retired. The guard remembers either after the data directory
    /// has lost the evidence or the record: a vote stops only for those reasons, or on a fork.
    pub fn is_active(&self, charger: ChargerId) -> bool {
        self.evidence.is_active(charger, &self.replica)
    }

    /// Like [`Self::is_active`], for the charger of `log`, which may have moved on to a successor log.
    pub fn is_charger_active(&self, log: ChargerId) -> bool {
        self.is_active(self.replica.get_directory().find_current_log(log))
    }

    /// Returns the evidence against the charger of `log`, from any of its logs.
    pub fn find_conviction(&self, log: ChargerId) -> Option<&Arc<Evidence>> {
        self.evidence.find_conviction(log, &self.replica)
    }

    /// Returns the members whose latest statement says that they will never again echo an entry of `log`.
    pub fn list_last_claims(&self, log: ChargerId) -> impl Iterator<Item = (ChargerId, crate::LastClaims)> {
        self.consensus.list_last_claims(log, &self.replica)
    }

    /// Visits the entries under `claim` that can still become final, starting from `final_state`, the state after the
    /// final prefix. Authorizations are not checked, because the blocking rule accepts without them.
    ///
    /// Returns false if some of those entries, or something that they cite, has not arrived yet.
    pub fn replay_claim(&self, final_state: &LogState, claim: Claim, visit: impl FnMut(AppliedEntry)) -> bool {
        self.consensus.replay_claim(final_state, claim, visit, &self.replica)
    }

    pub fn list_valley_votes(&self) -> impl Iterator<Item = ValleyVotes<'_>> {
        let Self { replica, evidence, .. } = self;
        self.consensus.list_committees().iter().map(|committee| ValleyVotes { committee, replica, evidence })
    }

    pub fn list_plan_statuses(&self) -> impl Iterator<Item = PlanStatus> {
        self.list_valley_votes().map(ValleyVotes::get_plan_status)
    }

    /// For the files that the node's owner keeps in the data directory.
    pub fn get_data_disk(&self) -> &dyn Disk {
        self.replica.get_data_disk()
    }

    /// Runs `write` on the data directory. An error takes the node out of service.
    pub fn write_data(
        &mut self,
        write: impl FnOnce(&mut dyn Disk) -> Result<(), StorageError>,
    ) -> Result<(), NodeError> {
        self.store.write_durably(|_| Ok(write(self.replica.get_data_disk_mut())?))
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    pub fn get_policy(&self) -> &QuorumPolicy {
        self.consensus.get_policy()
    }

    /// Returns the quorum rules for `log`, if it is enrolled.
    pub fn find_succession(&self, log: ChargerId) -> Option<&Succession> {
        self.consensus.find_succession(log, &self.replica)
    }

    /// Returns the other chargers whose statements can matter here, for any log.
    pub fn collect_members(&self) -> BTreeSet<ChargerId> {
        self.consensus
            .list_committees()
            .iter()
            .flat_map(|committee| committee.list_members())
            .map(|(id, _)| id)
            .collect()
    }

    pub fn get_statements(&self) -> &StatementCache {
        self.consensus.get_statements()
    }

    /// Returns the checked evidence against each convicted charger.
    pub fn get_evidence(&self) -> &BTreeMap<ChargerId, Arc<Evidence>> {
        self.evidence.get_convictions()
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics { contact_count: self.gossip.get_contact_count(), ..self.store.get_statistics(&self.replica) }
    }

    /// Fails for good once a write has failed. What is in memory may then be ahead of the disk, so it must not be used.
    pub fn require_storage(&self) -> Result<(), Unavailable> {
        self.store.require_storage()
    }

    /// Takes a record with its signature.
    pub fn receive_record(&mut self, record: Arc<Record>, time: i64) -> Result<(), VerifyError> {
        if !self.replica.get_held_records().contains(&record.value.number) {
            self.keep_records(vec![self.replica.get_directory().verify_record(Arc::unwrap_or_clone(record))?], time);
        }
        Ok(())
    }

    /// Takes the valid `runs`. Returns the number of invalid ones.
    pub fn receive_records(&mut self, mut runs: Vec<RecordRun>, time: i64) -> Result<usize, DecodeError> {
        let replica = &self.replica;
        runs.retain(|run| replica.get_held_records().gaps(&run.list_numbers()).next().is_some());
        let (records, invalid_count) =
            replica.get_directory().verify_record_runs(runs, |number| replica.read_record(number))?;
        self.keep_records(records, time);
        Ok(invalid_count)
    }

    fn keep_records(&mut self, mut records: Vec<Arc<Record>>, time: i64) {
        self.apply_key_changes(&records);
        self.replica.remove_unreadable_records(&mut records);
        let mut has_public_record = false;
        for record in records {
            if !self.replica.receive_record(&record, time) {
                continue;
            }
            self.gossip.note_record(record.value.number, &self.consensus, &self.replica, time);
            has_public_record |= !record.value.is_sealed;
            self.store.append_record(record);
        }
        if has_public_record {
            self.consensus.update_roster(&mut self.replica);
        }
    }

    /// Convicts the signer of a receipt that names another branch, misstates its entry, or conflicts with another
    /// receipt.
    pub fn receive_receipt(&mut self, receipt: &Receipt) -> Result<(), VerifyError> {
        self.evidence.receive_receipt(receipt, &mut 0, &mut self.replica, &mut self.store)
    }

    /// Convicts the accused if the replica confirms `accusation`. If it lacks the entries or the replays to tell, it
    /// keeps the accusation, and a later contact checks it again.
    ///
    /// Checking an entry that has already been applied replays its whole log, so it happens only while `replay_count`
    /// is positive, and lowers it.
    pub fn receive_accusation(&mut self, accusation: &Accusation, replay_count: &mut u32) -> Result<(), VerifyError> {
        self.begin_consensus().receive_accusation(accusation, replay_count)
    }

    pub fn receive_proof(&mut self, accused: ChargerId, proof: &Proof) -> Result<(), VerifyError> {
        self.evidence.receive_proof(accused, proof, &mut self.replica, &mut self.store)
    }

    /// Takes evidence that this node has checked before, from its own storage. It may lack the entries to check it
    /// again.
    pub fn restore_conviction(&mut self, charger: ChargerId, evidence: Evidence) {
        self.evidence.convict(charger, evidence, &mut self.replica, &mut self.store);
    }

    pub fn receive_statement(&mut self, bytes: &[u8], time: i64) -> Result<(), VerifyError> {
        self.begin_consensus().receive_statement(bytes, time)
    }

    /// Takes the statements before the first invalid one, and skips those of unknown chargers.
    pub(crate) fn receive_statements(&mut self, encodings: &[ReceivedStatement], time: i64) -> Result<(), VerifyError> {
        self.begin_consensus().receive_statements(encodings, time)
    }

    /// Takes a list of segments. Returns the number of invalid signatures in it.
    pub fn receive_segments(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        self.begin_consensus().receive_segments(bytes)
    }

    /// Takes segments that answer requested heads. Returns the number of invalid signatures.
    pub fn receive_branches(&mut self, bytes: &[u8]) -> Result<usize, DecodeError> {
        self.begin_consensus().receive_branches(bytes)
    }

    /// For the office, which offers its latest records to every phone, however old they are. Affects only speed.
    pub fn cache_latest_records(&mut self, count: usize, time: i64) {
        self.replica.cache_latest_records(count, time);
    }

    /// Affects only memory and speed.
    pub fn set_max_resident_account_count(&mut self, count: usize) {
        AccountEvictor::new(&mut self.replica).set_max_resident_account_count(count);
    }

    /// Reads the whole archive, and drops what is damaged at once. Like [`Node::open`], it writes nothing.
    pub fn scrub_whole_archive(&mut self) {
        let mut cursor = ScrubCursor::default();
        while self.scrub_archive(&mut cursor) {}
        let mut context = self.begin_consensus();
        context.repair_damage();
        context.run_voting_rules();
    }

    /// Drops the notices for which `is_needed` is false, except those of foreign transfers.
    pub fn retain_notices(&mut self, is_needed: impl FnMut(&LogState, ChargerId, &Notice) -> bool) {
        self.replica.retain_notices(is_needed);
    }

    /// Calls [`Self::persist_own_log`] if about `min_bytes` or more wait for the journal.
    pub fn persist_if_buffered(&mut self, min_bytes: usize) -> Result<(), NodeError> {
        if self.store.count_buffered_bytes() >= min_bytes { self.persist_own_log() } else { Ok(()) }
    }

    /// From now on a commit only schedules compactions and conversions of valleys, and the caller runs them with
    /// [`Self::run_compaction_step`] and [`Self::run_conversion_step`].
    pub fn defer_compaction(&mut self) {
        self.store.defer_compaction();
        self.valley_selector.is_conversion_deferred = true;
    }

    /// Writes about `max_bytes` of the scheduled compaction, if there is one, and then prunes if the disk budget
    /// requires it. Returns whether more steps remain.
    pub fn run_compaction_step(&mut self, max_bytes: usize, time: i64) -> Result<bool, NodeError> {
        let convictions = self.evidence.get_convictions();
        Ok(self.store.run_compaction_step(&mut self.replica, convictions, max_bytes, time)?
            || self.schedule_cleaning(time))
    }

    /// Verifies the digests of the committee with index `next_committee`, checks some of the entries that they make
    /// acceptable, and advances the index once none is left. Returns whether more steps remain.
    pub fn verify_received_statements(&mut self, next_committee: &mut usize) -> bool {
        self.begin_consensus().verify_received_statements(next_committee)
    }

    /// Checks the entries that have arrived in some logs from `next_log` on, and advances it. Returns whether more logs
    /// remain.
    pub fn check_received_entries(&mut self, next_log: &mut ChargerId) -> bool {
        self.begin_consensus().check_received_entries(next_log)
    }
}
