//! Release files on their way from the office to a charger.

use cowbridge_harness::{
    Cooperative, Exchange, PUBLICATION_DURATION_S, ScriptedCharger, ScriptedPhone, create_release, derive_key,
    run_contact,
};
use cowbridge_node::InstalledBuild;
use cowbridge_office::{LedgerDuty, OfficeError, ReleaseContents, ReleasePublisher};
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{
    ChargerId, DriverId, PieceTree, PublicRecord, Publication, RELEASE_PIECE_BYTES, Record, RecordContent,
    SoftwareVersion,
};
use cowbridge_storage::{Disk, FaultKind, FaultTiming, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, ReleaseInventory};

const DRIVER: DriverId = DriverId(0);
const SOURCE: ChargerId = ChargerId(0);
const DESTINATION: ChargerId = ChargerId(1);
const PIECE_COUNT: usize = 20;
const RELEASE_BYTES: usize = PIECE_COUNT * RELEASE_PIECE_BYTES - 100;
/// Holds five pieces.
const SHORT_WINDOW_BYTES: u32 = 90_000;

/// Returns a cooperative whose courier and `SOURCE` hold the release.
fn publish_to_source() -> (Cooperative, ReleaseContents) {
    let mut cooperative = Cooperative::default();
    cooperative.publish_releases(&[create_release(1, RELEASE_BYTES)]);
    cooperative.run_relay_contact(SOURCE);
    (cooperative, create_release(1, RELEASE_BYTES))
}

/// The phone is restarted after the contact.
fn visit_charger(cooperative: &mut Cooperative, charger: ChargerId, window_bytes: u32) -> Exchange {
    let (plug_in, phone) = (PlugIn { window_bytes, ..cooperative.plan_plug_in(0) }, &mut cooperative.phones[DRIVER]);
    let exchange = run_contact(phone, &mut cooperative.machines[charger].charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "window_bytes={window_bytes}: {exchange:?}");
    phone.save_relay(plug_in.time).unwrap();
    *phone =
        Phone::open(cooperative.founding.region.clone(), Box::new(cooperative.phone_disks[DRIVER].clone())).unwrap();
    exchange
}

fn count_stored_pieces(disk: &MemoryDisk) -> usize {
    let files = disk.list_files().into_iter().filter(|file| file.contains("release"));
    let byte_count: u64 = files.map(|file| disk.get_size(&file).unwrap()).sum();
    // A proof adds about 2% to a piece.
    (byte_count as f64 / (1.02 * RELEASE_PIECE_BYTES as f64)).round() as usize
}

fn list_piece_messages(release: &ReleaseContents) -> Vec<Message> {
    PieceTree::new(&release.bytes).list_pieces().map(|piece| Message::ReleasePiece(piece.into())).collect()
}

#[test]
fn short_contacts_add_up_across_restarts() {
    let (mut cooperative, release) = publish_to_source();
    for _ in 0..4 {
        assert!(!cooperative.machines[DESTINATION].holds_release(&release));
        visit_charger(&mut cooperative, SOURCE, SHORT_WINDOW_BYTES);
        visit_charger(&mut cooperative, DESTINATION, SHORT_WINDOW_BYTES);
        cooperative.machines[DESTINATION] = cooperative.machines[DESTINATION].duplicate().unwrap();
    }
    assert!(cooperative.machines[DESTINATION].holds_release(&release));
    assert_eq!(count_stored_pieces(&cooperative.phone_disks[DRIVER]), PIECE_COUNT);
    assert!(visit_charger(&mut cooperative, DESTINATION, DEFAULT_WINDOW_BYTES).byte_count < 1_200);
}

#[test]
fn restarted_phone_first_downloads_what_its_last_charger_lacks() {
    let (mut cooperative, release) = publish_to_source();
    for _ in 0..3 {
        let plug_in = PlugIn { window_bytes: SHORT_WINDOW_BYTES, ..cooperative.plan_plug_in(0) };
        run_contact(&mut cooperative.courier, &mut cooperative.machines[DESTINATION].charger, plug_in, usize::MAX);
    }
    for charger in [DESTINATION, SOURCE, DESTINATION] {
        assert!(!cooperative.machines[DESTINATION].holds_release(&release));
        visit_charger(&mut cooperative, charger, SHORT_WINDOW_BYTES);
    }
    assert!(cooperative.machines[DESTINATION].holds_release(&release));
}

#[test]
fn complete_release_survives_a_power_loss() {
    let (mut cooperative, release) = publish_to_source();
    cooperative.machines[SOURCE].restart(0);
    assert!(cooperative.machines[SOURCE].holds_release(&release));
}

#[test]
fn cut_contact_keeps_its_pieces() {
    let (mut cooperative, release) = publish_to_source();
    assert!(!cooperative.plug_in(DRIVER, SOURCE, 0, 200_000).outcome.is_synced);
    assert!(cooperative.plug_in(DRIVER, SOURCE, 0, 200_000).outcome.is_synced);
    assert!(!cooperative.plug_in(DRIVER, DESTINATION, 0, 200_000).outcome.is_synced);
    assert!(cooperative.plug_in(DRIVER, DESTINATION, 0, 200_000).outcome.is_synced);
    assert!(cooperative.machines[DESTINATION].holds_release(&release));
}

#[test]
fn contact_completes_wherever_the_window_ends() {
    let (mut cooperative, _) = publish_to_source();
    let empty_machine = cooperative.machines[DESTINATION].duplicate().unwrap();
    let mut piece_counts = std::collections::BTreeSet::new();
    for window_bytes in (17_000..19_500).step_by(7) {
        let (plug_in, mut machine) =
            (PlugIn { window_bytes, ..cooperative.plan_plug_in(0) }, empty_machine.duplicate().unwrap());
        let mut empty_phone = cooperative.founding.create_phone(DRIVER, &MemoryDisk::new());
        for (phone, charger) in [
            (&mut cooperative.courier, &mut machine.charger),
            (&mut empty_phone, &mut cooperative.machines[SOURCE].charger),
        ] {
            let exchange = run_contact(phone, charger, plug_in, usize::MAX);
            assert!(exchange.outcome.is_synced, "window_bytes={window_bytes}: {exchange:?}");
        }
        piece_counts.insert(count_stored_pieces(&machine.data));
    }
    assert_eq!(Vec::from_iter(piece_counts), [0, 1]);
}

#[test]
fn uploaded_pieces_take_no_entry_from_the_download() {
    let count_relayed_entries = |has_release: bool| {
        let mut cooperative = Cooperative::default();
        (0..150).for_each(|_| _ = cooperative.buy_energy(DRIVER, SOURCE, 100).unwrap());
        cooperative.publish_releases(has_release.then(|| create_release(1, RELEASE_BYTES)).as_slice());
        let plug_in = PlugIn { window_bytes: 36_000, ..cooperative.plan_plug_in(0) };
        run_contact(&mut cooperative.courier, &mut cooperative.machines[SOURCE].charger, plug_in, usize::MAX);
        // Without the entries, two would have fit.
        assert_eq!(count_stored_pieces(&cooperative.machines[SOURCE].data), usize::from(has_release));
        cooperative.run_relay_contact(DESTINATION);
        cooperative.machines[DESTINATION].get_node().get_replica().get_held_length(SOURCE)
    };
    let expected_count = count_relayed_entries(false);
    assert!(expected_count >= 150);
    assert_eq!(count_relayed_entries(true), expected_count);
}

#[test]
fn charger_requests_and_lists_the_file_for_its_own_build() {
    let mut cooperative = Cooperative::default();
    let create_delta = |major, base_hash| ReleaseContents {
        base_hash: Some(base_hash),
        ..create_release(major, 70_000 + usize::from(major))
    };
    let other_target = ReleaseContents { target: "aarch64".into(), ..create_release(3, 70_000) };
    let files = [
        create_release(2, 70_000),
        other_target,
        create_delta(4, [8; 32]),
        create_delta(5, [7; 32]),
        create_release(6, 80_000),
    ];
    cooperative.publish_releases(&files);
    let build =
        InstalledBuild { version: SoftwareVersion([2, 0, 0]), target: "x86_64".into(), executable_hash: [7; 32] };
    cooperative.machines[SOURCE].charger.get_node_mut().set_installed_build(build);
    for (window_bytes, expected_majors) in [(SHORT_WINDOW_BYTES, &[5][..]), (DEFAULT_WINDOW_BYTES, &[6, 5])] {
        let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
        run_contact(&mut cooperative.courier, &mut cooperative.machines[SOURCE].charger, plug_in, usize::MAX);
        let releases = cooperative.machines[SOURCE].get_node().list_complete_releases();
        assert_eq!(Vec::from_iter(releases.iter().map(|file| file.version.0[0])), expected_majors);
    }
    assert!(files.iter().all(|file| cooperative.machines[SOURCE].holds_release(file)));
}

#[test]
fn damaged_piece_is_never_relayed_and_is_fetched_again() {
    // In a piece's root, its index, its proof and its bytes.
    for offset in [0, 32, 50, 1_000] {
        let (mut cooperative, release) = publish_to_source();
        cooperative.machines[SOURCE].data.flip_bit("release-0", 8 * offset);
        cooperative.machines[SOURCE].restart(0);
        visit_charger(&mut cooperative, SOURCE, DEFAULT_WINDOW_BYTES);
        assert!(!cooperative.machines[SOURCE].holds_release(&release), "offset={offset}");
        cooperative.run_relay_contact(SOURCE);
        cooperative.machines[SOURCE].restart(0);
        assert!(cooperative.machines[SOURCE].holds_release(&release), "offset={offset}");
    }
}

#[test]
fn failed_write_of_any_piece_leaves_a_charger_that_sells() {
    for (success_count, timing) in
        (0..PIECE_COUNT as u64 + 3).flat_map(|count| FaultTiming::ALL.map(|timing| (count, timing)))
    {
        let (mut cooperative, release) = publish_to_source();
        [SOURCE, DESTINATION].into_iter().for_each(|charger| _ = visit_charger(&mut cooperative, charger, 10_000));
        let machine = &mut cooperative.machines[DESTINATION];
        let mut phone =
            ScriptedPhone::connect(cooperative.founding, &mut machine.charger, DEFAULT_WINDOW_BYTES, 600).unwrap();
        phone.skip_ledger(&mut machine.charger);
        machine.fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
        phone.exchange(&mut machine.charger, &list_piece_messages(&release)).unwrap();
        machine.fault_plan.clear();
        phone.disconnect(&mut machine.charger);
        assert!(!machine.holds_release(&release));
        cooperative.buy_energy(DRIVER, DESTINATION, 1_000).unwrap();
        cooperative.machines[DESTINATION].restart(success_count);
        // A read finds the slots that the power loss has damaged.
        cooperative.machines[DESTINATION].holds_release(&release);
        cooperative.run_relay_contact(DESTINATION);
        assert!(cooperative.machines[DESTINATION].holds_release(&release), "success_count={success_count}, {timing:?}");
    }
}

#[test]
fn pieces_leave_the_last_free_space_to_the_ledger() {
    let (mut cooperative, release) = publish_to_source();
    cooperative.machines[DESTINATION].charger.set_free_disk_bytes(Publication::MAX_BYTES);
    assert!(cooperative.run_relay_contact(DESTINATION).byte_count < RELEASE_PIECE_BYTES);
    let machine = &mut cooperative.machines[DESTINATION];
    let mut phone =
        ScriptedPhone::connect(cooperative.founding, &mut machine.charger, DEFAULT_WINDOW_BYTES, 600).unwrap();
    phone.skip_ledger(&mut machine.charger);
    phone.exchange(&mut machine.charger, &list_piece_messages(&release)).unwrap();
    phone.disconnect(&mut machine.charger);
    assert_eq!(count_stored_pieces(&machine.data), 0);
    machine.charger.set_free_disk_bytes(1 << 30);
    cooperative.run_relay_contact(DESTINATION);
    assert!(cooperative.machines[DESTINATION].holds_release(&release));
}

#[test]
fn new_publication_keeps_shared_files_and_withdrawal_deletes_all() {
    let (mut cooperative, _) = publish_to_source();
    let [first, second] = [1, 2].map(|major| move || create_release(major, RELEASE_BYTES * usize::from(major)));
    for (files, expected_counts) in [(vec![first(), second()], (40, 60)), (vec![second()], (0, 40)), (vec![], (0, 0))] {
        cooperative.publish_releases(&files);
        let sent_count = cooperative.run_relay_contact(SOURCE).byte_count / RELEASE_PIECE_BYTES;
        assert_eq!((sent_count, count_stored_pieces(&cooperative.machines[SOURCE].data)), expected_counts);
        visit_charger(&mut cooperative, SOURCE, DEFAULT_WINDOW_BYTES);
    }
    // A save compacts at most half of the phone's partitions.
    visit_charger(&mut cooperative, SOURCE, DEFAULT_WINDOW_BYTES);
    assert_eq!(count_stored_pieces(&cooperative.phone_disks[DRIVER]), 0);
}

#[test]
fn phone_drops_an_expired_release_without_a_withdrawal() {
    let (mut cooperative, _) = publish_to_source();
    visit_charger(&mut cooperative, SOURCE, DEFAULT_WINDOW_BYTES);
    cooperative.time += PUBLICATION_DURATION_S;
    for charger in [SOURCE, DESTINATION] {
        assert!(visit_charger(&mut cooperative, charger, DEFAULT_WINDOW_BYTES).byte_count < RELEASE_PIECE_BYTES);
    }
    assert_eq!(count_stored_pieces(&cooperative.phone_disks[DRIVER]), 0);
}

#[test]
fn office_withdraws_a_release_only_at_its_end_whatever_the_chargers_have_reported() {
    let is_published_after_duty = |cooperative: &mut Cooperative| {
        cooperative.send_courier_to_office();
        cooperative.office.run_duty(LedgerDuty::Releases, cooperative.time).unwrap();
        !ReleasePublisher::new(&mut cooperative.office).get_publication().files.is_empty()
    };
    let mut cooperative = Cooperative::default();
    let version = cooperative.founding.get_directory().get_release().software_version;
    cooperative.publish_releases(&[ReleaseContents { version, ..create_release(1, 100) }]);
    for charger in ChargerId::range(0..4) {
        assert!(is_published_after_duty(&mut cooperative), "charger={charger}");
        cooperative.buy_energy(DRIVER, charger, 1_000).unwrap();
        cooperative.converge();
    }
    assert!(is_published_after_duty(&mut cooperative));
    assert_eq!(ReleasePublisher::new(&mut cooperative.office).list_outdated_chargers(), []);
    cooperative.publish_releases(&[ReleaseContents { version, ..create_release(1, 100) }]);
    assert!(is_published_after_duty(&mut cooperative), "a repeated publication");
    cooperative.time += PUBLICATION_DURATION_S;
    assert!(!is_published_after_duty(&mut cooperative));
}

#[test]
fn charger_stores_no_forged_unpublished_or_repeated_piece() {
    let (mut cooperative, release) = publish_to_source();
    [SOURCE, DESTINATION].into_iter().for_each(|charger| _ = visit_charger(&mut cooperative, charger, 10_000));
    let charger = &mut cooperative.machines[DESTINATION].charger;
    let mut phone = ScriptedPhone::connect(cooperative.founding, charger, DEFAULT_WINDOW_BYTES, 600).unwrap();
    phone.skip_ledger(charger);
    phone.exchange(charger, &list_piece_messages(&create_release(2, RELEASE_BYTES))).unwrap();
    phone.exchange(charger, &vec![list_piece_messages(&release).remove(0); 30]).unwrap();
    let mut forged_piece = PieceTree::new(&release.bytes).list_pieces().nth(1).unwrap();
    forged_piece.bytes[0] ^= 1;
    let error = phone.exchange(charger, &[Message::ReleasePiece(forged_piece.into())]).unwrap_err();
    assert!(error.to_string().contains("invalid proof"), "{error}");
    phone.disconnect(charger);
    assert_eq!(count_stored_pieces(&cooperative.machines[DESTINATION].data), 1);
    cooperative.run_relay_contact(DESTINATION);
    assert!(cooperative.machines[DESTINATION].holds_release(&release));
}

#[test]
fn phone_follows_only_the_newest_publication_of_the_office_within_the_limits() {
    let (mut cooperative, old_release) = publish_to_source();
    let old_record = cooperative.courier.get_directory().get_publication_record().unwrap().clone();
    let old_publication = Publication::clone(cooperative.courier.get_directory().get_publication().unwrap());
    cooperative.publish_releases(&[create_release(2, 40_000)]);
    cooperative.run_relay_contact(SOURCE);
    visit_charger(&mut cooperative, SOURCE, DEFAULT_WINDOW_BYTES);
    let office = &cooperative.founding.office_identity;
    let sign_record = |key, publication| {
        Record::sign(RecordContent::new_public(64, &PublicRecord::PublishRelease(publication)), &office.network, key)
            .into()
    };
    let mut oversized_publication = old_publication.clone();
    oversized_publication.files[0].size = Publication::MAX_BYTES as u32 + 1;
    let charger_key = derive_key("charger", 2);
    for (record, expected_request_count, expected_size) in [
        (old_record, Some(0), 40_000),
        (sign_record(&charger_key, old_publication), None, 40_000),
        (sign_record(&office.secret_key, oversized_publication), Some(0), 0),
    ] {
        let (plug_in, phone) = (cooperative.plan_plug_in(0), &mut cooperative.phones[DRIVER]);
        let (mut charger, _) = ScriptedCharger::connect(cooperative.founding, ChargerId(2), phone, plug_in).unwrap();
        charger.skip_ledger(phone);
        let inventory = Message::ReleaseInventory(ReleaseInventory { publication: Some(record), files: Vec::new() });
        let answers = charger.exchange(phone, &[vec![inventory], list_piece_messages(&old_release)].concat());
        let request_count = match answers.as_deref() {
            Ok([Message::ReleaseInventory(inventory)]) => Some(inventory.files.len()),
            _ => None,
        };
        let size = phone.get_directory().get_publication().unwrap().sum_bytes();
        assert_eq!((request_count, size), (expected_request_count, expected_size));
        phone.save_relay(plug_in.time).unwrap();
        assert_eq!(count_stored_pieces(&cooperative.phone_disks[DRIVER]), 2);
    }
}

/// An open bug. Remove `should_panic` together with it.
#[test]
#[should_panic(expected = "three architectures fit into one publication")]
fn office_publishes_a_file_of_14_mb_for_each_of_three_architectures() {
    let mut cooperative = Cooperative::default();
    let files = [1, 2, 3].map(|major| create_release(major, 14_000_000));
    let [control, is_published] = [2, 3].map(|file_count| {
        ReleasePublisher::new(&mut cooperative.office).publish_files(&files[..file_count], 100, 0).is_ok()
    });
    assert!(control, "control");
    assert!(is_published, "three architectures fit into one publication");
}

#[test]
fn office_publishes_up_to_the_limits() {
    let mut cooperative = Cooperative::default();
    let (mut publisher, max_bytes) = (ReleasePublisher::new(&mut cooperative.office), Publication::MAX_BYTES as usize);
    publisher.publish_files(&[create_release(1, max_bytes)], 100, 0).unwrap();
    for files in [vec![create_release(2, max_bytes + 1)], (0..9).map(|major| create_release(major, 1)).collect()] {
        assert!(matches!(publisher.publish_files(&files, 100, 0), Err(OfficeError::PublicationTooLarge { .. })));
    }
    assert!(cooperative.office.get_node().holds_publication());
}
