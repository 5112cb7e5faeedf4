//! What the node tells a phone that it holds and lacks.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cowbridge_protocol::{ChargerId, RecordNumber};
use cowbridge_sync::{LogPosition, MAX_REQUESTED_HEAD_COUNT, Salt, Summary, compute_public_digest, limit_record_runs};

use super::Offer;
use super::priority::{can_defer_records, list_priority_logs};
use crate::consensus::Committee;
use crate::replica::Log;

impl Offer<'_> {
    /// Returns per log the entry from which the node requests and relays authorizations, if it does.
    ///
    /// Usually only the valleys with validators do. Where those are not connected, the log falls overdue everywhere,
    /// and its authorizations then cross the valleys between them too.
    pub(super) fn list_authorization_floors(&self) -> Vec<Option<u32>> {
        let replica = self.replica;
        // A node that lags cannot tell whether validators are waiting.
        let overdue = (!self.is_lagging_widely()).then_some(&self.gossip.overdue);
        let find_floor = |(id, log): (ChargerId, &Log)| {
            let is_overdue = overdue.is_some_and(|overdue| overdue.get_overdue_length(id) > log.get_finalized());
            if Some(id) == replica.get_own_log() || is_overdue {
                return Some(log.get_finalized());
            }
            self.consensus.find_committee(id, replica)?.is_nearby().then(|| log.get_claimed_accepted())
        };
        ChargerId::enumerate(replica.list_logs()).map(find_floor).collect()
    }

    /// Returns whether the node lacks claimed entries of more logs than Byzantine nodes can have.
    fn is_lagging_widely(&self) -> bool {
        self.replica.list_logs().iter().filter(|log| log.count_lagging_entries() > 0).count() * 4
            > self.replica.get_directory().list_chargers().count()
    }

    /// Lists one log of each valley that validates the own valley or is validated by it. Nearly all transfers come from
    /// those. Each is ranked by the shares of both valleys' chargers that validate the other: a count would favour large
    /// valleys, which take the most bytes. No other charger can change the node's own quorum sets.
    fn list_nearby_logs(&self) -> Vec<ChargerId> {
        let valleys = self.replica.get_directory().get_valleys();
        let Some(own) = self.replica.get_own_log().and_then(|log| self.consensus.find_committee(log, self.replica))
        else {
            return Vec::new();
        };
        let get_logs = |committee: &Committee| &valleys.get_valley(committee.get_valley()).logs;
        let compute_validator_permille = |hosts: &Committee, origins: &Committee| {
            let validators = origins.get_federation().get_own_set().collect_nodes();
            1_000 * get_logs(hosts).iter().filter(|id| validators.contains(id)).count() / get_logs(hosts).len().max(1)
        };
        let rank_valley = |other: &Committee| {
            let rank = compute_validator_permille(other, own) + compute_validator_permille(own, other);
            Some((Reverse(rank), *get_logs(other).first().filter(|_| rank > 0)?))
        };
        let mut ranked = Vec::from_iter(self.consensus.list_committees().iter().filter_map(rank_valley));
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, log)| log).collect()
    }

    /// Returns a summary without `statements`.
    pub fn summarize_replica(&self, salt: &Salt) -> Summary {
        let waiting_logs = BTreeSet::from_iter(self.replica.list_waiting_logs());
        let describe_log = |((id, log), floor): ((ChargerId, &Log), Option<u32>)| LogPosition {
            start: 0,
            end: log.get_held(),
            fingerprint: log.get_entries().find_tip_hash().map_or(0, |hash| salt.compute_fingerprint(&hash)),
            is_closed: self.consensus.is_log_closed(id, self.replica, self.evidence) || waiting_logs.contains(&id),
            is_skipped: false,
            requests_authorizations: floor.is_some(),
            claimed_length: floor.unwrap_or(log.get_claimed_accepted()),
            authorized_end: floor
                .map_or(0, |floor| log.get_chain().find_authorized_end(floor.max(log.get_archived_length()))),
        };
        let lag_entry_count = self.replica.count_lag_entries();
        // Not `is_voter`: any phone can claim an interest in this node.
        let is_low_traffic = self.gossip.contact_rate.is_low() && !self.consensus.is_validator();
        Summary {
            logs: ChargerId::enumerate(self.replica.list_logs())
                .zip(self.list_authorization_floors())
                .map(describe_log)
                .collect(),
            records: limit_record_runs(self.replica.collect_known_records(RecordNumber::MAX), salt),
            requested_heads: (self.evidence.get_vote_paths().list_requested_heads())
                .chain(self.consensus.list_requested_heads(salt))
                .take(MAX_REQUESTED_HEAD_COUNT)
                .collect(),
            convicted: self.evidence.get_convictions().keys().copied().collect(),
            lag_entry_count,
            // A low-traffic charger learns of its lag only from the upload that this summary requests.
            priority_logs: match is_low_traffic {
                true => list_priority_logs(self.replica, &self.list_nearby_logs()),
                false if lag_entry_count > 0 => list_priority_logs(self.replica, &[]),
                false => Vec::new(),
            },
            out_of_order_blocks: self.replica.get_out_of_order_blocks().list_runs(),
            is_low_traffic,
            is_busy: !self.gossip.contact_rate.is_low(),
            defers_records: is_low_traffic && can_defer_records(self.replica),
            public_digest: compute_public_digest(self.replica.get_directory()),
            ..Summary::default()
        }
    }
}
