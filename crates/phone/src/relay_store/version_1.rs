//! The relay cache of format version 1: one register with everything. The next save moves its bulk into partitions.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Evidence, Record, SegmentReader, Statement};
use cowbridge_storage::{StorageError, load_value};
use cowbridge_sync::{StatementPosition, WantedHead};
use serde::Deserialize;
use serde_bytes::ByteBuf;

use super::{RELAY_FILE, RelayRegister};
use crate::Phone;
use crate::visits::Visits;

#[derive(Deserialize)]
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
    pub(super) fn load_relay_version_1(&mut self) -> Result<(), StorageError> {
        let Some(stored) = load_value::<StoredRelay>(&*self.disk, RELAY_FILE, 1)? else { return Ok(()) };
        let StoredRelay { time, public_records, branches, wanted_heads, interest, evidence, visits, .. } = stored;
        self.apply_register(RelayRegister { time, public_records, branches, wanted_heads, interest, evidence, visits });
        let (directory, relay) = (&self.region.directory, &mut self.relay);
        stored.records.into_iter().for_each(|record| relay.records.insert_record(record));
        for segment in SegmentReader::new(directory).read_stored(&stored.segments, |_, _| None).unwrap_or_default() {
            relay.get_chain_mut(segment.get_log()).insert(segment);
        }
        for statement in stored.statements.iter().filter_map(|bytes| Statement::verify(directory, bytes).ok()) {
            relay.board.insert(&statement);
        }
        relay.chain_bytes = stored.segments.len();
        Ok(())
    }
}
