//! How a log states the rate of its payments, and whether their drivers have signed it.
//!
//! A selection holds until the next one or the end of its block, so a block can be read by itself. A block's first
//! `SelectSigning` discards its earlier selections of rates, so a log's state needs none from before that.

use serde::{Deserialize, Serialize};

use crate::{Entry, Operation, RecordNumber, SalePricing};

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
///
/// Canonical and stored states hold its encoding, which must never change.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct BlockRates {
    cited_records: Vec<RecordNumber>,
    selected: Option<RateId>,
    has_signing_selection: bool,
    minute_offset: Option<i32>,
}

impl BlockRates {
    /// Takes only the `SelectSigning` of the block's next entry.
    pub fn push_signing(&mut self, entry: &Entry) {
        for operation in &entry.operations {
            let &Operation::SelectSigning { minute_offset } = operation else { continue };
            if !self.has_signing_selection {
                *self = Self { has_signing_selection: true, ..Self::default() };
            }
            self.minute_offset = minute_offset;
        }
    }

    /// Takes the block's next entry. Its last selections also apply to its own payment.
    pub fn push_entry(&mut self, entry: &Entry) {
        self.push_signing(entry);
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

    /// See [`Operation::SelectSigning`].
    pub fn get_minute_offset(&self) -> Option<i32> {
        self.minute_offset
    }

    /// Returns what the driver must have signed for a payment in the last entry, which has `entry_minute`. Returns `None`
    /// if the payment's authorization covers no rate and no date.
    pub fn find_signed_pricing(&self, entry_minute: u32) -> Option<SalePricing> {
        Some(SalePricing { rate: self.selected, minute: entry_minute.wrapping_add_signed(self.minute_offset?) })
    }

    /// Returns the date of a payment in the last entry, which has `entry_minute`.
    pub fn get_sale_minute(&self, entry_minute: u32) -> u32 {
        self.find_signed_pricing(entry_minute).map_or(entry_minute, |pricing| pricing.minute)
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
