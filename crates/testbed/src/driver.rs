//! A driver in a replay: their phone, and what they do with it.

use cowbridge_audit::{self as audit, Metrics};
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{TopUpRequest, WalletUpdate};
use cowbridge_scenario::{Contact, Fault, FaultKind, Plan};
use cowbridge_storage::Disk;

use crate::radio::run_garbled_contact;
use crate::tamper::Garbler;
use crate::{Radio, World};

pub struct Driver {
    index: u32,
    /// `None` while it is lost.
    phone: Option<Phone>,
    lost_phone_count: u32,
    /// This driver's own faults.
    faults: Vec<Fault>,
    /// The wallet after the last top-up, if the driver ever clones it.
    backup: Option<Vec<u8>>,
    /// Created at the first contact with garbage.
    garbler: Option<Box<Garbler>>,
    /// Top-ups bought without a phone, as (index in the scenario, amount in Wh).
    deferred_topups: Vec<(usize, u32)>,
}

impl Driver {
    pub fn new(index: u32, phone: Phone, faults: &[Fault]) -> Self {
        let faults =
            faults.iter().filter(|fault| fault.kind.targets_driver() && fault.target == index).cloned().collect();
        let mut driver = Self {
            index,
            phone: Some(phone),
            lost_phone_count: 0,
            faults,
            backup: None,
            garbler: None,
            deferred_topups: Vec::new(),
        };
        driver.update_backup();
        driver
    }

    fn update_backup(&mut self) {
        if self.faults.iter().any(|fault| fault.kind == FaultKind::CloneWallet) {
            self.backup = self.phone.as_ref().map(Phone::back_up_wallet);
        }
    }

    fn has_fault(&self, kind: &FaultKind, time: i64) -> bool {
        self.faults.iter().any(|fault| fault.kind == *kind && fault.is_active_at(time))
    }

    /// `radio` is `None` if the charger does not answer.
    pub fn plug_in(
        &mut self,
        contact: &Contact,
        radio: Option<&mut dyn Radio>,
        metrics: &mut Metrics,
    ) -> anyhow::Result<audit::PlugIn> {
        let Contact { time, driver, charger, requested_wh, window_bytes, .. } = *contact;
        let outcome = audit::Outcome::Failed;
        let mut row = audit::PlugIn {
            time,
            driver,
            charger,
            outcome,
            delivered_wh: 0,
            bytes_up: 0,
            bytes_down: 0,
            round_trips: 0,
        };
        let is_cloning = self.has_fault(&FaultKind::CloneWallet, time);
        let is_garbling = self.has_fault(&FaultKind::GarbagePhone, time);
        let Some((phone, radio)) = self.phone.as_mut().zip(radio) else { return Ok(row) };
        if let Some(backup) = self.backup.as_ref().filter(|_| is_cloning) {
            phone.restore_wallet(backup)?;
            metrics.add("attempts.clone_wallet", 1);
        }
        let garbler = is_garbling.then(|| {
            metrics.add("attempts.garbage_phone", 1);
            &mut **self.garbler.get_or_insert_with(|| Garbler::new(phone.get_public_key().0).into())
        });
        let plug_in = PlugIn { time, requested_wh, connector: 0, window_bytes };
        let exchange = run_garbled_contact(phone, plug_in, radio, garbler, metrics)?;
        (row.bytes_up, row.bytes_down, row.round_trips) =
            (exchange.bytes_up, exchange.bytes_down, exchange.round_trips);
        row.outcome = match exchange.outcome.sale {
            Some(Ok(receipt)) => {
                let (terms, receipt_ms) =
                    (receipt.terms, exchange.receipt_latency.unwrap_or_default().as_secs_f64() * 1e3);
                row.delivered_wh = contact.delivered_wh.min(terms.paid_wh);
                let (sequence, entry_hash, paid_wh) = (terms.sequence.into(), terms.entry_hash, terms.paid_wh);
                audit::Outcome::Receipt(audit::Receipt { sequence, entry_hash, paid_wh, receipt_ms })
            }
            Some(Err(refusal)) => {
                metrics.add(&format!("refusals.{refusal:?}"), 1);
                audit::Outcome::Refused
            }
            None if exchange.outcome.is_synced => audit::Outcome::Synced,
            None => audit::Outcome::Failed,
        };
        metrics.add("contacts.incomplete", u64::from(!exchange.outcome.is_synced));
        Ok(row)
    }

    /// A plan for a charger that the phone knows to be convicted is dropped, as a driver would.
    pub fn plan_stop(&mut self, plan: &Plan) -> anyhow::Result<()> {
        if let Some(phone) = self.phone.as_mut().filter(|phone| phone.is_usable(plan.charger)) {
            phone.plan_stop(plan.charger, plan.amount_wh, plan.time)?;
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
            None => self.deferred_topups.push((index, amount_wh)),
        }
        self.update_backup();
        Ok(())
    }

    pub fn lose_phone(&mut self) {
        (self.phone, self.backup) = (None, None);
        self.lost_phone_count += 1;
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
            Phone::create(world.region.clone(), world.derive_phone_key(self.index, self.lost_phone_count), disk)?;
        if let Some(update) = office(phone.get_public_key())? {
            phone.apply_update(&update)?;
        }
        self.phone = Some(phone);
        self.update_backup();
        Ok(std::mem::take(&mut self.deferred_topups))
    }
}
