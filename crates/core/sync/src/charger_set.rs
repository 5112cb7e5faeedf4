//! A set of chargers, as one bit per index.

use cowbridge_protocol::ChargerId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ChargerSet(#[serde(with = "serde_bytes")] Vec<u8>);

impl ChargerSet {
    pub fn contains(&self, charger: ChargerId) -> bool {
        let index = charger.to_index();
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    pub(crate) fn list_chargers(&self) -> impl Iterator<Item = ChargerId> {
        ChargerId::range(0..self.count_bits() as u32).filter(|&charger| self.contains(charger))
    }

    pub(crate) fn count_bits(&self) -> usize {
        self.0.len() * 8
    }

    pub(crate) fn remove_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(byte, removed)| *byte &= !removed);
    }
}

impl Extend<ChargerId> for ChargerSet {
    fn extend<I: IntoIterator<Item = ChargerId>>(&mut self, chargers: I) {
        for index in chargers.into_iter().map(ChargerId::to_index) {
            self.0.resize(self.0.len().max(index / 8 + 1), 0);
            self.0[index / 8] |= 1 << (index % 8);
        }
    }
}

impl FromIterator<ChargerId> for ChargerSet {
    fn from_iter<I: IntoIterator<Item = ChargerId>>(chargers: I) -> Self {
        let mut set = Self::default();
        set.extend(chargers);
        set
    }
}
