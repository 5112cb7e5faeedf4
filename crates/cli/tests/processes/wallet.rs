//! `phone session`, `phone plan` and `phone reserve`.

use serde_json::json;

use crate::cooperative::{Cooperative, wait_until};

#[test]
fn payer_sees_and_stops_a_session() {
    let mut cooperative = Cooperative::create();
    cooperative.start_charger("a");
    cooperative.top_up("a", 50);
    cooperative.pay("a", 20);
    let command = format!("session {}", cooperative.processes["a"].address);
    let sessions = cooperative.run_json(&format!("phone {command}"));
    assert_eq!((&sessions[0]["phase"], &sessions[0]["paid_wh"]), (&json!("charging"), &json!(20_000)));
    cooperative.run_command("phone init -d other office/roster --home-valley s");
    cooperative.assert_failure(&format!("phone -d other {command} --stop"), "did not report on this wallet's account");
    cooperative.assert_failure(&format!("phone {command} --stop --entry 99"), "no such session");
    assert!(cooperative.run_command(&format!("phone {command} --stop")).contains("stopping"));
    let delivered_wh = wait_until("the session has ended", || {
        cooperative.run_command(&format!("phone {command}"));
        cooperative.run_json("phone receipts")[0]["delivered_wh"].as_u64()
    });
    assert_eq!((delivered_wh, cooperative.run_json(&format!("phone {command}"))), (20_000, json!([])));
}

#[test]
fn plan_that_cannot_be_met_is_listed_moves_nothing_and_can_be_cancelled() {
    let mut cooperative = Cooperative::create();
    cooperative.start_charger("a");
    cooperative.top_up("a", 50);
    let tomorrow = jiff::Zoned::now().date().tomorrow().unwrap();
    cooperative.assert_failure(&format!("phone plan b --kwh 40 --date {tomorrow}"), "no credit moves");
    cooperative.pay("a", 1);
    assert_eq!(cooperative.run_json("phone balance")["available"], json!([{ "charger": "a", "amount_wh": 49_000 }]));
    let plans = cooperative.run_json("phone plan --list");
    assert_eq!((&plans[0]["charger"], &plans[0]["outlook"]), (&json!("b"), &json!("late")));
    cooperative.assert_failure("phone plan c --cancel", "no plan for charger=\"c\"");
    assert_eq!(cooperative.run_json("phone plan b --cancel"), json!([]));
}

#[test]
fn one_of_two_stops_can_be_cancelled_and_spare_credit_follows_the_usual_chargers() {
    let mut cooperative = Cooperative::create();
    cooperative.start_charger("a");
    cooperative.top_up("a", 50);
    let dates = [8, 9].map(|day_count| jiff::Zoned::now().date() + jiff::Span::new().days(day_count));
    dates.iter().for_each(|date| _ = cooperative.run_command(&format!("phone plan b --kwh 20 --date {date}")));
    let plans = cooperative.run_json(&format!("phone plan b --cancel --date {}", dates[0]));
    assert_eq!((plans.as_array().unwrap().len(), &plans[0]["unsent_wh"]), (1, &json!(20_000)));
    cooperative.run_command("phone usual-chargers a");
    assert!(cooperative.run_command("phone usual-chargers c").contains("30 kWh moves from a to c by"));
}

#[test]
fn reserve_funds_a_stop_at_once_and_only_once() {
    let mut cooperative = Cooperative::create();
    cooperative.start_charger("b");
    cooperative.top_up("a", 50);
    cooperative.run_command("phone reserve keep --kwh 40");
    assert!(cooperative.run_command("phone top-up request --kwh 40 --output request").contains("40 kWh at the office"));
    cooperative.run_command("office top-up request --kwh 40 --reference reserve --output answer");
    assert!(cooperative.run_command("phone top-up apply answer").contains("Reserve: 40 kWh"));
    let tomorrow = jiff::Zoned::now().date().tomorrow().unwrap();
    assert!(
        cooperative.run_command(&format!("phone plan b --kwh 30 --date {tomorrow}")).contains("office sends 30 kWh")
    );
    assert!(cooperative.run_command("phone reserve request --output draw").contains("30 kWh is needed at b"));
    for expected in ["Granted 30 kWh", "Granted nothing"] {
        assert!(cooperative.run_command("office grant-reserve draw --output answer").contains(expected));
        cooperative.run_command("phone reserve apply answer");
    }
    cooperative.assert_failure("office grant-reserve request --output answer", "reserve-request");
    cooperative.pay("b", 30);
    let balance = cooperative.run_json("phone balance");
    assert_eq!((&balance["reserve_wh"], &balance["total_wh"]), (&json!(10_000), &json!(60_000)));
}
