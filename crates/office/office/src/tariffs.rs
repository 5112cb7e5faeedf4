//! Drafts and signs tariffs, their assignments and the hosts' payout rates. The records are the only state, so a restored
//! office gets all of it back from the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_protocol::{
    ChargerId, ChargerList, Directory, HostPayouts, LedgerFormat, NamedTariff, PublicRecord, Record, RecordContent,
    RecordNumber, SigningPeriod, TariffAssignment, TariffVersion, UtcOffsets,
};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use crate::{Office, OfficeError, normalize_text};

/// Stands for no tariff in files and forms.
pub const NO_TARIFF_NAME: &str = "none";
const MAX_NAME_LENGTH: usize = 32;
const MAX_WINDOW_COUNT: usize = 8;
const MAX_VERSION_COUNT: usize = 12;
/// A price that differs from the base price by more than this factor is probably mistyped.
const MAX_PRICE_FACTOR: u64 = 10;
/// A record has the changes of daylight saving time for this long, and is renewed when half of it is left.
const OFFSET_HORIZON_S: i64 = 10 * 366 * 86_400;
/// Wallets get older ones from chargers.
const MAX_ANSWER_RECORD_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum TariffError {
    #[error("tariff name {0:?} must have 1 to {MAX_NAME_LENGTH} characters, and not be {NO_TARIFF_NAME:?}")]
    InvalidName(String),
    #[error("no tariff is named {0:?}; `office tariff list` lists them")]
    UnknownName(String),
    #[error("time_zone={0:?} is not in this machine's time zone database; expected a name such as Europe/Zurich")]
    UnknownTimeZone(String),
    #[error("a tariff has at most {MAX_WINDOW_COUNT} times of day, and this one has {0}")]
    TooManyWindows(usize),
    #[error("a tariff has at most {MAX_VERSION_COUNT} current and scheduled versions; withdraw one first")]
    TooManyVersions,
    #[error("the times {0} must be within a day, and start at another time than they end")]
    InvalidWindow(String),
    #[error("the times {0} and {1} overlap")]
    OverlappingWindows(String, String),
    #[error(
        "the price {price} differs from the base price {base_price} by more than a factor of {MAX_PRICE_FACTOR}; check \
         the decimal point"
    )]
    ImplausiblePrice { price: String, base_price: String },
    #[error(
        "a host would get {payout} for a kWh that costs {price}; if that is intended, confirm it with --allow-loss"
    )]
    Loss { payout: String, price: String },
    #[error("tariff {0:?} has no scheduled version")]
    NothingScheduled(String),
}

/// The part of a tariff's record that comes from the treasury.
#[derive(Clone, Debug)]
pub struct PriceBasis {
    pub currency: String,
    pub decimal_places: u8,
    /// See [`NamedTariff::base_prices`].
    pub base_prices: Vec<(i64, u32)>,
}

pub struct TariffChange {
    pub name: String,
    /// It replaces the version with the same start. One that has started also replaces the version in force.
    pub version: TariffVersion,
    /// An IANA name. By default the tariff keeps its zone, and a new one gets that of the others or of this machine.
    pub time_zone: Option<String>,
    pub allows_loss: bool,
}

/// The tariff of each connector that is named, and of all others as connector 0. `None` ends an assignment.
pub type ConnectorTariffs = BTreeMap<u16, Option<String>>;

/// An empty `name` is this machine's zone, if that has no IANA name.
fn load_time_zone(name: &str) -> Result<TimeZone, TariffError> {
    if name.is_empty() {
        return Ok(TimeZone::system());
    }
    TimeZone::get(name).map_err(|_| TariffError::UnknownTimeZone(name.into()))
}

fn expand_offsets(zone: &TimeZone, time: i64, duration_s: i64) -> UtcOffsets {
    let start = Timestamp::from_second(time).unwrap_or_default();
    let transitions = zone.following(start).take_while(|it| it.timestamp().as_second() < time + duration_s);
    let transitions =
        transitions.map(|it| ((it.timestamp().as_second() / 60) as i32, (it.offset().seconds() / 60) as i16));
    UtcOffsets {
        first_offset_minutes: (zone.to_offset(start).seconds() / 60) as i16,
        transitions: transitions.collect(),
    }
}

/// Drops the items that a later one has replaced by `time`.
fn drop_ended<T>(items: &mut Vec<T>, get_start_time: impl Fn(&T) -> i64, time: i64) {
    items.drain(..items.iter().rposition(|item| get_start_time(item) <= time).unwrap_or(0));
}

/// Returns `tariff` as the office would sign it at `time`.
fn renew_tariff(mut tariff: NamedTariff, basis: &PriceBasis, time: i64) -> Result<NamedTariff, TariffError> {
    drop_ended(&mut tariff.versions, |version| version.start_time, time.max(tariff.signing_time));
    let zone = load_time_zone(&tariff.time_zone)?;
    let has_windows = tariff.versions.iter().any(|version| !version.windows.is_empty());
    let PriceBasis { currency, decimal_places, mut base_prices } = basis.clone();
    drop_ended(&mut base_prices, |&(start_time, _)| start_time, time);
    let utc_offsets = if has_windows { expand_offsets(&zone, time, OFFSET_HORIZON_S) } else { UtcOffsets::default() };
    Ok(NamedTariff { signing_time: time, currency, decimal_places, base_prices, utc_offsets, ..tariff })
}

/// Returns whether `renewed` has another currency than `tariff`, another base price at some time, or another offset in the
/// near future.
fn is_outdated(tariff: &NamedTariff, renewed: &NamedTariff) -> bool {
    let time = renewed.signing_time;
    let has_other_base = [tariff, renewed].iter().flat_map(|it| &it.base_prices).any(|&(start_time, _)| {
        tariff.find_base_price(start_time.max(time)) != renewed.find_base_price(start_time.max(time))
    });
    let transitions = [tariff, renewed].into_iter().flat_map(|it| &it.utc_offsets.transitions);
    let times = transitions.map(|&(minute, _)| 60 * i64::from(minute)).chain([time]);
    let has_other_offset = times
        .filter(|it| (time..time + OFFSET_HORIZON_S / 2).contains(it))
        .any(|it| tariff.utc_offsets.find_offset_minutes(it) != renewed.utc_offsets.find_offset_minutes(it));
    has_other_base || has_other_offset || tariff.format_amount(1) != renewed.format_amount(1)
}

fn check_version(tariff: &NamedTariff, version: &TariffVersion, allows_loss: bool) -> Result<(), TariffError> {
    if version.windows.len() > MAX_WINDOW_COUNT {
        return Err(TariffError::TooManyWindows(version.windows.len()));
    }
    for (index, window) in version.windows.iter().enumerate() {
        if window.start_minute == window.end_minute || window.start_minute.max(window.end_minute) >= 1_440 {
            return Err(TariffError::InvalidWindow(window.format_times()));
        }
        let mut earlier = version.windows[..index].iter();
        if let Some(other) =
            earlier.find(|it| it.contains_minute(window.start_minute) || window.contains_minute(it.start_minute))
        {
            return Err(TariffError::OverlappingWindows(other.format_times(), window.format_times()));
        }
    }
    let base = u64::from(tariff.find_base_price(version.start_time).unwrap_or(0));
    for prices in version.list_prices() {
        let [price, payout] = [prices.price_minor_per_kwh, prices.payout_minor_per_kwh].map(u64::from);
        if price.max(base) > MAX_PRICE_FACTOR * price.min(base) {
            let [price, base_price] = [price, base].map(|minor| tariff.format_amount(minor));
            return Err(TariffError::ImplausiblePrice { price, base_price });
        } else if payout > price && !allows_loss {
            return Err(TariffError::Loss { payout: tariff.format_amount(payout), price: tariff.format_amount(price) });
        }
    }
    Ok(())
}

/// Signs nothing.
#[derive(Clone, Copy)]
pub struct TariffDrafts<'a> {
    office: &'a Office,
}

impl<'a> TariffDrafts<'a> {
    pub fn new(office: &'a Office) -> Self {
        Self { office }
    }

    pub fn get_directory(self) -> &'a Directory {
        self.office.node.get_replica().get_directory()
    }

    /// Returns the directory as it would be if the office signed `records` next.
    pub fn preview_records(self, records: &[PublicRecord]) -> Directory {
        let mut directory = self.get_directory().clone();
        for (number, record) in (0..=RecordNumber::MAX).rev().zip(records.iter().rev()) {
            directory
                .apply_record(&Record { value: RecordContent::new_public(number, record), signature: None }.into());
        }
        directory
    }

    /// Names ignore case.
    pub fn find_tariff(self, name: &str) -> Option<&'a NamedTariff> {
        let name = normalize_text(name).to_lowercase();
        let mut tariffs = self.get_directory().get_tariffs().list_tariffs().map(|(_, tariff)| tariff);
        tariffs.find(|tariff| tariff.name.to_lowercase() == name)
    }

    /// Returns the tariff's own spelling of `name`, or `None` for [`NO_TARIFF_NAME`].
    pub fn resolve_name(self, name: &str) -> Result<Option<String>, TariffError> {
        match self.find_tariff(name) {
            None if name.trim().eq_ignore_ascii_case(NO_TARIFF_NAME) => Ok(None),
            tariff => Ok(Some(tariff.ok_or_else(|| TariffError::UnknownName(name.into()))?.name.clone())),
        }
    }

    pub fn draft_change(self, change: TariffChange, basis: &PriceBasis, time: i64) -> Result<NamedTariff, TariffError> {
        let (name, mut version) = (normalize_text(&change.name), change.version);
        if !(1..=MAX_NAME_LENGTH).contains(&name.chars().count()) || name.eq_ignore_ascii_case(NO_TARIFF_NAME) {
            return Err(TariffError::InvalidName(change.name));
        }
        let (existing, newest) = (self.find_tariff(&name), self.get_directory().get_tariffs().find_newest_tariff());
        let zone_name = change.time_zone.or_else(|| Some(existing.or(newest)?.time_zone.clone()));
        let time_zone = load_time_zone(&zone_name.unwrap_or_default())?.iana_name().unwrap_or_default().into();
        // Under a clock that has been set back, the versions of a later signing time have started too.
        let present_time = existing.map_or(time, |tariff| tariff.signing_time.max(time));
        let mut versions = existing.map_or_else(Vec::new, |tariff| tariff.versions.clone());
        drop_ended(&mut versions, |version| version.start_time, present_time);
        for version in versions.iter_mut().chain([&mut version]).filter(|it| it.start_time <= present_time) {
            version.start_time = time;
        }
        version.windows.sort_by_key(|window| window.start_minute);
        versions.retain(|other| other.start_time != version.start_time);
        versions.insert(versions.partition_point(|other| other.start_time < version.start_time), version.clone());
        let (currency, decimal_places, utc_offsets, base_prices) = Default::default();
        let name = existing.map_or(name, |tariff| tariff.name.clone());
        let tariff = NamedTariff {
            name,
            signing_time: time,
            currency,
            decimal_places,
            time_zone,
            utc_offsets,
            base_prices,
            versions,
        };
        let tariff = renew_tariff(tariff, basis, time)?;
        check_version(&tariff, &version, change.allows_loss)?;
        if tariff.versions.len() > MAX_VERSION_COUNT { Err(TariffError::TooManyVersions) } else { Ok(tariff) }
    }

    /// Returns the tariff without its scheduled versions.
    pub fn draft_withdrawal(self, name: &str, basis: &PriceBasis, time: i64) -> Result<NamedTariff, TariffError> {
        let mut tariff = self.find_tariff(name).ok_or_else(|| TariffError::UnknownName(name.into()))?.clone();
        match tariff.versions.extract_if(.., |version| version.start_time > time).count() {
            0 => Err(TariffError::NothingScheduled(tariff.name)),
            _ => renew_tariff(tariff, basis, time),
        }
    }

    /// Returns the tariffs that need a new record for `basis`, or for the rules of their time zone, of those signed by
    /// `max_signing_time`.
    pub fn draft_renewals(
        self,
        basis: &PriceBasis,
        max_signing_time: i64,
        time: i64,
    ) -> Result<Vec<NamedTariff>, TariffError> {
        let mut renewals = Vec::new();
        for (_, tariff) in self.get_directory().get_tariffs().list_tariffs() {
            if tariff.signing_time <= max_signing_time {
                let renewed = renew_tariff(tariff.clone(), basis, time)?;
                renewals.extend(is_outdated(tariff, &renewed).then_some(renewed));
            }
        }
        Ok(renewals)
    }

    /// Returns whether `charger` has `tariffs` at `start_time`, and no later change is scheduled.
    pub fn has_assignments(self, charger: ChargerId, tariffs: &ConnectorTariffs, start_time: i64) -> bool {
        let current = self.get_directory().get_charger_tariffs(charger);
        let times = Vec::from_iter(current.list_change_times(start_time).into_iter().chain([start_time]));
        current.list_connectors().iter().chain(tariffs.keys()).all(|&connector| {
            tariffs.get(&connector).or(tariffs.get(&0)).is_none_or(|name| {
                times.iter().all(|&time| current.find_assigned_name(connector, time) == name.as_deref())
            })
        })
    }

    /// Returns the host's own payout rate at `time`, and its scheduled changes, each with its start time.
    pub fn list_payout_schedule(self, charger: ChargerId, time: i64) -> Vec<(i64, Option<u32>)> {
        let rates = self.get_directory().get_charger_tariffs(charger).list_host_payouts();
        let times = BTreeSet::from_iter(rates.iter().map(|&(start_time, _)| start_time.max(time)).chain([time]));
        let find_rate = |time| rates.iter().find(|&&(start_time, _)| start_time <= time).and_then(|&(_, rate)| rate);
        let mut schedule = Vec::from_iter(times.into_iter().map(|time| (time, find_rate(time))));
        schedule.dedup_by_key(|&mut (_, rate)| rate);
        schedule
    }

    /// Returns the records of prices that follow the wallet's `last_record`, and what makes a wallet
    /// sign its rates and dates: the activation of the format, any record of hosts' rates, and the signing periods.
    pub(crate) fn list_answer_records(self, last_record: Option<RecordNumber>) -> Vec<Arc<Record>> {
        let directory = self.get_directory();
        let tariffs = directory.get_tariffs();
        let host_record = tariffs.list_host_payouts().map(|(number, _)| number).next();
        let period_records = Vec::from_iter(tariffs.list_signing_periods().map(|(number, _)| number));
        let numbers = tariffs.list_price_records().chain(host_record).chain(period_records.iter().copied());
        let numbers = numbers.filter(|&number| Some(number) > last_record);
        let newest = BTreeSet::from_iter(numbers).into_iter().rev().take(MAX_ANSWER_RECORD_COUNT).rev();
        let activation =
            directory.find_activation_record().filter(|_| tariffs.has_payout_records() || !period_records.is_empty());
        newest.filter_map(|number| directory.get_public_record(number)).chain(activation).cloned().collect()
    }

    /// Returns a signing period for each of `change_times` that has none. With a tariff or a host's rate, wallets sign
    /// anyway.
    pub fn draft_signing_periods(self, change_times: &[i64], time: i64) -> Vec<PublicRecord> {
        let (directory, tariffs) = (self.get_directory(), self.get_directory().get_tariffs());
        if !directory.can_write_format(LedgerFormat::VERSION_5) || tariffs.has_payout_records() {
            return Vec::new();
        }
        let is_new = |&&change_time: &&i64| tariffs.list_signing_periods().all(|(_, it)| it.change_time != change_time);
        let periods = change_times.iter().filter(is_new).map(|&change_time| SigningPeriod::new(change_time, time));
        periods.map(PublicRecord::RequireSignedDates).collect()
    }

    /// A charger of an earlier format would sell at the base price.
    pub fn require_format(self) -> Result<(), OfficeError> {
        let is_active = self.get_directory().can_write_format(LedgerFormat::VERSION_4);
        is_active.then_some(()).ok_or(OfficeError::InactiveFormat(LedgerFormat::VERSION_4))
    }
}

/// `None` ends the default tariff.
pub fn draft_default_tariff(name: Option<String>, start_time: i64, time: i64) -> PublicRecord {
    PublicRecord::AssignTariff(TariffAssignment { name, signing_time: time, start_time, chargers: None, connector: 0 })
}

/// Returns one record per tariff and connector. Those of whole chargers come first, so the others override them.
pub fn draft_assignments(
    changes: &BTreeMap<ChargerId, ConnectorTariffs>,
    start_time: i64,
    time: i64,
) -> Vec<PublicRecord> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for (&charger, tariffs) in changes {
        tariffs.iter().for_each(|key| _ = groups.entry(key).or_default().insert(charger));
    }
    Vec::from_iter(groups.into_iter().map(|((&connector, name), chargers)| {
        let (name, chargers) = (name.clone(), Some(ChargerList::new(&chargers)));
        PublicRecord::AssignTariff(TariffAssignment { name, signing_time: time, start_time, chargers, connector })
    }))
}

/// Each of `rates` is a start time, a payout in minor units per kWh and a charger. Returns one record per start time.
pub fn draft_host_payouts(rates: impl IntoIterator<Item = (i64, Option<u32>, ChargerId)>) -> Vec<PublicRecord> {
    let mut groups = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for (start_time, rate, charger) in rates {
        groups.entry(start_time).or_default().entry(rate).or_default().insert(charger);
    }
    Vec::from_iter(groups.into_iter().map(|(start_time, rates)| {
        let rates = rates.into_iter().map(|(rate, chargers)| (rate, ChargerList::new(&chargers))).collect();
        PublicRecord::SetHostPayouts(HostPayouts { start_time, rates })
    }))
}

pub struct TariffSigner<'a> {
    office: &'a mut Office,
}

impl<'a> TariffSigner<'a> {
    pub fn new(office: &'a mut Office) -> Self {
        Self { office }
    }

    /// `records` are tariffs, assignments and hosts' rates.
    pub fn sign_records(
        &mut self,
        records: impl IntoIterator<Item = PublicRecord>,
        time: i64,
    ) -> Result<(), OfficeError> {
        records.into_iter().try_for_each(|record| {
            TariffDrafts::new(self.office).require_format()?;
            self.office.sign_public(&record, time).map(drop)
        })
    }

    pub fn sign_tariff(&mut self, tariff: NamedTariff, time: i64) -> Result<(), OfficeError> {
        self.sign_records([PublicRecord::DefineTariff(tariff)], time)
    }
}
