//! Which member owns which phone. Only a clerk, an invitation or the office's own signature establishes that: a
//! payment does not, because it may have been moved to another member.

use std::collections::HashMap;

use cowbridge_office::{AccountReader, Office};
use cowbridge_protocol::DriverId;

use crate::{Invitations, Members, Phones, Result, Treasury};

#[derive(Clone, Copy)]
pub struct PhoneLinks<'a> {
    treasury: &'a Treasury,
}

impl<'a> PhoneLinks<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// A member who already has a phone keeps it, and `driver` then belongs to no member.
    pub fn link_driver(self, driver: DriverId, member_id: &str) -> Result<()> {
        let sql = "UPDATE members SET driver = ? WHERE member_id = ? AND driver IS NULL";
        if self.treasury.execute(sql, (driver, member_id))? > 0 {
            Invitations::new(self.treasury).delete_invitation(member_id)?;
            Phones::new(self.treasury).link_first_phone(driver, member_id)?;
        }
        self.treasury.execute("DELETE FROM unlinked_drivers WHERE driver = ?", [driver]).map(drop)
    }

    /// Applies a key record or a closure. If it `is_in_force`, it invalidates the member's invitation.
    pub fn store_phone_link(self, office: &Office, driver: DriverId, is_in_force: bool) -> Result<()> {
        match Phones::new(self.treasury).find_owner_id(driver)? {
            Some(_) if is_in_force => {
                if office.get_member(driver)?.key.is_some() {
                    Phones::new(self.treasury).set_removed(driver, false)?;
                }
                let key = Members::new(self.treasury).get_owner(driver)?.format_key();
                Invitations::new(self.treasury).delete_invitation(&key).map(drop)
            }
            Some(_) => Ok(()),
            None => AccountReader::new(office).find_member_hash(driver).map_or(Ok(()), |hash| {
                self.treasury
                    .execute("REPLACE INTO unlinked_drivers VALUES (?, ?)", (driver, i64::from_le_bytes(hash)))
                    .map(drop)
            }),
        }
    }

    /// Links the drivers whose key records have come back after a restore to the members that those records name.
    pub(crate) fn link_returned_drivers(self, office: &Office) -> Result<()> {
        let drivers: Vec<(DriverId, i64)> = self.treasury.query_rows("SELECT * FROM unlinked_drivers", [])?;
        if drivers.is_empty() {
            return Ok(());
        }
        let member_ids = self.treasury.query_rows::<String>("SELECT member_id FROM members", [])?.into_iter();
        let member_ids: HashMap<_, _> =
            member_ids.map(|id| (i64::from_le_bytes(AccountReader::new(office).hash_member_id(&id)), id)).collect();
        let mut links = drivers.into_iter().filter_map(|(driver, hash)| Some((driver, member_ids.get(&hash)?)));
        links.try_for_each(|(driver, member_id)| match office.find_phone_terms(driver) {
            Some(terms) => Phones::new(self.treasury).insert_further_phone(driver, member_id, &terms),
            None => self.link_driver(driver, member_id),
        })
    }
}
