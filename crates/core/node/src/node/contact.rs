//! The answering end of a contact.

use cowbridge_protocol::{Accusation, ChargerId, Evidence, Hash, StatementBatch};
use cowbridge_sync::policy::LIMITS;
use cowbridge_sync::{
    CheckpointPosition, ContactError, DecisionOffer, DigestReport, Greeting, Hello, KeyPosition, Link, LinkBinding,
    MAX_DECISION_PROOF_COUNT, MAX_RECEIPT_QUERY_COUNT, MAX_RELAYED_COMMITMENT_COUNT, Message, Salt, Sender,
    SnapshotRequest, Summary, ValleyDigests, check_invalid_signature_count, tolerate_unknown_charger,
};

use super::{Durable, Node, Outbox};
use crate::evidence::EvidenceChecker;
use crate::gossip::{MissingEvidence, RequestedRecords, ScopeSelector};

const MAX_ACCUSATION_COUNT: usize = 64;
/// The replays for pending accusations, per contact. A busy node has one, because its next visitor is near.
const LOW_TRAFFIC_REPLAY_COUNT: u32 = 16;

/// What the owner of the node has to handle.
pub enum Event {
    /// A message of the sale. The office refuses these.
    Sale(Message),
    /// The phone has delivered its updates. Entries appended now still leave with it.
    UpdatesReceived,
    /// The phone's updates are durable. The next poll sends the download.
    Committed,
}

#[derive(strum::IntoStaticStr)]
enum Phase {
    Handshake,
    Sale,
    /// The phone compares the digests of this summary with its own.
    Digests(Box<Summary>, ValleyDigests),
    Upload(Box<Summary>),
    Commit(Box<Summary>),
    Download(Box<Summary>),
    /// The ledger is exchanged, and the phone is uploading release pieces.
    Releases,
    Done,
}

pub struct Contact {
    link: Link,
    phase: Phase,
    salt: Salt,
    missing_evidence: MissingEvidence,
    /// The chargers that were convicted here or accused by the phone when the gossip began.
    known_convictions: Vec<ChargerId>,
    /// Checked after the entries that come with them.
    accusations: Vec<Accusation>,
    /// See [`Summary::keys`].
    phone_keys: Vec<KeyPosition>,
    phone_checkpoints: Option<Vec<CheckpointPosition>>,
    /// What the digests have shown the phone's positions to be, in valleys of which it may send none.
    assumed_checkpoints: Vec<CheckpointPosition>,
    has_digest_request: bool,
    phone_snapshots: Vec<SnapshotRequest>,
    phone_decisions: DecisionOffer,
    decision_proof_count: usize,
    rejected_decisions: Vec<Hash>,
    requested_records: RequestedRecords,
    has_missing_data_report: bool,
    unverified_statements: StatementBatch,
    /// Each receipt can cost a replay of its log, so the limit is per contact.
    receipt_count: usize,
    has_commitments: bool,
    invalid_signature_count: usize,
}

impl Contact {
    pub fn new(node: &mut Node, window_bytes: u32, time: i64) -> Result<Self, ContactError> {
        node.require_storage().map_err(crate::NodeError::from)?;
        node.gossip.count_contact(time);
        Ok(Self {
            link: Link::respond_with(
                Greeting::new(node.replica.get_directory(), time),
                &node.identity.network,
                window_bytes,
            )?,
            phase: Phase::Handshake,
            salt: Salt(node.identity.secret_key.derive("contact salt", &(time, node.gossip.get_contact_count()))),
            missing_evidence: MissingEvidence::default(),
            known_convictions: Vec::new(),
            accusations: Vec::new(),
            phone_keys: Vec::new(),
            phone_checkpoints: None,
            assumed_checkpoints: Vec::new(),
            has_digest_request: false,
            phone_snapshots: Vec::new(),
            phone_decisions: DecisionOffer::new(),
            decision_proof_count: 0,
            rejected_decisions: Vec::new(),
            requested_records: RequestedRecords::default(),
            has_missing_data_report: false,
            unverified_statements: StatementBatch::default(),
            receipt_count: 0,
            has_commitments: false,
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

    /// Returns whether the upload is committed and the download is queued. Only release pieces may follow.
    pub fn is_ledger_exchanged(&self) -> bool {
        matches!(self.phase, Phase::Releases | Phase::Done)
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
                let (peer, enrollment) = node.describe_peer();
                let binding = LinkBinding { handshake_hash, peer };
                let binding = node.replica.get_directory().sign_value(&node.identity.secret_key, binding);
                self.link.send(&Message::Hello(Hello {
                    peer,
                    enrollment,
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
                let new_evidence = node.get_evidence().iter().filter(|(id, _)| !self.known_convictions.contains(id));
                self.missing_evidence.extend(new_evidence.map(|(&id, evidence)| (id, evidence.clone())));
                // Room for `End`.
                if !self.rejected_decisions.is_empty() {
                    self.link.try_send(&Message::DecisionRejection(std::mem::take(&mut self.rejected_decisions)), 4);
                }
                let sender = Sender::new(&mut self.link, 4);
                node.gossip.own_cursor = node.get_gossip_view().send_download(
                    sender,
                    summary,
                    std::mem::take(&mut self.requested_records),
                    std::mem::take(&mut self.missing_evidence),
                    &self.salt,
                    time,
                );
                if node.begin_release_exchange(&mut self.link) {
                    self.phase = Phase::Releases;
                } else {
                    self.send_end()?;
                }
            }
            _ => {}
        }
        while let Some(message) = self.receive_after_statements(node, time)? {
            if let Some(event) = self.handle_message(node, message, time)? {
                return Ok(Some(event));
            }
            check_invalid_signature_count(self.invalid_signature_count)?;
        }
        Ok(None)
    }

    fn send_end(&mut self) -> Result<(), ContactError> {
        self.link.send(&Message::End).map(|()| self.phase = Phase::Done)
    }

    fn send_digests(&mut self, node: &Node, summary: Box<Summary>) -> Result<(), ContactError> {
        let (valleys, checkpoints) = (node.replica.get_directory().get_valleys(), summary.checkpoints.as_deref());
        let get_log = |log| summary.get_log(log);
        let digests =
            ValleyDigests::new(valleys, &self.salt, get_log, &summary.statements, checkpoints.unwrap_or_default());
        self.link.send(&Message::GroupDigests(digests.digest_groups(checkpoints.is_some())))?;
        self.phase = Phase::Digests(summary, digests);
        Ok(())
    }

    fn answer_report(&mut self, node: &Node, report: &DigestReport) -> Result<(), ContactError> {
        let Phase::Digests(summary, digests) = &mut self.phase else {
            unreachable!("the caller has matched the phase")
        };
        let (mut summary, window_bytes) = (std::mem::take(summary), self.link.get_window_bytes());
        let selector = ScopeSelector::new(node.get_gossip_view(), digests, report, &self.salt);
        let (scope, assumed_checkpoints) =
            selector.narrow_summary(&mut summary, node.list_valleys_by_distance(), window_bytes);
        self.assumed_checkpoints = assumed_checkpoints;
        self.link.send(&Message::SummaryScope(scope.into()))?;
        self.send_summary(summary)
    }

    /// Sends `summary`, after the parts that travel in messages of their own. Those must not take the bytes of a very
    /// short window.
    fn send_summary(&mut self, mut summary: Box<Summary>) -> Result<(), ContactError> {
        let mut try_send = |message| self.link.try_send(&message, self.link.count_remaining_bytes() / 8 * 7);
        if !summary.checkpoints.take().map(Message::CheckpointPositions).is_some_and(&mut try_send) {
            self.assumed_checkpoints.clear();
        }
        summary.followed_logs.take().into_iter().for_each(|logs| _ = try_send(Message::FollowedValleys(logs)));
        summary.is_dense = self.link.allows_dense_summary() && summary.needs_dense_coding(self.link.get_window_bytes());
        self.link.send(&Message::Summary(summary.encode(None)))?;
        self.phase = Phase::Upload(summary);
        Ok(())
    }

    /// Returns the next message that is no statement of the upload. The node takes those before it in batches.
    fn receive_after_statements(&mut self, node: &mut Node, time: i64) -> Result<Option<Message>, ContactError> {
        let (batch, is_uploading) = (&mut self.unverified_statements, matches!(self.phase, Phase::Upload(_)));
        loop {
            let message = match self.link.receive_coded() {
                Ok(Some(Message::Statement(bytes))) if is_uploading => {
                    batch.push(bytes);
                    None
                }
                Ok(Some(Message::CodedStatement(coding))) if is_uploading => {
                    let find_statement = |signer, scope| node.get_statements().get_statement(signer, scope).cloned();
                    batch
                        .push_coding(&coding, node.replica.get_directory(), &find_statement)
                        .err()
                        .map(|error| Err(error.into()))
                }
                other => Some(other),
            };
            if message.is_some() || batch.is_full() {
                node.receive_statements(&batch.take_encodings(), time)?;
            }
            if let Some(message) = message {
                return message;
            }
        }
    }

    fn handle_message(&mut self, node: &mut Node, message: Message, time: i64) -> Result<Option<Event>, ContactError> {
        let is_transient = matches!(message, Message::TransientMissingDataReport(_));
        let message_name = message.get_name();
        match (&self.phase, message) {
            (Phase::Sale | Phase::Upload(_), Message::Records(records)) => {
                self.invalid_signature_count += node.receive_records(records, time)?;
            }
            (Phase::Sale, message) if message.is_sale_request() => return Ok(Some(Event::Sale(message))),
            (Phase::Sale, Message::DigestRequest) if !self.has_digest_request => self.has_digest_request = true,
            (Phase::Sale, Message::DecisionOffer(offer)) if self.phone_decisions.is_empty() => {
                self.phone_decisions = offer
            }
            (Phase::Sale, Message::Begin { mut accused, receipts }) if receipts.len() <= MAX_RECEIPT_QUERY_COUNT => {
                accused.sort_unstable();
                self.missing_evidence.extend(node.get_gossip_view().list_missing_evidence(&accused, &self.salt, time));
                let statuses = EvidenceChecker::new(&node.replica).list_receipt_statuses(&receipts);
                self.link.send(&Message::ReceiptStatuses(statuses))?;
                let budget_bytes = LIMITS.evidence.scale_bytes(self.link.get_window_bytes());
                Sender::new(&mut self.link, 0).send_evidence(&mut self.missing_evidence.unsent, budget_bytes);
                let keys = node.summarize_keys();
                if !keys.is_empty() {
                    self.link.send(&KeyPosition::encode_positions(keys, &self.link))?;
                }
                if let Some(missing_data) = node.gossip.select_missing_data(&self.salt, time) {
                    // It must not take the bytes of a short window.
                    let reserved_bytes = self.link.count_remaining_bytes() / 16 * 15;
                    self.link.try_send(&Message::MissingDataReport(missing_data), reserved_bytes);
                }
                let logs = node.consensus.select_requested_decisions(
                    &self.phone_decisions,
                    &self.salt,
                    &node.replica,
                    &node.evidence,
                );
                if !logs.is_empty() {
                    self.link.try_send(&Message::DecisionRequest(logs), self.link.count_remaining_bytes() / 16 * 15);
                }
                let checkpoints = node.list_checkpoint_positions(&self.link, &self.salt, time);
                node.send_snapshot_requests(&mut self.link, time);
                node.gossip.record_window(self.link.get_window_bytes());
                let followed_logs = node.list_followed_logs(&self.link);
                let mut summary = Box::new(Summary { checkpoints, followed_logs, ..node.summarize(&self.salt, time) });
                summary.trimmed_valleys = node.get_gossip_view().list_trimmed_valleys(self.link.get_window_bytes());
                self.known_convictions =
                    summary.convicted.iter().copied().chain(accused.iter().map(|position| position.accused)).collect();
                if self.has_digest_request {
                    self.send_digests(node, summary)?;
                } else {
                    let logs = ChargerId::range(0..summary.logs.len() as u32);
                    summary.logs = logs.map(node.get_gossip_view().prepare_positions(&self.salt)).collect();
                    self.send_summary(summary)?;
                }
            }
            (Phase::Digests(..), Message::DigestReport(report)) => self.answer_report(node, &report)?,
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
            (Phase::Upload(_), Message::ReceiptCommitments(commitments))
                if !self.has_commitments && commitments.len() <= MAX_RELAYED_COMMITMENT_COUNT =>
            {
                self.has_commitments = true;
                // An honest phone may know an index that this node does not, or the other key of a contested one.
                for commitment in commitments {
                    _ = node.evidence.receive_commitment(commitment, true, &mut node.replica, &mut node.store);
                }
            }
            (Phase::Upload(_), Message::KeyPositions(keys)) => self.phone_keys = KeyPosition::check_limits(keys)?,
            (Phase::Upload(_), Message::MissingDataReport(report) | Message::TransientMissingDataReport(report))
                if !self.has_missing_data_report =>
            {
                self.has_missing_data_report = true;
                node.gossip.receive_missing_data(report, is_transient, &node.replica, time)?;
            }
            (Phase::Upload(_), Message::RecordRequest(request)) => {
                self.requested_records = RequestedRecords::decode(&request)?
            }
            (Phase::Upload(_), Message::CheckpointPositions(positions)) if self.phone_checkpoints.is_none() => {
                node.begin_certification(time).merge_interest(self.phone_checkpoints.insert(positions));
            }
            (Phase::Upload(_), Message::Checkpoint(update)) => {
                self.invalid_signature_count += usize::from(node.receive_checkpoint(update, &self.salt, time).is_err())
            }
            (Phase::Upload(_), Message::DecisionProof(proof))
                if self.decision_proof_count < MAX_DECISION_PROOF_COUNT =>
            {
                self.decision_proof_count += 1;
                if !node.begin_consensus().receive_decision_proof(&proof, time) {
                    self.rejected_decisions.push(proof.compute_hash());
                }
            }
            (Phase::Upload(_), Message::TransferUpdate(update)) => node.receive_transfer_update(&update)?,
            (Phase::Upload(_), Message::SnapshotRequests(requests)) if self.phone_snapshots.is_empty() => {
                self.phone_snapshots = node.receive_snapshot_requests(requests, time)?
            }
            (Phase::Upload(_), Message::SnapshotPiece(piece)) => node.receive_snapshot_piece(&piece)?,
            (Phase::Upload(_), Message::KeyDelivery(delivery)) => node.receive_key_delivery(delivery, time)?,
            (Phase::Upload(_), Message::Segments(bytes)) => {
                self.invalid_signature_count += node.receive_segments(&bytes)?
            }
            (Phase::Upload(_), Message::Branches(bytes)) => {
                self.invalid_signature_count += node.receive_branches(&bytes)?
            }
            (Phase::Upload(own_summary), Message::Summary(wire)) => {
                let summary =
                    Summary::decode(*wire, Some(own_summary))?.retain_known_signers(node.replica.get_directory());
                node.consensus.merge_interest(&summary.statements, &mut node.replica, time);
                node.gossip.note_taken_entries(&summary, &node.replica);
                let (keys, mut checkpoints) = (std::mem::take(&mut self.phone_keys), self.phone_checkpoints.take());
                if !self.assumed_checkpoints.is_empty() {
                    // The first position of a valley counts.
                    checkpoints.get_or_insert_default().append(&mut self.assumed_checkpoints);
                }
                let snapshot_requests = std::mem::take(&mut self.phone_snapshots);
                let decision_offer = std::mem::take(&mut self.phone_decisions);
                self.phase =
                    Phase::Commit(Summary { keys, checkpoints, snapshot_requests, decision_offer, ..summary }.into());
                return Ok(Some(Event::UpdatesReceived));
            }
            (Phase::Releases, Message::ReleasePiece(piece)) => node.receive_release_piece(&piece)?,
            (Phase::Releases, Message::ReleaseInventory(inventory)) => {
                node.send_release_pieces(&mut self.link, &inventory, &self.salt);
                self.send_end()?;
            }
            (phase, _) => return Err(ContactError::UnexpectedMessage { phase: phase.into(), message: message_name }),
        }
        Ok(None)
    }
}

impl Node {
    /// Checks `accusations`, and then the pending ones. Each kind has its own replays, so that false ones of neither
    /// starve the other. Returns whether there is a result to commit.
    fn check_accusations(&mut self, accusations: &[Accusation]) -> bool {
        let (conviction_count, mut replay_count) = (self.evidence.get_convictions().len(), 1);
        accusations.iter().for_each(|accusation| self.check_accusation(accusation, &mut replay_count));
        replay_count = if self.gossip.is_low_traffic() { LOW_TRAFFIC_REPLAY_COUNT } else { 1 };
        while replay_count > 0
            && let Some(accusation) = self.evidence.pending_accusations.take_checkable(&self.replica)
        {
            self.check_accusation(&accusation, &mut replay_count);
        }
        self.evidence.get_convictions().len() > conviction_count || self.evidence.pending_accusations.is_unsaved()
    }

    fn check_accusation(&mut self, accusation: &Accusation, replay_count: &mut u32) {
        // The phone could not check it, so a false one is the fault of the charger that gave it to the phone.
        if let Err(error) = self.receive_accusation(accusation, replay_count) {
            tracing::debug!(%error, "ignoring an accusation");
        }
    }
}
