//! Checks receipts and accusations against the replica.

use cowbridge_ledger::{LogState, Rejection, Violation, find_payment};
use cowbridge_protocol::{ChargerId, Claim, Receipt, ReceiptTerms, Segment};
use cowbridge_sync::ReceiptStatus;

use crate::Replica;
use crate::replica::{DecodingLimit, LogContent, Notices, Replayer};

/// A replay of no more entries of a log that is not applied costs no part of a contact's replay count.
const MAX_UNCOUNTED_REPLAY_LENGTH: u32 = 2_048;

/// Compares what a charger has signed with the followed branch of its log.
pub(crate) struct EvidenceChecker<'a> {
    replica: &'a Replica,
}

impl<'a> EvidenceChecker<'a> {
    pub fn new(replica: &'a Replica) -> Self {
        Self { replica }
    }

    /// See [`Node::get_receipt_status`](crate::Node::get_receipt_status).
    pub fn list_receipt_statuses(&self, receipts: &[Receipt]) -> Vec<ReceiptStatus> {
        let is_held = |receipt: &&Receipt| receipt.terms.sequence < self.replica.get_held_length(receipt.terms.charger);
        let held = Vec::from_iter(receipts.iter().filter(is_held));
        let mut verdicts = Receipt::verify_all(self.replica.get_directory(), &held).into_iter();
        let get_status = |receipt| match is_held(&receipt) && verdicts.next() == Some(true) {
            true => self.get_verified_status(&receipt.terms),
            false => ReceiptStatus::Pending,
        };
        receipts.iter().map(get_status).collect()
    }

    fn get_verified_status(&self, terms: &ReceiptTerms) -> ReceiptStatus {
        match self.compare_receipt(terms, self.replica.get_log(terms.charger).get_content()) {
            Some(false) => ReceiptStatus::Disputed,
            Some(true) if terms.sequence < self.replica.get_final_length(terms.charger) => ReceiptStatus::Final,
            _ => ReceiptStatus::Pending,
        }
    }

    /// See [`Node::is_receipt_false`](crate::Node::is_receipt_false).
    pub fn is_receipt_false(&self, terms: &ReceiptTerms, replay_count: &mut u32) -> bool {
        let Some(log) =
            self.replica.list_logs().get(terms.charger.to_index()).filter(|log| terms.sequence < log.get_held())
        else {
            return false;
        };
        let end = terms.sequence + 1;
        let extended = match log.get_content() {
            // A distant log has no totals, which name the driver of a payment.
            _ if !self.replica.has_totals(terms.charger) => self
                .begin_replay(terms.charger, terms.sequence, replay_count)
                .and_then(|state| self.replay_prefix(state, end))
                .map(|state| LogContent::from_state(state, Notices::default())),
            content if end <= content.get_prefix().get_length() => None,
            LogContent::Applied(accounts) => {
                let state = self.replay_prefix(accounts.get_state().clone(), end);
                state.map(|state| LogContent::from_state(state, Notices::default()))
            }
            LogContent::Followed(followed) => {
                let mut followed = followed.clone();
                followed.decode_entries(self.replica, log.get_chain(), DecodingLimit::from_end(end));
                Some(LogContent::Followed(followed))
            }
        };
        self.compare_receipt(terms, extended.as_ref().unwrap_or(log.get_content())) == Some(false)
    }

    /// Returns whether the followed branch has the entry and the payment in `terms`, or `None` if the prefix of `content`
    /// lacks that entry or a page is damaged.
    fn compare_receipt(&self, terms: &ReceiptTerms, content: &LogContent) -> Option<bool> {
        let segment = self.replica.read_segment(terms.charger, terms.sequence)?;
        if *segment.get_hash(terms.sequence + 1)? != terms.entry_hash {
            return Some(false);
        }
        let prefix = Some(content.get_prefix()).filter(|prefix| terms.sequence < prefix.get_length())?;
        let coding = self.replica.get_entry_coding(prefix.get_declarations(), terms.sequence);
        let entry = self.replica.decode_entry(&segment, terms.sequence, coding)?;
        let payment = match content {
            LogContent::Applied(accounts) => accounts.get_state().find_payment(&entry),
            LogContent::Followed(followed) => {
                let totals = followed.read_driver(terms.driver, self.replica).ok()?;
                find_payment(&entry, |index| totals.filter(|totals| totals.index == index).map(|_| terms.driver))
            }
        };
        Some(payment == Some((terms.driver, terms.paid_wh, terms.advanced_wh)))
    }

    /// See [`Node::find_violation`](crate::Node::find_violation).
    pub fn find_violation(&self, segment: &Segment, sequence: u32, replay_count: &mut u32) -> Option<Violation> {
        let id: ChargerId = segment.get_log();
        let is_held = sequence < segment.get_end()
            && self.replica.holds_claim(id, &Claim { length: sequence, hash: *segment.get_hash(sequence)? });
        let log = self.replica.list_logs().get(id.to_index()).filter(|_| is_held)?;
        let state = match log.get_accounts() {
            Some(accounts) if log.get_checked() <= sequence => accounts.get_state().clone(),
            None => self.begin_replay(id, sequence, replay_count)?,
            Some(_) => {
                *replay_count = replay_count.checked_sub(1)?;
                self.replica.find_replay_start(id)
            }
        };
        let mut state = self.replay_prefix(state, sequence)?;
        let trusted_length = segment.get_authorized_start().min(sequence + 1);
        match Replayer::new(self.replica).apply_segment(
            &mut state,
            segment,
            (trusted_length, sequence + 1),
            &mut |_| {},
        ) {
            Err(Rejection::Invalid(violation)) => Some(violation),
            _ => None,
        }
    }

    /// Returns the state from which to replay log `id`, which is not applied, up to `sequence`.
    fn begin_replay(&self, id: ChargerId, sequence: u32, replay_count: &mut u32) -> Option<LogState> {
        *replay_count = replay_count.checked_sub(u32::from(sequence > MAX_UNCOUNTED_REPLAY_LENGTH))?;
        Some(self.replica.find_replay_start(id))
    }

    /// Returns the partial state of the followed branch at `length`. It needs the held operations after `state`, but
    /// neither their authorizations nor what they cite, all of which can arrive days after an accusation.
    fn replay_prefix(&self, state: LogState, length: u32) -> Option<LogState> {
        let (chain, mut state) = (&self.replica.get_log(state.get_log()).get_chain(), state.into_partial());
        Replayer::new(self.replica).advance_state(&mut state, chain, (length, length), |_| {}).ok()?;
        (state.get_length() == length).then_some(state)
    }
}
