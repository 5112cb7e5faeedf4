//! The entries that go first when a download cannot hold all recent arrivals.
//!
//! A quorum waits for its most distant members, so the time to finality is set by the few phones that cross between
//! valleys. Most of what such a phone would take is already at its destination. `journal/one-exchange.md` has the
//! measurements.

use std::cmp::Reverse;

use cowbridge_protocol::{ChargerId, Side};

use crate::Node;

/// The lead in time that a full alignment is worth. See [`compute_alignment`].
const ALIGNMENT_WEIGHT_S: f32 = 24.0 * 3_600.0;

/// Latitude and longitude in degrees.
type Position = (f32, f32);

/// A log, and the sequence number from which its entries are urgent.
pub(crate) type UrgentSuffix = (ChargerId, u32);

impl Node {
    fn get_valley(&self, charger: ChargerId) -> Option<&str> {
        Some(&self.replica.directory.get_charger(charger)?.valley)
    }

    fn get_position(&self, charger: ChargerId) -> Option<Position> {
        self.replica.directory.get_charger(charger)?.position
    }

    /// Lists the unsettled entries written in this node's valley, in the given `order` of logs. Every other valley needs
    /// them, so they are useful wherever the phone goes.
    pub(crate) fn list_local_suffixes(&self, order: &[ChargerId]) -> Vec<UrgentSuffix> {
        let Some(valley) = self.replica.own_log.and_then(|id| self.get_valley(id)) else { return Vec::new() };
        let local_logs = order.iter().filter(|&&id| self.get_valley(id) == Some(valley));
        local_logs.map(|&id| (id, self.replica.logs[id as usize].get_settled())).collect()
    }

    /// Lists the entries that no member in `valley` has backed in its latest statement. A false claim can only take
    /// entries off this list, and they then travel like any other arrival.
    ///
    /// Those statements are hours old, and `valley` has since received much of the list by other roads. So a log comes
    /// the earlier, the longer this node has been ahead on it and the more directly this node lies between its origin and
    /// `valley`. Ties keep the given `order`.
    pub(crate) fn list_unclaimed_suffixes(&self, valley: &str, order: &[ChargerId]) -> Vec<UrgentSuffix> {
        let statements = self.peers.list_latest().filter(|statement| self.get_valley(statement.signer) == Some(valley));
        let statements = Vec::from_iter(statements);
        let snapshots = Vec::from_iter(self.arrivals.list_snapshots());
        let source = self.replica.own_log.and_then(|id| self.get_position(id));
        let route = source.zip(statements.iter().find_map(|statement| self.get_position(statement.signer)));
        let rank_log = |&id: &ChargerId| {
            let claims = statements.iter().flat_map(|statement| Side::BOTH.map(|side| statement.get_length(id, side)));
            let claimed_length = claims.max()?;
            let is_ahead = |lengths: &[u32]| lengths.get(id as usize).is_some_and(|&length| length > claimed_length);
            // A valley that lags by more than the oldest snapshot is served through the phone's needs.
            let &(lead_s, _) = snapshots.iter().find(|(_, lengths)| !is_ahead(lengths))?;
            let alignment =
                route.zip(self.get_position(id)).map_or(0.0, |(route, origin)| compute_alignment(origin, route));
            Some((lead_s + (alignment * ALIGNMENT_WEIGHT_S) as i64, (id, claimed_length)))
        };
        let mut ranked = Vec::from_iter(order.iter().filter_map(rank_log));
        ranked.sort_by_key(|&(score_s, _)| Reverse(score_s));
        ranked.into_iter().map(|(_, suffix)| suffix).collect()
    }
}

/// Returns how much nearer `origin` is to `source` than to `destination`, as a share of the distance between those two:
/// 1 behind `source`, and -1 beyond `destination`. Returns 0 if the two coincide.
fn compute_alignment(origin: Position, (source, destination): (Position, Position)) -> f32 {
    // An equirectangular projection is exact enough for a ranking within one region.
    let longitude_scale = libm::cosf(source.0.to_radians());
    let compute_distance =
        |from: Position, to: Position| libm::hypotf(from.0 - to.0, (from.1 - to.1) * longitude_scale);
    let route_length = compute_distance(source, destination);
    let gain = compute_distance(origin, destination) - compute_distance(origin, source);
    if route_length > 0.0 { gain / route_length } else { 0.0 }
}
