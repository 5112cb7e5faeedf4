//! Prices. Money is a whole number of minor units, such as cents. A new price changes no credit that has been bought.

use std::collections::BTreeMap;

pub(crate) use cowbridge_balance::{compute_included_vat_minor, scale_rounded};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{OpeningBalances, Result, Treasury, TreasuryError};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Currency {
    /// ISO 4217.
    pub code: String,
    pub decimal_places: u32,
}

impl Currency {
    pub fn format_amount(&self, amount_minor: i64) -> String {
        format!("{} {}", format_decimal(amount_minor, self.decimal_places), self.code)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Tariff {
    /// What drivers pay, tax included. It is positive.
    pub price_minor_per_kwh: u32,
    /// What a charger's payee gets.
    pub payout_minor_per_kwh: u32,
    /// The VAT rate that the price includes, in hundredths of a percent. `None` if none was ever set.
    pub vat_basis_points: Option<u32>,
    pub effective_time: i64,
}

impl Tariff {
    pub fn compute_value_minor(&self, energy_wh: i64) -> i64 {
        scale_rounded(energy_wh, self.price_minor_per_kwh.into(), 1_000)
    }

    pub(crate) fn compute_vat_minor(&self, gross_minor: i64) -> i64 {
        compute_included_vat_minor(gross_minor, self.vat_basis_points.unwrap_or(0))
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, IntoStaticStr, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "lowercase")]
pub enum TariffState {
    Scheduled,
    #[strum(serialize = "in force")]
    InForce,
    Ended,
    /// Withdrawn, or replaced by a tariff that starts no later.
    Cancelled,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct TariffRow {
    pub id: u32,
    #[serde(flatten)]
    pub tariff: Tariff,
    pub state: TariffState,
}

/// Formats `value` / 10^`decimal_places` exactly.
pub fn format_decimal(value: i64, decimal_places: u32) -> String {
    let (sign, scale, width) = (if value < 0 { "-" } else { "" }, 10_u64.pow(decimal_places), decimal_places as usize);
    let (whole, fraction) = (value.unsigned_abs() / scale, value.unsigned_abs() % scale);
    if decimal_places == 0 { value.to_string() } else { format!("{sign}{whole}.{fraction:0width$}") }
}

pub(crate) struct Tariffs {
    /// In the order of their IDs, which count from 1.
    tariffs: Vec<Tariff>,
    /// The IDs of those that are not cancelled, in the order in which they take effect.
    schedule: Vec<u32>,
}

impl Tariffs {
    /// The earliest tariff that is not cancelled also applies to the times before all others, even before it is set.
    pub fn find_id_at(&self, time: i64) -> u32 {
        let started = self.schedule.iter().rfind(|&&id| self.get_by_id(id).effective_time <= time);
        started.or(self.schedule.first()).copied().unwrap_or(1)
    }

    /// Returns the tariff of a session that is booked at `time`. A clock that is ahead must not select one that is not in
    /// force yet.
    pub fn find_session_id(&self, start_time: i64, time: i64) -> u32 {
        self.find_id_at(start_time.min(time))
    }

    /// Until the first tariff is set, everything is worth nothing.
    pub fn get_by_id(&self, id: u32) -> Tariff {
        self.tariffs.get(id as usize - 1).copied().unwrap_or_default()
    }

    pub fn get_at(&self, time: i64) -> Tariff {
        self.get_by_id(self.find_id_at(time))
    }
}

#[derive(Clone, Copy)]
pub struct Prices<'a> {
    treasury: &'a Treasury,
}

impl<'a> Prices<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Adds a tariff, and returns it with the VAT rate that it inherits if it names none. It changes nothing that is
    /// booked, except that the first tariff values all earlier top-ups and sessions.
    ///
    /// It replaces a tariff with the same `effective_time`, and those that have taken effect since then. During a hold
    /// it may repeat a lost decision, so it ends at the next tariff that was still scheduled in the backup.
    pub fn set_tariff(self, currency: &Currency, mut tariff: Tariff, time: i64) -> Result<Tariff> {
        self.treasury.write_atomically(|| {
            let fixed_currency = self.find_currency()?;
            if let Some(Currency { code, decimal_places }) = fixed_currency.clone().filter(|fixed| fixed != currency) {
                return Err(TreasuryError::CurrencyFixed { code, decimal_places });
            }
            let (tariffs, start_time) = (self.load_tariffs()?, tariff.effective_time);
            let sql = "SELECT min(?2, coalesce(min(effective_time) - 1, ?2)) FROM status, tariffs
                       WHERE held_payment_id IS NOT NULL AND tariffs.id <= held_tariff_id AND NOT is_cancelled
                       AND effective_time > max(?1, min_restore_time)";
            let end_time: i64 = self.treasury.query_row(sql, (start_time, time))?;
            let sql = "UPDATE tariffs SET is_cancelled = 1 WHERE NOT is_cancelled AND effective_time BETWEEN ? AND ?
                       RETURNING id, inherits_vat";
            let mut replaced: Vec<(u32, bool)> =
                self.treasury.query_rows(sql, (start_time, start_time.max(end_time)))?;
            replaced.sort();
            // From each time on, a rate or `None` to inherit one. A price alone keeps the replaced changes of the rate.
            let mut vat_rates = BTreeMap::from([(start_time, tariff.vat_basis_points)]);
            for (id, inherits_vat) in replaced {
                let Tariff { effective_time, vat_basis_points, .. } = tariffs.get_by_id(id);
                let is_change = vat_basis_points != tariffs.get_at(effective_time - 1).vat_basis_points;
                if tariff.vat_basis_points.is_none() && !inherits_vat && is_change {
                    vat_rates.insert(effective_time, vat_basis_points);
                }
            }
            let Tariff { price_minor_per_kwh: price, payout_minor_per_kwh: payout, .. } = tariff;
            for (effective_time, rate) in vat_rates {
                let vat_basis_points = rate.or(tariffs.get_at(effective_time).vat_basis_points);
                self.treasury.execute(
                    "INSERT INTO tariffs VALUES (NULL, ?, ?, ?, ?, ?, ?, 0, ?)",
                    (
                        &currency.code,
                        currency.decimal_places,
                        price,
                        payout,
                        vat_basis_points,
                        effective_time,
                        rate.is_none(),
                    ),
                )?;
            }
            self.update_inherited_vat_rates(end_time)?;
            tariff.vat_basis_points = self.load_tariffs()?.get_at(start_time.max(end_time)).vat_basis_points;
            if fixed_currency.is_none() {
                OpeningBalances::new(self.treasury).open_books(time)?;
            }
            Ok(tariff)
        })
    }

    /// Cancels a tariff that has not taken effect at `time`, and returns it.
    pub fn withdraw_tariff(self, id: u32, time: i64) -> Result<Tariff> {
        let row = self.list_tariffs(time)?.into_iter().find(|row| (row.id, row.state) == (id, TariffState::Scheduled));
        let tariff = row.ok_or(TreasuryError::TariffNotScheduled(id))?.tariff;
        self.treasury.execute("UPDATE tariffs SET is_cancelled = 1 WHERE id = ?", [id])?;
        self.update_inherited_vat_rates(time).map(|()| tariff)
    }

    /// A rate never changes once a session is booked with its tariff.
    fn update_inherited_vat_rates(self, time: i64) -> Result<()> {
        let mut rate = self.load_tariffs()?.get_at(time).vat_basis_points;
        for row in self.list_tariffs(time)?.into_iter().filter(|row| row.state == TariffState::Scheduled) {
            let sql = "UPDATE tariffs SET vat_basis_points = ? WHERE id = ? AND inherits_vat
                       AND id NOT IN (SELECT tariff FROM charger_totals)";
            if self.treasury.execute(sql, (rate, row.id))? == 0 {
                rate = row.tariff.vat_basis_points;
            }
        }
        Ok(())
    }

    pub fn find_currency(self) -> Result<Option<Currency>> {
        self.treasury.find_row("SELECT * FROM tariffs LIMIT 1", [])
    }

    pub fn get_currency(self) -> Result<Currency> {
        self.find_currency()?.ok_or(TreasuryError::NoTariff)
    }

    /// Returns all tariffs with their state at `time`, in the order in which they take effect.
    pub fn list_tariffs(self, time: i64) -> Result<Vec<TariffRow>> {
        let tariffs = self.load_tariffs()?;
        let mut rows = Vec::from_iter((1..).zip(&tariffs.tariffs).map(|(id, &tariff)| {
            let state = if id == tariffs.find_id_at(time) {
                TariffState::InForce
            } else if !tariffs.schedule.contains(&id) {
                TariffState::Cancelled
            } else if tariff.effective_time > time {
                TariffState::Scheduled
            } else {
                TariffState::Ended
            };
            TariffRow { id, tariff, state }
        }));
        rows.sort_by_key(|row| row.tariff.effective_time);
        Ok(rows)
    }

    /// Returns the times at which the payout or the VAT rate changes: the last one up to `time`, and all later ones.
    pub fn list_payout_change_times(self, time: i64) -> Result<Vec<i64>> {
        let tariffs = self.load_tariffs()?;
        let get_rates = |tariff: Tariff| (tariff.payout_minor_per_kwh, tariff.vat_basis_points);
        let pairs = tariffs.schedule.windows(2).map(|ids| [ids[0], ids[1]].map(|id| tariffs.get_by_id(id)));
        let changes = pairs.filter(|&[old, new]| get_rates(old) != get_rates(new));
        let mut times = Vec::from_iter(changes.map(|[_, new]| new.effective_time));
        Ok(times.split_off(times.partition_point(|&change_time| change_time <= time).saturating_sub(1)))
    }

    pub(crate) fn load_tariffs(self) -> Result<Tariffs> {
        Ok(Tariffs {
            tariffs: self.treasury.query_rows("SELECT * FROM tariffs ORDER BY id", [])?,
            schedule: self
                .treasury
                .query_rows("SELECT id FROM tariffs WHERE NOT is_cancelled ORDER BY effective_time, id", [])?,
        })
    }

    pub fn get_tariff_at(self, time: i64) -> Result<Tariff> {
        Some(self.load_tariffs()?.get_at(time))
            .filter(|tariff| tariff.price_minor_per_kwh > 0)
            .ok_or(TreasuryError::NoTariff)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In a cooperative of release 0.3.0, an entry's time has the seconds of the founding.
    #[test]
    fn session_after_a_change_in_the_same_minute_has_the_new_tariff() {
        let tariffs = [0, 3_785].map(|effective_time| Tariff { effective_time, ..Tariff::default() });
        let tariffs = Tariffs { tariffs: tariffs.into(), schedule: vec![1, 2] };
        assert_eq!([3_770, 3_830].map(|start_time| tariffs.find_session_id(start_time, 7_200)), [1, 2]);
    }
}
