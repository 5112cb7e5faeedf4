//! The header of a section: the signer's quorum set, and the logs to which it applies.

use cowbridge_fba::{MAX_QUORUM_SET_DEPTH, QuorumSet};

use super::MAX_SECTION_LOG_COUNT;
use crate::codec::{Reader, Writer, require_range};
use crate::{ChargerId, DecodeError, MAX_CHARGER_COUNT};

/// The most members, at all levels together, that a quorum set may have.
const MAX_QUORUM_SET_SIZE: usize = 1_024;

/// Writes ascending `logs` as runs of consecutive indexes.
pub(super) fn write_logs(output: &mut Vec<u8>, logs: &[ChargerId]) {
    let runs = logs.chunk_by(|log, next| log.0 + 1 == next.0);
    output.write_varint(runs.clone().count() as u32);
    runs.fold(0, |previous_end, run| {
        output.write_varint(run[0].0 - previous_end);
        output.write_varint(run.len() as u32);
        run[0].0 + run.len() as u32
    });
}

/// Appends between 1 and [`MAX_SECTION_LOG_COUNT`] ascending indexes to `logs`.
pub(super) fn read_logs(reader: &mut Reader, logs: &mut Vec<ChargerId>) -> Result<(), DecodeError> {
    let (first_index, mut end) = (logs.len(), 0);
    for _ in 0..reader.read_bounded("log_run_count", MAX_SECTION_LOG_COUNT)? {
        let start = end + reader.read_bounded("log_gap", MAX_CHARGER_COUNT)?;
        end = start + reader.read_bounded("log_run_length", MAX_SECTION_LOG_COUNT - (logs.len() - first_index))?;
        require_range(end as usize <= MAX_CHARGER_COUNT, "log", end)?;
        logs.extend(ChargerId::range(start..end));
    }
    require_range(logs.len() > first_index, "section_log_count", 0)
}

pub(super) fn read_quorum_set(reader: &mut Reader) -> Result<QuorumSet, DecodeError> {
    let quorum_set = read_nested_set(reader, 1, &mut { MAX_QUORUM_SET_SIZE })?;
    quorum_set.validate().map_err(|error| DecodeError::Malformed(error.to_string()))?;
    Ok(quorum_set)
}

pub(super) fn write_quorum_set(output: &mut Vec<u8>, set: &QuorumSet) {
    for field in [set.threshold, set.validators.len() as u32, set.inner_sets.len() as u32] {
        output.write_varint(field);
    }
    set.validators.iter().fold(0, |previous, &node| {
        output.write_difference(node.0, previous);
        node.0
    });
    set.inner_sets.iter().for_each(|inner| write_quorum_set(output, inner));
}

fn read_nested_set(reader: &mut Reader, depth: usize, size_left: &mut usize) -> Result<QuorumSet, DecodeError> {
    require_range(depth <= MAX_QUORUM_SET_DEPTH, "quorum_set_depth", depth)?;
    let mut set = QuorumSet { threshold: reader.read_varint()?, ..QuorumSet::default() };
    let validator_count = reader.read_bounded("validator_count", *size_left)? as usize;
    let inner_count = reader.read_bounded("inner_set_count", *size_left - validator_count)? as usize;
    *size_left -= validator_count + inner_count;
    for _ in 0..validator_count {
        let node = ChargerId(reader.read_difference(set.validators.last().map_or(0, |node| node.0))?);
        require_range(node.to_index() < MAX_CHARGER_COUNT, "validator", node.0)?;
        set.validators.push(node);
    }
    for _ in 0..inner_count {
        set.inner_sets.push(read_nested_set(reader, depth + 1, size_left)?);
    }
    Ok(set)
}
