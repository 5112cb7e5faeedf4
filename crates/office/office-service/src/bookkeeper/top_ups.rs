//! Turns payments into grants: the treasury lists what is due, the office signs, and the treasury books the record.

use cowbridge_office::{Destinations, OfficeError, split_amount};
use cowbridge_protocol::{ChargerId, DriverId, MAX_GRANT_PART_COUNT, RESERVE, TopUpRequest, merge_parts};
use cowbridge_treasury::{
    Deliveries, Grants, HeldPayments, Members, Payment, Payments, Result, ReturnedGrants, SharedBalances,
    TreasuryError, compute_match_key,
};
use serde::{Deserialize, Serialize};

use super::Bookkeeper;

#[derive(Debug, Deserialize, Serialize)]
pub struct Collection {
    pub driver: DriverId,
    pub member_id: Option<String>,
    pub name: Option<String>,
    /// A share of a shared balance counts as one.
    pub payment_count: usize,
    pub amount_wh: u64,
    /// Payments that may have been collected, moved or voided before a restore, and so wait for the treasurer.
    pub held_payment_count: usize,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct DeskTopUp {
    pub driver: DriverId,
    pub amount_wh: u32,
    pub is_repeated: bool,
}

pub struct TopUps<'a> {
    books: &'a mut Bookkeeper,
    time: i64,
}

impl<'a> TopUps<'a> {
    pub fn new(books: &'a mut Bookkeeper, time: i64) -> Self {
        Self { books, time }
    }

    /// Call it before an enrolment, whose signature a refused grant would not undo.
    pub(crate) fn check_request(&self, request: &TopUpRequest) -> Result<()> {
        if request.parts_wh.is_empty() { Ok(()) } else { self.list_usable_parts(request).map(drop) }
    }

    /// Credits all uncollected payments of the phone's member, or its share of them, split in the proportions of `request`. With `member`, a
    /// member's first phone is enrolled. Repeating a request credits nothing, and neither does one without parts.
    pub fn collect_payments(&mut self, request: &TopUpRequest, member: Option<&str>) -> Result<Collection> {
        if let Some(member) = member {
            self.check_request(request)?;
            self.books.link_phone(member, request.key, self.time)?;
        }
        let driver = self.books.office.get_registry()?.find_driver(&request.key).ok_or(TreasuryError::UnknownPhone)?;
        if !request.parts_wh.is_empty() {
            let parts_wh = &request.parts_wh[..request.parts_wh.len().min(MAX_GRANT_PART_COUNT)];
            Deliveries::new(&self.books.treasury).store_requested_parts(driver, parts_wh)?;
        }
        self.credit_payments(driver, request)
    }

    /// Like [`Self::collect_payments`], for a `request` that need not come from the driver's phone.
    pub fn credit_payments(&mut self, driver: DriverId, request: &TopUpRequest) -> Result<Collection> {
        let owner = Members::new(&self.books.treasury).get_payer(&format!("#{driver}"))?;
        let mut payments = HeldPayments::new(&self.books.treasury).list_collectable(driver)?;
        let held_payment_count =
            Grants::new(&self.books.treasury).list_uncollected_payments(driver)?.len() - payments.len();
        if request.parts_wh.is_empty() {
            payments.clear();
        }
        SharedBalances::new(&self.books.treasury).remove_shared_payments(driver, &mut payments)?;
        payments.iter().try_for_each(|payment| self.sign_top_up(request, payment))?;
        let mut amounts_wh = Vec::from_iter(payments.iter().map(|payment| payment.amount_wh));
        if owner.phone_count > 0 && !request.parts_wh.is_empty() {
            amounts_wh.extend(self.draw_share(driver, request)?);
        }
        Ok(Collection {
            driver,
            member_id: owner.member_id,
            name: owner.name,
            payment_count: amounts_wh.len(),
            amount_wh: amounts_wh.iter().sum::<i64>() as u64,
            held_payment_count,
        })
    }

    /// Records a payment at the desk for `amount_wh` at the current price, and credits it. If `reference` is already
    /// recorded, it must be this driver's and for this energy. A revoked key can only repeat a credited top-up.
    pub fn top_up_at_desk(&mut self, request: &TopUpRequest, amount_wh: u32, reference: &str) -> Result<DeskTopUp> {
        Payments::new(&self.books.treasury).take_top_up_intent()?;
        let registry = self.books.office.get_registry()?;
        let credited = self
            .books
            .office
            .find_top_up(&compute_match_key(reference))?
            .or(self.books.office.find_top_up(reference)?);
        let is_credited = |&driver: &DriverId| credited.is_some_and(|(credited_driver, _)| credited_driver == driver);
        let driver = registry.find_driver(&request.key).or(registry.find_key_owner(&request.key).filter(is_credited));
        let driver = driver.ok_or(TreasuryError::UnknownWallet)?;
        let (treasury, owner) = (&self.books.treasury, Members::new(&self.books.treasury).get_owner(driver)?);
        let stored = Payments::new(treasury).list_payments(reference)?.pop();
        let record_payment = |value_minor, time| {
            Payments::new(treasury).insert_desk_payment(reference, &owner, amount_wh, value_minor, time)
        };
        if let Some((credited_driver, grant)) = credited {
            if (credited_driver, grant.sum_amount_wh()) != (driver, amount_wh.into()) {
                let (driver, amount_wh) = (credited_driver, grant.sum_amount_wh());
                return Err(OfficeError::ReferenceReused { reference: reference.into(), driver, amount_wh }.into());
            }
            // A crash after the signature, or a restore, has lost the payment. It was made at the price of that time.
            if stored.is_none()
                && let Some(unpaid) = Grants::new(treasury).find_unpaid_grant(grant.record)?
            {
                record_payment(unpaid.stated_value_minor, grant.time.unwrap_or(self.time))?;
            }
            return Ok(DeskTopUp { driver, amount_wh, is_repeated: true });
        }
        let is_same = |stored: &Payment| stored.belongs_to(&owner) && stored.amount_wh == i64::from(amount_wh);
        let payment = match stored {
            Some(stored) if is_same(&stored) && stored.void_kind.is_none() => {
                if HeldPayments::new(treasury).list_collectable(driver)?.iter().all(|payment| payment.id != stored.id) {
                    return Err(match stored.record {
                        Some(_) => Payments::new(treasury).describe_conflict(&stored)?,
                        None => TreasuryError::HeldPayment(reference.into()),
                    });
                }
                stored
            }
            Some(stored) => return Err(Payments::new(treasury).describe_conflict(&stored)?),
            None if self.books.office.get_member(driver)?.sum_missing_wh() >= amount_wh.into()
                && self.books.require_all_records().is_err() =>
            {
                return Err(TreasuryError::Held(format!(
                    "the member has credit whose record has not come back, and which may be top-up reference={reference}; \
                     repeat it once phones have brought the records"
                )));
            }
            None => record_payment(None, self.time)?,
        };
        self.sign_top_up(request, &payment)?;
        Ok(DeskTopUp { driver, amount_wh, is_repeated: false })
    }

    /// Records the payment of a desk top-up that has signed its grant, and then failed or was killed.
    pub(super) fn complete_desk_top_up(&self) -> Result<()> {
        let (office, payments) = (&self.books.office, Payments::new(&self.books.treasury));
        if let Some((reference, time)) = payments.take_top_up_intent()?
            && let Some((driver, grant)) = office.find_top_up(&compute_match_key(&reference))?
            && grant.time.is_none_or(|signing_time| signing_time == time)
            && let Ok(amount_wh) = grant.sum_amount_wh().try_into()
            && payments.list_payments(&reference)?.is_empty()
            && let Some(unpaid) = Grants::new(&self.books.treasury).find_unpaid_grant(grant.record)?
        {
            let owner = Members::new(&self.books.treasury).get_owner(driver)?;
            payments.insert_desk_payment(&reference, &owner, amount_wh, unpaid.stated_value_minor, time)?;
            ReturnedGrants::new(&self.books.treasury).match_returned_grants(office, self.time)?;
        }
        Ok(())
    }

    /// Replaces or leaves out the chargers that cannot sell, which the phone may not know yet.
    fn list_usable_parts(&self, request: &TopUpRequest) -> Result<Vec<(ChargerId, u32)>> {
        let redirect_part = |&(charger, part_wh): &(ChargerId, u32)| {
            (Destinations::new(&self.books.office).redirect_credit(charger), part_wh)
        };
        let mut requested_wh = request.parts_wh.clone();
        let reserve_parts_wh = Vec::from_iter(requested_wh.extract_if(.., |part| part.0 == RESERVE && part.1 > 0));
        let mut parts_wh = Vec::from_iter(requested_wh.iter().map(redirect_part));
        if parts_wh != requested_wh && parts_wh.iter().try_fold(0, |sum, part| part.1.checked_add(sum)).is_some() {
            parts_wh = merge_parts(parts_wh);
        }
        parts_wh.retain(|&(charger, part_wh)| {
            part_wh > 0 && Destinations::new(&self.books.office).can_hold_credit(charger)
        });
        // A request without an installed charger buys in advance.
        let destinations = Destinations::new(&self.books.office);
        let is_installed = |&(charger, _): &(ChargerId, u32)| destinations.is_installed(charger);
        if parts_wh.iter().any(is_installed) {
            parts_wh.retain(is_installed);
        }
        parts_wh.extend(reserve_parts_wh);
        match parts_wh.len() {
            0 => Err(TreasuryError::NoUsableCharger),
            1..=MAX_GRANT_PART_COUNT => Ok(parts_wh),
            _ => Err(OfficeError::InvalidGrant("it must have 1 to 64 parts").into()),
        }
    }

    /// Returns the energy of the grant, if a share is due. The other phones' shares depend on this one's credit, so its
    /// position is updated at once.
    fn draw_share(&mut self, driver: DriverId, request: &TopUpRequest) -> Result<Option<i64>> {
        self.books.update_positions(self.time)?;
        let Some(share) = SharedBalances::new(&self.books.treasury).find_share(driver, self.time)? else {
            return Ok(None);
        };
        let request = self.scale_request(request, share.amount_wh)?;
        self.books.office.sign_draw(&request, share.value_minor, self.time)?;
        self.books.store_records(self.time)?;
        self.books.update_positions(self.time)?;
        Ok(Some(share.amount_wh))
    }

    /// Returns `request` with usable parts that add up to `amount_wh`.
    fn scale_request(&self, request: &TopUpRequest, amount_wh: i64) -> Result<TopUpRequest> {
        let driver = self.books.office.get_registry()?.find_driver(&request.key).ok_or(TreasuryError::UnknownPhone)?;
        let mut parts_wh = match (self.list_usable_parts(request), request.parts_wh.first()) {
            // The driver has paid, so if the request names only stopped chargers, the office chooses others.
            (Err(TreasuryError::NoUsableCharger), Some(&(charger, _))) => split_amount(
                amount_wh as u32,
                &Destinations::new(&self.books.office).choose_destinations(driver, charger),
            ),
            (result, _) => result?,
        };
        let weights = Vec::from_iter(parts_wh.iter().map(|&(charger, part_wh)| (charger, i64::from(part_wh))));
        if weights.iter().map(|&(_, weight)| weight).sum::<i64>() != amount_wh {
            parts_wh = split_amount(amount_wh as u32, &weights);
        }
        Ok(TopUpRequest { parts_wh, ..request.clone() })
    }

    fn sign_top_up(&mut self, request: &TopUpRequest, payment: &Payment) -> Result<()> {
        let request = self.scale_request(request, payment.amount_wh)?;
        let reference = Grants::new(&self.books.treasury).choose_grant_reference(&self.books.office, payment)?;
        if let Some((driver, grant)) = self.books.office.find_top_up(&reference)? {
            return Err(OfficeError::ReferenceReused { reference, driver, amount_wh: grant.sum_amount_wh() }.into());
        }
        self.books.office.sign_top_up(&request, &reference, payment.get_grant_value(), self.time)?;
        self.books.store_records(self.time)
    }
}
