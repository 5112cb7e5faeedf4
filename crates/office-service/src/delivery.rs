//! Credit for drivers whose phones do not reach the office. Other phones carry the grants to the chargers, and the
//! wallet learns of its credit there.

use cowbridge_phone::{Region, RemotePurchase};
use cowbridge_protocol::{ChargerId, MAX_AMOUNT_WH, RecordNumber, TopUpRequest};
use cowbridge_treasury::{Bookkeeper, DAY_S, WaitingDriver};
use serde::{Deserialize, Serialize};

use crate::duties::DutyReport;
use crate::{Command, Context};

/// A phone that is online collects first, with a split that also reflects its planned trips.
const COLLECTION_TIMEOUT_S: i64 = DAY_S;

/// Signs a grant for every uncollected payment now, instead of a day after it was recorded.
#[derive(Deserialize, Serialize)]
pub struct DeliverPayments;

#[derive(Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Delivery {
    pub payment_count: usize,
    pub amount_wh: u64,
}

impl Command for DeliverPayments {
    type Output = Delivery;

    fn run(self, context: &mut Context) -> anyhow::Result<Delivery> {
        context.books.require_all_records()?;
        context.books.refresh(context.time)?;
        deliver_payments(context.books, i64::MAX, context.time)
    }
}

pub(crate) fn deliver_due_payments(context: &mut Context, report: &mut DutyReport) -> anyhow::Result<()> {
    report.delivery = deliver_payments(context.books, context.time - COLLECTION_TIMEOUT_S, context.time)?;
    Ok(())
}

fn deliver_payments(books: &mut Bookkeeper, record_time: i64, time: i64) -> anyhow::Result<Delivery> {
    let (mut delivery, mut region) = (Delivery::default(), None);
    for waiting in books.treasury.list_waiting_drivers(record_time)? {
        let region =
            region.get_or_insert_with(|| Region::new(books.office.get_node().get_replica().get_directory().clone()));
        let parts_wh = choose_parts(books, region, &waiting, time)?;
        if let Some(key) = books.office.get_member(waiting.driver)?.key {
            let request = TopUpRequest { key, parts_wh, last_record: Some(RecordNumber::MAX), records: Vec::new() };
            let collection = books.credit_payments(waiting.driver, &request, time)?;
            delivery.payment_count += collection.payment_count;
            delivery.amount_wh += collection.amount_wh;
        }
    }
    Ok(delivery)
}

/// Returns no parts if nothing shows where the driver charges. The payment then stays uncollected.
fn choose_parts(
    books: &Bookkeeper,
    region: &Region,
    waiting: &WaitingDriver,
    time: i64,
) -> anyhow::Result<Vec<(ChargerId, u32)>> {
    let (visits, is_usable) =
        (books.treasury.list_recent_visits(waiting.driver)?, |charger| books.office.can_hold_credit(charger));
    if visits.is_empty() {
        let parts_wh = books.treasury.list_requested_parts(waiting.driver)?;
        return Ok(parts_wh.into_iter().filter(|&(charger, part_wh)| part_wh > 0 && is_usable(charger)).collect());
    }
    let convert_amount = |amount_wh: i64| amount_wh.min(MAX_AMOUNT_WH.into()) as u32;
    let holdings = books.office.list_holdings(waiting.driver).into_iter();
    let holdings_wh = holdings.map(|(charger, amount_wh)| (charger, convert_amount(amount_wh))).collect();
    Ok(region.split_purchase(
        &RemotePurchase { visits, holdings_wh, amount_wh: convert_amount(waiting.amount_wh), time },
        &is_usable,
    ))
}
