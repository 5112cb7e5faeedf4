//! Steps shared by the scenarios that this crate builds.

use crate::{Scenario, Topup};

impl Scenario {
    /// Sorts every table by time, keeping the order of equal times.
    pub fn sort_by_time(&mut self) {
        self.contacts.sort_by_key(|row| row.time);
        self.topups.sort_by_key(|row| row.time);
        self.history.sort_by_key(|row| row.time);
        self.plans.sort_by_key(|row| row.time);
        self.online_contacts.sort_by_key(|row| row.time);
        self.faults.sort_by_key(|row| row.time);
        self.tariffs.sort_by_key(|row| row.time);
    }

    /// Replaces `topups`. Every driver opens with `topup_wh` and, just before a plug-in, buys as much again (or the
    /// request, if larger) when the request would leave less than half of that. `contacts` must be sorted.
    pub(crate) fn derive_topups(&mut self, topup_wh: u32) {
        let driver_count = self.driver_ids.len();
        self.topups = (0..driver_count as u32).map(|driver| Topup { time: 0, driver, amount_wh: topup_wh }).collect();
        let mut balances_wh = vec![i64::from(topup_wh); driver_count];
        for contact in self.contacts.iter().filter(|contact| contact.requested_wh > 0) {
            let balance_wh = &mut balances_wh[contact.driver as usize];
            if *balance_wh - i64::from(contact.requested_wh) < i64::from(topup_wh / 2) {
                let amount_wh = topup_wh.max(contact.requested_wh);
                self.topups.push(Topup { time: (contact.time - 1).max(0), driver: contact.driver, amount_wh });
                *balance_wh += i64::from(amount_wh);
            }
            *balance_wh -= i64::from(contact.delivered_wh);
        }
    }
}
