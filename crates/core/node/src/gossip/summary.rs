//! What the node tells a phone that it holds and lacks.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use cowbridge_protocol::ChargerId;
use cowbridge_sync::{LogPosition, MAX_REQUESTED_HEAD_COUNT, Salt, Summary, compute_public_digest, limit_record_runs};

use super::GossipView;
use super::priority::{can_defer_records, list_priority_logs};
use crate::consensus::Committee;
use crate::replica::Log;

/// From which entry of each log the node requests and relays authorizations.
///
/// Usually only the valleys with validators do. Where those are not connected, the log falls overdue everywhere,
/// and its authorizations then cross the valleys between them too.
pub(super) struct AuthorizationFloors<'a> {
    view: &'a GossipView<'a>,
    /// It takes a pass over all logs, and matters only if one is overdue.
    is_lagging_widely: OnceCell<bool>,
}

impl AuthorizationFloors<'_> {
    pub fn find_floor(&self, id: ChargerId) -> Option<u32> {
        let (view, log) = (self.view, self.view.replica.get_log(id));
        // A node that lags cannot tell whether validators are waiting.
        let is_overdue = view.is_overdue(id) && !self.is_lagging_widely.get_or_init(|| view.is_lagging_widely());
        if Some(id) == view.replica.get_own_log() || is_overdue {
            return Some(log.get_finalized());
        }
        view.consensus.find_committee(id, view.replica)?.is_nearby().then(|| log.get_claimed_accepted())
    }
}

/// Returns what the digests need of `log`. Its `claimed_length` is below its end if it may wait for votes.
fn describe_tip(log: &Log, salt: &Salt) -> LogPosition {
    let fingerprint = log.get_entries().find_tip_hash().map_or(0, |hash| salt.compute_fingerprint(&hash));
    LogPosition { end: log.get_held(), fingerprint, claimed_length: log.get_finalized(), ..LogPosition::default() }
}

impl GossipView<'_> {
    /// Returns whether entries of the log `id` that have been here for days are not final.
    pub(super) fn is_overdue(&self, id: ChargerId) -> bool {
        self.gossip.overdue.get_overdue_length(id) > self.replica.get_log(id).get_finalized()
    }

    pub(super) fn prepare_floors(&self) -> AuthorizationFloors<'_> {
        AuthorizationFloors { view: self, is_lagging_widely: OnceCell::new() }
    }

    /// Returns a function that gives the whole position of a log.
    pub fn prepare_positions(&self, salt: &Salt) -> impl Fn(ChargerId) -> LogPosition {
        let (floors, waiting_logs) = (self.prepare_floors(), BTreeSet::from_iter(self.replica.list_waiting_logs()));
        move |id| {
            let (log, floor) = (self.replica.get_log(id), floors.find_floor(id));
            LogPosition {
                is_closed: self.consensus.is_log_closed(id, self.replica, self.evidence) || waiting_logs.contains(&id),
                requests_authorizations: floor.is_some(),
                claimed_length: floor.unwrap_or(log.get_claimed_accepted()),
                authorized_end: floor
                    .map_or(0, |floor| log.get_chain().find_authorized_end(floor.max(log.get_archived_length()))),
                ..describe_tip(log, salt)
            }
        }
    }

    /// Returns whether the node lacks claimed entries of more logs than Byzantine nodes can have.
    fn is_lagging_widely(&self) -> bool {
        self.replica.list_logs().iter().filter(|log| log.count_lagging_entries() > 0).count() * 4
            > self.replica.get_directory().list_chargers().count()
    }

    /// Lists one log of each valley that validates the own valley or is validated by it. Nearly all transfers come from
    /// those. Each is ranked by the shares of both valleys' chargers that validate the other: a count would favour
    /// large valleys, which take the most bytes. No other charger can change the node's own quorum sets.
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

    /// Returns a summary without `statements`, and with only the tips of the logs. See [`Self::prepare_positions`].
    pub fn summarize_replica(&self, salt: &Salt) -> Summary {
        let mut lag_entry_count = 0_u32;
        let logs = Vec::from_iter(self.replica.list_logs().iter().map(|log| {
            lag_entry_count = lag_entry_count.saturating_add(log.count_lagging_entries());
            describe_tip(log, salt)
        }));
        // Not `is_voter`: any phone can claim an interest in this node.
        let is_low_traffic = self.gossip.contact_rate.is_low() && !self.consensus.is_validator();
        Summary {
            logs,
            records: limit_record_runs(self.replica.collect_known_records(self.evidence.get_convictions()), salt),
            requested_heads: (self.evidence.get_vote_paths().list_requested_heads())
                .chain(self.consensus.list_requested_heads(salt))
                .take(MAX_REQUESTED_HEAD_COUNT)
                .collect(),
            convicted: self.evidence.get_convictions().keys().copied().collect(),
            accused_logs: self.evidence.pending_accusations.list_awaited_logs(self.replica, salt),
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
            is_overloaded: self.gossip.window_load.is_overloaded(),
            defers_records: is_low_traffic && can_defer_records(self.replica),
            public_digest: compute_public_digest(self.replica.get_directory()),
            ..Summary::default()
        }
    }
}
