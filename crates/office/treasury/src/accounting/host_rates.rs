//! Gives each sale the rate of its host. The log and the sequence number select the host, and the date selects only
//! within that host's schedule.
//!
//! The schedules follow from events that the office signs, so a restore gets them back. The public records, which name
//! chargers and dates, only publish each charger's present and scheduled rates for the audits.

use std::collections::{BTreeMap, HashMap};

use cowbridge_office::{HostEvent, HostEventKind, Office};
use cowbridge_protocol::{ChargerId, SaleTerms};

use crate::accounting::host_renames::HostRenames;
use crate::accounting::host_schedules::{RateDecisions, compute_hostless_key, find_rate};
use crate::accounting::hosts::Hosts;
use crate::accounting::legacy_host_rates::convert_records;
use crate::accounting::sales::Session;
use crate::{DisputedSales, Payouts, RateSchedule, Result, SaleTermIndex, Tenures, Treasury, compute_host_key};

/// Returns the events that give each host of `schedules` exactly that schedule. They are in the order of their start
/// times, so that the newest rate applies if a renaming merges two schedules.
fn list_rate_events(schedules: BTreeMap<String, RateSchedule>) -> Vec<HostEventKind> {
    let mut rates = Vec::from_iter(schedules.into_iter().flat_map(|(payee, schedule)| {
        let rates = [(0, None)].into_iter().chain(schedule.into_iter().skip_while(|(_, rate)| rate.is_none()));
        rates.map(move |(start_time, rate)| (start_time, rate, payee.clone()))
    }));
    rates.sort();
    rates.into_iter().map(|(start_time, rate, payee)| HostEventKind::Rate { payee, start_time, rate }).collect()
}

/// Reads each host's schedule once.
pub(crate) struct RateCache<'a> {
    rates: HostRates<'a>,
    schedules: HashMap<String, RateSchedule>,
}

impl<'a> RateCache<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { rates: HostRates::new(treasury), schedules: HashMap::new() }
    }

    pub fn find_rate(&mut self, payee: &str, time: i64) -> Result<Option<u32>> {
        if !self.schedules.contains_key(payee) {
            self.schedules.insert(payee.into(), self.rates.load_schedule(payee)?);
        }
        Ok(find_rate(&self.schedules[payee], time))
    }
}

#[derive(Clone, Copy)]
pub struct HostRates<'a> {
    treasury: &'a Treasury,
}

impl<'a> HostRates<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(crate) fn has_rates(self) -> Result<bool> {
        self.treasury.query_row("SELECT EXISTS (SELECT 1 FROM host_rates)", [])
    }

    pub fn load_schedule(self, payee: &str) -> Result<RateSchedule> {
        let sql = "SELECT start_time, payout_minor_per_kwh FROM host_rates WHERE host_key = ? ORDER BY start_time";
        self.treasury.query_rows(sql, [compute_host_key(payee)])
    }

    /// Returns whether `payee` has an own rate at any time.
    pub(crate) fn has_own_rate(self, payee: &str) -> Result<bool> {
        Ok(self.load_schedule(payee)?.iter().any(|(_, rate)| rate.is_some()))
    }

    /// Call it when `payee` becomes the first host of `charger`. A restored office can learn of a host after the rate that
    /// release 0.5.0 has signed for them, and that release kept it unless the host had another charger.
    pub(crate) fn adopt_hostless_rates(self, charger: ChargerId, payee: &str, time: i64) -> Result<()> {
        let former_payee = compute_hostless_key(charger);
        let sql = "SELECT EXISTS (SELECT 1 FROM chargers JOIN sites USING (name) WHERE payee = ? AND charger != ?)";
        if !self.has_own_rate(&former_payee)? || self.treasury.query_row(sql, (payee, charger))? {
            return Ok(());
        }
        self.append_event(HostEventKind::Rename { former_payee, payee: payee.into(), is_reverted: false }, time)
    }

    fn load_schedules(self) -> Result<BTreeMap<String, RateSchedule>> {
        let mut schedules = BTreeMap::<String, RateSchedule>::new();
        for (key, start_time, rate) in self.treasury.query_rows("SELECT * FROM host_rates ORDER BY 1, 2", [])? {
            schedules.entry(key).or_default().push((start_time, rate));
        }
        Ok(schedules)
    }

    /// Returns the host's rate at `time`, with that time, and its scheduled changes.
    pub fn list_current_rates(self, payee: &str, time: i64) -> Result<RateSchedule> {
        let schedule = self.load_schedule(payee)?;
        let changes = schedule.iter().copied().filter(|&(start_time, _)| start_time > time);
        let mut rates = Vec::from_iter([(time, find_rate(&schedule, time))].into_iter().chain(changes));
        rates.dedup_by_key(|&mut (_, rate)| rate);
        Ok(rates)
    }

    /// `event` is a rate or a renaming. [`Self::update_rates`] applies it.
    pub(crate) fn insert_event(self, event: &HostEvent, needs_signature: bool) -> Result<()> {
        let row = (event.time, serde_json::to_string(&event.kind)?, needs_signature);
        let is_new = self.treasury.execute("INSERT OR IGNORE INTO host_rate_events VALUES (?, ?, ?, 0)", row)? > 0;
        if is_new { HostRenames::new(self.treasury).apply_new_event(&event.kind) } else { Ok(()) }
    }

    /// Stores an event that follows all others. The office must sign [`Self::take_unsigned_events`].
    pub fn append_event(self, kind: HostEventKind, time: i64) -> Result<()> {
        let sql = "SELECT max(?, coalesce(max(time) + 1, 0)) FROM host_rate_events";
        self.insert_event(&HostEvent { time: self.treasury.query_row(sql, [time])?, kind }, true)
    }

    fn list_events(self, condition: &str) -> Result<Vec<HostEvent>> {
        let sql = format!("SELECT time, kind FROM host_rate_events WHERE {condition} ORDER BY time, kind");
        let rows: Vec<(i64, String)> = self.treasury.query_rows(&sql, [])?;
        rows.into_iter().map(|(time, kind)| Ok(HostEvent { time, kind: serde_json::from_str(&kind)? })).collect()
    }

    pub fn take_unsigned_events(self) -> Result<Vec<HostEvent>> {
        let events = self.list_events("needs_signature")?;
        self.treasury.execute("UPDATE host_rate_events SET needs_signature = 0 WHERE needs_signature", [])?;
        Ok(events)
    }

    fn has_signed_rates(self) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM host_rate_events WHERE time >= 0 AND kind -> '$.Rate' NOT NULL)";
        self.treasury.query_row(sql, [])
    }

    /// Repeats the rates that are derived from the records of release 0.5.0 as events, unless that has been done. No
    /// later public record is then read as a decision, so call it before signing one, and never during a hold.
    pub fn adopt_legacy_rates(self, time: i64) -> Result<()> {
        if self.has_signed_rates()? {
            return Ok(());
        }
        list_rate_events(self.load_schedules()?).into_iter().try_for_each(|kind| self.append_event(kind, time))
    }

    fn read_public_records(self, office: &Office) -> Result<()> {
        let tariffs = office.get_node().get_replica().get_directory().get_tariffs();
        let known_count: usize = self.treasury.query_row("SELECT count(*) FROM host_payout_records", [])?;
        if known_count == tariffs.list_host_payouts().count() {
            return Ok(());
        }
        self.treasury.execute_batch("DELETE FROM host_payout_records; UPDATE rated_hosts SET is_published = 0")?;
        for (record, _) in tariffs.list_host_payouts() {
            self.treasury.execute("INSERT INTO host_payout_records VALUES (?)", [record])?;
        }
        if !self.has_signed_rates()? {
            self.treasury.execute("DELETE FROM host_rate_events WHERE time < 0", [])?;
            for (time, kind) in (i64::MIN..).zip(list_rate_events(convert_records(self.treasury, office)?)) {
                self.insert_event(&HostEvent { time, kind }, false)?;
            }
        }
        Ok(())
    }

    /// Rebuilds `host_rates` after new events. Returns the hosts whose schedules have changed, each with the time of the
    /// first difference.
    fn apply_events(self) -> Result<HashMap<String, i64>> {
        if self.treasury.execute("UPDATE host_rate_events SET is_applied = 1 WHERE NOT is_applied", [])? == 0 {
            return Ok(HashMap::new());
        }
        let mut decisions = RateDecisions::default();
        for event in self.list_events("1")? {
            match event.kind {
                HostEventKind::Rate { payee, start_time, rate } => decisions.set_rate(&payee, start_time, rate),
                HostEventKind::Rename { former_payee, payee, is_reverted: false } => {
                    decisions.rename_host(&former_payee, &payee)
                }
                HostEventKind::Rename { former_payee, payee, is_reverted: true } => {
                    decisions.revert_rename(&former_payee, &payee)
                }
                _ => {}
            }
        }
        let (all_schedules, mut change_times) = ([self.load_schedules()?, decisions.build_schedules()], HashMap::new());
        for key in std::collections::BTreeSet::from_iter(all_schedules.iter().flat_map(BTreeMap::keys)) {
            let [old, new] = all_schedules.each_ref().map(|it| it.get(key).map_or(&[][..], Vec::as_slice));
            let changed_rates = old.iter().chain(new).filter(|rate| old.contains(rate) != new.contains(rate));
            let Some(&(change_time, _)) = changed_rates.min() else { continue };
            change_times.insert(key.clone(), change_time);
            self.treasury.execute("DELETE FROM host_rates WHERE host_key = ?", [key])?;
            for &(start_time, rate) in new {
                self.treasury.execute("INSERT INTO host_rates VALUES (?, ?, ?)", (key, start_time, rate))?;
            }
        }
        Ok(change_times)
    }

    /// Applies all changes of rates and hosts to the open period. Call it after [`Tenures::apply_records`].
    pub fn update_rates(self, office: &Office, time: i64) -> Result<()> {
        self.read_public_records(office)?;
        let change_times = self.apply_events()?;
        if self.has_rates()? {
            self.rate_changed_chargers(&change_times, time)?;
        }
        DisputedSales::new(self.treasury).book_differences(time)
    }

    /// `change_times` come from [`Self::apply_events`].
    fn rate_changed_chargers(self, change_times: &HashMap<String, i64>, time: i64) -> Result<()> {
        let sql = "SELECT charger, 0 FROM chargers JOIN sites USING (name) LEFT JOIN rated_hosts USING (charger)
                   WHERE sites.payee IS NOT rated_hosts.payee";
        let mut start_times = BTreeMap::<ChargerId, i64>::from_iter(self.treasury.query_rows(sql, [])?);
        if !change_times.is_empty() {
            let sql = "SELECT charger, payee FROM chargers JOIN sites USING (name) WHERE payee NOT NULL
                       UNION SELECT charger, payee FROM former_hosts
                       UNION SELECT charger, replaced.payee FROM replaced_payees AS replaced
                             JOIN former_hosts ON former_hosts.rowid = former_host";
            for (charger, payee) in self.treasury.query_rows::<(ChargerId, String)>(sql, [])? {
                if let Some(&time) = change_times.get(&compute_host_key(&payee)) {
                    start_times.entry(charger).and_modify(|other| *other = time.min(*other)).or_insert(time);
                }
            }
        }
        for (&charger, &start_time) in &start_times {
            let sql = "REPLACE INTO rated_hosts SELECT charger, payee, 0 FROM chargers JOIN sites USING (name)
                       WHERE charger = ? AND payee NOT NULL";
            self.treasury.execute(sql, [charger])?;
            DisputedSales::new(self.treasury).mark_changed_sales(charger, 0)?;
            if self.rate_open_sales(charger, start_time)? {
                Hosts::new(self.treasury).reattribute_sales(charger)?;
            }
        }
        if start_times.is_empty() { Ok(()) } else { Payouts::new(self.treasury).accrue_payouts(time) }
    }

    /// Returns each charger whose public records may differ from its host's rates, with that host. The caller must
    /// publish those.
    pub fn take_unpublished_hosts(self) -> Result<Vec<(ChargerId, String)>> {
        let sql = "UPDATE rated_hosts SET is_published = 1 WHERE NOT is_published";
        let hosts = self.treasury.query_rows("SELECT charger, payee FROM rated_hosts WHERE NOT is_published", [])?;
        self.treasury.execute(sql, []).map(|_| hosts)
    }

    /// Returns the rate of each session's host. `sessions` are those of one charger, and none is in a closed period. The
    /// list is empty if the charger has no host, and its sales then keep the published rate.
    pub(crate) fn list_sale_rates(self, sessions: &[Session]) -> Result<Vec<Option<u32>>> {
        let Some(&Session { charger, .. }) = sessions.first() else { return Ok(Vec::new()) };
        let sql = "SELECT payee FROM chargers JOIN sites USING (name) WHERE charger = ? AND payee NOT NULL";
        let Some(host) = self.treasury.find_row::<String>(sql, [charger])? else { return Ok(Vec::new()) };
        let (tenures, mut cache) = (Tenures::new(self.treasury).list_tenures(charger)?, RateCache::new(self.treasury));
        let find_sale_rate = |session: &Session| {
            let former_payee = Hosts::new(self.treasury).find_payee(&tenures, session, false)?;
            cache.find_rate(former_payee.as_ref().unwrap_or(&host), session.start_time)
        };
        sessions.iter().map(find_sale_rate).collect()
    }

    /// Stores the rates of `sessions`, which belong to one charger. Returns those that have changed, with their former
    /// terms.
    fn store_sale_rates(self, sessions: &[Session]) -> Result<Vec<(Session, SaleTerms)>> {
        let (index, mut changes) = (SaleTermIndex::new(self.treasury), Vec::new());
        for (session, host_payout_minor_per_kwh) in sessions.iter().zip(self.list_sale_rates(sessions)?) {
            let old_terms = index.load_terms(session)?;
            if old_terms.host_payout_minor_per_kwh != host_payout_minor_per_kwh {
                let terms = SaleTerms { host_payout_minor_per_kwh, ..old_terms };
                index.replace_terms(session.charger, session.sequence, &terms)?;
                changes.push((*session, old_terms));
            }
        }
        Ok(changes)
    }

    /// `sessions` are sorted by charger, and are not booked yet.
    pub(crate) fn rate_new_sales(self, sessions: &[Session]) -> Result<()> {
        if sessions.is_empty() || !self.has_rates()? {
            return Ok(());
        }
        let mut logs = sessions.chunk_by(|left, right| left.charger == right.charger);
        logs.try_for_each(|sessions| self.store_sale_rates(sessions).map(drop))
    }

    /// Returns the open period's sessions at `charger` that are dated from `start_time` on.
    pub(crate) fn list_open_sales(self, charger: ChargerId, start_time: i64) -> Result<Vec<Session>> {
        // Only late sales are booked out of the order of their log.
        let sql = "SELECT * FROM sessions NOT INDEXED WHERE charger = ?1 AND period IN open_period AND start_time >= ?2
                   AND sequence > iif(EXISTS (SELECT 1 FROM late_sales WHERE charger = ?1), -1, coalesce((
                       SELECT sequence FROM sessions NOT INDEXED WHERE charger = ?1 AND period NOT IN open_period
                       ORDER BY sequence DESC LIMIT 1), -1))";
        self.treasury.query_rows(sql, (charger, start_time))
    }

    /// Gives [`Self::list_open_sales`] the rates of their hosts. Returns whether any has changed.
    pub(crate) fn rate_open_sales(self, charger: ChargerId, start_time: i64) -> Result<bool> {
        if !self.has_rates()? {
            return Ok(false);
        }
        let changes = self.store_sale_rates(&self.list_open_sales(charger, start_time)?)?;
        SaleTermIndex::new(self.treasury).book_changed_terms(&changes).map(|()| !changes.is_empty())
    }
}
