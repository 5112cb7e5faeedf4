//! The file from which a new phone continues as this one.

use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{DecodeError, EntryId, Rate};
use serde::{Deserialize, Serialize};

use crate::receipts::ReceiptArchive;
use crate::{Phone, PhoneError, PortableFile, RosterFile};

/// It includes the secret key.
#[derive(Deserialize, Serialize)]
pub struct BackupFile {
    pub roster: RosterFile,
    pub wallet: Vec<u8>,
    // Version 1 ends here.
    receipts: ReceiptArchive,
    /// What an app stores beside the wallet and needs without internet. The library does not read it.
    pub app_data: String,
    // Version 2 ends here.
    rates: Vec<(EntryId, Rate)>,
}

impl PortableFile for BackupFile {
    const KIND: &'static str = "wallet-backup";
    const VERSION: u16 = 3;

    fn decode_payload(version: u16, payload: &[u8]) -> Result<Self, DecodeError> {
        let (roster, wallet, receipts, app_data) = match version {
            1 => decode(payload).map(|(roster, wallet)| (roster, wallet, ReceiptArchive::default(), String::new()))?,
            2 => decode(payload)?,
            _ => return decode(payload),
        };
        Ok(Self { roster, wallet, receipts, app_data, rates: Vec::new() })
    }
}

impl BackupFile {
    pub fn new(phone: &Phone) -> Self {
        let directory = phone.get_directory();
        let (roster, enrollments) =
            (directory.get_roster().clone(), directory.list_public_records().cloned().collect());
        // Unreadable receipts must not prevent a backup of the key. Chargers issue them again.
        let receipts = phone.export_receipts().unwrap_or_default();
        let mut rates = Vec::from_iter(phone.load_rates().unwrap_or_default());
        rates.sort_by_key(|&(payment, _)| payment);
        Self {
            roster: RosterFile { roster, enrollments },
            wallet: phone.back_up_wallet(),
            receipts,
            app_data: String::new(),
            rates,
        }
    }
}

impl Phone {
    /// Like [`Self::restore_wallet`], and adds the receipts in `backup` to those on this phone.
    pub fn restore_backup(&mut self, backup: &BackupFile) -> Result<(), PhoneError> {
        self.restore_wallet(&backup.wallet)?;
        self.store_rates(backup.rates.iter().copied(), true)?;
        self.import_receipts(&backup.receipts)
    }
}
