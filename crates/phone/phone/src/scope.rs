//! The phone's end of the exchange of digests, which narrows both summaries to the valleys that differ.

use cowbridge_protocol::{ChargerId, DecodeError, Evidence};
use cowbridge_sync::{
    CheckpointPosition, DigestReport, GroupDigests, HeldCheckpoint, LogPosition, Salt, Summary, SummaryScope,
    ValleyDigests,
};

use crate::Phone;

/// Of the logs of watched receipts, and likewise of accused ones.
const MAX_REQUESTED_LOG_COUNT: usize = 64;

/// What the phone has reported, and the charger's answer.
pub(crate) struct DigestExchange {
    /// Per valley, whether its group differs.
    is_reported: Vec<bool>,
    checkpoints: Vec<CheckpointPosition>,
    pub scope: Option<SummaryScope>,
}

impl Phone {
    fn describe_tip(&self, log: ChargerId, salt: &Salt) -> LogPosition {
        let chain = self.relay.get_chain(log);
        let fingerprint = chain.get_hash(chain.get_end()).map_or(0, |hash| salt.compute_fingerprint(hash));
        LogPosition { end: chain.get_end(), fingerprint, ..LogPosition::default() }
    }

    /// Returns the positions that a charger with the same checkpoints has, without its requests.
    fn list_checkpoint_positions(&self, salt: &Salt) -> Vec<CheckpointPosition> {
        let valleys = self.region.directory.get_valleys();
        let positions = self.relay.checkpoints.cache.list_valleys().filter_map(|(valley, held)| {
            Some(CheckpointPosition {
                rank: Some(held.get_rank()),
                transfer_lag: held.get_transfer_lag(),
                held: held.list_proposals().iter().map(|proposal| HeldCheckpoint::new(proposal, salt)).collect(),
                ..CheckpointPosition::new_empty(*valleys.get_valley(valley).logs.first()?)
            })
        });
        positions.collect()
    }

    /// Lists the logs of the driver's payments. Of the valleys that differ, it adds those in which the phone may be ahead in
    /// single logs only: the chargers that it has visited, and those against which it carries an accusation.
    fn list_requested_logs(&self, is_reported: &[bool], salt: &Salt) -> Vec<ChargerId> {
        let receipts = self.wallet.watched_receipts.iter().map(|watched| watched.receipt.terms.charger);
        let payments = self.list_unanswered_payments().into_iter().map(|payment| payment.charger);
        let evidence = self.relay.evidence.list_evidence();
        let accused = evidence.filter(|(_, evidence)| matches!(***evidence, Evidence::Accusation(_)));
        let valleys = self.region.directory.get_valleys();
        let is_different = |&log: &ChargerId| valleys.find_valley(log).is_some_and(|it| is_reported[usize::from(it)]);
        let select_logs = |mut logs: Vec<ChargerId>| {
            logs.sort_unstable();
            logs.dedup();
            salt.derive_salt("requested logs").rotate_items(&mut logs);
            logs.into_iter().take(MAX_REQUESTED_LOG_COUNT)
        };
        let accused = select_logs(accused.map(|(log, _)| log).filter(is_different).collect());
        let visited = self.relay.visits.0.iter().filter_map(|visit| visit.charger).filter(is_different);
        select_logs(receipts.chain(payments).collect()).chain(accused).chain(visited).collect()
    }

    /// The relay cache must be loaded.
    pub(crate) fn compare_digests(
        &self,
        charger: &GroupDigests,
        salt: &Salt,
        time: i64,
    ) -> Result<(DigestReport, DigestExchange), DecodeError> {
        let (valleys, statements) =
            (self.region.directory.get_valleys(), self.relay.statements.list_positions(time, salt));
        let checkpoints = if charger.has_checkpoints { self.list_checkpoint_positions(salt) } else { Vec::new() };
        self.relay.prefetch_tips();
        let digests = ValleyDigests::new(valleys, salt, |log| self.describe_tip(log, salt), &statements, &checkpoints);
        let (report, is_reported) = digests.compare_groups(charger, valleys)?;
        let requested_logs = self.list_requested_logs(&is_reported, salt).into_iter().collect();
        let report = DigestReport { requested_logs, partition: self.relay.partition, ..report };
        Ok((report, DigestExchange { is_reported, checkpoints, scope: None }))
    }
}

impl DigestExchange {
    /// Completes the charger's `summary`. One without a scope is complete.
    pub fn expand_summary(self, summary: Summary, phone: &Phone, salt: &Salt) -> Result<Summary, DecodeError> {
        let Some(scope) = self.scope else { return Ok(summary) };
        let valleys = (&**phone.region.directory.get_valleys(), &self.is_reported[..]);
        scope.expand_summary(summary, valleys, |log| phone.describe_tip(log, salt), &self.checkpoints)
    }
}
