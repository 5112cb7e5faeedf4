//! Vouchers: their batches, the sellers' reports and settlements, and blocks.

use std::collections::BTreeSet;

use anyhow::{Context as _, ensure};
use cowbridge_office::{BatchOrder, VoucherIssuer, Vouchers, normalize_text};
use cowbridge_treasury::{
    BatchRow, Currency, HostStatements, Prices, SellerRow, Treasury, VoucherBooks, VoucherDecision, VoucherReports,
    VoucherRow, VoucherState, compute_energy_wh, format_serial,
};
use serde::{Deserialize, Serialize};

use crate::{Command, Context, Query};

pub const MAX_BATCH_LENGTH: u16 = 500;
/// Every page of a batch names its seller, and must fit into a QR code.
const MAX_SELLER_BYTES: usize = 48;
const MAX_VOUCHER_WH: i64 = 10_000_000;
const FULL_BASIS_POINTS: u32 = 10_000;

/// Parses a list such as `1-20, 25`.
fn parse_numbers(text: &str) -> anyhow::Result<Vec<u16>> {
    let parse_range = |part: &str| {
        let (first, last) = part.split_once(['-', '–']).unwrap_or((part, part));
        let [first, last] = [first, last].map(|number| number.trim().parse::<u16>().ok());
        Some(first?..=last?).filter(|range| !range.is_empty() && *range.end() <= MAX_BATCH_LENGTH)
    };
    let mut numbers = BTreeSet::new();
    for part in text.split([',', ';']) {
        numbers.extend(parse_range(part).with_context(|| {
            format!(
                "numbers={text:?} has the part {part:?}; expected numbers up to {MAX_BATCH_LENGTH}, such as 1-20,25"
            )
        })?);
    }
    Ok(numbers.into_iter().collect())
}

/// Signs a batch. Its energy is what its value buys at the price in force.
#[derive(Deserialize, Serialize)]
pub struct IssueVouchers {
    pub charger: String,
    pub seller: String,
    pub voucher_count: u16,
    pub value_minor: u32,
    pub commission_basis_points: u32,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct IssuedBatch {
    /// `None` in a dry run.
    pub batch: Option<String>,
    /// Of each voucher.
    pub amount_wh: u32,
    pub commission_minor: u32,
}

impl Command for IssueVouchers {
    type Output = IssuedBatch;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<IssuedBatch> {
        let Self { voucher_count, value_minor, commission_basis_points, .. } = self;
        let (charger, seller) = (context.books.get_charger(&self.charger)?, normalize_text(&self.seller));
        ensure!(
            (1..=MAX_SELLER_BYTES).contains(&seller.len()),
            "seller={seller:?} must have 1 to {MAX_SELLER_BYTES} bytes"
        );
        ensure!(
            (1..=MAX_BATCH_LENGTH).contains(&voucher_count),
            "count={voucher_count} must be from 1 to {MAX_BATCH_LENGTH}"
        );
        ensure!(
            commission_basis_points < FULL_BASIS_POINTS,
            "commission_basis_points={commission_basis_points} must be below {FULL_BASIS_POINTS}"
        );
        let tariff = Prices::new(&context.books.treasury).get_tariff_at(context.time)?;
        let amount_wh = compute_energy_wh(value_minor.into(), tariff.price_minor_per_kwh.into());
        ensure!(
            (1..=MAX_VOUCHER_WH).contains(&amount_wh),
            "value_minor={value_minor} buys amount_wh={amount_wh}, which must be from 1 to {MAX_VOUCHER_WH}"
        );
        let commission_minor =
            u64::from(value_minor) * u64::from(commission_basis_points) / u64::from(FULL_BASIS_POINTS);
        let (amount_wh, commission_minor) = (amount_wh as u32, commission_minor as u32);
        // The price may be lost, and the batch may have been issued already.
        context.books.require_all_records()?;
        context.get_app_url()?;
        context.books.refresh_chargers(context.time)?;
        let mut issuer = VoucherIssuer::new(&mut context.books.office);
        issuer
            .check_charger(charger)
            .with_context(|| format!("cannot issue vouchers for charger {:?}", self.charger))?;
        let order = BatchOrder { charger, voucher_count, amount_wh, value_minor, seller, commission_minor };
        let batch = (!context.is_dry_run).then(|| issuer.issue_batch(&order, context.time)).transpose()?;
        Ok(IssuedBatch { batch, amount_wh, commission_minor })
    }
}

/// Returns the codes of a batch's unsold vouchers, or those of `numbers`. They are the same every time.
#[derive(Deserialize, Serialize)]
pub struct PrintVouchers {
    pub batch: String,
    pub numbers: Option<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PrintedVoucher {
    pub serial: String,
    pub charger: String,
    pub amount_wh: i64,
    pub value_minor: i64,
    pub code: String,
    /// Opens the app, and carries the code and the voucher's page.
    pub url: String,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct VoucherSheet {
    pub batch: String,
    pub cooperative_name: String,
    pub app_url: String,
    pub currency: Currency,
    pub vouchers: Vec<PrintedVoucher>,
}

impl Command for PrintVouchers {
    type Output = VoucherSheet;

    fn run(self, context: &mut Context) -> anyhow::Result<VoucherSheet> {
        let (app_url, numbers) = (context.get_app_url()?, self.numbers.as_deref().map(parse_numbers).transpose()?);
        context.books.refresh_if_complete(context.time)?;
        let (office, treasury) = (&context.books.office, &context.books.treasury);
        let mut rows = VoucherReports::new(treasury).list_vouchers(&self.batch, numbers.as_deref())?;
        rows.retain(|row| numbers.is_some() || row.state == VoucherState::Unsold);
        let batch = rows.first().with_context(|| format!("batch={} has no unsold voucher", self.batch))?.batch.clone();
        let print_voucher = |VoucherRow { number, state, charger, record, amount_wh, value_minor, .. }| {
            let serial = format_serial(&batch, number);
            let is_open = matches!(state, VoucherState::Unsold | VoucherState::Sold);
            ensure!(is_open, "voucher {serial} is {}, and cannot be printed", state.get_name());
            let ticket = Vouchers::new(office).build_ticket(record, number);
            let ticket = ticket.with_context(|| format!("record={record} of voucher {serial} is missing"))?;
            let (code, url) = (ticket.code.to_string(), ticket.format_link(&app_url));
            Ok(PrintedVoucher { serial, charger, amount_wh, value_minor, code, url })
        };
        let vouchers = rows.into_iter().map(print_voucher).collect::<anyhow::Result<_>>()?;
        let cooperative_name = HostStatements::new(treasury).get_organization()?.name;
        Ok(VoucherSheet { batch, cooperative_name, app_url, currency: Prices::new(treasury).get_currency()?, vouchers })
    }
}

/// See [`VoucherBooks::decide_vouchers`].
#[derive(Deserialize, Serialize)]
pub struct DecideVouchers {
    pub batch: String,
    pub numbers: Option<String>,
    pub decision: VoucherDecision,
}

impl Command for DecideVouchers {
    type Output = Vec<VoucherRow>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let Self { batch, numbers, decision } = self;
        if !matches!(decision, VoucherDecision::Sell | VoucherDecision::Block) {
            context.require_treasurer("this decision about vouchers")?;
        }
        if decision == VoucherDecision::Refund {
            context.books.require_all_records()?;
        }
        let numbers = numbers.as_deref().map(parse_numbers).transpose()?;
        context.books.refresh_if_complete(context.time)?;
        let books = VoucherBooks::new(&context.books.treasury);
        let rows = books.decide_vouchers(&batch, numbers.as_deref(), decision, context.time)?;
        if decision == VoucherDecision::Block && !context.is_dry_run {
            let hashes = books.list_hashes(&rows)?;
            VoucherIssuer::new(&mut context.books.office).block_vouchers(&hashes, context.time)?;
        }
        Ok(rows)
    }
}

/// Books what a seller has handed over.
#[derive(Deserialize, Serialize)]
pub struct SettleVouchers {
    pub seller: String,
    pub amount_minor: i32,
    pub reference: String,
}

impl Command for SettleVouchers {
    type Output = SellerRow;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<SellerRow> {
        ensure!(self.amount_minor != 0, "amount_minor=0 settles nothing");
        crate::money::check_text("reference", &self.reference)?;
        let (treasury, seller) = (&context.books.treasury, normalize_text(&self.seller));
        VoucherBooks::new(treasury).settle_seller(&seller, self.amount_minor.into(), &self.reference, context.time)?;
        let mut sellers = VoucherReports::new(treasury).list_sellers()?.into_iter();
        sellers.find(|row| row.seller.eq_ignore_ascii_case(&seller)).context("the seller has no voucher")
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListVoucherBatches;

impl Query for ListVoucherBatches {
    type Output = Vec<BatchRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(VoucherReports::new(treasury).list_batches()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListVouchers {
    pub batch: String,
}

impl Query for ListVouchers {
    type Output = Vec<VoucherRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(VoucherReports::new(treasury).list_vouchers(&self.batch, None)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListVoucherSellers;

impl Query for ListVoucherSellers {
    type Output = Vec<SellerRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(VoucherReports::new(treasury).list_sellers()?)
    }
}
