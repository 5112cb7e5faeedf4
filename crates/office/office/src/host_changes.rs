//! Signs when a charger's host has changed, so that phones can bring that time back to a restored office.

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{Annex, ChargerId, PrivateRecord, RecordNumber};
use serde::{Deserialize, Serialize};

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

/// The office data of a [`PrivateRecord::ChangeHost`].
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HostTerms {
    pub payee: String,
    /// The sequence number of the first entry whose sales belong to `payee`, if the office knows it when it signs.
    pub first_sequence: Option<u32>,
    /// For a correction, the former payee whose earnings `payee` takes.
    pub corrected_payee: Option<String>,
}

impl Office {
    pub fn hash_payee(&self, charger: ChargerId, payee: &str) -> [u8; 8] {
        self.node.get_identity().secret_key.derive("payee", &(charger, payee))
    }

    pub fn sign_host_change(
        &mut self,
        charger: ChargerId,
        terms: &HostTerms,
        is_correction: bool,
        time: i64,
    ) -> Result<(), OfficeError> {
        let (payee_hash, held_length) =
            (self.hash_payee(charger, &terms.payee), self.node.get_replica().get_held_length(charger));
        let record = PrivateRecord::ChangeHost { charger, payee_hash, held_length, is_correction };
        self.sign_with_annex(&record, Annex { office_data: encode(terms), ..Annex::default() }, time).map(drop)
    }

    /// Returns `None` for a change that release 0.4.0 has signed.
    pub fn read_host_terms(&self, change: &SignedHostChange) -> Option<HostTerms> {
        self.read_office_data(change.number)
    }

    /// Returns the changes at `charger` that any copy of the office has signed, oldest first.
    pub fn list_host_changes(&self, charger: ChargerId) -> impl Iterator<Item = &SignedHostChange> {
        self.registry.host_changes.get(&charger).into_iter().flatten()
    }
}
