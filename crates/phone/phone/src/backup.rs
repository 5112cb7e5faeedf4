//! The file from which a new phone continues as this one.

use cowbridge_protocol::DecodeError;
use cowbridge_protocol::codec::decode;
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
}

impl PortableFile for BackupFile {
    const KIND: &'static str = "wallet-backup";
    const VERSION: u16 = 2;

    fn decode_payload(version: u16, payload: &[u8]) -> Result<Self, DecodeError> {
        if version > 1 {
            return decode(payload);
        }
        let (roster, wallet) = decode(payload)?;
        Ok(Self { roster, wallet, receipts: ReceiptArchive::default(), app_data: String::new() })
    }
}

impl BackupFile {
    pub fn new(phone: &Phone) -> Self {
        let directory = phone.get_directory();
        let (roster, enrolments) = (directory.get_roster().clone(), directory.list_public_records().cloned().collect());
        // Unreadable receipts must not prevent a backup of the key. Chargers issue them again.
        let receipts = phone.export_receipts().unwrap_or_default();
        Self {
            roster: RosterFile { roster, enrolments },
            wallet: phone.back_up_wallet(),
            receipts,
            app_data: String::new(),
        }
    }
}

impl Phone {
    /// Like [`Self::restore_wallet`], and adds the receipts in `backup` to those on this phone.
    pub fn restore_backup(&mut self, backup: &BackupFile) -> Result<(), PhoneError> {
        self.restore_wallet(&backup.wallet)?;
        self.import_receipts(&backup.receipts)
    }
}
