//! Checks receipts and accusations against the replica.

use cowbridge_ledger::{LogState, Rejection, Violation};
use cowbridge_protocol::{
    Accusation, Attestation, ChargerId, Claim, Evidence, Proof, Receipt, ReceiptTerms, Segment, SegmentReader,
    VerifyError,
};
use cowbridge_sync::ReceiptStatus;

use crate::Node;

impl Node {
    /// A receipt without a valid signature stays pending. Any other answer would tell a phone whether it has guessed the
    /// driver and the amount of an entry.
    pub fn get_receipt_status(&self, receipt: &Receipt) -> ReceiptStatus {
        let terms = &receipt.terms;
        if terms.sequence >= self.replica.get_held_length(terms.charger)
            || receipt.verify(&self.replica.directory).is_err()
        {
            return ReceiptStatus::Pending;
        }
        match self.compare_receipt(terms, self.replica.get_checked_state(terms.charger)) {
            Some(false) => ReceiptStatus::Disputed,
            Some(true) if terms.sequence < self.replica.get_final_length(terms.charger) => ReceiptStatus::Final,
            _ => ReceiptStatus::Pending,
        }
    }

    /// Returns whether the held entries contradict `terms`, be they checked or not.
    pub fn is_receipt_false(&self, terms: &ReceiptTerms) -> bool {
        let Some(log) = self.replica.logs.get(terms.charger as usize).filter(|log| terms.sequence < log.held) else {
            return false;
        };
        let replayed = (log.get_checked() <= terms.sequence)
            .then(|| self.replay_prefix(log.state.clone(), terms.sequence + 1))
            .flatten();
        self.compare_receipt(terms, Some(replayed.as_ref().unwrap_or(&log.state))) == Some(false)
    }

    /// Returns whether the followed branch has the entry and the payment in `terms`, or `None` if `state` has not
    /// applied that entry.
    fn compare_receipt(&self, terms: &ReceiptTerms, state: Option<&LogState>) -> Option<bool> {
        if self.replica.get_hash(terms.charger, terms.sequence.checked_add(1)?)? != terms.entry_hash {
            return Some(false);
        }
        let state = state.filter(|state| terms.sequence < state.get_length())?;
        let entry = self.replica.read_entry(terms.charger, terms.sequence)?;
        Some(state.find_payment(&entry) == Some((terms.driver, terms.paid_wh, terms.advanced_wh)))
    }

    /// Convicts the signer of a receipt that names another branch, misstates its entry, or conflicts with another
    /// receipt.
    pub fn receive_receipt(&mut self, receipt: &Receipt) -> Result<(), VerifyError> {
        let ReceiptTerms { charger, sequence, entry_hash, .. } = receipt.terms;
        if self.evidence.contains_key(&charger) {
            return Ok(());
        }
        if sequence >= self.replica.get_held_length(charger) {
            let proof = self.unmatched_receipts.insert(receipt, &self.replica.directory)?;
            proof.into_iter().for_each(|proof| self.convict(charger, Evidence::Proof(proof)));
            return Ok(());
        }
        receipt.verify(&self.replica.directory)?;
        if !self.is_receipt_false(&receipt.terms) {
            return Ok(());
        }
        let length = sequence + 1;
        let evidence = match self.replica.holds_claim(charger, &Claim { length, hash: entry_hash }) {
            true => Some(Evidence::Accusation(Accusation::seal_receipt(receipt, &self.identity.ledger_key))),
            false => self.replica.read_segment(charger, sequence).and_then(|segment| {
                Proof::against_segment(Attestation::Receipt(receipt.get_commitment()), length, &segment)
                    .map(Evidence::Proof)
            }),
        };
        evidence.into_iter().for_each(|evidence| self.convict(charger, evidence));
        Ok(())
    }

    /// Convicts the accused if the replica confirms `accusation`. If it lacks the entries to tell, nothing happens:
    /// phones offer an accusation until the summary lists the conviction.
    ///
    /// Checking an entry that has already been applied replays its whole log, so it happens only while `replay_count`
    /// is positive, and lowers it.
    pub fn receive_accusation(&mut self, accusation: &Accusation, replay_count: &mut u32) -> Result<(), VerifyError> {
        match accusation {
            Accusation::FalseReceipt { nonce, sealed_receipt } => {
                self.receive_receipt(&Accusation::unseal_receipt(nonce, sealed_receipt, &self.identity.ledger_key)?)
            }
            Accusation::InvalidEntry { sequence, segment } => {
                let segment = SegmentReader::new(&self.replica.directory).read_single(segment)?;
                self.insert_segment(&segment);
                let id = segment.get_log();
                if !self.evidence.contains_key(&id) && self.find_violation(&segment, *sequence, replay_count).is_some()
                {
                    self.convict(id, Evidence::Accusation(Accusation::from_invalid_entry(&segment, *sequence)));
                }
                Ok(())
            }
        }
    }

    /// Returns the held length of a log, up to the invalid entry that convicts it. The entries after that one can never
    /// become final, and other chargers need those before it to confirm the accusation.
    pub(crate) fn find_useful_length(&self, id: ChargerId) -> u32 {
        let log = &self.replica.logs[id as usize];
        let is_invalid = matches!(log.obstacle, Some(Rejection::Invalid(_))) && self.evidence.contains_key(&id);
        if is_invalid { log.held.min(log.get_settled().max(log.get_checked() + 1)) } else { log.held }
    }

    /// Returns the rule that the entry at `sequence` of `segment` breaks, if the replica holds its prefix.
    pub fn find_violation(&self, segment: &Segment, sequence: u32, replay_count: &mut u32) -> Option<Violation> {
        let id: ChargerId = segment.get_log();
        let is_held = sequence < segment.get_end()
            && self.replica.holds_claim(id, &Claim { length: sequence, hash: *segment.get_hash(sequence)? });
        let log = self.replica.logs.get(id as usize).filter(|_| is_held)?;
        let state = match log.get_checked() <= sequence {
            true => log.state.clone(),
            false => {
                *replay_count = replay_count.checked_sub(1)?;
                LogState::new(id)
            }
        };
        let mut state = self.replay_prefix(state, sequence)?;
        let trusted_length = segment.get_authorized_start().min(sequence + 1);
        match self.replica.apply_segment(&mut state, segment, (trusted_length, sequence + 1), &mut |_| {}) {
            Err(Rejection::Invalid(violation)) => Some(violation),
            _ => None,
        }
    }

    /// Returns the partial state of the followed branch at `length`. It needs the held operations after `state`, but
    /// neither their authorizations nor what they cite, all of which can arrive days after an accusation.
    fn replay_prefix(&self, state: LogState, length: u32) -> Option<LogState> {
        let (chain, mut state) = (&self.replica.logs[state.get_log() as usize].chain, state.into_partial());
        self.replica.advance_state(&mut state, chain, (length, length), |_| {}).ok()?;
        (state.get_length() == length).then_some(state)
    }
}
