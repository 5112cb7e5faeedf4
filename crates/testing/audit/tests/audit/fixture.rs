//! A small run in which every check is exercised and passes.

use cowbridge_audit::*;
use cowbridge_fba::QuorumSet;
use cowbridge_ids::ChargerId;
use cowbridge_scenario::{Charger, Contact, Fault, FaultKind, Scenario, Topup, TripPlan, Visit};

pub const HOUR_S: i64 = 3_600;
pub const SURVIVORS: [ChargerId; 3] = [ChargerId(0), ChargerId(1), ChargerId(2)];
pub const TAMPERED: ChargerId = ChargerId(3);
pub const DESTROYED: ChargerId = ChargerId(4);
pub const WINDOW_BYTES: u32 = 1_000;

pub fn build_quorum_sets() -> cowbridge_slices::QuorumPlan {
    vec![QuorumSet::new_flat(3, ChargerId::range(0..4)); 5].into()
}

/// Plug-ins 0 and 1 are final everywhere, 2 and 3 expose a fork, 4 is lost with its charger and its phone, and 5 is
/// refused. Then the first two drivers tour the surviving chargers.
pub fn build_run() -> (Scenario, RunRecord) {
    let receipt = |sequence, hash_byte, paid_wh| {
        Outcome::Receipt(Receipt { sequence, entry_hash: [hash_byte; 32], paid_wh, receipt_ms: 12.5 })
    };
    // (driver, charger, requested_wh, demand_wh, outcome, delivered_wh)
    let mut stops = vec![
        (0, 0, 4_000, 3_000, receipt(1, 2, 4_000), 3_000),
        (1, 1, 2_000, 2_000, receipt(0, 4, 1_000), 1_000),
        (0, TAMPERED.0, 500, 500, receipt(0, 5, 500), 500),
        (1, TAMPERED.0, 500, 500, receipt(0, 6, 500), 500),
        (2, DESTROYED.0, 1_000, 1_000, receipt(0, 7, 1_000), 1_000),
        (1, 2, 4_000, 4_000, Outcome::Refused, 0),
    ];
    stops.extend((0..42).map(|index| (index % 2, index % 3, 0, 0, Outcome::Synced, 0)));
    let (contacts, plug_ins) = (stops.into_iter().zip(0..))
        .map(|((driver, charger, requested_wh, demand_wh, outcome, delivered_wh), hour)| {
            let time = hour * HOUR_S;
            (
                Contact {
                    time,
                    driver,
                    charger: ChargerId(charger),
                    requested_wh,
                    delivered_wh: demand_wh,
                    window_bytes: WINDOW_BYTES,
                },
                PlugIn {
                    time,
                    driver,
                    charger: ChargerId(charger),
                    outcome,
                    delivered_wh,
                    bytes_up: 400,
                    bytes_down: 600,
                    round_trips: 4,
                    is_cut: false,
                },
            )
        })
        .unzip();
    let build_charger =
        |index| Charger { id: format!("C{index}"), valley: "V".into(), latitude: None, longitude: None };
    let scenario = Scenario {
        tariffs: Vec::new(),
        online_contacts: Vec::new(),
        roads: Vec::new(),
        chargers: (0..5).map(build_charger).collect(),
        driver_ids: vec!["D0".into(), "D1".into(), "D2".into()],
        contacts,
        topups: (0..2).map(|driver| Topup { time: 0, driver, amount_wh: 5_000 }).collect(),
        history: vec![Visit { time: -HOUR_S, driver: 0, charger: ChargerId(0), delivered_wh: 1 }],
        plans: vec![TripPlan { time: 0, driver: 1, charger: ChargerId(1), amount_wh: 2_000 }],
        faults: vec![
            Fault { time: HOUR_S, until: None, target: TAMPERED.0, kind: FaultKind::Equivocate { valley: None } },
            Fault { time: 5 * HOUR_S, until: None, target: DESTROYED.0, kind: FaultKind::Destroy },
        ],
    };
    (scenario, build_record(plug_ins))
}

fn build_record(plug_ins: Vec<PlugIn>) -> RunRecord {
    let observe = |charger, sequence, hash_byte, hours: [i64; 3]| {
        SURVIVORS.map(|observer| {
            let time = hours[observer] * HOUR_S;
            Finality { time, observer, charger, sequence, entry_hash: [hash_byte; 32] }
        })
    };
    let build_balance = |driver, spent_wh| Balance {
        driver,
        granted_wh: 5_000,
        spent_wh,
        escrow_wh: 4_700 - spent_wh,
        in_transit_wh: 200,
        written_off_wh: 100,
    };
    let build_empty_log_ends = |charger| {
        SURVIVORS.map(|observer| LogEnd {
            observer,
            charger,
            final_length: 0,
            final_hash: None,
            held_length: 0,
            unapplied_count: 0,
            applied_length: 0,
            certified_length: 0,
        })
    };
    let counters = [("attempts.equivocate", 2), ("bytes.up.ranges", 9_600), ("memory.peak_bytes", 7)];
    RunRecord {
        abandoned_logs: Vec::new(),
        charger_costs: (SURVIVORS.into_iter().zip(1..))
            .map(|(charger, count)| cowbridge_audit::ChargerCost {
                charger,
                applied_valley_count: 1,
                followed_valley_count: 3 - count,
                certified_valley_count: count,
                peak_memory_bytes: Some(u64::from(count) * 20_000_000),
                cpu_us: (count < 3).then_some(u64::from(count) * 7_000_000),
            })
            .collect(),
        sampled_contacts: None,
        plug_ins,
        voting_rules: cowbridge_slices::VotingRules::TwoExchanges,
        grants: vec![
            Grant { time: 0, driver: 0, amount_wh: 5_000, kind: GrantKind::Topup },
            Grant { time: 0, driver: 1, amount_wh: 5_000, kind: GrantKind::Topup },
            Grant { time: 40 * HOUR_S, driver: 0, amount_wh: 1_000, kind: GrantKind::Replacement },
        ],
        ledger: vec![
            build_row(ChargerId(0), 0, 1, "deposit", 0, 0),
            build_row(ChargerId(0), 1, 2, "open_channel", 0, 0),
            build_row(ChargerId(0), 1, 2, PAYMENT_OPERATION, 0, 4_000),
            build_row(ChargerId(0), 2, 3, "close", 0, -1_000),
            build_row(ChargerId(1), 0, 4, PAYMENT_OPERATION, 1, 1_000),
        ],
        replicas: SURVIVORS
            .map(|charger| Replica {
                charger,
                final_entry_count: 4,
                ledger_digest: [9; 32],
                honest_digest: Some([8; 32]),
                certified_digest: Some([8; 32]),
            })
            .into(),
        late_ledger: Vec::new(),
        office_ledger: None,
        late_lengths: Vec::new(),
        applied: Vec::new(),
        certified: Vec::new(),
        progress: Vec::new(),
        updates: Vec::new(),
        differences: Vec::new(),
        log_ends: [TAMPERED, DESTROYED].map(build_empty_log_ends).concat(),
        tampered_finality: Vec::new(),
        finality: [observe(ChargerId(0), 1, 2, [20, 22, 24]), observe(ChargerId(1), 0, 4, [22, 24, 31])].concat(),
        convictions: SURVIVORS
            .map(|observer| Conviction { time: (6 + 2 * i64::from(observer.0)) * HOUR_S, observer, charger: TAMPERED })
            .into(),
        allowances: Vec::new(),
        balances: Some(vec![build_balance(0, 3_000), build_balance(1, 1_000)]),
        metrics: Some(Metrics { counters: counters.map(|(name, value)| (name.to_owned(), value)).into() }),
    }
}

pub fn build_row(
    charger: ChargerId,
    sequence: u64,
    hash_byte: u8,
    operation: &str,
    driver: u32,
    debit_wh: i64,
) -> LedgerRow {
    let (entry_hash, operation, driver) = ([hash_byte; 32], operation.into(), Some(driver));
    LedgerRow { charger, sequence, entry_hash, operation, driver, debit_wh }
}

pub fn edit_receipt(record: &mut RunRecord, index: usize) -> &mut Receipt {
    match &mut record.plug_ins[index].outcome {
        Outcome::Receipt(receipt) => receipt,
        outcome => panic!("plug-in {index} has outcome={outcome:?}"),
    }
}

/// Driver 0 redeems a voucher without energy in the last entry of the first charger, so no balance changes.
pub fn add_redeemed_voucher(record: &mut RunRecord) {
    record.grants.push(Grant { time: 41 * HOUR_S, driver: 0, amount_wh: 0, kind: GrantKind::Voucher });
    record.ledger.push(build_row(ChargerId(0), 2, 3, "redeem_voucher", 0, 0));
}
