//! The latest statements of the signers that some charger requests.
//!
//! A charger requests the members of its possible quorums. That interest spreads through summaries, ageing as it goes,
//! and statements flow back along it. Chargers that nobody trusts publish nothing.

use std::cmp::Reverse;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, HOUR_S, MAX_CHARGER_COUNT, Proof, Scope, Statement, prefetch_value};
use serde::{Deserialize, Serialize};

use crate::Salt;
use crate::policy::LIMITS;

/// Longer than updates need to cross the sparsest known network.
const MAX_INTEREST_AGE_HOURS: u16 = 180 * 24;
/// Anyone can claim an interest, so the statements that the charger of the contact does not request itself are bounded.
/// The bound holds the validators of a regional plan: a quarter of the chargers, with about 4 kB each.
const RELAYED_BYTES_PER_LOG: usize = 1_152;
const MIN_RELAYED_BYTES: usize = 2 << 20;
/// See [`StatementPosition::request_distant_signer`].
const DISTANT_INTEREST_AGE_HOURS: u16 = 1;
/// Newer statements could displace the same signers for good. So ranges of this many signers are exempt in rotation,
/// each for long enough to cross the network.
const EXEMPT_SIGNER_COUNT: u32 = 64;
const EXEMPTION_PERIOD_S: i64 = 4 * 24 * HOUR_S;
/// A statement is oversized if it exceeds both this multiple of the median and this many bytes.
const OVERSIZE_RATIO: usize = 4;
const MIN_OVERSIZE_BYTES: usize = 4 * 1_024;
/// However short the window, one unusual statement of at most this size goes. It covers every log at full size.
const GUARANTEED_STATEMENT_BYTES: usize = 12 * 1_024;
/// A download ranks a statement with a longer lead, or one whose signer is new to the phone, like one with this lead.
const MAX_RANKED_LEAD_MINUTES: u32 = 7 * 24 * 60;
/// See [`StatementCache::remove_repeated_claims`].
const MIN_REPEATED_LEAD_MINUTES: u32 = 3 * 24 * 60;
/// Added to the time since a statement's arrival, so that the lead orders those that have just arrived.
const MIN_RANKED_AGE_S: u64 = 3_600;

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct StatementPosition {
    pub signer: ChargerId,
    pub scope: Scope,
    /// 0 if no statement is held.
    pub counter: u32,
    pub fingerprint: u8,
    /// Since a charger last requested this signer; 0 if the charger of this contact does.
    pub interest_age_hours: u16,
}

impl StatementPosition {
    /// Returns the position of a charger that requests the primary statement of `signer`, and holds none.
    pub fn request_signer(signer: ChargerId) -> Self {
        Self { signer, ..Self::default() }
    }

    /// The same for a validator of a valley that the charger holds as certified. It only relays the statement to the
    /// office.
    pub fn request_distant_signer(signer: ChargerId) -> Self {
        Self { signer, interest_age_hours: DISTANT_INTEREST_AGE_HOURS, ..Self::default() }
    }

    /// It holds only at a charger with distant valleys, and in the summaries of its contacts.
    pub fn is_distant(&self) -> bool {
        self.interest_age_hours == DISTANT_INTEREST_AGE_HOURS
    }

    /// Removes the requests of distant signers from `positions`, and returns them as usual ones, for a flight of their
    /// own.
    pub fn extract_distant_signers(positions: &mut Vec<Self>) -> Vec<Self> {
        let distant = positions.extract_if(.., |position| position.is_distant());
        distant.map(|position| Self { interest_age_hours: 0, ..position }).collect()
    }
}

#[derive(Clone)]
struct Slot {
    /// See [`pack_key`].
    key: u32,
    statement: Option<Arc<Statement>>,
    interest_time: i64,
    /// When `statement` reached this charger. A phone does not set it.
    arrival_time: i64,
    /// The counter of the first cached statement with the claims of `statement`. A phone does not set it.
    change_counter: u32,
}

pub enum Insertion {
    New,
    /// Stale, a duplicate, or requested by nobody.
    Ignored,
    Conflict(Proof),
}

#[derive(Clone, Default)]
pub struct StatementCache {
    /// Sorted by key.
    slots: Vec<Slot>,
}

/// Returns a number that orders statements by signer, then scope.
pub(crate) fn pack_key(signer: ChargerId, scope: Scope) -> u32 {
    signer.0 << 1 | scope as u32
}

pub(crate) fn unpack_key(key: u32) -> (ChargerId, Scope) {
    (ChargerId(key >> 1), Scope::BOTH[key as usize & 1])
}

fn compute_fingerprint(statement: &Statement, salt: &Salt) -> u8 {
    // The signer can reuse the first half of a signature, but the second then depends on the body.
    salt.compute_fingerprint(statement.get_signature().as_bytes().last_chunk().expect("a signature has 64 bytes"))
}

impl StatementCache {
    fn find_index(&self, signer: ChargerId, scope: Scope) -> Result<usize, usize> {
        self.slots.binary_search_by_key(&pack_key(signer, scope), |slot| slot.key)
    }

    /// Peers usually list the same signers, so `hint`, the index of `position` in a summary, spares the search.
    #[inline]
    fn find_hinted_index(&self, position: &StatementPosition, hint: usize) -> Option<usize> {
        match self.slots.get(hint).is_some_and(|slot| slot.key == pack_key(position.signer, position.scope)) {
            true => Some(hint),
            false => self.find_index(position.signer, position.scope).ok(),
        }
    }

    pub fn get_statement(&self, signer: ChargerId, scope: Scope) -> Option<&Arc<Statement>> {
        self.slots[self.find_index(signer, scope).ok()?].statement.as_ref()
    }

    pub fn list_statements(&self) -> impl Iterator<Item = &Arc<Statement>> {
        self.slots.iter().filter_map(|slot| slot.statement.as_ref())
    }

    fn prefetch_statements(&self) {
        self.list_statements().for_each(|statement| prefetch_value::<Statement>(statement));
    }

    pub fn is_requested(&self, signer: ChargerId, scope: Scope) -> bool {
        self.find_index(signer, scope).is_ok()
    }

    pub fn note_interest(&mut self, signer: ChargerId, scope: Scope, time: i64) {
        match self.find_index(signer, scope) {
            Ok(index) => self.slots[index].interest_time = self.slots[index].interest_time.max(time),
            Err(index) => self.slots.insert(
                index,
                Slot {
                    key: pack_key(signer, scope),
                    statement: None,
                    interest_time: time,
                    arrival_time: time,
                    change_counter: 0,
                },
            ),
        }
    }

    /// Requests statements with the low priority of an interest that is only relayed.
    pub fn note_weak_interest(&mut self, signer: ChargerId, scope: Scope, time: i64) {
        self.note_interest(signer, scope, time - HOUR_S);
    }

    /// Adopts the interest in a peer's summary.
    pub fn merge_interest(&mut self, positions: &[StatementPosition], time: i64) {
        self.slots.reserve_exact(positions.len().saturating_sub(self.slots.len()));
        for (hint, position) in
            positions.iter().filter(|position| position.signer.to_index() < MAX_CHARGER_COUNT).enumerate()
        {
            let time = time - i64::from(position.interest_age_hours) * HOUR_S;
            match self.find_hinted_index(position, hint) {
                Some(index) => self.slots[index].interest_time = self.slots[index].interest_time.max(time),
                None => self.note_interest(position.signer, position.scope, time),
            }
        }
    }

    /// Forgets signers that nobody has requested for long and the oldest relayed statements, and lists the signers.
    pub fn summarize(&mut self, log_count: usize, time: i64, salt: &Salt) -> Vec<StatementPosition> {
        self.slots.retain(|slot| time - slot.interest_time <= i64::from(MAX_INTEREST_AGE_HOURS) * HOUR_S);
        self.prefetch_statements();
        self.evict_relayed_statements(MIN_RELAYED_BYTES.max(log_count * RELAYED_BYTES_PER_LOG), time);
        self.list_positions(time, salt)
    }

    /// Like [`Self::summarize`], but forgets nothing.
    pub fn list_positions(&self, time: i64, salt: &Salt) -> Vec<StatementPosition> {
        let summarize_slot = |slot: &Slot| StatementPosition {
            signer: unpack_key(slot.key).0,
            scope: unpack_key(slot.key).1,
            counter: slot.statement.as_ref().map_or(0, |statement| statement.counter),
            fingerprint: slot.statement.as_ref().map_or(0, |statement| compute_fingerprint(statement, salt)),
            interest_age_hours: ((time - slot.interest_time).max(0) as u64).div_ceil(HOUR_S as u64) as u16,
        };
        self.slots.iter().map(summarize_slot).collect()
    }

    fn evict_relayed_statements(&mut self, max_bytes: usize, time: i64) {
        let find_range = |(ChargerId(signer), _)| signer / EXEMPT_SIGNER_COUNT;
        let range_count = self.slots.last().map_or(0, |slot| find_range(unpack_key(slot.key))) + 1;
        let exempt_range = (time / EXEMPTION_PERIOD_S).rem_euclid(range_count.into()) as u32;
        let is_evictable =
            |slot: &&mut Slot| slot.interest_time < time && find_range(unpack_key(slot.key)) != exempt_range;
        let mut relayed = Vec::from_iter(self.slots.iter_mut().filter(is_evictable).map(|slot| &mut slot.statement));
        if relayed
            .iter()
            .flat_map(|statement| statement.iter())
            .map(|statement| statement.as_bytes().len())
            .sum::<usize>()
            <= max_bytes
        {
            return;
        }
        relayed.sort_by_cached_key(|statement| Reverse(statement.as_ref().map(|statement| statement.counter)));
        let mut bytes_left = max_bytes;
        for statement in relayed {
            statement.take_if(|statement| {
                bytes_left.checked_sub(statement.as_bytes().len()).map(|rest| bytes_left = rest).is_none()
            });
        }
    }

    /// For a phone. It keeps no history of the signer, and so does not read the statement that it replaces.
    pub fn insert(&mut self, statement: &Arc<Statement>) -> Insertion {
        self.replace_statement(statement, |_| {})
    }

    /// For a charger. It also notes `time`, and whether the claims have changed.
    pub fn insert_arrival(&mut self, statement: &Arc<Statement>, time: i64) -> Insertion {
        self.replace_statement(statement, |slot| {
            slot.arrival_time = time;
            if slot.statement.as_ref().is_none_or(|held| !held.has_same_claims(statement)) {
                slot.change_counter = statement.counter;
            }
        })
    }

    /// Calls `update_slot` before a new `statement` replaces the held one.
    fn replace_statement(&mut self, statement: &Arc<Statement>, update_slot: impl FnOnce(&mut Slot)) -> Insertion {
        let Ok(index) = self.find_index(statement.signer, statement.scope) else { return Insertion::Ignored };
        let slot = &mut self.slots[index];
        match &slot.statement {
            Some(held) if held.counter >= statement.counter => {
                Proof::from_statements(held, statement).map_or(Insertion::Ignored, Insertion::Conflict)
            }
            _ => {
                update_slot(slot);
                slot.statement = Some(statement.clone());
                Insertion::New
            }
        }
    }

    /// Removes the `positions` whose statement has the claims of the cached one, and is less than three days older. An
    /// idle validator signs once a day, and every party would verify that.
    pub fn remove_repeated_claims(&self, positions: &mut Vec<StatementPosition>) {
        positions.retain(|position| {
            let slot = self.find_index(position.signer, position.scope).ok().map(|index| &self.slots[index]);
            slot.and_then(|slot| Some((slot.change_counter, slot.statement.as_ref()?.counter))).is_none_or(
                |(change_counter, counter)| {
                    !(change_counter..counter).contains(&position.counter)
                        || counter - position.counter >= MIN_REPEATED_LEAD_MINUTES
                },
            )
        });
    }

    /// Lists the statements that a peer with `positions` lacks, each with its lead in minutes: the most recently
    /// requested first, and of those the ones that gain most per byte.
    pub fn select_statement_batch(
        &self,
        positions: &[StatementPosition],
        salt: &Salt,
        window_bytes: usize,
    ) -> Vec<(u32, &Arc<Statement>)> {
        let compute_rank =
            |lead, statement: &Statement, _| (u64::from(lead) << 16) / statement.estimate_coded_bytes() as u64;
        self.plan_ranked_flight(positions, salt, window_bytes, compute_rank)
    }

    /// Like [`Self::select_statement_batch`], for a phone that passes them on. The next charger is likeliest to lack
    /// the statements that arrived here last, so the rank is the lead times the signer's weight, divided by the time
    /// since the arrival. See `journal/decisions/gossip/download-order.md`.
    pub fn plan_download_flight(
        &self,
        positions: &[StatementPosition],
        salt: &Salt,
        window_bytes: usize,
        time: i64,
        get_weight: impl Fn(ChargerId) -> u8,
    ) -> Vec<(u32, &Arc<Statement>)> {
        let compute_rank = |lead: u32, statement: &Statement, arrival_time| {
            (u64::from(lead.min(MAX_RANKED_LEAD_MINUTES) + 1) << 32) * u64::from(get_weight(statement.signer))
                / time.abs_diff(arrival_time).saturating_add(MIN_RANKED_AGE_S)
        };
        self.plan_ranked_flight(positions, salt, window_bytes, compute_rank)
    }

    /// Lists the statements of usual size that a peer with `positions` holds too, each with the age of the interest in it.
    pub fn list_common_statements(&self, positions: &[StatementPosition], salt: &Salt) -> Vec<(u16, &Arc<Statement>)> {
        let find_common = |(hint, position): (usize, &StatementPosition)| {
            let statement = self.slots[self.find_hinted_index(position, hint)?].statement.as_ref()?;
            let is_common = statement.counter == position.counter
                && compute_fingerprint(statement, salt) == position.fingerprint
                && statement.estimate_coded_bytes() <= GUARANTEED_STATEMENT_BYTES;
            is_common.then_some((position.interest_age_hours, statement))
        };
        positions.iter().enumerate().filter_map(find_common).collect()
    }

    /// `compute_rank` takes the lead, the statement and its arrival time. The highest rank goes first.
    fn plan_ranked_flight(
        &self,
        positions: &[StatementPosition],
        salt: &Salt,
        window_bytes: usize,
        compute_rank: impl Fn(u32, &Statement, i64) -> u64,
    ) -> Vec<(u32, &Arc<Statement>)> {
        let find_newer = |(hint, position): (usize, &StatementPosition)| {
            let slot = &self.slots[self.find_hinted_index(position, hint)?];
            let statement = slot.statement.as_ref()?;
            let lead = statement.counter.checked_sub(position.counter)?;
            let is_new = lead > 0 || compute_fingerprint(statement, salt) != position.fingerprint;
            let lead = if position.counter == 0 { u32::MAX } else { lead };
            is_new.then(|| {
                (position.interest_age_hours, compute_rank(lead, statement, slot.arrival_time), lead, statement)
            })
        };
        self.prefetch_statements();
        let mut candidates = Vec::from_iter(positions.iter().enumerate().filter_map(find_newer));
        candidates.sort_by_key(|&(age_hours, rank, ..)| (age_hours.div_ceil(24), Reverse(rank)));
        let max_usual_bytes = std::cell::LazyCell::new(|| {
            let mut sizes = Vec::from_iter(self.list_statements().map(|statement| statement.estimate_coded_bytes()));
            let median_index = (sizes.len() - 1) / 2;
            *sizes.select_nth_unstable(median_index).1 * OVERSIZE_RATIO
        });
        let (share_bytes, mut unusual_bytes) = (LIMITS.unusual_statements.scale_bytes(window_bytes), 0);
        candidates.retain(|&(age_hours, .., statement)| {
            let byte_count = statement.estimate_coded_bytes();
            if age_hours == 0 && (byte_count <= MIN_OVERSIZE_BYTES || byte_count <= *max_usual_bytes) {
                return true;
            }
            let fits = unusual_bytes + byte_count <= share_bytes
                || (unusual_bytes == 0 && byte_count <= GUARANTEED_STATEMENT_BYTES);
            unusual_bytes += if fits { byte_count } else { 0 };
            fits
        });
        candidates.into_iter().map(|(.., lead, statement)| (lead, statement)).collect()
    }
}
