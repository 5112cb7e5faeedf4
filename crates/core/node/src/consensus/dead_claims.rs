//! A member's claims off the followed branch that no rule counts any more: they leave the final prefix, or a later
//! statement has superseded them. Each may still be one half of a double vote.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Claim, Segment, Statement, ValleyIndex, VotePhase};

use super::ConsensusContext;
use super::member::{Member, PhaseClaim};

/// The last such claim of a member on one log and phase.
pub(super) struct DeadClaim {
    explicit: PhaseClaim,
    statement: Arc<Statement>,
    /// The counter of the newest statement with which the claim has been compared.
    compared_counter: Option<u32>,
    /// The claim of that statement, if it lists the log singly. Later statements may repeat it.
    compared_claim: Option<Claim>,
}

#[derive(Default)]
pub(super) struct DeadClaims(Vec<DeadClaim>);

impl DeadClaims {
    /// Returns whether `explicit` is kept already. An honest validator repeats its echo of a losing branch for good, and
    /// moving the claim on to `statement` lets the older one go.
    pub fn renew_claim(&mut self, explicit: PhaseClaim, statement: &Arc<Statement>) -> bool {
        let Some(held) = self.0.iter_mut().find(|held| held.explicit == explicit) else { return false };
        if held.statement.counter < statement.counter {
            held.statement = statement.clone();
        }
        true
    }

    /// Keeps a claim of a superseded statement, unless an earlier one of its log and phase is kept.
    pub fn keep_superseded_claim(&mut self, explicit: PhaseClaim, statement: &Arc<Statement>) {
        if !self.0.iter().any(|held| held.has_same_role(explicit) && held.statement.counter <= statement.counter) {
            self.0.push(DeadClaim::new(explicit, statement));
        }
    }

    /// Returns whether `latest` makes another claim in place of a kept one, and has not been compared with it.
    pub fn is_comparison_due(&self, latest: &Statement) -> bool {
        self.0.iter().any(|held| held.list_other_phases(latest).next().is_some())
    }
}

impl DeadClaim {
    fn new(explicit: PhaseClaim, statement: &Arc<Statement>) -> Self {
        Self { explicit, statement: statement.clone(), compared_counter: None, compared_claim: None }
    }

    fn has_same_role(&self, other: PhaseClaim) -> bool {
        (self.explicit.log, self.explicit.phase) == (other.log, other.phase)
    }

    fn find_other_claim(&self, other: &Statement) -> Option<Claim> {
        other.find_explicit_claim(self.explicit.log)?.claims[self.explicit.phase as usize]
    }

    /// Lists the phases in which `other` makes a claim that has not been compared with this one, and that could conflict.
    fn list_other_phases(&self, other: &Statement) -> impl Iterator<Item = VotePhase> {
        let PhaseClaim { log, phase, claim } = self.explicit;
        let is_repeated =
            || self.find_other_claim(other).is_some_and(|it| it == claim || Some(it) == self.compared_claim);
        let get_accepted = |statement: &Statement| statement.get_length(log, VotePhase::Accepted);
        let is_released = || phase.is_releasable() && get_accepted(other) != get_accepted(&self.statement);
        let is_new = Some(other.counter) > self.compared_counter && !is_repeated() && !is_released();
        let phases = [
            (is_new && other.get_length(log, phase) > 0).then_some(phase),
            (is_new && phase == VotePhase::Echoed && other.implies_echo(log)).then_some(VotePhase::Accepted),
        ];
        phases.into_iter().flatten()
    }
}

impl ConsensusContext<'_> {
    /// Compares a claim that has left the final prefix with the member's other ones, and keeps it for the later ones.
    pub(super) fn keep_dead_claim(&mut self, explicit: PhaseClaim, statement: &Arc<Statement>, blocks: &[Segment]) {
        let Some(valley) = self.replica.get_directory().get_valleys().find_valley(explicit.log) else { return };
        self.edit_dead_claims(valley, statement.signer, |context, claims| {
            if claims.renew_claim(explicit, statement) {
                return;
            }
            let previous =
                claims.0.extract_if(.., |held| held.has_same_role(explicit)).next().map(|held| held.statement);
            let mut claim = DeadClaim::new(explicit, statement);
            context.compare_dead_claim(&mut claim, previous, blocks);
            claims.0.push(claim);
        });
    }

    /// Compares the kept claims on the logs of `valley` with the statements that have arrived since the last call.
    pub(super) fn compare_dead_claims(&mut self, valley: ValleyIndex) {
        let committee = &self.consensus.list_committees()[usize::from(valley)];
        let is_due = |member: &Member| member.get_latest().is_some_and(|it| member.dead_claims.is_comparison_due(it));
        for signer in Vec::from_iter(committee.select_members(is_due)) {
            self.edit_dead_claims(valley, signer, |context, claims| {
                claims.0.retain(|held| !context.replica.holds_claim(held.explicit.log, &held.explicit.claim));
                claims.0.iter_mut().for_each(|claim| context.compare_dead_claim(claim, None, &[]));
            });
        }
    }

    fn edit_dead_claims(
        &mut self,
        valley: ValleyIndex,
        signer: ChargerId,
        edit: impl FnOnce(&mut Self, &mut DeadClaims),
    ) {
        if self.evidence.is_convicted(signer) {
            return;
        }
        let Some(member) = self.consensus.committees.find_member_mut(valley, signer) else { return };
        let mut claims = std::mem::take(&mut member.dead_claims);
        edit(self, &mut claims);
        if let Some(member) = self.consensus.committees.find_member_mut(valley, signer) {
            member.dead_claims = claims;
        }
    }

    /// `previous` has the member's earlier claim off the final prefix. `blocks` may hold the branch of `dead`.
    fn compare_dead_claim(&mut self, dead: &mut DeadClaim, previous: Option<Arc<Statement>>, blocks: &[Segment]) {
        let (PhaseClaim { log, phase, .. }, signer) = (dead.explicit, dead.statement.signer);
        let Some(committee) = self.consensus.find_committee(log, self.replica) else { return };
        let valleys = self.replica.get_directory().get_valleys();
        let witnesses = [phase, VotePhase::Accepted].map(|phase| committee.list_witnesses(signer, phase, log, valleys));
        let others = witnesses.into_iter().flatten().chain(committee.find_latest(signer)).cloned().chain(previous);
        let others = BTreeMap::from_iter(others.map(|other| (other.counter, other)));
        for other in others.values() {
            let mut is_compared = true;
            for other_phase in Vec::from_iter(dead.list_other_phases(other)) {
                let statements = [(&dead.statement, phase), (other, other_phase)];
                is_compared &= self.compare_claims(log, phase, statements, blocks).is_some();
            }
            // A digest opens only once its entries have arrived. A later call then repeats the comparison.
            if is_compared && Some(other.counter) > dead.compared_counter {
                (dead.compared_counter, dead.compared_claim) = (Some(other.counter), dead.find_other_claim(other));
            }
        }
    }
}
