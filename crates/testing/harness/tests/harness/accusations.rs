//! What a charger needs before it can confirm an accusation, and how that reaches it.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, ScriptedPhone, derive_key, run_contact};
use cowbridge_ledger::Citations;
use cowbridge_node::Node;
use cowbridge_phone::{CacheLimits, PlugIn};
use cowbridge_protocol::{Accusation, ChargerId, DriverId, Evidence, Operation, Receipt, ReceiptTerms, SegmentWriter};
use cowbridge_sync::{ContactError, DEFAULT_WINDOW_BYTES, MAX_RECEIPT_QUERY_COUNT, Message, Summary};

/// Chargers 4 and 5 are outside the backbone.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
const ACCUSED: ChargerId = ChargerId(3);
/// A download of this size takes only the last two blocks of a log as ordinary updates.
const SHORT_WINDOW_BYTES: u32 = 20_000;

/// Returns a log in which driver 0 has taken in a transfer, and driver 1 a deposit, that no other charger knows of.
fn build_pending_log() -> Branch {
    let mut branch = Branch::new(&FOUNDING, ACCUSED);
    branch.append_operations(
        vec![Operation::OpenAccount { driver: DriverId(0) }, Operation::OpenAccount { driver: DriverId(1) }],
        &[],
    );
    branch.append_operations(vec![Operation::TransferIn { account: 0, source: ChargerId(2), sequence: 9 }], &[]);
    branch.append_operations(vec![Operation::Deposit { account: 1, record: 9 }], &[]);
    branch
}

fn accuse_last_entry(branch: &Branch) -> Accusation {
    let segment = SegmentWriter::encode_all([branch.get_tip_at(branch.get_length())]);
    Accusation::InvalidEntry { sequence: branch.get_length() - 1, segment }
}

/// Gives charger 0 the entries of `branch`.
fn deliver_log<'a>(cooperative: &'a mut Cooperative, branch: &Branch) -> &'a mut Node {
    let node = cooperative.machines[0].charger.get_node_mut();
    node.receive_segments(&branch.encode()).unwrap();
    node.commit(0).unwrap();
    node
}

/// Returns whether `accusation` convicts at a charger that holds `branch`, but cannot check it beyond its first entry.
fn is_confirmed(branch: &Branch, accusation: &Accusation) -> bool {
    let mut cooperative = Cooperative::new(&FOUNDING);
    let node = deliver_log(&mut cooperative, branch);
    assert_eq!(node.get_replica().get_checked_state(ACCUSED).unwrap().get_length(), 1);
    node.receive_accusation(accusation, &mut 0).unwrap();
    node.get_evidence().contains_key(&ACCUSED)
}

#[test]
fn invalid_entry_convicts_before_the_citations_of_its_prefix_arrive() {
    for (driver, amount_wh, signer) in [(0, 1_000, 1), (2, OPENING_WH + 1, 2)] {
        let mut branch = build_pending_log();
        branch.append_payment(DriverId(driver), amount_wh, DriverId(signer));
        assert!(is_confirmed(&branch, &accuse_last_entry(&branch)), "driver={driver}");
    }
}

#[test]
fn citation_of_the_greatest_number_does_not_overflow() {
    let transfer = Operation::TransferIn { account: 0, source: ChargerId(2), sequence: u32::MAX };
    for citation in [Operation::BindKey { account: 0, record: u32::MAX.into() }, transfer] {
        let mut branch = build_pending_log();
        branch.append_operations(vec![citation], &[]);
        branch.append_payment(DriverId(2), OPENING_WH + 1, DriverId(2));
        assert!(is_confirmed(&branch, &accuse_last_entry(&branch)));
    }
}

#[test]
fn receipts_that_each_cost_a_replay_are_limited_per_contact() {
    let (mut cooperative, branch) = (Cooperative::new(&FOUNDING), build_pending_log());
    deliver_log(&mut cooperative, &branch);
    let entry_hash = branch.get_claim(3).hash;
    let terms =
        ReceiptTerms { charger: ACCUSED, sequence: 2, entry_hash, driver: DriverId(1), paid_wh: 1, advanced_wh: 0 };
    let receipt = Receipt::sign(FOUNDING.get_network(), &derive_key("charger", ACCUSED.0), terms);
    let charger = &mut cooperative.machines[0].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
    let begin = Message::Begin { accused: Vec::new(), receipts: Vec::new() };
    phone.exchange(charger, &[begin, Message::Receipts(vec![receipt.clone(); MAX_RECEIPT_QUERY_COUNT])]).unwrap();
    let result = phone.exchange(charger, &[Message::Receipts(vec![receipt])]);
    assert!(
        matches!(result, Err(ContactError::UnexpectedMessage { phase: "Upload", message: "Receipts" })),
        "{result:?}"
    );
}

#[test]
fn payment_from_credit_that_the_receiver_does_not_know_is_no_overdraft() {
    for driver in [0, 1].map(DriverId) {
        let mut branch = build_pending_log();
        branch.append_payment(driver, OPENING_WH + 1, driver);
        assert!(!is_confirmed(&branch, &accuse_last_entry(&branch)), "driver={driver}");
    }
}

#[test]
fn receipt_is_compared_with_an_entry_that_is_still_pending() {
    let (founding, mut branch) = (&*FOUNDING, build_pending_log());
    branch.append_payment(DriverId(2), 1_000, DriverId(2));
    let entry_hash = branch.get_claim(4).hash;
    for (driver, paid_wh, is_false) in [(2, 1_000, false), (1, 1_000, true), (2, 500, true)] {
        let terms = ReceiptTerms {
            charger: ACCUSED,
            sequence: 3,
            entry_hash,
            driver: DriverId(driver),
            paid_wh,
            advanced_wh: 0,
        };
        let receipt = Receipt::sign(founding.get_network(), &derive_key("charger", ACCUSED.0), terms);
        let accusation = Accusation::seal_receipt(&receipt, &founding.office_identity.ledger_key);
        assert_eq!(is_confirmed(&branch, &accusation), is_false, "{terms:?}");
    }
}

/// Returns a cooperative in which only charger 0 holds ten blocks that end with a payment by driver 0, with the link of
/// `signer`, and has been shown an accusation of that payment.
fn create_accused_log(signer: DriverId) -> Cooperative {
    let (mut cooperative, mut branch) = (Cooperative::new(&FOUNDING), Branch::new(&FOUNDING, ACCUSED));
    branch.append_filler(639, 0);
    branch.append_payment(DriverId(0), 1_000, signer);
    deliver_log(&mut cooperative, &branch).receive_accusation(&accuse_last_entry(&branch), &mut 1).unwrap();
    cooperative
}

/// What any one log gets of a short download.
const ORDINARY_SHARE_LENGTH: u32 = 128;

fn run_short_contact(cooperative: &mut Cooperative, charger: usize) {
    let plug_in = PlugIn { window_bytes: SHORT_WINDOW_BYTES, ..cooperative.plan_plug_in(0) };
    let charger = &mut cooperative.machines[charger].charger;
    assert!(run_contact(&mut cooperative.courier, charger, plug_in, usize::MAX).outcome.is_synced);
}

/// Sends a courier with an empty cache from `source` to `destination`. Returns the held length of the accused log
/// there, and whether that charger has convicted it.
fn carry_updates(cooperative: &mut Cooperative, [source, destination]: [usize; 2]) -> (u32, bool) {
    cooperative.replace_courier();
    run_short_contact(cooperative, source);
    run_short_contact(cooperative, destination);
    let node = cooperative.machines[destination].get_node();
    (node.get_replica().get_held_length(ACCUSED), node.get_evidence().contains_key(&ACCUSED))
}

#[test]
fn prefix_travels_with_an_accusation_and_after_thirty_days_in_parts() {
    let mut cooperative = create_accused_log(DriverId(1));
    assert_eq!(carry_updates(&mut cooperative, [0, 1]), (640, true));
    cooperative.time += 30 * 86_400;
    assert_eq!(carry_updates(&mut cooperative, [0, 2]), (ORDINARY_SHARE_LENGTH, false));
    // It has a sixteenth of each download.
    cooperative.replace_courier();
    cooperative.courier.set_cache_limits(CacheLimits::from_window(SHORT_WINDOW_BYTES));
    (0..8).for_each(|_| run_short_contact(&mut cooperative, 0));
    run_short_contact(&mut cooperative, 4);
    assert!(cooperative.machines[4].get_node().get_evidence().contains_key(&ACCUSED));
}

#[test]
fn full_cache_keeps_the_prefix_of_an_old_accusation() {
    let mut cooperative = create_accused_log(DriverId(1));
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.time += 40 * 86_400;
    for log in [1, 2, 5].map(ChargerId) {
        let mut other = Branch::new(&FOUNDING, log);
        other.append_filler(3_000, 0);
        deliver_log(&mut cooperative, &other);
    }
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.courier.set_cache_limits(CacheLimits { segment_bytes: 80_000, ..CacheLimits::default() });
    // This contact evicts blocks, and is too short to fetch them again.
    let plug_in = PlugIn { window_bytes: 2_000, ..cooperative.plan_plug_in(0) };
    run_contact(&mut cooperative.courier, &mut cooperative.machines[0].charger, plug_in, usize::MAX);
    run_short_contact(&mut cooperative, 4);
    assert!(cooperative.machines[4].get_node().get_evidence().contains_key(&ACCUSED));
}

/// Shows `charger` the `accusations` in one contact, without entries.
fn upload_accusations(cooperative: &mut Cooperative, charger: usize, accusations: &[Accusation]) {
    let charger = &mut cooperative.machines[charger].charger;
    let mut phone = ScriptedPhone::connect(&FOUNDING, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    phone.exchange(charger, &[Message::Begin { accused: Vec::new(), receipts: Vec::new() }]).unwrap();
    let evidence = accusations.iter().map(|it| Message::Evidence(ACCUSED, Evidence::Accusation(it.clone()).into()));
    let upload = Vec::from_iter(evidence.chain([Message::Summary(Summary::default().encode(None))]));
    phone.exchange(charger, &upload).unwrap();
    phone.disconnect(charger);
}

#[test]
fn accusation_outlasts_restarts_and_moves_its_log_ahead_in_the_uploads_of_other_phones() {
    for (signer, expected) in [(1, true), (0, false)] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        let mut branch = Branch::new(&FOUNDING, ACCUSED);
        branch.append_filler(1_279, 0);
        // The courier never learns of the accused entry.
        deliver_log(&mut cooperative, &branch);
        branch.append_payment(DriverId(0), 1_000, DriverId(signer));
        upload_accusations(&mut cooperative, 4, &[accuse_last_entry(&branch)]);
        cooperative.machines[4].restart(0);
        for log in [1, 2, 5].map(ChargerId) {
            let mut other = Branch::new(&FOUNDING, log);
            other.append_filler(1_279, 0);
            deliver_log(&mut cooperative, &other);
        }
        cooperative.run_relay_contact(ChargerId(0));
        let plug_in = PlugIn { window_bytes: 40_000, ..cooperative.plan_plug_in(0) };
        run_contact(&mut cooperative.courier, &mut cooperative.machines[4].charger, plug_in, usize::MAX);
        let node = cooperative.machines[4].get_node();
        assert!(node.get_replica().get_held_length(ChargerId(5)) < 1_279, "the upload is short");
        assert_eq!(node.get_replica().get_held_length(ACCUSED), 1_280, "signer={signer}");
        assert_eq!(node.get_evidence().contains_key(&ACCUSED), expected, "signer={signer}");
    }
}

/// Charger 0 holds a flood after the accused entry, and cannot tell from its own check where the valid entries end.
fn create_accused_flood(is_receipt: bool) -> (Cooperative, Branch) {
    let (mut cooperative, mut branch) = (Cooperative::new(&FOUNDING), build_pending_log());
    branch.append_filler(300, 0);
    branch.append_payment(DriverId(2), 1_000, DriverId(if is_receipt { 2 } else { 1 }));
    let (sequence, entry_hash) = (branch.get_length() - 1, branch.get_claim(branch.get_length()).hash);
    let terms =
        ReceiptTerms { charger: ACCUSED, sequence, entry_hash, driver: DriverId(2), paid_wh: 1, advanced_wh: 0 };
    let receipt = Receipt::sign(FOUNDING.get_network(), &derive_key("charger", ACCUSED.0), terms);
    let accusation = match is_receipt {
        true => Accusation::seal_receipt(&receipt, &FOUNDING.office_identity.ledger_key),
        false => accuse_last_entry(&branch),
    };
    (0..3_000).for_each(|_| branch.append_bytes(&[0xff; 100], &[]));
    let node = deliver_log(&mut cooperative, &branch);
    node.receive_accusation(&accusation, &mut 1).unwrap();
    assert!(node.get_evidence().contains_key(&ACCUSED));
    (cooperative, branch)
}

#[test]
fn flood_after_the_accused_entry_does_not_displace_its_prefix() {
    for is_receipt in [false, true] {
        let (mut cooperative, _) = create_accused_flood(is_receipt);
        assert!(carry_updates(&mut cooperative, [0, 1]).1, "is_receipt={is_receipt}");
    }
}

#[test]
fn phone_that_holds_only_the_end_of_a_flood_gets_the_prefix_with_the_accusation() {
    let (mut cooperative, branch) = create_accused_flood(false);
    cooperative.machines[2].charger.get_node_mut().receive_segments(&branch.encode()).unwrap();
    [2, 0, 1].into_iter().for_each(|charger| run_short_contact(&mut cooperative, charger));
    assert!(cooperative.machines[1].get_node().get_evidence().contains_key(&ACCUSED));
}

#[test]
fn false_accusation_causes_no_download_of_its_prefix() {
    let (mut unaccused, mut branch) = (Cooperative::new(&FOUNDING), Branch::new(&FOUNDING, ACCUSED));
    branch.append_filler(640, 0);
    deliver_log(&mut unaccused, &branch);
    assert_eq!(carry_updates(&mut unaccused, [0, 1]), (ORDINARY_SHARE_LENGTH, false));
    assert_eq!(carry_updates(&mut create_accused_log(DriverId(0)), [0, 1]), (ORDINARY_SHARE_LENGTH, false));
}

/// Appends `payment_count` payments that are all authorized, and then one by driver 0 with the link of `signer`.
fn build_sales(log: ChargerId, payment_count: u32, signer: DriverId) -> Branch {
    let mut branch = Branch::new(&FOUNDING, log);
    (0..payment_count).for_each(|index| branch.append_payment(DriverId(index % 3), 100, DriverId(index % 3)));
    branch.append_payment(DriverId(0), 100, signer);
    branch
}

#[test]
fn quiet_charger_passes_on_a_prefix_from_an_upload_that_other_logs_would_fill() {
    // With `signer` 1 the longer log is accused too.
    for signer in [0, 1].map(DriverId) {
        let mut cooperative = Cooperative::new(&FOUNDING);
        deliver_log(&mut cooperative, &build_sales(ChargerId(2), 1_200, signer));
        deliver_log(&mut cooperative, &build_sales(ACCUSED, 199, DriverId(1)));
        // With a day between visitors, charger 4 prefers stripped entries.
        for _ in 0..2 {
            cooperative.time += 86_400;
            cooperative.run_relay_contact(ChargerId(4));
        }
        cooperative.run_relay_contact(ChargerId(0));
        run_short_contact(&mut cooperative, 4);
        assert!((1..1_200).contains(&cooperative.machines[4].get_node().get_replica().get_held_length(ChargerId(2))));
        assert_eq!(carry_updates(&mut cooperative, [4, 5]), (200, true), "signer={signer}");
    }
}

#[test]
fn upload_leaves_room_for_the_prefix_of_a_new_accusation() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    deliver_log(&mut cooperative, &build_sales(ACCUSED, 149, DriverId(1)));
    let other_node = cooperative.machines[1].charger.get_node_mut();
    other_node.receive_segments(&build_sales(ChargerId(5), 1_200, DriverId(0)).encode()).unwrap();
    cooperative.run_relay_contact(ChargerId(1));
    run_short_contact(&mut cooperative, 0);
    assert!((1..1_200).contains(&cooperative.machines[0].get_node().get_replica().get_held_length(ChargerId(5))));
    run_short_contact(&mut cooperative, 2);
    assert!(cooperative.machines[2].get_node().get_evidence().contains_key(&ACCUSED));
}

/// Only all entries before it show that an entry exceeds the write budget.
#[test]
fn flooder_is_convicted_with_very_short_contacts() {
    const FLOODER: ChargerId = ChargerId(4);
    const DAY_S: i64 = 86_400;
    static FIVE_CHARGERS: LazyLock<Founding> = LazyLock::new(|| Founding::new(5));
    let [control, day] = [6_000, 3_000].map(|window_bytes| {
        let mut cooperative = Cooperative { window_bytes, ..Cooperative::new(&FIVE_CHARGERS) };
        let node = cooperative.machines[FLOODER].charger.get_node_mut();
        let mut entries = DriverId::range(100..u32::MAX).map(|driver| vec![Operation::OpenAccount { driver }]);
        let excess_entry = entries.find(|operations| node.append_entry(operations.clone(), &[], 0).is_err()).unwrap();
        node.sign_unchecked_entry(excess_entry, &[]).unwrap();
        node.persist_own_log().unwrap();
        node.collude_with([FLOODER].into());
        (0..100).find(|_| {
            cooperative.replace_courier();
            for charger in ChargerId::range(0..FLOODER.0 + 1).rev().cycle().take(10) {
                cooperative.time += DAY_S / 10;
                cooperative.run_relay_contact(charger);
            }
            cooperative.machines[0].get_node().get_evidence().contains_key(&FLOODER)
        })
    });
    assert!(control.is_some_and(|day| day < 14) && day.is_some(), "control={control:?} day={day:?}");
    assert!(day.is_some_and(|day| day < 14), "the flooder is convicted within two weeks: day={day:?}");
}
