//! Single-use codes with which members enrol a phone without a clerk.

use anyhow::{Context as _, ensure};
use cowbridge_office::{AccountKeys, Office, PhoneTerms};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{CODE_ALPHABET, DriverId, PublicKey, TopUpRequest};
use cowbridge_treasury::{
    DAY_S, InvitationRow, Invitations, Members, PhoneInvitationRow, PhoneInvitations, Prices, Treasury,
};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::app_config::APP_CONFIG_FILE;
use crate::{Command, Context, ErrorKind, Query, ServiceError, TopUps};

const INVITATION_LIFETIME_S: i64 = 30 * DAY_S;

#[derive(Debug, Deserialize, Serialize)]
pub struct Invitation {
    pub member_id: String,
    pub name: String,
    /// Not stored, so it cannot be shown again.
    pub code: String,
    /// Opens the app with the code filled in.
    pub url: String,
    pub expiry_time: i64,
}

impl Invitation {
    pub(crate) fn generate(member_id: String, name: String, app_url: &str, time: i64) -> Self {
        let code = generate_code();
        Self {
            member_id,
            name,
            url: format!("{app_url}/#/join?code={code}"),
            code,
            expiry_time: time + INVITATION_LIFETIME_S,
        }
    }
}

/// Sixteen characters hold 80 random bits.
fn generate_code() -> String {
    let draw_character = || char::from(*CODE_ALPHABET.choose(&mut rand::rng()).expect("the alphabet is not empty"));
    [(); 4].map(|()| String::from_iter([(); 4].map(|()| draw_character()))).join("-")
}

/// Ignores case and separators, and reads the letters that look like digits as those digits.
pub fn hash_code(code: &str) -> String {
    let code = code.to_uppercase().replace('O', "0").replace(['I', 'L'], "1");
    blake3::hash(code.replace(|character: char| !character.is_alphanumeric(), "").as_bytes()).to_string()
}

/// Changes whenever the account gets a new phone or is blocked. An invitation is bound to it.
pub(crate) fn identify_enrollment(office: &Office, driver: DriverId) -> anyhow::Result<String> {
    let member = office.get_member(driver)?;
    Ok(hex::encode(encode(&(member.key, member.key_record))))
}

impl Context<'_> {
    pub(crate) fn get_app_url(&self) -> anyhow::Result<String> {
        let config = self.directory.read_app_config()?;
        Ok(config
            .with_context(|| {
                format!("the office does not serve the app yet; create {APP_CONFIG_FILE} (docs/guides/app.md)")
            })?
            .url)
    }

    fn identify_enrollment(&self, driver: Option<DriverId>) -> anyhow::Result<Option<String>> {
        driver.map(|driver| identify_enrollment(&self.books.office, driver)).transpose()
    }

    fn invite_member(&self, request: &CreateInvitation, app_url: &str) -> anyhow::Result<Invitation> {
        let (key, treasury) = (&request.member, &self.books.treasury);
        let members = Members::new(treasury);
        let mut member = members.get_member(key)?;
        ensure!(!member.is_closed, "the account of member {key:?} is closed");
        ensure!(
            member.driver.is_none() && member.phone_count == 0 || request.replaces_phone,
            "member {key:?} already has a phone; confirm that the invitation replaces it (--replace-phone), or invite a \
             further one (`office phones invite`)"
        );
        if member.phone_count > 0 {
            member = members.get_owner(members.get_driver(key)?)?;
        }
        let member_id =
            members.get_payer(key)?.member_id.with_context(|| format!("driver {key} belongs to no member"))?;
        // The app shows money from its first screen on.
        Prices::new(treasury).get_currency()?;
        let invitation = Invitation::generate(member_id, member.name.clone().unwrap_or_default(), app_url, self.time);
        let replaced_enrolment = self.identify_enrollment(member.driver)?;
        let row =
            InvitationRow { member_id: member.format_key(), expiry_time: invitation.expiry_time, replaced_enrolment };
        Invitations::new(treasury).insert_invitation(&hash_code(&invitation.code), &row)?;
        Ok(invitation)
    }
}

/// Replaces the member's earlier invitation.
#[derive(Deserialize, Serialize)]
pub struct CreateInvitation {
    pub member: String,
    /// Required if the member has a phone: whoever uses the code then takes over the account and its credit.
    pub replaces_phone: bool,
}

impl Command for CreateInvitation {
    type Output = Invitation;

    fn run(self, context: &mut Context) -> anyhow::Result<Invitation> {
        context.invite_member(&self, &context.get_app_url()?)
    }
}

/// Invites every member who has neither a phone nor a valid invitation.
#[derive(Deserialize, Serialize)]
pub struct InviteNewMembers;

impl Command for InviteNewMembers {
    type Output = Vec<Invitation>;

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output> {
        let (app_url, members) =
            (context.get_app_url()?, Invitations::new(&context.books.treasury).list_uninvited_members(context.time)?);
        let invite_member =
            |member| context.invite_member(&CreateInvitation { member, replaces_phone: false }, &app_url);
        members.into_iter().map(invite_member).collect()
    }
}

/// Lists the invitations that are unused and have not expired.
#[derive(Deserialize, Serialize)]
pub struct ListInvitations {
    pub member_id: Option<String>,
}

impl Query for ListInvitations {
    type Output = Vec<InvitationRow>;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<Self::Output> {
        Ok(Invitations::new(treasury).list_invitations(self.member_id.as_deref(), time)?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct RevokeInvitation {
    pub member: String,
}

impl Command for RevokeInvitation {
    type Output = ();

    fn run(self, context: &mut Context) -> anyhow::Result<()> {
        let treasury = &context.books.treasury;
        let was_invited = Invitations::new(treasury)
            .delete_invitation(&Members::new(treasury).get_member(&self.member)?.format_key())?;
        ensure!(was_invited, "member {:?} has no unused invitation", self.member);
        Ok(())
    }
}

/// Gives the invited member's account to the wallet with `key`. Fails with [`ErrorKind::Forbidden`] for an invalid
/// code.
#[derive(Deserialize, Serialize)]
pub struct RedeemInvitation {
    /// Requests are logged, so this one does not hold the code itself.
    code_hash: String,
    key: PublicKey,
    recovery_code_hash: Option<String>,
}

impl RedeemInvitation {
    pub fn new(code: &str, key: PublicKey) -> Self {
        Self { code_hash: hash_code(code), key, recovery_code_hash: None }
    }

    /// Lets the wallet use [`RotateKey`](crate::accounts::RotateKey) with `recovery_code`. Nothing else sets a code, so
    /// the holder of a wallet's key cannot choose one.
    pub fn with_recovery_code(self, recovery_code: Option<&str>) -> Self {
        Self { recovery_code_hash: recovery_code.map(hash_code), ..self }
    }
}

impl Command for RedeemInvitation {
    /// The member ID.
    type Output = String;

    fn run(self, context: &mut Context) -> anyhow::Result<String> {
        let (key, time) = (self.key, context.time);
        let reject_code = || ServiceError {
            kind: ErrorKind::Forbidden,
            message: "the invitation code is wrong, used or expired".into(),
        };
        if let Some(code_hash) = &self.recovery_code_hash {
            Invitations::new(&context.books.treasury).insert_recovery_code(key, code_hash)?;
        }
        if let Some(row) = PhoneInvitations::new(&context.books.treasury).take_invitation(&self.code_hash, time)? {
            let PhoneInvitationRow { member_id, name, monthly_limit_minor, .. } = row;
            return context.enroll_phone(&member_id, &PhoneTerms { name, monthly_limit_minor }, key).map(|_| member_id);
        }
        let InvitationRow { member_id, replaced_enrolment, .. } = Invitations::new(&context.books.treasury)
            .find_invitation(&self.code_hash, time)?
            .ok_or_else(reject_code)?;
        let driver = Members::new(&context.books.treasury).get_member(&member_id)?.driver;
        ensure!(context.identify_enrollment(driver)? == replaced_enrolment, reject_code());
        Invitations::new(&context.books.treasury).delete_invitation(&member_id)?;
        if let Some(driver) = driver {
            AccountKeys::new(&mut context.books.office).replace_key(driver, key, time)?;
        } else {
            let request = TopUpRequest { key, parts_wh: Vec::new(), last_record: None, records: Vec::new() };
            TopUps::new(context.books, time).collect_payments(&request, Some(&member_id))?;
        }
        Ok(member_id)
    }
}
