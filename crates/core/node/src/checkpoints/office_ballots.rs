//! Selects the certificates by which the office finalizes its ballots.
//!
//! The office casts no vote, so its accept promises nothing to others. It keeps no certified head either: it finalizes only
//! entries that it has checked while the certificate's plan is open. A head that waited for its entries could outlive the
//! closure that abandons its log, and then book credit that the office has reissued.

use cowbridge_fba::PlanId;
use cowbridge_protocol::{Certificate, ChargerId, Claim, LedgerFormat, ValleyIndex};

use super::Certifier;

impl Certifier<'_> {
    /// Lists the heads of the certificates that name a held entry which is not final, each with its plan. It is empty at
    /// a charger.
    pub fn list_office_heads(&self) -> Vec<(ChargerId, PlanId, Claim)> {
        if self.replica.get_voter().is_some() || !self.replica.get_directory().can_write_format(LedgerFormat::VERSION_4)
        {
            return Vec::new();
        }
        let valleys = self.checkpoints.cache.list_valleys();
        let certificates = valleys.filter_map(|(valley, held)| Some((valley, held.get_certificate()?)));
        let is_usable = |&(valley, certificate): &(ValleyIndex, &Certificate)| {
            let checkpoint = certificate.get_checkpoint();
            let lengths = checkpoint.heads.iter().map(|head| (head.log, head.prefix.length));
            { lengths }.any(|(log, length)| {
                self.replica.has_log(log)
                    && (self.replica.get_final_length(log) + 1..=self.replica.get_held_length(log)).contains(&length)
            }) && checkpoint.plan >= self.find_latest_plan(valley)
                && self.is_whole(valley, certificate)
        };
        let mut heads = Vec::new();
        for (valley, certificate) in certificates.filter(is_usable) {
            let claims = certificate.list_claims().into_iter().flatten();
            let claims =
                claims.filter(|&(log, _)| self.replica.get_directory().get_valleys().find_valley(log) == Some(valley));
            heads.extend(claims.map(|(log, claim)| (log, certificate.get_checkpoint().plan, claim)));
        }
        heads
    }

    /// Returns the latest plan that a log of `valley` has entered. Earlier plans have no more say.
    fn find_latest_plan(&self, valley: ValleyIndex) -> PlanId {
        let logs = self.replica.get_directory().get_valleys().get_valley(valley).logs.iter();
        let plans =
            logs.filter(|&&log| self.replica.get_final_length(log) > 0).map(|&log| self.replica.get_final_plan(log));
        plans.filter(|&plan| plan != PlanId::PENDING).max().unwrap_or_default()
    }
}
