//! Decides when a receipt is shown as final. The phone cannot evaluate a quorum, so it requires that one charger's
//! claim is backed by a second charger. All logs of one charger count as one witness.

use std::collections::BTreeSet;

use cowbridge_protocol::{ChargerId, EntryId, Receipt, VotePhase};

use crate::{Phone, PhoneError};

impl Phone {
    /// Returns whether a charger other than `witness` has accepted `entry` in a statement, or has also called it final.
    fn is_corroborated(&self, witness: ChargerId, entry: EntryId) -> bool {
        let mut statements = self.relay.statements.list_statements().filter(|statement| statement.signer != witness);
        self.wallet.finality_witnesses.get(&entry).is_some_and(|&first| first != witness)
            || statements.any(|statement| statement.get_length(entry.log, VotePhase::Accepted) > entry.sequence)
    }

    /// Returns whether the office's newest plan for `log` has no validator but `charger`.
    fn is_sole_validator(&self, charger: ChargerId, log: ChargerId) -> bool {
        let directory = self.get_directory();
        let plan =
            directory.get_charger(log).and_then(|info| directory.get_plans().list_plans(&info.valley).next_back());
        plan.is_some_and(|(_, plan)| plan.validators == [charger])
    }

    /// Takes the word of `witness`, or with `None` of the office, that `receipts` are final. It leaves those in
    /// `receipts` that lack corroboration, and saves the wallet if that has changed.
    pub(crate) fn apply_finality_claims(
        &mut self,
        witness: Option<ChargerId>,
        receipts: &mut Vec<Receipt>,
    ) -> Result<(), PhoneError> {
        if receipts.is_empty() {
            return Ok(());
        }
        let (log, get_voter) = (witness, |log| self.get_directory().get_voter(log));
        let witness = log.map(get_voter);
        // The only installed charger decides alone.
        let is_second_charger = |id| {
            Some(get_voter(id)) != witness && self.is_usable(id) && !self.wallet.unavailable.uninstalled.contains(&id)
        };
        let doubted_witness =
            witness.filter(|_| self.get_directory().list_chargers().any(|(id, _)| is_second_charger(id)));
        let is_final = |receipt: &mut Receipt| {
            let entry = receipt.terms.get_entry_id();
            doubted_witness.is_none_or(|witness| {
                self.is_sole_validator(witness, entry.log) || self.is_corroborated(witness, entry)
            })
        };
        let final_receipts = Vec::from_iter(receipts.extract_if(.., is_final));
        let wallet = &mut self.wallet;
        wallet.watched_receipts.retain_mut(|watched| {
            if !final_receipts.contains(&watched.receipt) {
                return true;
            }
            (watched.is_final, watched.is_disputed) = (true, false);
            // The issuer may have signed a receipt that differs from the accepted entry, so others are asked too.
            log == Some(watched.receipt.terms.charger)
        });
        let witness_count = wallet.finality_witnesses.len();
        for (receipt, witness) in receipts.iter().zip(doubted_witness.into_iter().cycle()) {
            wallet.finality_witnesses.entry(receipt.terms.get_entry_id()).or_insert(witness);
        }
        if final_receipts.is_empty() && wallet.finality_witnesses.len() == witness_count {
            return Ok(());
        }
        let pending = wallet.watched_receipts.iter().filter(|watched| !watched.is_final);
        let pending = BTreeSet::from_iter(pending.map(|watched| watched.receipt.terms.get_entry_id()));
        wallet.finality_witnesses.retain(|entry, _| pending.contains(entry));
        self.save_wallet()
    }
}
