//! The phone's end of the gossip: receipt queries, evidence, summaries, the upload and the download.

use std::collections::BTreeSet;

use cowbridge_protocol::{ChargerId, Receipt, ReceiptTerms, StatementBatch};
use cowbridge_sync::{
    CheckpointPosition, ContactError, DIGEST_WIRE_VERSION, KeyPosition, Link, MAX_DECISION_PROOF_COUNT,
    MAX_RECEIPT_QUERY_COUNT, MAX_RELAYED_COMMITMENT_COUNT, MAX_UNDIGESTED_LOG_COUNT, Message, MissingDataReport, Peer,
    ReceiptStatus, Salt, SnapshotRequest, Summary, check_invalid_signature_count, tolerate_unknown_charger,
};

use serde_bytes::ByteBuf;

use crate::Phone;
use crate::scope::DigestExchange;
use crate::upload_plan::Recipient;

/// Per contact. These receipts go ahead of the entries, and most are merely waiting for a lagging charger.
const MAX_UNMATCHED_RECEIPT_COUNT: usize = 4;

#[derive(Clone, Copy, Eq, PartialEq, strum::IntoStaticStr)]
enum Phase {
    Idle,
    Summary,
    Download,
    Releases,
    Done,
}

pub(crate) struct PhoneGossip {
    time: i64,
    phase: Phase,
    /// `None` at the office.
    charger: Option<ChargerId>,
    /// The phone has told the charger who its driver is.
    pub is_authenticated: bool,
    salt: Salt,
    queries: Vec<Receipt>,
    disputed_receipts: Vec<Receipt>,
    /// Those that the peer has called final.
    claimed_receipts: Vec<Receipt>,
    /// See [`Summary::keys`].
    peer_keys: Vec<KeyPosition>,
    peer_checkpoints: Option<Vec<CheckpointPosition>>,
    peer_followed_logs: Option<Vec<ChargerId>>,
    digest_exchange: Option<DigestExchange>,
    peer_missing_data: MissingDataReport,
    peer_snapshots: Vec<SnapshotRequest>,
    requested_decisions: BTreeSet<ChargerId>,
    decision_proof_count: usize,
    has_decision_rejection: bool,
    /// The lists of segments that have come ahead of a receipt.
    receipted_lists: Vec<ByteBuf>,
    unverified_statements: StatementBatch,
    has_commitments: bool,
    invalid_signature_count: usize,
}

impl PhoneGossip {
    pub fn new(phone: &mut Phone, time: i64) -> Self {
        phone.relay.partition = u8::from_le_bytes(phone.wallet.key.derive("partition", &()));
        phone.relay.records.evict_records();
        phone.relay.decisions.evict_proofs(time, |_, _| true);
        Self {
            time,
            phase: Phase::Idle,
            charger: None,
            is_authenticated: false,
            salt: Salt::default(),
            queries: Vec::new(),
            disputed_receipts: Vec::new(),
            claimed_receipts: Vec::new(),
            peer_keys: Vec::new(),
            peer_checkpoints: None,
            peer_followed_logs: None,
            digest_exchange: None,
            peer_missing_data: MissingDataReport::default(),
            peer_snapshots: Vec::new(),
            requested_decisions: BTreeSet::new(),
            decision_proof_count: 0,
            has_decision_rejection: false,
            receipted_lists: Vec::new(),
            unverified_statements: StatementBatch::default(),
            has_commitments: false,
            invalid_signature_count: 0,
        }
    }

    pub fn set_peer(&mut self, peer: Peer, salt: Salt) {
        self.salt = salt;
        self.charger = match peer {
            Peer::Charger(charger) => Some(charger),
            Peer::Office => None,
        };
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    pub fn send_begin(&mut self, phone: &Phone, link: &mut Link) -> Result<(), ContactError> {
        self.phase = Phase::Summary;
        // The newest receipts, and a rotating share of any older ones that are stuck.
        let mut receipts = Vec::from_iter(phone.wallet.watched_receipts.iter().rev().map(|watched| &watched.receipt));
        if let Some(older) = receipts.get_mut(MAX_RECEIPT_QUERY_COUNT / 2..) {
            older.rotate_left(self.salt.select_index(older.len()));
        }
        self.queries = receipts.into_iter().take(MAX_RECEIPT_QUERY_COUNT).cloned().collect();
        phone.relay.decisions.send_offer(link);
        if link.get_wire_version() >= Some(DIGEST_WIRE_VERSION)
            && phone.get_directory().count_logs() > MAX_UNDIGESTED_LOG_COUNT
        {
            link.send(&Message::DigestRequest)?;
        }
        link.send(&Message::Begin {
            accused: phone.relay.evidence.summarize(&self.salt),
            receipts: self.queries.clone(),
        })
    }

    /// Takes entries that the awaited receipt depends on.
    pub fn receive_receipted_segments(&mut self, phone: &mut Phone, bytes: Vec<u8>) -> Result<(), ContactError> {
        self.receive_segments(phone, &bytes).map(|()| self.receipted_lists.push(bytes.into()))
    }

    /// Makes those entries durable. It must precede the storing of `receipt`.
    pub fn store_receipted_entries(&mut self, phone: &mut Phone, receipt: &Receipt) -> Result<(), ContactError> {
        if !self.receipted_lists.is_empty() {
            phone.store_receipted_entries(receipt.terms.get_entry_id(), std::mem::take(&mut self.receipted_lists))?;
        }
        Ok(())
    }

    fn receive_segments(&mut self, phone: &mut Phone, bytes: &[u8]) -> Result<(), ContactError> {
        self.invalid_signature_count += phone.receive_segments(bytes, self.time)?;
        Ok(check_invalid_signature_count(self.invalid_signature_count)?)
    }

    /// Verifies the statements that [`Self::handle_message`] has buffered. Call it once the input is used up.
    pub fn flush_statements(&mut self, phone: &mut Phone) -> Result<(), ContactError> {
        Ok(phone.receive_statements(&self.unverified_statements.take_encodings(), self.time)?)
    }

    pub fn handle_message(&mut self, phone: &mut Phone, link: &mut Link, message: Message) -> Result<(), ContactError> {
        if !matches!(message, Message::Statement(_) | Message::CodedStatement(_))
            || self.unverified_statements.is_full()
        {
            self.flush_statements(phone)?;
        }
        let time = self.time;
        let message_name = message.get_name();
        match (self.phase, message) {
            (Phase::Summary, Message::ReceiptStatuses(statuses)) => self.handle_statuses(phone, &statuses)?,
            (Phase::Summary, Message::KeyPositions(keys)) => self.peer_keys = KeyPosition::check_limits(keys)?,
            (Phase::Summary, Message::SparseKeyPositions(keys)) => self.peer_keys = KeyPosition::decode_sparse(&keys)?,
            (Phase::Summary, Message::CheckpointPositions(positions)) => self.peer_checkpoints = Some(positions),
            (Phase::Summary, Message::FollowedValleys(logs)) => self.peer_followed_logs = Some(logs),
            (Phase::Summary, Message::MissingDataReport(missing_data)) => {
                self.peer_missing_data = missing_data.check_limits()?
            }
            (Phase::Summary, Message::SnapshotRequests(requests)) => {
                self.peer_snapshots = SnapshotRequest::check_limits(requests)?
            }
            (Phase::Summary, Message::DecisionRequest(logs)) => self.requested_decisions = logs,
            (Phase::Summary, Message::GroupDigests(digests)) if self.digest_exchange.is_none() => {
                phone.finish_loading_relay()?;
                let (report, exchange) = phone.compare_digests(&digests, &self.salt, time)?;
                self.digest_exchange = Some(exchange);
                link.send(&Message::DigestReport(report.into()))?;
            }
            (Phase::Summary, Message::SummaryScope(scope)) if let Some(exchange) = &mut self.digest_exchange => {
                exchange.scope = Some(*scope)
            }
            (Phase::Summary, Message::Summary(wire)) => {
                phone.finish_loading_relay()?;
                phone.apply_finality_claims(self.charger, &mut self.claimed_receipts)?;
                let summary = Summary::decode(*wire, None)?.retain_known_signers(&phone.region.directory);
                let mut summary = Summary {
                    is_dense: summary.is_dense && link.allows_dense_summary(),
                    keys: std::mem::take(&mut self.peer_keys),
                    checkpoints: self.peer_checkpoints.take(),
                    snapshot_requests: std::mem::take(&mut self.peer_snapshots),
                    followed_logs: self.peer_followed_logs.take(),
                    requested_decisions: std::mem::take(&mut self.requested_decisions),
                    ..summary
                };
                if let Some(exchange) = self.digest_exchange.take() {
                    summary = exchange.expand_summary(summary, phone, &self.salt)?;
                }
                phone.record_installations(|charger| summary.get_log(charger).end > 0)?;
                phone.restore_receipted_entries(&summary, time)?;
                let mut receipts = std::mem::take(&mut self.disputed_receipts);
                receipts.extend(self.select_unmatched_receipts(phone, &summary));
                receipts.truncate(MAX_RECEIPT_QUERY_COUNT);
                let receipts = (!receipts.is_empty()).then_some(Message::Receipts(receipts));
                if summary.listing.is_none() {
                    phone.relay.prefetch_tips();
                }
                let pending =
                    phone.wallet.watched_receipts.iter().filter(|watched| !watched.is_final && !watched.is_disputed);
                let pending_entries = Vec::from_iter(pending.map(|watched| watched.receipt.terms.get_entry_id()));
                let peer = Recipient {
                    pending_entries: &pending_entries,
                    charger: self.charger,
                    summary: &summary,
                    salt: &self.salt,
                    missing_data: &self.peer_missing_data,
                };
                let destination = self.select_destination(phone, &summary);
                phone.relay.upload(link, &phone.region.directory, (peer, destination), receipts.as_slice(), time)?;
                self.phase = Phase::Download;
            }
            (Phase::Summary | Phase::Download, Message::Evidence(accused, evidence)) => {
                tolerate_unknown_charger(phone.receive_evidence(accused, evidence, time))?;
            }
            (Phase::Download, Message::ReceiptCommitments(commitments))
                if !self.has_commitments && commitments.len() <= MAX_RELAYED_COMMITMENT_COUNT =>
            {
                self.has_commitments = true;
                for commitment in commitments {
                    phone.relay.commitments.receive_commitment(commitment, &phone.region.directory, time);
                }
            }
            (Phase::Download, Message::Segments(bytes)) => self.receive_segments(phone, &bytes)?,
            (Phase::Download, Message::Branches(bytes)) => {
                self.invalid_signature_count += phone.receive_branches(&bytes)?
            }
            (Phase::Download, Message::Statement(bytes)) => self.unverified_statements.push(bytes),
            (Phase::Download, Message::CodedStatement(coding)) => {
                let find_statement = |signer, scope| phone.relay.statements.get_statement(signer, scope).cloned();
                self.unverified_statements.push_coding(&coding, &phone.region.directory, &find_statement)?
            }
            (Phase::Download, Message::Records(runs)) => {
                self.invalid_signature_count += phone.receive_record_runs(runs)?
            }
            (Phase::Download, Message::Checkpoint(update)) => {
                self.invalid_signature_count += usize::from(phone.receive_checkpoint(update, &self.salt, time).is_err())
            }
            (Phase::Download, Message::TransferUpdate(update)) => {
                phone.relay.checkpoints.cache.receive_transfer_update(&update, &phone.region.directory)?
            }
            (Phase::Download, Message::DecisionRejection(hashes))
                if !self.has_decision_rejection && hashes.len() <= MAX_DECISION_PROOF_COUNT =>
            {
                self.has_decision_rejection = true;
                phone.relay.decisions.count_rejections(&hashes)
            }
            (Phase::Download, Message::DecisionProof(proof))
                if self.decision_proof_count < MAX_DECISION_PROOF_COUNT =>
            {
                self.decision_proof_count += 1;
                phone.relay.decisions.insert_proof(proof, &phone.region.directory, time)
            }
            (Phase::Download, Message::SnapshotPiece(piece)) => phone.relay.snapshots.receive_piece(piece)?,
            (Phase::Download, Message::KeyDelivery(delivery)) => phone.receive_key_delivery(delivery)?,
            (Phase::Download, Message::ReleaseInventory(inventory)) => {
                phone.relay.releases.answer_inventory(
                    &inventory,
                    link,
                    &mut phone.region.directory,
                    &self.salt,
                    time,
                )?;
                self.phase = Phase::Releases;
            }
            (Phase::Releases, Message::ReleasePiece(piece)) => {
                phone.relay.releases.receive_piece(piece, &phone.region.directory, time)?
            }
            (Phase::Download | Phase::Releases, Message::End) => {
                if !self.claimed_receipts.is_empty() {
                    phone.apply_finality_claims(self.charger, &mut self.claimed_receipts)?;
                    phone.prune_receipted_entries()?;
                }
                phone.relay.releases.evict_pieces(&phone.region.directory, time);
                self.phase = Phase::Done;
            }
            (phase, _) => return Err(ContactError::UnexpectedMessage { phase: phase.into(), message: message_name }),
        }
        Ok(check_invalid_signature_count(self.invalid_signature_count)?)
    }

    /// Returns [`Summary::destination`] for the charger that has sent `summary`. The ledger shows that charger where an
    /// authenticated driver charges, but the valley would link the contacts of an anonymous one.
    fn select_destination(&self, phone: &Phone, summary: &Summary) -> Option<ChargerId> {
        let is_requested = self.is_authenticated && !summary.trimmed_valleys.list_logs().is_empty();
        let charger = self.charger.filter(|&charger| is_requested && phone.is_usable(charger))?;
        let other = phone.wallet.forecast.find_other_regular_valley(phone.region.get_charger_map(), charger);
        let valleys = phone.get_directory().get_valleys();
        valleys.get_valley(valleys.find_valley(other.unwrap_or(charger))?).logs.first().copied()
    }

    /// Selects receipts whose entries the peer lacks and this phone cannot supply. If the issuer withholds the entries,
    /// the peer can still compare the receipts with those of other phones.
    fn select_unmatched_receipts(&self, phone: &Phone, summary: &Summary) -> Vec<Receipt> {
        let is_unmatched = |receipt: &&Receipt| {
            let ReceiptTerms { charger, sequence, .. } = receipt.terms;
            let peer_length = summary.get_log(charger).end;
            let segments = phone.relay.get_chain(charger).list_contiguous(peer_length);
            sequence >= segments.last().map_or(peer_length, |segment| segment.get_end())
                && !summary.convicted.contains(&charger)
        };
        let receipts = phone.wallet.watched_receipts.iter().map(|watched| &watched.receipt);
        let mut receipts = Vec::from_iter(receipts.filter(is_unmatched));
        let rotation = self.salt.select_index(receipts.len());
        receipts.rotate_left(rotation);
        receipts.into_iter().take(MAX_UNMATCHED_RECEIPT_COUNT).cloned().collect()
    }

    fn handle_statuses(&mut self, phone: &mut Phone, statuses: &[ReceiptStatus]) -> Result<(), ContactError> {
        for (receipt, status) in std::mem::take(&mut self.queries).into_iter().zip(statuses) {
            match status {
                ReceiptStatus::Final => self.claimed_receipts.push(receipt),
                ReceiptStatus::Disputed => {
                    let watched = phone.wallet.watched_receipts.iter_mut().filter(|watched| watched.receipt == receipt);
                    watched.for_each(|watched| watched.is_disputed = true);
                    self.disputed_receipts.push(receipt);
                }
                _ => {}
            }
        }
        Ok(phone.save_wallet()?)
    }
}
