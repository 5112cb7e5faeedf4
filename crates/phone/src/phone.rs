//! The phone's state and everything that happens away from a charger.

use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{
    ChannelId, ChargerId, Directory, DriverId, Evidence, Opening, OpeningMember, PublicKey, Receipt, ReceiptTerms,
    SecretKey, TopUpRequest, WalletUpdate,
};
use cowbridge_storage::frames::{encode_frame, salvage_frames};
use cowbridge_storage::{Disk, StorageError, load_value, save_value};
use cowbridge_sync::ReceiptStatus;

use crate::relay::Relay;
use crate::wallet::{Wallet, WatchedReceipt};
use crate::{PhoneError, Region};

const WALLET_VERSION: u16 = 1;
const WALLET_FILE: &str = "wallet";
const RECEIPTS_FILE: &str = "receipts";

#[derive(Clone, Debug)]
pub struct StoredReceipt {
    pub receipt: Receipt,
    pub time: i64,
    /// On the word of the chargers visited since.
    pub status: ReceiptStatus,
}

pub struct Phone {
    pub(crate) region: Region,
    pub(crate) wallet: Wallet,
    pub(crate) relay: Relay,
    pub(crate) disk: Box<dyn Disk>,
}

fn name_receipts_file(error: std::io::Error) -> StorageError {
    StorageError::from_io(RECEIPTS_FILE, error)
}

impl Phone {
    pub fn is_installed(disk: &dyn Disk) -> Result<bool, PhoneError> {
        Ok(load_value::<Wallet>(disk, WALLET_FILE, WALLET_VERSION)?.is_some())
    }

    /// Creates a wallet with a fresh `key` on an empty disk.
    pub fn create(region: Region, key: SecretKey, disk: Box<dyn Disk>) -> Result<Self, PhoneError> {
        if Self::is_installed(&*disk)? {
            return Err(PhoneError::WalletExists);
        }
        let wallet = Wallet::new(*region.directory.get_network(), key);
        let mut phone = Self { region, wallet, relay: Relay::default(), disk };
        phone.save_wallet().map(|()| phone)
    }

    pub fn open(region: Region, disk: Box<dyn Disk>) -> Result<Self, PhoneError> {
        let wallet: Wallet = load_value(&*disk, WALLET_FILE, WALLET_VERSION)?.ok_or(PhoneError::NoWallet)?;
        if wallet.network != *region.directory.get_network() {
            return Err(PhoneError::ForeignNetwork);
        }
        let mut phone = Self { region, wallet, relay: Relay::default(), disk };
        phone.load_relay().map(|()| phone)
    }

    pub(crate) fn save_wallet(&mut self) -> Result<(), PhoneError> {
        Ok(save_value(&mut *self.disk, WALLET_FILE, WALLET_VERSION, &self.wallet)?)
    }

    /// Returns a copy of the wallet, secret key included. It omits the receipts.
    pub fn back_up_wallet(&self) -> Vec<u8> {
        encode(&(WALLET_VERSION, &self.wallet))
    }

    /// Replaces the wallet by a backup. Chargers tell it what has happened since.
    pub fn restore_wallet(&mut self, backup: &[u8]) -> Result<(), PhoneError> {
        let corrupt = || StorageError::Corrupt { file: "wallet backup".into() };
        let (_, mut wallet) = decode::<(u16, Wallet)>(backup)
            .ok()
            .filter(|(version, _)| *version == WALLET_VERSION)
            .ok_or_else(corrupt)?;
        if wallet.network != self.wallet.network {
            return Err(PhoneError::ForeignNetwork);
        }
        // The file of receipts outlives the wallet, and a receipt in it that is not watched counts as final.
        wallet.watched_receipts.retain(|watched| !self.wallet.is_watching(&watched.receipt));
        wallet.watched_receipts.append(&mut self.wallet.watched_receipts);
        self.wallet = wallet;
        self.save_wallet()
    }

    pub fn get_directory(&self) -> &Directory {
        &self.region.directory
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.wallet.key.get_public_key()
    }

    pub fn get_driver(&self) -> Option<DriverId> {
        self.wallet.driver
    }

    /// Returns whether the charger is enrolled, not retired, and not convicted by a proof that this phone has verified.
    pub fn is_usable(&self, charger: ChargerId) -> bool {
        let is_convicted =
            self.relay.evidence.get(&charger).is_some_and(|(evidence, _)| matches!(**evidence, Evidence::Proof(_)));
        self.region.directory.get_charger(charger).is_some()
            && !self.region.directory.is_retired(charger)
            && !is_convicted
    }

    /// Returns whether new credit should go to the charger. A mere accusation is reason enough to place it elsewhere.
    pub(crate) fn is_advisable(&self, charger: ChargerId) -> bool {
        self.is_usable(charger) && !self.relay.evidence.contains_key(&charger)
    }

    /// The forecast counts time from the roster's start.
    pub(crate) fn convert_time(&self, time: i64) -> i64 {
        time - self.region.directory.get_roster().start_time
    }

    /// Teaches the wallet its driver's earlier plug-ins, as (time, charger, energy in Wh) in time order.
    pub fn learn_history(&mut self, visits: impl IntoIterator<Item = (i64, ChargerId, u32)>) -> Result<(), PhoneError> {
        for (time, charger, energy_wh) in visits {
            self.wallet.forecast.record_visit(self.convert_time(time), charger, energy_wh);
        }
        self.save_wallet()
    }

    /// Names the valley where a driver without history expects to charge. Returns whether there is such a valley.
    pub fn set_home_valley(&mut self, valley: &str) -> Result<bool, PhoneError> {
        let Some(&index) = self.region.valleys.get(valley) else { return Ok(false) };
        self.wallet.forecast.set_home_valley(index);
        self.save_wallet().map(|()| true)
    }

    fn split_grant(&self, amount_wh: u32, forecast_time: i64) -> Vec<(ChargerId, u32)> {
        let is_usable = |charger| self.is_advisable(charger);
        self.wallet.forecast.split_grant(
            &self.region.atlas,
            forecast_time,
            amount_wh,
            &self.wallet.list_holdings(),
            &is_usable,
        )
    }

    /// Splits a purchase among the chargers where the driver is likely to need it.
    pub fn request_top_up(&self, amount_wh: u32, time: i64) -> TopUpRequest {
        let parts_wh = self.split_grant(amount_wh, self.convert_time(time).max(1));
        let records = self.wallet.key_record.iter().chain(self.wallet.grants.values()).cloned().collect();
        TopUpRequest { key: self.get_public_key(), parts_wh, last_record: self.wallet.last_record, records }
    }

    pub fn apply_update(&mut self, update: &WalletUpdate) -> Result<(), PhoneError> {
        if update.key != self.get_public_key() {
            return Err(PhoneError::ForeignUpdate);
        }
        self.receive_records(update.key_record.iter().chain(update.grants.iter().map(|slip| &slip.record)).cloned())?;
        self.wallet.apply_update(update);
        self.save_wallet()
    }

    /// Splits a founding member's opening balance for the genesis file. `driver` is their index in it.
    pub fn plan_openings(&self, driver: DriverId, amount_wh: u32) -> OpeningMember {
        let open_channel = |(charger, amount_wh)| Opening {
            charger,
            amount_wh,
            root: ChannelId { driver, charger, number: 1 }.compute_link(&self.wallet.key, 0),
        };
        OpeningMember {
            key: self.get_public_key(),
            openings: self.split_grant(amount_wh, 0).into_iter().map(open_channel).collect(),
        }
    }

    /// Takes up the opening balance from [`Self::plan_openings`]. The genesis file's hash names the network, so a
    /// founding member's wallet learns the final `region` only now.
    pub fn adopt_genesis(
        &mut self,
        region: Region,
        driver: DriverId,
        member: &OpeningMember,
    ) -> Result<(), PhoneError> {
        (self.wallet.network, self.wallet.driver, self.region) =
            (*region.directory.get_network(), Some(driver), region);
        member.openings.iter().for_each(|opening| _ = self.wallet.add_credit(opening.charger, opening.amount_wh));
        self.save_wallet()
    }

    /// Appends a verified receipt to the file of receipts, unless it is there already.
    pub(crate) fn store_receipt(&mut self, receipt: &Receipt, time: i64) -> Result<(), PhoneError> {
        let ReceiptTerms { charger, sequence, .. } = receipt.terms;
        let is_watched = self.wallet.is_watching(receipt);
        let may_be_stored = is_watched || self.wallet.sites.entry(charger).or_default().last_sequence == Some(sequence);
        if !(may_be_stored && self.list_receipts()?.iter().any(|stored| stored.receipt == *receipt)) {
            // The wallet goes first: a receipt in the file that the wallet does not watch counts as final.
            if !is_watched {
                let watched = WatchedReceipt { receipt: receipt.clone(), time, is_final: false, is_disputed: false };
                self.wallet.watched_receipts.push(watched);
            }
            self.save_wallet()?;
            let frame = encode_frame(&encode(&(WALLET_VERSION, time, receipt)));
            self.disk.append(RECEIPTS_FILE, &frame).map_err(name_receipts_file)?;
        }
        self.disk.sync(RECEIPTS_FILE).map_err(name_receipts_file)?;
        // Only now: after a crash up to here the driver has seen no receipt, and a retry must not buy a second time.
        self.wallet.sites.entry(charger).or_default().last_sequence = Some(sequence);
        Ok(())
    }

    /// Returns every intact receipt, oldest first. A torn or damaged one hides no other.
    pub fn list_receipts(&self) -> Result<Vec<StoredReceipt>, PhoneError> {
        let bytes = self.disk.read(RECEIPTS_FILE).map_err(name_receipts_file)?;
        let decode_receipt = |payload| {
            let (_, time, receipt): (u16, i64, Receipt) =
                decode(payload).map_err(|_| StorageError::Corrupt { file: RECEIPTS_FILE.into() })?;
            let status = match self.wallet.watched_receipts.iter().find(|watched| watched.receipt == receipt) {
                Some(watched) if watched.is_disputed => ReceiptStatus::Disputed,
                Some(watched) if !watched.is_final => ReceiptStatus::Pending,
                _ => ReceiptStatus::Final,
            };
            Ok(StoredReceipt { receipt, time, status })
        };
        salvage_frames(&bytes).map(decode_receipt).collect()
    }
}
