//! What only the office's memory has: payments that are not final, and the location of credit. Nothing is changed.

use std::collections::BTreeMap;

pub use cowbridge_office::PendingSession;
use cowbridge_office::{CreditPositions, PendingEntries, Reserves};
use cowbridge_treasury::{MemberStatement, Members, Projections};
use serde::{Deserialize, Serialize};

use crate::{Command, Context, MemberCredit};

#[derive(Deserialize, Serialize)]
pub struct InspectMember {
    /// A member with all of their phones, or one phone.
    pub member: String,
}

#[derive(Deserialize, Serialize)]
pub struct MemberActivity {
    /// Charger names with the credit there, according to the final ledger.
    pub holdings_wh: Vec<(String, i64)>,
    /// The credit that waits at the office.
    pub reserve_wh: u32,
    /// As it will be once the pending payments and closes are final.
    pub statement: MemberStatement,
    /// What a refund will then pay, if the account is closed and has credit.
    pub refund_minor: Option<i64>,
}

impl Command for InspectMember {
    type Output = MemberActivity;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<MemberActivity> {
        let (office, treasury) = (&context.books.office, &context.books.treasury);
        let (drivers, projections) = (Members::new(treasury).list_drivers(&self.member)?, Projections::new(treasury));
        let (mut sales, mut holdings_wh, mut reserve_wh) = (Vec::new(), BTreeMap::<_, i64>::new(), 0_u32);
        for &driver in &drivers {
            let is_closed = office.get_member(driver)?.is_closed;
            sales.push(PendingEntries::new(office).list_pending_sales_of(driver));
            if drivers.len() == 1 || !is_closed {
                for (charger, amount_wh) in CreditPositions::new(office).locate_credit(driver) {
                    *holdings_wh.entry(charger).or_default() += amount_wh;
                }
                reserve_wh = reserve_wh.saturating_add(Reserves::new(office).get_reserve_wh(driver));
            }
        }
        let statement = projections.project_statement(&self.member, &sales, context.time)?;
        let refund_minor = match (&drivers[..], &sales[..]) {
            (&[driver], [sales]) if statement.member.is_closed && statement.closing.written_off_minor != 0 => {
                Some(projections.project_refund_minor(driver, sales, context.time)?)
            }
            _ => None,
        };
        let mut holdings_wh = Vec::from_iter(holdings_wh);
        holdings_wh.sort_by_key(|&(_, amount_wh)| -amount_wh);
        Ok(MemberActivity { holdings_wh, reserve_wh, statement, refund_minor })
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
