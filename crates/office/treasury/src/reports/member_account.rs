//! What the app shows a member of the office's books.

use cowbridge_balance::{BookedCredit, Lots, Rate};
use cowbridge_protocol::{ChargerId, DriverId, Hash, RecordNumber};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use crate::accounting::payments::INSTANT_SQL;
use crate::accounting::positions::StoredPosition;
use crate::banking::BankAccounts;
use crate::{
    ForgivenDebt, ForgivenDebts, Grants, HostStatements, Members, OwedGrant, Positions, Prices, Result, SharedAccount,
    SharedBalances, Tariff, Treasury,
};

/// A final payment.
#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct BookedSession {
    pub charger: ChargerId,
    pub sequence: u32,
    pub period: u32,
    pub time: i64,
    pub paid_wh: i64,
    /// `None` until the close is final.
    pub delivered_wh: Option<i64>,
    pub amount_minor: i64,
    pub vat_minor: i64,
    pub vat_basis_points: Option<u32>,
    pub price_minor_per_kwh: Option<i64>,
    /// With `base_price_minor_per_kwh`, the rate of a session under a tariff. The other fields are then for credit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub tariff_price_minor_per_kwh: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub base_price_minor_per_kwh: Option<u32>,
    /// What the payment has taken, until the close is final.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub lots: Option<Lots>,
}

#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct MemberPayment {
    pub time: i64,
    /// Credit at the cooperative's cost.
    pub is_gift: bool,
    pub amount_minor: i64,
    /// The part that has repaid a reversed payment.
    pub repaid_minor: i64,
    pub amount_wh: i64,
    /// The last three say how it was reversed.
    #[ts(type = r#""collected" | "uncollected" | "void" | "charged back" | "refunded""#)]
    pub state: String,
}

/// The cooperative as receipts name it, from `period` on.
#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Seller {
    pub period: u32,
    pub name: String,
    pub address: String,
    pub vat_number: Option<String>,
}

#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Site {
    pub charger: ChargerId,
    pub address: Option<String>,
    pub postal_code: Option<String>,
    pub city: Option<String>,
    pub evse_id: Option<String>,
    pub connector_standard: Option<String>,
}

/// Credit at a stopped charger that the office does not replace, because it may have been spent.
#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct CreditInDoubt {
    pub charger: ChargerId,
    pub amount_wh: i64,
}

/// Credit that came back after a restore of the office, when its payment had been credited again or reversed.
#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct OwedCredit {
    pub time: i64,
    pub amount_wh: i64,
    pub value_minor: i64,
}

/// `app/src/types/office.ts` is generated from this type.
#[derive(Debug, Deserialize, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct MemberAccount {
    pub member_id: String,
    pub name: String,
    pub cooperative_name: String,
    pub currency: String,
    pub decimal_places: u32,
    /// For new credit.
    pub price_minor_per_kwh: u32,
    /// What the remaining credit was bought for, on average.
    pub credit_price_minor_per_kwh: f64,
    pub is_credit_price_uniform: bool,
    /// Without the payments that wait for the treasurer after a restore.
    pub uncollected_wh: i64,
    pub iban: Option<String>,
    pub payment_reference: String,
    pub booked_sessions: Vec<BookedSession>,
    pub credit: BookedCredit,
    /// The one that was recorded last comes first.
    pub payments: Vec<MemberPayment>,
    /// Owed for reversed payments.
    pub chargeback_minor: i64,
    pub forgiven_debts: Vec<ForgivenDebt>,
    pub credit_in_doubt: Vec<CreditInDoubt>,
    pub owed_credits: Vec<OwedCredit>,
    /// In hexadecimal, those of the vouchers that `credit` includes.
    pub voucher_hashes: Vec<String>,
    /// By ascending period.
    pub sellers: Vec<Seller>,
    /// Those of the booked sessions, and all in the valleys where the wallet last placed credit.
    pub sites: Vec<Site>,
    /// For a member with several phones, or with a limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub shared: Option<SharedAccount>,
    /// The phone's own number in `shared`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[ts(optional, type = "number")]
    pub driver: Option<DriverId>,
}

pub struct AccountRevision {
    /// Changes with the driver's key, grants, payments, final sessions and prices.
    pub digest: Hash,
    /// The driver's newest key record or grant.
    pub last_record: Option<RecordNumber>,
}

#[derive(Clone, Copy)]
pub struct MemberAccounts<'a> {
    treasury: &'a Treasury,
}

impl<'a> MemberAccounts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Reads one state of the books. Otherwise the app could deduct a session from credit that already lacks it.
    pub fn build_member_account(self, driver: DriverId, time: i64) -> Result<(MemberAccount, AccountRevision)> {
        self.treasury.read_atomically(|| {
            let summary = self.read_account_summary(driver, time)?;
            let revision = self.compute_revision(driver, &summary)?;
            let (booked_sessions, sites) = (self.list_booked_sessions(driver)?, self.list_member_sites(driver)?);
            Ok((MemberAccount { booked_sessions, sites, ..summary }, revision))
        })
    }

    pub fn get_account_revision(self, driver: DriverId, time: i64) -> Result<AccountRevision> {
        self.treasury.read_atomically(|| self.compute_revision(driver, &self.read_account_summary(driver, time)?))
    }

    /// The driver's totals stand for the sessions.
    fn compute_revision(self, driver: DriverId, summary: &MemberAccount) -> Result<AccountRevision> {
        let sql = "SELECT json_array(granted_wh, spent_wh, escrow_wh, written_off_wh, debt_wh, count(record)),
                          key_record, max(record)
                   FROM balances LEFT JOIN grants USING (driver) WHERE driver = ?";
        let row: (String, Option<RecordNumber>, Option<RecordNumber>) = self.treasury.query_row(sql, [driver])?;
        let digest = blake3::hash(&serde_json::to_vec(&(&row, summary))?).into();
        Ok(AccountRevision { digest, last_record: row.1.max(row.2) })
    }

    /// Returns the account without sessions and sites.
    fn read_account_summary(self, driver: DriverId, time: i64) -> Result<MemberAccount> {
        let (owner, currency) =
            (Members::new(self.treasury).get_owner(driver)?, Prices::new(self.treasury).get_currency()?);
        let payer = Members::new(self.treasury).get_payer(&format!("#{driver}"))?;
        let (member_id, price_minor_per_kwh) =
            (payer.format_key(), Prices::new(self.treasury).get_tariff_at(time)?.price_minor_per_kwh);
        let instructions = BankAccounts::new(self.treasury).get_payment_instructions(&member_id)?;
        let StoredPosition { lots, overdraft, .. } = Positions::new(self.treasury).load_position(Some(driver))?;
        let chargeback_minor = Positions::new(self.treasury).load_receivable_minor(&owner)?;
        let credit_price_minor_per_kwh = match lots.0.len() {
            0 => price_minor_per_kwh.into(),
            // The rest of a lot has a rounded value, which must not distort its price.
            _ if lots.has_one_price() => lots.compute_price().unwrap_or(0) as f64,
            _ => 1e3 * lots.sum_value_minor() as f64 / lots.sum_energy_wh() as f64,
        };
        let shared = SharedBalances::new(self.treasury).find_account(&member_id, time)?;
        Ok(MemberAccount {
            name: payer.name.unwrap_or_default(),
            cooperative_name: HostStatements::new(self.treasury).get_organization()?.name,
            currency: currency.code,
            decimal_places: currency.decimal_places,
            price_minor_per_kwh,
            credit_price_minor_per_kwh,
            uncollected_wh: SharedBalances::new(self.treasury).sum_collectable_wh(driver, time)?,
            is_credit_price_uniform: lots.has_one_price(),
            iban: instructions.iban,
            payment_reference: instructions.reference,
            payments: self.list_member_payments(&member_id, driver)?,
            member_id,
            booked_sessions: Vec::new(),
            credit: BookedCredit { lots, overdraft, rates: self.list_rates()? },
            chargeback_minor,
            forgiven_debts: ForgivenDebts::new(self.treasury).list_forgiven_debts(Some(driver), u32::MAX)?,
            credit_in_doubt: self.treasury.query_rows(
                "SELECT charger, in_doubt_wh AS amountWh FROM stranded_credit WHERE driver = ? AND in_doubt_wh > 0",
                [driver],
            )?,
            owed_credits: (Grants::new(self.treasury).list_owed_grants(Some(driver))?.into_iter())
                .map(|OwedGrant { time, amount_wh, value_minor, .. }| OwedCredit { time, amount_wh, value_minor })
                .collect(),
            voucher_hashes: self.treasury.query_rows(
                "SELECT lower(hex(hash)) FROM voucher_redemptions WHERE driver = ? ORDER BY id",
                [driver],
            )?,
            sellers: self
                .treasury
                .query_rows("SELECT *, vat_number AS vatNumber FROM organizations ORDER BY period", [])?,
            sites: Vec::new(),
            driver: shared.as_ref().map(|_| driver),
            shared,
        })
    }

    fn list_booked_sessions(self, driver: DriverId) -> Result<Vec<BookedSession>> {
        let mut sessions: Vec<BookedSession> = self.treasury.query_rows(
            "SELECT charger, sequence, period, start_time AS time, paid_wh AS paidWh, paid_wh - returned_wh AS deliveredWh,
                    cost_minor - returned_minor AS amountMinor, vat_minor - returned_vat_minor AS vatMinor,
                    vat_basis_points AS vatBasisPoints,
                    coalesce(closed_price_minor_per_kwh, sessions.price_minor_per_kwh) AS priceMinorPerKwh,
                    tariff_price_minor_per_kwh AS tariffPriceMinorPerKwh, base_price_minor_per_kwh AS basePriceMinorPerKwh
             FROM sessions LEFT JOIN sale_terms USING (charger, sequence) LEFT JOIN tariffs ON id = tariff
             WHERE period IN (SELECT period FROM all_periods) AND driver = ?",
            [driver],
        )?;
        for session in sessions.iter_mut().filter(|session| session.delivered_wh.is_none()) {
            let sql = "SELECT lots FROM sessions WHERE charger = ? AND sequence = ?";
            let (json,): (Option<String>,) = self.treasury.query_row(sql, (session.charger, session.sequence))?;
            session.lots = json.map(|json| serde_json::from_str(&json)).transpose()?;
        }
        Ok(sessions)
    }

    fn list_rates(self) -> Result<Vec<Rate>> {
        let tariffs = Prices::new(self.treasury).load_tariffs()?;
        let build_rate = |start_time| {
            let Tariff { price_minor_per_kwh, vat_basis_points, .. } = tariffs.get_at(start_time);
            Rate { start_time, price_minor_per_kwh, vat_basis_points }
        };
        let start_times =
            self.treasury.query_rows("SELECT 0 UNION SELECT effective_time FROM tariffs ORDER BY 1", [])?;
        Ok(start_times.into_iter().map(build_rate).collect())
    }

    fn list_member_payments(self, member_id: &str, driver: DriverId) -> Result<Vec<MemberPayment>> {
        self.treasury.query_rows(
            &format!("SELECT {INSTANT_SQL} AS time, kind = 'make_good' AS isGift, iif(kind = 'bank', amount_minor, value_minor) AS amountMinor,
                    iif(kind = 'bank', amount_minor - value_minor, 0) AS repaidMinor,
                    coalesce((SELECT amount_wh FROM grants WHERE record = payments.record), amount_wh) AS amountWh,
                    coalesce(void_kind, iif(record IS NULL AND amount_wh > 0, 'uncollected', 'collected')) AS state
             FROM payments WHERE member_id = ? OR driver = ? ORDER BY id DESC"),
            (member_id, driver),
        )
    }

    fn list_member_sites(self, driver: DriverId) -> Result<Vec<Site>> {
        self.treasury.query_rows(
            "SELECT charger, address, postal_code AS postalCode, city, evse_id AS evseId,
                    connector_standard AS connectorStandard
             FROM chargers JOIN sites USING (name)
             WHERE charger IN (
                 SELECT charger FROM sessions WHERE period IN (SELECT period FROM all_periods) AND driver = ?1
                 UNION ALL SELECT charger FROM chargers WHERE valley IN (
                     SELECT valley FROM requested_parts, json_each(parts_wh) AS part
                     JOIN chargers ON charger = part.value ->> 0 WHERE driver = ?1))",
            [driver],
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = r#"// Generated from `crates/office/treasury` by `UPDATE_EXPECT=1 cargo test --workspace typescript`.

import type { BookedCredit, ChargerId, Lots } from "./wallet";
"#;

    #[test]
    fn typescript_declarations_are_current() {
        let types = [
            BookedSession::decl,
            MemberPayment::decl,
            ForgivenDebt::decl,
            CreditInDoubt::decl,
            OwedCredit::decl,
            Seller::decl,
            Site::decl,
            crate::PhoneState::decl,
            crate::PhoneRow::decl,
            crate::PhoneInvitationRow::decl,
            SharedAccount::decl,
            MemberAccount::decl,
        ];
        let config = ts_rs::Config::new().with_large_int("number");
        let declarations =
            types.map(|declare| format!("\nexport {}\n", declare(&config))).concat().replace(" \n", "\n");
        expect_test::expect_file!["../../../../../app/src/types/office.ts"]
            .assert_eq(&format!("{HEADER}{declarations}"));
    }
}
