//! The payload of the record that defines a tariff.

use serde::{Deserialize, Serialize};

use crate::Rate;

const DAY_MINUTES: i64 = 1_440;

/// In minor units of the currency.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TariffPrices {
    /// What drivers pay, tax included.
    pub price_minor_per_kwh: u32,
    /// What a host without a rate of their own gets.
    pub payout_minor_per_kwh: u32,
}

/// The same local times of each day. It includes midnight if `end_minute` is below `start_minute`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TimeWindow {
    pub start_minute: u16,
    /// Exclusive.
    pub end_minute: u16,
    pub prices: TariffPrices,
}

impl TimeWindow {
    pub fn contains_minute(&self, minute: u16) -> bool {
        match self.start_minute <= self.end_minute {
            true => (self.start_minute..self.end_minute).contains(&minute),
            false => !(self.end_minute..self.start_minute).contains(&minute),
        }
    }

    /// Returns text such as `22:00-06:00`.
    pub fn format_times(&self) -> String {
        [self.start_minute, self.end_minute].map(|minute| format!("{:02}:{:02}", minute / 60, minute % 60)).join("-")
    }
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TariffVersion {
    pub start_time: i64,
    /// Outside all `windows`.
    pub standard_prices: TariffPrices,
    pub windows: Vec<TimeWindow>,
}

impl TariffVersion {
    pub fn list_prices(&self) -> impl Iterator<Item = TariffPrices> {
        [self.standard_prices].into_iter().chain(self.windows.iter().map(|window| window.prices))
    }
}

/// A time zone's rules, expanded so that phones and chargers need no time zone database and cannot disagree.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct UtcOffsets {
    pub first_offset_minutes: i16,
    /// In ascending order, each change's Unix minute and the offset from then on.
    pub transitions: Vec<(i32, i16)>,
}

impl UtcOffsets {
    pub fn find_offset_minutes(&self, time: i64) -> i16 {
        let count = self.transitions.partition_point(|&(minute, _)| 60 * i64::from(minute) <= time);
        self.transitions[..count].last().map_or(self.first_offset_minutes, |&(_, offset_minutes)| offset_minutes)
    }

    fn compute_local_minute(&self, time: i64) -> u16 {
        (time.div_euclid(60) + i64::from(self.find_offset_minutes(time))).rem_euclid(DAY_MINUTES) as u16
    }
}

/// For each `name`, the highest record number stands.
///
/// A *rate index* counts the prices of all versions in order, once for each base price.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct NamedTariff {
    pub name: String,
    /// An earlier clock is certainly wrong, and counts as this time for the start of a version or a base price.
    pub signing_time: i64,
    /// ISO 4217.
    pub currency: String,
    pub decimal_places: u8,
    /// The IANA name of the zone of `utc_offsets`.
    pub time_zone: String,
    pub utc_offsets: UtcOffsets,
    /// The base price in force and the scheduled ones, each with its start time, in ascending order.
    pub base_prices: Vec<(i64, u32)>,
    /// In ascending order of start. The base price applies before the first.
    pub versions: Vec<TariffVersion>,
}

impl NamedTariff {
    fn find_version_index(&self, time: i64) -> Option<usize> {
        self.versions.iter().rposition(|version| version.start_time <= time.max(self.signing_time))
    }

    pub fn find_version(&self, time: i64) -> Option<&TariffVersion> {
        self.find_version_index(time).map(|index| &self.versions[index])
    }

    fn find_base_index(&self, time: i64) -> usize {
        self.base_prices.iter().rposition(|&(start_time, _)| start_time <= time.max(self.signing_time)).unwrap_or(0)
    }

    pub fn find_base_price(&self, time: i64) -> Option<u32> {
        self.base_prices.get(self.find_base_index(time)).map(|&(_, base_minor_per_kwh)| base_minor_per_kwh)
    }

    fn list_prices(&self) -> impl Iterator<Item = TariffPrices> {
        self.versions.iter().flat_map(TariffVersion::list_prices)
    }

    /// Like [`Self::find_rate_index`], for the prices outside all windows.
    pub fn find_standard_index(&self, time: i64) -> Option<u32> {
        let earlier_versions = &self.versions[..self.find_version_index(time)?];
        let price_index = earlier_versions.iter().flat_map(TariffVersion::list_prices).count();
        let index = (self.find_base_index(time) * self.list_prices().count() + price_index) as u32;
        self.find_prices(index).map(|_| index)
    }

    /// Returns the index of the rate of a session that starts at `time`, or `None` before the first version.
    pub fn find_rate_index(&self, time: i64) -> Option<u32> {
        let minute = self.utc_offsets.compute_local_minute(time);
        let window_index = self.find_version(time)?.windows.iter().position(|window| window.contains_minute(minute));
        Some(self.find_standard_index(time)? + window_index.map_or(0, |index| index as u32 + 1))
    }

    /// Returns the rate at `index`, and its payout in minor units per kWh.
    pub fn find_prices(&self, index: u32) -> Option<(Rate, u32)> {
        let price_count = self.list_prices().count();
        let &(_, base_minor_per_kwh) = self.base_prices.get((index as usize).checked_div(price_count)?)?;
        let TariffPrices { price_minor_per_kwh, payout_minor_per_kwh } =
            self.list_prices().nth(index as usize % price_count)?;
        Some((Rate { price_minor_per_kwh, base_minor_per_kwh }, payout_minor_per_kwh))
    }

    /// Returns text such as `0.60 CHF`.
    pub fn format_amount(&self, amount_minor: u64) -> String {
        let width = usize::from(self.decimal_places);
        let digits = format!("{amount_minor:0>0$}", width + 1);
        let (whole, fraction) = digits.split_at(digits.len() - width);
        format!("{whole}{}{fraction} {}", if width == 0 { "" } else { "." }, self.currency)
    }

    /// Returns text such as `0.60 CHF per kWh, 22:00-06:00 0.30 CHF`.
    pub fn format_prices(&self, version: &TariffVersion) -> String {
        let format_price = |prices: TariffPrices| self.format_amount(prices.price_minor_per_kwh.into());
        let windows = version.windows.iter().map(|it| format!(", {} {}", it.format_times(), format_price(it.prices)));
        format!("{} per kWh{}", format_price(version.standard_prices), String::from_iter(windows))
    }
}
