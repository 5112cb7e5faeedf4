//! A scenario as one ordered list of events. Two events commute unless they involve the same party.

use cowbridge_audit::Metrics;
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{Contact, FaultKind, Scenario};
use serde::{Deserialize, Serialize};

use crate::tamper::Accomplice;
use crate::world::index_valleys;
use crate::{AccompliceVisit, Preamble};

/// The office's courier follows a contact at the first charger, at most this often.
const OFFICE_INTERVAL_S: i64 = 3_600;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum DataDirectory {
    Kept,
    /// The copy made for the fault with this index.
    Copy(usize),
    Empty,
}

/// What happens to a charger's machine. Outages may overlap: it runs only while none is in force.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum SiteEvent {
    /// Keeps a copy of the data directory for the fault with this index.
    CopyData(usize),
    /// Kills the process, unless a crash has done so already.
    Stop,
    /// Ends one `Stop`.
    Start(DataDirectory),
    Pause,
    Resume,
    Destroy,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum EventKind {
    Site {
        charger: ChargerId,
        event: SiteEvent,
    },
    LosePhone {
        driver: u32,
    },
    ReplacePhone {
        driver: u32,
    },
    /// Index into the scenario's plans.
    TripPlan(usize),
    /// Index into the scenario's top-ups.
    TopUp(usize),
    /// Index into the scenario's contacts. With `is_fatal`, the charger is killed during it, and a `Stop` follows.
    Contact {
        index: usize,
        is_fatal: bool,
    },
    /// Index into the scenario's online contacts.
    OnlineContact(usize),
    /// The office exchanges updates with the first charger, and acts on them.
    OfficeRound,
    /// Copies the office's data directory for the fault with this index.
    BackUpOffice(usize),
    /// Moves the office to that copy.
    RestoreOffice(usize),
    /// The treasurer stops waiting for lost records.
    ResumeOffice,
    /// A stop of the colluding phone. It shares the office's position in the order of events, and nothing else.
    Accomplice {
        charger: ChargerId,
        visit: AccompliceVisit,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub time: i64,
    pub kind: EventKind,
}

pub struct Schedule {
    pub events: Vec<Event>,
    /// Per contact: the valley in which the driver has plugged in most often so far.
    visitor_valleys: Vec<u32>,
}

impl Schedule {
    pub fn new(scenario: &Scenario) -> Self {
        let (events, visitor_valleys) = rayon::join(|| Self::list_events(scenario), || list_visitor_valleys(scenario));
        Self { events, visitor_valleys }
    }

    fn list_events(scenario: &Scenario) -> Vec<Event> {
        // The second field orders events of one second: a top-up precedes a contact, and a crash follows its own.
        let mut events: Vec<((i64, usize), EventKind)> = Vec::new();
        let mut is_fatal = vec![false; scenario.contacts.len()];
        for (fault_index, fault) in scenario.faults.iter().enumerate() {
            let (target, time) = (fault.target, fault.time);
            let site = |event| EventKind::Site { charger: ChargerId(target), event };
            let outage = |data| (site(SiteEvent::Stop), Some(site(SiteEvent::Start(data))));
            let mut start_key = (time, 0);
            let (start, end) = match fault.kind {
                FaultKind::Crash => {
                    let first = scenario.contacts.partition_point(|contact| contact.time < time);
                    let mut during = (first..)
                        .zip(&scenario.contacts[first..])
                        .take_while(|(_, contact)| fault.is_active_at(contact.time));
                    if let Some((index, contact)) = during.find(|(_, contact)| contact.charger == ChargerId(target)) {
                        // The crash hits all phones that arrive together with this one.
                        let is_simultaneous =
                            |other: &&Contact| (other.time, other.charger) == (contact.time, ChargerId(target));
                        let index = index + scenario.contacts[index + 1..].iter().take_while(is_simultaneous).count();
                        is_fatal[index] = true;
                        start_key = (contact.time, 2 * index + 3);
                    }
                    outage(DataDirectory::Kept)
                }
                FaultKind::OldDisk { age_s } => {
                    events.push(((time - age_s, 0), site(SiteEvent::CopyData(fault_index))));
                    outage(DataDirectory::Copy(fault_index))
                }
                FaultKind::RestoreOffice { age_s } => {
                    events.push(((time - age_s, 0), EventKind::BackUpOffice(fault_index)));
                    (EventKind::RestoreOffice(fault_index), Some(EventKind::ResumeOffice))
                }
                FaultKind::EmptyDisk => outage(DataDirectory::Empty),
                FaultKind::Pause => (site(SiteEvent::Pause), Some(site(SiteEvent::Resume))),
                FaultKind::Destroy => (site(SiteEvent::Destroy), None),
                FaultKind::LosePhone => {
                    (EventKind::LosePhone { driver: target }, Some(EventKind::ReplacePhone { driver: target }))
                }
                _ => continue,
            };
            events.push((start_key, start));
            events.extend(fault.until.zip(end).map(|(until, end)| ((until, 0), end)));
        }
        let split_logs = Vec::from_iter(scenario.faults.iter().filter(|fault| fault.kind.has_accomplice()));
        for tour in split_logs.chunk_by(|first, second| first.time == second.time) {
            let collections = tour.iter().map(|fault| (ChargerId(fault.target), AccompliceVisit::Collect));
            let deliveries = [AccompliceVisit::DeliverPrefixes, AccompliceVisit::DeliverSuffixes]
                .into_iter()
                .flat_map(|visit| scenario.list_chargers().map(move |charger| (charger, visit)));
            let stops = collections.chain(deliveries);
            events.extend(stops.map(|(charger, visit)| ((tour[0].time, 1), EventKind::Accomplice { charger, visit })));
        }
        events.extend(
            scenario.plans.iter().enumerate().map(|(index, plan)| ((plan.time, 1), EventKind::TripPlan(index))),
        );
        let topups = scenario.topups.iter().enumerate().filter(|(_, topup)| topup.time > 0);
        events.extend(topups.map(|(index, topup)| ((topup.time, 1), EventKind::TopUp(index))));
        // After a top-up of the same second, which may enrol the driver.
        let online_contacts = scenario.online_contacts.iter().enumerate();
        events.extend(online_contacts.map(|(index, contact)| ((contact.time, 1), EventKind::OnlineContact(index))));
        let mut next_round_time = 0;
        for (index, contact) in scenario.contacts.iter().enumerate() {
            events.push(((contact.time, 2 * index + 2), EventKind::Contact { index, is_fatal: is_fatal[index] }));
            if contact.charger == ChargerId(0) && contact.time >= next_round_time {
                next_round_time = contact.time + OFFICE_INTERVAL_S;
                events.push(((contact.time, 2 * index + 3), EventKind::OfficeRound));
            }
        }
        events.sort_by_key(|&(key, _)| key);
        let last_topup_time = scenario.topups.last().map_or(0, |topup| topup.time);
        let end_time = scenario.get_end_time().max(last_topup_time);
        let events =
            events.into_iter().map(|((time, _), kind)| Event { time, kind }).take_while(|event| event.time <= end_time);
        events.chain([Event { time: end_time, kind: EventKind::OfficeRound }]).collect()
    }

    /// Returns the parties that an event involves. Chargers come first, then drivers, then the office.
    pub fn list_parties(scenario: &Scenario, kind: EventKind) -> [Option<usize>; 2] {
        let to_party = |driver: u32| Some(scenario.chargers.len() + driver as usize);
        let office = Some(Self::count_parties(scenario) - 1);
        match kind {
            EventKind::Site { charger, .. } => [Some(charger.to_index()), None],
            EventKind::LosePhone { driver } => [to_party(driver), None],
            EventKind::ReplacePhone { driver } => [to_party(driver), office],
            EventKind::TripPlan(index) => [to_party(scenario.plans[index].driver), None],
            EventKind::TopUp(index) => [to_party(scenario.topups[index].driver), office],
            EventKind::OnlineContact(index) => [to_party(scenario.online_contacts[index].driver), office],
            EventKind::Contact { index, .. } => {
                [Some(scenario.contacts[index].charger.to_index()), to_party(scenario.contacts[index].driver)]
            }
            EventKind::BackUpOffice(_) | EventKind::RestoreOffice(_) | EventKind::ResumeOffice => [office, None],
            EventKind::OfficeRound => [Some(0), office],
            EventKind::Accomplice { charger, .. } => [Some(charger.to_index()), office],
        }
    }

    pub fn count_parties(scenario: &Scenario) -> usize {
        scenario.chargers.len() + scenario.driver_ids.len() + 1
    }

    /// Counts, as attempts, the contacts that each fault of an honest party has hit.
    pub fn count_outages(scenario: &Scenario, metrics: &mut Metrics) {
        let mut charger_times = vec![Vec::new(); scenario.chargers.len()];
        let mut driver_times = vec![Vec::new(); scenario.driver_ids.len()];
        for contact in &scenario.contacts {
            charger_times[contact.charger].push(contact.time);
            driver_times[contact.driver as usize].push(contact.time);
        }
        for fault in scenario.faults.iter().filter(|fault| !fault.kind.is_tampering() && !fault.kind.is_cheating()) {
            let times = if fault.kind.targets_driver() { &driver_times } else { &charger_times };
            let hit_count = times[fault.target as usize].iter().filter(|&&time| fault.is_active_at(time)).count();
            metrics.add(&format!("attempts.{}", fault.kind.get_name()), hit_count as u64);
        }
    }

    pub fn build_accomplice_preamble(
        scenario: &Scenario,
        charger: ChargerId,
        visit: AccompliceVisit,
        time: i64,
    ) -> Preamble {
        let is_accomplice = visit == AccompliceVisit::Collect;
        Preamble { is_accomplice, ..Preamble::new(scenario, charger, time, Accomplice::WINDOW_BYTES) }
    }

    /// Describes the contact with `index` to its charger.
    pub fn build_preamble(&self, scenario: &Scenario, index: usize) -> Preamble {
        Self::describe_contact(scenario, index, &scenario.contacts[index], self.get_visitor_valley(index))
    }

    pub(crate) fn get_visitor_valley(&self, contact_index: usize) -> u32 {
        self.visitor_valleys[contact_index]
    }

    pub(crate) fn describe_contact(
        scenario: &Scenario,
        index: usize,
        contact: &Contact,
        visitor_valley: u32,
    ) -> Preamble {
        Preamble {
            // A charger has any number of connectors. No two cars that charge at the same time get the same one.
            connector: 1 + (index % usize::from(u16::MAX)) as u16,
            requested_wh: contact.requested_wh,
            delivered_wh: contact.delivered_wh,
            visitor_valley: Some(visitor_valley),
            ..Preamble::new(scenario, contact.charger, contact.time, contact.window_bytes)
        }
    }
}

fn list_visitor_valleys(scenario: &Scenario) -> Vec<u32> {
    let (valleys, _) = index_valleys(scenario);
    let mut counts: Vec<Vec<(u32, u32)>> = vec![Vec::new(); scenario.driver_ids.len()];
    let mut count_visit = |driver: u32, charger: ChargerId| {
        let (counts, valley) = (&mut counts[driver as usize], valleys[charger]);
        match counts.iter_mut().find(|(_, counted)| *counted == valley) {
            Some((count, _)) => *count += 1,
            None => counts.push((1, valley)),
        }
        counts.iter().max().map_or(valley, |&(_, valley)| valley)
    };
    scenario.history.iter().for_each(|visit| _ = count_visit(visit.driver, visit.charger));
    scenario.contacts.iter().map(|contact| count_visit(contact.driver, contact.charger)).collect()
}
