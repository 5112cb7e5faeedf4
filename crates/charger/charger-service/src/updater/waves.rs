//! Decides when a validator may try a build, so that a bad one never silences a blocking set.
//!
//! All chargers derive the same order from the version. A validator has *proven* the build once its log reports it,
//! which follows the trial, and it has signed a statement since. A validator starts only if, in each set that names it,
//! it and the unproven validators before it fit into one *wave*: half of those that the set can spare.
//!
//! Of the validators that run an unproven build, take the last in that order. It counted all the others when it started,
//! so they fit into one wave, without a common clock.
//!
//! A validator that has opted out or is dead proves nothing. So with each timeout, one more wave at the start of the
//! order is *overdue*, and no longer awaited, unless most of those that have reported the build are silent. After a timeout
//! the bound therefore needs one such report to have arrived. Silent validators always count against blocking.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_fba::QuorumSet;
use cowbridge_node::Node;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, SoftwareVersion};

/// Covers a trial, and the 99th percentile of the time in which a report crosses the region.
const WAVE_TIMEOUT_HOURS: u32 = 72;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Progress {
    Unreported,
    /// It has reported the build, and has signed no statement since its last report.
    Silent,
    Proven,
}

/// Returns the validators that keep `own_id` from trying `version`, which it has held for `age_hours`.
pub(super) fn collect_awaited_validators(
    node: &Node,
    own_id: ChargerId,
    version: SoftwareVersion,
    age_hours: u32,
) -> BTreeSet<ChargerId> {
    let (replica, members) = (node.get_replica(), node.get_status().members);
    let statement_times = BTreeMap::from_iter(members.iter().map(|member| (member.charger, member.statement_time)));
    let start_time = replica.get_directory().get_roster().start_time;
    let get_progress = |id| match replica.get_checked_state(id).and_then(|state| state.get_last_report()) {
        Some(dated) if dated.report.software_version >= version => {
            let report_time = start_time + 60 * i64::from(dated.minute);
            let has_voted = statement_times.get(&id).is_some_and(|&time| time >= Some(report_time));
            if has_voted { Progress::Proven } else { Progress::Silent }
        }
        _ => Progress::Unreported,
    };
    let valleys = replica.get_directory().get_valleys();
    let first_logs = valleys.list_valleys().filter_map(|(_, valley)| valley.logs.first());
    let plans = first_logs.filter_map(|&log| node.find_succession(log)).flat_map(|plans| plans.list_plans());
    let sets = BTreeSet::from_iter(plans.filter(|plan| plan.is_open).map(|plan| plan.federation.get_own_set()));
    sets.into_iter().flat_map(|set| list_awaited_members(set, own_id, version, age_hours, get_progress)).collect()
}

fn list_awaited_members(
    set: &QuorumSet,
    own_id: ChargerId,
    version: SoftwareVersion,
    age_hours: u32,
    get_progress: impl Fn(ChargerId) -> Progress,
) -> Vec<ChargerId> {
    let mut members = Vec::from_iter(set.collect_nodes());
    members.sort_by_cached_key(|id| *blake3::hash(&encode(&(version, id))).as_bytes());
    let Some(own_index) = members.iter().position(|&id| id == own_id) else { return Vec::new() };
    // A set that can spare nobody must still be upgraded, one validator at a time.
    let spare_count = set.count_blocking_nodes(&|_| false).saturating_sub(1).max(1);
    let wave_size = spare_count.div_ceil(2);
    let progress = Vec::from_iter(members.iter().map(|&id| get_progress(id)));
    let count_members = |expected| progress.iter().filter(|&&progress| progress == expected).count();
    let is_build_suspect = count_members(Progress::Silent) > count_members(Progress::Proven);
    let overdue_count = if is_build_suspect { 0 } else { (age_hours / WAVE_TIMEOUT_HOURS) as usize * wave_size };
    let is_awaited = |index: usize| (overdue_count..own_index).contains(&index) && progress[index] != Progress::Proven;
    let may_be_down = |&index: &usize| index != own_index && (is_awaited(index) || progress[index] == Progress::Silent);
    let down = Vec::from_iter((0..members.len()).filter(may_be_down).map(|index| members[index]));
    let fits_wave = (0..own_index).filter(|&index| is_awaited(index)).count() < wave_size;
    if fits_wave && down.len() < spare_count { Vec::new() } else { down }
}

#[cfg(test)]
mod known_issues;

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const VALIDATOR_COUNT: u32 = 69;
    const DAY_HOURS: u32 = 24;

    /// Returns the hour at which each validator of "43 of 69" starts, if it does within `duration_days`. The release
    /// arrives within `arrival_days`, and the outcome of a start reaches each other validator within 12 to 60 hours.
    fn simulate_rollout(
        seed: u32,
        (arrival_days, duration_days): (u32, u32),
        get_outcome: impl Fn(usize) -> Progress,
    ) -> Vec<Option<u32>> {
        let set = QuorumSet::new_flat(43, ChargerId::range(0..VALIDATOR_COUNT));
        let mut random = ChaCha8Rng::seed_from_u64(seed.into());
        let mut draw_hours = |min, max| Vec::from_iter((0..VALIDATOR_COUNT).map(|_| random.random_range(min..=max)));
        let arrival_hours = draw_hours(0, arrival_days * DAY_HOURS);
        let delay_hours = Vec::from_iter((0..VALIDATOR_COUNT).map(|_| draw_hours(12, 60)));
        let mut start_hours = vec![None; VALIDATOR_COUNT as usize];
        for hour in (0..duration_days * DAY_HOURS).step_by(4) {
            for (index, &arrival_hour) in arrival_hours.iter().enumerate() {
                let get_progress = |id: ChargerId| match start_hours[id.to_index()] {
                    Some(start) if start + delay_hours[index][id.to_index()] <= hour => get_outcome(id.to_index()),
                    _ => Progress::Unreported,
                };
                let (id, version) = (ChargerId::from_index(index), SoftwareVersion([1, 0, seed]));
                if start_hours[index].is_none()
                    && arrival_hour <= hour
                    && list_awaited_members(&set, id, version, hour - arrival_hour, get_progress).is_empty()
                {
                    start_hours[index] = Some(hour);
                }
            }
        }
        start_hours
    }

    #[test]
    fn good_build_reaches_every_validator_in_waves() {
        for seed in 0..5 {
            let start_hours = simulate_rollout(seed, (0, 14), |_| Progress::Proven);
            let mut start_hours = Vec::from_iter(start_hours.into_iter().map(Option::unwrap));
            start_hours.sort_unstable();
            assert!(start_hours.windows(14).all(|hours| hours[13] - hours[0] >= 12), "seed={seed}: {start_hours:?}");
        }
    }

    #[test]
    fn build_that_never_votes_stops_short_of_a_blocking_set() {
        for (seed, arrival_days) in (0..8).zip([0, 3, 7, 14].into_iter().cycle()) {
            let start_hours = simulate_rollout(seed, (arrival_days, 35), |_| Progress::Silent);
            let silent_count = start_hours.iter().flatten().count();
            assert!((13..=26).contains(&silent_count), "seed={seed}: silent_count={silent_count}");
        }
    }

    #[test]
    fn opted_out_or_byzantine_validators_only_delay_the_others() {
        for (seed, (count, outcome)) in
            (0..6).zip([(40, Progress::Unreported), (16, Progress::Silent)].into_iter().cycle())
        {
            let get_outcome = |index| if index < count { outcome } else { Progress::Proven };
            assert!(simulate_rollout(seed, (7, 30), get_outcome).iter().all(Option::is_some), "seed={seed}");
        }
    }

    #[test]
    fn small_and_nested_sets_start_no_blocking_set_and_other_chargers_start_at_once() {
        let create_group = |first| QuorumSet::new_flat(3, ChargerId::range(first..first + 4));
        let nested =
            QuorumSet { threshold: 3, validators: Vec::new(), inner_sets: [0, 4, 8, 12].map(create_group).into() };
        let unanimous = QuorumSet::new_flat(2, ChargerId::range(0..2));
        for (set, expected_count) in [(create_group(0), 16 + 1), (nested, 4 + 2), (unanimous, 18 + 1)] {
            let can_start = |&id: &ChargerId| {
                list_awaited_members(&set, id, SoftwareVersion([1; 3]), 0, |_| Progress::Unreported).is_empty()
            };
            assert_eq!(ChargerId::range(0..20).filter(can_start).count(), expected_count, "{set:?}");
        }
    }
}
