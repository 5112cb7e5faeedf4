//! Peers that complete the handshake with a real contact, and then send whatever messages a test gives them.

use cowbridge_charger::{BlockingContact, Charger};
use cowbridge_ledger::Citations;
use cowbridge_phone::{Phone, PhoneContact, PlugIn};
use cowbridge_protocol::{ChargerId, DriverId, SecretKey, Signature};
use cowbridge_sync::{
    ContactError, Customer, Hello, Link, LinkBinding, Message, Peer, Purchase, Refusal, Salt, Summary,
};

use crate::{Founding, derive_key};

fn read_messages(link: &mut Link, bytes: &[u8]) -> Result<Vec<Message>, ContactError> {
    link.push(bytes)?;
    std::iter::from_fn(|| link.receive().transpose()).collect()
}

fn sign_binding(link: &Link, founding: &Founding, key: &SecretKey, peer: Peer) -> Signature {
    let handshake_hash = *link.get_handshake_hash().expect("the handshake is complete");
    key.sign(founding.get_network(), LinkBinding { handshake_hash, peer }).signature
}

/// Talks to a real charger.
pub struct ScriptedPhone {
    founding: &'static Founding,
    link: Link,
    contact: BlockingContact,
    peer: Peer,
    time: i64,
}

impl ScriptedPhone {
    pub fn connect(
        founding: &'static Founding,
        charger: &mut Charger,
        window_bytes: u32,
        time: i64,
    ) -> Result<Self, ContactError> {
        let link = Link::initiate(founding.get_network(), window_bytes)?;
        let contact = BlockingContact::connect(charger, window_bytes, time)?;
        let mut phone = Self { founding, link, contact, peer: Peer::Charger(charger.get_id()), time };
        phone.exchange(charger, &[]).map(|_| phone)
    }

    /// Returns the message with which the founding key of `driver` starts a purchase.
    pub fn build_customer(&self, driver: DriverId, lacks_receipt: bool) -> Message {
        let signature = sign_binding(&self.link, self.founding, &derive_key("driver", driver.0), self.peer);
        Message::Customer(Customer {
            driver,
            signature,
            purchase: Some(Purchase { connector: 0, requested_wh: u32::MAX }),
            lacks_receipt,
        })
    }

    /// Sends `messages`, and returns the charger's answers.
    pub fn exchange(&mut self, charger: &mut Charger, messages: &[Message]) -> Result<Vec<Message>, ContactError> {
        messages.iter().try_for_each(|message| self.link.send(message))?;
        let bytes = self.contact.receive(charger, &self.link.take_output(), self.time)?;
        read_messages(&mut self.link, &bytes)
    }

    /// Runs the gossip with an empty upload, up to the end of the download.
    pub fn skip_ledger(&mut self, charger: &mut Charger) {
        let answers = self.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]);
        let Some(Message::Summary(wire)) = answers.unwrap().pop() else { panic!("the charger sent no summary") };
        let summary = Summary::default().encode(Some(&Summary::decode(*wire, None).unwrap()));
        self.exchange(charger, &[Message::Summary(summary)]).unwrap();
    }

    /// Delivers `message` without running the charger.
    pub fn queue_message(&mut self, charger: &mut Charger, message: &Message) {
        self.link.send(message).unwrap();
        charger.handle_input(cowbridge_charger::Input::Received(self.contact.get_id(), &self.link.take_output()));
    }

    pub fn disconnect(self, charger: &mut Charger) {
        self.contact.disconnect(charger, self.time).unwrap();
    }
}

/// Talks to a real phone, with the key of an enrolled charger.
pub struct ScriptedCharger {
    link: Link,
    pub contact: PhoneContact,
    /// What the last successful exchange has returned.
    pub last_answers: Vec<Message>,
}

impl ScriptedCharger {
    /// Returns the charger, and the phone's answers to its `Hello`.
    pub fn connect(
        founding: &Founding,
        charger: ChargerId,
        phone: &mut Phone,
        plug_in: PlugIn,
    ) -> Result<(Self, Vec<Message>), ContactError> {
        Self::connect_prepared(founding, charger, phone, plug_in, |_| ())
    }

    /// Like [`Self::connect`]. `prepare` adds the phone's requests.
    pub fn connect_prepared(
        founding: &Founding,
        charger: ChargerId,
        phone: &mut Phone,
        plug_in: PlugIn,
        prepare: fn(&mut PhoneContact),
    ) -> Result<(Self, Vec<Message>), ContactError> {
        let (mut contact, bytes) = PhoneContact::begin(phone, plug_in)?;
        prepare(&mut contact);
        let (mut link, peer) = (Link::respond(founding.get_network(), plug_in.window_bytes)?, Peer::Charger(charger));
        link.push(&bytes)?;
        let signature = sign_binding(&link, founding, &derive_key("charger", charger.0), peer);
        let hello = Hello { peer, enrollment: None, signature, salt: Salt([plug_in.time as u8; 16]) };
        let mut scripted = Self { link, contact, last_answers: Vec::new() };
        scripted.exchange(phone, &[Message::Hello(hello)]).map(|answers| (scripted, answers))
    }

    /// Refuses the sale and sends an empty summary, after which the phone expects the download.
    pub fn skip_ledger(&mut self, phone: &mut Phone) {
        if matches!(self.last_answers.last(), Some(Message::Customer(_))) {
            self.exchange(phone, &[Message::Refusal(Refusal::OutOfService)]).unwrap();
        }
        self.exchange(phone, &[Message::Summary(Summary::default().encode(None))]).unwrap();
    }

    /// Sends `messages`, and returns the phone's answers.
    pub fn exchange(&mut self, phone: &mut Phone, messages: &[Message]) -> Result<Vec<Message>, ContactError> {
        messages.iter().try_for_each(|message| self.link.send(message))?;
        let bytes = self.contact.receive(phone, &self.link.take_output())?;
        self.last_answers = read_messages(&mut self.link, &bytes)?;
        Ok(self.last_answers.clone())
    }
}
