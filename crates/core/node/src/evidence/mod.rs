//! Convictions, and the evidence that may lead to one.

mod checks;
#[cfg(feature = "tamper")]
mod collusion;
mod pending_accusations;
mod unmatched_receipts;
mod vote_paths;

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_ledger::Rejection;
use cowbridge_protocol::{
    Accusation, Attestation, ChargerId, Claim, ClaimPair, Evidence, LedgerFormat, Proof, Receipt, ReceiptCommitment,
    ReceiptTerms, Segment, Signed, VerifyError,
};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};

pub(crate) use self::checks::EvidenceChecker;
use self::pending_accusations::PendingAccusations;
use self::unmatched_receipts::UnmatchedReceipts;
use self::vote_paths::{PathSearch, VotePaths};
use crate::store::{Convictions, HaltCause, Store};
use crate::{Identity, Replica};

/// Outlasts a road closure. Afterwards the prefix of an accused entry gets only a small share of each download.
const PREFIX_RELAY_DURATION_S: u64 = 30 * 86_400;
const ACCUSATION_TIMES_FILE: &str = "accusation-times";
const ACCUSATION_TIMES_VERSION: u16 = 2;

#[derive(Default)]
pub(crate) struct EvidenceStore {
    convictions: Convictions,
    /// Per accused charger, the first commit at which this node held the accusation.
    accusation_times: BTreeMap<ChargerId, i64>,
    pub pending_accusations: PendingAccusations,
    unmatched_receipts: UnmatchedReceipts,
    vote_paths: VotePaths,
    #[cfg(feature = "tamper")]
    collusion: collusion::Collusion,
}

impl EvidenceStore {
    pub fn open(convictions: Convictions, replica: &Replica, identity: &Identity) -> Result<Self, StorageError> {
        let accusation_times = load_accusation_times(replica.get_data_disk())?;
        let rank_key = identity.secret_key.derive("receipt rank", &());
        let unmatched_receipts = UnmatchedReceipts::load(replica.get_data_disk(), rank_key)?;
        Ok(Self {
            convictions,
            accusation_times,
            pending_accusations: PendingAccusations::load(replica.get_data_disk())?,
            unmatched_receipts,
            vote_paths: VotePaths::load(replica)?,
            #[cfg(feature = "tamper")]
            collusion: collusion::Collusion::default(),
        })
    }

    pub fn get_vote_paths(&self) -> &VotePaths {
        &self.vote_paths
    }

    pub fn get_convictions(&self) -> &Convictions {
        &self.convictions
    }

    pub fn is_convicted(&self, charger: ChargerId) -> bool {
        self.convictions.contains_key(&charger)
    }

    /// See [`Node::find_conviction`](crate::Node::find_conviction).
    pub fn find_conviction(&self, log: ChargerId, replica: &Replica) -> Option<&Arc<Evidence>> {
        replica.get_directory().list_charger_logs(log).find_map(|id| self.convictions.get(&id))
    }

    /// Compares the kept receipts with the entries that have arrived since.
    pub fn check_matched_receipts(&mut self, replica: &mut Replica, store: &mut Store, time: i64) {
        let is_convicted = |id| self.convictions.contains_key(&id);
        for commitment in self.unmatched_receipts.take_matched(replica, is_convicted, time) {
            _ = self.receive_commitment(commitment, false, replica, store);
        }
    }

    /// Lists the receipts that other nodes should compare with theirs.
    pub fn list_relayed_commitments(&self, replica: &Replica, time: i64) -> Vec<&Signed<ReceiptCommitment>> {
        self.unmatched_receipts.list_relayed(replica, time)
    }

    /// Halts the node, which has met a signature of its own that it did not make.
    pub fn halt_signing(&self, cause: HaltCause, store: &mut Store) {
        #[cfg(feature = "tamper")]
        if self.is_colluding() {
            return;
        }
        store.halt_signing(cause);
    }

    /// See [`Node::receive_receipt`](crate::Node::receive_receipt).
    pub fn receive_receipt(
        &mut self,
        receipt: &Receipt,
        replay_count: &mut u32,
        replica: &mut Replica,
        store: &mut Store,
    ) -> Result<(), VerifyError> {
        let ReceiptTerms { charger, sequence, entry_hash, .. } = receipt.terms;
        self.receive_commitment(receipt.get_commitment(), false, replica, store)?;
        if self.is_convicted(charger) || sequence >= replica.get_held_length(charger) {
            return Ok(());
        }
        receipt.verify(replica.get_directory())?;
        // Whoever can check the receipt holds the key of its entry.
        if EvidenceChecker::new(replica).is_receipt_false(&receipt.terms, replay_count)
            && replica.holds_claim(charger, &Claim { length: sequence + 1, hash: entry_hash })
            && let Some((_, key)) = replica.find_entry_coding(charger, sequence)
        {
            self.convict(charger, Evidence::Accusation(Accusation::seal_receipt(receipt, key)), replica, store);
        }
        Ok(())
    }

    /// Convicts the signer if the replica or a kept receipt has another hash at that sequence number. Keeps
    /// `commitment` if neither has one. `is_relayed` says that it comes from another node, not from its driver.
    pub fn receive_commitment(
        &mut self,
        commitment: Signed<ReceiptCommitment>,
        is_relayed: bool,
        replica: &mut Replica,
        store: &mut Store,
    ) -> Result<(), VerifyError> {
        let ReceiptCommitment { charger, sequence, entry_hash, .. } = commitment.value;
        if self.is_convicted(charger) {
            return Ok(());
        }
        let proof = if sequence < replica.get_held_length(charger) {
            let segment = replica.read_segment(charger, sequence);
            let segment = segment.filter(|it| it.get_hash(sequence + 1).is_some_and(|&hash| hash != entry_hash));
            segment.and_then(|it| Proof::against_segment(Attestation::Receipt(commitment), sequence + 1, &it))
        } else if let Some(kept) = self.unmatched_receipts.find_commitment(charger, sequence) {
            (kept.value.entry_hash != entry_hash).then(|| Proof::from_receipts(kept.clone(), commitment))
        } else {
            replica.get_directory().verify_charger_signature(charger, &commitment)?;
            self.unmatched_receipts.insert_commitment(commitment, is_relayed);
            None
        };
        proof.map_or(Ok(()), |proof| self.receive_proof(charger, &proof, replica, store))
    }

    pub fn receive_proof(
        &mut self,
        accused: ChargerId,
        proof: &Proof,
        replica: &mut Replica,
        store: &mut Store,
    ) -> Result<(), VerifyError> {
        if !self.is_convicted(accused) {
            self.convict(proof.verify(replica.get_directory())?, Evidence::Proof(proof.clone()), replica, store);
        }
        Ok(())
    }

    /// Checks an [`Accusation::DoubleVote`] with the replica and `blocks`, newest first, or starts to fetch its path.
    pub fn receive_double_vote<'a>(
        &mut self,
        [shorter, longer]: [Box<Attestation>; 2],
        blocks: impl IntoIterator<Item = &'a Segment>,
        replica: &mut Replica,
        store: &mut Store,
    ) -> Result<(), VerifyError> {
        let pair = ClaimPair::verify(&shorter, &longer, replica.get_directory())?;
        if self.can_convict(pair.signer, LedgerFormat::VERSION_4, replica) {
            let mut search = PathSearch::new(pair);
            blocks.into_iter().for_each(|block| _ = search.add_block(block));
            self.vote_paths.begin_search(Accusation::DoubleVote { shorter, longer }, search);
            self.convict_double_voters(replica, store);
        }
        Ok(())
    }

    /// Takes a verified block of any branch.
    pub fn receive_branch_block(&mut self, block: &Segment, replica: &mut Replica, store: &mut Store) {
        self.vote_paths.add_block(block);
        self.convict_double_voters(replica, store);
    }

    fn convict_double_voters(&mut self, replica: &mut Replica, store: &mut Store) {
        for (signer, accusation) in self.vote_paths.take_confirmed(replica) {
            self.convict(signer, Evidence::Accusation(accusation), replica, store);
        }
    }

    /// Returns whether true evidence of `format` against `charger` would be recorded.
    ///
    /// Two honest machines sign for a contested index, so a conflict proves nothing; its log is stopped already. And
    /// until the node writes `format`, it may fall back to a release that could not read such evidence in the journal.
    fn can_convict(&self, charger: ChargerId, format: LedgerFormat, replica: &Replica) -> bool {
        let directory = replica.get_directory();
        !self.is_convicted(charger) && !directory.is_contested(charger) && directory.can_write_format(format)
    }

    /// Records checked evidence, and stops voting for the charger's log for good.
    pub fn convict(&mut self, charger: ChargerId, evidence: Evidence, replica: &mut Replica, store: &mut Store) {
        #[cfg(feature = "tamper")]
        if self.collusion.suppress_evidence(charger, &evidence) {
            return;
        }
        if !self.can_convict(charger, evidence.get_required_format(), replica) {
            return;
        }
        tracing::warn!(charger = replica.get_directory().format_charger(charger), "convicted of misbehaviour");
        let mut evidence = Arc::new(evidence);
        replica.get_directory().share_value(&mut evidence);
        store.append_evidence(charger, evidence.clone());
        self.convictions.insert(charger, evidence);
        self.pending_accusations.remove_log(charger);
        replica.drop_out_of_order_blocks(charger);
        replica.mark_dirty(charger);
        if Some(replica.get_directory().get_voter(charger)) == replica.get_voter() {
            self.halt_signing(
                HaltCause::Conviction { log: charger, held_length: replica.get_held_length(charger) },
                store,
            );
        }
    }

    /// Returns the held length of a log, up to the invalid entry that convicts it. The entries after that one can never
    /// become final, and other chargers need those before it to confirm the accusation.
    pub fn find_useful_length(&self, id: ChargerId, replica: &Replica) -> u32 {
        let log = replica.get_log(id);
        let is_invalid = matches!(log.get_rejection(), Some(Rejection::Invalid(_))) && self.is_convicted(id);
        if is_invalid {
            log.get_held().min(log.get_claimed_accepted().max(log.get_content().get_prefix().get_length() + 1))
        } else {
            log.get_held()
        }
    }

    /// Returns the length of log `id` with which a charger can check the accusation of one of its entries.
    pub fn find_accused_length(&self, id: ChargerId, replica: &Replica) -> Option<u32> {
        let sequence = match &**self.convictions.get(&id)? {
            Evidence::Accusation(Accusation::InvalidEntry { sequence, .. }) => *sequence,
            Evidence::Accusation(Accusation::FalseReceipt { nonce, sealed_receipt }) => {
                Accusation::unseal_receipt(nonce, sealed_receipt, replica.get_ledger_keys()).ok()?.terms.sequence
            }
            Evidence::Accusation(Accusation::DoubleVote { .. }) | Evidence::Proof(_) => return None,
        };
        Some(sequence.saturating_add(1))
    }

    /// See [`Node::is_active`](crate::Node::is_active).
    pub fn is_active(&self, charger: ChargerId, replica: &Replica) -> bool {
        let is_stopped = replica.list_logs().get(charger.to_index()).is_some_and(|log| log.get_ballot().is_stopped());
        !is_stopped && self.find_conviction(charger, replica).is_none() && !replica.get_directory().is_retired(charger)
    }

    /// Saves the unmatched receipts, the pending accusations, and what lets other nodes check this node's accusations: their times, and the paths
    /// of double votes.
    pub fn save_accusations(&mut self, disk: &mut dyn Disk, time: i64) -> Result<(), StorageError> {
        self.unmatched_receipts.save_commitments(disk, time)?;
        self.pending_accusations.save_changes(disk)?;
        let mut vote_paths = std::mem::take(&mut self.vote_paths);
        let result = vote_paths.update_and_save(disk, |signer| self.is_recently_accused(signer, time), time);
        self.vote_paths = vote_paths;
        result?;
        let old_count = self.accusation_times.len();
        let accusations =
            self.convictions.iter().filter(|(_, evidence)| matches!(***evidence, Evidence::Accusation(_)));
        accusations.for_each(|(&id, _)| _ = self.accusation_times.entry(id).or_insert(time));
        if self.accusation_times.len() == old_count {
            return Ok(());
        }
        save_value(disk, ACCUSATION_TIMES_FILE, ACCUSATION_TIMES_VERSION, &self.accusation_times)
    }

    pub fn is_recently_accused(&self, id: ChargerId, time: i64) -> bool {
        self.convictions.get(&id).is_some_and(|evidence| matches!(**evidence, Evidence::Accusation(_)))
            && self
                .accusation_times
                .get(&id)
                .is_none_or(|&first_time| time.abs_diff(first_time) < PREFIX_RELAY_DURATION_S)
    }
}

fn load_accusation_times(disk: &dyn Disk) -> Result<BTreeMap<ChargerId, i64>, StorageError> {
    match load_value(disk, ACCUSATION_TIMES_FILE, ACCUSATION_TIMES_VERSION) {
        Err(StorageError::Corrupt { .. }) => Ok(BTreeMap::new()),
        result => result.map(Option::unwrap_or_default),
    }
}
