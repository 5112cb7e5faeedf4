//! Carries sealed ledger keys, which the phone cannot open.

use cowbridge_protocol::{Directory, VerifyError};
use cowbridge_sync::policy::LIMITS;
use cowbridge_sync::{KeyDelivery, KeyPageOrder, Message, Sender};

use crate::Phone;
use crate::relay::Relay;
use crate::upload_plan::Recipient;

impl Relay {
    /// Sends the pages that the charger requests, and requests those that it offers. A charger whose windows are the
    /// bottleneck gets little more than its own, and is asked for one page.
    pub(crate) fn exchange_keys(
        &mut self,
        sender: &mut Sender,
        directory: &Directory,
        Recipient { charger, summary, salt, .. }: Recipient,
        is_bandwidth_limited: bool,
    ) {
        self.key_pages.evict_replaced_keys(directory);
        let (changes, positions) = (directory.get_key_changes(), &summary.keys);
        let order = KeyPageOrder { directory, charger, salt };
        let is_known =
            |id| changes.find_record(id).is_some_and(|record| summary.records.contains(&record.value.number));
        // A charger cannot request the pages of a change that it has not heard of.
        let new_ids = Vec::from_iter(changes.list_current_changes().map(|it| it.id).filter(|&id| !is_known(id)));
        if charger.is_some() && !(new_ids.is_empty() && positions.is_empty()) {
            let share = if is_bandwidth_limited { LIMITS.relayed_key_pages } else { LIMITS.key_pages };
            let budget_bytes = share.scale_bytes(sender.get_window_bytes());
            self.key_pages.send_pages(sender, order, budget_bytes, |id, it| {
                new_ids.contains(&id) || summary.requests_key(id, it)
            });
        }
        let mut requests = self.key_pages.list_requests(positions, directory);
        if is_bandwidth_limited {
            requests = Vec::from_iter(order.select_request(&requests));
        }
        if !requests.is_empty() {
            sender.send_message(&Message::KeyPositions(requests));
        }
    }
}

impl Phone {
    pub(crate) fn receive_key_delivery(&mut self, delivery: KeyDelivery) -> Result<(), VerifyError> {
        let KeyDelivery { record, pages } = delivery.verify(&self.region.directory)?;
        self.keep_record(record);
        pages.into_iter().for_each(|page| self.relay.key_pages.insert_page(page, &self.region.directory));
        Ok(())
    }
}
