//! What the nodes' guards and the office's records hold.

use std::collections::BTreeSet;

use cowbridge_fba::{CertifiedPrefix, PlanId, VotePhase};

use super::Cooperative;
use super::abandonment::AbandonmentState;
use crate::model::Head;
use crate::model::head::HeadSet;

/// One honest node's position on one log.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Position {
    /// Indexed by phase. A vote or a ratification within the accepted head is empty.
    pub claims: [Head; VotePhase::COUNT],
    /// Indexed by phase. Stale statements still carry these.
    pub released_claims: [Head; VotePhase::COUNT],
    pub final_head: Head,
    pub is_stopped: bool,
    pub is_sealed: bool,
    /// Indexed by phase: the guard has only the claim's fingerprint.
    pub is_lost: [bool; VotePhase::COUNT],
    /// The node has the hashes only of the heads that extend this one.
    pub snapshot_head: Head,
}

/// What the certifying node has certified of one log.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct Certification {
    pub head: Head,
    pub prefix: CertifiedPrefix,
    /// The longest head that it has ever certified. No rule reads this.
    pub reported_head: Head,
}

impl Certification {
    pub const NONE: Self = Self {
        head: Head::EMPTY,
        prefix: CertifiedPrefix { length: 0, next_plan: PlanId::Founding },
        reported_head: Head::EMPTY,
    };

    pub fn certify_head(&mut self, head: Head, prefix: CertifiedPrefix) {
        (self.head, self.prefix) = (head, prefix);
        self.reported_head = std::cmp::max_by_key(head, self.reported_head, |head| head.get_length());
    }
}

impl Position {
    pub fn get_claim(&self, phase: VotePhase) -> Head {
        self.claims[phase as usize]
    }

    pub fn can_claim(&self, phase: VotePhase) -> bool {
        !self.is_lost[phase as usize] && !self.is_lost[VotePhase::Accepted as usize]
    }

    /// Returns what a receiver of the node's next statement counts on `phase`.
    pub fn get_published_claim(&self, phase: VotePhase) -> Head {
        let (claim, accepted) = (self.get_claim(phase), self.get_claim(VotePhase::Accepted));
        let is_omitted = phase == VotePhase::Echoed && self.is_stopped && claim.is_prefix_of(accepted);
        if is_omitted || !self.can_claim(phase) { Head::EMPTY } else { claim }
    }

    pub fn accept(&mut self, head: Head, releases_votes: bool) {
        self.claims[VotePhase::Accepted as usize] = head;
        for phase in VotePhase::TENTATIVE {
            let (index, claim) = (phase as usize, self.get_claim(phase));
            if claim.conflicts_with(head) && (releases_votes || phase != VotePhase::Voted) {
                (self.claims[index], self.released_claims[index]) = (Head::EMPTY, claim);
                (self.is_stopped, self.is_lost[index]) = (true, false);
            } else if claim.is_prefix_of(head) {
                self.is_lost[index] = false;
                self.claims[index] = match phase {
                    VotePhase::Echoed if self.is_stopped => claim,
                    VotePhase::Echoed => head,
                    _ => Head::EMPTY,
                };
            }
        }
    }
}

#[derive(Clone, Debug, Eq, Hash, PartialEq)]
pub struct State {
    /// Indexed by log, then by honest node.
    pub logs: Vec<Vec<Position>>,
    /// Indexed by honest node: the plan before which its guard has all as closed.
    pub first_open_plans: Vec<usize>,
    /// The same for the office, which is never behind a node.
    pub office_first_open_plan: usize,
    /// A head of log 0 that spends credit which the office has replaced, and the office's first open plan at that time.
    pub replacement: Option<(Head, usize)>,
    /// The heads of log 0 that the office's seal allows.
    pub seal: Option<HeadSet>,
    /// The plans under which any copy of the office has started log 0.
    pub start_plans: BTreeSet<usize>,
    /// Indexed by log. Empty without a certifying node.
    pub certifications: Vec<Certification>,
    pub abandonment: AbandonmentState,
}

impl State {
    pub fn new(cooperative: &Cooperative) -> Self {
        let Cooperative { honest_count, ref logs, ref records, initial_head, .. } = *cooperative;
        let empty = Position {
            claims: [Head::EMPTY; _],
            released_claims: [Head::EMPTY; _],
            final_head: Head::EMPTY,
            is_stopped: false,
            is_sealed: false,
            is_lost: [false; _],
            snapshot_head: Head::EMPTY,
        };
        let mut logs = vec![vec![empty; honest_count]; logs.len()];
        if let Some(head) = initial_head {
            let mut position = Position { final_head: head, ..empty };
            position.accept(head, true);
            logs[0][..honest_count - 1].fill(position);
        }
        let first_open_plan = records[0].first_open_plan;
        Self {
            certifications: cooperative.certifying_node.map_or(Vec::new(), |_| vec![Certification::NONE; logs.len()]),
            logs,
            first_open_plans: vec![first_open_plan; honest_count],
            office_first_open_plan: first_open_plan,
            replacement: None,
            seal: None,
            start_plans: BTreeSet::new(),
            abandonment: AbandonmentState::INITIAL,
        }
    }

    /// Returns whether `length` entries of `log` are final at every honest node.
    pub fn is_final_everywhere(&self, log: usize, length: u32) -> bool {
        self.logs[log].iter().all(|position| position.final_head.get_length() == length)
    }

    pub fn is_final_at(&self, log: usize, node: usize, length: u32) -> bool {
        self.logs[log][node].final_head.get_length() == length
    }

    pub fn with_change(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut state = self.clone();
        change(&mut state);
        state
    }

    pub fn learn_closure(&mut self, node: usize, first_open_plan: usize) {
        self.first_open_plans[node] = first_open_plan.max(self.first_open_plans[node]);
        self.office_first_open_plan = first_open_plan.max(self.office_first_open_plan);
    }
}
