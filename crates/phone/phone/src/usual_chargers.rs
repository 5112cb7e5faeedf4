//! The chargers that the driver has named as usual ones, and the credit that follows a change of them.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_placement::{MAX_GRANT_PARTS, Transfer, round_down_to_step};
use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

use crate::positions::{Positions, clamp_amount};
use crate::{Phone, PhoneError, Transit};

/// A smaller part of a charger's credit is not worth an order's bytes.
const MIN_RELOCATION_WH: u32 = 1_000;
/// An added charger gets its share of the credit if it holds less than that share divided by this.
const SHARE_DIVISOR: u32 = 4;

/// A transfer that the next contact orders, because the usual chargers have changed.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
pub struct Relocation {
    pub source: ChargerId,
    pub destination: ChargerId,
    pub amount_wh: u32,
    /// The part of `amount_wh` that only one charger has reported. It waits for a contact with `source`, or for a second
    /// report.
    pub unconfirmed_wh: u32,
    /// If that contact is now. It does not hold for `unconfirmed_wh`.
    pub arrival_time: i64,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct UsualChargers {
    /// The most used first.
    current: Vec<ChargerId>,
    /// Those that have entered `current` and lack their share, or have left it and have not been used again.
    changed: BTreeSet<ChargerId>,
}

impl UsualChargers {
    pub fn new(current: Vec<ChargerId>) -> Self {
        Self { current, ..Self::default() }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn is_removed(&self, charger: ChargerId) -> bool {
        self.changed.contains(&charger) && !self.current.contains(&charger)
    }
}

impl Phone {
    /// Names the chargers where the driver usually charges, the most used first. An added one gets a share of the
    /// credit. A removed one loses its credit, and gets none but for planned stops until the driver comes back to it.
    pub fn set_usual_chargers(&mut self, chargers: &[ChargerId]) -> Result<(), PhoneError> {
        if let Some(&charger) = chargers.iter().find(|&&charger| !self.is_usable(charger)) {
            return Err(PhoneError::UnusableCharger(charger));
        }
        let (usual, forecast) = (&mut self.wallet.usual_chargers, &mut self.wallet.forecast);
        let (previous, mut named) = (BTreeSet::from_iter(usual.current.drain(..)), BTreeSet::new());
        usual.current.extend(chargers.iter().filter(|&&charger| named.insert(charger)));
        usual.changed.extend(previous.symmetric_difference(&named));
        previous.symmetric_difference(&named).for_each(|&charger| self.wallet.conflicts.reset_charger(charger));
        previous.difference(&named).for_each(|&charger| forecast.remove_charger(charger));
        forecast.set_usual_chargers(&usual.current);
        self.settle_added_chargers();
        self.save_wallet()
    }

    /// Puts each replaced charger's successor in its position, among the usual chargers, the planned stops and the visits.
    pub(crate) fn adopt_successors(&mut self) {
        let (directory, usual) = (&self.region.directory, &mut self.wallet.usual_chargers);
        for charger in directory.list_replaced_chargers() {
            let successors = directory.list_successors(charger).filter(|&id| directory.get_charger(id).is_some());
            let Some(successor) = successors.last() else { continue };
            self.wallet.forecast.move_visits(charger, successor);
            let planned = self.wallet.plans.iter_mut().map(|plan| &mut plan.charger);
            usual.current.iter_mut().chain(planned).filter(|id| **id == charger).for_each(|id| *id = successor);
            let mut named = BTreeSet::new();
            usual.current.retain(|&id| named.insert(id));
            usual.changed.remove(&charger);
        }
    }

    pub fn get_usual_chargers(&self) -> &[ChargerId] {
        &self.wallet.usual_chargers.current
    }

    /// Returns whether the wallet knows any charger of its driver. If not, ask for them before a top-up.
    pub fn knows_usual_chargers(&self) -> bool {
        self.wallet.forecast.has_visits()
    }

    /// Fails if the wallet knows neither a charger nor a valley of its driver, and a grant cannot name every charger.
    /// Its parts would then lie in other valleys, each too small to repay the bytes of a transfer.
    pub fn require_known_area(&self) -> Result<(), PhoneError> {
        let charger_count = self.get_directory().list_chargers().count();
        let is_known = self.knows_usual_chargers() || self.wallet.forecast.has_home_valley();
        if is_known || charger_count <= MAX_GRANT_PARTS {
            Ok(())
        } else {
            Err(PhoneError::NoUsualChargers(charger_count))
        }
    }

    pub fn list_relocations(&self, time: i64) -> Vec<Relocation> {
        self.build_schedule(time, None).relocations
    }

    /// Returns the credit in transit to removed chargers that no planned stop needs. It is relocated once a charger has
    /// reported its arrival.
    pub fn list_awaited_relocations(&self, time: i64) -> Vec<Transit> {
        self.build_schedule(time, None).awaited_relocations
    }

    /// Stops treating `charger` as removed, if the driver asks it for energy after its credit has left.
    pub(crate) fn readmit_charger(&mut self, charger: ChargerId, time: i64) {
        if self.wallet.usual_chargers.is_removed(charger)
            && self.list_relocations(time).iter().all(|relocation| relocation.source != charger)
        {
            self.wallet.usual_chargers.changed.remove(&charger);
        }
    }

    /// Stops treating a charger as added once its share is there, so that it gets that only once.
    pub(crate) fn settle_added_chargers(&mut self) {
        let (usual, time) = (&self.wallet.usual_chargers, self.wallet.report_time.unwrap_or(0));
        if !usual.has_changes() {
            return;
        }
        let balance = self.get_balance(time);
        let is_usable = |charger| self.is_advisable(charger, time) && !usual.is_removed(charger);
        let shares_wh = self.compute_shares_wh(balance.get_total_wh(), &is_usable);
        let UsualChargers { current, changed } = &mut self.wallet.usual_chargers;
        changed.retain(|charger| {
            let held_wh = balance.available.iter().find(|it| it.charger == *charger).map_or(0, |it| it.amount_wh);
            !current.contains(charger) || held_wh < shares_wh.get(charger).unwrap_or(&0) / SHARE_DIVISOR
        });
    }

    /// Returns how a top-up of `total_wh` would be split if the driver had neither credit nor plans.
    fn compute_shares_wh(&self, total_wh: i64, is_usable: &dyn Fn(ChargerId) -> bool) -> BTreeMap<ChargerId, u32> {
        // Without plans, all times after the genesis give the same split.
        let shares_wh =
            self.wallet.forecast.split_grant(self.region.get_charger_map(), 1, clamp_amount(total_wh), &[], is_usable);
        shares_wh.into_iter().collect()
    }

    /// Returns transfers, within `movable_wh`, that empty the removed chargers and give the added ones their shares.
    /// `views` are the shown and the confirmed credit that no planned stop claims.
    pub(crate) fn propose_relocations(
        &self,
        views: [&Positions; 2],
        movable_wh: &BTreeMap<ChargerId, u32>,
    ) -> Vec<Transfer> {
        let (usual, conflicts) = (&self.wallet.usual_chargers, &self.wallet.conflicts);
        if !usual.has_changes() {
            return Vec::new();
        }
        let list_positions = |charger| views.iter().filter_map(move |positions| positions.get(&charger));
        let get_incoming_wh = |charger| list_positions(charger).map(|it| it.sum_incoming_wh()).min().unwrap_or(0);
        let total_wh = movable_wh.iter().map(|(&charger, &it)| i64::from(it) + get_incoming_wh(charger)).sum();
        let is_usable = |charger| list_positions(charger).count() == views.len() && !usual.is_removed(charger);
        let shares_wh = self.compute_shares_wh(total_wh, &is_usable);
        let get_share_wh = |charger| shares_wh.get(&charger).copied().unwrap_or(0);
        // For each usual charger: whether it was added and needs its share, and how much of that it lacks.
        let assess_need = |charger| {
            let held_wh = list_positions(charger).map(|it| clamp_amount(it.net_wh + it.sum_incoming_wh())).max();
            let (held_wh, share_wh) = (held_wh.unwrap_or(0), get_share_wh(charger));
            let is_new = usual.changed.contains(&charger)
                && held_wh < share_wh / SHARE_DIVISOR
                && !conflicts.is_contested(charger);
            (is_new, round_down_to_step(share_wh.saturating_sub(held_wh)), charger)
        };
        let mut needs = Vec::from_iter(usual.current.iter().copied().filter(|&it| is_usable(it)).map(assess_need));
        needs.sort_by_key(|&(is_new, deficit_wh, _)| std::cmp::Reverse((is_new, deficit_wh)));
        let assess_surplus = |(&charger, &amount_wh): (&ChargerId, &u32)| {
            let is_removed = usual.is_removed(charger) && !conflicts.is_contested(charger);
            (is_removed, round_down_to_step(amount_wh.saturating_sub(get_share_wh(charger))), charger)
        };
        let mut transfers: Vec<Transfer> = Vec::new();
        let surpluses = BTreeSet::from_iter(movable_wh.iter().map(assess_surplus));
        for (is_removed, mut surplus_wh, source) in surpluses.into_iter().rev() {
            for &mut (is_new, ref mut deficit_wh, destination) in &mut needs {
                let amount_wh = surplus_wh.min(*deficit_wh);
                if (is_removed || is_new) && amount_wh >= MIN_RELOCATION_WH {
                    (surplus_wh, *deficit_wh) = (surplus_wh - amount_wh, *deficit_wh - amount_wh);
                    transfers.push(Transfer { source, destination, amount_wh });
                }
            }
            if is_removed && surplus_wh > 0 {
                match transfers.last_mut().filter(|transfer| transfer.source == source) {
                    Some(transfer) => transfer.amount_wh += surplus_wh,
                    None => transfers.extend(needs.first().map(|&(.., destination)| Transfer {
                        source,
                        destination,
                        amount_wh: surplus_wh,
                    })),
                }
            }
        }
        transfers
    }
}
