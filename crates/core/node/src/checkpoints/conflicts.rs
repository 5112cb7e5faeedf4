//! Proofs against a charger that has signed conflicting heads in two checkpoints.

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    Attestation, Certificate, ChargerId, CheckpointSignature, Evidence, MAX_PROOF_BYTES, Path, Proof, ValleyIndex,
};

use super::Certifier;
use crate::consensus::build_followed_path;

fn attest_head(certificate: &Certificate, signature: CheckpointSignature, log: ChargerId) -> Option<Box<Attestation>> {
    let (checkpoint, hashes) = (certificate.get_checkpoint().clone(), certificate.get_hashes()?.to_vec());
    Some(Box::new(Attestation::Checkpoint { checkpoint, hashes, signature, log }))
}

impl Certifier<'_> {
    /// Convicts each charger that has signed both `certificate` and a held checkpoint that conflicts with it.
    pub(super) fn convict_double_signers(&mut self, valley: ValleyIndex, certificate: &Certificate) {
        let held = self.checkpoints.cache.get_valley(valley).list_all();
        let pairs = held.flat_map(|other| [[certificate, other], [other, certificate]]);
        for (signer, proof) in Vec::from_iter(pairs.flat_map(|pair| self.list_proofs(pair))) {
            self.evidence.convict(signer, Evidence::Proof(proof), self.replica, self.store);
        }
    }

    fn list_proofs(&self, [shorter, longer]: [&Certificate; 2]) -> Vec<(ChargerId, Proof)> {
        let is_suspect =
            |it: &&CheckpointSignature| longer.has_signer(it.signer) && !self.evidence.is_convicted(it.signer);
        let signatures = Vec::from_iter(shorter.list_signatures().iter().filter(is_suspect));
        // A path reads up to a proof's size from the archive, and any phone can send a checkpoint without signatures.
        let conflict = (!signatures.is_empty()).then(|| self.find_conflict(shorter, longer)).flatten();
        let Some((log, path)) = conflict else { return Vec::new() };
        let build_proof = |&signature: &CheckpointSignature| {
            let longer = attest_head(longer, *longer.find_signature(signature.signer)?, log)?;
            let proof = Proof::Conflict { shorter: attest_head(shorter, signature, log)?, longer, path: path.clone() };
            (encode(&proof).len() <= MAX_PROOF_BYTES).then_some((signature.signer, proof))
        };
        signatures.into_iter().filter_map(build_proof).collect()
    }

    /// Returns a log whose head in `longer` does not extend that in `shorter`, and the path between their lengths. The
    /// lengths are equal, or the longer head lies on the followed branch.
    fn find_conflict(&self, shorter: &Certificate, longer: &Certificate) -> Option<(ChargerId, Path)> {
        shorter.list_claims()?.find_map(|(log, start)| {
            let end = longer.find_claim(log).filter(|end| end.length >= start.length && *end != start)?;
            if end.length == start.length {
                return Some((log, Path { start_hash: end.hash, operations: Vec::new() }));
            }
            let is_conflict = self.replica.holds_claim(log, &end) && !self.replica.holds_claim(log, &start);
            Some((log, is_conflict.then(|| build_followed_path(self.replica, log, start.length..end.length))??))
        })
    }
}
