//! Derives hosts' schedules from the records of release 0.5.0, which name chargers and no host.
//!
//! That release defined a host's rate as the published rate of the charger that they had held longest. The records are
//! replayed in their order under that definition, so nothing that happened later changes what an earlier one meant.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office::{HostEvent, HostEventKind, Office};
use cowbridge_protocol::{ChargerId, Directory, HostPayouts, RecordNumber};

use crate::accounting::host_schedules::{compute_hostless_key, find_rate, replace_rates};
use crate::{RateSchedule, Result, SaleTermIndex, Treasury, compute_host_key};

struct Site {
    host_key: String,
    /// The start of the tenure. A record from before that time also concerns the former hosts.
    start_time: i64,
    /// The key of the host whose earnings the tenure has taken, and the period of that handover.
    reassignment: Option<(String, u32)>,
}

#[derive(Default)]
struct Host {
    /// In the order of their handovers. A first host is imported without a record, so such a charger is only listed
    /// once it has a record of rates.
    chargers: Vec<ChargerId>,
    schedule: RateSchedule,
    /// The first date after the sales of all ended tenures.
    sales_end_time: i64,
    /// While `chargers` is empty: the period in which the last one was handed over.
    end_period: Option<u32>,
    /// When the host first returned without their rate.
    first_end_time: Option<i64>,
    /// The rates under the former name. They apply until the host's first own rate.
    inherited_schedule: RateSchedule,
}

impl Host {
    fn find_first_rate_time(&self) -> Option<i64> {
        self.schedule.iter().find(|(_, rate)| rate.is_some()).map(|&(start_time, _)| start_time)
    }

    fn build_schedule(&self) -> RateSchedule {
        let mut schedule = self.inherited_schedule.clone();
        if let Some(start_time) = self.find_first_rate_time().into_iter().chain(self.first_end_time).min() {
            replace_rates(&mut schedule, start_time, &self.schedule);
        }
        schedule
    }

    fn end_rates(&mut self, end_time: i64) {
        replace_rates(&mut self.schedule, end_time, &[]);
        self.first_end_time.get_or_insert(end_time);
    }
}

struct Converter<'a> {
    treasury: &'a Treasury,
    directory: &'a Directory,
    /// The record that is being applied.
    number: RecordNumber,
    sites: BTreeMap<ChargerId, Site>,
    hosts: BTreeMap<String, Host>,
}

impl Converter<'_> {
    /// Returns the charger's rates according to the records before `number`, which must follow its enrolment.
    fn build_published_schedule(&self, charger: ChargerId, number: RecordNumber) -> RateSchedule {
        let is_later = |(other, payouts): &(RecordNumber, &HostPayouts)| {
            *other >= number && payouts.rates.iter().any(|(_, chargers)| chargers.contains(charger))
        };
        let later_count = self.directory.get_tariffs().list_host_payouts().filter(is_later).count();
        let (rates, mut schedule) = (self.directory.get_charger_tariffs(charger).list_host_payouts(), Vec::new());
        for &(start_time, rate) in rates.iter().skip(later_count).rev() {
            replace_rates(&mut schedule, start_time, &[(start_time, rate)]);
        }
        schedule
    }

    fn find_final_rate(&self, charger: ChargerId, time: i64) -> Option<u32> {
        find_rate(&self.build_published_schedule(charger, RecordNumber::MAX), time)
    }

    /// Returns whether an earlier record has replaced the charger, or abandoned its log.
    fn is_replaced(&self, charger: ChargerId) -> bool {
        self.directory.list_successors(charger).next().is_some()
            && self.directory.find_succession(charger).is_some_and(|record| record.value.number < self.number)
    }

    fn get_host(&mut self, key: &str) -> &mut Host {
        self.hosts.entry(key.into()).or_default()
    }

    fn list_sites(&self, key: &str) -> impl Iterator<Item = (ChargerId, &Site)> {
        self.sites.iter().filter(move |(_, site)| site.host_key == key).map(|(&charger, site)| (charger, site))
    }

    /// Gives the host the rates of the charger that they have held longest, from `start_time` on.
    fn follow_first_charger(&mut self, key: &str, start_time: i64) {
        if let Some(&charger) = self.get_host(key).chargers.first() {
            let published_schedule = self.build_published_schedule(charger, self.number);
            replace_rates(&mut self.get_host(key).schedule, start_time, &published_schedule);
        }
    }

    fn end_tenure(&mut self, charger: ChargerId, key: &str, handover_time: i64, start_time: i64) -> Result<()> {
        let sql = "SELECT period, (SELECT max(start_time) FROM sessions NOT INDEXED
                                   WHERE charger = ?1 AND sequence < coalesce(end_sequence, held_length))
                   FROM former_hosts WHERE charger = ?1 AND handover_time = ?2";
        let (period, sale_time): (u32, Option<i64>) =
            self.treasury.find_row(sql, (charger, handover_time))?.unwrap_or_default();
        // A replacement has the rates of its predecessor without a record of its own.
        let has_rates = |&other: &ChargerId| {
            self.directory.get_enrollment(other).is_some_and(|record| record.value.number < self.number)
                && !self.build_published_schedule(other, self.number).is_empty()
        };
        let other_charger = self.list_sites(key).map(|(other, _)| other).find(has_rates);
        let host = self.get_host(key);
        let was_first = host.chargers.first() == Some(&charger);
        host.chargers.retain(|&other| other != charger);
        host.sales_end_time = host.sales_end_time.max(handover_time.max(sale_time.unwrap_or(0)) + 1);
        if was_first {
            host.chargers.extend(other_charger.filter(|_| host.chargers.is_empty()));
            host.end_period = host.chargers.is_empty().then_some(period);
            self.follow_first_charger(key, start_time);
        }
        Ok(())
    }

    fn start_tenure(&mut self, charger: ChargerId, key: &str, start_time: i64) {
        let former_rate = self.find_final_rate(charger, start_time - 1);
        let host = self.get_host(key);
        host.chargers.push(charger);
        if host.end_period.take().is_some() {
            // An import that has reverted the handover has published the host's rate for the meantime too.
            let is_reverted = former_rate.is_some() && former_rate == find_rate(&host.schedule, host.sales_end_time);
            host.end_rates(if is_reverted { start_time } else { host.sales_end_time.min(start_time) });
        }
        if host.chargers.len() == 1 {
            self.follow_first_charger(key, start_time);
        }
    }

    fn apply_handover(&mut self, charger: ChargerId, payee: &str, time: i64) -> Result<()> {
        let (roster, key) = (self.directory.get_roster(), compute_host_key(payee));
        let start_time = time.min(roster.start_time + 60 * i64::from(roster.count_minutes(time)));
        let Some(site) = self.sites.get_mut(&charger).filter(|site| site.host_key != key) else { return Ok(()) };
        let former_site = std::mem::replace(site, Site { host_key: key.clone(), start_time, reassignment: None });
        self.end_tenure(charger, &former_site.host_key, time, start_time)?;
        self.start_tenure(charger, &key, start_time);
        Ok(())
    }

    /// A new name gets the former one's rates in two cases: the release has left them published, or the name has taken
    /// all of the former one's chargers in service within a period, for which the release promised that.
    fn apply_reassignment(&mut self, charger: ChargerId, former_payee: &str, time: i64) -> Result<()> {
        let sql = "SELECT period, coalesce((SELECT close_time FROM periods WHERE period = former_hosts.period - 1), 0)
                   FROM former_hosts WHERE charger = ? AND handover_time < ? ORDER BY handover_time DESC";
        let (period, period_start_time): (u32, i64) = self.treasury.find_row(sql, (charger, time))?.unwrap_or_default();
        let former_key = compute_host_key(former_payee);
        let Some(site) = self.sites.get_mut(&charger).filter(|site| site.host_key != former_key) else { return Ok(()) };
        let (key, reassignment) = (site.host_key.clone(), Some((former_key.clone(), period)));
        site.reassignment = reassignment.clone();
        let former_schedule = self.get_host(&former_key).build_schedule();
        let is_taken = |charger: &ChargerId| {
            self.sites.get(charger).is_some_and(|site| site.host_key == key && site.reassignment == reassignment)
        };
        let host = &self.hosts[&key];
        if host.sales_end_time != 0 || !host.chargers.iter().all(is_taken) {
            return Ok(());
        }
        let end_times = former_schedule.iter().map(|&(start_time, _)| start_time - 1).chain([time]);
        let is_kept = end_times.filter(|probe_time| (period_start_time..=time).contains(probe_time)).any(|time| {
            find_rate(&former_schedule, time).is_some_and(|rate| self.find_final_rate(charger, time) == Some(rate))
        });
        let sql = "SELECT charger FROM former_hosts WHERE original_payee = ? AND period = ? AND handover_time < ?";
        let is_complete = self.list_sites(&former_key).all(|(charger, _)| self.is_replaced(charger))
            && self.list_sites(&key).all(|(charger, _)| is_taken(&charger))
            && self.treasury.query_rows(sql, (former_payee, period, time))?.iter().all(is_taken);
        if is_kept || is_complete {
            self.get_host(&key).inherited_schedule = former_schedule;
        }
        Ok(())
    }

    fn apply_event(&mut self, charger: ChargerId, event: &HostEvent) -> Result<()> {
        match &event.kind {
            HostEventKind::Handover { payee, .. } => self.apply_handover(charger, payee, event.time),
            HostEventKind::Reassignment { former_payee, .. } => {
                // The treasurer can still declare this a renaming, which needs the rates.
                self.get_host(&compute_host_key(former_payee)).end_period.iter_mut().for_each(|it| *it = u32::MAX);
                self.apply_reassignment(charger, former_payee, event.time)
            }
            _ => Ok(()),
        }
    }

    fn apply_payouts(&mut self, payouts: &HostPayouts) {
        for (rate, chargers) in &payouts.rates {
            for (&charger, site) in self.sites.iter().filter(|&(&charger, _)| chargers.contains(charger)) {
                let host = self.hosts.entry(site.host_key.clone()).or_default();
                if host.end_period.take().is_some() {
                    host.end_rates(host.sales_end_time);
                }
                if !host.chargers.contains(&charger) {
                    host.chargers.push(charger);
                }
                if host.chargers[0] == charger {
                    replace_rates(&mut host.schedule, payouts.start_time.max(site.start_time), &[(i64::MIN, *rate)]);
                }
            }
        }
    }

    fn build_schedules(mut self) -> Result<BTreeMap<String, RateSchedule>> {
        let open_period: u32 = self.treasury.query_row("SELECT period FROM open_period", [])?;
        // A handover of the open period can still be reverted.
        for host in self.hosts.values_mut().filter(|host| host.end_period.is_some_and(|period| period < open_period)) {
            host.end_rates(host.sales_end_time);
        }
        let hostless_chargers = self.directory.list_chargers().filter(|(charger, _)| !self.sites.contains_key(charger));
        let hostless_schedules = hostless_chargers.map(|(charger, _)| {
            (compute_hostless_key(charger), self.build_published_schedule(charger, RecordNumber::MAX))
        });
        let schedules = self.hosts.iter().map(|(key, host)| (key.clone(), host.build_schedule()));
        Ok(schedules.chain(hostless_schedules).filter(|(_, it)| it.iter().any(|(_, rate)| rate.is_some())).collect())
    }
}

/// Returns the schedules by [`compute_host_key`], or for a charger without a host by [`compute_hostless_key`].
pub(crate) fn convert_records(treasury: &Treasury, office: &Office) -> Result<BTreeMap<String, RateSchedule>> {
    let directory = office.get_node().get_replica().get_directory();
    let mut first_hosts = SaleTermIndex::new(treasury).list_hosts()?;
    let sql = "SELECT charger, original_payee FROM former_hosts WHERE charger = ?1 AND handover_time = ?2";
    let read_record = |&(number, charger)| (number, (charger, office.read_host_events(number)));
    let host_records = BTreeMap::<RecordNumber, _>::from_iter(office.list_host_records().iter().map(read_record));
    // Undoes the handovers, newest first.
    for (charger, events) in host_records.values().rev() {
        for event in events.iter().rev().filter(|event| matches!(event.kind, HostEventKind::Handover { .. })) {
            first_hosts.extend(treasury.find_row::<(ChargerId, String)>(sql, (charger, event.time))?);
        }
    }
    let build_site = |payee: &str| Site { host_key: compute_host_key(payee), start_time: i64::MIN, reassignment: None };
    let sites = first_hosts.iter().map(|(&charger, payee)| (charger, build_site(payee))).collect();
    let mut converter = Converter { treasury, directory, number: RecordNumber::MAX, sites, hosts: BTreeMap::new() };
    let payouts = BTreeMap::from_iter(directory.get_tariffs().list_host_payouts());
    for &number in BTreeSet::from_iter(host_records.keys().chain(payouts.keys())) {
        converter.number = number;
        match host_records.get(&number) {
            Some((charger, events)) => events.iter().try_for_each(|event| converter.apply_event(*charger, event))?,
            None => converter.apply_payouts(payouts[&number]),
        }
    }
    converter.build_schedules()
}
