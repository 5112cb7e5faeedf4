//! Keeps hosts' own rates in step with the hosts, because the records of the rates name chargers and no host.
//!
//! Wherever an import gives a span of a charger's time to another host, that span gets the host's rate. It can be in
//! the past, after `takes_earnings` or `first_entry`, but it never includes a sale of a closed period.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::bail;
use cowbridge_office::{TariffDrafts, draft_host_payouts};
use cowbridge_protocol::{ChargerId, PublicRecord};
use cowbridge_treasury::HostTimelines;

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

/// The hosts of all chargers that have one, before an import.
pub(crate) struct HostSnapshot {
    /// Empty in a cooperative without hosts' rates.
    timelines: BTreeMap<ChargerId, Timeline>,
}

impl HostSnapshot {
    pub fn load(context: &Context) -> anyhow::Result<Self> {
        let tariffs = TariffDrafts::new(&context.books.office).get_directory().get_tariffs();
        if tariffs.list_host_payouts().next().is_none() {
            return Ok(Self { timelines: BTreeMap::new() });
        }
        let convert_tenure = |(start_time, payee): (i64, String)| {
            (round_to_entry_time(context, start_time.clamp(0, context.time)), compute_match_key(&payee))
        };
        let timelines = HostTimelines::new(&context.books.treasury).list_timelines()?.into_iter();
        let timelines = timelines.map(|(id, hosts)| (id, hosts.into_iter().map(convert_tenure).collect()));
        Ok(Self { timelines: timelines.collect() })
    }

    /// Returns for each host the charger that they have had longest, and since when.
    fn list_reference_chargers(&self) -> HashMap<&str, (i64, ChargerId)> {
        let mut references = HashMap::new();
        for (&charger, (start_time, host)) in self.timelines.iter().filter_map(|(id, hosts)| Some((id, hosts.last()?)))
        {
            let tenure = (*start_time, charger);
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
        let (directory, current) = (TariffDrafts::new(&context.books.office).get_directory(), Self::load(context)?);
        let (references, present_time) = (self.list_reference_chargers(), round_to_entry_time(context, context.time));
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
                // A restored office may learn of a host after the rate that it has signed for them.
                let is_renamed = former_host.is_none_or(|host| is_reassigned && !active_hosts.contains(host));
                (former_host == Some(host))
                    .then_some((charger, time))
                    .or(reference.filter(|&(id, _)| id != charger))
                    .or(end_time.map(|end_time| (charger, end_time - 1)))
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
        let records = draft_host_payouts(changes);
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
}
