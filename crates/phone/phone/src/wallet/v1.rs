//! The wallet in format version 1. These types are frozen.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_placement::Forecast;
use cowbridge_protocol::{ChargerId, DriverId, Hash, Record, RecordNumber, SecretKey, Signed, TransferOrder};
use serde::Deserialize;

use super::WatchedReceipt;
use crate::plans::TripPlan;
use crate::receipts::UnansweredPayment;
use crate::report::Recovery;
use crate::usual_chargers::UsualChargers;

#[derive(Deserialize)]
struct Site {
    available_wh: u32,
    channel_number: u32,
    revealed_position: u32,
    lacks_receipt: bool,
    unseen_grant: Option<RecordNumber>,
    last_sequence: Option<u32>,
}

/// A transfer to `charger`, or a repayment of a debt there. The order is in a log already, so reports show its effect.
#[derive(Deserialize)]
struct PendingOrder {
    charger: ChargerId,
    amount_wh: u32,
    _due_time: i64,
    _order: Option<Signed<TransferOrder>>,
}

#[derive(Deserialize)]
pub(crate) struct Wallet {
    network: Hash,
    key: SecretKey,
    driver: Option<DriverId>,
    key_record: Option<Arc<Record>>,
    last_record: Option<RecordNumber>,
    grants: BTreeMap<RecordNumber, Arc<Record>>,
    sites: BTreeMap<ChargerId, Site>,
    transfers: Vec<PendingOrder>,
    _repayments: Vec<PendingOrder>,
    watched_receipts: Vec<WatchedReceipt>,
    forecast: Forecast,
    order_nonce: u32,
}

impl From<Wallet> for super::Wallet {
    fn from(mut v1: Wallet) -> Self {
        let mut estimates_wh =
            BTreeMap::from_iter(v1.sites.iter().map(|(&charger, site)| (charger, site.available_wh)));
        for transfer in &v1.transfers {
            let estimate_wh = estimates_wh.entry(transfer.charger).or_default();
            *estimate_wh = estimate_wh.saturating_add(transfer.amount_wh);
        }
        // With a `receipt_end` of 0, each charger reports the closes of the earlier receipts.
        let convert_site = |(charger, site): (ChargerId, Site)| {
            let Site { channel_number, revealed_position, unseen_grant, .. } = site;
            let unanswered_payment = site.lacks_receipt.then_some(UnansweredPayment {
                charger,
                connector: 0,
                requested_wh: 0,
                time: 0,
                min_sequence: site.last_sequence.map_or(0, |last| last + 1),
            });
            let order_nonce = v1.order_nonce;
            let site = super::Site {
                channel_number,
                revealed_position,
                unanswered_payment,
                latest_grant: unseen_grant,
                order_nonce,
                ..Default::default()
            };
            (charger, site)
        };
        let convert_plan =
            |(forecast_time, charger, amount_wh)| TripPlan { charger, amount_wh, forecast_time, stop_time: None };
        Self {
            driver: v1.driver,
            key_record: v1.key_record,
            last_record: v1.last_record,
            grants: v1.grants,
            sites: v1.sites.into_iter().map(convert_site).collect(),
            estimates_wh,
            recovery: Some(Recovery::default()),
            watched_receipts: v1.watched_receipts,
            plans: v1.forecast.take_plans().map(convert_plan).collect(),
            usual_chargers: UsualChargers::new(v1.forecast.list_frequent_chargers()),
            forecast: v1.forecast,
            ..Self::new(v1.network, v1.key)
        }
    }
}
