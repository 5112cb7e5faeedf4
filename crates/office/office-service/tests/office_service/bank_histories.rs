//! Random histories of a simulated bank beside the real office, with overlapping files, two clerks, and
//! restores that lose grants.

use std::collections::{BTreeMap, BTreeSet};

use cowbridge_office_service::bank::*;
use cowbridge_office_service::bank_decisions::*;
use cowbridge_office_service::delivery::DeliverPayments;
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::lookup::SearchPayments;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout, RefundPayment};
use cowbridge_office_service::reports::{ListMakeGoods, ListUnmatchedGrants};
use cowbridge_office_service::restore::{
    ConfirmPayouts, ListHeldPayments, MatchGrant, RecordLostTransfer, ReleasePayments, Resume,
};
use cowbridge_office_service::{Action, Actor, ErrorKind, Execute, Request};
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::banking::TransactionState::{Credited, Doubtful, Duplicate, Itemized, Refunded, Unmatched};
use cowbridge_treasury::banking::{AccountHolder, BankAccount, BankTransactionRow, Transfer, TransferState};
use cowbridge_treasury::{Account, Correction, DAY_S, Discrepancy, Organization};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file};
use crate::simulated_bank::{Movement, MovementKind, SimulatedBank, format_iban};

const MEMBER_COUNT: usize = 3;
const STEP_COUNT: u32 = 180;
/// The environment variable `SEED_COUNT` overrides it.
const DEFAULT_SEED_COUNT: u64 = 6;
/// The name, the date column and the ID column.
const MAPPINGS: [(&str, &str, Option<&str>); 3] =
    [("ids", "booked", Some("id")), ("plain", "booked", None), ("value", "value", None)];

/// The transaction as the clerk saw it, and what the clerk enters.
type Decision = (BankTransactionRow, Vec<Action>);

struct History {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    seed: u64,
    bank: SimulatedBank,
    /// Every transfer that the bank was sent, with its true state.
    transfers: Vec<Transfer>,
    earned_minor: i64,
    /// What each clerk has decided from an earlier look at the list, and not yet entered.
    pending_decisions: [Vec<Decision>; 2],
    seen_states: BTreeSet<&'static str>,
}

/// The members, and then the host. The index is the number of the holder's account.
fn list_holders() -> Vec<AccountHolder> {
    let members = (0..MEMBER_COUNT).map(|member| AccountHolder::Member(format!("M{member}")));
    members.chain([AccountHolder::Host("Member host 0".into())]).collect()
}

fn parse_serial(row: &BankTransactionRow) -> usize {
    row.text.split(' ').next().unwrap().parse().unwrap()
}

impl History {
    fn new(seed: u64) -> Self {
        let cooperative = Cooperative::new(MEMBER_COUNT);
        let organization = Organization { name: "Cooperative".into(), address: "Road".into(), vat_number: None };
        cooperative.call(cowbridge_office_service::money::SetOrganization { organization });
        for (number, holder) in list_holders().into_iter().chain([AccountHolder::Cooperative]).enumerate() {
            cooperative.call(SetBankAccount {
                holder,
                account: BankAccount { iban: format_iban(number), ..Default::default() },
            });
        }
        for (name, date_column, id_column) in MAPPINGS {
            let [id_column, text_column, iban_column] =
                [id_column, Some("text"), Some("iban")].map(|title| title.map(String::from));
            let (date_column, amount_column) = (date_column.into(), "amount".into());
            let mut mapping =
                CsvMapping { date_column, amount_column, id_column, text_column, iban_column, ..Default::default() };
            let other_titles =
                ["booked", "value", "id"].into_iter().filter(|title| !mapping.list_columns().contains(title));
            mapping.ignored_columns = other_titles.map(String::from).collect();
            cooperative.call(SaveBankMapping { name: name.into(), mapping });
        }
        if seed.is_multiple_of(3) {
            cooperative.start_mirror();
        }
        cooperative.back_up_office();
        let (mut bank, random) = (SimulatedBank::default(), ChaCha8Rng::seed_from_u64(seed));
        bank.has_notification_references = seed.is_multiple_of(2);
        let (transfers, earned_minor, pending_decisions, seen_states) = Default::default();
        Self { cooperative, random, seed, bank, transfers, earned_minor, pending_decisions, seen_states }
    }

    /// A request may come too early or too late, but must not fail in any other way.
    fn try_action(&self, action: impl Into<Action>) -> bool {
        self.cooperative.advance_time(1);
        let request = Request { actor: Actor::Shell, is_dry_run: false, action: action.into() };
        let result = self.cooperative.service.as_ref().unwrap().execute(request);
        result.inspect_err(|error| assert_ne!(error.kind, ErrorKind::Internal, "seed={} {error}", self.seed)).is_ok()
    }

    fn import_file(&mut self, text: &str) {
        let mapping = Some(MAPPINGS.choose(&mut self.random).unwrap().0.into());
        self.cooperative.call(ImportBankFile { file: build_file(text), mapping });
    }

    fn list_transactions(&self) -> Vec<BankTransactionRow> {
        let pages =
            (0..).map(|page_index| self.cooperative.call(SearchPayments { text: String::new(), page_index }).0.rows);
        pages.take_while(|rows| !rows.is_empty()).flatten().collect()
    }

    /// Few members and amounts, so that many movements resemble each other.
    fn create_payment(&mut self, member: usize) -> Movement {
        let (amount_minor, quotes_reference) = (2_000 * self.random.random_range(1..4), self.random.random_bool(0.75));
        Movement { kind: MovementKind::Payment, amount_minor, member: Some(member), quotes_reference }
    }

    fn run_bank_step(&mut self) {
        let member = self.random.random_range(0..MEMBER_COUNT);
        match self.random.random_range(0..12) {
            0..5 => {
                let payment = self.create_payment(member);
                self.bank.book_entry(payment);
            }
            5..7 => {
                let payments = Vec::from_iter((member.min(1)..MEMBER_COUNT).map(|member| self.create_payment(member)));
                let total_minor = payments.iter().map(|payment| payment.amount_minor).sum();
                let serials = payments.into_iter().map(|payment| self.bank.add_movement(payment)).collect();
                self.bank.book_entry(Movement::new(MovementKind::Batch(serials), total_minor));
            }
            7..9 => {
                let movements = &self.bank.movements;
                let is_reversible = |&serial: &usize| {
                    movements[serial].kind == MovementKind::Payment
                        && movements.iter().all(|other| other.kind != MovementKind::Reversal(serial))
                };
                if let Some(serial) = (0..movements.len()).filter(is_reversible).choose(&mut self.random) {
                    let payment = movements[serial].clone();
                    self.bank.book_entry(Movement {
                        kind: MovementKind::Reversal(serial),
                        amount_minor: -payment.amount_minor,
                        ..payment
                    });
                }
            }
            9 => self.bank.book_entry(Movement::new(MovementKind::Fee, -35)),
            _ => self.end_day(),
        }
    }

    fn end_day(&mut self) {
        self.bank.day += 1;
        self.cooperative.advance_time(DAY_S);
    }

    fn run_step(&mut self, step: u32) {
        let Self { bank, random, .. } = self;
        let text = match random.random_range(0..120) {
            0..27 => return self.run_bank_step(),
            27..35 if bank.day > 0 => bank.format_statement(random.random_range(0..bank.day), false, random),
            27..45 => bank.format_notification(random),
            45..55 => bank.format_csv(random),
            55..58 => {
                self.cooperative.call(ImportPayments(build_file(&bank.format_payment_list(random))));
                return;
            }
            58..62 => {
                let row =
                    self.list_transactions().into_iter().filter(|row| row.state == Credited).choose(&mut self.random);
                self.try_action(RefundPayment { reference: row.map(|row| row.id).unwrap_or_default() });
                return;
            }
            62..65 => return self.add_payout(step),
            65..72 => return self.pay_transfers(true),
            72..74 => return self.cooperative.back_up_office(),
            74..78 => return self.restore_office(),
            78..96 => return self.move_grants(),
            _ => return self.run_clerk(),
        };
        self.import_file(&text);
    }

    /// Also issues a member's credit, so that later reversals become debts.
    fn add_payout(&mut self, step: u32) {
        let (amount_minor, correction) =
            (901 + step as i32, Correction { reference: format!("R{step}"), reason: "rent".into() });
        self.cooperative.call(CorrectPayout { charger: "C0".into(), amount_minor, correction });
        self.earned_minor += i64::from(amount_minor);
        _ = self.cooperative.try_collect(0, ChargerId(0));
        self.cooperative.back_up_office();
        self.try_action(ClosePeriod { allows_stale_ledger: true, ..Default::default() });
    }

    /// Issues credit with no backup after it, or lets a phone carry grants away or back.
    fn move_grants(&mut self) {
        let phone = self.random.random_range(0..MEMBER_COUNT);
        match self.random.random_range(0..6) {
            0..3 => _ = self.cooperative.try_collect(phone, ChargerId(0)),
            3..5 => _ = self.cooperative.call(DeliverPayments),
            _ => {}
        }
        if self.random.random_bool(0.3) {
            self.cooperative.visit_office(MEMBER_COUNT);
        }
    }

    fn count_grants(&self) -> usize {
        (0..MEMBER_COUNT).map(|member| self.cooperative.get_statement(member, None).grants.len()).sum()
    }

    /// The treasurer matches each grant that lacks a payment, to an uncollected one of its energy if there is one.
    fn match_grants(&mut self) {
        let mut records =
            BTreeSet::from_iter(self.cooperative.call(ListUnmatchedGrants).iter().map(|grant| grant.record));
        for make_good in self.cooperative.call(ListMakeGoods) {
            records.extend(make_good.reference.strip_prefix("RECORD-").map(|number| number.parse::<u64>().unwrap()));
        }
        for member in 0..MEMBER_COUNT {
            for grant in self
                .cooperative
                .get_statement(member, None)
                .grants
                .iter()
                .filter(|grant| records.contains(&grant.record))
            {
                let mut payments = self.cooperative.get_statement(member, None).payments;
                payments.retain(|payment| payment.kind == "bank");
                payments.sort_by_key(|payment| (payment.state != "uncollected", payment.amount_wh != grant.amount_wh));
                let mut references = payments.into_iter().map(|payment| payment.reference);
                if references.any(|reference| {
                    self.try_action(MatchGrant { record: grant.record, reference, repaid_minor: None })
                }) {
                    self.seen_states.insert("matched grant");
                }
            }
        }
    }

    fn pay_transfers(&mut self, allows_failures: bool) {
        for transfer in self.transfers.iter().filter(|transfer| transfer.state == TransferState::Rejected) {
            self.try_action(RejectOrder { order_id: transfer.end_to_end_id.clone(), reason: "no town".into() });
        }
        let writes_off_unmatched = allows_failures && self.random.random();
        self.try_action(Resume { writes_off_unmatched });
        self.try_action(ConfirmPayouts);
        if !self.try_action(CreatePaymentFile { execution_date: None }) {
            return;
        }
        let order_id = self.cooperative.call(ListPaymentFiles { page_index: 0 }).rows.remove(0).file_id;
        for transfer in self.cooperative.call(ListTransfers { order_id }) {
            let (state, signs): (_, &[i64]) = match self.random.random_range(0..4) {
                0 if allows_failures => (TransferState::Rejected, &[]),
                1 if allows_failures => (TransferState::Returned, &[-1, 1]),
                _ => (TransferState::Executed, &[-1]),
            };
            for sign in signs {
                self.bank.book_entry(Movement::new(
                    MovementKind::Transfer(transfer.end_to_end_id.clone()),
                    sign * transfer.amount_minor,
                ));
            }
            self.seen_states.insert(state.into());
            self.transfers.push(Transfer { state, ..transfer });
        }
    }

    fn list_executed_transfers(&self, account_number: usize) -> impl Iterator<Item = &Transfer> {
        let iban = format_iban(account_number);
        self.transfers.iter().filter(move |transfer| transfer.state == TransferState::Executed && transfer.iban == iban)
    }

    fn sum_paid_minor(&self, account_number: usize) -> i64 {
        self.list_executed_transfers(account_number).map(|transfer| transfer.amount_minor).sum()
    }

    /// The treasurer copies the lost transfers from the bank's own list of orders.
    fn restore_office(&mut self) {
        let sources: &[&str] = if self.seed.is_multiple_of(3) { &["backup", "mirror"] } else { &["backup"] };
        let grant_count = self.count_grants();
        self.cooperative.restore_office("office", sources);
        self.seen_states.extend((self.count_grants() < grant_count).then_some("lost grant"));
        self.pending_decisions = Default::default();
        for (number, holder) in list_holders().into_iter().enumerate() {
            for Transfer { file_id, amount_minor, .. } in self.list_executed_transfers(number).cloned() {
                self.try_action(RecordLostTransfer { file_id, holder: holder.clone(), amount_minor });
            }
        }
        self.try_action(Resume { writes_off_unmatched: false });
    }

    /// A clerk knows the truth about a transaction, but compares it only with the candidates that the office shows.
    fn decide_transaction(
        &self,
        row: &BankTransactionRow,
        rows: &[BankTransactionRow],
        makes_mistake: bool,
    ) -> Vec<Action> {
        let (id, movement) = (row.id.clone(), &self.bank.movements[parse_serial(row)]);
        let merge = |original_id: Option<&str>| MergeTransactions {
            ids: vec![row.id.clone()],
            original_id: original_id.map(String::from),
        };
        let assign = |member: usize| AssignTransaction {
            id: row.id.clone(),
            member: format!("M{}", member % MEMBER_COUNT),
            remembers_payer: false,
        };
        match (row.state, &movement.kind, movement.member) {
            (Doubtful, ..) => {
                let is_same =
                    |id: &&str| rows.iter().any(|other| other.id == *id && parse_serial(other) == parse_serial(row));
                match row.candidate_ids.split(' ').find(is_same) {
                    None => vec![SeparateTransactions { ids: vec![id] }.into()],
                    original if makes_mistake => {
                        vec![merge(original).into(), UndoDecision { id }.into(), merge(original).into()]
                    }
                    original => vec![merge(original).into()],
                }
            }
            (Unmatched, MovementKind::Payment, Some(member)) if makes_mistake => {
                vec![assign(member + 1).into(), assign(member).into()]
            }
            (Unmatched, MovementKind::Payment, Some(member)) => vec![assign(member).into()],
            (Unmatched, MovementKind::Reversal(_), _) => {
                let is_reversed = |other: &&BankTransactionRow| {
                    matches!(other.state, Credited | Refunded | Unmatched)
                        && (self.bank.movements[parse_serial(other)].member, -other.amount_minor)
                            == (movement.member, row.amount_minor)
                };
                Vec::from_iter(
                    rows.iter().find(is_reversed).map(|other| LinkDebit { id, target_id: other.id.clone() }.into()),
                )
            }
            (Unmatched, MovementKind::Transfer(order_id), _)
                if !self.cooperative.call(ListTransfers { order_id: order_id.clone() }).is_empty() =>
            {
                vec![if row.amount_minor > 0 {
                    ReturnTransaction { id }.into()
                } else {
                    LinkDebit { id, target_id: order_id.clone() }.into()
                }]
            }
            (Unmatched, MovementKind::Transfer(_) | MovementKind::Fee, _) => {
                vec![DismissTransaction { id, reason: "a fee or a lost file".into() }.into()]
            }
            _ => Vec::new(),
        }
    }

    fn list_decisions(&mut self, mistake_probability: f64) -> Vec<Decision> {
        let (rows, mut decisions) = (self.list_transactions(), Vec::new());
        for row in &rows {
            let makes_mistake = self.random.random_bool(mistake_probability);
            decisions.push((row.clone(), self.decide_transaction(row, &rows, makes_mistake)));
        }
        decisions.retain(|(_, actions)| !actions.is_empty());
        decisions.shuffle(&mut self.random);
        decisions
    }

    fn enter_decisions(&self, decisions: Vec<Decision>) {
        for (BankTransactionRow { id, candidate_ids, .. }, actions) in decisions {
            // The console shows a new preview if the candidates have changed.
            if self.cooperative.call(GetBankTransaction { id }).candidate_ids == candidate_ids {
                actions.into_iter().all(|action| self.try_action(action));
            }
        }
    }

    /// Both clerks work through their own copies of one list, which go stale.
    fn run_clerk(&mut self) {
        let clerk = self.random.random_range(0..2);
        if self.pending_decisions[clerk].is_empty() {
            self.pending_decisions[clerk] = self.list_decisions(0.2);
        }
        let pending = &mut self.pending_decisions[clerk];
        let decisions = pending.split_off(pending.len().saturating_sub(4));
        self.enter_decisions(decisions);
    }

    fn check_invariants(&mut self, step: u32) {
        let (context, mut booked_ids) = (format!("seed={} step={step}", self.seed), BTreeMap::new());
        for row in self.list_transactions() {
            self.seen_states.insert(row.state.into());
            if !matches!(row.state, Doubtful | Duplicate | Itemized) {
                assert_eq!(
                    booked_ids.insert(parse_serial(&row), row.id.clone()),
                    None,
                    "{context}: booked twice: {row:?}"
                );
            }
            if row.state == Credited {
                let expected = self.bank.movements[parse_serial(&row)].member.map(|member| format!("M{member}"));
                assert_eq!(row.member_id, expected, "{context} {row:?}");
            }
        }
        assert!(self.sum_paid_minor(MEMBER_COUNT) <= self.earned_minor, "{context}: the host is paid twice");
        // Statements arrive in any order.
        let mut discrepancies = self.cooperative.reconcile_books().discrepancies;
        discrepancies.retain(|discrepancy| !matches!(discrepancy, Discrepancy::BankBalance(_)));
        assert_eq!(discrepancies, [], "{context}");
    }

    /// Imports every statement, and decides everything.
    fn catch_up(&mut self) {
        self.end_day();
        for day in 0..self.bank.day {
            let text = self.bank.format_statement(day, true, &mut self.random);
            self.import_file(&text);
        }
        for _ in 0..5 {
            self.try_action(Resume { writes_off_unmatched: false });
            let decisions = self.list_decisions(0.0);
            self.enter_decisions(decisions);
        }
        (0..=MEMBER_COUNT).for_each(|phone| self.cooperative.visit_office(phone));
        (0..MEMBER_COUNT).for_each(|member| _ = self.cooperative.try_collect(member, ChargerId(0)).unwrap());
        self.match_grants();
        self.cooperative.call(Resume::default());
        let references = self.cooperative.call(ListHeldPayments).into_iter().map(|row| row.reference).collect();
        self.cooperative.call(ReleasePayments { references });
        assert_eq!(self.cooperative.call(ListUnmatchedTransactions { page_index: 0 }).rows, [], "seed={}", self.seed);
        assert_eq!(self.cooperative.reconcile_books().discrepancies, [], "seed={}", self.seed);
    }

    fn check_final_books(&mut self) {
        self.catch_up();
        self.cooperative.call(ClosePeriod { allows_stale_ledger: true, ..Default::default() });
        self.pay_transfers(false);
        self.catch_up();
        self.check_invariants(STEP_COUNT);
        let (seed, movements, planned) = (self.seed, &self.bank.movements, self.cooperative.call(PlanTransfers));
        assert_eq!(self.sum_paid_minor(MEMBER_COUNT), self.earned_minor, "seed={seed}");
        let fees_minor: i64 =
            movements.iter().filter(|movement| movement.kind == MovementKind::Fee).map(|fee| fee.amount_minor).sum();
        let (books, expected_minor) =
            (self.cooperative.reconcile_books(), self.bank.compute_balance_minor(self.bank.day) - fees_minor);
        let balances_minor = [
            Account::Bank,
            Account::Suspense,
            Account::PaymentsInTransit,
            Account::MakeGoods,
            Account::UnmatchedGrants,
        ]
        .map(|account| books.accounts[account as usize].closing_minor);
        assert_eq!(balances_minor, [expected_minor, 0, 0, 0, 0], "seed={seed}");
        for (member, holder) in list_holders().into_iter().enumerate().take(MEMBER_COUNT) {
            let received_minor: i64 = movements
                .iter()
                .filter(|movement| movement.member == Some(member))
                .map(|movement| movement.amount_minor)
                .sum();
            let owed = planned.iter().filter(|transfer| transfer.destination.holder.as_ref() == Some(&holder));
            let (owed_minor, balance) = (
                owed.map(|transfer| transfer.amount_minor).sum::<i64>(),
                self.cooperative.get_statement(member, None).closing,
            );
            let held_minor = balance.uncollected_minor + balance.credit_minor - balance.debt_minor + owed_minor;
            assert_eq!(held_minor, received_minor - self.sum_paid_minor(member), "seed={seed} member={member}");
        }
    }
}

/// Returns the states that transactions, transfers and grants have had.
fn check_history(seed: u64) -> BTreeSet<&'static str> {
    let mut history = History::new(seed);
    for step in 0..STEP_COUNT {
        history.run_step(step);
        history.check_invariants(step);
    }
    history.check_final_books();
    history.seen_states
}

#[test]
fn books_equal_the_bank_and_nobody_is_paid_twice() {
    let seed_count = std::env::var("SEED_COUNT").map_or(DEFAULT_SEED_COUNT, |text| text.parse().unwrap());
    let seen_states: BTreeSet<_> = (0..seed_count).into_par_iter().flat_map(check_history).collect();
    let transaction_states = ["doubtful", "duplicate", "itemized", "chargeback", "refunded", "returned", "rejected"];
    for state in transaction_states.into_iter().chain(["lost grant", "matched grant"]) {
        assert!(seen_states.contains(state), "no history reaches state={state}");
    }
}

/// In this history the bank reverses an unmatched payment, and a later list names its member.
#[test]
fn list_with_a_payment_that_was_reversed_while_unmatched_is_accepted() {
    check_history(52);
}
