//! The price, the payout rate and the VAT rate.

use cowbridge_office_service::lookup::ListTariffs;
use cowbridge_office_service::prices::{SetPrice, WithdrawPrice};
use cowbridge_office_service::reports::GetCurrency;
use cowbridge_treasury::{Currency, Tariff, TariffRow, format_decimal};

use super::Client;
use super::money::{parse_code, parse_percent};
use super::output::{Output, Table};
use super::tariff::LossOption;
use crate::units::{format_time, parse_time};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set the price for payments, and the payout rate for sessions, from now or from a date on
    SetPrice(PriceArguments),
    /// List all prices, and show which one is in force
    Prices,
    /// Cancel a price that has not taken effect
    WithdrawPrice {
        /// An ID from `office prices`
        id: u32,
        #[command(flatten)]
        loss: LossOption,
    },
}

#[derive(clap::Args)]
pub struct PriceArguments {
    /// What drivers pay, VAT included, in minor units: 42 for 0.42
    #[arg(long, value_name = "AMOUNT")]
    price_minor_per_kwh: u32,
    /// What a charger's payee gets, in minor units
    #[arg(long, value_name = "AMOUNT")]
    payout_minor_per_kwh: u32,
    /// The ISO 4217 code, such as CHF. It cannot change later
    #[arg(long, value_name = "CODE", value_parser = parse_code::<3>)]
    currency: String,
    /// The decimal places of the currency's minor unit. They cannot change later
    #[arg(long, default_value_t = 2)]
    decimal_places: u32,
    /// The VAT rate that the price includes, such as 8.1 [default: the rate in force]
    #[arg(long = "vat-percent", value_name = "PERCENT", value_parser = parse_percent)]
    vat_basis_points: Option<u32>,
    /// When it takes effect, such as 2027-04-01 [default: now]
    #[arg(long, value_name = "DATE", value_parser = parse_time)]
    effective: Option<i64>,
    #[command(flatten)]
    loss: LossOption,
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    match command {
        Command::SetPrice(arguments) => set_price(client, arguments),
        Command::Prices => list_prices(client),
        Command::WithdrawPrice { id, loss: LossOption { allows_loss } } => {
            let tariff = client.call(WithdrawPrice { id, allows_loss })?;
            Ok(Output::new(&tariff, format!("Withdrew the price from {}", format_time(tariff.effective_time))))
        }
    }
}

fn format_vat_percent(tariff: &Tariff) -> String {
    format_decimal(tariff.vat_basis_points.unwrap_or(0).into(), 2)
}

fn list_prices(client: &Client) -> anyhow::Result<Output> {
    let (rows, currency) = (client.call(ListTariffs)?, client.call(GetCurrency)?);
    let format_row = |&TariffRow { id, tariff, state }: &TariffRow| {
        let [price, payout] =
            [tariff.price_minor_per_kwh, tariff.payout_minor_per_kwh].map(|minor| currency.format_amount(minor.into()));
        vec![
            id.to_string(),
            format_time(tariff.effective_time),
            price,
            payout,
            format_vat_percent(&tariff),
            <&str>::from(state).into(),
        ]
    };
    let table = Table {
        columns: &["id", "from", "price", "payout", "vat_percent", "state"],
        rows: rows.iter().map(format_row).collect(),
    };
    Ok(Output::new(&rows, table.format_text()))
}

fn set_price(client: &Client, arguments: PriceArguments) -> anyhow::Result<Output> {
    let PriceArguments { price_minor_per_kwh, payout_minor_per_kwh, vat_basis_points, decimal_places, .. } = arguments;
    let currency = Currency { code: arguments.currency, decimal_places };
    let [price, payout] = [price_minor_per_kwh, payout_minor_per_kwh].map(|minor| currency.format_amount(minor.into()));
    let (effective_time, allows_loss) = (arguments.effective, arguments.loss.allows_loss);
    let change = client.call(SetPrice {
        currency: currency.clone(),
        price_minor_per_kwh,
        payout_minor_per_kwh,
        vat_basis_points,
        effective_time,
        allows_loss,
    })?;
    let (time, vat) = (format_time(change.tariff.effective_time), format_vat_percent(&change.tariff));
    let mut text = format!("A kWh costs {price}, and a charger's payee gets {payout}, from {time} on. VAT: {vat}%");
    if let Some(next) = change.next {
        let (time, price) = (format_time(next.effective_time), currency.format_amount(next.price_minor_per_kwh.into()));
        text += &format!("\nAnother price is scheduled for {time}: a kWh costs {price} from then on");
    }
    text.extend(change.list_warnings(&currency).iter().map(|warning| format!("\nWarning: {warning}")));
    Ok(Output::new(&change.tariff, text))
}
