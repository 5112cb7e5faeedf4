//! The grace period before a charger is retired, and the sales that arrive after it.

use anyhow::ensure;
use cowbridge_office::{ChargerLifecycle, Destinations, LedgerKeyChanger, OfficeError};
use cowbridge_treasury::{DEFAULT_WAITING_DAYS, LateSaleIndex, LateSaleRow, Retirements, Treasury};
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

/// Also withdraws the charger's replacement.
#[derive(Deserialize, Serialize)]
pub struct CancelRetirement {
    pub charger: String,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Cancellation {
    /// The successor of the withdrawn replacement, unless it is known to run.
    pub abandoned_successor: Option<String>,
}

impl Cancellation {
    pub fn format_successor_notice(&self) -> Option<String> {
        self.abandoned_successor.as_ref().map(|name| {
            format!(
                "Its successor {name} gets no more credit. If {name} holds any and does not run within \
                 {DEFAULT_WAITING_DAYS} days, it is retired, and the credit returns to this charger."
            )
        })
    }
}

impl Command for CancelRetirement {
    type Output = Cancellation;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Cancellation> {
        let (charger, books) = (context.books.get_charger(&self.charger)?, &mut *context.books);
        ensure!(!books.office.get_registry()?.is_stolen(charger), OfficeError::StolenCharger(self.charger));
        ensure!(
            !Retirements::new(&books.treasury).list_automatic_notices()?.contains(&charger),
            "charger={:?} holds credit although its replacement was cancelled, so it is retired unless it runs; to keep \
             it, switch it on and take a phone from it to the office",
            self.charger
        );
        books.cancel_retirement(&self.charger)?;
        let successor = books.office.get_node().get_replica().get_directory().list_successors(charger).next();
        if successor.is_some() && !context.is_dry_run {
            ChargerLifecycle::new(&mut books.office).sign_succession(charger, charger, context.time)?;
        }
        let directory = books.office.get_node().get_replica().get_directory();
        let abandoned = successor.filter(|&id| Destinations::new(&books.office).is_abandoned_successor(id));
        Ok(Cancellation { abandoned_successor: abandoned.map(|id| directory.format_charger(id)) })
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

/// Books the open late sales of all retired chargers whose authorizations the office has checked, and their closes.
#[derive(Deserialize, Serialize)]
pub struct AcceptAuthorizedSales;

impl Command for AcceptAuthorizedSales {
    type Output = Vec<LateSaleRow>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        Ok(context.books.change_late_sales(context.time, |index| index.accept_authorized_sales())?)
    }
}
