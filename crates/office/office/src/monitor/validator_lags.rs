//! For how long each validator has failed to back entries that it could back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cowbridge_fba::PlanFederation;
use cowbridge_node::{Node, Replica, ValleyVotes};
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use super::charger_activity::ActivityTable;
use super::timeouts::{TimeoutTable, Timeouts};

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

    pub fn record_contact(&mut self, node: &Node, activities: &ActivityTable, time: i64) {
        self.contact_times.push_back(time);
        self.contact_times.drain(..self.contact_times.len().saturating_sub(CONFIRMING_CONTACT_COUNT));
        let replica = node.get_replica();
        for votes in node.list_valley_votes() {
            let (valley, backable_lengths) = (votes.get_valley(), votes.list_backable_lengths());
            // A stopped log counts as backed, so that the counts only grow.
            let count_entries =
                |(&log, length): (_, &Option<u32>)| u64::from(length.unwrap_or(replica.get_final_length(log)));
            let target_count: u64 = valley.logs.iter().zip(&backable_lengths).map(count_entries).sum();
            let lags = self.lags.entry(valley.name.clone()).or_default();
            let find_lag = |validator| {
                let claims = votes.list_claimed_lengths(validator);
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
            let (closed_plans, open_plans) = votes.get_succession().split_plans();
            let open_validators = collect_validators(open_plans);
            // The validators of a closed plan owe no statement. One that lagged at the closure does so until it signs.
            let lacks_new_signature =
                |id: &ChargerId| activities.get_rows().get(id).is_none_or(|it| it.signature_time < time);
            let former_validators = &collect_validators(closed_plans) - &open_validators;
            let kept_lags =
                former_validators.into_iter().filter(lacks_new_signature).filter_map(|id| Some((id, *lags.get(&id)?)));
            *lags = open_validators.into_iter().filter_map(find_lag).chain(kept_lags).collect();
        }
    }

    pub fn get_last_contact_time(&self) -> Option<i64> {
        self.contact_times.back().copied()
    }

    /// Lists the validators of any plan of the valley that lag, or `None` before the first contact.
    pub fn list_lagging_validators(&self, votes: ValleyVotes) -> Option<Vec<ChargerId>> {
        self.find_lags(votes).map(|lags| lags.keys().copied().collect())
    }

    fn find_lags(&self, votes: ValleyVotes) -> Option<&BTreeMap<ChargerId, Lag>> {
        self.lags.get(&votes.get_valley().name)
    }

    /// Covers every plan of the valley. It judges as of the latest contacts: the time without any says nothing about
    /// validators.
    pub fn collect_silent_validators(
        &self,
        votes: ValleyVotes,
        replica: &Replica,
        timeouts: &TimeoutTable,
    ) -> BTreeSet<ChargerId> {
        let get_silence_s = |id| timeouts.get_timeouts(id, replica.get_directory()).get_silence_s();
        let collect_overdue = |time: Option<&i64>| {
            let lags = self.find_lags(votes).into_iter().flatten();
            let overdue = lags.filter(|&(&id, lag)| time.is_some_and(|time| time - lag.start_time > get_silence_s(id)));
            BTreeSet::from_iter(overdue.map(|(&validator, _)| validator))
        };
        let (set, overdue) =
            (votes.get_succession().get_newest().federation.get_own_set(), collect_overdue(self.contact_times.back()));
        let has_quorum = set.is_satisfied_by(&|validator| !overdue.contains(&validator));
        if has_quorum { overdue } else { collect_overdue(self.contact_times.front()) }
    }
}
