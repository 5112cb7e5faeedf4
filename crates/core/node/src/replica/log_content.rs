//! What a node knows of the meaning of one log's entries. Only an applied log has a [`LogState`].

use cowbridge_fba::PlanSwitch;
use cowbridge_ledger::{DatedReport, Declarations, LogState, OpenSession, PageReference, Rejection};
use cowbridge_protocol::{ChargerId, KeyId};

use super::decoder::Decoder;
use super::{FollowedLog, LogAccounts, Notice, Notices};

pub(crate) enum LogContent {
    Applied(Box<LogAccounts>),
    /// In a followed or a certified valley.
    Followed(FollowedLog),
}

impl LogContent {
    /// `notices` are those of the entries in `state`.
    pub fn from_state(state: LogState, notices: Notices) -> Self {
        Self::Applied(LogAccounts::from_state(state, notices).into())
    }

    /// Returns content of the same kind without any entry.
    pub fn create_empty(&self) -> Self {
        let id = self.get_prefix().get_log();
        match self {
            Self::Applied(_) => Self::Applied(LogAccounts::new(id).into()),
            Self::Followed(followed) if followed.has_totals() => Self::Followed(FollowedLog::new(id)),
            Self::Followed(_) => Self::Followed(FollowedLog::new_without_totals(id)),
        }
    }

    /// Returns `false` for a [distant log](super::distant_logs).
    #[inline]
    pub fn has_totals(&self) -> bool {
        !matches!(self, Self::Followed(followed) if !followed.has_totals())
    }

    /// See [`LogState::relocate_pages`].
    pub(super) fn relocate_pages(&mut self, relocate: &mut dyn FnMut(PageReference) -> PageReference) {
        match self {
            Self::Applied(accounts) => accounts.relocate_pages(relocate),
            Self::Followed(followed) => followed.relocate_pages(relocate),
        }
    }

    #[inline]
    pub fn get_prefix(&self) -> LogPrefix<'_> {
        LogPrefix(self)
    }

    /// Returns the decoder, if the decoded prefix is not the checked one.
    #[inline]
    fn find_decoder(&self) -> Option<&Decoder> {
        match self {
            Self::Applied(accounts) => accounts.find_decoder(),
            Self::Followed(followed) => Some(followed.get_decoder()),
        }
    }

    #[inline]
    pub(super) fn get_decoded_length(&self) -> u32 {
        self.find_decoder().map_or_else(|| self.get_prefix().get_length(), Decoder::get_length)
    }

    /// Returns the key that the decoded prefix has last selected.
    pub(super) fn get_selected_key(&self) -> Option<KeyId> {
        self.find_decoder().map_or(self.get_prefix().get_declarations(), Decoder::get_declarations).get_key_id(u32::MAX)
    }

    /// Returns the switch entries of the decoded prefix.
    #[inline]
    pub(super) fn list_plan_switches(&self) -> &[PlanSwitch] {
        match self {
            Self::Applied(accounts) => {
                accounts.find_decoder().map_or(accounts.get_state().list_plan_switches(), Decoder::list_plan_switches)
            }
            Self::Followed(followed) => followed.get_decoder().list_plan_switches(),
        }
    }

    #[inline]
    pub fn get_notices(&self) -> &Notices {
        match self {
            Self::Applied(accounts) => accounts.get_notices(),
            Self::Followed(followed) => followed.get_notices(),
        }
    }

    pub(super) fn get_notices_mut(&mut self) -> &mut Notices {
        match self {
            Self::Applied(accounts) => accounts.get_notices_mut(),
            Self::Followed(followed) => followed.get_notices_mut(),
        }
    }

    /// Returns the transfers to this charger that lie beyond the [prefix](Self::get_prefix).
    #[inline]
    pub fn list_unchecked_transfers(&self) -> &[Notice] {
        match self {
            Self::Applied(accounts) => accounts.list_unchecked_transfers(),
            Self::Followed(_) => &[],
        }
    }

    pub fn list_all_notices(&self) -> impl Iterator<Item = Notice> {
        self.get_notices().list_all().chain(self.list_unchecked_transfers().iter().cloned())
    }

    /// Returns why the [prefix](Self::get_prefix) lacks the next entry.
    #[inline]
    pub fn get_rejection(&self) -> Option<&Rejection> {
        match self {
            Self::Applied(accounts) => accounts.get_rejection(),
            Self::Followed(followed) => followed.get_rejection(),
        }
    }
}

/// The prefix of a log that the node can answer queries about: the checked one of an applied log, and the decoded one of any
/// other. It has no balances.
#[derive(Clone, Copy)]
pub struct LogPrefix<'a>(&'a LogContent);

impl<'a> LogPrefix<'a> {
    #[inline]
    fn select<T>(self, from_state: impl Fn(&'a LogState) -> T, from_followed: impl Fn(&'a FollowedLog) -> T) -> T {
        match self.0 {
            LogContent::Applied(accounts) => from_state(accounts.get_state()),
            LogContent::Followed(followed) => from_followed(followed),
        }
    }

    pub fn get_log(self) -> ChargerId {
        self.select(LogState::get_log, |followed| followed.get_decoder().get_log())
    }

    #[inline]
    pub fn get_length(self) -> u32 {
        self.select(LogState::get_length, |followed| followed.get_decoder().get_length())
    }

    /// See [`LogState::get_minute`].
    pub fn get_minute(self) -> u32 {
        self.select(LogState::get_minute, |followed| followed.get_decoder().get_minute())
    }

    pub fn count_accounts(self) -> u32 {
        self.select(LogState::count_accounts, |followed| followed.get_decoder().count_accounts())
    }

    pub fn get_declarations(self) -> &'a Declarations {
        self.select(LogState::get_declarations, |followed| followed.get_decoder().get_declarations())
    }

    pub fn get_last_report(self) -> Option<&'a DatedReport> {
        self.get_declarations().last_report.as_ref()
    }

    pub fn list_open_sessions(self) -> &'a [OpenSession] {
        self.select(LogState::list_open_sessions, FollowedLog::list_open_sessions)
    }

    /// See [`LogState::has_passed_transfer`].
    pub fn has_passed_transfer(self, source: ChargerId, sequence: u32) -> bool {
        self.select(|it| it.has_passed_transfer(source, sequence), |it| it.has_passed_transfer(source, sequence))
    }
}
