//! Credit for drivers whose phones do not reach the office. Other phones carry the grants to the chargers, and the
//! wallet learns of its credit there.

use cowbridge_office::{ChargerOutages, CreditPositions, Destinations, OfficeError, VoucherIssuer};
use cowbridge_phone::{Region, RemotePurchase};
use cowbridge_protocol::{
    ChargerId, DriverId, MAX_AMOUNT_WH, MAX_GRANT_PART_COUNT, RESERVE, RecordNumber, TopUpRequest,
};
use cowbridge_treasury::{COLLECTION_TIMEOUT_S, Deliveries, SharedBalances, TreasuryError};
use serde::{Deserialize, Serialize};

use crate::trip_needs::TripShare;
use crate::{Bookkeeper, Context, Invocation, Procedure, TopUps};

/// A poll can wait for one batch, and each batch costs a commit.
const BATCH_GRANT_COUNT: usize = 32;
/// A driver whose phone has collected meanwhile costs only a lookup.
const BATCH_DRIVER_COUNT: usize = 1_024;

/// Signs a grant for every uncollected payment now, instead of a day after it was recorded.
#[derive(Deserialize, Serialize)]
pub struct DeliverPayments;

#[derive(Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Delivery {
    pub payment_count: usize,
    pub amount_wh: u64,
    /// One message for each driver whose grant was refused or has no destination. The others have been credited.
    pub failures: Vec<String>,
}

impl Procedure for DeliverPayments {
    type Output = Delivery;

    fn run(self, invocation: &Invocation) -> anyhow::Result<Delivery> {
        invocation.run_step(|context| Ok(context.books.refresh_if_complete(context.time)?))?;
        let (mut delivery, mut queue) = (Delivery::default(), DeliveryQueue::new(false));
        while !queue.is_done() {
            invocation.run_audited_step(&mut delivery, |context, delivery| queue.deliver_batch(context, delivery))?;
        }
        Ok(delivery)
    }
}

/// The drivers who wait for credit when the first batch begins.
pub(crate) struct DeliveryQueue {
    /// Whether the duty delivers, and not the treasurer.
    is_automatic: bool,
    drivers: Option<std::vec::IntoIter<DriverId>>,
    driver_count: u64,
    region: Option<Region>,
}

impl DeliveryQueue {
    pub fn new(is_automatic: bool) -> Self {
        Self { is_automatic, drivers: None, driver_count: 0, region: None }
    }

    pub fn is_done(&self) -> bool {
        self.drivers.as_ref().is_some_and(|drivers| drivers.len() == 0)
    }

    /// Counts its grants in `delivery` only if it succeeds.
    pub fn deliver_batch(&mut self, context: &mut Context, delivery: &mut Delivery) -> anyhow::Result<()> {
        let (books, time, mut collections) = (&mut *context.books, context.time, Vec::new());
        if self.drivers.is_none() {
            let record_time = if self.is_automatic { time - COLLECTION_TIMEOUT_S } else { i64::MAX };
            self.drivers = Some(Deliveries::new(&books.treasury).list_waiting_drivers(record_time, time)?.into_iter());
        }
        let rest_count = self.drivers.as_ref().map_or(0, |drivers| drivers.len()) as u64;
        self.driver_count = self.driver_count.max(rest_count);
        books.progress.set_progress("delivering payments", self.driver_count - rest_count, self.driver_count);
        for driver in self.drivers.iter_mut().flatten().take(BATCH_DRIVER_COUNT) {
            if let Err(error) = VoucherIssuer::new(&mut books.office).enroll_guest(driver, time) {
                delivery.failures.push(format!("cannot credit driver={driver}: {error}"));
                continue;
            }
            // Since the last batch, the account may have been blocked, or its phone may have collected.
            let (Some(key), amount_wh @ 1..) = (
                books.office.get_member(driver)?.key,
                SharedBalances::new(&books.treasury).sum_collectable_wh(driver, time)?,
            ) else {
                continue;
            };
            let directory = books.office.get_node().get_replica().get_directory();
            let region = self.region.get_or_insert_with(|| Region::new(directory.clone()));
            let trips = TripShare::compute(books, driver, amount_wh, time)?;
            let is_online = books.office.get_member(driver)?.is_online(time);
            let parts_wh = choose_parts(books, region, driver, trips.rest_wh, time)?;
            let parts_wh = trips.add_rest(if is_online { add_reserve_part(parts_wh) } else { parts_wh });
            if parts_wh.is_empty() {
                let cause = "nothing shows where they charge; their phone must collect the payment";
                delivery.failures.push(format!("cannot credit driver={driver}: {cause}"));
                continue;
            }
            let request = TopUpRequest { key, parts_wh, last_record: Some(RecordNumber::MAX), records: Vec::new() };
            match TopUps::new(books, time).credit_payments(driver, &request) {
                Ok(collection) => {
                    if !trips.parts_wh.is_empty() {
                        Deliveries::new(&books.treasury).store_trip_needs(driver, &trips.remaining_needs)?;
                    }
                    collections.push(collection);
                }
                // A refused grant has written nothing. A storage error affects every driver.
                Err(TreasuryError::Office(error)) if !matches!(error, OfficeError::Node(_)) => {
                    delivery.failures.push(format!("cannot credit driver={driver}: {error}"))
                }
                Err(error) => return Err(error.into()),
            }
            if collections.len() == BATCH_GRANT_COUNT {
                break;
            }
        }
        for collection in collections {
            delivery.payment_count += collection.payment_count;
            delivery.amount_wh += collection.amount_wh;
        }
        Ok(())
    }
}

/// Adds half of `parts_wh` for the reserve, which makes a third of the delivery. A wallet that has missed the payment by
/// a day draws on it at its next contact.
fn add_reserve_part(parts_wh: Vec<(ChargerId, u32)>) -> Vec<(ChargerId, u32)> {
    let reserve_wh = parts_wh.iter().map(|&(_, part_wh)| part_wh / 2).fold(0, u32::saturating_add).min(MAX_AMOUNT_WH);
    let is_added = reserve_wh > 0 && parts_wh.len() < MAX_GRANT_PART_COUNT;
    parts_wh.into_iter().chain(is_added.then_some((RESERVE, reserve_wh))).collect()
}

/// Returns no parts if nothing shows where the driver charges. The payment then stays uncollected.
fn choose_parts(
    books: &Bookkeeper,
    region: &Region,
    driver: DriverId,
    amount_wh: i64,
    time: i64,
) -> anyhow::Result<Vec<(ChargerId, u32)>> {
    let (mut visits, is_usable) = (Deliveries::new(&books.treasury).list_recent_visits(driver)?, |charger| {
        Destinations::new(&books.office).can_hold_credit(charger)
            && ChargerOutages::new(&books.office).is_available(charger, time)
    });
    if visits.is_empty() {
        // The top-up leaves out or replaces the chargers that can hold no credit.
        let parts_wh = Deliveries::new(&books.treasury).list_requested_parts(driver)?;
        return Ok(parts_wh.into_iter().filter(|&(charger, part_wh)| charger != RESERVE && part_wh > 0).collect());
    }
    visits.iter_mut().for_each(|(_, charger, _)| *charger = Destinations::new(&books.office).redirect_credit(*charger));
    let convert_amount = |amount_wh: i64| amount_wh.min(MAX_AMOUNT_WH.into()) as u32;
    let holdings = CreditPositions::new(&books.office).list_holdings(driver).into_iter();
    let holdings_wh = holdings.map(|(charger, amount_wh)| (charger, convert_amount(amount_wh))).collect();
    Ok(region.split_purchase(
        &RemotePurchase { visits, holdings_wh, amount_wh: convert_amount(amount_wh), time },
        &is_usable,
    ))
}
