//! A charger's end of one contact: the sale, then the node's gossip.

use cowbridge_node::{Contact, Durable, Event};
use cowbridge_protocol::DriverId;
use cowbridge_sync::ContactError;

use crate::Charger;
use crate::sale_exchange::SaleExchange;

/// Where [`ChargerContact::run_step`] has stopped.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Progress {
    /// All complete messages are handled, and the link's output may be sent.
    NeedsInput,
    /// The phone has delivered its updates. The next step commits it.
    Uploaded,
    /// The next step sends the download.
    Committed,
}

/// Holds no reference to the charger, so that many contacts can take turns with it.
pub struct ChargerContact {
    contact: Contact,
    sale: SaleExchange,
    is_commit_next: bool,
    is_greeted: bool,
}

impl ChargerContact {
    pub fn new(charger: &mut Charger, window_bytes: u32, time: i64) -> Result<Self, ContactError> {
        Ok(Self {
            contact: Contact::new(&mut charger.node, window_bytes, time)?,
            sale: SaleExchange::default(),
            is_commit_next: false,
            is_greeted: false,
        })
    }

    pub fn push_input(&mut self, bytes: &[u8]) -> Result<(), ContactError> {
        self.contact.push_input(bytes)
    }

    pub fn take_output(&mut self, durable: Durable) -> Vec<u8> {
        self.contact.take_output(durable)
    }

    #[cfg(feature = "tamper")]
    pub fn get_link(&mut self) -> &mut cowbridge_sync::Link {
        self.contact.get_link()
    }

    pub fn is_gossiping(&self) -> bool {
        self.contact.is_gossiping()
    }

    pub fn is_ledger_exchanged(&self) -> bool {
        self.contact.is_ledger_exchanged()
    }

    pub fn is_done(&self) -> bool {
        self.contact.is_done()
    }

    pub fn get_driver(&self) -> Option<DriverId> {
        self.sale.get_driver()
    }

    /// Handles bytes that were pushed into the link. Other contacts may use `charger` between two steps.
    pub fn run_step(
        &mut self,
        charger: &mut Charger,
        is_connector_available: &dyn Fn(u16) -> bool,
        time: i64,
    ) -> Result<Progress, ContactError> {
        if !self.is_greeted
            && let Some(greeting) = self.contact.get_outbox().get_peer_greeting()
        {
            self.is_greeted = true;
            charger.observe_visitor(greeting, time);
        }
        if std::mem::take(&mut self.is_commit_next) {
            charger.write_deferred_operations(self.sale.is_purchase(), time);
            charger.write_due_fault_report(time);
            charger.node.write_due_report(self.sale.is_purchase(), time);
        }
        while let Some(event) = self.contact.poll_event(&mut charger.node, time)? {
            match event {
                Event::Sale(message) => self.sale.handle_message(
                    charger,
                    &mut self.contact.get_outbox(),
                    message,
                    is_connector_available,
                    time,
                )?,
                Event::UpdatesReceived => {
                    // After the sale, whose quote and entry must have the same date.
                    let unix_minute = self.contact.get_outbox().get_peer_greeting().and_then(|it| it.unix_minute);
                    if let Some((driver, unix_minute)) = self.sale.get_driver().zip(unix_minute) {
                        charger.node.record_driver_clock(driver, unix_minute, time);
                    }
                    self.is_commit_next = true;
                    return Ok(Progress::Uploaded);
                }
                Event::Committed => return Ok(Progress::Committed),
            }
        }
        Ok(Progress::NeedsInput)
    }
}
