//! Everything that happens away from a charger.

use std::path::Path;
use std::sync::Arc;

use cowbridge_phone::{BackupFile, Phone, PortableFile, Region, RequestFile, RosterFile};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{MAX_AMOUNT_WH, WalletUpdate};
use cowbridge_storage::{Disk, FileDisk, MemoryDisk};
use parking_lot::Mutex;

use crate::contact::Contact;
use crate::error::WalletError;
use crate::types::{
    Balance, PlanOutlook, PlannedStop, PlugIn, Receipt, Relocation, StoredReceipt, Transit, name_credits,
};

/// The same name as in a directory of `cowbridge phone`, so that either opens the other's wallet.
const ROSTER_FILE: &str = "roster";

/// A driver's key, credit and receipts, and a bounded cache of other people's updates. It locks its directory until it
/// is destroyed.
#[derive(uniffi::Object)]
pub struct Wallet {
    pub(crate) phone: Mutex<Phone>,
}

fn check_amount(amount_wh: u32) -> Result<(), WalletError> {
    let reject = || WalletError::reject_input(format!("amount_wh={amount_wh} must be between 1 and {MAX_AMOUNT_WH}"));
    (1..=MAX_AMOUNT_WH).contains(&amount_wh).then_some(()).ok_or_else(reject)
}

fn name_transits(phone: &Phone, transits: &[cowbridge_phone::Transit]) -> Vec<Transit> {
    let name_transit = |transit: &cowbridge_phone::Transit| Transit {
        destination: phone.get_directory().format_charger(transit.destination),
        amount_wh: transit.amount_wh,
        arrival_time: transit.arrival_time,
    };
    transits.iter().map(name_transit).collect()
}

impl Wallet {
    /// The wallet is built in memory, so that bad input or a crash leaves no wallet behind.
    fn install_wallet(directory: &str, roster: &RosterFile, backup: Option<&BackupFile>) -> Result<Self, WalletError> {
        let region = Region::new(roster.build_directory()?);
        let mut phone = Phone::create(region, rand::random::<[u8; 32]>().into(), Box::new(MemoryDisk::new()))?;
        backup.map_or(Ok(()), |backup| phone.restore_backup(backup)).map_err(WalletError::reject_input)?;
        let mut disk = FileDisk::open(Path::new(directory))?;
        if Phone::is_installed(&disk)? {
            return Err(WalletError::WalletExists);
        }
        disk.replace(ROSTER_FILE, &roster.encode_file())?;
        Ok(Self { phone: phone.install_on(Box::new(disk))?.into() })
    }
}

#[uniffi::export]
impl Wallet {
    /// Creates a wallet with a fresh key in `directory`. `roster` is the content of the office's roster file.
    #[uniffi::constructor]
    pub fn create(directory: String, roster: Vec<u8>) -> Result<Self, WalletError> {
        Self::install_wallet(&directory, &RosterFile::decode_file(&roster)?, None)
    }

    /// Creates a wallet in `directory` from the result of `back_up`.
    #[uniffi::constructor]
    pub fn restore(directory: String, backup: Vec<u8>) -> Result<Self, WalletError> {
        let backup = BackupFile::decode_file(&backup)?;
        Self::install_wallet(&directory, &backup.roster, Some(&backup))
    }

    #[uniffi::constructor]
    pub fn load(directory: String) -> Result<Self, WalletError> {
        let disk = FileDisk::open(Path::new(&directory))?;
        if !Phone::is_installed(&disk)? {
            return Err(WalletError::NoWallet);
        }
        let region = Region::new(RosterFile::decode_file(&disk.read(ROSTER_FILE)?)?.build_directory()?);
        Ok(Self { phone: Phone::open(region, Box::new(disk))?.into() })
    }

    /// Returns the wallet with its secret key and its receipts. Whoever holds it can spend the driver's credit.
    pub fn back_up(&self) -> Vec<u8> {
        BackupFile::new(&self.phone.lock()).encode_file()
    }

    /// Returns the driver's number, once the office has enrolled this wallet.
    pub fn get_driver(&self) -> Option<u32> {
        self.phone.lock().get_driver().map(|driver| driver.0)
    }

    /// Names the valley where a driver without history expects to charge. It guides the first top-up.
    pub fn set_home_valley(&self, valley: String) -> Result<(), WalletError> {
        let is_known = self.phone.lock().set_home_valley(&valley)?;
        is_known
            .then_some(())
            .ok_or_else(|| WalletError::reject_input(format!("valley={valley:?} is not in the roster")))
    }

    /// Names the chargers where the driver usually charges, the most used first. Top-ups and credit follow them.
    pub fn set_usual_chargers(&self, chargers: Vec<String>) -> Result<(), WalletError> {
        let mut phone = self.phone.lock();
        let find_charger = |name: &String| {
            let charger = phone.get_directory().find_charger(name);
            charger.ok_or_else(|| WalletError::reject_input(format!("charger={name:?} is not in the roster")))
        };
        let chargers = chargers.iter().map(find_charger).collect::<Result<Vec<_>, _>>()?;
        Ok(phone.set_usual_chargers(&chargers)?)
    }

    /// Returns the request file for the office, which splits `amount_wh` among likely chargers. It holds no secret.
    pub fn request_top_up(&self, amount_wh: u32, time: i64) -> Result<Vec<u8>, WalletError> {
        check_amount(amount_wh)?;
        let phone = self.phone.lock();
        if phone.has_guest_claim() {
            return Err(cowbridge_phone::PhoneError::GuestWallet.into());
        }
        phone.require_known_area()?;
        let (network, top_up) = (*phone.get_directory().get_network(), phone.request_top_up(amount_wh, time));
        Ok(RequestFile { network, top_up }.encode_file())
    }

    /// Verifies and applies the office's answer file. Applying one twice changes nothing.
    pub fn apply_answer(&self, answer: Vec<u8>, time: i64) -> Result<(), WalletError> {
        let mut phone = self.phone.lock();
        phone.apply_update(&WalletUpdate::decode_file(&answer)?)?;
        Ok(phone.save_relay(time)?)
    }

    /// Call it whenever the app can reach the office: the wallet sizes its reserve by these times. Returns the request
    /// that funds the planned stops and refills the usual chargers, unless the wallet has and wants no reserve. The member
    /// API needs its `challenge`, and `office grant-reserve` none. Pass the answer to `apply_answer`.
    #[uniffi::method(default(challenge = None))]
    pub fn request_reserve(&self, time: i64, challenge: Option<Vec<u8>>) -> Result<Option<Vec<u8>>, WalletError> {
        let mut phone = self.phone.lock();
        phone.record_online_contact(time)?;
        let sign_request = |plan| phone.sign_reserve_request(challenge.unwrap_or_default(), plan).encode_file();
        Ok(phone.plan_reserve(time).map(sign_request))
    }

    /// Sets the credit that waits at the office for planned stops. Without a value the wallet chooses it, and with 0 it
    /// keeps no reserve.
    pub fn set_reserve_minimum(&self, minimum_wh: Option<u32>) -> Result<(), WalletError> {
        minimum_wh.filter(|&minimum_wh| minimum_wh > 0).map_or(Ok(()), check_amount)?;
        Ok(self.phone.lock().set_reserve_minimum(minimum_wh)?)
    }

    pub fn get_balance(&self, time: i64) -> Balance {
        let phone = self.phone.lock();
        let balance = phone.get_balance(time);
        Balance {
            available: name_credits(&phone, &balance.available),
            in_transit: name_transits(&phone, &balance.in_transit),
            reserve_wh: balance.reserve_wh,
            debts: name_credits(&phone, &balance.debts),
            total_wh: balance.get_total_wh(),
            stranded: name_credits(&phone, &balance.stranded),
        }
    }

    /// Notes an intended stop. The wallet moves credit there at the next top-up, and at the next plug-in if it can
    /// arrive by `stop_time`.
    #[uniffi::method(default(stop_time = None))]
    pub fn plan_stop(
        &self,
        charger: String,
        amount_wh: u32,
        time: i64,
        stop_time: Option<i64>,
    ) -> Result<PlanOutlook, WalletError> {
        check_amount(amount_wh)?;
        let mut phone = self.phone.lock();
        let id = phone.get_directory().find_charger(&charger).filter(|&id| phone.is_usable(id));
        Ok(phone.plan_stop(id.ok_or(WalletError::UnusableCharger { charger })?, amount_wh, stop_time, time)?)
    }

    /// Returns the plans that have not expired, oldest first.
    pub fn list_plans(&self, time: i64) -> Vec<PlannedStop> {
        let phone = self.phone.lock();
        let get_name = |charger| phone.get_directory().format_charger(charger);
        let name_plan = |plan: cowbridge_phone::PlannedStop| PlannedStop {
            charger: get_name(plan.charger),
            amount_wh: plan.amount_wh,
            stop_time: plan.stop_time,
            expiry_time: plan.expiry_time,
            outlook: plan.outlook,
            ready_wh: plan.ready_wh,
            in_transit_wh: plan.in_transit_wh,
            reserve_wh: plan.reserve_wh,
            unsent_wh: plan.unsent_wh,
            unconfirmed_wh: plan.unconfirmed_wh,
            send_deadline: plan.send_deadline,
            required_source: plan.required_source.map(get_name),
        };
        phone.list_plans(time).into_iter().map(name_plan).collect()
    }

    /// Removes the plan for `charger` at `stop_time`, or without that all of its plans. Returns whether there was one.
    #[uniffi::method(default(stop_time = None))]
    pub fn cancel_plan(&self, charger: String, stop_time: Option<i64>) -> Result<bool, WalletError> {
        let mut phone = self.phone.lock();
        let Some(id) = phone.get_directory().find_charger(&charger) else { return Ok(false) };
        Ok(if stop_time.is_some() { phone.cancel_stop(id, stop_time) } else { phone.cancel_plan(id) }?)
    }

    pub fn list_relocations(&self, time: i64) -> Vec<Relocation> {
        let phone = self.phone.lock();
        let name_relocation = |relocation: cowbridge_phone::Relocation| Relocation {
            source: phone.get_directory().format_charger(relocation.source),
            destination: phone.get_directory().format_charger(relocation.destination),
            amount_wh: relocation.amount_wh,
            unconfirmed_wh: relocation.unconfirmed_wh,
            arrival_time: relocation.arrival_time,
        };
        phone.list_relocations(time).into_iter().map(name_relocation).collect()
    }

    /// Returns the credit in transit to former usual chargers. It is relocated once a charger has reported its arrival.
    pub fn list_awaited_relocations(&self, time: i64) -> Vec<Transit> {
        let phone = self.phone.lock();
        name_transits(&phone, &phone.list_awaited_relocations(time))
    }

    /// Returns every receipt, oldest first.
    pub fn list_receipts(&self) -> Result<Vec<StoredReceipt>, WalletError> {
        let phone = self.phone.lock();
        let convert_receipt = |stored: cowbridge_phone::StoredReceipt| StoredReceipt {
            receipt: Receipt::new(&phone, &stored.receipt),
            time: stored.time,
            status: stored.status,
            delivery: stored.delivery,
            rate: stored.rate,
        };
        Ok(phone.list_receipts()?.into_iter().map(convert_receipt).collect())
    }

    /// Returns the readings that meters have signed, as XML for transparency software, or nothing if the wallet has none.
    pub fn export_meter_values(&self) -> Result<Option<String>, WalletError> {
        let values = self.phone.lock().list_meter_values()?;
        Ok((!values.is_empty()).then(|| cowbridge_phone::format_transparency_xml(values)))
    }

    /// Checks the charger's signature on any driver's `Receipt.encoded`, offline, and returns what it says.
    pub fn verify_receipt(&self, encoded: Vec<u8>) -> Result<Receipt, WalletError> {
        let (phone, receipt) = (self.phone.lock(), decode::<cowbridge_protocol::Receipt>(&encoded)?);
        receipt.verify(phone.get_directory())?;
        Ok(Receipt::new(&phone, &receipt))
    }

    /// Returns the rate of a session that starts at `time`, unless the connector has the base price.
    pub fn find_rate(
        &self,
        charger: String,
        connector: u16,
        time: i64,
    ) -> Result<Option<cowbridge_protocol::Rate>, WalletError> {
        let phone = self.phone.lock();
        let id = phone.get_directory().find_charger(&charger);
        Ok(phone.find_rate(id.ok_or(WalletError::UnusableCharger { charger })?, connector, time))
    }

    /// Starts a contact with a charger. Send `Contact.take_output()` first.
    pub fn begin_contact(self: Arc<Self>, plug_in: PlugIn) -> Result<Contact, WalletError> {
        Contact::begin(self, plug_in)
    }
}
