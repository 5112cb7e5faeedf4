//! The chargers of each valley. Quorum sets, digests and gossip all treat a valley's logs together.

use std::collections::BTreeMap;

use crate::ChargerId;

/// Index of a valley, in the order in which one party has learned of them. It never leaves that party.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ValleyIndex(u32);

impl From<ValleyIndex> for usize {
    #[inline]
    fn from(index: ValleyIndex) -> Self {
        index.0 as usize
    }
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct Valley {
    pub name: String,
    /// In the order in which the party has learned of them, so that an index changes only with
    /// [`Valleys::count_moves`].
    pub logs: Vec<ChargerId>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Valleys {
    valleys: Vec<Valley>,
    indexes: BTreeMap<String, ValleyIndex>,
    /// Per charger, its valley and its index in that valley's `logs`.
    positions: Vec<Option<(ValleyIndex, u32)>>,
    move_count: usize,
}

impl Valleys {
    pub(crate) fn assign_charger(&mut self, charger: ChargerId, name: &str) {
        self.positions.resize(self.positions.len().max(charger.to_index() + 1), None);
        if let Some((index, log_index)) = self.positions[charger] {
            let valley = &mut self.valleys[usize::from(index)];
            if valley.name == name {
                return;
            }
            valley.logs.remove(log_index as usize);
            (0..).zip(&valley.logs).for_each(|(log_index, &log)| self.positions[log] = Some((index, log_index)));
            self.move_count += 1;
        }
        let index = *self.indexes.entry(name.into()).or_insert_with(|| {
            self.valleys.push(Valley { name: name.into(), logs: Vec::new() });
            ValleyIndex(self.valleys.len() as u32 - 1)
        });
        let logs = &mut self.valleys[usize::from(index)].logs;
        self.positions[charger] = Some((index, logs.len() as u32));
        logs.push(charger);
    }

    /// Counts how often a log has left its valley. Only one with a contested index does.
    pub fn count_moves(&self) -> usize {
        self.move_count
    }

    pub fn list_valleys(&self) -> impl ExactSizeIterator<Item = (ValleyIndex, &Valley)> + Clone {
        self.valleys.iter().enumerate().map(|(index, valley)| (ValleyIndex(index as u32), valley))
    }

    pub fn get_valley(&self, index: ValleyIndex) -> &Valley {
        &self.valleys[usize::from(index)]
    }

    pub fn find_named_valley(&self, name: &str) -> Option<ValleyIndex> {
        self.indexes.get(name).copied()
    }

    /// Returns `None` for a charger whose enrolment has not arrived.
    #[inline]
    pub fn find_valley(&self, charger: ChargerId) -> Option<ValleyIndex> {
        Some((*self.positions.get(charger.to_index())?)?.0)
    }

    /// Returns the index of `charger` among the logs of `valley`, if it is one of them.
    #[inline]
    pub fn find_log_index(&self, valley: ValleyIndex, charger: ChargerId) -> Option<usize> {
        let (own_valley, index) = (*self.positions.get(charger.to_index())?)?;
        (own_valley == valley).then_some(index as usize)
    }
}
