//! The exchange of the pieces of valley snapshots. Nothing of it crosses the link unless some charger lacks one.

use std::sync::Arc;

use cowbridge_protocol::codec::require_range;
use cowbridge_protocol::{DecodeError, FileDigest, Hash, MAX_VALLEY_SNAPSHOT_BYTES, RELEASE_PIECE_BYTES, ReleasePiece};
use serde::{Deserialize, Serialize};

use crate::policy::Share;
use crate::{ContactError, Message, MissingPieces, Salt, Sender};

/// Per message.
pub const MAX_SNAPSHOT_REQUEST_COUNT: usize = 64;
/// The first wire version with these messages.
pub const SNAPSHOT_WIRE_VERSION: u32 = 4;

/// The pieces of one snapshot that a charger lacks, or that a phone would fetch for one.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct SnapshotRequest {
    pub missing: MissingPieces,
    /// For how long a charger that lacks the snapshot too is to request it in turn. It is [`Self::MAX_RELAY_DAYS`] only at
    /// a charger that needs the snapshot itself, and never grows on the way.
    pub relay_days: u8,
}

impl SnapshotRequest {
    /// Long enough for the valley's next snapshot to take the same route.
    pub const MAX_RELAY_DAYS: u8 = 60;

    pub fn is_relayed(&self) -> bool {
        self.relay_days < Self::MAX_RELAY_DAYS
    }

    pub fn check_limits(requests: Vec<Self>) -> Result<Vec<Self>, DecodeError> {
        require_range(requests.len() <= MAX_SNAPSHOT_REQUEST_COUNT, "snapshot_request_count", requests.len())?;
        for Self { missing, relay_days } in &requests {
            let max_bytes = MAX_VALLEY_SNAPSHOT_BYTES as usize / RELEASE_PIECE_BYTES / 8;
            require_range(missing.bitmap.len() <= max_bytes, "snapshot_bitmap_bytes", missing.bitmap.len())?;
            require_range(*relay_days <= Self::MAX_RELAY_DAYS, "relay_days", *relay_days)?;
        }
        Ok(requests)
    }
}

/// Returns whether `piece` belongs to `file`, the certified snapshot with its root if the receiver knows one. An honest
/// peer sends only pieces that it has verified, so an invalid proof is an error.
pub fn verify_snapshot_piece(file: Option<FileDigest>, piece: &ReleasePiece) -> Result<bool, ContactError> {
    match file {
        Some(file) if !file.contains_piece(piece) => {
            Err(ContactError::Protocol("a snapshot piece has an invalid proof"))
        }
        file => Ok(file.is_some()),
    }
}

impl Sender<'_> {
    /// Spends some of the remaining bytes on the `requests`, in their order. `find_file` returns the snapshot with a
    /// root. Returns the root and the index of each piece that it has sent.
    pub fn send_snapshot_pieces(
        &mut self,
        requests: &[SnapshotRequest],
        salt: &Salt,
        find_file: impl Fn(&Hash) -> Option<FileDigest>,
        read_piece: impl Fn(&Hash, u32) -> Option<Arc<ReleasePiece>>,
    ) -> Vec<(Hash, u32)> {
        let mut sent = Vec::new();
        // A charger that only relays has more use for the bytes than one that waits for a snapshot.
        for (is_relayed, share) in [(false, Share::new(3, 4)), (true, Share::new(1, 8))] {
            let requests = requests.iter().filter(|request| request.is_relayed() == is_relayed);
            let pieces = requests.flat_map(|SnapshotRequest { missing, .. }| {
                let piece_count = find_file(&missing.root).map_or(0, |file| file.count_pieces());
                missing.list_indexes(piece_count, salt).into_iter().filter_map(|index| read_piece(&missing.root, index))
            });
            self.limit_bytes(self.allot_bytes(share), |sender| {
                let pieces = pieces.take_while(|piece| sender.send_message(&Message::SnapshotPiece(piece.clone())));
                sent.extend(pieces.map(|piece| (piece.root, piece.index)));
            });
        }
        sent
    }
}
