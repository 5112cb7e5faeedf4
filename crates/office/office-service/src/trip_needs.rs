//! The part of a delivery that goes to the stops which the driver has planned in the app.

use cowbridge_office::{ChargerOutages, Destinations};
use cowbridge_phone::TripNeeds;
use cowbridge_protocol::{ChargerId, DriverId, MAX_AMOUNT_WH};
use cowbridge_treasury::Deliveries;

use crate::{Bookkeeper, OfficeService};

impl OfficeService {
    /// Returns false if the key is not a driver's current one. This moves no money, and so leaves no audit record.
    pub fn store_trip_needs(&self, TripNeeds { key, needs, .. }: TripNeeds) -> anyhow::Result<bool> {
        let Some(driver) = self.read_office(move |office| office.get_registry().map(|it| it.find_driver(&key)))??
        else {
            return Ok(false);
        };
        let needs = Vec::from_iter(needs.iter().map(|need| (need.charger, need.amount_wh, need.expiry_time)));
        self.lock_books().run_transaction(false, self.get_time(), |books| {
            Deliveries::new(&books.treasury).store_trip_needs(driver, &needs)?;
            anyhow::Ok(true)
        })
    }
}

pub(crate) struct TripShare {
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// Of the delivery.
    pub rest_wh: i64,
    /// To store once the delivery is signed.
    pub remaining_needs: Vec<(ChargerId, u32, i64)>,
}

impl TripShare {
    pub fn compute(books: &Bookkeeper, driver: DriverId, amount_wh: i64, time: i64) -> anyhow::Result<Self> {
        let mut needs = Deliveries::new(&books.treasury).list_trip_needs(driver)?;
        let (mut parts_wh, mut rest_wh) = (Vec::new(), amount_wh.min(MAX_AMOUNT_WH.into()) as u32);
        needs.retain_mut(|(charger, need_wh, expiry_time)| {
            let destinations = Destinations::new(&books.office);
            let destination = destinations.redirect_credit(*charger);
            let is_current = time < *expiry_time
                && destinations.can_hold_credit(destination)
                && ChargerOutages::new(&books.office).is_available(destination, time);
            let part_wh = if is_current { rest_wh.min(*need_wh) } else { 0 };
            parts_wh.extend((part_wh > 0).then_some((destination, part_wh)));
            (*need_wh, rest_wh) = (*need_wh - part_wh, rest_wh - part_wh);
            is_current && *need_wh > 0
        });
        Ok(Self { parts_wh, rest_wh: rest_wh.into(), remaining_needs: needs })
    }

    /// Returns the whole delivery's parts, with the rest in the proportions of `other_parts_wh`.
    pub fn add_rest(&self, other_parts_wh: Vec<(ChargerId, u32)>) -> Vec<(ChargerId, u32)> {
        if self.parts_wh.is_empty() {
            return other_parts_wh;
        }
        let total_wh: i64 = other_parts_wh.iter().map(|&(_, part_wh)| i64::from(part_wh)).sum();
        let scale_part = |(charger, part_wh)| (charger, (i64::from(part_wh) * self.rest_wh / total_wh.max(1)) as u32);
        cowbridge_protocol::merge_parts(self.parts_wh.iter().copied().chain(other_parts_wh.into_iter().map(scale_part)))
    }
}
