//! The tariff records that a party holds, and what they mean for one charger. No result depends on their order of
//! arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::{
    ChargerId, ChargerList, Directory, HostPayouts, NamedTariff, Rate, RateId, RecordNumber, SaleTerms, SigningPeriod,
    TariffAssignment,
};

/// How long an honest charger may lack a record: it covers a road that is closed for three weeks.
pub const MAX_TARIFF_DELAY_S: i64 = 30 * 86_400;
/// A quote precedes its entry by up to two minutes, and the entry's time is rounded to the minute.
const QUOTE_OFFSETS_S: [i64; 5] = [0, -60, -120, -180, 60];

/// A signing time and a record number, which orders the records of one second.
type SigningKey = (i64, RecordNumber);
const MAX_SIGNING_KEY: SigningKey = (i64::MAX, RecordNumber::MAX);

/// Superseded records stay, because entries cite them.
#[derive(Clone, Default)]
pub struct Tariffs {
    definitions: BTreeMap<RecordNumber, Arc<NamedTariff>>,
    assignments: BTreeMap<RecordNumber, Arc<TariffAssignment>>,
    host_payouts: BTreeMap<RecordNumber, Arc<HostPayouts>>,
    signing_periods: BTreeMap<RecordNumber, SigningPeriod>,
}

impl Tariffs {
    pub(crate) fn insert_definition(&mut self, number: RecordNumber, tariff: &NamedTariff) {
        self.definitions.insert(number, tariff.clone().into());
    }

    pub(crate) fn insert_assignment(&mut self, number: RecordNumber, assignment: &TariffAssignment) {
        self.assignments.insert(number, assignment.clone().into());
    }

    pub(crate) fn insert_host_payouts(&mut self, number: RecordNumber, payouts: &HostPayouts) {
        self.host_payouts.insert(number, payouts.clone().into());
    }

    pub(crate) fn insert_signing_period(&mut self, number: RecordNumber, period: SigningPeriod) {
        self.signing_periods.insert(number, period);
    }

    pub fn list_signing_periods(&self) -> impl Iterator<Item = (RecordNumber, SigningPeriod)> {
        self.signing_periods.iter().map(|(&number, &period)| (number, period))
    }

    /// Returns whether a payment at `time` must sign its rate and date.
    pub fn requires_signing(&self, time: i64) -> bool {
        self.has_payout_records() || self.signing_periods.values().any(|period| period.contains(time))
    }

    pub fn has_definitions(&self) -> bool {
        !self.definitions.is_empty()
    }

    /// Returns whether any record makes a payout depend on the rate or the date of a sale.
    pub fn has_payout_records(&self) -> bool {
        self.has_definitions() || !self.host_payouts.is_empty()
    }

    pub fn get_definition(&self, number: RecordNumber) -> Option<&NamedTariff> {
        self.definitions.get(&number).map(Arc::as_ref)
    }

    /// Lists the records of the tariff `name`, newest first.
    fn list_definitions(&self, name: &str) -> impl Iterator<Item = (RecordNumber, &NamedTariff)> {
        let definitions = self.definitions.iter().rev().map(|(&number, tariff)| (number, &**tariff));
        definitions.filter(move |(_, tariff)| tariff.name == name)
    }

    pub fn find_tariff(&self, name: &str) -> Option<(RecordNumber, &NamedTariff)> {
        self.list_definitions(name).next()
    }

    /// Lists the record that stands for each tariff, by name.
    pub fn list_tariffs(&self) -> impl Iterator<Item = (RecordNumber, &NamedTariff)> {
        BTreeMap::from_iter(self.definitions.iter().map(|(&number, tariff)| (&tariff.name, (number, &**tariff))))
            .into_values()
    }

    /// Returns the tariff with the highest record number. Each one states the currency and the base price.
    pub fn find_newest_tariff(&self) -> Option<&NamedTariff> {
        self.definitions.values().next_back().map(Arc::as_ref)
    }

    pub fn find_rate(&self, id: RateId) -> Option<Rate> {
        self.get_definition(id.record)?.find_prices(id.index).map(|(rate, _)| rate)
    }

    /// Lists the records that a price can depend on, in ascending order of number within each kind.
    pub fn list_price_records(&self) -> impl Iterator<Item = RecordNumber> {
        self.list_tariffs().map(|(number, _)| number).chain(self.assignments.keys().copied())
    }

    pub fn list_host_payouts(&self) -> impl Iterator<Item = (RecordNumber, &HostPayouts)> {
        self.host_payouts.iter().map(|(&number, payouts)| (number, &**payouts))
    }
}

/// A charger and those whose site it has taken over, each with the highest number of a record that it passes on.
struct SiteChargers(Vec<(ChargerId, RecordNumber)>);

impl SiteChargers {
    fn is_named(&self, number: RecordNumber, list: &ChargerList) -> bool {
        self.0.iter().any(|&(charger, max_number)| number <= max_number && list.contains(charger))
    }
}

/// The records that concern one charger.
pub struct ChargerTariffs<'a> {
    tariffs: &'a Tariffs,
    site: SiteChargers,
    /// Those that apply to `site`, and those of default tariffs. Newest first.
    assignments: Vec<(RecordNumber, &'a TariffAssignment)>,
}

impl Directory {
    /// A successor log, or a charger that replaces another, inherits the assignments and the host's rate as they were
    /// at its enrolment. A later record for its predecessor may be meant for another host or another kind of station.
    pub fn get_charger_tariffs(&self, charger: ChargerId) -> ChargerTariffs<'_> {
        let chargers = self.list_site_chargers(charger).scan(RecordNumber::MAX, |max_number, charger| {
            let enrollment_number = self.get_enrollment(charger).map_or(*max_number, |record| record.value.number);
            Some((charger, std::mem::replace(max_number, enrollment_number)))
        });
        let (tariffs, site) = (self.get_tariffs(), SiteChargers(chargers.collect()));
        let assignments = tariffs.assignments.iter().rev().map(|(&number, assignment)| (number, &**assignment));
        let assignments =
            assignments.filter(|&(number, it)| it.chargers.as_ref().is_none_or(|list| site.is_named(number, list)));
        ChargerTariffs { tariffs, assignments: assignments.collect(), site }
    }
}

impl<'a> ChargerTariffs<'a> {
    /// Lists the assignments that decide the tariff of `connector` for a party that holds those up to `known_key`:
    /// the charger's own, and then the default one.
    fn list_deciding_assignments(
        &self,
        connector: u16,
        time: i64,
        known_key: SigningKey,
    ) -> impl Iterator<Item = (RecordNumber, &'a TariffAssignment)> {
        [true, false].into_iter().filter_map(move |is_specific| {
            self.assignments.iter().copied().find(|&(number, it)| {
                it.chargers.is_some() == is_specific
                    && [0, connector].contains(&it.connector)
                    && (it.signing_time, number) <= known_key
                    && it.start_time <= time.max(it.signing_time)
            })
        })
    }

    fn find_known_name(&self, connector: u16, time: i64, known_key: SigningKey) -> Option<&'a str> {
        self.list_deciding_assignments(connector, time, known_key).find_map(|(_, it)| it.name.as_deref())
    }

    /// Returns the name in the assignment that stands for `connector`. It ignores the default tariff.
    pub fn find_assigned_name(&self, connector: u16, time: i64) -> Option<&'a str> {
        let (_, assignment) = self.list_deciding_assignments(connector, time, MAX_SIGNING_KEY).next()?;
        assignment.chargers.as_ref().and(assignment.name.as_deref())
    }

    /// Returns the tariff of `connector`. Connector 0 has that of the connectors without an assignment of their own.
    pub fn find_tariff(&self, connector: u16, time: i64) -> Option<(RecordNumber, &'a NamedTariff)> {
        self.tariffs.find_tariff(self.find_known_name(connector, time, MAX_SIGNING_KEY)?)
    }

    /// Returns the rate of a session that starts at `time`, or `None` for the base price.
    pub fn find_rate_id(&self, connector: u16, time: i64) -> Option<RateId> {
        let (record, tariff) = self.find_tariff(connector, time)?;
        Some(RateId { record, index: tariff.find_rate_index(time)? })
    }

    /// Like [`Self::find_rate_id`], and returns the rate itself.
    pub fn find_rate(&self, connector: u16, time: i64) -> Option<Rate> {
        self.tariffs.find_rate(self.find_rate_id(connector, time)?)
    }

    /// Lists 0, and each connector that an assignment has named.
    pub fn list_connectors(&self) -> BTreeSet<u16> {
        self.assignments.iter().map(|(_, assignment)| assignment.connector).chain([0]).collect()
    }

    /// Lists the start times of the assignments that start after `time`.
    pub fn list_change_times(&self, time: i64) -> BTreeSet<i64> {
        let scheduled = self.assignments.iter().filter(|(_, it)| it.start_time > time.max(it.signing_time));
        scheduled.map(|(_, assignment)| assignment.start_time).collect()
    }

    /// Lists the records that decide the price of `connector` at `time`, each with its signing time.
    pub fn list_deciding_records(&self, connector: u16, time: i64) -> Vec<(RecordNumber, i64)> {
        let assignments = self.list_deciding_assignments(connector, time, MAX_SIGNING_KEY);
        let tariff = self.find_tariff(connector, time).map(|(number, tariff)| (number, tariff.signing_time));
        tariff.into_iter().chain(assignments.map(|(number, it)| (number, it.signing_time))).collect()
    }

    /// Returns whether `record` stands for a tariff that `connector` has at `time`, had just before or is to get.
    pub fn is_current_record(&self, record: RecordNumber, connector: u16, time: i64) -> bool {
        let mut times = self.list_change_times(time).into_iter().chain([time, time.saturating_sub(86_400)]);
        times.any(|time| self.find_tariff(connector, time).is_some_and(|(number, _)| number == record))
    }

    /// Lists the host's own rates with their start times, newest record first. `None` ends a rate.
    pub fn list_host_payouts(&self) -> Vec<(i64, Option<u32>)> {
        let find_rate = |(&number, payouts): (&RecordNumber, &Arc<HostPayouts>)| {
            let &(rate, _) = payouts.rates.iter().find(|(_, list)| self.site.is_named(number, list))?;
            Some((payouts.start_time, rate))
        };
        self.tariffs.host_payouts.iter().rev().filter_map(find_rate).collect()
    }

    /// Returns a function from the rate that the log has selected for a payment, and the time of that entry, to the
    /// terms of the sale. An index that its record lacks is the base price.
    pub fn resolve_terms(&self) -> impl Fn(Option<RateId>, i64) -> SaleTerms + use<'a> {
        let (tariffs, host_payouts) = (self.tariffs, self.list_host_payouts());
        move |id, time| {
            let prices = id.and_then(|id| tariffs.get_definition(id.record)?.find_prices(id.index));
            let (rate, tariff_payout_minor_per_kwh) = prices.unzip();
            let host_payout = host_payouts.iter().find(|&&(start_time, _)| start_time <= time);
            let host_payout_minor_per_kwh = host_payout.and_then(|&(_, payout)| payout);
            SaleTerms { rate, tariff_payout_minor_per_kwh, host_payout_minor_per_kwh }
        }
    }

    /// Returns whether an honest charger can have selected `id` for a payment at `time`, if it lacks at most the
    /// records of the last [`MAX_TARIFF_DELAY_S`]. With `is_clock_unset`, it may select the standard price at any time
    /// of day.
    pub fn is_plausible_selection(&self, id: Option<RateId>, time: i64, is_clock_unset: bool) -> bool {
        if id == self.find_rate_id(0, time) {
            return true;
        }
        let due_time = time - MAX_TARIFF_DELAY_S;
        let is_match = |(record, tariff): (RecordNumber, &NamedTariff), time| {
            let is_selected = |index: Option<u32>| id == index.map(|index| RateId { record, index });
            is_selected(tariff.find_rate_index(time)) || is_clock_unset && is_selected(tariff.find_standard_index(time))
        };
        let is_plausible_under = |name: Option<&str>, time| {
            for definition in name.into_iter().flat_map(|name| self.tariffs.list_definitions(name)) {
                if is_match(definition, time) {
                    return true;
                } else if definition.1.signing_time <= due_time {
                    return false;
                }
            }
            id.is_none()
        };
        let due_key = (due_time, RecordNumber::MAX);
        let signing_keys = self.assignments.iter().map(|&(number, it)| (it.signing_time, number).max(due_key));
        let known_keys = BTreeSet::from_iter(signing_keys.chain([due_key]));
        self.list_connectors().into_iter().any(|connector| {
            QUOTE_OFFSETS_S.into_iter().map(|offset_s| time + offset_s).any(|time| {
                let mut names = known_keys.iter().map(|&known| self.find_known_name(connector, time, known));
                names.any(|name| is_plausible_under(name, time))
            })
        })
    }
}
