//! The events of the schedule, each with the party that runs it and the party that it waits for.

use std::ops::{Index, RangeInclusive};

use cowbridge_scenario::{FaultKind, Scenario};

use crate::{Event, EventKind, Schedule};

/// The number of phones for which a charger's memory is measured.
const MAX_CHARGER_TURN_LENGTH: u8 = 8;
/// Every host waits for the office, so its turn covers all top-ups of ten minutes at full size.
const MAX_OFFICE_TURN_LENGTH: u8 = 64;
const BUCKET_EVENT_COUNT: u32 = 256;

#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    /// The index in the whole schedule.
    pub event: u32,
    pub time: i64,
    pub kind: EventKind,
    pub client: usize,
    pub server: Option<usize>,
    /// The most events in a turn that includes this one.
    pub max_turn_length: u8,
}

impl Step {
    /// Returns one step per event of `schedule`.
    pub fn list_steps(scenario: &Scenario, schedule: &Schedule) -> impl Iterator<Item = Self> {
        let is_tampered = scenario.mark_chargers(FaultKind::is_tampering);
        (0..).zip(&schedule.events).map(move |(event, &Event { time, kind })| {
            let (client, server) = match Schedule::list_parties(scenario, kind) {
                [Some(charger), Some(visitor)] if charger < scenario.chargers.len() => (visitor, Some(charger)),
                [first, second] => (first.expect("every event has a party"), second),
            };
            let max_turn_length = match kind {
                // Tampered firmware takes one contact at a time.
                EventKind::Contact { index, is_fatal: false } if !is_tampered[scenario.contacts[index].charger] => {
                    MAX_CHARGER_TURN_LENGTH
                }
                EventKind::TopUp(_) => MAX_OFFICE_TURN_LENGTH,
                _ => 1,
            };
            Self { event, time, kind, client, server, max_turn_length }
        })
    }

    pub fn list_parties(&self) -> impl Iterator<Item = usize> + use<> {
        self.server.into_iter().chain([self.client])
    }
}

/// The steps of one host, ascending and indexed by `event`.
pub(super) struct Steps {
    steps: Vec<Step>,
    /// At index `i`: the number of steps before event `i * BUCKET_EVENT_COUNT`. It keeps a search within a few cache lines.
    bucket_starts: Vec<u32>,
}

impl Steps {
    /// Keeps those of `steps` that involve a party of `host`.
    pub fn select(steps: impl Iterator<Item = Step>, party_hosts: &[usize], host: usize) -> Self {
        let steps = Vec::from_iter(steps.filter(|step| step.list_parties().any(|party| party_hosts[party] == host)));
        let mut bucket_starts = Vec::new();
        for (index, step) in (0..).zip(&steps) {
            bucket_starts.resize((step.event / BUCKET_EVENT_COUNT) as usize + 1, index);
        }
        Self { steps, bucket_starts }
    }

    fn count_earlier_steps(&self, event: u32) -> usize {
        let get_start =
            |bucket: usize| self.bucket_starts.get(bucket).map_or(self.steps.len(), |&start| start as usize);
        let bucket = (event / BUCKET_EVENT_COUNT) as usize;
        get_start(bucket)
            + self.steps[get_start(bucket)..get_start(bucket + 1)].partition_point(|step| step.event < event)
    }

    pub fn get_range(&self, events: RangeInclusive<u32>) -> &[Step] {
        let [start, end] =
            [*events.start(), events.end().saturating_add(1)].map(|event| self.count_earlier_steps(event));
        &self.steps[start..end.max(start)]
    }

    pub fn find_step(&self, event: u32) -> Option<&Step> {
        self.get_range(event..=event).first()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter()
    }
}

impl Index<u32> for Steps {
    type Output = Step;

    fn index(&self, event: u32) -> &Step {
        self.find_step(event).unwrap_or_else(|| panic!("event={event} involves no party of this host"))
    }
}
