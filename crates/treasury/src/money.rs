//! Prices. Money is a whole number of minor units, such as cents. Credit is energy, so a new price changes no balance.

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

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Tariff {
    /// What drivers pay, tax included. It is positive.
    pub price_minor_per_kwh: u32,
    /// What a charger's payee gets.
    pub payout_minor_per_kwh: u32,
}

/// Formats `value` / 10^`decimal_places` exactly.
pub fn format_decimal(value: i64, decimal_places: u32) -> String {
    let (sign, scale, width) = (if value < 0 { "-" } else { "" }, 10_u64.pow(decimal_places), decimal_places as usize);
    let (whole, fraction) = (value.unsigned_abs() / scale, value.unsigned_abs() % scale);
    if decimal_places == 0 { value.to_string() } else { format!("{sign}{whole}.{fraction:0width$}") }
}

/// Converts Wh times minor units per kWh into minor units, rounding half away from zero.
pub(crate) fn round_to_minor(thousandths: i64) -> i64 {
    (thousandths + 500 * thousandths.signum()) / 1_000
}

impl Treasury {
    /// Applies to payments that are imported, and to sessions that are indexed, from now on. The first tariff also
    /// applies to all earlier sessions.
    pub fn set_tariff(&self, currency: &Currency, tariff: Tariff) -> Result<()> {
        self.write_atomically(|| {
            if let Some(Currency { code, decimal_places }) = self.find_currency()?.filter(|fixed| fixed != currency) {
                return Err(TreasuryError::CurrencyFixed { code, decimal_places });
            }
            let row =
                (&currency.code, currency.decimal_places, tariff.price_minor_per_kwh, tariff.payout_minor_per_kwh);
            self.execute("INSERT INTO tariffs VALUES (NULL, ?, ?, ?, ?)", row).map(drop)
        })
    }

    pub fn find_currency(&self) -> Result<Option<Currency>> {
        self.find_row("SELECT * FROM tariffs LIMIT 1", [])
    }

    pub(crate) fn get_currency(&self) -> Result<Currency> {
        self.find_currency()?.ok_or(TreasuryError::NoTariff)
    }

    pub(crate) fn get_tariff(&self) -> Result<Tariff> {
        self.find_row("SELECT * FROM tariffs ORDER BY id DESC LIMIT 1", [])?.ok_or(TreasuryError::NoTariff)
    }
}
