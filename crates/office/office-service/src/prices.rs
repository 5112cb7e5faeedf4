//! The price, the payout rate and the VAT rate.

use anyhow::ensure;
use cowbridge_office::{TariffDrafts, TariffSigner};
use cowbridge_treasury::{Currency, Prices, Tariff, TariffState};
use serde::{Deserialize, Serialize};

use crate::margins::PriceList;
use crate::tariffs::{renew_tariffs, require_renewable_tariffs};
use crate::{Command, Context};

/// Keeps energy times price within 64 bits for up to 90 GWh.
pub(crate) const MAX_PRICE_MINOR: u32 = 100_000_000;
/// A rate that changes by this factor or more is probably mistyped.
const SUSPICIOUS_FACTOR: u32 = 2;

#[derive(Debug, Deserialize, Serialize)]
pub struct PriceChange {
    #[serde(flatten)]
    pub tariff: Tariff,
    /// The tariff that would apply without it.
    pub previous: Option<Tariff>,
    /// The tariff that ends it: a scheduled one, or during a hold one of the backup that may have taken effect.
    pub next: Option<Tariff>,
}

impl PriceChange {
    /// Returns a sentence for each rate that changes by `SUSPICIOUS_FACTOR` or more.
    pub fn list_warnings(&self, currency: &Currency) -> Vec<String> {
        let Some(previous) = self.previous else { return Vec::new() };
        let rates = [
            ("price", previous.price_minor_per_kwh, self.tariff.price_minor_per_kwh),
            ("payout", previous.payout_minor_per_kwh, self.tariff.payout_minor_per_kwh),
        ];
        let jumps =
            rates.into_iter().filter(|&(_, old, new)| old != new && old.max(new) >= SUSPICIOUS_FACTOR * old.min(new));
        Vec::from_iter(jumps.map(|(name, old, new)| {
            let [old, new] = [old, new].map(|minor| currency.format_amount(minor.into()));
            format!("The {name} changes unusually much, from {old} to {new}. Check the decimal point.")
        }))
    }
}

/// Makes wallets sign their dates around each change of the payout or the VAT rate. During a hold it leaves that to the duty.
pub(crate) fn publish_signing_periods(context: &mut Context) -> anyhow::Result<()> {
    if context.is_dry_run || context.books.require_all_records().is_err() {
        return Ok(());
    }
    let change_times = Prices::new(&context.books.treasury).list_payout_change_times(context.time)?;
    let records = TariffDrafts::new(&context.books.office).draft_signing_periods(&change_times, context.time);
    Ok(TariffSigner::new(&mut context.books.office).sign_records(records, context.time)?)
}

/// Adds a tariff. Nothing that is booked changes.
#[derive(Deserialize, Serialize)]
pub struct SetPrice {
    pub currency: Currency,
    pub price_minor_per_kwh: u32,
    pub payout_minor_per_kwh: u32,
    /// `None` keeps the rate in force.
    pub vat_basis_points: Option<u32>,
    /// `None` for now.
    pub effective_time: Option<i64>,
    /// Confirms a price below the payout rate, or below a host's own.
    pub allows_loss: bool,
}

impl Command for SetPrice {
    type Output = PriceChange;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<PriceChange> {
        let Self { price_minor_per_kwh, payout_minor_per_kwh, vat_basis_points, .. } = self;
        let Currency { code, decimal_places } = &self.currency;
        let is_code = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        ensure!(is_code, "currency={code:?} must be three capital letters, such as CHF");
        ensure!(*decimal_places <= 4, "decimal_places={decimal_places} exceeds 4");
        ensure!(
            price_minor_per_kwh > 0 && price_minor_per_kwh.max(payout_minor_per_kwh) <= MAX_PRICE_MINOR,
            "the price must be positive, and price and payout at most {MAX_PRICE_MINOR} minor units"
        );
        ensure!(vat_basis_points <= Some(10_000), "the VAT rate exceeds 100%");
        let [price, payout] =
            [price_minor_per_kwh, payout_minor_per_kwh].map(|minor| self.currency.format_amount(minor.into()));
        ensure!(
            payout_minor_per_kwh <= price_minor_per_kwh || self.allows_loss,
            "a host would get {payout} for a kWh that costs {price}; if that is intended, confirm it with --allow-loss"
        );
        let effective_time = self.effective_time.unwrap_or(context.time);
        let tariff = Tariff { price_minor_per_kwh, payout_minor_per_kwh, vat_basis_points, effective_time };
        let (treasury, start_time) = (&context.books.treasury, effective_time.max(context.time));
        let previous = Prices::new(treasury)
            .find_currency()?
            .map(|_| Prices::new(treasury).get_tariff_at(start_time))
            .transpose()?;
        let former_prices = PriceList::load(context, &[])?;
        let tariff = Prices::new(treasury).set_tariff(&self.currency, tariff, context.time)?;
        former_prices.require_margins(context, &[], self.allows_loss)?;
        let mut rows = Prices::new(treasury).list_tariffs(context.time)?.into_iter();
        let next = rows.find(|row| match row.state {
            TariffState::Scheduled => row.tariff.effective_time > start_time,
            TariffState::Cancelled => false,
            TariffState::InForce | TariffState::Ended => {
                let rates = (row.tariff.price_minor_per_kwh, row.tariff.payout_minor_per_kwh);
                row.tariff.effective_time > effective_time && rates != (price_minor_per_kwh, payout_minor_per_kwh)
            }
        });
        // A change with an earlier date repeats one that a restore has lost. Its tariffs return with their records.
        if effective_time >= context.time {
            require_renewable_tariffs(context)?;
        }
        renew_tariffs(context, None)?;
        publish_signing_periods(context)?;
        Ok(PriceChange { tariff, previous, next: next.map(|row| row.tariff) })
    }
}

/// Cancels a tariff that has not taken effect.
#[derive(Deserialize, Serialize)]
pub struct WithdrawPrice {
    pub id: u32,
    /// Confirms a price below a host's own rate.
    pub allows_loss: bool,
}

impl Command for WithdrawPrice {
    type Output = Tariff;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Tariff> {
        let former_prices = PriceList::load(context, &[])?;
        let tariff = Prices::new(&context.books.treasury).withdraw_tariff(self.id, context.time)?;
        former_prices.require_margins(context, &[], self.allows_loss)?;
        renew_tariffs(context, None).map(|()| tariff)
    }
}
