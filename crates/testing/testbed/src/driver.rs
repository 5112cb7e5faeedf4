//! A driver in a replay: their phone, and what they do with it.

use cowbridge_audit::{self as audit, Metrics};
use cowbridge_phone::{CacheLimits, Phone, PhoneError, PlugIn, ReservePlan};
use cowbridge_protocol::{Receipt, ReceiptTerms, TopUpRequest, WalletUpdate};
use cowbridge_scenario::{Contact, Fault, FaultKind, OnlineContact, TripPlan};
use cowbridge_storage::Disk;
use serde::{Deserialize, Serialize};

use crate::radio::run_garbled_contact;
use crate::successor_logs::pack_sequence;
use crate::tamper::Garbler;
use crate::{Radio, World};

type OnlineOffice<'a> = dyn FnMut(&TopUpRequest, Option<&ReservePlan>) -> anyhow::Result<Option<WalletUpdate>> + 'a;

pub struct Driver {
    index: u32,
    /// `None` while it is lost.
    phone: Option<Phone>,
    state: DriverState,
    /// This driver's own faults.
    faults: Vec<Fault>,
    /// Created at the first contact with garbage.
    garbler: Option<Box<Garbler>>,
}

/// What a driver knows apart from the phone's disk.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct DriverState {
    pub lost_phone_count: u32,
    /// The wallet after the last top-up, if the driver ever clones it.
    backup: Option<Vec<u8>>,
    /// Top-ups bought without a phone, as (index in the scenario, amount in Wh).
    deferred_topups: Vec<(usize, u32)>,
}

/// The number of chargers for which the default window and the default cache limits are chosen.
const FULL_CHARGER_COUNT: usize = 1_800;

/// Scales the cache down as far as both the window and the roster are, or a small run would never evict anything.
fn scale_cache(phone: &mut Phone, window_bytes: u32) {
    let default_bytes = cowbridge_sync::DEFAULT_WINDOW_BYTES as usize;
    let roster_window_bytes = phone.get_directory().get_roster().chargers.len() * default_bytes / FULL_CHARGER_COUNT;
    let scaled_bytes = roster_window_bytes.max(window_bytes as usize).min(default_bytes);
    phone.set_cache_limits(CacheLimits::from_window(scaled_bytes as u32));
}

impl Driver {
    pub fn new(index: u32, phone: Phone, faults: &[Fault]) -> Self {
        let mut driver = Self::resume(index, Some(phone), DriverState::default(), faults);
        driver.update_backup();
        driver
    }

    pub(crate) fn resume(index: u32, phone: Option<Phone>, state: DriverState, faults: &[Fault]) -> Self {
        let faults =
            faults.iter().filter(|fault| fault.kind.targets_driver() && fault.target == index).cloned().collect();
        Self { index, phone, state, faults, garbler: None }
    }

    pub(crate) fn get_state(&self) -> &DriverState {
        &self.state
    }

    pub(crate) fn get_phone(&self) -> Option<&Phone> {
        self.phone.as_ref()
    }

    /// Returns the row of a contact in which no byte moved.
    pub(crate) fn describe_failure(&Contact { time, driver, charger, .. }: &Contact) -> audit::PlugIn {
        let outcome = audit::Outcome::Failed;
        audit::PlugIn {
            time,
            driver,
            charger,
            outcome,
            delivered_wh: 0,
            bytes_up: 0,
            bytes_down: 0,
            round_trips: 0,
            is_cut: false,
        }
    }

    pub(crate) fn record_receipt(row: &mut audit::PlugIn, contact: &Contact, receipt: &Receipt, receipt_ms: f64) {
        let ReceiptTerms { entry_hash, paid_wh, .. } = receipt.terms;
        let sequence = pack_sequence(contact.charger, receipt.terms.get_entry_id());
        row.delivered_wh = contact.delivered_wh.min(paid_wh);
        row.outcome = audit::Outcome::Receipt(audit::Receipt { sequence, entry_hash, paid_wh, receipt_ms });
    }

    fn update_backup(&mut self) {
        if self.faults.iter().any(|fault| fault.kind == FaultKind::CloneWallet) {
            self.state.backup = self.phone.as_ref().map(Phone::back_up_wallet);
        }
    }

    fn has_fault(&self, kind: &FaultKind, time: i64) -> bool {
        self.faults.iter().any(|fault| fault.kind == *kind && fault.is_active_at(time))
    }

    /// `radio` is `None` if the charger does not answer.
    pub fn plug_in(
        &mut self,
        contact: &Contact,
        connector: u16,
        radio: Option<&mut dyn Radio>,
        metrics: &mut Metrics,
    ) -> anyhow::Result<audit::PlugIn> {
        let (Contact { time, requested_wh, window_bytes, .. }, mut row) = (*contact, Self::describe_failure(contact));
        let is_cloning = self.has_fault(&FaultKind::CloneWallet, time);
        let is_garbling = self.has_fault(&FaultKind::GarbagePhone, time);
        let is_forging = self.has_fault(&FaultKind::ForgePayment, time);
        let Some((phone, radio)) = self.phone.as_mut().zip(radio) else { return Ok(row) };
        if let Some(backup) = self.state.backup.as_ref().filter(|_| is_cloning) {
            phone.restore_wallet(backup)?;
            metrics.add("attempts.clone_wallet", 1);
        }
        let garbler = (is_garbling || is_forging).then(|| {
            metrics.add(if is_forging { "attempts.forge_payment" } else { "attempts.garbage_phone" }, 1);
            let garbler = &mut **self.garbler.get_or_insert_with(|| Garbler::new(phone.get_public_key().0).into());
            garbler.forges_payments = is_forging;
            garbler
        });
        scale_cache(phone, window_bytes);
        let plug_in = PlugIn { time, requested_wh, connector, window_bytes };
        let exchange = run_garbled_contact(phone, plug_in, radio, garbler, metrics)?;
        (row.bytes_up, row.bytes_down, row.round_trips) =
            (exchange.bytes_up, exchange.bytes_down, exchange.round_trips);
        match exchange.outcome.sale {
            Some(Ok(receipt)) => {
                let receipt_ms = exchange.receipt_latency.unwrap_or_default().as_secs_f64() * 1e3;
                Self::record_receipt(&mut row, contact, &receipt, receipt_ms);
                let limit_wh = exchange.outcome.rate.unwrap_or_default().compute_energy_wh(receipt.terms.paid_wh);
                row.delivered_wh = contact.delivered_wh.min(limit_wh);
                // A forged payment can look like a retry, which gets the earlier receipt and no energy.
                if let Some(garbler) = self.garbler.as_mut().filter(|_| is_forging)
                    && !garbler.receipt_hashes.insert(receipt.terms.entry_hash)
                {
                    row.delivered_wh = 0;
                }
            }
            Some(Err(refusal)) => {
                metrics.add(&format!("refusals.{refusal:?}"), 1);
                row.outcome = audit::Outcome::Refused;
            }
            None if exchange.outcome.is_synced => row.outcome = audit::Outcome::Synced,
            None => {}
        }
        row.is_cut = !exchange.outcome.is_synced;
        metrics.add("contacts.incomplete", row.is_cut.into());
        Ok(row)
    }

    /// Does what the app does before it relays: it fetches the account, and then draws on the reserve. `office` returns
    /// its answer to a request with or without a plan, if there is one. A cloned wallet starts from its backup.
    pub fn sync_account(&mut self, time: i64, metrics: &mut Metrics, office: &mut OnlineOffice) -> anyhow::Result<()> {
        let is_cloning = self.has_fault(&FaultKind::CloneWallet, time);
        let Some(phone) = self.phone.as_mut().filter(|phone| phone.get_driver().is_some()) else { return Ok(()) };
        if let Some(backup) = self.state.backup.as_ref().filter(|_| is_cloning) {
            phone.restore_wallet(backup)?;
        }
        let Some(update) = office(&phone.build_request(Vec::new()), None)? else { return Ok(()) };
        phone.apply_update(&update)?;
        phone.record_online_contact(time)?;
        if let Some(plan) = phone.plan_reserve(time)
            && let Some(update) = office(&phone.build_request(Vec::new()), Some(&plan))?
        {
            phone.apply_update(&update)?;
            let parts_wh = update.grants.iter().flat_map(|notification| &notification.parts_wh);
            metrics.add("online.reserve_granted_wh", parts_wh.map(|&(_, part_wh)| u64::from(part_wh)).sum());
        }
        Ok(())
    }

    /// Like the member API, this takes only enrolled wallets. Its counters start with `online.`.
    pub fn contact_office(
        &mut self,
        contact: &OnlineContact,
        radio: &mut dyn Radio,
        metrics: &mut Metrics,
    ) -> anyhow::Result<()> {
        let (OnlineContact { time, window_bytes, .. }, mut counters) = (*contact, Metrics::default());
        let is_garbling = self.has_fault(&FaultKind::GarbagePhone, time);
        let Some(phone) = self.phone.as_mut().filter(|phone| phone.get_driver().is_some()) else { return Ok(()) };
        let create_garbler = || Garbler::new(phone.get_public_key().0).into();
        let garbler = is_garbling.then(|| &mut **self.garbler.get_or_insert_with(create_garbler));
        scale_cache(phone, window_bytes);
        let plug_in = PlugIn { time, requested_wh: 0, connector: 0, window_bytes };
        let exchange = run_garbled_contact(phone, plug_in, radio, garbler, &mut counters)?;
        counters.add(if exchange.outcome.is_synced { "contacts.complete" } else { "contacts.incomplete" }, 1);
        counters.counters.iter().for_each(|(name, &amount)| metrics.add(&format!("online.{name}"), amount));
        Ok(())
    }

    /// A plan for a charger that the phone knows to be convicted or unavailable is dropped, as a driver would.
    pub fn plan_stop(&mut self, plan: &TripPlan) -> anyhow::Result<()> {
        let Some(phone) = &mut self.phone else { return Ok(()) };
        let log = phone.get_directory().find_current_log(plan.charger);
        if phone.is_usable(log) {
            let amount_wh = phone.compute_needed_credit_wh(log, plan.amount_wh, plan.time);
            match phone.plan_stop(log, amount_wh, None, plan.time) {
                Err(PhoneError::UnavailableCharger { .. }) => {}
                outlook => _ = outlook?,
            }
        }
        Ok(())
    }

    /// Buys credit. `office` gets the request and the top-up's index in the scenario, and returns the office's answer.
    pub fn top_up(
        &mut self,
        (index, amount_wh): (usize, u32),
        time: i64,
        office: &mut dyn FnMut(&TopUpRequest, usize) -> anyhow::Result<WalletUpdate>,
    ) -> anyhow::Result<()> {
        match &mut self.phone {
            Some(phone) => phone.apply_update(&office(&phone.request_top_up(amount_wh, time), index)?)?,
            None => self.state.deferred_topups.push((index, amount_wh)),
        }
        self.update_backup();
        Ok(())
    }

    /// Returns whether `seller` has sold a voucher in place of that top-up. A clone of the wallet presents it again and
    /// again.
    pub(crate) fn buy_voucher(
        &mut self,
        amount_wh: u32,
        time: i64,
        seller: impl FnOnce(&TopUpRequest) -> anyhow::Result<Option<cowbridge_protocol::VoucherTicket>>,
    ) -> anyhow::Result<bool> {
        let Some(phone) = &mut self.phone else { return Ok(false) };
        let Some(ticket) = seller(&phone.request_top_up(amount_wh, time))? else { return Ok(false) };
        phone.add_voucher(ticket)?;
        self.update_backup();
        Ok(true)
    }

    pub fn lose_phone(&mut self) {
        (self.phone, self.state.backup) = (None, None);
        self.state.lost_phone_count += 1;
    }

    /// Sets up a new phone on an empty disk. `office` enrols its key, unless the driver has never bought credit.
    /// Returns the top-ups that have waited for it.
    pub fn replace_phone(
        &mut self,
        world: &World,
        disk: Box<dyn Disk>,
        office: &mut dyn FnMut(cowbridge_protocol::PublicKey) -> anyhow::Result<Option<WalletUpdate>>,
    ) -> anyhow::Result<Vec<(usize, u32)>> {
        let mut phone =
            Phone::create(world.region.clone(), world.derive_phone_key(self.index, self.state.lost_phone_count), disk)?;
        if let Some(update) = office(phone.get_public_key())? {
            phone.apply_update(&update)?;
        }
        self.phone = Some(phone);
        self.update_backup();
        Ok(std::mem::take(&mut self.state.deferred_topups))
    }
}
