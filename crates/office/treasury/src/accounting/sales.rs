//! Values sessions from their drivers' credit. The journal gets the totals of each batch.
//!
//! The sessions of the open period spend credit in the order of their start, charger and sequence number, whatever the
//! order in which they become final. A closed period keeps its costs and its VAT.

use std::collections::BTreeMap;

use cowbridge_balance::{Lot, Lots};
use cowbridge_protocol::{ChargerId, DriverId};
use serde::{Deserialize, Serialize};

use crate::accounting::hosts::Hosts;
use crate::accounting::position::PositionInputs;
use crate::accounting::position_inputs::InputReader;
use crate::{Account, Journal, Positions, Result, Treasury};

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

impl Session {
    fn compute_delivered_wh(&self) -> i64 {
        i64::from(self.paid_wh) - i64::from(self.returned_wh.unwrap_or(0))
    }
}

/// What a session costs.
#[derive(Clone, Default, Deserialize, PartialEq)]
struct Valuation {
    price_minor_per_kwh: Option<i64>,
    cost_minor: i64,
    vat_minor: i64,
    /// As JSON, while the session has no close.
    lots: Option<String>,
}

#[derive(Deserialize)]
struct ValuedSession {
    #[serde(flatten)]
    session: Session,
    #[serde(flatten)]
    valuation: Valuation,
}

/// Identifies the credit from which sessions were valued. Lots that follow it change no cost, unless it was overdrawn.
#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct SupplyDigest {
    lot_count: usize,
    hash: u64,
}

impl SupplyDigest {
    fn new(lots: &[Lot], closed_forgiven_wh: i64) -> Self {
        let mut hasher = blake3::Hasher::new();
        let numbers = lots.iter().flat_map(|lot| [lot.energy_wh, lot.value_minor, lot.is_gift.into()]);
        hasher.update(&Vec::from_iter(numbers.chain([closed_forgiven_wh]).flat_map(i64::to_le_bytes)));
        let hash = u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"));
        Self { lot_count: lots.len(), hash }
    }

    pub fn for_inputs(inputs: &PositionInputs) -> Self {
        Self::new(&inputs.supply.lots.0, inputs.closed_forgiven_wh)
    }
}

/// A prime.
pub(crate) const CHECKSUM_MODULUS: i64 = (1 << 31) - 1;
const CHECKSUM_BASE: i64 = 950_706_376;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct SalesTotal {
    pub delivered_wh: i64,
    pub cost_minor: i64,
    pub vat_minor: i64,
    /// A weighted sum of the three amounts. Each session has its own weight, so moving an amount between two changes it.
    pub checksum: i64,
}

impl SalesTotal {
    fn add_amounts(&mut self, [delivered_wh, cost_minor, vat_minor]: [i64; 3]) {
        self.delivered_wh += delivered_wh;
        self.cost_minor += cost_minor;
        self.vat_minor += vat_minor;
    }

    /// `amounts` are the changes of the session's energy, cost and VAT.
    pub fn add_session(&mut self, session: &Session, amounts: [i64; 3]) {
        let combine = |numbers: &[i64]| {
            numbers.iter().fold(0, |sum, number| (sum * CHECKSUM_BASE + number).rem_euclid(CHECKSUM_MODULUS))
        };
        let &Session { charger, sequence, start_time, tariff, .. } = session;
        let weight = combine(&[charger.0.into(), sequence.into(), start_time, tariff.into()]);
        self.checksum = (self.checksum + weight * combine(&amounts)) % CHECKSUM_MODULUS;
        self.add_amounts(amounts);
    }
}

pub(crate) struct Batch<'a> {
    treasury: &'a Treasury,
    reader: &'a InputReader<'a>,
    total: SalesTotal,
}

impl<'a> Batch<'a> {
    pub fn new(treasury: &'a Treasury, reader: &'a InputReader<'a>) -> Self {
        Self { treasury, reader, total: SalesTotal::default() }
    }

    fn add_driver_total(&mut self, driver: DriverId, change: SalesTotal) -> Result<()> {
        if change != SalesTotal::default() {
            let SalesTotal { delivered_wh, cost_minor, vat_minor, checksum } = change;
            self.total.add_amounts([delivered_wh, cost_minor, vat_minor]);
            self.treasury.execute(
                "INSERT INTO driver_totals VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE
                 SET delivered_wh = delivered_wh + ?3, cost_minor = cost_minor + ?4, vat_minor = vat_minor + ?5,
                     checksum = checksum + ?6",
                (self.reader.period, driver, delivered_wh, cost_minor, vat_minor, checksum),
            )?;
        }
        Ok(())
    }

    /// Stores the close of a payment that is booked. Returns the start of the first session whose cost it can change.
    ///
    /// If the payment's period is closed, the close gives back the last of the lots that it took, at their value.
    fn store_late_close(&mut self, session: &Session) -> Result<i64> {
        let &Session { charger, sequence, driver, returned_wh, duration_minutes, .. } = session;
        let sql = "SELECT period, vat_minor, lots FROM sessions WHERE charger = ? AND sequence = ?";
        let (period, vat_minor, json): (u32, i64, Option<String>) =
            self.treasury.query_row(sql, (charger, sequence))?;
        let (mut returned_minor, mut returned_vat_minor, mut price_minor_per_kwh) = (0, 0, None);
        if period < self.reader.period {
            let mut returned: Lots = serde_json::from_str(json.as_deref().unwrap_or_default())?;
            let spent = returned.take_oldest(session.compute_delivered_wh());
            let tariff = self.reader.tariffs.get_by_id(session.tariff);
            returned_minor = returned.sum_value_minor();
            returned_vat_minor = (vat_minor - tariff.compute_vat_minor(spent.sum_value_minor())).max(0);
            price_minor_per_kwh = spent.compute_price();
        }
        self.treasury.execute(
            "UPDATE sessions SET (returned_wh, duration_minutes, close_period, returned_minor, returned_vat_minor,
                                  closed_price_minor_per_kwh, lots) = (?, ?, ?, ?, ?, ?, NULL) WHERE charger = ? AND sequence = ?",
            (returned_wh, duration_minutes, self.reader.period, returned_minor, returned_vat_minor, price_minor_per_kwh, charger, sequence),
        )?;
        let mut change = SalesTotal::default();
        change.add_session(session, [-i64::from(returned_wh.unwrap_or(0)), -returned_minor, -returned_vat_minor]);
        self.add_driver_total(driver, change)?;
        Ok(if period < self.reader.period { i64::MIN } else { session.start_time })
    }

    /// `offset_wh` of `supply` is spent before the session. What `supply` lacks costs the price of the session's time.
    fn value_session(&self, session: &Session, supply: &Lots, offset_wh: i64) -> Result<Valuation> {
        let (tariff, energy_wh) = (self.reader.tariffs.get_by_id(session.tariff), session.compute_delivered_wh());
        let mut lots = supply.slice(offset_wh..offset_wh + energy_wh);
        lots.append([Lot::from_price(energy_wh - lots.sum_energy_wh(), tariff.price_minor_per_kwh)]);
        let cost_minor = lots.sum_value_minor();
        Ok(Valuation {
            price_minor_per_kwh: lots.compute_price(),
            cost_minor,
            vat_minor: tariff.compute_vat_minor(cost_minor),
            lots: session.returned_wh.is_none().then(|| serde_json::to_string(&lots)).transpose()?,
        })
    }

    /// Values the driver's `new_sessions`, and again those of the open period from `start_time` on. All stored sessions
    /// end at `end_wh` of `supply`. Returns the valuations of `new_sessions`, and the change of all costs.
    fn value_sessions(
        &mut self,
        driver: DriverId,
        (supply, end_wh): (&Lots, i64),
        start_time: i64,
        new_sessions: &[Session],
    ) -> Result<(Vec<Valuation>, i64)> {
        let sql = "SELECT charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes, lots,
                          coalesce(closed_price_minor_per_kwh, price_minor_per_kwh) AS price_minor_per_kwh,
                          cost_minor - returned_minor AS cost_minor, vat_minor - returned_vat_minor AS vat_minor
                   FROM sessions WHERE period = ? AND driver = ? AND start_time >= ?";
        let stored: Vec<ValuedSession> = self.treasury.query_rows(sql, (self.reader.period, driver, start_time))?;
        let mut offset_wh = end_wh - stored.iter().map(|row| row.session.compute_delivered_wh()).sum::<i64>();
        let mut ordered = Vec::from_iter(new_sessions.iter().chain(stored.iter().map(|row| &row.session)).enumerate());
        ordered.sort_by_key(|(_, session)| (session.start_time, session.charger, session.sequence));
        let (mut valuations, mut change) = (vec![Valuation::default(); new_sessions.len()], SalesTotal::default());
        for (index, session) in ordered {
            let valuation = self.value_session(session, supply, offset_wh)?;
            offset_wh += session.compute_delivered_wh();
            let Valuation { price_minor_per_kwh: price, cost_minor, vat_minor, ref lots } = valuation;
            match index.checked_sub(new_sessions.len()).map(|index| &stored[index].valuation) {
                None => {
                    change.add_session(session, [session.compute_delivered_wh(), cost_minor, vat_minor]);
                    valuations[index] = valuation;
                }
                Some(old) if *old == valuation => {}
                Some(old) => {
                    change.add_session(session, [0, cost_minor - old.cost_minor, vat_minor - old.vat_minor]);
                    self.treasury.execute(
                        "UPDATE sessions SET (price_minor_per_kwh, cost_minor, vat_minor, lots, returned_minor,
                             returned_vat_minor, closed_price_minor_per_kwh) = (?, ?, ?, ?, 0, 0, NULL)
                         WHERE charger = ? AND sequence = ?",
                        (price, cost_minor, vat_minor, lots, session.charger, session.sequence),
                    )?;
                }
            }
        }
        self.add_driver_total(driver, change)?;
        Ok((valuations, change.cost_minor))
    }

    /// Values the driver's sessions of the open period again, unless `digest` shows that their credit is unchanged.
    /// Returns the new digest.
    pub fn revalue_sessions(
        &mut self,
        driver: DriverId,
        inputs: &mut PositionInputs,
        digest: Option<SupplyDigest>,
    ) -> Result<SupplyDigest> {
        let (lots, end_wh) = (&inputs.supply.lots, inputs.delivered_wh - inputs.closed_forgiven_wh);
        let is_unchanged = |digest: SupplyDigest| {
            lots.0.get(..digest.lot_count).is_some_and(|known| {
                let is_covered = known.len() == lots.0.len() || end_wh <= known.iter().map(|lot| lot.energy_wh).sum();
                is_covered && SupplyDigest::new(known, inputs.closed_forgiven_wh) == digest
            })
        };
        if !digest.is_some_and(is_unchanged) {
            inputs.billed_minor += self.value_sessions(driver, (lots, end_wh), i64::MIN, &[])?.1;
        }
        Ok(SupplyDigest::for_inputs(inputs))
    }

    fn insert_session(&self, session: &Session, valuation: Valuation) -> Result<()> {
        let &Session { charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes } =
            session;
        let (Valuation { price_minor_per_kwh: price, cost_minor, vat_minor, lots }, period) =
            (valuation, self.reader.period);
        self.treasury.execute(
            "INSERT INTO sessions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, 0, 0, ?, NULL)",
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

    pub fn post_totals(self, time: i64) -> Result<()> {
        let SalesTotal { delivered_wh, cost_minor, vat_minor, .. } = self.total;
        let entry = Journal::new(self.treasury).begin_entry("sessions", time);
        entry.clone().with_energy(delivered_wh).post(Account::PrepaidCredit, Account::Revenue, cost_minor)?;
        entry.post(Account::Revenue, Account::Vat, vat_minor)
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
    /// Call [`crate::Payouts::accrue_payouts`] afterwards.
    pub fn book_sales(self, sessions: &[Session], late_closes: &[Session], time: i64) -> Result<()> {
        crate::Tenures::new(self.treasury).estimate_positions(sessions, time)?;
        crate::HostRates::new(self.treasury).rate_new_sales(sessions)?;
        Hosts::new(self.treasury).attribute_sales(sessions, late_closes)?;
        let first_sessions = sessions.chunk_by(|left, right| left.charger == right.charger).map(|log| &log[0]);
        for session in first_sessions.chain(late_closes) {
            crate::DisputedSales::new(self.treasury).mark_changed_sales(session.charger, session.sequence)?;
        }
        self.value_sales(sessions, late_closes, time)?;
        crate::SaleTermIndex::new(self.treasury).book_sales(sessions, late_closes)
    }

    pub(super) fn value_sales(self, sessions: &[Session], late_closes: &[Session], time: i64) -> Result<()> {
        let reader = InputReader::new(self.treasury)?;
        let mut batch = Batch::new(self.treasury, &reader);
        // Per driver: the earliest start that is affected, and the indexes of their new sessions.
        let mut changes = BTreeMap::<DriverId, (i64, Vec<usize>)>::new();
        let mut add_change = |driver, start_time: i64, index: Option<usize>| {
            let change = changes.entry(driver).or_insert((start_time, Vec::new()));
            change.0 = change.0.min(start_time);
            change.1.extend(index);
        };
        for session in late_closes {
            add_change(session.driver, batch.store_late_close(session)?, None);
        }
        sessions.iter().enumerate().for_each(|(index, it)| add_change(it.driver, it.start_time, Some(index)));
        let mut valuations = vec![Valuation::default(); sessions.len()];
        for (driver, (start_time, indexes)) in self.treasury.progress.track("valuing sessions", changes) {
            let (supply, usage) = (reader.read_supply(driver)?, reader.read_usage(driver)?);
            let new_sessions = Vec::from_iter(indexes.iter().map(|&index| sessions[index]));
            let credit = (&supply.lots, usage.delivered_wh - usage.closed_forgiven_wh);
            let (new_valuations, _) = batch.value_sessions(driver, credit, start_time, &new_sessions)?;
            indexes.into_iter().zip(new_valuations).for_each(|(index, valuation)| valuations[index] = valuation);
            Positions::new(self.treasury).mark_driver(driver)?;
        }
        // Rows are written in the order of their keys.
        self.treasury
            .progress
            .track("storing sessions", sessions)
            .zip(valuations)
            .try_for_each(|(session, valuation)| batch.insert_session(session, valuation))?;
        batch.post_totals(time)
    }
}
