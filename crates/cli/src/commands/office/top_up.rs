//! `cowbridge office enroll-driver` and `office top-up`: answers to a phone's request file.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use cowbridge_office::Office;
use cowbridge_protocol::TopUpRequest;
use cowbridge_runtime::{FileFormat, RequestFile, get_unix_time};
use serde_json::json;

use super::directory::OfficeDirectory;
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Args)]
pub struct EnrollArguments {
    /// The file written by `phone top-up request`
    request: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The file written by `phone top-up request`
    request: PathBuf,
    /// The energy that the driver has paid for. The request must ask for exactly this much
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    amount_wh: u32,
    /// The payment's unique reference. Repeating it credits nothing and writes the answer again
    #[arg(long)]
    reference: String,
    /// Where to write the answer for `phone top-up apply`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn read_request(office: &Office, path: &Path) -> anyhow::Result<TopUpRequest> {
    let request = RequestFile::read(path)?;
    ensure!(
        request.network == office.get_node().get_identity().network,
        "{} is for another cooperative",
        path.display()
    );
    Ok(request.top_up)
}

pub fn enroll_driver(directory: &OfficeDirectory, arguments: EnrollArguments) -> anyhow::Result<ExitCode> {
    let mut office = directory.open_office()?;
    let request = read_request(&office, &arguments.request)?;
    let driver = office.enroll_driver(request.key, get_unix_time())?.driver;
    if arguments.json {
        println!("{:#}", json!({ "driver": driver }));
    } else {
        println!("Enrolled driver {driver}");
    }
    Ok(ExitCode::SUCCESS)
}

pub fn run_command(directory: &OfficeDirectory, arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (amount_wh, reference) = (arguments.amount_wh, arguments.reference.trim());
    ensure!(!reference.is_empty(), "--reference is empty");
    let mut office = directory.open_office()?;
    let request = read_request(&office, &arguments.request)?;
    let requested_wh: u64 = request.parts_wh.iter().map(|&(_, part_wh)| u64::from(part_wh)).sum();
    ensure!(
        requested_wh == u64::from(amount_wh),
        "{} asks for {}, but --kwh is {}",
        arguments.request.display(),
        format_kwh(requested_wh),
        format_kwh(amount_wh)
    );
    let driver = office.get_registry()?.find_driver(&request.key);
    let driver =
        driver.context("this wallet is not enrolled, or was replaced; run `office enroll-driver` for a new one")?;
    let count_grants =
        |office: &Office| office.get_registry().map(|registry| registry.list_members()[driver as usize].grants.len());
    let previous_grant_count = count_grants(&office)?;
    let update = office.top_up(&request, reference, get_unix_time())?;
    let is_repeated = count_grants(&office)? == previous_grant_count;
    update.write(&arguments.output).context("the payment is credited; repeat the command to write the answer")?;
    if arguments.json {
        println!("{:#}", json!({ "driver": driver, "amount_wh": amount_wh, "is_repeated": is_repeated }));
    } else {
        let verb = if is_repeated { "Already credited" } else { "Credited" };
        println!("{verb} {} to driver {driver}; wrote {}", format_kwh(amount_wh), arguments.output.display());
    }
    Ok(ExitCode::SUCCESS)
}
