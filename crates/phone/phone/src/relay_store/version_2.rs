//! The relay register of format version 2, whose visits do not say whether the charger was busy.

use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Record};
use cowbridge_storage::{StorageError, load_value};
use cowbridge_sync::{RequestedHead, StatementPosition};
use serde::Deserialize;
use serde_bytes::ByteBuf;

use super::{OldRegister, RELAY_FILE};
use crate::Phone;
use crate::evidence_cache::EvidenceCache;
use crate::visits::{EncodedRecordSet, KnownLengths, Visit, Visits};

/// The fields of a [`Visit`] before `is_busy`.
type StoredVisit = (Option<ChargerId>, Vec<u32>, EncodedRecordSet, u32, u32);
/// The fields of a [`OldRegister`].
#[derive(Deserialize)]
struct StoredRegister(
    i64,
    Vec<Arc<Record>>,
    ByteBuf,
    Vec<RequestedHead>,
    Vec<StatementPosition>,
    EvidenceCache,
    Vec<StoredVisit>,
);

fn migrate_visit((charger, lengths, records, lag_entry_count, weight): StoredVisit) -> Visit {
    Visit { charger, lengths: KnownLengths::from(lengths).into(), records, lag_entry_count, weight, is_busy: false }
}

impl Phone {
    pub(super) fn load_relay_version_2(&mut self) -> Result<(), StorageError> {
        if let Some(StoredRegister(time, public_records, branches, requested_heads, interest, evidence, visits)) =
            load_value(&*self.disk, RELAY_FILE, 2)?
        {
            let visits = Visits(visits.into_iter().map(migrate_visit).collect());
            let register = OldRegister { time, public_records, branches, requested_heads, interest, evidence, visits };
            self.apply_old_register(register);
        }
        Ok(())
    }
}
