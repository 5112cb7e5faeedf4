//! A validator that backs two branches of a log, and tries to escape the proof.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cowbridge_charger::BlockingContact;
use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, derive_key};
use cowbridge_protocol::{
    Accusation, Attestation, BLOCK_LENGTH, ChargerId, Claim, Evidence, LogClaims, MAX_ENTRY_BYTES, Path, Proof,
    SectionDraft, SegmentWriter, Statement, StatementDraft, VerifyError, VotePhase,
};
use cowbridge_storage::Disk;
use cowbridge_sync::{Link, Message, WireVersions};

pub static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
pub const BYZANTINE_VALIDATOR: ChargerId = ChargerId(3);
pub const FORKING_ORIGIN: ChargerId = ChargerId(4);
const OTHER_ORIGIN: ChargerId = ChargerId(5);

pub struct Fixture {
    pub cooperative: Cooperative,
    counter: u32,
    /// Each such section adds about 2 kB to a statement.
    padding_section_count: u32,
}

impl Fixture {
    /// Charger 0 holds `branches`.
    pub fn new(branches: &[&Branch], padding_section_count: u32) -> Self {
        let mut cooperative = Cooperative::new(&FOUNDING);
        cooperative.run_relay_contact(ChargerId(0));
        for branch in branches {
            cooperative.machines[0].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        }
        Self { cooperative, counter: 0, padding_section_count }
    }

    /// Gives charger 0 a statement of the Byzantine validator, and then `branch` if it asks for one.
    pub fn deliver_claims(&mut self, logs: Vec<LogClaims>, branch: &Branch) {
        self.counter += 1;
        let quorum_set = &QuorumSet::new_flat(3, ChargerId::range(0..4));
        let padding_set = &QuorumSet::new_flat(1, (0..1_000).map(|index| ChargerId(index + index % 2 * 4_000)));
        let padding = (0..self.padding_section_count).map(|index| SectionDraft {
            quorum_set: padding_set,
            logs: vec![LogClaims { log: ChargerId(100 + index), ..LogClaims::default() }],
        });
        let sections = [SectionDraft { quorum_set, logs }].into_iter().chain(padding).collect();
        let draft =
            StatementDraft { signer: BYZANTINE_VALIDATOR, counter: self.counter, sections, ..Default::default() };
        let statement =
            Statement::sign(FOUNDING.get_directory(), &derive_key("charger", BYZANTINE_VALIDATOR.0), &draft);
        let node = self.cooperative.machines[0].charger.get_node_mut();
        node.receive_statement(statement.as_bytes(), 0).unwrap();
        node.commit(0).unwrap();
        node.receive_branches(&branch.encode()).unwrap();
        node.commit(0).unwrap();
    }

    /// Returns whether each honest validator has convicted the Byzantine one, after they have gossiped.
    pub fn list_convictions(&mut self) -> [bool; 3] {
        self.cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
        [0, 1, 2].map(|index| self.cooperative.machines[index].get_node().get_evidence().contains_key(&ChargerId(3)))
    }
}

/// Returns a branch with one valid entry, and then `large_entry_count` entries of the greatest size.
pub fn create_branch(log: ChargerId, variant: u8, large_entry_count: u32) -> Branch {
    let mut branch = Branch::new(&FOUNDING, log);
    branch.append_filler(1, variant);
    (0..large_entry_count).for_each(|_| branch.append_bytes(&[0xff; MAX_ENTRY_BYTES], &[]));
    branch
}

pub fn describe_log(log: ChargerId, claims: &[(VotePhase, Claim)], is_explicit: bool) -> LogClaims {
    let find_claim = |phase| claims.iter().find(|claim| claim.0 == phase).map(|claim| claim.1);
    LogClaims { log, claims: VotePhase::ALL.map(find_claim), is_explicit, ..LogClaims::default() }
}

#[test]
fn double_vote_convicts_everywhere_however_far_the_echo_leads() {
    for (lead, padding_section_count) in [(100, 0), (120, 56), (200, 0), (384, 0), (384, 56), (385, 0), (1_100, 0)] {
        let (echoed, second) = (create_branch(FORKING_ORIGIN, 0, lead), create_branch(FORKING_ORIGIN, 1, 100));
        let mut fixture = Fixture::new(&[&echoed], padding_section_count);
        let claims = [(VotePhase::Echoed, echoed.get_claim(1 + lead)), (VotePhase::Voted, echoed.get_claim(1))];
        fixture.deliver_claims(vec![describe_log(FORKING_ORIGIN, &claims, false)], &echoed);
        let claims = [(VotePhase::Voted, second.get_claim(101))];
        fixture.deliver_claims(vec![describe_log(FORKING_ORIGIN, &claims, true)], &second);
        assert_eq!(fixture.list_convictions(), [true; 3], "lead={lead}, padding_section_count={padding_section_count}");
    }
}

/// Charger 0 first holds `branches[0]`. The Byzantine validator echoes it, and then `branches[1]`.
pub fn echo_both_branches(branches: [&Branch; 2], padding_section_count: u32) -> Fixture {
    let mut fixture = Fixture::new(&branches[..1], padding_section_count);
    for (branch, is_explicit) in branches.into_iter().zip([false, true]) {
        let claims = [(VotePhase::Echoed, branch.get_claim(branch.get_length()))];
        fixture.deliver_claims(vec![describe_log(FORKING_ORIGIN, &claims, is_explicit)], branch);
    }
    // A claim beyond the held length is requested only once its log is stopped.
    let node = fixture.cooperative.machines[0].charger.get_node_mut();
    node.receive_branches(&branches[1].encode()).unwrap();
    node.commit(0).unwrap();
    fixture
}

#[test]
fn double_vote_convicts_everywhere_at_any_distance_with_a_proof_if_that_fits_into_a_message() {
    for (distance, padding_section_count, is_proof) in [(140, 56, false), (900, 0, true), (1_100, 0, false)] {
        let (long, short) = (create_branch(FORKING_ORIGIN, 0, distance), create_branch(FORKING_ORIGIN, 1, 0));
        for branches in [[&long, &short], [&short, &long]] {
            let mut fixture = echo_both_branches(branches, padding_section_count);
            assert_eq!(fixture.list_convictions(), [true; 3], "distance={distance}");
            let evidence = &fixture.cooperative.machines[2].get_node().get_evidence()[&BYZANTINE_VALIDATOR];
            assert_eq!(matches!(**evidence, Evidence::Proof(_)), is_proof, "distance={distance}");
        }
    }
}

/// The path has 2.3 MB, no other charger follows its branch, and only its holders' files have it.
#[test]
fn path_of_a_double_vote_spreads_over_many_short_contacts_and_restarts() {
    let (long, short) = (create_branch(FORKING_ORIGIN, 0, 9_000), create_branch(FORKING_ORIGIN, 1, 0));
    let Fixture { mut cooperative, .. } = echo_both_branches([&short, &long], 0);
    cooperative.window_bytes = 500_000;
    for [source, target] in [[0, 1], [1, 2]].map(|pair| pair.map(ChargerId)) {
        cooperative.machines[source].restart(0);
        cooperative.replace_courier();
        let round_count = (1..40).find(|_| {
            [source, target].into_iter().for_each(|charger| _ = cooperative.run_relay_contact(charger));
            cooperative.machines[target].get_node().get_evidence().contains_key(&BYZANTINE_VALIDATOR)
        });
        assert!(round_count.is_some_and(|count| count > 4), "target={target} round_count={round_count:?}");
    }
}

pub fn attest_echo(signer: ChargerId, counter: u32, claim: Claim) -> Box<Attestation> {
    let phase = VotePhase::Echoed;
    let (quorum_set, logs) =
        (&QuorumSet::new_flat(3, ChargerId::range(0..4)), vec![describe_log(FORKING_ORIGIN, &[(phase, claim)], true)]);
    let draft =
        StatementDraft { signer, counter, sections: vec![SectionDraft { quorum_set, logs }], ..Default::default() };
    let statement =
        Statement::sign(FOUNDING.get_directory(), &derive_key("charger", signer.0), &draft).as_bytes().to_vec();
    Attestation::Statement { statement, log: FORKING_ORIGIN, phase, opening: Vec::new() }.into()
}

#[test]
fn accusation_of_two_claims_convicts_only_if_they_conflict_whichever_blocks_the_receiver_has() {
    let branches = [0, 1].map(|variant| create_branch(FORKING_ORIGIN, variant, 200));
    let lengths = [1, 63, 64, 65, 128, 201];
    let length_pairs = lengths.into_iter().flat_map(|first| lengths.map(|second| [first, second]));
    for (lengths, mask) in length_pairs.flat_map(|lengths| (0..4).map(move |mask| (lengths, mask))) {
        let (shorter_index, followed_index) = (mask & 1, mask >> 1);
        let claims = [branches[shorter_index].get_claim(lengths[0]), branches[0].get_claim(lengths[1])];
        let [shorter, longer] = [0, 1].map(|it| attest_echo(ChargerId(0), it as u32, claims[it]));
        let mut machine = Cooperative::new(&FOUNDING).machines.remove(1);
        let node = machine.charger.get_node_mut();
        node.receive_segments(&branches[followed_index].encode()).unwrap();
        let result = node.receive_accusation(&Accusation::DoubleVote { shorter, longer }, &mut 1);
        assert_eq!(result.is_ok(), lengths[0] <= lengths[1]);
        for block in
            [1, 0].into_iter().flat_map(|index| Vec::from_iter(branches[index].list_blocks()).into_iter().rev())
        {
            node.receive_branches(&SegmentWriter::encode_all([block])).unwrap();
        }
        let is_conflict = shorter_index == 1 && lengths[0] <= lengths[1];
        assert_eq!(node.get_evidence().contains_key(&ChargerId(0)), is_conflict, "lengths={lengths:?} mask={mask}");
    }
}

#[test]
fn stalled_searches_keep_out_no_true_accusation() {
    let branches = [0, 1, 2, 3, 4, 5].map(|variant| create_branch(FORKING_ORIGIN, variant, 100));
    let mut machine = Cooperative::new(&FOUNDING).machines.remove(1);
    let node = machine.charger.get_node_mut();
    for (index, branch) in branches.iter().enumerate().skip(1) {
        let is_true = index == branches.len() - 1;
        let claims = [if is_true { &branches[0] } else { branch }.get_claim(1), branch.get_claim(101)];
        let [shorter, longer] = [0, 1].map(|it| attest_echo(ChargerId(0), it as u32, claims[it]));
        node.receive_accusation(&Accusation::DoubleVote { shorter, longer }, &mut 1).unwrap();
        for block in Vec::from_iter(branch.list_blocks()).into_iter().rev().take(if is_true { 2 } else { 1 }) {
            node.receive_branches(&SegmentWriter::encode_all([block])).unwrap();
        }
        assert_eq!(node.get_evidence().contains_key(&ChargerId(0)), is_true, "index={index}");
    }
}

#[test]
fn kept_paths_do_not_grow_with_the_number_of_convicted_signers() {
    const LENGTH: u32 = 700 * BLOCK_LENGTH;
    let (mut long, short) = (Branch::new(&FOUNDING, FORKING_ORIGIN), create_branch(FORKING_ORIGIN, 1, 0));
    (0..LENGTH).for_each(|_| long.append_bytes(&[0xff], &[]));
    let mut machine = Cooperative::new(&FOUNDING).machines.remove(1);
    let file_sizes = [0, 2, 3, 5].map(ChargerId).map(|signer| {
        let [shorter, longer] =
            [short.get_claim(1), long.get_claim(LENGTH)].map(|claim| attest_echo(signer, claim.length, claim));
        let node = machine.charger.get_node_mut();
        node.receive_accusation(&Accusation::DoubleVote { shorter, longer }, &mut 1).unwrap();
        node.receive_branches(&SegmentWriter::encode_all(Vec::from_iter(long.list_blocks()).into_iter().rev()))
            .unwrap();
        node.commit(0).unwrap();
        assert!(node.get_evidence().contains_key(&signer), "signer={signer}");
        machine.data.read_register("vote-paths").unwrap().len()
    });
    assert!(file_sizes[0] > LENGTH as usize && file_sizes[3] < 3 * file_sizes[0], "file_sizes={file_sizes:?}");
}

/// An honest validator that has echoed one branch and accepted another lists the log as stopped, or singly.
#[test]
fn accept_of_a_stopped_or_explicit_log_is_no_echo() {
    let [accepted, echoed] = [0, 1].map(|variant| create_branch(FORKING_ORIGIN, variant, 0).get_claim(1));
    let quorum_set = &QuorumSet::new_flat(3, ChargerId::range(0..4));
    for (is_stopped, is_explicit) in [(false, false), (false, true), (true, false), (true, true)] {
        let logs = vec![LogClaims {
            is_stopped,
            ..describe_log(FORKING_ORIGIN, &[(VotePhase::Accepted, accepted)], is_explicit)
        }];
        let draft = StatementDraft { sections: vec![SectionDraft { quorum_set, logs }], ..Default::default() };
        let statement =
            Statement::sign(FOUNDING.get_directory(), &derive_key("charger", 0), &draft).as_bytes().to_vec();
        let proof = Proof::Conflict {
            shorter: attest_echo(ChargerId(0), 1, echoed),
            longer: Attestation::ImpliedEcho { statement, log: FORKING_ORIGIN, opening: vec![accepted.hash] }.into(),
            path: Path { start_hash: accepted.hash, operations: Vec::new() },
        };
        let expected = match is_stopped || is_explicit {
            true => Err(VerifyError::Unfounded("the statement implies no such echo")),
            false => Ok(ChargerId(0)),
        };
        assert_eq!(
            proof.verify(FOUNDING.get_directory()),
            expected,
            "is_stopped={is_stopped} is_explicit={is_explicit}"
        );
    }
}

#[test]
fn second_echo_convicts_however_the_validator_has_accepted_the_first() {
    let [first, second] = [0, 1].map(|variant| create_branch(FORKING_ORIGIN, variant, 0));
    let mut other = Branch::new(&FOUNDING, OTHER_ORIGIN);
    other.append_filler(10, 0);
    let accept = describe_log(FORKING_ORIGIN, &[(VotePhase::Accepted, first.get_claim(1))], false);
    let accepts = [
        accept,
        LogClaims { is_stopped: true, ..accept },
        LogClaims { is_explicit: true, ..accept },
        describe_log(FORKING_ORIGIN, &[(VotePhase::Accepted, Claim { length: 1, hash: [9; 32] })], false),
    ];
    for (index, has_explicit_echo) in (0..16).flat_map(|index| [(index, true), (index, false)]) {
        let echo = describe_log(FORKING_ORIGIN, &[(VotePhase::Echoed, first.get_claim(1))], false);
        let logs = [if has_explicit_echo { echo } else { accept }, accepts[index % 4], accepts[index / 4]];
        let second_echo = describe_log(FORKING_ORIGIN, &[(VotePhase::Echoed, second.get_claim(1))], true);
        let mut fixture = Fixture::new(&[&first, &other], 0);
        for (length, claims) in (1..).step_by(2).zip(logs.into_iter().chain([second_echo])) {
            let other_claims =
                [(VotePhase::Accepted, other.get_claim(length)), (VotePhase::Echoed, other.get_claim(length + 1))];
            let branch = if length == 7 { &second } else { &first };
            fixture.deliver_claims(vec![claims, describe_log(OTHER_ORIGIN, &other_claims, false)], branch);
        }
        assert_eq!(fixture.list_convictions(), [true; 3], "index={index} has_explicit_echo={has_explicit_echo}");
    }
}

#[test]
fn phone_of_release_0_4_0_gets_no_evidence_that_it_cannot_decode() {
    let (long, short) = (create_branch(FORKING_ORIGIN, 0, 1_100), create_branch(FORKING_ORIGIN, 1, 0));
    let Fixture { mut cooperative, .. } = echo_both_branches([&long, &short], 0);
    for (newest, expected_accused) in [(3, vec![FORKING_ORIGIN]), (4, vec![BYZANTINE_VALIDATOR, FORKING_ORIGIN])] {
        let (charger, versions) = (&mut cooperative.machines[0].charger, WireVersions { oldest: 2, newest });
        let mut link = Link::initiate_with(versions.into(), FOUNDING.get_directory().get_network(), 1_000_000).unwrap();
        let mut contact = BlockingContact::connect(charger, 1_000_000, 600).unwrap();
        let answer = contact.receive(charger, &link.take_output(), 600).unwrap();
        link.push(&answer).unwrap();
        link.send(&Message::Begin { accused: Vec::new(), receipts: Vec::new() }).unwrap();
        let answer = contact.receive(charger, &link.take_output(), 600).unwrap();
        link.push(&answer).unwrap();
        let messages = std::iter::from_fn(|| link.receive().unwrap());
        let accused =
            messages.filter_map(|it| if let Message::Evidence(accused, _) = it { Some(accused) } else { None });
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(accused)), expected_accused, "newest={newest}");
    }
}

#[test]
fn double_vote_convicts_although_later_digests_omit_the_first_claim() {
    for (phase, withdraws_first) in VotePhase::ALL.into_iter().flat_map(|phase| [(phase, false), (phase, true)]) {
        let [first, second] = [0, 1].map(|variant| create_branch(FORKING_ORIGIN, variant, 0));
        let mut other = Branch::new(&FOUNDING, OTHER_ORIGIN);
        other.append_filler(3, 0);
        let mut fixture = Fixture::new(&[&first, &other], 0);
        let mut deliver_claim = |branch: &Branch, has_claim: bool, is_explicit, other_length| {
            let claims = Vec::from_iter(has_claim.then(|| (phase, branch.get_claim(1))));
            let other_claims = describe_log(OTHER_ORIGIN, &[(phase, other.get_claim(other_length))], false);
            fixture.deliver_claims(vec![describe_log(FORKING_ORIGIN, &claims, is_explicit), other_claims], branch);
        };
        deliver_claim(&first, true, false, 1);
        deliver_claim(&first, !withdraws_first, false, 2);
        deliver_claim(&second, true, true, 3);
        assert_eq!(fixture.list_convictions(), [true; 3], "phase={phase:?}, withdraws_first={withdraws_first}");
    }
}

#[test]
fn statement_is_malformed_if_no_proof_could_open_its_implied_vote() {
    const ECHOED_LENGTH: u32 = 0x0123_0001;
    let claims = [(VotePhase::Echoed, ECHOED_LENGTH), (VotePhase::Voted, ECHOED_LENGTH - 1)]
        .map(|(phase, length)| (phase, Claim { length, hash: [0; 32] }));
    let (quorum_set, logs) =
        (&QuorumSet::new_flat(3, ChargerId::range(0..4)), vec![describe_log(FORKING_ORIGIN, &claims, false)]);
    let draft = StatementDraft { sections: vec![SectionDraft { quorum_set, logs }], ..Default::default() };
    let mut bytes = Statement::sign(FOUNDING.get_directory(), &derive_key("charger", 0), &draft).as_bytes().to_vec();
    let offset = bytes.windows(4).position(|window| window == ECHOED_LENGTH.to_le_bytes()).unwrap();
    for (lead, is_valid) in [(445, true), (446, false), (65_536, false)] {
        bytes[offset..][..4].copy_from_slice(&(ECHOED_LENGTH - 1 + lead).to_le_bytes());
        let error = Statement::decode(&bytes).err().map(|error| error.to_string());
        assert_eq!(
            error.map(|message| message.contains("implied_vote_lead")),
            (!is_valid).then_some(true),
            "lead={lead}"
        );
    }
}
