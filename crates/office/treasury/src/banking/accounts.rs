//! The bank accounts of the cooperative, its hosts and its members.

use std::path::Path;

use cowbridge_bank::{Bic, Iban, format_creditor_reference, format_qr_reference};
use cowbridge_office::normalize_text;
use cowbridge_tables::{Cell, Table};
use serde::{Deserialize, Serialize};

use super::BankingError;
use crate::{CsvImporter, ImportSummary, Payments, Result, Treasury, TreasuryError};

#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountHolder {
    /// Sends payouts and refunds. Members pay into it unless there is a QR-IBAN.
    Cooperative,
    /// The Swiss QR-IBAN of the cooperative's account.
    CooperativeQr,
    Host(String),
    Member(String),
}

impl AccountHolder {
    fn to_key(&self) -> [&str; 2] {
        match self {
            Self::Cooperative => ["cooperative", ""],
            Self::CooperativeQr => ["cooperative_qr", ""],
            Self::Host(payee) => ["host", payee],
            Self::Member(member_id) => ["member", member_id],
        }
    }
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct BankAccount {
    pub iban: String,
    /// The holder's town, which some banks require in a transfer.
    pub town: Option<String>,
    /// The country of `town`, which need not be that of the bank. The default is the cooperative's.
    pub country: Option<String>,
    pub bic: Option<String>,
}

pub(super) fn is_country_code(text: &str) -> bool {
    text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// What a member enters in a transfer or standing order.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct PaymentInstructions {
    /// `None` until the cooperative's account is set.
    pub iban: Option<String>,
    pub reference: String,
}

#[derive(Clone, Copy)]
pub struct BankAccounts<'a> {
    treasury: &'a Treasury,
}

impl<'a> BankAccounts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn find_account(self, holder: &AccountHolder) -> Result<Option<BankAccount>> {
        self.treasury.find_row("SELECT * FROM bank_accounts WHERE kind = ? AND holder = ?", holder.to_key())
    }

    /// `member_id` is normalized.
    pub fn get_payment_instructions(self, member_id: &str) -> Result<PaymentInstructions> {
        Ok(match self.find_account(&AccountHolder::CooperativeQr)? {
            Some(account) => {
                PaymentInstructions { iban: Some(account.iban), reference: format_qr_reference(member_id) }
            }
            None => PaymentInstructions {
                iban: self.find_account(&AccountHolder::Cooperative)?.map(|account| account.iban),
                reference: format_creditor_reference(member_id),
            },
        })
    }

    pub(crate) fn resolve_holder(self, holder: AccountHolder) -> Result<AccountHolder> {
        Ok(match holder {
            AccountHolder::Member(key) => AccountHolder::Member(Payments::new(self.treasury).get_member_id(&key)?),
            AccountHolder::Host(payee) => {
                let sql =
                    "SELECT payee FROM sites WHERE payee = ?1 UNION SELECT payee FROM former_hosts WHERE payee = ?1
                           UNION SELECT payee FROM payables WHERE kind = 'payout' AND payee = ?1";
                AccountHolder::Host(
                    self.treasury.find_row(sql, [normalize_text(&payee)])?.ok_or(BankingError::UnknownPayee(payee))?,
                )
            }
            cooperative => cooperative,
        })
    }

    /// Returns whether anything changed.
    pub fn set_account(self, holder: AccountHolder, account: &BankAccount) -> Result<bool> {
        let (holder, iban) = (self.resolve_holder(holder)?, account.iban.parse::<Iban>()?);
        match (holder == AccountHolder::CooperativeQr, iban.is_qr_iban()) {
            (true, false) => return Err(BankingError::ExpectedQrIban(iban.as_str().into()).into()),
            (false, true) => return Err(BankingError::UnexpectedQrIban(iban.as_str().into()).into()),
            _ => {}
        }
        let bic = account.bic.as_deref().map(str::parse::<Bic>).transpose()?.map(|bic| bic.as_str().to_owned());
        let country = account.country.as_deref().map(|code| code.trim().to_uppercase());
        if let Some(code) = country.as_ref().filter(|code| !is_country_code(code)) {
            return Err(BankingError::InvalidCountry(code.clone()).into());
        }
        let account =
            BankAccount { iban: iban.as_str().into(), town: account.town.as_deref().map(normalize_text), country, bic };
        let (is_changed, [kind, holder]) = (self.find_account(&holder)?.as_ref() != Some(&account), holder.to_key());
        self.treasury.execute(
            "REPLACE INTO bank_accounts VALUES (?, ?, ?, ?, ?, ?)",
            (kind, holder, account.iban, account.town, account.bic, account.country),
        )?;
        Ok(is_changed)
    }

    /// Each row has `iban`, either `member_id` or `payee`, and optionally `town` and `country`.
    pub fn import_accounts(self, path: &Path, bytes: &[u8]) -> Result<ImportSummary> {
        CsvImporter::new(self.treasury).import_rows(&Table::decode(path, bytes, &["iban"])?, |row| {
            let find_text = |column| {
                Ok::<_, TreasuryError>(row.get_cell(column).parse_optional(Cell::require_text)?.map(str::to_owned))
            };
            let holder = match (find_text("member_id")?, find_text("payee")?) {
                (Some(member_id), None) => AccountHolder::Member(member_id),
                (None, Some(payee)) => AccountHolder::Host(payee),
                _ => return Err(row.reject("needs exactly one of member_id and payee").into()),
            };
            let account = BankAccount {
                iban: row.get_cell("iban").require_text()?.into(),
                town: find_text("town")?,
                country: find_text("country")?,
                bic: None,
            };
            let store_account =
                |holder: AccountHolder| Ok((holder.to_key().join(" "), self.set_account(holder, &account)?));
            match self.resolve_holder(holder).and_then(store_account) {
                Err(error @ (TreasuryError::Banking(_) | TreasuryError::UnknownMember(_))) => {
                    Err(row.reject(error).into())
                }
                result => result,
            }
        })
    }
}
