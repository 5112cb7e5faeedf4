//! A member's net position after an abandonment, for every order of finality, late sales and make-goods.

use cowbridge_office_service::money::{ClosePeriod, MakeGoodAll};
use cowbridge_office_service::retirement::AcceptAuthorizedSales;
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::Losses;
use itertools::Itertools;
use rayon::prelude::*;

use crate::abandonments::build_decision;
use crate::cooperative::{Cooperative, build_price};
use crate::retirements::schedule_retirement;

const ENTRY_CARRIER: usize = 1;
const VOTE_CARRIER: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Outflow {
    Sale,
    Transfer,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    MakeGoodAll,
    DeliverEntries,
    DeliverVotes,
    AcceptLateSales,
}

/// M0 buys 100 kWh at C5 for 50.00, and `outflow` takes 40 kWh of them. That entry is final at C1 to C5 when they are
/// destroyed, and the office has not heard of it.
fn destroy_validators_after(outflow: Outflow) -> Cooperative {
    let mut cooperative = Cooperative::new(3);
    cooperative.call(SetAutomaticPlans { is_automatic: false });
    cooperative.call(build_price(50, 30));
    cooperative.buy_credit(0, ChargerId(5), "A", "50.00");
    cooperative.spread_updates();
    match outflow {
        Outflow::Sale => cooperative.charge_car(0, 5, 40_000),
        Outflow::Transfer => {
            let time = cooperative.advance_time(0);
            cooperative.phones[0].plan_stop(ChargerId(0), 40_000, None, time).unwrap();
            cooperative.plug_in(0, 5, 0);
        }
    }
    cooperative.plug_in(ENTRY_CARRIER, 5, 0);
    (1..6).rev().cycle().take(25).for_each(|charger| _ = cooperative.plug_in(VOTE_CARRIER, charger, 0));
    (1..6).for_each(|charger| schedule_retirement(&cooperative, &format!("C{charger}"), 30));
    cooperative.call(build_decision(None));
    (0..2).for_each(|_| _ = cooperative.spread_updates_among(0..1));
    cooperative
}

fn apply_event(cooperative: &mut Cooperative, event: Event) {
    match event {
        Event::MakeGoodAll => _ = cooperative.call(MakeGoodAll { reason: "flood".into() }),
        Event::DeliverEntries => (0..2).for_each(|_| cooperative.visit_office(ENTRY_CARRIER)),
        Event::DeliverVotes => (0..2).for_each(|_| cooperative.visit_office(VOTE_CARRIER)),
        // It is refused if no late sale is open.
        Event::AcceptLateSales => _ = cooperative.try_call(AcceptAuthorizedSales),
    }
    assert_eq!(cooperative.spread_updates_among(0..1).failures, []);
}

fn assert_net_credit_in_every_order(outflow: Outflow, expected_minor: i64) {
    let events = [Event::MakeGoodAll, Event::DeliverEntries, Event::DeliverVotes, Event::AcceptLateSales];
    events.into_iter().permutations(events.len()).par_bridge().for_each(|events| {
        let mut cooperative = destroy_validators_after(outflow);
        events.iter().chain([&Event::MakeGoodAll]).for_each(|&event| apply_event(&mut cooperative, event));
        for _ in 0..2 {
            let closing = cooperative.get_statement(0, None).closing;
            let net_minor = closing.credit_minor + closing.uncollected_minor - closing.debt_minor;
            assert_eq!(net_minor, expected_minor, "events={events:?} closing={closing:?}");
            assert_eq!(cooperative.get_balances_minor([Losses]), [0], "events={events:?}");
            cooperative.call(ClosePeriod { allows_stale_ledger: true, expected_period: None });
            cooperative.restart_office();
        }
    });
}

#[test]
fn sale_costs_the_same_whenever_it_becomes_final() {
    assert_net_credit_in_every_order(Outflow::Sale, 3_000);
}

#[test]
fn transfer_adds_no_credit_whenever_it_becomes_final() {
    assert_net_credit_in_every_order(Outflow::Transfer, 5_000);
}
