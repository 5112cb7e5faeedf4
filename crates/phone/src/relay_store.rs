//! Keeps the relay cache across restarts of the app. A damaged file only empties the cache.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Evidence, Record, SegmentReader, SegmentWriter, Statement};
use cowbridge_storage::{StorageError, load_value, save_value};
use cowbridge_sync::{Salt, StatementPosition, WantedHead};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::visits::Visits;
use crate::{Phone, PhoneError, Region};

const RELAY_VERSION: u16 = 1;
const RELAY_FILE: &str = "relay";

#[derive(Deserialize, Serialize)]
struct StoredRelay {
    time: i64,
    public_records: Vec<Arc<Record>>,
    records: Vec<Arc<Record>>,
    segments: ByteBuf,
    branches: ByteBuf,
    wanted_heads: Vec<WantedHead>,
    interest: Vec<StatementPosition>,
    statements: Vec<ByteBuf>,
    evidence: BTreeMap<ChargerId, (Arc<Evidence>, i64)>,
    visits: Visits,
}

impl Phone {
    /// Writes the relay cache. Call it after a contact, or before the app is suspended.
    pub fn save_relay(&mut self, time: i64) -> Result<(), PhoneError> {
        let relay = &mut self.relay;
        let stored = StoredRelay {
            time,
            public_records: self.region.directory.list_public_records().cloned().collect(),
            records: relay.records.list_records().cloned().collect(),
            segments: SegmentWriter::encode_all(relay.chains.iter().flat_map(|chain| chain.list_segments())).into(),
            branches: SegmentWriter::encode_all(&relay.branches).into(),
            wanted_heads: relay.wanted_heads.clone(),
            interest: relay.board.summarize(time, &Salt::default()),
            statements: relay.board.list_statements().map(|statement| statement.as_bytes().to_vec().into()).collect(),
            evidence: relay.evidence.clone(),
            visits: relay.visits.clone(),
        };
        Ok(save_value(&mut *self.disk, RELAY_FILE, RELAY_VERSION, &stored)?)
    }

    pub(crate) fn load_relay(&mut self) -> Result<(), PhoneError> {
        let stored: StoredRelay = match load_value(&*self.disk, RELAY_FILE, RELAY_VERSION) {
            Ok(Some(stored)) => stored,
            Ok(None) | Err(StorageError::Corrupt { .. } | StorageError::UnsupportedVersion { .. }) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        if !stored.public_records.is_empty() {
            stored.public_records.iter().for_each(|record| _ = self.region.directory.apply_record(record));
            self.region = Region::new(self.region.directory.clone());
        }
        let (directory, relay) = (&self.region.directory, &mut self.relay);
        stored.records.into_iter().for_each(|record| relay.records.insert_record(record));
        let read_segments = |bytes| SegmentReader::new(directory).read_stored(bytes, |_, _| None).unwrap_or_default();
        read_segments(&stored.segments)
            .into_iter()
            .for_each(|segment| relay.get_chain_mut(segment.get_log()).insert(segment));
        relay.branches = read_segments(&stored.branches).into();
        relay.board.merge_interest(&stored.interest, stored.time);
        for statement in stored.statements.iter().filter_map(|bytes| Statement::verify(directory, bytes).ok()) {
            relay.board.insert(&statement);
        }
        (relay.chain_bytes, relay.wanted_heads) = (stored.segments.len(), stored.wanted_heads);
        (relay.evidence, relay.visits) = (stored.evidence, stored.visits);
        Ok(())
    }
}
