//! A new charger starts from a snapshot that the validators of another valley have edited and certified.

use std::sync::{Arc, LazyLock};

use arbitrary::{Result, Unstructured};
use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Cooperative, Founding, Machine, ROUND_S, ScriptedPhone, UniformDraft};
use cowbridge_node::{SNAPSHOT_INTERVAL_ROUNDS, ValleyState};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Claim, CommitmentTag, DriverId, PieceTree, SegmentWriter, SnapshotDescriptor,
    WireCertificate,
};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, MissingPieces, SnapshotRequest, Summary};

use crate::mutation::invert_bits;

const VALIDATORS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];
const SELLER: ChargerId = ChargerId(0);
const NEWCOMER: ChargerId = ChargerId(4);
const MAX_ROUND_COUNT: usize = 24;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 1]));
static SNAPSHOT: LazyLock<CertifiedSnapshot> = LazyLock::new(CertifiedSnapshot::create);

struct CertifiedSnapshot {
    certificate: WireCertificate,
    descriptor: SnapshotDescriptor,
    file: Vec<u8>,
    /// The seller's entries after its state in the snapshot.
    later_segments: Vec<u8>,
    head: Claim,
    time: i64,
}

/// Runs the gossip of one contact whose upload is `messages`, and returns the download.
fn exchange_messages(machine: &mut Machine, mut messages: Vec<Message>, time: i64) -> Vec<Message> {
    let charger = &mut machine.charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, time).unwrap();
    let mut answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let Some(Message::Summary(wire)) = answers.pop() else { panic!("the charger sent no summary: {answers:?}") };
    messages.push(Message::Summary(Summary::default().encode(Some(&Summary::decode(*wire, None).unwrap()))));
    let download = phone.exchange(charger, &messages).unwrap();
    phone.disconnect(charger);
    download
}

impl CertifiedSnapshot {
    fn create() -> Self {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.top_up(DriverId(0), 1_000);
        (0..BLOCK_LENGTH + 3).for_each(|index| _ = cooperative.buy_energy(DriverId(index % 2), SELLER, 100).unwrap());
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&VALIDATORS);
        // Without a restart, the record would count as too recent for a snapshot.
        cooperative.machines.iter_mut().for_each(|machine| machine.restart(0));
        cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
        let valley = FOUNDING.get_directory().get_valleys().find_valley(SELLER).unwrap();
        let descriptor = (0..MAX_ROUND_COUNT).find_map(|_| {
            cooperative.run_round(&VALIDATORS);
            cooperative.machines[SELLER].get_node().get_replica().find_base_snapshot(valley).cloned()
        });
        let (descriptor, time) = (descriptor.expect("the validators certify a snapshot"), cooperative.time);
        let seller = &mut cooperative.machines[SELLER];
        let missing = MissingPieces::from_indexes(descriptor.file.root, 0..descriptor.file.count_pieces()).unwrap();
        let request = SnapshotRequest { missing, relay_days: SnapshotRequest::MAX_RELAY_DAYS };
        let mut file = vec![Vec::new(); descriptor.file.count_pieces() as usize];
        for message in exchange_messages(seller, vec![Message::SnapshotRequests(vec![request])], time) {
            if let Message::SnapshotPiece(piece) = message {
                file[piece.index as usize] = piece.bytes.clone();
            }
        }
        let (node, file) = (seller.get_node(), file.concat());
        assert_eq!(PieceTree::new(&file).get_root(), descriptor.file.root);
        let certificate = node.get_checkpoints().get_valley(valley).get_certificate().unwrap().to_wire(|_, _| true);
        let (start, end) = (descriptor.scope.get_start(SELLER), node.get_replica().get_held_length(SELLER));
        let segments = Vec::from_iter(node.get_replica().read_segments(SELLER, start, end).map(|it| it.into_owned()));
        let head = node.get_replica().get_final_claim(SELLER).unwrap();
        Self { certificate, descriptor, file, later_segments: SegmentWriter::encode_all(&segments), head, time }
    }
}

/// The charger still sells and restarts. It starts from the unedited snapshot.
pub fn fuzz_valley_snapshot(bytes: &[u8]) -> Result<()> {
    let (input, snapshot) = (&mut Unstructured::new(bytes), &*SNAPSHOT);
    let state = *input.choose(&[ValleyState::Applied, ValleyState::Followed])?;
    let (mut file, mut descriptor) = (snapshot.file.clone(), snapshot.descriptor.clone());
    invert_bits(input, &mut file)?;
    let (tree, mut draft) = (PieceTree::new(&file), snapshot.certificate.clone());
    descriptor.file.root = tree.get_root();
    let commitment = descriptor.to_commitment(&draft.checkpoint).unwrap();
    let commitments = &mut Arc::make_mut(&mut draft.checkpoint).commitments;
    *commitments.iter_mut().find(|commitment| commitment.tag == CommitmentTag::SNAPSHOT).unwrap() = commitment;

    let mut cooperative = Cooperative { time: snapshot.time, ..Cooperative::new(&FOUNDING) };
    let machine = &mut cooperative.machines[NEWCOMER];
    machine.charger.tuning.min_skipped_entry_count = 1;
    let node = machine.charger.get_node_mut();
    node.force_valley_state(&draft.checkpoint.valley, Some(state));
    // A quorum's signatures count only together with the quorum sets that its statements declare.
    let (quorum_set, head) = (&QuorumSet::new_flat(3, ChargerId::range(0..4)), snapshot.head);
    for signer in VALIDATORS {
        let draft = UniformDraft { signer, counter: 1, quorum_set, claims: &[[Some(head)]], explicit_logs: &[] };
        node.receive_statement(FOUNDING.sign_statement(&draft).as_bytes(), snapshot.time).unwrap();
    }
    node.receive_certificate(FOUNDING.sign_certificate(&draft, VALIDATORS), snapshot.time).unwrap();
    node.commit(snapshot.time).unwrap();
    let pieces = tree.list_pieces().map(|piece| Message::SnapshotPiece(piece.into())).collect();
    for messages in [Vec::new(), pieces, vec![Message::Segments(snapshot.later_segments.clone())]] {
        exchange_messages(machine, messages, snapshot.time);
        while machine.charger.get_node_mut().run_snapshot_step(snapshot.time).unwrap() {}
    }
    if file == snapshot.file {
        let replica = machine.get_node().get_replica();
        assert!(replica.get_start_length(SELLER) > 0);
        assert_eq!(replica.get_final_length(SELLER), descriptor.scope.get_length(SELLER));
    }
    for seed in 0..2 {
        cooperative.buy_energy(DriverId(2), NEWCOMER, 100).unwrap();
        cooperative.machines[NEWCOMER].restart(seed);
    }
    Ok(())
}
