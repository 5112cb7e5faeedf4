//! What a short download omits or defers, because the valley that the phone visits next has no use for it. See
//! `journal/decisions/gossip/download-destination.md`.

use cowbridge_protocol::{ChargerId, ValleyIndex, VotePhase};
use cowbridge_sync::policy::DownloadPolicy;
use cowbridge_sync::{LogSet, NO_AUTHORIZATIONS, Summary};

use super::GossipView;
use super::download_plan::{Inventory, LogOffer};
use crate::consensus::Committee;
use crate::replica::LANE_COUNT;

/// Bounds the size of [`Summary::trimmed_valleys`].
const MAX_TRIMMED_VALLEY_COUNT: usize = 24;
/// The echoes of fewer validators say too little about their valley.
const MIN_VALIDATOR_COUNT: usize = 4;
/// A factor of the rank of a valley that is nearer to the destination, which gets its entries before this node does.
const AHEAD_WEIGHT: usize = 3;
const USUAL_WEIGHT: usize = 10;

/// Returns the greatest length that four fifths of `lengths` reach, or 0 if they are too few.
fn select_common_length(lengths: &mut [u32]) -> u32 {
    if lengths.len() < MIN_VALIDATOR_COUNT {
        return 0;
    }
    *lengths.select_nth_unstable(lengths.len() / 5).1
}

impl GossipView<'_> {
    /// Returns [`Summary::trimmed_valleys`] for a contact with `window_bytes`.
    pub fn list_trimmed_valleys(&self, window_bytes: usize) -> LogSet {
        let (log_count, daily_bytes) = (self.replica.list_logs().len(), self.gossip.ledger_growth.get_daily_bytes());
        if self.replica.get_own_log().is_none() || !DownloadPolicy::is_short(window_bytes, log_count, daily_bytes) {
            return LogSet::default();
        }
        let valleys = self.replica.get_directory().get_valleys();
        let committees = self.consensus.list_committees().iter();
        let regional = committees.filter(|it| it.is_nearby() && it.get_validators().is_regional());
        let logs = regional.map(|committee| &valleys.get_valley(committee.get_valley()).logs);
        let current = logs.filter(|logs| !logs.iter().any(|&log| self.has_overdue_authorizations(log)));
        current.filter_map(|logs| logs.first().copied()).take(MAX_TRIMMED_VALLEY_COUNT).collect()
    }

    /// Returns whether the validators have yet to accept entries of the log `id` whose authorizations have been here for
    /// days. Some may have lied about their echoes, or be reachable only through a valley that needs none.
    fn has_overdue_authorizations(&self, id: ChargerId) -> bool {
        let log = self.replica.get_log(id);
        let accepted_length = log.get_claimed_accepted();
        self.gossip.overdue.get_overdue_length(id) > accepted_length
            && log.get_chain().find_authorized_end(accepted_length) > accepted_length
            && !self.evidence.is_convicted(id)
    }

    /// Adapts `inventory` to the destination of `phone`, if it has named one on request and the entries exceed
    /// `budget_bytes`.
    pub(super) fn adapt_to_destination(&self, inventory: &mut Inventory, phone: &Summary, budget_bytes: usize) {
        let valleys = self.replica.get_directory().get_valleys();
        let named_log = phone.destination.filter(|_| !phone.trimmed_valleys.list_logs().is_empty());
        let route = [self.replica.get_own_log(), named_log].map(|log| valleys.find_valley(log?));
        let [Some(own_valley), Some(destination)] = route else { return };
        if inventory.fits_into(budget_bytes) {
            return;
        }
        self.trim_authorizations(&mut inventory.logs, phone, destination);
        for ((valley, _), offer) in valleys.list_valleys().zip(&mut inventory.valleys) {
            let measure_distance = |other| self.gossip.valley_centres.measure_squared_distance(valley, other);
            let distances = measure_distance(destination).zip(measure_distance(own_valley));
            let is_ahead = distances.is_some_and(|(destination, own)| destination < own);
            offer.weight *= if is_ahead { AHEAD_WEIGHT } else { USUAL_WEIGHT };
        }
    }

    /// Removes from `offers`, which is indexed by log, the authorizations that `destination` does not need.
    fn trim_authorizations(&self, offers: &mut [LogOffer], phone: &Summary, destination: ValleyIndex) {
        let valleys = self.replica.get_directory().get_valleys();
        for committee in
            phone.trimmed_valleys.list_logs().iter().filter_map(|&it| self.consensus.find_committee(it, self.replica))
        {
            let logs = &valleys.get_valley(committee.get_valley()).logs;
            for (&id, floor) in logs.iter().zip(self.list_needed_starts(committee, destination)) {
                if Some(id) != self.replica.get_own_log() && !self.is_overdue(id) {
                    offers[id].raise_authorization_floor(floor, self.replica.get_log(id).get_chain());
                }
            }
        }
    }

    /// Returns, per log of the valley of `committee`, the first entry whose authorizations `destination` may need.
    fn list_needed_starts(&self, committee: &Committee, destination: ValleyIndex) -> Vec<u32> {
        let valleys = self.replica.get_directory().get_valleys();
        let log_count = valleys.get_valley(committee.get_valley()).logs.len();
        let mut validators = committee.get_validators().collect_named_nodes();
        validators.retain(|&id| valleys.find_valley(id) == Some(destination));
        if validators.is_empty() && committee.get_valley() != destination {
            return vec![NO_AUTHORIZATIONS; log_count];
        }
        let list_batch = |batch| {
            let get_echoed = |&id: &ChargerId| match Some(id) == self.replica.get_voter() {
                true => [u32::MAX; LANE_COUNT],
                false => committee.get_claimed_lengths(id, VotePhase::Echoed, batch, self.replica),
            };
            let (claims, mut lengths) = (Vec::from_iter(validators.iter().map(get_echoed)), Vec::new());
            (0..LANE_COUNT).map(move |lane| {
                lengths.clear();
                lengths.extend(claims.iter().map(|lanes| lanes[lane]));
                select_common_length(&mut lengths)
            })
        };
        (0..log_count.div_ceil(LANE_COUNT)).flat_map(list_batch).take(log_count).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn common_length_is_what_four_fifths_of_the_validators_reach() {
        for (mut lengths, expected) in [
            (vec![], 0),
            (vec![9; MIN_VALIDATOR_COUNT - 1], 0),
            (vec![9, 7, u32::MAX, 8], 7),
            (vec![9, 0, u32::MAX, 8, 7], 7),
            (vec![u32::MAX, 0, u32::MAX, 0, u32::MAX], 0),
            (Vec::from_iter(1..=10), 3),
        ] {
            assert_eq!(select_common_length(&mut lengths), expected, "lengths={lengths:?}");
        }
    }
}
