//! The entries that came with the driver's pending receipts. If the issuer is destroyed, they may be the only copy, so
//! they are as durable as the receipts. The relay cache is not: it is saved later, may be deleted, and evicts.

use cowbridge_protocol::EntryId;
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_storage::StorageError;
use cowbridge_storage::frames::{encode_frame, salvage_frames};
use cowbridge_sync::Summary;
use serde_bytes::ByteBuf;

use crate::{Phone, PhoneError};

const VERSION: u16 = 1;
const FILE: &str = "receipted-entries";

/// The version, the receipt's entry, and the bytes of each `Segments` message before that receipt.
type Frame = (u16, EntryId, Vec<ByteBuf>);

fn convert_error(error: std::io::Error) -> PhoneError {
    StorageError::from_io(FILE, error).into()
}

impl Phone {
    pub(crate) fn store_receipted_entries(&mut self, entry: EntryId, lists: Vec<ByteBuf>) -> Result<(), PhoneError> {
        let frame: Frame = (VERSION, entry, lists);
        self.disk.append(FILE, &encode_frame(&encode(&frame))).and_then(|_| self.disk.sync(FILE)).map_err(convert_error)
    }

    /// Puts those back into the relay cache that the peer lacks, and deletes those whose receipts are final.
    pub(crate) fn restore_receipted_entries(&mut self, peer: &Summary, time: i64) -> Result<(), PhoneError> {
        let (bytes, mut kept_bytes) = (self.disk.read(FILE).map_err(convert_error)?, Vec::new());
        for payload in salvage_frames(&bytes) {
            let Ok((VERSION, entry, lists)) = decode::<Frame>(payload) else { continue };
            let is_pending =
                self.wallet.watched_receipts.iter().any(|watched| watched.receipt.terms.get_entry_id() == entry)
                    || self.list_unanswered_payments().iter().any(|payment| payment.charger == entry.log);
            if !is_pending {
                continue;
            }
            kept_bytes.extend(encode_frame(payload));
            let (position, chain) = (peer.get_log(entry.log), self.relay.get_chain(entry.log));
            let peer_end = if position.requests_authorizations { position.authorized_end } else { position.end };
            if !position.is_closed && chain.find_authorized_end(peer_end) <= entry.sequence {
                // Each list was well-formed when it arrived.
                lists.iter().for_each(|list| _ = self.receive_segments(list, time));
            }
        }
        if kept_bytes.len() < bytes.len() {
            // After a failure the next contact tries again.
            _ = self.disk.replace(FILE, &kept_bytes);
        }
        Ok(())
    }
}
