//! The phone's state, as the app receives it. `app/src/types/wallet.ts` is generated from these types.

use cowbridge_phone::{OrderedTransfer, PLAN_LIFETIME_S, Phone, PhoneError, PlanOutlook, PlannedStop, StoredReceipt};
use cowbridge_protocol::ChargerId;
use cowbridge_protocol::codec::encode;
use cowbridge_sync::{Peer, Refusal};
use serde::Serialize;
use ts_rs::TS;
use wasm_bindgen::{JsError, JsValue};

use crate::prices::TariffRate;
use crate::vouchers::{Voucher, describe_vouchers};

pub(crate) fn convert_value(value: &impl Serialize) -> Result<JsValue, JsValue> {
    js_sys::JSON::parse(&serde_json::to_string(value).map_err(JsError::from)?)
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Charger {
    id: ChargerId,
    name: String,
    valley: String,
    /// Latitude and longitude.
    position: Option<(f32, f32)>,
    is_usable: bool,
}

pub(crate) fn describe_chargers(phone: &Phone) -> Vec<Charger> {
    let directory = phone.get_directory();
    let describe_charger = |id| {
        let (info, is_usable) = (directory.get_charger(id)?, phone.is_usable(id));
        Some(Charger { id, name: info.name.clone(), valley: info.valley.clone(), position: info.position, is_usable })
    };
    ChargerId::range(0..directory.count_logs() as u32).filter_map(describe_charger).collect()
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Credit {
    charger: ChargerId,
    amount_wh: u32,
}

fn describe_credits(credits: &[cowbridge_phone::Credit]) -> Vec<Credit> {
    credits.iter().map(|credit| Credit { charger: credit.charger, amount_wh: credit.amount_wh }).collect()
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Transit {
    charger: ChargerId,
    amount_wh: u32,
    arrival_time: i64,
}

fn describe_transit(transit: &cowbridge_phone::Transit) -> Transit {
    Transit { charger: transit.destination, amount_wh: transit.amount_wh, arrival_time: transit.arrival_time }
}

/// A transfer that the next contact orders, because the usual chargers have changed.
#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Relocation {
    source: ChargerId,
    /// The part that waits for a contact with `source`, or for a second report. `arrivalTime` does not hold for it.
    unconfirmed_wh: u32,
    #[serde(flatten)]
    transit: Transit,
}

fn describe_relocation(relocation: &cowbridge_phone::Relocation) -> Relocation {
    let cowbridge_phone::Relocation { source, destination: charger, amount_wh, unconfirmed_wh, arrival_time } =
        *relocation;
    Relocation { source, unconfirmed_wh, transit: Transit { charger, amount_wh, arrival_time } }
}

#[derive(Serialize, TS)]
#[serde(remote = "PlanOutlook", rename_all = "snake_case", tag = "outlook")]
pub(crate) enum FundingStatus {
    Funded,
    Expected {
        arrival_time: i64,
    },
    Late {
        arrival_time: i64,
    },
    Unfunded {
        shortfall_wh: u32,
    },
    Blocked,
    Contested,
    AtOffice,
    Unavailable {
        #[serde(with = "OutageCause")]
        #[ts(as = "OutageCause")]
        cause: cowbridge_protocol::OutageCause,
        start_time: i64,
        end_time: Option<i64>,
    },
}

#[derive(Serialize, TS)]
#[serde(remote = "cowbridge_protocol::OutageCause", rename_all = "snake_case")]
pub(crate) enum OutageCause {
    Declared,
    Silent,
    NoConnector,
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Outage {
    charger: ChargerId,
    #[serde(with = "OutageCause")]
    #[ts(as = "OutageCause")]
    cause: cowbridge_protocol::OutageCause,
    start_time: i64,
    end_time: Option<i64>,
    /// When its credit moves to other chargers; `null` if it stays.
    recall_time: Option<i64>,
}

fn describe_outage(&(charger, outage): &(ChargerId, cowbridge_protocol::Outage)) -> Outage {
    let cowbridge_protocol::Outage { cause, start_time, end_time, recall } = outage;
    Outage { charger, cause, start_time, end_time, recall_time: recall.map(|recall| recall.execution_time) }
}

/// See `PlannedStop` in `crates/phone/phone`.
#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct TripPlan {
    charger: ChargerId,
    amount_wh: u32,
    stop_time: Option<i64>,
    #[serde(with = "FundingStatus")]
    #[ts(as = "FundingStatus")]
    outlook: PlanOutlook,
    ready_wh: u32,
    in_transit_wh: u32,
    reserve_wh: u32,
    unsent_wh: u32,
    unconfirmed_wh: u32,
    send_deadline: Option<i64>,
    required_source: Option<ChargerId>,
}

fn describe_plan(plan: &PlannedStop) -> TripPlan {
    TripPlan {
        charger: plan.charger,
        amount_wh: plan.amount_wh,
        stop_time: plan.stop_time,
        outlook: plan.outlook,
        ready_wh: plan.ready_wh,
        in_transit_wh: plan.in_transit_wh,
        reserve_wh: plan.reserve_wh,
        unsent_wh: plan.unsent_wh,
        unconfirmed_wh: plan.unconfirmed_wh,
        send_deadline: plan.send_deadline,
        required_source: plan.required_source,
    }
}

#[derive(Serialize, TS)]
#[serde(remote = "cowbridge_sync::ReceiptStatus", rename_all = "snake_case")]
pub(crate) enum ReceiptStatus {
    Pending,
    Final,
    Disputed,
    Late,
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Receipt {
    charger: ChargerId,
    sequence: u32,
    time: i64,
    /// `null` if this phone has not paid for the session or seen it running.
    connector: Option<u16>,
    /// `null` for the base price. The amounts below are credit.
    rate: Option<TariffRate>,
    paid_wh: u32,
    advanced_wh: u32,
    /// `null` until the wallet has learned that the session has ended.
    delivered_wh: Option<u32>,
    #[serde(with = "ReceiptStatus")]
    #[ts(as = "ReceiptStatus")]
    status: cowbridge_sync::ReceiptStatus,
    /// The signed receipt, in hexadecimal. Empty for a session that only the office has reported.
    encoded: String,
}

fn describe_receipt(stored: &StoredReceipt) -> Receipt {
    let terms = stored.receipt.terms;
    Receipt {
        charger: terms.charger,
        sequence: terms.sequence,
        time: stored.time,
        connector: stored.connector,
        rate: stored.rate.map(Into::into),
        paid_wh: terms.paid_wh,
        advanced_wh: terms.advanced_wh,
        delivered_wh: stored.delivery.map(|delivery| delivery.delivered_wh),
        status: stored.status,
        encoded: hex::encode(encode(&stored.receipt)),
    }
}

/// A payment that has left the phone, and for which no receipt or refusal has come back.
#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct UnansweredPayment {
    charger: ChargerId,
    time: i64,
    /// The charger's entries below this sequence number precede the payment.
    min_sequence: u32,
}

fn describe_payment(payment: &cowbridge_phone::UnansweredPayment) -> UnansweredPayment {
    UnansweredPayment { charger: payment.charger, time: payment.time, min_sequence: payment.min_sequence }
}

#[derive(Serialize, TS)]
#[serde(remote = "cowbridge_sync::SessionPhase", rename_all = "snake_case")]
pub(crate) enum SessionPhase {
    WaitingForCar,
    Charging,
    Stopping,
    Ended,
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct SessionReading {
    time: i64,
    #[serde(with = "SessionPhase")]
    #[ts(as = "SessionPhase")]
    phase: cowbridge_sync::SessionPhase,
    delivered_wh: u32,
    power_w: Option<u32>,
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct KnownSession {
    charger: ChargerId,
    sequence: u32,
    reading: Option<SessionReading>,
    /// A request to stop has left the phone, and the charger has not acknowledged it.
    is_stop_unanswered: bool,
}

fn describe_session(session: &cowbridge_phone::KnownSession) -> KnownSession {
    KnownSession {
        charger: session.payment.log,
        sequence: session.payment.sequence,
        reading: session.reading.map(|(progress, time)| SessionReading {
            time,
            phase: progress.phase,
            delivered_wh: progress.delivered_wh,
            power_w: progress.power_w,
        }),
        is_stop_unanswered: session.is_stop_unanswered,
    }
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct WalletSummary {
    is_enrolled: bool,
    /// The wallet has only vouchers, and the office does not serve it.
    is_guest: bool,
    /// Oldest first.
    vouchers: Vec<Voucher>,
    /// All credit, less debts.
    total_wh: i64,
    available: Vec<Credit>,
    in_transit: Vec<Transit>,
    /// At the office.
    reserve_wh: u32,
    /// `null` if the wallet chooses it.
    reserve_minimum_wh: Option<u32>,
    stranded: Vec<Credit>,
    debts: Vec<Credit>,
    plans: Vec<TripPlan>,
    /// Charger, Wh and expiry time of the credit that `plans` can get only from a top-up.
    trip_needs: Vec<(ChargerId, u32, i64)>,
    max_plan_days: i64,
    /// Those that have not ended.
    outages: Vec<Outage>,
    usual_chargers: Vec<ChargerId>,
    relocations: Vec<Relocation>,
    /// In transit to former usual chargers. It is relocated once a charger has reported its arrival.
    awaited_relocations: Vec<Transit>,
    /// Some of `inTransit` may not have been sent. The next contact repeats those orders.
    has_unanswered_orders: bool,
    /// The most recent ones.
    sessions: Vec<KnownSession>,
    /// When a charger last reported on the account.
    report_time: Option<i64>,
    /// Oldest first.
    receipts: Vec<Receipt>,
    /// The charger and the sequence number of each payment with signed meter values.
    metered_payments: Vec<(ChargerId, u32)>,
    unanswered_payments: Vec<UnansweredPayment>,
}

pub(crate) fn describe_wallet(phone: &Phone, time: i64) -> Result<WalletSummary, PhoneError> {
    let balance = phone.get_balance(time);
    Ok(WalletSummary {
        is_enrolled: phone.get_driver().is_some(),
        is_guest: phone.is_guest(),
        vouchers: describe_vouchers(phone),
        total_wh: balance.get_total_wh(),
        available: describe_credits(&balance.available),
        in_transit: balance.in_transit.iter().map(describe_transit).collect(),
        reserve_wh: balance.reserve_wh,
        reserve_minimum_wh: phone.get_reserve_minimum(),
        stranded: describe_credits(&balance.stranded),
        debts: describe_credits(&balance.debts),
        plans: phone.list_plans(time).iter().map(describe_plan).collect(),
        trip_needs: phone.list_trip_needs(time).iter().map(|it| (it.charger, it.amount_wh, it.expiry_time)).collect(),
        max_plan_days: PLAN_LIFETIME_S / 86_400,
        outages: phone.list_outages(time).iter().map(describe_outage).collect(),
        usual_chargers: phone.get_usual_chargers().to_vec(),
        relocations: phone.list_relocations(time).iter().map(describe_relocation).collect(),
        awaited_relocations: phone.list_awaited_relocations(time).iter().map(describe_transit).collect(),
        has_unanswered_orders: phone.has_unanswered_orders(),
        sessions: phone.list_sessions().iter().map(describe_session).collect(),
        report_time: phone.get_report_time(),
        receipts: phone.list_receipts()?.iter().map(describe_receipt).collect(),
        metered_payments: phone.list_meter_values()?.iter().map(|it| (it.payment.log, it.payment.sequence)).collect(),
        unanswered_payments: phone.list_unanswered_payments().iter().map(describe_payment).collect(),
    })
}

#[derive(Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Outcome {
    charger: Option<ChargerId>,
    receipt_sequence: Option<u32>,
    /// The name of a variant of `Refusal` in `crates/core/sync`.
    #[ts(as = "Option<String>")]
    refusal: Option<Refusal>,
    /// With the refusal `PriceExceeded`, the signed rate that the charger asks for.
    rate: Option<TariffRate>,
    /// The other chargers that hold credit, nearest first.
    nearest_credit: Vec<Credit>,
    /// The credit that this contact has set in transit.
    transfers: Vec<Transit>,
    /// False if the charger has refused the key, or is out of use.
    has_report: bool,
    is_sale_done: bool,
    is_synced: bool,
}

pub(crate) fn describe_outcome(phone: &Phone, outcome: &cowbridge_phone::Outcome, time: i64) -> Outcome {
    let charger = match outcome.peer {
        Some(Peer::Charger(charger)) => Some(charger),
        _ => None,
    };
    let refusal = outcome.sale.as_ref().and_then(|sale| sale.as_ref().err()).copied();
    let nearest_credit = refusal.and(charger).map(|charger| phone.find_nearest_credit(charger, time));
    let describe_transfer = |&OrderedTransfer { destination, amount_wh, arrival_time, .. }| Transit {
        charger: destination,
        amount_wh,
        arrival_time,
    };
    Outcome {
        charger,
        receipt_sequence: outcome.sale.as_ref().and_then(|sale| Some(sale.as_ref().ok()?.terms.sequence)),
        refusal,
        rate: outcome.rate.map(Into::into),
        nearest_credit: describe_credits(&nearest_credit.unwrap_or_default()),
        transfers: outcome.transfers.iter().map(describe_transfer).collect(),
        has_report: outcome.has_report,
        is_sale_done: outcome.is_sale_done,
        is_synced: outcome.is_synced,
    }
}
