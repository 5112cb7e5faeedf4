//! `cowbridge scenario`: creates scenario directories.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use cowbridge_scenario::{
    DAY_S, FaultKind, GeneratorOptions, ImportOptions, Scenario, build_demo_scenario, generate_scenario,
    import_session_log,
};
use indicatif::ProgressBar;
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Turn a CSV log of charging sessions into a scenario
    Import(ImportArguments),
    /// Generate a small random scenario
    Generate(GenerateArguments),
    /// Copy a scenario, and tamper with two chargers of every digest group
    AddColluders(ColluderArguments),
    /// Write the scenario that `cowbridge demo` runs
    Demo(OutputArguments),
}

#[derive(clap::Args)]
struct OutputArguments {
    /// Directory to write; it must be empty or not exist
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct ImportArguments {
    /// CSV file with one row per session, in any order
    session_log: PathBuf,
    /// Column with the date and time of the plug-in
    #[arg(long, default_value_t = ImportOptions::default().time_column)]
    time_column: String,
    /// Column that identifies the driver
    #[arg(long, default_value_t = ImportOptions::default().driver_column)]
    driver_column: String,
    /// Column that identifies the charger
    #[arg(long, default_value_t = ImportOptions::default().charger_column)]
    charger_column: String,
    /// Column with the delivered energy in kWh
    #[arg(long, default_value_t = ImportOptions::default().energy_column)]
    energy_column: String,
    /// Chargers in the form of chargers.csv [default: the log's chargers, busiest first, with its `valley` column]
    #[arg(long, value_name = "FILE")]
    roster: Option<PathBuf>,
    /// Days at the start of the log that wallets and the planner learn from, and that are not replayed
    #[arg(long, default_value_t = ImportOptions::default().history_day_count)]
    history_days: u16,
    /// Days without sales to append, so that the ledgers can converge
    #[arg(long, default_value_t = ImportOptions::default().drain_day_count)]
    drain_days: u16,
    /// Credit that a driver buys at a time
    #[arg(long, default_value_t = ImportOptions::default().topup_wh)]
    topup_wh: u32,
    /// Link budget of each contact
    #[arg(long, default_value_t = ImportOptions::default().window_bytes)]
    window_bytes: u32,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
struct GenerateArguments {
    /// Seed of the random number generator
    #[arg(long, default_value_t = GeneratorOptions::default().seed)]
    seed: u64,
    /// Draw the sizes and the faults from the seed too
    #[arg(long)]
    #[arg(conflicts_with_all = ["chargers", "valleys", "drivers", "days", "drain_days", "window_bytes", "faults"])]
    swarm: bool,
    /// Number of chargers
    #[arg(long, default_value_t = GeneratorOptions::default().charger_count)]
    chargers: u32,
    /// Number of valleys
    #[arg(long, default_value_t = GeneratorOptions::default().valley_count)]
    valleys: u32,
    /// Number of drivers
    #[arg(long, default_value_t = GeneratorOptions::default().driver_count)]
    drivers: u32,
    /// Days with sales
    #[arg(long, default_value_t = GeneratorOptions::default().day_count)]
    days: u32,
    /// Following days without sales
    #[arg(long, default_value_t = GeneratorOptions::default().drain_day_count)]
    drain_days: u32,
    /// Link budget of each contact
    #[arg(long, default_value_t = GeneratorOptions::default().window_bytes)]
    window_bytes: u32,
    /// Comma-separated fault kinds; each element schedules one fault
    #[arg(long, value_delimiter = ',', value_parser = build_fault_parser())]
    faults: Vec<FaultKind>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
struct ColluderArguments {
    /// Scenario directory
    scenario: PathBuf,
    /// What the chargers do
    #[arg(long, default_value = "split_authorizations", value_parser = build_fault_parser())]
    kind: FaultKind,
    /// When they begin
    #[arg(long, value_name = "SECONDS", default_value_t = DAY_S as u32)]
    time: u32,
    #[command(flatten)]
    output: OutputArguments,
}

fn build_fault_parser() -> impl TypedValueParser<Value = FaultKind> {
    PossibleValuesParser::new(FaultKind::ALL.map(|kind| kind.get_name()))
        .map(|name| FaultKind::from_name(&name).expect("the parser admits only names of kinds"))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Import(arguments) => {
            let options = ImportOptions {
                time_column: arguments.time_column,
                driver_column: arguments.driver_column,
                charger_column: arguments.charger_column,
                energy_column: arguments.energy_column,
                roster_path: arguments.roster,
                history_day_count: arguments.history_days,
                drain_day_count: arguments.drain_days,
                topup_wh: arguments.topup_wh,
                window_bytes: arguments.window_bytes,
            };
            write_scenario(&arguments.output, || Ok(import_session_log(&arguments.session_log, &options)?))
        }
        Command::Generate(arguments) if arguments.swarm => write_scenario(&arguments.output, || {
            Ok(generate_scenario(&GeneratorOptions::draw_from_seed(arguments.seed))?)
        }),
        Command::Generate(arguments) => {
            let options = GeneratorOptions {
                seed: arguments.seed,
                charger_count: arguments.chargers,
                valley_count: arguments.valleys,
                driver_count: arguments.drivers,
                day_count: arguments.days,
                drain_day_count: arguments.drain_days,
                window_bytes: arguments.window_bytes,
                fault_kinds: arguments.faults,
            };
            write_scenario(&arguments.output, || Ok(generate_scenario(&options)?))
        }
        Command::AddColluders(ColluderArguments { scenario, kind, time, output }) => write_scenario(&output, || {
            anyhow::ensure!(kind.is_tampering(), "--kind {} is not a fault of tampered chargers", kind.get_name());
            let mut scenario = Scenario::load(&scenario)?;
            scenario.add_colluding_pairs(&kind, time.into(), cowbridge_protocol::MAX_SECTION_LOG_COUNT);
            Ok(scenario)
        }),
        Command::Demo(output) => write_scenario(&output, || Ok(build_demo_scenario())),
    }
}

fn write_scenario(
    output: &OutputArguments,
    build: impl FnOnce() -> anyhow::Result<Scenario>,
) -> anyhow::Result<ExitCode> {
    let directory = &output.output_directory;
    let has_files = directory.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    anyhow::ensure!(!has_files, "--output-directory {} is not empty; choose a new directory", directory.display());
    let progress = ProgressBar::new_spinner().with_message("writing the scenario");
    progress.enable_steady_tick(Duration::from_millis(100));
    let scenario = build()?;
    scenario.write(directory)?;
    progress.finish_and_clear();

    let (charger_count, driver_count) = (scenario.chargers.len(), scenario.driver_ids.len());
    let (contact_count, day_count) = (scenario.contacts.len(), scenario.get_end_time() / DAY_S + 1);
    let sale_count = scenario.contacts.iter().filter(|contact| contact.requested_wh > 0).count();
    let demand_wh: u64 = scenario.contacts.iter().map(|contact| u64::from(contact.delivered_wh)).sum();
    if output.json {
        let summary = json!({
            "charger_count": charger_count, "driver_count": driver_count, "contact_count": contact_count,
            "day_count": day_count, "sale_count": sale_count, "demand_wh": demand_wh,
        });
        println!("{summary:#}");
    } else {
        println!(
            "Wrote {}: {charger_count} chargers, {driver_count} drivers, {contact_count} contacts in {day_count} days, \
             {sale_count} of them sales of {demand_wh} Wh in all",
            directory.display()
        );
    }
    Ok(ExitCode::SUCCESS)
}
