//! The relay cache of format version 1: one register with everything. The next save moves its bulk into partitions.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, Evidence, Record, SegmentReader, Statement};
use cowbridge_storage::{StorageError, load_value};
use cowbridge_sync::{RecordSet, RequestedHead, StatementPosition};
use serde::Deserialize;
use serde_bytes::ByteBuf;

use super::{OldRegister, RELAY_FILE};
use crate::Phone;
use crate::evidence_cache::EvidenceCache;
use crate::visits::{KnownLengths, Visit, Visits};

#[derive(Deserialize)]
struct StoredRelay {
    time: i64,
    public_records: Vec<Arc<Record>>,
    records: Vec<Arc<Record>>,
    segments: ByteBuf,
    branches: ByteBuf,
    requested_heads: Vec<RequestedHead>,
    interest: Vec<StoredPosition>,
    statements: Vec<ByteBuf>,
    evidence: BTreeMap<ChargerId, (Arc<Evidence>, i64)>,
    visits: Vec<StoredVisit>,
}

#[derive(Deserialize)]
struct StoredPosition {
    signer: ChargerId,
    _counter: u32,
    _fingerprint: u8,
    interest_age_hours: u16,
}

impl From<StoredPosition> for StatementPosition {
    fn from(StoredPosition { signer, interest_age_hours, .. }: StoredPosition) -> Self {
        Self { interest_age_hours, ..Self::request_signer(signer) }
    }
}

#[derive(Deserialize)]
struct StoredVisit {
    charger: Option<ChargerId>,
    lengths: Box<[u32]>,
    records: RecordSet,
    lag_entry_count: u32,
    _refused_entries: Vec<(ChargerId, u32)>,
    weight: u32,
}

impl From<StoredVisit> for Visit {
    fn from(StoredVisit { charger, lengths, records, lag_entry_count, weight, .. }: StoredVisit) -> Self {
        Self {
            charger,
            lengths: KnownLengths::from(lengths.into_vec()).into(),
            records: records.into(),
            lag_entry_count,
            weight,
            is_busy: false,
        }
    }
}

impl Phone {
    pub(super) fn load_relay_version_1(&mut self) -> Result<(), StorageError> {
        let Some(stored) = load_value::<StoredRelay>(&*self.disk, RELAY_FILE, 1)? else { return Ok(()) };
        let StoredRelay { time, public_records, branches, requested_heads, .. } = stored;
        let interest = stored.interest.into_iter().map(Into::into).collect();
        let (visits, mut evidence) =
            (Visits(stored.visits.into_iter().map(Into::into).collect()), EvidenceCache::default());
        stored.evidence.into_iter().for_each(|(accused, (item, time))| evidence.insert_evidence(accused, item, time));
        self.apply_old_register(OldRegister {
            time,
            public_records,
            branches,
            requested_heads,
            interest,
            evidence,
            visits,
        });
        let (directory, relay) = (&self.region.directory, &mut self.relay);
        stored.records.iter().for_each(|record| relay.records.insert_record(record, directory));
        for segment in SegmentReader::new(directory).read_stored(&stored.segments, |_, _| None).unwrap_or_default() {
            Arc::make_mut(relay.get_chain_mut(segment.get_log())).insert(segment);
        }
        for statement in stored.statements.iter().filter_map(|bytes| Statement::verify(directory, bytes).ok()) {
            relay.statements.insert(&statement);
        }
        relay.chain_bytes = stored.segments.len();
        Ok(())
    }
}
