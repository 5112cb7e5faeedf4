//! What the records say about members with several phones, so that a restored office learns it from the ledger.

use cowbridge_protocol::{DriverId, GrantKind, GrantValue, RecordNumber, TopUpRequest};
use serde::{Deserialize, Serialize};

use crate::{IssuedGrant, Office, OfficeError, RecordRecovery};

/// Every key record of a further phone states those of its enrolment, as its `office_data`.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PhoneTerms {
    pub name: String,
    pub monthly_limit_minor: Option<i64>,
}

/// No reference of a payment has a space.
fn format_draw_reference(record: RecordNumber) -> String {
    format!("shared balance {record}")
}

impl Office {
    /// Returns `None` unless the driver is a further phone of its member.
    pub fn find_phone_terms(&self, driver: DriverId) -> Option<PhoneTerms> {
        self.registry.members.get(&driver)?.key_records.keys().find_map(|&number| self.read_office_data(number))
    }

    /// Signs a top-up that the shared balance of the driver's member pays for.
    pub fn sign_draw(&mut self, request: &TopUpRequest, value_minor: i64, time: i64) -> Result<(), OfficeError> {
        // A record of the request can make the office begin a new epoch.
        RecordRecovery::new(self).receive_request(request, time)?;
        self.claim_next_number(time);
        let reference = format_draw_reference(self.get_next_record_number());
        self.sign_top_up(request, &reference, Some(GrantValue { value_minor, repaid_minor: 0 }), time)
    }

    /// Returns whether [`Self::sign_draw`] has signed `grant`, in any copy of the office.
    pub fn is_draw(&self, grant: &IssuedGrant) -> bool {
        grant.kind == GrantKind::TopUp { reference: self.hash_reference(&format_draw_reference(grant.record)) }
    }
}
