//! Commands on one member's phone and account.

use std::path::{Path, PathBuf};

use anyhow::Context;
use cowbridge_office_service::accounts::{Answer, Block, CloseAccount, Collect, EnrollDriver, ReplacePhone, TopUp};
use cowbridge_runtime::{FileFormat, RequestFile};
use cowbridge_treasury::DEFAULT_WAITING_DAYS;
use serde_json::json;

use super::Client;
use super::output::{Output, format_energy};
use crate::units::{format_kwh, parse_kwh};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Credit a member's imported payments to their phone, enrolling it if it is their first
    Collect {
        #[command(flatten)]
        files: PhoneFiles,
        /// The member_id of the phone's owner. Required the first time
        #[arg(long)]
        member: Option<String>,
    },
    /// Enrol the wallet that wrote a request file, without a member
    EnrollDriver {
        /// The file written by `phone top-up request`
        request: PathBuf,
    },
    /// Credit energy that was paid for at the desk, once per reference, and write the answer file for the phone
    TopUp {
        #[command(flatten)]
        files: PhoneFiles,
        /// The energy that the driver has paid for. The request must ask for exactly this much
        #[arg(long = "kwh", value_name = "KWH", value_parser = parse_kwh)]
        amount_wh: u32,
        /// The payment's unique reference. Repeating it credits nothing and writes the answer again
        #[arg(long)]
        reference: String,
    },
    /// Move an account to a new phone, which revokes the old one and unblocks the account
    ReplacePhone {
        #[command(flatten)]
        account: MemberArgument,
        #[command(flatten)]
        files: PhoneFiles,
    },
    /// Revoke a member's phone until `replace-phone`
    Block(MemberArgument),
    /// Close a blocked account for good, and write its credit off
    CloseAccount {
        #[command(flatten)]
        account: MemberArgument,
        /// How long the account must have been blocked, so that its last payments are final
        #[arg(long, value_name = "DAYS", default_value_t = DEFAULT_WAITING_DAYS)]
        waiting_days: u32,
    },
}

#[derive(clap::Args)]
pub struct MemberArgument {
    /// A member_id, or a driver number as '#N'
    pub member: String,
}

#[derive(clap::Args)]
pub struct PhoneFiles {
    /// The file written by `phone top-up request`
    request: PathBuf,
    /// Where to write the answer for `phone top-up apply`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

fn write_answer<T>(answer: Answer<T>, path: &Path) -> anyhow::Result<T> {
    answer.update.write(path).context("the change is recorded; repeat the command to write the answer")?;
    Ok(answer.summary)
}

fn describe_exposure(credit_wh: i64) -> String {
    format!(
        "The old phone works at a charger until this record arrives there, and can spend at most {} kWh.",
        format_energy(credit_wh)
    )
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Collect { files: PhoneFiles { request, output }, member } => {
            let answer = client.call(Collect { request: RequestFile::read(&request)?, member })?;
            let collection = write_answer(answer, &output)?;
            let (amount, count, driver) =
                (format_kwh(collection.amount_wh), collection.payment_count, collection.driver);
            let text =
                format!("Credited {amount} from {count} payments to driver {driver}; wrote {}", output.display());
            Output::new(&collection, text)
        }
        Command::EnrollDriver { request } => {
            let driver = client.call(EnrollDriver { request: RequestFile::read(&request)? })?;
            Output::new(&json!({ "driver": driver }), format!("Enrolled driver {driver}"))
        }
        Command::TopUp { files: PhoneFiles { request, output }, amount_wh, reference } => {
            let answer = client.call(TopUp { request: RequestFile::read(&request)?, amount_wh, reference })?;
            let summary = write_answer(answer, &output)?;
            let (verb, driver) = (if summary.is_repeated { "Already credited" } else { "Credited" }, summary.driver);
            let text = format!("{verb} {} to driver {driver}; wrote {}", format_kwh(amount_wh), output.display());
            Output::new(&summary, text)
        }
        Command::ReplacePhone { account: MemberArgument { member }, files: PhoneFiles { request, output } } => {
            let answer = client.call(ReplacePhone { member, request: RequestFile::read(&request)? })?;
            let change = write_answer(answer, &output)?;
            let exposure = describe_exposure(change.credit_wh);
            Output::new(&change, format!("Wrote {}. The new phone works at once. {exposure}", output.display()))
        }
        Command::Block(MemberArgument { member }) => {
            let change = client.call(Block { member })?;
            Output::new(&change, format!("Blocked driver {}. {}", change.driver, describe_exposure(change.credit_wh)))
        }
        Command::CloseAccount { account: MemberArgument { member }, waiting_days } => {
            let change = client.call(CloseAccount { member, waiting_days })?;
            let text = format!(
                "Closed the account of driver {} and wrote off {} kWh. If you refund it, a payment that becomes final \
                 later is the cooperative's loss, up to that amount.",
                change.driver,
                format_energy(change.credit_wh)
            );
            Output::new(&change, text)
        }
    })
}
