//! A sale with the link cut at every byte, and with a crash at every write of either end.

use cowbridge_harness::{Cooperative, Exchange, Founding, OPENING_WH, ScriptedPhone};
use cowbridge_phone::Phone;
use cowbridge_protocol::{BLOCK_LENGTH, ChargerId, DriverId, Receipt, SegmentReader};
use cowbridge_storage::{FaultKind, FaultPlan, FaultTiming, MemoryDisk};
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Payment};

const AMOUNT_WH: u32 = 7_250;

fn get_receipt(exchange: Exchange) -> Option<Receipt> {
    exchange.outcome.sale.map(Result::unwrap)
}

fn restart_phone(cooperative: &mut Cooperative, seed: u64) {
    cooperative.phone_disks[0].lose_unsynced(seed);
    let disk = cooperative.phone_disks[0].copy_contents();
    cooperative.phones[0] = Phone::open(cooperative.founding.region.clone(), Box::new(disk.clone())).unwrap();
    cooperative.phone_disks[0] = disk;
}

/// Retries if driver 0 has seen no receipt, and asserts that exactly one payment and one delivery have resulted.
fn finish_sale(cooperative: &mut Cooperative, seen: Option<Receipt>, case: &str) -> Receipt {
    let receipt = seen
        .or_else(|| get_receipt(cooperative.plug_in(DriverId(0), ChargerId(0), AMOUNT_WH, usize::MAX)))
        .expect(case);
    let stored = cooperative.phones[0].list_receipts().unwrap();
    assert_eq!(Vec::from_iter(stored.iter().map(|stored| &stored.receipt)), [&receipt], "{case}");
    let machine = &cooperative.machines[0];
    let sessions = machine.charger.list_open_sessions().map(|session| (session.sequence, session.paid_wh));
    assert_eq!(Vec::from_iter(sessions), [(receipt.terms.sequence, AMOUNT_WH)], "{case}");
    let (replica, state) = (machine.get_node().get_replica(), machine.get_node().get_own_state().expect(case));
    assert_eq!(replica.get_hash(ChargerId(0), receipt.terms.sequence + 1), Some(receipt.terms.entry_hash), "{case}");
    let channel = state.get_resident_account(state.find_account(DriverId(0)).unwrap()).unwrap().channel;
    assert_eq!((channel.number, u32::from(channel.position)), (1, AMOUNT_WH.div_ceil(100)), "{case}");
    receipt
}

fn assert_only_final_payment(cooperative: &mut Cooperative, receipt: &Receipt, case: &str) {
    // The phone passes on whatever the charger signed before the crash, which would expose a second entry at one
    // number.
    cooperative.plug_in(DriverId(0), ChargerId(1), 0, usize::MAX);
    cooperative.converge();
    let mut payments = cooperative.machines[2].list_final_payments(ChargerId(0));
    payments.retain(|&(_, driver, _)| driver == DriverId(0));
    assert_eq!(payments, [(receipt.terms.sequence, DriverId(0), AMOUNT_WH)], "{case}");
}

#[test]
fn link_cut_at_any_byte_leads_to_one_payment() {
    let whole = Cooperative::default().plug_in(DriverId(0), ChargerId(0), AMOUNT_WH, usize::MAX);
    assert!(whole.outcome.is_synced);
    for byte_limit in 0..=whole.byte_count {
        let (mut cooperative, case) = (Cooperative::default(), format!("byte_limit={byte_limit}"));
        let exchange = cooperative.plug_in(DriverId(0), ChargerId(0), AMOUNT_WH, byte_limit);
        assert!(exchange.error.is_none(), "{case}: {exchange:?}");
        let receipt = finish_sale(&mut cooperative, get_receipt(exchange), &case);
        if byte_limit % 64 == 0 {
            assert_only_final_payment(&mut cooperative, &receipt, &case);
        }
    }
}

/// Calls `run` with each (number of writes that succeed, timing), until it returns that the fault did not fire.
fn visit_crash_points(mut run: impl FnMut(u64, FaultTiming) -> bool) {
    for timing in FaultTiming::ALL {
        let write_count = (0..).find(|&success_count| !run(success_count, timing));
        assert!(write_count >= Some(4), "write_count={write_count:?}");
    }
}

#[test]
fn charger_crash_at_any_write_leads_to_one_payment() {
    // The data disk keeps different parts of its unsynced bytes, or is lost in the same crash.
    // The sale's entry is the first of the log, or the first of its second block.
    for (earlier_count, seed) in
        [(0, Some(0)), (0, Some(1)), (0, Some(2)), (0, None), (BLOCK_LENGTH, Some(1)), (BLOCK_LENGTH, None)]
    {
        visit_crash_points(|success_count, timing| {
            let (mut cooperative, case) =
                (Cooperative::default(), format!("{earlier_count}, {success_count}, {timing:?}, {seed:?}"));
            (0..earlier_count).for_each(|_| _ = cooperative.buy_energy(DriverId(1), ChargerId(0), 10).unwrap());
            cooperative.machines[0].fault_plan.fail_after(success_count, timing, FaultKind::SyncFailed);
            let exchange = cooperative.plug_in(DriverId(0), ChargerId(0), AMOUNT_WH, usize::MAX);
            let machine = &mut cooperative.machines[0];
            let has_fired = machine.fault_plan.has_fired();
            assert_eq!(exchange.error.is_some(), has_fired, "{case}");
            match seed {
                Some(seed) => machine.restart(seed),
                None => machine.replace_data_disk(MemoryDisk::new()),
            }
            let receipt = finish_sale(&mut cooperative, get_receipt(exchange), &case);
            assert_only_final_payment(&mut cooperative, &receipt, &case);
            has_fired
        });
    }
}

#[test]
fn phone_crash_at_any_write_leads_to_one_payment() {
    for seed in 0..4 {
        visit_crash_points(|success_count, timing| {
            let (mut cooperative, case) = (Cooperative::default(), format!("{success_count}, {timing:?}, {seed}"));
            let fault_plan = FaultPlan::new();
            cooperative.phone_disks[0].set_fault_plan(&fault_plan);
            fault_plan.fail_after(success_count, timing, FaultKind::DiskFull);
            let exchange = cooperative.plug_in(DriverId(0), ChargerId(0), AMOUNT_WH, usize::MAX);
            restart_phone(&mut cooperative, seed);
            let receipt = finish_sale(&mut cooperative, get_receipt(exchange), &case);
            assert_only_final_payment(&mut cooperative, &receipt, &case);
            fault_plan.has_fired()
        });
    }
}

#[test]
fn replayed_payment_returns_the_same_receipt_and_starts_no_session() {
    let mut cooperative = Cooperative::default();
    let (founding, machine) = (cooperative.founding, &mut cooperative.machines[0]);
    let link = Founding::compute_link(DriverId(0), ChargerId(0), 20);
    let payment = Payment { amount_wh: 2_000, opening: None, channel_number: 1, position: 20, link };
    let mut receipts = Vec::new();
    for open_session_count in [1, 0, 0] {
        let mut phone = ScriptedPhone::connect(founding, &mut machine.charger, DEFAULT_WINDOW_BYTES, 0).unwrap();
        let messages = [phone.build_customer(DriverId(0), false), Message::Payment(payment.clone())];
        let answers = phone.exchange(&mut machine.charger, &messages).unwrap();
        let Some(Message::Receipt(receipt)) = answers.last() else { panic!("{answers:?}") };
        receipts.push(receipt.clone());
        assert_eq!(machine.charger.list_open_sessions().count(), open_session_count);
        machine.close_sessions(600);
        machine.restart(0);
    }
    assert!(receipts.iter().all(|receipt| *receipt == receipts[0]));
    assert_eq!(
        machine.get_node().get_own_state().unwrap().get_resident_account(0).unwrap().escrow_wh,
        OPENING_WH - 2_000
    );
}

#[test]
fn receipt_becomes_final_although_its_charger_is_destroyed_at_once() {
    let prepare = || {
        let mut cooperative = Cooperative::default();
        // No phone leaves with this sale: driver 1 is never seen again.
        cooperative.buy_energy(DriverId(1), ChargerId(0), 900).unwrap();
        cooperative.machines[0].restart(0);
        cooperative
    };
    let run_until_receipt = |byte_limit| {
        let mut cooperative = prepare();
        get_receipt(cooperative.plug_in(DriverId(0), ChargerId(0), AMOUNT_WH, byte_limit))
            .map(|receipt| (cooperative, receipt))
    };
    let (mut cooperative, receipt) = (0..).step_by(16).find_map(run_until_receipt).unwrap();
    cooperative.plug_in(DriverId(0), ChargerId(1), 0, usize::MAX);
    cooperative.gossip_among(&[1, 2, 3].map(ChargerId));
    assert_eq!(
        cooperative.machines[3].list_final_payments(ChargerId(0)),
        [(0, DriverId(1), 900), (receipt.terms.sequence, DriverId(0), AMOUNT_WH)]
    );
}

#[test]
fn receipt_leaves_with_entries_whose_download_was_cut() {
    let prepare = |byte_limit| {
        let mut cooperative = Cooperative::default();
        cooperative.buy_energy(DriverId(1), ChargerId(0), 900).unwrap();
        // This contact writes the close.
        let byte_count = cooperative.plug_in(DriverId(2), ChargerId(0), 0, byte_limit).byte_count;
        (cooperative, byte_count)
    };
    let (mut cooperative, _) = prepare(prepare(usize::MAX).1 - 1);
    let (founding, charger) = (cooperative.founding, &mut cooperative.machines[0].charger);
    assert_eq!(charger.get_node().get_replica().get_held_length(ChargerId(0)), 2);
    let mut phone = ScriptedPhone::connect(founding, charger, DEFAULT_WINDOW_BYTES, 600).unwrap();
    let link = Founding::compute_link(DriverId(0), ChargerId(0), 1);
    let payment = Payment { amount_wh: 100, opening: None, channel_number: 1, position: 1, link };
    let answers =
        phone.exchange(charger, &[phone.build_customer(DriverId(0), false), Message::Payment(payment)]).unwrap();
    let [.., Message::Segments(bytes), Message::Receipt(_)] = &answers[..] else { panic!("{answers:?}") };
    let segment = SegmentReader::new(founding.get_directory()).read_single(bytes).unwrap();
    assert_eq!((segment.get_start(), segment.get_end()), (0, 3));
}
