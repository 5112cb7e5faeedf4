//! Certified checkpoints: proposing, signing, assembling and relaying them, and taking their heads as final. See
//! `journal/decisions/agreement/certificates.md`.

mod certificate_guard;
mod commitments;
mod conflicts;
mod exchange;
mod heads;
mod office_ballots;
mod pacing;
mod rounds;
mod signer;
mod storage;
mod transfer_lists;

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::{Federation, PlanId, Succession};
use cowbridge_protocol::{
    Certificate, ChargerId, Checkpoint, CheckpointRank, DecodeError, Directory, Hash, ValleyIndex,
};
use cowbridge_storage::{Disk, StorageError};
use cowbridge_sync::{CheckpointCache, TransferUpdate};

#[cfg(feature = "tamper")]
pub(crate) use self::certificate_guard::CERTIFICATE_GUARD_FILES;
use self::pacing::CertificateWait;
pub use self::signer::Verdict;
pub(crate) use self::signer::{check_checkpoint, draft_checkpoint};
use self::storage::HeadStorage;
use crate::consensus::{Committee, Consensus};
use crate::evidence::EvidenceStore;
use crate::store::Store;
use crate::{Identity, Replica, ValleyState};

/// What the node remembers of one valley besides its checkpoints. None of it is stored, and no safety rule reads it.
#[derive(Default)]
struct ValleyProgress {
    /// The first round in which the node may still propose.
    next_round: Option<u32>,
    /// The recent rounds of which it has taken a proposal on its proposer's word alone.
    taken_rounds: BTreeSet<u32>,
    /// The held checkpoints that it never signs.
    refused_digests: Vec<Hash>,
    /// The round in which the certificate last changed, or else the first one since the start.
    change_round: Option<u32>,
    /// The last round in which a visitor collected a whole quorum.
    quorum_round: Option<u32>,
    /// That of the last transfer list that the replica has read.
    read_rank: CheckpointRank,
    wait: CertificateWait,
}

pub(crate) struct Checkpoints {
    cache: CheckpointCache,
    progress: BTreeMap<ValleyIndex, ValleyProgress>,
    /// How often a valley's certificate has changed since the start.
    arrival_count: u64,
    /// The whole certificates since the last commit, with their hashes.
    new_certificates: Vec<(ValleyIndex, Certificate)>,
    /// The valleys whose certificate has heads that wait for a record.
    unmerged_valleys: BTreeSet<ValleyIndex>,
    /// The states of the valleys, the round, and a sum of the bases' rounds, with which the replica has last read the
    /// transfer lists.
    list_readers: Option<(Vec<ValleyState>, u32, u64)>,
    storage: HeadStorage,
}

/// Borrows the parts that checkpoints read or change.
pub(crate) struct Certifier<'a> {
    pub identity: &'a Identity,
    pub replica: &'a mut Replica,
    pub store: &'a mut Store,
    pub evidence: &'a mut EvidenceStore,
    pub consensus: &'a Consensus,
    pub checkpoints: &'a mut Checkpoints,
    /// By [`Node::estimate_true_time`](crate::Node::estimate_true_time).
    pub round: u32,
}

impl Checkpoints {
    pub fn open(secure_disk: &dyn Disk, replica: &mut Replica, identity: &Identity) -> Result<Self, StorageError> {
        replica.load_certified_transfers()?;
        Ok(Self {
            cache: CheckpointCache::default(),
            progress: BTreeMap::new(),
            arrival_count: 0,
            new_certificates: Vec::new(),
            unmerged_valleys: BTreeSet::new(),
            list_readers: None,
            storage: HeadStorage::open(secure_disk, replica, identity)?,
        })
    }

    pub fn get_cache(&self) -> &CheckpointCache {
        &self.cache
    }

    pub fn receive_transfer_update(
        &mut self,
        update: &TransferUpdate,
        directory: &Directory,
    ) -> Result<(), DecodeError> {
        self.cache.receive_transfer_update(update, directory)
    }

    fn get_progress(&mut self, valley: ValleyIndex) -> &mut ValleyProgress {
        self.progress.entry(valley).or_default()
    }
}

impl<'a> Certifier<'a> {
    fn get_committee(&self, valley: ValleyIndex) -> &'a Committee {
        &self.consensus.list_committees()[usize::from(valley)]
    }

    fn get_succession(&self, valley: ValleyIndex) -> &'a Succession {
        self.get_committee(valley).get_succession()
    }

    /// Returns the node's view of the validators of `checkpoint`, if their signatures count.
    fn find_federation(&self, valley: ValleyIndex, checkpoint: &Checkpoint) -> Option<&'a Federation> {
        let plan = self.get_succession(valley).find_plan(checkpoint.plan).filter(|plan| plan.is_open)?;
        let is_current = checkpoint.plan >= self.checkpoints.storage.get_first_plan(&checkpoint.valley);
        (is_current && !self.store.has_lost_closure(&checkpoint.valley, self.replica)).then_some(&plan.federation)
    }

    /// Returns the chargers that take turns to propose under `plan`, whose validators are `federation`.
    fn list_proposers(&self, valley: &str, plan: PlanId, federation: &Federation) -> Vec<ChargerId> {
        let planned = self.replica.get_directory().find_planned_signers(valley, plan);
        planned.map_or_else(|| federation.get_own_set().collect_nodes().into_iter().collect(), |(ids, _)| ids.to_vec())
    }

    /// Returns whether the node may take the heads of `certificate` as final.
    fn is_whole(&self, valley: ValleyIndex, certificate: &Certificate) -> bool {
        let federation = self.find_federation(valley, certificate.get_checkpoint());
        certificate.get_hashes().is_some()
            && federation.is_some_and(|federation| federation.is_certificate(|id| certificate.has_signer(id)))
    }

    /// Keeps `certificate` for relay: as the valley's if it is whole, and otherwise as a proposal.
    fn keep_certificate(&mut self, valley: ValleyIndex, certificate: Certificate) {
        let (is_whole, held) = (self.is_whole(valley, &certificate), self.checkpoints.cache.get_valley_mut(valley));
        let is_known = held.get_certificate().is_some_and(|held| held.get_digest() == certificate.get_digest());
        if is_whole && !is_known {
            self.checkpoints.new_certificates.push((valley, certificate.clone()));
        }
        if is_whole && certificate.get_checkpoint().compute_rank() > held.get_rank() {
            let age_rounds = self.round.saturating_sub(certificate.get_checkpoint().round);
            held.replace_certificate(certificate, self.round);
            held.arrival_index = self.checkpoints.arrival_count;
            self.checkpoints.arrival_count += 1;
            let progress = self.checkpoints.get_progress(valley);
            progress.change_round = Some(self.round);
            progress.wait.record_certificate(age_rounds);
        } else {
            held.insert_proposal(certificate, self.replica.get_directory());
        }
    }
}
