//! The valleys beyond the nearest 40. The measured charger gets their certificates, entries and grants, and no statements.

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_fba::{CertifiedPrefix, PlanId, QuorumSet};
use cowbridge_harness::{Founding, derive_key};
use cowbridge_protocol::{
    Certificate, ChargerId, ChargerInfo, Checkpoint, CheckpointHead, Directory, DriverId, Epoch, Grant, GrantKind,
    Opening, OpeningMember, PrivateRecord, RECORD_CHAIN_LENGTH, RESERVE, RecordContent, WireCertificate,
};
use cowbridge_sync::{Message, RecordSet};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::origin::{DAY_S, DRIVER_COUNT, Origin, compute_total_wh, count_grants};
use crate::validators::{LOG_COUNT, LOGS_PER_VALLEY, MEMBER_COUNT, THRESHOLD};
use crate::world::{VISITOR_COUNT, draw_sites, encode_segments, pack_chain};

const CERTIFICATE_INTERVAL_S: i64 = DAY_S / 2;
const FIRST_DRIVER: u32 = DRIVER_COUNT + VISITOR_COUNT;

/// What arrives of the distant valleys between two contacts.
#[derive(Default, Deserialize, Serialize)]
pub struct DistantUpdates {
    pub certificates: Vec<WireCertificate>,
    pub messages: Vec<Message>,
}

struct Valley {
    name: String,
    quorum_set: QuorumSet,
    origins: Vec<Origin>,
    /// A certificate ends each even half of an interval, and its entries end the next half.
    half_interval_count: i64,
}

/// Each region has the traffic of the nearest 40 valleys, with its own drivers.
pub struct DistantRegions {
    region_count: u32,
    valleys: Vec<Valley>,
    members: Vec<OpeningMember>,
    delivered_chain_count: u64,
}

impl DistantRegions {
    pub fn new(region_count: u32, first_log: ChargerId) -> Self {
        let log_count = (region_count * LOG_COUNT) as usize;
        let logs = Vec::from_iter((first_log.0..).map(ChargerId).filter(|&log| log != RESERVE).take(log_count));
        let member = OpeningMember { key: derive_key("driver", FIRST_DRIVER).get_public_key(), openings: Vec::new() };
        let (mut members, sites) = (vec![member; (region_count * DRIVER_COUNT) as usize], draw_sites());
        let mut create_origin = |index: usize| {
            let (daily_sessions, drivers) = sites[index % LOG_COUNT as usize % sites.len()].clone();
            let drivers = drivers.map(|driver| driver.0 + index as u32 / LOG_COUNT * DRIVER_COUNT);
            let opening = Opening { charger: logs[index], amount_wh: compute_total_wh(0), root: [0; _] };
            drivers.clone().for_each(|driver| members[driver as usize].openings.push(opening.clone()));
            let drivers = drivers.map(|driver| DriverId(FIRST_DRIVER + driver));
            Origin::new(logs[index], daily_sessions, drivers, 0..i64::MAX, i64::MAX)
        };
        let create_valley = |start: usize| {
            let validators = (0..MEMBER_COUNT as usize).map(|rank| logs[(start + 3 * rank) % log_count]);
            Valley {
                name: format!("D{}", start / LOGS_PER_VALLEY as usize),
                quorum_set: QuorumSet::new_flat(THRESHOLD, BTreeSet::from_iter(validators)),
                origins: (start..start + LOGS_PER_VALLEY as usize).map(&mut create_origin).collect(),
                half_interval_count: 0,
            }
        };
        let valleys = (0..log_count).step_by(LOGS_PER_VALLEY as usize).map(create_valley).collect();
        Self { region_count, valleys, members, delivered_chain_count: 0 }
    }

    pub fn list_members(&self) -> &[OpeningMember] {
        &self.members
    }

    /// Appends the rows of these valleys to `chargers`, with the vacant one.
    pub fn extend_roster(&self, chargers: &mut Vec<ChargerInfo>) {
        for valley in &self.valleys {
            for origin in &valley.origins {
                let (valley, daily_sessions) = (valley.name.clone(), origin.daily_sessions as f32);
                let info = ChargerInfo { valley, daily_sessions, ..Founding::describe_charger(origin.log) };
                chargers.resize(origin.log.to_index() + 1, info);
            }
        }
    }

    pub fn list_quorum_sets(&self) -> impl Iterator<Item = (String, QuorumSet)> {
        self.valleys.iter().map(|valley| (valley.name.clone(), valley.quorum_set.clone()))
    }

    /// Returns what has become due until `elapsed_s`. The valleys are evenly out of phase.
    pub fn collect_updates(&mut self, founding: &Founding, directory: &Directory, elapsed_s: i64) -> DistantUpdates {
        let (office, valley_count) = (&founding.office_identity, self.valleys.len() as i64);
        let update_valley = |(index, valley): (usize, &mut Valley)| {
            let phase_s = index as i64 * CERTIFICATE_INTERVAL_S / valley_count;
            let count = (elapsed_s + phase_s) / (CERTIFICATE_INTERVAL_S / 2);
            let (old_count, mut updates) =
                (std::mem::replace(&mut valley.half_interval_count, count), DistantUpdates::default());
            if count / 2 > old_count / 2 {
                valley.origins.iter_mut().for_each(|it| it.advance_log(directory, &office.ledger_key, elapsed_s));
                updates.certificates.push(valley.sign_certificate(directory, elapsed_s));
            }
            if (count + 1) / 2 > (old_count + 1) / 2 {
                updates.messages = encode_segments(valley.origins.iter(), u32::MAX);
                valley.origins.iter_mut().for_each(|origin| origin.delivered_length = origin.get_length());
            }
            updates
        };
        let parts: Vec<_> = self.valleys.par_iter_mut().enumerate().map(update_valley).collect();
        let mut updates = DistantUpdates { messages: self.collect_grants(founding, elapsed_s), ..Default::default() };
        for DistantUpdates { certificates, messages } in parts {
            updates.certificates.extend(certificates);
            updates.messages.extend(messages);
        }
        updates
    }

    /// The grants have an epoch of their own, and arrive in whole chains.
    fn collect_grants(&mut self, founding: &Founding, elapsed_s: i64) -> Vec<Message> {
        let chain_count = u64::from(count_grants(elapsed_s) * self.region_count) / RECORD_CHAIN_LENGTH;
        let chains = std::mem::replace(&mut self.delivered_chain_count, chain_count)..chain_count;
        let (office, first_number) = (&founding.office_identity, Epoch::new(2, 0).get_first_number());
        let build_grant = |number: u64| {
            let index = (number - first_number) as usize % self.members.len();
            let openings = self.members[index].openings.iter();
            let grant = PrivateRecord::Grant(Grant {
                driver: DriverId(FIRST_DRIVER + index as u32),
                kind: GrantKind::TopUp { reference: [0; 8] },
                totals_wh: openings.map(|opening| (opening.charger, opening.amount_wh)).collect(),
            });
            RecordContent::new_private(number, &grant, &office.network, &office.ledger_key)
        };
        let pack_grants = |chain| {
            let start = first_number + chain * RECORD_CHAIN_LENGTH;
            Message::Records(pack_chain(start..start + RECORD_CHAIN_LENGTH, build_grant, office, &RecordSet::default()))
        };
        chains.into_par_iter().map(pack_grants).collect()
    }
}

impl Valley {
    fn sign_certificate(&self, directory: &Directory, elapsed_s: i64) -> WireCertificate {
        let claims = self.origins.iter().filter_map(|origin| Some((origin.log, origin.get_claim()?)));
        let (hashes, plan) = (Vec::from_iter(claims.clone().map(|(_, claim)| claim.hash)), PlanId::Founding);
        let (signers, threshold) = directory.find_planned_signers(&self.name, plan).expect("the valley has a rule");
        let heads = claims
            .map(|(log, it)| CheckpointHead { log, prefix: CertifiedPrefix { length: it.length, next_plan: plan } });
        let checkpoint = Checkpoint {
            valley: self.name.clone(),
            plan,
            round: directory.get_roster().compute_round(directory.get_roster().start_time + elapsed_s),
            proposer: signers[0],
            heads: heads.collect(),
            heads_digest: Checkpoint::digest_hashes(&hashes),
            commitments: Vec::new(),
        };
        let mut certificate = Certificate::new(Arc::new(checkpoint), directory);
        certificate.attach_hashes(&Vec::from_iter(hashes.into_iter().map(Some)), directory, |_, _| None);
        signers[..threshold].iter().for_each(|&id| certificate.sign(id, &derive_key("charger", id.0), directory));
        certificate.to_wire(|_, _| true)
    }
}
