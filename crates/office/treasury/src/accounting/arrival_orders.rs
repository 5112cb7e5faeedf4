//! Books one member's random records, entries and decisions in several orders of arrival, and compares the books.

use std::collections::BTreeMap;

use cowbridge_protocol::{ChargerId, DriverId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::accounting::payments::{Payment, PaymentKind};
use crate::accounting::sales::Session;
use crate::{
    Account, ForgivenDebts, Grant, Grants, Journal, Members, Payments, Payouts, Periods, Positions, Result, Reversals,
    Sales, SurplusCredit, Treasury,
};

/// The environment variable `SEED_COUNT` overrides it.
const DEFAULT_SEED_COUNT: u64 = 200;
const ORDER_COUNT: u64 = 4;
const DRIVER: DriverId = DriverId(0);
const FIXTURE_SQL: &str = "
    INSERT INTO members (member_id, name, driver) VALUES ('M', 'Name', 0);
    INSERT INTO balances (driver) VALUES (0);
    INSERT INTO tariffs (code, decimal_places, price_minor_per_kwh, payout_minor_per_kwh, vat_basis_points, effective_time)
    VALUES ('CHF', 2, 40, 30, 810, 0), ('CHF', 2, 57, 30, 260, 300), ('CHF', 2, 33, 30, 810, 600);
    INSERT INTO chargers (charger, name, valley, standing, held_length, final_length)
    VALUES (0, 'C0', 'V', 'good', 0, 0), (1, 'C1', 'V', 'good', 0, 0), (2, 'C2', 'V', 'good', 0, 0)";

/// A payment or a make-good. Its grant has the number `record`.
#[derive(Clone, Copy)]
struct Purchase {
    record: u32,
    kind: PaymentKind,
    amount_wh: i64,
    value_minor: i64,
    repaid_minor: i64,
    time: i64,
}

#[derive(Clone, Copy)]
enum Input {
    Payment(Purchase),
    Grant(Purchase),
    Chargeback(Purchase),
    Session(Session),
    Close(Session),
    Dispute(Session, Purchase),
    DisputeRefund(Purchase),
    /// The office's latest assessment, which replaces the previous one.
    ForgivenWh(i64),
    InDoubtWh(i64),
    SurplusWh(i64),
    Closure,
    Settlement {
        is_forfeited: bool,
    },
}

/// Each input with the indexes of the earlier ones that must arrive before it.
#[derive(Default)]
struct History(Vec<(Input, Vec<usize>)>);

impl History {
    fn push_input(&mut self, input: Input, dependencies: &[usize]) -> usize {
        self.0.push((input, dependencies.into()));
        self.0.len() - 1
    }

    fn generate(random: &mut ChaCha8Rng) -> Self {
        let mut history = Self::default();
        for record in 1..random.random_range(2..6) {
            let kind = *[PaymentKind::Bank, PaymentKind::Desk, PaymentKind::MakeGood].choose(random).unwrap();
            let repaid_minor = if kind == PaymentKind::Bank { *[0, 0, 700].choose(random).unwrap() } else { 0 };
            let purchase = Purchase { kind, repaid_minor, ..generate_purchase(random, 2 * record, 60_000) };
            let indexes = [Input::Payment, Input::Grant].map(|input| history.push_input(input(purchase), &[]));
            if kind != PaymentKind::MakeGood && random.random_bool(0.25) {
                history.push_input(Input::Chargeback(purchase), &indexes);
            }
        }
        let mut delivered_wh = 0;
        for sequence in 0..random.random_range(1..8) {
            delivered_wh += history.push_session(random, sequence);
        }
        for input in [Input::ForgivenWh, Input::InDoubtWh, Input::SurplusWh] {
            if random.random_bool(0.4) {
                let index = history.push_input(input(random.random_range(0..=delivered_wh)), &[]);
                history.push_input(input(random.random_range(0..=delivered_wh)), &[index]);
            }
        }
        if random.random_bool(0.6) {
            let mut index = history.push_input(Input::Closure, &[]);
            for _ in 0..random.random_range(0..3) {
                index = history.push_input(Input::Settlement { is_forfeited: random.random_bool(0.3) }, &[index]);
            }
        }
        history
    }

    /// Returns the delivered energy.
    fn push_session(&mut self, random: &mut ChaCha8Rng, sequence: u32) -> i64 {
        let (paid_wh, start_time) = (random.random_range(2..40_000), 100 * random.random_range(0..9));
        let (charger, tariff) = (ChargerId(random.random_range(0..3)), 1 + start_time as u32 / 300);
        let (returned_wh, duration_minutes) = (None, None);
        let open =
            Session { charger, sequence, driver: DRIVER, start_time, paid_wh, tariff, returned_wh, duration_minutes };
        let index = self.push_input(Input::Session(open), &[]);
        let returned_wh = random.random_bool(0.8).then(|| random.random_range(0..paid_wh - 1));
        if returned_wh.is_some() {
            self.push_input(Input::Close(Session { returned_wh, duration_minutes: Some(1), ..open }), &[index]);
        }
        let delivered_wh = i64::from(paid_wh - returned_wh.unwrap_or(0));
        if random.random_bool(0.3) {
            let make_good = generate_purchase(random, 2 * sequence + 1, delivered_wh);
            let make_good = Purchase { time: start_time + 1 + make_good.time, ..make_good };
            let index = self.push_input(Input::Dispute(open, make_good), &[index]);
            self.push_input([Input::Grant, Input::DisputeRefund].choose(random).unwrap()(make_good), &[index]);
        }
        delivered_wh
    }

    /// Appends inputs to `order` at random until it has `length`.
    fn extend_order(&self, random: &mut ChaCha8Rng, order: &mut Vec<usize>, length: usize) {
        while order.len() < length {
            let is_ready =
                |index: &usize| !order.contains(index) && self.0[*index].1.iter().all(|other| order.contains(other));
            order.push(*Vec::from_iter((0..self.0.len()).filter(is_ready)).choose(random).unwrap());
        }
    }
}

fn generate_purchase(random: &mut ChaCha8Rng, record: u32, max_wh: i64) -> Purchase {
    let amount_wh = random.random_range(1..=max_wh);
    let value_minor = amount_wh * [33, 40, 57].choose(random).unwrap() / 1_000;
    let time = random.random_range(0..900);
    Purchase { record, kind: PaymentKind::MakeGood, amount_wh, value_minor, repaid_minor: 0, time }
}

struct Office<'a> {
    treasury: &'a Treasury,
    surplus_wh: i64,
    /// That of the arrival.
    time: i64,
}

impl Office<'_> {
    fn insert_payment(&self, purchase: Purchase) -> Result<Payment> {
        let Purchase { record, kind, amount_wh, value_minor, repaid_minor, time } = purchase;
        let amount_minor = if kind == PaymentKind::MakeGood { 0 } else { value_minor + repaid_minor };
        let payment = Payment::new(kind, &format!("P{record}"), &Members::new(self.treasury).get_member("M")?, time);
        let payment = Payment { amount_minor, value_minor, amount_wh, ..payment };
        Payments::new(self.treasury).insert_payment(payment, kind.get_source(), time)
    }

    fn find_payment(&self, purchase: Purchase) -> Result<Option<Payment>> {
        Ok(Payments::new(self.treasury).list_payments(&format!("P{}", purchase.record))?.pop())
    }

    fn find_grant(&self, purchase: Purchase) -> Result<Option<Grant>> {
        self.treasury.find_row("SELECT * FROM grants WHERE record = ?", [purchase.record])
    }

    fn match_grant(&self, purchase: Purchase) -> Result<()> {
        match (self.find_grant(purchase)?, self.find_payment(purchase)?) {
            (Some(grant), Some(payment)) => Grants::new(self.treasury).match_grant(&grant, &payment, self.time),
            (Some(grant), None) => Grants::new(self.treasury).credit_unmatched_grant(grant, self.time).map(drop),
            (None, _) => Ok(()),
        }
    }

    fn reverse_payment(&self, purchase: Purchase, kind: &str) -> Result<()> {
        let (payment, reversals) = (self.find_payment(purchase)?.unwrap(), Reversals::new(self.treasury, self.time));
        reversals.reverse_payment(&payment, kind, purchase.kind.get_source(), &payment.reference).map(drop)
    }

    fn store_input(&mut self, input: Input) -> Result<()> {
        let (treasury, time) = (self.treasury, self.time);
        match input {
            Input::Payment(purchase) => self.insert_payment(purchase).and_then(|_| self.match_grant(purchase))?,
            Input::Grant(purchase) => {
                let sql = "INSERT INTO grants (record, driver, amount_wh, kind, period) VALUES (?, 0, ?, 'top-up', 1)";
                treasury.execute(sql, (purchase.record, purchase.amount_wh))?;
                self.match_grant(purchase)?;
            }
            Input::Chargeback(purchase) => self.reverse_payment(purchase, "charged back")?,
            Input::DisputeRefund(purchase) => self.reverse_payment(purchase, "refunded")?,
            Input::Session(session) => Sales::new(treasury).value_sales(&[session], &[], time)?,
            Input::Close(session) => Sales::new(treasury).value_sales(&[], &[session], time)?,
            Input::Dispute(Session { charger, sequence, paid_wh, .. }, make_good) => {
                let row = (charger, sequence, make_good.amount_wh, self.insert_payment(make_good)?.id, paid_wh);
                treasury.execute("INSERT INTO disputes VALUES ('C' || ?, ?, 0, 0, '', '', ?, ?, ?)", row)?;
                Positions::new(treasury).mark_driver(DRIVER)?;
            }
            Input::ForgivenWh(energy_wh) => _ = treasury.execute("UPDATE balances SET forgiven_wh = ?", [energy_wh])?,
            Input::InDoubtWh(energy_wh) => {
                _ = treasury.execute("UPDATE balances SET written_off_wh = ?", [energy_wh])?
            }
            Input::SurplusWh(energy_wh) => self.surplus_wh = energy_wh,
            Input::Closure => _ = treasury.execute("UPDATE balances SET is_closed = 1", [])?,
            Input::Settlement { is_forfeited } => {
                _ = Reversals::new(treasury, time).refund_account("M", is_forfeited)?
            }
        }
        Ok(())
    }

    fn refresh_books(&self) -> Result<()> {
        let surplus_wh = BTreeMap::from([((DRIVER, ChargerId(0)), self.surplus_wh)]);
        SurplusCredit::new(self.treasury).store_surplus_credit(surplus_wh, BTreeMap::new(), Vec::new())?;
        ForgivenDebts::new(self.treasury).book_forgiven_debts(self.time)?;
        Positions::new(self.treasury).update_positions(self.time)
    }

    /// Also pays all refunds.
    fn close_period(&self) -> Result<()> {
        self.refresh_books()?;
        let ids = Vec::from_iter(Payouts::new(self.treasury).list_payables()?.iter().map(|payable| payable.id));
        Payouts::new(self.treasury).mark_paid(&ids, "ORDER", self.time)?;
        self.treasury.execute("INSERT INTO periods SELECT 1, 0, * FROM totals", []).map(drop)
    }

    /// Asserts that the member's accounts equal their subledgers.
    fn describe_books(&self, seed: u64) -> Result<String> {
        let period = Periods::new(self.treasury).resolve_period(None)?;
        let balances = Journal::new(self.treasury).list_account_balances(period)?;
        let sql = "SELECT -credit_minor, -written_off_minor, overdraft_minor,
                          (SELECT coalesce(sum(amount_minor), 0) FROM receivables),
                          (SELECT -coalesce(sum(amount_minor), 0) FROM payables WHERE file_id IS NULL) FROM credit";
        let subledgers_minor: (i64, i64, i64, i64, i64) = self.treasury.query_row(sql, [])?;
        let accounts = {
            use Account::*;
            [PrepaidCredit, WrittenOffCredit, Overdrafts, Chargebacks, RefundsOwed]
        };
        let accounts_minor = accounts.map(|account| balances[account as usize].closing_minor);
        assert_eq!(accounts_minor, <[i64; 5]>::from(subledgers_minor), "seed={seed}");
        let sql = "SELECT state ->> '$.lots' FROM credit
                   UNION ALL SELECT json_array(sequence, cost_minor, vat_minor, returned_minor, price_minor_per_kwh, lots) FROM sessions
                   UNION ALL SELECT json_array(reference, sum(amount_minor)) FROM payables GROUP BY reference HAVING sum(amount_minor) != 0";
        Ok(format!("{balances:?} {:?}", self.treasury.query_rows::<String>(sql, [])?))
    }
}

fn check_history(treasury: &Treasury, seed: u64) -> Result<()> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (history, mut closed_order) = (History::generate(&mut random), Vec::new());
    // What a closed period has booked and paid is an input itself, so all orders share it.
    let closed_count = if random.random() { random.random_range(0..history.0.len()) } else { 0 };
    history.extend_order(&mut random, &mut closed_order, closed_count);
    let mut expected = None;
    for order_index in 0..ORDER_COUNT {
        let mut order = closed_order.clone();
        history.extend_order(&mut random, &mut order, history.0.len());
        treasury.begin_transaction()?;
        let mut office = Office { treasury, surplus_wh: 0, time: 0 };
        for (step, &index) in order.iter().enumerate() {
            office.time += if step < closed_count { 40 } else { random.random_range(0..80) };
            office.store_input(history.0[index].0)?;
            if step + 1 == closed_count {
                office.close_period()?;
            } else if step < closed_count || step + 1 == order.len() || random.random() {
                office.refresh_books()?;
            }
        }
        let books = office.describe_books(seed)?;
        treasury.end_transaction(false)?;
        assert_eq!(&books, expected.get_or_insert_with(|| books.clone()), "seed={seed} order_index={order_index}");
    }
    Ok(())
}

#[test]
fn books_are_the_same_in_every_order_of_arrival() {
    let seed_count = std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    Vec::from_iter(0..seed_count).par_chunks(50).for_each(|seeds| {
        let directory = tempfile::tempdir().unwrap();
        let treasury = Treasury::create(&directory.path().join("treasury")).unwrap();
        treasury.write_atomically(|| treasury.execute_batch(FIXTURE_SQL)).unwrap();
        seeds.iter().for_each(|&seed| check_history(&treasury, seed).unwrap());
    });
}
