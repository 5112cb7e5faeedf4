//! Signatures of a [`Checkpoint`]. Whether they suffice is for each node to judge, by its own quorum set.

use std::sync::Arc;

use cowbridge_fba::{EchoRule, PlanId};
use serde::{Deserialize, Serialize};

use crate::codec::require_range;
use crate::{ChargerId, Checkpoint, Claim, Directory, Hash, SecretKey, Signable, Signature, VerifyError};

/// A quorum set has at most this many members.
const MAX_SIGNATURE_COUNT: usize = 1_024;

#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct CheckpointSignature {
    pub signer: ChargerId,
    pub signature: Signature,
}

/// A [`Certificate`] as it travels. Nothing in it is verified.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct WireCertificate {
    pub checkpoint: Arc<Checkpoint>,
    /// Indexed like the heads. The receiver takes an absent hash, and each beyond the end, from what it holds.
    pub hashes: Vec<Option<Hash>>,
    pub signatures: Vec<CheckpointSignature>,
}

/// A checkpoint with valid signatures, however few. Cheap to clone.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Certificate {
    checkpoint: Arc<Checkpoint>,
    /// What the signatures cover.
    digest: Hash,
    /// Indexed like the heads. They match the checkpoint's digest of them.
    hashes: Option<Arc<Vec<Hash>>>,
    /// In strictly ascending order of signer.
    signatures: Arc<Vec<CheckpointSignature>>,
}

impl Certificate {
    /// Returns a certificate without signatures or hashes.
    pub fn new(mut checkpoint: Arc<Checkpoint>, directory: &Directory) -> Self {
        directory.share_value(&mut checkpoint);
        let digest = checkpoint.compute_digest(directory.get_network());
        Self { checkpoint, digest, hashes: None, signatures: Arc::default() }
    }

    /// Verifies the signatures, and drops those of unknown chargers. `find_hash` returns the hash of a held log at a
    /// length. The result has no hashes if some are missing, or if the held entries lie on another branch.
    pub fn verify(
        wire: WireCertificate,
        directory: &Directory,
        find_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
    ) -> Result<Self, VerifyError> {
        let mut certificate = Self::new(wire.checkpoint, directory);
        certificate.add_signatures(wire.signatures, directory)?;
        certificate.attach_hashes(&wire.hashes, directory, find_hash);
        Ok(certificate)
    }

    /// Returns the certificate for a receiver that lacks the hashes for which `needs_hash(log, length)` holds.
    pub fn to_wire(&self, needs_hash: impl Fn(ChargerId, u32) -> bool) -> WireCertificate {
        let claims = self.list_claims().into_iter().flatten();
        let mut hashes = Vec::from_iter(claims.map(|(log, it)| needs_hash(log, it.length).then_some(it.hash)));
        hashes.truncate(hashes.iter().rposition(Option::is_some).map_or(0, |index| index + 1));
        WireCertificate { checkpoint: self.checkpoint.clone(), hashes, signatures: self.signatures.to_vec() }
    }

    pub fn get_checkpoint(&self) -> &Arc<Checkpoint> {
        &self.checkpoint
    }

    /// Returns what identifies the checkpoint.
    pub fn get_digest(&self) -> &Hash {
        &self.digest
    }

    pub fn get_hashes(&self) -> Option<&[Hash]> {
        Some(self.hashes.as_ref()?)
    }

    /// Lists the prefix of each log, if the certificate has the hashes.
    pub fn list_claims(&self) -> Option<impl Iterator<Item = (ChargerId, Claim)>> {
        let heads = self.checkpoint.heads.iter().zip(self.get_hashes()?);
        Some(heads.map(|(head, &hash)| (head.log, Claim { length: head.prefix.length, hash })))
    }

    pub fn find_claim(&self, log: ChargerId) -> Option<Claim> {
        let index = self.checkpoint.find_head_index(log)?;
        Some(Claim { length: self.checkpoint.heads[index].prefix.length, hash: self.get_hashes()?[index] })
    }

    /// Completes `attached` with `find_hash`, and keeps the result if it matches the checkpoint. Returns whether the
    /// certificate has its hashes.
    pub fn attach_hashes(
        &mut self,
        attached: &[Option<Hash>],
        directory: &Directory,
        find_hash: impl Fn(ChargerId, u32) -> Option<Hash>,
    ) -> bool {
        if self.hashes.is_none() {
            let hashes = self.checkpoint.heads.iter().enumerate().map(|(index, head)| {
                attached.get(index).copied().flatten().or_else(|| find_hash(head.log, head.prefix.length))
            });
            let matches_digest = |hashes: &Vec<Hash>| Checkpoint::digest_hashes(hashes) == self.checkpoint.heads_digest;
            self.hashes = hashes.collect::<Option<_>>().filter(matches_digest).map(Arc::new);
            self.hashes.iter_mut().for_each(|hashes| directory.share_value(hashes));
        }
        self.hashes.is_some()
    }

    pub fn list_signatures(&self) -> &[CheckpointSignature] {
        &self.signatures
    }

    pub fn find_signature(&self, signer: ChargerId) -> Option<&CheckpointSignature> {
        Some(&self.signatures[self.signatures.binary_search_by_key(&signer, |held| held.signer).ok()?])
    }

    pub fn has_signer(&self, signer: ChargerId) -> bool {
        self.find_signature(signer).is_some()
    }

    pub fn sign(&mut self, signer: ChargerId, key: &SecretKey, directory: &Directory) {
        let signature = key.sign_digest(&self.digest);
        directory.memoize_checkpoint_signatures(&self.digest, &[(key.get_public_key(), signature)]);
        self.insert_signatures(&[CheckpointSignature { signer, signature }], directory);
    }

    /// Verifies and adds those of `signatures` whose signers are new and have one known key. If one is invalid, it adds
    /// none.
    pub fn add_signatures(
        &mut self,
        mut signatures: Vec<CheckpointSignature>,
        directory: &Directory,
    ) -> Result<(), VerifyError> {
        require_range(signatures.len() <= MAX_SIGNATURE_COUNT, "signature_count", signatures.len())?;
        signatures.retain(|&CheckpointSignature { signer, .. }| {
            !self.has_signer(signer) && directory.get_key(signer).is_ok() && !directory.is_contested(signer)
        });
        let items = signatures.iter().filter_map(|it| Some((*directory.get_key(it.signer).ok()?, it.signature)));
        if !directory.verify_checkpoint_signatures(&self.digest, items.collect()) {
            return Err(VerifyError::Signature(Checkpoint::DOMAIN));
        }
        self.insert_signatures(&signatures, directory);
        Ok(())
    }

    /// Adds the signatures and the hashes of `other`, which has the same checkpoint.
    pub fn merge(&mut self, other: &Self, directory: &Directory) {
        assert_eq!(self.digest, other.digest, "certificates of different checkpoints cannot be merged");
        self.hashes = self.hashes.take().or_else(|| other.hashes.clone());
        self.insert_signatures(&other.signatures, directory);
    }

    pub fn retain_signers(&mut self, mut is_kept: impl FnMut(ChargerId) -> bool) {
        let Some(index) = self.signatures.iter().position(|held| !is_kept(held.signer)) else { return };
        let mut signatures = Vec::with_capacity(self.signatures.len() - 1);
        signatures.extend_from_slice(&self.signatures[..index]);
        signatures.extend(self.signatures[index + 1..].iter().filter(|held| is_kept(held.signer)));
        self.signatures = signatures.into();
    }

    fn insert_signatures(&mut self, signatures: &[CheckpointSignature], directory: &Directory) {
        if signatures.iter().any(|new| !self.has_signer(new.signer)) {
            let mut merged = [&self.signatures[..], signatures].concat();
            merged.sort_by_key(|held| held.signer);
            merged.dedup_by_key(|held| held.signer);
            merged.truncate(MAX_SIGNATURE_COUNT);
            self.signatures = merged.into();
            directory.share_value(&mut self.signatures);
        }
    }

    /// Returns whether enough validators have signed for a node with the planned set and the fast path, or `None` if
    /// the public records do not name that set. A phone can tell no more; a node judges by its own quorum set.
    pub fn reaches_planned_threshold(&self, directory: &Directory) -> Option<bool> {
        let (validators, threshold) = directory.find_planned_signers(&self.checkpoint.valley, self.checkpoint.plan)?;
        let count_signers = || validators.iter().filter(|&&validator| self.has_signer(validator)).count();
        Some(self.signatures.len() >= threshold && count_signers() >= threshold)
    }
}

impl Directory {
    /// Returns the echo rule of `plan`, if that is a plan of `valley`.
    pub fn find_valley_rule(&self, valley: &str, plan: PlanId) -> Option<&EchoRule> {
        let plans = self.get_plans();
        match plan {
            PlanId::Founding => plans.find_founding_rule(valley).map(Arc::as_ref),
            PlanId::Published(number) => {
                plans.find_plan(plan).filter(|plan| plan.valley == valley)?;
                plans.find_echo_rule(number).map(Arc::as_ref)
            }
        }
    }

    /// Returns the validators of `plan` for `valley`, and the fewest of them that any node takes as a certificate.
    pub fn find_planned_signers(&self, valley: &str, plan: PlanId) -> Option<(&[ChargerId], usize)> {
        if let Some(rule) = self.find_valley_rule(valley, plan) {
            return Some((&rule.get_planned_set().validators, rule.get_certificate_threshold()));
        }
        let plan = self.get_plans().find_plan(plan).filter(|plan| plan.valley == valley)?;
        Some((&plan.validators, plan.threshold as usize))
    }
}
