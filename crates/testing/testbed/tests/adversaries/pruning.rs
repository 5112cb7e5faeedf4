//! The office's backups and retirement announcements in a replay.

use std::sync::atomic::{AtomicBool, Ordering};

use cowbridge_audit::check_record;
use cowbridge_node::ValleyState;
use cowbridge_protocol::ChargerId;
use cowbridge_scenario::{DAY_S, FaultKind};
use cowbridge_testbed::{FirmwareOpener, Party, SimOptions, World, open_firmware, simulate_with_hook};

use crate::replay::Replay;
use crate::traces::{BACKBONE, Trace};

const SELLER: ChargerId = ChargerId(9);
/// In another valley than the seller, and no validator.
const REMOTE_CHARGER: ChargerId = ChargerId(11);

/// Calls `hook` before each contact, and requires that every check passes.
fn simulate_checked(replay: &Replay, hook: impl Fn(Party, i64) + Sync) {
    let options = SimOptions {
        seed: replay.seed,
        thread_count: 1,
        allowance: replay.allowance,
        voting_rules: replay.select_voting_rules(),
        office_commands: &[],
        shortening: None,
        report_progress: &|| {},
    };
    let open: &FirmwareOpener = &|world, charger, faults, disks| {
        open_firmware(&World { tuning: replay.tuning, ..world.clone() }, charger, faults, disks)
    };
    let record = simulate_with_hook(&replay.scenario, &replay.quorum_sets, &options, open, &hook).unwrap();
    let verdicts = check_record(&replay.scenario, &record);
    assert!(verdicts.passed, "{verdicts}");
}

#[test]
fn weekly_backups_let_a_charger_over_its_budget_prune_a_distant_log() {
    let mut trace = Trace::new();
    trace.add_tours(2, 0..50, &[SELLER; 4], 100).add_drain(0..56).add_tours(1, 0..56, &BACKBONE, 0);
    let mut replay = trace.build_replay();
    (replay.tuning.disk_budget_bytes, replay.tuning.max_applied_log_count) = (10_000, 0);
    let has_pruned = AtomicBool::new(false);
    simulate_checked(&replay, |party, time| {
        let Party::Charger(REMOTE_CHARGER, node) = party else { return };
        let replica = node.get_replica();
        assert!(time > 14 * DAY_S || replica.read_backup_watermark().is_none(), "time={time}");
        assert!(time < DAY_S || replica.get_log_state(SELLER) == ValleyState::Followed, "time={time}");
        let is_pruned = replica.get_final_length(SELLER) > 0 && replica.read_segments(SELLER, 0, 1).next().is_none();
        has_pruned.fetch_or(is_pruned, Ordering::Relaxed);
    });
    assert!(has_pruned.into_inner());
}

#[test]
fn chargers_learn_of_a_retirement_during_its_grace_period() {
    let mut trace = Trace::new();
    trace.add_tours(2, 0..6, &[SELLER], 100).add_drain(0..20).add_fault(FaultKind::Destroy, 10, 1..20);
    let is_announced = AtomicBool::new(false);
    simulate_checked(&trace.build_replay(), |party, time| {
        if let Party::Charger(SELLER, node) = party {
            let is_retiring = node.get_replica().get_directory().is_retiring(ChargerId(10));
            assert!(time > DAY_S || !is_retiring, "time={time}");
            is_announced.fetch_or(is_retiring && time < 6 * DAY_S, Ordering::Relaxed);
        }
    });
    assert!(is_announced.into_inner());
}
