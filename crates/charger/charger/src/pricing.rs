//! The price of a sale. The charger's own clock selects it, so no visitor can choose the time of day.

use cowbridge_node::{Outbox, RateReader};
use cowbridge_protocol::{LedgerFormat, Operation, Rate, RateId, RateSelection, Receipt, RecordNumber};
use cowbridge_sync::{ContactError, Message, Quote};

use crate::Charger;

/// How long a quote holds after its rate has ended.
const QUOTE_LIFETIME_S: u64 = 120;

/// The price that a customer was offered.
#[derive(Clone, Copy, Default)]
pub(crate) struct QuotedPrice {
    /// `None` is the base price.
    id: Option<RateId>,
    pub rate: Rate,
    time: i64,
}

impl Charger {
    /// A clock that is before the founding is certainly wrong, and selects the standard price. The entry's date then
    /// selects the version, so that scheduled changes still take effect.
    pub(crate) fn quote_price(&self, connector: u16, time: i64) -> QuotedPrice {
        let directory = self.node.get_replica().get_directory();
        let tariffs =
            directory.can_write_format(LedgerFormat::VERSION_4).then(|| directory.get_charger_tariffs(self.id));
        let id = tariffs.and_then(|tariffs| {
            if time >= directory.get_roster().start_time {
                return tariffs.find_rate_id(connector, time);
            }
            let time = self.node.correct_entry_time(time);
            let (record, tariff) = tariffs.find_tariff(connector, time)?;
            Some(RateId { record, index: tariff.find_standard_index(time)? })
        });
        QuotedPrice { id, rate: id.and_then(|id| directory.get_tariffs().find_rate(id)).unwrap_or_default(), time }
    }

    pub(crate) fn is_quote_valid(&self, price: &QuotedPrice, connector: u16, time: i64) -> bool {
        time.abs_diff(price.time) <= QUOTE_LIFETIME_S || self.quote_price(connector, time).id == price.id
    }

    /// Returns the last operation of a payment's entry. The node omits it if the block has selected that rate already.
    pub(crate) fn draft_rate_selection(&self, price: &QuotedPrice) -> Option<Operation> {
        let selection = price.id.map_or(RateSelection::Base, RateSelection::Cited);
        self.node
            .get_replica()
            .get_directory()
            .get_tariffs()
            .has_definitions()
            .then_some(Operation::SelectRate(selection))
    }

    /// Returns the quote of `price` for a phone that holds `known_records`.
    pub(crate) fn build_quote(&self, price: &QuotedPrice, connector: u16, known_records: &[RecordNumber]) -> Quote {
        let directory = self.node.get_replica().get_directory();
        let time = self.node.correct_entry_time(price.time);
        let deciding_records = directory.get_charger_tariffs(self.id).list_deciding_records(connector, time);
        let numbers = deciding_records.into_iter().map(|(number, _)| number).filter(|it| !known_records.contains(it));
        let records = numbers.filter_map(|number| directory.get_public_record(number).cloned()).collect();
        Quote { rate: price.id, records, receipt_rates: Vec::new() }
    }

    /// Sends `quote` with the rates of `receipts`, unless it is empty. Its records may take half of the rest of the window.
    pub(crate) fn send_quote<'a>(
        &self,
        link: &mut Outbox,
        mut quote: Quote,
        receipts: impl IntoIterator<Item = &'a Receipt>,
    ) -> Result<(), ContactError> {
        let replica = self.node.get_replica();
        let mut reader = RateReader::new(replica, self.id);
        quote.receipt_rates.extend(receipts.into_iter().filter_map(|Receipt { terms, .. }| {
            let id = reader.read_rate_id(terms.sequence).ok()??;
            Some((terms.sequence, replica.get_directory().get_tariffs().find_rate(id)?))
        }));
        if quote == Quote::default() || link.try_send(&Message::Quote(quote.clone()), link.count_remaining_bytes() / 2)
        {
            return Ok(());
        }
        link.send(&Message::Quote(Quote { records: Vec::new(), ..quote }))
    }
}
