//! The driver's key, channels and view of their own credit.
//!
//! Chargers enforce the real escrow, so a stale or rolled-back wallet can lose no credit and spend none twice.

pub(crate) mod v1;
pub(crate) mod v2;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cowbridge_placement::Forecast;
use cowbridge_protocol::{
    AccountRows, AllowanceNotification, CHANNEL_STEP_COUNT, ChannelId, ChannelOpening, ChargerId, DriverId, EntryId,
    HOUR_S, Hash, LinkCache, PricedPayment, Receipt, Record, RecordNumber, STEP_WH, SalePricing, SecretKey, Signed,
    SingleUsePayment, TransferOrder, UnavailableChargers, WalletUpdate, count_steps,
};
use cowbridge_sync::{Message, Offer, Payment};
use serde::{Deserialize, Serialize};

use crate::account_view::{AccountView, Basis, get_log_length};
use crate::conflicts::Conflicts;
use crate::grant_view::GrantView;
use crate::plans::TripPlan;
use crate::receipts::{AwaitedClose, UnansweredPayment, UnseenPayment};
use crate::report::{CONFIRMATION_TIMEOUT_S, Recovery};
use crate::reserve::ReserveSettings;
use crate::sessions::Sessions;
use crate::usual_chargers::UsualChargers;

/// Two quorum exchanges at their 99th percentile.
pub(crate) const TRANSFER_DURATION_S: i64 = 100 * HOUR_S;
/// The delivery of a request to its source.
pub(crate) const REQUEST_DURATION_S: i64 = 36 * HOUR_S;
/// The newest grants show a charger that has not heard of them that the driver can repay an advance.
pub(crate) const RECENT_GRANT_COUNT: usize = 3;

/// A driver who has to borrow at a charger often does not return, so the first payments there open no channel. A root
/// costs every charger 19 bytes; a signature costs 50 more than a link, but only until its entry is final.
const MAX_SIGNED_PAYMENT_COUNT: u32 = 2;

/// The time of a watched receipt that only its issuer has dated.
pub(crate) const UNKNOWN_TIME: i64 = i64::MIN;

/// The wallet's dealings with one charger.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Site {
    channel_number: u32,
    /// The furthest position whose link has left this wallet. It counts as spent from then on.
    revealed_position: u32,
    #[serde(skip)]
    link_cache: LinkCache,
    pub unanswered_payment: Option<UnansweredPayment>,
    /// The payments sent since the wallet was opened. It tells a contact that an overlapping one has paid.
    #[serde(skip)]
    pub payment_count: u64,
    /// The latest grant that names this charger. An office that has lost it gets it back with the next request.
    pub latest_grant: Option<RecordNumber>,
    /// A receipt shows that the charger has stored `latest_grant`. An offer does not: the charger may crash before its
    /// next write.
    pub has_seen_grant: bool,
    /// The file of receipts has every receipt from here below this sequence number.
    pub receipt_end: u32,
    /// What this wallet has borrowed here and no top-up has covered. It repays no more than this by itself.
    pub borrowed_wh: u32,
    /// The nonce of the last order with this source that the wallet has signed.
    pub order_nonce: u32,
}

impl Site {
    /// A charger restarts the channel numbers for each key.
    pub fn reset_channel(&mut self) {
        (self.channel_number, self.revealed_position, self.link_cache) = Default::default();
    }
}

/// A payment that the confirmed rows do not include yet.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct OwnPayment {
    pub entry: EntryId,
    pub paid_wh: u32,
    pub advanced_wh: u32,
    pub time: i64,
}

#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum TransferState {
    /// The order is on its way to its source. The wallet hands it over itself if it gets there first.
    Travelling,
    Executed {
        sequence: u32,
        amount_wh: u32,
    },
    /// The contact ended before the result. The order may or may not have arrived, so the next contact repeats it.
    Unanswered,
}

/// An order that has left the phone, and that no charger has declined.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct OwnTransfer {
    pub order: Signed<TransferOrder>,
    pub state: TransferState,
    pub time: i64,
    pub arrival_time: i64,
}

impl OwnTransfer {
    pub fn get_entry(&self) -> Option<EntryId> {
        match self.state {
            TransferState::Travelling | TransferState::Unanswered => None,
            TransferState::Executed { sequence, .. } => Some(EntryId { log: self.order.value.source, sequence }),
        }
    }

    /// Returns the item for [`Wallet::abandoned_requests`]. A withdrawal has none.
    pub fn describe_abandonment(&self) -> Option<((ChargerId, ChargerId), AbandonedRequest)> {
        let order = self.order.value;
        let request = AbandonedRequest { nonce: order.nonce, has_withdrawal: false, is_withdrawn: false };
        (!order.is_withdrawal()).then_some(((order.source, order.destination), request))
    }

    /// Returns whether `rows` show what has become of the order.
    pub fn is_reported(&self, rows: &AccountRows) -> bool {
        let TransferOrder { source, nonce, .. } = self.order.value;
        match self.state {
            TransferState::Travelling | TransferState::Unanswered => {
                rows.get(&source).is_some_and(|row| row.order_nonce >= nonce)
            }
            TransferState::Executed { sequence, .. } => sequence < get_log_length(rows, source),
        }
    }
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct AbandonedRequest {
    pub nonce: u32,
    /// The wallet has signed its withdrawal.
    pub has_withdrawal: bool,
    /// A charger has forwarded its withdrawal.
    pub is_withdrawn: bool,
}

/// A receipt that no charger other than its issuer has reported final.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct WatchedReceipt {
    pub receipt: Receipt,
    pub time: i64,
    pub is_final: bool,
    pub is_disputed: bool,
}

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct Wallet {
    pub network: Hash,
    pub key: SecretKey,
    /// `None` until the office has enrolled `key`. Such a phone only relays.
    pub driver: Option<DriverId>,
    pub key_record: Option<Arc<Record>>,
    pub last_record: Option<RecordNumber>,
    /// The recent grants, and the latest one of each site.
    pub grants: BTreeMap<RecordNumber, Arc<Record>>,
    pub allowances: Vec<AllowanceNotification>,
    /// The office repays advances from a reserve.
    pub has_reserve: bool,
    pub sites: BTreeMap<ChargerId, Site>,
    pub accounts: AccountView,
    pub grant_view: GrantView,
    /// Credit according to files of format version 1, until a complete report replaces it.
    pub estimates_wh: BTreeMap<ChargerId, u32>,
    pub recovery: Option<Recovery>,
    pub payments: Vec<OwnPayment>,
    pub transfers: Vec<OwnTransfer>,
    pub watched_receipts: Vec<WatchedReceipt>,
    pub awaited_closes: Vec<AwaitedClose>,
    /// Holds no plans.
    pub forecast: Forecast,
    pub plans: Vec<TripPlan>,
    pub usual_chargers: UsualChargers,
    pub conflicts: Conflicts,
    pub sessions: Sessions,
    /// When a charger last reported on the account.
    pub report_time: Option<i64>,
    // Format version 3 ends here.
    /// The last payment at each charger, until the driver can have seen its receipt.
    pub unseen_payments: BTreeMap<ChargerId, UnseenPayment>,
    /// The last overdue request, by source and destination. Its source may still execute it.
    pub abandoned_requests: BTreeMap<(ChargerId, ChargerId), AbandonedRequest>,
    /// According to the newest answer, less the chargers that have since turned out to be installed.
    pub unavailable: UnavailableChargers,
    /// The `record_end` of the newest signed answer.
    pub answer_record_end: Option<RecordNumber>,
    /// The first charger that has called a pending receipt final, without corroboration.
    pub finality_witnesses: BTreeMap<EntryId, ChargerId>,
    /// The sources that have executed the wallet's last order to them, or may have before a change of key. Their rows
    /// do not show it after that change.
    pub executed_sources: BTreeSet<ChargerId>,
    // Format version 4 ends here.
    pub reserve: ReserveSettings,
    pub vouchers: Vec<crate::HeldVoucher>,
}

impl Wallet {
    pub fn new(network: Hash, key: SecretKey) -> Self {
        Self {
            network,
            key,
            driver: None,
            key_record: None,
            last_record: None,
            grants: BTreeMap::new(),
            allowances: Vec::new(),
            has_reserve: false,
            sites: BTreeMap::new(),
            accounts: AccountView::default(),
            grant_view: GrantView::default(),
            estimates_wh: BTreeMap::new(),
            recovery: None,
            payments: Vec::new(),
            transfers: Vec::new(),
            watched_receipts: Vec::new(),
            awaited_closes: Vec::new(),
            forecast: Forecast::default(),
            plans: Vec::new(),
            usual_chargers: UsualChargers::default(),
            conflicts: Conflicts::default(),
            sessions: Sessions::default(),
            report_time: None,
            unseen_payments: BTreeMap::new(),
            abandoned_requests: BTreeMap::new(),
            unavailable: UnavailableChargers::default(),
            answer_record_end: None,
            finality_witnesses: BTreeMap::new(),
            executed_sources: BTreeSet::new(),
            reserve: ReserveSettings::default(),
            vouchers: Vec::new(),
        }
    }

    pub fn is_watching(&self, receipt: &Receipt) -> bool {
        self.watched_receipts.iter().any(|watched| watched.receipt == *receipt)
    }

    /// Updates `executed_sources`. Call it before the rows change.
    pub fn record_executed_orders(&mut self) {
        let rows = self.accounts.get_rows(Basis::Confirmed).iter().map(|(&source, row)| (source, row.order_nonce));
        let executed = self.transfers.iter().filter(|it| it.get_entry().is_some()).map(|it| it.order.value);
        for (source, nonce) in rows.chain(executed.map(|order| (order.source, order.nonce))) {
            if self.sites.get(&source).is_some_and(|site| (1..=nonce).contains(&site.order_nonce)) {
                self.executed_sources.insert(source);
            }
        }
    }

    /// Applies the parts of a verified update that are newer than the last one.
    pub fn apply_update(&mut self, update: &WalletUpdate) {
        self.driver = Some(update.driver);
        self.record_executed_orders();
        // The office repeats a grant only to a request that precedes the wallet's receipt of that grant.
        let is_replayed = update.grants.iter().any(|notification| {
            !notification.parts_wh.is_empty() && Some(notification.record.value.number) <= self.last_record
        });
        if let Some(record) = update.key_record.as_ref().filter(|_| self.key_record.is_none()) {
            self.key_record = Some(record.clone());
            self.recovery = update.is_replacement.then(Recovery::default);
        }
        for notification in &update.grants {
            let number = notification.record.value.number;
            if Some(number) <= self.last_record {
                continue;
            }
            self.last_record = Some(number);
            self.grants.insert(number, notification.record.clone());
            for &(charger, amount_wh) in &notification.parts_wh {
                let site = self.sites.entry(charger).or_default();
                (site.latest_grant, site.has_seen_grant) = (Some(number), false);
                site.borrowed_wh = site.borrowed_wh.saturating_sub(amount_wh);
            }
        }
        // Only now, because a replacement phone also gets grants from before its key record.
        self.last_record = self.last_record.max(self.key_record.as_ref().map(|record| record.value.number));
        let oldest_recent = self.grants.keys().rev().take(RECENT_GRANT_COUNT).min().copied();
        self.grants.retain(|&number, _| {
            Some(number) >= oldest_recent || self.sites.values().any(|site| site.latest_grant == Some(number))
        });
        let Some(summary) = &update.summary else { return };
        self.allowances.clone_from(&summary.allowances);
        if update.signature.is_none() {
            self.grant_view.apply_unsigned_totals(&summary.totals);
            return;
        }
        self.accounts.apply_trusted_rows(&update.rows);
        if self.answer_record_end.is_none() {
            self.grant_view.forget_office_totals();
        }
        // An answer can precede the record that announces a retirement or its cancellation.
        let record_end = Some(summary.record_end);
        // A rollback of the office lowers the revision, and a step of its clock the time, so neither decides alone.
        let is_ahead = |left: &UnavailableChargers, right: &UnavailableChargers| {
            left.revision > right.revision || left.revision_time > right.revision_time
        };
        let is_newer = match (
            is_ahead(&update.unavailable, &self.unavailable),
            is_ahead(&self.unavailable, &update.unavailable),
        ) {
            (true, false) => true,
            (false, true) => false,
            _ => !is_replayed,
        };
        if record_end > self.answer_record_end || record_end == self.answer_record_end && is_newer {
            (self.answer_record_end, self.unavailable) = (record_end, update.unavailable.clone());
        }
        self.grant_view.apply_office_totals(&summary.totals, summary.record_end);
        self.has_reserve = summary.has_reserve;
        self.estimates_wh.clear();
    }

    /// Estimates how long a transfer takes where this driver travels, from how long their own receipts stay pending.
    /// Those are spread evenly over the time to finality, so it is twice their median age. A receipt that is older than
    /// [`CONFIRMATION_TIMEOUT_S`] is from a stalled log, and does not count. Ages are as of the last report, because
    /// the wallet does not know what has become final since.
    pub fn estimate_transfer_duration_s(&self, time: i64) -> i64 {
        let report_time = self.report_time.map_or(time, |report_time| report_time.min(time));
        let pending = Vec::from_iter(self.watched_receipts.iter().filter(|watched| {
            !watched.is_final && !watched.is_disputed && time.saturating_sub(watched.time) < CONFIRMATION_TIMEOUT_S
        }));
        pending.get(pending.len() / 2).map_or(0, |median| 2 * (report_time - median.time)).max(TRANSFER_DURATION_S)
    }

    /// Authorizes `amount_wh`, or as much of it as one channel holds. Returns that amount and the message, which
    /// signs `pricing` if there is one. Save the wallet before the message leaves.
    pub fn authorize_payment(
        &mut self,
        (driver, charger): (DriverId, ChargerId),
        offer: &Offer,
        amount_wh: u32,
        pricing: Option<SalePricing>,
    ) -> Option<(u32, Message)> {
        let amount_wh = amount_wh.min(CHANNEL_STEP_COUNT * STEP_WH);
        let (site, step_count) = (self.sites.entry(charger).or_default(), count_steps(amount_wh));
        if amount_wh == 0 {
            return None;
        }
        // Paying from a position that this wallet never revealed would authorize all the steps before it too.
        let open_channel = offer.channel.filter(|_| pricing.is_none()).filter(|offered| {
            let channel = ChannelId { driver, charger, number: offered.number };
            offered.position <= CHANNEL_STEP_COUNT - step_count
                && (offered.number == site.channel_number && offered.position <= site.revealed_position
                    || offered.link == Some(site.link_cache.compute_link(channel, &self.key, offered.position)))
        });
        let (number, position) = match open_channel {
            Some(offered) => (offered.number, offered.position + step_count),
            None => (offer.channel.map_or(0, |offered| offered.number).checked_add(1)?, step_count),
        };
        let channel = ChannelId { driver, charger, number };
        if let Some(pricing) = pricing {
            let payment = self.key.sign(&self.network, PricedPayment { channel, amount_wh, pricing });
            return Some((amount_wh, Message::PricedPayment(payment)));
        }
        if open_channel.is_none() && amount_wh > offer.escrow_wh && number <= MAX_SIGNED_PAYMENT_COUNT {
            let payment = self.key.sign(&self.network, SingleUsePayment { channel, amount_wh });
            return Some((amount_wh, Message::SignedPayment(payment)));
        }
        let link = site.link_cache.compute_link(channel, &self.key, position);
        let sign_opening =
            || self.key.sign(&self.network, ChannelOpening { channel, root: channel.rewind_link(link, position, 0) });
        let opening = open_channel.is_none().then(sign_opening);
        let revealed_before = if site.channel_number == number { site.revealed_position } else { 0 };
        (site.channel_number, site.revealed_position) = (number, position.max(revealed_before));
        Some((amount_wh, Message::Payment(Payment { amount_wh, opening, channel_number: number, position, link })))
    }
}
