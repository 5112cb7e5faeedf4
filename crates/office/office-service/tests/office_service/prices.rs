//! Which price applies, and what a statement shows of it.

use cowbridge_office_service::founding::{Founding, found_office};
use cowbridge_office_service::money::{ChargeBack, ClosePeriod};
use cowbridge_office_service::prices::SetPrice;
use cowbridge_protocol::ChargerId;
use cowbridge_runtime::{FileFormat, RosterFile};
use cowbridge_treasury::Account::{Chargebacks, PrepaidCredit};

use crate::cooperative::{Cooperative, build_price, create_office_directory, read_seed};

#[test]
fn replaced_first_price_values_no_earlier_payment() {
    let cooperative = Cooperative::new(1);
    cooperative.call(SetPrice { effective_time: Some(cooperative.advance_time(0) - 3_600), ..build_price(50, 30) });
    cooperative.import_dated_payments("A,M0,100.00,2026-12-01");
    assert_eq!(cooperative.get_statement(0, None).payments[0].amount_wh, 200_000);
}

#[test]
fn first_price_values_an_earlier_chargeback() {
    for is_priced_first in [true, false] {
        let mut cooperative = Cooperative::new(1);
        let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
        database.execute_batch("DELETE FROM tariffs; DELETE FROM entered_rows").unwrap();
        cooperative.try_collect(0, ChargerId(5)).unwrap();
        cooperative.try_top_up(0, &[(ChargerId(5), 100_000)], "A").unwrap();
        if is_priced_first {
            cooperative.call(build_price(40, 30));
        }
        cooperative.call(ChargeBack { reference: "A".into() });
        cooperative.call(build_price(40, 30));
        cooperative.spread_updates();
        assert_eq!(cooperative.get_balances_minor([PrepaidCredit, Chargebacks]), [-4_000, 4_000]);
        cooperative.call(ClosePeriod::default());
        assert!(cooperative.reconcile_books().is_balanced, "is_priced_first={is_priced_first}");
    }
}

#[test]
fn late_close_sets_the_price_of_the_delivered_energy_from_its_period_on() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.call(build_price(70, 30));
    cooperative.buy_credit(0, ChargerId(0), "B", "70.00");
    let sequence = cooperative.start_session(0, 0, 100_000);
    cooperative.spread_updates();
    cooperative.call(ClosePeriod::default());
    cooperative.close_session(0, sequence, 1_000);
    cooperative.spread_updates();
    let get_price = |period| cooperative.get_statement(0, period).sessions[0].price_minor_per_kwh;
    assert_eq!([Some(1), Some(2), None].map(get_price), [Some(67), Some(40), Some(40)]);
}

/// Entries are dated in minutes since the founding, so otherwise one of them would span a change of rates at midnight.
#[test]
fn ledger_minutes_start_at_whole_minutes() {
    let root = tempfile::tempdir().unwrap();
    let (directory, roster) = (create_office_directory(root.path(), read_seed()), root.path().join("roster.csv"));
    std::fs::write(&roster, "charger_id,valley\nC0,V\nC1,V\nC2,V\nC3,V\n").unwrap();
    found_office(&directory, Founding { roster, ..Founding::default() }, 1_798_761_650).unwrap();
    let network = RosterFile::read(&directory.get_roster_path()).unwrap().build_directory().unwrap();
    assert_eq!(network.get_roster().start_time, 1_798_761_600);
}

#[test]
fn payment_that_is_dated_on_the_day_of_a_scheduled_price_has_that_price() {
    let cooperative = Cooperative::new(1);
    let effective_time =
        "2027-01-05T00:00".parse::<jiff::civil::DateTime>().unwrap().to_zoned(jiff::tz::TimeZone::system());
    cooperative.call(SetPrice {
        effective_time: Some(effective_time.unwrap().timestamp().as_second()),
        ..build_price(50, 30)
    });
    cooperative.import_dated_payments("A,M0,10,2027-01-04\nB,M0,10,2027-01-05");
    let payments = cooperative.get_statement(0, None).payments;
    assert_eq!(Vec::from_iter(payments.iter().map(|payment| payment.amount_wh)), [25_000, 20_000]);
}
