//! What can still become final on a convicted or retired log, by the last claims of its validators.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_fba::{PlanId, Succession};
use cowbridge_node::LastClaims;
use cowbridge_protocol::{ChargerId, Claim, DriverId, MAX_AMOUNT_WH};

use crate::books::{Outflow, Position};
use crate::{CreditPositions, Office};

/// What the entries under one claim do beyond the final prefix.
#[derive(Default)]
struct BranchEffects {
    /// For the drivers that they concern.
    outflows: HashMap<DriverId, Outflow>,
    cited_plans: BTreeSet<PlanId>,
    /// The prefix after each entry, up to the first one that spends credit which the office has replaced.
    prefixes: Vec<Claim>,
}

pub(crate) struct StoppedLog<'a> {
    succession: &'a Succession,
    final_claim: Claim,
    /// The plan that decides the entry after `final_claim`.
    plan: PlanId,
    /// If `plan` is closed, the heads of the log's seal. They are empty until the office has signed it.
    sealed_heads: Option<&'a [Claim]>,
    last_claims: HashMap<ChargerId, LastClaims>,
    /// `None` while the branch cannot be checked.
    branches: BTreeMap<Claim, Option<BranchEffects>>,
}

impl<'a> StoppedLog<'a> {
    /// The books of `office` must have caught up. Returns `None` if the log is not enrolled, or is damaged.
    pub fn load(office: &'a Office, log: ChargerId) -> Option<Self> {
        let (replica, succession) = (office.node.get_replica(), office.node.find_succession(log)?);
        let length = office.books.states[log].get_length();
        let sealed_heads = Self::is_under_closed_plan(office, log)
            .then(|| replica.get_directory().get_plans().find_seal(log).unwrap_or_default());
        let last_claims = HashMap::from_iter(office.node.list_last_claims(log));
        let mut branches = BTreeMap::new();
        for claim in
            last_claims.values().flat_map(LastClaims::list_bounds).chain(sealed_heads.into_iter().flatten().copied())
        {
            branches.entry(claim).or_insert_with(|| replay_branch(office, log, claim));
        }
        Some(Self {
            succession,
            final_claim: Claim { length, hash: replica.get_hash(log, length)? },
            plan: replica.get_terms(log).find_term(length).0,
            sealed_heads,
            last_claims,
            branches,
        })
    }

    /// Returns whether the office holds the heads of a seal of `log`. A closure lists sealed logs without them.
    pub fn is_sealed(office: &Office, log: ChargerId) -> bool {
        office.node.get_replica().get_directory().get_plans().find_seal(log).is_some_and(|heads| !heads.is_empty())
    }

    pub fn is_under_closed_plan(office: &Office, log: ChargerId) -> bool {
        let plan = office.node.get_replica().get_final_plan(log);
        office
            .node
            .find_succession(log)
            .and_then(|succession| succession.find_plan(plan))
            .is_some_and(|plan| !plan.is_open)
    }

    /// Returns the escrow that no prefix which can become final spends, or `None` until that is known.
    ///
    /// Any one quorum gives a bound, so this takes the one that leaves the driver most. A Byzantine validator that backs
    /// an invented or unobtainable branch then withholds nothing.
    pub fn find_lowest_escrow_wh(&self, driver: DriverId, position: &Position) -> Option<u32> {
        // A value is one more than the escrow, and 0 stands for an unknown one.
        let evaluate_claims = |claims: &mut dyn Iterator<Item = Claim>| {
            let mut peak_wh = position.outflow.peak_wh;
            for claim in claims {
                let Some(branch) = &self.branches[&claim] else { return 0 };
                peak_wh = peak_wh.max(branch.outflows.get(&driver).map_or(0, |outflow| outflow.peak_wh));
            }
            (position.funded_wh - peak_wh).clamp(0, MAX_AMOUNT_WH.into()) as u32 + 1
        };
        let get_value = |member| {
            let claims = self.last_claims.get(&member).filter(|claims| claims.is_sealed || self.sealed_heads.is_none());
            claims.map_or(0, |claims| evaluate_claims(&mut claims.list_bounds()))
        };
        let value = match self.sealed_heads {
            None => self.find_stopped_value(get_value),
            Some([]) => 0,
            Some(heads) => {
                self.succession.find_sealed_value(self.plan, get_value).min(evaluate_claims(&mut heads.iter().copied()))
            }
        };
        value.checked_sub(1)
    }

    /// Returns heads that cover all that the validators can have decided, or `None` until enough of them have stopped.
    pub fn list_decidable_heads(&self) -> Option<Vec<Claim>> {
        self.count_decidable_entries(&[])?;
        let find_head =
            |branch: &BranchEffects| branch.prefixes[..self.count_decidable_entries(&branch.prefixes)?].last().copied();
        let heads = self.branches.values().flatten().filter_map(find_head).chain([self.final_claim]);
        Some(Vec::from_iter(BTreeSet::from_iter(heads)))
    }

    /// Returns the fewest of `prefixes` beyond which some quorum of stopped validators has backed none.
    fn count_decidable_entries(&self, prefixes: &[Claim]) -> Option<usize> {
        let count_backed_entries = |member| {
            self.last_claims.get(&member)?.list_bounds().try_fold(0, |count, claim| {
                let pairs = self.branches[&claim].as_ref()?.prefixes.iter().zip(prefixes);
                Some(pairs.take_while(|(left, right)| left == right).count().max(count))
            })
        };
        // Complementing turns the smallest count into the greatest value, and keeps 0 for an unknown one.
        let value = self.find_stopped_value(|member| count_backed_entries(member).map_or(0, |count| !(count as u32)));
        (value > 0).then_some(!value as usize)
    }

    fn find_stopped_value(&self, get_value: impl Fn(ChargerId) -> u32) -> u32 {
        let get_cited_plans = |member| {
            let claims = self.last_claims.get(&member).into_iter().flat_map(LastClaims::list_bounds);
            claims.flat_map(|claim| &self.branches[&claim]).flat_map(|branch| branch.cited_plans.clone()).collect()
        };
        self.succession.find_stopped_value(self.plan, get_value, get_cited_plans)
    }
}

fn replay_branch(office: &Office, log: ChargerId, claim: Claim) -> Option<BranchEffects> {
    let (mut effects, mut spends_replaced_credit) = (BranchEffects::default(), false);
    let is_complete = office.node.replay_claim(&office.books.states[log], claim, |entry| {
        effects.cited_plans.extend(entry.state.list_plan_switches().last().map(|switch| switch.plan));
        for posting in entry.postings {
            let Some(member) = office.registry.members.get(&posting.driver) else { continue };
            let position = CreditPositions::new(office).get_position(posting.driver, log);
            let outflow = effects.outflows.entry(posting.driver).or_insert(position.outflow);
            outflow.apply(&posting.kind);
            spends_replaced_credit |= member.replaced_wh.contains_key(&log) && outflow.peak_wh > position.funded_wh;
        }
        effects
            .prefixes
            .extend((!spends_replaced_credit).then_some(Claim { length: entry.sequence + 1, hash: *entry.hash }));
    });
    is_complete.then_some(effects)
}
