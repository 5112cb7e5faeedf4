//! The latest statement of each signer that some charger wants to hear from.
//!
//! A charger wants the members of its possible quorums. That interest spreads through summaries, ageing as it goes,
//! and statements flow back along it. Chargers that nobody trusts publish nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use cowbridge_protocol::{ChargerId, MAX_CHARGER_COUNT, Proof, Statement, StatementEncoder};
use serde::{Deserialize, Serialize};

use crate::{Message, Salt};

const HOUR_S: i64 = 3_600;
/// Longer than news needs to cross the sparsest known network.
const MAX_INTEREST_AGE_HOURS: u16 = 180 * 24;
/// Anyone can claim an interest, so signers that the charger of the contact does not want itself get only this fraction
/// of the bytes for statements, and only this many of their statements are kept.
const RELAYED_SHARE_DIVISOR: usize = 16;
const MAX_RELAYED_COUNT: usize = 128;
/// Newer statements could displace the same signers for good. So ranges of this many signers are exempt in rotation, each
/// for long enough to cross the network.
const EXEMPT_SIGNER_COUNT: ChargerId = 64;
const EXEMPTION_PERIOD_S: i64 = 4 * 24 * HOUR_S;

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct StatementPosition {
    pub signer: ChargerId,
    /// 0 if no statement is held.
    pub counter: u32,
    pub fingerprint: u8,
    /// Since a charger last wanted this signer; 0 if the charger of this contact does.
    pub interest_age_hours: u16,
}

#[derive(Clone)]
struct Slot {
    statement: Option<Arc<Statement>>,
    interest_time: i64,
}

pub enum Insertion {
    New,
    /// Stale, a duplicate, or wanted by nobody.
    Ignored,
    Conflict(Proof),
}

#[derive(Clone, Default)]
pub struct Board {
    slots: BTreeMap<ChargerId, Slot>,
}

fn compute_fingerprint(statement: &Statement, salt: &Salt) -> u8 {
    salt.compute_fingerprint(&statement.as_bytes()[statement.get_body().len()..])
}

impl Board {
    pub fn get_statement(&self, signer: ChargerId) -> Option<&Arc<Statement>> {
        self.slots.get(&signer)?.statement.as_ref()
    }

    pub fn list_statements(&self) -> impl Iterator<Item = &Arc<Statement>> {
        self.slots.values().filter_map(|slot| slot.statement.as_ref())
    }

    pub fn is_wanted(&self, signer: ChargerId) -> bool {
        self.slots.contains_key(&signer)
    }

    pub fn note_interest(&mut self, signer: ChargerId, time: i64) {
        let slot = self.slots.entry(signer).or_insert(Slot { statement: None, interest_time: time });
        slot.interest_time = slot.interest_time.max(time);
    }

    /// Asks for the statements of `signer` with the low priority of an interest that is only relayed.
    pub fn note_weak_interest(&mut self, signer: ChargerId, time: i64) {
        self.note_interest(signer, time - HOUR_S);
    }

    /// Adopts the interest in a peer's summary.
    pub fn merge_interest(&mut self, positions: &[StatementPosition], time: i64) {
        for position in positions.iter().filter(|position| (position.signer as usize) < MAX_CHARGER_COUNT) {
            self.note_interest(position.signer, time - i64::from(position.interest_age_hours) * HOUR_S);
        }
    }

    /// Forgets signers that nobody has wanted for long and the oldest relayed statements, and lists the signers.
    pub fn summarize(&mut self, time: i64, salt: &Salt) -> Vec<StatementPosition> {
        self.slots.retain(|_, slot| time - slot.interest_time <= i64::from(MAX_INTEREST_AGE_HOURS) * HOUR_S);
        let range_count = self.slots.last_key_value().map_or(0, |(signer, _)| signer / EXEMPT_SIGNER_COUNT) + 1;
        let exempt_range = (time / EXEMPTION_PERIOD_S).rem_euclid(range_count.into()) as ChargerId;
        let mut relayed = Vec::from_iter(
            self.slots.iter_mut().filter(|(_, slot)| slot.interest_time < time && slot.statement.is_some()),
        );
        relayed.sort_by_key(|(_, slot)| Reverse(slot.statement.as_ref().map(|statement| statement.counter)));
        for (signer, slot) in relayed.into_iter().skip(MAX_RELAYED_COUNT) {
            slot.statement.take_if(|_| signer / EXEMPT_SIGNER_COUNT != exempt_range);
        }
        let summarize_slot = |(&signer, slot): (&ChargerId, &Slot)| StatementPosition {
            signer,
            counter: slot.statement.as_ref().map_or(0, |statement| statement.counter),
            fingerprint: slot.statement.as_ref().map_or(0, |statement| compute_fingerprint(statement, salt)),
            interest_age_hours: ((time - slot.interest_time).max(0) as u64).div_ceil(HOUR_S as u64) as u16,
        };
        self.slots.iter().map(summarize_slot).collect()
    }

    pub fn insert(&mut self, statement: &Arc<Statement>) -> Insertion {
        let Some(slot) = self.slots.get_mut(&statement.signer) else { return Insertion::Ignored };
        match &slot.statement {
            Some(held) if held.counter >= statement.counter => {
                Proof::from_statements(held, statement).map_or(Insertion::Ignored, Insertion::Conflict)
            }
            _ => {
                slot.statement = Some(statement.clone());
                Insertion::New
            }
        }
    }

    /// Passes the statements that a peer with `positions` lacks to `send`, until their codings fill `budget_bytes`: the
    /// most wanted first, and of those the stalest. `send` returns whether it has sent the message.
    pub(crate) fn send_statements(
        &self,
        positions: &[StatementPosition],
        salt: &Salt,
        budget_bytes: usize,
        mut send: impl FnMut(&Message) -> bool,
    ) {
        let mut candidates: Vec<_> = positions
            .iter()
            .filter_map(|position| {
                let statement = self.get_statement(position.signer)?;
                let staleness = statement.counter.checked_sub(position.counter)?;
                let is_news = staleness > 0 || compute_fingerprint(statement, salt) != position.fingerprint;
                is_news.then_some((position.interest_age_hours, staleness, statement))
            })
            .collect();
        candidates.sort_by_key(|&(age_hours, staleness, _)| (age_hours.div_ceil(24), Reverse(staleness)));
        let (mut total_bytes, mut relayed_bytes) = (0, 0);
        let mut encoder = StatementEncoder::default();
        for (age_hours, _, statement) in candidates {
            let is_relayed = age_hours > 0;
            // One statement always goes, or a small window would never finalize anything.
            let bytes_left = if total_bytes == 0 { usize::MAX } else { budget_bytes.saturating_sub(total_bytes) };
            if is_relayed && relayed_bytes > budget_bytes / RELAYED_SHARE_DIVISOR
                || StatementEncoder::count_copied_bytes(statement) > bytes_left
            {
                continue;
            }
            let mut send_within_budget = |byte_count: usize, message: Message| {
                let is_sent = byte_count <= bytes_left && send(&message);
                if is_sent {
                    total_bytes += byte_count;
                    relayed_bytes += if is_relayed { byte_count } else { 0 };
                }
                is_sent
            };
            let send_coding = |coding: Vec<u8>| send_within_budget(coding.len(), Message::CodedStatement(coding));
            if encoder.send_statement(statement, send_coding).is_none() {
                send_within_budget(statement.as_bytes().len(), Message::Statement(statement.as_bytes().to_vec()));
            }
        }
    }
}
