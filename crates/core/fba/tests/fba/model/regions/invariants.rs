//! What must hold in every state of a [`RegionModel`].

use cowbridge_fba::{NodeIndex, VotePhase};
use itertools::{Itertools, iproduct};
use stateright::Property;

use super::office::OfficeView;
use super::{ABANDONED_LOG, RegionModel, State, get_plan_id};
use crate::model::Head;

pub const AGREEMENT: &str = "honest nodes finalize no conflicting entries";
pub const STRICT_AGREEMENT: &str = "the strict node finalizes nothing that conflicts with a final entry";
pub const REPLACEMENT: &str = "the office replaces nothing that a final entry spent";
pub const SINGLE_CREDIT: &str = "a final entry cites no transfer that conflicts with a final one";
pub const CONVERGENCE: &str = "quiescent followers have equal final logs";
pub const PROGRESS: &str = "a log that has neither forked nor stopped becomes final as far as its citations do";
pub const CERTIFIED_FINALITY: &str = "a certified head is final at an honest node";
pub const MONOTONICITY: &str = "a certified prefix never shrinks";
pub const ESCROW_LIMIT: &str = "a log and its successor sell at most the escrow, unless a final entry proves a fork";
pub const SINGLE_REISSUE: &str = "the office reissues at most what the terminal head has left";
pub const SINGLE_BOOKING: &str = "the office reissues no credit that a booked sale has spent";
pub const CONSENT: &str = "a pinned node certifies no entry under a later plan";
pub const CERTIFICATION: &str = "a quiescent follower has certified what is final everywhere";

/// Includes the certified head.
fn list_final_heads(state: &State, log: usize) -> impl Iterator<Item = Head> + Clone {
    let certified_head = state.certifications.get(log).map(|certification| certification.reported_head);
    state.logs[log]
        .iter()
        .map(|position| position.final_head)
        .chain(certified_head)
        .filter(|&head| head != Head::EMPTY)
        .dedup()
}

impl RegionModel {
    pub(super) fn list_followers(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.cooperative.honest_count)
            .filter(|&node| Some(node) != self.cooperative.pinned_node && self.holds_entries(node))
            .filter(|node| !self.cooperative.lost_nodes.contains(node))
    }

    fn is_quiescent(&self, state: &State) -> bool {
        self.list_successors(state, false).next().is_none()
    }

    /// Returns whether some party could conclude that `head` of `log` cannot become final, if all nodes stopped now.
    fn could_exclude(&self, state: &State, log: usize, head: Head) -> bool {
        self.successions[log].iter().flatten().any(|succession| {
            let view = OfficeView { model: self, state, log, succession, is_adversarial: true };
            view.is_first_plan_open()
                && self.cooperative.compromised_nodes.is_empty()
                && view.excludes_head(head, |_| true)
        })
    }

    fn has_converged(&self, state: &State, log: usize) -> bool {
        // A fingerprint does not reveal the prefixes of entries that no honest node holds. A node that has lost such an
        // echo counts as destroyed, and so exceeds the tolerance.
        let has_unrecoverable_echo =
            iproduct!(&state.logs[log], list_final_heads(state, log)).any(|(position, head)| {
                let echo = position.get_claim(VotePhase::Echoed);
                position.is_lost[VotePhase::Echoed as usize] && echo != head && head.is_prefix_of(echo)
            });
        // The office has reissued the credit beyond the seal of an abandoned log.
        let seal = state.abandonment.sealed_head.filter(|_| log == ABANDONED_LOG);
        let is_ratifiable = |head: Head| seal.is_none_or(|sealed| head.is_prefix_of(sealed));
        let final_heads = self.list_followers().map(|node| state.logs[log][node].final_head);
        let prefixes =
            final_heads.clone().flat_map(|head| (1..=head.get_length()).map(move |length| head.get_prefix(length)));
        has_unrecoverable_echo || { prefixes }
            .all(|prefix| final_heads.clone().all(|it| prefix.is_prefix_of(it)) || !is_ratifiable(prefix))
    }

    fn has_certified_final_prefix(&self, state: &State, log: usize) -> bool {
        let final_lengths = self.list_followers().map(|node| state.logs[log][node].final_head.get_length());
        Some(state.certifications[log].head.get_length()) >= final_lengths.min()
            || self.cooperative.certifying_node == self.cooperative.pinned_node
    }

    fn has_progressed(&self, state: &State, log: usize) -> bool {
        let spec = &self.cooperative.logs[log];
        let is_honest = |node: NodeIndex| {
            node.to_index() < self.cooperative.honest_count && !self.cooperative.lost_nodes.contains(&node.to_index())
        };
        let mut plans =
            (0..).zip(&spec.plans).filter(|&(index, _)| get_plan_id(index) >= self.get_first_plan(state, log));
        spec.is_forked()
            || state.logs[log].iter().any(|position| position.is_stopped)
            || !plans.all(|(_, plan)| plan.set.is_satisfied_by(&is_honest))
            || iproduct!(&spec.heads, self.list_followers()).all(|(&head, node)| {
                head.is_prefix_of(state.logs[log][node].final_head) || !self.has_citations(state, log, node, head)
            })
    }
}

pub(super) fn list_invariants() -> [Property<RegionModel>; 13] {
    [
        Property::always(AGREEMENT, |_, state: &State| {
            (0..state.logs.len()).all(|log| {
                list_final_heads(state, log).tuple_combinations().all(|(left, right)| !left.conflicts_with(right))
            })
        }),
        Property::always(STRICT_AGREEMENT, |model: &RegionModel, state: &State| {
            iproduct!(0..state.logs.len(), model.cooperative.strict_node).all(|(log, node)| {
                !list_final_heads(state, log).any(|head| head.conflicts_with(state.logs[log][node].final_head))
            })
        }),
        Property::always(REPLACEMENT, |model: &RegionModel, state: &State| {
            iproduct!(state.replacement, list_final_heads(state, 0))
                .all(|((replaced, _), head)| !replaced.is_prefix_of(head))
                && (0..state.logs.len())
                    .all(|log| list_final_heads(state, log).all(|head| !model.could_exclude(state, log, head)))
        }),
        Property::always(SINGLE_CREDIT, |model: &RegionModel, state: &State| {
            model.cooperative.logs.iter().enumerate().all(|(log, spec)| {
                iproduct!(&spec.citations, list_final_heads(state, log)).all(|(&(citing, source_log, cited), head)| {
                    !citing.is_prefix_of(head)
                        || !list_final_heads(state, source_log).any(|other| cited.conflicts_with(other))
                })
            })
        }),
        Property::always(ESCROW_LIMIT, |model: &RegionModel, state: &State| {
            !model.exceeds_credit(state) || model.has_final_fork_proof(state)
        }),
        Property::always(SINGLE_REISSUE, |model: &RegionModel, state: &State| model.has_reissued_once(state)),
        Property::always(SINGLE_BOOKING, |model: &RegionModel, state: &State| !model.can_book_reissued_credit(state)),
        Property::always(CONVERGENCE, |model: &RegionModel, state: &State| {
            (0..state.logs.len()).all(|log| model.has_converged(state, log)) || !model.is_quiescent(state)
        }),
        Property::always(PROGRESS, |model: &RegionModel, state: &State| {
            (0..state.logs.len()).all(|log| model.has_progressed(state, log)) || !model.is_quiescent(state)
        }),
        Property::always(CERTIFIED_FINALITY, |_, state: &State| {
            state.certifications.iter().zip(&state.logs).all(|(certification, positions)| {
                positions.iter().any(|position| certification.head.is_prefix_of(position.final_head))
            })
        }),
        Property::always(MONOTONICITY, |_, state: &State| {
            state.certifications.iter().all(|certification| certification.head == certification.reported_head)
        }),
        Property::always(CONSENT, |model: &RegionModel, state: &State| {
            model.cooperative.certifying_node != model.cooperative.pinned_node
                || state.certifications.iter().zip(&model.cooperative.logs).all(|(certification, spec)| {
                    let head = certification.head;
                    spec.list_switches(head).iter().all(|switch| switch.length == head.get_length())
                })
        }),
        Property::always(CERTIFICATION, |model: &RegionModel, state: &State| {
            (0..state.certifications.len()).all(|log| model.has_certified_final_prefix(state, log))
                || !model.is_quiescent(state)
        }),
    ]
}
