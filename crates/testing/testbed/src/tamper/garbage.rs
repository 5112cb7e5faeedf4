//! Corrupt, forged, stale and oversized messages. None of them needs a key.

use std::collections::BTreeSet;
use std::sync::Arc;

use cowbridge_node::Node;
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{
    Accusation, Attestation, ChargerId, Claim, Evidence, Proof, SegmentReader, SegmentWriter, Statement,
    StatementEncoder,
};
use cowbridge_sync::{
    EntryRequest, Link, MAX_PRIORITY_LOG_COUNT, MAX_REQUESTED_HEAD_COUNT, Message, RequestedHead, StatementPosition,
    Summary, WireSummary,
};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STALE_MESSAGE_COUNT: usize = 16;
/// Just above what a link takes.
const OVERSIZED_BYTES: usize = 257 * 1_024;
const INVENTED_DEBT_WH: u32 = 5_000_000;
const EXTREME_VALUES: [u32; 8] = [0, 1, 63, 64, 8_191, 1 << 29, u32::MAX / 2, u32::MAX];

pub(super) fn is_update(message: &Message) -> bool {
    use Message::*;
    matches!(
        message,
        Evidence(..)
            | Statement(_)
            | Records(_)
            | Segments(_)
            | Branches(_)
            | ReleasePiece(_)
            | Checkpoint(_)
            | TransferUpdate(_)
    )
}

/// Returns whether `messages` are a charger's download of the ledger.
pub(super) fn is_download(messages: &[Message]) -> bool {
    matches!(messages.last(), Some(Message::End | Message::ReleaseInventory(_)))
        && !matches!(messages.first(), Some(Message::ReleasePiece(_)))
}

fn draw_extreme(rng: &mut impl Rng) -> u32 {
    if rng.random() { rng.random_range(0..16) } else { EXTREME_VALUES[rng.random_range(0..EXTREME_VALUES.len())] }
}

fn want_signer(signer: ChargerId) -> StatementPosition {
    StatementPosition { signer, counter: 0, interest_age_hours: 0, ..StatementPosition::default() }
}

fn draw_requested_head(log: ChargerId, rng: &mut impl Rng) -> RequestedHead {
    RequestedHead { log, claim: Claim { length: draw_extreme(rng), hash: rng.random() }, floor: draw_extreme(rng) }
}

/// Returns the dense coding of a statement, with one of its last bits flipped. Those hold its lengths.
fn corrupt_dense_coding(bytes: Vec<u8>, rng: &mut impl Rng) -> Message {
    let statement = Statement::decode(&bytes).ok();
    let coding = statement.and_then(|statement| StatementEncoder::default().encode_with_density(&statement, true));
    let Some(mut coding) = coding else { return Message::Statement(bytes) };
    let index = coding.len() - rng.random_range(1..=16);
    coding[index] ^= 1 << rng.random_range(0..u8::BITS);
    Message::CodedStatement(coding)
}

/// Spoils the turns of a charger or a phone. A peer never waits for more: every turn keeps its last message.
pub(crate) struct Garbler {
    rng: ChaCha8Rng,
    /// Updates from earlier contacts.
    stale_messages: Vec<Message>,
    /// Changes fields of payments and orders, instead of sending garbage.
    pub forges_payments: bool,
    /// The entries of the receipts that it has obtained while forging.
    pub receipt_hashes: BTreeSet<cowbridge_protocol::Hash>,
}

impl Garbler {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha8Rng::from_seed(seed),
            stale_messages: Vec::new(),
            forges_payments: false,
            receipt_hashes: BTreeSet::new(),
        }
    }

    /// Returns the bytes for the peer. Most turns without a summary or updates stay intact, and most garbage is
    /// well-formed, so that it gets past the decoder.
    pub fn send_turn(&mut self, link: &mut Link, mut messages: Vec<Message>) -> Vec<u8> {
        if self.forges_payments {
            messages.iter_mut().for_each(|message| self.forge_payment(message));
            return link.release_output(&Vec::from_iter(messages.iter().map(encode)));
        }
        let Some(mut last) = messages.pop() else { return Vec::new() };
        let is_gossip = matches!(last, Message::Summary(_) | Message::ReleaseInventory(_) | Message::End);
        let carries_updates = matches!(last, Message::End) || messages.iter().any(is_update);
        if let Message::Summary(summary) = &mut last
            && self.rng.random()
        {
            self.forge_summary(summary);
        }
        if is_gossip && carries_updates {
            self.mix_updates(&mut messages);
        }
        messages.push(last);
        let mut payloads = Vec::from_iter(messages.iter().map(encode));
        let is_corrupt = self.rng.random_ratio(1, if carries_updates { 2 } else { 16 });
        if is_corrupt {
            let index = self.rng.random_range(0..payloads.len());
            let mut corrupted = self.corrupt_payload(payloads[index].clone());
            replace_link_signature(&messages[index], &payloads[index], &mut corrupted);
            payloads.insert(index, corrupted);
        }
        let mut output = link.release_output(&payloads);
        if let Some(tag_byte) = output.last_mut().filter(|_| is_corrupt && self.rng.random_ratio(1, 8)) {
            *tag_byte ^= 1;
        }
        output
    }

    fn forge_payment(&mut self, message: &mut Message) {
        let rng = &mut self.rng;
        match message {
            Message::Payment(payment) => match rng.random_range(0..6) {
                0 => payment.position = draw_extreme(rng),
                1 => payment.opening = None,
                _ => payment.link = rng.random(),
            },
            Message::PricedPayment(payment) => match rng.random() {
                true => payment.value.pricing.minute ^= 1,
                false => payment.value.amount_wh += 1,
            },
            Message::Orders(orders) => {
                orders.iter_mut().for_each(|order| order.value.limit_wh ^= rng.random_range(0..2))
            }
            _ => {}
        }
    }

    /// Adds stale messages and, at times, one forged from genuine parts.
    fn mix_updates(&mut self, messages: &mut Vec<Message>) {
        let rng = &mut self.rng;
        let sample = messages.choose(rng).filter(|message| is_update(message)).cloned();
        for stale in self.stale_messages.choose_multiple(rng, 2) {
            messages.insert(rng.random_range(0..=messages.len()), stale.clone());
        }
        let Some(sample) = sample else { return };
        match self.stale_messages.len() < STALE_MESSAGE_COUNT {
            true => self.stale_messages.push(sample.clone()),
            false => self.stale_messages[rng.random_range(0..STALE_MESSAGE_COUNT)] = sample.clone(),
        }
        let accused = ChargerId(draw_extreme(rng));
        let accuse = |evidence| Message::Evidence(accused, Arc::new(evidence));
        let forged = match sample {
            Message::Statement(bytes) if rng.random() => corrupt_dense_coding(bytes, rng),
            Message::Statement(bytes) => accuse(Evidence::Proof(Proof::ReusedCounter(bytes.clone(), bytes))),
            Message::Segments(bytes) if rng.random() => Message::Branches(bytes),
            Message::Segments(segment) => {
                accuse(Evidence::Accusation(Accusation::InvalidEntry { sequence: draw_extreme(rng), segment }))
            }
            Message::Records(mut records) => {
                records.choose_mut(rng).into_iter().for_each(|run| run.first_number += 1_024);
                Message::Records(records)
            }
            Message::Evidence(_, evidence) => Message::Evidence(accused, evidence),
            other => accuse(Evidence::Accusation(Accusation::FalseReceipt {
                nonce: rng.random(),
                sealed_receipt: encode(&other),
            })),
        };
        if rng.random() {
            messages.insert(rng.random_range(0..=messages.len()), forged);
        }
    }

    fn forge_summary(&mut self, summary: &mut WireSummary) {
        let rng = &mut self.rng;
        summary.lag_entry_count = draw_extreme(rng);
        if rng.random_bool(0.25) {
            summary
                .claim_low_traffic(Vec::from_iter((0..MAX_PRIORITY_LOG_COUNT).map(|_| ChargerId(draw_extreme(rng)))));
        }
        match rng.random_range(0..7) {
            // The low bits of a varint: the lengths change, and the summary still decodes.
            0 => summary.logs.iter_mut().for_each(|byte| *byte ^= rng.random::<u8>() & 0x7e),
            1 => {
                (summary.records, summary.needed_records) =
                    (vec![(draw_extreme(rng).into(), u64::MAX)], vec![(0, u64::MAX)])
            }
            2 => summary.rewrite_statements(|positions| {
                positions.iter_mut().for_each(|position| position.counter = draw_extreme(rng))
            }),
            3 => {
                summary.requested_heads =
                    Vec::from_iter((0..16).map(|_| draw_requested_head(ChargerId(draw_extreme(rng)), rng)))
            }
            4 => summary.convicted = ChargerId::range(0..64).collect(),
            5 => summary
                .rewrite_statements(|positions| positions.extend(ChargerId::range(8_000..8_064).map(want_signer))),
            _ => {
                let draw_need = |_| EntryRequest {
                    log: ChargerId(draw_extreme(rng)),
                    start: draw_extreme(rng),
                    entry_count: draw_extreme(rng),
                };
                summary.entry_requests = (0..64).map(draw_need).collect();
            }
        }
    }

    fn corrupt_payload(&mut self, mut payload: Vec<u8>) -> Vec<u8> {
        let rng = &mut self.rng;
        let index = rng.random_range(0..payload.len());
        match rng.random_range(0..8) {
            0 => payload.resize(OVERSIZED_BYTES, 0),
            1 => payload.truncate(index),
            2 => rng.fill(&mut payload[index..]),
            3 => payload[index..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
            _ => payload[index] ^= 1 << rng.random_range(0..8),
        }
        payload
    }
}

/// A signature of the handshake differs from run to run. If the corruption precedes its end, the peer may decode its
/// bytes as other fields, so they are replaced by constant ones to keep the run deterministic.
fn replace_link_signature(message: &Message, payload: &[u8], corrupted: &mut [u8]) {
    let signature = match message {
        Message::Customer(customer) => customer.signature.as_bytes(),
        Message::Hello(hello) => hello.signature.as_bytes(),
        _ => return,
    };
    let start = payload.windows(signature.len()).position(|bytes| bytes == signature).expect("it is encoded verbatim");
    if !corrupted.starts_with(&payload[..start + signature.len()]) {
        corrupted.iter_mut().skip(start).take(signature.len()).for_each(|byte| *byte = 1);
    }
}

/// Removes the authorizations from the segments of the logs that `is_selected` names.
pub(super) fn strip_authorizations(node: &Node, messages: &mut [Message], is_selected: impl Fn(ChargerId) -> bool) {
    let replica = node.get_replica();
    for message in messages {
        let Message::Segments(bytes) = message else { continue };
        let segments =
            SegmentReader::new(replica.get_directory()).read_stored(bytes, |log, length| replica.get_hash(log, length));
        let mut writer = SegmentWriter::default();
        for segment in segments.expect("this node encoded them") {
            writer.write(&segment, 0, if is_selected(segment.get_log()) { u32::MAX } else { 0 }, true);
        }
        *bytes = writer.take_bytes();
    }
}

/// Accuses a random charger with a segment that it really signed.
pub(super) fn frame_charger(node: &Node, is_stripping: bool, rng: &mut impl Rng) -> Option<Message> {
    let replica = node.get_replica();
    let accused = ChargerId(rng.random_range(0..replica.count_logs()));
    let sequence = rng.random_range(0..replica.get_held_length(accused).max(1));
    let segment = replica.read_segment(accused, sequence)?;
    let evidence = if rng.random_ratio(1, 8) {
        Evidence::Proof(Proof::against_segment(
            Attestation::Head(segment.get_head().clone()),
            segment.get_end(),
            &segment,
        )?)
    } else {
        // A valid entry without its authorizations must not pass for an unauthorized one.
        let segment = segment.narrow(0, if is_stripping { u32::MAX } else { 0 });
        Evidence::Accusation(Accusation::InvalidEntry { sequence, segment: SegmentWriter::encode_all([&segment]) })
    };
    Some(Message::Evidence(accused, evidence.into()))
}

/// Makes a charger's summary ask for all that it can: every record, every charger's statements, and heads
/// that do not exist.
pub(super) fn flood_requests(node: &Node, messages: &mut [Message], rng: &mut impl Rng) {
    let Some(Message::Summary(wire)) = messages.last_mut() else { return };
    let log_count = node.get_replica().count_logs();
    // The phone codes its own summary against these lengths, so the lengths that the node expects must stay.
    let mut summary = Summary::decode((**wire).clone(), None).expect("this node encoded it");
    summary.statements = ChargerId::range(0..log_count).map(want_signer).collect();
    summary.requested_heads = (0..MAX_REQUESTED_HEAD_COUNT)
        .map(|_| draw_requested_head(ChargerId(rng.random_range(0..log_count)), rng))
        .collect();
    summary.lag_entry_count = u32::MAX;
    summary.records.clear();
    *wire = summary.encode(None);
}

/// Makes the summary of `charger` ask for its own statements, so that phones carry them although nobody trusts it.
pub(super) fn request_own_statements(charger: ChargerId, messages: &mut [Message]) {
    if let Some(Message::Summary(wire)) = messages.last_mut() {
        wire.rewrite_statements(|positions| positions.push(want_signer(charger)));
    }
}

/// Makes each account report of `charger` claim a large debt there, and random figures for other chargers from entries
/// that they have not written. Returns the number of reports.
pub(super) fn invent_debts(charger: ChargerId, messages: &mut [Message], rng: &mut impl Rng) -> usize {
    let mut report_count = 0;
    for message in messages {
        let Message::AccountReport(report) = message else { continue };
        for (_, row) in report.rows.iter_mut().filter(|(log, _)| **log != charger) {
            row.log_length = row.log_length.saturating_add(draw_extreme(rng));
            (row.escrow_wh, row.debt_wh) = (draw_extreme(rng), draw_extreme(rng));
        }
        report.rows.entry(charger).or_default().debt_wh = INVENTED_DEBT_WH;
        report_count += 1;
    }
    report_count
}
