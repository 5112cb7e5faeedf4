//! `cowbridge office vouchers`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use cowbridge_console::{format_voucher_csv, render_voucher_sheet};
use cowbridge_messages::Translator;
use cowbridge_office_service::languages::ListLanguages;
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_office_service::vouchers::{
    DecideVouchers, IssueVouchers, ListVoucherBatches, ListVoucherSellers, ListVouchers, PrintVouchers, SettleVouchers,
};
use cowbridge_runtime::{check_output_path, write_output_file};
use cowbridge_tables::parse_fixed_point;
use cowbridge_treasury::{VoucherDecision, VoucherRow, format_decimal, format_serial};
use serde_json::json;

use super::Client;
use super::output::{Output, Table, format_energy};
use super::report::CsvOption;
use crate::units::{format_kwh, format_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a batch of vouchers for one charger, at today's price
    Issue(IssueArguments),
    /// Write the codes of a batch's unsold vouchers. They are the same every time
    Print {
        #[command(flatten)]
        selection: Selection,
        /// A file that ends in .csv, or else a page to print
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        languages: LanguageOption,
    },
    /// List the batches, or the vouchers of one
    List {
        batch: Option<String>,
        #[command(flatten)]
        csv: CsvOption,
    },
    /// Show what each seller has in stock, has sold and owes
    Sellers(CsvOption),
    /// Record vouchers as sold, so that their seller owes them. By default all unsold ones
    Sell(Selection),
    /// Take back a sale that was recorded in error. By default all sold ones
    Unsell(Selection),
    /// Make the charger refuse vouchers, for good. By default all that are not recorded as sold
    Block(Selection),
    /// Bear redeemed vouchers that nobody has paid for. By default all that are in doubt
    WriteOff(Selection),
    /// Record that buyers have got their money back in cash. By default all that are sold and blocked
    Refund(Selection),
    /// Record the money that a seller has handed over
    Settle {
        seller: String,
        /// Such as 180.00. A negative amount goes to the seller
        #[arg(long, allow_negative_numbers = true)]
        amount: String,
        /// Such as the number of the cash receipt. It is booked once
        #[arg(long)]
        reference: String,
    },
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// The charger at which the vouchers are redeemed
    charger: String,
    /// The shop or inn that sells them
    #[arg(long)]
    seller: String,
    /// The number of vouchers
    #[arg(long)]
    count: u16,
    /// The price of one voucher, such as 20.00
    #[arg(long)]
    value: String,
    /// The share of the value that the seller keeps
    #[arg(long, value_name = "PERCENT", default_value = "0")]
    commission_percent: String,
    /// Also write the codes, like `vouchers print`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    languages: LanguageOption,
}

#[derive(clap::Args)]
pub struct LanguageOption {
    /// The languages of the page, such as de,fr. By default the cooperative's
    #[arg(long, value_name = "TAGS", value_delimiter = ',')]
    language: Vec<String>,
}

impl LanguageOption {
    fn build_translators(self, client: &Client) -> anyhow::Result<Vec<Translator>> {
        let languages = if self.language.is_empty() { client.call(ListLanguages(vec![None]))? } else { self.language };
        client.office.directory.read_catalog()?.build_translators(&languages)
    }
}

#[derive(clap::Args)]
pub struct Selection {
    batch: String,
    /// The vouchers' numbers in the batch, such as 1-20,25
    #[arg(long)]
    numbers: Option<String>,
}

fn parse_decimal<T: TryFrom<i128>>(option: &str, text: &str, decimal_places: u32) -> anyhow::Result<T> {
    parse_fixed_point(text, decimal_places).map_err(|error| anyhow!("--{option}={text:?} {error}"))
}

/// The file is readable only by its owner. Returns the number of vouchers in it.
fn print_vouchers(
    client: &Client,
    Selection { batch, numbers }: Selection,
    path: &Path,
    translators: &[Translator],
) -> anyhow::Result<usize> {
    check_output_path(path)?;
    let sheet = client.call(PrintVouchers { batch, numbers })?;
    let is_csv = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv"));
    let contents = if is_csv { format_voucher_csv(&sheet) } else { render_voucher_sheet(&sheet, translators) }?;
    write_output_file(path, |output| output.write_all(&contents))?;
    Ok(sheet.vouchers.len())
}

fn issue_vouchers(client: &Client, arguments: IssueArguments) -> anyhow::Result<Output> {
    let IssueArguments { charger, seller, count, value, commission_percent, output, languages } = arguments;
    let output = match output {
        Some(path) => Some((path, languages.build_translators(client)?)),
        None => None,
    };
    output.as_ref().map(|(path, _)| check_output_path(path)).transpose()?;
    let currency = client.call(GetCurrency)?;
    let value_minor: u32 = parse_decimal("value", &value, currency.decimal_places)?;
    let commission_basis_points = parse_decimal("commission-percent", &commission_percent, 2)?;
    let request =
        IssueVouchers { charger: charger.clone(), seller, voucher_count: count, value_minor, commission_basis_points };
    let issued = client.call(request)?;
    let (value, energy) = (currency.format_amount(value_minor.into()), format_kwh(issued.amount_wh));
    let mut text = format!("{count} vouchers of {value}, each for {energy} at {charger}");
    if let Some(batch) = &issued.batch {
        text = format!("Batch {batch}: {text}");
        if let Some((path, translators)) = output {
            print_vouchers(client, Selection { batch: batch.clone(), numbers: None }, &path, &translators)
                .with_context(|| format!("batch {batch} is issued; get its codes with `office vouchers print`"))?;
            text += &format!("\nWrote their codes to {}", path.display());
        }
    }
    Ok(Output::new(&issued, text))
}

fn build_voucher_table(rows: &[VoucherRow]) -> Table {
    let describe_voucher = |row: &VoucherRow| {
        let redeemer = row.redeemer.clone().unwrap_or_default();
        vec![format_serial(&row.batch, row.number), row.state.get_name().into(), row.charger.clone(), redeemer]
    };
    Table { columns: &["serial", "state", "charger", "redeemed_by"], rows: rows.iter().map(describe_voucher).collect() }
}

fn decide_vouchers(client: &Client, selection: Selection, decision: VoucherDecision) -> anyhow::Result<Output> {
    let rows = client.call(DecideVouchers { batch: selection.batch, numbers: selection.numbers, decision })?;
    let mut text =
        format!("{}\n{} vouchers {}", build_voucher_table(&rows).format_text(), rows.len(), decision.get_participle());
    if decision == VoucherDecision::Block {
        text += "\nThey work until a phone brings the block to their charger. One that is redeemed before then is in doubt.";
    }
    Ok(Output::new(&rows, text))
}

fn list_batches(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let (batches, places) = (client.call(ListVoucherBatches)?, client.call(GetCurrency)?.decimal_places);
    let rows = batches.iter().map(|row| {
        let texts = [row.batch.clone(), format_time(row.issue_time), row.seller.clone(), row.charger.clone()];
        let amounts = [format_decimal(row.value_minor, places), format_energy(row.amount_wh)];
        let counts = [
            row.unsold_count,
            row.sold_count,
            row.redeemed_count,
            row.blocked_count,
            row.in_doubt_count,
            row.stranded_count,
        ];
        texts.into_iter().chain(amounts).chain(counts.map(|count| count.to_string())).collect()
    });
    let columns = &[
        "batch", "issued", "seller", "charger", "value", "kwh", "unsold", "sold", "redeemed", "blocked", "in_doubt",
        "stranded",
    ];
    Ok(Output::new(&batches, csv.emit_table(&Table { columns, rows: rows.collect() })?))
}

fn list_sellers(client: &Client, csv: &CsvOption) -> anyhow::Result<Output> {
    let (sellers, places) = (client.call(ListVoucherSellers)?, client.call(GetCurrency)?.decimal_places);
    let rows = sellers.iter().map(|row| {
        let amounts_minor = [row.unsold_minor, row.sold_minor, row.commission_minor, row.settled_minor, row.owed_minor];
        [row.seller.clone()].into_iter().chain(amounts_minor.map(|amount| format_decimal(amount, places))).collect()
    });
    let columns = &["seller", "in_stock", "sold", "commission", "paid", "owed"];
    Ok(Output::new(&sellers, csv.emit_table(&Table { columns, rows: rows.collect() })?))
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    match command {
        Command::Issue(arguments) => issue_vouchers(client, arguments),
        Command::Print { selection, output, languages } => {
            let count = print_vouchers(client, selection, &output, &languages.build_translators(client)?)?;
            Ok(Output::new(
                &json!({ "voucher_count": count }),
                format!("Wrote {count} vouchers to {}", output.display()),
            ))
        }
        Command::List { batch: None, csv } => list_batches(client, &csv),
        Command::List { batch: Some(batch), csv } => {
            let rows = client.call(ListVouchers { batch })?;
            Ok(Output::new(&rows, csv.emit_table(&build_voucher_table(&rows))?))
        }
        Command::Sellers(csv) => list_sellers(client, &csv),
        Command::Sell(selection) => decide_vouchers(client, selection, VoucherDecision::Sell),
        Command::Unsell(selection) => decide_vouchers(client, selection, VoucherDecision::Unsell),
        Command::Block(selection) => decide_vouchers(client, selection, VoucherDecision::Block),
        Command::WriteOff(selection) => decide_vouchers(client, selection, VoucherDecision::WriteOff),
        Command::Refund(selection) => decide_vouchers(client, selection, VoucherDecision::Refund),
        Command::Settle { seller, amount, reference } => {
            let currency = client.call(GetCurrency)?;
            let amount_minor = parse_decimal("amount", &amount, currency.decimal_places)?;
            let row = client.call(SettleVouchers { seller, amount_minor, reference })?;
            Ok(Output::new(&row, format!("{} now owes {}", row.seller, currency.format_amount(row.owed_minor))))
        }
    }
}
