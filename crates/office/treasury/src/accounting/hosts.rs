//! Changes of a charger's host. What the charger earned before a change stays with the former host, whenever it is booked.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use cowbridge_office::{HostEvent, HostEventKind};
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::accounting::sale_terms::TariffAmounts;
use crate::accounting::sales::Session;
use crate::{Basis, Periods, Result, SaleTermIndex, Tenure, Tenures, Treasury};

#[derive(Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HostChange {
    pub charger: String,
    pub former_payee: String,
    pub payee: String,
    /// What the former host has earned there in the open period.
    pub earned_minor: i64,
    /// The one of the two who gets `earned_minor`.
    pub earnings_payee: String,
    /// The first entry after the former host's tenure, if it was read at the charger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_entry: Option<u32>,
}

/// What a row of the import says about a charger's host.
pub(crate) struct HostRow<'a> {
    pub payee: &'a str,
    pub takes_earnings: bool,
    pub first_entry: Option<u32>,
    /// Selects the tenure that `first_entry` ends. By default it is the last one of another payee.
    pub former_payee: Option<&'a str>,
}

#[derive(Debug, thiserror::Error)]
pub enum HostError {
    #[error("former_payee={0:?} has not been a host of this charger")]
    UnknownFormerPayee(String),
    #[error("first_entry={first_entry} would give entry {sequence} to another host, but a closed period has paid it")]
    ClosedSale { first_entry: u32, sequence: u32 },
    #[error("first_entry={first_entry} is out of order: the tenure of {payee:?} ends before entry {end_sequence}")]
    OutOfOrder { first_entry: u32, payee: String, end_sequence: u32 },
    #[error(
        "payee={payee:?} may be a corrected name of former_payee={former_payee:?}, and keep that host's own rate and VAT \
         number, or another host; import the row with the column is_renamed, as yes or no"
    )]
    AmbiguousRename { former_payee: String, payee: String },
    #[error("payee={0:?} has is_renamed=yes, but has not taken any earnings of that charger; set takes_earnings too")]
    NothingRenamed(String),
    #[error("payee={0:?} has both is_renamed=yes and is_renamed=no for one former host")]
    ConflictingRename(String),
    #[error(
        "payee={payee:?} has is_renamed=no, but has been paid as the corrected name of former_payee={former_payee:?}; \
         leave the cell empty, and use vat_number=none, `office tariff set-host-rate` and `office correct-payout`"
    )]
    ClosedRename { former_payee: String, payee: String },
}

/// Omits the tenures that a reading ends before `session`. It also ends the earlier ones, whatever their dates say.
fn list_possible_tenures<'t>(tenures: &'t [Tenure], session: &Session) -> &'t [Tenure] {
    let has_ended = |it: &Tenure| it.basis == Basis::Reading && !it.ends_after(session.sequence, session.start_time);
    &tenures[tenures.iter().rposition(has_ended).map_or(0, |index| index + 1)..]
}

#[derive(Clone, Copy)]
pub(crate) struct Hosts<'a> {
    treasury: &'a Treasury,
}

impl<'a> Hosts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Applies `row` to a charger that has a host, and appends the events that the office must sign to `events`. If
    /// `row.payee` is the host already, `takes_earnings` applies to the open period's last change.
    pub fn change_host(
        self,
        charger: ChargerId,
        row: &HostRow,
        events: &mut Vec<HostEvent>,
        time: i64,
    ) -> Result<Option<HostChange>> {
        let (treasury, tenures, payee) = (self.treasury, Tenures::new(self.treasury), row.payee.to_owned());
        let sql = "SELECT name, payee, held_length FROM sites JOIN chargers USING (name) WHERE charger = ?";
        let Some((name, host, held_length)) = treasury.find_row::<(String, String, u32)>(sql, [charger])? else {
            return Ok(None);
        };
        let (period, mut changed_payee) = (Periods::new(treasury).resolve_period(None)?, None);
        let mut append_event = |kind| tenures.append_event(charger, kind, time).map(|event| events.push(event));
        if host != payee {
            append_event(HostEventKind::Handover { payee: payee.clone(), held_length })?;
            changed_payee = Some(host);
        }
        let former_hosts = tenures.list_tenures(charger)?;
        if let Some(first_sequence) = row.first_entry
            && let Some(tenure) = self.find_moved_tenure(&former_hosts, row, first_sequence)?
        {
            append_event(HostEventKind::Position { handover_time: tenure.handover_time, first_sequence })?;
            changed_payee.get_or_insert_with(|| tenure.payee.clone());
        }
        let mistake = former_hosts.last().filter(|it| row.takes_earnings && it.period == period && it.payee != payee);
        let Some(former_payee) = mistake.map(|tenure| tenure.payee.clone()).or(changed_payee) else { return Ok(None) };
        let sum_earnings_minor = || -> Result<i64> {
            let sql = "SELECT earned_minor + released_minor FROM former_host_shares WHERE period = ? AND charger = ? AND payee = ?";
            Ok(treasury.find_row(sql, (period, charger, &former_payee))?.unwrap_or(0))
        };
        let mut earned_minor = sum_earnings_minor()?;
        if mistake.is_some() {
            let handover_times =
                former_hosts.iter().filter(|it| it.payee == former_payee).map(|it| it.handover_time).collect();
            append_event(HostEventKind::Reassignment {
                former_payee: former_payee.clone(),
                payee: payee.clone(),
                handover_times,
                closed: tenures.find_closed_earnings(charger)?,
            })?;
            earned_minor -= sum_earnings_minor()?;
        }
        let earnings_payee = if mistake.is_some() { &payee } else { &former_payee }.clone();
        let first_entry = row.first_entry;
        Ok(Some(HostChange { charger: name, former_payee, payee, earned_minor, earnings_payee, first_entry }))
    }

    /// Repeats `change` for the charger's abandoned logs, in which it sells until the decision reaches it. It leaves out
    /// those that have another host than the former one. The `events` to sign are by log.
    pub fn change_abandoned_logs(
        self,
        change: &HostChange,
        events: &mut BTreeMap<ChargerId, Vec<HostEvent>>,
        time: i64,
    ) -> Result<Vec<HostChange>> {
        let (payee, takes_earnings) = (&change.payee, change.earnings_payee == change.payee);
        let sql = "SELECT charger, payee FROM chargers JOIN sites USING (name)
                   WHERE name != ?1 AND charger IN (SELECT charger FROM original_names WHERE name = ?1)";
        let mut changes = Vec::new();
        for (log, host) in self.treasury.query_rows::<(ChargerId, String)>(sql, [&change.charger])? {
            let last_tenure = Tenures::new(self.treasury).list_tenures(log)?.pop().filter(|_| host == *payee);
            if last_tenure.map_or(host, |tenure| tenure.payee) == change.former_payee {
                let row = HostRow { payee, takes_earnings, first_entry: None, former_payee: None };
                changes.extend(self.change_host(log, &row, events.entry(log).or_default(), time)?);
            }
        }
        Ok(changes)
    }

    /// Returns the tenure that is to end before `first_entry`, unless there is none or it has that reading already.
    fn find_moved_tenure<'t>(
        self,
        tenures: &'t [Tenure],
        row: &HostRow,
        first_entry: u32,
    ) -> Result<Option<&'t Tenure>> {
        let index = match row.former_payee {
            None => tenures.iter().rposition(|tenure| tenure.payee != row.payee),
            Some(payee) => {
                let doubtful = tenures.iter().position(|tenure| tenure.payee == payee && tenure.basis == Basis::Doubt);
                let index = doubtful.or_else(|| tenures.iter().rposition(|tenure| tenure.payee == payee));
                Some(index.ok_or_else(|| HostError::UnknownFormerPayee(payee.into()))?)
            }
        };
        let Some((earlier, [tenure, later @ ..])) = index.map(|index| tenures.split_at(index)) else { return Ok(None) };
        let find_reading = |tenure: &Tenure| tenure.end_sequence.filter(|_| tenure.basis == Basis::Reading);
        if find_reading(tenure) == Some(first_entry) {
            return Ok(None);
        }
        for (others, order) in [(earlier, Ordering::Greater), (later, Ordering::Less)] {
            if let Some((other, end_sequence)) = (others.iter())
                .find_map(|it| Some(it).zip(find_reading(it).filter(|end| end.cmp(&first_entry) == order)))
            {
                return Err(HostError::OutOfOrder { first_entry, payee: other.payee.clone(), end_sequence }.into());
            }
        }
        // A close before the handover has paid the former host, whatever the sale's date.
        let sql = "SELECT sequence, start_time, period FROM sessions NOT INDEXED
                   WHERE charger = ? AND period NOT IN open_period ORDER BY sequence";
        let is_moved = |&&(sequence, start_time, period): &&(u32, i64, u32)| {
            (period < tenure.period || tenure.ends_after(sequence, start_time)) != (sequence < first_entry)
        };
        let sales = self.treasury.query_rows(sql, [tenure.charger])?;
        let mut moved = sales.iter().filter(is_moved).map(|sale| sale.0);
        // The one that is farthest from `first_entry` tells the caller which values are possible.
        match moved.clone().next().filter(|&sequence| sequence < first_entry).or(moved.next_back()) {
            Some(sequence) => Err(HostError::ClosedSale { first_entry, sequence }.into()),
            None => Ok(Some(tenure)),
        }
    }

    /// Attributes new sessions to the hosts of their entries, and late closes to the hosts that got their payments.
    pub fn attribute_sales(self, sessions: &[Session], late_closes: &[Session]) -> Result<()> {
        let all_hosts = Tenures::new(self.treasury).list_all_tenures()?;
        for (sessions, session_count) in [(sessions, 1), (late_closes, 0)] {
            for session in sessions {
                let hosts = &all_hosts[all_hosts.partition_point(|host| host.charger < session.charger)..];
                let hosts = &hosts[..hosts.partition_point(|host| host.charger == session.charger)];
                let Some(payee) = self.find_payee(hosts, session, session_count == 0)? else { continue };
                let sold_wh = session_count * i64::from(session.paid_wh) - i64::from(session.returned_wh.unwrap_or(0));
                let TariffAmounts { energy_offset_wh, signed_wh, signed_thousandths } =
                    SaleTermIndex::new(self.treasury).load_amounts(session, session_count == 0)?;
                let sold_wh = sold_wh + energy_offset_wh;
                self.treasury.execute(
                    "INSERT INTO former_host_earnings SELECT period, ?, ?, ?, NULL, ?, ?, 0, 0, ?, ? FROM open_period",
                    (session.charger, payee, session.tariff, session_count, sold_wh, signed_wh, signed_thousandths),
                )?;
            }
        }
        Ok(())
    }

    /// `hosts` are the former hosts of the session's charger, oldest first. Returns `None` for the current one.
    pub fn find_payee(self, hosts: &[Tenure], session: &Session, is_late_close: bool) -> Result<Option<String>> {
        if hosts.is_empty() {
            return Ok(None);
        }
        let ends_later = |host: &Tenure| host.ends_after(session.sequence, session.start_time);
        let host = list_possible_tenures(hosts, session).iter().find(|host| ends_later(host));
        let get_payee = |host| Tenures::new(self.treasury).get_sale_payee(host, session.sequence);
        if is_late_close {
            // A charger that had no host at the close has the recipient of its late statement.
            let sql = "SELECT period, coalesce(payee, (
                           SELECT host_statements.payee FROM host_statements JOIN host_statement_payouts AS paid USING (number)
                           WHERE host_statements.period = payouts.period AND charger = ?1 AND paid.payee IS NULL))
                       FROM sessions JOIN payouts USING (period, charger) WHERE charger = ?1 AND sequence = ?2";
            let closed: Option<(u32, Option<String>)> =
                self.treasury.find_row(sql, (session.charger, session.sequence))?;
            if let Some((period, payee)) = closed {
                let Some(host) = host.filter(|host| host.period <= period) else { return Ok(payee) };
                let sql =
                    "SELECT payee FROM host_corrections WHERE former_host = ? AND period > ? ORDER BY period LIMIT 1";
                let paid_payee = self.treasury.find_row(sql, (host.id, period))?;
                return paid_payee.map_or_else(|| get_payee(host), Ok).map(Some);
            }
        }
        host.map(get_payee).transpose()
    }

    /// Returns the former host that had the charger at `time`, if only an estimate ends their tenure before `session`.
    pub fn find_estimated_payee(self, hosts: &[Tenure], session: &Session, time: i64) -> Result<Option<String>> {
        let hosts = list_possible_tenures(hosts, session).iter();
        let mut ended = hosts.take_while(|host| !host.ends_after(session.sequence, session.start_time));
        let host = ended.find(|host| host.basis == Basis::Estimate && time <= host.end_time);
        host.map(|host| Tenures::new(self.treasury).get_sale_payee(host, session.sequence)).transpose()
    }

    /// Returns the host that was credited with a booked session whose close came later, or `None` for the only one.
    pub fn find_paid_host(self, session: &Session) -> Result<Option<String>> {
        self.find_payee(&Tenures::new(self.treasury).list_tenures(session.charger)?, session, true)
    }

    /// Attributes the open period's sales at `charger` again.
    pub fn reattribute_sales(self, charger: ChargerId) -> Result<()> {
        let sql = "DELETE FROM former_host_earnings WHERE period IN open_period AND charger = ? AND tariff NOT NULL";
        self.treasury.execute(sql, [charger])?;
        let list_sessions = |condition| {
            let sql = format!("SELECT * FROM sessions NOT INDEXED WHERE charger = ? AND {condition}");
            self.treasury.query_rows::<Session>(&sql, [charger])
        };
        self.attribute_sales(
            &list_sessions("period IN open_period")?,
            &list_sessions("close_period IN open_period AND close_period > period")?,
        )
    }

    /// Repairs the open period of schema version 3, in which the first tariff attributed sales twice.
    pub fn reattribute_all_sales(self) -> Result<()> {
        let chargers = self.treasury.query_rows("SELECT DISTINCT charger FROM former_hosts", [])?;
        chargers.into_iter().try_for_each(|charger| self.reattribute_sales(charger))
    }

    /// Attributes a release that is not stored yet to the hosts from which it was withheld. Each release takes everything,
    /// so it consists of the periods and the late withholdings since the last one.
    pub fn attribute_release(self, charger: ChargerId, amount_minor: i64) -> Result<()> {
        let sql = "SELECT payee, withheld_minor FROM host_payouts WHERE charger = ?1 AND period NOT IN open_period
                   AND period >= (SELECT coalesce(max(period), 0) FROM payout_releases WHERE charger = ?1)";
        let mut shares: Vec<(Option<String>, i64)> = self.treasury.query_rows(sql, [charger])?;
        let sql = "SELECT payee, amount_minor FROM late_withholdings CROSS JOIN payables ON id = payable
                   WHERE charger = ?1 AND release_count = (SELECT count(*) FROM payout_releases WHERE charger = ?1)";
        shares.extend(self.treasury.query_rows::<(Option<String>, i64)>(sql, [charger])?);
        // The rest consists of the newest withholdings of schema version 3, which are all positive.
        let mut remainder_minor = amount_minor - shares.iter().map(|share| share.1).sum::<i64>();
        let sql = "SELECT payee, amount_minor FROM late_withholdings CROSS JOIN payables ON id = payable
                   WHERE charger = ? AND release_count IS NULL ORDER BY id DESC";
        for (payee, withheld_minor) in self.treasury.query_rows(sql, [charger])? {
            let share_minor = remainder_minor.min(withheld_minor);
            remainder_minor -= share_minor;
            shares.push((payee, share_minor));
        }
        let sql = "INSERT INTO former_host_earnings SELECT period, charger, ?2, NULL, NULL, 0, 0, 0, ?3, 0, 0
                   FROM open_period, chargers JOIN sites USING (name) WHERE charger = ?1 AND payee != ?2 AND ?3 != 0";
        shares.into_iter().try_for_each(|(payee, minor)| self.treasury.execute(sql, (charger, payee, minor)).map(drop))
    }
}
