//! Appending to a charger's own log.

use cowbridge_ledger::LogState;
use cowbridge_protocol::{
    ChargerId, Claim, DriverId, Entry, LedgerFormat, MAX_ENTRY_BYTES, Operation, Segment, VoucherHash,
};

use crate::{Node, NodeError, RateReader, Unavailable};

const MAX_FORMAT_SELECTION_BYTES: usize = 3;

impl Node {
    /// Returns the state of the own log, if it is complete and the node may extend it.
    pub fn get_own_state(&self) -> Result<&LogState, Unavailable> {
        self.require_storage()?;
        let id = self.replica.get_own_log().ok_or(Unavailable::NoLog)?;
        if self.store.is_halted() {
            return Err(Unavailable::Halted);
        }
        let state = self.replica.get_log(id).expect_accounts().get_state();
        let is_complete = self.store.get_own_trusted_length(id, &self.replica) == Some(state.get_length());
        if is_complete { Ok(state) } else { Err(Unavailable::Recovering) }
    }

    /// Returns whether the data directory has own entries that the guard lacks, although the guard is written first.
    pub fn is_guard_outdated(&self) -> bool {
        let measure_length = |id| self.replica.get_held_length(id).max(self.store.get_detached_end(id));
        self.replica.get_own_log().map_or(0, measure_length) > self.store.get_own_length()
    }

    /// Returns whether this charger once held a revocation of a key of `driver` that its data directory has lost.
    pub fn has_lost_revocation(&self, driver: DriverId) -> bool {
        self.store.has_lost_revocation(driver, &self.replica)
    }

    /// Returns whether this charger has ever held a block of its voucher `hash`, even in a data directory that is lost.
    pub fn is_voucher_blocked(&self, hash: &VoucherHash) -> bool {
        self.store.is_voucher_blocked(hash, &self.replica)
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
        self.select_write_key(time)?;
        self.append_operations(operations, authorizations, time)
    }

    /// Moves the own log to the newest ledger key, unless it has ever selected that: a fallback to release 0.4.0 leaves a
    /// joint key, and no log can return to a key. The entry is under the previous key, so it has nothing else in it.
    pub fn select_write_key(&mut self, time: i64) -> Result<(), NodeError> {
        self.guard_keys();
        self.begin_successor_log(time)?;
        let state = self.get_own_state()?;
        match self.replica.get_write_key().filter(|&id| state.list_key_ids().all(|selected| selected != id)) {
            Some(id) => self.append_operations(vec![Operation::SelectKey(id)], &[], time).map(drop),
            None => Ok(()),
        }
    }

    pub(super) fn append_operations(
        &mut self,
        operations: Vec<Operation>,
        authorizations: &[u8],
        time: i64,
    ) -> Result<Claim, NodeError> {
        let state = self.get_own_state()?;
        let id = state.get_log();
        let minute = self.replica.get_directory().get_roster().count_minutes(self.correct_entry_time(time));
        let mut entry = Entry { elapsed_minutes: minute.wrapping_sub(state.get_minute()) as i32, operations };
        entry.abbreviate_signing(state.get_minute(), state.get_block_rates().and_then(|it| it.get_minute_offset()));
        entry.abbreviate_accounts(state.count_accounts());
        let mut cited_records = entry.abbreviate_records(state.get_selected_epoch());
        cited_records.extend(RateReader::new(&self.replica, id).abbreviate_selection(&mut entry, state.get_length()));
        let format = state.get_format(state.get_length());
        if format >= LedgerFormat::VERSION_3 {
            entry.abbreviate_deposits(state.get_deposit_base());
        }
        self.attach_format_selection(&mut entry, format);
        if entry.find_selected_key().is_none() {
            self.attach_report(&mut entry, format, time);
        }
        let plaintext = self.replica.get_directory().encode_entry(&entry, format);
        let byte_count = plaintext.len().max(authorizations.len());
        if byte_count > MAX_ENTRY_BYTES {
            return Err(NodeError::EntryTooLarge(byte_count));
        }
        // Check what others will decode, not what was meant.
        let mut decoded = Entry::default();
        self.replica
            .get_directory()
            .decode_entry(&mut decoded, &plaintext, format)
            .map_err(cowbridge_ledger::Rejection::from)?;
        self.replica.apply_own_entry(id, &decoded, authorizations)?;
        self.note_signed_report(&entry, time);
        let head = self.sign_entry(id, [&plaintext, authorizations]);
        self.store.guard_cited_records(id, &cited_records, &self.replica);
        Ok(head)
    }

    /// Adds `SelectFormat` to an entry in an earlier `format`, once format 3 is active and if it fits.
    fn attach_format_selection(&self, entry: &mut Entry, format: LedgerFormat) {
        if format < LedgerFormat::VERSION_3
            && self.replica.get_directory().can_write_format(LedgerFormat::VERSION_3)
            && entry.encode(format).len() + MAX_FORMAT_SELECTION_BYTES <= MAX_ENTRY_BYTES
        {
            entry.operations.push(Operation::SelectFormat);
        }
    }

    pub(super) fn sign_entry(&mut self, id: ChargerId, plaintexts: [&[u8]; 2]) -> Claim {
        let keys = (
            &self.identity.secret_key,
            self.replica.get_entry_key(
                self.replica.get_log(id).expect_accounts().get_state(),
                self.replica.get_held_length(id),
            ),
        );
        let tip = self.replica.get_log(id).get_chain().get_tip();
        let segment = Segment::append_entry(self.replica.get_directory(), keys, id, tip, plaintexts);
        self.store.append_own_segment(&segment, &mut self.replica)
    }

    /// Makes appended entries and the guarded data durable.
    pub fn persist_own_log(&mut self) -> Result<(), NodeError> {
        self.store.persist_own_log(&mut self.replica)
    }

    /// Returns the small state that the charger or the office keeps in the rollback guard. It is written atomically
    /// with the head of the own log.
    pub fn get_guarded_data(&self) -> &[u8] {
        self.store.get_guarded_data()
    }

    pub fn set_guarded_data(&mut self, data: Vec<u8>) {
        self.store.set_guarded_data(data);
    }
}
