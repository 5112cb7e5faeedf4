//! `cowbridge charger check-board`.

use std::path::PathBuf;
use std::process::ExitCode;

use cowbridge_charger_service::installation::{BoardCheck, System, check_board};
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the checks as JSON
    #[arg(long)]
    json: bool,
    /// Check the system below this directory. For tests
    #[arg(long, value_name = "DIR", default_value = "/")]
    root: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let checks = check_board(&System::new(&arguments.root)?)?;
    let is_passed = checks.iter().all(|check| check.is_passed);
    if arguments.json {
        println!("{:#}", json!({"is_passed": is_passed, "checks": checks}));
    } else {
        for BoardCheck { name, is_passed, description } in &checks {
            println!("{name:12} {:7} {description}", if *is_passed { "ok" } else { "FAILED" });
        }
        println!("This board {} run a charger.", if is_passed { "can" } else { "cannot reliably" });
    }
    Ok(if is_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
