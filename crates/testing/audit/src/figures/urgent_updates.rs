//! How late low-traffic chargers learn of the updates that must not wait for their backlog.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_ids::ChargerId;
use cowbridge_slices::{FINALITY_EXCHANGE_COUNT, QuorumPlan, Stage, compute_limit};
use serde::Serialize;

use crate::head_probes::MAX_LOW_TRAFFIC_VISITS_PER_DAY;
use crate::record::UpdateKind;
use crate::run::Run;

/// Per charger ID, then per kind of update.
pub type UrgentUpdates = BTreeMap<String, BTreeMap<&'static str, Timeliness>>;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Timeliness {
    /// The updates that unlimited bandwidth delivers before the charger's last visit during sales.
    pub count: usize,
    /// Those that arrived at most one visit later.
    pub timely_count: usize,
}

impl std::ops::AddAssign for Timeliness {
    fn add_assign(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, timely_count: self.timely_count + other.timely_count };
    }
}

/// One update and one charger that needs it.
struct Delivery {
    kind: &'static str,
    stage: Stage,
    /// The time and the charger at which the update was first observed.
    origin: (i64, ChargerId),
    recipient: ChargerId,
    arrival_time: Option<i64>,
}

pub fn measure_urgent_updates(run: &Run, plan: &QuorumPlan) -> UrgentUpdates {
    let contacts = &run.scenario.contacts;
    let add_origin_contact = |delivery: Delivery| {
        let (time, charger) = delivery.origin;
        let mut indexes = contacts.partition_point(|contact| contact.time < time)..contacts.len();
        Some((indexes.find(|&index| contacts[index].charger == charger)?, delivery))
    };
    let deliveries = Vec::from_iter(list_deliveries(run).into_iter().filter_map(add_origin_contact));
    // A broadcast needs no exchange, and each exchange takes passes over the trace.
    let [broadcast_limit, transfer_limit] =
        [(Stage::Exchanges(0), 0), (Stage::Finality, FINALITY_EXCHANGE_COUNT)].map(|(stage, exchange_count)| {
            let origins = BTreeSet::from_iter(deliveries.iter().filter(|it| it.1.stage == stage).map(|it| it.0));
            compute_limit(run.scenario, plan, run.record.voting_rules, &Vec::from_iter(origins), exchange_count)
        });
    let mut updates = UrgentUpdates::new();
    for (index, Delivery { kind, stage, recipient, arrival_time, .. }) in deliveries {
        let limit = if stage == Stage::Finality { &transfer_limit } else { &broadcast_limit };
        let Some(delay_s) = limit.get_delay_s(stage, index, recipient) else { continue };
        let earliest_time = contacts[index].time + i64::from(delay_s);
        if let Some(&deadline) = run.visit_times[recipient].iter().find(|&&time| time > earliest_time) {
            let timeliness = updates.entry(run.get_charger_id(recipient).into()).or_default().entry(kind).or_default();
            timeliness.count += 1;
            timeliness.timely_count += usize::from(arrival_time.is_some_and(|time| time <= deadline));
        }
    }
    updates
}

fn list_deliveries(run: &Run) -> Vec<Delivery> {
    let mut recipients = run.survivors.clone();
    recipients.retain(|&charger| run.compute_visits_per_day(charger) <= MAX_LOW_TRAFFIC_VISITS_PER_DAY);
    if recipients.is_empty() {
        return Vec::new();
    }
    let mut times = BTreeMap::<_, BTreeMap<ChargerId, i64>>::new();
    for row in &run.record.updates {
        let time = times.entry((row.kind, row.peer, row.number)).or_default().entry(row.observer).or_insert(row.time);
        *time = row.time.min(*time);
    }
    let list_broadcasts = |kind, times: &BTreeMap<ChargerId, i64>| {
        let origin = times.iter().map(|(&observer, &time)| (time, observer)).min().expect("an update has an observer");
        Vec::from_iter(recipients.iter().map(|&recipient| Delivery {
            kind,
            stage: Stage::Exchanges(0),
            origin,
            recipient,
            arrival_time: times.get(&recipient).copied(),
        }))
    };
    let proof_times = run.conviction_times.values().map(|times| BTreeMap::from_iter(times.clone()));
    let mut deliveries = Vec::from_iter(proof_times.flat_map(|times| list_broadcasts("proofs", &times)));
    for (&(kind, peer, number), observations) in &times {
        match (kind, peer) {
            (UpdateKind::Revocation, _) => deliveries.extend(list_broadcasts("revocations", observations)),
            (UpdateKind::TransferSent, Some(recipient)) if recipients.contains(&recipient) => {
                deliveries.extend(observations.iter().map(|(&source, &time)| {
                    let arrivals = times.get(&(UpdateKind::TransferReceived, Some(source), number));
                    let is_local = run.scenario.are_neighbors(source, recipient);
                    Delivery {
                        kind: if is_local { "transfers_from_own_valley" } else { "transfers_from_other_valleys" },
                        stage: Stage::Finality,
                        origin: (time, source),
                        recipient,
                        arrival_time: arrivals.and_then(|times| times.get(&recipient).copied()),
                    }
                }))
            }
            _ => {}
        }
    }
    deliveries
}
