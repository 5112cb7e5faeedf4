//! Selects the state in which a charger holds each valley.
//!
//! It applies its own valley and those that it votes on. It applies further ones, nearest first, within a memory budget,
//! unless its windows are so few that records compete with entries. It follows the others, unless the ledger is large or its
//! own windows are too few.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_protocol::{ChargerId, LedgerFormat, ValleyIndex};
use cowbridge_sync::{Link, StatementPosition};

use crate::replica::HORIZON_S;
use crate::{Node, Replica, ValleyState};

/// An applied log takes about 25 kB more than a followed one.
pub const DEFAULT_MAX_APPLIED_LOG_COUNT: usize = 320;
/// More than a cooperative of 1,800 chargers has, so that one of that size follows all valleys at any window.
pub const DEFAULT_MIN_FOLLOWED_LOG_COUNT: usize = 2_560;
/// A valley with entries enters or leaves the applied ones only after its reason has held this long, unless the node has
/// to vote on it. Each promotion replays the valley's history.
const CONVERSION_DELAY_S: u64 = HORIZON_S as u64;

/// Each includes the logs that the node must apply, however many those are.
#[derive(Clone, Copy)]
struct ValleyLimits {
    max_applied_log_count: usize,
    /// Counts the applied logs too.
    max_followed_log_count: usize,
}

pub(super) struct ValleySelector {
    max_applied_log_count: usize,
    min_followed_log_count: usize,
    /// The interest in the validators of the distant valleys, or `None` after a change of the states or the plans.
    distant_signers: Option<Vec<StatementPosition>>,
    /// The plan records that `distant_signers` accounts for.
    plan_record_count: usize,
    /// By the name of the valley.
    forced_states: BTreeMap<String, ValleyState>,
    /// The configuration has changed, so the next selection takes effect without delay.
    is_reconfigured: bool,
    /// All valleys, nearest first.
    order: Vec<ValleyIndex>,
    /// The enrolled logs and their moves that `order` accounts for.
    roster_size: usize,
    /// Since when each valley should have entered or left the applied ones.
    change_times: BTreeMap<ValleyIndex, i64>,
    /// Whether the caller runs [`Node::run_conversion_step`].
    pub is_conversion_deferred: bool,
}

impl Default for ValleySelector {
    fn default() -> Self {
        Self {
            max_applied_log_count: DEFAULT_MAX_APPLIED_LOG_COUNT,
            min_followed_log_count: DEFAULT_MIN_FOLLOWED_LOG_COUNT,
            distant_signers: None,
            plan_record_count: 0,
            forced_states: BTreeMap::new(),
            is_reconfigured: false,
            order: Vec::new(),
            roster_size: 0,
            change_times: BTreeMap::new(),
            is_conversion_deferred: false,
        }
    }
}

/// Returns whether the replica holds `valley` as applied, or `None` if it has decoded none of its entries.
fn find_stored_kind(valley: ValleyIndex, replica: &Replica) -> Option<bool> {
    let logs = replica.get_directory().get_valleys().get_valley(valley).logs.iter().map(|&id| replica.get_log(id));
    logs.filter(|log| log.get_decoded() > 0).map(|log| log.get_accounts().is_some()).min()
}

impl Node {
    /// Sets the memory budget: the charger applies no further valley that would take it beyond `count` applied logs.
    pub fn set_max_applied_log_count(&mut self, count: usize) {
        if std::mem::replace(&mut self.valley_selector.max_applied_log_count, count) != count {
            self.valley_selector.is_reconfigured = true;
            self.select_valley_states(None);
        }
    }

    /// Sets how many of the nearest logs the charger follows or applies however fast the ledger grows.
    pub fn set_min_followed_log_count(&mut self, count: usize) {
        if std::mem::replace(&mut self.valley_selector.min_followed_log_count, count) != count {
            self.select_valley_states(None);
        }
    }

    /// Sets how many of the nearest logs keep their account totals even in a certified valley.
    pub fn set_max_near_log_count(&mut self, count: usize) {
        self.replica.set_max_near_log_count(count);
        self.valley_selector.roster_size = 0;
        self.select_valley_states(None);
    }

    /// Sets how many logs a statement covers. Beyond that, the valleys that the charger does not apply rotate.
    pub fn set_max_covered_log_count(&mut self, count: usize) {
        self.consensus.max_covered_log_count = count;
    }

    /// Treats the ledger as large from the next selection on, until its measured growth shows otherwise.
    pub fn assume_large_ledger(&mut self) {
        self.gossip.assume_large_ledger();
    }

    /// Overrides the selection for the valley named `valley` until the next start, or with `None` ends that. It has no effect
    /// before ledger format 4, at the office, or on a valley that the charger must apply.
    pub fn force_valley_state(&mut self, valley: &str, state: Option<ValleyState>) {
        let forced_states = &mut self.valley_selector.forced_states;
        forced_states.remove(valley);
        forced_states.extend(state.map(|state| (valley.into(), state)));
        self.valley_selector.is_reconfigured = true;
        self.select_valley_states(None);
    }

    /// Converts part of one log to the state of its valley. Returns whether more steps remain.
    pub fn run_conversion_step(&mut self) -> bool {
        self.replica.run_conversion_step()
    }

    /// Returns all valleys, nearest first. Without positions, those whose validators are near come first.
    pub fn list_valleys_by_distance(&self) -> &[ValleyIndex] {
        &self.valley_selector.order
    }

    /// See [`Summary::followed_logs`](cowbridge_sync::Summary::followed_logs). It is `None` at a busy node that follows all.
    pub(super) fn list_followed_logs(&self, link: &Link) -> Option<Vec<ChargerId>> {
        let (directory, order) = (self.replica.get_directory(), self.list_valleys_by_distance());
        let is_followed = |&&valley: &&ValleyIndex| self.replica.get_valley_target(valley) != ValleyState::Certified;
        let is_listed = directory.can_write_format(LedgerFormat::VERSION_4)
            && link.get_wire_version() >= Some(LedgerFormat::VERSION_4.0)
            && !order.is_empty()
            && (self.gossip.is_low_traffic() || !order.iter().all(|valley| is_followed(&valley)));
        let valleys = order.iter().filter(is_followed).map(|&valley| directory.get_valleys().get_valley(valley));
        is_listed.then(|| valleys.filter_map(|valley| valley.logs.first().copied()).collect())
    }

    /// Selects the states, and converts the logs unless the caller does.
    pub(super) fn update_valley_states(&mut self, time: i64) {
        self.select_valley_states(Some(time));
        self.gossip.measure_ledger_growth(&self.consensus, &self.replica, time);
        self.replica.resume_conversions();
        while !self.valley_selector.is_conversion_deferred && self.replica.run_conversion_step() {}
    }

    /// The office finalizes and monitors every valley by its statements, so a busy charger relays those of the distant ones.
    pub(super) fn request_distant_statements(&mut self, time: i64) {
        if !self.gossip.has_distant_valleys || self.gossip.is_low_traffic() {
            return;
        }
        let (replica, selector) = (&self.replica, &mut self.valley_selector);
        let record_count = replica.get_directory().get_plans().count_records();
        if std::mem::replace(&mut selector.plan_record_count, record_count) != record_count {
            selector.distant_signers = None;
        }
        let positions = selector.distant_signers.get_or_insert_with(|| {
            let committees = self.consensus.list_committees().iter();
            let distant = committees.filter(|it| replica.get_valley_target(it.get_valley()) == ValleyState::Certified);
            let signers = BTreeSet::from_iter(distant.flat_map(|it| it.get_federation().get_own_set().collect_nodes()));
            let signers = signers.into_iter().filter(|&id| replica.get_directory().get_charger(id).is_some());
            signers.map(StatementPosition::request_distant_signer).collect()
        });
        self.consensus.merge_interest(positions, &mut self.replica, time);
    }

    /// Returns how many logs a large ledger leaves followed or applied, if it has more.
    fn find_near_log_count(&self) -> Option<usize> {
        let count = self.valley_selector.min_followed_log_count.max(self.valley_selector.max_applied_log_count);
        (self.gossip.is_ledger_large() && self.replica.count_logs() as usize > count).then_some(count)
    }

    fn compute_valley_limits(&self) -> ValleyLimits {
        let is_overloaded = self.gossip.is_low_traffic() && self.replica.count_lag_entries() > 0;
        ValleyLimits {
            max_applied_log_count: if is_overloaded { 0 } else { self.valley_selector.max_applied_log_count },
            max_followed_log_count: self
                .gossip
                .find_max_followed_count(&self.replica)
                .min(self.find_near_log_count().unwrap_or(usize::MAX)),
        }
    }

    /// Returns whether the roster has changed since the last call.
    fn update_valley_order(&mut self) -> bool {
        let (replica, selector) = (&self.replica, &mut self.valley_selector);
        let valleys = replica.get_directory().get_valleys();
        let roster_size = valleys.list_valleys().map(|(_, it)| it.logs.len()).sum::<usize>() + valleys.count_moves();
        if std::mem::replace(&mut selector.roster_size, roster_size) == roster_size {
            return false;
        }
        let own_valley = replica.get_own_log().and_then(|id| valleys.find_valley(id));
        self.gossip.update_roster(replica);
        selector.order = valleys.list_valleys().map(|(valley, _)| valley).collect();
        selector.order.sort_by_cached_key(|&valley| {
            let measure_distance = |own_valley| self.gossip.valley_centres.measure_squared_distance(own_valley, valley);
            let squared_distance = own_valley.and_then(measure_distance).unwrap_or(f64::MAX);
            let is_nearby = self.consensus.list_committees().get(usize::from(valley)).is_some_and(|it| it.is_nearby());
            // The bits of non-negative floats have their order.
            (Some(valley) != own_valley, squared_distance.to_bits(), !is_nearby)
        });
        self.replica.mark_distant_valleys(&self.valley_selector.order);
        true
    }

    /// `time` is `None` outside a commit. No delay ends then.
    pub(super) fn select_valley_states(&mut self, time: Option<i64>) {
        let Some(own_log) = self.replica.get_own_log() else { return };
        let (is_first_selection, has_new_logs) = (self.valley_selector.order.is_empty(), self.update_valley_order());
        // A start loses the measurements. Following the distant valleys until there are new ones would replay all of them.
        if is_first_selection && self.replica.list_log_ids().any(|log| !self.replica.has_totals(log)) {
            self.assume_large_ledger();
        }
        let (directory, limits) = (self.replica.get_directory(), self.compute_valley_limits());
        // Any other valley needs the quorum sets in statements to judge a certificate.
        let valleys = directory.get_valleys().list_valleys().take(self.consensus.list_committees().len());
        let has_short_certificates = Vec::from_iter(valleys.map(|(valley, _)| self.has_short_certificates(valley)));
        let (valleys, selector) = (directory.get_valleys(), &mut self.valley_selector);
        let is_required = |valley| {
            !directory.can_write_format(LedgerFormat::VERSION_4)
                || valleys.find_valley(own_log) == Some(valley)
                || self.consensus.is_voting_on(valley, &self.replica, &self.store)
        };
        let count_logs = |&valley: &ValleyIndex| valleys.get_valley(valley).logs.len();
        let (required, optional) = selector.order.iter().partition::<Vec<ValleyIndex>, _>(|&&it| is_required(it));
        let mut log_count = required.iter().map(count_logs).sum::<usize>();
        required.iter().for_each(|valley| _ = selector.change_times.remove(valley));
        let mut targets = Vec::from_iter(required.into_iter().map(|valley| (valley, ValleyState::Applied)));
        for valley in optional {
            log_count += count_logs(&valley);
            let forced_state = selector.forced_states.get(&valleys.get_valley(valley).name).copied();
            let selected = forced_state.unwrap_or(match log_count {
                _ if log_count > limits.max_followed_log_count
                    && has_short_certificates.get(usize::from(valley)) == Some(&true) =>
                {
                    ValleyState::Certified
                }
                _ if log_count > limits.max_applied_log_count => ValleyState::Followed,
                _ => ValleyState::Applied,
            });
            let is_applied = match is_first_selection {
                true => find_stored_kind(valley, &self.replica).unwrap_or(selected == ValleyState::Applied),
                false => self.replica.get_valley_target(valley) == ValleyState::Applied,
            };
            let is_delayed = is_applied != (selected == ValleyState::Applied)
                && !selector.is_reconfigured
                && forced_state.is_none()
                && find_stored_kind(valley, &self.replica).is_some()
                && time.is_none_or(|time| {
                    time.abs_diff(*selector.change_times.entry(valley).or_insert(time)) < CONVERSION_DELAY_S
                });
            if !is_delayed {
                selector.change_times.remove(&valley);
            }
            let current = if is_applied { ValleyState::Applied } else { ValleyState::Followed };
            targets.push((valley, if is_delayed { current } else { selected }));
        }
        selector.is_reconfigured = false;
        self.gossip.has_distant_valleys =
            self.find_near_log_count().is_some() && targets.iter().any(|&(_, target)| target == ValleyState::Certified);
        for (valley, target) in targets {
            if has_new_logs || target != self.replica.get_valley_target(valley) {
                self.valley_selector.distant_signers = None;
                self.replica.set_valley_target(valley, target);
            }
        }
    }
}
