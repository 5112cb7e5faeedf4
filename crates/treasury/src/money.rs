//! Prices. Money is a whole number of minor units, such as cents. A new price changes no credit that has been bought.

use serde::{Deserialize, Serialize};

use crate::{Result, Treasury, TreasuryError};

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
        let rate = i64::from(self.vat_basis_points.unwrap_or(0));
        scale_rounded(gross_minor, rate, 10_000 + rate)
    }
}

/// Formats `value` / 10^`decimal_places` exactly.
pub fn format_decimal(value: i64, decimal_places: u32) -> String {
    let (sign, scale, width) = (if value < 0 { "-" } else { "" }, 10_u64.pow(decimal_places), decimal_places as usize);
    let (whole, fraction) = (value.unsigned_abs() / scale, value.unsigned_abs() % scale);
    if decimal_places == 0 { value.to_string() } else { format!("{sign}{whole}.{fraction:0width$}") }
}

/// Returns `value` * `numerator` / `denominator`, rounded half away from zero, or 0 if `denominator` is 0.
pub(crate) fn scale_rounded(value: i64, numerator: i64, denominator: i64) -> i64 {
    let (product, denominator) = (i128::from(value) * i128::from(numerator), i128::from(denominator));
    (2 * product + product.signum() * denominator).checked_div(2 * denominator).unwrap_or(0) as i64
}

/// All tariffs in the order of their IDs, which count from 1.
pub(crate) struct Tariffs(Vec<Tariff>);

impl Tariffs {
    /// The first tariff also applies to all earlier times, even before it is set.
    pub fn find_id_at(&self, time: i64) -> u32 {
        let started = (1..).zip(&self.0).filter(|(_, tariff)| tariff.effective_time <= time);
        started.max_by_key(|&(id, tariff)| (id > 1, tariff.effective_time)).map_or(1, |(id, _)| id)
    }

    /// Until the first tariff is set, everything is worth nothing.
    pub fn get_by_id(&self, id: u32) -> Tariff {
        self.0.get(id as usize - 1).copied().unwrap_or_default()
    }

    pub fn get_at(&self, time: i64) -> Tariff {
        self.get_by_id(self.find_id_at(time))
    }
}

impl Treasury {
    /// Adds a tariff, and returns it with the VAT rate that it inherits if it names none. It changes nothing that is
    /// booked, except that the first tariff values all earlier top-ups and sessions.
    pub fn set_tariff(&self, currency: &Currency, mut tariff: Tariff, time: i64) -> Result<Tariff> {
        self.write_atomically(|| {
            let fixed_currency = self.find_currency()?;
            if let Some(Currency { code, decimal_places }) = fixed_currency.clone().filter(|fixed| fixed != currency) {
                return Err(TreasuryError::CurrencyFixed { code, decimal_places });
            }
            let Tariff { price_minor_per_kwh: price, payout_minor_per_kwh: payout, effective_time, .. } = tariff;
            tariff.vat_basis_points =
                tariff.vat_basis_points.or(self.load_tariffs()?.get_at(effective_time).vat_basis_points);
            let row = (&currency.code, currency.decimal_places, price, payout, tariff.vat_basis_points, effective_time);
            self.execute("INSERT INTO tariffs VALUES (NULL, ?, ?, ?, ?, ?, ?)", row)?;
            if fixed_currency.is_none() {
                self.open_books(time)?;
            }
            Ok(tariff)
        })
    }

    pub fn find_currency(&self) -> Result<Option<Currency>> {
        self.find_row("SELECT * FROM tariffs LIMIT 1", [])
    }

    pub fn get_currency(&self) -> Result<Currency> {
        self.find_currency()?.ok_or(TreasuryError::NoTariff)
    }

    /// Returns all tariffs in the order in which they were set.
    pub fn list_tariffs(&self) -> Result<Vec<Tariff>> {
        self.query_rows("SELECT * FROM tariffs ORDER BY id", [])
    }

    pub(crate) fn load_tariffs(&self) -> Result<Tariffs> {
        self.list_tariffs().map(Tariffs)
    }

    pub fn get_tariff_at(&self, time: i64) -> Result<Tariff> {
        Some(self.load_tariffs()?.get_at(time))
            .filter(|tariff| tariff.price_minor_per_kwh > 0)
            .ok_or(TreasuryError::NoTariff)
    }
}
