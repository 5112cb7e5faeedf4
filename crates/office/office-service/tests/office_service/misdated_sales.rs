//! A sale gets the same checks of its date and rate on every path into the books.

use cowbridge_harness::complete_contact;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::{MarkPaid, ReleasePayout};
use cowbridge_office_service::reports::{ListPayables, ListPayouts};
use cowbridge_office_service::restore::Resume;
use cowbridge_office_service::retirement::{AcceptAuthorizedSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::DAY_S;

use crate::abandonments::build_decision;
use crate::cooperative::Cooperative;
use crate::host_change_positions::plug_in_with_lags;
use crate::host_changes::{close_period, correct_host, create_cooperative, execute_sql, set_host_at};
use crate::late_sales::retire_charger;
use crate::retirements::list_alarm_kinds;
use crate::tariffs::{
    build_assignment, build_host_rate, build_tariff, buy_with_clock_error, create_priced_cooperative,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum BookingPath {
    Final,
    Abandoned,
    Retired,
    /// The log is abandoned, and the office is then restored from a backup without the sale.
    Restored,
}

const PATHS: [BookingPath; 4] =
    [BookingPath::Final, BookingPath::Abandoned, BookingPath::Retired, BookingPath::Restored];

/// Closes and books the sale of `energy_wh` that member 0 has just made at C5.
fn book_sale(cooperative: &mut Cooperative, energy_wh: u32, path: BookingPath) {
    let sequence = cooperative.phones[0].list_receipts().unwrap()[0].receipt.terms.sequence;
    cooperative.close_session(5, sequence, energy_wh);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    match path {
        BookingPath::Final => {}
        BookingPath::Retired => retire_charger(cooperative),
        BookingPath::Abandoned | BookingPath::Restored => {
            cooperative.call(build_decision(Some("C5")));
            cooperative.back_up_office();
            (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
        }
    }
    if path == BookingPath::Retired {
        cooperative.plug_in(0, 0, 0);
    }
    let charger_count = if path == BookingPath::Retired { 5 } else { 6 };
    (0..3).for_each(|_| _ = cooperative.spread_updates_among(0..charger_count));
    if path == BookingPath::Restored {
        cooperative.restore_on_new_machine();
        cooperative.spread_updates();
        cooperative.call(Resume::default());
        (0..2).for_each(|_| _ = cooperative.spread_updates());
    }
    assert_eq!(cooperative.call(ListLateSales).len(), usize::from(path != BookingPath::Final), "path={path:?}");
    if path == BookingPath::Retired {
        cooperative.call(AcceptAuthorizedSales);
    }
}

/// C5 cites a new grant and sells 9 kWh, both while its clock is behind by `lag_s`.
fn create_sale(lag_s: i64, path: BookingPath) -> Cooperative {
    let mut cooperative = create_cooperative();
    set_host_at(&cooperative, "Dairy", 0);
    cooperative.plug_in(0, 5, 0);
    cooperative.spread_updates();
    cooperative.advance_time(40 * DAY_S);
    cooperative.spread_updates();
    cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
    plug_in_with_lags(&mut cooperative, 0, 9_000, [lag_s, 0]);
    book_sale(&mut cooperative, 9_000, path);
    cooperative
}

fn has_alarm(cooperative: &Cooperative) -> bool {
    list_alarm_kinds(cooperative).contains(&"misdated_sales".into())
}

/// Returns the open period's payable and withheld amounts.
fn sum_payouts_minor(cooperative: &Cooperative) -> [i64; 2] {
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    [payouts.iter().map(|it| it.payable_minor).sum(), payouts.iter().map(|it| it.withheld_minor).sum()]
}

#[test]
fn impossible_date_withholds_the_payout_on_every_path() {
    for path in PATHS {
        for (lag_s, is_misdated) in [(DAY_S / 2, false), (30 * DAY_S, true), (-30 * DAY_S, true)] {
            let cooperative = create_sale(lag_s, path);
            let expected = (is_misdated, if is_misdated { [0, 270] } else { [270, 0] });
            assert_eq!((has_alarm(&cooperative), sum_payouts_minor(&cooperative)), expected, "{path:?} lag_s={lag_s}");
            assert_eq!(close_period(&cooperative), [expected.1[0], 0]);
        }
    }
}

#[test]
fn release_stays_with_its_host_when_another_takes_the_earnings() {
    let cooperative = create_sale(30 * DAY_S, BookingPath::Final);
    assert_eq!(close_period(&cooperative), [0, 0]);
    assert_eq!(cooperative.call(ReleasePayout { charger: "C5".into(), is_forfeited: false }), 270);
    correct_host(&cooperative, "Inn");
    assert_eq!(close_period(&cooperative), [270, 0]);
}

#[test]
fn signed_date_replaces_an_impossible_one_on_every_path() {
    for path in PATHS {
        let mut cooperative = create_cooperative();
        set_host_at(&cooperative, "Dairy", 0);
        cooperative.plug_in(0, 5, 0);
        cooperative.advance_time(35 * DAY_S);
        cooperative.call(build_host_rate("Dairy", Some(36)));
        cooperative.advance_time(5 * DAY_S);
        cooperative.spread_updates();
        cooperative.buy_credit(0, ChargerId(5), "B", "4.00");
        cooperative.visit_office(0);
        let time = cooperative.advance_time(0) / 60 * 60 + 60;
        assert_eq!(buy_with_clock_error(&mut cooperative, 0, 9_000, -30 * DAY_S), Some(9_000));
        book_sale(&mut cooperative, 9_000, path);
        assert_eq!(cooperative.get_statement(0, None).sessions[0].start_time, time, "{path:?}");
        assert!(!has_alarm(&cooperative), "{path:?}");
        assert_eq!(close_period(&cooperative), [324, 0], "{path:?}");
    }
}

#[test]
fn expired_rate_withholds_the_payout_on_every_path() {
    for path in PATHS {
        for (day_count, expected_minor) in [(29, [45, 0]), (31, [0, 45])] {
            let mut cooperative = create_priced_cooperative();
            cooperative.visit_office(0);
            cooperative.plug_in(0, 5, 0);
            cooperative.spread_updates();
            cooperative.call(build_tariff(50, 20));
            let time = cooperative.advance_time(day_count * DAY_S);
            complete_contact(&mut cooperative.phones[0], &mut cooperative.chargers[5], time, 1_000);
            book_sale(&mut cooperative, 1_000, path);
            assert_eq!(sum_payouts_minor(&cooperative), expected_minor, "{path:?} day_count={day_count}");
        }
    }
}

#[test]
fn assignment_that_was_replaced_within_its_second_withholds_no_payout() {
    let mut cooperative = create_priced_cooperative();
    cooperative.call(build_assignment("none", &["C5"], 0));
    cooperative.advance_time(40 * DAY_S);
    cooperative.call(build_assignment("fast", &["C5"], 0));
    let signing_time = cooperative.advance_time(0);
    cooperative.visit_office(0);
    // Each call advances the clock by a second.
    cooperative.advance_time(signing_time - 1 - cooperative.advance_time(0));
    cooperative.call(build_assignment("none", &["C5"], 0));
    cooperative.advance_time(600);
    cooperative.plug_in(0, 5, 0);
    assert_eq!(cooperative.plug_in(0, 5, 1_000).unwrap().paid_wh, 1_500);
    cooperative.spread_updates();
    assert_eq!(sum_payouts_minor(&cooperative), [45, 0]);
}

#[test]
fn misdated_late_sale_of_schema_version_5_is_put_to_the_treasurer() {
    for (is_closed, is_paid) in [(false, false), (true, false), (true, true)] {
        let cooperative = create_sale(30 * DAY_S, BookingPath::Abandoned);
        execute_sql(&cooperative, "DELETE FROM misdated_sales");
        if is_closed {
            assert_eq!(close_period(&cooperative), [270, 0]);
        }
        if is_paid {
            let ids = cooperative.call(ListPayables).iter().map(|row| row.id).collect();
            cooperative.call(MarkPaid { ids, reference: "order".into() });
        }
        let export = is_closed.then(|| cooperative.export_period(1));
        // The state after the migration.
        execute_sql(&cooperative, "DELETE FROM late_sale_checks");
        (0..2).for_each(|_| _ = cooperative.call(RunDuties));
        assert_eq!(close_period(&cooperative), [0, 0], "is_closed={is_closed}");
        assert!(has_alarm(&cooperative));
        let released_minor = cooperative.call(ReleasePayout { charger: "C5#5".into(), is_forfeited: false });
        assert_eq!(released_minor, if is_paid { 0 } else { 270 });
        assert_eq!(close_period(&cooperative), [released_minor, 0]);
        assert!(!has_alarm(&cooperative));
        assert_eq!(is_closed.then(|| cooperative.export_period(1)), export);
    }
}
