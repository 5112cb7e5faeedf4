//! What only the office's memory has: payments that are not final, and the location of credit. Nothing is changed.

pub use cowbridge_office::PendingSession;
use cowbridge_office::{CreditPositions, PendingEntries, Reserves};
use cowbridge_protocol::DriverId;
use cowbridge_treasury::{Projections, Statement};
use serde::{Deserialize, Serialize};

use crate::{Command, Context, MemberCredit};

#[derive(Deserialize, Serialize)]
pub struct InspectDriver {
    pub driver: DriverId,
}

#[derive(Deserialize, Serialize)]
pub struct DriverActivity {
    /// Charger names with the credit there, according to the final ledger.
    pub holdings_wh: Vec<(String, i64)>,
    /// The credit that waits at the office.
    pub reserve_wh: u32,
    /// As it will be once the pending payments and closes are final.
    pub statement: Statement,
    /// What a refund will then pay, if the account is closed and has credit.
    pub refund_minor: Option<i64>,
}

impl Command for InspectDriver {
    type Output = DriverActivity;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<DriverActivity> {
        let office = &context.books.office;
        office.get_member(self.driver)?;
        let (projections, sales) =
            (Projections::new(&context.books.treasury), PendingEntries::new(office).list_pending_sales_of(self.driver));
        let statement = projections.project_statement(self.driver, &sales, context.time)?;
        let refund_minor = (statement.member.is_closed && statement.closing.written_off_minor != 0)
            .then(|| projections.project_refund_minor(self.driver, &sales, context.time))
            .transpose()?;
        Ok(DriverActivity {
            holdings_wh: CreditPositions::new(office).locate_credit(self.driver),
            reserve_wh: Reserves::new(office).get_reserve_wh(self.driver),
            statement,
            refund_minor,
        })
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListPendingSessions {
    pub charger: String,
}

impl Command for ListPendingSessions {
    type Output = Vec<PendingSession>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        Ok(PendingEntries::new(&context.books.office)
            .list_pending_sales(context.books.get_charger(&self.charger)?)
            .sessions)
    }
}

/// Returns the credit that a retirement of `charger` replaces, or `None` while the office lacks final entries.
#[derive(Deserialize, Serialize)]
pub struct ListMemberCredit {
    pub charger: String,
}

impl Command for ListMemberCredit {
    type Output = Option<Vec<MemberCredit>>;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let charger = context.books.get_charger(&self.charger)?;
        Ok(context.books.list_member_credit_if_complete(charger)?)
    }
}
