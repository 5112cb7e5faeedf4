//! Random histories at C5, whose last entries are either final in time or overtaken by the retirement and accepted.

use cowbridge_office_service::allowance::SignAllowances;
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::reports::{ListPayouts, ListStrandedCredit};
use cowbridge_office_service::retirement::{DecideLateSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{Chargebacks, Losses, Overdrafts, PrepaidCredit, Revenue, Vat, WrittenOffCredit};
use cowbridge_treasury::LateSaleState;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::Cooperative;
use crate::retirements::schedule_retirement;

const MEMBER_COUNT: usize = 2;
const STEP_COUNT: u32 = 9;
/// The environment variable `SEED_COUNT` overrides it.
const DEFAULT_SEED_COUNT: u64 = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Final,
    Accepted,
    PartlyRejected,
}

#[derive(Debug, PartialEq)]
struct Books {
    /// Per member: the energy spent, owed and forgiven.
    energy_wh: Vec<[i64; 3]>,
    /// What the members hold less what they owe, the losses, the sales, and the host's payout.
    money_minor: [i64; 4],
    unclosed_wh: i64,
}

/// Returns the cooperative with the entries of a random number of steps final, and the others only at C5.
fn run_steps(random: &mut ChaCha8Rng) -> Cooperative {
    let mut cooperative = Cooperative::new(MEMBER_COUNT);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    let driver_limit_wh = Some(300_000);
    cooperative.call(SignAllowances { cap_wh: 900_000, driver_limit_wh, reserve_percent: None, chargers: Vec::new() });
    for member in 0..MEMBER_COUNT {
        // A wallet borrows only against credit elsewhere.
        cooperative.buy_credit(member, ChargerId(0), &format!("P{member}"), "120.00");
        if random.random_bool(0.5) {
            cooperative.buy_credit(member, ChargerId(5), &format!("Q{member}"), "8.00");
        }
    }
    cooperative.spread_updates();
    let (final_step_count, mut sessions) = (random.random_range(0..STEP_COUNT), Vec::new());
    for step in 0..STEP_COUNT {
        let (member, amount_wh) = (random.random_range(0..MEMBER_COUNT), random.random_range(1..=30) * 1_000);
        match random.random_range(0..6) {
            // The purchase deposits the top-up, which repays any debt first.
            0 => {
                let parts_wh = [(ChargerId(5), random.random_range(1..=60) * 1_000)];
                cooperative.try_top_up(member, &parts_wh, &format!("T{step}")).unwrap();
                sessions.push((cooperative.start_session(member, 5, amount_wh), amount_wh));
            }
            1..=3 if !sessions.is_empty() => {
                let (sequence, paid_wh) = sessions.swap_remove(random.random_range(0..sessions.len()));
                cooperative.close_session(5, sequence, amount_wh % (paid_wh + 1_000));
            }
            _ => sessions.push((cooperative.start_session(member, 5, amount_wh), amount_wh)),
        }
        if step < final_step_count {
            cooperative.spread_updates();
        }
    }
    cooperative
}

fn run_history(seed: u64, ending: Ending) -> Books {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut cooperative = run_steps(&mut random);
    // Another phone keeps the entries of C5 from the courier.
    cooperative.clear_relay_cache(0);
    cooperative.plug_in(0, 5, 0);
    if ending == Ending::Final {
        cooperative.spread_updates();
    }
    schedule_retirement(&cooperative, "C5", 0);
    assert_eq!(cooperative.call(RunDuties).retired_chargers, ["C5"]);
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..5));
    cooperative.plug_in(0, 0, 0);
    cooperative.spread_updates_among(0..5);
    loop {
        let mut sales = cooperative.call(ListLateSales);
        sales.retain(|sale| sale.state == LateSaleState::Open);
        if sales.is_empty() {
            break;
        }
        let sequence = Some(sales[random.random_range(0..sales.len())].sequence);
        let is_accepted = ending != Ending::PartlyRejected || random.random_bool(0.5);
        cooperative.call(DecideLateSales { charger: "C5".into(), sequence, is_accepted });
        assert_eq!(cooperative.reconcile_books().discrepancies, [], "seed={seed} ending={ending:?}");
    }
    cooperative.restart_office();
    cooperative.spread_updates_among(0..5);
    let statements = (0..MEMBER_COUNT).map(|member| cooperative.get_statement(member, None));
    let energy_wh = statements.map(|it| [it.balance.spent_wh, it.owed_wh, it.forgiven_wh]).collect();
    let payouts = cooperative.call(ListPayouts { period: None }).1;
    let stranded = cooperative.call(ListStrandedCredit);
    let money_minor = [
        cooperative.get_balances_minor([Chargebacks, Overdrafts, PrepaidCredit, WrittenOffCredit]).iter().sum(),
        cooperative.get_balances_minor([Losses])[0],
        cooperative.get_balances_minor([Revenue, Vat]).iter().sum(),
        payouts.iter().map(|payout| payout.payable_minor).sum(),
    ];
    cooperative.call(ClosePeriod::default());
    Books { energy_wh, money_minor, unclosed_wh: stranded.iter().map(|row| row.unclosed_wh).sum() }
}

fn get_seed_count() -> u64 {
    std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap())
}

#[test]
fn accepted_entries_are_booked_like_final_ones() {
    (0..get_seed_count()).into_par_iter().for_each(|seed| {
        let [expected, books] = [Ending::Final, Ending::Accepted].map(|ending| run_history(seed, ending));
        assert_eq!(books, expected, "seed={seed}");
    });
}

#[test]
fn books_balance_whichever_entries_are_rejected() {
    (0..get_seed_count()).into_par_iter().for_each(|seed| {
        let books = run_history(seed, Ending::PartlyRejected);
        assert!(books.energy_wh.as_flattened().iter().all(|&energy_wh| energy_wh >= 0), "seed={seed} {books:?}");
    });
}
