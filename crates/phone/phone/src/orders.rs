//! Decides on transfers, and signs their orders.

use cowbridge_placement::Transfer;
use cowbridge_protocol::{ChargerId, DriverId, Signed, TransferOrder};
use cowbridge_sync::OrderResult;
use serde::Serialize;

use crate::account_view::Basis;
use crate::positions::{Position, Positions, clamp_amount, list_holdings};
use crate::schedule::Schedule;
use crate::wallet::{OwnTransfer, REQUEST_DURATION_S, TRANSFER_DURATION_S, TransferState};
use crate::{Phone, Transit};

/// Per contact. A charger rejects more.
const MAX_ORDER_COUNT: usize = 8;
const MAX_REPEATED_ORDER_COUNT: usize = 4;
/// How long a request for another destination still reuses the nonce of an abandoned one.
const NONCE_REUSE_TIMEOUT_MINUTES: u32 = 21 * 24 * 60;

/// An order that a charger has executed, or has forwarded to its source.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct OrderedTransfer {
    pub source: ChargerId,
    pub destination: ChargerId,
    pub amount_wh: u32,
    pub arrival_time: i64,
}

/// What the wallet knows at the charger in front of it.
#[derive(Clone, Copy)]
pub(crate) struct Stop {
    pub driver: DriverId,
    pub charger: ChargerId,
    pub time: i64,
    pub is_purchase: bool,
    pub is_refused: bool,
    /// According to the offer, less the payment.
    pub escrow_wh: Option<u32>,
    /// According to the offer.
    pub order_nonce: u32,
}

impl Stop {
    /// Sets this charger's position to its offer. A charger that overstates its own escrow only makes credit leave it.
    pub fn apply_offer(&self, basis: Basis, positions: &mut Positions) {
        let Some(escrow_wh) = self.escrow_wh.map(i64::from) else { return };
        let net_wh = &mut positions.entry(self.charger).or_default().net_wh;
        *net_wh = match basis {
            _ if escrow_wh == 0 && *net_wh < 0 => *net_wh,
            Basis::Shown => escrow_wh,
            Basis::Confirmed => escrow_wh.max(*net_wh),
        };
    }
}

impl Phone {
    /// Credit that is sent to a creditor would repay the debt, which is the office's job.
    pub(crate) fn accepts_credit(&self, charger: ChargerId, position: Option<&Position>, time: i64) -> bool {
        self.is_advisable(charger, time) && position.is_none_or(|position| position.net_wh >= 0)
    }

    /// Returns the transfers that the driver has asked for, and then those of surplus credit.
    pub(crate) fn propose_transfers(&self, stop: Stop) -> Vec<Transfer> {
        let schedule = self.build_schedule(stop.time, Some(stop));
        // Where gossip is slow, surplus would spend longer in transit than it could gain by moving.
        let is_gossip_fast = self.wallet.estimate_transfer_duration_s(stop.time) <= 2 * TRANSFER_DURATION_S;
        // An advance serves the same stop for a fraction of the bytes of a transfer.
        let moves_surplus = stop.is_purchase && is_gossip_fast && self.wallet.allowances.is_empty();
        let surplus_transfers =
            if moves_surplus { self.propose_surplus_transfers(stop, &schedule) } else { Vec::new() };
        // A refused driver needs energy now, and the schedule can empty the chargers that could still sell it.
        if stop.is_refused {
            surplus_transfers
        } else {
            [schedule.transfers, self.propose_outage_transfers(stop), surplus_transfers].concat()
        }
    }

    /// Returns the transfers that are advisable after `schedule`, both with and without the word of any single charger.
    fn propose_surplus_transfers(&self, stop: Stop, schedule: &Schedule) -> Vec<Transfer> {
        // Credit that a planned stop is waiting for must stay within reach.
        if schedule.stops.iter().any(|planned| planned.unconfirmed_wh > 0) {
            return Vec::new();
        }
        let forecast = self.build_forecast(schedule.stops.iter().map(|it| (it.charger, it.amount_wh)), stop.time);
        let propose = |basis| {
            let mut positions = self.compute_positions(basis, stop.time);
            stop.apply_offer(basis, &mut positions);
            for &Transfer { source, destination, amount_wh } in &schedule.transfers {
                positions.entry(source).or_default().net_wh -= i64::from(amount_wh);
                let transit = Transit { destination, amount_wh, arrival_time: i64::MAX };
                positions.entry(destination).or_default().incoming.push(transit);
            }
            let is_usable = |charger| {
                self.accepts_credit(charger, positions.get(&charger), stop.time)
                    && !self.wallet.usual_chargers.is_removed(charger)
            };
            let (time, holdings) = (self.convert_time(stop.time), list_holdings(&positions));
            forecast.propose_transfers(self.region.get_charger_map(), time, stop.charger, &holdings, &is_usable)
        };
        let mut transfers = propose(Basis::Shown);
        let confirmed = if transfers.is_empty() { Vec::new() } else { propose(Basis::Confirmed) };
        transfers.retain_mut(|transfer| {
            let has_same_route =
                |other: &&Transfer| (other.source, other.destination) == (transfer.source, transfer.destination);
            let confirmed_wh = confirmed.iter().find(has_same_route).map_or(0, |other| other.amount_wh);
            transfer.amount_wh = transfer.amount_wh.min(confirmed_wh);
            transfer.amount_wh > 0
        });
        transfers
    }

    /// Returns whether an order may not have reached a charger. The next contact with any charger repeats it.
    pub fn has_unanswered_orders(&self) -> bool {
        let rows = self.wallet.accounts.get_rows(Basis::Shown);
        self.wallet.transfers.iter().any(|it| it.state == TransferState::Unanswered && !it.is_reported(rows))
    }

    /// Returns the unanswered orders and the travelling ones whose source is this charger, and then new orders.
    pub(crate) fn prepare_orders(&mut self, mut stop: Stop) -> Vec<Signed<TransferOrder>> {
        let rows = self.wallet.accounts.get_rows(Basis::Shown);
        let repeated = self.wallet.transfers.iter().filter(|transfer| {
            let TransferOrder { source, nonce, .. } = transfer.order.value;
            let is_repeated = match transfer.state {
                TransferState::Executed { .. } => false,
                _ if source == stop.charger => nonce > stop.order_nonce,
                state => state == TransferState::Unanswered,
            };
            is_repeated && !transfer.is_reported(rows)
        });
        let mut orders = Vec::from_iter(repeated.take(MAX_REPEATED_ORDER_COUNT).map(|it| it.order.clone()));
        // The offer has not deducted them.
        let charger = stop.charger;
        for order in orders.iter().filter(|order| order.value.source == charger) {
            stop.escrow_wh = stop.escrow_wh.map(|escrow_wh| escrow_wh.saturating_sub(order.value.limit_wh));
            stop.is_purchase = false;
        }
        let mut transfers = self.propose_transfers(stop);
        transfers.truncate(MAX_ORDER_COUNT - orders.len());
        // These may reuse a nonce, which must not be that of another order in this contact.
        transfers.sort_by_key(|transfer| transfer.destination != stop.charger);
        let direct_arrival_time = stop.time + self.wallet.estimate_transfer_duration_s(stop.time);
        for transfer in transfers {
            let Some(order) = self.sign_order(stop, transfer) else { continue };
            orders.push(order.clone());
            self.wallet.conflicts.record_own_order(transfer.destination);
            if self.wallet.usual_chargers.is_removed(transfer.source) {
                self.wallet.conflicts.record_own_order(transfer.source);
            }
            let request_duration_s = if transfer.source == charger { 0 } else { REQUEST_DURATION_S };
            let (state, arrival_time) = (TransferState::Unanswered, direct_arrival_time + request_duration_s);
            self.wallet.transfers.push(OwnTransfer { order, state, time: stop.time, arrival_time });
        }
        let withdrawals = self.sign_withdrawals(stop, MAX_ORDER_COUNT - orders.len());
        [orders, withdrawals].concat()
    }

    /// Withdraws up to `max_count` abandoned requests whose destination another source now funds.
    fn sign_withdrawals(&mut self, Stop { driver, time, .. }: Stop, max_count: usize) -> Vec<Signed<TransferOrder>> {
        let rows = self.wallet.accounts.get_rows(Basis::Shown);
        let withdrawals = self.wallet.abandoned_requests.iter().filter_map(|(&(source, destination), request)| {
            let tracked = self.wallet.transfers.iter().map(|transfer| transfer.order.value);
            let tracked = tracked.filter(|order| order.destination == destination);
            // An order with the same route repeats, supersedes or withdraws the request already.
            let is_due = !request.is_withdrawn
                && self.is_usable(source)
                && rows.get(&source).is_none_or(|row| row.order_nonce < request.nonce)
                && tracked.clone().any(|order| !order.is_withdrawal())
                && tracked.clone().all(|order| order.source != source || order.nonce < request.nonce);
            let nonce = request.nonce.checked_add(1).filter(|_| is_due)?;
            Some(TransferOrder { driver, source, destination, limit_wh: 0, nonce })
        });
        let (withdrawals, wallet) = (Vec::from_iter(withdrawals.take(max_count)), &mut self.wallet);
        let sign_withdrawal = |withdrawal: TransferOrder| {
            let request = wallet.abandoned_requests.entry((withdrawal.source, withdrawal.destination));
            request.and_modify(|request| request.has_withdrawal = true);
            let (order, state) = (wallet.key.sign(&wallet.network, withdrawal), TransferState::Unanswered);
            let arrival_time = time + TRANSFER_DURATION_S;
            wallet.transfers.push(OwnTransfer { order: order.clone(), state, time, arrival_time });
            order
        };
        withdrawals.into_iter().map(sign_withdrawal).collect()
    }

    /// Returns whether a request should reuse `nonce`, which is that of the last abandoned order to its source. A source
    /// executes an old nonce only at a sale, so it does so only while that order is likely to arrive and to be executed.
    fn must_reuse_nonce(&self, Transfer { source, destination, .. }: Transfer, nonce: u32, minute: u32) -> bool {
        let requests = self.wallet.abandoned_requests.iter();
        let mut requests = requests.filter(|(route, request)| route.0 == source && request.nonce == nonce);
        match requests.clone().find(|(route, _)| route.1 == destination) {
            Some((_, request)) => !request.has_withdrawal,
            None => {
                minute.saturating_sub(nonce) < NONCE_REUSE_TIMEOUT_MINUTES
                    && !requests.any(|(route, request)| request.has_withdrawal || !self.is_usable(route.1))
            }
        }
    }

    /// A nonce is the current minute, or else exceeds the last one that the source is known to have executed. Another
    /// single charger's word on that does not count: it could use up the nonces of an honest source.
    ///
    /// An overdue request may still arrive, and a charger could decline or withhold requests and later have all of them
    /// executed. So a request reuses the nonce of an abandoned order, which makes the two mutually exclusive.
    fn sign_order(&mut self, stop: Stop, transfer: Transfer) -> Option<Signed<TransferOrder>> {
        let Transfer { source, destination, amount_wh: limit_wh } = transfer;
        let minute = self.region.directory.get_roster().count_minutes(stop.time);
        let last_nonce = self.wallet.sites.get(&source).map_or(0, |site| site.order_nonce);
        let must_reuse_nonce = source != stop.charger && self.must_reuse_nonce(transfer, last_nonce, minute);
        let wallet = &mut self.wallet;
        let executed_nonce = match source == stop.charger {
            true => stop.order_nonce,
            false => wallet.accounts.get_rows(Basis::Confirmed).get(&source).map_or(0, |row| row.order_nonce),
        };
        let site = wallet.sites.entry(source).or_default();
        let mut tracked_orders = wallet.transfers.iter().map(|transfer| transfer.order.value);
        let is_executed = wallet.executed_sources.remove(&source) || site.order_nonce <= executed_nonce;
        let is_abandoned =
            !is_executed && !tracked_orders.any(|order| (order.source, order.nonce) == (source, site.order_nonce));
        if !is_abandoned || !must_reuse_nonce {
            site.order_nonce = minute.max(site.order_nonce.max(executed_nonce).checked_add(1)?);
        }
        let order = TransferOrder { driver: stop.driver, source, destination, limit_wh, nonce: site.order_nonce };
        Some(wallet.key.sign(&wallet.network, order))
    }

    /// Escrow that only the charger's offer shows is deducted from its transfers, until reports include them. Otherwise
    /// it could invent credit at other chargers that no honest report corrects.
    ///
    /// Returns the transfers that are now in transit.
    pub(crate) fn apply_order_results(
        &mut self,
        results: impl Iterator<Item = (Signed<TransferOrder>, OrderResult)>,
        stop: Stop,
    ) -> Vec<OrderedTransfer> {
        let results = Vec::from_iter(results);
        self.wallet.transfers.retain(|transfer| results.iter().all(|(order, _)| *order != transfer.order));
        let position = self.compute_positions(Basis::Confirmed, stop.time).remove(&stop.charger).unwrap_or_default();
        let confirmed_wh = clamp_amount(position.net_wh + position.sum_incoming_wh());
        let mut unconfirmed_wh = stop.escrow_wh.unwrap_or(0).saturating_sub(confirmed_wh);
        let mut ordered_transfers = Vec::new();
        for (order, mut result) in results {
            let TransferOrder { source, destination, limit_wh, .. } = order.value;
            let amount_wh = match result {
                OrderResult::Executed { amount_wh, .. } => amount_wh.min(limit_wh),
                _ => limit_wh,
            };
            if let OrderResult::Executed { amount_wh, .. } = &mut result
                && order.value.source == stop.charger
            {
                let executed_wh = order.value.limit_wh.min(*amount_wh);
                (*amount_wh, unconfirmed_wh) =
                    (executed_wh.saturating_sub(unconfirmed_wh), unconfirmed_wh.saturating_sub(executed_wh));
            }
            if let Some(arrival_time) = self.apply_order_result(order, result, stop) {
                ordered_transfers.push(OrderedTransfer { source, destination, amount_wh, arrival_time });
            }
        }
        ordered_transfers
    }

    /// Returns the arrival time, if `order` moves credit.
    fn apply_order_result(&mut self, order: Signed<TransferOrder>, result: OrderResult, stop: Stop) -> Option<i64> {
        let (time, is_source) = (stop.time, order.value.source == stop.charger);
        let arrival_time = time + self.wallet.estimate_transfer_duration_s(time);
        if order.value.is_withdrawal() {
            let request = self.wallet.abandoned_requests.get_mut(&(order.value.source, order.value.destination));
            let request = request.filter(|request| request.nonce < order.value.nonce);
            // A source takes a withdrawal without an entry, and so answers that it has declined it.
            request
                .into_iter()
                .for_each(|request| request.is_withdrawn |= is_source || result == OrderResult::Forwarded);
            return None;
        }
        let (state, arrival_time) = match result {
            OrderResult::Executed { sequence, amount_wh } if is_source => {
                (TransferState::Executed { sequence, amount_wh }, arrival_time)
            }
            OrderResult::Forwarded => (TransferState::Travelling, arrival_time + REQUEST_DURATION_S),
            _ => return None,
        };
        self.wallet.transfers.push(OwnTransfer { order, state, time, arrival_time });
        Some(arrival_time)
    }
}
