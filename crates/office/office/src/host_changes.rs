//! Signs when a charger's host has changed, so that phones can bring that time back to a restored office.

use cowbridge_protocol::{ChargerId, PrivateRecord, RecordNumber};

use crate::{Office, OfficeError};

/// The contents of a [`PrivateRecord::ChangeHost`], ordered by time.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct SignedHostChange {
    pub time: i64,
    pub number: RecordNumber,
    pub payee_hash: [u8; 8],
    pub held_length: u32,
    pub is_correction: bool,
}

impl Office {
    pub fn hash_payee(&self, charger: ChargerId, payee: &str) -> [u8; 8] {
        self.node.get_identity().secret_key.derive("payee", &(charger, payee))
    }

    pub fn sign_host_change(
        &mut self,
        charger: ChargerId,
        payee: &str,
        is_correction: bool,
        time: i64,
    ) -> Result<(), OfficeError> {
        let (payee_hash, held_length) =
            (self.hash_payee(charger, payee), self.node.get_replica().get_held_length(charger));
        self.sign_private(&PrivateRecord::ChangeHost { charger, payee_hash, held_length, is_correction }, time)
            .map(drop)
    }

    /// Returns the changes at `charger` that any copy of the office has signed, oldest first.
    pub fn list_host_changes(&self, charger: ChargerId) -> impl Iterator<Item = &SignedHostChange> {
        self.registry.host_changes.get(&charger).into_iter().flatten()
    }
}
