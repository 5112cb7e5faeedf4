//! The rescue allowance, from the office's record to the repayment. Each driver starts with 50 kWh at each of 4
//! chargers.

use std::collections::BTreeMap;

use cowbridge_harness::{Cooperative, Founding, OPENING_WH, derive_key};
use cowbridge_ledger::{Authorizations, Citations, Dependency, Founders, LogState, Rejection, Transfer, Violation};
use cowbridge_office::{AllowanceIssuer, Balances};
use cowbridge_protocol::{
    Allowance, ChargerId, DriverId, Entry, Hash, Operation, PrivateRecord, Receipt, ReceiptTerms, RecordNumber,
    VerifyError, count_steps,
};
use cowbridge_sync::{ReceiptStatus, Refusal};

fn sign_allowances(cooperative: &mut Cooperative, cap_wh: u32, driver_limit_wh: u32) {
    let caps_wh = BTreeMap::from_iter(ChargerId::range(0..4).map(|charger| (charger, cap_wh)));
    AllowanceIssuer::new(&mut cooperative.office).sign_allowances(&caps_wh, driver_limit_wh, cooperative.time).unwrap();
    cooperative.send_courier_to_office();
    cooperative.converge();
}

fn create_cooperative(cap_wh: u32, driver_limit_wh: u32) -> Cooperative {
    let mut cooperative = Cooperative::default();
    sign_allowances(&mut cooperative, cap_wh, driver_limit_wh);
    cooperative
}

/// Returns the paid and the advanced amount.
fn buy_energy(cooperative: &mut Cooperative, driver: DriverId, charger: ChargerId, requested_wh: u32) -> (u32, u32) {
    let terms = cooperative.buy_energy(driver, charger, requested_wh).unwrap().terms;
    (terms.paid_wh, terms.advanced_wh)
}

/// Charger 0 collects at its next request for energy, which it may refuse.
fn repay_by_top_up(cooperative: &mut Cooperative, driver: DriverId, amount_wh: u32) {
    cooperative.top_up(driver, amount_wh);
    cooperative.send_courier_to_office();
    cooperative.converge();
    _ = cooperative.buy_energy(DriverId(2), ChargerId(0), 100);
}

/// Returns driver 0's spending, and what is outstanding and lost at all chargers, by the office's balanced books.
fn read_books(cooperative: &mut Cooperative) -> (i64, u32, u32) {
    cooperative.converge();
    query_office(cooperative)
}

/// Charger 0 hands its updates over and hears nothing more, while the others make those updates final.
fn read_books_before_collection(cooperative: &mut Cooperative) -> (i64, u32, u32) {
    cooperative.run_relay_contact(ChargerId(0));
    cooperative.gossip_among(&[1, 2, 3].map(ChargerId));
    query_office(cooperative)
}

fn query_office(cooperative: &mut Cooperative) -> (i64, u32, u32) {
    cooperative.send_courier_to_office();
    let (balances, rows) = (
        Balances::new(&mut cooperative.office).list_balances().unwrap(),
        AllowanceIssuer::new(&mut cooperative.office).list_allowance_balances().unwrap(),
    );
    assert!(balances.iter().all(|balance| balance.is_balanced()), "{balances:?}");
    (balances[0].spent_wh, rows.iter().map(|row| row.outstanding_wh).sum(), rows.iter().map(|row| row.lost_wh).sum())
}

#[test]
fn sells_only_the_escrow_without_an_allowance_and_after_its_revocation() {
    let mut cooperative = Cooperative::default();
    assert_eq!(buy_energy(&mut cooperative, DriverId(0), ChargerId(0), 60_000), (OPENING_WH, 0));
    sign_allowances(&mut cooperative, 30_000, 30_000);
    assert_eq!(buy_energy(&mut cooperative, DriverId(0), ChargerId(0), 1_000), (1_000, 1_000));
    sign_allowances(&mut cooperative, 0, 0);
    assert!(matches!(
        cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000),
        Err(Refusal::NoEscrow | Refusal::CreditInTransit)
    ));
}

#[test]
fn debits_an_advance_only_once_its_repayment_is_final_also_across_a_restart() {
    let mut cooperative = create_cooperative(30_000, 30_000);
    assert_eq!(buy_energy(&mut cooperative, DriverId(0), ChargerId(0), 60_000), (60_000, 10_000));
    cooperative.machines[0].restart(1);
    assert_eq!(read_books_before_collection(&mut cooperative), (50_000, 10_000, 0));
    repay_by_top_up(&mut cooperative, DriverId(0), 10_000);
    assert_eq!(read_books(&mut cooperative), (60_000, 0, 0));
}

#[test]
fn undelivered_energy_is_not_owed() {
    let mut cooperative = create_cooperative(30_000, 30_000);
    let receipt = cooperative.plug_in(DriverId(0), ChargerId(0), 60_000, usize::MAX).outcome.sale.unwrap().unwrap();
    cooperative.machines[0].charger.close_session(receipt.terms.sequence, 53_000, cooperative.time).unwrap();
    assert_eq!(read_books_before_collection(&mut cooperative), (50_000, 3_000, 0));
    repay_by_top_up(&mut cooperative, DriverId(0), 10_000);
    assert_eq!(read_books(&mut cooperative), (53_000, 0, 0));
}

#[test]
fn drivers_share_the_cap_and_a_repayment_frees_it() {
    let mut cooperative = create_cooperative(30_000, 20_000);
    assert_eq!(buy_energy(&mut cooperative, DriverId(0), ChargerId(0), 90_000), (70_000, 20_000));
    assert_eq!(buy_energy(&mut cooperative, DriverId(1), ChargerId(0), 90_000), (60_000, 10_000));
    assert_eq!(buy_energy(&mut cooperative, DriverId(2), ChargerId(0), 90_000), (OPENING_WH, 0));
    repay_by_top_up(&mut cooperative, DriverId(0), 10_000);
    assert_eq!(buy_energy(&mut cooperative, DriverId(2), ChargerId(0), 5_000), (5_000, 5_000));
}

#[test]
fn a_cloned_wallet_gets_no_advance_once_the_updates_have_spread() {
    let mut cooperative = create_cooperative(30_000, 20_000);
    let backup = cooperative.phones[0].back_up_wallet();
    let buy_with_clone = |cooperative: &mut Cooperative, charger| {
        cooperative.phones[0] = cooperative.founding.create_phone(DriverId(0), &Default::default());
        cooperative.phones[0].restore_wallet(&backup).unwrap();
        buy_energy(cooperative, DriverId(0), charger, 70_000)
    };
    // No charger has heard of the others.
    for charger in ChargerId::range(0..4) {
        assert_eq!(buy_with_clone(&mut cooperative, charger), (70_000, 20_000));
    }
    sign_allowances(&mut cooperative, 100_000, 100_000);
    assert_eq!(cooperative.buy_energy(DriverId(0), ChargerId(0), 1_000).err(), Some(Refusal::NoEscrow));
    cooperative.converge();
    assert_eq!(read_books(&mut cooperative), (4 * i64::from(OPENING_WH), 80_000, 80_000));
}

#[test]
fn the_driver_limit_covers_debts_at_other_chargers() {
    let mut cooperative = create_cooperative(30_000, 20_000);
    assert_eq!(buy_energy(&mut cooperative, DriverId(0), ChargerId(0), 65_000), (65_000, 15_000));
    read_books_before_collection(&mut cooperative);
    assert_eq!(buy_energy(&mut cooperative, DriverId(0), ChargerId(1), 90_000).1, 5_000);
}

#[test]
fn a_receipt_that_misstates_the_advance_is_disputed() {
    let mut cooperative = create_cooperative(30_000, 30_000);
    let mut receipt = cooperative.buy_energy(DriverId(0), ChargerId(0), 60_000).unwrap();
    cooperative.converge();
    let node = cooperative.machines[1].get_node();
    assert_eq!(node.get_receipt_status(&receipt), ReceiptStatus::Final);
    receipt.terms = ReceiptTerms { advanced_wh: 0, ..receipt.terms };
    assert_eq!(
        receipt.verify(cooperative.founding.get_directory()).err(),
        Some(VerifyError::Signature("cowbridge receipt v1"))
    );
    let signed = Receipt::sign(cooperative.founding.get_network(), &derive_key("charger", 0), receipt.terms);
    assert_eq!(node.get_receipt_status(&signed), ReceiptStatus::Disputed);
}

/// Records 0 and 1 give charger 0 a cap of 30 kWh and 20 kWh per driver. Record 2 names only charger 1.
struct SignedAllowances;

impl Citations for SignedAllowances {
    fn get_network(&self) -> &Hash {
        Founding::get_default().get_network()
    }

    fn get_founders(&self) -> &dyn Founders {
        Founding::get_default().get_founders()
    }

    fn get_record(&self, number: RecordNumber) -> Option<PrivateRecord> {
        let caps_wh = vec![(*[0, 0, 1].map(ChargerId).get(number as usize)?, 30_000)];
        Some(PrivateRecord::Allowance(Allowance { driver_limit_wh: 20_000, caps_wh }))
    }

    fn get_final_transfer(&self, _: ChargerId, _: u32) -> Option<Transfer> {
        None
    }
}

#[test]
fn the_ledger_rejects_each_invalid_advance_and_keeps_its_state() {
    let apply = |state: &mut LogState, driver, (amount_wh, advanced_wh), record, authorized_wh| {
        let payment = Operation::AdvancedPayment { account: driver, amount_wh, advanced_wh, record };
        let entry = Entry {
            elapsed_minutes: 0,
            operations: vec![Operation::OpenAccount { driver: DriverId(driver) }, payment],
        };
        let link = Founding::compute_link(DriverId(driver), ChargerId(0), count_steps(authorized_wh));
        state.apply(&entry, Authorizations::Verify(&link), &SignedAllowances, &mut Vec::new())
    };
    let report_excess = |driver, advanced_wh, headroom_wh| {
        Rejection::from(Violation::AllowanceExceeded { driver, advanced_wh, headroom_wh })
    };
    let mut state = LogState::new(ChargerId(0));
    assert_eq!(apply(&mut state, 0, (70_001, 20_001), 1, 70_001), Err(report_excess(DriverId(0), 20_001, 20_000)));
    assert_eq!(state, LogState::new(ChargerId(0)));
    apply(&mut state, 0, (70_000, 20_000), 1, 70_000).unwrap();
    let expected_state = state.clone();
    let malformed = Violation::MalformedAdvance { advanced_wh: 6_000, amount_wh: 55_000, escrow_wh: OPENING_WH };
    for (amounts_wh, record, authorized_wh, expected_rejection) in [
        ((60_001, 10_001), 1, 60_001, report_excess(DriverId(1), 10_001, 10_000)),
        ((55_000, 6_000), 1, 55_000, malformed.into()),
        ((55_000, 5_000), 1, OPENING_WH, Violation::Unauthorized(DriverId(1)).into()),
        ((55_000, 5_000), 0, 55_000, Violation::StaleRecord(0).into()),
        ((55_000, 5_000), 2, 55_000, Dependency::Record(2).into()),
        ((55_000, 5_000), 3, 55_000, Dependency::Record(3).into()),
    ] {
        assert_eq!(apply(&mut state, 1, amounts_wh, record, authorized_wh), Err(expected_rejection));
        assert_eq!(state, expected_state);
    }
    apply(&mut state, 1, (60_000, 10_000), 1, 60_000).unwrap();
    assert_eq!(state.get_advances().sum_outstanding_wh(), 30_000);
}
