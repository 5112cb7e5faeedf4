//! The driver's key, channels and view of their own credit.
//!
//! The view is advice for placing credit. Chargers enforce the real escrow, so a stale or rolled-back wallet can lose
//! no credit and spend none twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_placement::{Forecast, Holding};
use cowbridge_protocol::{
    CHANNEL_STEP_COUNT, ChannelId, ChannelOpening, ChargerId, DriverId, Hash, Receipt, Record, RecordNumber, STEP_WH,
    SecretKey, Signed, TransferOrder, WalletUpdate, count_steps,
};
use cowbridge_sync::{Offer, OrderResult, Payment};
use serde::{Deserialize, Serialize};

use crate::advance::Repayment;

const HOUR_S: i64 = 3_600;
/// Two quorum exchanges at their 99th percentile.
pub(crate) const TRANSFER_DURATION_S: i64 = 100 * HOUR_S;
/// The delivery of a request to its source.
pub(crate) const REQUEST_DURATION_S: i64 = 36 * HOUR_S;

/// The wallet's dealings with one charger.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Site {
    pub available_wh: u32,
    channel_number: u32,
    /// The furthest position whose link has left this wallet. It counts as spent from then on.
    revealed_position: u32,
    /// A payment has left, and no receipt or refusal has come back.
    pub lacks_receipt: bool,
    /// The latest grant that names this charger, until a receipt shows that the charger has stored it. An offer does
    /// not: the charger may crash before its next write.
    pub unseen_grant: Option<RecordNumber>,
    /// The last receipt from here, to recognize one that is issued again.
    pub last_sequence: Option<u32>,
}

#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct PendingTransfer {
    pub destination: ChargerId,
    pub amount_wh: u32,
    pub arrival_time: i64,
    /// An order that travels to its source. The wallet hands it over itself if it gets there first.
    pub request: Option<Signed<TransferOrder>>,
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
    /// The grants that some site has not seen.
    pub grants: BTreeMap<RecordNumber, Arc<Record>>,
    pub sites: BTreeMap<ChargerId, Site>,
    pub transfers: Vec<PendingTransfer>,
    pub repayments: Vec<Repayment>,
    pub watched_receipts: Vec<WatchedReceipt>,
    pub forecast: Forecast,
    order_nonce: u32,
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
            sites: BTreeMap::new(),
            transfers: Vec::new(),
            repayments: Vec::new(),
            watched_receipts: Vec::new(),
            forecast: Forecast::default(),
            order_nonce: 0,
        }
    }

    pub fn is_watching(&self, receipt: &Receipt) -> bool {
        self.watched_receipts.iter().any(|watched| watched.receipt == *receipt)
    }

    pub fn add_credit(&mut self, charger: ChargerId, amount_wh: u32) -> &mut Site {
        let site = self.sites.entry(charger).or_default();
        site.available_wh = site.available_wh.saturating_add(amount_wh);
        site
    }

    /// Applies the parts of a verified update that are newer than the last one.
    pub fn apply_update(&mut self, update: &WalletUpdate) {
        self.driver = Some(update.driver);
        if let Some(record) = update.key_record.as_ref().filter(|_| self.key_record.is_none()) {
            self.key_record = Some(record.clone());
            update.holdings_wh.iter().for_each(|&(charger, amount_wh)| _ = self.add_credit(charger, amount_wh));
        }
        for slip in &update.grants {
            let number = slip.record.value.number;
            if Some(number) <= self.last_record {
                continue;
            }
            self.last_record = Some(number);
            self.grants.insert(number, slip.record.clone());
            for &(charger, amount_wh) in &slip.parts_wh {
                self.add_credit(charger, amount_wh).unseen_grant = Some(number);
            }
            if let Some(site) = slip.stranded_at.and_then(|charger| self.sites.get_mut(&charger)) {
                site.available_wh = site.available_wh.saturating_sub(slip.parts_wh.iter().map(|part| part.1).sum());
            }
        }
        // Only now, because a replacement phone also gets grants from before its key record.
        self.last_record = self.last_record.max(self.key_record.as_ref().map(|record| record.value.number));
        self.grants.retain(|&number, _| self.sites.values().any(|site| site.unseen_grant == Some(number)));
    }

    /// Estimates how long a transfer takes where this driver travels, from how long their own receipts stay pending.
    /// Those are spread evenly over the time to finality, so it is twice their median age.
    pub fn estimate_transfer_duration_s(&self, time: i64) -> i64 {
        let pending =
            Vec::from_iter(self.watched_receipts.iter().filter(|watched| !watched.is_final && !watched.is_disputed));
        pending.get(pending.len() / 2).map_or(0, |median| 2 * (time - median.time)).max(TRANSFER_DURATION_S)
    }

    /// Counts transfers as arrived once they are due. The next offer from the destination corrects that if need be.
    pub fn settle_transfers(&mut self, time: i64) {
        for transfer in Vec::from_iter(self.transfers.extract_if(.., |transfer| transfer.arrival_time <= time)) {
            self.add_credit(transfer.destination, transfer.amount_wh);
        }
    }

    pub fn list_holdings(&self) -> Vec<Holding> {
        let describe_site = |(&charger, site): (&ChargerId, &Site)| Holding {
            charger,
            available_wh: site.available_wh,
            incoming_wh: self.sum_incoming_wh(charger),
        };
        self.sites
            .iter()
            .map(describe_site)
            .filter(|holding| holding.available_wh > 0 || holding.incoming_wh > 0)
            .collect()
    }

    pub fn sum_incoming_wh(&self, charger: ChargerId) -> u32 {
        let incoming = self.transfers.iter().filter(|transfer| transfer.destination == charger);
        incoming.fold(0, |sum_wh, transfer| sum_wh.saturating_add(transfer.amount_wh))
    }

    /// Replaces the wallet's estimate for a charger by what the charger says.
    pub fn apply_offer(&mut self, charger: ChargerId, offer: &Offer, time: i64) {
        let expected_wh = self.sum_incoming_wh(charger);
        let site = self.sites.entry(charger).or_default();
        let mut arrived_wh = offer.escrow_wh.saturating_sub(site.available_wh).min(expected_wh);
        site.available_wh = offer.escrow_wh;
        let unexpected_wh = offer.incoming_wh.saturating_sub(expected_wh - arrived_wh);
        for transfer in self.transfers.iter_mut().filter(|transfer| transfer.destination == charger) {
            // A small rise is energy that a close has returned.
            if let Some(rest_wh) = arrived_wh.checked_sub(transfer.amount_wh) {
                (arrived_wh, transfer.amount_wh) = (rest_wh, 0);
            }
        }
        self.transfers.retain(|transfer| transfer.amount_wh > 0);
        if unexpected_wh > 0 {
            let arrival_time = time + TRANSFER_DURATION_S / 4;
            self.transfers.push(PendingTransfer {
                destination: charger,
                amount_wh: unexpected_wh,
                arrival_time,
                request: None,
            });
        }
    }

    /// Authorizes as much of `requested_wh` as the offer and `advance_wh` cover. Save the wallet before the payment
    /// leaves.
    pub fn authorize_payment(
        &mut self,
        (driver, charger): (DriverId, ChargerId),
        offer: &Offer,
        requested_wh: u32,
        advance_wh: u32,
    ) -> Option<Payment> {
        let amount_wh = requested_wh.min(offer.escrow_wh.saturating_add(advance_wh)).min(CHANNEL_STEP_COUNT * STEP_WH);
        let (site, step_count) = (self.sites.entry(charger).or_default(), count_steps(amount_wh));
        if amount_wh == 0 {
            return None;
        }
        // Paying from a position that this wallet never revealed would authorize all the steps before it too.
        let open_channel = offer.channel.filter(|offered| {
            let channel = ChannelId { driver, charger, number: offered.number };
            offered.position <= CHANNEL_STEP_COUNT - step_count
                && (offered.number == site.channel_number && offered.position <= site.revealed_position
                    || offered.link == Some(channel.compute_link(&self.key, offered.position)))
        });
        let (number, position) = match open_channel {
            Some(offered) => (offered.number, offered.position + step_count),
            None => (offer.channel.map_or(0, |offered| offered.number).checked_add(1)?, step_count),
        };
        let channel = ChannelId { driver, charger, number };
        let link = channel.compute_link(&self.key, position);
        let sign_opening =
            || self.key.sign(&self.network, ChannelOpening { channel, root: channel.rewind_link(link, position, 0) });
        let opening = open_channel.is_none().then(sign_opening);
        let revealed_before = if site.channel_number == number { site.revealed_position } else { 0 };
        (site.channel_number, site.revealed_position, site.lacks_receipt) =
            (number, position.max(revealed_before), true);
        Some(Payment { amount_wh, opening, channel_number: number, position, link })
    }

    /// Nonces follow the clock in minutes, so that a wallet restored from a backup soon issues fresh ones.
    pub fn sign_order(&mut self, mut order: TransferOrder, minute: u32) -> Signed<TransferOrder> {
        self.order_nonce = minute.max(self.order_nonce + 1);
        order.nonce = self.order_nonce;
        self.key.sign(&self.network, order)
    }

    /// Removes and returns the travelling orders whose source is `charger`.
    pub fn take_requests(&mut self, charger: ChargerId) -> Vec<Signed<TransferOrder>> {
        let is_source = |order: &mut Signed<TransferOrder>| order.value.source == charger;
        self.transfers.iter_mut().filter_map(|transfer| transfer.request.take_if(is_source)).collect()
    }

    /// `is_repeated` marks an order that already counts as in transit.
    pub fn apply_order_result(
        &mut self,
        order: &Signed<TransferOrder>,
        result: OrderResult,
        is_repeated: bool,
        time: i64,
    ) {
        let TransferOrder { source, destination, limit_wh, .. } = order.value;
        let duration_s = self.estimate_transfer_duration_s(time);
        let (amount_wh, duration_s, request) = match result {
            OrderResult::Executed { amount_wh } => (amount_wh.min(limit_wh), duration_s, None),
            OrderResult::Forwarded => (limit_wh, REQUEST_DURATION_S + duration_s, Some(order.clone())),
            OrderResult::Declined => return,
        };
        let site = self.sites.entry(source).or_default();
        site.available_wh = site.available_wh.saturating_sub(amount_wh);
        self.sites.entry(destination).or_default();
        if !is_repeated {
            self.transfers.push(PendingTransfer { destination, amount_wh, arrival_time: time + duration_s, request });
        }
    }
}
