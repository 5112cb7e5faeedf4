//! `cowbridge charger`.

mod run;

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_runtime::ChargerConfig;

#[derive(clap::Args)]
pub struct Arguments {
    /// The charger's configuration
    #[arg(long, short, global = true, value_name = "FILE", default_value = "charger.toml")]
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Sell energy and exchange news with phones, until terminated
    Run(run::Arguments),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = ChargerConfig::read(&arguments.config)?;
    match arguments.command {
        Command::Run(arguments) => run::run_command(&config, arguments),
    }
}
