//! Copies the office's final ledger into the database. All of it runs inside one transaction.

use std::collections::{BTreeMap, HashMap};

use cowbridge_ledger::{LogState, Posting, PostingKind};
use cowbridge_node::{Node, Replica};
use cowbridge_office::{Balance, Office, OfficeError, StrandedCredit};
use cowbridge_protocol::{ChargerId, DriverId, GrantKind, RecordNumber};
use rusqlite::params;

use crate::proof::explain_evidence;
use crate::{DAY_S, Result, Treasury};

/// Bounds the rows that a wrong clock can add to the histogram.
const MAX_LAG_HOURS: i64 = 30 * 24;

/// Where the postings of one refresh are booked.
struct Booking {
    period: u32,
    tariff: u32,
    time: i64,
    /// Sessions and energy, per charger and tariff.
    totals: BTreeMap<(ChargerId, u32), (u32, i64)>,
    lag_counts: BTreeMap<i64, u32>,
}

impl Treasury {
    pub(crate) fn store_balances(&self, office: &mut Office, time: i64) -> Result<()> {
        // SQLite writes no page for a row that an update leaves as it was.
        for balance in office.list_balances()? {
            let Balance { driver, granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh } = balance;
            let (member, is_balanced) = (office.get_member(driver)?, balance.is_balanced());
            let (block_time, is_closed) = (member.key.is_none().then_some(time), member.is_closed);
            self.execute(
                "INSERT INTO balances VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9) ON CONFLICT DO UPDATE SET
                 (granted_wh, spent_wh, escrow_wh, in_transit_wh, written_off_wh, is_balanced, block_time, is_closed) =
                 (?2, ?3, ?4, ?5, ?6, ?7, iif(?8 IS NULL, NULL, coalesce(block_time, ?8)), ?9)",
                (
                    driver,
                    granted_wh,
                    spent_wh,
                    escrow_wh,
                    in_transit_wh,
                    written_off_wh,
                    is_balanced,
                    block_time,
                    is_closed,
                ),
            )?;
        }
        self.execute("DELETE FROM stranded_credit", [])?;
        for credit in office.list_stranded_credit()? {
            let StrandedCredit { driver, charger, waiting_wh, replaceable_wh, in_doubt_wh, unclosed_wh } = credit;
            let row = (driver, charger, waiting_wh, replaceable_wh, in_doubt_wh, unclosed_wh);
            self.execute("INSERT INTO stranded_credit VALUES (?, ?, ?, ?, ?, ?)", row)?;
        }
        Ok(())
    }

    pub(crate) fn store_grants(&self, office: &Office) -> Result<()> {
        let (last_record,): (Option<RecordNumber>,) = self.query_row("SELECT max(record) FROM grants", [])?;
        for (driver, member) in office.get_registry()?.list_members() {
            for grant in member.grants.iter().rev().take_while(|grant| Some(grant.record) > last_record) {
                let stranded_at = match grant.kind {
                    GrantKind::TopUp { .. } | GrantKind::Correction => None,
                    GrantKind::Replacement { stranded_at } => Some(stranded_at),
                };
                let row = (grant.record, driver, grant.sum_amount_wh() as i64, stranded_at);
                self.execute("INSERT INTO grants VALUES (?, ?, ?, ?)", row)?;
            }
        }
        self.mark_collected_payments(office)
    }

    /// The grant's amount stands: after a restore, a payment may have been imported again at another price.
    pub(crate) fn mark_collected_payments(&self, office: &Office) -> Result<()> {
        let uncollected: Vec<(String, DriverId)> = self.query_rows(
            "SELECT reference, driver FROM payments JOIN members USING (member_id)
             WHERE record IS NULL AND void_period IS NULL AND driver IS NOT NULL",
            [],
        )?;
        for (reference, driver) in uncollected {
            if let Some((_, grant)) = office.find_top_up(&reference)?.filter(|&(credited, _)| credited == driver) {
                let row = (grant.record, grant.sum_amount_wh() as i64, reference);
                self.execute("UPDATE payments SET record = ?, amount_wh = ? WHERE reference = ?", row)?;
            }
        }
        Ok(())
    }

    pub(crate) fn store_sessions(&self, replica: &Replica, states: &mut Vec<LogState>, time: i64) -> Result<()> {
        let cursors: HashMap<ChargerId, u32> = self.query_rows("SELECT * FROM cursors", [])?.into_iter().collect();
        let (period, tariff) =
            self.query_row("SELECT period, (SELECT coalesce(max(id), 1) FROM tariffs) FROM open_period", [])?;
        let mut booking = Booking { period, tariff, time, totals: BTreeMap::new(), lag_counts: BTreeMap::new() };
        let start_time = replica.get_directory().get_roster().start_time;
        states.extend((states.len() as ChargerId..replica.count_logs()).map(LogState::new));
        for (charger, state) in (0..).zip(states) {
            let (cursor, mut result) = (cursors.get(&charger).copied().unwrap_or(0), Ok(()));
            let is_replayed = replica.replay_final_entries(state, |entry| {
                let (entry_time, postings) = (start_time + 60 * i64::from(entry.state.get_minute()), entry.postings);
                if entry.sequence >= cursor && result.is_ok() {
                    let location = (charger, entry.sequence, entry_time);
                    result = postings.iter().try_for_each(|posting| self.book_posting(location, posting, &mut booking));
                }
            });
            result?;
            if !is_replayed || state.get_length() < cursor {
                return Err(OfficeError::LedgerIncomplete { log_count: 1 }.into());
            }
            if state.get_length() > cursor {
                self.execute("REPLACE INTO cursors VALUES (?, ?)", (charger, state.get_length()))?;
            }
        }
        for ((charger, tariff), (session_count, spent_wh)) in booking.totals {
            self.execute(
                "INSERT INTO charger_totals VALUES (?1, ?2, ?3, ?4, ?5)
                 ON CONFLICT DO UPDATE SET session_count = session_count + ?4, spent_wh = spent_wh + ?5",
                (period, charger, tariff, session_count, spent_wh),
            )?;
        }
        for (lag_hours, session_count) in booking.lag_counts {
            self.execute(
                "INSERT INTO lags VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET session_count = session_count + ?3",
                (time.div_euclid(DAY_S), lag_hours, session_count),
            )?;
        }
        Ok(())
    }

    fn book_posting(
        &self,
        (charger, sequence, entry_time): (ChargerId, u32, i64),
        Posting { driver, kind }: &Posting,
        booking: &mut Booking,
    ) -> Result<()> {
        let (tariff, session_count) = match *kind {
            PostingKind::Payment { amount_wh } => {
                let row = (charger, sequence, driver, entry_time, amount_wh, booking.tariff, booking.period);
                self.execute("INSERT INTO sessions VALUES (?, ?, ?, ?, ?, ?, ?, NULL, NULL, NULL)", row)?;
                let lag_hours = ((booking.time - entry_time) / 3_600).clamp(0, MAX_LAG_HOURS);
                *booking.lag_counts.entry(lag_hours).or_default() += 1;
                (booking.tariff, 1)
            }
            PostingKind::Close { payment_sequence, returned_wh, duration_minutes, .. } => {
                let tariff = self.query_row(
                    "UPDATE sessions SET returned_wh = ?, duration_minutes = ?, close_period = ?
                     WHERE charger = ? AND sequence = ? RETURNING tariff",
                    (returned_wh, duration_minutes, booking.period, charger, payment_sequence),
                )?;
                (tariff, 0)
            }
            // A charger is paid for an advance once the driver has repaid it.
            PostingKind::Advance { .. } | PostingKind::Repayment { .. } => {
                let sql = "INSERT INTO debts VALUES (?1, ?2) ON CONFLICT DO UPDATE SET owed_wh = owed_wh + ?2";
                self.execute(sql, (driver, -kind.get_debit_wh()))?;
                (booking.tariff, 0)
            }
            _ => return Ok(()),
        };
        let total = booking.totals.entry((charger, tariff)).or_default();
        *total = (total.0 + session_count, total.1 + kind.get_debit_wh());
        Ok(())
    }

    pub fn store_chargers(&self, node: &Node) -> Result<()> {
        let (directory, members) = (node.get_replica().get_directory(), node.get_status().members);
        for charger in 0..node.get_replica().count_logs() {
            let Some((info, log)) = directory.get_charger(charger).zip(node.get_log_status(charger)) else { continue };
            let member = members.iter().find(|member| member.charger == charger);
            let statement_time = member.and_then(|member| member.statement_time);
            let proof = node.get_evidence().get(&charger).map(|evidence| explain_evidence(evidence, directory));
            let standing = match (&proof, directory.is_retired(charger)) {
                (Some(_), _) => "convicted",
                (None, true) => "retired",
                (None, false) => "good",
            };
            self.execute(
                "REPLACE INTO chargers VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                params![
                    charger,
                    info.name,
                    info.valley,
                    info.position.map(|position| position.0),
                    info.position.map(|position| position.1),
                    standing,
                    proof,
                    log.held,
                    log.finalized,
                    log.last_entry_time.max(statement_time),
                    statement_time,
                    member.map(|member| member.unaccepted_entry_count as i64),
                ],
            )?;
        }
        Ok(())
    }
}
