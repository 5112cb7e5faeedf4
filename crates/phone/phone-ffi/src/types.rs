//! The values that cross the language boundary. A `remote` type mirrors a core type, and fails to compile if they
//! differ.

use cowbridge_phone::Phone;
pub use cowbridge_phone::{Delivery, PlanOutlook, PlugIn};
pub use cowbridge_protocol::OutageCause;
use cowbridge_protocol::Rate;
use cowbridge_protocol::codec::encode;
pub use cowbridge_sync::{ReceiptStatus, Refusal, SessionPhase, SessionProgress, SessionStatus, StopRequest};

#[uniffi::remote(Record)]
pub struct PlugIn {
    pub time: i64,
    /// 0 to exchange updates only.
    pub requested_wh: u32,
    /// The site-wide connector number; 0 at a charger that controls no station.
    pub connector: u16,
    /// The most bytes to exchange, in both directions together.
    pub window_bytes: u32,
}

/// Why a charger sold nothing. `describe_refusal` gives a sentence for each.
#[uniffi::remote(Enum)]
pub enum Refusal {
    NoEscrow,
    CreditInTransit,
    UnknownKey,
    AccountBlocked,
    ConnectorUnavailable,
    Recovering,
    OutOfService,
    Untrusted,
    RateLimited,
    InvalidPayment,
    CreditExhausted,
    PriceExceeded,
}

/// A kWh at a tariff's price takes `price_minor_per_kwh / base_minor_per_kwh` kWh of credit.
#[uniffi::remote(Record)]
pub struct Rate {
    pub price_minor_per_kwh: u32,
    pub base_minor_per_kwh: u32,
}

/// Returns the energy that `debit_wh` of credit buy.
#[uniffi::export]
pub fn compute_energy_wh(rate: Rate, debit_wh: u32) -> u32 {
    rate.compute_energy_wh(debit_wh)
}

#[uniffi::export]
pub fn describe_refusal(refusal: Refusal) -> String {
    refusal.to_string()
}

/// On the word of the chargers visited since the sale.
#[uniffi::remote(Enum)]
pub enum ReceiptStatus {
    Pending,
    Final,
    Disputed,
    Late,
}

/// Whether a planned stop can be funded.
#[uniffi::remote(Enum)]
pub enum PlanOutlook {
    Funded,
    /// By transfers, if `PlannedStop.unsent_wh` is ordered now. A top-up funds it at once.
    Expected {
        arrival_time: i64,
    },
    /// Transfers would arrive after the stop, so the wallet orders no more.
    Late {
        arrival_time: i64,
    },
    Unfunded {
        shortfall_wh: u32,
    },
    /// The charger is out of use, or the driver owes it an advance.
    Blocked,
    /// Another phone with this key keeps moving the credit elsewhere, so the wallet orders no more.
    Contested,
    AtOffice,
    /// The charger has an outage, and gets no credit until its end.
    Unavailable {
        cause: OutageCause,
        start_time: i64,
        end_time: Option<i64>,
    },
}

#[uniffi::remote(Enum)]
pub enum OutageCause {
    Declared,
    Silent,
    NoConnector,
}

#[derive(uniffi::Record)]
pub struct Receipt {
    pub charger: String,
    pub sequence: u32,
    pub entry_hash: Vec<u8>,
    pub driver: u32,
    pub paid_wh: u32,
    /// The part of `paid_wh` that the charger advanced from its rescue allowance.
    pub advanced_wh: u32,
    /// The signed receipt, which `Wallet.verify_receipt` checks on any phone of the cooperative.
    pub encoded: Vec<u8>,
}

impl Receipt {
    pub(crate) fn new(phone: &Phone, receipt: &cowbridge_protocol::Receipt) -> Self {
        let terms = receipt.terms;
        Self {
            charger: phone.get_directory().format_charger(terms.charger),
            sequence: terms.sequence,
            entry_hash: terms.entry_hash.into(),
            driver: terms.driver.0,
            paid_wh: terms.paid_wh,
            advanced_wh: terms.advanced_wh,
            encoded: encode(receipt),
        }
    }
}

#[derive(uniffi::Record)]
pub struct StoredReceipt {
    pub receipt: Receipt,
    pub time: i64,
    pub status: ReceiptStatus,
    /// Unset until a charger has reported the end of the session.
    pub delivery: Option<Delivery>,
    /// Unset for the base price. The amounts of `receipt` and `delivery` are credit.
    pub rate: Option<Rate>,
}

#[uniffi::remote(Record)]
pub struct Delivery {
    pub delivered_wh: u32,
    pub returned_wh: u32,
}

#[derive(uniffi::Record)]
pub struct PlannedStop {
    pub charger: String,
    pub amount_wh: u32,
    pub stop_time: Option<i64>,
    pub expiry_time: i64,
    pub outlook: PlanOutlook,
    /// At the charger, and kept for this stop.
    pub ready_wh: u32,
    pub in_transit_wh: u32,
    /// What the next `request_reserve` asks the office to send.
    pub reserve_wh: u32,
    /// What the next contact orders.
    pub unsent_wh: u32,
    /// What the wallet orders only once a second charger has confirmed the balance.
    pub unconfirmed_wh: u32,
    /// The time after which an order would be late.
    pub send_deadline: Option<i64>,
    /// Set if the contact must be with a charger that holds the credit, such as this one.
    pub required_source: Option<String>,
}

/// A transfer that the next contact with any charger orders, because the usual chargers have changed.
#[derive(uniffi::Record)]
pub struct Relocation {
    pub source: String,
    pub destination: String,
    pub amount_wh: u32,
    /// The part of `amount_wh` that waits for a contact with `source`, or for a second charger's report.
    pub unconfirmed_wh: u32,
    /// If that contact is now. It does not hold for `unconfirmed_wh`.
    pub arrival_time: i64,
}

#[uniffi::remote(Enum)]
pub enum SessionPhase {
    WaitingForCar,
    Charging,
    Stopping,
    Ended,
}

#[uniffi::remote(Record)]
pub struct SessionProgress {
    pub phase: SessionPhase,
    pub delivered_wh: u32,
    pub power_w: Option<u32>,
}

#[uniffi::remote(Record)]
pub struct SessionStatus {
    /// As on the receipt.
    pub sequence: u32,
    pub connector: u16,
    pub paid_wh: u32,
    pub progress: SessionProgress,
}

#[uniffi::remote(Enum)]
pub enum StopRequest {
    All,
    Session { sequence: u32 },
}

#[derive(uniffi::Record)]
pub struct Credit {
    pub charger: String,
    pub amount_wh: u32,
}

pub(crate) fn name_credits(phone: &Phone, credits: &[cowbridge_phone::Credit]) -> Vec<Credit> {
    let get_name = |charger| phone.get_directory().format_charger(charger);
    credits.iter().map(|credit| Credit { charger: get_name(credit.charger), amount_wh: credit.amount_wh }).collect()
}

#[derive(uniffi::Record)]
pub struct Transit {
    pub destination: String,
    pub amount_wh: u32,
    pub arrival_time: i64,
}

/// The account according to the chargers' last reports, and to what the wallet has done since.
#[derive(uniffi::Record)]
pub struct Balance {
    /// Largest first.
    pub available: Vec<Credit>,
    pub in_transit: Vec<Transit>,
    /// Held at the office, which grants it to any charger on request, and repays advances from it.
    pub reserve_wh: u32,
    /// Advances that have not been repaid.
    pub debts: Vec<Credit>,
    /// All credit that is not stranded, less the debts.
    pub total_wh: i64,
    /// At convicted or retired chargers, until the office replaces it.
    pub stranded: Vec<Credit>,
}

/// What a contact has achieved so far. It stays valid if the contact fails later.
#[derive(uniffi::Record)]
pub struct Outcome {
    /// Set once a charger has authenticated itself.
    pub charger: Option<String>,
    /// Verified, and on disk.
    pub receipt: Option<Receipt>,
    pub refusal: Option<Refusal>,
    /// Of `receipt`, unless it has the base price. With `PriceExceeded`, the signed rate that the charger asks for.
    pub rate: Option<Rate>,
    /// The other chargers that hold the driver's credit, nearest first.
    pub nearest_credit: Vec<Credit>,
    /// The charger has reported on the account: the balance and the receipts are up to date, and `sessions` is set.
    pub has_report: bool,
    /// The driver's sessions at this charger that are running or have just ended.
    pub sessions: Vec<SessionStatus>,
    /// The credit that this contact has set in transit. Tell the driver.
    pub transfers: Vec<Transit>,
    /// The vouchers for which the charger has answered.
    pub vouchers: Vec<crate::vouchers::Voucher>,
    /// The exchange of updates is complete.
    pub is_synced: bool,
}
