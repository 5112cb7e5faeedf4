//! The phone's state and everything that happens away from a charger.

use std::collections::BTreeMap;

use cowbridge_protocol::codec::{Reader, encode};
use cowbridge_protocol::{
    AccountRow, AllowanceNotification, ChannelId, ChargerId, Directory, DriverId, LinkBatch, Opening, OpeningMember,
    PublicKey, SecretKey, TopUpRequest, VerifyError, WalletUpdate, merge_parts,
};
use cowbridge_storage::{Disk, StorageError, decode_stored, load_with, save_value};

use crate::account_view::Basis;
use crate::grant_view::GrantView;
use crate::positions::{Positions, clamp_amount, list_holdings};
use crate::relay::Relay;
use crate::report::Recovery;
use crate::reserve::ReserveSettings;
use crate::wallet::{Wallet, v1, v2};
use crate::{PhoneError, Region};

const WALLET_VERSION: u16 = 5;
const WALLET_FILE: &str = "wallet";

pub struct Phone {
    pub(crate) region: Region,
    pub(crate) wallet: Wallet,
    pub(crate) relay: Relay,
    pub(crate) disk: Box<dyn Disk>,
}

fn decode_wallet(file: &str, version: u16, bytes: &[u8]) -> Result<Wallet, StorageError> {
    match version {
        1 => decode_stored::<v1::Wallet>(file, bytes).map(Wallet::from),
        2 => decode_stored::<v2::Wallet>(file, bytes).map(Wallet::from),
        // Version 4 appends two maps, two sets, a revision, its time, an option, a map and a set, which start empty.
        3 => {
            let appended = encode(&([0_usize; 4], 0_u64, 0_i64, None::<()>, [0_usize; 2]));
            decode_wallet(file, 4, &[bytes, &appended].concat())
        }
        4 => decode_stored(
            file,
            &[bytes, &encode(&(ReserveSettings::default(), Vec::<crate::HeldVoucher>::new()))].concat(),
        ),
        WALLET_VERSION => decode_stored(file, bytes),
        found => Err(StorageError::UnsupportedVersion { file: file.into(), found, supported: WALLET_VERSION }),
    }
}

fn load_wallet(disk: &dyn Disk) -> Result<Option<Wallet>, StorageError> {
    load_with(disk, WALLET_FILE, |version, bytes| decode_wallet(WALLET_FILE, version, bytes))
}

impl Phone {
    pub fn is_installed(disk: &dyn Disk) -> Result<bool, PhoneError> {
        Ok(load_wallet(disk)?.is_some())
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

    /// Saves a new wallet, which has had no contact, on an empty `disk`. It exists after one atomic write, which
    /// the receipts of a restored backup follow.
    pub fn install_on(self, disk: Box<dyn Disk>) -> Result<Self, PhoneError> {
        if Self::is_installed(&*disk)? {
            return Err(PhoneError::WalletExists);
        }
        let (archive, rates) = (self.export_receipts()?, self.load_rates()?);
        let mut phone = Self { disk, ..self };
        phone.watch_stored_receipts()?;
        phone.save_wallet()?;
        phone.store_rates(rates, true)?;
        phone.import_receipts(&archive).map(|()| phone)
    }

    pub fn open(region: Region, disk: Box<dyn Disk>) -> Result<Self, PhoneError> {
        let wallet = load_wallet(&*disk)?.ok_or(PhoneError::NoWallet)?;
        if wallet.network != *region.directory.get_network() {
            return Err(PhoneError::ForeignNetwork);
        }
        let mut phone = Self { region, wallet, relay: Relay::default(), disk };
        phone.load_relay()?;
        phone.adopt_successors();
        Ok(phone)
    }

    pub(crate) fn save_wallet(&mut self) -> Result<(), PhoneError> {
        Ok(save_value(&mut *self.disk, WALLET_FILE, WALLET_VERSION, &self.wallet)?)
    }

    /// Returns a copy of the wallet, secret key included. A [`crate::BackupFile`] adds the receipts.
    pub fn back_up_wallet(&self) -> Vec<u8> {
        encode(&(WALLET_VERSION, &self.wallet))
    }

    /// Replaces the wallet by a backup. Chargers tell it what has happened since.
    pub fn restore_wallet(&mut self, backup: &[u8]) -> Result<(), PhoneError> {
        let (file, mut reader) = ("wallet backup", Reader::new(backup));
        let version = reader.read_value().map_err(|_| StorageError::Corrupt { file: file.into() })?;
        let mut wallet = decode_wallet(file, version, reader.get_rest())?;
        if wallet.network != self.wallet.network {
            return Err(PhoneError::ForeignNetwork);
        }
        let is_new_driver = self.wallet.driver != wallet.driver;
        if self.wallet.driver.is_some() && is_new_driver {
            self.wallet = Wallet::new(wallet.network, wallet.key.clone());
        }
        // The file of receipts outlives the wallet, and a receipt in it that is not watched counts as final.
        wallet.watched_receipts.retain(|watched| !self.wallet.is_watching(&watched.receipt));
        wallet.watched_receipts.append(&mut self.wallet.watched_receipts);
        wallet.awaited_closes = std::mem::take(&mut self.wallet.awaited_closes);
        wallet.sites.values_mut().for_each(|site| site.receipt_end = 0);
        for (&charger, site) in &self.wallet.sites {
            wallet.sites.entry(charger).or_default().receipt_end = site.receipt_end;
        }
        self.wallet = Wallet { recovery: Some(Recovery::default()), ..wallet };
        if is_new_driver {
            self.watch_stored_receipts()?;
        }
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

    /// Returns when a charger last reported on the account. The balance knows nothing of later events at chargers.
    pub fn get_report_time(&self) -> Option<i64> {
        self.wallet.report_time
    }

    /// Returns whether the charger is enrolled, not retired, and not convicted by a proof that this phone has verified.
    pub fn is_usable(&self, charger: ChargerId) -> bool {
        let is_convicted =
            self.region.directory.list_charger_logs(charger).any(|log| self.relay.evidence.has_proof(log));
        self.region.directory.get_charger(charger).is_some()
            && !self.region.directory.is_retired(charger)
            && !is_convicted
    }

    pub(crate) fn is_in_service(&self, charger: ChargerId) -> bool {
        self.is_usable(charger) && !self.region.directory.is_replaced(charger)
    }

    /// Goes by the office's last answer, or by a later announcement that a charger has passed on.
    fn is_retiring(&self, charger: ChargerId) -> bool {
        let announcement = self.get_directory().find_retirement_notice(charger);
        match announcement.filter(|record| Some(record.value.number) >= self.wallet.answer_record_end) {
            Some(_) => self.get_directory().is_retiring(charger),
            None => self.wallet.unavailable.retiring.contains(&charger),
        }
    }

    /// Returns whether new credit should go to the charger. An accusation does not count: the phone cannot verify
    /// it, so one charger could accuse all others and receive every top-up.
    pub(crate) fn is_advisable(&self, charger: ChargerId, time: i64) -> bool {
        let row = self.wallet.accounts.get_rows(Basis::Confirmed).get(&charger);
        let uninstalled = &self.wallet.unavailable.uninstalled;
        // Before the first installation, all credit is bought in advance.
        let is_uninstalled = uninstalled.contains(&charger)
            && self.get_directory().list_chargers().any(|(id, _)| !uninstalled.contains(&id) && self.is_usable(id));
        row.is_none_or(|row| !row.has_write_off && !row.is_stopped)
            && self.is_in_service(charger)
            && !self.is_retiring(charger)
            && !is_uninstalled
            && !self.is_unavailable(charger, time)
    }

    /// Makes the chargers for which `is_installed` holds advisable again.
    pub(crate) fn record_installations(&mut self, is_installed: impl Fn(ChargerId) -> bool) -> Result<(), PhoneError> {
        let count = self.wallet.unavailable.uninstalled.extract_if(.., |&charger| is_installed(charger)).count();
        if count > 0 { self.save_wallet() } else { Ok(()) }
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
        let Some(index) = self.region.find_valley_index(valley) else { return Ok(false) };
        self.wallet.forecast.set_home_valley(index);
        self.save_wallet().map(|()| true)
    }

    pub(crate) fn split_grant(
        &self,
        amount_wh: u32,
        positions: &Positions,
        forecast_time: i64,
    ) -> Vec<(ChargerId, u32)> {
        let time = forecast_time - self.convert_time(0);
        let planned_wh = self.assign_top_up(amount_wh, positions, time);
        let is_usable = |charger| self.accepts_credit(charger, positions.get(&charger), time);
        let is_preferred = |charger| {
            is_usable(charger) && (!self.wallet.usual_chargers.is_removed(charger) || planned_wh.contains_key(&charger))
        };
        let (forecast, holdings) =
            (self.build_forecast(planned_wh.clone().into_iter(), time), list_holdings(positions));
        let split_among = |is_included: &dyn Fn(ChargerId) -> bool| {
            forecast.split_grant(self.region.get_charger_map(), forecast_time, amount_wh, &holdings, is_included)
        };
        let parts_wh = split_among(&is_preferred);
        if parts_wh.is_empty() { split_among(&is_usable) } else { parts_wh }
    }

    /// Splits a purchase: first among the advances that this wallet has taken, and then among the chargers where the
    /// driver is likely to need it and the reserve.
    pub fn request_top_up(&self, amount_wh: u32, time: i64) -> TopUpRequest {
        // As with orders, no single charger's word decides where credit goes. It can only lower a repayment.
        let [shown_positions, mut positions] =
            [Basis::Shown, Basis::Confirmed].map(|basis| self.compute_positions(basis, time));
        let (mut parts_wh, mut rest_wh) = (BTreeMap::new(), amount_wh);
        for (&charger, position) in positions.iter_mut().filter(|(_, position)| position.net_wh < 0) {
            position.net_wh = shown_positions.get(&charger).map_or(0, |shown| shown.net_wh).clamp(position.net_wh, 0);
            let borrowed_wh = self.wallet.sites.get(&charger).map_or(0, |site| site.borrowed_wh);
            let part_wh = borrowed_wh.min(clamp_amount(-position.net_wh)).min(rest_wh);
            if self.wallet.has_reserve {
                position.net_wh += i64::from(borrowed_wh).min(-position.net_wh);
            } else if part_wh > 0 && !position.is_stranded {
                parts_wh.insert(charger, part_wh);
                (position.net_wh, rest_wh) = (position.net_wh + i64::from(part_wh), rest_wh - part_wh);
            }
        }
        let mut placed_parts_wh = (self.split_with_reserve(rest_wh, &positions, time))
            .unwrap_or_else(|| self.split_grant(rest_wh, &positions, self.convert_time(time).max(1)));
        if placed_parts_wh.is_empty() {
            placed_parts_wh = self.split_grant(rest_wh, &Positions::new(), self.convert_time(time).max(1));
        }
        self.build_request(merge_parts(parts_wh.into_iter().chain(placed_parts_wh)))
    }

    /// Without parts, it asks only for the account.
    pub fn build_request(&self, parts_wh: Vec<(ChargerId, u32)>) -> TopUpRequest {
        let records = self.wallet.key_record.iter().chain(self.wallet.grants.values()).cloned().collect();
        TopUpRequest { key: self.get_public_key(), parts_wh, last_record: self.wallet.last_record, records }
    }

    /// An answer without a signature is taken only while the office has never sent a signed one, and then only for its
    /// records, which are signed by themselves. Chargers then report the amounts.
    pub fn apply_update(&mut self, update: &WalletUpdate) -> Result<(), PhoneError> {
        let has_signed_answer = self.wallet.answer_record_end.is_some();
        // A signed answer corrects a number that no charger has accepted, and that only an unsigned one has named.
        let is_correction = update.signature.is_some() && !has_signed_answer && self.wallet.report_time.is_none();
        // A restored office that answers an old request again enrols the key under a second number.
        let has_other_driver = self.wallet.driver.is_some_and(|driver| driver != update.driver);
        if has_other_driver && update.key == self.get_public_key() && self.has_guest_claim() {
            return Err(PhoneError::GuestWallet);
        }
        let has_other_driver = has_other_driver && !self.is_guest();
        let has_other_record = self.wallet.key_record.is_none() || self.wallet.key_record != update.key_record;
        if update.key != self.get_public_key() || has_other_driver && (!is_correction || has_other_record) {
            return Err(PhoneError::ForeignUpdate);
        }
        let (directory, fields) = (self.get_directory(), update.get_signed_fields());
        let verify_signature =
            |signature| directory.verify_value(&directory.get_roster().office_key, &fields, signature);
        if !update.signature.as_ref().map_or(!has_signed_answer, verify_signature) {
            return Err(VerifyError::Signature("answer").into());
        }
        // Only a signed answer authenticates its notifications. Repayments, which are not urgent, are relayed in any
        // case.
        let notifications = update
            .summary
            .iter()
            .flat_map(|summary| &summary.allowances)
            .map(|notification| notification.record.clone());
        let notifications = notifications.filter(|record| {
            update.signature.is_none()
                || !record.value.is_urgent() && self.relay.records.get_record(record.value.number).is_none()
        });
        self.receive_records(Vec::from_iter(notifications))?;
        let public_record_count = self.get_directory().list_public_records().count();
        let records = update.key_record.iter().chain(update.grants.iter().map(|notification| &notification.record));
        self.receive_records(records.chain(&update.successor_records).cloned())?;
        if self.get_directory().list_public_records().count() > public_record_count {
            self.save_public_records()?;
        }
        let is_new_driver = self.wallet.driver.is_none();
        self.wallet.apply_update(update);
        let record_end = update.summary.as_ref().map(|summary| summary.record_end);
        if record_end.is_some() && record_end == self.wallet.answer_record_end {
            self.abandon_void_requests();
        }
        if is_new_driver {
            self.watch_stored_receipts()?;
        }
        self.settle_added_chargers();
        self.save_wallet()
    }

    /// Takes the allowances that the office has signed at the founding. Later ones come with its answers.
    pub fn adopt_founding_allowances(&mut self, allowances: &[AllowanceNotification]) -> Result<(), PhoneError> {
        self.receive_records(allowances.iter().map(|notification| notification.record.clone()))?;
        self.wallet.allowances = allowances.into();
        self.save_wallet()
    }

    /// Splits a founding member's opening balance for the genesis file. `driver` is their index in it.
    pub fn plan_openings(&self, driver: DriverId, amount_wh: u32) -> OpeningMember {
        let parts = self.split_grant(amount_wh, &Positions::new(), 0);
        let describe_root = |charger| ChannelId { driver, charger, number: 1 }.describe_link(&self.wallet.key, 0);
        let roots = LinkBatch::compute(parts.iter().map(|&(charger, _)| describe_root(charger)).collect());
        let open_channel =
            |(charger, amount_wh)| Opening { charger, amount_wh, root: roots.find_result(&describe_root(charger)) };
        OpeningMember { key: self.get_public_key(), openings: parts.into_iter().map(open_channel).collect() }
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
        let build_row = |&Opening { charger, amount_wh, .. }: &Opening| {
            (charger, AccountRow { escrow_wh: amount_wh, deposited_wh: amount_wh, ..AccountRow::default() })
        };
        self.wallet.grant_view = GrantView::from_openings(member);
        self.wallet.accounts.apply_trusted_rows(&member.openings.iter().map(build_row).collect());
        self.save_wallet()
    }
}
