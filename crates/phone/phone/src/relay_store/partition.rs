//! What each file of the relay cache holds, and how its frames are built and replayed.

use std::collections::HashSet;
use std::sync::Arc;

use cowbridge_ledger::Chain;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{DecodeError, Record, ReleasePiece, Segment, SegmentWriter, Statement};
use cowbridge_sync::{CheckpointCache, SignedKeyPage, measure_key_page};
use serde_bytes::{ByteBuf, Bytes};

use super::chain_changes::{ChangeWriter, apply_changes};
use super::interest_changes::SavedInterest;
use super::visit_changes;
use crate::Phone;
use crate::commitment_cache::CommitmentCache;
use crate::record_cache::measure_record;
use crate::relay::Relay;
use crate::release_demand::ReleaseDemand;
use crate::snapshot_cache::SnapshotDemand;
use crate::visits::{Visit, Visits};

/// One partition of a full cache takes a slow phone about 0.1 s to load, which a payment may have to wait for.
const SEGMENT_PARTITION_COUNT: usize = 32;
const RELEASE_PARTITION_COUNT: usize = 8;
const FIRST_SEGMENT_PARTITION: usize = 6;
const FIRST_RELEASE_PARTITION: usize = SEGMENT_PARTITION_COUNT + FIRST_SEGMENT_PARTITION;
const CHECKPOINT_PARTITION: usize = FIRST_RELEASE_PARTITION + RELEASE_PARTITION_COUNT;
const SNAPSHOT_DEMAND_PARTITION: usize = CHECKPOINT_PARTITION + 1;
/// After the demand, without which the cache takes no piece.
const SNAPSHOT_PIECE_PARTITION: usize = SNAPSHOT_DEMAND_PARTITION + 1;
const COMMITMENT_PARTITION: usize = SNAPSHOT_PIECE_PARTITION + 1;
pub(super) const PARTITION_COUNT: usize = COMMITMENT_PARTITION + 1;

/// What replaying the files would yield. It shares its data with the cache.
#[derive(Default)]
pub(super) struct Baseline {
    records: Vec<Arc<Record>>,
    interest: SavedInterest,
    visits: Visits,
    statements: Vec<Arc<Statement>>,
    key_pages: Vec<SignedKeyPage>,
    /// Indexed by log.
    chains: Vec<Arc<Chain>>,
    release_pieces: [Vec<Arc<ReleasePiece>>; RELEASE_PARTITION_COUNT],
    release_demand: ReleaseDemand,
    checkpoints: CheckpointCache,
    snapshot_demand: SnapshotDemand,
    snapshot_pieces: Vec<Arc<ReleasePiece>>,
    commitments: CommitmentCache,
}

#[derive(Clone, Copy)]
pub(super) enum Partition {
    Records,
    Interest,
    Visits,
    Statements,
    KeyPages,
    ReleaseDemand,
    Checkpoints,
    SnapshotDemand,
    SnapshotPieces,
    Commitments,
    /// The logs whose index has this remainder.
    Segments(usize),
    /// The release pieces whose index has this remainder.
    Releases(usize),
}

/// Replaces `baseline` by `current`, and returns the items that are new in it.
fn take_additions<T>(baseline: &mut Vec<Arc<T>>, current: Vec<Arc<T>>, is_rewrite: bool) -> Vec<&Arc<T>> {
    let previous = std::mem::replace(baseline, current);
    let saved: HashSet<_> = previous.iter().filter(|_| !is_rewrite).map(Arc::as_ptr).collect();
    baseline.iter().filter(|item| !saved.contains(&Arc::as_ptr(item))).collect()
}

fn list_logs(remainder: usize, log_count: usize) -> impl Iterator<Item = usize> {
    (remainder..log_count).step_by(SEGMENT_PARTITION_COUNT)
}

fn list_release_pieces(remainder: usize, relay: &Relay) -> Vec<Arc<ReleasePiece>> {
    let pieces = relay.releases.list_pieces();
    pieces.filter(|piece| piece.index as usize % RELEASE_PARTITION_COUNT == remainder).cloned().collect()
}

impl Partition {
    pub fn from_index(index: usize) -> Self {
        match index {
            0 => Self::Records,
            // The cache takes no statement without an interest in its signer.
            1 => Self::Interest,
            2 => Self::Statements,
            3 => Self::KeyPages,
            4 => Self::ReleaseDemand,
            5 => Self::Visits,
            CHECKPOINT_PARTITION => Self::Checkpoints,
            SNAPSHOT_DEMAND_PARTITION => Self::SnapshotDemand,
            SNAPSHOT_PIECE_PARTITION => Self::SnapshotPieces,
            COMMITMENT_PARTITION => Self::Commitments,
            FIRST_RELEASE_PARTITION.. => Self::Releases(index - FIRST_RELEASE_PARTITION),
            _ => Self::Segments(index - FIRST_SEGMENT_PARTITION),
        }
    }

    pub fn format_file_name(self) -> String {
        let prefix = Phone::CACHE_FILE_PREFIX;
        match self {
            Self::Records => format!("{prefix}records"),
            Self::Interest => format!("{prefix}interest"),
            Self::Visits => format!("{prefix}visits"),
            Self::Statements => format!("{prefix}statements"),
            Self::KeyPages => format!("{prefix}key-pages"),
            Self::ReleaseDemand => format!("{prefix}piece-demand"),
            Self::Checkpoints => format!("{prefix}checkpoints"),
            Self::SnapshotDemand => format!("{prefix}snapshot-demand"),
            Self::SnapshotPieces => format!("{prefix}snapshot-pieces"),
            Self::Commitments => format!("{prefix}commitments"),
            Self::Segments(remainder) => format!("{prefix}segments-{remainder}"),
            Self::Releases(remainder) => format!("{prefix}releases-{remainder}"),
        }
    }

    /// Returns whether the cache still shares all of a large partition with the baseline. It reads none of the items.
    pub fn is_saved(self, relay: &Relay) -> bool {
        let baseline = &relay.store.baseline;
        match self {
            Self::Records => relay.records.list_records().map(Arc::as_ptr).eq(baseline.records.iter().map(Arc::as_ptr)),
            Self::Segments(remainder) => list_logs(remainder, relay.chains.len())
                .all(|log| baseline.chains.get(log).is_some_and(|saved| Arc::ptr_eq(saved, &relay.chains[log]))),
            _ => false,
        }
    }

    /// Estimates the size of the file after a rewrite.
    pub fn measure(self, relay: &Relay) -> usize {
        match self {
            Self::Records => relay.records.list_records().map(|record| measure_record(record)).sum(),
            Self::Interest => relay.store.baseline.interest.estimate_bytes(),
            Self::Visits => relay.visits.0.iter().map(Visit::estimate_bytes).sum(),
            Self::Statements => relay.statements.list_statements().map(|statement| statement.as_bytes().len()).sum(),
            Self::KeyPages => relay.key_pages.list_pages().map(measure_key_page).sum(),
            Self::ReleaseDemand => encode(&relay.releases.demand).len(),
            Self::Checkpoints => relay.checkpoints.measure_bytes(),
            Self::SnapshotDemand => encode(&relay.snapshots.demand).len(),
            Self::Commitments => encode(&relay.commitments).len(),
            Self::SnapshotPieces => relay.snapshots.list_pieces().map(|piece| piece.bytes.len()).sum(),
            Self::Releases(remainder) => {
                list_release_pieces(remainder, relay).iter().map(|piece| piece.bytes.len()).sum()
            }
            Self::Segments(remainder) => list_logs(remainder, relay.chains.len())
                .flat_map(|log| relay.chains[log].list_segments())
                .map(|segment| SegmentWriter::measure(segment, 0, 0, true))
                .sum(),
        }
    }

    /// Advances the baseline to the cache. Returns the payload of the frame that does the same to the file, or with
    /// `is_rewrite` to an empty file; `None` if no frame is needed.
    pub fn take_changes(self, relay: &mut Relay, is_rewrite: bool) -> Option<Vec<u8>> {
        let baseline = &mut relay.store.baseline;
        match self {
            Self::Records => {
                let current = relay.records.list_records().cloned().collect();
                let records = take_additions(&mut baseline.records, current, is_rewrite);
                (!records.is_empty()).then(|| encode(&records))
            }
            Self::Interest => {
                if is_rewrite {
                    baseline.interest = SavedInterest::default();
                }
                baseline.interest.take_changes(&relay.statements, relay.store.save_time)
            }
            Self::Visits => {
                let saved = std::mem::replace(&mut baseline.visits, relay.visits.clone());
                visit_changes::encode_changes(&if is_rewrite { Visits::default() } else { saved }, &relay.visits)
            }
            Self::Statements => {
                let current = relay.statements.list_statements().cloned().collect();
                let statements = take_additions(&mut baseline.statements, current, is_rewrite);
                let statements = Vec::from_iter(statements.iter().map(|statement| Bytes::new(statement.as_bytes())));
                (!statements.is_empty()).then(|| encode(&statements))
            }
            Self::KeyPages => {
                let current = relay.key_pages.list_pages().cloned().collect();
                let pages = take_additions(&mut baseline.key_pages, current, is_rewrite);
                (!pages.is_empty()).then(|| encode(&pages))
            }
            Self::Segments(remainder) => {
                baseline.chains.resize(relay.chains.len(), Arc::default());
                let mut writers = SEGMENT_LISTS.map(|_| ChangeWriter::default());
                for log in list_logs(remainder, relay.chains.len()) {
                    let saved = std::mem::replace(&mut baseline.chains[log], relay.chains[log].clone());
                    if !is_rewrite && Arc::ptr_eq(&saved, &relay.chains[log]) {
                        continue;
                    }
                    for (writer, list) in writers.iter_mut().zip(SEGMENT_LISTS) {
                        writer.write_difference(if is_rewrite { &[] } else { list(&saved) }, list(&relay.chains[log]));
                    }
                }
                let changes = writers.map(|writer| writer.finish().map(ByteBuf::from));
                changes.iter().any(Option::is_some).then(|| encode(&changes))
            }
            Self::Checkpoints => {
                let saved = std::mem::replace(&mut baseline.checkpoints, relay.checkpoints.cache.clone());
                relay.checkpoints.encode_changes(&if is_rewrite { CheckpointCache::default() } else { saved })
            }
            Self::SnapshotDemand => {
                let saved = std::mem::replace(&mut baseline.snapshot_demand, relay.snapshots.demand.clone());
                let saved = if is_rewrite { SnapshotDemand::default() } else { saved };
                (saved != relay.snapshots.demand).then(|| encode(&relay.snapshots.demand))
            }
            Self::Commitments => {
                let saved = std::mem::replace(&mut baseline.commitments, relay.commitments.clone());
                let saved = if is_rewrite { CommitmentCache::default() } else { saved };
                (saved != relay.commitments).then(|| encode(&relay.commitments))
            }
            Self::SnapshotPieces => {
                let current = relay.snapshots.list_pieces().cloned().collect();
                let pieces = take_additions(&mut baseline.snapshot_pieces, current, is_rewrite);
                (!pieces.is_empty()).then(|| encode(&pieces))
            }
            Self::ReleaseDemand => (baseline.release_demand != relay.releases.demand).then(|| {
                baseline.release_demand = relay.releases.demand.clone();
                encode(&baseline.release_demand)
            }),
            Self::Releases(remainder) => {
                let current = list_release_pieces(remainder, relay);
                let pieces = take_additions(&mut relay.store.baseline.release_pieces[remainder], current, is_rewrite);
                (!pieces.is_empty()).then(|| encode(&pieces))
            }
        }
    }

    /// Adds the contents of `frames` to the cache and the baseline. Returns whether it could decode them all.
    pub fn replay_frames(self, phone: &mut Phone, frames: &[&[u8]]) -> bool {
        let (directory, relay) = (&phone.region.directory, &mut phone.relay);
        let result: Result<(), DecodeError> = match self {
            Self::Records => frames.iter().try_for_each(|frame| {
                let records: Vec<Arc<Record>> = decode(frame)?;
                records.iter().for_each(|record| relay.records.insert_record(record, directory));
                // Evictions follow from the order of arrival, so no frame lists them.
                relay.records.evict_records();
                relay.store.baseline.records.extend(records);
                Ok(())
            }),
            Self::Interest => frames
                .iter()
                .try_for_each(|frame| relay.store.baseline.interest.replay_frame(frame, &mut relay.statements)),
            Self::Visits => frames.iter().try_for_each(|frame| {
                relay.store.baseline.visits = visit_changes::apply_changes(&relay.store.baseline.visits, frame)?;
                relay.visits = relay.store.baseline.visits.clone();
                Ok(())
            }),
            Self::Statements => frames.iter().try_for_each(|frame| {
                let encodings: Vec<ByteBuf> = decode(frame)?;
                for statement in encodings.iter().filter_map(|bytes| Statement::verify(directory, bytes).ok()) {
                    relay.statements.insert(&statement);
                    relay.store.baseline.statements.push(statement);
                }
                Ok(())
            }),
            Self::KeyPages => frames.iter().try_for_each(|frame| {
                let pages: Vec<SignedKeyPage> = decode(frame)?;
                pages.into_iter().for_each(|page| relay.key_pages.insert_page(page, directory));
                relay.store.baseline.key_pages = relay.key_pages.list_pages().cloned().collect();
                Ok(())
            }),
            Self::Segments(remainder) => replay_segments(phone, remainder, frames),
            Self::Checkpoints => {
                let result = phone.restore_checkpoints(frames, phone.relay.store.save_time);
                phone.relay.store.baseline.checkpoints = phone.relay.checkpoints.cache.clone();
                result
            }
            Self::SnapshotDemand => frames.last().into_iter().try_for_each(|frame| {
                relay.snapshots.demand = decode(frame)?;
                relay.store.baseline.snapshot_demand = relay.snapshots.demand.clone();
                Ok(())
            }),
            Self::Commitments => frames.last().into_iter().try_for_each(|frame| {
                relay.commitments = decode(frame)?;
                relay.store.baseline.commitments = relay.commitments.clone();
                Ok(())
            }),
            Self::SnapshotPieces => frames.iter().try_for_each(|frame| {
                // It drops the pieces that no charger lacks, so no frame lists evictions.
                decode::<Vec<_>>(frame)?.into_iter().for_each(|piece| _ = relay.snapshots.receive_piece(piece));
                relay.store.baseline.snapshot_pieces = relay.snapshots.list_pieces().cloned().collect();
                Ok(())
            }),
            Self::ReleaseDemand => frames.last().into_iter().try_for_each(|frame| {
                relay.releases.demand = decode(frame)?;
                relay.store.baseline.release_demand = relay.releases.demand.clone();
                Ok(())
            }),
            Self::Releases(remainder) => frames.iter().try_for_each(|frame| {
                for piece in decode::<Vec<Arc<ReleasePiece>>>(frame)? {
                    // It drops the pieces of withdrawn files, so no frame lists evictions.
                    _ = relay.releases.receive_piece(piece, directory, relay.store.save_time);
                }
                relay.store.baseline.release_pieces[remainder] = list_release_pieces(remainder, relay);
                Ok(())
            }),
        };
        result.is_ok()
    }
}

const SEGMENT_LISTS: [fn(&Chain) -> &[Segment]; 2] = [Chain::list_segments, Chain::list_overtaken];

fn replay_segments(phone: &mut Phone, remainder: usize, frames: &[&[u8]]) -> Result<(), DecodeError> {
    let mut blocks = SEGMENT_LISTS.map(|_| std::collections::BTreeMap::new());
    let result = frames.iter().try_for_each(|frame| {
        let changes: [Option<ByteBuf>; 2] = decode(frame)?;
        let mut changes = blocks.iter_mut().zip(changes).filter_map(|(blocks, changes)| Some((blocks, changes?)));
        changes.try_for_each(|(blocks, changes)| apply_changes(blocks, &phone.region.directory, &changes))
    });
    if blocks[0].is_empty() {
        return result;
    }
    // Segments that came with a receipt before this load are received again after it, so that a fork yields its proof.
    let relay = &mut phone.relay;
    let early_chains =
        Vec::from_iter(list_logs(remainder, relay.chains.len()).map(|log| std::mem::take(&mut relay.chains[log])));
    blocks
        .into_iter()
        .flat_map(|blocks| blocks.into_values())
        .for_each(|segment| Arc::make_mut(relay.get_chain_mut(segment.get_log())).insert(segment));
    relay.chain_bytes += Partition::Segments(remainder).measure(relay);
    relay.store.baseline.chains.resize(relay.chains.len(), Arc::default());
    for log in list_logs(remainder, relay.chains.len()) {
        relay.store.baseline.chains[log] = relay.chains[log].clone();
    }
    let early_segments = SegmentWriter::encode_all(early_chains.iter().flat_map(|chain| chain.list_segments()));
    phone.receive_segments(&early_segments, phone.relay.store.save_time).expect("cached segments are well-formed");
    result
}
