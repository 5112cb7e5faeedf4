//! Entries that lost validators have made final at one charger only.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedCharger, ScriptedPhone, UniformDraft};
use cowbridge_node::Node;
use cowbridge_office::{ChargerLifecycle, LogAbandoner, Replacements};
use cowbridge_protocol::codec::{decode, encode};
use cowbridge_protocol::{ChargerId, Claim, DriverId, Operation, Scope, SegmentWriter, Statement};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{
    DEFAULT_WINDOW_BYTES, DecisionProof, MAX_DECISION_PROOF_COUNT, Message, StatementFlight, Summary,
};

use crate::certificates::{self, DISTANT, FOUNDING, certify_claims, list_chargers};
use crate::successor_logs::{
    REACHABLE, SELLER, abandon_logs, get_reissued_wh, run_days, spend_transfer_of_lost_quorum,
};

/// Of the nine validators of valley 0. With one more they are a fast quorum.
const LOST: [u32; 6] = [0, 1, 2, 3, 4, 5];
const SURVIVORS: [u32; 7] = [6, 7, 8, 9, 10, 11, 12];

fn get_node(cooperative: &mut Cooperative, charger: ChargerId) -> &mut Node {
    cooperative.machines[charger].charger.get_node_mut()
}

fn create_running_cooperative() -> Cooperative {
    let mut cooperative = certificates::create_cooperative();
    list_chargers(0..13).into_iter().for_each(|charger| _ = cooperative.buy_energy(DriverId(1), charger, 100).unwrap());
    run_days(&mut cooperative, 1, &Vec::from_iter(0..13));
    cooperative
}

/// Takes a new phone to each of `chargers` once.
fn visit_with_new_phone(cooperative: &mut Cooperative, chargers: &[ChargerId]) {
    cooperative.replace_courier();
    chargers.iter().for_each(|&charger| assert!(cooperative.run_relay_contact(charger).outcome.is_synced));
    cooperative.replace_courier();
}

/// Returns the head after the sale, and what the next contact appends.
fn sell_energy(cooperative: &mut Cooperative, driver: DriverId, origin: ChargerId) -> Claim {
    cooperative.buy_energy(driver, origin, 1_000).unwrap();
    visit_with_new_phone(cooperative, &[origin]);
    let replica = cooperative.machines[origin].get_node().get_replica();
    let length = replica.get_held_length(origin);
    Claim { length, hash: replica.get_hash(origin, length).unwrap() }
}

/// Seven validators echo a sale of `origin`. Only the distant charger hears enough of them, so none votes.
fn finalize_on_echoes(cooperative: &mut Cooperative, origin: ChargerId) -> Claim {
    let claim = sell_energy(cooperative, DriverId(0), origin);
    for validator in LOST.into_iter().chain([8]) {
        visit_with_new_phone(cooperative, &[origin, ChargerId(validator), DISTANT]);
    }
    assert_eq!(get_node(cooperative, DISTANT).get_replica().get_final_claim(origin), Some(claim));
    claim
}

/// Abandons the logs of valley 0, and makes the survivors learn of that before they hear from the distant charger.
fn abandon_valley(cooperative: &mut Cooperative) {
    Replacements::new(&mut cooperative.office).set_retiring_chargers(LOST.map(ChargerId).into());
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(LOST.map(ChargerId).into());
    abandon_logs(cooperative, list_chargers(0..9));
    run_days(cooperative, 1, &SURVIVORS[..6]);
}

/// Each charger restarts after each contact.
fn run_contacts_with_restarts(cooperative: &mut Cooperative) {
    for (index, charger) in (0..).zip(SURVIVORS.map(ChargerId).iter().cycle().take(8 * SURVIVORS.len())) {
        cooperative.time += 60;
        cooperative.run_relay_contact(*charger);
        cooperative.machines[*charger].restart(index);
    }
}

#[track_caller]
fn assert_final_everywhere(cooperative: &Cooperative, chargers: &[u32], log: ChargerId, claim: Claim) {
    let nodes = chargers.iter().map(|&charger| cooperative.machines[ChargerId(charger)].get_node());
    for node in nodes.chain([cooperative.office.get_node()]) {
        let replica = node.get_replica();
        assert_eq!(replica.get_final_claim(log), Some(claim), "charger={:?}", replica.get_voter());
    }
}

#[test]
fn last_decision_of_lost_validators_becomes_final_everywhere() {
    for is_restarted in [false, true] {
        let cooperative = spend_transfer_of_lost_quorum(is_restarted);
        let claim = cooperative.machines[5].get_node().get_replica().get_final_claim(SELLER).unwrap();
        assert_final_everywhere(&cooperative, &REACHABLE, SELLER, claim);
    }
}

#[test]
fn fast_quorum_that_is_lost_before_it_votes_is_ratified() {
    // The first origin is lost too, and the second continues in a successor log.
    for origin in [0, 8].map(ChargerId) {
        let mut cooperative = create_running_cooperative();
        let claim = finalize_on_echoes(&mut cooperative, origin);
        abandon_valley(&mut cooperative);
        run_days(&mut cooperative, 2, &SURVIVORS);
        assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);
    }
}

#[test]
fn decision_spreads_although_the_last_statements_cover_destroyed_entries() {
    for has_restarts in [false, true] {
        let (mut cooperative, origin) = (create_running_cooperative(), ChargerId(0));
        let claim = finalize_on_echoes(&mut cooperative, origin);
        cooperative.machines[DISTANT].restart(0);
        sell_energy(&mut cooperative, DriverId(2), ChargerId(1));
        cooperative.gossip_among(&LOST.map(ChargerId));
        cooperative.replace_courier();
        for (signer, survivor) in LOST.into_iter().flat_map(|signer| SURVIVORS.map(|survivor| (signer, survivor))) {
            let statements = cooperative.machines[ChargerId(signer)].get_node().get_statements();
            let (statement, time) =
                (statements.get_statement(ChargerId(signer), Scope::Primary).unwrap().clone(), cooperative.time);
            get_node(&mut cooperative, ChargerId(survivor)).receive_statement(statement.as_bytes(), time).unwrap();
        }
        abandon_valley(&mut cooperative);
        if has_restarts {
            run_contacts_with_restarts(&mut cooperative);
            cooperative.send_courier_to_office();
        } else {
            run_days(&mut cooperative, 2, &SURVIVORS);
        }
        assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);
    }
}

#[test]
fn decision_spreads_to_chargers_that_follow_another_branch() {
    let (mut cooperative, origin) = (create_running_cooperative(), ChargerId(0));
    let twin = cooperative.machines[origin].duplicate().unwrap();
    let claim = finalize_on_echoes(&mut cooperative, origin);
    cooperative.machines[origin] = twin;
    sell_energy(&mut cooperative, DriverId(2), origin);
    visit_with_new_phone(&mut cooperative, &[0, 6, 7, 9, 10, 11].map(ChargerId));
    abandon_valley(&mut cooperative);
    run_days(&mut cooperative, 3, &SURVIVORS);
    assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);
}

#[test]
fn certificate_of_lost_validators_is_ratified() {
    let (mut cooperative, origin) = (create_running_cooperative(), ChargerId(0));
    let claim = sell_energy(&mut cooperative, DriverId(0), origin);
    visit_with_new_phone(&mut cooperative, &[origin, DISTANT]);
    let time = cooperative.time;
    get_node(&mut cooperative, DISTANT).receive_certificate(certify_claims(&[(origin, claim)]), time).unwrap();
    get_node(&mut cooperative, DISTANT).commit(time).unwrap();
    cooperative.machines[DISTANT].restart(0);
    abandon_valley(&mut cooperative);
    run_days(&mut cooperative, 2, &SURVIVORS);
    assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);
}

/// No survivor has a statement of the signers, and so none knows their sets.
#[test]
fn certificate_is_ratified_without_the_statements_of_its_signers() {
    let (mut cooperative, origin, survivors) = (certificates::create_cooperative(), ChargerId(0), [9, 10, 11, 12]);
    survivors.into_iter().for_each(|charger| _ = cooperative.buy_energy(DriverId(1), ChargerId(charger), 100).unwrap());
    run_days(&mut cooperative, 1, &survivors);
    let (mut branch, time) = (Branch::new(&FOUNDING, origin), cooperative.time);
    branch.append_filler(3, 0);
    let node = get_node(&mut cooperative, DISTANT);
    node.receive_segments(&branch.encode()).unwrap();
    node.receive_certificate(certify_claims(&[(origin, branch.get_claim(3))]), time).unwrap();
    node.commit(time).unwrap();
    destroy_valley(&mut cooperative);
    abandon_logs(&mut cooperative, list_chargers(0..9));
    run_days(&mut cooperative, 3, &survivors);
    assert_final_everywhere(&cooperative, &survivors, origin, branch.get_claim(3));
}

fn encode_log(cooperative: &Cooperative, holder: ChargerId, log: ChargerId) -> Vec<u8> {
    let replica = cooperative.machines[holder].get_node().get_replica();
    let segments = replica.read_segments(log, 0, replica.get_held_length(log));
    SegmentWriter::encode_all(&Vec::from_iter(segments.map(Cow::into_owned)))
}

/// Appends more entries than the guard of `origin` holds.
fn overflow_guard(cooperative: &mut Cooperative, origin: ChargerId) {
    for index in 0..2_000 {
        let (time, node) = (cooperative.time, get_node(cooperative, origin));
        node.append_entry(vec![Operation::OpenAccount { driver: DriverId(100 + index) }], &[], time).unwrap();
        node.persist_own_log().unwrap();
    }
}

#[test]
fn decision_that_is_final_at_the_office_spreads_although_the_cited_head_is_lost() {
    let (mut cooperative, origin) = (create_running_cooperative(), ChargerId(8));
    let claim = sell_energy(&mut cooperative, DriverId(0), origin);
    run_days(&mut cooperative, 1, &[8, 0, 1, 2, 3, 4, 5, 12]);
    assert_final_everywhere(&cooperative, &[12], origin, claim);
    cooperative.replace_courier();
    overflow_guard(&mut cooperative, origin);
    cooperative.machines[origin].replace_data_disk(MemoryDisk::new());
    Replacements::new(&mut cooperative.office).set_retiring_chargers(LOST.map(ChargerId).into());
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(LOST.map(ChargerId).into());
    let successor = abandon_logs(&mut cooperative, list_chargers(0..9));
    abandon_logs(&mut cooperative, [successor]);
    run_days(&mut cooperative, 1, &[8]);
    // The lagging validators get the cited head before any vote.
    let (records, time) = (cooperative.list_office_records(), cooperative.time);
    let first_entry = encode_log(&cooperative, origin, successor);
    for charger in [6, 7, 9, 10, 11].map(ChargerId) {
        let node = get_node(&mut cooperative, charger);
        records.iter().for_each(|record| node.receive_record(record.clone(), time).unwrap());
        node.receive_segments(&first_entry).unwrap();
        node.commit(time).unwrap();
    }
    run_days(&mut cooperative, 4, &SURVIVORS);
    assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);
}

/// The origin then writes more entries than its guard holds, and loses them before or after its terminal entry. Its
/// successor cites their head. They come back after the office's waiver.
#[test]
fn decision_spreads_although_the_cited_head_is_lost() {
    for has_terminal_entry in [false, true] {
        let (mut cooperative, origin) = (create_running_cooperative(), ChargerId(8));
        let claim = finalize_on_echoes(&mut cooperative, origin);
        overflow_guard(&mut cooperative, origin);
        Replacements::new(&mut cooperative.office).set_retiring_chargers(LOST.map(ChargerId).into());
        Replacements::new(&mut cooperative.office).set_destroyed_chargers(LOST.map(ChargerId).into());
        let successor = abandon_logs(&mut cooperative, list_chargers(0..9));
        if has_terminal_entry {
            cooperative.send_courier_to_office();
            cooperative.run_relay_contact(origin);
            cooperative.replace_courier();
            assert_eq!(cooperative.machines[origin].charger.get_id(), successor);
        }
        let lost_entries = encode_log(&cooperative, origin, origin);
        cooperative.machines[origin].replace_data_disk(MemoryDisk::new());
        run_days(&mut cooperative, 1, &SURVIVORS[..6]);
        abandon_logs(&mut cooperative, [successor]);
        run_days(&mut cooperative, 2, &SURVIVORS[..6]);
        run_days(&mut cooperative, 3, &SURVIVORS);
        assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);

        get_node(&mut cooperative, RELAY).receive_segments(&lost_entries).unwrap();
        run_days(&mut cooperative, 2, &SURVIVORS);
        assert!(cooperative.office.get_node().get_replica().get_held_length(origin) > 2_000);
        assert_eq!(get_reissued_wh(&cooperative, origin), 0, "has_terminal_entry={has_terminal_entry}");
    }
}

/// Both branches of the origin have the witness's entries. Validator 11 learns of the fork before it has the sealed
/// branch, and the new set has no quorum without it.
#[test]
fn validator_fetches_the_sealed_head_of_a_convicted_log() {
    let (mut cooperative, origin, survivors) = (create_running_cooperative(), ChargerId(8), [6, 7, 9, 11, 12]);
    let claim = finalize_on_echoes(&mut cooperative, origin);
    let twin = cooperative.machines[origin].duplicate().unwrap();
    cooperative.buy_energy(DriverId(2), origin, 200).unwrap();
    let other_branch = encode_log(&cooperative, origin, origin);
    cooperative.machines[origin] = twin;
    overflow_guard(&mut cooperative, origin);
    Replacements::new(&mut cooperative.office).set_retiring_chargers(LOST.map(ChargerId).into());
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(LOST.map(ChargerId).into());
    abandon_logs(&mut cooperative, list_chargers(0..9));
    run_days(&mut cooperative, 3, &[6, 7, 8, 9, 10]);
    assert!(get_reissued_wh(&cooperative, origin) > 0);
    let sealed_branch = encode_log(&cooperative, origin, origin);
    let node = get_node(&mut cooperative, RELAY);
    [other_branch, sealed_branch].iter().for_each(|branch| _ = node.receive_segments(branch).unwrap());
    assert!(node.find_conviction(origin).is_some());
    run_days(&mut cooperative, 4, &survivors);
    assert_final_everywhere(&cooperative, &survivors, origin, claim);
}

fn destroy_valley(cooperative: &mut Cooperative) {
    Replacements::new(&mut cooperative.office).set_retiring_chargers(list_chargers(0..9));
    Replacements::new(&mut cooperative.office).set_destroyed_chargers(list_chargers(0..9));
}

/// No member has credit at the origin, and the office holds none of its pending entries.
#[test]
fn retired_log_without_credit_is_blocked_if_its_validators_are_destroyed() {
    static FOUNDING: LazyLock<Founding> =
        LazyLock::new(|| Founding::without_members(ChargerId::range(0..8).map(Founding::describe_charger).collect()));
    let (mut cooperative, origin) = (Cooperative::new(&FOUNDING), ChargerId(7));
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(origin, 0).unwrap();
    for (destroyed_count, is_blocked) in [(0, false), (1, false), (2, true)] {
        Replacements::new(&mut cooperative.office).set_destroyed_chargers(list_chargers(0..destroyed_count));
        let logs = LogAbandoner::new(&mut cooperative.office).list_blocked_logs(0).unwrap();
        assert_eq!(logs.contains(&origin), is_blocked, "destroyed_count={destroyed_count}");
    }
}

/// All of valley 0 is lost, and every entry that the distant charger holds of it is final there.
#[test]
fn decision_spreads_from_a_valley_without_pending_entries() {
    let (mut cooperative, origin, survivors) = (create_running_cooperative(), ChargerId(0), [9, 10, 11, 12]);
    let claim = finalize_on_echoes(&mut cooperative, origin);
    destroy_valley(&mut cooperative);
    abandon_logs(&mut cooperative, list_chargers(0..9));
    cooperative.machines[DISTANT].restart(0);
    run_days(&mut cooperative, 3, &survivors);
    assert_final_everywhere(&cooperative, &survivors, origin, claim);
}

/// Uploads `proofs`, and returns those of the download.
fn exchange_proofs(cooperative: &mut Cooperative, charger: ChargerId, proofs: &[DecisionProof]) -> Vec<DecisionProof> {
    let (time, charger) = (cooperative.time, &mut cooperative.machines[charger].charger);
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, time).unwrap();
    let answers = phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]);
    let Some(Message::Summary(wire)) = answers.unwrap().pop() else { panic!("the charger sent no summary") };
    let summary = Message::Summary(Summary::default().encode(Some(&Summary::decode(*wire, None).unwrap())));
    let upload = proofs.iter().map(|proof| Message::DecisionProof(proof.clone().into())).chain([summary]);
    let download = phone.exchange(charger, &Vec::from_iter(upload)).unwrap().into_iter();
    let read_proof = |message| match message {
        Message::DecisionProof(proof) => Some(Arc::unwrap_or_clone(proof)),
        _ => None,
    };
    download.filter_map(read_proof).collect()
}

#[test]
fn charger_relays_only_what_a_proof_shows_and_only_until_it_is_settled() {
    let (mut cooperative, origin, relay) = (create_running_cooperative(), ChargerId(0), ChargerId(11));
    let claim = finalize_on_echoes(&mut cooperative, origin);
    abandon_valley(&mut cooperative);
    cooperative.run_relay_contact(DISTANT);
    let [proof] = &exchange_proofs(&mut cooperative, DISTANT, &[])[..] else { panic!("expected one proof") };
    assert_eq!(proof.lengths, [(origin, claim.length)].into());

    let statements = list_statements(proof);
    let other_statements = statements.iter().filter(|statement| statement.signer != origin);
    let short_proof = DecisionProof { statements: StatementFlight::encode(other_statements), ..proof.clone() };
    let mut forged_proof = proof.clone();
    forged_proof.openings.iter_mut().for_each(|(_, claim)| claim.hash[0] ^= 1);
    assert_eq!(exchange_proofs(&mut cooperative, relay, &[short_proof, forged_proof]), []);
    let inflated_proof = DecisionProof { lengths: [(origin, claim.length + 1)].into(), ..proof.clone() };
    assert_eq!(exchange_proofs(&mut cooperative, relay, &[inflated_proof]), std::slice::from_ref(proof));

    run_days(&mut cooperative, 2, &SURVIVORS);
    for survivor in SURVIVORS.map(ChargerId) {
        assert_eq!(exchange_proofs(&mut cooperative, survivor, std::slice::from_ref(proof)), []);
    }
}

const ORIGIN: ChargerId = ChargerId(0);
const RELAY: ChargerId = ChargerId(11);

/// Returns the proof that only the distant charger has, and the head that it proves.
fn create_cooperative_with_proof() -> (Cooperative, DecisionProof, Claim) {
    let mut cooperative = create_running_cooperative();
    let claim = finalize_on_echoes(&mut cooperative, ORIGIN);
    abandon_valley(&mut cooperative);
    cooperative.run_relay_contact(DISTANT);
    let proof = exchange_proofs(&mut cooperative, DISTANT, &[]).remove(0);
    (cooperative, proof, claim)
}

fn list_statements(proof: &DecisionProof) -> Vec<Arc<Statement>> {
    let encodings = proof.statements.decode(usize::MAX).unwrap();
    encodings.iter().map(|bytes| Statement::verify(FOUNDING.get_directory(), bytes).unwrap()).collect()
}

fn sign_echo(signer: ChargerId, counter: u32, claim: Claim) -> Arc<Statement> {
    let (quorum_set, claims) = (&QuorumSet::new_flat(6, ChargerId::range(0..9)), &[[Some(claim)]]);
    FOUNDING.sign_statement(&UniformDraft { signer, counter, quorum_set, claims, explicit_logs: &[(ORIGIN, true)] })
}

/// One of the seven echoes is on a branch that does not exist.
#[test]
fn proof_on_mixed_branches_does_not_suppress_the_true_one() {
    let (mut cooperative, proof, claim) = create_cooperative_with_proof();
    let mut statements = list_statements(&proof);
    statements.retain(|statement| statement.signer != ChargerId(5));
    statements.push(sign_echo(ChargerId(5), 1 << 20, Claim { hash: [7; 32], ..claim }));
    let mixed_proof = DecisionProof { statements: StatementFlight::encode(&statements), ..proof };
    for survivor in SURVIVORS[..6].iter().copied().map(ChargerId) {
        assert_eq!(exchange_proofs(&mut cooperative, survivor, std::slice::from_ref(&mixed_proof)).len(), 1);
    }
    cooperative.replace_courier();
    cooperative.run_relay_contact(RELAY);
    run_days(&mut cooperative, 5, &SURVIVORS);
    assert_final_everywhere(&cooperative, &SURVIVORS, ORIGIN, claim);
}

#[test]
fn charger_relays_a_proof_without_its_padding() {
    let (mut cooperative, proof, claim) = create_cooperative_with_proof();
    let padding = (0..300).map(|index| sign_echo(ChargerId(9), index + 1, claim));
    let statements = Vec::from_iter(padding.chain(list_statements(&proof)));
    let mut padded_proof = DecisionProof { statements: StatementFlight::encode(&statements), ..proof.clone() };
    padded_proof.openings.extend((100..3_000).map(|length| (ORIGIN, Claim { length, ..claim })));
    assert_eq!(exchange_proofs(&mut cooperative, RELAY, &[padded_proof]), [proof]);
}

/// The fuzzer's charger has no abandoned log, and so never tallies a proof.
#[test]
fn no_damage_completes_a_proof_that_lacks_a_statement() {
    let (mut cooperative, proof, _) = create_cooperative_with_proof();
    let mut statements = list_statements(&proof);
    statements.retain(|statement| statement.signer != ORIGIN);
    let bytes = encode(&DecisionProof { statements: StatementFlight::encode(&statements), ..proof.clone() });
    let damage_proof = |bit_index: usize| {
        let mut bytes = bytes.clone();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        decode::<DecisionProof>(&bytes).ok()
    };
    let proofs = Vec::from_iter((0..8 * bytes.len()).step_by(3).filter_map(damage_proof));
    assert!(proofs.len() > bytes.len(), "proof_count={}", proofs.len());
    for (index, batch) in proofs.chunks(MAX_DECISION_PROOF_COUNT).enumerate() {
        assert_eq!(exchange_proofs(&mut cooperative, RELAY, batch), [], "index={index}");
    }
    assert_eq!(exchange_proofs(&mut cooperative, RELAY, std::slice::from_ref(&proof)), [proof]);
}

/// Three chargers pass the proof around, and none hears the other validators.
#[test]
fn proof_that_is_never_settled_stops_circulating() {
    let (mut cooperative, proof, _) = create_cooperative_with_proof();
    let mut proofs = vec![proof];
    for (day, relay) in (0..=70).step_by(5).zip([9, 10, 11].map(ChargerId).into_iter().cycle()) {
        let time = cooperative.time;
        get_node(&mut cooperative, relay).commit(time).unwrap();
        exchange_proofs(&mut cooperative, relay, &proofs);
        cooperative.time += 5 * 86_400;
        proofs = exchange_proofs(&mut cooperative, relay, &[]);
        assert_eq!(proofs.len(), usize::from(day < 60), "day={day}");
    }
}

/// Charger 9 gives `proofs` to the courier. Returns the length of the origin that the courier has offered before.
fn give_proofs_to_courier(cooperative: &mut Cooperative, proofs: &[DecisionProof]) -> Option<u32> {
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut charger, answers) = ScriptedCharger::connect(&FOUNDING, ChargerId(9), courier, plug_in).unwrap();
    charger.skip_ledger(courier);
    let download = proofs.iter().map(|proof| Message::DecisionProof(proof.clone().into())).chain([Message::End]);
    charger.exchange(courier, &Vec::from_iter(download)).unwrap();
    answers.into_iter().find_map(|message| match message {
        Message::DecisionOffer(offer) => offer.get(&ORIGIN).copied(),
        _ => None,
    })
}

#[test]
fn proof_above_a_quarter_of_the_window_travels() {
    let (mut cooperative, proof, claim) = create_cooperative_with_proof();
    let mut large_proof = proof.clone();
    large_proof.openings.extend((100..3_000).map(|length| (ORIGIN, Claim { length, ..claim })));
    cooperative.replace_courier();
    cooperative.run_relay_contact(RELAY);
    give_proofs_to_courier(&mut cooperative, &[large_proof]);
    cooperative.window_bytes = 250_000;
    (0..20).for_each(|_| assert!(cooperative.run_relay_contact(RELAY).outcome.is_synced));
    let hashes = Vec::from_iter(exchange_proofs(&mut cooperative, RELAY, &[]).iter().map(DecisionProof::compute_hash));
    assert_eq!(hashes, [proof.compute_hash()]);
}

/// The false proof has the greatest length, and no signature.
#[test]
fn phone_drops_a_false_proof_and_carries_the_true_one_beside_it() {
    let (mut cooperative, proof, claim) = create_cooperative_with_proof();
    let false_proof = DecisionProof { lengths: [(ORIGIN, u32::MAX)].into(), ..DecisionProof::default() };
    cooperative.replace_courier();
    cooperative.run_relay_contact(RELAY);
    give_proofs_to_courier(&mut cooperative, &[false_proof]);
    cooperative.run_relay_contact(DISTANT);
    assert_eq!(give_proofs_to_courier(&mut cooperative, &[]), Some(u32::MAX));
    (0..2).for_each(|_| _ = cooperative.run_relay_contact(RELAY));
    let hashes = Vec::from_iter(exchange_proofs(&mut cooperative, RELAY, &[]).iter().map(DecisionProof::compute_hash));
    assert_eq!(hashes, [proof.compute_hash()]);
    assert_eq!(give_proofs_to_courier(&mut cooperative, &[]), Some(claim.length));
}

#[test]
fn stored_signatures_stay_bounded_and_survive_a_torn_append() {
    const FILE: &str = "counted-signatures";
    let (mut cooperative, origin) = (create_running_cooperative(), ChargerId(0));
    let (mut sizes, chargers) = (Vec::new(), list_chargers(0..13));
    while sizes.windows(2).filter(|pair: &&[u64]| pair[1] < pair[0]).count() < 2 {
        cooperative.buy_energy(DriverId(2), DISTANT, 10).unwrap();
        cooperative.buy_energy(DriverId(2), origin, 10).unwrap();
        cooperative.gossip_among(&chargers);
        sizes.push(cooperative.machines[DISTANT].data.get_size(FILE).unwrap());
        assert!(sizes.iter().all(|&size| size < 80_000) && sizes.len() < 200, "sizes={sizes:?}");
    }
    let mut data: MemoryDisk = cooperative.machines[DISTANT].data.copy_contents();
    data.append(FILE, &[7; 5]).and_then(|_| data.sync(FILE)).unwrap();
    cooperative.machines[DISTANT].replace_data_disk(data);
    let claim = finalize_on_echoes(&mut cooperative, origin);
    cooperative.machines[DISTANT].restart(0);
    abandon_valley(&mut cooperative);
    run_days(&mut cooperative, 2, &SURVIVORS);
    assert_final_everywhere(&cooperative, &SURVIVORS, origin, claim);
}
