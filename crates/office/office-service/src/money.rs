//! What the treasurer enters in the books: prices, corrections, reversals, payouts and the close of a period.

use anyhow::ensure;
use cowbridge_protocol::MAX_AMOUNT_WH;
use cowbridge_treasury::banking::Decisions;
use cowbridge_treasury::{
    CompensationSummary, Compensations, Correction, HostStatements, MakeGoodOutcome, Organization, Payments, Payouts,
    PeriodCloses, Periods, Reconciliation, Reversal, Tenures,
};
use serde::{Deserialize, Serialize};

use crate::{Bookkeeper, Command, Context};

const MAX_TEXT_BYTES: usize = 1_000;

pub(crate) fn check_text(field: &str, text: &str) -> anyhow::Result<()> {
    ensure!((1..=MAX_TEXT_BYTES).contains(&text.trim().len()), "the {field} must have 1 to {MAX_TEXT_BYTES} bytes");
    Ok(())
}

fn check_correction(correction: &Correction) -> anyhow::Result<()> {
    check_text("reference", &correction.reference).and(check_text("reason", &correction.reason))
}

/// Names the issuer of statements, from the open period on.
#[derive(Deserialize, Serialize)]
pub struct SetOrganization {
    pub organization: Organization,
}

impl Command for SetOrganization {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        check_text("name", &self.organization.name).and(check_text("address", &self.organization.address))?;
        Ok(HostStatements::new(&context.books.treasury).set_organization(&self.organization)?)
    }
}

/// Gives a member energy at the cooperative's cost. It first compensates their credit in doubt.
#[derive(Deserialize, Serialize)]
pub struct MakeGood {
    pub member: String,
    pub amount_wh: u32,
    pub correction: Correction,
}

impl Command for MakeGood {
    type Output = MakeGoodOutcome;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<MakeGoodOutcome> {
        check_correction(&self.correction)?;
        ensure!((1..=MAX_AMOUNT_WH).contains(&self.amount_wh), "amount_wh={} is out of range", self.amount_wh);
        context.books.refresh_if_complete(context.time)?;
        Ok(Payments::new(&context.books.treasury).make_good(
            &self.member,
            self.amount_wh,
            &self.correction,
            context.time,
        )?)
    }
}

/// Compensates all credit in doubt at retired chargers and abandoned logs.
#[derive(Deserialize, Serialize)]
pub struct MakeGoodAll {
    pub reason: String,
}

impl Command for MakeGoodAll {
    type Output = CompensationSummary;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<CompensationSummary> {
        check_text("reason", &self.reason)?;
        // The amounts come from the books, so a lost replacement grant or a missing entry would make them too high.
        context.books.require_all_records()?;
        context.books.refresh(context.time)?;
        Ok(Compensations::new(&context.books.treasury).compensate_all_doubts(&self.reason, context.time)?)
    }
}

/// Adds to or subtracts from a charger's payout in the open period.
#[derive(Deserialize, Serialize)]
pub struct CorrectPayout {
    pub charger: String,
    pub amount_minor: i32,
    pub correction: Correction,
}

impl Command for CorrectPayout {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        check_correction(&self.correction)?;
        context.books.refresh_chargers(context.time)?;
        let (charger, time) = (context.books.get_charger(&self.charger)?, context.time);
        let (office, treasury) = (&mut context.books.office, &context.books.treasury);
        let rate_corrections = cowbridge_treasury::RateCorrections::new(treasury);
        let disputed_sales = cowbridge_treasury::DisputedSales::new(treasury);
        if rate_corrections.book_correction(charger, self.amount_minor, &self.correction, time)?
            || disputed_sales.book_decision(charger, self.amount_minor, &self.correction, time)?
        {
            return Ok(());
        }
        Payouts::new(treasury).correct_payout(&self.charger, self.amount_minor, &self.correction, time)?;
        rate_corrections.resolve_amount_doubts(charger)?;
        let event = Tenures::new(treasury).date_correction(charger, &self.correction.reference, time)?;
        if let Some(event) = event.filter(|_| !context.is_dry_run) {
            office.sign_host_events(charger, &[event], time)?;
        }
        Ok(())
    }
}

/// Cancels an uncollected payment that was recorded in error.
#[derive(Deserialize, Serialize)]
pub struct VoidPayment {
    pub reference: String,
}

impl Command for VoidPayment {
    type Output = Reversal;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Reversal> {
        Ok(Decisions::new(&context.books.treasury, context.time).void_payment(&self.reference)?)
    }
}

/// Books the bank's reversal of a payment, collected or not.
#[derive(Deserialize, Serialize)]
pub struct ChargeBack {
    pub reference: String,
}

impl Command for ChargeBack {
    type Output = Reversal;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Reversal> {
        Ok(Decisions::new(&context.books.treasury, context.time).charge_back(&self.reference)?)
    }
}

/// Cancels an uncollected payment, and makes it payable to its member.
#[derive(Deserialize, Serialize)]
pub struct RefundPayment {
    pub reference: String,
}

impl Command for RefundPayment {
    type Output = Reversal;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Reversal> {
        context.books.require_all_records()?;
        Ok(Decisions::new(&context.books.treasury, context.time).refund_payment(&self.reference)?)
    }
}

/// Makes the credit of a closed account payable to its member.
#[derive(Deserialize, Serialize)]
pub struct RefundAccount {
    pub member: String,
    /// Whether the cooperative keeps it instead.
    pub is_forfeited: bool,
}

impl Command for RefundAccount {
    type Output = Reversal;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Reversal> {
        context.books.require_all_records()?;
        context.books.refresh(context.time)?;
        Ok(context.books.refund_account(&self.member, self.is_forfeited, context.time)?)
    }
}

/// Adds a charger's withheld payouts to the open period. Returns their sum in minor units.
#[derive(Deserialize, Serialize)]
pub struct ReleasePayout {
    pub charger: String,
    /// Whether the cooperative keeps them instead.
    pub is_forfeited: bool,
}

impl Command for ReleasePayout {
    type Output = i64;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<i64> {
        context.books.require_all_records()?;
        Ok(Payouts::new(&context.books.treasury).release_payout(&self.charger, self.is_forfeited, context.time)?)
    }
}

/// Books payables as paid by the bank order `reference`. Returns their sum in minor units.
#[derive(Deserialize, Serialize)]
pub struct MarkPaid {
    pub ids: Vec<i64>,
    pub reference: String,
}

impl Command for MarkPaid {
    type Output = i64;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<i64> {
        check_text("reference", &self.reference)?;
        Ok(Payouts::new(&context.books.treasury).mark_paid(&self.ids, &self.reference, context.time)?)
    }
}

/// Fixes the open period for good, and numbers the statements of all members and hosts.
#[derive(Default, Deserialize, Serialize)]
pub struct ClosePeriod {
    /// Confirms the close although the office's ledger is more than a week old.
    pub allows_stale_ledger: bool,
    /// The period of a dry run. The command fails if it has been closed since.
    pub expected_period: Option<u32>,
}

impl Command for ClosePeriod {
    type Output = Reconciliation;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Reconciliation> {
        let open_period = Periods::new(&context.books.treasury).resolve_period(None)?;
        let period = self.expected_period.unwrap_or(open_period);
        ensure!(period == open_period, "period={period} is already closed");
        if !context.is_dry_run {
            context.books.forget_balance_cursor();
        }
        context.books.refresh(context.time)?;
        crate::host_rate_records::publish_host_rates(context)?;
        // A dry run predicts the figures of the close, so it keeps contacts waiting, and must be short.
        if !context.is_dry_run {
            let directory = context.books.office.get_node().get_replica().get_directory().clone();
            context.run_on_treasury(|treasury, progress| {
                Periods::new(treasury).require_intact_rows(progress)?;
                cowbridge_treasury::ClosedHostRates::new(treasury).state_open_rates(&directory)
            })?;
        }
        let Bookkeeper { office, treasury, progress, .. } = &*context.books;
        let books = Periods::new(treasury).close_period(self.allows_stale_ledger, progress, context.time)?;
        if !context.is_dry_run {
            progress.set_progress("signing the close", 0, 1);
            PeriodCloses::new(treasury).sign_close(office.get_node(), period, context.time)?;
        }
        Ok(books)
    }
}
