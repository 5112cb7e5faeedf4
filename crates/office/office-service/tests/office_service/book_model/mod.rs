//! Random histories against an independent model. After each step, each member's net position and each host's earnings
//! equal the model's, whatever has arrived and whichever commands were killed or repeated.
//!
//! `FIRST_SEED` and `SEED_COUNT` select other histories. A failure prints the history's events.

macro_rules! list_steps {
    ($($name:ident: $count:literal,)*) => { &[$((stringify!($name), $count, History::$name)),*] };
}

mod coverage;
mod history;
mod host_steps;
mod ledger_steps;
mod model;
mod money_steps;
mod payout_histories;
mod payout_model;
mod phone_steps;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use cowbridge_office_service::money::{ChargeBack, RefundPayment};
use rand::Rng;
use rayon::prelude::*;

use self::coverage::GENERATED_ACTIONS;
use self::history::{History, MEMBER_COUNT};

/// How often a history tries a step that the state does not allow.
const MAX_ATTEMPT_COUNT: usize = 4;
const DEFAULT_SEED_COUNT: u64 = 16;
/// Entries are dated in whole minutes, and no two steps share one.
const STEP_GAP_S: i64 = 180;

/// Its name, how often a history has it, and its function.
type Step = (&'static str, usize, fn(&mut History) -> Option<()>);

const STEPS: &[Step] = list_steps! {
    start_session: 6,
    close_session: 3,
    borrow_energy: 3,
    transfer_credit: 1,
    add_credit: 3,
    buy_credit_at_two_prices: 2,
    import_payment: 2,
    collect_payments: 2,
    deliver_payments: 1,
    give_credit: 1,
    reverse_payment: 3,
    grant_dispute: 1,
    pay_payables: 1,
    replace_phone: 2,
    rotate_key: 1,
    add_phone: 2,
    remove_phone: 1,
    close_account: 1,
    change_price: 2,
    change_host_rate: 2,
    hand_over_charger: 1,
    rename_host: 1,
    correct_payout: 1,
    close_period: 2,
    pass_time: 1,
    renew_allowances: 1,
    abandon_log: 1,
    destroy_charger: 1,
    compensate_doubts: 1,
    decide_late_sales: 2,
    restore_office: 2,
};

fn enroll_members(history: &mut History) {
    crate::phones::enable_app(&history.cooperative);
    history.sign_allowances();
    for member in 0..MEMBER_COUNT {
        history.enroll_member(member);
        history.top_up_at(member, member, 50_000);
    }
    history.synchronize();
}

fn run_history(history: &mut History) {
    enroll_members(history);
    let mut steps = Vec::from_iter(STEPS.iter().flat_map(|step| std::iter::repeat_n((step, 1), step.1)));
    while !steps.is_empty() {
        let (step, attempt_count) = steps.swap_remove(history.random.random_range(0..steps.len()));
        history.cooperative.advance_time(STEP_GAP_S);
        history.trace.push(step.0.into());
        let line_count = history.trace.len();
        if step.2(history).is_none() {
            steps.extend((attempt_count < MAX_ATTEMPT_COUNT).then_some((step, attempt_count + 1)));
            if history.trace.len() == line_count {
                history.trace.pop();
                continue;
            }
        }
        if history.order.random_bool(0.3) {
            history.deliver_updates();
        }
        history.assert_books_equal_model();
    }
    history.close_all_sessions();
    history.synchronize();
    history.assert_books_equal_model();
    let arrivals = history.read_arrivals();
    let is_running = |log| Some(history.log_chargers[&log]) != history.destroyed_charger;
    assert!(history.model.sales.iter().all(|sale| arrivals.closes.contains(&sale.key) || !is_running(sale.key.0)));
    for (period, expected) in (1..).zip(&history.closed_periods) {
        assert_eq!(&history.export_period(period), expected, "period={period}");
    }
}

/// Returns the names of the commands that it has run, or `None` after a failure.
fn check_history(seed: u64) -> Option<BTreeSet<&'static str>> {
    let mut history = History::new(seed);
    let Err(error) = catch_unwind(AssertUnwindSafe(|| run_history(&mut history))) else {
        return Some(history.action_names);
    };
    let (trace, message) = (history.trace.join("\n"), error.downcast_ref::<String>());
    eprintln!(
        "seed={seed} has_price_changes={}\n{trace}\nseed={seed} has failed: {message:?}",
        history.has_price_changes
    );
    None
}

fn list_seeds() -> std::ops::Range<u64> {
    let read_number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first_seed = read_number("FIRST_SEED", 0);
    first_seed..first_seed + read_number("SEED_COUNT", DEFAULT_SEED_COUNT)
}

#[test]
fn books_equal_the_model_after_each_step() {
    let seeds = list_seeds();
    let seed_count = seeds.end - seeds.start;
    let results: Vec<_> = seeds.into_par_iter().map(|seed| (seed, check_history(seed))).collect();
    let failed_seeds = Vec::from_iter(results.iter().filter(|(_, result)| result.is_none()).map(|(seed, _)| seed));
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
    let names = BTreeSet::from_iter(results.into_iter().flat_map(|(_, result)| result.unwrap()));
    let missing_names = Vec::from_iter(GENERATED_ACTIONS.iter().filter(|name| !names.contains(*name)));
    assert!(missing_names.is_empty() || seed_count < DEFAULT_SEED_COUNT, "no history runs {missing_names:?}");
}

/// An open bug, which `close_account` avoids by paying all refunds first. Remove both together with the bug.
#[test]
#[should_panic(expected = "member=1 net_minor=2000 expected_minor=1200")]
fn debt_of_a_leaver_cancels_the_unpaid_refund_of_a_payment() {
    let mut history = History::new(0);
    enroll_members(&mut history);
    history.start_session_at(1, 1, 20_000, false).unwrap();
    history.cooperative.import_payments("A,M1,20.00");
    history.run_command(|_| RefundPayment { reference: "A".into() });
    history.model.members[1].claim_minor += 2_000;
    history.close_last_session(0);
    let reference = history.model.members[1].payments[0].reference.clone();
    history.run_command(|_| ChargeBack { reference: reference.clone() });
    history.model.members[1].reverse_payment(0);
    history.assert_books_equal_model();
    history.refund_leaver(1);
    history.assert_books_equal_model();
}
