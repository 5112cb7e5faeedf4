//! Commands on one member's account.

use std::path::PathBuf;

use anyhow::Context;
use cowbridge_runtime::FileFormat;
use cowbridge_treasury::{Bookkeeper, DEFAULT_WAITING_DAYS};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::action::parse_absolute_path;
use super::output::{Output, format_energy};
use super::top_up::read_request;
use crate::units::format_kwh;

#[derive(Deserialize, Serialize, clap::Args)]
pub struct MemberArgument {
    /// A member_id, or a driver number as '#N'
    pub member: String,
}

#[derive(Deserialize, Serialize, clap::Args)]
struct PhoneFiles {
    /// The file written by `phone top-up request`
    #[arg(value_parser = parse_absolute_path)]
    request: PathBuf,
    /// Where to write the answer for `phone top-up apply`
    #[arg(long, value_name = "FILE", value_parser = parse_absolute_path)]
    output: PathBuf,
}

#[derive(Deserialize, Serialize, clap::Args)]
pub struct CollectArguments {
    #[command(flatten)]
    files: PhoneFiles,
    /// The member_id of the phone's owner. Required the first time
    #[arg(long)]
    member: Option<String>,
}

#[derive(Deserialize, Serialize, clap::Args)]
pub struct ReplaceArguments {
    #[command(flatten)]
    account: MemberArgument,
    #[command(flatten)]
    files: PhoneFiles,
}

#[derive(Deserialize, Serialize, clap::Args)]
pub struct CloseArguments {
    #[command(flatten)]
    account: MemberArgument,
    /// How long the account must have been blocked, so that its last payments are final
    #[arg(long, value_name = "DAYS", default_value_t = DEFAULT_WAITING_DAYS)]
    waiting_days: u32,
}

#[derive(Deserialize, Serialize, clap::Args)]
pub struct VoidArguments {
    /// The payment's reference
    reference: String,
}

const WRITE_FAILURE: &str = "the change is recorded; repeat the command to write the answer";

fn describe_exposure(credit_wh: i64) -> String {
    format!(
        "The old phone works at a charger until this news arrives there, and can spend at most {} kWh.",
        format_energy(credit_wh)
    )
}

pub fn collect_payments(books: &mut Bookkeeper, arguments: CollectArguments, time: i64) -> anyhow::Result<Output> {
    let PhoneFiles { request, output } = arguments.files;
    let collection =
        books.collect_payments(&read_request(&books.office, &request)?, arguments.member.as_deref(), time)?;
    collection.update.write(&output).context(WRITE_FAILURE)?;
    let (amount, count, driver) = (format_kwh(collection.amount_wh), collection.payment_count, collection.driver);
    let text = format!("Credited {amount} from {count} payments to driver {driver}; wrote {}", output.display());
    Ok(Output::new(&collection, text))
}

pub fn replace_phone(books: &mut Bookkeeper, arguments: ReplaceArguments, time: i64) -> anyhow::Result<Output> {
    let PhoneFiles { request, output } = arguments.files;
    let (change, update) =
        books.replace_phone(&arguments.account.member, read_request(&books.office, &request)?.key, time)?;
    update.write(&output).context(WRITE_FAILURE)?;
    let text =
        format!("Wrote {}. The new phone works at once. {}", output.display(), describe_exposure(change.credit_wh));
    Ok(Output::new(&change, text))
}

pub fn block_account(books: &mut Bookkeeper, arguments: MemberArgument, time: i64) -> anyhow::Result<Output> {
    let change = books.block_account(&arguments.member, time)?;
    Ok(Output::new(&change, format!("Blocked driver {}. {}", change.driver, describe_exposure(change.credit_wh))))
}

pub fn close_account(books: &mut Bookkeeper, arguments: CloseArguments, time: i64) -> anyhow::Result<Output> {
    let change = books.close_account(&arguments.account.member, arguments.waiting_days, time)?;
    let text = format!(
        "Closed the account of driver {} and wrote off {} kWh. If you refund it, a payment that becomes final later is \
         the cooperative's loss, up to that amount.",
        change.driver,
        format_energy(change.credit_wh)
    );
    Ok(Output::new(&change, text))
}

pub fn void_payment(books: &mut Bookkeeper, VoidArguments { reference }: VoidArguments) -> anyhow::Result<Output> {
    books.void_payment(&reference)?;
    Ok(Output::new(&json!({ "reference": reference }), format!("Voided payment {reference}")))
}
