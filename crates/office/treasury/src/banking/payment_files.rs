//! Pays what the cooperative owes, with one transfer per payee.

use std::collections::BTreeMap;

use cowbridge_bank::{CreditTransfer, Party, PaymentOrder, PostalAddress};
use jiff::Timestamp;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use super::accounts::is_country_code;
use super::transfers::FILE_ID_PREFIX;
use super::{
    AccountHolder, BankAccount, BankAccounts, BankTransactionRow, BankTransactions, BankingError, TransferState,
    Transfers,
};
use crate::{Account, HostStatements, Members, Paged, Payable, PayableKind, Payouts, Prices, Result, Treasury};

const PAYMENT_FILES_SQL: &str = "SELECT file_id, time, transfer_count, total_minor, sum(state = 'written') AS written_count,
    sum(state = 'executed') AS executed_count, sum(state = 'rejected') AS rejected_count,
    sum(state = 'returned') AS returned_count
    FROM payment_files JOIN bank_transfers USING (file_id) GROUP BY payment_files.rowid ORDER BY payment_files.rowid DESC";

#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Destination {
    pub name: String,
    /// `None` for the payer of an unmatched payment, and for a charger without a payee.
    pub holder: Option<AccountHolder>,
    /// The account that the money came from. It applies if `holder` has no bank account.
    payer_iban: Option<String>,
}

impl Destination {
    pub(super) fn rank_similarity(&self, other: &Self) -> [bool; 3] {
        [self.holder == other.holder, self.payer_iban == other.payer_iban, self.name == other.name]
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PlannedTransfer {
    pub destination: Destination,
    pub account: Option<BankAccount>,
    /// The sum of the payables. Corrections can make it negative.
    pub amount_minor: i64,
    pub text: String,
    pub payable_ids: Vec<i64>,
    /// A debit that waits for a clerk, and may have taken back the money that this would repay.
    pub blocking_debit_id: Option<String>,
    /// See [`Payable::unrecalled_wh`].
    pub unrecalled_wh: Option<i64>,
}

impl PlannedTransfer {
    /// Other transfers stay owed, and are added to the payee's next one.
    pub fn is_payable(&self) -> bool {
        self.account.is_some()
            && self.amount_minor > 0
            && self.blocking_debit_id.is_none()
            && self.unrecalled_wh.is_none()
    }

    /// Returns why it is not payable, or why the bank may reject it.
    pub fn find_problem(&self) -> Option<String> {
        match (&self.account, &self.blocking_debit_id) {
            _ if self.amount_minor < 0 => Some("the payee owes this amount".into()),
            (None, _) => Some("it has no bank account".into()),
            (_, Some(id)) => Some(format!("the unmatched debit {id} may have taken this money back")),
            _ if self.unrecalled_wh.is_some() => self.unrecalled_wh.map(crate::describe_awaited_recall),
            (Some(account), _) => {
                account.town.is_none().then(|| "its account has no town, which banks may require".into())
            }
        }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PaymentFile {
    pub file_id: String,
    pub time: i64,
    pub transfer_count: u32,
    pub total_minor: i64,
    pub written_count: u32,
    pub executed_count: u32,
    pub rejected_count: u32,
    pub returned_count: u32,
}

impl PaymentFile {
    /// Returns, for example, `3 executed, 1 rejected`.
    pub fn describe_states(&self) -> String {
        let counts = [
            (self.written_count, "written"),
            (self.executed_count, "executed"),
            (self.rejected_count, "rejected"),
            (self.returned_count, "returned"),
        ];
        Vec::from_iter(counts.iter().filter(|(count, _)| *count > 0).map(|(count, state)| format!("{count} {state}")))
            .join(", ")
    }
}

fn create_party(name: &str, account: &BankAccount, default_country: &str) -> Result<Party> {
    let country = account.country.as_deref().unwrap_or(default_country).into();
    let address = account.town.clone().map(|town| PostalAddress { town, country });
    Ok(Party { name: name.into(), iban: account.iban.parse()?, address })
}

fn describe_payable(payable: &Payable) -> String {
    match payable.kind {
        PayableKind::Payout => format!("Charging payout period {}", payable.period),
        PayableKind::Refund => "Refund of charging credit".into(),
        PayableKind::Return => format!("Return of {}", payable.reference.as_deref().unwrap_or_default()),
    }
}

/// A lost transfer names its member but no account, and must cancel that member's refunds to any account. If it leaves
/// a rest that could belong to several accounts, the treasurer chooses one.
fn offset_overpaid_refunds(groups: &mut BTreeMap<Destination, Vec<Payable>>) {
    let sum_minor = |payables: &[Payable]| payables.iter().map(|payable| payable.amount_minor).sum::<i64>();
    let is_overpaid = |destination: &Destination, payables: &mut Vec<Payable>| {
        matches!(destination.holder, Some(AccountHolder::Member(_))) && sum_minor(payables) < 0
    };
    for (overpaid, mut payables) in Vec::from_iter(groups.extract_if(.., is_overpaid)) {
        let owed = groups.iter().filter(|(other, refunds)| other.holder == overpaid.holder && sum_minor(refunds) > 0);
        let equal = owed.clone().find(|(_, refunds)| sum_minor(refunds) == -sum_minor(&payables));
        let targets =
            equal.map_or_else(|| owed.map(|(other, _)| other.clone()).collect(), |(other, _)| vec![other.clone()]);
        payables.extend(targets.iter().filter_map(|target| groups.remove(target)).flatten());
        let destination = match targets.as_slice() {
            [target] => target.clone(),
            _ => Destination { payer_iban: None, ..overpaid },
        };
        groups.entry(destination).or_default().append(&mut payables);
    }
}

#[derive(Clone, Copy)]
pub struct PaymentFiles<'a> {
    treasury: &'a Treasury,
}

impl<'a> PaymentFiles<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub(super) fn get_destination(self, payable: &Payable) -> Result<Destination> {
        let (transactions, reference) =
            (BankTransactions::new(self.treasury), payable.reference.as_deref().unwrap_or_default());
        let destination = match payable.kind {
            PayableKind::Payout => Destination {
                name: payable.payee.clone().unwrap_or_else(|| "Chargers without a payee".into()),
                holder: payable.payee.clone().map(AccountHolder::Host),
                payer_iban: None,
            },
            PayableKind::Refund => {
                let member =
                    Members::new(self.treasury).get_member(payable.member_id.as_deref().unwrap_or_default())?;
                // An account that has not paid everything may be somebody else's, so the treasurer must choose. The
                // unspent credit is the newest, so the bank payments after any other payment must cover it.
                let sql = "WITH collected AS MATERIALIZED (
                               SELECT kind, record, value_minor FROM payments
                               WHERE (member_id = ?1 OR driver = ?3) AND record NOT NULL AND void_kind IS NULL
                               UNION ALL SELECT kind, record, value_minor FROM inflows WHERE kind = 'voucher' AND driver = ?3)
                           SELECT min(iban) FROM bank_transactions WHERE member_id = ?1 AND state = 'credited'
                           HAVING count(DISTINCT iban) = 1 AND sum(amount_minor) >= abs(?2) AND NOT EXISTS (
                               SELECT 1 FROM collected AS other WHERE kind IN ('desk', 'opening', 'voucher') AND abs(?2) >
                               (SELECT total(value_minor) FROM collected WHERE kind = 'bank' AND record > other.record))";
                let payer_iban = match reference {
                    "" => self.treasury.find_row(sql, (&member.member_id, payable.amount_minor, member.driver))?,
                    _ => transactions.find_by_payment(reference)?.map(|transaction| transaction.iban),
                };
                let holder = Some(AccountHolder::Member(member.format_key()));
                Destination { name: member.name.clone().unwrap_or_else(|| member.format_key()), holder, payer_iban }
            }
            PayableKind::Return => {
                let transaction = transactions.get_transaction(reference)?;
                let sql = "SELECT destination FROM bank_transfers WHERE return_id = ?1 OR end_to_end_id = ?2
                           ORDER BY return_id IS NOT ?1";
                match self.treasury.find_row::<String>(sql, (reference, &transaction.order_id))? {
                    Some(json) => serde_json::from_str(&json)?,
                    None => Destination { name: transaction.name, holder: None, payer_iban: Some(transaction.iban) },
                }
            }
        };
        let has_account = self.find_holder_account(&destination)?.is_some();
        Ok(Destination { payer_iban: destination.payer_iban.filter(|_| !has_account), ..destination })
    }

    fn find_holder_account(self, destination: &Destination) -> Result<Option<BankAccount>> {
        destination.holder.as_ref().map_or(Ok(None), |holder| BankAccounts::new(self.treasury).find_account(holder))
    }

    /// A payer's address is the latest one that a statement has given for the account.
    fn find_account(self, destination: &Destination) -> Result<Option<BankAccount>> {
        let Some(iban) = destination.payer_iban.clone().filter(|iban| iban.parse::<cowbridge_bank::Iban>().is_ok())
        else {
            return self.find_holder_account(destination);
        };
        let sql = "SELECT town, country FROM bank_transactions WHERE iban = ? AND town != '' ORDER BY +booking_time DESC LIMIT 1";
        let (town, country) = self.treasury.find_row::<(String, String)>(sql, [&iban])?.unzip();
        Ok(Some(BankAccount { iban, town, country: country.filter(|code| is_country_code(code)), bic: None }))
    }

    fn find_blocking_debit(self, payable: &Payable) -> Result<Option<String>> {
        self.treasury.find_row(
            "SELECT debit.id FROM bank_transactions AS credit CROSS JOIN bank_transactions AS debit INDEXED BY waiting_transactions
             WHERE (credit.id = ?1 OR credit.member_id = ?2) AND credit.amount_minor > 0
             AND debit.state IN ('unmatched', 'doubtful') AND debit.amount_minor < 0 AND debit.order_id = ''
             AND debit.booking_time >= credit.booking_time AND iif(debit.referenced_members = '',
                 -debit.amount_minor - debit.charges_minor = credit.amount_minor OR debit.iban = nullif(credit.iban, ''),
                 debit.referenced_members IN (credit.member_id, credit.referenced_members)) LIMIT 1",
            (&payable.reference, &payable.member_id),
        )
    }

    /// Totals the unpaid payables per payee.
    pub fn plan_transfers(self) -> Result<Vec<PlannedTransfer>> {
        let mut groups: BTreeMap<Destination, Vec<Payable>> = BTreeMap::new();
        for payable in Payouts::new(self.treasury).list_payables()? {
            groups.entry(self.get_destination(&payable)?).or_default().push(payable);
        }
        offset_overpaid_refunds(&mut groups);
        let mut transfers = Vec::new();
        for (destination, payables) in groups {
            let blocking_debit_id =
                payables.iter().find_map(|payable| self.find_blocking_debit(payable).transpose()).transpose()?;
            let mut texts = Vec::from_iter(payables.iter().map(describe_payable));
            texts.dedup();
            transfers.push(PlannedTransfer {
                account: self.find_account(&destination)?,
                blocking_debit_id,
                unrecalled_wh: payables.iter().find_map(|payable| payable.unrecalled_wh),
                destination,
                amount_minor: payables.iter().map(|payable| payable.amount_minor).sum(),
                text: texts.join(", "),
                payable_ids: payables.iter().map(|payable| payable.id).collect(),
            });
        }
        transfers.retain(|transfer| transfer.amount_minor != 0);
        Ok(transfers)
    }

    /// Returns a waiting debit that may have paid a rejected transfer, which a new file would pay again.
    fn find_unsettled_debit(self) -> Result<Option<String>> {
        let transfers = Transfers::new(self.treasury);
        let sql = "SELECT * FROM bank_transactions INDEXED BY waiting_transactions
                   WHERE state IN ('unmatched', 'doubtful') AND amount_minor < 0";
        for debit in self.treasury.query_rows::<BankTransactionRow>(sql, [])? {
            let mut is_unsettled = transfers
                .list_transfers(&debit.order_id)?
                .iter()
                .any(|transfer| transfer.state == TransferState::Rejected);
            for transfer in transfers.list_debited_transfers(&debit)? {
                is_unsettled |= transfers.is_payable_again(&transfer)?;
            }
            if is_unsettled {
                return Ok(Some(debit.id));
            }
        }
        Ok(None)
    }

    /// Stores a pain.001 file with all payable transfers, which are then written.
    pub fn create_file(self, execution_date: Date, time: i64) -> Result<PaymentFile> {
        if let Some(id) = self.find_unsettled_debit()? {
            return Err(BankingError::UnsettledDebit(id).into());
        }
        let debtor = Some(HostStatements::new(self.treasury).get_organization()?)
            .filter(|organization| !organization.name.is_empty())
            .zip(BankAccounts::new(self.treasury).find_account(&AccountHolder::Cooperative)?);
        let (organization, account) = debtor.ok_or(BankingError::NoDebtor)?;
        let iban: cowbridge_bank::Iban = account.iban.parse()?;
        let country = account.country.as_deref().unwrap_or(iban.get_country_code());
        let creation_time = Timestamp::from_second(time).unwrap_or_default();
        // The time keeps IDs unique after a restore has lost some files.
        let file_number: u32 = self.treasury.query_row("SELECT count(*) + 1 FROM payment_files", [])?;
        let file_id = format!("{FILE_ID_PREFIX}{file_number}-{}", creation_time.strftime("%Y%m%d%H%M%S"));
        let (mut transfers, mut total_minor) = (Vec::new(), 0);
        for planned in self.plan_transfers()?.into_iter().filter(PlannedTransfer::is_payable) {
            let end_to_end_id = format!("{file_id}-{}", transfers.len() + 1);
            let account = planned.account.as_ref().expect("a payable transfer has an account");
            self.treasury.execute(
                "INSERT INTO bank_transfers VALUES (?, ?, ?, ?, ?, 'written', NULL, NULL, NULL)",
                (
                    &end_to_end_id,
                    serde_json::to_string(&planned.destination)?,
                    &file_id,
                    &account.iban,
                    planned.amount_minor,
                ),
            )?;
            for id in &planned.payable_ids {
                self.treasury.execute("INSERT INTO transfer_payables VALUES (?, ?)", (&end_to_end_id, id))?;
            }
            total_minor += Payouts::new(self.treasury).settle_payables(
                &planned.payable_ids,
                &file_id,
                Account::PaymentsInTransit,
                time,
            )?;
            let creditor = create_party(&planned.destination.name, account, country)?;
            transfers.push(CreditTransfer {
                end_to_end_id,
                creditor,
                amount_minor: planned.amount_minor.unsigned_abs(),
                text: planned.text,
            });
        }
        if transfers.is_empty() {
            return Err(BankingError::NothingToPay.into());
        }
        let transfer_count = transfers.len() as u32;
        let order = PaymentOrder {
            message_id: file_id.clone(),
            creation_time,
            execution_date,
            debtor: create_party(&organization.name, &account, country)?,
            debtor_bic: account.bic.as_deref().map(str::parse).transpose()?,
            transfers,
        };
        let contents = order.format_xml(Prices::new(self.treasury).get_currency()?.to_unit());
        self.treasury.execute(
            "INSERT INTO payment_files VALUES (?, ?, ?, ?, ?)",
            (&file_id, time, transfer_count, total_minor, contents),
        )?;
        self.treasury.query_row(&format!("{PAYMENT_FILES_SQL} LIMIT 1"), [])
    }

    /// Newest first.
    pub fn list_files(self, page_index: u32) -> Result<Paged<PaymentFile>> {
        self.treasury.query_page(PAYMENT_FILES_SQL, [], page_index)
    }

    pub fn get_contents(self, file_id: &str) -> Result<String> {
        let contents = self.treasury.find_row("SELECT contents FROM payment_files WHERE file_id = ?", [file_id])?;
        Ok(contents.ok_or_else(|| BankingError::UnknownPaymentFile(file_id.into()))?)
    }
}
