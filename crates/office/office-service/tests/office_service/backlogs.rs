//! The office books a backlog in slices, and serves wallets and phones between them.

use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::member_account::GetMemberAccount;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::{ChargerId, DriverId};
use cowbridge_treasury::{Caveat, TreasuryError};
use rayon::prelude::*;

use crate::cooperative::{CHARGER_COUNT, Cooperative, build_price};
use crate::host_changes::set_host;
use crate::phones::{collect_wh, create_bakery};

/// More than one slice of balances.
const MEMBER_COUNT: usize = 9;
const SLICE_ENTRY_COUNT: u32 = 2;

/// Like [`Cooperative::spread_updates`], without the duties.
fn finalize_entries(cooperative: &mut Cooperative) {
    let courier = cooperative.phones.len() - 1;
    for _ in 0..5 {
        (0..CHARGER_COUNT).for_each(|charger| _ = cooperative.plug_in(courier, charger, 0));
        cooperative.visit_office(courier);
    }
}

/// Each member has bought credit at two prices, and has two final sessions that are not booked. One of those is an
/// advance. Member 0 has an uncollected payment.
fn create_backlog() -> Cooperative {
    let mut cooperative = Cooperative::new(MEMBER_COUNT);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let (cap_wh, driver_limit_wh) = (900_000, Some(300_000));
    cooperative.call(SignAllowances { cap_wh, driver_limit_wh, reserve_percent: None, chargers: Vec::new() });
    for (price_minor_per_kwh, amount) in [(40, "2.00"), (57, "20.00")] {
        cooperative.call(build_price(price_minor_per_kwh, 30));
        for member in 0..MEMBER_COUNT {
            let charger = ChargerId::from_index(member % 3);
            cooperative.buy_credit(member, charger, &format!("R{member}-{price_minor_per_kwh}"), amount);
        }
    }
    cooperative.import_payments("U,M0,11.40");
    cooperative.spread_updates();
    for member in 0..MEMBER_COUNT {
        cooperative.charge_car(member, 3 + member % 3, 4_000);
        cooperative.charge_car(member, member % 3, 3_000 + 100 * member as u32);
    }
    finalize_entries(&mut cooperative);
    cooperative
}

/// Returns whether slices remain.
fn book_slice(cooperative: &Cooperative) -> bool {
    cooperative.service.as_ref().unwrap().book_slice(SLICE_ENTRY_COUNT).unwrap()
}

fn count_booked_sessions(cooperative: &Cooperative) -> usize {
    (0..MEMBER_COUNT).map(|member| cooperative.get_statement(member, None).sessions.len()).sum()
}

/// Collects as the app does. Returns the parts of the new grants.
fn collect_parts_wh(cooperative: &mut Cooperative, member: usize) -> Vec<(ChargerId, u32)> {
    let request = cooperative.build_request(member, &[(ChargerId(0), 1)]);
    let update = cooperative.service.as_ref().unwrap().collect_for_wallet(request).unwrap();
    cooperative.phones[member].apply_update(&update).unwrap();
    update.grants.into_iter().flat_map(|grant| grant.parts_wh).collect()
}

/// Closes the period, and describes what does not depend on the clock.
fn describe_books(cooperative: &Cooperative) -> String {
    assert_eq!(cooperative.call(RunDuties).failures, []);
    let members = Vec::from_iter((0..MEMBER_COUNT).map(|member| {
        let statement = cooperative.get_statement(member, None);
        let costs = statement.sessions.iter().map(|row| (row.spent_wh, row.cost_minor, row.vat_minor));
        (Vec::from_iter(costs), statement.closing, statement.balance)
    }));
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    format!("{members:?} {payouts:?} {:?}", cooperative.call(ClosePeriod::default()).accounts)
}

#[test]
fn each_slice_books_a_bounded_part_and_the_last_balances_the_books() {
    let (cooperative, mut session_count) = (create_backlog(), 0);
    while book_slice(&cooperative) {
        let previous_count = std::mem::replace(&mut session_count, count_booked_sessions(&cooperative));
        assert!(session_count <= previous_count + SLICE_ENTRY_COUNT as usize);
        let books = cooperative.reconcile_books();
        assert_eq!(
            (books.discrepancies, books.caveats, books.is_balanced),
            (vec![], vec![Caveat::PartialRefresh], false)
        );
    }
    assert!(session_count >= 2 * MEMBER_COUNT - SLICE_ENTRY_COUNT as usize);
    assert_eq!(count_booked_sessions(&cooperative), 2 * MEMBER_COUNT);
    cooperative.get_balances_minor([]);
}

#[test]
fn collection_after_any_slice_grants_what_it_grants_after_the_whole_backlog() {
    let mut control = create_backlog();
    control.call(RunDuties);
    let expected_parts_wh = collect_parts_wh(&mut control, 0);
    assert_eq!(expected_parts_wh, [(ChargerId(0), 16_000), (ChargerId(3), 4_000)], "it repays the advance");
    let expected_books = describe_books(&control);
    // These end in each stage.
    [1, 2, 3, 4, 5, 12].into_par_iter().for_each(|slice_count| {
        let mut cooperative = create_backlog();
        (0..slice_count).for_each(|_| assert!(book_slice(&cooperative)));
        let session_count = count_booked_sessions(&cooperative);
        assert_eq!(collect_parts_wh(&mut cooperative, 0), expected_parts_wh, "slice_count={slice_count}");
        assert_eq!(count_booked_sessions(&cooperative), session_count, "the collection has waited for the backlog");
        while book_slice(&cooperative) {}
        cooperative.get_balances_minor([]);
        assert_eq!(describe_books(&cooperative), expected_books, "slice_count={slice_count}");
    });
}

#[test]
fn entries_that_arrive_between_slices_leave_the_books_balanced() {
    // (the slices before the contacts, whether the backlog then includes the new session)
    [(1, true), (2, true), (3, true), (4, false), (12, false)].into_par_iter().for_each(
        |(slice_count, is_included)| {
            let mut cooperative = create_backlog();
            (0..slice_count).for_each(|_| assert!(book_slice(&cooperative)));
            cooperative.charge_car(2, 2, 1_000);
            finalize_entries(&mut cooperative);
            while book_slice(&cooperative) {}
            cooperative.get_balances_minor([]);
            let expected_count = 2 * MEMBER_COUNT + usize::from(is_included);
            assert_eq!(count_booked_sessions(&cooperative), expected_count, "slice_count={slice_count}");
            cooperative.call(RunDuties);
            assert_eq!(count_booked_sessions(&cooperative), 2 * MEMBER_COUNT + 1);
            cooperative.get_balances_minor([]);
        },
    );
}

#[test]
fn command_first_books_the_remaining_slices_even_after_a_restart_or_a_restore() {
    for (slice_count, interruption) in [(2, "restart"), (8, "none"), (8, "restart"), (8, "restore")] {
        let mut cooperative = create_backlog();
        if interruption == "restore" {
            cooperative.start_mirror();
        }
        (0..slice_count).for_each(|_| assert!(book_slice(&cooperative)));
        match interruption {
            "restart" => cooperative.restart_office(),
            "restore" => {
                // `restore_office` asks the running office for the passphrase, which is a command.
                cooperative.service = None;
                let (mirror, copy) = (cooperative.get_path("mirror"), cooperative.get_path("mirror-copy"));
                crate::cooperative::copy_directory(&mirror, &copy);
                cooperative.restart_office();
                cooperative.restore_office("office", &["mirror-copy"]);
            }
            _ => {}
        }
        cooperative.import_payments("V,M1,5.70");
        assert_eq!(count_booked_sessions(&cooperative), 2 * MEMBER_COUNT, "interruption={interruption}");
        let books = cooperative.reconcile_books();
        assert_eq!(books.discrepancies, []);
        assert!(!books.caveats.contains(&Caveat::PartialRefresh), "interruption={interruption}");
    }
}

#[test]
fn no_slice_books_a_sale_that_the_mirror_lacks() {
    for slice_count in 0..2 {
        let cooperative = create_backlog();
        cooperative.start_mirror();
        (0..slice_count).for_each(|_| assert!(book_slice(&cooperative)));
        std::fs::remove_dir_all(cooperative.get_path("mirror/ledger")).unwrap();
        std::fs::write(cooperative.get_path("mirror/ledger"), "no directory").unwrap();
        let error = cooperative.service.as_ref().unwrap().book_slice(SLICE_ENTRY_COUNT).unwrap_err();
        assert!(matches!(error, TreasuryError::Mirror { .. }), "{error}");
        assert_eq!(cooperative.get_statement(0, None).balance.spent_wh, 0);
    }
}

#[test]
fn shared_balance_offers_no_share_until_the_backlog_is_booked() {
    let mut cooperative = create_bakery([None; 3]);
    cooperative.import_payments("A,M0,300.00");
    (0..3).for_each(|van| assert_eq!(collect_wh(&mut cooperative, van), 250_000));
    cooperative.import_payments("B,M0,20.00");
    cooperative.charge_car(2, 2, 50_000);
    finalize_entries(&mut cooperative);
    let get_share_wh =
        |cooperative: &Cooperative, van| cooperative.call(GetMemberAccount { driver: DriverId(van) }).uncollected_wh;
    assert!(get_share_wh(&cooperative, 0) > 0, "by the stale books, all phones have equal credit");
    while cooperative.service.as_ref().unwrap().book_slice(1).unwrap() {
        assert_eq!((get_share_wh(&cooperative, 0), collect_parts_wh(&mut cooperative, 0)), (0, vec![]));
    }
    assert_eq!([0, 1, 2].map(|van| collect_wh(&mut cooperative, van)), [0, 0, 50_000]);
}

#[test]
fn lost_host_change_that_returns_between_slices_applies_to_the_remaining_sessions() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(5), "R1", "40.00");
    cooperative.buy_credit(0, ChargerId(0), "R2", "40.00");
    cooperative.spread_updates();
    cooperative.back_up_office();
    set_host(&cooperative, "New host");
    cooperative.visit_office(0);
    // Phone 0 alone holds the record, and visits no charger.
    let carrier = cooperative.clear_relay_cache(0);
    cooperative.restore_on_new_machine();
    (0..3).for_each(|_| cooperative.charge_car(0, 0, 1_000));
    cooperative.charge_car(0, 5, 10_000);
    finalize_entries(&mut cooperative);
    (0..4).for_each(|_| assert!(book_slice(&cooperative)));
    cooperative.phones[0] = carrier;
    cooperative.visit_office(0);
    while book_slice(&cooperative) {}
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    let payout = payouts.iter().find(|payout| payout.charger == "C5").unwrap();
    assert_eq!((payout.payee.as_deref(), payout.sold_wh), (Some("New host"), 10_000), "{payouts:?}");
}
