//! The driver's receipts, and what each session delivered.

use std::collections::{HashMap, HashSet};

use cowbridge_protocol::codec::{Reader, decode, encode};
use cowbridge_protocol::{ChargerId, DecodeError, EntryId, Rate, Receipt};
use cowbridge_storage::StorageError;
use cowbridge_storage::frames::{encode_frame, salvage_frames};
use cowbridge_sync::{MAX_QUERIED_ENTRY_COUNT, ReceiptStatus, ReportedClose};
use serde::{Deserialize, Serialize};

use crate::wallet::{UNKNOWN_TIME, WatchedReceipt};
use crate::{Outcome, Phone, PhoneError};

const CLOSE_VERSION: u16 = 1;
/// Version 1 has no connector.
const RECEIPT_VERSION: u16 = 2;
const RECEIPTS_FILE: &str = "receipts";
/// The closes that the wallet no longer asks for.
const CLOSES_FILE: &str = "closes";

/// In credit, which [`StoredReceipt::rate`] converts to energy.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct Delivery {
    pub delivered_wh: u32,
    /// The rest of the payment, which is the driver's again.
    pub returned_wh: u32,
}

#[derive(Clone, Debug)]
pub struct StoredReceipt {
    pub receipt: Receipt,
    pub time: i64,
    /// `None` if another phone may have paid, and the session had ended when this one got the receipt.
    pub connector: Option<u16>,
    /// On the word of the chargers visited since.
    pub status: ReceiptStatus,
    /// `None` until a charger has reported the session's close.
    pub delivery: Option<Delivery>,
    /// `None` for the base price.
    pub rate: Option<Rate>,
}

/// A payment that has left the phone, and for which no receipt or refusal has come back.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct UnansweredPayment {
    pub charger: ChargerId,
    pub connector: u16,
    pub requested_wh: u32,
    pub time: i64,
    /// The charger's entries below this sequence number precede the payment.
    pub min_sequence: u32,
}

/// A payment whose receipt is stored, and has not been shown as the outcome of a purchase.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct UnseenPayment {
    pub sequence: u32,
    pub requested_wh: u32,
}

/// A payment whose close no two chargers have reported alike.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct AwaitedClose {
    pub payment: EntryId,
    /// The last charger that reported it, and its `returned_wh`.
    report: Option<(ChargerId, u32)>,
}

impl AwaitedClose {
    fn get_close(&self) -> Option<ReportedClose> {
        self.report.map(|(_, returned_wh)| ReportedClose { payment: self.payment, returned_wh })
    }
}

/// The time, the receipt and the connector.
type ReceiptFrame = (i64, Receipt, Option<u16>);

/// One driver's receipts and what their sessions delivered. Their statuses are in the wallet.
#[derive(Default, Deserialize, Serialize)]
pub(crate) struct ReceiptArchive {
    receipts: Vec<ReceiptFrame>,
    closes: Vec<ReportedClose>,
    awaited_closes: Vec<AwaitedClose>,
}

fn collect_payments(receipts: &[ReceiptFrame]) -> HashSet<EntryId> {
    receipts.iter().map(|(_, receipt, _)| receipt.terms.get_entry_id()).collect()
}

fn decode_receipt(version: u16, bytes: &[u8]) -> Result<ReceiptFrame, DecodeError> {
    if version == 1 { decode(bytes).map(|(time, receipt)| (time, receipt, None)) } else { decode(bytes) }
}

impl Phone {
    pub(crate) fn append_frames<T: Serialize>(
        &mut self,
        file: &str,
        version: u16,
        values: &[T],
    ) -> Result<(), StorageError> {
        let frames = Vec::from_iter(values.iter().flat_map(|value| encode_frame(&encode(&(version, value)))));
        self.disk
            .append(file, &frames)
            .and_then(|_| self.disk.sync(file))
            .map_err(|error| StorageError::from_io(file, error))
    }

    /// Returns the value of every intact frame. A torn or damaged one hides no other.
    pub(crate) fn read_frames<T>(
        &self,
        file: &str,
        decode_version: fn(u16, &[u8]) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, StorageError> {
        let bytes = self.disk.read(file).map_err(|error| StorageError::from_io(file, error))?;
        let decode_value = |payload| {
            let mut reader = Reader::new(payload);
            decode_version(reader.read_value()?, reader.get_rest())
        };
        let values = salvage_frames(&bytes).map(decode_value).collect::<Result<_, _>>();
        values.map_err(|_| StorageError::Corrupt { file: file.into() })
    }

    /// Durably stores verified receipts, each with its time. With `may_be_stored`, it skips those that it has already.
    pub(crate) fn store_receipts(
        &mut self,
        mut receipts: Vec<(i64, Receipt)>,
        may_be_stored: bool,
    ) -> Result<(), PhoneError> {
        for (_, receipt) in &receipts {
            let payment = receipt.terms.get_entry_id();
            if self.wallet.awaited_closes.iter().all(|awaited| awaited.payment != payment) {
                self.wallet.awaited_closes.push(AwaitedClose { payment, report: None });
            }
        }
        if may_be_stored {
            let stored = self.read_frames(RECEIPTS_FILE, decode_receipt)?;
            receipts.retain(|(_, receipt)| stored.iter().all(|(_, other, _)| other != receipt));
        }
        for (time, receipt) in receipts.iter().cloned() {
            if !self.wallet.is_watching(&receipt) {
                self.wallet.watched_receipts.push(WatchedReceipt {
                    receipt,
                    time,
                    is_final: false,
                    is_disputed: false,
                });
            }
        }
        // The wallet goes first: a receipt in the file that the wallet does not watch counts as final.
        self.save_wallet()?;
        let find_connector = |receipt: &Receipt| self.wallet.sessions.find_connector(receipt.terms.get_entry_id());
        let frames = Vec::from_iter(receipts.iter().map(|(time, receipt)| (time, receipt, find_connector(receipt))));
        Ok(self.append_frames(RECEIPTS_FILE, RECEIPT_VERSION, &frames)?)
    }

    pub(crate) fn export_receipts(&self) -> Result<ReceiptArchive, PhoneError> {
        let mut receipts = self.read_frames(RECEIPTS_FILE, decode_receipt)?;
        receipts.retain(|(_, receipt, _)| Some(receipt.terms.driver) == self.wallet.driver);
        let payments = collect_payments(&receipts);
        let mut closes: Vec<ReportedClose> = self.read_frames(CLOSES_FILE, |_, bytes| decode(bytes))?;
        closes.retain(|close| payments.contains(&close.payment));
        Ok(ReceiptArchive { receipts, closes, awaited_closes: self.wallet.awaited_closes.clone() })
    }

    /// Stores the receipts of `archive` that the phone lacks. The wallet must already watch those that are not final.
    pub(crate) fn import_receipts(&mut self, archive: &ReceiptArchive) -> Result<(), PhoneError> {
        let stored = self.read_frames(RECEIPTS_FILE, decode_receipt)?;
        // A forked log can have two receipts for one entry.
        let stored: HashSet<_> = stored.iter().map(|(_, receipt, _)| encode(receipt)).collect();
        let mut receipts = archive.receipts.clone();
        receipts.retain(|(_, receipt, _)| !stored.contains(&encode(receipt)));
        if receipts.is_empty() {
            return Ok(());
        }
        let (payments, awaited_closes) = (collect_payments(&receipts), &mut self.wallet.awaited_closes);
        for awaited in archive.awaited_closes.iter().filter(|awaited| payments.contains(&awaited.payment)) {
            if awaited_closes.iter().all(|other| other.payment != awaited.payment) {
                awaited_closes.push(awaited.clone());
            }
        }
        self.save_wallet()?;
        let closes = Vec::from_iter(archive.closes.iter().filter(|close| payments.contains(&close.payment)));
        self.append_frames(CLOSES_FILE, CLOSE_VERSION, &closes)?;
        Ok(self.append_frames(RECEIPTS_FILE, RECEIPT_VERSION, &receipts)?)
    }

    /// Watches the driver's receipts that an earlier wallet has left on the disk. Their statuses were lost with it.
    pub(crate) fn watch_stored_receipts(&mut self) -> Result<(), PhoneError> {
        for (_, receipt, _) in self.read_frames(RECEIPTS_FILE, decode_receipt)? {
            if Some(receipt.terms.driver) == self.wallet.driver && !self.wallet.is_watching(&receipt) {
                let watched = WatchedReceipt { receipt, time: UNKNOWN_TIME, is_final: false, is_disputed: false };
                self.wallet.watched_receipts.push(watched);
            }
        }
        Ok(())
    }

    /// Call it once the driver can have seen `outcome`. Until then, repeating the purchase returns the same receipt
    /// while its session runs; afterwards it is a new payment.
    pub fn mark_outcome_seen(&mut self, outcome: &Outcome) -> Result<(), PhoneError> {
        let Some(Ok(receipt)) = &outcome.sale else { return Ok(()) };
        self.mark_receipts_seen(|payment| payment == receipt.terms.get_entry_id())
    }

    /// Like [`Self::mark_outcome_seen`], for the stored receipts of the payments for which `is_seen` holds.
    pub fn mark_receipts_seen(&mut self, is_seen: impl Fn(EntryId) -> bool) -> Result<(), PhoneError> {
        let unseen_count = self.wallet.unseen_payments.len();
        self.wallet.unseen_payments.retain(|&log, unseen| !is_seen(EntryId { log, sequence: unseen.sequence }));
        if self.wallet.unseen_payments.len() < unseen_count { self.save_wallet() } else { Ok(()) }
    }

    /// Takes the closes that `witness` has reported. The caller saves the wallet.
    pub(crate) fn apply_closes(&mut self, witness: ChargerId, closes: &[ReportedClose]) -> Result<(), PhoneError> {
        let (awaited_closes, mut finished) = (&mut self.wallet.awaited_closes, Vec::new());
        awaited_closes.retain_mut(|awaited| {
            let Some(&close) = closes.iter().find(|close| close.payment == awaited.payment) else { return true };
            let previous = awaited.report.replace((witness, close.returned_wh));
            let is_confirmed =
                previous.is_some_and(|(other, returned_wh)| other != witness && returned_wh == close.returned_wh);
            finished.extend(is_confirmed.then_some(close));
            !is_confirmed
        });
        // Evicts the oldest payment of the log that has the most, so that one charger's receipts displace only its own.
        while awaited_closes.len() >= MAX_QUERIED_ENTRY_COUNT {
            let count_payments = |log| awaited_closes.iter().filter(|awaited| awaited.payment.log == log).count();
            let index =
                (0..awaited_closes.len()).rev().max_by_key(|&index| count_payments(awaited_closes[index].payment.log));
            finished.extend(index.and_then(|index| awaited_closes.remove(index).get_close()));
        }
        if finished.is_empty() { Ok(()) } else { Ok(self.append_frames(CLOSES_FILE, CLOSE_VERSION, &finished)?) }
    }

    /// Returns every intact receipt, oldest first.
    pub fn list_receipts(&self) -> Result<Vec<StoredReceipt>, PhoneError> {
        let awaited = self.wallet.awaited_closes.iter().filter_map(AwaitedClose::get_close);
        let closes = awaited.chain(self.read_frames(CLOSES_FILE, |_, bytes| decode(bytes))?);
        let returns_wh: HashMap<_, _> = closes.map(|close| (close.payment, close.returned_wh)).collect();
        let rates = self.load_rates()?;
        let describe_receipt = |(time, receipt, connector): ReceiptFrame| {
            let status = match self.wallet.watched_receipts.iter().find(|watched| watched.receipt == receipt) {
                Some(watched) if watched.is_disputed => ReceiptStatus::Disputed,
                Some(watched) if !watched.is_final && self.region.directory.is_retired(receipt.terms.charger) => {
                    ReceiptStatus::Late
                }
                Some(watched) if !watched.is_final => ReceiptStatus::Pending,
                _ => ReceiptStatus::Final,
            };
            let delivery = returns_wh.get(&receipt.terms.get_entry_id()).and_then(|&returned_wh| {
                Some(Delivery { delivered_wh: receipt.terms.paid_wh.checked_sub(returned_wh)?, returned_wh })
            });
            let connector = connector.or_else(|| self.wallet.sessions.find_connector(receipt.terms.get_entry_id()));
            let rate = rates.get(&receipt.terms.get_entry_id()).copied();
            StoredReceipt { receipt, time, connector, status, delivery, rate }
        };
        let mut receipts =
            Vec::from_iter(self.read_frames(RECEIPTS_FILE, decode_receipt)?.into_iter().map(describe_receipt));
        // The file keeps the receipts of an earlier owner of the phone.
        receipts.retain(|stored| Some(stored.receipt.terms.driver) == self.wallet.driver);
        receipts.sort_by_key(|stored| stored.time);
        Ok(receipts)
    }

    /// The next contact with each of these chargers fetches the receipt, or shows that nothing was paid.
    pub fn list_unanswered_payments(&self) -> Vec<UnansweredPayment> {
        self.wallet.sites.values().filter_map(|site| site.unanswered_payment).collect()
    }
}
