//! Values sessions from their drivers' credit. The journal gets the totals of each batch.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use cowbridge_balance::Lots;
use cowbridge_protocol::{ChargerId, DriverId};
use serde::Deserialize;

use crate::accounting::credit::DriverCredit;
use crate::accounting::hosts::Hosts;
use crate::accounting::money::Tariffs;
use crate::{Account, Credits, ForgivenDebts, Journal, Payouts, Periods, Prices, Result, Treasury};

/// A payment, with its close if that is final.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Session {
    pub charger: ChargerId,
    pub sequence: u32,
    pub driver: DriverId,
    pub start_time: i64,
    pub paid_wh: u32,
    pub tariff: u32,
    pub returned_wh: Option<u32>,
    pub duration_minutes: Option<u32>,
}

/// What a session has cost so far.
#[derive(Clone, Default, Deserialize)]
struct Valuation {
    price_minor_per_kwh: Option<i64>,
    cost_minor: i64,
    vat_minor: i64,
    /// As JSON, while the session has no close.
    lots: Option<String>,
}

#[derive(Default)]
struct DriverSales {
    credit: DriverCredit,
    delivered_wh: i64,
    cost_minor: i64,
    vat_minor: i64,
    overdrawn_minor: i64,
}

struct Batch<'a> {
    treasury: &'a Treasury,
    tariffs: Tariffs,
    period: u32,
    drivers: BTreeMap<DriverId, DriverSales>,
}

impl Batch<'_> {
    fn get_sales_mut(&mut self, driver: DriverId) -> Result<&mut DriverSales> {
        Ok(match self.drivers.entry(driver) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry
                .insert(DriverSales { credit: Credits::new(self.treasury).load_credit(driver)?, ..Default::default() }),
        })
    }

    /// Gives back the part of the payment that was taken last, at the value at which it was taken.
    fn book_late_close(&mut self, session: &Session) -> Result<()> {
        let &Session { charger, sequence, returned_wh, duration_minutes, .. } = session;
        let booked: Valuation = self
            .treasury
            .query_row("SELECT * FROM sessions WHERE charger = ? AND sequence = ?", (charger, sequence))?;
        let paid: Lots = serde_json::from_str(booked.lots.as_deref().unwrap_or_default())?;
        let (paid_wh, paid_minor) = (paid.sum_energy_wh(), paid.sum_value_minor());
        let tariff = self.tariffs.get_by_id(session.tariff);
        let sales = self.get_sales_mut(session.driver)?;
        let spent = sales.credit.lots.close_session(paid, paid_wh - i64::from(returned_wh.unwrap_or(0)));
        let returned_minor = paid_minor - spent.sum_value_minor();
        let returned_vat_minor = (booked.vat_minor - tariff.compute_vat_minor(spent.sum_value_minor())).max(0);
        sales.delivered_wh -= paid_wh - spent.sum_energy_wh();
        sales.cost_minor -= returned_minor;
        sales.vat_minor -= returned_vat_minor;
        self.treasury.execute(
            "UPDATE sessions SET (returned_wh, duration_minutes, close_period, returned_minor, returned_vat_minor,
                                  closed_price_minor_per_kwh, lots) = (?, ?, ?, ?, ?, ?, NULL) WHERE charger = ? AND sequence = ?",
            (returned_wh, duration_minutes, self.period, returned_minor, returned_vat_minor, spent.compute_price(), charger, sequence),
        )?;
        Ok(())
    }

    fn value_session(&mut self, session: &Session) -> Result<Valuation> {
        let (tariff, energy_wh) =
            (self.tariffs.get_by_id(session.tariff), session.paid_wh - session.returned_wh.unwrap_or(0));
        let sales = self.get_sales_mut(session.driver)?;
        let (lots, overdrawn_minor) = sales.credit.spend(energy_wh.into(), tariff);
        let cost_minor = lots.sum_value_minor();
        let vat_minor = tariff.compute_vat_minor(cost_minor);
        sales.delivered_wh += i64::from(energy_wh);
        sales.cost_minor += cost_minor;
        sales.vat_minor += vat_minor;
        sales.overdrawn_minor += overdrawn_minor;
        let json = session.returned_wh.is_none().then(|| serde_json::to_string(&lots)).transpose()?;
        Ok(Valuation { price_minor_per_kwh: lots.compute_price(), cost_minor, vat_minor, lots: json })
    }

    fn store_session(&self, session: &Session, valuation: Valuation) -> Result<()> {
        let &Session { charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes } =
            session;
        let (Valuation { price_minor_per_kwh: price, cost_minor, vat_minor, lots }, period) = (valuation, self.period);
        self.treasury.execute(
            "REPLACE INTO sessions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0, 0, ?, NULL)",
            (
                charger,
                sequence,
                driver,
                start_time,
                paid_wh,
                tariff,
                period,
                returned_wh,
                duration_minutes,
                returned_wh.and(Some(period)),
                price,
                cost_minor,
                vat_minor,
                lots,
            ),
        )?;
        Ok(())
    }

    fn post_totals(self, time: i64) -> Result<()> {
        let sum = |get_term: fn(&DriverSales) -> i64| self.drivers.values().map(get_term).sum();
        let entry = Journal::new(self.treasury).begin_entry("sessions", time);
        let prepaid_minor = sum(|sales| sales.cost_minor - sales.overdrawn_minor);
        entry.clone().with_energy(sum(|sales| sales.delivered_wh)).post(
            Account::PrepaidCredit,
            Account::Revenue,
            prepaid_minor,
        )?;
        entry.post(Account::Overdrafts, Account::Revenue, sum(|sales| sales.overdrawn_minor))?;
        entry.post(Account::Revenue, Account::Vat, sum(|sales| sales.vat_minor))?;
        for (driver, sales) in self.drivers {
            self.treasury.execute(
                "INSERT INTO driver_totals VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE
                 SET delivered_wh = delivered_wh + ?3, cost_minor = cost_minor + ?4, vat_minor = vat_minor + ?5",
                (self.period, driver, sales.delivered_wh, sales.cost_minor, sales.vat_minor),
            )?;
            Credits::new(self.treasury).store_credit(driver, sales.credit, time)?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Sales<'a> {
    treasury: &'a Treasury,
}

impl<'a> Sales<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Books new `sessions`, which are sorted by charger and sequence, and the closes of sessions booked earlier.
    pub fn book_sales(self, sessions: &[Session], late_closes: &[Session], time: i64) -> Result<()> {
        Hosts::new(self.treasury).resolve_recent_changes(sessions, time)?;
        Hosts::new(self.treasury).attribute_sales(sessions, late_closes)?;
        self.value_sales(sessions, late_closes, time)
    }

    /// Like [`Self::book_sales`], for sales that are attributed to their hosts already.
    pub fn value_sales(self, sessions: &[Session], late_closes: &[Session], time: i64) -> Result<()> {
        let (tariffs, period) =
            (Prices::new(self.treasury).load_tariffs()?, Periods::new(self.treasury).resolve_period(None)?);
        let mut batch = Batch { treasury: self.treasury, tariffs, period, drivers: BTreeMap::new() };
        late_closes.iter().try_for_each(|session| batch.book_late_close(session))?;
        // Credit is spent in the order of time, and rows are written in the order of their keys.
        let mut indexes = Vec::from_iter(0..sessions.len());
        indexes.sort_by_key(|&index| sessions[index].start_time);
        let mut valuations = vec![Valuation::default(); sessions.len()];
        for index in indexes {
            valuations[index] = batch.value_session(&sessions[index])?;
        }
        sessions.iter().zip(valuations).try_for_each(|(session, valuation)| batch.store_session(session, valuation))?;
        batch.post_totals(time)?;
        Payouts::new(self.treasury).accrue_payouts(time)?;
        ForgivenDebts::new(self.treasury).book_forgiven_debts(time)?;
        Credits::new(self.treasury).book_write_offs(time)
    }
}
