//! Console accounts and their passwords.

use std::ops::RangeInclusive;

use anyhow::{Context as _, ensure};
use argon2::Argon2;
use argon2::password_hash::{PasswordHasher, PasswordVerifier, phc};
use cowbridge_treasury::{Role, StaffAccount, StaffAccounts, Treasury};
use serde::{Deserialize, Serialize};

use crate::{Actor, Command, Context, Query};

pub const PASSWORD_LENGTHS: RangeInclusive<usize> = 12..=256;
const LOGIN_LENGTHS: RangeInclusive<usize> = 1..=64;

/// An Argon2id hash in the PHC format. The caller computes it, so that the office is not locked meanwhile.
#[derive(Deserialize, Serialize)]
pub struct PasswordHash(String);

impl PasswordHash {
    pub fn new(password: &str) -> anyhow::Result<Self> {
        let (length, min, max) = (password.chars().count(), PASSWORD_LENGTHS.start(), PASSWORD_LENGTHS.end());
        ensure!(PASSWORD_LENGTHS.contains(&length), "the password has {length} characters; it needs {min} to {max}");
        Ok(Self(Argon2::default().hash_password(password.as_bytes())?.to_string()))
    }
}

pub fn normalize_login(login: &str) -> String {
    login.trim().to_lowercase()
}

/// What a console session stores.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Credential {
    pub login: String,
    /// Changes with the password, which ends the account's sessions.
    password_tag: String,
    disable_count: Option<u32>,
}

fn derive_password_tag(password_hash: &str) -> String {
    blake3::hash(password_hash.as_bytes()).to_string()
}

/// Returns `None` unless the account is enabled and the password is correct.
#[derive(Deserialize, Serialize)]
pub struct LogIn {
    pub login: String,
    pub password: String,
}

impl Query for LogIn {
    type Output = Option<Credential>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        let (login, password) = (normalize_login(&self.login), self.password.as_bytes());
        let Some(hash) = StaffAccounts::new(treasury).find_password_hash(&login)? else {
            // Takes as long as a verification, so that the response time does not reveal which logins exist.
            Argon2::default().hash_password(password)?;
            return Ok(None);
        };
        let is_correct = Argon2::default().verify_password(password, &phc::PasswordHash::new(&hash)?).is_ok();
        let disable_count = StaffAccounts::new(treasury).find_disable_count(&login)?;
        let credential = Credential { login, password_tag: derive_password_tag(&hash), disable_count };
        let is_enabled = find_enabled_account(treasury, &credential.login)?.is_some();
        Ok((is_correct && is_enabled).then_some(credential))
    }
}

fn find_enabled_account(treasury: &Treasury, login: &str) -> anyhow::Result<Option<StaffAccount>> {
    Ok(StaffAccounts::new(treasury).find_staff_account(login)?.filter(|account| account.role.is_some()))
}

/// Returns the account, unless it was disabled or its password changed since the login.
#[derive(Deserialize, Serialize)]
pub struct ResolveCredential(pub Credential);

impl Query for ResolveCredential {
    type Output = Option<StaffAccount>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        let Credential { login, password_tag, disable_count } = self.0;
        let is_current = StaffAccounts::new(treasury)
            .find_password_hash(&login)?
            .is_some_and(|hash| derive_password_tag(&hash) == password_tag)
            && StaffAccounts::new(treasury).find_disable_count(&login)? == disable_count;
        Ok(find_enabled_account(treasury, &login)?.filter(|_| is_current))
    }
}

#[derive(Deserialize, Serialize)]
pub struct ListStaff;

impl Query for ListStaff {
    type Output = Vec<StaffAccount>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        Ok(StaffAccounts::new(treasury).list_staff()?)
    }
}

#[derive(Deserialize, Serialize)]
pub struct AddStaff {
    pub login: String,
    pub name: String,
    pub role: Role,
    pub password_hash: PasswordHash,
}

impl Command for AddStaff {
    type Output = StaffAccount;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<StaffAccount> {
        let (treasury, login) = (&context.books.treasury, normalize_login(&self.login));
        let is_allowed = |character: char| character.is_ascii_alphanumeric() || "._-@".contains(character);
        ensure!(
            LOGIN_LENGTHS.contains(&login.len()) && login.chars().all(is_allowed),
            "login={login:?} must have 1 to {} of the characters a-z, 0-9 and ._-@",
            LOGIN_LENGTHS.end()
        );
        ensure!(StaffAccounts::new(treasury).find_staff_account(&login)?.is_none(), "login={login} already exists");
        let account = StaffAccount { login, name: self.name.trim().into(), role: Some(self.role) };
        StaffAccounts::new(treasury).save_staff_account(&account, &self.password_hash.0)?;
        Ok(account)
    }
}

fn get_account(treasury: &Treasury, login: &str) -> anyhow::Result<(StaffAccount, String)> {
    let login = normalize_login(login);
    let account = StaffAccounts::new(treasury)
        .find_staff_account(&login)?
        .zip(StaffAccounts::new(treasury).find_password_hash(&login)?);
    account.with_context(|| format!("no staff account has login={login}"))
}

#[derive(Deserialize, Serialize)]
pub struct SetRole {
    pub login: String,
    /// `None` disables the account.
    pub role: Option<Role>,
}

impl Command for SetRole {
    type Output = StaffAccount;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<StaffAccount> {
        let treasury = &context.books.treasury;
        let (previous, password_hash) = get_account(treasury, &self.login)?;
        let account = StaffAccount { role: self.role, ..previous };
        StaffAccounts::new(treasury).save_staff_account(&account, &password_hash)?;
        let has_treasurer =
            StaffAccounts::new(treasury).list_staff()?.iter().any(|account| account.role == Some(Role::Treasurer));
        ensure!(
            has_treasurer || previous.role != Some(Role::Treasurer),
            "login={} is the last treasurer; add another one first",
            account.login
        );
        Ok(account)
    }
}

/// Sets any account's password.
#[derive(Deserialize, Serialize)]
pub struct ResetPassword {
    pub login: String,
    pub password_hash: PasswordHash,
}

impl Command for ResetPassword {
    type Output = StaffAccount;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<StaffAccount> {
        let (account, _) = get_account(&context.books.treasury, &self.login)?;
        StaffAccounts::new(&context.books.treasury).save_staff_account(&account, &self.password_hash.0)?;
        Ok(account)
    }
}

/// Sets the actor's own password.
#[derive(Deserialize, Serialize)]
pub struct ChangePassword {
    pub password_hash: PasswordHash,
}

impl Command for ChangePassword {
    type Output = StaffAccount;

    fn run(self, context: &mut Context) -> anyhow::Result<StaffAccount> {
        let Actor::Staff(login) = context.actor.clone() else { anyhow::bail!("only a staff account has a password") };
        ResetPassword { login, password_hash: self.password_hash }.run(context)
    }
}
