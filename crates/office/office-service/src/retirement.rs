//! The grace period before a charger is retired, and the sales that arrive after it.

use anyhow::ensure;
use cowbridge_office::{ChargerLifecycle, LedgerKeyChanger, OfficeError};
use cowbridge_treasury::{LateSaleIndex, LateSaleRow, Treasury};
use serde::{Deserialize, Serialize};

use crate::{Command, Context, Query, RetirementCause, RetirementNotice};

/// Replaces an earlier notice for the charger.
#[derive(Deserialize, Serialize)]
pub struct ScheduleRetirement {
    pub charger: String,
    pub cause: RetirementCause,
    pub grace_days: u32,
}

impl Command for ScheduleRetirement {
    type Output = RetirementNotice;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<RetirementNotice> {
        let notice = context.books.schedule_retirement(&self.charger, self.cause, self.grace_days, context.time)?;
        if matches!(self.cause, RetirementCause::Stolen) && !context.is_dry_run {
            let charger = context.books.get_charger(&self.charger)?;
            LedgerKeyChanger::new(&mut context.books.office).report_theft(charger, context.time)?;
        }
        Ok(notice)
    }
}

#[derive(Deserialize, Serialize)]
pub struct CancelRetirement {
    pub charger: String,
}

impl Command for CancelRetirement {
    type Output = ();
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let charger = context.books.get_charger(&self.charger)?;
        ensure!(!context.books.office.get_registry()?.is_stolen(charger), OfficeError::StolenCharger(self.charger));
        context.books.cancel_retirement(&self.charger)?;
        let office = &mut context.books.office;
        if office.get_node().get_replica().get_directory().is_replaced(charger) && !context.is_dry_run {
            ChargerLifecycle::new(office).sign_succession(charger, charger, context.time)?;
        }
        Ok(())
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListLateSales;

impl Query for ListLateSales {
    type Output = Vec<LateSaleRow>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(LateSaleIndex::new(treasury).list_late_sales()?)
    }
}

/// Books or rejects sales that a retirement has overtaken, and returns them.
#[derive(Deserialize, Serialize)]
pub struct DecideLateSales {
    pub charger: String,
    /// `None` selects all open sales of the charger.
    pub sequence: Option<u32>,
    pub is_accepted: bool,
}

impl Command for DecideLateSales {
    type Output = Vec<LateSaleRow>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        Ok(context.books.decide_late_sales(&self.charger, self.sequence, self.is_accepted, context.time)?)
    }
}
