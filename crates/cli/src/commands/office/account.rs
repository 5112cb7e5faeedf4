//! Commands on one member's phone and account.

use std::io::{IsTerminal, stderr, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cowbridge_office::ReserveGrant;
use cowbridge_office_service::accounts::{Answer, Block, CloseAccount, Collect, EnrollDriver, ReplacePhone, TopUp};
use cowbridge_office_service::phones::FindSharedAccount;
use cowbridge_office_service::reports::GetMember;
use cowbridge_office_service::reserves::GrantReserve;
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
        /// The member's name, as a check on --member. Without it, a terminal asks before a first phone is enrolled
        #[arg(long, requires = "member")]
        name: Option<String>,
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
    /// Grant credit from a driver's reserve to the chargers that their wallet names, once
    GrantReserve {
        /// The file written by `phone reserve request`
        request: PathBuf,
        /// Where to write the answer for `phone reserve apply`
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Move an account to a new phone, which revokes the old one and unblocks the account
    ReplacePhone {
        #[command(flatten)]
        account: MemberArgument,
        #[command(flatten)]
        files: PhoneFiles,
    },
    /// Revoke one phone, or all of a member's, until `replace-phone`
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
    /// A member_id, a driver number as '#N', or one of several phones as 'MEMBER/NAME'
    pub member: String,
}

#[derive(clap::Args)]
pub struct PhoneFiles {
    /// The file written by `phone top-up request`
    pub request: PathBuf,
    /// Where to write the answer for `phone top-up apply`
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
}

pub fn write_answer<T>(answer: Answer<T>, path: &Path) -> anyhow::Result<T> {
    answer.update.write(path).context("the change is recorded; repeat the command to write the answer")?;
    Ok(answer.summary)
}

/// A mistyped member ID would give one member's account to another's phone.
fn confirm_member(client: &Client, member: &str, expected_name: Option<&str>) -> anyhow::Result<()> {
    let row = client.call(GetMember { member: member.into() })?;
    let name = row.name.as_deref().unwrap_or_default();
    if let Some(expected_name) = expected_name {
        ensure!(row.has_name(expected_name), "member={member:?} is {name:?}, not --name={expected_name:?}");
    } else if row.driver.is_none() && stdin().is_terminal() && stderr().is_terminal() {
        eprint!("Is this the phone of {name}? [y/N] ");
        let answer = stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "the phone was not enrolled");
    }
    Ok(())
}

pub fn describe_exposure(credit_wh: i64) -> String {
    format!(
        "The old phone works at a charger until this record arrives there, and can spend at most {} kWh.",
        format_energy(credit_wh)
    )
}

fn describe_reserve_grant(grant: &ReserveGrant) -> String {
    if grant.is_outdated {
        return "Granted nothing: the driver has a later grant than this request knows of, which the answer brings"
            .into();
    }
    let [granted, recalled] = [&grant.parts_wh, &grant.recalls_wh]
        .map(|parts_wh| format_kwh(parts_wh.iter().map(|&(_, part_wh)| u64::from(part_wh)).sum::<u64>()));
    format!("Granted {granted} from the reserve, and recalled {recalled} into it")
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Collect { files: PhoneFiles { request, output }, member, name } => {
            member.iter().try_for_each(|member| confirm_member(client, member, name.as_deref()))?;
            let answer = client.call(Collect { request: RequestFile::read(&request)?, member })?;
            let collection = write_answer(answer, &output)?;
            let (amount, count) = (format_kwh(collection.amount_wh), collection.payment_count);
            let owner = collection.name.iter().map(|name| format!("{name}, ")).collect::<String>();
            let mut text = format!(
                "Credited {amount} from {count} payments to {owner}driver {}; wrote {}",
                collection.driver,
                output.display()
            );
            text += &super::recovery::describe_held_payments(collection.held_payment_count);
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
        Command::GrantReserve { request, output } => {
            let grant = write_answer(client.call(GrantReserve { request: FileFormat::read(&request)? })?, &output)?;
            Output::new(&grant, format!("{}; wrote {}", describe_reserve_grant(&grant), output.display()))
        }
        Command::ReplacePhone { account: MemberArgument { member }, files: PhoneFiles { request, output } } => {
            let answer = client.call(ReplacePhone { member, request: RequestFile::read(&request)? })?;
            let change = write_answer(answer, &output)?;
            let exposure = describe_exposure(change.credit_wh);
            Output::new(&change, format!("Wrote {}. The new phone works at once. {exposure}", output.display()))
        }
        Command::Block(MemberArgument { member }) => {
            let (change, row) = (client.call(Block { member: member.clone() })?, client.call(GetMember { member })?);
            let phones = if row.phone_count > 1 { "all phones".into() } else { format!("driver {}", change.driver) };
            Output::new(&change, format!("Blocked {phones}. {}", describe_exposure(change.credit_wh)))
        }
        Command::CloseAccount { account: MemberArgument { member }, waiting_days } => {
            let is_shared = client.call(FindSharedAccount { member: member.clone() })?.is_some();
            let closure = client.call(CloseAccount { member, waiting_days })?;
            let text = closure.change.as_ref().map_or("Closed the account, which had no phone".into(), |change| {
                if is_shared {
                    return format!(
                        "Closed it. {} kWh return to the shared balance once the chargers have confirmed that they are \
                         unspent. `office refund` makes the balance of a closed membership payable.",
                        format_energy(change.credit_wh)
                    );
                }
                format!(
                    "Closed the account of driver {} and wrote off {} kWh. `office refund` makes it payable; a payment \
                     that becomes final after that is the cooperative's loss, up to that amount.",
                    change.driver,
                    format_energy(change.credit_wh)
                )
            });
            Output::new(&closure, text)
        }
    })
}
