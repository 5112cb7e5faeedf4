//! Runs the ledger's validity rules over stored entries.

use std::borrow::Cow;

use cowbridge_ledger::{
    Authorizations, Chain, ChainAccess, Dependency, LogState, Posting, PostingKind, Rejection, Transfer,
};
use cowbridge_protocol::{
    ChargerId, Entry, EntryId, Hash, MAX_ENTRY_BYTES, OperationsReader, Segment, Stream, prefetch_slice,
};

use super::{AccountEvictor, Log, Notice, NoticeKind, Notices};
use crate::Replica;

/// An entry that has just been applied.
pub struct AppliedEntry<'a> {
    pub sequence: u32,
    pub hash: &'a Hash,
    pub postings: &'a [Posting],
    /// The log's state after the entry.
    pub state: &'a LogState,
}

impl AppliedEntry<'_> {
    /// Returns the name under which to list an entry without postings.
    pub fn get_administrative_name(&self) -> &'static str {
        let is_switch = self.state.list_plan_switches().last().is_some_and(|switch| switch.length == self.sequence + 1);
        let is_key_selection = self.state.get_key_id(self.sequence) != self.state.get_key_id(self.sequence + 1);
        match (is_switch, is_key_selection) {
            _ if self.state.is_ended() => "end_log",
            (true, _) => "switch_plan",
            (_, true) => "select_key",
            _ => "report",
        }
    }
}

/// Applies held entries to a state that the caller owns. It changes no log.
pub(crate) struct Replayer<'a> {
    replica: &'a Replica,
}

impl<'a> Replayer<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self { replica }
    }

    /// Applies the entries of a branch to `state`, up to `end` or the first one that cannot be applied.
    ///
    /// Entries below `trusted_length` need no authorizations. A later one without them ends the run without an error.
    pub fn advance_state(
        &self,
        state: &mut LogState,
        chain: &Chain,
        lengths: (u32, u32),
        visit: impl FnMut(AppliedEntry),
    ) -> Result<(), Rejection> {
        self.advance_to_new_switch(state, chain, lengths, usize::MAX, visit)
    }

    /// Like [`Self::advance_state`], but also stops once the state has more than `known_switch_count` switch entries. A
    /// tally that did not know of a switch entry says nothing about the entries after it.
    pub fn advance_to_new_switch(
        &self,
        state: &mut LogState,
        chain: &Chain,
        (trusted_length, end): (u32, u32),
        known_switch_count: usize,
        mut visit: impl FnMut(AppliedEntry),
    ) -> Result<(), Rejection> {
        while state.get_length() < end && state.list_plan_switches().len() <= known_switch_count {
            let length = state.get_length();
            let in_memory = chain.select_segment(length, trusted_length).map(Cow::Borrowed);
            let Some(segment) = in_memory.or_else(|| self.replica.read_branch_segment(state.get_log(), chain, length))
            else {
                break;
            };
            self.apply_segment(state, &segment, (trusted_length, end), &mut visit)?;
            if state.get_length() == length {
                break;
            }
        }
        Ok(())
    }

    /// Like [`Self::advance_state`], within one segment that holds the state's next entry. It stops after a switch
    /// entry.
    pub fn apply_segment(
        &self,
        state: &mut LogState,
        segment: &Segment,
        (trusted_length, end): (u32, u32),
        visit: &mut impl FnMut(AppliedEntry),
    ) -> Result<(), Rejection> {
        let (mut entry, mut postings, mut buffer) = (Entry::default(), Vec::new(), [0; MAX_ENTRY_BYTES]);
        let switch_count = state.list_plan_switches().len();
        let first_untrusted = trusted_length.max(state.get_length());
        let end = if first_untrusted < segment.get_authorized_start() { end.min(first_untrusted) } else { end };
        let mut reader = OperationsReader::new(segment, state.get_length()..end);
        for sequence in state.get_length()..end.min(segment.get_end()) {
            if state.list_plan_switches().len() > switch_count {
                break;
            }
            let key = self.replica.get_entry_key(state, sequence);
            let operations = reader.decrypt_entry(sequence, key).expect("the segment holds this sequence number");
            self.replica.directory.decode_entry(&mut entry, operations, state.get_format(sequence))?;
            let is_known = segment.is_known_authorized(sequence);
            let authorizations = (sequence >= trusted_length || Some(state.get_log()) == self.replica.own_log)
                .then(|| segment.decrypt(key, Stream::Authorizations, sequence, &mut buffer))
                .flatten()
                .map_or(Authorizations::Absent, if is_known { Authorizations::Known } else { Authorizations::Verify });
            postings.clear();
            state.apply(&entry, authorizations, self.replica, &mut postings)?;
            if matches!(authorizations, Authorizations::Verify(_)) {
                segment.mark_authorized(sequence);
            }
            state.share_accounts(&self.replica.directory);
            let hash = segment.get_hash(sequence + 1).expect("the segment holds this sequence number");
            visit(AppliedEntry { sequence, hash, postings: &postings, state });
        }
        Ok(())
    }
}

impl Replica {
    /// Replays a log from `state` up to [its processed length](Self::get_processed_length). Start with [`Self::find_replay_start`] to
    /// read all that the node holds. Returns `false` if the archive is damaged. In a log that is not applied, the replay may end
    /// earlier, at a citation that the node lacks.
    pub fn replay_final_entries(&self, state: &mut LogState, visit: impl FnMut(AppliedEntry)) -> bool {
        self.replay_final_prefix(state, u32::MAX, visit)
    }

    /// Like [`Self::replay_final_entries`], for the entries below `end`.
    pub fn replay_final_prefix(&self, state: &mut LogState, end: u32, visit: impl FnMut(AppliedEntry)) -> bool {
        let Some(log) = self.logs.get(state.get_log().to_index()) else { return true };
        let length = log.get_processed().min(end);
        match Replayer::new(self).advance_state(state, log.get_chain(), (length, length), visit) {
            Ok(()) => state.get_length() >= length,
            Err(rejection) => log.get_accounts().is_none() && matches!(rejection, Rejection::Pending(_)),
        }
    }

    /// Returns whether the entry after `state` cites a record or a transfer that the node has pruned or never held. Only
    /// a snapshot has it then, and a replay that ends there shows no damage.
    pub fn is_next_citation_omitted(&self, mut state: LogState) -> bool {
        let (chain, end) = (self.logs[state.get_log()].get_chain(), state.get_length() + 1);
        match Replayer::new(self).advance_state(&mut state, chain, (end, end), |_| {}) {
            Err(Rejection::Pending(Dependency::Record(number))) => self.is_sparse_record(number),
            Err(Rejection::Pending(Dependency::Transfer { log, sequence })) => {
                !(self.get_start_length(log)..self.limit_to_totals(log, self.get_final_length(log))).contains(&sequence)
            }
            _ => false,
        }
    }

    /// Returns whether the record, key or transfer that log `id` waits for has arrived, or `None` if it waits for none.
    fn has_awaited_citation(&self, id: ChargerId) -> Option<bool> {
        match self.logs[id].get_rejection() {
            Some(&Rejection::Pending(Dependency::Key(key_id))) => Some(self.get_ledger_keys().has_key(key_id)),
            Some(&Rejection::Pending(Dependency::Record(number))) => {
                Some(self.records.held.contains(&number) || self.is_sparse_record(number))
            }
            Some(&Rejection::Pending(Dependency::Transfer { log, sequence })) => {
                Some(self.has_final_transfer_source(EntryId { log, sequence }, id))
            }
            _ => None,
        }
    }

    pub(crate) fn wake_blocked_logs(&mut self) {
        for id in self.list_log_ids() {
            if self.has_awaited_citation(id) == Some(true) {
                self.mark_dirty(id);
            }
        }
    }

    /// Starts to load what [`Self::check_entries`] reads first, in those logs `ids` that it will extend to `ends`.
    pub(crate) fn prefetch_unchecked_entries(&self, ids: &[ChargerId], ends: &[u32]) {
        let is_extended = |id, end| self.get_checked_state(id).is_some_and(|state| state.get_length() < end);
        let ids = ids.iter().zip(ends).filter(|&(&id, &end)| is_extended(id, end)).map(|(&id, _)| id);
        let describe_access =
            |_, log: &Log| ChainAccess::Entries { start: log.get_checked(), authorized_start: u32::MAX };
        self.prefetch_logs(ids, describe_access)
            .for_each(|id| prefetch_slice(self.get_log(id).expect_accounts().get_state().list_open_sessions()));
    }

    /// Extends the checked prefix of `log`, at most through the next switch entry. Returns whether it grew.
    pub(crate) fn check_entries(&mut self, id: ChargerId, trusted_length: u32) -> bool {
        if self.logs[id].get_accounts().is_none() {
            self.scan_followed_log(id);
            return false;
        }
        if self.has_awaited_citation(id) == Some(false) {
            return false;
        }
        let log = &mut self.logs[id];
        let checked = log.get_checked();
        let is_known_invalid = matches!(log.get_rejection(), Some(Rejection::Invalid(_))) && trusted_length <= checked;
        let lacks_authorizations =
            || trusted_length <= checked && log.get_chain().find_authorized_end(checked) == checked;
        if checked >= log.get_held() || is_known_invalid || lacks_authorizations() {
            return false;
        }
        let (mut state, mut notices) = log.expect_accounts_mut().take_checked_prefix();
        let (log, resident_count) = (&self.logs[id], state.count_resident_accounts());
        let visit = |entry: AppliedEntry| self.collect_notices(&entry, &mut notices);
        let switch_count = state.list_plan_switches().len();
        let rejection = Replayer::new(self)
            .advance_to_new_switch(&mut state, log.get_chain(), (trusted_length, log.get_held()), switch_count, visit)
            .err();
        if state.list_plan_switches().len() > switch_count {
            self.mark_dirty(id);
        }
        let (has_grown, account_growth) =
            (state.get_length() > checked, state.count_resident_accounts().saturating_sub(resident_count));
        self.logs[id].expect_accounts_mut().restore_checked_prefix(state, notices);
        if let Some(Rejection::Pending(Dependency::Record(number))) = rejection {
            self.request_pruned_record(number);
        }
        self.logs[id].expect_accounts_mut().set_rejection(rejection);
        AccountEvictor::new(self).limit_account_growth(account_growth);
        has_grown
    }

    pub(crate) fn collect_notices(&self, entry: &AppliedEntry, notices: &mut Notices) {
        self.collect_posting_notices(entry.state, entry.postings, notices);
    }

    /// `state` is the one after the entry with `postings`.
    fn collect_posting_notices(&self, state: &LogState, postings: &[Posting], notices: &mut Notices) {
        for &Posting { driver, ref kind } in postings {
            let entry = EntryId { log: state.get_log(), sequence: state.get_length() - 1 };
            match kind {
                &PostingKind::TransferOut { destination, amount_wh } => {
                    self.push_transfer_notice(entry, Transfer { driver, destination, amount_wh }, notices);
                }
                PostingKind::TransferRequest(order) | PostingKind::ExpiringRequest(Some(order))
                    if Some(order.value.source) == self.own_log =>
                {
                    notices.push(Notice {
                        sequence: entry.sequence,
                        driver,
                        kind: NoticeKind::TransferRequest(order.clone()),
                    });
                }
                _ => {}
            }
        }
    }

    /// Applies the entry that this node is about to sign to the state of its own log `id`.
    pub(crate) fn apply_own_entry(
        &mut self,
        id: ChargerId,
        entry: &Entry,
        authorizations: &[u8],
    ) -> Result<(), Rejection> {
        assert_eq!(Some(id), self.own_log, "a node writes only its own log");
        let mut postings = Vec::new();
        let result = self.apply_entry(id, entry, Authorizations::Verify(authorizations), &mut postings);
        if let Err(Rejection::Pending(Dependency::Record(number))) = result {
            self.request_pruned_record(number);
        }
        let mut notices = std::mem::take(self.logs[id].content.get_notices_mut());
        self.collect_posting_notices(self.logs[id].expect_accounts().get_state(), &postings, &mut notices);
        *self.logs[id].content.get_notices_mut() = notices;
        result
    }

    /// Like [`Self::apply_own_entry`], without authorizations or notices. An invalid entry changes nothing.
    #[cfg(feature = "tamper")]
    pub(crate) fn apply_unchecked_entry(&mut self, id: ChargerId, entry: &Entry) {
        _ = self.apply_entry(id, entry, Authorizations::Absent, &mut Vec::new());
    }

    fn apply_entry(
        &mut self,
        id: ChargerId,
        entry: &Entry,
        authorizations: Authorizations,
        postings: &mut Vec<Posting>,
    ) -> Result<(), Rejection> {
        let (mut state, notices) = self.logs[id].expect_accounts_mut().take_checked_prefix();
        let result = state.apply(entry, authorizations, self, postings);
        self.logs[id].expect_accounts_mut().restore_checked_prefix(state, notices);
        result
    }
}
