//! A member's further phones. A `phone` is `MEMBER/NAME`, `#` and a driver number, or a member who has only one.

use anyhow::ensure;
use cowbridge_office::{AccountKeys, AccountReader, PhoneTerms};
use cowbridge_protocol::{DriverId, PublicKey};
use cowbridge_runtime::RequestFile;
use cowbridge_treasury::{
    Members, Payments, PhoneError, PhoneInvitationRow, PhoneInvitations, PhoneRow, Phones, Prices, SharedAccount,
    SharedBalances, Treasury, TreasuryError,
};
use serde::{Deserialize, Serialize};

use crate::accounts::{Answer, Block, require_recovery_code};
use crate::invitations::{Invitation, hash_code};
use crate::{AccountChange, Collection, Command, Context, Query, TopUps};

const MAX_PHONE_COUNT: usize = 200;
/// Each phone has its own rescue allowance, so a larger fleet needs a clerk.
const MAX_SELF_SERVICE_PHONE_COUNT: usize = 10;

impl Context<'_> {
    fn get_open_member_id(&self, member: &str) -> anyhow::Result<String> {
        let member_id = Payments::new(&self.books.treasury).get_member_id(member)?;
        let is_closed = Members::new(&self.books.treasury).get_member(&member_id)?.is_closed;
        ensure!(!is_closed, TreasuryError::AccountClosed(member.into()));
        // Limits and shares are in money.
        Prices::new(&self.books.treasury).get_currency()?;
        Ok(member_id)
    }

    /// `inviter` is the phone that requests it, or `None` for a clerk.
    fn invite_phone(&self, member: &str, terms: &PhoneTerms, inviter: Option<DriverId>) -> anyhow::Result<Invitation> {
        let max_count = if inviter.is_some() { MAX_SELF_SERVICE_PHONE_COUNT } else { MAX_PHONE_COUNT };
        let (treasury, app_url, member_id) =
            (&self.books.treasury, self.get_app_url()?, self.get_open_member_id(member)?);
        PhoneInvitations::new(treasury).delete_invitations(&member_id, Some(&terms.name))?;
        let PhoneTerms { name, monthly_limit_minor } =
            Phones::new(treasury).admit_phone(&member_id, terms, max_count, self.time)?;
        let invitation = Invitation::generate(member_id.clone(), name.clone(), &app_url, self.time);
        let row = PhoneInvitationRow { member_id, name, monthly_limit_minor, expiry_time: invitation.expiry_time };
        PhoneInvitations::new(treasury).insert_invitation(&hash_code(&invitation.code), &row, inviter)?;
        Ok(invitation)
    }

    pub(crate) fn enroll_phone(
        &mut self,
        member: &str,
        terms: &PhoneTerms,
        key: PublicKey,
    ) -> anyhow::Result<DriverId> {
        let (member_id, time) = (self.get_open_member_id(member)?, self.time);
        ensure!(
            self.books.office.get_registry()?.find_key_owner(&key).is_none(),
            TreasuryError::from(PhoneError::WalletEnrolled)
        );
        PhoneInvitations::new(&self.books.treasury).delete_invitations(&member_id, Some(&terms.name))?;
        let terms = Phones::new(&self.books.treasury).admit_phone(&member_id, terms, MAX_PHONE_COUNT, time)?;
        let driver = AccountKeys::new(&mut self.books.office).enroll_phone(key, &member_id, &terms, time)?.driver;
        Phones::new(&self.books.treasury).insert_further_phone(driver, &member_id, &terms)?;
        self.books.store_records(time)?;
        Ok(driver)
    }
}

/// Returns `None` for a member with at most one phone and no limit.
#[derive(Deserialize, Serialize)]
pub struct FindSharedAccount {
    pub member: String,
}

impl Query for FindSharedAccount {
    type Output = Option<SharedAccount>;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<Self::Output> {
        let member_id = Members::new(treasury).get_payer(&self.member)?.format_key();
        Ok(treasury.read_atomically(|| SharedBalances::new(treasury).find_account(&member_id, time))?)
    }
}

/// Replaces an unused invitation with the same name. The reply has the name of the phone.
#[derive(Deserialize, Serialize)]
pub struct InvitePhone {
    pub member: String,
    pub terms: PhoneTerms,
}

impl Command for InvitePhone {
    type Output = Invitation;

    fn run(self, context: &mut Context) -> anyhow::Result<Invitation> {
        context.invite_phone(&self.member, &self.terms, None)
    }
}

/// Like [`InvitePhone`], at the request of the wallet with `key`. A limited phone could evade its limit with it, and a
/// thief a block, so it needs a phone without a limit, and its recovery code.
#[derive(Deserialize, Serialize)]
pub struct InviteOwnPhone {
    pub key: PublicKey,
    pub recovery_code_hash: String,
    pub terms: PhoneTerms,
}

impl Command for InviteOwnPhone {
    type Output = Invitation;

    fn run(self, context: &mut Context) -> anyhow::Result<Invitation> {
        // A lost record may have blocked this phone.
        context.books.require_all_records()?;
        let driver = require_recovery_code(context.books, self.key, &self.recovery_code_hash)?;
        let (member_id, phone) = Phones::new(&context.books.treasury).open_phone(driver, context.time)?;
        ensure!(
            phone.monthly_limit_minor.is_none(),
            "phone={:?} has a monthly limit, so it cannot invite others",
            phone.name
        );
        context.invite_phone(&member_id, &self.terms, Some(driver))
    }
}

#[derive(Deserialize, Serialize)]
pub struct RevokePhoneInvitation {
    pub member: String,
    pub name: String,
}

impl Command for RevokePhoneInvitation {
    type Output = ();

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let member_id = Payments::new(&context.books.treasury).get_member_id(&self.member)?;
        let was_invited =
            PhoneInvitations::new(&context.books.treasury).delete_invitations(&member_id, Some(&self.name))?;
        ensure!(was_invited, "member={member_id:?} has no unused invitation with phone_name={:?}", self.name);
        Ok(())
    }
}

/// Enrols the wallet of `request` as a further phone, and credits its share. Repeating it enrols nothing.
#[derive(Deserialize, Serialize)]
pub struct AddPhone {
    pub member: String,
    pub terms: PhoneTerms,
    pub request: RequestFile,
}

impl Command for AddPhone {
    type Output = Answer<Collection>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (request, member_id) = (context.receive_request(self.request)?, context.get_open_member_id(&self.member)?);
        let named = Members::new(&context.books.treasury).find_member(&format!("{member_id}/{}", self.terms.name))?;
        let driver = context.books.office.get_registry()?.find_driver(&request.key);
        if driver.is_none() || named.and_then(|row| row.driver) != driver {
            TopUps::new(context.books, context.time).check_request(&request)?;
            context.enroll_phone(&member_id, &self.terms, request.key)?;
        }
        let summary = TopUps::new(context.books, context.time).collect_payments(&request, None)?;
        Ok(Answer {
            summary,
            update: AccountReader::new(&context.books.office).build_update(request.key, request.last_record)?,
        })
    }
}

/// Changes what is given. A limit applies to later grants, and takes back no credit.
#[derive(Deserialize, Serialize)]
pub struct ChangePhone {
    pub phone: String,
    pub name: Option<String>,
    pub limit: Option<MonthlyLimit>,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct MonthlyLimit {
    /// `None` removes the limit.
    pub amount_minor: Option<i64>,
}

impl Command for ChangePhone {
    type Output = PhoneRow;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<PhoneRow> {
        let (treasury, time) = (&context.books.treasury, context.time);
        let (phones, driver) = (Phones::new(treasury), Members::new(treasury).get_driver(&self.phone)?);
        let (member_id, phone) = phones.open_phone(driver, time)?;
        context.get_open_member_id(&member_id)?;
        let monthly_limit_minor = self.limit.map_or(phone.monthly_limit_minor, |limit| limit.amount_minor);
        let terms = PhoneTerms { name: self.name.unwrap_or(phone.name), monthly_limit_minor };
        phones.store_terms(driver, &phones.check_terms(&member_id, Some(driver), &terms, time)?)?;
        Ok(phones.open_phone(driver, time)?.1)
    }
}

/// Blocks a phone. The duties close its account after the waiting time, and then return its credit to the member's shared
/// balance. A replacement of the phone before the closure undoes this.
#[derive(Deserialize, Serialize)]
pub struct RemovePhone {
    pub phone: String,
}

impl Command for RemovePhone {
    type Output = AccountChange;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<AccountChange> {
        let driver = Members::new(&context.books.treasury).get_driver(&self.phone)?;
        let (member_id, phone) = Phones::new(&context.books.treasury).open_phone(driver, context.time)?;
        context.get_open_member_id(&member_id)?;
        let change = Block { member: phone.format_key() }.run(context)?;
        Phones::new(&context.books.treasury).set_removed(driver, true)?;
        Ok(change)
    }
}
