//! Finality after a charger has lost data.

use std::sync::LazyLock;

use cowbridge_fba::{FastPath, QuorumPolicy, QuorumRule, QuorumSet};
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, UniformDraft};
use cowbridge_node::RecordLookup;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, DriverId, Operation, Scope, TopUpRequest};
use cowbridge_storage::MemoryDisk;

/// Gossips for longer than every timeout in the node.
fn gossip_for_two_weeks(cooperative: &mut Cooperative, chargers: &[ChargerId]) {
    for _ in 0..14 {
        for &charger in chargers.iter().cycle().take(6 * chargers.len()) {
            cooperative.run_relay_contact(charger);
        }
        cooperative.time += 86_400;
    }
}

fn append_filler(cooperative: &mut Cooperative, machine_index: usize, entry_count: u32) {
    let node = cooperative.machines[machine_index].charger.get_node_mut();
    for _ in 0..entry_count {
        let driver = DriverId(100 + node.get_own_state().unwrap().get_length());
        node.append_entry(vec![Operation::OpenAccount { driver }], &[], cooperative.time).unwrap();
    }
}

#[test]
fn guarded_authorizations_survive_a_recovery_from_stripped_entries() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[5, 1]));
    const ORIGIN: ChargerId = ChargerId(4);
    const DISTANT_CHARGER: ChargerId = ChargerId(5);
    for loses_data in [false, true] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        for machine in &mut cooperative.machines {
            machine
                .policy
                .valley_rules
                .insert("valley-0".into(), QuorumRule::new(QuorumSet::new_flat(3, ChargerId::range(0..4))));
            machine.restart(0);
        }
        append_filler(&mut cooperative, ORIGIN.to_index(), BLOCK_LENGTH);
        cooperative.converge();
        // The phone of driver 0 has no contact after these two.
        cooperative.buy_energy(DriverId(0), ORIGIN, 1_000).unwrap();
        cooperative.plug_in(DriverId(0), DISTANT_CHARGER, 0, usize::MAX);
        cooperative.gossip_among(&[DISTANT_CHARGER, ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3)]);
        if loses_data {
            cooperative.machines[ORIGIN].replace_data_disk(MemoryDisk::new());
        }
        cooperative.gossip_among(&[ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), ORIGIN, DISTANT_CHARGER]);
        cooperative.buy_energy(DriverId(1), ORIGIN, 2_000).unwrap();
        gossip_for_two_weeks(
            &mut cooperative,
            &[ChargerId(0), ChargerId(1), ChargerId(2), ChargerId(3), ORIGIN, DISTANT_CHARGER],
        );
        assert_eq!(cooperative.machines[0].list_final_payments(ORIGIN).len(), 2, "loses_data={loses_data}");
    }
}

#[test]
fn fast_quorum_converges_after_a_voter_loses_its_data_directory() {
    // With more than 32 logs the guard holds only the fingerprint of a vote.
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(33));
    const TAMPERED: ChargerId = ChargerId(3);
    const OBSERVER: ChargerId = ChargerId(4);
    let quorum_set = &QuorumSet::new_flat(3, ChargerId::range(0..4));
    for (has_fast_path, loses_data) in [(true, false), (false, true), (true, true)] {
        let (mut cooperative, mut claims) = (Cooperative::new(&FOUNDING), [[None; 2]; 33]);
        for machine in cooperative.machines.iter_mut().filter(|_| !has_fast_path) {
            machine.policy = QuorumPolicy::from(quorum_set.clone()).with_fast_path(FastPath::Never);
            machine.restart(0);
        }
        cooperative.gossip_among(&[ChargerId(0), ChargerId(1), ChargerId(2), OBSERVER]);
        let (time, [mut first, mut second]) = (cooperative.time, [(); 2].map(|()| Branch::new(&FOUNDING, TAMPERED)));
        first.append_transfer(DriverId(0), OBSERVER, 5_000);
        second.append_filler(1, 0);
        let sign_claims = |counter, claims: &[_]| {
            FOUNDING.sign_statement(&UniformDraft { signer: TAMPERED, counter, quorum_set, claims, explicit_logs: &[] })
        };
        let empty_statement = sign_claims(2, &claims);
        claims[TAMPERED] = [Some(first.get_claim(1)), None];
        let mut statements = vec![sign_claims(1, &claims)];
        for voter in ChargerId::range(0..3) {
            let node = cooperative.machines[voter].charger.get_node_mut();
            node.receive_segments(&first.encode()).unwrap();
            node.receive_statement(empty_statement.as_bytes(), time).unwrap();
            node.commit(time).unwrap();
            statements.push(node.get_statements().get_statement(voter, Scope::Primary).unwrap().clone());
        }
        let node = cooperative.machines[OBSERVER].charger.get_node_mut();
        node.receive_segments(&first.encode()).unwrap();
        statements.iter().for_each(|statement| node.receive_statement(statement.as_bytes(), time).unwrap());
        node.commit(time).unwrap();
        if loses_data {
            cooperative.machines[2].replace_data_disk(MemoryDisk::new());
        }
        let node = cooperative.machines[2].charger.get_node_mut();
        node.receive_segments(&second.encode()).unwrap();
        node.receive_statement(empty_statement.as_bytes(), time).unwrap();
        gossip_for_two_weeks(&mut cooperative, &[ChargerId(2), ChargerId(0), ChargerId(1), OBSERVER]);
        let get_final_length =
            |id: ChargerId| cooperative.machines[id].get_node().get_replica().get_final_length(TAMPERED);
        assert_eq!(
            [0, 1, 2].map(ChargerId).map(get_final_length),
            [get_final_length(OBSERVER); 3],
            "has_fast_path={has_fast_path}, loses_data={loses_data}"
        );
    }
}

/// The office is restored, the origin loses its data directory, and no phone that has the grant returns.
#[test]
fn charger_sells_again_after_every_other_copy_of_a_cited_record_is_lost() {
    for is_signed in [true, false] {
        let mut cooperative = Cooperative::default();
        for (driver, reference) in [(0, "cited"), (1, "later")] {
            let key = cooperative.phones[driver].get_public_key();
            let request =
                TopUpRequest { key, parts_wh: vec![(ChargerId(0), 9_000)], last_record: None, records: Vec::new() };
            let update = cooperative.office.top_up(&request, reference, 0).unwrap();
            cooperative.phones[driver].apply_update(&update).unwrap();
        }
        if !is_signed {
            cooperative.send_courier_to_office();
            cooperative.run_relay_contact(ChargerId(0));
        }
        let paid_wh = OPENING_WH + 4_000;
        assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), paid_wh).unwrap().terms.paid_wh, paid_wh);
        let replica = cooperative.machines[0].get_node().get_replica();
        let grant = replica.read_record(RecordLookup::new(replica).find_grant_record(DriverId(0)).unwrap()).unwrap();
        assert_eq!(grant.signature.is_some(), is_signed);

        cooperative.restore_office();
        cooperative.replace_courier();
        cooperative.machines[0].replace_data_disk(MemoryDisk::new());
        cooperative.buy_energy(DriverId(2), ChargerId(0), 1_000).unwrap();
        cooperative.converge();
        assert_eq!(cooperative.machines[1].list_final_payments(ChargerId(0)).len(), 2, "is_signed={is_signed}");
    }
}
