//! Takes the heads of whole certificates as final.

use cowbridge_fba::CertifiedPrefix;
use cowbridge_protocol::{Certificate, LedgerFormat, ValleyIndex};

use super::Certifier;
use crate::NodeError;

impl Certifier<'_> {
    /// The office keeps no certified heads. See [`Self::list_office_heads`].
    fn uses_certificates(&self) -> bool {
        self.replica.get_own_log().is_some() && self.replica.get_directory().can_write_format(LedgerFormat::VERSION_4)
    }

    /// Merges the certificates that have become whole since the last call, and returns them. [`Self::guard_heads`] must
    /// follow before anything leaves the node.
    pub fn take_new_certificates(&mut self) -> Vec<(ValleyIndex, Certificate)> {
        self.assemble_certificates();
        let mut certificates = std::mem::take(&mut self.checkpoints.new_certificates);
        // A closure may have arrived since.
        certificates.retain(|(valley, certificate)| self.is_whole(*valley, certificate));
        for valley in std::mem::take(&mut self.checkpoints.unmerged_valleys) {
            let held = self.checkpoints.cache.get_valley(valley).get_certificate();
            if let Some(certificate) = held.filter(|held| self.is_whole(valley, held)).cloned() {
                self.merge_certificate(valley, &certificate);
            }
        }
        certificates.iter().for_each(|(valley, certificate)| self.merge_certificate(*valley, certificate));
        certificates
    }

    /// Entries or declared quorum sets that have arrived may have completed a proposal.
    fn assemble_certificates(&mut self) {
        let valleys = self.checkpoints.cache.list_valleys();
        let proposals = valleys.flat_map(|(valley, held)| held.list_proposals().iter().map(move |it| (valley, it)));
        let has_signers = |(valley, proposal): &(_, &Certificate)| {
            let plan = self.get_succession(*valley).find_plan(proposal.get_checkpoint().plan);
            plan.is_some_and(|plan| proposal.list_signatures().len() >= plan.federation.count_min_signers())
                && self
                    .find_federation(*valley, proposal.get_checkpoint())
                    .is_some_and(|federation| federation.is_certificate(|id| proposal.has_signer(id)))
        };
        for (valley, mut proposal) in Vec::from_iter(proposals.filter(has_signers).map(|(it, held)| (it, held.clone())))
        {
            if proposal
                .attach_hashes(&[], self.replica.get_directory(), |log, length| self.replica.get_hash(log, length))
            {
                self.keep_certificate(valley, proposal);
            }
        }
    }

    /// Checkpoints are only partly ordered, so each log keeps its own maximum.
    fn merge_certificate(&mut self, valley: ValleyIndex, certificate: &Certificate) {
        if !self.uses_certificates() {
            return;
        }
        let checkpoint = certificate.get_checkpoint();
        self.replica.note_certified_snapshot(checkpoint);
        let next_plan = self.checkpoints.storage.get_first_plan(&checkpoint.valley);
        for (head, (log, claim)) in checkpoint.heads.iter().zip(certificate.list_claims().into_iter().flatten()) {
            let is_known = self.replica.get_directory().get_valleys().find_valley(log) == Some(valley);
            let can_extend = || {
                let prefix = CertifiedPrefix { length: self.replica.get_log(log).get_confirmed(), next_plan };
                prefix.can_extend(checkpoint.plan, claim.length, self.replica.get_final_plan(log))
            };
            if is_known && can_extend() && self.replica.certify_claim(log, claim, self.identity) {
                self.checkpoints.storage.unsaved_logs.push(log);
                self.checkpoints.storage.raise_first_plan(&checkpoint.valley, head.prefix.next_plan);
            } else if claim.length > self.replica.get_certified_length(log) && !self.replica.is_beyond_seal(log, &claim)
            {
                self.checkpoints.unmerged_valleys.insert(valley);
            }
        }
    }

    /// Makes the certified heads durable, with their transfers and each valley's latest plan. The ballots must be durable.
    pub fn guard_heads(&mut self) -> Result<(), NodeError> {
        if !self.uses_certificates() {
            return Ok(());
        }
        let storage = &mut self.checkpoints.storage;
        for committee in self.consensus.list_committees() {
            let valley = self.replica.get_directory().get_valleys().get_valley(committee.get_valley());
            if committee.get_succession().get_newest().plan > storage.get_first_plan(&valley.name) {
                let logs = valley.logs.iter().filter(|&&log| self.replica.get_final_length(log) > 0);
                logs.for_each(|&log| storage.raise_first_plan(&valley.name, self.replica.get_final_plan(log)));
            }
        }
        self.store.write_durably(|store| {
            storage.save(&mut *store.secure_disk, self.replica)?;
            Ok(self.replica.save_certified_transfers(self.round)?)
        })
    }
}
