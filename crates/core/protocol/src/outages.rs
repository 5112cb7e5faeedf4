//! Periods in which a charger cannot sell. They guide where credit is placed; no validity rule reads them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ChargerId, RecordNumber};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum OutageCause {
    /// By the treasurer.
    Declared,
    /// The office has no signature of the charger since `start_time`, which is long for its traffic.
    Silent,
    /// The charger has reported at `start_time` that none of its connectors works.
    NoConnector,
}

/// When the credit leaves a charger before a long outage.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct OutageRecall {
    /// The office signs its recalls from then on, so that they have arrived by `execution_time`.
    pub signing_time: i64,
    /// The charger executes them from then on, so that a phone still takes the entries along.
    pub execution_time: i64,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Outage {
    pub cause: OutageCause,
    pub start_time: i64,
    /// Exclusive. `None` lasts until a later record omits the outage.
    pub end_time: Option<i64>,
    /// `None` leaves the credit at the charger.
    pub recall: Option<OutageRecall>,
}

impl Outage {
    pub fn has_ended(&self, time: i64) -> bool {
        self.end_time.is_some_and(|end_time| end_time <= time)
    }

    /// Returns the time from which the charger gets no new credit.
    pub fn get_closing_time(&self) -> i64 {
        self.recall.map_or(self.start_time, |recall| recall.execution_time)
    }

    pub fn blocks_credit(&self, time: i64) -> bool {
        self.get_closing_time() <= time && !self.has_ended(time)
    }

    pub fn recalls_credit(&self, time: i64) -> bool {
        self.recall.is_some() && self.blocks_credit(time)
    }
}

/// Per charger, the outages in the highest record number that names it.
#[derive(Clone, Default)]
pub struct Outages(BTreeMap<ChargerId, (RecordNumber, Vec<Outage>)>);

impl Outages {
    pub(crate) fn insert_record(&mut self, number: RecordNumber, changes: &[(ChargerId, Vec<Outage>)]) {
        for (charger, outages) in changes {
            if self.0.get(charger).is_none_or(|&(held_number, _)| held_number < number) {
                self.0.insert(*charger, (number, outages.clone()));
            }
        }
    }

    /// Includes those that have ended or not begun.
    pub fn list_outages(&self, charger: ChargerId) -> &[Outage] {
        self.0.get(&charger).map_or(&[], |(_, outages)| outages)
    }

    /// Returns the outage because of which `charger` gets no new credit at `time`. A declared one has precedence.
    pub fn find_outage(&self, charger: ChargerId, time: i64) -> Option<Outage> {
        let outages = self.list_outages(charger).iter().filter(|outage| outage.blocks_credit(time));
        outages.min_by_key(|outage| outage.cause != OutageCause::Declared).copied()
    }

    /// Lists the outages that have not ended at `time`, by charger.
    pub fn list_current(&self, time: i64) -> impl Iterator<Item = (ChargerId, Outage)> {
        let outages = self.0.iter().flat_map(|(&charger, (_, outages))| outages.iter().map(move |&it| (charger, it)));
        outages.filter(move |(_, outage)| !outage.has_ended(time))
    }

    /// Lists each charger that a record has named, with the number of the one that stands and its outages.
    pub fn list_chargers(&self) -> impl Iterator<Item = (ChargerId, RecordNumber, &[Outage])> {
        self.0.iter().map(|(&charger, (number, outages))| (charger, *number, outages.as_slice()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_record_number_stands_in_any_order_of_arrival() {
        let outage = Outage { cause: OutageCause::Silent, start_time: 10, end_time: None, recall: None };
        let records = [(1, [(ChargerId(0), vec![outage])]), (2, [(ChargerId(0), Vec::new())])];
        for order in [[0, 1], [1, 0]] {
            let mut outages = Outages::default();
            order.into_iter().for_each(|index| outages.insert_record(records[index].0, &records[index].1));
            assert_eq!(outages.find_outage(ChargerId(0), 20), None, "order={order:?}");
        }
    }
}
