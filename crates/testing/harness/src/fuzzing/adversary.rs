//! Holds the keys of two of four chargers and of every driver, and signs whatever the fuzzer asks for.
//!
//! Two Byzantine nodes block every slice of the others, so they can make an honest charger accept any valid branch.

use std::sync::{Arc, LazyLock};

use arbitrary::{Error, Result, Unstructured};
use cowbridge_fba::QuorumSet;
use cowbridge_ledger::Citations;
use cowbridge_node::Identity;
use cowbridge_office::{AccountKeys, ChargerLifecycle};
use cowbridge_protocol::codec::decode;
use cowbridge_protocol::{
    Accusation, Allowance, Attestation, ChargerId, Claim, DictionaryEncoder, DriverId, Entry, Evidence,
    MAX_ENTRY_BYTES, Operation, Path, PrivateRecord, Proof, Receipt, ReceiptTerms, Record, RecordContent, RecordRun,
    Segment, SegmentWriter, TopUpRequest, VotePhase, WireCertificate,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{
    EntryRequest, LogPosition, Message, RecordSet, RequestedHead, StatementPosition, Summary, pack_records,
};

use super::checkpoint_values::{generate_certificate, generate_positions, generate_update};
use super::key_values::{generate_key_delivery, generate_key_id};
use super::values::{generate_bytes, generate_list, generate_number, generate_operation, generate_quorum_set};
use crate::{Branch, Cooperative, Founding, UniformDraft, derive_key};

pub const HONEST_CHARGERS: [ChargerId; 2] = [ChargerId(0), ChargerId(1)];
const BYZANTINE_NODES: [ChargerId; 2] = [ChargerId(2), ChargerId(3)];
const MAX_BRANCH_COUNT: usize = 6;
const MAX_BRANCH_LENGTH: u32 = 200;

/// What the honest parties had signed before the adversary starts.
pub struct History {
    /// The data disk and the secure disk of charger 0.
    pub disks: [MemoryDisk; 2],
    segments: Vec<Segment>,
    statements: Vec<Vec<u8>>,
    receipts: Vec<Receipt>,
    /// A grant, a blocked account, an enrolment, a retirement and an allowance. Charger 0 holds none of them.
    pub records: Vec<Arc<Record>>,
}

pub static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let mut cooperative = Cooperative::default();
    let receipts =
        Vec::from_iter((0..4).map(|index| cooperative.buy_energy(DriverId(0), ChargerId(index % 2), 1_000).unwrap()));
    cooperative.gossip_among(&HONEST_CHARGERS);
    let (office, key) = (&mut cooperative.office, derive_key("driver", 1).get_public_key());
    let request = TopUpRequest {
        key,
        parts_wh: ChargerId::range(0..4).map(|charger| (charger, 5_000)).collect(),
        last_record: None,
        records: Vec::new(),
    };
    office.top_up(&request, "payment", 0).unwrap();
    AccountKeys::new(office).block_account(DriverId(2), 0).unwrap();
    ChargerLifecycle::new(office).enroll_charger(Founding::describe_charger(ChargerId(4)), 0).unwrap();
    ChargerLifecycle::new(office).retire_charger(ChargerId(3), 0).unwrap();
    let (machine, office_replica) = (&cooperative.machines[0], cooperative.office.get_node().get_replica());
    let (replica, board) = (machine.get_node().get_replica(), machine.get_node().get_statements());
    let mut records = Vec::from_iter((0..4).map(|number| office_replica.read_record(number).unwrap()));
    let Identity { network, secret_key, ledger_key, .. } = &cooperative.founding.office_identity;
    let allowance = Allowance {
        driver_limit_wh: 20_000,
        caps_wh: ChargerId::range(0..4).map(|charger| (charger, 30_000)).collect(),
    };
    let content = RecordContent::new_private(4, &PrivateRecord::Allowance(allowance), network, ledger_key);
    let content = content.link_to(records.last().map(|record| &record.value), network);
    records.push(Record::sign(content, network, secret_key).into());
    History {
        disks: [&machine.data, &machine.secure].map(MemoryDisk::copy_contents),
        segments: HONEST_CHARGERS.map(|log| replica.read_segment(log, 0).unwrap().into_owned()).into(),
        statements: board.list_statements().map(|statement| statement.as_bytes().to_vec()).collect(),
        receipts,
        records,
    }
});

/// Packs some of the history's records for a peer that may not hold what the runs rely on, and may drop a body.
pub fn generate_record_runs(input: &mut Unstructured) -> Result<Vec<RecordRun>> {
    let list_numbers = |mask: u8| (0..HISTORY.records.len() as u64).filter(move |number| mask >> number & 1 == 1);
    let peer_records = RecordSet::from_iter(list_numbers(input.arbitrary()?).map(|number| number..number + 1));
    let read_record = |number| HISTORY.records.get(number as usize).cloned();
    let mut runs = pack_records(list_numbers(input.arbitrary()?), read_record, &peer_records, usize::MAX);
    if let Some(run) = runs.get_mut(input.int_in_range(0..=15)?) {
        run.bodies.pop();
    }
    Ok(runs)
}

pub struct Adversary {
    founding: &'static Founding,
    /// None is empty.
    branches: Vec<Branch>,
    statements: Vec<Vec<u8>>,
    counter: u32,
}

impl Adversary {
    pub fn new() -> Self {
        let founding = Founding::get_default();
        let mut branches = Vec::from(BYZANTINE_NODES.map(|log| Branch::new(founding, log)));
        branches.iter_mut().for_each(|branch| branch.append_filler(1, 0));
        Self { founding, branches, statements: HISTORY.statements.clone(), counter: 0 }
    }

    /// Returns the next messages of an upload or a download. Some steps only sign more entries.
    pub fn generate_updates(&mut self, input: &mut Unstructured) -> Result<Vec<Message>> {
        Ok(match input.int_in_range(0..=18)? {
            17 | 18 => {
                vec![self.generate_certificate(input).and_then(|certificate| generate_update(input, certificate))?]
            }
            16 => vec![generate_key_delivery(input)?],
            12..=15 => self.promote_branch(input)?,
            0..=2 => self.extend_branch(input).map(|()| Vec::new())?,
            3 => vec![Message::Segments(input.choose(&self.branches)?.encode())],
            4 => vec![Message::Branches(input.choose(&self.branches)?.encode())],
            5 => vec![input.choose(&[Message::Segments, Message::Branches])?(self.encode_segments(input)?)],
            6 | 7 => self.sign_statements(input)?,
            8 => vec![Message::Statement(input.choose(&self.statements)?.clone())],
            9 => vec![Message::Evidence(ChargerId(generate_number(input)?), self.generate_evidence(input)?.into())],
            10 => vec![Message::Records(generate_record_runs(input)?)],
            _ => Vec::from_iter(decode(generate_bytes(input)?).ok()),
        })
    }

    fn extend_branch(&mut self, input: &mut Unstructured) -> Result<()> {
        let mut index = input.choose_index(self.branches.len())?;
        if self.branches.len() < MAX_BRANCH_COUNT && input.ratio(1, 3)? {
            let branch = &self.branches[index];
            self.branches.push(branch.fork_at(input.int_in_range(0..=branch.get_length())?));
            index = self.branches.len() - 1;
            self.branches[index].append_filler(1, index as u8);
        }
        let branch = &mut self.branches[index];
        if branch.get_length() >= MAX_BRANCH_LENGTH {
            return Ok(());
        }
        let (driver, amount_wh) = (input.int_in_range(0..=2)?, generate_number(input)?.min(100_000));
        match input.int_in_range(0..=7)? {
            7 => branch.append_operations(vec![Operation::SelectKey(generate_key_id(input)?)], &[]),
            0 | 1 => branch.append_filler(input.int_in_range(1..=70)?, index as u8),
            2 => branch.append_payment(DriverId(driver), amount_wh, DriverId(input.int_in_range(driver..=2)?)),
            3 => branch.append_transfer(DriverId(driver), ChargerId(generate_number(input)?), amount_wh),
            4 | 5 => {
                let operations = generate_list(input, 3, generate_operation)?;
                let bytes =
                    Entry { elapsed_minutes: generate_number(input)? as i32, operations }.encode(branch.get_format());
                branch.append_bytes(&bytes[..bytes.len().min(MAX_ENTRY_BYTES)], &[]);
            }
            _ => branch.append_bytes(generate_bytes(input)?, generate_bytes(input)?),
        }
        Ok(())
    }

    fn select_segment(&self, input: &mut Unstructured) -> Result<&Segment> {
        let Some(branch) = self.branches.get(input.choose_index(self.branches.len() + 1)?) else {
            return input.choose(&HISTORY.segments);
        };
        Ok(branch.get_tip_at(branch.get_length() - input.int_in_range(0..=branch.get_length() - 1)?))
    }

    fn select_claim(&self, input: &mut Unstructured) -> Result<(ChargerId, Claim)> {
        let head = &self.select_segment(input)?.get_head().value;
        let length = if input.int_in_range(0..=7)? == 7 { generate_number(input)? >> 2 } else { head.length };
        Ok((head.log, Claim { length, hash: head.hash }))
    }

    fn encode_segments(&self, input: &mut Unstructured) -> Result<Vec<u8>> {
        let mut writer = SegmentWriter::default();
        for _ in 0..input.int_in_range(1..=3)? {
            let segment = self.select_segment(input)?;
            let start = input.int_in_range(segment.get_start()..=segment.get_end() - 1)?;
            writer.write(segment, start, generate_number(input)?, !input.arbitrary::<bool>()?);
        }
        Ok(writer.take_bytes())
    }

    /// Lets one Byzantine node, or both, sign the same claims.
    fn sign_statements(&mut self, input: &mut Unstructured) -> Result<Vec<Message>> {
        let mut claims = vec![[None; VotePhase::COUNT]; *input.choose(&[4, 4, 5, 70])?];
        for _ in 0..input.int_in_range(1..=4)? {
            let (log, claim) = self.select_claim(input)?;
            let log = if input.int_in_range(0..=7)? == 7 { input.choose_index(claims.len())? } else { log.to_index() };
            let phase =
                *input.choose(&[VotePhase::Accepted, VotePhase::Echoed, VotePhase::Voted, VotePhase::Ratified])?;
            claims[log][phase as usize] = Some(claim);
        }
        let (digested_mask, is_stopped): (u8, bool) = input.arbitrary()?;
        let explicit_logs = (0..claims.len() as u32).filter(|log| digested_mask >> (log % 8) & 1 == 0);
        let explicit_logs = Vec::from_iter(explicit_logs.map(|log| (ChargerId(log), is_stopped)));
        self.counter = self.counter.saturating_add(*input.choose(&[1, 1, 1, 1, 1, 1, 0, u32::MAX])?);
        let quorum_set = generate_quorum_set(input, 3)?;
        Ok(self.sign_claims(&BYZANTINE_NODES[input.choose_index(2)?..], &quorum_set, &claims, &explicit_logs))
    }

    /// Lets both Byzantine nodes back the tip of one branch, and sends that branch. Independent choices rarely agree
    /// this well.
    fn promote_branch(&mut self, input: &mut Unstructured) -> Result<Vec<Message>> {
        if input.arbitrary()? {
            self.extend_branch(input)?;
        }
        let (branch, mut claims) = (input.choose(&self.branches)?, [[None; 2]; 4]);
        claims[branch.log][input.choose_index(2)?] = Some(branch.get_claim(branch.get_length()));
        let (explicit_logs, bytes) = ([(branch.log, input.arbitrary()?)], branch.encode());
        self.counter = self.counter.saturating_add(1);
        let mut messages = self.sign_claims(
            &BYZANTINE_NODES,
            &QuorumSet::new_flat(3, ChargerId::range(0..4)),
            &claims,
            &explicit_logs,
        );
        // A charger keeps another branch only after it has asked for it, which takes a contact.
        messages.push(Message::Branches(SegmentWriter::encode_all(self.branches.iter().flat_map(Branch::list_blocks))));
        messages.insert(0, Message::Segments(bytes));
        Ok(messages)
    }

    fn sign_claims<const SIDE_COUNT: usize>(
        &mut self,
        signers: &[ChargerId],
        quorum_set: &QuorumSet,
        claims: &[[Option<Claim>; SIDE_COUNT]],
        explicit_logs: &[(ChargerId, bool)],
    ) -> Vec<Message> {
        let sign = |&signer: &ChargerId| {
            let draft = UniformDraft { signer, counter: self.counter, quorum_set, claims, explicit_logs };
            self.founding.sign_statement(&draft)
        };
        let statements = Vec::from_iter(signers.iter().map(sign));
        self.statements.extend(statements.iter().map(|statement| statement.as_bytes().to_vec()));
        if self.counter.is_multiple_of(2) {
            return statements.iter().map(|statement| Message::Statement(statement.as_bytes().to_vec())).collect();
        }
        let mut encoder = DictionaryEncoder::new(Vec::new());
        let encode_statement = |statement: &Arc<cowbridge_protocol::Statement>| {
            let coding = encoder.encode_statement(statement).expect("the statement is of version 3");
            encoder.confirm_statement(statement);
            Message::CodedStatement(coding)
        };
        statements.iter().map(encode_statement).collect()
    }

    fn generate_certificate(&self, input: &mut Unstructured) -> Result<WireCertificate> {
        let claims = (0..input.int_in_range(1..=3)?).map(|_| self.select_claim(input)).collect::<Result<_>>()?;
        generate_certificate(input, claims, &BYZANTINE_NODES)
    }

    pub fn generate_checkpoint_positions(&self, input: &mut Unstructured) -> Result<Message> {
        self.generate_certificate(input).and_then(|certificate| generate_positions(input, certificate))
    }

    /// Returns a Byzantine node's receipt with any terms, or an honest one whose terms may be altered.
    pub fn generate_receipt(&self, input: &mut Unstructured) -> Result<Receipt> {
        let (charger, claim) = self.select_claim(input)?;
        let (sequence, driver, paid_wh) =
            (claim.length.wrapping_sub(1), generate_number(input)?, generate_number(input)?);
        let terms = ReceiptTerms {
            charger,
            sequence,
            entry_hash: claim.hash,
            driver: DriverId(driver),
            paid_wh,
            advanced_wh: 0,
        };
        if BYZANTINE_NODES.contains(&charger) {
            return Ok(Receipt::sign(self.founding.get_network(), &derive_key("charger", charger.0), terms));
        }
        let mut receipt = input.choose(&HISTORY.receipts)?.clone();
        if input.arbitrary()? {
            receipt.terms = terms;
        }
        Ok(receipt)
    }

    fn generate_attestation(&self, input: &mut Unstructured) -> Result<Attestation> {
        Ok(match input.int_in_range(0..=5)? {
            5 => {
                let WireCertificate { checkpoint, hashes, signatures } = self.generate_certificate(input)?;
                let hashes = hashes.into_iter().flatten().skip(input.ratio(1, 8)?.into()).collect();
                Attestation::Checkpoint {
                    checkpoint,
                    hashes,
                    signature: signatures[0],
                    log: self.select_claim(input)?.0,
                }
            }
            0 => Attestation::Head(self.select_segment(input)?.get_head().clone()),
            1 => Attestation::Receipt(self.generate_receipt(input)?.get_commitment()),
            2 => Attestation::ImpliedVote {
                statement: input.choose(&self.statements)?.clone(),
                log: ChargerId(generate_number(input)?),
                opening: vec![self.select_claim(input)?.1.hash],
                path: Path { start_hash: self.select_claim(input)?.1.hash, operations: input.arbitrary()? },
            },
            4 => Attestation::ImpliedEcho {
                statement: input.choose(&self.statements)?.clone(),
                log: ChargerId(generate_number(input)?),
                opening: generate_list(input, 4, |input| Ok(self.select_claim(input)?.1.hash))?,
            },
            _ => Attestation::Statement {
                statement: input.choose(&self.statements)?.clone(),
                log: ChargerId(generate_number(input)?),
                phase: *input.choose(&VotePhase::ALL)?,
                opening: generate_list(input, 4, |input| Ok(self.select_claim(input)?.1.hash))?,
            },
        })
    }

    fn generate_evidence(&self, input: &mut Unstructured) -> Result<Evidence> {
        Ok(match input.int_in_range(0..=4)? {
            0 => {
                let (shorter, longer) = (self.generate_attestation(input)?, self.generate_attestation(input)?);
                let segment = self.select_segment(input)?;
                let length = input.int_in_range(segment.get_start()..=segment.get_end())?;
                let path = cowbridge_protocol::Path::from_segment(segment, length).ok_or(Error::IncorrectFormat)?;
                Evidence::Proof(Proof::Conflict { shorter: shorter.into(), longer: longer.into(), path })
            }
            1 => {
                let (first, second) = (input.choose(&self.statements)?, input.choose(&self.statements)?);
                Evidence::Proof(Proof::ReusedCounter(first.clone(), second.clone()))
            }
            2 => {
                let (sequence, segment) = (generate_number(input)?, self.encode_segments(input)?);
                Evidence::Accusation(Accusation::InvalidEntry { sequence, segment })
            }
            4 => {
                let (shorter, longer) = (self.generate_attestation(input)?, self.generate_attestation(input)?);
                Evidence::Accusation(Accusation::DoubleVote { shorter: shorter.into(), longer: longer.into() })
            }
            _ => {
                let receipt = self.generate_receipt(input)?;
                Evidence::Accusation(Accusation::seal_receipt(&receipt, &self.founding.office_identity.ledger_key))
            }
        })
    }

    /// Returns a phone's summary if there is a charger's `reference` to code it against, and else a charger's.
    pub fn generate_summary(&self, input: &mut Unstructured, reference: Option<&Summary>) -> Result<Message> {
        let mut summary = Summary {
            is_low_traffic: input.arbitrary()?,
            defers_records: input.arbitrary()?,
            partition: input.arbitrary()?,
            ..Summary::default()
        };
        let generate_position = |input: &mut Unstructured| {
            let (end, (fingerprint, is_closed)) = (generate_number(input)?, input.arbitrary()?);
            let start = generate_number(input)?.min(end);
            Ok(LogPosition {
                start,
                end,
                fingerprint,
                is_closed,
                is_skipped: false,
                requests_authorizations: input.arbitrary()?,
                authorized_end: generate_number(input)?,
                claimed_length: generate_number(input)?,
            })
        };
        summary.logs = generate_list(input, 6, generate_position)?;
        summary.logs.resize(summary.logs.len().max(input.int_in_range(0..=1)? * 4), LogPosition::default());
        summary.statements = generate_list(input, 4, |input| {
            let (signer, counter, age_hours) =
                (generate_number(input)?, generate_number(input)?, generate_number(input)?);
            Ok(StatementPosition {
                signer: ChargerId(signer),
                counter,
                interest_age_hours: age_hours as u16,
                ..StatementPosition::default()
            })
        })?;
        summary.requested_heads = generate_list(input, 3, |input| {
            let (log, claim) = self.select_claim(input)?;
            let log = if input.int_in_range(0..=7)? == 7 { ChargerId(generate_number(input)?) } else { log };
            Ok(RequestedHead { log, claim, floor: generate_number(input)? })
        })?;
        summary.entry_requests = generate_list(input, 3, |input| {
            Ok(EntryRequest {
                log: ChargerId(generate_number(input)?),
                start: generate_number(input)?,
                entry_count: generate_number(input)?,
            })
        })?;
        (summary.convicted, summary.lag_entry_count) =
            (generate_list(input, 2, generate_number)?.into_iter().map(ChargerId).collect(), generate_number(input)?);
        for set in [&mut summary.records, &mut summary.needed_records] {
            let runs =
                generate_list(
                    input,
                    2,
                    |input| Ok(generate_number(input)?.into()..u64::from(generate_number(input)?)),
                )?;
            set.extend(runs.into_iter().filter(|run| !run.is_empty()));
        }
        summary.priority_logs = generate_list(input, 2, generate_number)?.into_iter().map(ChargerId).collect();
        if let Some(log) = input.arbitrary::<Option<u8>>()?.map(|log| ChargerId(log.into())) {
            (summary.destination, summary.trimmed_valleys) = (Some(log), [log].into_iter().collect());
        }
        // A phone may answer in either coding.
        summary.is_dense = input.arbitrary()?;
        let reference = reference.map(|reference| Summary { is_dense: summary.is_dense, ..reference.clone() });
        Ok(Message::Summary(summary.encode(reference.as_ref())))
    }
}
