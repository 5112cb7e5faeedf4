//! Members' phones and accounts. A `member` is a member ID, or `#` and a driver number.

use anyhow::ensure;
use cowbridge_office::{AccountKeys, AccountReader, Revocation};
use cowbridge_protocol::{DriverId, PublicKey, TopUpRequest, WalletUpdate};
use cowbridge_runtime::RequestFile;
use cowbridge_treasury::{DAY_S, Invitations, Members, PhoneInvitations, Projections, SharedBalances, TreasuryError};
use serde::{Deserialize, Serialize};

use crate::invitations::identify_enrollment;
use crate::money::check_text;
use crate::{
    AccountChange, Bookkeeper, Collection, Command, Context, DeskTopUp, ErrorKind, OfficeService, ServiceError, TopUps,
};

/// Every charger stores each key record for good, so a wallet gets only this many within the window.
const MAX_ROTATION_COUNT: usize = 10;
const ROTATION_WINDOW_DAYS: i64 = 30;

/// A command's result, with what the phone must apply.
#[derive(Debug, Deserialize, Serialize)]
pub struct Answer<T> {
    pub summary: T,
    pub update: WalletUpdate,
}

impl OfficeService {
    /// Returns `None` for a driver's current key.
    pub fn find_revocation(&self, key: &PublicKey) -> anyhow::Result<Option<Revocation>> {
        let key = *key;
        Ok(self.read_office(move |office| AccountReader::new(office).find_revocation(&key))??)
    }
}

impl Context<'_> {
    pub(crate) fn receive_request(&mut self, request: RequestFile) -> anyhow::Result<TopUpRequest> {
        let network = self.books.office.get_node().get_identity().network;
        ensure!(request.network == network, "the request is for another cooperative");
        self.books.receive_request(&request.top_up, self.time)?;
        Ok(request.top_up)
    }
}

/// Credits all uncollected payments of the phone's member.
#[derive(Deserialize, Serialize)]
pub struct Collect {
    pub request: RequestFile,
    /// Required for a member's first phone.
    pub member: Option<String>,
}

impl Command for Collect {
    type Output = Answer<Collection>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let request = context.receive_request(self.request)?;
        let summary = TopUps::new(context.books, context.time).collect_payments(&request, self.member.as_deref())?;
        Ok(Answer {
            summary,
            update: AccountReader::new(&context.books.office).build_update(request.key, request.last_record)?,
        })
    }
}

/// Enrols a wallet without a member.
#[derive(Deserialize, Serialize)]
pub struct EnrollDriver {
    pub request: RequestFile,
}

impl Command for EnrollDriver {
    type Output = DriverId;

    fn run(self, context: &mut Context) -> anyhow::Result<DriverId> {
        let key = context.receive_request(self.request)?.key;
        let driver = AccountKeys::new(&mut context.books.office).enroll_driver(key, context.time)?.driver;
        context.books.refresh_if_complete(context.time)?;
        Ok(driver)
    }
}

/// Credits the energy that the request asks for, paid at the desk, once per `reference`.
#[derive(Deserialize, Serialize)]
pub struct TopUp {
    pub request: RequestFile,
    /// What the driver has paid for.
    pub amount_wh: u32,
    pub reference: String,
}

impl Command for TopUp {
    type Output = Answer<DeskTopUp>;

    fn find_cash_reference(&self) -> Option<&str> {
        Some(self.reference.trim())
    }

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (amount_wh, reference, request) =
            (self.amount_wh, self.reference.trim(), context.receive_request(self.request)?);
        check_text("reference", reference)?;
        let requested_wh: u64 = request.parts_wh.iter().map(|&(_, part_wh)| u64::from(part_wh)).sum();
        ensure!(
            requested_wh == u64::from(amount_wh),
            "the request asks for {} kWh, but the payment is for {} kWh",
            requested_wh as f64 / 1e3,
            f64::from(amount_wh) / 1e3
        );
        let summary = TopUps::new(context.books, context.time).top_up_at_desk(&request, amount_wh, reference)?;
        let reader = AccountReader::new(&context.books.office);
        let update = match context.books.office.get_registry()?.find_driver(&request.key) {
            Some(_) => reader.build_update(request.key, request.last_record)?,
            None => reader.build_empty_update(request.key)?,
        };
        Ok(Answer { summary, update })
    }
}

/// Moves an account to a new phone, which revokes the old one and unblocks the account.
#[derive(Deserialize, Serialize)]
pub struct ReplacePhone {
    pub member: String,
    pub request: RequestFile,
}

impl Command for ReplacePhone {
    type Output = Answer<AccountChange>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let key = context.receive_request(self.request)?.key;
        let phone = Members::new(&context.books.treasury).get_driver(&self.member)?;
        let summary = context.books.describe_account(&format!("#{phone}"), context.time)?;
        Ok(Answer {
            update: AccountKeys::new(&mut context.books.office).replace_key(summary.driver, key, context.time)?,
            summary,
        })
    }
}

/// Returns the driver whose current key is `key`.
pub(crate) fn require_recovery_code(books: &Bookkeeper, key: PublicKey, code_hash: &str) -> anyhow::Result<DriverId> {
    let driver = books.office.get_registry()?.find_driver(&key).ok_or(TreasuryError::UnknownWallet)?;
    let stored_hash = Invitations::new(&books.treasury).find_recovery_code_hash(key)?;
    let message = format!("the recovery code of driver={driver} is wrong, or the account has none");
    ensure!(stored_hash.as_deref() == Some(code_hash), ServiceError { kind: ErrorKind::Forbidden, message });
    Ok(driver)
}

/// Moves an account from `old_key` to `new_key` at its wallet's own request, which revokes every copy of that wallet.
/// Fails with [`ErrorKind::Forbidden`] without the account's recovery code, which no such copy holds.
#[derive(Deserialize, Serialize)]
pub struct RotateKey {
    pub old_key: PublicKey,
    pub new_key: PublicKey,
    /// From [`hash_code`](crate::invitations::hash_code). Requests are logged, so this one does not hold the code
    /// itself.
    pub recovery_code_hash: String,
}

impl Command for RotateKey {
    type Output = DriverId;

    fn run(self, Context { books, time, .. }: &mut Context) -> anyhow::Result<DriverId> {
        // The new record would override a lost block of `old_key`.
        books.require_all_records()?;
        let driver = require_recovery_code(books, self.old_key, &self.recovery_code_hash)?;
        let record_count =
            AccountReader::new(&books.office).count_key_records_after(driver, *time - ROTATION_WINDOW_DAYS * DAY_S)?;
        ensure!(
            record_count < MAX_ROTATION_COUNT,
            "driver={driver} has had {record_count} key records in {ROTATION_WINDOW_DAYS} days"
        );
        AccountKeys::new(&mut books.office).rotate_key(driver, self.new_key, *time)?;
        Invitations::new(&books.treasury).insert_recovery_code(self.new_key, &self.recovery_code_hash)?;
        books.store_rotated_key(driver, &identify_enrollment(&books.office, driver)?, *time)?;
        Ok(driver)
    }
}

/// Revokes one phone or all of a member's, with their invitations. Its dry run also gives the exposure of
/// [`ReplacePhone`].
#[derive(Deserialize, Serialize)]
pub struct Block {
    pub member: String,
}

impl Command for Block {
    type Output = AccountChange;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AccountChange> {
        let change = context.books.describe_account(&self.member, context.time)?;
        let Context { books, is_dry_run, time, .. } = context;
        let members = Members::new(&books.treasury);
        let (row, drivers) = (members.get_member(&self.member)?, members.list_drivers(&self.member)?);
        // An account that is blocked already may get no new record.
        for &driver in &drivers {
            Invitations::new(&books.treasury).delete_invitation(&members.get_owner(driver)?.format_key())?;
        }
        if row.phone_count > 0 {
            Invitations::new(&books.treasury).delete_invitation(&row.format_key())?;
            PhoneInvitations::new(&books.treasury).delete_invitations(&row.format_key(), None)?;
        }
        for driver in drivers.into_iter().filter(|_| !*is_dry_run) {
            match books.may_lack_records()? {
                true => AccountKeys::new(&mut books.office).sign_block(driver, *time)?,
                false => AccountKeys::new(&mut books.office).block_account(driver, *time)?,
            }
        }
        Ok(change)
    }
}

/// Closes one phone or all of a member's, once they have been blocked for `waiting_days`. A member may have none.
#[derive(Deserialize, Serialize)]
pub struct CloseAccount {
    pub member: String,
    pub waiting_days: u32,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct AccountClosure {
    /// `None` for a member without a phone.
    #[serde(flatten)]
    pub change: Option<AccountChange>,
    /// What the member has paid for the credit, less any debt. Gifts lapse.
    pub refund_minor: i64,
}

impl Command for CloseAccount {
    type Output = AccountClosure;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AccountClosure> {
        let Context { books, is_dry_run, time, .. } = context;
        books.require_all_records()?;
        let members = Members::new(&books.treasury);
        let (row, mut drivers) = (members.get_member(&self.member)?, members.list_drivers(&self.member)?);
        if drivers.is_empty() {
            members.close_membership(&self.member)?;
            return Ok(AccountClosure { change: None, refund_minor: 0 });
        }
        books.refresh(*time)?;
        let mut refund_minor = 0;
        if row.phone_count > 0 {
            drivers.retain(|&driver| books.office.get_member(driver).is_ok_and(|member| !member.is_closed));
            let account = SharedBalances::new(&books.treasury).find_account(&row.format_key(), *time)?;
            refund_minor += account.map_or(0, |account| account.balance_minor);
        }
        for &driver in &drivers {
            books.check_closure(driver, self.waiting_days, *time)?;
            refund_minor += Projections::new(&books.treasury).project_refund_minor(driver, &[], *time)?;
        }
        let change = books.describe_account(&self.member, *time)?;
        if row.phone_count > 0 {
            Members::new(&books.treasury).close_membership(&self.member)?;
        }
        if !*is_dry_run {
            drivers
                .into_iter()
                .try_for_each(|driver| AccountKeys::new(&mut books.office).close_account(driver, *time))?;
            books.refresh(*time)?;
        }
        Ok(AccountClosure { change: Some(change), refund_minor: refund_minor.max(0) })
    }
}
