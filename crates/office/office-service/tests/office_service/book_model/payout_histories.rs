//! Wrong clocks, the treasurer's decisions, open sessions, late sales, changes of hosts and closes in random order. After
//! each step, each payee's earnings and the amounts in the alarms equal those of [`PayoutModel`].

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use cowbridge_ledger::{LogState, PostingKind};
use cowbridge_office_service::duties::RunDuties;
use cowbridge_office_service::imports::ImportChargers;
use cowbridge_office_service::lookup::ListChargers;
use cowbridge_office_service::money::ClosePeriod;
use cowbridge_office_service::reports::ListPayouts;
use cowbridge_office_service::retirement::{DecideLateSales, ListLateSales};
use cowbridge_office_service::validators::SetAutomaticPlans;
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::{ChargerId, Claim, RecordNumber};
use cowbridge_treasury::{DAY_S, LateSaleState, format_decimal};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::payout_model::{PayoutModel, Sale};
use super::{STEP_GAP_S, list_seeds};
use crate::cooperative::{Cooperative, build_file, build_price};
use crate::late_sales::retire_charger;
use crate::payout_audit::audit_database;
use crate::signed_pricing::{build_sales_decision, list_questions};
use crate::tariffs::{HOUR_S, build_host_rate, buy_at_charger};

const CHARGERS: [usize; 2] = [4, 5];
/// An unenrolled phone, which carries the last entries of the retired charger.
const SPARE_PHONE: usize = 1;

type Step = (&'static str, usize, fn(&mut History));

const STEPS: &[Step] = list_steps! {
    start_session: 10,
    close_session: 5,
    synchronize: 6,
    change_base_rate: 3,
    change_own_rate: 4,
    hand_over_charger: 3,
    take_earnings: 2,
    rename_host: 2,
    decide_sales: 6,
    close_period: 3,
    retire_charger: 1,
    accept_late_sales: 2,
};

struct History {
    cooperative: Cooperative,
    model: PayoutModel,
    random: ChaCha8Rng,
    /// The present name of each host.
    payees: Vec<String>,
    /// By charger: the payee, and the first entry of their tenure.
    tenures: BTreeMap<usize, (String, u32)>,
    /// Of the top-ups, and of the replacement of the credit at the retired charger.
    grant_times: Vec<i64>,
    last_top_up: RecordNumber,
    name_count: usize,
    is_retired: bool,
    closed_periods: Vec<String>,
    trace: Vec<String>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut cooperative = Cooperative::new(2);
        cooperative.call(SetAutomaticPlans { is_automatic: false });
        cooperative.advance_time(35 * DAY_S);
        cooperative.call(build_price(40, 25));
        let base_rates = vec![(0, Some(30)), (cooperative.advance_time(0), Some(25))];
        let grant_times = vec![cooperative.advance_time(5 * DAY_S)];
        // A wallet that knows any host's rate signs its date.
        cooperative.call(build_host_rate("Member host 0", Some(10)));
        cooperative.call(ImportChargers(build_file("charger_id,payee,first_entry\nC4,Host 0,0\nC5,Host 0,0")));
        for charger in CHARGERS {
            cooperative.buy_credit(0, ChargerId(charger as u32), &format!("R{charger}"), "200.00");
        }
        let last_top_up = cooperative.phones[0].request_top_up(1_000, 0).last_record.unwrap();
        cooperative.spread_updates();
        cooperative.advance_time(5 * DAY_S);
        Self {
            cooperative,
            model: PayoutModel { base_rates, ..PayoutModel::default() },
            random: ChaCha8Rng::seed_from_u64(seed),
            payees: (0..3).map(|host| format!("Host {host}")).collect(),
            tenures: CHARGERS.map(|charger| (charger, ("Host 0".into(), 0))).into(),
            grant_times,
            last_top_up,
            name_count: 0,
            is_retired: false,
            closed_periods: Vec::new(),
            trace: Vec::new(),
        }
    }

    fn choose_charger(&mut self) -> usize {
        *CHARGERS.choose(&mut self.random).unwrap()
    }

    fn choose_running_charger(&mut self) -> usize {
        if self.is_retired { 4 } else { self.choose_charger() }
    }

    fn choose_other_payee(&mut self, charger: usize) -> String {
        self.payees.iter().filter(|it| **it != self.tenures[&charger].0).choose(&mut self.random).unwrap().clone()
    }

    fn get_log_state(&self, charger: usize) -> &LogState {
        let replica = self.cooperative.chargers[charger].get_node().get_replica();
        replica.get_checked_state(ChargerId(charger as u32)).unwrap()
    }

    /// One of the two clocks may be wrong. An error of 30 days gives an impossible date.
    fn start_session(&mut self) {
        let (charger, billed_kwh) = (self.choose_running_charger(), self.random.random_range(1..20));
        let error_s =
            *[0, 3 * HOUR_S, -3 * HOUR_S, -20 * HOUR_S, -3 * DAY_S, -30 * DAY_S].choose(&mut self.random).unwrap();
        let mut errors_s = [0, error_s];
        errors_s.shuffle(&mut self.random);
        let phone = self.cooperative.clear_relay_cache(0);
        self.cooperative.visit_office(0);
        let terms = buy_at_charger(&mut self.cooperative, 0, charger, 1_000 * billed_kwh as u32, errors_s).unwrap();
        self.cooperative.phones[0] = phone;
        let times = [errors_s[1], errors_s[0]].map(|error_s| (self.cooperative.advance_time(0) + error_s) / 60 * 60);
        let payee = self.tenures[&charger].0.clone();
        let sale = Sale { charger, sequence: terms.sequence, payee, times, billed_kwh, ..Sale::default() };
        self.trace.push(format!("  errors_s={errors_s:?} {sale:?}"));
        self.model.sales.push(sale);
    }

    fn close_session(&mut self) {
        let charger = self.choose_running_charger();
        let sessions = self.get_log_state(charger).list_open_sessions().to_vec();
        let Some(session) = sessions.choose(&mut self.random) else { return };
        let delivered_wh = 1_000 * self.random.random_range(0..=session.paid_wh / 1_000);
        self.trace.push(format!("  charger={charger} sequence={} delivered_wh={delivered_wh}", session.sequence));
        self.cooperative.close_session(charger, session.sequence, delivered_wh);
    }

    fn synchronize(&mut self) {
        self.cooperative.spread_updates_among(0..6 - usize::from(self.is_retired));
    }

    fn change_base_rate(&mut self) {
        let rate = self.random.random_range(10..40);
        self.cooperative.call(build_price(40, rate));
        self.model.base_rates.push((self.cooperative.advance_time(0), Some(rate.into())));
        self.trace.push(format!("  {:?}", self.model.base_rates.last()));
    }

    fn change_own_rate(&mut self) {
        let charger = self.choose_charger();
        let (payee, rate) = (&self.tenures[&charger].0, Some(self.random.random_range(10..46)).filter(|&it| it < 40));
        self.cooperative.call(build_host_rate(payee, rate));
        let change = (self.cooperative.advance_time(0) / 60 * 60, rate.map(i64::from));
        self.trace.push(format!("  payee={payee} {change:?}"));
        self.model.own_rates.entry(payee.clone()).or_default().push(change);
    }

    /// The new host's first entry may precede sales that are booked or decided.
    fn hand_over_charger(&mut self) {
        let charger = self.choose_charger();
        let (payee, length) = (self.choose_other_payee(charger), self.get_log_state(charger).get_length());
        let closed_sales = self.model.sales.iter().filter(|sale| sale.charger == charger && sale.closed_rate.is_some());
        let min_entry = closed_sales.map(|sale| sale.sequence + 1).fold(self.tenures[&charger].1, u32::max);
        let first_entry = self.random.random_range(min_entry..=length);
        self.import_rows(&format!("C{charger},{payee},{first_entry},,\n"));
        for sale in self.model.sales.iter_mut().filter(|sale| sale.charger == charger && sale.sequence >= first_entry) {
            sale.payee = payee.clone();
        }
        self.tenures.insert(charger, (payee, first_entry));
    }

    fn import_rows(&mut self, rows: &str) {
        self.trace.push(format!("  {rows:?}"));
        let text = format!("charger_id,payee,first_entry,takes_earnings,is_renamed\n{rows}");
        self.cooperative.call(ImportChargers(build_file(&text)));
    }

    fn move_earnings(&mut self, chargers: &[usize], payee: &str, is_renamed: &str) {
        let mut rows = String::new();
        for &charger in chargers {
            let length = self.get_log_state(charger).get_length();
            rows += &format!("C{charger},{payee},{length},yes,{is_renamed}\n");
            let (former_payee, _) = self.tenures.insert(charger, (payee.into(), length)).unwrap();
            let sales =
                self.model.sales.iter_mut().filter(|sale| sale.charger == charger && sale.payee == former_payee);
            sales.filter(|sale| sale.closed_rate.is_none()).for_each(|sale| sale.payee = payee.into());
        }
        self.import_rows(&rows);
    }

    fn take_earnings(&mut self) {
        let charger = self.choose_charger();
        let payee = self.choose_other_payee(charger);
        self.move_earnings(&[charger], &payee, "no");
    }

    /// A new name takes all of a host's chargers. It is another host if the former name gets one of two back.
    fn rename_host(&mut self) {
        let charger = self.choose_charger();
        let former_payee = self.tenures[&charger].0.clone();
        let chargers = Vec::from_iter(CHARGERS.into_iter().filter(|it| self.tenures[it].0 == former_payee));
        let mut payee = former_payee.clone();
        for _ in 0..self.random.random_range(1..=2) {
            self.name_count += 1;
            payee = format!("Name {}", self.name_count);
            self.move_earnings(&chargers, &payee, "yes");
            let rates = self.model.own_rates.get(&former_payee).cloned().unwrap_or_default();
            self.model.own_rates.insert(payee.clone(), rates);
            self.model.remove_lapsed_amounts();
        }
        if chargers.len() == 2 && self.random.random() {
            self.move_earnings(&[4], &former_payee, "");
            self.model.own_rates.remove(&payee);
        } else {
            self.payees.retain(|it| *it != former_payee);
        }
        self.payees.push(payee);
    }

    /// Returns the reference in the alarm that states the model's amounts for the sales at `indexes`.
    fn find_reference(&self, indexes: &[usize]) -> String {
        let Sale { charger, sequence, .. } = self.model.sales[*indexes.last().unwrap()];
        let [charger_due, driver_due] = self.model.sum_due_minor(indexes).map(|it| format_decimal(it, 2));
        let expected = format!("due {charger_due} more if the charger's clock was right, and {driver_due} more if");
        let questions = list_questions(&self.cooperative);
        let prefix = format!("SALES-{charger}-{sequence}-");
        let question = questions.iter().find(|(reference, _)| format!("{reference}-").starts_with(&prefix));
        let question = question.filter(|(_, message)| message.contains(&expected));
        question.unwrap_or_else(|| panic!("no alarm for {prefix} has {expected:?}: {questions:?}")).0.clone()
    }

    fn decide_sales(&mut self) {
        let Some(((charger, _), indexes)) = self.model.list_questions().into_iter().choose(&mut self.random) else {
            return;
        };
        let [charger_minor, driver_minor] = self.model.sum_due_minor(&indexes);
        let amount_minor =
            *[charger_minor, driver_minor, (charger_minor + driver_minor) / 2].choose(&mut self.random).unwrap();
        let reference = self.find_reference(&indexes);
        self.trace.push(format!("  reference={reference} amount_minor={amount_minor} indexes={indexes:?}"));
        for _ in 0..self.random.random_range(1..=2) {
            self.cooperative.call(build_sales_decision(&format!("C{charger}"), &reference, amount_minor as i32));
        }
        self.model.decide_sales(&indexes, amount_minor);
    }

    fn close_period(&mut self) {
        self.accept_late_sales();
        self.synchronize();
        self.read_arrivals();
        let (cooperative, close) =
            (&self.cooperative, ClosePeriod { allows_stale_ledger: true, expected_period: None });
        if self.is_retired {
            // `Cooperative::call` would audit at the retired charger too, which gets no records.
            cooperative.service.as_ref().unwrap().call(Actor::Shell, close).unwrap();
            let report = audit_database(cooperative, &cooperative.get_directory().get_database_path());
            assert!(report.discrepancies.is_empty(), "{:#?}", report.discrepancies);
        } else {
            cooperative.call(close);
        }
        self.model.close_period();
        self.closed_periods.push(self.cooperative.export_period(self.closed_periods.len() as u32 + 1));
    }

    /// The entries of C5 that are not final reach the office after its retirement.
    fn retire_charger(&mut self) {
        self.start_session();
        self.cooperative.plug_in(SPARE_PHONE, 5, 0);
        retire_charger(&mut self.cooperative);
        self.grant_times.push(self.cooperative.advance_time(0));
        self.read_arrivals();
        self.is_retired = true;
        self.cooperative.plug_in(SPARE_PHONE, 0, 0);
        (0..2).for_each(|_| self.synchronize());
    }

    fn accept_late_sales(&mut self) {
        if self.cooperative.call(ListLateSales).iter().any(|sale| sale.state == LateSaleState::Open) {
            self.cooperative.call(DecideLateSales { charger: "C5".into(), sequence: None, is_accepted: true });
        }
    }

    /// Takes only final lengths and accepted entries from the office.
    fn read_arrivals(&mut self) {
        self.cooperative.call(RunDuties);
        let (rows, mut late_sales) = (self.cooperative.call(ListChargers), self.cooperative.call(ListLateSales));
        late_sales.retain(|sale| sale.state == LateSaleState::Accepted);
        for charger in CHARGERS {
            let (log, node) = (ChargerId(charger as u32), self.cooperative.chargers[charger].get_node());
            let name = format!("C{charger}");
            let late_sales = late_sales.iter().filter(|sale| sale.charger == name);
            // An accepted sale implies the closes before it.
            let final_length = rows.iter().find(|row| row.name == name).unwrap().final_length;
            let length = late_sales.clone().map(|sale| sale.sequence + 1).fold(final_length, u32::max);
            let claim = Claim { length, hash: node.get_replica().get_hash(log, length).unwrap() };
            // By payment: the billed energy, and an index into `grant_times` for the newest cited grant.
            let (mut payments, mut grant_index) = (BTreeMap::new(), 0);
            assert!(node.replay_claim(&LogState::new(log), claim, |entry| {
                for posting in entry.postings {
                    match posting.kind {
                        PostingKind::Deposit { record, .. } => grant_index |= usize::from(record > self.last_top_up),
                        PostingKind::Payment { amount_wh } => {
                            payments.insert(entry.sequence, (i64::from(amount_wh), grant_index));
                        }
                        PostingKind::Close { payment_sequence, returned_wh, .. } => {
                            payments.get_mut(&payment_sequence).unwrap().0 -= i64::from(returned_wh)
                        }
                        _ => {}
                    }
                }
            }));
            late_sales.for_each(|it| payments.get_mut(&it.sequence).unwrap().0 = it.delivered_wh.unwrap_or(it.paid_wh));
            for index in 0..self.model.sales.len() {
                let sale = &mut self.model.sales[index];
                if let Some(&(billed_wh, grant_index)) =
                    payments.get(&sale.sequence).filter(|_| sale.charger == charger)
                {
                    sale.billed_kwh = billed_wh / 1_000;
                    self.model.book_sale(index, self.grant_times[grant_index]);
                }
            }
        }
        self.model.remove_lapsed_amounts();
    }

    fn assert_books_equal_model(&mut self) {
        self.read_arrivals();
        let mut earnings_minor = BTreeMap::new();
        for period in 1..=self.closed_periods.len() as u32 + 1 {
            for payout in self.cooperative.call(ListPayouts { period: Some(period) }).1 {
                *earnings_minor.entry(payout.payee.unwrap()).or_default() += payout.payable_minor;
            }
        }
        earnings_minor.retain(|_, amount_minor| *amount_minor != 0);
        assert_eq!(earnings_minor, self.model.compute_earnings_minor(), "{:?}", self.model.sales);
        let questions = self.model.list_questions();
        questions.values().for_each(|indexes| _ = self.find_reference(indexes));
        assert_eq!(list_questions(&self.cooperative).len(), questions.len());
        assert_eq!(self.cooperative.reconcile_books().discrepancies, []);
    }

    fn run_steps(&mut self) {
        let mut steps = Vec::from_iter(STEPS.iter().flat_map(|step| std::iter::repeat_n(step, step.1)));
        steps.shuffle(&mut self.random);
        for &(name, _, run_step) in steps {
            self.cooperative.advance_time(STEP_GAP_S);
            self.trace.push(name.into());
            run_step(self);
            self.assert_books_equal_model();
        }
        self.trace.push("close_period".into());
        self.close_period();
        self.assert_books_equal_model();
        for (period, expected) in (1..).zip(&self.closed_periods) {
            assert_eq!(&self.cooperative.export_period(period), expected, "period={period}");
        }
    }
}

#[test]
fn payouts_equal_the_model_under_wrong_clocks() {
    let has_failed = |&seed: &u64| {
        let mut history = History::new(seed);
        let result = catch_unwind(AssertUnwindSafe(|| history.run_steps()));
        let trace = history.trace.join("\n");
        result
            .inspect_err(|error| eprintln!("{trace}\nseed={seed} has failed: {:?}", error.downcast_ref::<String>()))
            .is_err()
    };
    let failed_seeds: Vec<_> = list_seeds().into_par_iter().filter(has_failed).collect();
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
}
