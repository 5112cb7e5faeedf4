//! Console accounts.

use serde::{Deserialize, Serialize};

use crate::{Result, Treasury};

/// Each role includes the ones before it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Viewer,
    Desk,
    Treasurer,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Viewer, Self::Desk, Self::Treasurer];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Viewer => "viewer",
            Self::Desk => "desk",
            Self::Treasurer => "treasurer",
        }
    }
}

impl std::str::FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let role = Self::ALL.into_iter().find(|role| role.get_name() == text);
        role.ok_or_else(|| format!("role={text:?} is not viewer, desk or treasurer"))
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct StaffAccount {
    pub login: String,
    pub name: String,
    /// `None` if the account is disabled.
    pub role: Option<Role>,
}

#[derive(Clone, Copy)]
pub struct StaffAccounts<'a> {
    treasury: &'a Treasury,
}

impl<'a> StaffAccounts<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    pub fn list_staff(self) -> Result<Vec<StaffAccount>> {
        self.treasury.query_rows("SELECT login, name, role FROM staff ORDER BY role IS NULL, login", [])
    }

    pub fn find_staff_account(self, login: &str) -> Result<Option<StaffAccount>> {
        self.treasury.find_row("SELECT login, name, role FROM staff WHERE login = ?", [login])
    }

    pub fn find_password_hash(self, login: &str) -> Result<Option<String>> {
        self.treasury.find_row("SELECT password_hash FROM staff WHERE login = ?", [login])
    }

    pub fn find_disable_count(self, login: &str) -> Result<Option<u32>> {
        self.treasury.find_row("SELECT disable_count FROM staff WHERE login = ?", [login])
    }

    pub fn save_staff_account(self, account: &StaffAccount, password_hash: &str) -> Result<()> {
        let row = (&account.login, &account.name, account.role.map(Role::get_name), password_hash);
        let sql = "INSERT INTO staff (login, name, role, password_hash) VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
                   SET name = ?2, role = ?3, password_hash = ?4, disable_count = disable_count + (?3 IS NULL)";
        self.treasury.execute(sql, row).map(drop)
    }
}
