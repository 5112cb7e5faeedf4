//! Open bugs that stall a log. Each test first runs a control without the trigger, and expects only its last assertion
//! to fail. Remove `should_panic` together with the bug.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, derive_key};
use cowbridge_office::{AccountKeys, LedgerDuty, RecordRecovery, Replacements};
use cowbridge_protocol::{ChargerId, DriverId, Operation, TransferOrder};
use cowbridge_storage::MemoryDisk;

use crate::known_issues_storage::{deliver_office_records, top_up_at};
use crate::liveness::{open_office, restart_office};
use crate::needed_validators::{publish_plan, retire_charger};
use crate::stalled_logs::run_empty_session;
use crate::{automatic_plans, needed_validators, roads, successor_logs};

const SELLER: ChargerId = ChargerId(0);

#[test]
#[should_panic(expected = "a refused plan stalls no log")]
fn sales_stay_final_although_new_validators_refuse_an_automatic_plan() {
    let [control, is_final] = [false, true].map(|is_plan_refused| {
        let validators = QuorumSet::new_flat(3, ChargerId::range(3..7));
        let mut cooperative = automatic_plans::create_cooperative(&automatic_plans::ONE_VALLEY, validators);
        if is_plan_refused {
            automatic_plans::set_min_tolerances(&mut cooperative, 3);
        }
        automatic_plans::run_days(&mut cooperative, 30, 0..7);
        roads::is_log_final(&cooperative, 6)
    });
    assert!(control, "control");
    assert!(is_final, "a refused plan stalls no log");
}

/// Validator 1 gets the first entry of the tampered log 3. Only validator 0 gets the second, and echoes it.
#[test]
#[should_panic(expected = "a lost vote stalls no log")]
fn credit_of_a_retired_log_stops_waiting_although_a_validator_has_lost_its_vote() {
    let [control, waiting_wh] = [false, true].map(|is_vote_lost| {
        let (mut cooperative, validators) = (Cooperative::default(), [0, 1, 2]);
        let mut branch = Branch::new(Founding::get_default(), ChargerId(3));
        cooperative.gossip_among(&validators.map(ChargerId));
        for charger in [1, 0].map(ChargerId) {
            branch.append_payment(DriverId(0), 1_000, DriverId(0));
            let node = cooperative.machines[charger].charger.get_node_mut();
            node.receive_segments(&branch.encode()).unwrap();
            node.commit(cooperative.time).unwrap();
        }
        if is_vote_lost {
            cooperative.machines[0].replace_data_disk(MemoryDisk::new());
        }
        retire_charger(&mut cooperative, 3);
        successor_logs::run_days(&mut cooperative, 14, &validators);
        let credits = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap();
        credits.iter().map(|credit| credit.waiting_wh).max().unwrap_or(0)
    });
    assert_eq!(control, 0, "control");
    assert_eq!(waiting_wh, 0, "a lost vote stalls no log");
}

/// The office, the payer's phone and the seller's data directory are lost. The guard holds the records of the control.
#[test]
#[should_panic(expected = "a lost record stops no sales")]
fn charger_sells_without_an_abandonment_after_every_copy_of_a_cited_record_is_lost() {
    let [control, refusal] = [5, 50].map(|record_count| {
        let mut cooperative = Cooperative::default();
        for _ in 0..record_count {
            let update = top_up_at(&mut cooperative, DriverId(0), SELLER);
            cooperative.phones[0].apply_update(&update).unwrap();
            cooperative.buy_energy(DriverId(0), SELLER, 10).unwrap();
        }
        cooperative.restore_office();
        cooperative.machines[SELLER].replace_data_disk(MemoryDisk::new());
        successor_logs::run_days(&mut cooperative, 2, &[0, 1, 2, 3]);
        RecordRecovery::new(&mut cooperative.office).accept_records(cooperative.time).unwrap();
        successor_logs::run_days(&mut cooperative, 14, &[0, 1, 2, 3]);
        cooperative.buy_energy(DriverId(1), SELLER, 10).err()
    });
    assert_eq!(control, None, "control");
    assert_eq!(refusal, None, "a lost record stops no sales");
}

#[test]
#[should_panic(expected = "empty sessions stop no sales")]
fn charger_sells_without_an_abandonment_after_the_empty_sessions_of_colluding_accounts() {
    let [control, refusal] = [3, 600].map(|account_count| {
        let (mut cooperative, drivers) = (Cooperative::default(), DriverId::range(3..3 + account_count));
        for driver in drivers.clone() {
            let key = derive_key("driver", driver.0).get_public_key();
            AccountKeys::new(&mut cooperative.office).enroll_driver(key, 0).unwrap();
            top_up_at(&mut cooperative, driver, SELLER);
        }
        deliver_office_records(&mut cooperative, SELLER);
        for driver in drivers {
            while run_empty_session(&mut cooperative, driver) {}
        }
        successor_logs::run_days(&mut cooperative, 3, &[0, 1, 2, 3]);
        cooperative.buy_energy(DriverId(0), SELLER, 500).err()
    });
    assert_eq!(control, None, "control");
    assert_eq!(refusal, None, "empty sessions stop no sales");
}

/// The road to chargers 8 to 11 closes just before the first plans.
#[test]
#[should_panic(expected = "the reachable side finalizes its sales")]
fn plan_that_names_validators_behind_an_undeclared_closure_stalls_no_log() {
    let [control, is_final] = [true, false].map(|is_declared| {
        let mut cooperative = Cooperative::new(&roads::ROLLOUT);
        cooperative.hold_all_keys();
        let installed = [0, 4, 5, 6, 8, 9, 10, 11].map(ChargerId);
        installed.iter().for_each(|&charger| cooperative.issue_key(charger));
        installed.iter().for_each(|&charger| _ = cooperative.buy_energy(DriverId(0), charger, 100).unwrap());
        cooperative.gossip_among(&installed);
        cooperative.send_courier_to_office();
        cooperative.office.run_duty(LedgerDuty::Validators, cooperative.time).unwrap();
        if is_declared {
            roads::declare_road(&mut cooperative, Some(0..100), None);
        }
        for _ in 0..30 {
            automatic_plans::plan_validators(&mut cooperative);
            cooperative.gossip_among(&installed[..4]);
            cooperative.send_courier_to_office();
            cooperative.time += automatic_plans::DAY_S;
        }
        roads::is_log_final(&cooperative, 4)
    });
    assert!(control, "control");
    assert!(is_final, "the reachable side finalizes its sales");
}

/// Chargers 4 to 7 ratify the seal of log 8, while a transfer to it is cut off at charger 9.
#[test]
#[should_panic(expected = "the transferred credit is replaced")]
fn credit_that_reaches_a_sealed_log_is_replaced_after_its_ratifiers_are_retired() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::from_valley_sizes(&[9, 1]));
    let [control, stranded_wh] = [&[0, 1, 2, 3, 4, 5, 6, 7][..], &[0, 1, 2, 3, 6, 7]].map(|remaining| {
        let validators = QuorumSet::new_flat(3, ChargerId::range(0..4));
        let (mut cooperative, data) = (automatic_plans::create_cooperative(&FOUNDING, validators), MemoryDisk::new());
        open_office(&mut cooperative, &data);
        let (driver, source, destination, limit_wh) = (DriverId(0), ChargerId(9), ChargerId(8), 1_000);
        needed_validators::run_days(&mut cooperative, 1, &[9, 0, 1, 2, 3, 4, 5, 6, 7, 8]);
        let node = cooperative.machines[source].charger.get_node_mut();
        let state = node.get_own_state().unwrap();
        let account = state.find_account(driver).unwrap();
        let nonce = state.get_resident_account(account).unwrap().order_nonce + 1;
        let order = FOUNDING.sign_order(TransferOrder { driver, source, destination, limit_wh, nonce });
        let transfer = Operation::TransferOut { account, destination, amount_wh: limit_wh, limit_wh, nonce };
        node.append_entry(vec![transfer], order.signature.as_bytes(), cooperative.time).unwrap();
        node.persist_own_log().unwrap();
        retire_charger(&mut cooperative, destination.0);
        for validators in [[4, 5, 6, 7], [0, 1, 2, 3]] {
            publish_plan(&mut cooperative, "valley-0", 3, &validators);
            needed_validators::run_days(&mut cooperative, 4, &[0, 1, 2, 3, 4, 5, 6, 7]);
        }
        for charger in (4..8).filter(|charger| !remaining.contains(charger)) {
            retire_charger(&mut cooperative, charger);
        }
        cooperative.machines.iter_mut().for_each(|machine| machine.restart(0));
        cooperative.replace_courier();
        let mut phone = FOUNDING.create_phone(driver, &MemoryDisk::new());
        phone.restore_wallet(&cooperative.phones[driver].back_up_wallet()).unwrap();
        cooperative.phones[driver] = phone;
        restart_office(&mut cooperative, &data);
        needed_validators::run_days(&mut cooperative, 4, &[remaining, &[source.0]].concat());
        let credits = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap();
        Vec::from_iter(credits.iter().map(|credit| credit.waiting_wh + credit.in_doubt_wh))
    });
    assert!(control.is_empty(), "control={control:?}");
    assert!(stranded_wh.is_empty(), "the transferred credit is replaced");
}
