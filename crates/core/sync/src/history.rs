//! How data travels that chargers no longer offer unasked, and that phones have evicted.

use cowbridge_protocol::codec::require_range;
use cowbridge_protocol::{ChargerId, DecodeError, Directory, RecordNumber};
use serde::{Deserialize, Serialize};

use crate::RecordSet;
use crate::summary::{decode_runs, encode_runs};

pub const MAX_MISSING_LOG_COUNT: usize = 128;
pub const MAX_MISSING_RUN_COUNT: usize = 128;

/// A [`RecordSet`] as (gap, length) per run.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecordRanges(Vec<(u64, u64)>);

impl RecordRanges {
    pub fn new(records: &RecordSet) -> Self {
        Self(encode_runs(records))
    }

    pub fn decode_set(&self) -> Result<RecordSet, DecodeError> {
        decode_runs(&self.0)
    }
}

/// What an unnamed charger lacked after an upload. A phone reports it at its next stops, and those repeat it to their
/// visitors, which can then bring the data on their first visit. It is unsigned, so it directs only spare bytes.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct MissingDataReport {
    pub records: RecordRanges,
    /// Each with the length that the charger held.
    pub logs: Vec<(ChargerId, u32)>,
    /// From a phone: it has evicted records up to this number, so other phones may have too.
    pub evicted_end: RecordNumber,
}

impl MissingDataReport {
    pub fn is_empty(&self) -> bool {
        self.records.0.is_empty() && self.logs.is_empty()
    }

    pub fn check_limits(self) -> Result<Self, DecodeError> {
        let (log_count, run_count) = (self.logs.len(), self.records.0.len());
        require_range(log_count <= MAX_MISSING_LOG_COUNT, "missing_log_count", log_count)?;
        require_range(run_count <= MAX_MISSING_RUN_COUNT, "missing_run_count", run_count)?;
        self.records.decode_set().map(|_| self)
    }
}

/// The records that a phone requests besides [`Summary::needed_records`](crate::Summary::needed_records).
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct RecordRequest {
    /// They get only the bytes that nothing else needs.
    pub optional_records: RecordRanges,
    /// The public records that the phone has applied, if [`compute_public_digest`] differs from the charger's.
    pub public_records: Option<RecordRanges>,
}

/// Lists the public records that travel, in ascending order. Phones and chargers keep all of them.
pub fn list_public_numbers(directory: &Directory) -> impl Iterator<Item = RecordNumber> {
    directory.list_public_records().filter(|record| !record.is_founding()).map(|record| record.value.number)
}

/// Returns a digest of [`list_public_numbers`], or `None` if that is empty. Only the office chooses those numbers.
pub fn compute_public_digest(directory: &Directory) -> Option<[u8; 8]> {
    let mut hasher = blake3::Hasher::new();
    list_public_numbers(directory).for_each(|number| _ = hasher.update(&number.to_le_bytes()));
    (hasher.count() > 0).then(|| *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
