//! Every log and record that a node holds, in memory or in its archive.
//!
//! [`Replica`] owns the data, and lends a [`Log`] to the rest of the crate only for reading. Each further job is a type
//! that borrows it: [`Replayer`], [`AccountReporter`] and [`RecordLookup`] read; [`BallotEditor`], [`Archiver`],
//! [`AccountEvictor`] and [`LinkPredictor`] write.

mod account_eviction;
mod account_reports;
mod account_totals;
mod allowances;
mod archive;
mod archive_cleaning;
mod archive_files;
mod archive_index;
mod archiving;
mod ballot_editor;
mod certified_heads;
mod certified_transfers;
mod citations;
mod decoder;
mod distant_logs;
mod followed_log;
mod keyring;
mod lanes;
mod link_prediction;
mod log;
mod log_accounts;
mod log_content;
mod log_entries;
mod log_reading;
mod log_starts;
mod log_votes;
mod log_writing;
mod lookahead;
mod notices;
mod out_of_order;
mod own_log_change;
mod own_records;
mod records;
mod scrub;
mod sparse_records;
mod store_cipher;
mod transfers;
mod validation;
mod valley_batches;
mod valley_snapshots;
mod valley_states;
mod voucher_index;

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_fba::{PlanId, Terms};
use cowbridge_ledger::{Declarations, Founders, LogState};
use cowbridge_protocol::{
    ChargerId, Claim, Directory, KeyId, LedgerFormat, LedgerKey, LedgerKeys, LinkBatch, Openings, PublicRecord, Record,
};
use cowbridge_storage::Disk;

use self::account_eviction::AccountBudget;
pub(crate) use self::account_eviction::AccountEvictor;
pub use self::account_eviction::DEFAULT_MAX_RESIDENT_ACCOUNT_COUNT;
pub use self::account_reports::{AccountReporter, PastSession, ReportPurpose, SessionScan};
pub use self::allowances::RecordLookup;
use self::archive::Archive;
pub(crate) use self::archive::Damage;
pub(crate) use self::archive_cleaning::{ArchiveCleaner, PruningLimits};
pub use self::archive_files::ARCHIVE_FILE;
pub(crate) use self::archive_files::FileIndex;
pub(crate) use self::archiving::{ArchiveUpdate, ArchivedBlocks, Archiver, encode_chain};
pub(crate) use self::ballot_editor::BallotEditor;
use self::certified_heads::CertifiedHeads;
pub(crate) use self::certified_heads::{CertifiedLog, GuardedHead};
use self::certified_transfers::CertifiedTransfers;
pub(crate) use self::decoder::DecodingLimit;
pub(crate) use self::followed_log::FollowedLog;
pub(crate) use self::keyring::KeyGuard;
use self::keyring::Keyring;
pub(crate) use self::lanes::{LANE_COUNT, Lanes, combine_lanes, exceeds_anywhere, keep_lengths_above};
pub(crate) use self::link_prediction::LinkPredictor;
pub(crate) use self::log::Log;
use self::log_accounts::LogAccounts;
pub(crate) use self::log_content::LogContent;
pub use self::log_content::LogPrefix;
use self::log_entries::LogEntries;
pub(crate) use self::log_entries::LogStart;
pub(crate) use self::notices::Notices;
pub use self::notices::{Notice, NoticeKind};
use self::out_of_order::OutOfOrderBlocks;
use self::records::Records;
pub(crate) use self::records::{HORIZON_S, RecordIndex, RecordRetention};
pub use self::scrub::ScrubCursor;
pub(crate) use self::store_cipher::StoreCipher;
pub use self::validation::AppliedEntry;
pub(crate) use self::validation::Replayer;
use self::valley_snapshots::ValleySnapshots;
pub use self::valley_snapshots::{DEFAULT_MIN_SKIPPED_ENTRY_COUNT, SNAPSHOT_INTERVAL_ROUNDS, VALLEY_SNAPSHOT_FILE};
pub(crate) use self::valley_snapshots::{Installation, SnapshotStep};
pub use self::valley_states::ValleyState;
use self::valley_states::ValleyStates;
use crate::Identity;

/// What the genesis file says. Cheap to clone.
pub struct Network<T: ?Sized = Openings> {
    pub directory: Directory,
    pub openings: Arc<T>,
}

impl<T: Founders + 'static> From<Network<T>> for Network<dyn Founders> {
    fn from(Network { directory, openings }: Network<T>) -> Self {
        Self { directory, openings }
    }
}

impl<T: ?Sized> Clone for Network<T> {
    fn clone(&self) -> Self {
        Self { directory: self.directory.clone(), openings: self.openings.clone() }
    }
}

pub struct Replica {
    directory: Directory,
    founders: Arc<dyn Founders>,
    keyring: Keyring,
    own_log: Option<ChargerId>,
    voter: Option<ChargerId>,
    store_cipher: StoreCipher,
    /// At least one per charger in the directory.
    logs: Vec<Log>,
    certified_heads: CertifiedHeads,
    certified_transfers: CertifiedTransfers,
    records: Records,
    archive: Archive,
    account_budget: AccountBudget,
    out_of_order_blocks: OutOfOrderBlocks,
    precomputed_links: LinkBatch,
    /// Per valley: something has changed since it was last tallied.
    dirty_valleys: Vec<bool>,
    valley_states: ValleyStates,
    valley_snapshots: ValleySnapshots,
}

impl Replica {
    pub(crate) fn new(
        Network { mut directory, openings: founders }: Network<dyn Founders>,
        identity: &Identity,
        key_guard: KeyGuard,
        data_disk: Box<dyn Disk>,
    ) -> Self {
        Self {
            keyring: Keyring::open(identity, key_guard, &mut directory),
            directory,
            founders,
            own_log: identity.get_voter(),
            voter: identity.get_voter(),
            store_cipher: StoreCipher::new(identity),
            logs: Vec::new(),
            certified_heads: CertifiedHeads::default(),
            certified_transfers: CertifiedTransfers::default(),
            records: Records::default(),
            archive: Archive::new(data_disk),
            account_budget: AccountBudget::default(),
            out_of_order_blocks: OutOfOrderBlocks::default(),
            precomputed_links: LinkBatch::default(),
            dirty_valleys: Vec::new(),
            valley_states: ValleyStates::default(),
            valley_snapshots: ValleySnapshots::default(),
        }
    }

    /// Returns the log that this charger writes, or `None` at the office.
    pub fn get_own_log(&self) -> Option<ChargerId> {
        self.own_log
    }

    /// Returns the index under which this charger votes, or `None` at the office. A successor log does not change it.
    pub fn get_voter(&self) -> Option<ChargerId> {
        self.voter
    }

    pub(crate) fn get_store_cipher(&self) -> &StoreCipher {
        &self.store_cipher
    }

    pub(crate) fn get_data_disk(&self) -> &dyn Disk {
        &*self.archive.disk
    }

    pub(crate) fn get_data_disk_mut(&mut self) -> &mut dyn Disk {
        &mut *self.archive.disk
    }

    /// Returns whether a read of the archive has failed since [`Self::take_damage`].
    pub(crate) fn has_damage(&self) -> bool {
        !self.archive.damage.borrow().is_empty()
    }

    pub(crate) fn take_damage(&mut self) -> BTreeSet<Damage> {
        self.archive.damage.take()
    }

    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    pub fn get_ledger_keys(&self) -> &LedgerKeys {
        self.keyring.get_keys()
    }

    /// Returns the key under which this charger writes. `None` is the founding key.
    pub fn get_write_key(&self) -> Option<KeyId> {
        self.keyring.get_write_key()
    }

    /// Returns the key that the decoded prefix of `log` has last selected.
    pub fn get_selected_key(&self, log: ChargerId) -> Option<KeyId> {
        self.logs.get(log.to_index())?.content.get_selected_key()
    }

    pub(crate) fn update_keyring<T>(&mut self, update: impl FnOnce(&mut Keyring, &Directory) -> T) -> T {
        update(&mut self.keyring, &self.directory)
    }

    /// Returns the key of the entry at `sequence`, which is at most the length of a `state` that this node has
    /// computed.
    #[inline]
    pub fn get_entry_key(&self, state: &LogState, sequence: u32) -> &LedgerKey {
        self.get_entry_coding(state.get_declarations(), sequence).1
    }

    /// Like [`Self::get_entry_key`], with the entry's format.
    #[inline]
    pub(crate) fn get_entry_coding(&self, declarations: &Declarations, sequence: u32) -> (LedgerFormat, &LedgerKey) {
        let key = self.get_ledger_keys().find_key(declarations.get_key_id(sequence));
        (declarations.get_format(sequence), key.expect("a prefix selects only keys that the node holds"))
    }

    pub fn count_logs(&self) -> u32 {
        self.logs.len() as u32
    }

    pub fn has_log(&self, log: ChargerId) -> bool {
        log.to_index() < self.logs.len()
    }

    pub fn list_log_ids(&self) -> impl DoubleEndedIterator<Item = ChargerId> + ExactSizeIterator + Clone + use<> {
        ChargerId::range(0..self.count_logs())
    }

    pub fn get_held_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, Log::get_held)
    }

    /// Returns how many entries of `log` the node has checked against its accounts. It is 0 unless `log` is applied.
    pub fn get_checked_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, Log::get_checked)
    }

    pub fn get_final_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, Log::get_finalized)
    }

    /// Returns how many final entries of `log` are applied to its accounts. The others wait for something that they
    /// cite, or lie in a valley that the node does not apply.
    pub fn get_applied_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, Log::get_applied)
    }

    /// Returns the applied length of an applied `log`, and the final length of any other.
    pub fn get_processed_length(&self, log: ChargerId) -> u32 {
        self.logs.get(log.to_index()).map_or(0, Log::get_processed)
    }

    pub fn get_processed_claim(&self, log: ChargerId) -> Option<Claim> {
        self.get_claim(log, self.get_processed_length(log))
    }

    /// Returns the final prefix of `log`.
    pub fn get_final_claim(&self, log: ChargerId) -> Option<Claim> {
        self.get_claim(log, self.get_final_length(log))
    }

    /// Returns the state after the checked prefix of `log`, which may be longer or shorter than the final one. Returns
    /// `None` unless `log` is applied.
    pub fn get_checked_state(&self, log: ChargerId) -> Option<&LogState> {
        Some(self.logs.get(log.to_index())?.get_accounts()?.get_state())
    }

    #[inline]
    pub fn get_prefix(&self, log: ChargerId) -> Option<LogPrefix<'_>> {
        self.logs.get(log.to_index()).map(|log| log.content.get_prefix())
    }

    /// Returns what other logs ask of this node's charger, with the log of each, in the order of each log.
    /// Foreign transfers are left out.
    pub fn list_notices(&self) -> impl Iterator<Item = (ChargerId, &Notice)> {
        let held = ChargerId::enumerate(&self.logs).flat_map(|(id, Log { content, .. })| {
            content.get_notices().own.iter().chain(content.list_unchecked_transfers()).map(move |notice| (id, notice))
        });
        self.certified_transfers.merge_notices(held)
    }

    /// See [`Node::retain_notices`](crate::Node::retain_notices).
    pub(crate) fn retain_notices(&mut self, mut is_needed: impl FnMut(&LogState, ChargerId, &Notice) -> bool) {
        let Some(own_log) = self.own_log else { return };
        let own_state = self.logs[own_log].expect_accounts().get_state();
        self.certified_transfers.retain_notices(|id, notice| is_needed(own_state, id, notice));
        for id in self.list_log_ids() {
            if !self.logs[id].content.get_notices().own.is_empty() {
                let mut notices = std::mem::take(self.logs[id].content.get_notices_mut());
                notices.own.retain(|notice| is_needed(self.logs[own_log].expect_accounts().get_state(), id, notice));
                *self.logs[id].content.get_notices_mut() = notices;
            }
        }
    }

    #[inline]
    pub(crate) fn get_log(&self, id: ChargerId) -> &Log {
        &self.logs[id]
    }

    pub(crate) fn list_logs(&self) -> &[Log] {
        &self.logs
    }

    /// Counts the entries that this node lacks, or lacks a record for, although it, or a blocking set, has accepted
    /// them.
    pub fn count_lag_entries(&self) -> u32 {
        let lags = self.logs.iter().map(Log::count_lagging_entries);
        lags.fold(0, u32::saturating_add)
    }

    /// Returns the terms of the decoded prefix of `log`.
    pub fn get_terms(&self, log: ChargerId) -> Terms<'_> {
        self.get_log(log).get_terms(self.directory.get_first_plan(log))
    }

    /// Returns the plan that decides the entry after the final prefix of `log`.
    pub fn get_final_plan(&self, log: ChargerId) -> PlanId {
        self.get_terms(log).find_term(self.get_final_length(log)).0
    }

    /// Like [`Self::get_final_plan`], after the prefix that the ballot has finalized.
    pub(crate) fn get_confirmed_plan(&self, log: ChargerId) -> PlanId {
        self.get_terms(log).find_term(self.get_log(log).get_confirmed()).0
    }

    pub(crate) fn extend_logs(&mut self, log_count: usize) {
        self.logs.extend((self.logs.len()..log_count).map(|log| Log::new(ChargerId::from_index(log))));
        self.dirty_valleys.resize(self.directory.get_valleys().list_valleys().len(), true);
    }

    pub(crate) fn apply_public_record(&mut self, record: &Arc<Record>) {
        match self.directory.apply_record(record) {
            Some(
                PublicRecord::EnrollCharger { charger, .. } | PublicRecord::EnrollChargerUnderPlan { charger, .. },
            ) if self.directory.get_charger(charger).is_some() => {
                self.extend_logs(self.directory.count_logs());
                self.mark_dirty(charger);
            }
            Some(PublicRecord::AbandonLog(abandonment)) => {
                self.extend_logs(self.directory.count_logs());
                self.mark_dirty(abandonment.log);
            }
            Some(PublicRecord::ChangeLedgerKey(change)) => self.keyring.derive_key(change.id),
            Some(PublicRecord::RetireCharger { charger: log } | PublicRecord::WaiveTerminalHead { log })
                if self.has_log(log) =>
            {
                self.mark_dirty(log)
            }
            _ => {}
        }
    }
}
