//! Random histories in which clerks move and split payments, correct lists and pay by hand, compared with the truth.

use cowbridge_bank::format_creditor_reference;
use cowbridge_office_service::bank::*;
use cowbridge_office_service::bank_decisions::*;
use cowbridge_office_service::imports::ImportPayments;
use cowbridge_office_service::lookup::SearchPayments;
use cowbridge_office_service::money::{ClosePeriod, CorrectPayout, MarkPaid, SetOrganization};
use cowbridge_treasury::banking::TransactionState::{Credited, Doubtful, Unmatched};
use cowbridge_treasury::banking::{AccountHolder, BankAccount, BankTransactionRow};
use cowbridge_treasury::{Correction, DAY_S, Organization};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::{Cooperative, build_file};
use crate::simulated_bank::{format_amount, format_element, format_iban};

const MEMBER_COUNT: usize = 3;
const STEP_COUNT: u32 = 30;
const HOST_ACCOUNT_NUMBER: usize = 1;
const PAYOUT_MINOR: i64 = 900;

/// Its index is its serial number, which starts the text of every report.
#[derive(Clone, Copy)]
struct Payment {
    member: usize,
    amount_minor: i64,
    /// A clerk has credited it within a part of its batch.
    is_split_off: bool,
}

struct History {
    cooperative: Cooperative,
    random: ChaCha8Rng,
    payments: Vec<Payment>,
}

fn find_serial(row: &BankTransactionRow) -> Option<usize> {
    row.text.split(' ').next()?.parse().ok()
}

impl History {
    fn new(seed: u64) -> Self {
        let cooperative = Cooperative::new(MEMBER_COUNT);
        let organization = Organization { name: "Cooperative".into(), address: "Road".into(), vat_number: None };
        cooperative.call(SetOrganization { organization });
        let host = AccountHolder::Host("Member host 0".into());
        for (number, holder) in [(0, AccountHolder::Cooperative), (HOST_ACCOUNT_NUMBER, host)] {
            let account = BankAccount { iban: format_iban(number), ..Default::default() };
            cooperative.call(SetBankAccount { holder, account });
        }
        Self { cooperative, random: ChaCha8Rng::seed_from_u64(seed), payments: Vec::new() }
    }

    fn format_today(&self) -> String {
        jiff::Timestamp::from_second(self.cooperative.advance_time(0)).unwrap().strftime("%F").to_string()
    }

    /// Few members and amounts, so that many payments resemble each other.
    fn add_payment(&mut self) -> usize {
        let (member, amount_minor) =
            (self.random.random_range(0..MEMBER_COUNT), 1_000 * self.random.random_range(1..4));
        self.payments.push(Payment { member, amount_minor, is_split_off: false });
        self.payments.len() - 1
    }

    fn format_details(&self, serial: usize, quoted_member: Option<usize>) -> String {
        let reference = quoted_member.map(|member| format_creditor_reference(&format!("M{member}")));
        let text = format_element("RmtInf/Ustrd", format!("{serial} {}", reference.unwrap_or_default()));
        format_element("TxDtls", format_amount(self.payments[serial].amount_minor) + &text)
    }

    /// `message` is `Stmt` or `Ntfctn`.
    fn import_entry(&self, message: &str, reference: &str, amount_minor: i64, details: &str) {
        let parts = [
            format_amount(amount_minor),
            format_element("Sts", "BOOK"),
            format_element("BookgDt/Dt", self.format_today()),
            format_element("AcctSvcrRef", reference),
            format_element("NtryDtls", details),
        ];
        let text = format_element(&format!("Document/{message}/Ntry"), parts.concat());
        self.cooperative.call(ImportBankFile { file: build_file(&text), mapping: None });
    }

    fn import_payment(&self, serial: usize, quoted_member: Option<usize>) {
        let details = self.format_details(serial, quoted_member);
        self.import_entry("Stmt", &format!("B{serial}"), self.payments[serial].amount_minor, &details);
    }

    fn import_list(&self, id_prefix: &str, serial: usize, member: usize) {
        let (amount, date) = (self.payments[serial].amount_minor / 100, self.format_today());
        let row = format!("{id_prefix}{serial},{serial} listed,M{member},{amount},{date}");
        self.cooperative
            .call(ImportPayments(build_file(&format!("transaction_id,reference,member_id,amount,date\n{row}"))));
    }

    fn list_transactions(&self) -> Vec<BankTransactionRow> {
        let pages =
            (0..).map(|page_index| self.cooperative.call(SearchPayments { text: String::new(), page_index }).0.rows);
        pages.take_while(|rows| !rows.is_empty()).flatten().collect()
    }

    fn assign_transaction(&self, id: &str, member: usize) {
        self.cooperative.call(AssignTransaction {
            id: id.into(),
            member: format!("M{member}"),
            remembers_payer: false,
        });
    }

    /// A clerk knows the truth about a transaction, but compares it only with the candidates that the office shows.
    fn decide_doubtful(&self) {
        while let Some(row) = self.list_transactions().into_iter().find(|row| row.state == Doubtful) {
            let (ids, serial) = (vec![row.id.clone()], find_serial(&row));
            let is_original = |id: &&str| {
                let candidate = self.cooperative.call(GetBankTransaction { id: (*id).into() });
                serial.is_some_and(|serial| match self.payments[serial].is_split_off {
                    true => candidate.is_split_part() && row.id.starts_with(candidate.id.split('#').next().unwrap()),
                    false => find_serial(&candidate) == Some(serial),
                })
            };
            let batch_id = row.id.split('#').next().filter(|id| row.candidate_ids.split(' ').any(|other| other == *id));
            let covering_id = batch_id.filter(|_| serial.is_some_and(|serial| self.payments[serial].is_split_off));
            match covering_id.or(row.candidate_ids.split(' ').find(is_original)) {
                Some(id) => self.cooperative.call(MergeTransactions { ids, original_id: Some(id.into()) }),
                None => self.cooperative.call(SeparateTransactions { ids }),
            };
        }
    }

    /// Assigns the unmatched payments, and moves those that the wrong member has.
    fn decide_all(&self) {
        self.decide_doubtful();
        for row in self.list_transactions() {
            let Some(Payment { member, .. }) = find_serial(&row).map(|serial| self.payments[serial]) else { continue };
            if row.state == Unmatched || row.state == Credited && row.member_id != Some(format!("M{member}")) {
                self.assign_transaction(&row.id, member);
            }
        }
    }

    fn move_payment(&mut self) {
        let serial = self.add_payment();
        let member = self.payments[serial].member;
        if self.random.random_bool(0.3) {
            self.import_list("B", serial, member);
            self.decide_all();
        }
        self.import_payment(serial, Some((member + 1) % MEMBER_COUNT));
        self.decide_all();
        if self.random.random() {
            self.import_list("B", serial, member);
        }
    }

    fn correct_list(&mut self) {
        let serial = self.add_payment();
        let member = self.payments[serial].member;
        self.import_payment(serial, None);
        self.decide_doubtful();
        for listed_member in [(member + 1) % MEMBER_COUNT, member] {
            self.import_list("OWN", serial, listed_member);
        }
        self.decide_doubtful();
    }

    fn split_batch(&mut self) {
        let serials = Vec::from_iter((0..self.random.random_range(2..5)).map(|_| self.add_payment()));
        let (reference, member) = (format!("BATCH{}X", serials[0]), self.payments[serials[0]].member);
        let total_minor = serials.iter().map(|&serial| self.payments[serial].amount_minor).sum();
        let count = format_element("Btch/NbOfTxs", serials.len());
        self.import_entry("Stmt", &reference, total_minor, &count);
        self.decide_doubtful();
        let own_serials =
            Vec::from_iter(serials.iter().copied().filter(|&serial| self.payments[serial].member == member));
        if own_serials.len() < serials.len() {
            let part_minor = own_serials.iter().map(|&serial| self.payments[serial].amount_minor).sum();
            let id = format!("{}/C/{reference}", self.format_today());
            self.assign_transaction(&self.cooperative.call(SplitTransaction { id, part_minor }).id, member);
            own_serials.iter().for_each(|&serial| self.payments[serial].is_split_off = true);
        }
        let items = serials.iter().map(|&serial| self.format_details(serial, Some(self.payments[serial].member)));
        let details = count + &String::from_iter(items);
        for _ in 0..self.random.random_range(1..3) {
            self.import_entry("Ntfctn", &reference, total_minor, &details);
        }
    }

    /// The bank rejects the payout, and the treasurer pays it by hand.
    fn pay_by_hand(&mut self, step: u32) {
        let (cooperative, reference) = (&self.cooperative, format!("HAND{step}"));
        let correction = Correction { reference: reference.clone(), reason: "rent".into() };
        cooperative.call(CorrectPayout { charger: "C0".into(), amount_minor: PAYOUT_MINOR as i32, correction });
        cooperative.call(ClosePeriod { allows_stale_ledger: true, ..Default::default() });
        let file = cooperative.call(CreatePaymentFile { execution_date: None });
        assert_eq!(file.total_minor, PAYOUT_MINOR, "step={step}");
        cooperative.call(RejectOrder { order_id: file.file_id, reason: "no town".into() });
        let ids = cooperative.call(PlanTransfers).remove(0).payable_ids;
        cooperative.call(MarkPaid { ids, reference: reference.clone() });
        let end_to_end_id = format_element("Refs/EndToEndId", if self.random.random() { &reference } else { "" });
        let account = format_element("RltdPties/CdtrAcct/Id/IBAN", format_iban(HOST_ACCOUNT_NUMBER));
        self.import_entry("Stmt", &reference, -PAYOUT_MINOR, &format_element("TxDtls", end_to_end_id + &account));
        self.decide_doubtful();
        for row in self.list_transactions().into_iter().filter(|row| row.state == Unmatched && row.amount_minor < 0) {
            self.cooperative.call(DismissTransaction { id: row.id, reason: "paid by hand".into() });
        }
    }

    fn check_books(&self, context: &str) {
        for member in 0..MEMBER_COUNT {
            let paid = self.payments.iter().filter(|payment| payment.member == member);
            let credited_minor = self.cooperative.get_statement(member, None).closing.uncollected_minor;
            assert_eq!(
                credited_minor,
                paid.map(|payment| payment.amount_minor).sum::<i64>(),
                "{context} member={member}"
            );
        }
        assert_eq!(self.cooperative.call(ListUnmatchedTransactions { page_index: 0 }).rows, [], "{context}");
        assert!(self.cooperative.call(PlanTransfers).is_empty(), "{context}: the host is owed or owes money");
    }
}

fn check_history(seed: u64) {
    let mut history = History::new(seed);
    for step in 0..STEP_COUNT {
        history.cooperative.advance_time(1 + DAY_S * i64::from(history.random.random_bool(0.2)));
        match history.random.random_range(0..7) {
            0..2 => history.move_payment(),
            2 => history.correct_list(),
            3..6 => history.split_batch(),
            _ => history.pay_by_hand(step),
        }
        history.decide_all();
        history.check_books(&format!("seed={seed} step={step}"));
    }
}

#[test]
fn members_have_what_they_paid_and_the_host_is_paid_once() {
    let seed_count = std::env::var("SEED_COUNT").map_or(4, |text| text.parse().unwrap());
    (0..seed_count).into_par_iter().for_each(check_history);
}
