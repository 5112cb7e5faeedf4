//! What a charger gets first when its windows are too few for all the updates.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, ScriptedCharger, ScriptedPhone, derive_key, run_contact};
use cowbridge_node::{RecordLookup, Replica};
use cowbridge_office::{AccountKeys, AccountReader};
use cowbridge_phone::PlugIn;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, DriverId, SegmentWriter, TopUpRequest};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, MAX_OUT_OF_ORDER_LEAD, Message, Payment, Refusal, Summary};

/// Four valleys. The last one holds `LAGGING` and `NEIGHBOR`.
static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[32, 32, 32, 4]));
const LAGGING: ChargerId = ChargerId(99);
const NEIGHBOR: ChargerId = ChargerId(98);
const DISTANT: [ChargerId; 9] = [
    ChargerId(5),
    ChargerId(6),
    ChargerId(7),
    ChargerId(40),
    ChargerId(41),
    ChargerId(42),
    ChargerId(70),
    ChargerId(71),
    ChargerId(72),
];
const SESSION_COUNT: u32 = 130;

/// Sells through a scripted phone, which carries no updates and moves no credit.
pub fn sell_sessions(cooperative: &mut Cooperative, charger: ChargerId) {
    let machine = &mut cooperative.machines[charger];
    for position in 1..=SESSION_COUNT {
        let link = Founding::compute_link(DriverId(0), charger, position);
        let payment = Payment { amount_wh: 100, opening: None, channel_number: 1, position, link };
        let mut phone =
            ScriptedPhone::connect(cooperative.founding, &mut machine.charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        phone
            .exchange(&mut machine.charger, &[phone.build_customer(DriverId(0), false), Message::Payment(payment)])
            .unwrap();
        machine.close_sessions(0);
    }
}

/// Returns a cooperative in which every entry is final on the backbone, and `LAGGING` has only its own log.
fn create_backlog() -> Cooperative {
    let mut cooperative = Cooperative::new(&FOUNDING);
    for charger in DISTANT.into_iter().chain([NEIGHBOR, LAGGING]) {
        sell_sessions(&mut cooperative, charger);
    }
    cooperative.run_relay_contact(LAGGING);
    cooperative.gossip_among(&Vec::from_iter(ChargerId::range(0..4).chain(DISTANT).chain([NEIGHBOR])));
    cooperative
}

/// Sends the courier to `LAGGING`, a day after its last visitor.
fn visit_lagging(cooperative: &mut Cooperative, window_bytes: u32) {
    cooperative.time += 86_400;
    let plug_in = PlugIn { window_bytes, ..cooperative.plan_plug_in(0) };
    let charger = &mut cooperative.machines[LAGGING].charger;
    let exchange = run_contact(&mut cooperative.courier, charger, plug_in, usize::MAX);
    assert!(exchange.outcome.is_synced, "{exchange:?}");
}

fn get_lagging_replica(cooperative: &Cooperative) -> &Replica {
    cooperative.machines[LAGGING].get_node().get_replica()
}

/// Replaces the courier by one that carries only the block at `block_index` of each distant log.
fn load_courier(cooperative: &mut Cooperative, block_index: u32) {
    let replica = cooperative.machines[0].get_node().get_replica();
    let read_block = |log| replica.read_segment(log, block_index * BLOCK_LENGTH).unwrap().narrow(0, u32::MAX);
    load_segments(cooperative, SegmentWriter::encode_all(&DISTANT.map(read_block)));
}

/// Replaces the courier by one that carries only the segments in `bytes`.
fn load_segments(cooperative: &mut Cooperative, bytes: Vec<u8>) {
    cooperative.replace_courier();
    let (plug_in, courier) = (cooperative.plan_plug_in(0), &mut cooperative.courier);
    let (mut charger, _) = ScriptedCharger::connect(&FOUNDING, ChargerId(0), courier, plug_in).unwrap();
    charger.exchange(courier, &[Message::Summary(Summary::default().encode(None))]).unwrap();
    charger.exchange(courier, &[Message::Segments(bytes), Message::End]).unwrap();
}

#[test]
fn lagging_charger_finalizes_its_own_drivers_receipts_first() {
    // Its own valley is the one in which it lags least, so only the priority can put that valley first.
    let mut cooperative = create_backlog();
    (0..4).for_each(|_| visit_lagging(&mut cooperative, 2_700));
    assert!(get_lagging_replica(&cooperative).get_final_length(LAGGING) >= SESSION_COUNT);
    assert!(cooperative.machines[LAGGING].get_node().get_status().missing_entry_count > SESSION_COUNT);
    cooperative.run_relay_contact(LAGGING);
    assert!(DISTANT.iter().all(|&log| get_lagging_replica(&cooperative).get_final_length(log) >= SESSION_COUNT));
}

#[test]
fn revocations_overtake_a_backlog_of_records() {
    let mut cooperative = Cooperative::new(&FOUNDING);
    (0..400).for_each(|_| cooperative.top_up(DriverId(2), 100));
    AccountKeys::new(&mut cooperative.office).block_account(DriverId(0), cooperative.time).unwrap();
    let key = derive_key("replacement", 1).get_public_key();
    AccountKeys::new(&mut cooperative.office).replace_key(DriverId(1), key, cooperative.time).unwrap();
    assert_eq!(
        [0, 1].map(DriverId).map(|driver| AccountReader::new(&cooperative.office).find_member_hash(driver)),
        [None; 2]
    );
    (0..400).for_each(|_| cooperative.top_up(DriverId(2), 100));
    cooperative.send_courier_to_office();
    visit_lagging(&mut cooperative, 8_000);
    let held_records = get_lagging_replica(&cooperative).get_held_records();
    assert!(held_records.iter().flat_map(Clone::clone).count() < 400, "{held_records:?}");
    assert_eq!(cooperative.buy_energy(DriverId(0), LAGGING, 1_000), Err(Refusal::AccountBlocked));
    assert_eq!(cooperative.buy_energy(DriverId(1), LAGGING, 1_000).err(), Some(Refusal::UnknownKey));
}

#[test]
fn no_choice_of_parts_makes_a_top_up_urgent() {
    let (mut cooperative, mut lengths) = (Cooperative::new(&FOUNDING), Vec::new());
    let key = cooperative.phones[0].get_public_key();
    for index in 0..400 {
        let parts_wh =
            ChargerId::range(0..40 + index % 25).map(|charger| (charger, 1 + charger.0 * index % 300)).collect();
        let request = TopUpRequest { key, parts_wh, last_record: None, records: Vec::new() };
        cooperative.office.top_up(&request, &index.to_string(), 0).unwrap();
        let replica = cooperative.office.get_node().get_replica();
        let (number, grant) = RecordLookup::new(replica).list_recent_grants(DriverId(0)).next().unwrap();
        let content = &replica.read_record(number).unwrap().value;
        assert!(!content.is_urgent() && grant.totals_wh.len() == request.parts_wh.len(), "index={index}");
        lengths.push(content.body.len());
    }
    assert!(lengths.iter().any(|length| (257..).step_by(64).take(8).any(|padded| padded == *length)), "{lengths:?}");
}

#[test]
fn bandwidth_limited_charger_keeps_blocks_that_arrive_before_their_predecessors() {
    let mut cooperative = create_backlog();
    (0..2).for_each(|_| visit_lagging(&mut cooperative, 2_500));
    let list_lengths = |cooperative: &_| DISTANT.map(|log| get_lagging_replica(cooperative).get_held_length(log));
    let lengths = list_lengths(&cooperative);
    assert!(lengths.iter().filter(|&&length| length == 0).count() > DISTANT.len() / 2, "{lengths:?}");
    load_courier(&mut cooperative, 1);
    visit_lagging(&mut cooperative, 7_000);
    assert!(list_lengths(&cooperative).contains(&0));
    load_courier(&mut cooperative, 0);
    visit_lagging(&mut cooperative, 7_000);
    let lengths = list_lengths(&cooperative);
    assert!(lengths.iter().all(|&length| length >= 2 * BLOCK_LENGTH), "{lengths:?}");
}

#[test]
fn quiet_charger_that_knows_no_lag_keeps_blocks_that_arrive_before_their_predecessors() {
    let mut cooperative = create_backlog();
    for block_index in [1, 0] {
        load_courier(&mut cooperative, block_index);
        visit_lagging(&mut cooperative, 12_000);
    }
    let lengths = DISTANT.map(|log| get_lagging_replica(&cooperative).get_held_length(log));
    assert_eq!(lengths, [2 * BLOCK_LENGTH; DISTANT.len()]);
}

#[test]
fn new_phone_fetches_older_entries_with_spare_bytes() {
    let mut cooperative = create_backlog();
    load_courier(&mut cooperative, 1);
    cooperative.run_relay_contact(ChargerId(0));
    visit_lagging(&mut cooperative, DEFAULT_WINDOW_BYTES);
    let lengths = DISTANT.map(|log| get_lagging_replica(&cooperative).get_final_length(log));
    assert!(lengths.iter().all(|&length| length >= SESSION_COUNT), "{lengths:?}");
}

#[test]
fn bandwidth_limited_charger_keeps_unsettled_blocks_up_to_the_lead() {
    let mut cooperative = create_backlog();
    (0..2).for_each(|_| visit_lagging(&mut cooperative, 2_500));
    let mut branch = Branch::new(&FOUNDING, ChargerId(20));
    branch.append_filler(MAX_OUT_OF_ORDER_LEAD + BLOCK_LENGTH, 0);
    let blocks = Vec::from_iter(branch.list_blocks());
    let last_index = blocks.len() - 1;
    load_segments(&mut cooperative, SegmentWriter::encode_all(blocks[last_index - 1..].iter().copied()));
    visit_lagging(&mut cooperative, 7_000);
    // The phone has withheld the block beyond the lead, and the charger drops it too.
    let node = cooperative.machines[LAGGING].charger.get_node_mut();
    for delivered in [&blocks[last_index..], &blocks[..last_index - 1]] {
        node.receive_segments(&SegmentWriter::encode_all(delivered.iter().copied())).unwrap();
    }
    assert_eq!(node.get_replica().get_held_length(ChargerId(20)), MAX_OUT_OF_ORDER_LEAD);
}
