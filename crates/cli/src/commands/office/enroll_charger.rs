//! `cowbridge office enroll-charger`.

use cowbridge_office_service::charger_keys::EnrollCharger;

use super::Client;
use super::machine::MachineArguments;
use super::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A charger_id of the roster, or with --valley the name of a new charger
    name: String,
    #[command(flatten)]
    machine: MachineArguments,
    /// After a restore or a reboot without a mirror: confirm that this founding charger has never been issued
    #[arg(long)]
    never_issued: bool,
    /// The valley of a new charger
    #[arg(long)]
    valley: Option<String>,
    /// The latitude of a new charger, in degrees
    #[arg(long, requires_all = ["longitude", "valley"], allow_negative_numbers = true)]
    latitude: Option<f32>,
    /// The longitude of a new charger, in degrees
    #[arg(long, requires = "latitude", allow_negative_numbers = true)]
    longitude: Option<f32>,
}

pub fn run_command(client: &Client, arguments: Arguments) -> anyhow::Result<Output> {
    let Arguments { name, machine, never_issued, valley, latitude, longitude } = arguments;
    let is_only_office = machine.only_office;
    let machine = machine.prepare_machine(client.is_dry_run)?;
    let (request, is_never_issued) = (machine.request.clone(), never_issued);
    let position = latitude.zip(longitude);
    machine.deliver_answer(client.call(EnrollCharger {
        name,
        request,
        valley,
        position,
        is_never_issued,
        is_only_office,
    })?)
}
