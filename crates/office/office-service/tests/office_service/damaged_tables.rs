//! Damage to the treasury that leaves its totals equal fails `reconcile` and `close-period`.

use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::money::{ChargeBack, ClosePeriod, CorrectPayout};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Correction;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_price};

/// Each statement, and a part of the discrepancy that it causes. `+ 1 - 2 * x` moves an amount from one row to another.
const DAMAGES: [(&str, &str); 16] = [
    (
        "UPDATE charger_totals SET (spent_wh, delivered_wh) = (spent_wh + 80000 * (1 - 2 * charger),
         delivered_wh + 80000 * (1 - 2 * charger)) WHERE period = 2 AND tariff = 1",
        "charger=\"C0\" has booked_wh=215000, but ledger_wh=135000",
    ),
    (
        "UPDATE charger_totals SET delivered_wh = delivered_wh + 3 - 2 * tariff WHERE period = 2 AND charger = 0",
        "charger_totals",
    ),
    ("UPDATE charger_totals SET session_count = 9 WHERE period = 2", "charger_totals"),
    ("UPDATE tariffs SET payout_minor_per_kwh = 31 WHERE id = 1", "tariffs"),
    ("UPDATE tariffs SET vat_basis_points = 0 WHERE id = 1", "tariffs"),
    ("UPDATE former_host_earnings SET sold_wh = sold_wh / 2", "former_host_earnings"),
    ("UPDATE payout_corrections SET charger = 1", "payout_corrections"),
    ("UPDATE payables SET amount_minor = amount_minor + 1 - 2 * charger", "payables"),
    ("UPDATE sessions SET cost_minor = cost_minor + 3 - 2 * tariff WHERE period = 2 AND charger = 0", "sessions"),
    ("UPDATE sessions SET driver = 1 - driver WHERE period = 2 AND tariff = 1", "sessions"),
    ("UPDATE sessions SET start_time = 0 WHERE period = 2", "sessions"),
    ("UPDATE driver_totals SET cost_minor = cost_minor + 1 - 2 * driver WHERE period = 2", "driver_totals"),
    ("UPDATE credit SET credit_minor = credit_minor + 1 - 2 * driver", "credit"),
    (
        "DROP TRIGGER refuse_update_journal; UPDATE journal SET amount_minor = 1 WHERE period = 2 AND kind = 'top-up'",
        "table journal",
    ),
    ("UPDATE receivables SET member = 'M0'", "credit"),
    (
        "UPDATE payments SET (amount_minor, value_minor) = (amount_minor + 7 - 2 * id, value_minor + 7 - 2 * id) WHERE id > 2",
        "payments",
    ),
];

/// Members 0 and 1 use chargers 0 and 1, in a closed period and in the open one.
fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    for period in 1..=2 {
        for index in 0..2 {
            cooperative.buy_credit(index, ChargerId::from_index(index), &format!("P{period}{index}"), "40.00");
            cooperative.charge_car(index, index, if period == 1 { 30_000 } else { 100_000 });
        }
        cooperative.spread_updates();
        if period == 1 {
            cooperative.call(ClosePeriod::default());
        }
    }
    cooperative.call(build_price(50, 35));
    cooperative.charge_car(0, 0, 5_000);
    cooperative.spread_updates();
    cooperative.call(ChargeBack { reference: "P11".into() });
    let correction = Correction { reference: "RENT".into(), reason: "rent".into() };
    cooperative.call(CorrectPayout { charger: "C0".into(), amount_minor: 500, correction });
    cooperative.import_names("New");
    cooperative
}

#[test]
fn damage_that_leaves_the_totals_equal_is_a_discrepancy() {
    DAMAGES.into_par_iter().for_each(|(sql, expected_text)| {
        let cooperative = create_cooperative();
        assert!(cooperative.reconcile_books().is_balanced);
        let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
        database.execute_batch(sql).unwrap();
        assert!(database.changes() > 0, "{sql}");
        for _ in 0..2 {
            let texts = Vec::from_iter(cooperative.reconcile_books().discrepancies.iter().map(ToString::to_string));
            assert!(texts.iter().any(|text| text.contains(expected_text)), "{sql}: {texts:?}");
            cooperative.call(RunDuties);
        }
        cooperative.assert_refusal(ClosePeriod::default(), "balance");
    });
}
