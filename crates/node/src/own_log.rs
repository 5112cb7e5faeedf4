//! A charger's own log: appending to it, and getting it back after a disk fault.

use cowbridge_ledger::{Authorizations, LogState};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Claim, Entry, MAX_ENTRY_BYTES, Operation, Segment, SegmentReader, SegmentWriter,
};
use cowbridge_sync::Summary;

use crate::guard::{BlockGuard, GuardFile};
use crate::log::Notice;
use crate::{Node, NodeError, Unavailable};

/// The guard keeps the entries that are not yet final, up to this size. Older ones have had hundreds of contacts to
/// leave.
pub(crate) const MAX_GUARDED_BLOCK_BYTES: usize = 8 * 1_024;

impl Node {
    /// Returns the state of the own log, if it is complete and the node may extend it.
    pub fn get_own_state(&self) -> Result<&LogState, Unavailable> {
        self.require_storage()?;
        let id = self.replica.own_log.ok_or(Unavailable::NoLog)?;
        if self.own_guard.is_halted {
            return Err(Unavailable::Halted);
        }
        let state = &self.replica.logs[id as usize].state;
        let is_complete = self.get_own_trusted_length(id) == Some(state.get_length());
        if is_complete { Ok(state) } else { Err(Unavailable::Recovering) }
    }

    /// Returns the length of the own log in the guard, once the replica is known to hold exactly those entries.
    pub(crate) fn get_own_trusted_length(&self, id: ChargerId) -> Option<u32> {
        self.own_guard.head.map_or(Some(0), |head| self.replica.holds_claim(id, &head).then_some(head.length))
    }

    /// Validates, signs and appends an entry, and returns the prefix that ends with it.
    ///
    /// The entry becomes durable before any contact's next bytes leave: see [`Self::make_durable`].
    pub fn append_entry(
        &mut self,
        operations: Vec<Operation>,
        authorizations: &[u8],
        time: i64,
    ) -> Result<Claim, NodeError> {
        let state = self.get_own_state()?;
        let id = state.get_log();
        let minute = self.replica.directory.get_roster().count_minutes(self.correct_entry_time(time));
        let mut entry = Entry { elapsed_minutes: minute.wrapping_sub(state.get_minute()) as i32, operations };
        entry.abbreviate_accounts(state.count_accounts());
        entry.abbreviate_records(state.get_selected_epoch());
        self.attach_report(&mut entry, time);
        let plaintext = self.replica.directory.encode_entry(&entry);
        let byte_count = plaintext.len().max(authorizations.len());
        if byte_count > MAX_ENTRY_BYTES {
            return Err(NodeError::EntryTooLarge(byte_count));
        }
        // Check what others will decode, not what was meant.
        let mut decoded = Entry::default();
        self.replica.directory.decode_entry(&mut decoded, &plaintext).map_err(cowbridge_ledger::Rejection::from)?;
        let mut state = std::mem::replace(&mut self.replica.logs[id as usize].state, LogState::new(id));
        let (mut postings, mut notices) = (Vec::new(), std::mem::take(&mut self.replica.logs[id as usize].notices));
        let result = state.apply(&decoded, Authorizations::Verify(authorizations), &self.replica, &mut postings);
        self.replica.collect_posting_notices(&state, &postings, &mut notices);
        let log = &mut self.replica.logs[id as usize];
        (log.state, log.notices) = (state, notices);
        result?;
        self.note_signed_report(&entry, time);
        Ok(self.sign_entry(id, [&plaintext, authorizations]))
    }

    pub(crate) fn sign_entry(&mut self, id: ChargerId, plaintexts: [&[u8]; 2]) -> Claim {
        let keys = (&self.identity.secret_key, &self.identity.ledger_key);
        let tip = self.replica.logs[id as usize].chain.get_tip();
        let segment = Segment::append_entry(&self.replica.directory, keys, id, tip, plaintexts);
        self.append_segment(&segment);
        let head = Claim { length: segment.get_end(), hash: segment.get_head().value.hash };
        if (head.length - 1).is_multiple_of(BLOCK_LENGTH) {
            self.guard_blocks(id);
        }
        self.own_guard.tail = SegmentWriter::encode_all([&segment]);
        (self.own_guard.head, self.is_own_guard_dirty) = (Some(head), true);
        head
    }

    /// Moves the blocks before the one that has just begun into the block guard.
    fn guard_blocks(&mut self, id: ChargerId) {
        let log = &self.replica.logs[id as usize];
        let Some((_, blocks)) = log.chain.list_after(log.get_finalized()).split_last() else { return };
        let mut byte_count = 0;
        let is_within_limit = |block: &&Segment| {
            let is_within_limit = byte_count <= MAX_GUARDED_BLOCK_BYTES;
            byte_count += SegmentWriter::measure(block, 0, 0, true);
            is_within_limit
        };
        let count = blocks.iter().rev().take_while(is_within_limit).count();
        self.block_guard = BlockGuard(SegmentWriter::encode_all(&blocks[blocks.len() - count..]));
        self.is_block_guard_dirty = true;
    }

    /// Makes appended entries and the guarded data durable. The guard goes first: a log on disk that is ahead of the
    /// guard would look like another machine's signature.
    pub fn persist_own_log(&mut self) -> Result<(), NodeError> {
        self.write_durably(|node| {
            node.write_own_guard()?;
            node.write_journal()
        })
    }

    pub(crate) fn write_own_guard(&mut self) -> Result<(), NodeError> {
        if std::mem::take(&mut self.is_block_guard_dirty) {
            self.block_guard.save(&mut *self.secure_disk)?;
        }
        if std::mem::take(&mut self.is_own_guard_dirty) { self.own_guard.save(&mut *self.secure_disk) } else { Ok(()) }
    }

    /// Returns the small state that the charger or the office keeps in the rollback guard. It is written atomically
    /// with the head of the own log.
    pub fn get_guarded_data(&self) -> &[u8] {
        &self.own_guard.data
    }

    pub fn set_guarded_data(&mut self, data: Vec<u8>) {
        self.is_own_guard_dirty |= data != self.own_guard.data;
        self.own_guard.data = data;
    }

    /// Drops the notices for which `is_needed` is false.
    pub fn retain_notices(&mut self, mut is_needed: impl FnMut(&LogState, ChargerId, &Notice) -> bool) {
        let Some(own_log) = self.replica.own_log else { return };
        for id in 0..self.replica.logs.len() {
            if !self.replica.logs[id].notices.is_empty() {
                let mut notices = std::mem::take(&mut self.replica.logs[id].notices);
                notices.retain(|notice| is_needed(&self.replica.logs[own_log as usize].state, id as ChargerId, notice));
                self.replica.logs[id].notices = notices;
            }
        }
    }

    fn find_first_untaken(&self, id: ChargerId) -> u32 {
        self.taken_length.max(self.replica.get_held_length(id).saturating_sub(2 * BLOCK_LENGTH))
    }

    /// Counts the own entries in a phone's summary as taken. Sending them is not enough: the link may have been cut.
    pub(crate) fn note_taken_entries(&mut self, phone: &Summary) {
        if let Some(id) = self.replica.own_log.filter(|&id| phone.get_log(id).start <= self.find_first_untaken(id)) {
            self.taken_length = self.taken_length.max(phone.get_log(id).end.min(self.replica.get_held_length(id)));
        }
    }

    /// Returns the encoded own entries that no phone has taken yet, at most the last few blocks.
    pub fn encode_untaken_entries(&self) -> Vec<u8> {
        let mut writer = SegmentWriter::default();
        if let Some(id) = self.replica.own_log {
            let start = self.find_first_untaken(id);
            for (index, segment) in self.replica.read_segments(id, start, u32::MAX).enumerate() {
                writer.write(&segment, start, 0, index == 0);
            }
        }
        writer.take_bytes()
    }

    /// Appends the guard's tail once phones have brought the entries before it.
    pub(crate) fn restore_tail(&mut self, id: ChargerId) {
        let Some(head) = self.own_guard.head.filter(|_| self.get_own_trusted_length(id).is_none()) else { return };
        let read =
            |bytes| SegmentReader::new(&self.replica.directory).read_stored(bytes, |_, _| None).unwrap_or_default();
        let tail_block = (head.length - 1) / BLOCK_LENGTH;
        let blocks = read(&self.block_guard.0).into_iter().filter(|block| block.get_block_index() < tail_block);
        for segment in blocks.chain(read(&self.own_guard.tail)) {
            if self.continues_chain(&segment) {
                self.append_segment(&segment);
            }
        }
        if self.replica.get_hash(id, head.length).is_some_and(|hash| hash != head.hash) {
            self.halt("another history");
        }
    }

    /// Stops signing for good: some other machine holds this key, and one more signature could conflict with its own.
    pub(crate) fn halt(&mut self, cause: &str) {
        #[cfg(feature = "tamper")]
        if self.collusion.is_active() {
            return;
        }
        if !self.own_guard.is_halted {
            tracing::error!(cause, "found this charger's signature beyond or against its guard; it signs nothing more");
            (self.own_guard.is_halted, self.is_own_guard_dirty) = (true, true);
        }
    }
}
