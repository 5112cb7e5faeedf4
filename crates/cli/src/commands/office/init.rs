//! `cowbridge office init`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use cowbridge_node::provision_identity;
use cowbridge_office::create_genesis;
use cowbridge_phone::fit_driver_habits;
use cowbridge_protocol::{ChargerInfo, MAX_CHARGER_COUNT, Openings};
use cowbridge_runtime::{GenesisFile, get_unix_time, write_atomically};
use cowbridge_scenario::{DAY_S, Visit, load_roster, load_traffic};
use cowbridge_slices::{NamedQuorumSet, TrafficHistory, compute_tolerance, plan_default, write_slices};
use cowbridge_storage::FileDisk;
use indicatif::ProgressBar;
use serde_json::json;

use super::directory::{
    CONFIG_FILE, DATA_DIRECTORY, OfficeConfig, OfficeDirectory, ROSTER_FILE, SECURE_DIRECTORY, UNISSUED_DIRECTORY,
};
use crate::files::create_empty_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The founding chargers: a CSV file with the columns charger_id and valley, and optionally latitude and longitude
    roster: PathBuf,
    /// Past plug-ins with the columns time, driver_id and charger_id, for the quorum sets and the wallets' forecasts
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[arg(from_global)]
    json: bool,
}

pub fn run_command(directory: &OfficeDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let chargers = load_roster(&arguments.roster)?;
    let charger_count = chargers.len();
    ensure!(charger_count <= MAX_CHARGER_COUNT, "charger_count={charger_count} exceeds {MAX_CHARGER_COUNT}");
    let traffic = arguments.history.map(|path| load_traffic(&path, &chargers)).transpose()?;
    let visits = traffic.map_or_else(Vec::new, |traffic| traffic.visits);
    let _lock = create_empty_directory(&directory.path)?;

    let progress = ProgressBar::new_spinner().with_message("planning quorum sets and generating keys");
    progress.enable_steady_tick(Duration::from_millis(100));
    let quorum_sets = plan_default(&TrafficHistory::new(&chargers, &visits));
    let tolerance = compute_tolerance(&quorum_sets, &Vec::from_iter(0..charger_count as u32))
        .context("cannot prove quorum intersection for this roster")?;
    let names: Vec<&str> = chargers.iter().map(|charger| charger.id.as_str()).collect();
    write_slices(&directory.path.join("slices.json"), &names, &quorum_sets)?;
    // The default plan gives every charger the same set.
    let quorum_set = NamedQuorumSet::from_indexed(&quorum_sets[0], &|charger| names[charger as usize].into());
    let config = toml::to_string(&OfficeConfig { quorum_set })?;
    write_atomically(&directory.path.join(CONFIG_FILE), |output| output.write_all(config.as_bytes()))?;

    for name in [UNISSUED_DIRECTORY, DATA_DIRECTORY] {
        FileDisk::open(&directory.path.join(name))?;
    }
    let mut infos = Vec::new();
    for (charger, daily_sessions) in chargers.iter().zip(count_daily_sessions(charger_count, &visits)) {
        infos.push(ChargerInfo {
            name: charger.id.clone(),
            key: directory.create_charger_key()?,
            valley: charger.valley.clone(),
            position: charger.latitude.zip(charger.longitude).map(|(north, east)| (north as f32, east as f32)),
            daily_sessions,
        });
    }
    let habits = fit_driver_habits(&infos, visits.iter().map(|visit| (visit.driver, visit.charger)));
    let office_key = rand::random::<[u8; 32]>().into();
    let (genesis, identity) = create_genesis(office_key, get_unix_time(), infos, habits, &Openings::default());
    directory.publish_genesis(&GenesisFile { genesis, enrolments: Vec::new() })?;
    // The identity goes last, so an interrupted run leaves no usable office.
    provision_identity(&mut FileDisk::open(&directory.path.join(SECURE_DIRECTORY))?, &identity)?;
    progress.finish_and_clear();

    let network = hex::encode(identity.network);
    if arguments.json {
        println!("{:#}", json!({ "network": network, "charger_count": charger_count, "tolerated_liars": tolerance }));
    } else {
        println!(
            "Founded cooperative {} with {charger_count} chargers in {}",
            &network[..16],
            directory.path.display()
        );
        println!("Liars tolerated: {} against splitting, {} against blocking", tolerance.splitting, tolerance.blocking);
        println!(
            "Give {} to drivers. Run `office enroll-charger` for each charger.",
            directory.path.join(ROSTER_FILE).display()
        );
    }
    Ok(ExitCode::SUCCESS)
}

/// `visits` is sorted by time.
fn count_daily_sessions(charger_count: usize, visits: &[Visit]) -> Vec<f32> {
    let duration_s = visits.first().zip(visits.last()).map_or(0, |(first, last)| last.time - first.time);
    let mut visit_counts = vec![0_u32; charger_count];
    visits.iter().for_each(|visit| visit_counts[visit.charger as usize] += 1);
    visit_counts.into_iter().map(|count| count as f32 * DAY_S as f32 / duration_s.max(DAY_S) as f32).collect()
}
