//! The abandonment of log 1, which log 0 succeeds: the origin's steps, and the office's reissue of the credit.
//!
//! The start of log 0 is the treasurer's decision. In the abandoned log, `a` is a sale and `b` is the terminal entry.
//! The successor's first entry cites a head of the abandoned log, and each later entry is a sale. A sale spends one
//! unit.

use cowbridge_fba::VotePhase;
use itertools::iproduct;

use super::office::OfficeView;
use super::state::Position;
use super::steps::Step;
use super::{Defect, RegionModel, State, get_plan_id};
use crate::model::Head;
use crate::model::head::HeadSet;

pub const SUCCESSOR_LOG: usize = 0;
pub const ABANDONED_LOG: usize = 1;

const SALE: u8 = 0;
const TERMINAL_ENTRY: u8 = 1;

#[derive(Clone, Copy)]
pub struct AbandonmentSpec {
    /// The escrow in the abandoned log before its first entry.
    pub credit: u32,
    /// Such an origin has signed all heads of both logs. Its first entries `a` and `b` cite the heads `b` and `ab`.
    pub is_origin_forking: bool,
    /// Whether the office may waive the terminal head before it must. A random run would then rarely reach a reissue.
    pub has_early_waiver: bool,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct AbandonmentState {
    /// Indexed by log: all that an honest origin has signed.
    signed_heads: [HeadSet; 2],
    /// Indexed by log: the head that an honest origin's guard holds.
    guarded_heads: [Head; 2],
    /// Whether the origin has lost its disk, and has yet to get its entries back.
    lacks_entries: bool,
    has_moved: bool,
    /// What an honest origin's first entry cites.
    pub cited_head: Head,
    /// Indexed by copy of the office.
    pub reissued_credits: [Option<u32>; 2],
    /// The head by which the credit was first reissued. The seal precedes the grants.
    pub sealed_head: Option<Head>,
    /// Whether the office has waived the terminal head. It does so only before a seal.
    is_waived: bool,
    /// The prefix of the abandoned log that the office has finalized, up to its last sale.
    booked_head: Head,
}

impl AbandonmentState {
    pub const INITIAL: Self = Self {
        signed_heads: [HeadSet::ONLY_EMPTY; 2],
        guarded_heads: [Head::EMPTY; 2],
        lacks_entries: false,
        has_moved: false,
        cited_head: Head::EMPTY,
        reissued_credits: [None; 2],
        sealed_head: None,
        is_waived: false,
        booked_head: Head::EMPTY,
    };

    fn append_entry(mut self, log: usize, entry: u8) -> Self {
        self.guarded_heads[log] = self.guarded_heads[log].append_entry(entry);
        self.signed_heads[log].insert_prefixes(self.guarded_heads[log]);
        self
    }

    /// Without its entries, the origin cannot sign a terminal entry.
    fn move_to_successor(self) -> Self {
        let ended = if self.lacks_entries { self } else { self.append_entry(ABANDONED_LOG, TERMINAL_ENTRY) };
        let cited_head = if self.lacks_entries { Head::EMPTY } else { ended.guarded_heads[ABANDONED_LOG] };
        Self { cited_head, has_moved: true, lacks_entries: false, ..ended }.append_entry(SUCCESSOR_LOG, 0)
    }
}

fn is_terminal(head: Head) -> bool {
    head != Head::EMPTY && head == head.get_prefix(head.get_length() - 1).append_entry(TERMINAL_ENTRY)
}

fn count_sales(log: usize, head: Head) -> u32 {
    head.get_length().saturating_sub(u32::from(log == SUCCESSOR_LOG || is_terminal(head)))
}

/// Lists the claims whose entries the node holds.
fn list_attached_claims(position: &Position) -> impl Iterator<Item = Head> {
    VotePhase::ALL.into_iter().filter(|&phase| position.can_claim(phase)).map(|phase| position.get_claim(phase))
}

impl RegionModel {
    pub(super) fn is_successor_log(&self, log: usize) -> bool {
        self.cooperative.abandonment.is_some() && log == SUCCESSOR_LOG
    }

    /// Models `Round::must_withhold_first_echo`. The cited head can arrive at any time. Together with a conflicting
    /// entry that the node has backed and still holds, it convicts the origin, which stops the successor.
    pub(super) fn may_echo_successor(&self, state: &State, step: Step) -> bool {
        let Step { log, node, records_index, first_plan, head, .. } = step;
        if !self.is_successor_log(log) || state.logs[log][node].get_claim(VotePhase::Echoed) != Head::EMPTY {
            return true;
        }
        let is_fork_proof = |cited: Head| {
            list_attached_claims(&state.logs[ABANDONED_LOG][node]).any(|claim| claim.conflicts_with(cited))
        };
        let is_convicted = self.find_cited_head(state, head).is_some_and(is_fork_proof);
        let has_closure = get_plan_id(self.cooperative.records[records_index].first_open_plan) >= first_plan;
        (!is_convicted || self.has_defect(Defect::EchoWithoutCitedHead))
            && (has_closure || self.has_defect(Defect::EchoBeforeClosure) || self.has_defect(Defect::UnclosedPlan))
    }

    /// Models `Round::find_ratification_limit` before the seal. A node need not hold the successor's first entry unless
    /// it has an attached claim on it.
    pub(super) fn is_within_cited_head(&self, state: &State, log: usize, node: usize, head: Head) -> bool {
        log != ABANDONED_LOG
            || state.abandonment.is_waived
            || self.has_defect(Defect::RatificationBeyondCitedHead)
            || list_attached_claims(&state.logs[SUCCESSOR_LOG][node])
                .filter_map(|claim| self.find_cited_head(state, claim))
                .all(|cited| head.is_prefix_of(cited))
    }

    /// Models `find_accept_limit`. Beyond it, a node accepts only what is final without its accept.
    pub(super) fn is_within_accept_limit(&self, state: &State, step: Step) -> bool {
        let Step { log, node, records_index, head, .. } = step;
        self.cooperative.records[records_index].first_open_plan == 0
            || self.has_defect(Defect::AcceptBeyondCitedHead)
            || head.is_prefix_of(state.logs[log][node].get_claim(VotePhase::Ratified))
            || self.is_within_cited_head(state, log, node, head)
    }

    /// Returns whether the origin has signed `head`, and the credit for its sales has been issued.
    pub(super) fn is_signed_and_funded(&self, state: &State, log: usize, head: Head) -> bool {
        self.cooperative.abandonment.is_none_or(|spec| {
            (spec.is_origin_forking || state.abandonment.signed_heads[log].iter().any(|signed| signed == head))
                && (log == ABANDONED_LOG || count_sales(log, head) <= self.sum_reissued_credit(state))
        })
    }

    /// A replacement grant states the total that it replaces, so a charger takes in only the largest.
    fn sum_reissued_credit(&self, state: &State) -> u32 {
        let credits = state.abandonment.reissued_credits.into_iter().flatten();
        if self.has_defect(Defect::AdditiveReissue) { credits.sum() } else { credits.fold(0, u32::max) }
    }

    /// Returns the head of the abandoned log that `head` of the successor cites.
    fn find_cited_head(&self, state: &State, head: Head) -> Option<Head> {
        let spec = self.cooperative.abandonment.filter(|_| head != Head::EMPTY)?;
        let forked_head = || Head::parse_list("b ab")[usize::from(head.get_prefix(1) != Head::EMPTY.append_entry(0))];
        Some(if spec.is_origin_forking { forked_head() } else { state.abandonment.cited_head })
    }

    fn list_final_cited_heads(&self, state: &State) -> impl Iterator<Item = Head> {
        state.logs[SUCCESSOR_LOG].iter().filter_map(|position| self.find_cited_head(state, position.final_head))
    }

    fn list_origin_states(&self, state: &State, credit: u32, is_adversarial: bool) -> Vec<AbandonmentState> {
        let (origin, mut states) = (state.abandonment, Vec::new());
        let (log, credit) =
            if origin.has_moved { (SUCCESSOR_LOG, self.sum_reissued_credit(state)) } else { (ABANDONED_LOG, credit) };
        if !origin.has_moved && !state.start_plans.is_empty() {
            states.push(origin.move_to_successor());
        }
        if !origin.lacks_entries && count_sales(log, origin.guarded_heads[log]) < credit {
            states.push(origin.append_entry(log, SALE));
        }
        if is_adversarial {
            states.push(AbandonmentState { lacks_entries: !origin.lacks_entries, ..origin });
        }
        if origin.has_moved && self.has_defect(Defect::UnguardedMove) {
            let mut guarded_heads = origin.guarded_heads;
            guarded_heads[ABANDONED_LOG] = origin.cited_head.get_prefix(count_sales(ABANDONED_LOG, origin.cited_head));
            let is_first_sale = guarded_heads[ABANDONED_LOG] == Head::EMPTY;
            let sold = AbandonmentState { guarded_heads, ..origin };
            states.extend(is_first_sale.then(|| AbandonmentState {
                guarded_heads: origin.guarded_heads,
                ..sold.append_entry(ABANDONED_LOG, SALE)
            }));
        }
        states
    }

    /// Returns the head with the most sales that the old validators can decide, once a quorum of them has stopped the
    /// log.
    fn find_last_claimed_head(&self, state: &State) -> Option<Head> {
        let succession = self.successions[ABANDONED_LOG][self.cooperative.honest_count].last()?;
        let view = OfficeView { model: self, state, log: ABANDONED_LOG, succession, is_adversarial: true };
        let is_excluded = |head| view.excludes_head(head, |position| position.is_stopped);
        let heads = self.cooperative.logs[ABANDONED_LOG].heads.iter().copied().filter(|&head| !is_excluded(head));
        let head = heads.chain([Head::EMPTY]).max_by_key(|&head| count_sales(ABANDONED_LOG, head));
        head.filter(|_| is_excluded(Head::UNSIGNED))
    }

    /// Lists the heads of the abandoned log after which the office takes it to have ended.
    fn list_terminal_heads(&self, state: &State) -> Vec<Head> {
        let signed_heads = self.cooperative.logs[SUCCESSOR_LOG].heads.iter().copied();
        let signed_heads = signed_heads.filter(|&head| self.is_signed_and_funded(state, SUCCESSOR_LOG, head));
        match self.cooperative.defect {
            _ if state.start_plans.is_empty() => Vec::new(),
            _ if state.abandonment.is_waived && !self.has_defect(Defect::ReissueAfterWaiver) => Vec::new(),
            Some(Defect::ReissueAtDecision) => state.logs[ABANDONED_LOG].iter().map(|it| it.final_head).collect(),
            Some(Defect::ReissueBeforeFinality) => {
                signed_heads.filter_map(|head| self.find_cited_head(state, head)).collect()
            }
            Some(Defect::ReissueWithoutTerminalEntry) => self.list_final_cited_heads(state).collect(),
            Some(Defect::ReissueByLastClaims) => {
                self.list_final_cited_heads(state).filter_map(|_| self.find_last_claimed_head(state)).collect()
            }
            _ => self.list_final_cited_heads(state).filter(|&head| is_terminal(head)).collect(),
        }
    }

    /// Lists the states after the office has finalized a sale of the abandoned log. Models `find_booking_limit`.
    fn list_booking_states(&self, state: &State) -> impl Iterator<Item = AbandonmentState> {
        let office = state.abandonment;
        let is_bookable = move |&head: &Head| {
            let is_within_seal = office.sealed_head.is_none_or(|sealed| head.is_prefix_of(sealed));
            !is_terminal(head)
                && head != office.booked_head
                && office.booked_head.is_prefix_of(head)
                && (is_within_seal || self.has_defect(Defect::BookingBeyondSeal))
                && self.can_finalize_at_office(state, ABANDONED_LOG, head)
        };
        let heads = self.cooperative.logs[ABANDONED_LOG].heads.iter().copied();
        heads.filter(is_bookable).map(move |booked_head| AbandonmentState { booked_head, ..office })
    }

    /// Lists the states after a step of an honest origin, a booking, a waiver, or a reissue by a copy of the office.
    pub(super) fn list_abandonment_states(&self, state: &State, is_adversarial: bool) -> Vec<State> {
        let Some(AbandonmentSpec { credit, is_origin_forking, has_early_waiver }) = self.cooperative.abandonment else {
            return Vec::new();
        };
        let mut states =
            if is_origin_forking { Vec::new() } else { self.list_origin_states(state, credit, is_adversarial) };
        let copies = (0..2).filter(|&copy| state.abandonment.reissued_credits[copy].is_none());
        if is_adversarial {
            states.extend(self.list_booking_states(state));
        }
        // The office must waive once a final entry lies beyond the cited head.
        let is_blocked =
            |head| self.list_followers().any(|node| !self.is_within_cited_head(state, ABANDONED_LOG, node, head));
        if !state.start_plans.is_empty()
            && state.abandonment.sealed_head.is_none()
            && !state.abandonment.is_waived
            && !self.has_defect(Defect::UnwaivedTerminalHead)
            && (is_adversarial && has_early_waiver
                || state.logs[ABANDONED_LOG].iter().any(|position| is_blocked(position.final_head)))
        {
            states.push(AbandonmentState { is_waived: true, ..state.abandonment });
        }
        let mut heads = self.list_terminal_heads(state);
        // The office takes only a head on the branch that it follows.
        heads.retain(|head| {
            !head.conflicts_with(state.abandonment.booked_head) || self.has_defect(Defect::ReissueAfterOtherBranch)
        });
        for (copy, head) in iproduct!(copies, heads) {
            let mut reissued = state.abandonment;
            reissued.sealed_head.get_or_insert(head);
            reissued.reissued_credits[copy] = Some(credit - count_sales(ABANDONED_LOG, head));
            states.push(reissued);
        }
        states.into_iter().map(|abandonment| State { abandonment, ..state.clone() }).collect()
    }

    /// Returns whether the sales of both logs together exceed the escrow: all that an honest origin has signed, or the
    /// final ones of a forking origin.
    pub fn exceeds_credit(&self, state: &State) -> bool {
        self.cooperative.abandonment.is_some_and(|spec| {
            let count_log_sales = |log: usize| {
                let final_heads = state.logs[log].iter().map(|position| position.final_head);
                let heads = final_heads.chain(state.abandonment.signed_heads[log].iter());
                heads.map(|head| count_sales(log, head)).fold(0, u32::max)
            };
            count_log_sales(ABANDONED_LOG) + count_log_sales(SUCCESSOR_LOG) > spec.credit
        })
    }

    /// Returns whether a final entry of the abandoned log conflicts with the cited head of a forking origin. The two
    /// convict it.
    pub(super) fn has_final_fork_proof(&self, state: &State) -> bool {
        self.cooperative.abandonment.is_some_and(|spec| spec.is_origin_forking)
            && iproduct!(self.list_final_cited_heads(state), &state.logs[ABANDONED_LOG])
                .any(|(cited, position)| cited.conflicts_with(position.final_head))
    }

    /// Returns whether the office has booked a sale whose credit it has reissued. It books its final prefix of the
    /// abandoned log, and the entries up to a terminal head that a final entry cites. Any claim may reach a copy without
    /// the seal.
    pub(super) fn can_book_reissued_credit(&self, state: &State) -> bool {
        self.cooperative.abandonment.is_some_and(|spec| {
            let is_reissued = |head| self.sum_reissued_credit(state) + count_sales(ABANDONED_LOG, head) > spec.credit;
            let mut heads = self.cooperative.logs[ABANDONED_LOG].heads.iter().copied();
            is_reissued(state.abandonment.booked_head)
                || self.list_final_cited_heads(state).any(|head| is_terminal(head) && is_reissued(head))
                || (self.cooperative.has_copy_without_seal
                    && heads.any(|head| is_reissued(head) && self.can_finalize_at_office(state, ABANDONED_LOG, head)))
        })
    }

    pub(super) fn has_reissued_once(&self, state: &State) -> bool {
        self.cooperative.abandonment.is_none_or(|spec| {
            self.list_final_cited_heads(state)
                .all(|head| self.sum_reissued_credit(state) + count_sales(ABANDONED_LOG, head) <= spec.credit)
        })
    }
}
