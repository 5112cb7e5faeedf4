//! Escrow bounds what a driver can spend, whatever the wallet or a source charger does.

use std::sync::LazyLock;

use cowbridge_harness::{Branch, Cooperative, Founding, OPENING_WH, ScriptedPhone};
use cowbridge_protocol::{ChargerId, ChargerInfo, DriverId, Operation, TopUpRequest, TransferOrder};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, OrderResult};

/// Hands over `orders` as driver 0. Returns the (escrow, incoming) Wh that the charger offered first, and the results.
fn submit_orders(
    cooperative: &mut Cooperative,
    id: ChargerId,
    orders: &[TransferOrder],
) -> ((u32, u32), Vec<OrderResult>) {
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[id].charger);
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, cooperative.time).unwrap();
    let orders = Message::Orders(orders.iter().map(|&order| founding.sign_order(order)).collect());
    let answers = phone.exchange(charger, &[phone.build_customer(DriverId(0), false), orders]).unwrap();
    phone.disconnect(charger);
    let [Message::Offer(offer), Message::OrderResults(results)] = &answers[..] else { panic!("{answers:?}") };
    ((offer.escrow_wh, offer.incoming_wh), results.clone())
}

fn request_offer(cooperative: &mut Cooperative, charger: ChargerId) -> (u32, u32) {
    submit_orders(cooperative, charger, &[]).0
}

const ORDER: TransferOrder =
    TransferOrder { driver: DriverId(0), source: ChargerId(0), destination: ChargerId(1), limit_wh: 20_000, nonce: 1 };

/// Adds 30 kWh at the source of `ORDER`.
fn top_up_source(cooperative: &mut Cooperative) {
    let request = TopUpRequest { parts_wh: vec![(ORDER.source, 30_000)], ..cooperative.phones[0].request_top_up(1, 0) };
    cooperative.office.top_up(&request, "a", cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
}

#[test]
fn cloned_wallet_at_six_chargers_spends_no_more_than_its_cap() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| Founding::new(6));
    let mut cooperative = Cooperative::new(&FOUNDING);
    let (backup, cap_wh, mut receipted_wh) = (cooperative.phones[0].back_up_wallet(), 6 * OPENING_WH, 0);
    for _ in 0..5 {
        for charger in ChargerId::range(0..6).chain(ChargerId::range(0..6)) {
            cooperative.phones[0].restore_wallet(&backup).unwrap();
            receipted_wh +=
                cooperative.buy_energy(DriverId(0), charger, 30_000).map_or(0, |receipt| receipt.terms.paid_wh);
        }
        assert!(receipted_wh <= cap_wh, "receipted_wh={receipted_wh}");
        cooperative.converge();
    }
    let payments = ChargerId::range(0..6).flat_map(|log| cooperative.machines[5].list_final_payments(log));
    assert_eq!((payments.map(|(.., amount_wh)| amount_wh).sum::<u32>(), receipted_wh), (cap_wh, cap_wh));
}

#[test]
fn transfer_counts_only_once_it_is_final_and_only_once() {
    let mut cooperative = Cooperative::default();
    let results = submit_orders(&mut cooperative, ChargerId(0), &[ORDER, ORDER]).1;
    assert_eq!(results, [OrderResult::Executed { sequence: 0, amount_wh: 20_000 }, OrderResult::Declined]);
    cooperative.gossip_among(&[ChargerId(0), ChargerId(1)]);
    assert_eq!(request_offer(&mut cooperative, ChargerId(1)), (OPENING_WH, 20_000));
    cooperative.converge();
    assert_eq!(request_offer(&mut cooperative, ChargerId(1)), (OPENING_WH + 20_000, 0));
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(1), 99_000).unwrap().terms.paid_wh, OPENING_WH + 20_000);
    cooperative.machines[1].restart(0);
    assert_eq!(
        [0, 1].map(ChargerId).map(|charger| request_offer(&mut cooperative, charger).0),
        [OPENING_WH - 20_000, 0]
    );
    cooperative.converge();
}

#[test]
fn nobody_votes_for_an_entry_that_cites_a_transfer_before_it_is_final() {
    let (mut cooperative, founding) = (Cooperative::default(), Founding::get_default());
    let (mut source, mut destination) = (Branch::new(founding, ChargerId(2)), Branch::new(founding, ChargerId(3)));
    source.append_transfer(DriverId(0), ChargerId(3), 20_000);
    let operations = vec![
        Operation::OpenAccount { driver: DriverId(0) },
        Operation::TransferIn { account: 0, source: ChargerId(2), sequence: 0 },
    ];
    destination.append_operations(operations, &[]);
    let node = cooperative.machines[0].charger.get_node_mut();
    [source, destination].iter().for_each(|branch| _ = node.receive_segments(&branch.encode()).unwrap());
    cooperative.gossip_among(&[ChargerId(0), ChargerId(1)]);
    let statuses = [2, 3].map(ChargerId).map(|log| cooperative.machines[1].get_node().get_log_status(log).unwrap());
    assert_eq!(statuses.map(|status| (status.held, status.voted)), [(1, 1), (1, 0)]);
}

#[test]
fn credit_that_a_source_signs_over_twice_counts_at_most_once() {
    let mut cooperative = Cooperative::default();
    for destination in [0, 1].map(ChargerId) {
        let mut branch = Branch::new(cooperative.founding, ChargerId(3));
        branch.append_transfer(DriverId(0), destination, OPENING_WH);
        let node = cooperative.machines[destination].charger.get_node_mut();
        node.receive_segments(&branch.encode()).unwrap();
        node.commit(0).unwrap();
    }
    for _ in 0..2 {
        let escrow_wh: u32 =
            [0, 1].map(ChargerId).map(|charger| request_offer(&mut cooperative, charger).0).iter().sum();
        assert!(escrow_wh <= 3 * OPENING_WH, "escrow_wh={escrow_wh}");
        cooperative.gossip_among(&[0, 1, 2].map(ChargerId));
    }
}

#[test]
fn order_travels_to_its_source_and_is_executed_once() {
    let mut cooperative = Cooperative::default();
    for charger in [2, 3].map(ChargerId) {
        assert_eq!(submit_orders(&mut cooperative, charger, &[ORDER]).1, [OrderResult::Forwarded]);
    }
    cooperative.converge();
    let offers = [0, 1].map(ChargerId).map(|charger| request_offer(&mut cooperative, charger));
    assert_eq!(offers, [(OPENING_WH - 20_000, 0), (OPENING_WH + 20_000, 0)]);
}

#[test]
fn request_that_arrives_after_its_timeout_is_executed_at_the_next_purchase_also_across_a_restart() {
    let mut cooperative = Cooperative::default();
    assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
    cooperative.time += 14 * 86_400;
    cooperative.converge();
    cooperative.machines[0].restart(1);
    cooperative.converge();
    assert_eq!(cooperative.machines[0].get_node().get_replica().get_held_length(ChargerId(0)), 0);
    cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
    cooperative.converge();
    let offers = [0, 1].map(ChargerId).map(|charger| request_offer(&mut cooperative, charger));
    assert_eq!(offers, [(OPENING_WH - 20_000, 0), (OPENING_WH + 20_000, 0)]);
}

#[test]
fn declined_request_stays_declined_after_a_restart_and_its_repetition_is_executed() {
    let mut cooperative = Cooperative::default();
    cooperative.buy_energy(DriverId(0), ChargerId(0), OPENING_WH).unwrap();
    assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
    cooperative.converge();
    top_up_source(&mut cooperative);
    cooperative.machines[0].restart(1);
    cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
    assert_eq!(request_offer(&mut cooperative, ChargerId(0)), (30_000, 0));
    assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
    cooperative.converge();
    assert_eq!(request_offer(&mut cooperative, ChargerId(0)), (10_000, 0));
}

#[test]
fn declined_or_withdrawn_request_stays_void_after_the_loss_of_the_data_directory() {
    for is_withdrawn in [false, true] {
        let mut cooperative = Cooperative::default();
        cooperative.buy_energy(DriverId(0), ChargerId(0), OPENING_WH).unwrap();
        if is_withdrawn {
            submit_orders(
                &mut cooperative,
                ChargerId(0),
                &[TransferOrder { limit_wh: 0, nonce: ORDER.nonce + 1, ..ORDER }],
            );
        }
        assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
        cooperative.converge();
        top_up_source(&mut cooperative);
        cooperative.machines[0].replace_data_disk(MemoryDisk::new());
        cooperative.converge();
        cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
        assert_eq!(request_offer(&mut cooperative, ChargerId(0)), (30_000, 0), "is_withdrawn={is_withdrawn}");
    }
}

#[test]
fn declined_request_stays_declined_after_damage_to_its_register_and_its_repetition_is_executed() {
    for loses_data in [false, true] {
        let mut cooperative = Cooperative::default();
        cooperative.buy_energy(DriverId(0), ChargerId(0), OPENING_WH).unwrap();
        assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
        cooperative.converge();
        top_up_source(&mut cooperative);
        cooperative.machines[0].secure.flip_bit("declined-requests", 70);
        if loses_data {
            cooperative.machines[0].replace_data_disk(MemoryDisk::new());
        }
        // The second restart follows the repair of the register.
        for _ in 0..2 {
            cooperative.machines[0].restart(1);
            cooperative.converge();
            cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
            assert_eq!(request_offer(&mut cooperative, ChargerId(0)), (30_000, 0), "loses_data={loses_data}");
        }
        assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
        cooperative.converge();
        assert_eq!(request_offer(&mut cooperative, ChargerId(0)), (10_000, 0), "loses_data={loses_data}");
    }
}

/// A documented limit: no log has a withdrawal that was handed to its source. See
/// `journal/decisions/credit/declined-request-after-data-loss.md`.
#[test]
#[should_panic(expected = "the withdrawn request stays void")]
fn withdrawal_that_overtakes_its_request_survives_the_loss_of_the_data_directory() {
    let [control_wh, escrow_wh] = [false, true].map(|loses_data| {
        let mut cooperative = Cooperative::default();
        submit_orders(
            &mut cooperative,
            ChargerId(0),
            &[TransferOrder { limit_wh: 0, nonce: ORDER.nonce + 1, ..ORDER }],
        );
        cooperative.converge();
        if loses_data {
            cooperative.machines[0].replace_data_disk(MemoryDisk::new());
            cooperative.converge();
        }
        assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
        cooperative.converge();
        cooperative.buy_energy(DriverId(1), ChargerId(0), 1_000).unwrap();
        request_offer(&mut cooperative, ChargerId(0)).0
    });
    assert_eq!(control_wh, OPENING_WH, "control");
    assert_eq!(escrow_wh, OPENING_WH, "the withdrawn request stays void");
}

#[test]
fn withdrawal_that_overtakes_its_request_voids_only_that_one_also_across_a_restart() {
    let withdrawal = TransferOrder { limit_wh: 0, nonce: ORDER.nonce + 1, ..ORDER };
    for recipient in [0, 3].map(ChargerId) {
        let mut cooperative = Cooperative::default();
        submit_orders(&mut cooperative, recipient, &[withdrawal]);
        cooperative.converge();
        cooperative.machines[0].restart(1);
        for (nonce, expected_wh) in [(ORDER.nonce, OPENING_WH), (withdrawal.nonce, OPENING_WH - ORDER.limit_wh)] {
            submit_orders(&mut cooperative, ChargerId(2), &[TransferOrder { nonce, ..ORDER }]);
            cooperative.converge();
            assert_eq!(request_offer(&mut cooperative, ChargerId(0)).0, expected_wh, "recipient={recipient}");
        }
    }
}

#[test]
fn empty_sessions_of_one_driver_cannot_stop_a_charger_with_one_sale_a_day() {
    let mut cooperative = Cooperative::default();
    // Orders use up the write budget as far as they may.
    for _ in 0..180 {
        submit_orders(&mut cooperative, ChargerId(2), &[ORDER; 8]);
        cooperative.time += 86_400;
    }
    let get_budget =
        |cooperative: &Cooperative| cooperative.machines[2].get_node().get_own_state().unwrap().get_write_budget();
    for _ in 0..20 {
        while let Some(Ok(receipt)) = cooperative.plug_in(DriverId(0), ChargerId(2), 100, usize::MAX).outcome.sale {
            cooperative.machines[2].charger.close_session(receipt.terms.sequence, 0, cooperative.time).unwrap();
        }
        cooperative.buy_energy(DriverId(1), ChargerId(2), 2_000).unwrap();
        cooperative.time += 86_400;
    }
    let final_budget = get_budget(&cooperative);
    assert!(final_budget + 1_000 > cowbridge_ledger::WRITE_BUDGET_CAPACITY / 2, "final_budget={final_budget}");
}

#[test]
fn flood_of_orders_cannot_stop_a_charger_from_selling() {
    let mut cooperative = Cooperative::default();
    // No sale refills the write budget in between.
    for _ in 0..180 {
        submit_orders(&mut cooperative, ChargerId(2), &[ORDER; 8]);
        cooperative.time += 86_400;
    }
    for driver in DriverId::range(0..3) {
        cooperative.plug_in(driver, ChargerId(2), 1, usize::MAX).outcome.sale.unwrap().unwrap();
    }
}

#[test]
fn request_to_a_busy_source_expires_with_its_authorizations_and_loses_no_credit() {
    static FOUNDING: LazyLock<Founding> = LazyLock::new(|| {
        let describe_charger = |id| ChargerInfo { daily_sessions: 60.0, ..Founding::describe_charger(id) };
        Founding::from_chargers(ChargerId::range(0..4).map(describe_charger).collect())
    });
    for (is_source_cut_off, moved_wh) in [(false, ORDER.limit_wh), (true, 0)] {
        let mut cooperative = Cooperative::new(&FOUNDING);
        assert_eq!(submit_orders(&mut cooperative, ChargerId(2), &[ORDER]).1, [OrderResult::Forwarded]);
        if is_source_cut_off {
            cooperative.gossip_among(&[1, 2, 3].map(ChargerId));
            cooperative.replace_courier();
            cooperative.run_relay_contact(ChargerId(1));
        }
        cooperative.converge();
        let offers = [0, 1].map(ChargerId).map(|charger| request_offer(&mut cooperative, charger));
        assert_eq!(offers, [(OPENING_WH - moved_wh, 0), (OPENING_WH + moved_wh, 0)]);
    }
}
