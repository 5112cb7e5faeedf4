//! One node's steps with certificates, and a restart from a snapshot, built on the production rules.
//!
//! An honest node may have signed any prefix of its final head, so signatures need no state. A step takes one log of a
//! checkpoint, which covers every combination of logs and every order of checkpoints.

use cowbridge_fba::{Ballot, CertifiedPrefix, NodeIndex, PlanFederation, PlanId, Terms, VotePhase};
use itertools::iproduct;

use super::state::Certification;
use super::{Defect, RegionModel, State};
use crate::model::Head;

/// What the signers of one log's part of a checkpoint have signed.
#[derive(Clone, Copy)]
struct Checkpoint {
    log: usize,
    head: Head,
    plan: PlanId,
    /// Whether Byzantine nodes sign it.
    is_adversarial: bool,
}

impl RegionModel {
    pub(super) fn with_terms<T>(&self, state: &State, log: usize, head: Head, read: impl FnOnce(Terms) -> T) -> T {
        let (first_plan, mut switches) =
            (self.get_first_plan(state, log), self.cooperative.logs[log].list_switches(head));
        switches.retain(|switch| switch.plan > first_plan);
        read(Terms { first_plan, switches: &switches })
    }

    pub(super) fn describe_prefix(&self, state: &State, log: usize, head: Head) -> CertifiedPrefix {
        self.with_terms(state, log, head, |terms| CertifiedPrefix::from_terms(terms, head.get_length()))
    }

    fn has_signed(&self, state: &State, checkpoint: Checkpoint, signer: NodeIndex) -> bool {
        let Checkpoint { log, head, plan, is_adversarial } = checkpoint;
        let Some(position) = state.logs[log].get(signer.to_index()) else {
            return is_adversarial
                && (self.is_byzantine(state, signer) || self.may_sign_as_weak_node(checkpoint, signer));
        };
        let signed_head = match self.has_defect(Defect::SignedAccept) {
            true => position.get_claim(VotePhase::Accepted),
            false => position.final_head,
        };
        let succession = self.successions[log][signer.to_index()].last().unwrap();
        head.is_prefix_of(signed_head)
            && self.with_terms(state, log, head, |terms| {
                let has_news = terms.find_term(head.get_length() - 1).0 >= plan;
                let terms = if self.has_defect(Defect::UnboundedCheckpoint) { Terms::default() } else { terms };
                succession.find_signable_length(plan, terms, head.get_length()) == head.get_length()
                    && (has_news || !self.has_defect(Defect::NoRecertification))
            })
    }

    /// A weak node finalizes whatever the Byzantine nodes want.
    fn may_sign_as_weak_node(&self, Checkpoint { log, plan, .. }: Checkpoint, signer: NodeIndex) -> bool {
        let may_sign = || {
            let succession = self.cooperative.build_succession(&self.cooperative.logs[log], Some(signer), 0);
            succession.find_signable_length(plan, Terms::default(), 1) > 0
        };
        self.cooperative.weak_nodes.iter().any(|weak| weak.0 == signer)
            && (self.has_defect(Defect::WeakSigner) || may_sign())
    }

    fn is_certificate(&self, state: &State, checkpoint: Checkpoint, node: usize, records_index: usize) -> bool {
        let succession = &self.successions[checkpoint.log][node][records_index];
        let has_signed = |signer| self.has_signed(state, checkpoint, signer);
        let Some(PlanFederation { federation, .. }) = succession.find_plan(checkpoint.plan) else { return false };
        let count_signers = || {
            let planned_set = federation.get_echo_rule().unwrap().get_planned_set();
            planned_set.validators.iter().filter(|&&signer| has_signed(signer)).count()
        };
        match self.cooperative.defect {
            Some(Defect::CertificateThreshold(signer_count)) => count_signers() >= signer_count,
            Some(Defect::OwnBlockingCertificate) => {
                federation.get_own_set().find_blocking_lengths(&|signer| [u32::from(has_signed(signer))]) == [1]
            }
            Some(Defect::ClosedPlanCertificate) => federation.is_certificate(has_signed),
            _ => succession.is_certificate(checkpoint.plan, has_signed),
        }
    }

    fn can_extend(&self, state: &State, Checkpoint { log, head, plan, .. }: Checkpoint, node: usize) -> bool {
        let mut prefix = state.certifications[log].prefix;
        match self.cooperative.defect {
            Some(Defect::LatestCertificate) if head.get_length() != prefix.length => prefix.length = 0,
            Some(Defect::UnguardedNextPlan) => prefix.next_plan = PlanId::Founding,
            _ => {}
        }
        // The guard has one plan per valley.
        let logs = &self.cooperative.logs;
        let has_started = |other: usize| {
            state.logs[other][node].final_head != Head::EMPTY || state.certifications[other].head != Head::EMPTY
        };
        let neighbours = (0..logs.len())
            .filter(|&other| other == log || (logs[other].plans == logs[log].plans && has_started(other)));
        let list_next_plans = |other: usize| {
            let final_plan = self.describe_prefix(state, other, state.logs[other][node].final_head).next_plan;
            [final_plan, if other == log { prefix } else { state.certifications[other].prefix }.next_plan]
        };
        prefix.can_extend(plan, head.get_length(), neighbours.flat_map(list_next_plans).max().unwrap())
    }

    /// Lists the states after the certifying node has left the branch of a tentative claim for the certified one.
    pub(super) fn list_switched_states(&self, state: &State) -> Vec<State> {
        let switch_branch = |(node, log): (usize, usize)| {
            let (mut position, head) = (state.logs[log][node], state.certifications[log].head);
            for phase in VotePhase::TENTATIVE
                .into_iter()
                .filter(|&phase| state.logs[log][node].get_claim(phase).conflicts_with(head))
            {
                position.is_stopped = true;
                position.is_lost[phase as usize] = true;
            }
            (position != state.logs[log][node]).then(|| state.with_change(|state| state.logs[log][node] = position))
        };
        iproduct!(self.cooperative.certifying_node, 0..state.certifications.len()).filter_map(switch_branch).collect()
    }

    /// Lists the states after the certifying node has taken a certificate.
    pub(super) fn list_certified_states(&self, state: &State, is_adversarial: bool) -> Vec<State> {
        let (mut states, records) = (Vec::new(), &self.cooperative.records);
        let records_indexes = if is_adversarial { 0 } else { records.len() - 1 }..records.len();
        let logs = self.cooperative.logs.iter().enumerate();
        for (node, (log, spec), records_index) in iproduct!(self.cooperative.certifying_node, logs, records_indexes) {
            let first_open_plan = records[records_index].first_open_plan;
            // Byzantine signers need no signature of the origin.
            let heads = spec.heads.iter().copied().chain([Head::UNSIGNED]);
            for (head, plan) in iproduct!(heads, self.successions[log][node][records_index].list_plans()) {
                let checkpoint = Checkpoint { log, head, plan: plan.plan, is_adversarial };
                if first_open_plan >= state.first_open_plans[node]
                    && self.can_extend(state, checkpoint, node)
                    && self.is_certificate(state, checkpoint, node, records_index)
                {
                    let prefix = self.describe_prefix(state, log, head);
                    states.push(state.with_change(|state| {
                        state.certifications[log].certify_head(head, prefix);
                        state.learn_closure(node, first_open_plan);
                    }));
                }
            }
        }
        states
    }

    /// Adds what the certifying node loses with its data directory.
    pub(super) fn lose_certificates(&self, state: &mut State, node: usize) {
        if self.cooperative.certifying_node == Some(node) && self.has_defect(Defect::UnguardedCertificate) {
            for certification in &mut state.certifications {
                *certification = Certification { reported_head: certification.reported_head, ..Certification::NONE };
            }
        }
    }

    /// Returns the state after `node`, which has just lost its data, has started its certified log 0 from a snapshot.
    pub(super) fn start_from_snapshot(&self, state: &State, node: usize) -> Option<State> {
        let head = state.certifications.first().filter(|_| self.cooperative.certifying_node == Some(node))?.head;
        let (position, mut ballot) = (state.logs[0][node], Ballot::default());
        VotePhase::ALL.into_iter().for_each(|phase| ballot.extend_claim(phase, position.get_claim(phase).get_length()));
        let may_start = ballot.can_start_from_snapshot(head.get_length()) || self.has_defect(Defect::NewerSnapshot);
        may_start.then(|| {
            state.with_change(|state| {
                let position = &mut state.logs[0][node];
                position.snapshot_head = head;
                let accepted_length = position.get_claim(VotePhase::Accepted).get_length();
                position.is_lost[VotePhase::Accepted as usize] |= (1..head.get_length()).contains(&accepted_length);
            })
        })
    }
}
