//! The pieces of valley snapshots that a phone carries. It fetches only what one of its last chargers has requested, and
//! drops a piece once none of them lacks it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, FileDigest, Hash, RELEASE_PIECE_BYTES, ReleasePiece, SnapshotDescriptor};
use cowbridge_sync::policy::LIMITS;
use cowbridge_sync::{
    CheckpointCache, ContactError, MAX_SNAPSHOT_REQUEST_COUNT, Message, MissingPieces, Salt, Sender, SnapshotRequest,
    verify_snapshot_piece,
};
use serde::{Deserialize, Serialize};

use crate::upload_plan::Recipient;

/// A false request affects the downloads until this many other chargers have requested something.
const MAX_CHARGER_COUNT: usize = 4;
/// The charger has other visitors, so an older request is mostly met.
const MAX_DEMAND_AGE_S: u64 = 14 * 86_400;
/// 4 MB.
const MAX_PIECE_COUNT: usize = 256;

#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct ChargerDemand {
    charger: ChargerId,
    time: i64,
    /// Each with the size of its file, which a certificate has stated.
    requests: Vec<(SnapshotRequest, u32)>,
}

/// What the last chargers lacked, newest first.
#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct SnapshotDemand(VecDeque<ChargerDemand>);

impl SnapshotDemand {
    fn list_requests(&self) -> impl Iterator<Item = &(SnapshotRequest, u32)> {
        self.0.iter().flat_map(|demand| &demand.requests)
    }

    fn find_file(&self, root: &Hash) -> Option<FileDigest> {
        let (_, size) = self.list_requests().find(|(request, _)| request.missing.root == *root)?;
        Some(FileDigest { size: *size, root: *root })
    }

    fn lacks_piece(&self, root: &Hash, index: u32) -> bool {
        self.list_requests().any(|(request, _)| request.missing.root == *root && request.missing.contains_index(index))
    }
}

#[derive(Default)]
pub(crate) struct SnapshotCache {
    /// By root and index.
    pieces: BTreeMap<(Hash, u32), Arc<ReleasePiece>>,
    pub demand: SnapshotDemand,
}

/// Returns the sizes of the snapshots that the phone's certificates name, by root.
fn collect_certified_sizes(checkpoints: &CheckpointCache) -> BTreeMap<Hash, u32> {
    let certificates = checkpoints.list_valleys().filter_map(|(_, held)| held.get_certificate());
    let descriptors = certificates.filter_map(|it| SnapshotDescriptor::from_checkpoint(it.get_checkpoint()));
    descriptors.map(|descriptor| (descriptor.file.root, descriptor.file.size)).collect()
}

impl SnapshotCache {
    pub fn list_pieces(&self) -> impl Iterator<Item = &Arc<ReleasePiece>> {
        self.pieces.values()
    }

    pub fn receive_piece(&mut self, piece: Arc<ReleasePiece>) -> Result<(), ContactError> {
        if verify_snapshot_piece(self.demand.find_file(&piece.root), &piece)?
            && self.demand.lacks_piece(&piece.root, piece.index)
            && self.pieces.len() < MAX_PIECE_COUNT
        {
            self.pieces.entry((piece.root, piece.index)).or_insert(piece);
        }
        Ok(())
    }

    /// Asks the recipient for pieces that other chargers lack.
    pub fn send_requests(&self, sender: &mut Sender, Recipient { charger: peer, summary, .. }: Recipient, time: i64) {
        let mut needs = Vec::<(Hash, u8, BTreeSet<u32>)>::new();
        for demand in self.demand.0.iter().filter(|demand| peer.is_some_and(|peer| peer != demand.charger)) {
            for &(ref request, size) in &demand.requests {
                let (root, elapsed_days) = (request.missing.root, (time.abs_diff(demand.time) / 86_400).min(255) as u8);
                let relay_days = request.relay_days.saturating_sub(if request.is_relayed() { elapsed_days } else { 0 });
                let indexes = request.missing.list_indexes(FileDigest { size, root }.count_pieces(), &Salt::default());
                let indexes = indexes.into_iter().filter(|&index| !self.pieces.contains_key(&(root, index)));
                match needs.iter_mut().find(|need| need.0 == root) {
                    Some((_, days, all_indexes)) => (*days, _) = (relay_days.max(*days), all_indexes.extend(indexes)),
                    None => needs.push((root, relay_days, indexes.collect())),
                }
            }
        }
        // The peer passes a request on only if it lacks that snapshot too.
        let is_useful = |root| {
            self.pieces.len() < MAX_PIECE_COUNT
                && summary.snapshot_requests.iter().all(|request| request.missing.root != root || request.is_relayed())
        };
        let requests = needs.into_iter().filter(|need| is_useful(need.0)).filter_map(|(root, relay_days, indexes)| {
            Some(SnapshotRequest { missing: MissingPieces::from_indexes(root, indexes)?, relay_days })
        });
        let requests = Vec::from_iter(requests.take(MAX_SNAPSHOT_REQUEST_COUNT));
        if !requests.is_empty() && sender.get_window_bytes() > RELEASE_PIECE_BYTES {
            let message = Message::SnapshotRequests(requests);
            sender.limit_bytes(sender.allot_bytes(LIMITS.history_requests), |sender| sender.send_message(&message));
        }
    }

    /// Uploads the pieces that the recipient requests, and notes which it still lacks of the snapshots in `checkpoints`.
    pub fn answer_requests(
        &mut self,
        sender: &mut Sender,
        Recipient { charger, summary, salt, .. }: Recipient,
        checkpoints: &CheckpointCache,
        time: i64,
    ) {
        let (Some(charger), requests) = (charger, &summary.snapshot_requests) else { return };
        let read_piece = |root: &Hash, index| self.pieces.get(&(*root, index)).cloned();
        let sent = sender.send_snapshot_pieces(requests, salt, |root| self.demand.find_file(root), read_piece);
        let sizes = if requests.is_empty() { BTreeMap::new() } else { collect_certified_sizes(checkpoints) };
        let describe_rest = |request: &SnapshotRequest| {
            let root = request.missing.root;
            let size = sizes.get(&root).copied().or_else(|| Some(self.demand.find_file(&root)?.size))?;
            let indexes = request.missing.list_indexes(FileDigest { size, root }.count_pieces(), salt).into_iter();
            let missing = MissingPieces::from_indexes(root, indexes.filter(|&index| !sent.contains(&(root, index))))?;
            Some((SnapshotRequest { missing, ..*request }, size))
        };
        let requests = Vec::from_iter(requests.iter().filter_map(describe_rest));
        self.demand.0.retain(|demand| demand.charger != charger && time.abs_diff(demand.time) <= MAX_DEMAND_AGE_S);
        if !requests.is_empty() {
            self.demand.0.push_front(ChargerDemand { charger, time, requests });
            self.demand.0.truncate(MAX_CHARGER_COUNT);
        }
        self.pieces.retain(|(root, index), _| self.demand.lacks_piece(root, *index));
    }
}
