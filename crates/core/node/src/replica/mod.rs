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
mod log_starts;
mod log_votes;
mod lookahead;
mod notices;
mod out_of_order;
mod own_log_change;
mod records;
mod scrub;
mod sparse_records;
mod store_cipher;
mod transfers;
mod validation;
mod valley_snapshots;
mod valley_states;
mod voucher_index;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_fba::{PlanId, Terms};
use cowbridge_ledger::{
    Chain, ChainAccess, Citations, Declarations, Founders, LogState, PageReference, Transfer, prefetch_chains,
};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChannelLink, ChargerId, Claim, Directory, Entry, EntryId, Hash, KeyId, LedgerFormat, LedgerKey,
    LedgerKeys, LinkBatch, LinkRewind, MAX_ENTRY_BYTES, MAX_SECTION_LOG_COUNT, Openings, PrivateRecord, PublicRecord,
    Record, RecordNumber, Segment, SegmentReader, Stream, ValleyIndex, WireSegment,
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

    /// Returns the hash of the followed branch of `log` at `length`.
    #[inline]
    pub fn get_hash(&self, log: ChargerId, length: u32) -> Option<Hash> {
        let held = self.logs.get(log.to_index())?;
        match length {
            0 => Some(self.directory.compute_initial_hash(log)),
            _ if length <= held.entries.get_start_length() => held.entries.find_start_hash(length),
            _ if length >= held.get_archived_length() && held.get_held() > 0 => held.get_chain().compute_hash(length),
            _ if length < held.get_archived_length() => {
                self.read_archived_block(log, length / BLOCK_LENGTH, |_, wire| wire.skip_to(length).ok()?.start_hash)
            }
            _ => self.read_segment(log, length - 1)?.get_hash(length).copied(),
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

    /// Returns the hashes of up to [`MAX_SECTION_LOG_COUNT`] logs at nonzero lengths, if the replica holds them all.
    #[inline]
    pub(crate) fn collect_hashes(&self, claims: impl Iterator<Item = (ChargerId, u32)>) -> Option<Vec<Hash>> {
        let mut held = Vec::with_capacity(MAX_SECTION_LOG_COUNT);
        for (id, length) in claims {
            held.push((id, self.logs.get(id.to_index()).filter(|log| length <= log.get_held())?, length));
        }
        // Each hash is three cache misses away. One pass per miss lets the processor overlap those of all logs.
        let segments = Vec::from_iter(held.iter().map(|&(_, log, length)| log.get_chain().find_segment(length - 1)));
        let in_memory =
            Vec::from_iter(segments.into_iter().zip(&held).map(|(segment, claim)| segment?.get_hash(claim.2)));
        let mut hashes = Vec::with_capacity(held.len());
        for (hash, (id, _, length)) in in_memory.into_iter().zip(held) {
            hashes.push(hash.copied().or_else(|| self.get_hash(id, length))?);
        }
        Some(hashes)
    }

    pub(crate) fn count_batches(&self, valley: ValleyIndex) -> usize {
        self.directory.get_valleys().get_valley(valley).logs.len().div_ceil(LANE_COUNT)
    }

    #[inline]
    pub(crate) fn collect_lanes(&self, valley: ValleyIndex, batch: usize, get_length: impl Fn(&Log) -> u32) -> Lanes {
        let (ids, mut lanes) =
            (&self.directory.get_valleys().get_valley(valley).logs[batch * LANE_COUNT..], Lanes::default());
        lanes.iter_mut().zip(ids).for_each(|(lane, &id)| *lane = get_length(self.get_log(id)));
        lanes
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

    pub(crate) fn collect_terms(&self, valley: ValleyIndex, batch: usize) -> [Terms<'_>; LANE_COUNT] {
        let ids = &self.directory.get_valleys().get_valley(valley).logs[batch * LANE_COUNT..];
        std::array::from_fn(|lane| ids.get(lane).map_or_else(Terms::default, |&id| self.get_terms(id)))
    }

    pub(crate) fn raise_claimed_accepted(&mut self, valley: ValleyIndex, batch: usize, lengths: Lanes) {
        for (&id, length) in
            self.directory.get_valleys().get_valley(valley).logs[batch * LANE_COUNT..].iter().zip(lengths)
        {
            let votes = &mut self.logs[id].votes;
            votes.claimed_accepted_length = length.max(votes.claimed_accepted_length);
        }
    }

    pub(crate) fn get_claim(&self, log: ChargerId, length: u32) -> Option<Claim> {
        Some(Claim { length, hash: self.get_hash(log, length)? })
    }

    pub(crate) fn holds_claim(&self, log: ChargerId, claim: &Claim) -> bool {
        self.get_hash(log, claim.length) == Some(claim.hash)
    }

    /// Returns the segment of the followed branch that holds the entry at `sequence`.
    pub fn read_segment(&self, log: ChargerId, sequence: u32) -> Option<Cow<'_, Segment>> {
        self.read_branch_segment(log, self.logs.get(log.to_index())?.get_chain(), sequence)
    }

    /// Like [`Self::read_segment`], for a branch that has the archived blocks before the start of `chain`.
    #[inline]
    pub(crate) fn read_branch_segment<'a>(
        &self,
        log: ChargerId,
        chain: &'a Chain,
        sequence: u32,
    ) -> Option<Cow<'a, Segment>> {
        if sequence >= chain.get_run_start() {
            return chain.find_segment(sequence).map(Cow::Borrowed);
        }
        let build_segment = |bytes: &[u8], _: WireSegment| {
            SegmentReader::new(&self.directory).read_stored(bytes, |_, _| None).ok()?.pop()
        };
        self.read_archived_block(log, sequence / BLOCK_LENGTH, build_segment).map(Cow::Owned)
    }

    /// Passes an archived block to `read`, encoded and decoded but not hashed. `None` from `read` counts as damage.
    pub(crate) fn read_archived_block<T>(
        &self,
        log: ChargerId,
        block_index: u32,
        read: impl FnOnce(&[u8], WireSegment) -> Option<T>,
    ) -> Option<T> {
        (block_index * BLOCK_LENGTH >= self.get_start_length(log)).then_some(())?;
        let location = self.logs[log].entries.get_archived().index.find_location(&self.archive, block_index);
        self.archive.read_item(location, Damage::Log(log), |bytes| {
            let wire = WireSegment::decode_stripped(bytes).ok()?;
            let start = block_index * BLOCK_LENGTH;
            ((wire.log, wire.start, wire.end) == (log, start, start + BLOCK_LENGTH)).then(|| read(bytes, wire))?
        })
    }

    /// Returns the segments of the followed branch that hold the entries `start..end`, from the log's own start on.
    pub fn read_segments(&self, log: ChargerId, start: u32, end: u32) -> impl Iterator<Item = Cow<'_, Segment>> {
        let (start, end) = (start.max(self.get_start_length(log)), end.min(self.get_held_length(log)));
        let blocks = if start < end { start / BLOCK_LENGTH..end.div_ceil(BLOCK_LENGTH) } else { 0..0 };
        blocks.map_while(move |block| self.read_segment(log, block * BLOCK_LENGTH))
    }

    /// Decrypts and decodes the operations of one entry.
    pub fn read_entry(&self, log: ChargerId, sequence: u32) -> Option<Entry> {
        self.decode_entry(&*self.read_segment(log, sequence)?, sequence, self.find_entry_coding(log, sequence)?)
    }

    /// Returns the format and the key of a held entry. An unchecked entry before it may select others.
    pub(crate) fn find_entry_coding(&self, log: ChargerId, sequence: u32) -> Option<(LedgerFormat, &LedgerKey)> {
        let prefix = self.get_prefix(log)?;
        let ((mut format, mut key), mut length) =
            (self.get_entry_coding(prefix.get_declarations(), sequence), prefix.get_length());
        for segment in self.read_segments(log, length, sequence) {
            while length < sequence.min(segment.get_end()) {
                let entry = self.decode_entry(&segment, length, (format, key))?;
                if let Some(id) = entry.find_selected_key() {
                    key = self.get_ledger_keys().find_key(Some(id))?;
                }
                (format, length) = (entry.get_next_format(format), length + 1);
            }
        }
        (length >= sequence).then_some((format, key))
    }

    /// Like [`Self::read_entry`], for a segment that has been read already.
    pub(crate) fn decode_entry(
        &self,
        segment: &Segment,
        sequence: u32,
        (format, key): (LedgerFormat, &LedgerKey),
    ) -> Option<Entry> {
        let (mut entry, mut buffer) = (Entry::default(), [0; MAX_ENTRY_BYTES]);
        let plaintext = segment.decrypt(key, Stream::Operations, sequence, &mut buffer)?;
        self.directory.decode_entry(&mut entry, plaintext, format).ok()?;
        Some(entry)
    }

    /// Returns `ids` unchanged, and prefetches the part of each followed branch that `describe_access` names.
    pub(crate) fn prefetch_logs(
        &self,
        ids: impl Iterator<Item = ChargerId> + Clone,
        describe_access: impl Fn(ChargerId, &Log) -> ChainAccess,
    ) -> impl Iterator<Item = ChargerId> {
        prefetch_chains(ids, move |id| (self.logs[id].get_chain(), describe_access(id, &self.logs[id])))
    }

    pub(crate) fn mark_dirty(&mut self, log: ChargerId) {
        self.directory.get_valleys().find_valley(log).into_iter().for_each(|valley| self.mark_valley_dirty(valley));
    }

    pub(crate) fn mark_valley_dirty(&mut self, valley: ValleyIndex) {
        self.dirty_valleys[usize::from(valley)] = true;
    }

    pub(crate) fn mark_all_dirty(&mut self) {
        self.dirty_valleys.fill(true);
    }

    pub(crate) fn is_dirty(&self, valley: ValleyIndex) -> bool {
        self.dirty_valleys[usize::from(valley)]
    }

    /// Returns the dirty valleys, and marks them as clean.
    pub(crate) fn take_dirty_valleys(&mut self) -> Vec<ValleyIndex> {
        let valleys = self.directory.get_valleys().list_valleys().zip(&mut self.dirty_valleys);
        valleys.filter_map(|((valley, _), is_dirty)| std::mem::take(is_dirty).then_some(valley)).collect()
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
            Some(PublicRecord::RetireCharger { charger }) if self.has_log(charger) => self.mark_dirty(charger),
            _ => {}
        }
    }

    /// Adds the authorizations in `segment` to entries that came without them.
    pub(crate) fn restore_authorizations(&mut self, segment: &Segment) {
        let log = &mut self.logs[segment.get_log()];
        let lacks_them = |held: &Segment| {
            segment.get_authorized_start() < held.get_authorized_start().min(segment.get_end())
                && segment.get_end() <= held.get_end()
        };
        if log.get_chain().find_segment(segment.get_start()).is_some_and(lacks_them) {
            log.entries.insert_segment(segment.clone());
            self.mark_dirty(segment.get_log());
        }
    }

    /// Returns whether `segment` agrees with the tip of the followed branch and goes beyond it.
    pub(crate) fn continues_chain(&self, segment: &Segment) -> bool {
        let (log, held) = (segment.get_log(), self.get_held_length(segment.get_log()));
        segment.get_end() > held && segment.get_hash(held).is_some_and(|hash| Some(*hash) == self.get_hash(log, held))
    }

    /// Appends to the followed branch a segment that continues it.
    pub(crate) fn extend_chain(&mut self, segment: Segment) {
        let id = segment.get_log();
        self.logs[id].entries.insert_segment(segment);
        self.mark_dirty(id);
    }

    /// Repairs a damaged page: the state is computed again from the log's entries, with no help from phones.
    pub(crate) fn discard_state(&mut self, id: ChargerId) {
        let (state, notices) = self.read_replay_start(id);
        self.adopt_state(state, notices);
    }

    /// Follows another branch of a log. `content` is that of a prefix of `chain`.
    pub(crate) fn replace_branch(&mut self, chain: Chain, content: LogContent) {
        let (id, length, held) = (content.get_prefix().get_log(), content.get_decoded_length(), chain.get_end());
        assert!(length <= held, "log={id}: length={length} exceeds held={held} of the new branch");
        let log = &mut self.logs[id];
        log.entries.replace_chain(chain);
        log.content = content;
        self.valley_states.discard_replay(id);
    }

    /// Installs what a snapshot has of log `id`, apart from its segments.
    pub(crate) fn restore_log(
        &mut self,
        id: ChargerId,
        (start, archived): (Option<LogStart>, ArchivedBlocks),
        content: LogContent,
    ) {
        let log = &mut self.logs[id];
        assert_eq!(log.get_held(), 0, "log={id}: a snapshot is loaded before any segment");
        (log.entries, log.content) = (LogEntries::from_archived(start, archived), content);
    }

    /// Empties log `id`. The caller must restore its ballot.
    pub(crate) fn clear_log(&mut self, id: ChargerId) {
        // Phones bring final entries stripped, and the node takes those only below the claimed accepted length.
        let log = &mut self.logs[id];
        let empty_log = Log { content: log.content.create_empty(), ..Log::new(id) };
        let old_log = std::mem::replace(log, empty_log);
        log.votes.claimed_accepted_length = old_log.votes.claimed_accepted_length;
        log.votes.lost_certified_length = old_log.votes.lost_certified_length.max(old_log.get_finalized());
        self.valley_states.discard_replay(id);
        self.mark_dirty(id);
    }
}

impl Citations for Replica {
    fn get_network(&self) -> &Hash {
        self.directory.get_network()
    }

    fn get_founders(&self) -> &dyn Founders {
        &*self.founders
    }

    fn get_record(&self, number: RecordNumber) -> Option<PrivateRecord> {
        self.read_private_record(number)
    }

    fn is_plan_for(&self, log: ChargerId, record: RecordNumber) -> bool {
        // A switch of a contested log may have become final under the valley and first plan of another enrolment.
        match self.directory.is_contested(log) {
            true => self.directory.get_plans().find_plan(PlanId::Published(record)).is_some(),
            false => self.directory.list_later_plans(log).any(|plan| plan == record),
        }
    }

    fn is_tariff(&self, record: RecordNumber) -> bool {
        self.directory.get_tariffs().get_definition(record).is_some()
    }

    fn has_ledger_key(&self, id: KeyId) -> bool {
        self.get_ledger_keys().has_key(id)
    }

    fn rewind_link(&self, rewind: &LinkRewind) -> ChannelLink {
        self.precomputed_links.find_result(rewind)
    }

    fn read_account_page(&self, log: ChargerId, page: PageReference) -> Option<Vec<u8>> {
        self.read_evicted_accounts(log, page)
    }

    fn get_final_transfer(&self, source: ChargerId, sequence: u32) -> Option<Transfer> {
        self.read_final_transfer(EntryId { log: source, sequence })
    }
}
