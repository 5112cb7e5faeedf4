//! One module per subcommand.

mod audit;
mod charger;
#[cfg(feature = "testbed")]
mod check;
#[cfg(feature = "testbed")]
mod cluster;
#[cfg(feature = "testbed")]
mod demo;
#[cfg(feature = "testbed")]
mod limit;
mod meter_values;
mod office;
#[cfg(feature = "testbed")]
mod office_events;
mod phone;
mod planner_inputs;
#[cfg(feature = "testbed")]
mod progress;
mod proof;
mod release;
#[cfg(feature = "testbed")]
mod replay;
#[cfg(feature = "testbed")]
mod scenario;
#[cfg(feature = "testbed")]
mod sim;
mod slices;
#[cfg(feature = "testbed")]
mod voting_rules;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a cooperative, enrol chargers and drivers, and sell credit
    Office(office::Arguments),
    /// Run and maintain a charger
    Charger(charger::Arguments),
    /// Hold a driver's wallet, pay, and carry updates between chargers
    Phone(phone::Arguments),
    /// Recompute hosts' payouts from signed entries, and compare them with the office's figures. Exits with 1 if they differ
    Audit(audit::Arguments),
    /// Export, explain and verify evidence against a charger
    #[command(subcommand)]
    Proof(proof::Command),
    /// Create, sign and verify the release files that phones carry to chargers
    #[command(subcommand)]
    Release(release::Command),
    /// Compute the time to finality with unlimited bandwidth
    #[cfg(feature = "testbed")]
    Limit(limit::Arguments),
    /// Import or generate a scenario
    #[cfg(feature = "testbed")]
    Scenario(scenario::Arguments),
    /// Replay a scenario in one process
    #[cfg(feature = "testbed")]
    Sim(sim::Arguments),
    /// Replay a scenario on real processes, sockets and disks, on one machine or many
    #[cfg(feature = "testbed")]
    Cluster(Box<cluster::Arguments>),
    /// Replay a small built-in scenario with a Byzantine node, a cloned wallet and a crash
    #[cfg(feature = "testbed")]
    Demo(demo::Arguments),
    /// Judge a run record against each promise
    #[cfg(feature = "testbed")]
    Check(check::Arguments),
    /// Plan and check quorum sets
    #[command(subcommand)]
    Slices(slices::Command),
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Office(arguments) => office::run_command(arguments),
        Command::Charger(arguments) => charger::run_command(arguments),
        Command::Phone(arguments) => phone::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Limit(arguments) => limit::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Scenario(arguments) => scenario::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Check(arguments) => check::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Sim(arguments) => sim::run_command(arguments),
        #[cfg(feature = "testbed")]
        Command::Cluster(arguments) => cluster::run_command(*arguments),
        #[cfg(feature = "testbed")]
        Command::Demo(arguments) => demo::run_command(arguments),
        Command::Audit(arguments) => audit::run_command(arguments),
        Command::Proof(command) => proof::run_command(command),
        Command::Release(command) => release::run_command(command),
        Command::Slices(command) => slices::run_command(command),
    }
}
