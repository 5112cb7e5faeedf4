//! Finds the chargers that have long been silent, or that report no working connector.
//!
//! A silence is measured against the sales of the charger's valley, not against the office's clock. So a closed road,
//! an idle season or an office without updates makes no charger silent.

use std::cmp::Reverse;

use cowbridge_protocol::{ChargerId, Outage, OutageCause};
use cowbridge_scenario::DAY_S;

use crate::{Fleet, Office};

const MIN_SILENCE_S: i64 = 14 * DAY_S;
/// A running charger has no visit in this many of its mean intervals once in 1,100 times.
const SILENT_INTERVAL_COUNT: i64 = 7;
/// For a charger whose traffic is unknown.
const DEFAULT_SILENCE_S: i64 = 28 * DAY_S;
const SAMPLE_ENTRY_COUNT: u32 = 64;
const MIN_SAMPLE_VISIT_COUNT: i64 = 4;
/// Entries that are closer together count as one visit.
const VISIT_MINUTES: i32 = 10;

/// Returns the mean time between the visits in the charger's last entries, or else by the roster's traffic.
pub(crate) fn estimate_visit_interval_s(office: &Office, charger: ChargerId) -> Option<i64> {
    let replica = office.node.get_replica();
    let length = replica.get_checked_state(charger).map_or(0, |state| state.get_length());
    // The first entry counts its minutes from the founding.
    let entries =
        (length.saturating_sub(SAMPLE_ENTRY_COUNT).max(1)..length).filter_map(|it| replica.read_entry(charger, it));
    let gaps_s =
        entries.filter(|entry| entry.elapsed_minutes >= VISIT_MINUTES).map(|it| 60 * i64::from(it.elapsed_minutes));
    let (visit_count, duration_s) = gaps_s.fold((0, 0), |(count, sum_s), gap_s| (count + 1, sum_s + gap_s));
    let observed_s = (visit_count > 0).then(|| duration_s / visit_count);
    if visit_count >= MIN_SAMPLE_VISIT_COUNT {
        return observed_s;
    }
    let daily_sessions = replica.get_directory().get_charger(charger)?.daily_sessions;
    let listed_s = (daily_sessions > 0.0).then(|| (DAY_S as f32 / daily_sessions).min(u32::MAX as f32) as i64);
    listed_s.max(observed_s.filter(|&interval_s| SILENT_INTERVAL_COUNT * interval_s > DEFAULT_SILENCE_S))
}

/// Returns the date of the charger's last entry, unless it has none or that is over a day after `time`.
fn find_entry_time(office: &Office, charger: ChargerId, time: i64) -> Option<i64> {
    let replica = office.node.get_replica();
    let state = replica.get_checked_state(charger).filter(|state| state.get_length() > 0)?;
    let entry_time = replica.get_directory().get_roster().start_time + 60 * i64::from(state.get_minute());
    (entry_time <= time + DAY_S).then_some(entry_time.min(time))
}

/// Returns when the charger last showed that it runs, or was last declared unavailable. `None` if it has signed
/// nothing.
pub(crate) fn find_last_activity_time(
    office: &Office,
    charger: ChargerId,
    outages: &[Outage],
    time: i64,
) -> Option<i64> {
    let activity = office.monitor.get_charger_activities().get(&charger).filter(|activity| activity.has_signed())?;
    let start_time = office.node.get_replica().get_directory().get_roster().start_time;
    let statement_time = activity.statement_minute.map(|minute| start_time + 60 * i64::from(minute));
    let declared = outages.iter().filter(|outage| outage.cause == OutageCause::Declared && outage.start_time <= time);
    let times = [
        Some(activity.signature_time),
        statement_time.filter(|&it| it <= time),
        find_entry_time(office, charger, time),
    ];
    times.into_iter().flatten().chain(declared.filter_map(|outage| outage.end_time)).max()
}

/// Returns the time up to which the office has the sales of a quarter of the chargers other than `charger`.
fn find_reference_time(entry_times: &[(Reverse<i64>, ChargerId)], charger: ChargerId) -> Option<i64> {
    let mut others = entry_times.iter().filter(|&&(_, other)| other != charger);
    others.nth(entry_times.len().saturating_sub(1) / 4).map(|&(Reverse(time), _)| time)
}

/// Returns all outages of each charger whose detected ones have changed.
pub(crate) fn detect_outages(office: &Office, time: i64) -> Vec<(ChargerId, Vec<Outage>)> {
    let directory = office.node.get_replica().get_directory();
    let list_entry_times = |chargers: &mut dyn Iterator<Item = ChargerId>| {
        let chargers = chargers.filter(|&charger| office.node.is_active(charger));
        let mut times =
            Vec::from_iter(chargers.filter_map(|id| Some((Reverse(find_entry_time(office, id, time)?), id))));
        times.sort_unstable();
        times
    };
    let all_entry_times = std::cell::LazyCell::new(|| list_entry_times(&mut office.list_active_chargers()));
    let mut changes = Vec::new();
    for (_, valley) in directory.get_valleys().list_valleys() {
        let entry_times = list_entry_times(&mut valley.logs.iter().copied());
        for &charger in valley.logs.iter().filter(|&&charger| office.node.is_active(charger)) {
            let announced = directory.get_outages().list_outages(charger);
            let find_announced = |cause| announced.iter().copied().find(|outage| outage.cause == cause);
            let create_outage = |cause, start_time| Outage { cause, start_time, end_time: None, recall: None };
            let silence = find_last_activity_time(office, charger, announced, time).and_then(|last_time| {
                find_announced(OutageCause::Silent).filter(|outage| last_time <= outage.start_time).or_else(|| {
                    let reference_time = find_reference_time(&entry_times, charger)
                        .or_else(|| find_reference_time(&all_entry_times, charger))?;
                    let silence_s = Some(reference_time - last_time).filter(|&it| it >= MIN_SILENCE_S)?;
                    let interval_s = estimate_visit_interval_s(office, charger);
                    (silence_s >= interval_s.map_or(DEFAULT_SILENCE_S, |it| SILENT_INTERVAL_COUNT * it))
                        .then(|| create_outage(OutageCause::Silent, last_time))
                })
            });
            let report = Fleet::new(office).find_charger_report(charger).filter(|it| it.0.lacks_working_connector());
            let fault = report.map(|(_, report_time)| {
                find_announced(OutageCause::NoConnector)
                    .unwrap_or(create_outage(OutageCause::NoConnector, report_time.min(time)))
            });
            if [silence, fault] != [OutageCause::Silent, OutageCause::NoConnector].map(find_announced) {
                let declared = announced.iter().copied().filter(|outage| outage.cause == OutageCause::Declared);
                changes.push((charger, declared.chain(silence).chain(fault).collect()));
            }
        }
    }
    changes
}
