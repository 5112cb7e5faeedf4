//! The answering end of a contact.

use cowbridge_protocol::{Accusation, ChargerId, Evidence};
use cowbridge_sync::{
    ContactError, Hello, Link, LinkBinding, LogPosition, MAX_RECEIPT_QUERY_COUNT, MAX_WANTED_HEAD_COUNT, Message, Salt,
    Sender, Summary, check_invalid_signature_count, tolerate_unknown_charger,
};

use crate::log::Log;
use crate::{Durable, Node, Outbox};

const MAX_ACCUSATION_COUNT: usize = 64;

/// What the owner of the node has to handle.
pub enum Event {
    /// A message of the sale. The office refuses these.
    Sale(Message),
    /// The phone has delivered its news. Entries appended now still leave with it.
    NewsReceived,
    /// The phone's news is durable. The next poll sends the download.
    Committed,
}

enum Phase {
    Handshake,
    Sale,
    Upload(Box<Summary>),
    Commit(Box<Summary>),
    Download(Box<Summary>),
    Done,
}

pub struct Contact {
    link: Link,
    phase: Phase,
    salt: Salt,
    /// Those against which the phone has evidence.
    accused: Vec<ChargerId>,
    /// Checked after the entries that come with them.
    accusations: Vec<Accusation>,
    /// Each receipt can cost a replay of its log, so the limit is per contact.
    receipt_count: usize,
    invalid_signature_count: usize,
}

impl Contact {
    pub fn new(node: &mut Node, window_bytes: u32, time: i64) -> Result<Self, ContactError> {
        node.require_storage().map_err(crate::NodeError::from)?;
        node.statistics.contact_count += 1;
        Ok(Self {
            link: Link::respond(&node.identity.network, window_bytes)?,
            phase: Phase::Handshake,
            salt: Salt(node.identity.secret_key.derive("contact salt", &(time, node.statistics.contact_count))),
            accused: Vec::new(),
            accusations: Vec::new(),
            receipt_count: 0,
            invalid_signature_count: 0,
        })
    }

    /// Takes bytes from the phone, in any fragmentation.
    pub fn push_input(&mut self, bytes: &[u8]) -> Result<(), ContactError> {
        self.link.push(bytes)
    }

    pub fn get_outbox(&mut self) -> Outbox<'_> {
        Outbox(&mut self.link)
    }

    /// Returns the bytes for the phone.
    pub fn take_output(&mut self, _: Durable) -> Vec<u8> {
        self.link.take_output()
    }

    #[cfg(feature = "tamper")]
    pub fn get_link(&mut self) -> &mut Link {
        &mut self.link
    }

    /// Returns whether the sale, if there was one, is over.
    pub fn is_gossiping(&self) -> bool {
        !matches!(self.phase, Phase::Handshake | Phase::Sale)
    }

    pub fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done)
    }

    /// Handles the messages pushed into the link, until one needs the caller or none is left.
    ///
    /// After an error, and when the link closes early, call [`Node::commit`] to keep what was complete.
    pub fn poll_event(&mut self, node: &mut Node, time: i64) -> Result<Option<Event>, ContactError> {
        node.require_storage().map_err(crate::NodeError::from)?;
        match (&mut self.phase, self.link.get_handshake_hash()) {
            (Phase::Handshake, Some(&handshake_hash)) => {
                let identity = &node.identity;
                let binding =
                    identity.secret_key.sign(&identity.network, LinkBinding { handshake_hash, peer: identity.peer });
                let enrolment = identity.enrolment.clone();
                self.link.send(&Message::Hello(Hello {
                    peer: identity.peer,
                    enrolment,
                    signature: binding.signature,
                    salt: self.salt,
                }))?;
                self.phase = Phase::Sale;
            }
            (Phase::Commit(_), _) => {
                node.commit_if_due(time)?;
                // After the commit, which may finalize a transfer that an overdraft depends on.
                if node.check_accusations(&self.accusations) {
                    node.commit(time)?;
                }
                if let Phase::Commit(summary) = std::mem::replace(&mut self.phase, Phase::Done) {
                    self.phase = Phase::Download(summary);
                }
                return Ok(Some(Event::Committed));
            }
            (Phase::Download(summary), _) => {
                // Room for `End`.
                let mut sender = Sender::new(&mut self.link, 4);
                node.send_accused_prefixes(&mut sender, summary, &self.salt, time);
                node.send_news(sender, summary, &self.accused, &self.salt);
                self.link.send(&Message::End)?;
                self.phase = Phase::Done;
            }
            _ => {}
        }
        while let Some(message) = self.link.receive()? {
            if let Some(event) = self.handle_message(node, message, time)? {
                return Ok(Some(event));
            }
            check_invalid_signature_count(self.invalid_signature_count)?;
        }
        Ok(None)
    }

    fn handle_message(&mut self, node: &mut Node, message: Message, time: i64) -> Result<Option<Event>, ContactError> {
        match (&self.phase, message) {
            (Phase::Sale | Phase::Upload(_), Message::Records(records)) => {
                self.invalid_signature_count += node.receive_records(records, time)?;
            }
            (Phase::Sale, message) if message.is_sale_request() => return Ok(Some(Event::Sale(message))),
            (Phase::Sale, Message::Begin { accused, receipts }) if receipts.len() <= MAX_RECEIPT_QUERY_COUNT => {
                self.accused = accused;
                self.accused.sort_unstable();
                let statuses = receipts.iter().map(|receipt| node.get_receipt_status(receipt)).collect();
                self.link.send(&Message::ReceiptStatuses(statuses))?;
                let reserved_bytes = self.link.count_remaining_bytes() / 4;
                let mut sender = Sender::new(&mut self.link, reserved_bytes);
                self.accused.extend(node.send_evidence(&mut sender, &self.accused));
                self.accused.sort_unstable();
                sender.finish();
                let mut summary = node.summarize(&self.salt, time);
                if summary.is_starved(self.link.get_window_bytes()) {
                    // It has no bytes to spare for other chargers' interests.
                    summary.statements.retain(|position| position.interest_age_hours == 0);
                }
                self.link.send(&Message::Summary(summary.encode(None)))?;
                self.phase = Phase::Upload(summary.into());
            }
            (Phase::Upload(_), Message::Evidence(accused, evidence)) => match &*evidence {
                Evidence::Proof(proof) => tolerate_unknown_charger(node.receive_proof(accused, proof))?,
                Evidence::Accusation(accusation) if self.accusations.len() < MAX_ACCUSATION_COUNT => {
                    self.accusations.push(accusation.clone());
                }
                Evidence::Accusation(_) => {}
            },
            (Phase::Upload(_), Message::Receipts(receipts))
                if self.receipt_count + receipts.len() <= MAX_RECEIPT_QUERY_COUNT =>
            {
                self.receipt_count += receipts.len();
                receipts.iter().try_for_each(|receipt| tolerate_unknown_charger(node.receive_receipt(receipt)))?;
            }
            (Phase::Upload(_), Message::Statement(bytes)) => {
                tolerate_unknown_charger(node.receive_statement(&bytes, time))?
            }
            (Phase::Upload(_), Message::Segments(bytes)) => {
                self.invalid_signature_count += node.receive_segments(&bytes)?
            }
            (Phase::Upload(_), Message::Branches(bytes)) => {
                self.invalid_signature_count += node.receive_branches(&bytes)?
            }
            (Phase::Upload(own_summary), Message::Summary(wire)) => {
                let summary = Summary::decode(*wire, Some(own_summary))?.retain_known_signers(&node.replica.directory);
                node.board.merge_interest(&summary.statements, time);
                node.note_taken_entries(&summary);
                self.phase = Phase::Commit(summary.into());
                return Ok(Some(Event::NewsReceived));
            }
            _ => return Err(ContactError::Protocol("a message is out of order or oversized")),
        }
        Ok(None)
    }
}

impl Node {
    /// Returns whether one of them convicted a charger.
    fn check_accusations(&mut self, accusations: &[Accusation]) -> bool {
        let (conviction_count, mut replay_count) = (self.evidence.len(), 1);
        for accusation in accusations {
            // The phone could not check it, so a false one is the fault of the charger that gave it to the phone.
            if let Err(error) = self.receive_accusation(accusation, &mut replay_count) {
                tracing::debug!(%error, "ignoring an accusation");
            }
        }
        self.evidence.len() > conviction_count
    }

    /// Notes that this node wants to hear from the members of its possible quorums.
    pub(crate) fn note_own_interest(&mut self, time: i64) {
        // Entries are worth more to a node that lags than hundreds of statements.
        let defers_peripheral = self.stall_checkpoint.is_stalled() && self.count_lag_entries() > 0;
        for &member in self.federation.get_members() {
            // A liar's quorum set can name chargers that do not exist.
            let is_enrolled = self.replica.directory.get_charger(member).is_some();
            if !is_enrolled || (Some(member) == self.replica.own_log && !self.is_self_named) {
                continue;
            }
            if defers_peripheral && self.federation.is_peripheral(member) {
                self.board.note_weak_interest(member, time);
            } else {
                self.board.note_interest(member, time);
            }
        }
    }

    fn summarize(&mut self, salt: &Salt, time: i64) -> Summary {
        self.note_own_interest(time);
        // A tip also moves by branches and by the guard's tail, and phones skip the blocks that the summary lists.
        self.detached_blocks.list_runs().iter().for_each(|run| self.attach_blocks(run.log));
        let logs = &self.replica.logs;
        let describe_log = |id: ChargerId| LogPosition {
            start: 0,
            end: logs[id as usize].held,
            fingerprint: logs[id as usize]
                .chain
                .get_hash_prefix(logs[id as usize].chain.get_end())
                .map_or(0, |prefix| salt.compute_fingerprint(prefix)),
            is_closed: self.is_log_closed(id),
            unauthorized_count: logs[id as usize].count_unauthorized_entries(),
            missing_count: logs[id as usize].count_missing_entries(),
        };
        let mut wanted_heads = Vec::from_iter(self.forks.values().flat_map(|fork| &fork.wanted).copied());
        let rotation = salt.select_index(wanted_heads.len());
        wanted_heads.rotate_left(rotation);
        wanted_heads.sort_by_key(|&(side, _)| side);
        let lag_entry_count = self.count_lag_entries();
        Summary {
            logs: (0..self.replica.count_logs()).map(describe_log).collect(),
            records: self.replica.records.held.clone(),
            wanted_heads: wanted_heads.into_iter().map(|(_, wanted)| wanted).take(MAX_WANTED_HEAD_COUNT).collect(),
            convicted: self.evidence.keys().copied().collect(),
            lag_entry_count,
            priority_groups: if lag_entry_count > 0 { self.replica.list_priority_groups() } else { Vec::new() },
            detached_blocks: self.detached_blocks.list_runs(),
            takes_stripped: self.takes_stripped_entries(),
            statements: self.board.summarize(time, salt),
            ..Summary::default()
        }
    }

    /// Counts the entries that this node lacks, or lacks a record for, although it, or a blocking set, has accepted them.
    pub(crate) fn count_lag_entries(&self) -> u32 {
        let lags = self.replica.logs.iter().map(Log::count_lagging_entries);
        lags.fold(0, u32::saturating_add)
    }
}
