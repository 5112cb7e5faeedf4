//! The entries that came with the driver's pending receipts. If the issuer is destroyed, they may be the only copy, so
//! they are as durable as the receipts. The relay cache is not: it is saved later, may be deleted, and evicts.
//!
//! On a full disk, the relay cache yields to a receipt and its entries, and then those entries yield to the receipt.

use std::io::ErrorKind;

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{EntryId, Receipt};
use cowbridge_storage::StorageError;
use cowbridge_storage::frames::{encode_frame, salvage_frames};
use cowbridge_sync::Summary;
use serde_bytes::ByteBuf;

use crate::upload_plan::RECEIPT_AUTHORIZATION_RANGE;
use crate::{Phone, PhoneError};

const VERSION: u16 = 1;
const FILE: &str = "receipted-entries";

/// The version, the receipt's entry, and the bytes of each `Segments` message before that receipt.
type Frame = (u16, EntryId, Vec<ByteBuf>);

fn convert_error(error: std::io::Error) -> PhoneError {
    StorageError::from_io(FILE, error).into()
}

fn is_disk_full(result: &Result<(), PhoneError>) -> bool {
    matches!(result, Err(PhoneError::Storage(StorageError::Io { source, .. }))
        if matches!(source.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

impl Phone {
    /// Succeeds without storing `lists` if they do not fit even in place of the relay cache.
    pub(crate) fn store_receipted_entries(&mut self, entry: EntryId, lists: Vec<ByteBuf>) -> Result<(), PhoneError> {
        let frame: Frame = (VERSION, entry, lists);
        let bytes = encode_frame(&encode(&frame));
        let mut result = self.append_receipted_entries(&bytes);
        if is_disk_full(&result) {
            self.empty_relay_files()?;
            result = self.append_receipted_entries(&bytes);
        }
        if is_disk_full(&result) { Ok(()) } else { result }
    }

    /// A failed append leaves no part of `frame` behind.
    fn append_receipted_entries(&mut self, frame: &[u8]) -> Result<(), PhoneError> {
        let size = self.disk.get_size(FILE).map_err(convert_error)?;
        self.disk.append(FILE, frame).inspect_err(|_| _ = self.disk.truncate(FILE, size)).map_err(convert_error)?;
        self.disk.sync(FILE).map_err(convert_error)
    }

    /// Like [`Self::store_receipts`], for a payment of this wallet. It frees disk space if necessary.
    pub(crate) fn store_own_receipt(
        &mut self,
        time: i64,
        receipt: &Receipt,
        may_be_stored: bool,
    ) -> Result<(), PhoneError> {
        let mut result = self.store_receipts(vec![(time, receipt.clone())], may_be_stored);
        if is_disk_full(&result) {
            self.empty_relay_files()?;
            result = self.store_receipts(vec![(time, receipt.clone())], true);
        }
        if is_disk_full(&result) {
            self.delete_last_receipted_entries(receipt.terms.get_entry_id())?;
            result = self.store_receipts(vec![(time, receipt.clone())], true);
        }
        result
    }

    /// Deletes the last frame, if it came with the receipt of `entry`.
    fn delete_last_receipted_entries(&mut self, entry: EntryId) -> Result<(), PhoneError> {
        let bytes = self.disk.read(FILE).map_err(convert_error)?;
        let is_of_entry = |payload: &&[u8]| decode::<Frame>(payload).is_ok_and(|frame| frame.1 == entry);
        let last_frame = salvage_frames(&bytes).last().filter(is_of_entry).map(encode_frame);
        match last_frame.and_then(|frame| bytes.strip_suffix(&frame[..])) {
            Some(kept_bytes) => self.disk.truncate(FILE, kept_bytes.len() as u64).map_err(convert_error),
            None => Ok(()),
        }
    }

    /// Puts those back into the relay cache that the peer lacks, or may hold without their authorizations.
    pub(crate) fn restore_receipted_entries(&mut self, peer: &Summary, time: i64) -> Result<(), PhoneError> {
        for (_, entry, lists) in self.prune_receipted_entries()? {
            let (position, chain) = (peer.get_log(entry.log), self.relay.get_chain(entry.log));
            let peer_end = match position.requests_authorizations {
                true => position.authorized_end,
                false if position.end.saturating_sub(entry.sequence) > RECEIPT_AUTHORIZATION_RANGE => position.end,
                // The upload gives it authorizations unasked.
                false => position.claimed_length.min(position.end),
            };
            if (!position.is_closed || position.requests_authorizations)
                && chain.find_authorized_end(peer_end) <= entry.sequence
            {
                // Each list was well-formed when it arrived.
                lists.iter().for_each(|list| _ = self.receive_segments(list, time));
            }
        }
        Ok(())
    }

    /// Deletes the entries whose receipts are final, and returns the others.
    pub(crate) fn prune_receipted_entries(&mut self) -> Result<Vec<Frame>, PhoneError> {
        let (bytes, mut kept_bytes, mut frames) =
            (self.disk.read(FILE).map_err(convert_error)?, Vec::new(), Vec::new());
        for payload in salvage_frames(&bytes) {
            let Ok(frame @ (VERSION, entry, _)) = decode::<Frame>(payload) else { continue };
            if self.wallet.watched_receipts.iter().any(|watched| watched.receipt.terms.get_entry_id() == entry)
                || self.list_unanswered_payments().iter().any(|payment| payment.charger == entry.log)
            {
                kept_bytes.extend(encode_frame(payload));
                frames.push(frame);
            }
        }
        if kept_bytes.len() < bytes.len() {
            // After a failure the next contact tries again.
            _ = self.disk.replace(FILE, &kept_bytes);
        }
        Ok(frames)
    }
}
