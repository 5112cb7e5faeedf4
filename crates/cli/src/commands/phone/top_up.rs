//! `cowbridge phone top-up`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use cowbridge_protocol::{RESERVE, WalletUpdate};
use cowbridge_runtime::{FileFormat, RequestFile, get_unix_time};

use super::balance::print_balance;
use super::directory::{PhoneDirectory, find_usable_charger};
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Split a purchase among chargers, and write the request for the office
    Request(RequestArguments),
    /// Take the office's answer into the wallet. Applying one twice changes nothing
    Apply {
        /// The file written by `office top-up`
        answer: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct RequestArguments {
    /// The energy to buy
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    amount_wh: u32,
    /// Place all of it at this charger, instead of where the wallet expects it to be needed
    #[arg(long, value_name = "NAME")]
    charger: Option<String>,
    /// Where to write the request. It holds no secret key
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run_command(directory: &PhoneDirectory, command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Request(arguments) => write_request(directory, arguments)?,
        Command::Apply { answer } => apply_answer(directory, &answer)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn write_request(directory: &PhoneDirectory, arguments: RequestArguments) -> anyhow::Result<()> {
    let phone = directory.inspect_phone()?;
    let mut top_up = phone.request_top_up(arguments.amount_wh, get_unix_time());
    if let Some(name) = &arguments.charger {
        top_up.parts_wh = vec![(find_usable_charger(&phone, name)?, arguments.amount_wh)];
    } else {
        phone.require_known_area().context("run `phone usual-chargers`, or pass --charger")?;
    }
    ensure!(!top_up.parts_wh.is_empty(), "every charger in the roster is retired, convicted or accused");
    let request = RequestFile { network: *phone.get_directory().get_network(), top_up };
    request.write_output(&arguments.output)?;
    println!("Wrote {}, which asks for {}:", arguments.output.display(), format_kwh(arguments.amount_wh));
    for &(charger, amount_wh) in &request.top_up.parts_wh {
        let name = if charger == RESERVE { "the office".into() } else { phone.get_directory().format_charger(charger) };
        println!("  {} at {name}", format_kwh(amount_wh));
    }
    if arguments.charger.is_none() && !phone.knows_usual_chargers() {
        println!("The wallet knows none of your chargers yet. `phone usual-chargers` gives a better split.");
    }
    Ok(())
}

pub fn apply_answer(directory: &PhoneDirectory, path: &Path) -> anyhow::Result<()> {
    let (mut phone, time) = (directory.open_phone()?, get_unix_time());
    let update = WalletUpdate::read(path)?;
    phone.apply_update(&update).with_context(|| format!("cannot apply {}", path.display()))?;
    phone.save_relay(time)?;
    print_balance(&phone, time);
    if update.signature.is_none() {
        println!("This answer has no signature. Its credit is usable, and appears once a charger has reported it.");
    }
    Ok(())
}
