//! Random histories at real chargers. The entries reach the office, and clerks decide, at different times in each run.

use cowbridge_office_service::accounts::{Block, CloseAccount};
use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::money::{ChargeBack, ClosePeriod, MakeGood, RefundAccount};
use cowbridge_office_service::reports::{ListPayables, ListPayouts};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Correction;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{CHARGER_COUNT, Cooperative, build_price};

const STEP_COUNT: i64 = 10;
/// Each step starts at a multiple of this, however many contacts precede it.
const STEP_DURATION_S: i64 = 3 * 3_600;
/// The environment variable `SEED_COUNT` overrides it.
const DEFAULT_SEED_COUNT: u64 = 8;

/// `history_seed` selects what happens, and `order_seed` when the office learns of it.
fn describe_books(history_seed: u64, order_seed: u64) -> String {
    let [mut history, mut order] = [history_seed, order_seed].map(ChaCha8Rng::seed_from_u64);
    let mut cooperative = Cooperative::new(1);
    let start_time = cooperative.advance_time(0);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let (cap_wh, driver_limit_wh) = (900_000, Some(300_000));
    cooperative.call(SignAllowances { cap_wh, driver_limit_wh, reserve_percent: None, chargers: Vec::new() });
    // A wallet borrows only against credit elsewhere. This covers all sessions, which cross its change of price.
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.call(build_price(57, 30));
    cooperative.buy_credit(0, ChargerId(0), "B", "68.40");
    cooperative.spread_updates();
    let (mut sessions, mut chargebacks) = (Vec::new(), Vec::new());
    // The last three chargers sell, and one of them may be cut off.
    let spread_updates = |cooperative: &mut Cooperative, order: &mut ChaCha8Rng| {
        let cut_off = order.random_range(3..=CHARGER_COUNT);
        cooperative.spread_updates_among((0..CHARGER_COUNT).filter(move |&charger| charger != cut_off));
    };
    for step in 1..=STEP_COUNT {
        cooperative.advance_time(start_time + step * STEP_DURATION_S - cooperative.advance_time(0));
        let (charger, amount_wh) = (history.random_range(3..CHARGER_COUNT), history.random_range(1_000..12_000));
        let reference = format!("R{step}");
        match history.random_range(0..10) {
            0..2 => {
                cooperative.call(build_price(history.random_range(31..99), history.random_range(1..31)));
                cooperative.try_top_up(0, &[(ChargerId::from_index(charger), amount_wh)], &reference).unwrap();
                chargebacks.extend(history.random_bool(0.4).then_some(reference));
            }
            2 => {
                let correction = Correction { reference, reason: "outage".into() };
                cooperative.call(MakeGood { member: "M0".into(), amount_wh, correction });
                cooperative.try_collect(0, ChargerId(0)).unwrap();
            }
            3..6 if !sessions.is_empty() => {
                let (charger, sequence, paid_wh) = sessions.swap_remove(history.random_range(0..sessions.len()));
                cooperative.close_session(charger, sequence, amount_wh % paid_wh);
            }
            _ => sessions.push((charger, cooperative.start_session(0, charger, amount_wh), amount_wh)),
        }
        if order.random_bool(0.4) {
            spread_updates(&mut cooperative, &mut order);
        }
        for reference in chargebacks.extract_if(.., |_| order.random_bool(0.3)) {
            cooperative.call(ChargeBack { reference });
        }
    }
    let is_forfeited = history.random_bool(0.3);
    let try_refund =
        |cooperative: &Cooperative| cooperative.try_call(RefundAccount { member: "M0".into(), is_forfeited });
    let leaves = history.random_bool(0.7);
    if leaves {
        cooperative.call(Block { member: "M0".into() });
        cooperative.call(CloseAccount { member: "M0".into(), waiting_days: 0 });
    }
    let is_refunded = leaves && order.random() && try_refund(&cooperative).is_ok();
    chargebacks.into_iter().for_each(|reference| _ = cooperative.call(ChargeBack { reference }));
    (0..2).for_each(|_| _ = cooperative.spread_updates());
    if leaves && !is_refunded {
        try_refund(&cooperative).unwrap();
    }
    let statement = cooperative.get_statement(0, None);
    let costs_minor =
        Vec::from_iter(statement.sessions.iter().map(|row| (row.spent_wh, row.cost_minor, row.vat_minor)));
    let refund_minor: i64 = cooperative.call(ListPayables).iter().map(|payable| payable.amount_minor).sum();
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    let accounts = cooperative.call(ClosePeriod::default()).accounts;
    format!("{:?} {costs_minor:?} {refund_minor} {payouts:?} {accounts:?}", statement.closing)
}

#[test]
fn books_are_the_same_whenever_entries_and_decisions_arrive() {
    let seed_count = std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    (0..seed_count).into_par_iter().for_each(|seed| {
        assert_eq!(describe_books(seed, 2 * seed), describe_books(seed, 2 * seed + 1), "seed={seed}");
    });
}
