//! For how long each validator has failed to back entries that it could back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cowbridge_fba::{PlanFederation, PlanId};
use cowbridge_protocol::{ChargerId, VotePhase};
use serde::{Deserialize, Serialize};

use super::charger_activity::ActivityTable;
use super::get_greatest_claims;
use super::timeouts::{TimeoutTable, Timeouts};
use crate::Replica;
use crate::consensus::Committee;
use crate::evidence::EvidenceStore;
use crate::replica::LANE_COUNT;

/// After an outage of the office every validator seems silent, until phones have brought their statements. So a
/// blocking set is silent only if it was already overdue this many contacts ago.
const CONFIRMING_CONTACT_COUNT: usize = 3;

/// At `start_time` the valley had `target_count` entries to back, and the validator has not backed as many since.
/// A period without traffic postpones `start_time`.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Lag {
    target_count: u64,
    start_time: i64,
}

#[derive(Default, Deserialize, Serialize)]
pub(super) struct ValidatorLags {
    /// By valley name, for the validators that lag, of any plan that is in use.
    lags: BTreeMap<String, BTreeMap<ChargerId, Lag>>,
    /// The latest, oldest first.
    contact_times: VecDeque<i64>,
}

/// Returns, per log of the valley, the length that the newest plan's validators can back, or `None` for a stopped log.
///
/// An entry counts only if this node has checked it or a blocking set backs it. So an origin cannot make validators
/// lag by withholding authorizations. Nobody can back a log that waits for its first plan.
fn list_backable_lengths(committee: &Committee, replica: &Replica, evidence: &EvidenceStore) -> Vec<Option<u32>> {
    let (valley, succession) = (committee.get_valley(), committee.get_succession());
    let batches = replica.get_directory().get_valleys().get_valley(valley).logs.chunks(LANE_COUNT).enumerate();
    let get_backable_length = |(&log, backed_length): (&ChargerId, u32)| {
        evidence.is_active(log, replica).then(|| match replica.get_log(log) {
            _ if replica.get_final_plan(log) == PlanId::PENDING => 0,
            held if replica.get_final_plan(log) < succession.get_newest().plan => held.get_finalized(),
            held => held.get_checked().max(backed_length.min(held.get_held())),
        })
    };
    let lengths = batches.flat_map(|(batch, logs)| {
        let get_claims = |validator| get_greatest_claims(committee, validator, &VotePhase::ALL, batch, replica);
        logs.iter().zip(succession.find_blocking_lengths(&replica.collect_terms(valley, batch), get_claims))
    });
    lengths.map(get_backable_length).collect()
}

fn collect_validators(plans: &[PlanFederation]) -> BTreeSet<ChargerId> {
    plans.iter().flat_map(|plan| plan.federation.get_own_set().collect_nodes()).collect()
}

impl ValidatorLags {
    /// Stops all lags for as much of the period before `time` as is a timeout after `last_signature_time`. While no
    /// phone visits any charger, a validator cannot vote.
    pub fn skip_idle_time(&mut self, last_signature_time: i64, timeouts: Timeouts, time: i64) {
        let Some(last_contact_time) = self.get_last_contact_time() else { return };
        let idle_s = (time - last_contact_time.max(last_signature_time + timeouts.signature_s)).max(0);
        let start_times = self.lags.values_mut().flat_map(BTreeMap::values_mut).map(|lag| &mut lag.start_time);
        start_times.chain(&mut self.contact_times).for_each(|earlier_time| *earlier_time += idle_s);
    }

    pub fn record_contact(
        &mut self,
        committees: &[Committee],
        replica: &Replica,
        evidence: &EvidenceStore,
        activities: &ActivityTable,
        time: i64,
    ) {
        self.contact_times.push_back(time);
        self.contact_times.drain(..self.contact_times.len().saturating_sub(CONFIRMING_CONTACT_COUNT));
        for committee in committees {
            let valley = replica.get_directory().get_valleys().get_valley(committee.get_valley());
            let backable_lengths = list_backable_lengths(committee, replica, evidence);
            // A stopped log counts as backed, so that the counts only grow.
            let count_entries =
                |(&log, length): (_, &Option<u32>)| u64::from(length.unwrap_or(replica.get_final_length(log)));
            let target_count: u64 = valley.logs.iter().zip(&backable_lengths).map(count_entries).sum();
            let lags = self.lags.entry(valley.name.clone()).or_default();
            let find_lag = |validator| {
                let batches = 0..replica.count_batches(committee.get_valley());
                let claims = batches
                    .flat_map(|batch| get_greatest_claims(committee, validator, &VotePhase::ALL, batch, replica));
                let count_unbacked =
                    |(claim, length): (u32, &Option<u32>)| u64::from(length.unwrap_or(0).saturating_sub(claim));
                let backed_count = target_count - claims.zip(&backable_lengths).map(count_unbacked).sum::<u64>();
                // A log that is stopped raises the count of a validator that has signed nothing, too.
                let is_overdue = activities.get_rows().get(&validator).is_none_or(|it| it.overdue_time.is_some());
                let lag = match lags.get(&validator) {
                    Some(&lag) if backed_count < lag.target_count || is_overdue => {
                        Lag { start_time: lag.start_time.min(time), ..lag }
                    }
                    _ => Lag { target_count, start_time: time },
                };
                (backed_count < target_count).then_some((validator, lag))
            };
            let (closed_plans, open_plans) = committee.get_succession().split_plans();
            let open_validators = collect_validators(open_plans);
            // The validators of a closed plan owe no statement. One that lagged at the closure does so until it signs.
            let is_signature_overdue =
                |id: &ChargerId| activities.get_rows().get(id).is_none_or(|it| it.signature_time < time);
            let former_validators = &collect_validators(closed_plans) - &open_validators;
            let kept_lags =
                former_validators.into_iter().filter(is_signature_overdue).filter_map(|id| Some((id, *lags.get(&id)?)));
            *lags = open_validators.into_iter().filter_map(find_lag).chain(kept_lags).collect();
        }
    }

    pub fn get_last_contact_time(&self) -> Option<i64> {
        self.contact_times.back().copied()
    }

    /// Lists the validators of any plan of `committee` that lag, or `None` before the first contact.
    pub fn list_lagging_validators(&self, committee: &Committee, replica: &Replica) -> Option<Vec<ChargerId>> {
        self.find_lags(committee, replica).map(|lags| lags.keys().copied().collect())
    }

    fn find_lags(&self, committee: &Committee, replica: &Replica) -> Option<&BTreeMap<ChargerId, Lag>> {
        self.lags.get(&replica.get_directory().get_valleys().get_valley(committee.get_valley()).name)
    }

    /// Covers every plan of `committee`. It judges as of the latest contacts: the time without any says nothing about
    /// validators.
    pub fn collect_silent_validators(
        &self,
        committee: &Committee,
        replica: &Replica,
        timeouts: &TimeoutTable,
    ) -> BTreeSet<ChargerId> {
        let get_silence_s = |id| timeouts.get_timeouts(id, replica.get_directory()).get_silence_s();
        let collect_overdue = |time: Option<&i64>| {
            let lags = self.find_lags(committee, replica).into_iter().flatten();
            let overdue = lags.filter(|&(&id, lag)| time.is_some_and(|time| time - lag.start_time > get_silence_s(id)));
            BTreeSet::from_iter(overdue.map(|(&validator, _)| validator))
        };
        let (set, overdue) = (committee.get_federation().get_own_set(), collect_overdue(self.contact_times.back()));
        let has_quorum = set.is_satisfied_by(&|validator| !overdue.contains(&validator));
        if has_quorum { overdue } else { collect_overdue(self.contact_times.front()) }
    }
}
