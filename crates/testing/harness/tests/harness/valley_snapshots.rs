//! Certified snapshots of a valley: who builds them, how they travel, and the logs that start from them.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, DRIVER_COUNT, Founding, Machine, OPENING_WH};
use cowbridge_ledger::LogState;
use cowbridge_node::{
    DEFAULT_MIN_SKIPPED_ENTRY_COUNT, Replica, SNAPSHOT_INTERVAL_ROUNDS, VALLEY_SNAPSHOT_FILE, ValleyState, Verdict,
};
use cowbridge_protocol::{
    BLOCK_LENGTH, ChargerId, Checkpoint, DriverId, ROUND_MINUTES, SnapshotDescriptor, TopUpRequest, ValleyIndex,
    WireCertificate,
};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::Refusal;

/// Chargers 0 to 3 are valley 0, and validate both valleys. Charger 3 only has a log.
pub const VALIDATORS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];
pub const SELLER: ChargerId = ChargerId(0);
/// A charger keeps certificates only in memory. This one gets them back after each restart.
const CERTIFICATE_HOLDER: ChargerId = ChargerId(2);
pub const LONG_LOG: ChargerId = ChargerId(3);
/// In valley 1. It validates nothing.
pub const REMOTE: ChargerId = ChargerId(4);
/// In valley 1. It has never had a visitor.
pub const NEWCOMER: ChargerId = ChargerId(5);
pub const RUNNING: [ChargerId; 4] = [ChargerId(0), ChargerId(1), ChargerId(2), REMOTE];
/// In the first entry of the long log, from driver 2 to the remote charger. No entry has taken it in.
pub const TRANSFER_WH: u32 = 7_000;
/// The last grant of driver 2 at the seller, which no entry has deposited.
pub const UNDEPOSITED_WH: u32 = 9_000;
pub const LONG_LENGTH: u32 = 70 * BLOCK_LENGTH + 5;
pub const ROUND_S: i64 = ROUND_MINUTES as i64 * 60;

static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[4, 2]));

/// A cooperative at one moment.
pub struct SavedCooperative {
    machines: Vec<[MemoryDisk; 2]>,
    phones: Vec<MemoryDisk>,
    certificates: Vec<WireCertificate>,
    time: i64,
}

impl SavedCooperative {
    pub fn save(cooperative: &Cooperative) -> Self {
        let machines = cooperative.machines.iter().map(|it| [&it.data, &it.secure].map(MemoryDisk::copy_contents));
        let phones = cooperative.phone_disks.iter().map(MemoryDisk::copy_contents).collect();
        Self {
            machines: machines.collect(),
            phones,
            certificates: list_certificates(cooperative),
            time: cooperative.time,
        }
    }

    /// The office is empty, and the phones carry nothing.
    pub fn load(&self) -> Cooperative {
        let mut cooperative = Cooperative { time: self.time, ..Cooperative::new(&FOUNDING) };
        for (machine, disks) in cooperative.machines.iter_mut().zip(&self.machines) {
            [machine.data, machine.secure] = disks.each_ref().map(MemoryDisk::copy_contents);
            restart_machine(machine, 0);
        }
        for (phone, disk) in cooperative.phones.iter_mut().zip(&self.phones) {
            *phone = cowbridge_phone::Phone::open(FOUNDING.region.clone(), Box::new(disk.copy_contents())).unwrap();
        }
        restore_certificates(&mut cooperative, self.certificates.clone());
        cooperative
    }
}

/// Afterwards the charger skips even one block if it can, and applies both valleys however rare its visitors are.
pub fn restart_machine(machine: &mut Machine, seed: u64) {
    machine.restart(seed);
    machine.charger.tuning.min_skipped_entry_count = BLOCK_LENGTH.into();
    for valley in ["valley-0", "valley-1"] {
        machine.charger.get_node_mut().force_valley_state(valley, Some(ValleyState::Applied));
    }
}

pub fn restart_all_machines(cooperative: &mut Cooperative) {
    let certificates = list_certificates(cooperative);
    cooperative.machines.iter_mut().for_each(|machine| restart_machine(machine, 0));
    restore_certificates(cooperative, certificates);
}

pub fn empty_data_directory(machine: &mut Machine) {
    machine.data = MemoryDisk::new();
    restart_machine(machine, 0);
}

pub fn get_replica(cooperative: &Cooperative, charger: ChargerId) -> &Replica {
    cooperative.machines[charger].get_node().get_replica()
}

pub fn get_valley(log: ChargerId) -> ValleyIndex {
    FOUNDING.get_directory().get_valleys().find_valley(log).unwrap()
}

pub fn grant_credit(cooperative: &mut Cooperative, driver: DriverId, charger: ChargerId, amount_wh: u32) {
    cooperative.time += 60;
    let request = cooperative.phones[driver].request_top_up(amount_wh, cooperative.time);
    let request = TopUpRequest { parts_wh: vec![(charger, amount_wh)], ..request };
    let update = cooperative.office.top_up(&request, &cooperative.time.to_string(), cooperative.time).unwrap();
    cooperative.phones[driver].apply_update(&update).unwrap();
}

pub fn sell_sessions(cooperative: &mut Cooperative, charger: ChargerId, session_count: u32) {
    for index in 0..session_count {
        cooperative.buy_energy(DriverId(index % 2), charger, 100).unwrap();
    }
}

/// Returns a cooperative in which the seller and the remote charger have sold for two blocks, each sale under a grant
/// of its own, and in which the long log is final.
pub fn create_history() -> Cooperative {
    create_history_with_transfer(REMOTE).0
}

/// Like [`create_history`], with another `destination` of the long log's transfer. It also returns that log.
pub fn create_history_with_transfer(destination: ChargerId) -> (Cooperative, Branch) {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for index in 0..4 * BLOCK_LENGTH {
        let (driver, charger) = (DriverId(index / 2 % 2), [SELLER, REMOTE][index as usize % 2]);
        grant_credit(&mut cooperative, driver, charger, 200);
        cooperative.buy_energy(driver, charger, 100).unwrap();
    }
    grant_credit(&mut cooperative, DriverId(2), SELLER, UNDEPOSITED_WH);
    (0..BLOCK_LENGTH).for_each(|_| grant_credit(&mut cooperative, DriverId(0), REMOTE, 100));
    cooperative.buy_energy(DriverId(0), REMOTE, 100).unwrap();
    let mut branch = Branch::new(&FOUNDING, LONG_LOG);
    branch.append_transfer(DriverId(2), destination, TRANSFER_WH);
    for length in [LONG_LENGTH / 2, LONG_LENGTH] {
        branch.append_filler(length - branch.get_length(), 0);
        for id in RUNNING {
            cooperative.machines[id].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
        }
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&RUNNING);
    }
    cooperative.send_courier_to_office();
    assert_eq!(get_replica(&cooperative, REMOTE).get_final_length(LONG_LOG), LONG_LENGTH);
    (cooperative, branch)
}

/// Lets five weeks pass, and then rounds until all running chargers hold a new snapshot of the valley of `log`.
pub fn certify_snapshot(cooperative: &mut Cooperative, log: ChargerId) -> SnapshotDescriptor {
    certify_snapshot_among(cooperative, log, &RUNNING)
}

pub fn certify_snapshot_among(
    cooperative: &mut Cooperative,
    log: ChargerId,
    chargers: &[ChargerId],
) -> SnapshotDescriptor {
    let find_base =
        |cooperative: &Cooperative, id| get_replica(cooperative, id).find_base_snapshot(get_valley(log)).cloned();
    let previous = find_base(cooperative, SELLER);
    // Arrivals of records leave the horizon only with a snapshot of the node, or with a restart.
    restart_all_machines(cooperative);
    cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
    for _ in 0..24 {
        cooperative.gossip_among(chargers);
        let bases = Vec::from_iter(chargers.iter().map(|&id| find_base(cooperative, id)));
        let has_other_valley =
            chargers.iter().all(|&id| get_replica(cooperative, id).find_base_snapshot(get_valley(REMOTE)).is_some());
        if bases[0] != previous && bases.iter().all(|base| *base == bases[0]) && has_other_valley {
            return bases[0].clone().unwrap();
        }
        if previous.is_some() {
            // A checkpoint that only replaces the snapshot does not outrank the certificate.
            sell_sessions(cooperative, SELLER, 1);
        }
        cooperative.time += ROUND_S;
    }
    panic!("no snapshot of log={log} is certified after {previous:?}");
}

pub static CERTIFIED: LazyLock<SavedCooperative> = LazyLock::new(|| {
    let mut cooperative = create_history();
    certify_snapshot(&mut cooperative, SELLER);
    SavedCooperative::save(&cooperative)
});

/// Returns the canonical encoding of the checked state of every log.
pub fn encode_states(replica: &Replica) -> Vec<Vec<u8>> {
    let encode_state = |log| replica.get_checked_state(log).unwrap().encode_canonical(replica).unwrap();
    replica.list_log_ids().map(encode_state).collect()
}

fn list_certificates(cooperative: &Cooperative) -> Vec<WireCertificate> {
    let valleys = cooperative.machines[CERTIFICATE_HOLDER].get_node().get_checkpoints().list_valleys();
    valleys.filter_map(|(_, held)| Some(held.get_certificate()?.to_wire(|_, _| true))).collect()
}

fn restore_certificates(cooperative: &mut Cooperative, certificates: Vec<WireCertificate>) {
    let node = cooperative.machines[CERTIFICATE_HOLDER].charger.get_node_mut();
    certificates.into_iter().for_each(|wire| node.receive_certificate(wire, cooperative.time).unwrap());
    node.commit(cooperative.time).unwrap();
}

/// Sends `charger` a courier that has no entry and no record. The history is so short that a phone would bring all of
/// it along with the certificates.
pub fn deliver_certificates(cooperative: &mut Cooperative, charger: ChargerId) {
    deliver_certificates_from(cooperative, &RUNNING, charger);
}

fn deliver_certificates_from(cooperative: &mut Cooperative, sources: &[ChargerId], charger: ChargerId) {
    run_trips_without_entries(cooperative, sources, charger, 1);
}

/// A new courier makes `trip_count` trips from `sources` to `charger`, and loses its entries and records on each.
pub fn run_trips_without_entries(
    cooperative: &mut Cooperative,
    sources: &[ChargerId],
    charger: ChargerId,
    trip_count: u32,
) {
    let (founding, mut disk) = (cooperative.founding, MemoryDisk::new());
    cooperative.courier = founding.create_phone(DriverId(DRIVER_COUNT), &disk);
    for _ in 0..trip_count {
        cooperative.gossip_among(&Vec::from_iter(sources.iter().copied().filter(|&id| id != charger)));
        cooperative.courier.save_relay(cooperative.time).unwrap();
        for file in disk.list_files().iter().filter(|file| file.contains("-segments") || *file == "relay-records") {
            disk.truncate(file, 0).unwrap();
        }
        cooperative.courier = cowbridge_phone::Phone::open(founding.region.clone(), Box::new(disk.clone())).unwrap();
        cooperative.gossip_among(&[charger]);
    }
}

/// Sends the courier around until `charger` has caught up, and asserts that it then agrees with the validators.
#[track_caller]
pub fn catch_up(cooperative: &mut Cooperative, charger: ChargerId) {
    let tour = Vec::from_iter(RUNNING.into_iter().filter(|&id| id != charger).chain([charger]));
    deliver_certificates(cooperative, charger);
    (0..2).for_each(|_| cooperative.gossip_among(&tour));
    let (machine, reference) = (&cooperative.machines[charger], &cooperative.machines[tour[0]]);
    let status = machine.get_node().get_status();
    assert_eq!((status.unavailable, status.recovering_log_count, status.missing_entry_count), (None, 0, 0));
    assert_eq!(machine.list_final_claims(), reference.list_final_claims());
    assert!(encode_states(machine.get_node().get_replica()) == encode_states(reference.get_node().get_replica()));
    assert_eq!((status.convicted, machine.get_node().count_skipped_records()), (Vec::new(), 0));
}

#[test]
fn canonical_state_is_the_same_with_any_links_and_any_evictions() {
    let mut cooperative = create_history();
    let machine = &mut cooperative.machines[1];
    machine.charger.tuning.max_resident_account_count = 10;
    cooperative.gossip_among(&VALIDATORS);
    let [seller, evicting] = [SELLER, ChargerId(1)].map(|id| get_replica(&cooperative, id));
    assert!(evicting.get_checked_state(LONG_LOG).unwrap().count_resident_accounts() < 100);
    let mut stripped = LogState::new(SELLER);
    assert!(evicting.replay_final_entries(&mut stripped, |_| {}));
    let get_channel = |state: &LogState| state.get_resident_account(0).unwrap().channel;
    assert_ne!(
        get_channel(&stripped).verified_link,
        get_channel(seller.get_checked_state(SELLER).unwrap()).verified_link
    );

    let encodings = encode_states(seller);
    assert!(encodings == encode_states(evicting));
    assert!(encodings[SELLER] == stripped.encode_canonical(evicting).unwrap());
    assert_eq!(LogState::decode_canonical(&encodings[SELLER]).unwrap(), stripped);
    assert!(encodings[LONG_LOG].len() < 5 * LONG_LENGTH as usize, "an idle account takes its driver and one byte");
}

#[test]
fn snapshot_is_made_only_after_its_interval_and_after_enough_changes() {
    let mut cooperative = create_history();
    cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS - 10) * ROUND_S;
    let pass_rounds = |cooperative: &mut Cooperative| {
        for _ in 0..8 {
            cooperative.gossip_among(&RUNNING);
            cooperative.time += ROUND_S;
        }
        get_replica(cooperative, REMOTE).find_certified_snapshot(get_valley(SELLER)).cloned()
    };
    assert_eq!(pass_rounds(&mut cooperative), None);
    let first = certify_snapshot(&mut cooperative, SELLER);
    assert_eq!(first.scope.get_start(LONG_LOG), 70 * BLOCK_LENGTH);

    sell_sessions(&mut cooperative, SELLER, 3);
    cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
    assert_eq!(pass_rounds(&mut cooperative), Some(first));
}

#[test]
fn new_charger_starts_from_the_snapshots_and_keeps_its_start() {
    let mut cooperative = CERTIFIED.load();
    catch_up(&mut cooperative, NEWCOMER);
    for _ in 0..2 {
        let replica = get_replica(&cooperative, NEWCOMER);
        assert_eq!(replica.get_start_length(LONG_LOG), 70 * BLOCK_LENGTH);
        assert!(replica.read_entry(LONG_LOG, 0).is_none() && replica.read_entry(LONG_LOG, 70 * BLOCK_LENGTH).is_some());
        assert!(encode_states(replica) == encode_states(get_replica(&cooperative, SELLER)));
        restart_machine(&mut cooperative.machines[NEWCOMER], 1);
    }
    sell_sessions(&mut cooperative, NEWCOMER, 2);
    sell_sessions(&mut cooperative, SELLER, 2);
    catch_up(&mut cooperative, NEWCOMER);
}

#[test]
fn charger_that_lacks_few_entries_fetches_them_all() {
    let mut cooperative = CERTIFIED.load();
    cooperative.machines[NEWCOMER].restart(0);
    catch_up(&mut cooperative, NEWCOMER);
    let machine = &cooperative.machines[NEWCOMER];
    assert_eq!(machine.list_final_payments(SELLER), cooperative.machines[SELLER].list_final_payments(SELLER));
    assert!(!machine.get_node().get_replica().has_sparse_records());
}

#[test]
fn followed_valley_starts_from_the_logs_of_a_snapshot_and_is_promoted_with_its_records() {
    let mut cooperative = CERTIFIED.load();
    let force_state = |cooperative: &mut Cooperative, state| {
        cooperative.machines[NEWCOMER].charger.get_node_mut().force_valley_state("valley-0", Some(state));
    };
    force_state(&mut cooperative, ValleyState::Followed);
    deliver_certificates(&mut cooperative, NEWCOMER);
    (0..2).for_each(|_| cooperative.gossip_among(&[SELLER, REMOTE, NEWCOMER]));
    let replica = get_replica(&cooperative, NEWCOMER);
    assert_eq!(replica.get_valley_state(get_valley(SELLER)), ValleyState::Followed);
    assert_eq!(replica.get_start_length(LONG_LOG), 70 * BLOCK_LENGTH);
    assert_eq!(cooperative.machines[NEWCOMER].list_final_claims(), cooperative.machines[SELLER].list_final_claims());

    force_state(&mut cooperative, ValleyState::Applied);
    catch_up(&mut cooperative, NEWCOMER);
}

/// Asserts that driver 2 can spend exactly `escrow_wh` at `charger`, and that the validators finalize that.
pub fn spend_all_credit(cooperative: &mut Cooperative, charger: ChargerId, escrow_wh: u32) {
    assert_eq!(cooperative.buy_energy(DriverId(2), charger, escrow_wh + 5_000).unwrap().terms.paid_wh, escrow_wh);
    assert_eq!(cooperative.buy_energy(DriverId(2), charger, 1_000).err(), Some(Refusal::NoEscrow));
    catch_up(cooperative, charger);
    assert_eq!(
        get_replica(cooperative, ChargerId(1)).get_final_length(charger),
        get_replica(cooperative, charger).get_held_length(charger)
    );
}

#[test]
fn emptied_charger_sells_again_and_spends_a_transfer_from_before_the_snapshot_once() {
    let mut cooperative = CERTIFIED.load();
    empty_data_directory(&mut cooperative.machines[REMOTE]);
    catch_up(&mut cooperative, REMOTE);
    assert!(get_replica(&cooperative, REMOTE).get_start_length(LONG_LOG) > 0);
    spend_all_credit(&mut cooperative, REMOTE, OPENING_WH + TRANSFER_WH);
    empty_data_directory(&mut cooperative.machines[REMOTE]);
    catch_up(&mut cooperative, REMOTE);
    assert_eq!(cooperative.buy_energy(DriverId(2), REMOTE, 1_000).err(), Some(Refusal::NoEscrow));
}

#[test]
fn emptied_validator_checks_old_channels_grants_and_transfers_and_builds_the_next_snapshot() {
    let mut cooperative = CERTIFIED.load();
    // No quorum exists without it, so the others need its quorum set to recognize the certificates.
    cooperative.gossip_among(&RUNNING);
    empty_data_directory(&mut cooperative.machines[1]);
    catch_up(&mut cooperative, ChargerId(1));
    assert!(get_replica(&cooperative, ChargerId(1)).get_start_length(LONG_LOG) > 0);
    spend_all_credit(&mut cooperative, SELLER, OPENING_WH + UNDEPOSITED_WH);
    spend_all_credit(&mut cooperative, REMOTE, OPENING_WH + TRANSFER_WH);

    let mut branch = Branch::new(&FOUNDING, LONG_LOG);
    branch.append_transfer(DriverId(2), REMOTE, TRANSFER_WH);
    branch.append_filler(LONG_LENGTH + 30 * BLOCK_LENGTH, 0);
    for id in RUNNING {
        cooperative.machines[id].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    sell_sessions(&mut cooperative, SELLER, BLOCK_LENGTH);
    catch_up(&mut cooperative, ChargerId(1));
    assert_eq!(certify_snapshot(&mut cooperative, SELLER).scope.get_start(LONG_LOG), 100 * BLOCK_LENGTH);
}

#[test]
fn charger_whose_guarded_accept_precedes_the_snapshot_takes_its_entries_from_an_anchor() {
    let mut cooperative = create_history();
    let accepted_length = get_replica(&cooperative, REMOTE).get_final_length(SELLER);
    sell_sessions(&mut cooperative, SELLER, 3 * BLOCK_LENGTH);
    cooperative.gossip_among(&VALIDATORS);
    let start = certify_snapshot_among(&mut cooperative, SELLER, &VALIDATORS).scope.get_start(SELLER);
    // The charger has been switched off since, and comes back without its data directory.
    empty_data_directory(&mut cooperative.machines[REMOTE]);
    catch_up(&mut cooperative, REMOTE);
    let first_length = get_replica(&cooperative, REMOTE).get_start_length(SELLER);
    assert!(first_length <= accepted_length && accepted_length < start, "{first_length}, {accepted_length}, {start}");
    assert!(get_replica(&cooperative, REMOTE).get_start_length(LONG_LOG) > 0);
}

/// Returns a cooperative in which the remote charger has lost its data directory. Its guard names an accept of its own
/// log before the snapshot, from which the `emptied` validators have started.
pub fn empty_remote_charger_after(emptied: &[ChargerId]) -> Cooperative {
    let mut cooperative = create_history();
    // Its secure directory has the own entries from the last accept on, but no anchor is in that block.
    sell_sessions(&mut cooperative, REMOTE, BLOCK_LENGTH);
    cooperative.gossip_among(&RUNNING);
    sell_sessions(&mut cooperative, REMOTE, 3 * BLOCK_LENGTH);
    cooperative.run_relay_contact(REMOTE);
    cooperative.gossip_among(&VALIDATORS);
    cooperative.send_courier_to_office();
    certify_snapshot_among(&mut cooperative, REMOTE, &VALIDATORS);
    let accepted_length = get_replica(&cooperative, REMOTE).get_final_length(REMOTE);
    for &id in emptied {
        let certificates = list_certificates(&cooperative);
        empty_data_directory(&mut cooperative.machines[id]);
        let node = cooperative.machines[id].charger.get_node_mut();
        certificates.into_iter().for_each(|wire| node.receive_certificate(wire, cooperative.time).unwrap());
        deliver_certificates_from(&mut cooperative, &VALIDATORS, id);
        cooperative.gossip_among(&VALIDATORS);
        assert!(get_replica(&cooperative, id).get_start_length(REMOTE) > accepted_length, "validator={id}");
    }
    empty_data_directory(&mut cooperative.machines[REMOTE]);
    deliver_certificates(&mut cooperative, REMOTE);
    (0..4).for_each(|_| cooperative.gossip_among(&RUNNING));
    cooperative
}

#[test]
fn emptied_charger_gets_the_own_entries_that_no_other_charger_holds_from_the_office() {
    let mut cooperative = empty_remote_charger_after(&VALIDATORS);
    for _ in 0..4 {
        cooperative.send_courier_to_office();
        cooperative.gossip_among(&[REMOTE, SELLER]);
    }
    spend_all_credit(&mut cooperative, REMOTE, OPENING_WH + TRANSFER_WH);
}

#[test]
fn validator_signs_no_snapshot_that_it_has_not_computed() {
    let mut cooperative = create_history();
    cooperative.time += i64::from(SNAPSHOT_INTERVAL_ROUNDS) * ROUND_S;
    let round = FOUNDING.get_directory().get_roster().compute_round(cooperative.time).next_multiple_of(4);
    VALIDATORS.iter().for_each(|&id| _ = cooperative.run_relay_contact(id));
    let checkpoint = cooperative.machines[SELLER].get_node().draft_checkpoint(get_valley(SELLER), round).unwrap();
    let honest = SnapshotDescriptor::from_checkpoint(&checkpoint).unwrap();
    let changes: [fn(&mut SnapshotDescriptor); 5] = [
        |it| it.file.root[0] ^= 1,
        |it| it.file.size += 1,
        |it| it.scope.round -= 1,
        |it| it.scope.lengths[0].1 -= BLOCK_LENGTH,
        |it| it.scope.record_end += 1_000,
    ];
    for (index, change) in changes.iter().map(Some).chain([None]).enumerate() {
        let (mut descriptor, mut machine) = (honest.clone(), cooperative.machines[1].duplicate().unwrap());
        change.inspect(|change| change(&mut descriptor));
        let mut commitments = checkpoint.commitments.clone();
        let commitment = descriptor.to_commitment(&checkpoint).unwrap();
        commitments.iter_mut().filter(|it| it.tag == commitment.tag).for_each(|it| *it = commitment.clone());
        let (proposal, node) = (Checkpoint { commitments, ..checkpoint.clone() }, machine.charger.get_node_mut());
        for _ in 0..3 {
            node.check_checkpoint(&proposal);
            while node.run_snapshot_step(cooperative.time).unwrap() {}
        }
        assert_eq!(node.check_checkpoint(&proposal) == Verdict::Valid, change.is_none(), "index={index}");
    }
}

#[test]
fn snapshot_shows_no_account_to_a_phone() {
    let cooperative = CERTIFIED.load();
    let (replica, disk) = (get_replica(&cooperative, SELLER), &cooperative.machines[SELLER].data);
    let files = disk.list_files().into_iter().filter(|file| file.starts_with(VALLEY_SNAPSHOT_FILE));
    let bytes = files.flat_map(|file| disk.read(&file).unwrap()).collect::<Vec<_>>();
    let accounts = replica.get_checked_state(LONG_LOG).unwrap().encode_canonical(replica).unwrap();
    assert!(bytes.len() > accounts.len());
    let roots = DriverId::range(0..DRIVER_COUNT).map(|driver| Founding::compute_link(driver, SELLER, 0).to_vec());
    for secret in roots.chain([accounts[1_000..1_016].to_vec()]) {
        assert!(!bytes.windows(secret.len()).any(|window| window == secret));
    }
}

#[test]
fn damaged_snapshot_files_are_built_or_fetched_again() {
    let mut cooperative = CERTIFIED.load();
    catch_up(&mut cooperative, NEWCOMER);
    for charger in [SELLER, NEWCOMER] {
        let machine = &mut cooperative.machines[charger];
        let files = machine.data.list_files().into_iter().filter(|file| file.starts_with(VALLEY_SNAPSHOT_FILE));
        for file in files.filter(|file| file != VALLEY_SNAPSHOT_FILE && machine.data.get_size(file).unwrap() > 0) {
            machine.data.flip_bit(&file, 8 * 300);
        }
        restart_machine(machine, 0);
        for _ in 0..2 {
            cooperative.time += ROUND_S;
            catch_up(&mut cooperative, NEWCOMER);
        }
        assert!(
            get_replica(&cooperative, charger).find_base_snapshot(get_valley(SELLER)).is_some(),
            "charger={charger}"
        );
    }
}

#[test]
fn crash_at_any_write_of_a_start_from_a_snapshot_loses_nothing() {
    for (success_count, timing) in (0..).zip(FaultTiming::ALL.into_iter().cycle()) {
        let mut cooperative = CERTIFIED.load();
        let expected = cooperative.machines[REMOTE].get_node().get_replica().get_held_length(REMOTE);
        empty_data_directory(&mut cooperative.machines[REMOTE]);
        deliver_certificates(&mut cooperative, REMOTE);
        cooperative.machines[REMOTE].fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
        let tour = [SELLER, REMOTE].into_iter().cycle().take(8);
        let is_complete =
            Vec::from_iter(tour.map(|id| cooperative.run_relay_contact(id))).iter().all(|it| it.error.is_none());
        assert!(!is_complete || get_replica(&cooperative, REMOTE).get_start_length(LONG_LOG) > 0);
        restart_machine(&mut cooperative.machines[REMOTE], success_count);
        catch_up(&mut cooperative, REMOTE);
        let receipt = cooperative.buy_energy(DriverId(0), REMOTE, 100).unwrap();
        assert!(receipt.terms.sequence >= expected, "success_count={success_count}");
        if is_complete {
            break;
        }
    }
}

#[test]
fn transfer_that_the_lists_of_a_certified_valley_have_dropped_arrives_with_its_snapshot() {
    let (mut cooperative, mut branch) = (create_history(), Branch::new(&FOUNDING, LONG_LOG));
    branch.append_transfer(DriverId(2), REMOTE, TRANSFER_WH);
    branch.append_filler(LONG_LENGTH - 1, 0);
    branch.append_transfer(DriverId(2), NEWCOMER, 1_000);
    // A list has the last 128 transfers of a log.
    (0..128).for_each(|_| branch.append_transfer(DriverId(1), REMOTE, 100));
    branch.append_transfer(DriverId(2), NEWCOMER, 2_000);
    for id in VALIDATORS {
        cooperative.machines[id].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    }
    cooperative.gossip_among(&VALIDATORS);
    certify_snapshot_among(&mut cooperative, SELLER, &VALIDATORS);
    let force_state = |cooperative: &mut Cooperative, state| {
        cooperative.machines[NEWCOMER].charger.get_node_mut().force_valley_state("valley-0", Some(state));
    };
    cooperative.machines[NEWCOMER].charger.tuning.min_skipped_entry_count = DEFAULT_MIN_SKIPPED_ENTRY_COUNT;
    force_state(&mut cooperative, ValleyState::Certified);
    run_trips_without_entries(&mut cooperative, &VALIDATORS, NEWCOMER, 3);
    let replica = get_replica(&cooperative, NEWCOMER);
    assert!(replica.find_base_snapshot(get_valley(LONG_LOG)).is_some());
    assert_eq!(replica.get_held_length(LONG_LOG), 0);
    let receipt = cooperative.buy_energy(DriverId(2), NEWCOMER, 2 * OPENING_WH).unwrap();
    assert_eq!(receipt.terms.paid_wh, OPENING_WH + 3_000);

    force_state(&mut cooperative, ValleyState::Applied);
    (0..3).for_each(|_| cooperative.gossip_among(&[SELLER, ChargerId(1), ChargerId(2), REMOTE, NEWCOMER]));
    assert_whole_history(&cooperative, NEWCOMER);
    assert!(cooperative.buy_energy(DriverId(2), NEWCOMER, 1_000).is_err());
}

/// Asserts that `charger` holds every entry that is final at the seller, and has finalized it.
#[track_caller]
fn assert_whole_history(cooperative: &Cooperative, charger: ChargerId) {
    let replica = get_replica(cooperative, charger);
    assert!(replica.list_log_ids().all(|log| replica.get_start_length(log) == 0));
    assert_eq!(cooperative.machines[charger].list_final_claims(), cooperative.machines[SELLER].list_final_claims());
}

#[test]
fn snapshot_that_is_fetched_for_its_records_skips_no_entry() {
    let mut cooperative = CERTIFIED.load();
    cooperative.machines[NEWCOMER].charger.tuning.min_skipped_entry_count = DEFAULT_MIN_SKIPPED_ENTRY_COUNT;
    // Phones no longer carry the records of a snapshot of this age.
    cooperative.time += 30 * ROUND_S;
    run_trips_without_entries(&mut cooperative, &RUNNING, NEWCOMER, 3);
    let replica = get_replica(&cooperative, NEWCOMER);
    assert!(replica.find_base_snapshot(get_valley(LONG_LOG)).is_some() && replica.has_sparse_records());
    assert_eq!(replica.get_held_length(LONG_LOG), 0);
    catch_up(&mut cooperative, NEWCOMER);
    assert_whole_history(&cooperative, NEWCOMER);
}
