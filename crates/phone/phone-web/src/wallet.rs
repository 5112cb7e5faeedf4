//! Everything that happens away from a charger. Times are Unix seconds, as JavaScript numbers.

use cowbridge_phone::{BackupFile, Phone, PhoneError, PortableFile, Region, RosterFile, TripNeed};
use cowbridge_protocol::{ChargerId, WalletUpdate};
use cowbridge_storage::Disk;
use wasm_bindgen::prelude::*;

use crate::Files;
use crate::contact::Contact;
use crate::error::ErrorCode::{
    InvalidBackup, OfficeRefused, PastStop, TooManyStops, UnavailableCharger, UnusableCharger, WalletDamaged,
};
use crate::error::WithCode;
use crate::views::{convert_value, describe_chargers, describe_wallet};

const ROSTER_FILE: &str = "roster";

#[wasm_bindgen]
pub struct Wallet {
    pub(crate) phone: Phone,
    pub(crate) contact: Option<Contact>,
}

pub(crate) fn decode_answer(answer: &str) -> Result<WalletUpdate, JsValue> {
    WalletUpdate::decode_file(&hex::decode(answer).with_code(OfficeRefused)?).with_code(OfficeRefused)
}

#[wasm_bindgen]
impl Wallet {
    /// Returns nothing if `files` hold no wallet.
    pub fn open(files: &Files) -> Result<Option<Wallet>, JsValue> {
        if !Phone::is_installed(files).with_code(WalletDamaged)? {
            return Ok(None);
        }
        let roster = RosterFile::decode_file(&files.read(ROSTER_FILE).with_code(WalletDamaged)?);
        let directory = roster.with_code(WalletDamaged)?.build_directory().with_code(WalletDamaged)?;
        let phone = Phone::open(Region::new(directory), Box::new(files.clone())).with_code(WalletDamaged)?;
        Ok(Some(Self { phone, contact: None }))
    }

    /// Creates a wallet with a new key. `roster` is the office's roster file.
    pub fn create(files: &Files, roster: &[u8]) -> Result<Wallet, JsValue> {
        let directory = RosterFile::decode_file(roster).with_code(OfficeRefused)?.build_directory();
        let (region, key) = (Region::new(directory.with_code(OfficeRefused)?), rand::random::<[u8; 32]>().into());
        let phone = Phone::create(region, key, Box::new(files.clone())).with_code(WalletDamaged)?;
        files.clone().replace(ROSTER_FILE, roster).with_code(WalletDamaged)?;
        Ok(Self { phone, contact: None })
    }

    /// Checks a backup file, and returns the roster file in it.
    #[wasm_bindgen(js_name = extractRoster)]
    pub fn extract_roster(backup: &[u8]) -> Result<Vec<u8>, JsValue> {
        Ok(BackupFile::decode_file(backup).with_code(InvalidBackup)?.roster.encode_file())
    }

    /// Returns whether the wallet belongs to the cooperative of the roster file `roster`.
    #[wasm_bindgen(js_name = hasRoster)]
    pub fn has_roster(&self, roster: &[u8]) -> Result<bool, JsValue> {
        let network = RosterFile::decode_file(roster).with_code(OfficeRefused)?.roster.compute_network_id();
        Ok(network == *self.phone.get_directory().get_network())
    }

    /// Returns whether a backup file has this wallet's account, with its key or an earlier one.
    #[wasm_bindgen(js_name = supersedesBackup)]
    pub fn supersedes_backup(&self, backup: &[u8]) -> Result<bool, JsValue> {
        let mut restored = Self::create(&Files::new(), &Self::extract_roster(backup)?)?;
        restored.restore_backup(backup)?;
        Ok(self.phone.supersedes(&restored.phone))
    }

    /// Replaces the key and the credit by those of a backup file. The same driver's receipts stay. Returns the
    /// `app_data` that the backup was created with.
    #[wasm_bindgen(js_name = restoreBackup)]
    pub fn restore_backup(&mut self, backup: &[u8]) -> Result<String, JsValue> {
        let backup = BackupFile::decode_file(backup).with_code(InvalidBackup)?;
        self.phone.restore_backup(&backup).with_code(InvalidBackup)?;
        Ok(backup.app_data)
    }

    #[wasm_bindgen(js_name = getDriver)]
    pub fn get_driver(&self) -> Option<u32> {
        self.phone.get_driver().map(|driver| driver.0)
    }

    /// Returns it in hexadecimal.
    #[wasm_bindgen(js_name = getPublicKey)]
    pub fn get_public_key(&self) -> String {
        hex::encode(self.phone.get_public_key().0)
    }

    #[wasm_bindgen(js_name = createBackup)]
    pub fn create_backup(&self, app_data: String) -> Vec<u8> {
        let mut backup = BackupFile::new(&self.phone);
        backup.app_data = app_data;
        backup.encode_file()
    }

    #[wasm_bindgen(js_name = getSummary)]
    pub fn get_summary(&self, time: f64) -> Result<JsValue, JsValue> {
        convert_value(&describe_wallet(&self.phone, time as i64).with_code(WalletDamaged)?)
    }

    /// Returns the XML file with the signed meter values of one payment.
    #[wasm_bindgen(js_name = exportMeterValues)]
    pub fn export_meter_values(&self, charger: u32, sequence: u32) -> Result<String, JsValue> {
        let payment = cowbridge_protocol::EntryId { log: ChargerId(charger), sequence };
        let values = self.phone.list_meter_values().with_code(WalletDamaged)?;
        Ok(cowbridge_phone::format_transparency_xml(values.into_iter().filter(|value| value.payment == payment)))
    }

    #[wasm_bindgen(js_name = listChargers)]
    pub fn list_chargers(&self) -> Result<JsValue, JsValue> {
        convert_value(&describe_chargers(&self.phone))
    }

    #[wasm_bindgen(js_name = setUsualChargers)]
    pub fn set_usual_chargers(&mut self, chargers: &[u32]) -> Result<(), JsValue> {
        self.phone
            .set_usual_chargers(&Vec::from_iter(chargers.iter().copied().map(ChargerId)))
            .with_code(UnusableCharger)
    }

    #[wasm_bindgen(js_name = signOfficeRequest)]
    pub fn sign_office_request(
        &self,
        challenge: Vec<u8>,
        collected_wh: u32,
        invitation_code: Option<String>,
        time: f64,
    ) -> Vec<u8> {
        self.phone.sign_member_request(challenge, invitation_code, collected_wh, time as i64).encode_file()
    }

    /// `needs` are those of a summary.
    #[wasm_bindgen(js_name = signTripNeeds)]
    pub fn sign_trip_needs(&self, challenge: Vec<u8>, needs: JsValue) -> Result<Vec<u8>, JsValue> {
        let needs: Vec<(ChargerId, u32, i64)> = serde_wasm_bindgen::from_value(needs)?;
        let build_need = |(charger, amount_wh, expiry_time)| TripNeed { charger, amount_wh, expiry_time };
        Ok(self.phone.sign_trip_needs(challenge, needs.into_iter().map(build_need).collect()).encode_file())
    }

    /// `answer` is the office's answer file, in hexadecimal.
    #[wasm_bindgen(js_name = applyAnswer)]
    pub fn apply_answer(&mut self, answer: &str) -> Result<(), JsValue> {
        self.phone.apply_update(&decode_answer(answer)?).with_code(OfficeRefused)
    }

    #[wasm_bindgen(js_name = applyAnswerFile)]
    pub fn apply_answer_file(&mut self, answer: &[u8]) -> Result<(), JsValue> {
        self.phone.apply_update(&WalletUpdate::decode_file(answer).with_code(OfficeRefused)?).with_code(OfficeRefused)
    }

    #[wasm_bindgen(js_name = recordOnlineContact)]
    pub fn record_online_contact(&mut self, time: f64) -> Result<(), JsValue> {
        self.phone.record_online_contact(time as i64).with_code(WalletDamaged)
    }

    #[wasm_bindgen(js_name = setReserveMinimum)]
    pub fn set_reserve_minimum(&mut self, minimum_wh: Option<u32>) -> Result<(), JsValue> {
        self.phone.set_reserve_minimum(minimum_wh).with_code(WalletDamaged)
    }

    /// Returns a text that identifies what the wallet asks of its reserve, or nothing if it has and wants none.
    #[wasm_bindgen(js_name = describeReservePlan)]
    pub fn describe_reserve_plan(&self, time: f64) -> Option<String> {
        self.phone.plan_reserve(time as i64).map(|plan| format!("{plan:?}"))
    }

    #[wasm_bindgen(js_name = signReserveRequest)]
    pub fn sign_reserve_request(&self, challenge: Vec<u8>, time: f64) -> Vec<u8> {
        self.phone
            .sign_reserve_request(challenge, self.phone.plan_reserve(time as i64).unwrap_or_default())
            .encode_file()
    }

    #[wasm_bindgen(js_name = planStop)]
    pub fn plan_stop(&mut self, charger: u32, amount_wh: u32, stop_time: f64, time: f64) -> Result<(), JsValue> {
        match self.phone.plan_stop(ChargerId(charger), amount_wh, Some(stop_time as i64), time as i64) {
            Err(error @ PhoneError::TooManyPlans(_)) => Err(error).with_code(TooManyStops),
            Err(error @ PhoneError::UnavailableCharger { .. }) => Err(error).with_code(UnavailableCharger),
            Err(error @ PhoneError::PastStop { .. }) => Err(error).with_code(PastStop),
            outlook => outlook.map(drop).with_code(UnusableCharger),
        }
    }

    #[wasm_bindgen(js_name = cancelStop)]
    pub fn cancel_stop(&mut self, charger: u32, stop_time: Option<f64>) -> Result<(), JsValue> {
        self.phone.cancel_stop(ChargerId(charger), stop_time.map(|time| time as i64)).map(drop).with_code(WalletDamaged)
    }

    /// Returns the file that must be supplied before [`Self::load_cache_partition`].
    #[wasm_bindgen(js_name = getNextCacheFile)]
    pub fn get_next_cache_file(&self) -> Option<String> {
        self.phone.get_next_relay_file()
    }

    #[wasm_bindgen(js_name = loadCachePartition)]
    pub fn load_cache_partition(&mut self) -> Result<(), JsValue> {
        self.phone.load_relay_partition().with_code(WalletDamaged)
    }
}
