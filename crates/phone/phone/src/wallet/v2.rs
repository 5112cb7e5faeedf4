//! The wallet in format version 2. These types are frozen. Copy an imported type here before its encoding changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_placement::Forecast;
use cowbridge_protocol::{AllowanceNotification, ChargerId, DriverId, Hash, Record, RecordNumber, SecretKey};
use serde::Deserialize;

use super::{OwnPayment, OwnTransfer, Site, WatchedReceipt};
use crate::account_view::AccountView;
use crate::grant_view::GrantView;
use crate::receipts::AwaitedClose;
use crate::report::Recovery;
use crate::usual_chargers::UsualChargers;

#[derive(Deserialize)]
struct TripPlan {
    charger: ChargerId,
    amount_wh: u32,
    forecast_time: i64,
    stop_time: Option<i64>,
    _moves_credit: bool,
}

#[derive(Deserialize)]
pub(crate) struct Wallet {
    network: Hash,
    key: SecretKey,
    driver: Option<DriverId>,
    key_record: Option<Arc<Record>>,
    last_record: Option<RecordNumber>,
    grants: BTreeMap<RecordNumber, Arc<Record>>,
    allowances: Vec<AllowanceNotification>,
    has_reserve: bool,
    sites: BTreeMap<ChargerId, Site>,
    accounts: AccountView,
    grant_view: GrantView,
    estimates_wh: BTreeMap<ChargerId, u32>,
    recovery: Option<Recovery>,
    payments: Vec<OwnPayment>,
    transfers: Vec<OwnTransfer>,
    watched_receipts: Vec<WatchedReceipt>,
    awaited_closes: Vec<AwaitedClose>,
    forecast: Forecast,
    plans: Vec<TripPlan>,
}

impl From<Wallet> for super::Wallet {
    fn from(v2: Wallet) -> Self {
        let convert_plan = |TripPlan { charger, amount_wh, forecast_time, stop_time, .. }| crate::plans::TripPlan {
            charger,
            amount_wh,
            forecast_time,
            stop_time,
        };
        Self {
            driver: v2.driver,
            key_record: v2.key_record,
            last_record: v2.last_record,
            grants: v2.grants,
            allowances: v2.allowances,
            has_reserve: v2.has_reserve,
            sites: v2.sites,
            accounts: v2.accounts,
            grant_view: v2.grant_view,
            estimates_wh: v2.estimates_wh,
            recovery: v2.recovery,
            payments: v2.payments,
            transfers: v2.transfers,
            watched_receipts: v2.watched_receipts,
            awaited_closes: v2.awaited_closes,
            usual_chargers: UsualChargers::new(v2.forecast.list_frequent_chargers()),
            forecast: v2.forecast,
            plans: v2.plans.into_iter().map(convert_plan).collect(),
            ..Self::new(v2.network, v2.key)
        }
    }
}
