//! The office's end of a contact. Any phone can bring it updates and take its records away.

use cowbridge_node::{Contact, Event};
use cowbridge_sync::ContactError;

use crate::{Committed, LedgerKeyChanger, Office, RecordRecovery};

pub struct OfficeContact(Contact);

impl OfficeContact {
    pub fn new(office: &mut Office, window_bytes: u32, time: i64) -> Result<Self, ContactError> {
        LedgerKeyChanger::new(office).sign_pages();
        Contact::new(&mut office.node, window_bytes, time).map(Self)
    }

    pub fn is_done(&self) -> bool {
        self.0.is_done()
    }

    /// Takes bytes from the phone and returns the bytes to send back. After an error, call [`Self::abort`].
    pub fn receive(&mut self, Committed(office): Committed, bytes: &[u8], time: i64) -> Result<Vec<u8>, ContactError> {
        self.0.push_input(bytes)?;
        loop {
            let commit_count = office.node.get_commit_count();
            let Some(event) = self.0.poll_event(office.get_node_mut(), time)? else { break };
            match event {
                Event::Sale(_) => return Err(ContactError::Protocol("the office sells no energy")),
                Event::UpdatesReceived => _ = RecordRecovery::new(office).catch_up_registry(),
                // The node puts off the commit of a small upload.
                Event::Committed if office.node.get_commit_count() == commit_count => {}
                Event::Committed => office.record_commit(time)?,
            }
        }
        Ok(self.0.take_output(office.node.make_durable()?))
    }

    /// Keeps what an incomplete contact has delivered.
    pub fn abort(&self, office: &mut Office, time: i64) -> Result<(), ContactError> {
        RecordRecovery::new(office).catch_up_registry();
        // A commit would count as an exchange of updates.
        if self.is_done() || !self.0.is_gossiping() { Ok(()) } else { Ok(office.commit_ledger(time)?) }
    }
}
