//! Founding a cooperative. It is no request, because there is no office yet.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use cowbridge_node::provision_identity;
use cowbridge_office::create_genesis;
use cowbridge_protocol::{ChargerId, ChargerInfo, Directory, MAX_CHARGER_COUNT, Openings, PublicKey, Record};
use cowbridge_runtime::{GenesisFile, QuorumConfig, create_empty_directory, write_atomically};
use cowbridge_scenario::{DAY_S, Visit, load_roster, load_traffic};
use cowbridge_slices::{
    DEFAULT_VALLEY_TOLERANCE, FOUNDING_HORIZON_S, PlanTolerance, RoadConstraint, RoadImpact, Tolerance, TrafficHistory,
    VotingRules, plan_default, write_slices,
};
use cowbridge_storage::FileDisk;
use serde::Serialize;

use crate::allowance_plan::AllowanceHint;
use crate::directory::{
    CONFIG_FILE, DATA_DIRECTORY, OfficeDirectory, SECURE_DIRECTORY, SLICES_FILE, UNISSUED_DIRECTORY,
};
use crate::epoch_lease::SharedMemoryLease;
use crate::imports::InputFile;
use crate::roads::{preview_roads, read_roads, require_full_tolerance};

#[derive(Default)]
pub struct Founding {
    /// A CSV file of the founding chargers.
    pub roster: PathBuf,
    /// A CSV file of past plug-ins.
    pub history: Option<PathBuf>,
    /// For owners who will write their own quorum sets.
    pub votes_on_sight: bool,
    /// A CSV file of the roads that may close.
    pub roads: Option<PathBuf>,
    /// Needed for a road with a lower tolerance.
    pub accepts_risk: bool,
    /// See [`TrafficHistory::online_interval_s`].
    pub online_interval_s: Option<i64>,
}

#[derive(Serialize)]
pub struct FoundingReport {
    /// In hexadecimal.
    pub network: String,
    pub charger_count: usize,
    #[serde(rename = "tolerated_liars")]
    pub tolerance: Tolerance,
    pub roads: Vec<RoadImpact>,
    /// `None` without past sales.
    pub allowance: Option<AllowanceHint>,
}

pub fn found_office(directory: &OfficeDirectory, founding: Founding, time: i64) -> anyhow::Result<FoundingReport> {
    let chargers = load_roster(&founding.roster)?;
    let (charger_count, max_count) = (chargers.iter().filter(|row| !row.is_vacant()).count(), MAX_CHARGER_COUNT - 1);
    ensure!(charger_count <= max_count, "charger_count={charger_count} exceeds {max_count}");
    let traffic = founding.history.map(|path| load_traffic(&path, &chargers)).transpose()?;
    let visits = traffic.map_or_else(Vec::new, |traffic| traffic.visits);
    let roads =
        founding.roads.map(|path| read_roads(&InputFile::read(&path)?, &chargers)).transpose()?.unwrap_or_default();
    let impacts = preview_roads(&roads, &TrafficHistory::new(&chargers, &[]), DEFAULT_VALLEY_TOLERANCE, time);
    require_full_tolerance(roads.iter().filter(|_| !founding.accepts_risk), &impacts)?;
    let _lock = create_empty_directory(&directory.path)?;

    let traffic = TrafficHistory {
        online_interval_s: founding.online_interval_s,
        roads: RoadConstraint::select_roads(&roads, time..time + FOUNDING_HORIZON_S),
        ..TrafficHistory::new(&chargers, &visits)
    };
    let plan = plan_default(&traffic);
    let tolerance = PlanTolerance::compute(&plan, &traffic);
    let tolerance = tolerance.context("cannot prove quorum intersection for this roster")?.byzantine_nodes;
    write_slices(&directory.path.join(SLICES_FILE), &chargers, &plan)?;
    // The default plan gives every charger the same sets.
    let config = QuorumConfig::from_sets(&plan.build_policy(ChargerId(0)), &|charger| chargers[charger].id.clone());
    let config = toml::to_string(&config)?;
    write_atomically(&directory.path.join(CONFIG_FILE), |output| output.write_all(config.as_bytes()))?;

    for name in [UNISSUED_DIRECTORY, DATA_DIRECTORY] {
        FileDisk::open(&directory.path.join(name))?;
    }
    let mut infos = Vec::new();
    for (charger, daily_sessions) in chargers.iter().zip(count_daily_sessions(chargers.len(), &visits)) {
        infos.push(ChargerInfo {
            name: charger.id.clone(),
            key: if charger.is_vacant() { PublicKey([0; _]) } else { directory.create_charger_key()? },
            valley: charger.valley.clone(),
            position: charger.latitude.zip(charger.longitude).map(|(north, east)| (north as f32, east as f32)),
            daily_sessions,
        });
    }
    let office_key = directory.machine.draw_random::<[u8; 32]>().into();
    // Entries are dated in minutes since `start_time`, and none of those may span a change of rates at midnight.
    let start_time = time - time.rem_euclid(60);
    let (genesis, identity) = create_genesis(office_key, start_time, infos, &Openings::default());
    let rules = if founding.votes_on_sight { VotingRules::OnSight } else { VotingRules::OnEchoes };
    let echo_rules = plan.list_echo_rules(&traffic, rules);
    let mut enrollments = Record::sign_founding_records(&identity.network, &identity.secret_key, &echo_rules);
    enrollments.push(Record::sign_deferral(&identity.network, &identity.secret_key));
    let allowance = AllowanceHint::compute(Directory::new(genesis.roster.clone()), &visits, founding.online_interval_s);
    directory.publish_genesis(&GenesisFile { genesis, enrollments })?;
    SharedMemoryLease::new(identity.secret_key.clone(), directory.machine.clone()).begin_founding_epoch();
    directory.create_treasury()?;
    // The identity goes last, so an interrupted run leaves no usable office.
    provision_identity(&mut FileDisk::open(&directory.path.join(SECURE_DIRECTORY))?, &identity)?;
    Ok(FoundingReport { network: hex::encode(identity.network), charger_count, tolerance, roads: impacts, allowance })
}

/// `visits` is sorted by time.
fn count_daily_sessions(charger_count: usize, visits: &[Visit]) -> Vec<f32> {
    let duration_s = visits.first().zip(visits.last()).map_or(0, |(first, last)| last.time - first.time);
    let mut visit_counts = vec![0_u32; charger_count];
    visits.iter().for_each(|visit| visit_counts[visit.charger] += 1);
    visit_counts.into_iter().map(|count| count as f32 * DAY_S as f32 / duration_s.max(DAY_S) as f32).collect()
}
