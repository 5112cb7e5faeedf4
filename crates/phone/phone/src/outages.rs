//! What the wallet does about chargers that the office has announced as unavailable.

use cowbridge_placement::{Transfer, round_down_to_step};
use cowbridge_protocol::{ChargerId, Outage, OutageCause};

use crate::account_view::Basis;
use crate::orders::Stop;
use crate::positions::{clamp_amount, list_holdings};
use crate::wallet::REQUEST_DURATION_S;
use crate::{Phone, PhoneError, PlanOutlook};

/// The office recalls smaller amounts without an order's bytes.
const MIN_TRANSFER_WH: u32 = 1_000;

/// Completes the sentence "The charger is …".
pub fn format_outage(outage: &Outage, format_time: impl Fn(i64) -> String) -> String {
    let start = format_time(outage.start_time);
    match outage.cause {
        OutageCause::Declared => {
            format!("unavailable from {start} until {}", outage.end_time.map_or_else(String::new, format_time))
        }
        OutageCause::Silent => format!("silent since {start}"),
        OutageCause::NoConnector => format!("without a working connector since {start}"),
    }
}

impl Phone {
    /// Returns the outages of usable chargers that have not ended, by charger.
    pub fn list_outages(&self, time: i64) -> Vec<(ChargerId, Outage)> {
        let outages = self.get_directory().get_outages().list_current(time);
        outages.filter(|&(charger, _)| self.is_usable(charger)).collect()
    }

    /// Returns whether an outage keeps new credit from `charger`. It does not if no other charger can take it either.
    pub(crate) fn is_unavailable(&self, charger: ChargerId, time: i64) -> bool {
        let has_outage = |charger| self.get_directory().get_outages().find_outage(charger, time).is_some();
        has_outage(charger) && self.get_directory().list_chargers().any(|(id, _)| !has_outage(id) && self.is_usable(id))
    }

    /// Fails if `charger` is declared unavailable at `stop_time`.
    pub(crate) fn require_available(&self, charger: ChargerId, stop_time: i64) -> Result<(), PhoneError> {
        match self.get_directory().get_outages().find_outage(charger, stop_time) {
            Some(outage @ Outage { cause: OutageCause::Declared, .. }) if outage.start_time <= stop_time => {
                Err(PhoneError::UnavailableCharger { charger, outage })
            }
            _ => Ok(()),
        }
    }

    /// Returns the outlook of a stop, if an outage keeps credit from `charger` now or at `stop_time`, or recalls it in
    /// between.
    pub(crate) fn find_outage_outlook(
        &self,
        charger: ChargerId,
        stop_time: Option<i64>,
        time: i64,
    ) -> Option<PlanOutlook> {
        let stop_time = stop_time.unwrap_or(time).max(time);
        let outages = self.get_directory().get_outages().list_outages(charger).iter().filter(|outage| {
            let is_between = outage.recall.is_some() && (time..stop_time).contains(&outage.get_closing_time());
            outage.blocks_credit(time) || outage.blocks_credit(stop_time) || is_between
        });
        let &Outage { cause, start_time, end_time, .. } = outages.min_by_key(|it| it.cause != OutageCause::Declared)?;
        Some(PlanOutlook::Unavailable { cause, start_time, end_time })
    }

    /// Returns a transfer from each charger whose credit is being recalled, if the order can still reach it. That is
    /// faster than the office's recall, and needs no contact with the office.
    pub(crate) fn propose_outage_transfers(&self, stop: Stop) -> Vec<Transfer> {
        let mut sources = self
            .get_directory()
            .get_outages()
            .list_current(stop.time)
            .filter(|(charger, outage)| {
                let is_reachable = *charger == stop.charger || stop.time + REQUEST_DURATION_S <= outage.start_time;
                is_reachable && outage.recalls_credit(stop.time) && self.is_usable(*charger)
            })
            .map(|(charger, _)| charger)
            .collect::<Vec<_>>();
        sources.dedup();
        if sources.is_empty() {
            return Vec::new();
        }
        let views = [Basis::Shown, Basis::Confirmed].map(|basis| {
            let mut positions = self.compute_positions(basis, stop.time);
            stop.apply_offer(basis, &mut positions);
            positions
        });
        let is_usable = |charger| {
            views.iter().all(|positions| self.accepts_credit(charger, positions.get(&charger), stop.time))
                && !self.wallet.usual_chargers.is_removed(charger)
                && !sources.contains(&charger)
        };
        let propose_transfer = |&source: &ChargerId| {
            let net_wh = views.iter().map(|positions| positions.get(&source).map_or(0, |it| it.net_wh)).min()?;
            let amount_wh = Some(round_down_to_step(clamp_amount(net_wh))).filter(|&it| it >= MIN_TRANSFER_WH)?;
            let (charger_map, time) = (self.region.get_charger_map(), self.convert_time(stop.time).max(1));
            let parts_wh =
                self.wallet.forecast.split_grant(charger_map, time, amount_wh, &list_holdings(&views[1]), &is_usable);
            let (destination, _) = parts_wh.into_iter().max_by_key(|&(_, part_wh)| part_wh)?;
            Some(Transfer { source, destination, amount_wh })
        };
        sources.iter().filter_map(propose_transfer).collect()
    }
}
