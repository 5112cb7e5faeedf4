//! Reports and exports. They read the treasury database only.

use std::fmt::Display;
use std::path::PathBuf;

use cowbridge_office_service::reports::{
    ExportCdrs, GetStatement, GetStatus, ListPayouts, ListStrandedCredit, Reconcile,
};
use cowbridge_runtime::write_atomically;
use cowbridge_tables::TableWriter;
use cowbridge_treasury::{
    CdrOperator, PaymentRow, Payout, Reconciliation, SessionRow, Statement, StrandedRow, format_decimal,
};

use super::Client;
use super::account::MemberArgument;
use super::money::parse_code;
use super::output::{Output, Table, format_energy};
use crate::units::format_time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a member's balance, payments and final sessions
    Statement {
        #[command(flatten)]
        account: MemberArgument,
        /// List only what was booked in this period
        #[arg(long)]
        period: Option<u32>,
        #[command(flatten)]
        csv: CsvOption,
    },
    /// Show each charger's sales and payout. A convicted charger's payout is withheld
    Payouts {
        #[command(flatten)]
        period: PeriodOption,
        #[command(flatten)]
        csv: CsvOption,
    },
    /// Check that granted = spent + in escrow + in transit + written off. Exits with 1 if not
    Reconcile(PeriodOption),
    /// List the credit at convicted and retired chargers that has not been replaced
    Stranded(CsvOption),
    /// Write OCPI 2.2.1 charge detail records for the sessions whose close became final in a period
    ExportCdrs(CdrArguments),
}

#[derive(clap::Args)]
pub struct PeriodOption {
    /// The period's number [default: the open period]
    #[arg(long)]
    period: Option<u32>,
}

#[derive(clap::Args)]
pub struct CsvOption {
    /// Also write the table to this file, safe to open in a spreadsheet
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct CdrArguments {
    /// Where to write the JSON array
    output: PathBuf,
    #[command(flatten)]
    period: PeriodOption,
    /// The cooperative's OCPI country code, such as CH
    #[arg(long, value_name = "CODE", value_parser = parse_code::<2>)]
    country_code: String,
    /// The cooperative's OCPI party ID, of three characters
    #[arg(long, value_name = "ID", value_parser = parse_code::<3>)]
    party_id: String,
    /// The chargers' country, such as CHE
    #[arg(long, value_name = "CODE", value_parser = parse_code::<3>)]
    country: String,
    /// The tax that the price includes, such as 8.1
    #[arg(long, value_name = "PERCENT")]
    vat_percent: f64,
}

impl CsvOption {
    /// Writes the file if one was asked for, and returns the table as text.
    fn emit_table(&self, table: &Table) -> anyhow::Result<String> {
        if let Some(path) = &self.csv {
            write_atomically(path, |output| {
                let mut writer = TableWriter::new(output, table.columns)?;
                for row in &table.rows {
                    writer.write_row(&Vec::from_iter(row.iter().map(|cell| cell as &dyn Display)))?;
                }
                writer.finish().map(drop)
            })?;
        }
        Ok(table.format_text())
    }
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    let status = client.call(GetStatus)?;
    if let Some(problem) = status.problem {
        eprintln!("warning: these figures are not being updated: {problem}");
    }
    let mut output = match command {
        Command::Statement { account, period, csv } => {
            describe_statement(&client.call(GetStatement { member: account.member, period })?, &csv)?
        }
        Command::Payouts { period, csv } => describe_payouts(client, period.period, &csv)?,
        Command::Reconcile(period) => describe_reconciliation(&client.call(Reconcile { period: period.period })?),
        Command::Stranded(csv) => describe_stranded_credit(&client.call(ListStrandedCredit)?, &csv)?,
        Command::ExportCdrs(arguments) => export_cdrs(client, arguments)?,
    };
    output.text += &match status.refresh_time {
        Some(time) => format!("\n\nFinal entries as of {}", format_time(time)),
        None => "\n\nThe ledger has not been read yet; run `office run-duties` or `office serve`".into(),
    };
    Ok(output)
}

fn describe_statement(statement: &Statement, csv: &CsvOption) -> anyhow::Result<Output> {
    let (member, currency) = (&statement.member, statement.currency.as_ref());
    let format_money = |amount_minor: Option<i64>| {
        let amount = amount_minor.zip(currency).map(|(minor, currency)| format_decimal(minor, currency.decimal_places));
        amount.unwrap_or_default()
    };
    let describe_payment = |payment: &PaymentRow| {
        let kind = payment.reason.as_ref().map_or("payment".into(), |reason| format!("made good ({reason})"));
        let (kind, amount) = (format!("{kind}, {}", payment.state), format_money(Some(payment.amount_minor)));
        (payment.time, [kind, payment.reference.clone(), format_energy(payment.amount_wh), amount])
    };
    let describe_session = |session: &SessionRow| {
        let kind = if session.duration_minutes.is_some() { "session" } else { "session, no final close yet" };
        let (receipt, cost_minor) =
            (format!("{}, entry {}", session.charger, session.sequence), session.compute_cost_minor());
        let cost = format_money(cost_minor.map(|minor| -minor));
        (session.start_time, [kind.into(), receipt, format_energy(-session.spent_wh), cost])
    };
    let payments = statement.payments.iter().map(describe_payment);
    let mut rows = Vec::from_iter(payments.chain(statement.sessions.iter().map(describe_session)));
    // Sessions have whole minutes, so one may seem to precede the payment that funded it.
    rows.sort_by_key(|(time, cells)| time + 59 * i64::from(cells[0].starts_with("session")));
    let rows = rows.into_iter().map(|(time, cells)| [format_time(time)].into_iter().chain(cells).collect()).collect();
    let table = csv.emit_table(&Table { columns: &["time", "kind", "reference", "kwh", "amount"], rows })?;
    let terms = statement.list_terms().map(|(name, amount_wh)| format!("{name}: {} kWh", format_energy(amount_wh)));
    let name = member.name.as_deref().unwrap_or("Driver");
    let text = format!(
        "{name} ({}, {})\n{}\n\n{table}",
        member.format_key(),
        member.format_state(),
        Vec::from_iter(terms).join("\n")
    );
    Ok(Output::new(statement, text))
}

fn describe_payouts(client: &Client, period: Option<u32>, csv: &CsvOption) -> anyhow::Result<Output> {
    let (currency, payouts) = client.call(ListPayouts { period })?;
    let describe_payout = |payout: &Payout| {
        let (payee, count) = (payout.payee.clone().unwrap_or_default(), payout.session_count.to_string());
        let amounts = [payout.correction_minor, payout.payable_minor, payout.withheld_minor]
            .map(|minor| format_decimal(minor, currency.decimal_places));
        let cells = [payout.charger.clone(), payee, count, format_energy(payout.sold_wh), currency.code.clone()];
        cells.into_iter().chain(amounts).collect()
    };
    let columns = &["charger_id", "payee", "sessions", "kwh", "currency", "corrections", "payable", "withheld"];
    Ok(Output::new(&payouts, csv.emit_table(&Table { columns, rows: payouts.iter().map(describe_payout).collect() })?))
}

pub fn describe_reconciliation(books: &Reconciliation) -> Output {
    let terms = books.opening.list_terms().into_iter().zip(books.closing.list_terms());
    let rows = terms.map(|((name, opening_wh), (_, closing_wh))| {
        [name.into()].into_iter().chain([opening_wh, closing_wh - opening_wh, closing_wh].map(format_energy)).collect()
    });
    let state = books.close_time.map_or("open".into(), |time| format!("closed {}", format_time(time)));
    let mut lines = vec![
        format!("Period {}, {state}", books.period),
        Table { columns: &["kwh", "opening", "change", "closing"], rows: rows.collect() }.format_text(),
        format!("Sold by chargers: {} kWh", format_energy(books.sold_wh)),
        format!("Made good: {} kWh", format_energy(books.made_good_wh)),
    ];
    let currency = books.currency.iter();
    lines.extend(
        currency.map(|currency| format!("Payments received: {}", currency.format_amount(books.received_minor))),
    );
    lines.push(match (books.is_balanced, books.closing.unbalanced_driver_count) {
        (true, _) => "The books balance".into(),
        (false, 0) => "The books DO NOT balance: chargers' sales differ from drivers' spending".into(),
        (false, count) => format!("The books DO NOT balance for {count} drivers"),
    });
    Output { is_failure: !books.is_balanced, ..Output::new(books, lines.join("\n")) }
}

fn describe_stranded_credit(credits: &[StrandedRow], csv: &CsvOption) -> anyhow::Result<Output> {
    let describe_credit = |credit: &StrandedRow| {
        let cells = [credit.charger.clone(), credit.driver.to_string(), credit.member_id.clone().unwrap_or_default()];
        cells
            .into_iter()
            .chain([credit.waiting_wh, credit.in_doubt_wh, credit.unclosed_wh].map(format_energy))
            .collect()
    };
    let columns = &["charger_id", "driver", "member_id", "waiting_kwh", "in_doubt_kwh", "unclosed_kwh"];
    Ok(Output::new(&credits, csv.emit_table(&Table { columns, rows: credits.iter().map(describe_credit).collect() })?))
}

fn export_cdrs(client: &Client, arguments: CdrArguments) -> anyhow::Result<Output> {
    let CdrArguments { output, period, country_code, party_id, country, vat_percent } = arguments;
    let operator = CdrOperator { country_code, party_id, country, vat_percent };
    let summary = client.call(ExportCdrs { period: period.period, operator, output: output.clone() })?;
    let energy = format_energy(summary.energy_wh);
    Ok(Output::new(
        &summary,
        format!("Wrote {} records for {energy} kWh to {}", summary.record_count, output.display()),
    ))
}
