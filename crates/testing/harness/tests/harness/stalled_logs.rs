//! Stalls that only the abandonment of a log ends. Each test first shows the stall.

use std::sync::LazyLock;

use cowbridge_fba::QuorumSet;
use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, ScriptedPhone, derive_key};
use cowbridge_ledger::Citations;
use cowbridge_office::{
    AccountKeys, ChargerLifecycle, LateSales, LogAbandoner, PlanPublisher, Replacements, ValidatorSets,
};
use cowbridge_protocol::{ChannelId, ChannelOpening, ChargerId, DriverId};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Payment, Refusal};

use crate::automatic_plans;
use crate::known_issues_storage::{deliver_office_records, top_up_at};
use crate::successor_logs::{abandon_logs, run_days};

const SELLER: ChargerId = ChargerId(0);
const VALIDATORS: [u32; 4] = [0, 1, 2, 3];
/// The only Byzantine charger. It is one of the four founding validators.
const TAMPERED: ChargerId = ChargerId(3);
const HONEST_VALIDATORS: [u32; 3] = [0, 1, 2];

#[test]
fn sales_become_final_again_after_the_loss_of_too_many_validators() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(8));
    let (mut cooperative, seller, running) = (Cooperative::new(&FOUNDING), ChargerId(4), [2, 3, 4, 5, 6, 7]);
    let sets = [("valley", &QuorumSet::new_flat(3, ChargerId::range(4..8)))];
    let plans = ValidatorSets::new(&cooperative.office).draft_plans(&sets.into(), true).unwrap();
    PlanPublisher::new(&mut cooperative.office).publish_plans(plans, cooperative.time).unwrap();
    for charger in ChargerId::range(0..2) {
        ChargerLifecycle::new(&mut cooperative.office).retire_charger(charger, cooperative.time).unwrap();
    }
    cooperative.buy_energy(DriverId(0), seller, 1_000).unwrap();
    run_days(&mut cooperative, 14, &running);
    assert_eq!(cooperative.machines[seller].list_final_payments(seller), []);

    let logs = LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap();
    abandon_logs(&mut cooperative, logs);
    run_days(&mut cooperative, 2, &running);
    let log = cooperative.buy_energy(DriverId(0), seller, 1_000).unwrap().terms.charger;
    run_days(&mut cooperative, 1, &running);
    assert_eq!(cooperative.machines[2].list_final_payments(log).len(), 1);
}

/// Chargers 0 to 2 are no validators, so they publish no statement that could declare their owners' settings.
#[test]
fn sales_become_final_again_after_new_validators_have_refused_an_automatic_plan() {
    let (validators, seller) = (QuorumSet::new_flat(3, ChargerId::range(3..7)), ChargerId(6));
    let mut cooperative = automatic_plans::create_cooperative(&automatic_plans::ONE_VALLEY, validators);
    automatic_plans::set_min_tolerances(&mut cooperative, 3);
    automatic_plans::run_days(&mut cooperative, 30, 0..7);
    assert!(cooperative.machines[seller].list_final_payments(seller).len() < 30);

    let logs = LogAbandoner::new(&mut cooperative.office).list_blocked_logs(cooperative.time).unwrap();
    abandon_logs(&mut cooperative, logs);
    run_days(&mut cooperative, 3, &[0, 1, 2, 3, 4, 5, 6]);
    let log = cooperative.buy_energy(DriverId(0), seller, 1_000).unwrap().terms.charger;
    run_days(&mut cooperative, 1, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(log != seller && cooperative.machines[seller].list_final_payments(log).len() == 1);
}

/// Validator 1 gets the first entry of the tampered log, a payment. Only validator 0 gets the second, and echoes it.
#[test]
fn sale_and_credit_reach_the_treasurer_after_a_validator_has_lost_its_vote() {
    let (mut cooperative, mut branch) = (Cooperative::default(), Branch::new(Founding::get_default(), TAMPERED));
    cooperative.gossip_among(&HONEST_VALIDATORS.map(ChargerId));
    for charger in [1, 0].map(ChargerId) {
        branch.append_payment(DriverId(0), 1_000, DriverId(0));
        let node = cooperative.machines[charger].charger.get_node_mut();
        node.receive_segments(&branch.encode()).unwrap();
        node.commit(cooperative.time).unwrap();
    }
    cooperative.machines[0].replace_data_disk(MemoryDisk::new());
    ChargerLifecycle::new(&mut cooperative.office).retire_charger(TAMPERED, cooperative.time).unwrap();
    run_days(&mut cooperative, 14, &HONEST_VALIDATORS);
    let assess_log = |cooperative: &mut Cooperative| {
        let credit = Replacements::new(&mut cooperative.office).list_stranded_credit().unwrap()[0];
        let sale_count = LateSales::new(&mut cooperative.office).list_late_entries().unwrap().sales.len();
        (credit.waiting_wh, credit.in_doubt_wh, sale_count)
    };
    assert_eq!(assess_log(&mut cooperative), (OPENING_WH.into(), 0, 0));
    abandon_logs(&mut cooperative, [TAMPERED]);
    assert_eq!(assess_log(&mut cooperative), (0, OPENING_WH.into(), 1));
}

/// Abandons the seller's log, and asserts that `driver` can then buy with the credit that it had there.
fn assert_abandonment_restores_sales(cooperative: &mut Cooperative, driver: DriverId) {
    let successor = abandon_logs(cooperative, [SELLER]);
    run_days(cooperative, 3, &VALIDATORS);
    assert_eq!(cooperative.buy_energy(driver, SELLER, OPENING_WH).unwrap().terms.paid_wh, OPENING_WH);
    run_days(cooperative, 1, &VALIDATORS);
    assert_eq!(cooperative.machines[1].list_final_payments(successor).len(), 1);
}

/// The office, the payer's phone and the seller's data directory are lost. The guard holds 3.5 kB of cited records.
#[test]
fn charger_sells_after_every_copy_of_a_cited_record_is_lost() {
    let mut cooperative = Cooperative::default();
    for _ in 0..50 {
        let update = top_up_at(&mut cooperative, DriverId(0), SELLER);
        cooperative.phones[0].apply_update(&update).unwrap();
        cooperative.buy_energy(DriverId(0), SELLER, 10).unwrap();
    }
    cooperative.restore_office();
    cooperative.machines[SELLER].replace_data_disk(MemoryDisk::new());
    for _ in 0..2 {
        cooperative.gossip_among(&VALIDATORS.map(ChargerId));
        cooperative.send_courier_to_office();
    }
    assert_eq!(cooperative.buy_energy(DriverId(1), SELLER, 10), Err(Refusal::Recovering));
    cowbridge_office::RecordRecovery::new(&mut cooperative.office).accept_records(cooperative.time).unwrap();
    assert_abandonment_restores_sales(&mut cooperative, DriverId(1));
    assert_eq!(LateSales::new(&mut cooperative.office).list_late_entries().unwrap().sales.len(), 50);
}

/// Pays 1 Wh through a new channel, and takes no energy. Returns whether the seller has admitted the payment.
pub fn run_empty_session(cooperative: &mut Cooperative, driver: DriverId) -> bool {
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[SELLER].charger);
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let mut answer = phone.exchange(charger, &[phone.build_customer(driver, false)]).unwrap().pop();
    if let Some(Message::Offer(offer)) = &answer {
        let (number, key) = (offer.channel.map_or(0, |channel| channel.number) + 1, derive_key("driver", driver.0));
        let channel = ChannelId { driver, charger: SELLER, number };
        let link = channel.compute_link(&key, 1);
        let root = channel.rewind_link(link, 1, 0);
        let opening = Some(key.sign(founding.get_network(), ChannelOpening { channel, root }));
        let payment = Payment { amount_wh: 1, opening, channel_number: number, position: 1, link };
        answer = phone.exchange(charger, &[Message::Payment(payment)]).unwrap().pop();
    }
    phone.disconnect(charger);
    let Some(Message::Receipt(receipt)) = answer else { return false };
    charger.close_session(receipt.terms.sequence, 0, cooperative.time).unwrap();
    true
}

#[test]
fn charger_sells_after_colluding_accounts_have_exhausted_its_write_budget() {
    let (mut cooperative, drivers) = (Cooperative::default(), DriverId::range(3..603));
    for driver in drivers.clone() {
        let key = derive_key("driver", driver.0).get_public_key();
        AccountKeys::new(&mut cooperative.office).enroll_driver(key, 0).unwrap();
        top_up_at(&mut cooperative, driver, SELLER);
    }
    deliver_office_records(&mut cooperative, SELLER);
    for driver in drivers {
        while run_empty_session(&mut cooperative, driver) {}
    }
    assert_eq!(cooperative.buy_energy(DriverId(0), SELLER, 500), Err(Refusal::OutOfService));
    assert_abandonment_restores_sales(&mut cooperative, DriverId(0));
}
