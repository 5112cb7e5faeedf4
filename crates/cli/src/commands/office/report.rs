//! Reports and exports. They read the treasury database only.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use cowbridge_console::write_statement_archive;
use cowbridge_office_service::lookup::SearchMembers;
use cowbridge_office_service::reports::{
    ExportCdrs, ExportJournal, ExportStatements, GetCurrency, GetStatement, GetStatus, ListMakeGoods, ListPayables,
    ListPayouts, ListStrandedCredit, ListUnmatchedGrants, Reconcile,
};
use cowbridge_office_service::restore::ListHeldPayments;
use cowbridge_office_service::{Actor, watch_progress};
use cowbridge_runtime::write_output_file;
use cowbridge_tables::TableWriter;
use cowbridge_treasury::{
    CdrOperator, Grant, HeldPayment, MakeGoodRow, MemberRow, MemberStatement, Payable, PaymentRow, Payout,
    ProgressTracker, Reconciliation, SessionRow, StrandedRow, format_decimal,
};
use serde_json::json;

use super::Client;
use super::account::MemberArgument;
use super::money::{parse_code, parse_percent};
use super::output::{Output, Table, format_energy};
use crate::units::format_time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List members, 50 at a time, or find them by name, member ID, driver number or payment reference
    Members {
        #[arg(default_value = "", hide_default_value = true)]
        text: String,
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
        page: u32,
    },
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
    /// Check energy and money. Exits with 1 if they do not balance, or the office's view is stale or incomplete
    Reconcile(PeriodOption),
    /// List the credit at convicted and retired chargers that has not been replaced, and the open late sales there
    Stranded(CsvOption),
    /// Write OCPI 2.2.1 charge detail records for the sessions whose close became final in a period
    ExportCdrs(CdrArguments),
    /// List the payouts and refunds that have not been paid
    Payables(CsvOption),
    /// List all credit given at the cooperative's cost
    MakeGoods(CsvOption),
    /// List the grants that came back after a restore, and whose payments have not been recorded again
    UnmatchedGrants(CsvOption),
    /// List the payments that wait after a restore, with the reason and any grant that may have credited them
    HeldPayments(CsvOption),
    /// Write the double-entry journal as CSV
    ExportJournal {
        output: PathBuf,
        /// Only this period
        #[arg(long)]
        period: Option<u32>,
    },
    /// Write the numbered statements of all members and hosts for a closed period, as JSON Lines
    ExportStatements {
        output: PathBuf,
        #[arg(long)]
        period: u32,
        /// Write a ZIP archive of printable HTML files instead
        #[arg(long)]
        printable: bool,
    },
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
    /// The VAT rate for sessions whose price was set without one, such as 8.1
    #[arg(long = "vat-percent", value_name = "PERCENT", value_parser = parse_percent)]
    vat_basis_points: Option<u32>,
}

impl CsvOption {
    pub fn is_requested(&self) -> bool {
        self.csv.is_some()
    }

    /// Writes the file if one was asked for, and returns the table as text.
    pub fn emit_table(&self, table: &Table) -> anyhow::Result<String> {
        if let Some(path) = &self.csv {
            write_output_file(path, |output| {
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
    let period = match &command {
        Command::Statement { period, .. }
        | Command::Payouts { period: PeriodOption { period }, .. }
        | Command::Reconcile(PeriodOption { period }) => *period,
        _ => None,
    };
    let status = client.call(GetStatus { period })?;
    if let Some(problem) = status.problem {
        eprintln!("warning: these figures are not being updated: {problem}");
    }
    let mut output = match command {
        Command::Members { text, page } => search_members(client, text, page)?,
        Command::Statement { account, period, csv } => {
            describe_statement(&client.call(GetStatement { member: account.member, period })?, &csv)?
        }
        Command::Payouts { period, csv } => describe_payouts(client, period.period, &csv)?,
        Command::Reconcile(period) => describe_reconciliation(&client.call(Reconcile { period: period.period })?),
        Command::Stranded(csv) => describe_stranded_credit(&client.call(ListStrandedCredit)?, &csv)?,
        Command::ExportCdrs(arguments) => export_cdrs(client, arguments)?,
        Command::Payables(csv) => describe_payables(client, &csv)?,
        Command::MakeGoods(csv) => describe_make_goods(client, &csv)?,
        Command::UnmatchedGrants(csv) => describe_unmatched_grants(&client.call(ListUnmatchedGrants)?, &csv)?,
        Command::HeldPayments(csv) => describe_held_payments(&client.call(ListHeldPayments)?, &csv)?,
        Command::ExportJournal { output, period } => {
            let count = client.call(ExportJournal { period, output: output.clone() })?;
            Output::new(&json!({ "entry_count": count }), format!("Wrote {count} entries to {}", output.display()))
        }
        Command::ExportStatements { output, period, printable } => {
            let count = match printable {
                true => write_printable_statements(client, period, &output)?,
                false => client.call(ExportStatements { period, output: output.clone() })?,
            };
            Output::new(
                &json!({ "statement_count": count }),
                format!("Wrote {count} statements to {}", output.display()),
            )
        }
    };
    output.text += &match status.refresh_time {
        Some(time) => format!("\n\nFinal entries as of {}", format_time(time)),
        None => "\n\nThe ledger has not been read yet; run `office run-duties` or `office serve`".into(),
    };
    Ok(output)
}

fn search_members(client: &Client, text: String, page: u32) -> anyhow::Result<Output> {
    let members = client.call(SearchMembers { text, page_index: page - 1 })?;
    let describe_member =
        |row: &MemberRow| vec![row.format_key(), row.name.clone().unwrap_or_default(), row.format_state().into()];
    let table =
        Table { columns: &["member_id", "name", "state"], rows: members.rows.iter().map(describe_member).collect() };
    let hint = if members.has_more { format!("\nThere are more: pass --page={}", page + 1) } else { String::new() };
    Ok(Output::new(&members, table.format_text() + &hint))
}

fn describe_statement(statement: &MemberStatement, csv: &CsvOption) -> anyhow::Result<Output> {
    let (member, currency) = (&statement.member, statement.currency.as_ref());
    let format_money = |amount_minor: Option<i64>| {
        let amount = amount_minor.zip(currency).map(|(minor, currency)| format_decimal(minor, currency.decimal_places));
        amount.unwrap_or_default()
    };
    // A statement without a tariff has no columns for one.
    let has_tariff = statement.sessions.iter().any(|session| session.energy_wh.is_some());
    let describe_payment = |payment: &PaymentRow| {
        let kind = payment.reason.as_ref().map_or("payment".into(), |reason| format!("made good ({reason})"));
        let (kind, amount) = (format!("{kind}, {}", payment.state), format_money(Some(payment.amount_minor)));
        (payment.time, vec![kind, payment.reference.clone(), format_energy(payment.amount_wh), amount])
    };
    let describe_session = |session: &SessionRow| {
        let is_billed = statement.period.is_some_and(|period| session.period < period);
        let billed_wh = if is_billed { session.paid_wh } else { 0 };
        let energy_wh = session.compute_energy_wh(session.spent_wh) - session.compute_energy_wh(billed_wh);
        let kind = if is_billed {
            "session, less what was billed earlier"
        } else if session.duration_minutes.is_some() {
            "session"
        } else {
            "session, no final close yet"
        };
        let (receipt, cost_minor) = (
            format!("{}, entry {}", session.charger, session.sequence),
            Some(session.cost_minor - session.billed_minor),
        );
        let cost = format_money(cost_minor.map(|minor| -minor));
        let kind = statement.find_phone_name(session.driver).map_or(kind.into(), |phone| format!("{kind} ({phone})"));
        let (credit, price) = (format_energy(billed_wh - session.spent_wh), format_money(session.price_minor_per_kwh));
        (session.start_time, vec![kind, receipt, credit, cost, format_energy(energy_wh), price])
    };
    let payments = statement.payments.iter().map(describe_payment);
    let mut rows = Vec::from_iter(payments.chain(statement.sessions.iter().map(describe_session)));
    rows.extend(statement.forgiven_debts.iter().map(|debt| {
        let (energy, value) = (format_energy(debt.energy_wh), format_money(Some(debt.value_minor)));
        (debt.time, vec!["advance forgiven".into(), String::new(), energy, value])
    }));
    rows.extend(statement.account_lines.iter().map(|line| {
        let (energy, amount) = (format_energy(line.energy_wh), format_money(Some(line.amount_minor)));
        (line.time, vec![line.text.to_lowercase(), String::new(), energy, amount])
    }));
    // Sessions have whole minutes, so one may seem to precede the payment that funded it.
    rows.sort_by_key(|(time, cells)| time + 59 * i64::from(cells[0].starts_with("session")));
    let columns = &["time", "kind", "reference", "kwh", "amount", "energy_kwh", "price_per_kwh"]
        [..if has_tariff { 7 } else { 5 }];
    let rows = rows.into_iter().map(|(time, mut cells)| {
        cells.insert(0, format_time(time));
        cells.resize(columns.len(), String::new());
        cells
    });
    let table = csv.emit_table(&Table { columns, rows: rows.collect() })?;
    let terms = statement.list_terms().map(|(name, amount_wh)| format!("{name}: {} kWh", format_energy(amount_wh)));
    let name = member.name.as_deref().unwrap_or("Driver");
    let mut lines = Vec::from_iter(statement.number.map(|number| format!("Statement {number}")));
    lines.push(format!("{name} ({}, {})", member.format_key(), member.format_state()));
    lines.extend(terms);
    if let Some(currency) = currency {
        let balance = &statement.closing;
        let amounts = [
            ("Credit left", balance.credit_minor),
            ("Not collected yet", balance.uncollected_minor),
            ("Debt", balance.debt_minor),
        ];
        let amounts = amounts.into_iter().filter(|&(_, minor)| minor != 0);
        lines.extend(amounts.map(|(label, minor)| format!("{label}: {}", currency.format_amount(minor))));
        lines.extend(statement.phones.iter().map(|phone| {
            let [cost, credit] =
                [phone.cost_minor, phone.closing.credit_minor].map(|minor| currency.format_amount(minor));
            format!("{}: {} kWh for {cost}, and {credit} of credit left", phone.name, format_energy(phone.energy_wh))
        }));
        lines.extend(statement.vat_lines.iter().map(|line| {
            let [gross, vat] = [line.gross_minor, line.vat_minor].map(|minor| currency.format_amount(minor));
            format!("Sessions: {gross}, including {vat} of VAT at {}%", format_decimal(line.vat_basis_points.into(), 2))
        }));
    }
    let text = format!("{}\n\n{table}", lines.join("\n"));
    Ok(Output::new(statement, text))
}

fn describe_payouts(client: &Client, period: Option<u32>, csv: &CsvOption) -> anyhow::Result<Output> {
    let (currency, payouts) = client.call(ListPayouts { period })?;
    let describe_payout = |payout: &Payout| {
        let (payee, count) = (payout.payee.clone().unwrap_or_default(), payout.session_count.to_string());
        let amounts = [payout.correction_minor, payout.payable_minor, payout.withheld_minor, payout.released_minor]
            .map(|minor| format_decimal(minor, currency.decimal_places));
        let cells = [payout.charger.clone(), payee, count, format_energy(payout.sold_wh), currency.code.clone()];
        cells.into_iter().chain(amounts).collect()
    };
    let columns =
        &["charger_id", "payee", "sessions", "kwh", "currency", "corrections", "payable", "withheld", "released"];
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
    if let Some(currency) = &books.currency {
        lines.push(format!("Payments received: {}\n", currency.format_amount(books.received_minor)));
        let accounts = books.accounts.iter().filter(|row| (row.opening_minor, row.closing_minor) != (0, 0));
        let rows = accounts.map(|row| {
            let amounts = [row.opening_minor, row.closing_minor - row.opening_minor, row.closing_minor];
            [row.account.get_name().into()]
                .into_iter()
                .chain(amounts.map(|minor| format_decimal(minor, currency.decimal_places)))
                .collect()
        });
        lines.push(
            Table { columns: &["debit (+), credit (-)", "opening", "change", "closing"], rows: rows.collect() }
                .format_text(),
        );
    }
    lines.extend(books.is_balanced.then(|| "The books balance".into()));
    lines.extend(books.discrepancies.iter().map(|discrepancy| format!("The books DO NOT balance: {discrepancy}")));
    lines.extend(books.caveats.iter().map(|caveat| format!("The books are NOT confirmed: {caveat}")));
    Output { is_failure: !books.is_balanced, ..Output::new(books, lines.join("\n")) }
}

fn describe_stranded_credit(credits: &[StrandedRow], csv: &CsvOption) -> anyhow::Result<Output> {
    let describe_credit = |credit: &StrandedRow| {
        let cells = [credit.charger.clone(), credit.driver.to_string(), credit.member_id.clone().unwrap_or_default()];
        cells
            .into_iter()
            .chain(
                [credit.waiting_wh, credit.in_doubt_wh, credit.unclosed_wh, credit.late_wh, credit.compensated_wh]
                    .map(format_energy),
            )
            .collect()
    };
    let columns = &[
        "charger_id",
        "driver",
        "member_id",
        "waiting_kwh",
        "in_doubt_kwh",
        "unclosed_kwh",
        "late_kwh",
        "compensated_kwh",
    ];
    Ok(Output::new(&credits, csv.emit_table(&Table { columns, rows: credits.iter().map(describe_credit).collect() })?))
}

fn describe_payables(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let (currency, payables) = (client.call(GetCurrency)?, client.call(ListPayables)?);
    let describe_payable = |row: &Payable| {
        let subject = row.charger.as_ref().or(row.member_id.as_ref()).or(row.reference.as_ref());
        let [payee, subject] = [row.payee.as_ref(), subject].map(|text| text.cloned().unwrap_or_default());
        let (kind, amount) =
            (format!("{:?}", row.kind).to_lowercase(), format_decimal(row.amount_minor, currency.decimal_places));
        let problem = row.unrecalled_wh.map(cowbridge_treasury::describe_awaited_recall).unwrap_or_default();
        vec![row.id.to_string(), kind, row.period.to_string(), payee, subject, amount, problem]
    };
    let columns = &["id", "kind", "period", "payee", "for", "amount", "problem"];
    Ok(Output::new(
        &payables,
        csv.emit_table(&Table { columns, rows: payables.iter().map(describe_payable).collect() })?,
    ))
}

fn describe_make_goods(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let (currency, make_goods) = (client.call(GetCurrency)?, client.call(ListMakeGoods)?);
    let describe_row = |row: &MakeGoodRow| {
        let (energy, cost) = (format_energy(row.amount_wh), format_decimal(row.value_minor, currency.decimal_places));
        vec![format_time(row.time), row.member.clone(), row.reference.clone(), energy, cost, row.reason.clone()]
    };
    let columns = &["time", "member_id", "reference", "kwh", "cost", "reason"];
    Ok(Output::new(
        &make_goods,
        csv.emit_table(&Table { columns, rows: make_goods.iter().map(describe_row).collect() })?,
    ))
}

fn describe_unmatched_grants(grants: &[Grant], csv: &CsvOption) -> anyhow::Result<Output> {
    let describe_grant =
        |grant: &Grant| vec![grant.record.to_string(), grant.driver.to_string(), format_energy(grant.amount_wh)];
    let table = Table { columns: &["record", "driver", "kwh"], rows: grants.iter().map(describe_grant).collect() };
    Ok(Output::new(&grants, csv.emit_table(&table)?))
}

fn describe_held_payments(payments: &[HeldPayment], csv: &CsvOption) -> anyhow::Result<Output> {
    let describe_payment = |row: &HeldPayment| {
        let (energy, record) = (format_energy(row.amount_wh), row.record.map(|record| record.to_string()));
        let (member, reference, reason) = (row.member.clone(), row.reference.clone(), row.reason.to_string());
        let suggested = if row.is_suggested { "yes" } else { "" }.into();
        vec![format_time(row.time), member, reference, energy, reason, record.unwrap_or_default(), suggested]
    };
    let columns = &["time", "member_id", "reference", "kwh", "reason", "record", "suggested"];
    let table = Table { columns, rows: payments.iter().map(describe_payment).collect() };
    Ok(Output::new(&payments, csv.emit_table(&table)?))
}

fn export_cdrs(client: &Client, arguments: CdrArguments) -> anyhow::Result<Output> {
    let CdrArguments { output, period, country_code, party_id, country, vat_basis_points } = arguments;
    let operator = CdrOperator { country_code, party_id, country, vat_basis_points };
    let summary = client.call(ExportCdrs { period: period.period, operator, output: output.clone() })?;
    let energy = format_energy(summary.energy_wh);
    Ok(Output::new(
        &summary,
        format!("Wrote {} records for {energy} kWh to {}", summary.record_count, output.display()),
    ))
}

fn write_printable_statements(client: &Client, period: u32, path: &Path) -> anyhow::Result<usize> {
    let (spinner, tracker) = (super::start_spinner("writing statements"), ProgressTracker::default());
    let catalog = client.office.directory.read_catalog()?;
    let write_archive = || {
        write_output_file(path, |file| {
            write_statement_archive(&client.office, &catalog, &Actor::Shell, period, file, &tracker)
                .map_err(std::io::Error::other)
        })
    };
    Ok(watch_progress(|| tracker.get_progress(), |progress| super::show_progress(&spinner, progress), write_archive)?)
}
