//! A read-only view of what the validators of one valley have claimed.

use cowbridge_fba::{PlanId, Succession};
use cowbridge_protocol::{ChargerId, Valley, VotePhase};

use super::{Committee, PlanStatus};
use crate::Replica;
use crate::evidence::EvidenceStore;
use crate::replica::{LANE_COUNT, Lanes, combine_lanes};

/// The phases in the order in which a validator reaches them.
const PHASES: [VotePhase; VotePhase::COUNT] =
    [VotePhase::Echoed, VotePhase::Voted, VotePhase::Ratified, VotePhase::Accepted];

#[derive(Clone, Copy)]
pub struct ValleyVotes<'a> {
    pub(crate) committee: &'a Committee,
    pub(crate) replica: &'a Replica,
    pub(crate) evidence: &'a EvidenceStore,
}

impl<'a> ValleyVotes<'a> {
    pub fn get_valley(self) -> &'a Valley {
        self.replica.get_directory().get_valleys().get_valley(self.committee.get_valley())
    }

    pub fn get_succession(self) -> &'a Succession {
        self.committee.get_succession()
    }

    pub fn get_plan_status(self) -> PlanStatus {
        PlanStatus::new(self.committee, self.replica, self.evidence)
    }

    pub fn list_members(self) -> impl Iterator<Item = ChargerId> {
        self.committee.list_members().map(|(id, _)| id)
    }

    /// Returns, per log of the valley, the greatest length that `validator` claims in any phase. Zeros may follow.
    pub fn list_claimed_lengths(self, validator: ChargerId) -> impl Iterator<Item = u32> {
        let batches = 0..self.replica.count_batches(self.committee.get_valley());
        batches.flat_map(move |batch| self.get_greatest_claims(validator, &VotePhase::ALL, batch))
    }

    /// Returns, per log of the valley, the length that the newest plan's validators can back, or `None` for a stopped
    /// log.
    ///
    /// An entry counts only if this node has checked it or a blocking set backs it. So an origin cannot make validators
    /// lag by withholding authorizations. Nobody can back a log that waits for its first plan.
    pub fn list_backable_lengths(self) -> Vec<Option<u32>> {
        let (replica, valley, succession) = (self.replica, self.committee.get_valley(), self.get_succession());
        let get_backable_length = |(&log, backed_length): (&ChargerId, u32)| {
            self.evidence.is_active(log, replica).then(|| match replica.get_log(log) {
                _ if replica.get_final_plan(log) == PlanId::PENDING => 0,
                // A certificate has overtaken the statements, which says nothing about any one validator.
                held if held.get_certified() > backed_length => backed_length,
                held if replica.get_final_plan(log) < succession.get_newest().plan => held.get_finalized(),
                held => held.get_checked().max(backed_length.min(held.get_held())),
            })
        };
        let lengths = self.get_valley().logs.chunks(LANE_COUNT).enumerate().flat_map(|(batch, logs)| {
            let get_claims = |validator| self.get_greatest_claims(validator, &VotePhase::ALL, batch);
            logs.iter().zip(succession.find_blocking_lengths(&replica.collect_terms(valley, batch), get_claims))
        });
        lengths.map(get_backable_length).collect()
    }

    /// Returns the validators for which the first entry of `log` that is not final waits.
    pub fn list_awaited_validators(self, log: ChargerId) -> Vec<ChargerId> {
        let Self { committee, replica, .. } = self;
        let (succession, final_plan) = (committee.get_succession(), replica.get_final_plan(log));
        if final_plan == PlanId::PENDING {
            return Vec::new();
        }
        let index = committee.get_log_index(log, replica.get_directory().get_valleys());
        let has_reached = |validator, phase| {
            let phases = &PHASES[PHASES.iter().position(|&other| other == phase).unwrap_or_default()..];
            self.get_greatest_claims(validator, phases, index / LANE_COUNT)[index % LANE_COUNT]
                > replica.get_final_length(log)
        };
        // A closed plan votes, and each later plan that has closed it ratifies. The first open plan then accepts.
        let (closed_plans, open_plans) = succession.split_plans();
        let open_plan = open_plans.iter().find(|plan| plan.plan >= final_plan).unwrap_or(succession.get_newest());
        let voting_plan = succession.find_plan(final_plan).unwrap_or(open_plan);
        let ratifiers =
            closed_plans.iter().filter(|plan| plan.is_ratifier && plan.plan > final_plan).chain([open_plan]);
        let mut steps = [(voting_plan, VotePhase::Echoed), (voting_plan, voting_plan.federation.get_vote_phase())]
            .into_iter()
            .chain(ratifiers.filter(|_| !voting_plan.is_open).map(|plan| (plan, VotePhase::Ratified)));
        let (plan, phase) = steps
            .find(|&(plan, phase)| !plan.federation.get_own_set().is_satisfied_by(&|id| has_reached(id, phase)))
            .unwrap_or((open_plan, VotePhase::Accepted));
        plan.federation.get_own_set().collect_nodes().into_iter().filter(|&id| !has_reached(id, phase)).collect()
    }

    /// Returns the greatest lengths that `validator` claims in any of `phases`.
    fn get_greatest_claims(self, validator: ChargerId, phases: &[VotePhase], batch: usize) -> Lanes {
        let claims =
            phases.iter().map(|&phase| self.committee.get_claimed_lengths(validator, phase, batch, self.replica));
        claims.fold(Lanes::default(), |greatest, lengths| combine_lanes(&greatest, &lengths, u32::max))
    }
}
