//! A member's further phones.

use anyhow::anyhow;
use cowbridge_office::PhoneTerms;
use cowbridge_office_service::phones::{
    AddPhone, ChangePhone, FindSharedAccount, InvitePhone, MonthlyLimit, RemovePhone, RevokePhoneInvitation,
};
use cowbridge_office_service::reports::{GetCurrency, GetMember};
use cowbridge_runtime::{FileFormat, RequestFile};
use cowbridge_treasury::{DEFAULT_WAITING_DAYS, format_decimal};
use serde_json::json;

use super::Client;
use super::account::{PhoneFiles, describe_exposure, write_answer};
use super::invitation::describe_invitation;
use super::output::{Output, Table};
use crate::units::{format_kwh, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a member's phones and their open invitations, with the shared balance
    List { member: String },
    /// Print a single-use code with which a further phone joins in the app
    Invite(NewPhone),
    /// Make the unused code for a further phone invalid
    RevokeInvitation { member: String, name: String },
    /// Enrol the wallet that wrote a request file as a further phone, and credit its share
    Add {
        #[command(flatten)]
        phone: NewPhone,
        #[command(flatten)]
        files: PhoneFiles,
    },
    /// Change a phone's name or monthly limit. It keeps the credit that it has
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Set {
        #[command(flatten)]
        phone: PhoneArgument,
        #[arg(long, group = "change")]
        name: Option<String>,
        /// The most credit that the phone gets from the member's payments in a calendar month, such as 150.00
        #[arg(long, value_name = "AMOUNT", group = "change")]
        monthly_limit: Option<String>,
        #[arg(long, group = "change", conflicts_with = "monthly_limit")]
        no_limit: bool,
    },
    /// Block a phone for good. Its credit returns to the member's shared balance after the waiting time
    Remove(PhoneArgument),
}

#[derive(clap::Args)]
pub struct PhoneArgument {
    /// 'MEMBER/NAME', a driver number as '#N', or a member who has only one phone
    phone: String,
}

#[derive(clap::Args)]
pub struct NewPhone {
    member: String,
    /// The name of the phone on statements, such as 'Van 2'
    name: String,
    /// The most credit that the phone gets from the member's payments in a calendar month, such as 150.00
    #[arg(long, value_name = "AMOUNT")]
    monthly_limit: Option<String>,
}

fn parse_limit_minor(client: &Client, text: Option<String>) -> anyhow::Result<Option<i64>> {
    let Some(text) = text else { return Ok(None) };
    let limit_minor = cowbridge_tables::parse_fixed_point(&text, client.call(GetCurrency)?.decimal_places);
    Ok(Some(limit_minor.map_err(|error| anyhow!("--monthly-limit={text:?} {error}"))?))
}

impl NewPhone {
    fn parse_terms(self, client: &Client) -> anyhow::Result<(String, PhoneTerms)> {
        Ok((
            self.member,
            PhoneTerms { name: self.name, monthly_limit_minor: parse_limit_minor(client, self.monthly_limit)? },
        ))
    }
}

fn list_phones(client: &Client, member: String) -> anyhow::Result<Output> {
    let Some(account) = client.call(FindSharedAccount { member: member.clone() })? else {
        let count =
            if client.call(GetMember { member })?.has_phone() { "one phone, without a limit" } else { "no phone" };
        return Ok(Output::new(&json!(null), format!("The member has {count}")));
    };
    let currency = client.call(GetCurrency)?;
    let format_money =
        |minor: Option<i64>| minor.map(|minor| format_decimal(minor, currency.decimal_places)).unwrap_or_default();
    let phones = account.phones.iter().map(|phone| {
        let amounts = [Some(phone.credit_minor), Some(phone.drawn_minor), phone.monthly_limit_minor].map(format_money);
        [[phone.name.clone(), phone.format_key(), <&str>::from(phone.state).into()], amounts].concat()
    });
    let invitations = account.invitations.iter().map(|row| {
        let state = format!("invited until {}", format_time(row.expiry_time));
        [[row.name.clone(), String::new(), state], [None, None, row.monthly_limit_minor].map(format_money)].concat()
    });
    let columns = &["phone", "driver", "state", "credit", "given_this_month", "monthly_limit"];
    let table = Table { columns, rows: phones.chain(invitations).collect() }.format_text();
    Ok(Output::new(&account, format!("{table}\nShared balance: {}", currency.format_amount(account.balance_minor))))
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::List { member } => list_phones(client, member)?,
        Command::Invite(phone) => {
            let (member, terms) = phone.parse_terms(client)?;
            describe_invitation(&client.call(InvitePhone { member, terms })?)
        }
        Command::RevokeInvitation { member, name } => {
            client.call(RevokePhoneInvitation { member: member.clone(), name: name.clone() })?;
            Output::new(&json!({ "member": member, "name": name }), format!("Revoked the invitation for {name}"))
        }
        Command::Add { phone, files: PhoneFiles { request, output } } => {
            let (member, terms) = phone.parse_terms(client)?;
            let summary =
                write_answer(client.call(AddPhone { member, terms, request: RequestFile::read(&request)? })?, &output)?;
            let (name, amount) = (summary.name.as_deref().unwrap_or_default(), format_kwh(summary.amount_wh));
            Output::new(
                &summary,
                format!(
                    "Enrolled driver {} for {name}, and credited {amount}; wrote {}",
                    summary.driver,
                    output.display()
                ),
            )
        }
        Command::Set { phone: PhoneArgument { phone }, name, monthly_limit, no_limit } => {
            let amount_minor = parse_limit_minor(client, monthly_limit)?;
            let limit = (no_limit || amount_minor.is_some()).then_some(MonthlyLimit { amount_minor });
            let (phone, currency) = (client.call(ChangePhone { phone, name, limit })?, client.call(GetCurrency)?);
            let limit = phone.monthly_limit_minor.map_or("none".into(), |minor| currency.format_amount(minor));
            Output::new(&phone, format!("Changed {}. Its monthly limit: {limit}", phone.name))
        }
        Command::Remove(PhoneArgument { phone }) => {
            let change = client.call(RemovePhone { phone })?;
            let text = format!(
                "Blocked driver {}. {} Its credit returns to the member after {DEFAULT_WAITING_DAYS} days, once the chargers \
                 have confirmed that it is unspent.",
                change.driver,
                describe_exposure(change.credit_wh)
            );
            Output::new(&change, text)
        }
    })
}
