//! Pays what the cooperative owes, with one transfer per payee.

use std::collections::BTreeMap;

use cowbridge_bank::{CreditTransfer, Party, PaymentOrder};
use jiff::Timestamp;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use super::{AccountHolder, BankAccount, BankingError};
use crate::{Paged, Payable, PayableKind, Result, Treasury};

const FILE_ID_PREFIX: &str = "COWB";
pub(super) const LOST_FILE_NOTE: &str =
    "A payment file that is missing from these books has paid this. Mark its payees as paid, then dismiss it.";

#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Destination {
    pub name: String,
    /// `None` for the payer of an unmatched payment, and for a charger without a payee.
    pub holder: Option<AccountHolder>,
    /// The account that the money came from. It applies if `holder` has no bank account.
    payer_iban: Option<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PlannedTransfer {
    pub destination: Destination,
    pub account: Option<BankAccount>,
    /// The sum of the payables. Corrections can make it negative.
    pub amount_minor: i64,
    pub text: String,
    pub payable_ids: Vec<i64>,
}

impl PlannedTransfer {
    /// Other transfers stay owed, and are added to the payee's next one.
    pub fn is_payable(&self) -> bool {
        self.account.is_some() && self.amount_minor > 0
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PaymentFile {
    pub file_id: String,
    pub time: i64,
    pub transfer_count: u32,
    pub total_minor: i64,
}

fn create_party(name: &str, account: &BankAccount) -> Result<Party> {
    Ok(Party { name: name.into(), iban: account.iban.parse()?, town: account.town.clone() })
}

fn describe_payable(payable: &Payable) -> String {
    match payable.kind {
        PayableKind::Payout => format!("Charging payout period {}", payable.period),
        PayableKind::Refund => "Refund of charging credit".into(),
        PayableKind::Return => format!("Return of {}", payable.reference.as_deref().unwrap_or_default()),
    }
}

impl Treasury {
    pub(super) fn find_transfer_destination(&self, end_to_end_id: &str) -> Result<Option<Destination>> {
        let json: Option<String> =
            self.find_row("SELECT destination FROM bank_transfers WHERE end_to_end_id = ?", [end_to_end_id])?;
        Ok(json.as_deref().map(serde_json::from_str).transpose()?)
    }

    /// Returns whether `end_to_end_id` belongs to a payment file that a restore has lost.
    pub(super) fn is_from_lost_file(&self, end_to_end_id: &str) -> Result<bool> {
        let sql = "SELECT 1 FROM bank_transfers WHERE end_to_end_id = ?1
                   UNION SELECT 1 FROM payment_files WHERE file_id = ?1";
        Ok(end_to_end_id.starts_with(FILE_ID_PREFIX) && self.find_row::<u32>(sql, [end_to_end_id])?.is_none())
    }

    fn get_destination(&self, payable: &Payable) -> Result<Destination> {
        let reference = payable.reference.as_deref().unwrap_or_default();
        Ok(match payable.kind {
            PayableKind::Payout => Destination {
                name: payable.payee.clone().unwrap_or_else(|| "Chargers without a payee".into()),
                holder: payable.payee.clone().map(AccountHolder::Host),
                payer_iban: None,
            },
            PayableKind::Refund => {
                let member = self.get_member(payable.member_id.as_deref().unwrap_or_default())?;
                // If several accounts have paid, one may be somebody else's, so the treasurer must choose.
                let sql = "SELECT min(iban) FROM bank_transactions WHERE member_id = ? AND ? IN ('', id)
                           AND state = 'credited' HAVING count(DISTINCT iban) = 1";
                let holder = AccountHolder::Member(member.format_key());
                let payer_iban = if self.find_bank_account(&holder)?.is_some() {
                    None
                } else {
                    self.find_row(sql, (&member.member_id, reference))?
                };
                Destination {
                    name: member.name.clone().unwrap_or_else(|| member.format_key()),
                    holder: Some(holder),
                    payer_iban,
                }
            }
            PayableKind::Return => {
                let transaction = self.get_bank_transaction(reference)?;
                let payer = Destination { name: transaction.name, holder: None, payer_iban: Some(transaction.iban) };
                self.find_transfer_destination(&transaction.end_to_end_id)?.unwrap_or(payer)
            }
        })
    }

    /// Totals the unpaid payables per payee.
    pub fn plan_transfers(&self) -> Result<Vec<PlannedTransfer>> {
        let mut groups: BTreeMap<Destination, Vec<Payable>> = BTreeMap::new();
        for payable in self.list_payables()? {
            groups.entry(self.get_destination(&payable)?).or_default().push(payable);
        }
        let mut transfers = Vec::new();
        for (destination, payables) in groups {
            let stored = destination.holder.as_ref().map_or(Ok(None), |holder| self.find_bank_account(holder))?;
            let payer_iban = destination.payer_iban.clone().filter(|iban| iban.parse::<cowbridge_bank::Iban>().is_ok());
            let mut texts = Vec::from_iter(payables.iter().map(describe_payable));
            texts.dedup();
            transfers.push(PlannedTransfer {
                account: stored.or(payer_iban.map(|iban| BankAccount { iban, town: None, bic: None })),
                destination,
                amount_minor: payables.iter().map(|payable| payable.amount_minor).sum(),
                text: texts.join(", "),
                payable_ids: payables.iter().map(|payable| payable.id).collect(),
            });
        }
        transfers.retain(|transfer| transfer.amount_minor != 0);
        Ok(transfers)
    }

    /// Stores a pain.001 file with all payable transfers, and marks their payables as paid.
    pub fn create_payment_file(&self, execution_date: Date, time: i64) -> Result<PaymentFile> {
        let sql = "SELECT id FROM bank_transactions WHERE state = 'unmatched' AND note = ?";
        if let Some(id) = self.find_row(sql, [LOST_FILE_NOTE])? {
            return Err(BankingError::LostPaymentFile(id).into());
        }
        let debtor = Some(self.get_organization()?)
            .filter(|organization| !organization.name.is_empty())
            .zip(self.find_bank_account(&AccountHolder::Cooperative)?);
        let (organization, account) = debtor.ok_or(BankingError::NoDebtor)?;
        let creation_time = Timestamp::from_second(time).unwrap_or_default();
        // The time keeps IDs unique after a restore has lost some files.
        let file_number: u32 = self.query_row("SELECT count(*) + 1 FROM payment_files", [])?;
        let file_id = format!("{FILE_ID_PREFIX}{file_number}-{}", creation_time.strftime("%Y%m%d%H%M%S"));
        let (mut transfers, mut total_minor) = (Vec::new(), 0);
        for planned in self.plan_transfers()?.into_iter().filter(PlannedTransfer::is_payable) {
            let end_to_end_id = format!("{file_id}-{}", transfers.len() + 1);
            self.execute(
                "INSERT INTO bank_transfers VALUES (?, ?)",
                (&end_to_end_id, serde_json::to_string(&planned.destination)?),
            )?;
            total_minor += self.mark_paid(&planned.payable_ids, &file_id, time)?;
            let creditor = create_party(
                &planned.destination.name,
                planned.account.as_ref().expect("a payable transfer has an account"),
            )?;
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
            debtor: create_party(&organization.name, &account)?,
            debtor_bic: account.bic.as_deref().map(str::parse).transpose()?,
            transfers,
        };
        let contents = order.format_xml(self.get_currency()?.to_unit());
        self.execute(
            "INSERT INTO payment_files VALUES (?, ?, ?, ?, ?)",
            (&file_id, time, transfer_count, total_minor, contents),
        )?;
        Ok(PaymentFile { file_id, time, transfer_count, total_minor })
    }

    /// Newest first.
    pub fn list_payment_files(&self, page_index: u32) -> Result<Paged<PaymentFile>> {
        self.query_page(
            "SELECT file_id, time, transfer_count, total_minor FROM payment_files ORDER BY rowid DESC",
            [],
            page_index,
        )
    }

    pub fn get_payment_file_contents(&self, file_id: &str) -> Result<String> {
        let contents = self.find_row("SELECT contents FROM payment_files WHERE file_id = ?", [file_id])?;
        Ok(contents.ok_or_else(|| BankingError::UnknownPaymentFile(file_id.into()))?)
    }
}
