//! Compares the balance that a phone shows with the office's books.

use cowbridge_audit::Metrics;
use cowbridge_office::Balances;
use cowbridge_phone::Phone;
use cowbridge_protocol::{DriverId, ReceiptTerms};

use crate::OfficeClerk;

impl OfficeClerk {
    /// The phone rightly deducts payments that the office has not booked, such as those in a withheld log. It counts
    /// their unused part only while it relies on a report of that log, so any amount of that part is accepted.
    pub(crate) fn compare_wallet(
        &mut self,
        (phone, driver): (&Phone, DriverId),
        time: i64,
        metrics: &mut Metrics,
    ) -> anyhow::Result<()> {
        let (office_wh, node) = (Balances::new(&mut self.office).sum_usable_wh(driver).ok(), self.office.get_node());
        let (mut unbooked_wh, mut returned_wh) = (0, 0);
        for stored in phone.list_receipts()? {
            let ReceiptTerms { charger, sequence, paid_wh, .. } = stored.receipt.terms;
            if node.is_active(charger) && sequence >= node.get_replica().get_final_length(charger) {
                unbooked_wh += i64::from(paid_wh);
                returned_wh += stored.delivery.map_or(0, |delivery| i64::from(delivery.returned_wh));
            }
        }
        let surplus_wh = office_wh.map(|office_wh| phone.get_balance(time).get_total_wh() + unbooked_wh - office_wh);
        let is_match = surplus_wh.is_some_and(|surplus_wh| (0..=returned_wh).contains(&surplus_wh));
        metrics.add("wallets.compared", 1);
        metrics.add("wallets.with_unbooked_payments", (unbooked_wh > 0).into());
        metrics.add("wallets.mismatched", (!is_match).into());
        Ok(())
    }
}
