//! `cowbridge demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_audit::{LedgerRow, Outcome, RunRecord};
use cowbridge_office::DEFAULT_DRIVER_LIMIT_WH;
use cowbridge_protocol::{ChargerId, HOUR_S};
use cowbridge_scenario::{Fault, FaultKind, Scenario, build_demo_scenario};
use cowbridge_slices::{QuorumPlan, TrafficHistory, plan_default};
use cowbridge_testbed::cluster::Setup;
use cowbridge_testbed::{AllowanceOptions, SimOptions, simulate};

use super::cluster::{WorkerArguments, replay_locally, save_run};
use super::replay::{print_report, save_quorum_sets};

const SEED: u64 = 1;
const ALLOWANCE_DAY_COUNT: f64 = 3.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the scenario, the run record and the report
    #[arg(long, value_name = "DIR", default_value = "cowbridge-demo")]
    output_directory: PathBuf,
    #[command(flatten)]
    workers: WorkerArguments,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (scenario, directory) = (build_demo_scenario(), &arguments.output_directory);
    let quorum_sets = plan_default(&TrafficHistory::from_scenario(&scenario));
    save_quorum_sets(&scenario, &quorum_sets, directory)?;
    scenario.write(&directory.join("scenario"))?;
    let (charger_count, driver_count) = (scenario.chargers.len(), scenario.driver_ids.len());
    eprintln!(
        "Replaying {} plug-ins of {driver_count} phones at {charger_count} charger processes.",
        scenario.contacts.len()
    );
    let setup = Setup::new(&scenario, quorum_sets.clone(), SEED, AllowanceOptions::default())?;
    let run = replay_locally(&scenario, &setup, directory, &arguments.workers)?;
    let mut outcomes =
        Vec::from_iter(scenario.faults.iter().filter_map(|fault| describe_outcome(&scenario, &run.record, fault)));
    outcomes.push(describe_allowance(&scenario, &quorum_sets, &run.record)?);
    let report = save_run(&scenario, run, directory)?;
    if !arguments.json {
        println!("\n{}\n", outcomes.join("\n\n"));
    }
    print_report(&report, directory, arguments.json)
}

/// Simulates the scenario again with a rescue allowance, and compares that with `record`.
fn describe_allowance(scenario: &Scenario, quorum_sets: &QuorumPlan, record: &RunRecord) -> anyhow::Result<String> {
    let (day_count, driver_limit_wh) = (Some(ALLOWANCE_DAY_COUNT), DEFAULT_DRIVER_LIMIT_WH);
    let allowance = AllowanceOptions { day_count, driver_limit_wh, ..AllowanceOptions::default() };
    let options = SimOptions {
        seed: SEED,
        thread_count: 1,
        allowance,
        office_commands: &[],
        voting_rules: Default::default(),
        shortening: None,
        report_progress: &|| {},
    };
    let simulated = simulate(scenario, quorum_sets, &options)?;
    let is_honest = |driver, charger| !scenario.is_cheating(driver) && !scenario.is_tampered(charger);
    let contacts = scenario.contacts.iter().filter(|row| is_honest(row.driver, row.charger));
    let demand_wh: f64 = contacts.map(|row| f64::from(row.delivered_wh)).sum();
    let sum_delivered_wh = |is_selected: &dyn Fn(u32, ChargerId) -> bool| {
        [record, &simulated].map(|record| {
            let rows = record.plug_ins.iter().filter(|row| is_selected(row.driver, row.charger));
            rows.map(|row| f64::from(row.delivered_wh)).sum::<f64>()
        })
    };
    let [served_without, served_with] = sum_delivered_wh(&is_honest).map(|served_wh| 100.0 * served_wh / demand_wh);
    let [cloned_wh, cloned_with_wh] = sum_delivered_wh(&|driver, _| scenario.is_cheating(driver));
    Ok(format!(
        "Rescue allowance: there was none, and honest drivers got {served_without:.1}% of their demand.\n  \
         Simulated with --allowance-days {ALLOWANCE_DAY_COUNT}, they get {served_with:.1}%, and the cloned wallet takes \
         {:.1} kWh more.",
        (cloned_with_wh - cloned_wh) / 1e3
    ))
}

fn describe_outcome(scenario: &Scenario, record: &RunRecord, fault: &Fault) -> Option<String> {
    match fault.kind {
        FaultKind::Equivocate { .. } => Some(describe_equivocator(scenario, record, fault)),
        FaultKind::CloneWallet => Some(describe_cloned_wallet(scenario, record, fault.target)),
        FaultKind::Crash => Some(describe_crash(scenario, record, fault)),
        _ => None,
    }
}

fn describe_equivocator(scenario: &Scenario, record: &RunRecord, fault: &Fault) -> String {
    let hours = Vec::from_iter(
        record.convictions.iter().filter(|row| row.charger == ChargerId(fault.target)).map(|row| row.time / HOUR_S),
    );
    let honest_count = scenario.list_surviving_honest_chargers().len();
    let result = match hours.first().zip(hours.last()) {
        Some((first, last)) => format!(
            "The first proof appeared at hour {first}; by hour {last}, {} of {honest_count} honest chargers held one.",
            hours.len()
        ),
        None => "No charger obtained a proof.".into(),
    };
    let (id, start_hour) = (scenario.get_charger_id(ChargerId(fault.target)), fault.time / HOUR_S);
    format!("Equivocation: charger {id} signed two histories from hour {start_hour}.\n  {result}")
}

fn describe_cloned_wallet(scenario: &Scenario, record: &RunRecord, driver: u32) -> String {
    let requests_wh =
        Vec::from_iter(scenario.contacts.iter().filter(|row| row.driver == driver).map(|row| row.requested_wh));
    let cap_wh: u32 = scenario.topups.iter().filter(|row| row.driver == driver).map(|row| row.amount_wh).sum();
    let delivered_wh: u32 = record.plug_ins.iter().filter(|row| row.driver == driver).map(|row| row.delivered_wh).sum();
    let spent_wh: i64 = record.ledger.iter().filter(|row| row.driver == Some(driver)).map(|row| row.debit_wh).sum();
    format!(
        "Cloned wallet: driver {} had {:.1} kWh of credit, and asked {} chargers for {:.1} kWh in all.\n  \
         They delivered {:.1} kWh, and the final ledger debits {:.1} kWh.",
        scenario.get_driver_id(driver),
        f64::from(cap_wh) / 1e3,
        requests_wh.len(),
        f64::from(requests_wh.iter().sum::<u32>()) / 1e3,
        f64::from(delivered_wh) / 1e3,
        spent_wh as f64 / 1e3
    )
}

fn describe_crash(scenario: &Scenario, record: &RunRecord, fault: &Fault) -> String {
    let plug_ins = || record.plug_ins.iter().filter(|row| row.charger == ChargerId(fault.target));
    let failed_count = plug_ins().filter(|row| row.outcome == Outcome::Failed).count();
    let receipts = Vec::from_iter(plug_ins().filter_map(|row| row.get_receipt()));
    let is_in_ledger = |hash| record.ledger.iter().any(|row: &LedgerRow| row.entry_hash == hash);
    format!(
        "Crash: charger {} got SIGKILL in its first contact after hour {}, and restarted at hour {}.\n  \
         Failed plug-ins there: {failed_count}. Of its {} receipts, {} are in the final ledger.",
        scenario.get_charger_id(ChargerId(fault.target)),
        fault.time / HOUR_S,
        fault.until.unwrap_or(scenario.get_end_time()) / HOUR_S,
        receipts.len(),
        receipts.iter().filter(|receipt| is_in_ledger(receipt.entry_hash)).count()
    )
}
