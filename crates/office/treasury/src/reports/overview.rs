//! Summaries for the console: the work that is waiting, the periods, and all that is known about one charger.

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::banking::BankTransactionRow;
use crate::{
    ChargerRow, DAY_S, DEFAULT_WAITING_DAYS, Dispute, Disputes, Grants, HeldPayments, Members, Result, SearchPattern,
    Searcher, Tenure, Tenures, Treasury, TreasuryError,
};

#[derive(Debug, Deserialize, Serialize)]
pub struct Backlog {
    pub member_count: usize,
    pub unmatched_count: usize,
    pub unmatched_minor: i64,
    pub last_import_time: Option<i64>,
    pub open_dispute_count: usize,
    /// The last close, or else the first journal entry.
    pub period_start_time: Option<i64>,
    /// Accounts that have been blocked for the default waiting time.
    pub closable_members: Vec<String>,
    /// Closed accounts whose credit is neither refunded nor forfeited.
    pub unsettled_members: Vec<String>,
    /// Whether changes wait for the treasurer after a restore.
    pub is_on_hold: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PeriodRow {
    pub period: u32,
    /// `None` for the open period.
    pub close_time: Option<i64>,
}

/// A driver who has or had credit at a convicted or retired charger.
#[derive(Debug, Deserialize, Serialize)]
pub struct AffectedDriver {
    pub member: String,
    pub name: Option<String>,
    pub replaced_wh: i64,
    pub waiting_wh: i64,
    pub in_doubt_wh: i64,
    /// Payments without a close.
    pub unclosed_wh: i64,
    /// Given for credit in doubt, by make-goods and disputes.
    pub compensated_wh: i64,
    pub is_closed: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ChargerDetails {
    pub row: ChargerRow,
    pub payee: Option<String>,
    pub address: Option<String>,
    /// Withheld in closed periods, and neither released nor forfeited.
    pub undecided_minor: i64,
    /// Withheld in the open period.
    pub open_withheld_minor: i64,
    pub affected_drivers: Vec<AffectedDriver>,
    /// Oldest first.
    pub former_tenures: Vec<Tenure>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct RefundRow {
    /// The refunded payment. `None` for the credit of a closed account.
    pub reference: Option<String>,
    pub amount_minor: i64,
    /// The bank order that pays it, once there is one.
    pub file_id: Option<String>,
    /// The state of its transfer in that order. `None` if it was marked as paid.
    pub transfer_state: Option<String>,
}

/// What concerns one member, and is on no statement.
#[derive(Debug, Deserialize, Serialize)]
pub struct OpenItems {
    /// Transactions that wait for a clerk, and name the member or have the member's name as the payer.
    pub transactions: Vec<BankTransactionRow>,
    /// The references of the payments that wait for the end of a restore.
    pub held_references: Vec<String>,
    pub disputes: Vec<Dispute>,
    pub refunds: Vec<RefundRow>,
}

#[derive(Clone, Copy)]
pub struct Overviews<'a> {
    treasury: &'a Treasury,
}

impl<'a> Overviews<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn list_open_items(self, member: &str) -> Result<OpenItems> {
        let drivers = Members::new(self.treasury).list_drivers(member)?;
        let member = Members::new(self.treasury).get_member(member)?;
        let pattern = member.name.as_deref().map(SearchPattern::new);
        let mut transactions = Searcher::new(self.treasury).list_waiting_transactions()?;
        transactions.retain(|row| {
            let mut named_ids = row.referenced_members.lines().chain(row.member_id.as_deref());
            named_ids.any(|id| Some(id) == member.member_id.as_deref())
                || pattern.as_ref().is_some_and(|pattern| pattern.matches(&row.name))
        });
        let (mut held_references, mut disputes) = (Vec::new(), Vec::new());
        for driver in drivers {
            disputes.extend(Disputes::new(self.treasury).list_disputes_of(Some(driver))?);
            let collectable = HeldPayments::new(self.treasury).list_collectable(driver)?;
            let payments = Grants::new(self.treasury).list_uncollected_payments(driver)?.into_iter();
            let held = payments.filter(|payment| collectable.iter().all(|other| other.id != payment.id));
            held_references.extend(held.map(|payment| payment.reference));
        }
        // A cancelled refund has an empty `file_id`. One that the bank has returned is paid again as a return.
        let sql = "SELECT *, (SELECT state FROM bank_transfers JOIN transfer_payables USING (end_to_end_id)
                              WHERE file_id = payables.file_id AND payable = payables.id) AS transfer_state
                   FROM payables WHERE file_id IS NOT '' AND id IN (
                       SELECT id FROM payables WHERE kind = 'refund' AND member_id = ?1
                       UNION SELECT id FROM bank_transfers CROSS JOIN payables ON member_id IS NULL AND reference = return_id
                       WHERE return_id IS NOT NULL AND destination -> 'holder' = json(?2))
                   ORDER BY id DESC";
        let holder = serde_json::to_string(&crate::banking::AccountHolder::Member(member.format_key()))?;
        let refunds = self.treasury.query_rows(sql, (member.format_key(), holder))?;
        Ok(OpenItems { transactions, held_references, disputes, refunds })
    }

    pub fn get_backlog(self, time: i64) -> Result<Backlog> {
        let (member_count, unmatched_count, unmatched_minor, last_import_time, period_start_time, is_on_hold) =
            self.treasury.query_row(
                "SELECT (SELECT count(*) FROM members), count(*), coalesce(sum(abs(amount_minor)), 0),
                    (SELECT max(time) FROM bank_imports),
                    coalesce((SELECT max(close_time) FROM periods), (SELECT time FROM journal ORDER BY entry LIMIT 1)),
                    (SELECT held_payment_id IS NOT NULL FROM status)
             FROM bank_transactions WHERE state IN ('unmatched', 'doubtful')",
                [],
            )?;
        // The duties close removed phones, and return their credit.
        let select_members = |condition, shared_sql| {
            format!(
                "SELECT key FROM (
                     SELECT coalesce(member_id, '#' || driver) AS key, block_time FROM balances LEFT JOIN credit USING (driver)
                     LEFT JOIN members USING (driver) WHERE {condition} AND driver NOT IN (SELECT driver FROM phones)
                     UNION ALL SELECT member_id, max(block_time) FROM phones JOIN balances USING (driver)
                     GROUP BY member_id HAVING {shared_sql})
                 ORDER BY block_time"
            )
        };
        let latest_block_time = time - i64::from(DEFAULT_WAITING_DAYS) * DAY_S;
        Ok(Backlog {
            member_count,
            unmatched_count,
            unmatched_minor,
            last_import_time,
            open_dispute_count: Disputes::new(self.treasury).count_open_disputes()?,
            period_start_time,
            closable_members: self.treasury.query_rows(
                &select_members(
                    "NOT is_closed AND block_time <= ?1",
                    "member_id NOT IN closed_members AND count(block_time) = count(*) AND max(block_time) <= ?1",
                ),
                [latest_block_time],
            )?,
            unsettled_members: self.treasury.query_rows(
                &select_members(
                    "is_closed AND written_off_minor > 0",
                    "member_id IN closed_members AND member_id NOT IN (SELECT member_id FROM balance_settlements)
                     AND (SELECT sum(amount_minor) FROM balance_entries WHERE member_id = phones.member_id) != 0",
                ),
                [],
            )?,
            is_on_hold,
        })
    }

    /// Returns the number of the journal's last entry, or 0.
    pub fn get_last_journal_entry(self) -> Result<i64> {
        self.treasury.query_row("SELECT coalesce(max(entry), 0) FROM journal", [])
    }

    /// Newest first.
    pub fn list_periods(self) -> Result<Vec<PeriodRow>> {
        self.treasury.query_rows(
            "SELECT period, close_time FROM all_periods LEFT JOIN periods USING (period) ORDER BY period DESC",
            [],
        )
    }

    pub fn describe_charger(self, row: ChargerRow) -> Result<ChargerDetails> {
        let sql = "SELECT charger, payee, nullif(concat_ws(', ', address, city), ''),
                   (SELECT coalesce(sum(amount_minor), 0) FROM withheld_payouts WHERE charger = chargers.charger),
                   iif(standing = 'convicted' OR charger IN (SELECT charger FROM misdated_sales),
                       (SELECT coalesce(sum(withheld_minor), 0) FROM open_payouts WHERE name = ?1), 0)
                   FROM chargers LEFT JOIN sites USING (name) WHERE name = ?1";
        let (charger, payee, address, undecided_minor, open_withheld_minor): (ChargerId, _, _, _, _) =
            self.treasury.find_row(sql, [&row.name])?.ok_or_else(|| TreasuryError::UnknownCharger(row.name.clone()))?;
        let affected_drivers = self.treasury.query_rows(
            "SELECT coalesce(member_id, '#' || driver) AS member, name, sum(replaced_wh) AS replaced_wh,
                    sum(waiting_wh) AS waiting_wh, sum(in_doubt_wh) AS in_doubt_wh, sum(unclosed_wh) AS unclosed_wh,
                    sum(compensated_wh) AS compensated_wh,
                    EXISTS (SELECT 1 FROM balances WHERE balances.driver = credit.driver AND is_closed) AS is_closed
             FROM (SELECT driver, 0 AS replaced_wh, waiting_wh + replaceable_wh AS waiting_wh, in_doubt_wh, unclosed_wh,
                          0 AS compensated_wh
                   FROM stranded_credit WHERE charger = ?1
                   UNION ALL SELECT driver, amount_wh, 0, 0, 0, 0 FROM grants WHERE stranded_at = ?1
                   UNION ALL SELECT driver, 0, 0, 0, 0, energy_wh FROM compensations WHERE charger = ?1) AS credit
             LEFT JOIN members USING (driver) GROUP BY driver ORDER BY sum(in_doubt_wh + unclosed_wh) DESC, driver",
            [charger],
        )?;
        let former_tenures = Tenures::new(self.treasury).list_tenures(charger)?;
        Ok(ChargerDetails {
            row,
            payee,
            address,
            undecided_minor,
            open_withheld_minor,
            affected_drivers,
            former_tenures,
        })
    }
}
