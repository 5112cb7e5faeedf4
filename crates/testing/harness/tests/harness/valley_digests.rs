//! The summaries of a contact list what differs between its ends, and not the roster.

use std::ops::Range;

use cowbridge_fba::{EchoRule, PlanId, QuorumSet};
use cowbridge_harness::{Branch, Founding, Machine, ScriptedPhone, run_contact};
use cowbridge_node::ValleyState;
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{ChargerId, ChargerInfo, DriverId, Proof, SegmentWriter};
use cowbridge_storage::{Disk, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, StatementPosition, Summary};

use crate::disks::sign_filler_records_from;

const VALLEY_SIZE: u32 = 45;
/// Of every valley.
const VALIDATORS: Range<u32> = 0..9;
const OBSERVERS: Range<u32> = VALLEY_SIZE..VALLEY_SIZE + 2;
const MAX_EMPTY_CONTACT_BYTES: usize = 3_000;

/// A few chargers of a roster of any size, and one courier.
struct Network {
    founding: &'static Founding,
    machines: Vec<Machine>,
    courier: Phone,
    courier_disk: MemoryDisk,
    time: i64,
}

impl Network {
    fn new(charger_count: u32, machine_ids: Range<u32>) -> Self {
        let describe_charger = |id: ChargerId| ChargerInfo {
            valley: format!("valley-{}", id.0 / VALLEY_SIZE),
            ..Founding::describe_charger(id)
        };
        let chargers = ChargerId::range(0..charger_count).map(describe_charger).collect();
        let mut founding = Founding::from_chargers_with_openings(chargers, ChargerId::range(0..VALLEY_SIZE));
        let quorum_set = QuorumSet::new_flat(6, ChargerId::range(VALIDATORS));
        let (directory, rule) = (founding.get_directory().clone(), EchoRule::new(quorum_set.clone(), 2).unwrap());
        let rules =
            Vec::from_iter(directory.get_valleys().list_valleys().map(|(_, it)| (it.name.clone(), rule.clone())));
        founding.network.directory = directory.with_founding_records(&founding.office_identity.secret_key, &rules);
        let founding: &Founding = Box::leak(founding.into());
        let provision = |id| Machine::provision(&founding.network, &founding.derive_identity(id), quorum_set.clone());
        let machines = ChargerId::range(machine_ids).map(provision).collect();
        let courier_disk = MemoryDisk::new();
        Self { founding, machines, courier: founding.create_phone(DriverId(9), &courier_disk), courier_disk, time: 0 }
    }

    /// Lists every log that no machine writes.
    fn list_other_logs(&self) -> Vec<ChargerId> {
        let logs = self.founding.get_directory().list_chargers().map(|(id, _)| id);
        logs.filter(|id| !VALIDATORS.contains(&id.0) && !OBSERVERS.contains(&id.0)).collect()
    }

    fn build_branch(&self, log: ChargerId, entry_count: u32, variant: u8) -> Branch {
        let mut branch = Branch::new(self.founding, log);
        branch.append_filler(entry_count, variant);
        branch
    }

    fn deliver_segments(&mut self, machine_index: usize, bytes: &[u8]) {
        self.machines[machine_index].charger.get_node_mut().receive_segments(bytes).unwrap();
    }

    /// Returns the bytes of the contact, in both directions.
    fn run_relay_contact(&mut self, machine_index: usize, window_bytes: u32) -> usize {
        self.time += 60;
        let plug_in = PlugIn { time: self.time, requested_wh: 0, connector: 0, window_bytes };
        let exchange = run_contact(&mut self.courier, &mut self.machines[machine_index].charger, plug_in, usize::MAX);
        assert!(exchange.outcome.is_synced, "{exchange:?}");
        exchange.byte_count
    }

    fn run_tours(&mut self, tour_count: usize, window_bytes: u32) {
        for index in 0..tour_count * self.machines.len() {
            self.run_relay_contact(index % self.machines.len(), window_bytes);
        }
    }

    fn get_held_length(&self, machine_index: usize, log: ChargerId) -> u32 {
        self.machines[machine_index].get_node().get_replica().get_held_length(log)
    }
}

/// Returns a network in which every valley has entries, signers and a certificate, and all parties hold those.
fn create_converged_network(charger_count: u32) -> Network {
    let mut network = Network::new(charger_count, OBSERVERS);
    let (founding, logs) = (network.founding, network.list_other_logs());
    for valley_logs in logs.chunk_by(|left, right| left.0 / VALLEY_SIZE == right.0 / VALLEY_SIZE) {
        let branches = Vec::from_iter(valley_logs.iter().map(|&log| network.build_branch(log, 1, 0)));
        network.deliver_segments(0, &SegmentWriter::encode_all(branches.iter().map(|branch| branch.get_tip_at(1))));
        let claims = Vec::from_iter(branches.iter().map(|branch| (branch.log, branch.get_claim(1))));
        let draft = founding.draft_certificate(PlanId::Founding, ChargerId(0), &claims);
        let certificate = founding.sign_certificate(&draft, ChargerId::range(VALIDATORS));
        network.machines[0].charger.get_node_mut().receive_certificate(certificate, 0).unwrap();
    }
    let charger = &mut network.machines[0].charger;
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
    let statements = logs.iter().step_by(4).copied().map(StatementPosition::request_signer).collect();
    let summary = Message::Summary(Summary { statements, ..Summary::default() }.encode(Some(&Summary::default())));
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }, summary]).unwrap();
    phone.disconnect(charger);

    network.run_tours(12, DEFAULT_WINDOW_BYTES);
    for &log in &logs {
        assert_eq!(network.machines[1].get_node().get_replica().get_final_length(log), 1, "log={log}");
    }
    network
}

/// Returns the bytes of an empty contact, and of one that brings one new entry.
fn measure_contacts(charger_count: u32) -> [usize; 2] {
    let mut network = create_converged_network(charger_count);
    let (empty_bytes, log) = (network.run_relay_contact(0, DEFAULT_WINDOW_BYTES), ChargerId(charger_count - 1));
    network.deliver_segments(0, &network.build_branch(log, 2, 0).encode());
    let entry_bytes = network.run_relay_contact(0, DEFAULT_WINDOW_BYTES);
    network.run_relay_contact(1, DEFAULT_WINDOW_BYTES);
    assert_eq!(network.get_held_length(1, log), 2);
    [empty_bytes, entry_bytes]
}

#[test]
fn bytes_of_a_contact_with_no_or_one_new_entry_do_not_grow_with_the_roster() {
    let byte_counts = [60, 1_800, 18_000].map(measure_contacts);
    assert!(byte_counts.as_flattened().iter().all(|&count| count <= MAX_EMPTY_CONTACT_BYTES), "{byte_counts:?}");
    // The digests of the groups reach their limit at 64 valleys.
    assert!(byte_counts[2][0] <= byte_counts[1][0] + 128, "{byte_counts:?}");
}

/// Returns the bytes that the phone writes after a contact that brings one entry, once its app has restarted.
fn measure_save(charger_count: u32) -> u64 {
    let (mut network, log) = (create_converged_network(charger_count), ChargerId(charger_count - 1));
    network.courier.save_relay(network.time).unwrap();
    network.courier = Phone::open(network.founding.region.clone(), Box::new(network.courier_disk.clone())).unwrap();
    network.deliver_segments(1, &network.build_branch(log, 2, 0).encode());
    let contact_bytes = network.run_relay_contact(1, DEFAULT_WINDOW_BYTES);
    assert!(contact_bytes <= MAX_EMPTY_CONTACT_BYTES, "the restart has lost a part of the cache: {contact_bytes}");
    let old_bytes = network.courier_disk.get_written_bytes();
    network.courier.save_relay(network.time).unwrap();
    network.courier_disk.get_written_bytes() - old_bytes
}

#[test]
fn bytes_that_a_phone_saves_do_not_grow_with_the_roster() {
    let byte_counts = [60, 1_800, 18_000].map(measure_save);
    assert!(byte_counts.iter().all(|&count| count <= 1_000), "{byte_counts:?}");
}

#[test]
fn fork_in_one_log_is_exposed_whatever_the_lengths() {
    for (carried_length, held_length) in [(5, 5), (3, 5), (5, 3), (70, 130), (130, 70)] {
        let (mut network, log) = (Network::new(10 * VALLEY_SIZE, OBSERVERS), ChargerId(400));
        network.deliver_segments(0, &network.build_branch(log, carried_length, 0).encode());
        network.deliver_segments(1, &network.build_branch(log, held_length, 1).encode());
        network.run_relay_contact(0, DEFAULT_WINDOW_BYTES);
        // A fingerprint misses at one of 256 contacts, and a phone that finds the proof in its download uploads it next time.
        (0..3).for_each(|_| _ = network.run_relay_contact(1, DEFAULT_WINDOW_BYTES));
        let convicted = network.machines[1].get_node().get_status().convicted;
        assert_eq!(convicted, [log], "carried_length={carried_length}, held_length={held_length}");
    }
}

#[test]
fn differences_that_leave_the_sum_of_a_valley_equal_are_exchanged() {
    let (mut network, logs) = (Network::new(10 * VALLEY_SIZE, OBSERVERS), [400, 401].map(ChargerId));
    for (machine_index, lengths) in [(0, [2, 1]), (1, [1, 2])] {
        for (log, length) in logs.into_iter().zip(lengths) {
            network.deliver_segments(machine_index, &network.build_branch(log, length, 0).encode());
        }
    }
    network.run_tours(2, DEFAULT_WINDOW_BYTES);
    assert_eq!([0, 1].map(|index| logs.map(|log| network.get_held_length(index, log))), [[2, 2]; 2]);
}

#[test]
fn authorizations_travel_between_equal_tips() {
    let (mut network, log) = (Network::new(2 * VALLEY_SIZE, VALIDATORS), ChargerId(40));
    let mut branch = Branch::new(network.founding, log);
    branch.append_payment(DriverId(0), 100, DriverId(0));
    let stripped = SegmentWriter::encode_all([&branch.get_tip_at(1).narrow(0, u32::MAX)]);
    network.deliver_segments(0, &stripped);
    network.run_tours(4, DEFAULT_WINDOW_BYTES);
    let get_final_length = |network: &Network| network.machines[3].get_node().get_replica().get_final_length(log);
    assert_eq!((network.get_held_length(3, log), get_final_length(&network)), (1, 0));
    network.deliver_segments(0, &branch.encode());
    network.run_tours(4, DEFAULT_WINDOW_BYTES);
    assert_eq!(get_final_length(&network), 1);
}

#[test]
fn valleys_that_a_short_window_skips_arrive_in_later_contacts() {
    const WINDOW_BYTES: u32 = 60_000;
    let mut network = Network::new(120 * VALLEY_SIZE, OBSERVERS);
    let logs = Vec::from_iter(network.list_other_logs().into_iter().step_by(3));
    for length in [1, 20] {
        logs.iter().for_each(|&log| network.deliver_segments(0, &network.build_branch(log, length, 0).encode()));
        network.run_tours(if length == 1 { 1 } else { 0 }, DEFAULT_WINDOW_BYTES);
    }
    network.run_tours(30, WINDOW_BYTES);
    let lagging = Vec::from_iter(logs.into_iter().filter(|&log| network.get_held_length(1, log) != 20));
    assert_eq!(lagging, []);
}

/// An open bug. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "an empty contact does not list the convicted chargers")]
fn bytes_of_an_empty_contact_do_not_grow_with_the_convictions() {
    let [control, byte_count] = [100, 900].map(|convicted_count| {
        let mut network = Network::new(1_800, OBSERVERS);
        for log in network.list_other_logs().into_iter().rev().take(convicted_count) {
            let [first, second] = [0, 1].map(|variant| network.build_branch(log, 1, variant));
            let proof = Proof::from_segments(first.get_tip_at(1), second.get_tip_at(1)).unwrap();
            network.machines[0].charger.get_node_mut().receive_proof(log, &proof).unwrap();
        }
        (0..4).map(|_| network.run_relay_contact(0, DEFAULT_WINDOW_BYTES)).last().unwrap()
    });
    assert!(control <= MAX_EMPTY_CONTACT_BYTES, "control={control}");
    assert!(
        byte_count <= MAX_EMPTY_CONTACT_BYTES,
        "an empty contact does not list the convicted chargers: byte_count={byte_count}"
    );
}

#[test]
fn restart_keeps_the_distant_valleys_of_a_roster_without_history() {
    const CHARGER_COUNT: u32 = 60 * VALLEY_SIZE;
    let (mut network, log) = (create_converged_network(CHARGER_COUNT), ChargerId(CHARGER_COUNT - 1));
    let describe_log = |network: &Network| {
        let replica = network.machines[1].get_node().get_replica();
        (replica.get_log_state(log), replica.has_totals(log), replica.get_final_length(log))
    };
    assert_eq!(describe_log(&network), (ValleyState::Followed, true, 1));
    network.machines[1].charger.get_node_mut().assume_large_ledger();
    // The records fill the journal, so the charger writes a snapshot.
    let node = network.machines[1].charger.get_node_mut();
    for first_number in (0..80).step_by(10) {
        node.receive_records(sign_filler_records_from(network.founding, first_number), 0).unwrap();
        node.commit(network.time).unwrap();
        while node.run_conversion_step() {}
        while node.run_compaction_step(usize::MAX, network.time).unwrap() {}
    }
    for seed in 0..2 {
        assert_eq!(describe_log(&network), (ValleyState::Certified, false, 1), "seed={seed}");
        network.machines[1].restart(seed);
        network.run_tours(2, DEFAULT_WINDOW_BYTES);
    }
}
