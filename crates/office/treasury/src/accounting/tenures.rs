//! Which host has which entries of a charger's log. Imports and the records that return after a restore both add events,
//! and the tenures do not depend on the order in which those arrive.

use std::collections::{BTreeMap, HashSet};

use cowbridge_office::{AccountReader, ClosedEarnings, HostEvent, HostEventKind, Office};
use cowbridge_protocol::{ChargerId, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::accounting::hosts::Hosts;
use crate::accounting::sales::Session;
use crate::{DisputedSales, Result, Treasury};

/// A session's start time is rounded down to this.
const START_TIME_RESOLUTION_S: i64 = 60;
/// A charger whose sessions are final at the office within this time has a direct connection to it.
const MAX_DIRECT_LATENCY_S: i64 = 600;

const TENURES_SQL: &str = "SELECT former_hosts.rowid AS id, former_hosts.* FROM former_hosts";

/// How the end of a tenure is found.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// It was read at the charger.
    Reading,
    /// It is the first sale that is dated after the handover.
    Estimate,
    /// Like `Estimate`, but the charger's clock may be wrong, or the import may repeat a lost change of release 0.4.0.
    /// The period cannot be closed without a reading.
    Doubt,
    /// Each sale goes by its own date. Only tenures from before schema version 5 have this basis.
    Dates,
}

/// A tenure that has ended: a row of `former_hosts`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Tenure {
    pub(crate) id: i64,
    /// The period in which the handover was booked.
    pub(crate) period: u32,
    pub(crate) charger: ChargerId,
    pub payee: String,
    pub(crate) original_payee: String,
    pub(crate) handover_time: i64,
    pub end_time: i64,
    /// How many entries of the log the office held at `end_time`.
    pub held_length: u32,
    /// The first entry after the tenure, once that is known.
    pub end_sequence: Option<u32>,
    pub basis: Basis,
}

impl Tenure {
    /// Returns whether the sale belongs to this tenure or an earlier one.
    pub(crate) fn ends_after(&self, sequence: u32, start_time: i64) -> bool {
        match self.end_sequence {
            Some(end_sequence) => sequence < end_sequence,
            None => sequence < self.held_length || start_time <= self.end_time,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Tenures<'a> {
    treasury: &'a Treasury,
}

impl<'a> Tenures<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Oldest first.
    pub(crate) fn list_tenures(self, charger: ChargerId) -> Result<Vec<Tenure>> {
        self.treasury.query_rows(&format!("{TENURES_SQL} WHERE charger = ? ORDER BY handover_time, rowid"), [charger])
    }

    /// By charger, and then oldest first.
    pub(crate) fn list_all_tenures(self) -> Result<Vec<Tenure>> {
        self.treasury.query_rows(&format!("{TENURES_SQL} ORDER BY charger, handover_time, rowid"), [])
    }

    /// Returns the charger's name and the former payee of each handover that needs a reading.
    pub fn list_doubtful_handovers(self) -> Result<Vec<(String, String)>> {
        let sql = "SELECT name, payee FROM former_hosts JOIN chargers USING (charger) WHERE basis = 'doubt'
                   ORDER BY name, handover_time";
        self.treasury.query_rows(sql, [])
    }

    fn list_events(self, charger: ChargerId) -> Result<Vec<HostEvent>> {
        let sql = "SELECT time, kind FROM host_events WHERE charger = ? ORDER BY time, kind";
        let rows: Vec<(i64, String)> = self.treasury.query_rows(sql, [charger])?;
        rows.into_iter().map(|(time, kind)| Ok(HostEvent { time, kind: serde_json::from_str(&kind)? })).collect()
    }

    pub(crate) fn find_closed_earnings(self, charger: ChargerId) -> Result<ClosedEarnings> {
        self.treasury.query_row(
            "SELECT coalesce((SELECT sequence + 1 FROM sessions NOT INDEXED WHERE charger = ?1 AND period NOT IN open_period
                              ORDER BY sequence DESC LIMIT 1), 0) AS end_sequence,
                    coalesce((SELECT max(time) FROM host_events WHERE charger = ?1 AND kind ->> '$.PayoutCorrection.reference' IN (
                                  SELECT reference FROM payout_corrections WHERE period NOT IN open_period)), 0) AS correction_time",
            [charger],
        )
    }

    /// Returns the payee of the entry `sequence` of `tenure`.
    pub(crate) fn get_sale_payee(self, tenure: &Tenure, sequence: u32) -> Result<String> {
        let sql = "SELECT payee FROM replaced_payees WHERE former_host = ? AND end_sequence > ? ORDER BY time";
        Ok(self.treasury.find_row(sql, (tenure.id, sequence))?.unwrap_or_else(|| tenure.payee.clone()))
    }

    /// Applies an event that follows all others of `charger`, and returns it for the office to sign.
    pub(crate) fn append_event(self, charger: ChargerId, kind: HostEventKind, time: i64) -> Result<HostEvent> {
        let sql = "SELECT max(?, coalesce(max(time) + 1, 0)) FROM host_events WHERE charger = ?";
        let event = HostEvent { time: self.treasury.query_row(sql, (time, charger))?, kind };
        self.insert_event(charger, &event, time)?;
        // A handover or a correction at the end changes no booked earnings.
        if matches!(event.kind, HostEventKind::Position { .. } | HostEventKind::Reassignment { .. }) {
            self.replay_events(charger)?;
        }
        Ok(event)
    }

    /// Ties the stored payout correction `reference` to the host at the time of its first entry, which a restore may
    /// have lost. Returns the event to sign if this is the first entry.
    pub fn date_correction(self, charger: ChargerId, reference: &str, time: i64) -> Result<Option<HostEvent>> {
        let kind = HostEventKind::PayoutCorrection { reference: cowbridge_office::normalize_identifier(reference) };
        let events = self.list_events(charger)?;
        if events.iter().any(|event| event.kind == kind) {
            return self.attribute_corrections(charger, &events).map(|()| None);
        }
        self.append_event(charger, kind, time).map(Some)
    }

    /// Applies the events of the records that this database has not read. Call it once the chargers are stored.
    pub fn apply_records(self, office: &Office) -> Result<()> {
        let applied: HashSet<RecordNumber> =
            self.treasury.query_rows("SELECT record FROM host_records", [])?.into_iter().collect();
        let mut changed_chargers = HashSet::new();
        for &(number, charger) in office.list_host_records().iter().filter(|(number, _)| !applied.contains(number)) {
            // The charger's enrolment may return later than this record.
            let sql = "INSERT INTO host_records SELECT ? FROM chargers WHERE charger = ?";
            if self.treasury.execute(sql, (number, charger))? == 0 {
                continue;
            }
            let events = office.read_host_events(number);
            if events.is_empty() {
                let sql = "INSERT OR IGNORE INTO legacy_host_changes VALUES (?, ?, 1)";
                self.treasury
                    .execute(sql, (charger, AccountReader::new(office).find_signing_time(number).unwrap_or(0)))?;
            }
            for event in events {
                if self.insert_event(charger, &event, event.time)? {
                    changed_chargers.insert(charger);
                    changed_chargers.extend(self.pass_host_to_successor_logs(office, charger, number)?);
                }
            }
        }
        changed_chargers.into_iter().try_for_each(|charger| self.replay_events(charger))
    }

    /// A successor log starts with the host of `log`, which a lost `record` from before the abandonment has just changed.
    /// Returns the successor whose first tenure has changed, if one has any.
    fn pass_host_to_successor_logs(
        self,
        office: &Office,
        log: ChargerId,
        record: RecordNumber,
    ) -> Result<Option<ChargerId>> {
        let directory = office.get_node().get_replica().get_directory();
        if directory.find_succession(log).is_none_or(|abandonment| abandonment.value.number < record) {
            return Ok(None);
        }
        let sql = "SELECT payee FROM sites JOIN chargers USING (name) WHERE charger = ?";
        let Some(payee) = self.treasury.find_row::<String>(sql, [log])? else { return Ok(None) };
        for successor in directory.list_successors(log).take_while(|&id| directory.is_successor_log(id)) {
            if let Some(tenure) = self.list_tenures(successor)?.first() {
                let sql = "UPDATE former_hosts SET original_payee = ? WHERE rowid = ? AND period IN open_period";
                return self.treasury.execute(sql, (payee, tenure.id)).map(|_| Some(successor));
            }
            let sql = "INSERT INTO sites (name, payee) SELECT name, ?1 FROM chargers WHERE charger = ?2
                       ON CONFLICT DO UPDATE SET payee = ?1";
            self.treasury.execute(sql, (&payee, successor))?;
        }
        Ok(None)
    }

    /// Returns whether the event is a new one of `charger`.
    /// `time` is that of the office's clock, which `event.time` may exceed.
    fn insert_event(self, charger: ChargerId, event: &HostEvent, time: i64) -> Result<bool> {
        if matches!(event.kind, HostEventKind::Rate { .. } | HostEventKind::Rename { .. }) {
            return crate::HostRates::new(self.treasury).insert_event(event, false).map(|()| false);
        }
        let row = (charger, event.time, serde_json::to_string(&event.kind)?);
        if self.treasury.execute("INSERT OR IGNORE INTO host_events VALUES (?, ?, ?)", row)? == 0 {
            return Ok(false);
        }
        match &event.kind {
            HostEventKind::Handover { payee, held_length } => {
                self.split_tenure(charger, payee, *held_length, event.time, time)?
            }
            HostEventKind::Reassignment { former_payee, payee, .. } => {
                // A release is the payout of a closed period.
                let sql = "UPDATE former_host_earnings SET payee = ?
                           WHERE period IN open_period AND charger = ? AND payee = ? AND released_minor = 0";
                self.treasury.execute(sql, (payee, charger, former_payee))?;
            }
            HostEventKind::Position { .. }
            | HostEventKind::PayoutCorrection { .. }
            | HostEventKind::Rate { .. }
            | HostEventKind::Rename { .. } => {}
        }
        Ok(true)
    }

    /// Ends the tenure that contains `handover_time`, and gives its remainder to `payee`. It does so even if `payee`
    /// has that tenure already, because an earlier handover may yet return.
    fn split_tenure(
        self,
        charger: ChargerId,
        payee: &str,
        held_length: u32,
        handover_time: i64,
        end_time: i64,
    ) -> Result<()> {
        let treasury = self.treasury;
        let period: u32 = treasury.query_row("SELECT period FROM open_period", [])?;
        let former_payee = match self.list_tenures(charger)?.into_iter().find(|it| it.handover_time > handover_time) {
            // The close of a period has made the later handover final.
            Some(tenure) if tenure.period < period => return Ok(()),
            Some(tenure) => {
                treasury.execute("UPDATE former_hosts SET original_payee = ? WHERE rowid = ?", (payee, tenure.id))?;
                tenure.original_payee
            }
            None => {
                let sql = "SELECT name, payee FROM chargers LEFT JOIN sites USING (name) WHERE charger = ?";
                let (name, former_payee): (String, Option<String>) = treasury.query_row(sql, [charger])?;
                let sql = "INSERT INTO sites (name, payee) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET payee = ?2";
                treasury.execute(sql, (name, payee))?;
                let Some(former_payee) = former_payee else { return Ok(()) };
                treasury.execute(
                    "INSERT INTO former_host_earnings
                     SELECT ?1, ?2, ?3, tariff, reference, sum(session_count), sum(sold_wh), sum(correction_minor), sum(released_minor),
                            sum(signed_wh), sum(signed_thousandths)
                     FROM earnings WHERE period = ?1 AND charger = ?2 AND former_payee IS NULL GROUP BY tariff, reference
                     HAVING sum(session_count) OR sum(sold_wh) OR sum(correction_minor) OR sum(released_minor) OR sum(signed_thousandths)",
                    (period, charger, &former_payee),
                )?;
                former_payee
            }
        };
        let sql = "INSERT INTO former_hosts VALUES (?1, ?2, ?3, ?4, ?5, NULL, 'estimate', ?6, ?3)";
        treasury.execute(sql, (period, charger, former_payee, end_time, held_length, handover_time)).map(drop)
    }

    /// Derives each tenure's payee and position from all events, and attributes the open period's earnings again.
    fn replay_events(self, charger: ChargerId) -> Result<()> {
        let events = self.list_events(charger)?;
        for tenure in self.list_tenures(charger)? {
            let (mut payee, mut reading) = (&tenure.original_payee, None);
            let (mut end_sequence, mut correction_time) = (0, 0);
            self.treasury.execute("DELETE FROM replaced_payees WHERE former_host = ?", [tenure.id])?;
            for event in events.iter().filter(|event| event.time > tenure.handover_time) {
                match &event.kind {
                    HostEventKind::Reassignment { former_payee, payee: new, handover_times, closed } => {
                        // One that a restored office has signed may know fewer closes than an earlier one.
                        end_sequence = closed.end_sequence.max(end_sequence);
                        correction_time = closed.correction_time.max(correction_time);
                        if former_payee == payee && handover_times.contains(&tenure.handover_time) {
                            let row = (tenure.id, event.time, payee, end_sequence, correction_time);
                            self.treasury
                                .execute("INSERT OR IGNORE INTO replaced_payees VALUES (?, ?, ?, ?, ?)", row)?;
                            payee = new
                        }
                    }
                    &HostEventKind::Position { handover_time, first_sequence } => {
                        reading = (handover_time == tenure.handover_time).then_some(first_sequence).or(reading)
                    }
                    _ => {}
                }
            }
            if *payee != tenure.payee {
                // The former host's tenures of closed periods may have pending sessions too.
                let sql = "INSERT OR IGNORE INTO host_corrections SELECT ?, period, ? FROM open_period";
                self.treasury.execute(sql, (tenure.id, &tenure.payee))?;
                self.treasury.execute("UPDATE former_hosts SET payee = ? WHERE rowid = ?", (payee, tenure.id))?;
            }
            let sql = "UPDATE former_hosts SET end_sequence = ?1, basis = 'reading' WHERE rowid = ?2 AND ?1 NOT NULL";
            self.treasury.execute(sql, (reading, tenure.id))?;
        }
        self.treasury.execute(
            "UPDATE former_hosts SET end_sequence = (
                 SELECT min(sequence) FROM sessions NOT INDEXED WHERE charger = ?1 AND sequence >= held_length AND start_time > end_time)
             WHERE charger = ?1 AND end_sequence IS NULL AND basis != 'dates'",
            [charger],
        )?;
        self.attribute_corrections(charger, &events)?;
        DisputedSales::new(self.treasury).attribute_corrections(charger)?;
        DisputedSales::new(self.treasury).mark_changed_sales(charger, 0)?;
        crate::HostRates::new(self.treasury).rate_open_sales(charger, i64::MIN)?;
        // Makes `HostRates::update_rates` accrue the payouts.
        self.treasury.execute("DELETE FROM rated_hosts WHERE charger = ?", [charger])?;
        Hosts::new(self.treasury).reattribute_sales(charger)
    }

    /// Gives each of the open period's corrections to the host at its first event. Those of earlier releases have none.
    fn attribute_corrections(self, charger: ChargerId, events: &[HostEvent]) -> Result<()> {
        let (tenures, mut first_times) = (self.list_tenures(charger)?, BTreeMap::new());
        for event in events {
            if let HostEventKind::PayoutCorrection { reference } = &event.kind {
                first_times.entry(reference).or_insert(event.time);
            }
        }
        for (reference, time) in first_times {
            let sql = "DELETE FROM former_host_earnings WHERE period IN open_period AND charger = ? AND reference = ?";
            self.treasury.execute(sql, (charger, reference))?;
            if let Some(tenure) = tenures.iter().find(|tenure| tenure.handover_time > time) {
                let sql =
                    "SELECT payee FROM replaced_payees WHERE former_host = ? AND correction_time >= ? ORDER BY time";
                let payee = self.treasury.find_row(sql, (tenure.id, time))?.unwrap_or_else(|| tenure.payee.clone());
                let sql =
                    "INSERT INTO former_host_earnings SELECT period, charger, ?, NULL, reference, 0, 0, amount_minor, 0, 0, 0
                           FROM payout_corrections WHERE period IN open_period AND charger = ? AND reference = ?";
                self.treasury.execute(sql, (payee, charger, reference))?;
            }
        }
        Ok(())
    }

    /// Ends each tenure without a position at the first of the new `sessions` that is dated after its handover. They
    /// are sorted by charger and sequence.
    ///
    /// A session in the minute of a handover may precede it, so it stays with the former host. Over a direct connection
    /// the office would have held such a session at the handover, so there that minute belongs to the new host.
    pub(crate) fn estimate_positions(self, sessions: &[Session], time: i64) -> Result<()> {
        let sql = format!("{TENURES_SQL} WHERE end_sequence IS NULL AND basis != 'dates'");
        for tenure in self.treasury.query_rows::<Tenure>(&sql, [])? {
            let is_direct = time - tenure.end_time <= MAX_DIRECT_LATENCY_S;
            let last_start_time = tenure.end_time - if is_direct { START_TIME_RESOLUTION_S } else { 0 };
            let start = sessions.partition_point(|it| (it.charger, it.sequence) < (tenure.charger, tenure.held_length));
            let mut candidates = sessions[start..].iter().take_while(|session| session.charger == tenure.charger);
            if let Some(session) = candidates.find(|session| session.start_time > last_start_time) {
                let sql = "UPDATE former_hosts SET end_sequence = ? WHERE rowid = ?";
                self.treasury.execute(sql, (session.sequence, tenure.id))?;
            }
        }
        Ok(())
    }

    /// Marks the estimates that rest on a misdated sale of the open period, or that the clock offset which the charger
    /// reports would change. That offset comes from anonymous visitors, so it may ask for a reading but never moves money.
    ///
    /// Also marks an estimate if the two dates of a sale are on different sides of the handover, unless the charger's date
    /// is booked and gives the sale to the new host, who had no control of the charger before.
    ///
    /// Also marks each handover that may repeat a lost change of release 0.4.0: all that follow it, up to the end of the
    /// first period that has one.
    pub fn mark_doubtful_estimates(self) -> Result<()> {
        let sql = "UPDATE former_hosts AS tenure SET basis = 'doubt'
             WHERE basis IN ('estimate', 'dates') AND period IN open_period AND EXISTS (
                 SELECT 1 FROM legacy_host_changes AS lost
                 WHERE lost.charger = tenure.charger AND is_lost AND lost.time < tenure.end_time AND NOT EXISTS (
                     SELECT 1 FROM former_hosts AS closed
                     WHERE closed.charger = lost.charger AND closed.end_time > lost.time AND closed.period < tenure.period))";
        self.treasury.execute(sql, [])?;
        let sql = "UPDATE former_hosts AS tenure SET basis = 'doubt' FROM chargers
             WHERE chargers.charger = tenure.charger AND basis = 'estimate' AND (
                 EXISTS (SELECT 1 FROM misdated_sales WHERE charger = tenure.charger AND period IN open_period
                         AND sequence BETWEEN tenure.held_length AND coalesce(end_sequence, sequence))
                 OR EXISTS (SELECT 1 FROM other_dates AS other CROSS JOIN sessions USING (charger, sequence)
                            WHERE other.charger = tenure.charger AND period IN open_period
                            AND other.sequence BETWEEN tenure.held_length AND coalesce(end_sequence, other.sequence)
                            AND (start_time <= end_time) != (other_time <= end_time)
                            AND NOT (is_signed AND start_time > end_time))
                 OR clock_offset_minutes != 0 AND EXISTS (
                     SELECT 1 FROM sessions NOT INDEXED
                     WHERE charger = tenure.charger AND sequence >= tenure.held_length AND period IN open_period
                     AND (start_time <= end_time) != (start_time - 60 * clock_offset_minutes <= end_time)))";
        self.treasury.execute(sql, []).map(drop)
    }
}
