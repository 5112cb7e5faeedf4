//! What the entries of an applied log mean: the accounts after its checked prefix, and what is decoded beyond that.

use cowbridge_ledger::{LogState, PageReference, Rejection};
use cowbridge_protocol::ChargerId;

use super::decoder::Decoder;
use super::lookahead::Lookahead;
use super::{Notice, Notices};

pub(crate) struct LogAccounts {
    /// The state after the checked prefix. An entry beyond the ballot is checked only with its authorizations, so this
    /// length is always safe to vote for.
    state: LogState,
    notices: Notices,
    /// Why the entry after the checked prefix is not applied.
    rejection: Option<Rejection>,
    /// Present only while it is longer than the checked prefix.
    lookahead: Option<Box<Lookahead>>,
}

impl LogAccounts {
    pub(super) fn new(id: ChargerId) -> Self {
        Self::from_state(LogState::new(id), Notices::default())
    }

    /// `notices` are those of the entries in `state`.
    pub(super) fn from_state(state: LogState, notices: Notices) -> Self {
        Self { state, notices, rejection: None, lookahead: None }
    }

    #[inline]
    pub fn get_state(&self) -> &LogState {
        &self.state
    }

    #[inline]
    pub fn get_notices(&self) -> &Notices {
        &self.notices
    }

    #[inline]
    pub fn get_rejection(&self) -> Option<&Rejection> {
        self.rejection.as_ref()
    }

    /// Returns the transfers to this charger that are decoded but not checked, unless they follow an invalid entry.
    pub fn list_unchecked_transfers(&self) -> &[Notice] {
        let lookahead = self.lookahead.as_ref().filter(|_| !matches!(self.rejection, Some(Rejection::Invalid(_))));
        lookahead.map_or(&[], |lookahead| lookahead.list_incoming_transfers(self.state.get_length()))
    }

    /// Returns the decoder, if the decoded prefix is longer than the checked one.
    #[inline]
    pub(super) fn find_decoder(&self) -> Option<&Decoder> {
        self.lookahead.as_ref().map(|lookahead| lookahead.get_decoder())
    }

    /// Moves the checked prefix out, so that applying entries to it can read the other logs. No entry cites its own log,
    /// so nothing reads the placeholder. [`Self::restore_checked_prefix`] must follow.
    pub(super) fn take_checked_prefix(&mut self) -> (LogState, Notices) {
        let placeholder = LogState::new(self.state.get_log());
        (std::mem::replace(&mut self.state, placeholder), std::mem::take(&mut self.notices))
    }

    /// `state` and `notices` continue the taken ones.
    pub(super) fn restore_checked_prefix(&mut self, state: LogState, notices: Notices) {
        self.lookahead.take_if(|lookahead| lookahead.get_decoder().get_length() <= state.get_length());
        (self.state, self.notices) = (state, notices);
    }

    pub(super) fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        self.state.relocate_pages(relocate);
    }

    pub(super) fn set_rejection(&mut self, rejection: Option<Rejection>) {
        self.rejection = rejection;
    }

    /// `state` differs from the present one only in which accounts are in memory.
    pub(super) fn set_evicted_state(&mut self, state: LogState) {
        assert_eq!(
            state.get_length(),
            self.state.get_length(),
            "log={}: an eviction applies no entry",
            state.get_log()
        );
        self.state = state;
    }

    pub(super) fn get_notices_mut(&mut self) -> &mut Notices {
        &mut self.notices
    }

    /// Returns the decoder at the end of the decoded prefix. [`Self::restore_lookahead`] must follow.
    pub(super) fn take_lookahead(&mut self) -> Box<Lookahead> {
        self.lookahead.take().unwrap_or_else(|| Box::new(Lookahead::new(&self.state)))
    }

    pub(super) fn restore_lookahead(&mut self, lookahead: Box<Lookahead>) {
        self.lookahead = (lookahead.get_decoder().get_length() > self.state.get_length()).then_some(lookahead);
    }
}
