//! The part of a scenario that one host keeps.

use std::collections::BTreeMap;
use std::path::Path;

use cowbridge_scenario::{Contact, OnlineContact, Scenario, TripPlan};

use super::layout::{FIRST_HOST, assign_hosts};
use super::setup::{FoundingRecords, RunId};
use super::steps::{Step, Steps};
use super::{Setup, SetupFile};
use crate::{ObservationScope, Preamble, Schedule};

/// What a host knows of the whole scenario.
pub(super) struct Outline {
    pub run_id: RunId,
    /// The chargers, the drivers, the faults, and the history of the host's drivers. On the first host also all other
    /// history, all top-ups and the last sale, for the office.
    pub scenario: Scenario,
    pub party_hosts: Vec<usize>,
    pub sampled_contacts: Vec<usize>,
    pub observation_scope: ObservationScope,
    /// The time of the last event.
    pub end_time: i64,
}

/// The events of one host's parties, and the rows of its drivers by their index in the scenario.
pub(super) struct Share {
    pub steps: Steps,
    /// Each with the visitor's valley.
    contacts: BTreeMap<usize, (Contact, u32)>,
    pub plans: BTreeMap<usize, TripPlan>,
    pub online_contacts: BTreeMap<usize, OnlineContact>,
    pub topups_wh: BTreeMap<usize, u32>,
}

impl Share {
    pub fn get_contact(&self, index: usize) -> &Contact {
        &self.contacts[&index].0
    }

    pub fn build_preamble(&self, scenario: &Scenario, index: usize) -> Preamble {
        let (contact, visitor_valley) = &self.contacts[&index];
        Schedule::describe_contact(scenario, index, contact, *visitor_valley)
    }
}

/// Everything that one host reads.
pub struct HostInput {
    pub(super) setup: Setup,
    pub(super) founding_records: FoundingRecords,
    pub(super) outline: Outline,
    pub(super) share: Share,
}

impl HostInput {
    /// Returns the input of a host that plays the whole of `scenario`.
    pub fn new(scenario: &Scenario, setup: Setup) -> anyhow::Result<Self> {
        let founding_records = setup.derive_founding_records(scenario)?;
        Ok(Self::select_share(scenario, setup, founding_records, FIRST_HOST, 1))
    }

    /// Reads a [`SetupFile`], and keeps what `host` needs.
    pub fn load(setup_path: &Path, host: usize, host_count: usize) -> anyhow::Result<Self> {
        let (file, scenario) = SetupFile::load(setup_path)?;
        let (name, prepared_count) = (setup_path.display(), file.host_count.unwrap_or(host_count));
        anyhow::ensure!(
            host_count == prepared_count,
            "{name} was prepared for {prepared_count} hosts, not {host_count}"
        );
        Ok(Self::select_share(&scenario, file.setup, file.founding_records, host, host_count))
    }

    fn select_share(
        scenario: &Scenario,
        setup: Setup,
        founding_records: FoundingRecords,
        host: usize,
        host_count: usize,
    ) -> Self {
        let ((schedule, party_hosts), observation_scope) = rayon::join(
            || rayon::join(|| Schedule::new(scenario), || assign_hosts(scenario, host_count)),
            || ObservationScope::new(scenario),
        );
        let is_own = |driver: u32| party_hosts[scenario.chargers.len() + driver as usize] == host;
        let share = Share {
            steps: Steps::select(Step::list_steps(scenario, &schedule), &party_hosts, host),
            contacts: select_rows(&scenario.contacts, |row| is_own(row.driver))
                .map(|(index, contact)| (index, (contact, schedule.get_visitor_valley(index))))
                .collect(),
            plans: select_rows(&scenario.plans, |row| is_own(row.driver)).collect(),
            online_contacts: select_rows(&scenario.online_contacts, |row| is_own(row.driver)).collect(),
            topups_wh: select_rows(&scenario.topups, |row| is_own(row.driver))
                .map(|(index, topup)| (index, topup.amount_wh))
                .collect(),
        };
        let mut own_scenario = Scenario {
            chargers: scenario.chargers.clone(),
            driver_ids: scenario.driver_ids.clone(),
            faults: scenario.faults.clone(),
            tariffs: scenario.tariffs.clone(),
            history: scenario.history.iter().copied().filter(|row| host == FIRST_HOST || is_own(row.driver)).collect(),
            ..Scenario::default()
        };
        if host == FIRST_HOST {
            own_scenario.contacts.extend(scenario.contacts.iter().rfind(|contact| contact.requested_wh > 0));
            own_scenario.topups = scenario.topups.clone();
        }
        let outline = Outline {
            run_id: setup.compute_run_id(scenario, host_count),
            scenario: own_scenario,
            party_hosts,
            sampled_contacts: scenario.select_sampled_contacts(),
            observation_scope,
            end_time: schedule.events.last().map_or(0, |event| event.time),
        };
        Self { setup, founding_records, outline, share }
    }
}

fn select_rows<T: Copy>(rows: &[T], is_selected: impl Fn(&T) -> bool) -> impl Iterator<Item = (usize, T)> {
    rows.iter().copied().enumerate().filter(move |(_, row)| is_selected(row))
}
