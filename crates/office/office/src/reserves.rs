//! The credit that online drivers keep at the office, and that it grants to chargers at their wallets' request.
//!
//! Such a grant is of kind `Settlement`: it takes as much from the reserve as it grants, so it raises no cap and needs
//! no finality. Credit enters the reserve with a top-up, or by a recall once that is final.

use std::cmp::Reverse;

use cowbridge_placement::ReservePlan;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    ChargerId, DAY_S, DriverId, GrantKind, MAX_AMOUNT_WH, MAX_GRANT_PART_COUNT, PrivateRecord, RESERVE, Recall,
    RecordMetadata, RecordNumber, STEP_WH, TopUpRequest, merge_parts,
};
use serde::{Deserialize, Serialize};

use crate::settlement::{
    IssuedRecall, RECALL_TIMEOUT_MINUTES, cover_debts, deduct_debts, find_pending_recall, sum_parts_wh,
};
use crate::{
    ChargerOutages, CreditPositions, Debts, Destinations, IssuedGrant, Member, Office, OfficeError, RecordRecovery,
};

/// A request that changes nothing is recorded after this time, if the reserve could otherwise time out.
const RENEWAL_INTERVAL_S: i64 = 4 * DAY_S;
/// A wallet counts as online this long after its last recorded request.
const ONLINE_DURATION_S: i64 = 7 * DAY_S;
/// After this long without a request, the reserve returns to the chargers, unless the driver seems to be away.
const RESERVE_TIMEOUT_S: i64 = 14 * DAY_S;
/// Every charger stores each grant, so a driver gets only this many in a day.
const MAX_DAILY_GRANT_COUNT: usize = 16;
/// Beyond this many, only debts and planned stops get one.
const MAX_DAILY_REFILL_COUNT: usize = 4;
const MAX_RETURN_PART_COUNT: usize = 6;

/// What a grant states about the request that has caused it, in [`RecordMetadata::office_data`].
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct ReserveTerms {
    /// All that grants have taken from the reserve, this one included. A restored office thus needs only the latest
    /// record to know what is left.
    pub drawn_wh: i64,
    /// See [`ReservePlan::balance_wh`]. `None` if the wallet wants no reserve.
    pub balance_wh: Option<u32>,
}

/// What the office has signed for one request.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ReserveGrant {
    pub parts_wh: Vec<(ChargerId, u32)>,
    /// An amount of 0 withdraws an earlier recall.
    pub recalls_wh: Vec<(ChargerId, u32)>,
    /// The driver has a grant that the wallet lacked, perhaps for this very request, so nothing was signed.
    pub is_outdated: bool,
}

impl Member {
    fn find_last_request(&self) -> Option<(&IssuedGrant, ReserveTerms)> {
        let (record, terms) = self.reserve_terms?;
        Some((&self.grants[self.grants.partition_point(|grant| grant.record < record)], terms))
    }

    /// Returns whether the wallet has recently asked the office to keep its reserve.
    pub fn is_online(&self, time: i64) -> bool {
        let request = self.find_last_request().filter(|(_, terms)| terms.balance_wh.is_some());
        request.and_then(|(grant, _)| grant.time).is_some_and(|request_time| time - request_time < ONLINE_DURATION_S)
    }

    /// Returns whether the wallet has asked for `recall`. The grant for that request then follows it directly.
    pub(crate) fn is_requested(&self, recall: IssuedRecall) -> bool {
        let index = self.grants.binary_search_by_key(&(recall.record + 1), |grant| grant.record);
        index.is_ok_and(|index| self.grants[index].drawn_wh.is_some())
    }

    fn sum_drawn_wh(&self) -> i64 {
        self.replaced_wh.get(&RESERVE).copied().unwrap_or(0).max(self.stated_drawn_wh)
    }

    /// Returns the terms for a top-up with a part that the wallet has requested for its reserve. Only the first needs
    /// any, and one without them has the shorter encoding.
    pub(crate) fn describe_first_reserve(&self) -> Option<ReserveTerms> {
        let is_kept = self.reserve_terms.is_some_and(|(_, terms)| terms.balance_wh.is_some());
        (!is_kept).then(|| ReserveTerms { drawn_wh: self.sum_drawn_wh(), balance_wh: Some(MAX_AMOUNT_WH) })
    }
}

/// Reads drivers' reserves from the books as they are.
#[derive(Clone, Copy)]
pub struct Reserves<'a> {
    office: &'a Office,
}

impl<'a> Reserves<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    /// Returns the reserve, less what lost grants are known to have taken from it.
    pub fn get_reserve_wh(self, driver: DriverId) -> u32 {
        let member = &self.office.registry.members[&driver];
        let lost_wh = member.sum_drawn_wh() - member.replaced_wh.get(&RESERVE).unwrap_or(&0);
        let reserve_wh = CreditPositions::new(self.office).get_position(driver, RESERVE).sum_credit_wh() - lost_wh;
        reserve_wh.clamp(0, MAX_AMOUNT_WH.into()) as u32
    }

    /// Returns whether the reserve waits for the wallet's requests. Otherwise the office returns it to the chargers.
    pub(crate) fn is_kept(self, driver: DriverId, time: i64) -> bool {
        let member = &self.office.registry.members[&driver];
        let Some((request, ReserveTerms { balance_wh: Some(balance_wh), .. })) = member.find_last_request() else {
            return false;
        };
        let later_grants = member.grants.iter().rev().take_while(|grant| grant.record > request.record);
        let top_ups = later_grants.filter(|grant| matches!(grant.kind, GrantKind::TopUp { .. }));
        let has_reserve_part = |grant: &&IssuedGrant| grant.parts_wh.iter().any(|&(charger, _)| charger == RESERVE);
        let renewal_time = top_ups.clone().find(has_reserve_part).unwrap_or(request).time.unwrap_or(0);
        // A restored office waits for the grants that it may have lost.
        let start_time = self.office.guard.lease_start.map_or(0, |start| start.time);
        let is_silent = time - renewal_time.max(start_time) >= RESERVE_TIMEOUT_S
            || top_ups.clone().next().is_some_and(|last| {
                !has_reserve_part(&last) && last.time >= request.time.map(|time| time + ONLINE_DURATION_S)
            });
        let has_charged = || {
            let bought_wh = top_ups.clone().map(IssuedGrant::sum_amount_wh).sum::<u64>() as i64;
            CreditPositions::new(self.office).sum_credit_wh(driver) < i64::from(balance_wh) + bought_wh
        };
        // A thief's key may still work at a charger, so the reserve of a blocked account stays.
        !member.is_closed && (member.key.is_none() || !is_silent || !(self.holds_most_credit(driver) || has_charged()))
    }

    /// Returns whether the reserve exceeds the driver's other credit. A driver who buys nothing may then have been
    /// refused.
    fn holds_most_credit(self, driver: DriverId) -> bool {
        2 * i64::from(self.get_reserve_wh(driver)) > CreditPositions::new(self.office).sum_credit_wh(driver)
    }

    /// Returns the most that the cooperative's repayment policy has required the driver to leave in the reserve.
    pub(crate) fn compute_required_wh(self, driver: DriverId) -> u32 {
        let grants = self.office.registry.members[&driver].grants.iter();
        let top_ups = grants.filter(|grant| matches!(grant.kind, GrantKind::TopUp { .. }));
        let amount_wh = top_ups.map(IssuedGrant::sum_amount_wh).max().unwrap_or(0);
        (amount_wh * u64::from(self.office.registry.get_reserve_percent()) / 100).min(MAX_AMOUNT_WH.into()) as u32
    }

    /// Returns the chargers at which a driver who has kept a reserve has bought most, with that energy as their weight.
    pub(crate) fn list_frequent_chargers(self, driver: DriverId) -> Vec<(ChargerId, i64)> {
        let (mut weights, destinations) =
            (CreditPositions::new(self.office).list_spending_wh(driver), Destinations::new(self.office));
        let has_kept_reserve = self.office.registry.members[&driver].reserve_terms.is_some();
        weights.retain(|&(charger, _)| has_kept_reserve && destinations.can_hold_credit(charger));
        weights.sort_by_key(|&(_, spent_wh)| Reverse(spent_wh));
        weights.truncate(MAX_RETURN_PART_COUNT);
        weights
    }

    /// Returns whether [`ReserveRequests::grant_request`] would sign a record, or the wallet lacks one.
    pub fn needs_answer(self, account: &TopUpRequest, plan: &ReservePlan, time: i64) -> Result<bool, OfficeError> {
        let (_, grant, terms) = self.draft_grant(account, plan, time)?;
        Ok(terms.is_some() || grant.is_outdated)
    }

    /// Returns the terms only if a record is due.
    fn draft_grant(
        self,
        account: &TopUpRequest,
        plan: &ReservePlan,
        time: i64,
    ) -> Result<(DriverId, ReserveGrant, Option<ReserveTerms>), OfficeError> {
        let driver = self.office.get_registry()?.find_driver(&account.key).ok_or(OfficeError::UnknownKey)?;
        if [&plan.needs_wh, &plan.refills_wh, &plan.surpluses_wh].iter().any(|it| it.len() > MAX_GRANT_PART_COUNT) {
            return Err(OfficeError::InvalidGrant("each list of a reserve request may have at most 64 parts"));
        }
        let member = &self.office.registry.members[&driver];
        if member.grants.last().map(|grant| grant.record) > account.last_record {
            return Ok((driver, ReserveGrant { is_outdated: true, ..ReserveGrant::default() }, None));
        }
        let is_recent = |grant: &&IssuedGrant| grant.time.is_some_and(|it| time.abs_diff(it) < DAY_S as u64);
        let recent_grants = member.grants.iter().rev().take_while(is_recent);
        let recent_count = recent_grants.filter(|grant| grant.kind == GrantKind::Settlement).count();
        let (parts_wh, missing_wh) = self.divide_reserve(driver, plan, recent_count < MAX_DAILY_REFILL_COUNT, time);
        let missing_wh = if recent_count < MAX_DAILY_REFILL_COUNT { missing_wh } else { 0 };
        let recalls_wh = self.choose_recalls(driver, plan, &parts_wh, missing_wh, time);
        let terms = ReserveTerms {
            drawn_wh: member.sum_drawn_wh() + sum_parts_wh(&parts_wh) as i64,
            balance_wh: (plan.target_wh > 0).then_some(plan.balance_wh),
        };
        let is_renewal_due = member.find_last_request().map_or(terms.balance_wh.is_some(), |(grant, last)| {
            let is_old = grant.time.is_none_or(|grant_time| time.abs_diff(grant_time) >= RENEWAL_INTERVAL_S as u64);
            last.balance_wh.is_some() != terms.balance_wh.is_some()
                || is_old
                    && (last.balance_wh != terms.balance_wh
                        || last.balance_wh.is_some() && self.holds_most_credit(driver))
        });
        let is_due = !parts_wh.is_empty() || !recalls_wh.is_empty() || is_renewal_due;
        if is_due && recent_count >= MAX_DAILY_GRANT_COUNT {
            return Err(OfficeError::TooManyReserveGrants { driver, grant_count: recent_count });
        }
        Ok((driver, ReserveGrant { parts_wh, recalls_wh, is_outdated: false }, is_due.then_some(terms)))
    }

    /// Returns the parts: final debts, needs and refills. It also returns what the reserve then lacks of its target and
    /// of the needs.
    fn divide_reserve(
        self,
        driver: DriverId,
        plan: &ReservePlan,
        may_refill: bool,
        time: i64,
    ) -> (Vec<(ChargerId, u32)>, i64) {
        let (debts, mut rest_wh) = (Debts::new(self.office).list_debts(driver), self.get_reserve_wh(driver));
        let mut parts_wh = cover_debts(&debts, &mut rest_wh);
        let (destinations, mut unmet_wh) = (Destinations::new(self.office), 0);
        let refills_wh = if may_refill { &plan.refills_wh[..] } else { &[] };
        for (requested_wh, minimum_wh, is_need) in [(&plan.needs_wh[..], 0, true), (refills_wh, plan.minimum_wh, false)]
        {
            for (charger, requested_wh) in deduct_debts(self.office, driver, &debts, requested_wh) {
                let charger = destinations.redirect_credit(charger);
                if destinations.can_hold_credit(charger)
                    && destinations.is_installed(charger)
                    && ChargerOutages::new(self.office).is_available(charger, time)
                {
                    let part_wh = requested_wh.min(rest_wh.saturating_sub(minimum_wh));
                    parts_wh.push((charger, part_wh));
                    rest_wh -= part_wh;
                    unmet_wh += if is_need { i64::from(requested_wh - part_wh) } else { 0 };
                }
            }
        }
        (merge_parts(parts_wh), unmet_wh + i64::from(plan.target_wh) - i64::from(rest_wh))
    }

    /// Returns the limits of a recall that brings `missing_wh` together with the pending ones. It withdraws those that
    /// would take `parts_wh` or the credit of a planned stop.
    fn choose_recalls(
        self,
        driver: DriverId,
        plan: &ReservePlan,
        parts_wh: &[(ChargerId, u32)],
        mut missing_wh: i64,
        time: i64,
    ) -> Vec<(ChargerId, u32)> {
        let (member, positions) = (&self.office.registry.members[&driver], CreditPositions::new(self.office));
        let minute = self.office.node.get_replica().get_directory().get_roster().count_minutes(time);
        let is_protected =
            |charger| parts_wh.iter().any(|it| it.0 == charger) || plan.surpluses_wh.contains(&(charger, 0));
        // A debtor cannot withdraw what the office has recalled for a debt.
        let has_debt = Debts::new(self.office).list_debts(driver).iter().any(|debt| debt.collectible_wh > 0);
        let mut limits_wh = Vec::new();
        for &charger in member.recalls.keys() {
            let Some(recall) = find_pending_recall(self.office, driver, charger) else { continue };
            if is_protected(charger) && !has_debt && !ChargerOutages::new(self.office).is_recalling(charger, time) {
                limits_wh.push((charger, 0));
            } else if minute.abs_diff(recall.minute) < RECALL_TIMEOUT_MINUTES {
                missing_wh -= positions.get_position(driver, charger).sum_credit_wh().clamp(0, recall.limit_wh.into());
            }
        }
        for &(charger, surplus_wh) in &plan.surpluses_wh {
            let is_source = self.office.node.get_replica().has_log(charger)
                && self.office.node.is_active(charger)
                && !is_protected(charger)
                && ChargerOutages::new(self.office).is_available(charger, time)
                && find_pending_recall(self.office, driver, charger).is_none()
                && limits_wh.iter().all(|it| it.0 != charger);
            let limit_wh = positions.get_position(driver, charger).sum_credit_wh().clamp(0, surplus_wh.into());
            if is_source && limit_wh >= STEP_WH.into() && missing_wh > 0 {
                limits_wh.push((charger, limit_wh as u32));
                missing_wh -= limit_wh;
            }
        }
        limits_wh.truncate(MAX_GRANT_PART_COUNT);
        limits_wh.sort_unstable();
        limits_wh
    }
}

/// Signs what wallets ask of their reserves.
pub struct ReserveRequests<'a> {
    office: &'a mut Office,
}

impl<'a> ReserveRequests<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// The caller must have checked the wallet's signature, and that no restore keeps the office on hold. Each request
    /// that has any effect gets a grant, which makes a repetition outdated.
    pub fn grant_request(
        &mut self,
        account: &TopUpRequest,
        plan: &ReservePlan,
        time: i64,
    ) -> Result<ReserveGrant, OfficeError> {
        RecordRecovery::new(self.office).receive_request(account, time)?;
        if let Some(hold) = self.office.find_hold(false) {
            return Err(OfficeError::OnHold(hold));
        }
        let is_held = |number: RecordNumber| self.office.registry.received.contains(&number);
        if !account.last_record.is_none_or(is_held) {
            return Err(OfficeError::Recovering { missing_count: 1 });
        }
        self.office.catch_up_books()?;
        let (driver, grant, terms) = Reserves::new(self.office).draft_grant(account, plan, time)?;
        let Some(terms) = terms else { return Ok(grant) };
        let minute = self.office.node.get_replica().get_directory().get_roster().count_minutes(time);
        self.office.sign_batch(|office| {
            // The recall comes first, so that a withdrawal is never newer than the credit that it protects.
            if !grant.recalls_wh.is_empty() {
                let recall = Recall { driver, minute, limits_wh: grant.recalls_wh.clone() };
                office.sign_private(&PrivateRecord::Recall(recall), time)?;
            }
            let parts_wh = if grant.parts_wh.is_empty() { &[(RESERVE, 0)] } else { &grant.parts_wh[..] };
            let metadata = RecordMetadata { office_data: encode(&terms), ..RecordMetadata::default() };
            office.sign_parts(driver, GrantKind::Settlement, parts_wh, metadata, time)
        })?;
        Ok(grant)
    }
}
