//! Derives hosts' schedules from the records of release 0.5.0, which name chargers and no host.
//!
//! That release signed the treasurer's decision for all chargers of a host, from its own time on. It signed the same
//! kind of record to move rates along with a charger's sales, which says nothing about any host's rate.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office::{HostEvent, HostEventKind, Office};
use cowbridge_protocol::{ChargerId, Directory, HostPayouts, RecordNumber};

use crate::accounting::host_renames::{HostIdentity, HostRenames};
use crate::accounting::host_schedules::{RateDecisions, find_rate};
use crate::{RateSchedule, Result, SaleTermIndex, Treasury, compute_host_key};

/// A record starts at a whole minute, and the events of one import have consecutive times.
const MAX_START_LAG_S: i64 = 63;

/// A charger, as of some record.
struct Site {
    payee: String,
    /// The time of its last change of hosts.
    change_time: Option<i64>,
    /// The former host of a handover with a reading, and the date of their last sale.
    last_former_sale: Option<(String, i64)>,
    /// A first host is imported without a record, so only a record shows that the charger had a host.
    has_record: bool,
}

struct Converter<'a> {
    treasury: &'a Treasury,
    directory: &'a Directory,
    sites: BTreeMap<ChargerId, Site>,
    decisions: RateDecisions,
}

impl Converter<'_> {
    fn find_former_payee(&self, charger: ChargerId, handover_time: i64) -> Result<Option<String>> {
        let sql = "SELECT original_payee FROM former_hosts WHERE charger = ? AND handover_time = ?";
        self.treasury.find_row(sql, (charger, handover_time))
    }

    fn apply_event(&mut self, charger: ChargerId, event: &HostEvent) -> Result<()> {
        let (mut new_payee, mut last_former_sale) = (None, None);
        match &event.kind {
            HostEventKind::Handover { payee, .. } => new_payee = Some(payee.clone()),
            &HostEventKind::Position { handover_time, first_sequence } => {
                let sql = "SELECT start_time FROM sessions WHERE charger = ? AND sequence < ? ORDER BY sequence DESC";
                let sale_time = self.treasury.find_row(sql, (charger, first_sequence))?;
                last_former_sale = self.find_former_payee(charger, handover_time)?.zip(sale_time);
            }
            HostEventKind::Reassignment { former_payee, payee, .. } => {
                self.apply_reassignment(charger, former_payee, payee, event.time)?
            }
            _ => return Ok(()),
        }
        if let Some(site) = self.sites.get_mut(&charger) {
            site.payee = new_payee.unwrap_or_else(|| site.payee.clone());
            site.last_former_sale = last_former_sale.or(site.last_former_sale.take());
            (site.change_time, site.has_record) = (Some(event.time), true);
        }
        Ok(())
    }

    fn apply_reassignment(&mut self, charger: ChargerId, former_payee: &str, payee: &str, time: i64) -> Result<()> {
        let [former_schedule, schedule] = [former_payee, payee].map(|payee| self.decisions.build_schedule(payee));
        if former_schedule.iter().all(|(_, rate)| rate.is_none()) {
            return Ok(());
        }
        let signed_rate =
            self.directory.get_charger_tariffs(charger).resolve_terms()(None, time).host_payout_minor_per_kwh;
        let has_kept_rate =
            schedule.is_empty() && signed_rate.is_some() && signed_rate == find_rate(&former_schedule, time);
        let identity = HostRenames::new(self.treasury).compare_hosts(former_payee, payee)?;
        if has_kept_rate || identity == HostIdentity::Same {
            self.decisions.rename_host(former_payee, payee);
        } else if identity == HostIdentity::Ambiguous {
            let message = format!(
                "{payee} has taken the earnings of {former_payee}, but not that host's own rate. Import this charger \
                 with is_renamed=yes if only the name was corrected, or else with is_renamed=no"
            );
            self.treasury
                .execute("INSERT OR IGNORE INTO host_rate_doubts VALUES (?, 'name', ?)", (charger, message))?;
        }
        Ok(())
    }

    /// Returns whether a record that gives `site` the `rate` from `start_time` on reaches into an earlier tenure.
    fn is_backdated(&self, site: &Site, start_time: i64, rate: Option<u32>) -> bool {
        site.change_time.is_some_and(|time| start_time < time - MAX_START_LAG_S)
            || site.last_former_sale.as_ref().is_some_and(|(payee, time)| {
                start_time <= *time && rate == find_rate(&self.decisions.build_schedule(payee), start_time)
            })
    }

    fn apply_payouts(&mut self, payouts: &HostPayouts) {
        let mut hosts = BTreeMap::<String, Vec<(&Site, Option<Option<u32>>)>>::new();
        let find_named_rate = |charger| payouts.rates.iter().find(|(_, list)| list.contains(charger)).map(|it| it.0);
        for (&charger, site) in &self.sites {
            hosts.entry(compute_host_key(&site.payee)).or_default().push((site, find_named_rate(charger)));
        }
        let mut rates = Vec::new();
        for (host, sites) in hosts {
            let names_all_sites = sites.iter().all(|(site, rate)| rate.is_some() || !site.has_record);
            let is_decision = |&(site, rate): &(&Site, Option<u32>)| {
                site.change_time.is_none() || names_all_sites && !self.is_backdated(site, payouts.start_time, rate)
            };
            let mut named_sites = sites.iter().filter_map(|&(site, rate)| Some((site, rate?)));
            rates.extend(named_sites.find(is_decision).map(|(_, rate)| (host, rate)));
        }
        rates.into_iter().for_each(|(host, rate)| self.decisions.set_rate(&host, payouts.start_time, rate));
        self.sites.iter_mut().for_each(|(&charger, site)| site.has_record |= find_named_rate(charger).is_some());
    }
}

/// Returns the schedules by [`compute_host_key`].
pub(crate) fn convert_records(treasury: &Treasury, office: &Office) -> Result<BTreeMap<String, RateSchedule>> {
    let directory = office.get_node().get_replica().get_directory();
    let build_site = |payee| Site { payee, change_time: None, last_former_sale: None, has_record: false };
    let sites = SaleTermIndex::new(treasury).list_hosts()?.into_iter().map(|(id, payee)| (id, build_site(payee)));
    let mut converter = Converter { treasury, directory, sites: sites.collect(), decisions: RateDecisions::default() };
    let read_record = |&(number, charger)| (number, (charger, office.read_host_events(number)));
    let host_records = BTreeMap::<RecordNumber, _>::from_iter(office.list_host_records().iter().map(read_record));
    // Undoes the handovers, newest first.
    for (charger, events) in host_records.values().rev() {
        for event in events.iter().rev().filter(|event| matches!(event.kind, HostEventKind::Handover { .. })) {
            if let Some(payee) = converter.find_former_payee(*charger, event.time)? {
                converter.sites.insert(*charger, build_site(payee));
            }
        }
    }
    let payouts = BTreeMap::from_iter(directory.get_tariffs().list_host_payouts());
    for number in BTreeSet::from_iter(host_records.keys().chain(payouts.keys())) {
        match host_records.get(number) {
            Some((charger, events)) => events.iter().try_for_each(|event| converter.apply_event(*charger, event))?,
            None => converter.apply_payouts(payouts[number]),
        }
    }
    Ok(converter.decisions.build_schedules())
}
