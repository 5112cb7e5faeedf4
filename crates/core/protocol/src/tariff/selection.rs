//! How a log states the rate of its payments.
//!
//! A selection holds until the next one or the end of its block. So a block can be read by itself, and no state of a
//! log depends on tariffs.

use serde::{Deserialize, Serialize};

use crate::{Entry, Operation, RecordNumber};

/// A rate index in the record that defines a tariff.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct RateId {
    pub record: RecordNumber,
    pub index: u32,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum RateSelection {
    Base,
    Cited(RateId),
    /// Names the record by its index among the block's `Cited` selections.
    Repeated {
        citation_index: u32,
        index: u32,
    },
}

/// The selections in a prefix of one block.
#[derive(Clone, Debug, Default)]
pub struct BlockRates {
    cited_records: Vec<RecordNumber>,
    selected: Option<RateId>,
}

impl BlockRates {
    /// Takes the block's next entry. Its last selection also applies to its own payment.
    pub fn push_entry(&mut self, entry: &Entry) {
        for operation in &entry.operations {
            let &Operation::SelectRate(selection) = operation else { continue };
            self.selected = match selection {
                RateSelection::Base => None,
                RateSelection::Cited(id) => {
                    self.cited_records.push(id.record);
                    Some(id)
                }
                RateSelection::Repeated { citation_index, index } => {
                    self.cited_records.get(citation_index as usize).map(|&record| RateId { record, index })
                }
            };
        }
    }

    /// Returns `None` for the base price.
    pub fn get_selected(&self) -> Option<RateId> {
        self.selected
    }

    /// Returns the shortest equivalent of `selection` in the next entry, or `None` if it changes nothing.
    pub fn abbreviate_selection(&self, selection: RateSelection) -> Option<RateSelection> {
        match selection {
            RateSelection::Base if self.selected.is_none() => None,
            RateSelection::Cited(id) if self.selected == Some(id) => None,
            RateSelection::Cited(RateId { record, index }) => {
                let position = self.cited_records.iter().position(|&cited| cited == record);
                Some(position.map_or(selection, |it| RateSelection::Repeated { citation_index: it as u32, index }))
            }
            _ => Some(selection),
        }
    }
}
