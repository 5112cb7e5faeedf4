//! The payloads of the records that give chargers a tariff, or their hosts a payout rate.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ChargerId;
use crate::MAX_TARIFF_DELAY_S;
use crate::codec::encode;

/// A set of chargers, in at most one bit per enrolled charger.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum ChargerList {
    /// Per run of consecutive indexes, the gap before it and its length.
    Runs(Vec<(u32, u32)>),
    /// Least significant bit first.
    Bitmap(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl ChargerList {
    /// Selects the shorter encoding.
    pub fn new(chargers: &BTreeSet<ChargerId>) -> Self {
        let mut bitmap = vec![0_u8; chargers.last().map_or(0, |last| last.to_index() / 8 + 1)];
        let (mut runs, mut end) = (Vec::<(u32, u32)>::new(), 0);
        for &ChargerId(index) in chargers {
            bitmap[index as usize / 8] |= 1 << (index % 8);
            match runs.last_mut().filter(|_| index == end) {
                Some((_, length)) => *length += 1,
                None => runs.push((index - end, 1)),
            }
            end = index + 1;
        }
        std::cmp::min_by_key(Self::Runs(runs), Self::Bitmap(bitmap), |list| encode(list).len())
    }

    pub fn contains(&self, ChargerId(index): ChargerId) -> bool {
        match self {
            Self::Bitmap(bitmap) => bitmap.get(index as usize / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1),
            Self::Runs(runs) => {
                let mut offset = index;
                for &(gap, length) in runs {
                    match offset.checked_sub(gap) {
                        None => return false,
                        Some(rest) if rest < length => return true,
                        Some(rest) => offset = rest - length,
                    }
                }
                false
            }
        }
    }
}

/// Of the assignments that have started and cover a connector, the highest record number stands.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct TariffAssignment {
    /// `None` ends the earlier assignments.
    pub name: Option<String>,
    pub signing_time: i64,
    pub start_time: i64,
    /// `None` sets the *default tariff*, which applies wherever no other one is assigned.
    pub chargers: Option<ChargerList>,
    /// 0 for all connectors.
    pub connector: u16,
}

/// Payout rates that replace those of the tariffs and of the base price. Of the records that have started and name a
/// charger, the highest number stands.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct HostPayouts {
    pub start_time: i64,
    /// Each rate in minor units per kWh, with the chargers of its hosts. `None` ends their rate.
    pub rates: Vec<(Option<u32>, ChargerList)>,
}

/// Makes wallets sign the dates of their payments around a change of the base payout or the VAT rate, which no record
/// states. A signed sale bounds the dates of all later ones in its log, so the period need not last.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SigningPeriod {
    pub change_time: i64,
    pub end_time: i64,
}

impl SigningPeriod {
    /// The period lasts until every wallet can have heard of it.
    pub fn new(change_time: i64, signing_time: i64) -> Self {
        Self { change_time, end_time: change_time.max(signing_time).saturating_add(MAX_TARIFF_DELAY_S) }
    }

    /// It includes the time before the change in which a charger could hold back an entry that it has dated later.
    pub fn contains(self, time: i64) -> bool {
        (self.change_time.saturating_sub(MAX_TARIFF_DELAY_S)..=self.end_time).contains(&time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_holds_exactly_its_chargers_in_at_most_one_bit_each() {
        type Predicate = fn(u32) -> bool;
        let predicates: [(Predicate, usize); 4] = [
            (|_| false, 2),
            (|index| index == 17_000, 6),
            (|index| (5..9_000).contains(&index) || index == 9_001, 7),
            (|index| index.wrapping_mul(2_654_435_761) >> 31 == 1, 2_253),
        ];
        for (is_included, max_bytes) in predicates {
            let list = ChargerList::new(&ChargerId::range(0..18_000).filter(|id| is_included(id.0)).collect());
            assert!(ChargerId::range(0..18_000).all(|id| list.contains(id) == is_included(id.0)));
            assert!(!list.contains(ChargerId::MAX) && encode(&list).len() <= max_bytes, "max_bytes={max_bytes}");
        }
    }
}
