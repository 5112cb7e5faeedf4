//! Finds damage to the tables from which payouts and statements are computed, even if it leaves all totals equal.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use cowbridge_protocol::{ChargerId, DriverId};

use crate::accounting::position::compute_position;
use crate::accounting::position_inputs::InputReader;
use crate::accounting::positions::compute_unsettled_minor;
use crate::accounting::sales::{CHECKSUM_MODULUS, SalesTotal, Session};
use crate::{Discrepancy, Members, PeriodCloses, Periods, Positions, Result, Treasury};

/// The sessions of one charger in a range of sequence numbers, as the period `?4` books them. The primary key orders them,
/// which spares a search per row from the index of periods. The `+` keeps SQLite from that index.
const SESSIONS_SQL: &str = "
    SELECT charger, sequence, driver, start_time, tariff, 1, paid_wh - iif(close_period > ?4, 0, coalesce(returned_wh, 0)),
           cost_minor - iif(close_period > ?4, 0, returned_minor), vat_minor - iif(close_period > ?4, 0, returned_vat_minor)
    FROM sessions WHERE charger = ?1 AND sequence BETWEEN ?2 AND ?3 AND +period = ?4";

/// The sessions of which a period books only the close.
const LATE_CLOSES_SQL: &str = "
    SELECT charger, sequence, driver, start_time, tariff, 0, -returned_wh, -returned_minor, -returned_vat_minor
    FROM sessions WHERE close_period = ? AND close_period > period";

/// The accounts whose change in a period is not the sum of their journal entries.
const DIFFERENT_ACCOUNTS_SQL: &str = "
    WITH sums AS MATERIALIZED (
        SELECT debit, credit, sum(amount_minor) AS amount_minor FROM journal WHERE period = ?1 GROUP BY debit, credit)
    SELECT 'account=' || account FROM (
        SELECT debit AS account, amount_minor FROM sums UNION ALL SELECT credit, -amount_minor FROM sums
        UNION ALL SELECT account, -change_minor FROM account_totals WHERE period = ?1)
    GROUP BY account HAVING sum(amount_minor) != 0";

/// The payments of a period whose amounts differ from their journal entries.
const DIFFERENT_PAYMENTS_SQL: &str = "
    SELECT 'reference=' || reference FROM (
        SELECT reference, sum(amount_minor) AS amount_minor FROM payments
        WHERE period = ?1 AND kind IN ('bank', 'desk') GROUP BY reference HAVING count(void_kind) = 0)
    JOIN (SELECT reference, sum(amount_minor) AS posted_minor FROM journal
          WHERE period = ?1 AND kind = 'payment' AND credit IN ('uncollected_credit', 'chargebacks')
          GROUP BY reference) USING (reference)
    WHERE amount_minor != posted_minor";

/// Each table with a copied amount, and the keys of the rows in which the copy differs.
const COPIED_AMOUNTS: [(&str, &str); 2] = [
    ("payments", "SELECT 'reference=' || reference FROM payments WHERE amount_wh != copied_amount_wh"),
    ("bank_transactions", "SELECT 'id=' || id FROM bank_transactions WHERE amount_minor != copied_amount_minor"),
];

/// The sums of one period's rows of `sessions`.
struct SessionSums {
    drivers: BTreeMap<DriverId, SalesTotal>,
    /// The number of sessions and their energy, per charger and tariff.
    chargers: BTreeMap<(ChargerId, u32), (i64, i64)>,
}

/// Returns the keys whose values differ. A missing value is the default.
fn list_different_keys<K: Copy + Ord, V: Copy + Default + PartialEq>(maps: [&BTreeMap<K, V>; 2]) -> Vec<K> {
    let keys = BTreeSet::from_iter(maps.iter().flat_map(|map| map.keys().copied()));
    let get_value = |map: &BTreeMap<K, V>, key: &K| map.get(key).copied().unwrap_or_default();
    keys.into_iter().filter(|key| get_value(maps[0], key) != get_value(maps[1], key)).collect()
}

fn describe_damage(table: &str, basis: &str, keys: Vec<String>) -> Option<Discrepancy> {
    let (table, basis, row_count) = (table.into(), basis.into(), keys.len() as u32);
    keys.into_iter().next().map(|first_key| Discrepancy::DamagedRows { table, basis, row_count, first_key })
}

#[derive(Clone, Copy)]
pub(crate) struct Auditor<'a> {
    treasury: &'a Treasury,
}

impl<'a> Auditor<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Compares each charger's sales with the ledger, and each rate and payable with what was entered. It reads no session.
    pub fn check_payouts(self) -> Result<Vec<Discrepancy>> {
        let sql = "SELECT name, coalesce(booked_wh, 0), delivered_wh FROM ledger_sales JOIN chargers USING (charger)
                   LEFT JOIN (SELECT charger, sum(delivered_wh) AS booked_wh FROM charger_totals GROUP BY charger) USING (charger)
                   WHERE coalesce(booked_wh, 0) != delivered_wh ORDER BY name";
        let rows: Vec<(String, i64, i64)> = self.treasury.query_rows(sql, [])?;
        let charger_count = rows.len() as u32;
        let describe_sales = |(charger, booked_wh, ledger_wh)| Discrepancy::ChargerSales {
            charger_count,
            charger,
            booked_wh,
            ledger_wh,
        };
        let mut discrepancies = Vec::from_iter(rows.into_iter().next().map(describe_sales));
        let sql = "SELECT source, json_group_array('row=' || fields) FROM (
                       SELECT source, fields FROM (SELECT *, 1 AS sign FROM entered_rows UNION ALL SELECT *, -1 FROM current_rows)
                       GROUP BY source, fields HAVING sum(sign) != 0)
                   GROUP BY source";
        for (table, json) in self.treasury.query_rows::<(String, String)>(sql, [])? {
            discrepancies.extend(describe_damage(&table, "what was entered", serde_json::from_str(&json)?));
        }
        Ok(discrepancies)
    }

    fn sum_sessions(self, period: u32) -> Result<SessionSums> {
        let mut ranges = HashMap::<ChargerId, (u32, u32)>::new();
        // SQLite would sort all rows for a `GROUP BY`.
        let sql = "SELECT charger, sequence FROM sessions WHERE period = ?";
        self.treasury.visit_rows(sql, [period], |(charger, sequence): (ChargerId, u32)| {
            let (first, last) = ranges.entry(charger).or_insert((sequence, sequence));
            (*first, *last) = (sequence.min(*first), sequence.max(*last));
            Ok(())
        })?;
        let (mut drivers, mut chargers) = (HashMap::<_, SalesTotal>::new(), BTreeMap::<_, (i64, i64)>::new());
        let mut add_row = |row: (_, _, _, _, _, i64, i64, i64, i64)| {
            let (charger, sequence, driver, start_time, tariff, session_count, energy_wh, cost_minor, vat_minor) = row;
            let (paid_wh, returned_wh, duration_minutes) = Default::default();
            let session =
                Session { charger, sequence, driver, start_time, paid_wh, tariff, returned_wh, duration_minutes };
            drivers.entry(driver).or_default().add_session(&session, [energy_wh, cost_minor, vat_minor]);
            let total = chargers.entry((charger, tariff)).or_default();
            *total = (total.0 + session_count, total.1 + energy_wh);
            Ok(())
        };
        for (charger, (first, last)) in self.treasury.progress.track("checking sessions", BTreeMap::from_iter(ranges)) {
            self.treasury.visit_rows(SESSIONS_SQL, (charger, first, last, period), &mut add_row)?;
        }
        self.treasury.visit_rows(LATE_CLOSES_SQL, [period], add_row)?;
        Ok(SessionSums { drivers: drivers.into_iter().collect(), chargers })
    }

    fn load_charger_totals(self, period: u32) -> Result<BTreeMap<(ChargerId, u32), (i64, i64)>> {
        let sql = "SELECT charger, tariff, session_count, delivered_wh - coalesce(energy_wh, 0)
                   FROM charger_totals LEFT JOIN unmatched_sales USING (period, charger, tariff) WHERE period = ?";
        let rows = self.treasury.query_rows(sql, [period])?.into_iter();
        Ok(rows.map(|(charger, tariff, count, energy_wh)| ((charger, tariff), (count, energy_wh))).collect())
    }

    /// Takes the open period's sessions as they are, after a migration or the first tariff.
    pub fn store_baseline(self) -> Result<()> {
        self.treasury.execute("DELETE FROM unmatched_sales WHERE period IN open_period", [])?;
        let period = Periods::new(self.treasury).resolve_period(None)?;
        let sums = self.sum_sessions(period)?;
        for (driver, total) in sums.drivers {
            let sql = "UPDATE driver_totals SET checksum = ? WHERE period IN open_period AND driver = ?";
            self.treasury.execute(sql, (total.checksum, driver))?;
        }
        for ((charger, tariff), (_, energy_wh)) in self.load_charger_totals(period)? {
            let unmatched_wh = energy_wh - sums.chargers.get(&(charger, tariff)).map_or(0, |total| total.1);
            let sql = "INSERT INTO unmatched_sales SELECT period, ?1, ?2, ?3 FROM open_period WHERE ?3 != 0";
            self.treasury.execute(sql, (charger, tariff, unmatched_wh))?;
        }
        Ok(())
    }

    /// Reads every session, payment and journal entry of `period`. For the open one it also checks all copied amounts,
    /// and computes every member's position again. The sessions of a period that an earlier release has closed have
    /// no checksums, and are not read.
    pub fn check_rows(self, period: u32) -> Result<Vec<Discrepancy>> {
        let is_open = period == Periods::new(self.treasury).resolve_period(None)?;
        let mut discrepancies = Vec::new();
        let mut add_damage = |table, basis, keys| discrepancies.extend(describe_damage(table, basis, keys));
        if is_open || PeriodCloses::new(self.treasury).find_close(period)?.is_some() {
            let sums = self.sum_sessions(period)?;
            let sql =
                "SELECT driver, delivered_wh, cost_minor, vat_minor, checksum % ? FROM driver_totals WHERE period = ?";
            let build_total = |(driver, delivered_wh, cost_minor, vat_minor, checksum)| {
                (driver, SalesTotal { delivered_wh, cost_minor, vat_minor, checksum })
            };
            let totals =
                self.treasury.query_rows(sql, (CHECKSUM_MODULUS, period))?.into_iter().map(build_total).collect();
            let drivers = list_different_keys([&sums.drivers, &totals]).into_iter().map(|it| format!("driver={it}"));
            add_damage("sessions", "driver_totals", drivers.collect());
            let [computed, stored] = crate::SaleTermIndex::new(self.treasury).recompute_totals(period)?;
            for (table, keys) in [
                ("charger_totals", list_different_keys([&sums.chargers, &self.load_charger_totals(period)?])),
                ("tariff_totals", list_different_keys([&computed, &stored])),
            ] {
                let keys = keys.into_iter().map(|(charger, tariff)| format!("charger={charger}, tariff={tariff}"));
                add_damage(table, "sessions", keys.collect());
            }
            add_damage("payments", "the journal", self.treasury.query_rows(DIFFERENT_PAYMENTS_SQL, [period])?);
        }
        add_damage("journal", "account_totals", self.treasury.query_rows(DIFFERENT_ACCOUNTS_SQL, [period])?);
        if is_open {
            for (table, sql) in COPIED_AMOUNTS {
                add_damage(table, "what was entered", self.treasury.query_rows(sql, [])?);
            }
            add_damage("credit", "the members' positions", self.list_different_members()?);
        }
        Ok(discrepancies)
    }

    fn list_different_members(self) -> Result<Vec<String>> {
        let (reader, mut keys) = (InputReader::new(self.treasury)?, Vec::new());
        let (mut done_count, total_count) = (0, self.treasury.query_row("SELECT count(*) FROM balances", [])?);
        let sql =
            "SELECT coalesce(member_id, '#' || driver), coalesce(credit_minor, 0), coalesce(written_off_minor, 0),
                          coalesce(overdraft_minor, 0)
                   FROM (SELECT member_id, driver FROM balances LEFT JOIN members USING (driver)
                         UNION SELECT member_id, driver FROM receivables JOIN members ON member_id = member)
                   LEFT JOIN credit USING (driver)";
        self.treasury.visit_rows(
            sql,
            [],
            |(key, credit_minor, written_off_minor, overdraft_minor): (String, _, _, _)| {
                done_count += 1;
                self.treasury.progress.count_step("checking positions", done_count, total_count);
                let (owner, positions) = (Members::new(self.treasury).get_member(&key)?, Positions::new(self.treasury));
                let (inputs, refunds) = reader.read_inputs(&owner)?;
                let (position, stored) = (compute_position(&inputs), positions.load_position(owner.driver)?);
                let sums_minor = (
                    position.lots.sum_value_minor(),
                    compute_unsettled_minor(&position.terms),
                    position.overdraft.sum_value_minor(),
                );
                let is_equal = sums_minor == (credit_minor, written_off_minor, overdraft_minor)
                    && (position.lots, position.terms) == (stored.lots, stored.terms)
                    && position.receivable_minor == positions.load_receivable_minor(&owner)?
                    && refunds.iter().map(|refund| refund.amount_minor).eq(position.refunds_minor);
                keys.extend((!is_equal).then(|| format!("member={key}")));
                Ok(())
            },
        )?;
        Ok(keys)
    }
}
