//! Keeps hosts' own rates in step with the hosts, because the records of the rates name chargers and no host.
//!
//! Wherever an import gives a span of a charger's time to another host, that span gets the host's rate. It can be in
//! the past, after `takes_earnings` or `first_entry`, but it never includes a sale of a closed period. The span
//! of a `first_entry` grows as the sales around it are booked, so [`follow_readings`] repeats the comparison.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::bail;
use cowbridge_office::{TariffDrafts, TariffSigner, draft_host_payouts};
use cowbridge_protocol::{ChargerId, PublicRecord};
use cowbridge_treasury::{HostTimelines, SaleTermIndex};

use crate::Context;
use crate::host_rates::{compute_match_key, round_to_entry_time};
use crate::margins::{Loss, PriceList};

/// A charger's hosts, oldest first, each with their start time and their [`compute_match_key`].
type Timeline = Vec<(i64, String)>;

fn find_host(timeline: &Timeline, time: i64) -> Option<&str> {
    timeline.iter().rfind(|&&(start_time, _)| start_time <= time).map(|(_, host)| host.as_str())
}

/// Returns the end of the last tenure of `host` that has started by `time`, unless that is the current one.
fn find_tenure_end(timeline: &Timeline, host: &str, time: i64) -> Option<i64> {
    let index = timeline.iter().rposition(|(start_time, other)| *start_time <= time && other == host)?;
    timeline.get(index + 1).map(|&(end_time, _)| end_time)
}

/// Signs `records` of hosts' rates unless this is a dry run, and applies them to the open period.
pub(crate) fn apply_rate_changes(context: &mut Context, records: Vec<PublicRecord>) -> anyhow::Result<()> {
    let (books, time) = (&mut *context.books, context.time);
    if context.is_dry_run {
        let directory = TariffDrafts::new(&books.office).preview_records(&records);
        return Ok(SaleTermIndex::new(&books.treasury).apply_host_payouts(&directory, time)?);
    }
    TariffSigner::new(&mut books.office).sign_records(records, time)?;
    let directory = TariffDrafts::new(&books.office).get_directory();
    Ok(SaleTermIndex::new(&books.treasury).apply_host_payouts(directory, time)?)
}

/// Gives the booked sales that a `first_entry` moves the rate of their host. It does nothing during a hold.
pub(crate) fn follow_readings(context: &mut Context) -> anyhow::Result<()> {
    if !HostTimelines::new(&context.books.treasury).has_readings()? || context.books.require_all_records().is_err() {
        return Ok(());
    }
    let (records, _) = HostSnapshot::load_timelines(context, false)?.compare_with_books(context, &BTreeSet::new())?;
    if records.is_empty() { Ok(()) } else { apply_rate_changes(context, records) }
}

/// Each charger that gets the rate of another host, with the charger whose rate that is.
type ComparedChargers = Vec<(ChargerId, ChargerId)>;

/// The hosts of all chargers that have one, before an import or without the readings.
pub(crate) struct HostSnapshot {
    /// Empty in a cooperative without hosts' rates.
    timelines: BTreeMap<ChargerId, Timeline>,
    uses_readings: bool,
}

impl HostSnapshot {
    pub fn load(context: &Context) -> anyhow::Result<Self> {
        Self::load_timelines(context, true)
    }

    fn load_timelines(context: &Context, uses_readings: bool) -> anyhow::Result<Self> {
        let tariffs = TariffDrafts::new(&context.books.office).get_directory().get_tariffs();
        if tariffs.list_host_payouts().next().is_none() {
            return Ok(Self { timelines: BTreeMap::new(), uses_readings });
        }
        let convert_tenure = |(start_time, payee): (i64, String)| {
            (round_to_entry_time(context, start_time.clamp(0, context.time)), compute_match_key(&payee))
        };
        let timelines = HostTimelines::new(&context.books.treasury).list_timelines(uses_readings)?.into_iter();
        let timelines = timelines.map(|(id, hosts)| (id, hosts.into_iter().map(convert_tenure).collect()));
        Ok(Self { timelines: timelines.collect(), uses_readings })
    }

    /// Returns for each host the charger that they have had longest, and since when it is theirs in `current` too.
    fn list_reference_chargers(&self, current: &Self) -> HashMap<&str, (i64, ChargerId)> {
        let mut references = HashMap::new();
        for (&charger, (start_time, host)) in self.timelines.iter().filter_map(|(id, hosts)| Some((id, hosts.last()?)))
        {
            let current_tenure = current.timelines.get(&charger).and_then(|hosts| hosts.last());
            let current_start_time = current_tenure.filter(|(_, other)| other == host).map_or(0, |&(time, _)| time);
            let tenure = (current_start_time.max(*start_time), charger);
            references.entry(host.as_str()).and_modify(|longest| *longest = tenure.min(*longest)).or_insert(tenure);
        }
        references
    }

    /// Returns the records that follow the changes of hosts since this snapshot. It fails if a host's rate would cause a
    /// greater loss at their new charger than at their others.
    ///
    /// A host is only renamed, and keeps their rates, if a new payee takes the earnings of `reassigned_chargers` and no
    /// charger in service is left under the former name.
    pub fn draft_rate_changes(
        &self,
        context: &Context,
        reassigned_chargers: &BTreeSet<ChargerId>,
    ) -> anyhow::Result<Vec<PublicRecord>> {
        let (records, compared_chargers) = self.compare_with_books(context, reassigned_chargers)?;
        let [prices, changed_prices] = [PriceList::load(context, &[])?, PriceList::load(context, &records)?];
        if let Some(Loss { charger_name, payout, price }) =
            prices.find_new_loss(context, &changed_prices, compared_chargers)?
        {
            bail!(
                "at {charger_name}, the new host's own rate is {payout} for a kWh that costs {price}; change the tariff \
                 or the rate first. If the loss is intended, set the rate again after the import, with --allow-loss"
            );
        }
        Ok(records)
    }

    fn compare_with_books(
        &self,
        context: &Context,
        reassigned_chargers: &BTreeSet<ChargerId>,
    ) -> anyhow::Result<(Vec<PublicRecord>, ComparedChargers)> {
        let (directory, current) = (TariffDrafts::new(&context.books.office).get_directory(), Self::load(context)?);
        let (references, present_time) =
            (self.list_reference_chargers(&current), round_to_entry_time(context, context.time));
        let active_timelines = current.timelines.iter().filter(|&(&charger, _)| !directory.is_retired(charger));
        let active_hosts = HashSet::<_>::from_iter(active_timelines.filter_map(|(_, it)| find_host(it, i64::MAX)));
        let rate_times = BTreeSet::from_iter(directory.get_tariffs().list_host_payouts().map(|(_, it)| it.start_time));
        let (mut resolvers, no_hosts) = (HashMap::new(), Timeline::new());
        let mut find_rate = |charger, time| {
            let resolve_terms =
                resolvers.entry(charger).or_insert_with(|| directory.get_charger_tariffs(charger).resolve_terms());
            resolve_terms(None, time).host_payout_minor_per_kwh
        };
        let (mut changes, mut compared_chargers) = (Vec::new(), Vec::new());
        for (&charger, hosts) in current.timelines.iter().filter(|&(id, hosts)| self.timelines.get(id) != Some(hosts)) {
            let (former_hosts, is_reassigned) =
                (self.timelines.get(&charger).unwrap_or(&no_hosts), reassigned_chargers.contains(&charger));
            // Returns the charger and the time whose rate applies at `time`.
            let find_source = |time| {
                let (former_host, host) = (find_host(former_hosts, time), find_host(hosts, time)?);
                let reference = references.get(host).map(|&(start_time, id)| (id, time.max(start_time)));
                let end_time =
                    find_tenure_end(former_hosts, host, time).filter(|_| is_reassigned || time < present_time);
                // The rate at that end is another host's if a reading has moved the host's whole tenure beyond it.
                let find_former_source = |end_time| match find_host(hosts, end_time - 1) {
                    Some(other) if other != host && !self.uses_readings => (charger, time),
                    _ => (charger, end_time - 1),
                };
                // A restored office may learn of a host after the rate that it has signed for them.
                let is_renamed = former_host.is_none_or(|host| is_reassigned && !active_hosts.contains(host));
                (former_host == Some(host))
                    .then_some((charger, time))
                    .or(reference.filter(|&(id, source_time)| id != charger && source_time == time))
                    .or(end_time.map(find_former_source))
                    .or(reference.filter(|&(id, _)| id != charger))
                    .or(is_renamed.then_some((charger, time)))
                    .or(reference)
            };
            let first_time = match former_hosts.is_empty() {
                true => present_time,
                false => HostTimelines::new(&context.books.treasury).find_open_start_time(charger)?.min(present_time),
            };
            let times = former_hosts.iter().chain(hosts).map(|&(start_time, _)| start_time).chain([present_time]);
            let times = BTreeSet::from_iter(times.chain(rate_times.iter().copied()).map(|time| time.max(first_time)));
            let rates = times.into_iter().map(|time| {
                let rate = find_source(time).and_then(|(source, time)| find_rate(source, time));
                (time, rate, rate == find_rate(charger, time))
            });
            // A record replaces all rates from its start on.
            let mut rates = Vec::from_iter(rates.skip_while(|&(_, _, is_unchanged)| is_unchanged));
            rates.dedup_by_key(|&mut (_, rate, _)| rate);
            let reference = find_source(present_time).filter(|&(id, _)| id != charger && !rates.is_empty());
            compared_chargers.extend(reference.map(|(reference, _)| (charger, reference)));
            changes.extend(rates.into_iter().map(|(start_time, rate, _)| (start_time, rate, charger)));
        }
        Ok((draft_host_payouts(changes), compared_chargers))
    }
}
