//! One honest node's steps, built on the production `Succession`.

use cowbridge_fba::{NodeIndex, PlanId, Terms, VotePhase};
use itertools::iproduct;

use super::state::Position;
use super::{ABANDONED_LOG, Defect, RegionModel, Rule, STRICT_REQUIREMENTS, State, get_plan_id};
use crate::model::Head;

/// One node's step towards `head` of `log`.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub log: usize,
    pub node: usize,
    pub records_index: usize,
    pub first_plan: PlanId,
    pub head: Head,
    /// Whether Byzantine nodes and stale claims take part.
    is_adversarial: bool,
}

impl RegionModel {
    pub(super) fn is_byzantine(&self, state: &State, node: NodeIndex) -> bool {
        let is_compromised = || match self.cooperative.is_compromised_after_switch {
            true => self.describe_prefix(state, 0, state.certifications[0].reported_head).next_plan > PlanId::Founding,
            false => !state.first_open_plans.contains(&0),
        };
        self.cooperative.byzantine_nodes.contains(&node)
            || (self.cooperative.compromised_nodes.contains(&node) && is_compromised())
    }

    /// Returns whether `holds` is true, given a node whose claim a lowered threshold of `rule` does without.
    pub(super) fn meets_threshold(&self, rule: Rule, holds: impl Fn(Option<(NodeIndex, VotePhase)>) -> bool) -> bool {
        match self.cooperative.defect {
            Some(Defect::LoweredThreshold(rules, phase)) if rules.contains(&rule) => {
                NodeIndex::range(0..self.cooperative.honest_count as u32).any(|node| holds(Some((node, phase))))
            }
            _ => holds(None),
        }
    }

    /// Returns whether every transfer that `head` of `log` cites is final or certified at `node`, and `head` exists.
    pub(super) fn has_citations(&self, state: &State, log: usize, node: usize, head: Head) -> bool {
        self.is_signed_and_funded(state, log, head)
            && self.cooperative.logs[log].citations.iter().all(|&(citing, source_log, cited)| {
                let source = &state.logs[source_log][node];
                !citing.is_prefix_of(head)
                    || cited.is_prefix_of(source.final_head)
                    || (self.cooperative.certifying_node == Some(node)
                        && cited.is_prefix_of(state.certifications[source_log].head))
                    || (self.has_defect(Defect::UnfinalCitation)
                        && cited.is_prefix_of(source.get_claim(VotePhase::Echoed)))
            })
    }

    fn can_validate(&self, state: &State, Step { log, node, records_index, head, .. }: Step) -> bool {
        let newest_plan = self.cooperative.records[records_index].newest_plan;
        let lacks_plan = |&(switch, plan): &(Head, usize)| switch.is_prefix_of(head) && plan > newest_plan;
        self.has_citations(state, log, node, head)
            && (self.has_defect(Defect::UnboundedTerm) || !self.cooperative.logs[log].switches.iter().any(lacks_plan))
    }

    /// Returns whether `node`, as a former validator, may have dropped `log` from its statements for good.
    fn may_omit_log(&self, state: &State, log: usize, node: usize) -> bool {
        let (closed_plans, open_plans) = self.successions[log][node].last().unwrap().split_plans();
        let last_duty = closed_plans.iter().chain(open_plans).zip(&self.cooperative.logs[log].plans);
        let last_duty = last_duty.filter(|(_, spec)| spec.set.validators.contains(&NodeIndex::from_index(node))).last();
        let Some((duty, _)) = last_duty.filter(|(plan, _)| !plan.is_open) else { return false };
        let first_plan = self.get_first_plan(state, log);
        let mut switches = self.cooperative.logs[log].list_switches(state.logs[log][node].final_head);
        switches.retain(|switch| switch.plan > first_plan);
        let end = Terms { first_plan, switches: &switches }.limit_accepts(duty.plan, u32::MAX);
        let get_accepted = |peer: NodeIndex| match state.logs[log].get(peer.to_index()) {
            Some(position) => [position.get_claim(VotePhase::Accepted).get_length()],
            None => [end * u32::from(self.is_byzantine(state, peer))],
        };
        end < u32::MAX
            && self.cooperative.requirement.is_none_or(|(_, required)| required.to_index() != node)
            && (self.has_defect(Defect::EarlyOmission)
                || open_plans[0].federation.find_quorum_lengths(get_accepted) >= [end])
    }

    /// Returns how much of `step.head` a survivor has finalized, and so relays the statements for.
    fn count_proven_entries(&self, state: &State, Step { log, head, .. }: Step) -> u32 {
        let is_relayed = !self.cooperative.lost_nodes.is_empty() && !self.has_defect(Defect::UnrelayedDecision);
        let survivors = self.list_followers().filter(|_| is_relayed);
        survivors.map(|node| state.logs[log][node].final_head.get_common_length(head)).fold(0, u32::max)
    }

    /// Returns how much of `step.head` the node sees `peer` back on `phase`.
    fn observe_claim(&self, state: &State, step: Step, peer: NodeIndex, phase: VotePhase) -> u32 {
        let Some(position) = state.logs[step.log].get(peer.to_index()) else {
            return match self.cooperative.weak_nodes.iter().find(|weak| weak.0 == peer) {
                Some((_, echo)) if phase == VotePhase::Echoed => echo.get_common_length(step.head),
                Some((_, echo)) if phase == VotePhase::Accepted && echo.conflicts_with(step.head) => {
                    step.head.get_length()
                }
                // A proof by accepts has enough honest ones, so only a fast quorum needs the Byzantine nodes.
                None if !step.is_adversarial && phase == VotePhase::Echoed && self.is_byzantine(state, peer) => {
                    self.count_proven_entries(state, step)
                }
                _ => step.head.get_length() * u32::from(step.is_adversarial && self.is_byzantine(state, peer)),
            };
        };
        if !step.is_adversarial && self.cooperative.lost_nodes.contains(&peer.to_index()) {
            let is_in_proof = matches!(phase, VotePhase::Echoed | VotePhase::Accepted);
            let length = position.get_claim(phase).get_common_length(step.head) * u32::from(is_in_proof);
            return length.min(self.count_proven_entries(state, step));
        }
        let is_own = peer.to_index() == step.node;
        let claims = match step.is_adversarial && !is_own {
            true => [position.get_claim(phase), position.released_claims[phase as usize]],
            false if !is_own && self.may_omit_log(state, step.log, peer.to_index()) => return 0,
            false => [position.get_published_claim(phase); 2],
        };
        let accept = self.has_defect(Defect::AcceptRaisesEcho).then(|| position.get_claim(VotePhase::Accepted));
        claims.into_iter().chain(accept).map(|claim| claim.get_common_length(step.head)).fold(0, u32::max)
    }

    fn is_justified(&self, state: &State, step: Step, rule: Rule) -> bool {
        let Step { log, node, records_index, first_plan, head, .. } = step;
        let (succession, length) = (&self.successions[log][node][records_index], head.get_length());
        let mut switches = self.cooperative.logs[log].list_switches(head);
        let newest_plan = get_plan_id(self.cooperative.records[records_index].newest_plan);
        switches.retain(|switch| first_plan < switch.plan && switch.plan <= newest_plan);
        let terms = [Terms { first_plan, switches: &switches }];
        let final_lengths = [state.logs[log][node].final_head.get_length()];
        self.meets_threshold(rule, |omitted_claim| {
            let get_lengths = |peer, phase| {
                [if omitted_claim == Some((peer, phase)) {
                    length
                } else if (rule, phase) == (Rule::Back(VotePhase::Ratified), VotePhase::Echoed)
                    && self.has_defect(Defect::UnratifiedFastQuorum)
                {
                    0
                } else {
                    self.observe_claim(state, step, peer, phase)
                }]
            };
            match rule {
                Rule::Back(VotePhase::Accepted)
                    if !self.is_within_accept_limit(state, step)
                        && succession.find_confirmed_lengths(&terms, get_lengths) < [length] =>
                {
                    false
                }
                Rule::Back(phase) => {
                    succession.find_justified_lengths(phase, &terms, &final_lengths, get_lengths) >= [length]
                }
                _ => succession.find_final_lengths(&terms, get_lengths) >= [length],
            }
        })
    }

    /// Returns whether `head` of `log` can become final at the office, which holds every record.
    pub(super) fn can_finalize_at_office(&self, state: &State, log: usize, head: Head) -> bool {
        let (node, records_index) = (self.cooperative.honest_count, self.cooperative.records.len() - 1);
        let first_plan = self.get_first_plan(state, log);
        let step = Step { log, node, records_index, first_plan, head, is_adversarial: true };
        let get_lengths = |peer, phase| [self.observe_claim(state, step, peer, phase)];
        let succession = &self.successions[log][node][records_index];
        self.with_terms(state, log, head, |terms| succession.find_final_lengths(&[terms], get_lengths))
            >= [head.get_length()]
    }

    fn may_echo(&self, state: &State, step: Step) -> bool {
        let spec = &self.cooperative.logs[step.log];
        let leads_to_switch =
            |&(head, _): &_| step.head.is_prefix_of(head) && self.can_validate(state, Step { head, ..step });
        !state.logs[step.log][step.node].is_stopped
            && self.may_echo_successor(state, step)
            && (!self.has_defect(Defect::EchoNeedsSwitch) || spec.switches.iter().any(leads_to_switch))
    }

    fn may_ratify(&self, state: &State, Step { log, node, records_index, head, is_adversarial, .. }: Step) -> bool {
        let (position, records) = (&state.logs[log][node], self.cooperative.records[records_index]);
        let is_listed_by_closure = state.replacement.is_some_and(|(_, plan)| plan < records.first_open_plan);
        let is_sealed = position.is_sealed || is_listed_by_closure || (state.seal.is_some() && !is_adversarial);
        let is_within_seal = state.seal.is_some_and(|heads| heads.iter().any(|sealed| sealed == head));
        !(position.is_stopped && self.has_defect(Defect::StopEndsRatification))
            && self.is_within_cited_head(state, log, node, head)
            && (log > 0 || !is_sealed || is_within_seal || self.has_defect(Defect::IgnoredSeal))
    }

    /// Returns whether a fast quorum may have echoed against `step.head`, if every validator lies that the strict node
    /// does not require. It knows all echoes of the others, so no rule can refuse less.
    fn refuses_branch(&self, state: &State, Step { log, node, records_index, head, .. }: Step) -> bool {
        let may_have_echoed_conflict = |validator: &&NodeIndex| {
            !STRICT_REQUIREMENTS.contains(validator) || {
                let Position { claims, released_claims, .. } = state.logs[log][validator.to_index()];
                [claims, released_claims].iter().any(|claims| claims[VotePhase::Echoed as usize].conflicts_with(head))
            }
        };
        self.has_defect(Defect::RefusedBranch)
            && self.cooperative.strict_node == Some(node)
            && self.successions[log][node][records_index].get_newest().federation.get_echo_rule().is_some_and(|rule| {
                rule.get_planned_set().validators.iter().filter(may_have_echoed_conflict).count()
                    >= rule.get_fast_threshold()
            })
    }

    /// Returns the node's position after `rule` has backed or finalized `step.head`, if it can.
    fn apply_rule(&self, state: &State, step: Step, rule: Rule) -> Option<Position> {
        let (mut position, head) = (state.logs[step.log][step.node], step.head);
        let accepted = position.get_claim(VotePhase::Accepted);
        let Rule::Back(phase) = rule else {
            let is_final = head.is_prefix_of(accepted)
                && position.can_claim(VotePhase::Accepted)
                && self.is_justified(state, step, rule)
                && !self.refuses_branch(state, step);
            return is_final.then_some(Position { final_head: head, ..position });
        };
        let is_extended = |claim: Head| claim != head && claim.is_prefix_of(head);
        let is_allowed = is_extended(accepted)
            && is_extended(position.get_claim(phase))
            && position.can_claim(phase)
            && self.successions[step.log][step.node][step.records_index].uses_phase(phase)
            && (phase != VotePhase::Echoed || self.may_echo(state, step))
            && (phase != VotePhase::Ratified || self.may_ratify(state, step))
            // The seal of an abandoned log may arrive late, and then limits the accepts too.
            && (step.is_adversarial
                || step.log != ABANDONED_LOG
                || state.abandonment.sealed_head.is_none_or(|sealed| head.is_prefix_of(sealed)))
            && (self.is_justified(state, step, rule)
                || (phase == VotePhase::Echoed && self.has_defect(Defect::EarlyEcho)));
        match phase {
            _ if !is_allowed => return None,
            VotePhase::Accepted => position.accept(head, !self.has_defect(Defect::UnreleasedVote)),
            _ => position.claims[phase as usize] = head,
        }
        Some(position)
    }

    /// Lists the states after one node has applied one rule, or has recovered one claim.
    pub(super) fn list_rule_states(&self, state: &State, is_adversarial: bool) -> impl Iterator<Item = State> {
        let records = &self.cooperative.records;
        let records_indexes = if is_adversarial { 0 } else { records.len() - 1 }..records.len();
        let logs = self.cooperative.logs.iter().enumerate();
        let heads = logs.flat_map(move |(log, spec)| {
            iproduct!([log], self.list_first_plans(state, log, is_adversarial), spec.heads.iter().copied())
        });
        let steps = iproduct!(heads, 0..self.cooperative.honest_count, records_indexes)
            .map(move |((log, first_plan, head), node, records_index)| Step {
                log,
                node,
                records_index,
                first_plan,
                head,
                is_adversarial,
            })
            .filter(|&step| {
                let is_behind_guard = records[step.records_index].first_open_plan < state.first_open_plans[step.node];
                let position = &state.logs[step.log][step.node];
                self.holds_entries(step.node)
                    && (step.is_adversarial || !self.cooperative.lost_nodes.contains(&step.node))
                    && position.snapshot_head.is_prefix_of(step.head)
                    && !step.head.is_prefix_of(position.final_head)
                    && (!is_behind_guard || self.has_defect(Defect::UnguardedClosure))
                    && self.can_validate(state, step)
            });
        let rule_states = iproduct!(steps, VotePhase::ALL.map(Rule::Back).into_iter().chain([Rule::Finalize]))
            .filter_map(|(step, rule)| {
                let position = self.apply_rule(state, step, rule)?;
                Some(state.with_change(|state| {
                    state.logs[step.log][step.node] = position;
                    // The record that starts the successor also stops the abandoned log.
                    if self.is_successor_log(step.log) {
                        state.logs[ABANDONED_LOG][step.node].is_stopped = true;
                    }
                    state.learn_closure(step.node, records[step.records_index].first_open_plan);
                }))
            });
        self.list_recovered_states(state).chain(rule_states)
    }

    /// Phones bring a log without a fork back. On a forked one, the node fetches only what other members claim.
    fn list_recovered_states(&self, state: &State) -> impl Iterator<Item = State> {
        let is_recoverable = |&(log, node, phase): &(usize, usize, VotePhase)| {
            let (positions, is_forked) = (&state.logs[log], self.cooperative.logs[log].is_forked());
            let holds_claim = |(other, other_phase): (&Position, _)| {
                positions[node].get_claim(phase).is_prefix_of(other.get_published_claim(other_phase))
            };
            positions[node].is_lost[phase as usize]
                && positions[node].snapshot_head.is_prefix_of(positions[node].get_claim(phase))
                && (!is_forked
                    || (!self.has_defect(Defect::UnrecoveredClaim)
                        && iproduct!(positions, VotePhase::ALL).any(holds_claim)))
        };
        iproduct!(0..state.logs.len(), self.cooperative.unreliable_node, VotePhase::TENTATIVE)
            .filter(is_recoverable)
            .map(|(log, node, phase)| state.with_change(|state| state.logs[log][node].is_lost[phase as usize] = false))
    }

    /// Lists the states after a node has learned of a stop, a seal, a closure or a certified branch, or has lost its
    /// data.
    pub(super) fn list_fault_states(&self, state: &State) -> Vec<State> {
        let mut states = Vec::new();
        for node in 0..self.cooperative.honest_count {
            for log in (0..state.logs.len()).filter(|&log| self.cooperative.logs[log].may_stop) {
                states.push(state.with_change(|state| state.logs[log][node].is_stopped = true));
            }
            if state.seal.is_some() && state.logs[0][node].is_stopped {
                states.push(state.with_change(|state| state.logs[0][node].is_sealed = true));
            }
            for records in self.cooperative.records.iter().filter(|_| !self.cooperative.compromised_nodes.is_empty()) {
                states.push(state.with_change(|state| state.learn_closure(node, records.first_open_plan)));
            }
        }
        if let Some(node) = self.cooperative.unreliable_node {
            let emptied_state = state.with_change(|state| {
                for position in state.logs.iter_mut().map(|positions| &mut positions[node]) {
                    position.is_lost =
                        position.claims.map(|claim| !claim.is_prefix_of(position.get_claim(VotePhase::Accepted)));
                    position.snapshot_head = Head::EMPTY;
                }
                self.lose_certificates(state, node);
            });
            states.extend(self.start_from_snapshot(&emptied_state, node).filter(|_| self.holds_entries(node)));
            states.push(emptied_state);
        }
        states.extend(self.list_switched_states(state));
        states.retain(|other| other != state);
        states
    }
}
