//! `cowbridge office enroll-driver` and `office top-up`: answers to a phone's request file.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cowbridge_office::Office;
use cowbridge_protocol::TopUpRequest;
use cowbridge_runtime::{FileFormat, RequestFile};
use cowbridge_treasury::Bookkeeper;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::action::parse_absolute_path;
use super::output::Output;
use crate::units::{format_kwh, parse_kwh};

#[derive(Deserialize, Serialize, clap::Args)]
pub struct EnrollArguments {
    /// The file written by `phone top-up request`
    #[arg(value_parser = parse_absolute_path)]
    request: PathBuf,
}

#[derive(Deserialize, Serialize, clap::Args)]
pub struct Arguments {
    /// The file written by `phone top-up request`
    #[arg(value_parser = parse_absolute_path)]
    request: PathBuf,
    /// The energy that the driver has paid for. The request must ask for exactly this much
    #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
    amount_wh: u32,
    /// The payment's unique reference. Repeating it credits nothing and writes the answer again
    #[arg(long)]
    reference: String,
    /// Where to write the answer for `phone top-up apply`
    #[arg(long, value_name = "FILE", value_parser = parse_absolute_path)]
    output: PathBuf,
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

pub fn enroll_driver(books: &mut Bookkeeper, arguments: EnrollArguments, time: i64) -> anyhow::Result<Output> {
    let request = read_request(&books.office, &arguments.request)?;
    let driver = books.office.enroll_driver(request.key, time)?.driver;
    books.refresh_if_complete(time)?;
    Ok(Output::new(&json!({ "driver": driver }), format!("Enrolled driver {driver}")))
}

pub fn credit_energy(books: &mut Bookkeeper, arguments: Arguments, time: i64) -> anyhow::Result<Output> {
    let (amount_wh, reference) = (arguments.amount_wh, arguments.reference.trim());
    ensure!(!reference.is_empty(), "--reference is empty");
    let office = &mut books.office;
    let request = read_request(office, &arguments.request)?;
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
    let is_repeated = office.find_top_up(reference)?.is_some();
    let update = office.top_up(&request, reference, time)?;
    update.write(&arguments.output).context("the payment is credited; repeat the command to write the answer")?;
    books.refresh_if_complete(time)?;
    let verb = if is_repeated { "Already credited" } else { "Credited" };
    let text = format!("{verb} {} to driver {driver}; wrote {}", format_kwh(amount_wh), arguments.output.display());
    Ok(Output::new(&json!({ "driver": driver, "amount_wh": amount_wh, "is_repeated": is_repeated }), text))
}
