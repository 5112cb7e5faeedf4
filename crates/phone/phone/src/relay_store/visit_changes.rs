//! The visits, as frames that repeat only what the previous frame lacks.

use std::sync::Arc;

use cowbridge_protocol::DecodeError;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_sync::RecordSet;

use crate::visits::{EncodedRecordSet, KnownLengths, LengthChanges, Visit, Visits};

/// A visit without its lengths and records, and those unless they are the same as in the previous frame. The lengths are
/// coded against those of the previous frame's latest visit.
type StoredVisit = (Visit, Option<(LengthChanges, EncodedRecordSet)>);

fn get_base_lengths(saved: &Visits) -> Arc<KnownLengths> {
    saved.get_latest().map(|visit| visit.lengths.clone()).unwrap_or_default()
}

/// Returns the payload of the frame that turns `saved` into `current`, or `None` if no visit is new.
pub(super) fn encode_changes(saved: &Visits, current: &Visits) -> Option<Vec<u8>> {
    let base = get_base_lengths(saved);
    let encode_visit = |visit: &Visit| -> StoredVisit {
        let is_saved = saved.0.iter().any(|it| it.charger == visit.charger && Arc::ptr_eq(&it.lengths, &visit.lengths));
        let body = (!is_saved).then(|| (visit.lengths.compute_changes(&base), visit.records.clone()));
        (Visit { records: RecordSet::new().into(), ..visit.clone() }, body)
    };
    let visits = Vec::from_iter(current.0.iter().map(encode_visit));
    visits.iter().any(|(_, body)| body.is_some()).then(|| encode(&visits))
}

pub(super) fn apply_changes(saved: &Visits, frame: &[u8]) -> Result<Visits, DecodeError> {
    let base = get_base_lengths(saved);
    let decode_visit = |(visit, body): StoredVisit| {
        let (lengths, records) = match body {
            Some((changes, records)) => (changes.apply_to(&base)?.into(), records),
            None => {
                let saved = saved.0.iter().find(|saved| saved.charger == visit.charger);
                saved.map(|it| (it.lengths.clone(), it.records.clone())).ok_or(DecodeError::Truncated)?
            }
        };
        Ok(Visit { lengths, records, ..visit })
    };
    decode::<Vec<StoredVisit>>(frame)?.into_iter().map(decode_visit).collect::<Result<_, _>>().map(Visits)
}
