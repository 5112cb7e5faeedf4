//! The vouchers that the driver has entered, and what chargers have answered.
//!
//! The wallet stores a code before it signs a claim, and repeats the claim until it has an answer. A charger answers a
//! repetition like the first request, so a lost contact loses no voucher.

use cowbridge_protocol::{
    ChargerId, DriverId, RecordRun, VoucherClaim, VoucherCode, VoucherTicket, derive_guest, is_guest,
};
use cowbridge_sync::{ContactError, Link, MAX_VOUCHER_REQUEST_COUNT, Message, VoucherRequest, VoucherResult};
use serde::{Deserialize, Serialize};

use crate::{Phone, PhoneError};

/// Beyond this, the wallet forgets the oldest voucher that has its final answer.
const MAX_VOUCHER_COUNT: usize = 64;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HeldVoucher {
    pub ticket: VoucherTicket,
    /// The last answer, with the charger that gave it and its time.
    pub answer: Option<VoucherAnswer>,
    /// It was last entered without a page. No signature covers the charger in an earlier link, so that is then ignored.
    is_typed: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct VoucherAnswer {
    pub charger: ChargerId,
    pub time: i64,
    pub result: VoucherResult,
}

impl HeldVoucher {
    /// Returns the charger that has the voucher, if a link or an answer has named it.
    pub fn find_charger(&self) -> Option<ChargerId> {
        let answer = self.answer.filter(|_| !self.is_pending());
        answer.map(|answer| answer.charger).or(self.ticket.page.as_ref().filter(|_| !self.is_typed).map(|page| page.0))
    }

    /// Returns whether the wallet still presents the voucher to chargers.
    pub fn is_pending(&self) -> bool {
        self.answer.is_none_or(|answer| matches!(answer.result, VoucherResult::Unknown | VoucherResult::Refused(_)))
    }
}

impl Phone {
    /// Stores a voucher for the next contact with its charger. A wallet that is not enrolled becomes a guest's. Adding a
    /// voucher again makes the wallet present it again.
    pub fn add_voucher(&mut self, mut ticket: VoucherTicket) -> Result<(), PhoneError> {
        if let Some((_, record)) = &ticket.page {
            self.region.directory.verify_record((**record).clone()).map_err(|_| PhoneError::ForeignVoucher)?;
        }
        let (guest, previous) = (derive_guest(&self.get_public_key()), self.wallet.clone());
        let (vouchers, is_typed) = (&mut self.wallet.vouchers, ticket.page.is_none());
        if let Some(index) = vouchers.iter().position(|held| held.ticket.code == ticket.code) {
            ticket.page = ticket.page.or(vouchers.remove(index).ticket.page);
        } else if vouchers.len() >= MAX_VOUCHER_COUNT {
            let index = vouchers.iter().position(|held| !held.is_pending());
            vouchers.remove(index.ok_or(PhoneError::TooManyVouchers(MAX_VOUCHER_COUNT))?);
        }
        vouchers.push(HeldVoucher { ticket, answer: None, is_typed });
        self.wallet.driver.get_or_insert(guest);
        self.save_wallet().inspect_err(|_| self.wallet = previous)
    }

    /// Forgets a voucher. Credit that it has brought stays.
    pub fn remove_voucher(&mut self, code: VoucherCode) -> Result<(), PhoneError> {
        self.wallet.vouchers.retain(|held| held.ticket.code != code);
        self.save_wallet()
    }

    /// Returns them in the order of their addition.
    pub fn list_vouchers(&self) -> &[HeldVoucher] {
        &self.wallet.vouchers
    }

    /// Returns whether the wallet has only ever had credit from vouchers, and belongs to no member.
    pub fn is_guest(&self) -> bool {
        self.wallet.driver.is_some_and(is_guest)
    }

    /// Returns whether a charger may hold credit of this wallet's guest. Until then the wallet can become a member's.
    pub fn has_guest_claim(&self) -> bool {
        self.is_guest() && !self.wallet.sites.is_empty()
    }
}

/// The vouchers of one contact.
pub(crate) struct VoucherExchange {
    charger: ChargerId,
    tickets: Vec<VoucherTicket>,
    /// They count once the charger has reported the balance that includes them. Until then the wallet repeats their claims.
    redemptions: Vec<(VoucherTicket, VoucherResult)>,
}

impl VoucherExchange {
    /// Selects the pending vouchers to present to `charger`, those without a recent answer first. A claim identifies the
    /// driver, so a voucher whose charger is unknown is presented only if `is_identified`.
    pub fn new(phone: &Phone, charger: ChargerId, is_identified: bool) -> Self {
        let is_at_site =
            |named: ChargerId| named == charger || phone.get_directory().list_successors(named).any(|it| it == charger);
        let mut vouchers = Vec::from_iter(phone.wallet.vouchers.iter().filter(|held| {
            held.is_pending() && held.find_charger().map_or(is_identified, is_at_site) && phone.is_usable(charger)
        }));
        vouchers.sort_by_key(|held| held.answer.map(|answer| answer.time));
        let tickets = vouchers.into_iter().take(MAX_VOUCHER_REQUEST_COUNT).map(|held| held.ticket.clone()).collect();
        Self { charger, tickets, redemptions: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.tickets.is_empty()
    }

    /// Sends the pages that the tickets carry, and then a claim for each ticket.
    pub fn send_claims(&self, phone: &mut Phone, link: &mut Link, driver: DriverId) -> Result<(), ContactError> {
        if self.is_empty() {
            return Ok(());
        }
        if phone.is_guest() && !phone.has_guest_claim() {
            phone.wallet.sites.entry(self.charger).or_default();
            phone.save_wallet().inspect_err(|_| phone.wallet.sites.clear())?;
        }
        let pages = self.tickets.iter().filter_map(|ticket| ticket.page.as_ref());
        link.send(&Message::Records(pages.map(|(_, record)| RecordRun::from_record(record)).collect()))?;
        let claim = VoucherClaim { charger: self.charger, driver, driver_key: phone.get_public_key() };
        let sign_request = |ticket: &VoucherTicket| {
            let key = ticket.code.derive_key(&phone.wallet.network);
            VoucherRequest { voucher_key: key.get_public_key(), claim: key.sign(&phone.wallet.network, claim) }
        };
        link.send(&Message::Vouchers(self.tickets.iter().map(sign_request).collect()))
    }

    /// Stores the refusals among `results`, and returns their vouchers.
    pub fn apply_results(
        &mut self,
        phone: &mut Phone,
        results: Vec<VoucherResult>,
        time: i64,
    ) -> Result<Vec<HeldVoucher>, ContactError> {
        if self.is_empty() || results.len() != self.tickets.len() {
            return Err(ContactError::Protocol("the voucher results do not match the requests"));
        }
        let refusals;
        (self.redemptions, refusals) =
            self.tickets.drain(..).zip(results).partition(|it| matches!(it.1, VoucherResult::Redeemed { .. }));
        let vouchers = self.record_answers(phone, refusals, time);
        if !vouchers.is_empty() {
            phone.save_wallet()?;
        }
        Ok(vouchers)
    }

    /// Call it with the charger's report, before the wallet is saved. Returns the redeemed vouchers.
    pub fn confirm_redemptions(&mut self, phone: &mut Phone, time: i64) -> Vec<HeldVoucher> {
        let redemptions = std::mem::take(&mut self.redemptions);
        self.record_answers(phone, redemptions, time)
    }

    fn record_answers(
        &self,
        phone: &mut Phone,
        results: Vec<(VoucherTicket, VoucherResult)>,
        time: i64,
    ) -> Vec<HeldVoucher> {
        let record_answer = |(ticket, result): (VoucherTicket, VoucherResult)| {
            let held = phone.wallet.vouchers.iter_mut().find(|held| held.ticket.code == ticket.code)?;
            // An overlapping contact may have got the final answer.
            if held.is_pending() {
                held.answer = Some(VoucherAnswer { charger: self.charger, time, result });
            }
            Some(held.clone())
        };
        results.into_iter().filter_map(record_answer).collect()
    }
}
