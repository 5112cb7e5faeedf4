//! Combines the reported rows and grants with what the wallet has done since, into one position per charger.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cowbridge_balance::BalanceTerms;
use cowbridge_placement::Holding;
use cowbridge_protocol::{ChargerId, EntryId, GrantTotals, MAX_AMOUNT_WH, RESERVE};

use crate::Transit;
use crate::account_view::{Basis, get_log_length};
use crate::wallet::{TRANSFER_DURATION_S, TransferState, Wallet};

#[derive(Clone, Default)]
pub(crate) struct Position {
    /// What the charger would sell, or if negative what the driver owes it.
    pub net_wh: i64,
    pub incoming: Vec<Transit>,
    pub is_stranded: bool,
    /// What the wallet has spent here beyond the credit that it knows to have arrived.
    pub excess_wh: i64,
}

pub(crate) type Positions = BTreeMap<ChargerId, Position>;

pub(crate) fn clamp_amount(amount_wh: i64) -> u32 {
    amount_wh.clamp(0, MAX_AMOUNT_WH.into()) as u32
}

impl Position {
    pub fn sum_incoming_wh(&self) -> i64 {
        self.incoming.iter().map(|transit| i64::from(transit.amount_wh)).sum()
    }

    /// Assumes that `excess_wh` was spent from incoming transfers, whose arrival no report has shown yet.
    pub fn deduct_excess(&mut self) {
        self.incoming.retain_mut(|transit| {
            let spent_wh = transit.amount_wh.min(clamp_amount(self.excess_wh));
            (transit.amount_wh, self.excess_wh) = (transit.amount_wh - spent_wh, self.excess_wh - i64::from(spent_wh));
            transit.amount_wh > 0
        });
    }

    pub fn is_empty(&self) -> bool {
        self.net_wh == 0 && self.incoming.is_empty()
    }
}

pub(crate) fn list_holdings(positions: &Positions) -> Vec<Holding> {
    let describe_position = |(&charger, position): (&ChargerId, &Position)| Holding {
        charger,
        available_wh: clamp_amount(position.net_wh),
        incoming_wh: clamp_amount(position.sum_incoming_wh()),
    };
    positions
        .iter()
        .filter(|&(&charger, _)| charger != RESERVE)
        .map(describe_position)
        .filter(|holding| holding.available_wh > 0 || holding.incoming_wh > 0)
        .collect()
}

impl Wallet {
    /// A transfer is shown as arrived only once a report has it final. [`Basis::Confirmed`] merely bounds what is
    /// shown, and assumes that one of the wallet's own arrives when it is due.
    pub fn compute_positions(&self, basis: Basis, time: i64, is_usable: impl Fn(ChargerId) -> bool) -> Positions {
        self.compute_positions_from(&self.grant_view.compute_totals(basis), basis, time, is_usable)
    }

    /// Like [`Self::compute_positions`], with the given `totals` of grants.
    pub fn compute_positions_from(
        &self,
        totals: &GrantTotals,
        basis: Basis,
        time: i64,
        is_usable: impl Fn(ChargerId) -> bool,
    ) -> Positions {
        let rows = self.accounts.get_rows(basis);
        // A convicted charger's own report replaces its shown row.
        let views = [rows, self.accounts.get_rows(Basis::Confirmed)];
        let is_stopped = |charger| views.iter().any(|rows| rows.get(&charger).is_some_and(|row| row.is_stopped));
        let is_usable = |charger| is_usable(charger) && !is_stopped(charger);
        let is_reported = |entry: EntryId| entry.sequence < get_log_length(rows, entry.log);
        let mut positions = Positions::new();
        for &charger in rows.keys().chain(totals.totals_wh.keys()).chain(totals.cancelled_wh.keys()) {
            let total_wh = totals.get_total_wh(charger);
            let net_wh = rows.get(&charger).map_or(total_wh.into(), |row| row.compute_net_wh(total_wh));
            positions.entry(charger).or_default().net_wh = net_wh - totals.get_cancelled_wh(charger);
        }
        positions.entry(RESERVE).or_default().net_wh +=
            rows.values().map(|row| i64::from(row.recalled_wh)).sum::<i64>();
        let mut max_debts_wh = BTreeMap::from_iter(rows.iter().map(|(&log, row)| (log, i64::from(row.debt_wh))));
        for payment in self.payments.iter().filter(|payment| !is_reported(payment.entry)) {
            positions.entry(payment.entry.log).or_default().net_wh -= i64::from(payment.paid_wh);
            *max_debts_wh.entry(payment.entry.log).or_default() += i64::from(payment.advanced_wh);
        }
        // What the rows have moved out of each charger, although a replacement grant has cancelled it there. A charger
        // that has not heard of the stop, or hides it, reports such transfers. They count for nothing.
        let compute_void_wh = |(&charger, &cancelled_wh): (&ChargerId, &i64)| {
            let total_wh = totals.get_total_wh(charger);
            let row = rows.get(&charger);
            let credit_wh = row.map_or(total_wh.into(), |row| row.compute_net_wh(total_wh) + i64::from(row.debt_wh));
            // A replacement grant also covers the final transfers to the charger, which its row does not count.
            let incoming = row.iter().flat_map(|row| &row.incoming).filter(|it| it.is_final && is_reported(it.source));
            let incoming_wh = incoming.map(|transfer| i64::from(transfer.amount_wh)).sum::<i64>();
            (charger, clamp_amount(cancelled_wh - credit_wh - incoming_wh))
        };
        let replaced = totals.cancelled_wh.iter().filter(|&(&charger, &amount_wh)| charger != RESERVE && amount_wh > 0);
        let mut voids_wh = BTreeMap::from_iter(replaced.map(compute_void_wh));
        let add_transit = |positions: &mut Positions, transit: Transit, has_arrived: bool| {
            let position = positions.entry(transit.destination).or_default();
            match has_arrived || basis == Basis::Confirmed && transit.arrival_time <= time {
                true => position.net_wh += i64::from(transit.amount_wh),
                false => position.incoming.extend((transit.amount_wh > 0).then_some(transit)),
            }
        };
        let incoming =
            rows.iter().flat_map(|(&destination, row)| row.incoming.iter().map(move |&it| (destination, it)));
        // The row of its source still contains the credit of an early transfer.
        let mut incoming = Vec::from_iter(incoming.filter(|(_, transfer)| is_reported(transfer.source)));
        // A stop voids the latest entries of a log.
        let mut latest_first = Vec::from_iter(incoming.iter_mut().map(|(_, transfer)| transfer));
        latest_first.sort_by_key(|transfer| Reverse(transfer.source.sequence));
        for transfer in latest_first {
            if let Some(void_wh) = voids_wh.get_mut(&transfer.source.log) {
                let amount_wh = transfer.amount_wh.min(*void_wh);
                (transfer.amount_wh, *void_wh) = (transfer.amount_wh - amount_wh, *void_wh - amount_wh);
                positions.entry(transfer.source.log).or_default().net_wh += i64::from(amount_wh);
            }
        }
        for (destination, transfer) in incoming {
            let own = self.transfers.iter().find(|own| own.get_entry() == Some(transfer.source));
            let (destination, arrival_time) = match (transfer.is_final, is_usable(transfer.source.log)) {
                (true, _) => (destination, time),
                (false, true) => (destination, own.map_or(time + TRANSFER_DURATION_S / 2, |own| own.arrival_time)),
                // It will probably never be final, and so be replaced with the rest of the source's escrow.
                (false, false) => (transfer.source.log, time),
            };
            let transit = Transit { destination, amount_wh: transfer.amount_wh, arrival_time };
            add_transit(&mut positions, transit, transfer.is_final || !is_usable(transfer.source.log));
        }
        for (&charger, &estimate_wh) in &self.estimates_wh {
            let position = positions.entry(charger).or_default();
            position.net_wh = position.net_wh.max(estimate_wh.into());
        }
        for transfer in &self.transfers {
            let order = &transfer.order.value;
            let source = positions.entry(order.source).or_default();
            let amount_wh = match transfer.state {
                _ if !is_usable(order.source) || transfer.is_reported(rows) => continue,
                TransferState::Executed { amount_wh, .. } if voids_wh.contains_key(&order.source) => {
                    amount_wh.min(clamp_amount(source.net_wh))
                }
                TransferState::Executed { amount_wh, .. } => amount_wh,
                TransferState::Travelling | TransferState::Unanswered => {
                    order.limit_wh.min(clamp_amount(source.net_wh))
                }
            };
            source.net_wh -= i64::from(amount_wh);
            let (destination, arrival_time) = (order.destination, transfer.arrival_time);
            add_transit(&mut positions, Transit { destination, amount_wh, arrival_time }, false);
        }
        for (charger, position) in &mut positions {
            position.is_stranded = !is_usable(*charger) || voids_wh.contains_key(charger);
            let advanced_wh = max_debts_wh.get(charger).copied().unwrap_or(0);
            // A payment from credit that the wallet had not heard of is no debt.
            let credit_wh = (position.net_wh + advanced_wh).max(0);
            position.excess_wh = credit_wh - (position.net_wh + advanced_wh);
            // A row's debt already lacks the office's write-off.
            position.net_wh =
                BalanceTerms::from_account(credit_wh, advanced_wh, 0, position.is_stranded).compute_balance_wh();
        }
        positions
    }
}
