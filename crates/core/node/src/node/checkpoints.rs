//! The methods of [`Node`] for checkpoints and certificates.

use cowbridge_protocol::{
    Checkpoint, CheckpointRank, DecodeError, LedgerFormat, ValleyIndex, VerifyError, WireCertificate,
};
use cowbridge_sync::policy::LIMITS;
use cowbridge_sync::{CheckpointCache, CheckpointPosition, CheckpointUpdate, Link, Salt, TransferUpdate};

use crate::checkpoints::{Certifier, check_checkpoint, draft_checkpoint};
use crate::{Node, Verdict};

impl Node {
    pub(super) fn begin_certification(&mut self, time: i64) -> Certifier<'_> {
        let round = self.replica.get_directory().get_roster().compute_round(self.estimate_true_time(time));
        let Self { identity, replica, store, evidence, consensus, checkpoints, .. } = self;
        Certifier { identity, replica, store, evidence, consensus, checkpoints, round }
    }

    /// Returns whether a certificate has made more entries final at the office, so that the voting rules must run again.
    pub(super) fn finalize_office_heads(&mut self, time: i64) -> bool {
        let heads = self.begin_certification(time).list_office_heads();
        let mut context = self.begin_consensus();
        heads
            .into_iter()
            .fold(false, |has_grown, (log, plan, claim)| context.finalize_certified_claim(log, plan, claim) | has_grown)
    }

    /// Returns each valley's certificate and proposals.
    pub fn get_checkpoints(&self) -> &CheckpointCache {
        self.checkpoints.get_cache()
    }

    /// Returns whether the planned threshold of signatures certifies `valley` here. Otherwise the node needs a whole
    /// quorum, and the quorum sets in its members' statements.
    pub fn has_short_certificates(&self, valley: ValleyIndex) -> bool {
        let committee = &self.consensus.list_committees()[usize::from(valley)];
        committee.get_federation().has_short_certificates() && !committee.get_validators().has_refused_plan()
    }

    /// Returns the checkpoint of `valley` that this charger would propose in `round`.
    pub fn draft_checkpoint(&self, valley: ValleyIndex, round: u32) -> Option<Checkpoint> {
        let succession = self.consensus.list_committees()[usize::from(valley)].get_succession();
        let proposer = self.replica.get_voter()?;
        draft_checkpoint(
            valley,
            succession,
            (round, proposer),
            &self.replica,
            (CheckpointRank::default(), self.get_checkpoints().get_valley(valley).transfers.get_list()),
        )
    }

    /// Returns whether this node may sign `checkpoint`.
    pub fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Verdict {
        let valley = self.replica.get_directory().get_valleys().find_named_valley(&checkpoint.valley);
        valley.map_or(Verdict::Pending, |valley| {
            let succession = self.consensus.list_committees()[usize::from(valley)].get_succession();
            check_checkpoint(
                checkpoint,
                valley,
                succession,
                &self.replica,
                self.get_checkpoints().get_valley(valley).transfers.get_list(),
            )
        })
    }

    /// Takes a checkpoint with any number of signatures. If they are a certificate, of whatever age, the next commit
    /// takes its heads as final.
    pub fn receive_certificate(&mut self, wire: WireCertificate, time: i64) -> Result<(), VerifyError> {
        self.begin_certification(time).receive_certificate(wire)
    }

    /// Takes items of the transfer list of a held certificate. The next commit reads the list, if they complete it.
    pub fn receive_transfer_update(&mut self, update: &TransferUpdate) -> Result<(), DecodeError> {
        self.store.count_learned_statement(update.items.len());
        self.checkpoints.receive_transfer_update(update, self.replica.get_directory())
    }

    pub(super) fn receive_checkpoint(
        &mut self,
        update: CheckpointUpdate,
        salt: &Salt,
        time: i64,
    ) -> Result<(), VerifyError> {
        let wire = self.get_checkpoints().expand_update(update, self.replica.get_directory(), salt);
        wire.map_or(Ok(()), |wire| self.receive_certificate(wire, time))
    }

    /// With `None`, neither end sends checkpoints.
    pub(super) fn list_checkpoint_positions(
        &mut self,
        link: &Link,
        salt: &Salt,
        time: i64,
    ) -> Option<Vec<CheckpointPosition>> {
        let format = LedgerFormat::VERSION_4;
        let is_exchanged = self.replica.get_directory().can_write_format(format)
            && link.get_wire_version() >= Some(format.0)
            && self.gossip.exchanges_checkpoints(link.get_window_bytes(), &self.replica, salt);
        let budget_bytes = LIMITS.checkpoints.scale_bytes(link.get_window_bytes());
        let is_low_traffic = self.gossip.is_low_traffic();
        is_exchanged.then(|| self.begin_certification(time).summarize_checkpoints(salt, is_low_traffic, budget_bytes))
    }
}
