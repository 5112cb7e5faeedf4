//! Signs when a charger's host has changed, so that phones can bring that time back to a restored office.

use std::ops::Range;

use cowbridge_protocol::{ChargerId, PrivateRecord};

use crate::{Office, OfficeError};

impl Office {
    fn hash_payee(&self, charger: ChargerId, payee: &str) -> [u8; 8] {
        self.node.get_identity().secret_key.derive("payee", &(charger, payee))
    }

    pub fn sign_host_change(&mut self, charger: ChargerId, payee: &str, time: i64) -> Result<(), OfficeError> {
        let (payee_hash, held_length) =
            (self.hash_payee(charger, payee), self.node.get_replica().get_held_length(charger));
        self.sign_private(&PrivateRecord::ChangeHost { charger, payee_hash, held_length }, time).map(drop)
    }

    /// Returns the time of the first change to `payee` within `times`, and how many entries of the log preceded it.
    pub fn find_host_change(&self, charger: ChargerId, payee: &str, times: Range<i64>) -> Option<(i64, u32)> {
        let changes = self.registry.host_changes.get(&self.hash_payee(charger, payee))?;
        changes.iter().copied().find(|(time, _)| times.contains(time))
    }
}
