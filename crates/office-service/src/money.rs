//! What the treasurer enters in the books: prices, corrections and the close of a period.

use cowbridge_treasury::{Currency, Reconciliation, Tariff};
use serde::{Deserialize, Serialize};

use crate::{Command, Context};

#[derive(Deserialize, Serialize)]
pub struct SetPrice {
    pub currency: Currency,
    pub tariff: Tariff,
}

impl Command for SetPrice {
    type Output = Tariff;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Tariff> {
        context.books.treasury.set_tariff(&self.currency, self.tariff)?;
        Ok(self.tariff)
    }
}

/// Gives a member energy at the cooperative's cost, once per `reference`.
#[derive(Deserialize, Serialize)]
pub struct MakeGood {
    pub member: String,
    pub amount_wh: u32,
    pub reference: String,
    pub reason: String,
}

impl Command for MakeGood {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let Self { member, amount_wh, reference, reason } = self;
        Ok(context.books.treasury.make_good(&member, amount_wh, (&reference, &reason), context.time)?)
    }
}

/// Adds to or subtracts from a charger's payout in the open period, once per `reference`.
#[derive(Deserialize, Serialize)]
pub struct CorrectPayout {
    pub charger: String,
    pub amount_minor: i32,
    pub reference: String,
    pub reason: String,
}

impl Command for CorrectPayout {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        Ok(context.books.treasury.correct_payout(&self.charger, self.amount_minor, (&self.reference, &self.reason))?)
    }
}

/// Cancels a payment that has not been collected.
#[derive(Deserialize, Serialize)]
pub struct VoidPayment {
    pub reference: String,
}

impl Command for VoidPayment {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        Ok(context.books.void_payment(&self.reference)?)
    }
}

#[derive(Default, Deserialize, Serialize)]
pub struct ClosePeriod {}

impl Command for ClosePeriod {
    type Output = Reconciliation;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Reconciliation> {
        Ok(context.books.close_period(context.time)?)
    }
}
