//! Signs what decides which host a charger's earnings go to, so that phones can bring it back to a restored office.

use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, PrivateRecord, RecordMetadata, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::{Office, OfficeError};

/// A charger's tenures are a function of the set of its events. The office data of a [`PrivateRecord::ChangeHost`] is
/// a list of them, so new variants go at the end.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HostEvent {
    /// Orders the events of one charger, and identifies a handover.
    pub time: i64,
    pub kind: HostEventKind,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum HostEventKind {
    /// `payee` has become the host while the office held `held_length` entries of the log.
    Handover { payee: String, held_length: u32 },
    /// The tenure that the handover at `handover_time` has ended consists of the entries before `first_sequence`.
    Position { handover_time: i64, first_sequence: u32 },
    /// The tenures of `former_payee` that have ended at `handover_times` belong to `payee`. A tenure that returns after
    /// a restore is not among them, because the treasurer has not seen it.
    Reassignment { former_payee: String, payee: String, handover_times: Vec<i64>, closed: ClosedEarnings },
    /// The payout correction `reference` belongs to the host at the time of the event.
    PayoutCorrection { reference: String },
    /// From `start_time` on, `payee` has this own rate in minor units per kWh, at any charger. The time of the event
    /// orders it among the rates and renamings of all hosts.
    Rate { payee: String, start_time: i64, rate: Option<u32> },
    /// `payee` is the corrected name of `former_payee`, and has that host's rates and VAT number. With `is_reverted`,
    /// `payee` is another host after all, and loses what the renaming has given them.
    Rename { former_payee: String, payee: String, is_reverted: bool },
}

/// The earnings of a charger that closed periods have fixed. No later reassignment moves them, even if a restore has
/// lost the close.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct ClosedEarnings {
    /// The first entry after the last sale.
    pub end_sequence: u32,
    /// The time of the event of the last payout correction.
    pub correction_time: i64,
}

impl Office {
    pub fn sign_host_events(&mut self, charger: ChargerId, events: &[HostEvent], time: i64) -> Result<(), OfficeError> {
        // Only release 0.4.0 read the other fields.
        let record = PrivateRecord::ChangeHost { charger, payee_hash: [0; 8], held_length: 0, is_correction: false };
        self.sign_with_metadata(
            &record,
            RecordMetadata { office_data: encode(&events), ..RecordMetadata::default() },
            time,
        )
        .map(drop)
    }

    /// Returns the host records that any copy of the office has signed, in the order of their arrival.
    pub fn list_host_records(&self) -> &[(RecordNumber, ChargerId)] {
        &self.registry.host_records
    }

    /// A record of release 0.4.0 has none.
    pub fn read_host_events(&self, number: RecordNumber) -> Vec<HostEvent> {
        self.read_office_data(number).unwrap_or_default()
    }
}
