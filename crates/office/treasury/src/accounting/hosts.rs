//! Changes of a charger's host. What the charger earned before a change stays with the former host, whenever it is booked.

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::accounting::sales::Session;
use crate::{LostHostChanges, Periods, Result, Treasury};

/// A session's start time is rounded down to this.
const START_TIME_RESOLUTION_S: i64 = 60;
/// A charger whose sessions are final at the office within this time has a direct connection to it.
const MAX_DIRECT_LATENCY_S: i64 = 600;

const FORMER_HOSTS_SQL: &str = "SELECT rowid AS id, * FROM former_hosts";

#[derive(Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HostChange {
    pub charger: String,
    pub former_payee: String,
    pub payee: String,
    /// What the former host has earned there in the open period.
    pub earned_minor: i64,
    /// The one of the two who gets `earned_minor`.
    pub earnings_payee: String,
}

#[derive(Deserialize)]
struct FormerHost {
    id: i64,
    /// The period of the change.
    period: u32,
    charger: ChargerId,
    payee: String,
    end_time: i64,
    /// How many entries of the log the office held at `end_time`.
    held_length: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Hosts<'a> {
    treasury: &'a Treasury,
}

impl<'a> Hosts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Settles the open period's earnings before `payee` replaces the host of `charger`, if that is another one. If it
    /// is the host already, `takes_earnings` applies to the open period's last change.
    pub fn change_host(
        self,
        charger: &str,
        payee: &str,
        takes_earnings: bool,
        time: i64,
    ) -> Result<Option<HostChange>> {
        let treasury = self.treasury;
        let sql = "SELECT charger, payee, held_length FROM sites JOIN chargers USING (name) WHERE name = ?";
        let Some((id, mut former_payee, held_length)) =
            treasury.find_row::<(ChargerId, String, u32)>(sql, [charger])?
        else {
            return Ok(None);
        };
        let period = Periods::new(treasury).resolve_period(None)?;
        let is_new_host = former_payee != payee;
        if is_new_host {
            treasury.execute(
                "INSERT INTO former_hosts VALUES (?, ?, ?, ?, ?)",
                (period, id, &former_payee, time, held_length),
            )?;
            treasury.execute(
                "INSERT INTO former_host_earnings
                 SELECT ?1, ?2, ?3, tariff, reference, sum(session_count), sum(sold_wh), sum(correction_minor), sum(released_minor)
                 FROM earnings WHERE period = ?1 AND charger = ?2 AND former_payee IS NULL GROUP BY tariff, reference
                 HAVING sum(session_count) OR sum(sold_wh) OR sum(correction_minor) OR sum(released_minor)",
                (period, id, &former_payee),
            )?;
        } else {
            let sql = "SELECT payee FROM former_hosts WHERE period = ? AND charger = ? ORDER BY rowid DESC LIMIT 1";
            match treasury.find_row::<String>(sql, (period, id))? {
                Some(last_payee) if takes_earnings && last_payee != payee => former_payee = last_payee,
                _ => return Ok(None),
            }
        }
        LostHostChanges::new(treasury).store_import(id, payee, is_new_host, time)?;
        let keys = (period, id, &former_payee);
        let sum_earnings_minor = || -> Result<i64> {
            let sql = "SELECT earned_minor + released_minor FROM former_host_shares WHERE period = ? AND charger = ? AND payee = ?";
            Ok(treasury.find_row(sql, keys)?.unwrap_or(0))
        };
        let mut earned_minor = sum_earnings_minor()?;
        if takes_earnings {
            // The former host's tenures of closed periods may have pending sessions too.
            let sql = "INSERT OR IGNORE INTO host_corrections
                       SELECT rowid, ?1, ?3 FROM former_hosts WHERE charger = ?2 AND payee = ?3";
            treasury.execute(sql, keys)?;
            for sql in [
                "UPDATE former_hosts SET payee = ?4 WHERE charger = ?2 AND payee = ?3",
                "UPDATE former_host_earnings SET payee = ?4 WHERE period = ?1 AND charger = ?2 AND payee = ?3",
            ] {
                treasury.execute(sql, (period, id, &former_payee, payee))?;
            }
            self.reattribute_sales(id)?;
            earned_minor -= sum_earnings_minor()?;
        }
        let earnings_payee = if takes_earnings { payee.into() } else { former_payee.clone() };
        Ok(Some(HostChange {
            charger: charger.into(),
            former_payee,
            payee: payee.into(),
            earned_minor,
            earnings_payee,
        }))
    }

    /// A session in the minute of a change may precede it, so it stays with the former host. Over a direct connection
    /// the office would have held such a session at the change, so there that minute belongs to the new host.
    pub fn resolve_recent_changes(self, sessions: &[Session], time: i64) -> Result<()> {
        let sql = format!("{FORMER_HOSTS_SQL} WHERE end_time >= ? AND period IN open_period");
        for host in self.treasury.query_rows::<FormerHost>(&sql, [time - MAX_DIRECT_LATENCY_S])? {
            let is_ambiguous = |session: &&Session| {
                (session.charger == host.charger && session.sequence >= host.held_length)
                    && (0..START_TIME_RESOLUTION_S).contains(&(host.end_time - session.start_time))
            };
            if let Some(session) = sessions.iter().find(is_ambiguous) {
                let sql = "UPDATE former_hosts SET end_time = ? WHERE charger = ? AND end_time = ?";
                self.treasury.execute(sql, (session.start_time - 1, host.charger, host.end_time))?;
            }
        }
        Ok(())
    }

    /// Attributes new sessions to the hosts at their start, and late closes to the hosts that got their payments.
    pub fn attribute_sales(self, sessions: &[Session], late_closes: &[Session]) -> Result<()> {
        let all_hosts: Vec<FormerHost> =
            self.treasury.query_rows(&format!("{FORMER_HOSTS_SQL} ORDER BY charger, rowid"), [])?;
        for (sessions, session_count) in [(sessions, 1), (late_closes, 0)] {
            for session in sessions {
                let hosts = &all_hosts[all_hosts.partition_point(|host| host.charger < session.charger)..];
                let hosts = &hosts[..hosts.partition_point(|host| host.charger == session.charger)];
                let Some(payee) = self.find_payee(hosts, session, session_count == 0)? else { continue };
                let sold_wh = session_count * i64::from(session.paid_wh) - i64::from(session.returned_wh.unwrap_or(0));
                self.treasury.execute(
                    "INSERT INTO former_host_earnings SELECT period, ?, ?, ?, NULL, ?, ?, 0, 0 FROM open_period",
                    (session.charger, payee, session.tariff, session_count, sold_wh),
                )?;
            }
        }
        Ok(())
    }

    /// `hosts` are the former hosts of the session's charger, oldest first. Returns `None` for the current one.
    fn find_payee(self, hosts: &[FormerHost], session: &Session, is_late_close: bool) -> Result<Option<String>> {
        if hosts.is_empty() {
            return Ok(None);
        }
        // A reported clock offset comes from anonymous visitors, so it must not correct the start.
        let start_time = session.start_time;
        let host = hosts.iter().find(|host| session.sequence < host.held_length || start_time <= host.end_time);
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
                return Ok(self.treasury.find_row(sql, (host.id, period))?.or_else(|| Some(host.payee.clone())));
            }
        }
        Ok(host.map(|host| host.payee.clone()))
    }

    /// Returns the host that was credited with a booked session whose close came later, or `None` for the only one.
    pub fn find_paid_host(self, session: &Session) -> Result<Option<String>> {
        let sql = format!("{FORMER_HOSTS_SQL} WHERE charger = ? ORDER BY rowid");
        self.find_payee(&self.treasury.query_rows(&sql, [session.charger])?, session, true)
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
        let sql = "INSERT INTO former_host_earnings SELECT period, charger, ?2, NULL, NULL, 0, 0, 0, ?3
                   FROM open_period, chargers JOIN sites USING (name) WHERE charger = ?1 AND payee != ?2 AND ?3 != 0";
        shares.into_iter().try_for_each(|(payee, minor)| self.treasury.execute(sql, (charger, payee, minor)).map(drop))
    }
}
