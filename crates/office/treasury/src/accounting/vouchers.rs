//! Books vouchers. What a voucher contributes to each account is a function of its row, so the order in which sales,
//! blocks and redemptions become known changes no balance.

use std::collections::{HashMap, HashSet};

use cowbridge_office::{AcceptedRedemption, AccountReader, Office, Vouchers, normalize_identifier};
use cowbridge_protocol::{ChargerId, DriverId, PrivateRecord, RecordNumber, VoucherHash};
use serde_bytes::ByteBuf;

use crate::accounting::inflows::Inflows;
use crate::reports::vouchers::{VoucherRow, VoucherState};
use crate::{Account, Journal, LateSaleIndex, Result, Treasury, VoucherReports};

#[derive(Debug, thiserror::Error)]
pub enum VoucherError {
    #[error("there is no voucher batch={0:?}; see `office vouchers list`")]
    UnknownBatch(String),
    #[error("batch={batch} has no voucher number={number}")]
    UnknownNumber { batch: String, number: u16 },
    #[error("voucher {serial} is {state}, and cannot be {action}")]
    WrongState { serial: String, state: &'static str, action: &'static str },
    #[error("no voucher of batch={batch} can be {action}")]
    EmptySelection { batch: String, action: &'static str },
    #[error("no voucher batch has seller={0:?}; see `office vouchers sellers`")]
    UnknownSeller(String),
    #[error("reference={reference:?} has already settled amount_minor={amount_minor} of seller={seller:?}")]
    ReferenceReused { reference: String, seller: String, amount_minor: i64 },
}

/// The kind, the debited and the credited account, and one voucher's running total. A redemption debits `SoldVouchers`
/// when it credits its driver, and the last two cover that debit where no sale does.
const POSTINGS: [(&str, Account, Account, &str); 5] = [
    ("voucher sold", Account::OwedBySellers, Account::SoldVouchers, "is_sold * value_minor"),
    ("voucher commission", Account::VoucherCommissions, Account::OwedBySellers, "is_sold * commission_minor"),
    ("voucher refund", Account::SoldVouchers, Account::Cash, "is_refunded * value_minor"),
    ("voucher in doubt", Account::VouchersInDoubt, Account::SoldVouchers, "(state = 'in_doubt') * value_minor"),
    (
        "voucher written off",
        Account::Losses,
        Account::SoldVouchers,
        "max(0, redemption_count + is_refunded - is_sold - (state = 'in_doubt')) * value_minor",
    ),
];

const SELECTION_SQL: &str = "batch = ?1 AND number IN (SELECT value FROM json_each(?2))";

/// A decision of the treasurer about some vouchers of one batch.
#[derive(Clone, Copy, Debug, serde::Deserialize, Eq, PartialEq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum VoucherDecision {
    /// The seller has sold them, or answers for them.
    Sell,
    /// Takes back a `Sell`.
    Unsell,
    Block,
    /// The cooperative bears redeemed vouchers that nobody has paid for.
    WriteOff,
    /// The buyers have got their money back in cash.
    Refund,
}

impl VoucherDecision {
    pub fn get_participle(self) -> &'static str {
        match self {
            Self::Sell => "recorded as sold",
            Self::Unsell => "recorded as unsold",
            Self::Block => "blocked",
            Self::WriteOff => "written off",
            Self::Refund => "refunded",
        }
    }

    /// Returns whether the decision applies to `row` if the treasurer names its number. A repetition changes nothing.
    fn is_allowed(self, row: &VoucherRow) -> bool {
        use VoucherState::*;
        match self {
            Self::Sell | Self::Block => true,
            Self::Unsell => matches!(row.state, Unsold | Sold | Blocked | SoldAndBlocked),
            Self::WriteOff => matches!(row.state, InDoubt | WrittenOff | Redeemed) && !row.is_refunded,
            Self::Refund => matches!(row.state, SoldAndBlocked | Refunded),
        }
    }

    /// Returns whether the decision applies to `row` if the treasurer names only its batch.
    fn is_default(self, row: &VoucherRow) -> bool {
        match self {
            Self::Sell => row.state == VoucherState::Unsold,
            Self::Unsell => row.state == VoucherState::Sold,
            Self::Block => !row.is_reported_sold,
            Self::WriteOff => row.state == VoucherState::InDoubt,
            Self::Refund => row.state == VoucherState::SoldAndBlocked,
        }
    }

    fn get_assignment(self) -> &'static str {
        match self {
            Self::Sell => "is_reported_sold = 1, is_written_off = 0",
            Self::Unsell => "is_reported_sold = 0",
            Self::Block => "is_blocked = 1",
            Self::WriteOff => "is_reported_sold = 0, is_written_off = 1",
            Self::Refund => "is_refunded = 1",
        }
    }
}

#[derive(Clone, Copy)]
pub struct VoucherBooks<'a> {
    treasury: &'a Treasury,
}

impl<'a> VoucherBooks<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Applies the SQL `assignment` to the vouchers `numbers` of `batch`, and posts the differences.
    fn update_vouchers(self, batch: &str, numbers: &[u16], assignment: &str, time: i64) -> Result<()> {
        let selection = (batch, serde_json::to_string(numbers)?);
        let sums = POSTINGS.map(|posting| format!("coalesce(sum({}), 0)", posting.3)).join(", ");
        let sql = format!("SELECT json_array({sums}), min(seller) FROM voucher_states WHERE {SELECTION_SQL}");
        let read_totals = || -> Result<(Vec<i64>, String)> {
            let (json, seller): (String, String) = self.treasury.query_row(&sql, selection.clone())?;
            Ok((serde_json::from_str(&json)?, seller))
        };
        let (old_totals_minor, seller) = read_totals()?;
        self.treasury.execute(&format!("UPDATE vouchers SET {assignment} WHERE {SELECTION_SQL}"), selection.clone())?;
        let changes_minor = read_totals()?.0.into_iter().zip(old_totals_minor).map(|(new, old)| new - old);
        for ((kind, debit, credit, _), change_minor) in POSTINGS.into_iter().zip(changes_minor) {
            let entry = Journal::new(self.treasury).begin_entry(kind, time).with_party(&seller).with_reference(batch);
            entry.post(debit, credit, change_minor)?;
        }
        Ok(())
    }

    /// Stores the record `number` if it is a page or a block. A repetition changes nothing.
    pub fn store_record(self, office: &Office, number: RecordNumber, time: i64) -> Result<()> {
        if let Some((page, terms)) = Vouchers::new(office).read_page(number) {
            let issue_time = AccountReader::new(office).find_signing_time(number).unwrap_or(time);
            let (batch, seller) = (&terms.batch, &terms.seller);
            let row = (batch, seller, page.amount_wh, page.value_minor, terms.commission_minor, issue_time);
            let sql = "INSERT INTO voucher_batches VALUES (?, ?, ?, ?, ?, ?)
                       ON CONFLICT DO UPDATE SET issue_time = min(issue_time, excluded.issue_time)";
            self.treasury.execute(sql, row)?;
            for (hash, voucher_number) in page.hashes.iter().zip(&terms.numbers) {
                let sql = "INSERT INTO vouchers (batch, number, record, charger) VALUES (?1, ?2, ?3, ?4)
                           ON CONFLICT DO UPDATE SET record = ?3, charger = ?4 WHERE record < ?3";
                self.treasury.execute(sql, (batch, voucher_number, number, page.charger))?;
                let sql = "INSERT OR IGNORE INTO voucher_hashes VALUES (?, ?, ?, ?)";
                self.treasury.execute(sql, (hash.0, batch, voucher_number, page.charger))?;
            }
            return self.apply_blocks(&page.hashes, time);
        }
        if let Some(PrivateRecord::VoucherBlock(block)) = office.get_node().get_replica().read_private_record(number) {
            for hash in &block.hashes {
                self.treasury.execute("INSERT OR IGNORE INTO blocked_voucher_hashes VALUES (?)", [hash.0])?;
            }
            self.apply_blocks(&block.hashes, time)?;
        }
        Ok(())
    }

    fn apply_blocks(self, hashes: &[VoucherHash], time: i64) -> Result<()> {
        let sql = "SELECT batch, number FROM voucher_hashes JOIN blocked_voucher_hashes USING (hash)
                   JOIN vouchers USING (batch, number) WHERE hash = ? AND NOT is_blocked";
        for hash in hashes {
            if let Some((batch, number)) = self.treasury.find_row::<(String, u16)>(sql, [hash.0])? {
                self.update_vouchers(&batch, &[number], VoucherDecision::Block.get_assignment(), time)?;
            }
        }
        Ok(())
    }

    /// Books the final and the accepted redemptions that are new. Call it after the balances of their drivers have been stored.
    pub fn book_redemptions(self, office: &Office, time: i64) -> Result<()> {
        for AcceptedRedemption { charger, hash, driver, .. } in
            LateSaleIndex::new(self.treasury).list_accepted_redemptions()?
        {
            if self.treasury.query_row("SELECT ? NOT IN (SELECT hash FROM voucher_redemptions)", [hash.0])? {
                self.book_redemption(charger, hash, driver, time)?;
            }
        }
        let sql = "SELECT charger, count(*) FROM voucher_redemptions
                   WHERE hash NOT IN (SELECT hash FROM accepted_redemptions) GROUP BY charger";
        let booked_counts: HashMap<ChargerId, usize> = self.treasury.query_rows(sql, [])?.into_iter().collect();
        for (charger, redemptions) in Vouchers::new(office).list_redemptions() {
            if booked_counts.get(&charger) == Some(&redemptions.len()) {
                continue;
            }
            let sql = "SELECT hash FROM voucher_redemptions WHERE charger = ?";
            let rows = self.treasury.query_rows::<(ByteBuf,)>(sql, [charger])?;
            let booked = HashSet::<Vec<u8>>::from_iter(rows.into_iter().map(|(hash,)| hash.into_vec()));
            for (hash, driver) in redemptions.filter(|(hash, _)| !booked.contains(&hash.0[..])) {
                self.book_redemption(charger, hash, driver, time)?;
            }
        }
        Inflows::new(self.treasury).order_redemptions(office)
    }

    fn book_redemption(self, charger: ChargerId, hash: VoucherHash, driver: DriverId, time: i64) -> Result<()> {
        let sql = "SELECT batch, number, amount_wh, value_minor FROM voucher_hashes JOIN voucher_batches USING (batch)
                   WHERE hash = ?";
        let (batch, number, amount_wh, value_minor): (String, u16, i64, i64) =
            self.treasury.query_row(sql, [hash.0])?;
        let sql = "INSERT INTO voucher_redemptions (hash, charger, driver, last_grant)
                   SELECT ?1, ?2, ?3, coalesce(max(record), -1) FROM grants WHERE driver = ?3";
        self.treasury.execute(sql, (hash.0, charger, driver))?;
        let serial = format_serial(&batch, number);
        let entry = Journal::new(self.treasury).begin_entry("voucher redeemed", time).with_driver(driver)?;
        let entry = entry.with_reference(&serial).with_energy(amount_wh);
        entry.post(Account::SoldVouchers, Account::PrepaidCredit, value_minor)?;
        self.update_vouchers(&batch, &[number], "redemption_count = redemption_count + 1", time)
    }

    /// Applies `decision` to `numbers`, or without them to the vouchers of `batch` that it usually concerns. Returns those
    /// vouchers in their new state. The caller signs a block.
    pub fn decide_vouchers(
        self,
        batch: &str,
        numbers: Option<&[u16]>,
        decision: VoucherDecision,
        time: i64,
    ) -> Result<Vec<VoucherRow>> {
        let (reports, action) = (VoucherReports::new(self.treasury), decision.get_participle());
        let mut rows = reports.list_vouchers(batch, numbers)?;
        let batch = rows.first().map_or(batch.into(), |row| row.batch.clone());
        rows.retain(|row| numbers.is_some() || decision.is_default(row));
        if let Some(row) = rows.iter().find(|row| !decision.is_allowed(row)) {
            let (serial, state) = (format_serial(&batch, row.number), row.state.get_name());
            return Err(VoucherError::WrongState { serial, state, action }.into());
        }
        if rows.is_empty() {
            return Err(VoucherError::EmptySelection { batch, action }.into());
        }
        let numbers = Vec::from_iter(rows.iter().map(|row| row.number));
        self.update_vouchers(&batch, &numbers, decision.get_assignment(), time)?;
        reports.list_vouchers(&batch, Some(&numbers))
    }

    /// Returns each hash of `rows`, with its charger.
    pub fn list_hashes(self, rows: &[VoucherRow]) -> Result<Vec<(ChargerId, VoucherHash)>> {
        let (sql, mut hashes) = ("SELECT charger, hash FROM voucher_hashes WHERE batch = ? AND number = ?", Vec::new());
        for row in rows {
            for (charger, hash) in self.treasury.query_rows::<(ChargerId, ByteBuf)>(sql, (&row.batch, row.number))? {
                hashes.push((charger, cowbridge_protocol::codec::decode(&hash)?));
            }
        }
        Ok(hashes)
    }

    /// Books money that `seller` has handed over, once for each `reference`. A negative amount goes to the seller.
    pub fn settle_seller(self, seller: &str, amount_minor: i64, reference: &str, time: i64) -> Result<()> {
        let sql = "SELECT seller FROM voucher_batches WHERE seller = ? LIMIT 1";
        let known_seller = self.treasury.find_row::<String>(sql, [seller])?;
        let (seller, reference) =
            (known_seller.ok_or(VoucherError::UnknownSeller(seller.into()))?, normalize_identifier(reference));
        let sql = "SELECT seller, amount_minor FROM voucher_settlements WHERE reference = ?";
        match self.treasury.find_row::<(String, i64)>(sql, [&reference])? {
            Some(booked) if booked == (seller.clone(), amount_minor) => Ok(()),
            Some((seller, amount_minor)) => {
                Err(VoucherError::ReferenceReused { reference, seller, amount_minor }.into())
            }
            None => {
                let row = (&reference, &seller, amount_minor, time);
                self.treasury.execute("INSERT INTO voucher_settlements VALUES (?, ?, ?, ?)", row)?;
                let entry = Journal::new(self.treasury).begin_entry("voucher settlement", time).with_party(&seller);
                entry.with_reference(&reference).post(Account::Cash, Account::OwedBySellers, amount_minor)
            }
        }
    }
}

/// Returns the public name of a voucher, which is printed beside its secret code.
pub fn format_serial(batch: &str, number: u16) -> String {
    format!("{batch}-{number:03}")
}
