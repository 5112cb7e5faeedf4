//! Decides when a validator may try a build, so that a bad one never silences a blocking set.
//!
//! All chargers derive the same order, for every release. A validator has *proven* the build once its log reports it,
//! which follows the trial, and it has signed a statement since. A validator starts only if, in each set that names it,
//! it and the unproven validators before it fit into one *wave*: half of those that the set can spare.
//!
//! Of the validators that run an unproven build, take the last in that order. It counted all the others when it started,
//! so they fit into one wave, without a common clock.
//!
//! A validator that has opted out or is dead proves nothing. So with each timeout, one more wave at the start of the
//! order is *overdue*, and no longer awaited, unless most of those that have reported the build are silent. After a timeout
//! the bound therefore needs one such report to have arrived. Silent validators always count against blocking.
//!
//! No log shows a trial, and a validator that has not heard of a second release continues that of the first. If nobody has
//! proven the first, only the first wave is trying it, which is also the first wave of the second. Otherwise the second is
//! *on hold* until all have proven the first, or for one timeout, in which they hear of it. If the first is still published,
//! the hold has one timeout per wave.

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

/// One charger's change from `own_version` to `version`.
#[derive(Clone, Copy)]
pub(super) struct Upgrade {
    pub own_id: ChargerId,
    pub own_version: SoftwareVersion,
    /// Whether `own_version` has come by phone.
    pub runs_carried_build: bool,
    pub version: SoftwareVersion,
    /// How long the charger has waited for an earlier rollout.
    pub hold_hours: u32,
    /// How long it has held `version` apart from that.
    pub age_hours: u32,
}

/// The validators that must first prove `version`.
pub(super) struct Awaited {
    pub version: SoftwareVersion,
    pub validators: BTreeSet<ChargerId>,
}

/// What a validator's log last says.
#[derive(Clone, Copy)]
struct Report {
    version: SoftwareVersion,
    has_voted: bool,
}

fn get_progress(report: Option<Report>, version: SoftwareVersion) -> Progress {
    match report.filter(|report| report.version >= version) {
        Some(Report { has_voted: true, .. }) => Progress::Proven,
        Some(_) => Progress::Silent,
        None => Progress::Unreported,
    }
}

/// Returns the validators that keep this charger from starting the trial of `upgrade`.
pub(super) fn collect_awaited_validators(node: &Node, upgrade: &Upgrade) -> Awaited {
    let (replica, members) = (node.get_replica(), node.get_status().members);
    let statement_times = BTreeMap::from_iter(members.iter().map(|member| (member.charger, member.statement_time)));
    let start_time = replica.get_directory().get_roster().start_time;
    let find_report = |id| {
        let dated = replica.get_prefix(id)?.get_last_report()?;
        let report_time = start_time + 60 * i64::from(dated.minute);
        let has_voted = statement_times.get(&id).is_some_and(|&time| time >= Some(report_time));
        Some(Report { version: dated.report.software_version, has_voted })
    };
    let publication = replica.get_directory().get_publication();
    let has_earlier_file = publication.is_some_and(|it| it.files.iter().any(|file| file.version < upgrade.version));
    let valleys = replica.get_directory().get_valleys();
    let first_logs = valleys.list_valleys().filter_map(|(_, valley)| valley.logs.first());
    let plans = first_logs.filter_map(|&log| node.find_succession(log)).flat_map(|plans| plans.list_plans());
    let sets = BTreeSet::from_iter(plans.filter(|plan| plan.is_open).map(|plan| plan.federation.get_own_set()));
    let mut holds = sets.iter().filter_map(|set| find_earlier_rollout(set, upgrade, has_earlier_file, find_report));
    holds.next().unwrap_or_else(|| {
        let &Upgrade { own_id, version, age_hours, .. } = upgrade;
        let list_members =
            |set| list_awaited_members(set, own_id, age_hours, |id| get_progress(find_report(id), version));
        Awaited { version, validators: sets.iter().copied().flat_map(list_members).collect() }
    })
}

/// Returns the members that may still be trying an earlier release, unless that rollout is complete or has timed out.
fn find_earlier_rollout(
    set: &QuorumSet,
    upgrade: &Upgrade,
    has_earlier_file: bool,
    find_report: impl Fn(ChargerId) -> Option<Report>,
) -> Option<Awaited> {
    let &Upgrade { own_id, own_version, .. } = upgrade;
    let members = BTreeSet::from_iter(set.collect_nodes());
    let reported = members.iter().filter_map(|&id| Some(find_report(id)?.version));
    let versions = BTreeSet::from_iter(reported.chain([own_version]).filter(|&version| version < upgrade.version));
    let version = *versions.last()?;
    let timeout_count = if has_earlier_file { members.len().div_ceil(count_spare_members(set).div_ceil(2)) } else { 1 };
    let is_on_hold = members.contains(&own_id)
        && (upgrade.runs_carried_build || versions.len() > 1)
        && upgrade.hold_hours < timeout_count as u32 * WAVE_TIMEOUT_HOURS;
    let is_unproven = |&id: &ChargerId| match id == own_id {
        true => own_version < version,
        false => get_progress(find_report(id), version) != Progress::Proven,
    };
    let validators = BTreeSet::from_iter(members.into_iter().filter(is_unproven));
    (is_on_hold && !validators.is_empty()).then_some(Awaited { version, validators })
}

/// A set that can spare nobody must still be upgraded, one validator at a time.
fn count_spare_members(set: &QuorumSet) -> usize {
    set.count_blocking_nodes(&|_| false).saturating_sub(1).max(1)
}

fn list_awaited_members(
    set: &QuorumSet,
    own_id: ChargerId,
    age_hours: u32,
    get_progress: impl Fn(ChargerId) -> Progress,
) -> Vec<ChargerId> {
    let mut members = Vec::from_iter(set.collect_nodes());
    members.sort_by_cached_key(|id| *blake3::hash(&encode(id)).as_bytes());
    let Some(own_index) = members.iter().position(|&id| id == own_id) else { return Vec::new() };
    let spare_count = count_spare_members(set);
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
                let id = ChargerId::from_index(index);
                if start_hours[index].is_none()
                    && arrival_hour <= hour
                    && list_awaited_members(&set, id, hour - arrival_hour, get_progress).is_empty()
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

    /// Validator 0 has proven release 1, and validators 1 to 3 have reported `other_version`.
    #[test]
    fn second_release_waits_for_the_rollout_of_the_first() {
        let (set, create_version) =
            (QuorumSet::new_flat(3, ChargerId::range(0..4)), |patch| SoftwareVersion([1, 0, patch]));
        let count_waiting = |other_version: Option<u32>, has_earlier_file, hold_hours| {
            let find_version = |id| if id == ChargerId(0) { Some(1) } else { other_version };
            let find_report = |id| Some(Report { version: create_version(find_version(id)?), has_voted: true });
            let is_waiting = |&own_id: &ChargerId| {
                let patch = find_version(own_id).unwrap_or(0);
                let (own_version, version) = (create_version(patch), create_version(2));
                let upgrade =
                    Upgrade { own_id, own_version, runs_carried_build: patch > 0, version, hold_hours, age_hours: 0 };
                find_earlier_rollout(&set, &upgrade, has_earlier_file, find_report).is_some()
            };
            ChargerId::range(0..5).filter(is_waiting).count()
        };
        assert_eq!([None, Some(0), Some(1)].map(|version| count_waiting(version, false, 0)), [4, 4, 0]);
        assert_eq!([71, 72].map(|hours| count_waiting(Some(0), false, hours)), [4, 0]);
        assert_eq!([287, 288].map(|hours| count_waiting(Some(0), true, hours)), [4, 0]);
    }

    #[test]
    fn small_and_nested_sets_start_no_blocking_set_and_other_chargers_start_at_once() {
        let create_group = |first| QuorumSet::new_flat(3, ChargerId::range(first..first + 4));
        let nested =
            QuorumSet { threshold: 3, validators: Vec::new(), inner_sets: [0, 4, 8, 12].map(create_group).into() };
        let unanimous = QuorumSet::new_flat(2, ChargerId::range(0..2));
        for (set, expected_count) in [(create_group(0), 16 + 1), (nested, 4 + 2), (unanimous, 18 + 1)] {
            let can_start = |&id: &ChargerId| list_awaited_members(&set, id, 0, |_| Progress::Unreported).is_empty();
            assert_eq!(ChargerId::range(0..20).filter(can_start).count(), expected_count, "{set:?}");
        }
    }
}
