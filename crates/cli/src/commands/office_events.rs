//! The arguments of `sim` and `cluster` that add events at the office to a scenario.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use cowbridge_protocol::{ChargerId, Publication};
use cowbridge_scenario::{DAY_S, Fault, FaultKind, Scenario};
use cowbridge_slices::read_slices;
use cowbridge_testbed::{OfficeCommand, OfficeCommandKind};

#[derive(clap::Args)]
pub struct OfficeEventArguments {
    /// Regional quorum sets, as slices.json or plan.json, that the office publishes during the run; repeatable. The
    /// report's limit and tolerance remain those of the first sets
    #[arg(long, value_name = "FILE")]
    publish: Vec<PathBuf>,
    /// The day of the scenario on which the office publishes them, such as 2 or 2.5; one for each --publish
    #[arg(long, value_name = "DAY", default_value = "2", value_parser = parse_days, requires = "publish")]
    publish_day: Vec<Days>,
    /// From this day on, the office closes superseded plans without waiting for every log to switch; repeatable
    #[arg(long, value_name = "DAY", value_parser = parse_days, requires = "publish")]
    close_day: Vec<Days>,
    /// The day on which the office enrols a further charger, which no phone visits; repeatable
    #[arg(long, value_name = "DAY", value_parser = parse_days)]
    enroll_day: Vec<Days>,
    /// An outage that the office declares at the start, such as C0007:20:60 from day 20 until day 60; repeatable. A
    /// `pause` in faults.csv switches the charger off
    #[arg(long, value_name = "CHARGER:DAY:DAY", value_parser = parse_outage)]
    outage: Vec<(String, Days, Days)>,
    /// The day on which the office is restored on a new computer, without a mirror; repeatable
    #[arg(long, value_name = "DAY", value_parser = parse_days)]
    restore_day: Vec<Days>,
    /// The age of the restored backup
    #[arg(long, value_name = "DAYS", default_value = "2", value_parser = parse_days, requires = "restore_day")]
    backup_age_days: Days,
    /// The time from a restore to `office resume`
    #[arg(long, value_name = "DAYS", default_value = "1", value_parser = parse_days, requires = "restore_day")]
    hold_days: Days,
    /// The size of a release file that the office publishes. The report has the time until each charger holds it
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u32).range(1..=Publication::MAX_BYTES as i64))]
    release_bytes: Option<u32>,
    /// The day on which the office publishes it
    #[arg(long, value_name = "DAY", default_value = "2", value_parser = parse_days, requires = "release_bytes")]
    release_day: Days,
}

#[derive(Clone, Copy)]
struct Days(f64);

impl Days {
    fn to_seconds(self) -> i64 {
        (self.0 * DAY_S as f64) as i64
    }
}

fn parse_days(text: &str) -> Result<Days, String> {
    let day_count = text.parse().ok().filter(|day_count| (0.0..=u16::MAX.into()).contains(day_count));
    day_count.map(Days).ok_or_else(|| format!("expected a number of days from 0 to {}", u16::MAX))
}

fn parse_outage(text: &str) -> Result<(String, Days, Days), String> {
    let [end_day, start_day, charger] = Vec::from_iter(text.rsplitn(3, ':'))[..] else {
        return Err("expected a charger, a first day and an end, such as C0007:20:60".into());
    };
    let (start_day, end_day) = (parse_days(start_day)?, parse_days(end_day)?);
    (start_day.0 < end_day.0)
        .then(|| (charger.into(), start_day, end_day))
        .ok_or("the end must follow the start".into())
}

impl OfficeEventArguments {
    pub fn list_restores(&self) -> Vec<Fault> {
        let build_fault = |day: &Days| Fault {
            time: day.to_seconds(),
            until: Some(day.to_seconds() + self.hold_days.to_seconds()),
            target: 0,
            kind: FaultKind::RestoreOffice { age_s: self.backup_age_days.to_seconds() },
        };
        self.restore_day.iter().map(build_fault).collect()
    }

    pub fn read_commands(&self, scenario: &Scenario) -> anyhow::Result<Vec<OfficeCommand>> {
        let publish_days = if self.publish.is_empty() { &[] } else { &self.publish_day[..] };
        let (file_count, day_count) = (self.publish.len(), publish_days.len());
        ensure!(file_count == day_count, "give one --publish-day for each of the {file_count} --publish files");
        let release_day = self.release_bytes.map(|_| self.release_day);
        let end_day = scenario.get_end_time() as f64 / DAY_S as f64;
        for (option, days) in [
            ("--publish-day", publish_days),
            ("--close-day", &self.close_day),
            ("--enroll-day", &self.enroll_day),
            ("--restore-day", &self.restore_day),
            ("--release-day", release_day.as_slice()),
        ] {
            for &Days(day) in days {
                ensure!(day <= end_day, "{option} {day} is after the end of the scenario, on day {end_day:.2}");
            }
        }
        let mut commands = Vec::new();
        for (path, day) in self.publish.iter().zip(publish_days) {
            let sets = read_slices(path, &scenario.chargers)?.valley_sets;
            ensure!(!sets.is_empty(), "{} has no quorum sets per valley", path.display());
            commands.push((day, OfficeCommandKind::PublishPlan { sets, is_regional: true }));
        }
        commands.extend(self.close_day.iter().map(|day| (day, OfficeCommandKind::ForceClosure)));
        let enrollment = OfficeCommandKind::EnrollCharger { valley: scenario.chargers[0].valley.clone() };
        commands.extend(self.enroll_day.iter().map(|day| (day, enrollment.clone())));
        for (name, start_day, end_day) in &self.outage {
            let index = scenario.chargers.iter().position(|charger| charger.id == *name);
            let charger =
                ChargerId::from_index(index.with_context(|| format!("--outage names the unknown charger {name:?}"))?);
            let times = start_day.to_seconds()..end_day.to_seconds();
            commands.push((&Days(0.0), OfficeCommandKind::DeclareOutage { charger, times }));
        }
        let release = self.release_bytes.map(|byte_count| OfficeCommandKind::PublishRelease { byte_count });
        commands.extend(release_day.iter().zip(release));
        Ok(commands.into_iter().map(|(day, kind)| OfficeCommand { time: day.to_seconds(), kind }).collect())
    }
}
