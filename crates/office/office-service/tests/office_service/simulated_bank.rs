//! A bank that knows every movement of one account, and reports them in any format with any details omitted.

use cowbridge_bank::format_creditor_reference;
use cowbridge_treasury::format_decimal;
use jiff::ToSpan;
use jiff::civil::{Date, date};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Debug, Eq, PartialEq)]
pub enum MovementKind {
    Payment,
    /// Of the payment with this serial number.
    Reversal(usize),
    /// A transfer of the cooperative, or its return, with the end-to-end ID.
    Transfer(String),
    Fee,
    /// The total of the payments with these serial numbers.
    Batch(Vec<usize>),
}

/// Its index in the bank is its serial number. Every report has that number in its text, where only a clerk reads it.
#[derive(Clone, Debug)]
pub struct Movement {
    pub kind: MovementKind,
    pub amount_minor: i64,
    pub member: Option<usize>,
    pub quotes_reference: bool,
}

/// What one file includes.
struct Settings {
    /// `None` omits the references of entries, which start again every day.
    entry_prefix: Option<&'static str>,
    /// `None` omits the references of transactions.
    transaction_prefix: Option<&'static str>,
    has_end_to_end_ids: bool,
    has_ibans: bool,
    max_item_count: usize,
}

#[derive(Default)]
pub struct SimulatedBank {
    pub movements: Vec<Movement>,
    /// The day and the serial number of each entry.
    entries: Vec<(i64, usize)>,
    pub day: i64,
    /// Whether notifications have other entry references than statements.
    pub has_notification_references: bool,
}

pub fn format_iban(account_number: usize) -> String {
    let account = format!("00762{account_number:012}");
    format!("CH{:02}{account}", 98 - format!("{account}121700").parse::<u128>().unwrap() % 97)
}

fn convert_to_date(day: i64) -> Date {
    date(2027, 1, 1) + day.days()
}

pub fn format_element(path: &str, text: impl ToString) -> String {
    path.rsplit('/').fold(text.to_string(), |text, name| format!("<{name}>{text}</{name}>"))
}

pub fn format_amount(amount_minor: i64) -> String {
    let direction = format_element("CdtDbtInd", if amount_minor < 0 { "DBIT" } else { "CRDT" });
    format!("<Amt Ccy='CHF'>{}</Amt>{direction}", format_decimal(amount_minor.abs(), 2))
}

impl Movement {
    pub fn new(kind: MovementKind, amount_minor: i64) -> Self {
        Self { kind, amount_minor, member: None, quotes_reference: false }
    }

    fn format_reference(&self) -> String {
        let member = self.member.filter(|_| self.quotes_reference);
        member.map(|member| format_creditor_reference(&format!("M{member}"))).unwrap_or_default()
    }

    fn format_payer_iban(&self, is_included: bool) -> String {
        self.member.filter(|_| is_included).map(|member| format_iban(100 + member)).unwrap_or_default()
    }
}

impl SimulatedBank {
    /// Returns its serial number.
    pub fn add_movement(&mut self, movement: Movement) -> usize {
        self.movements.push(movement);
        self.movements.len() - 1
    }

    pub fn book_entry(&mut self, movement: Movement) {
        let serial = self.add_movement(movement);
        self.entries.push((self.day, serial));
    }

    /// Returns the balance at the end of `last_day`.
    pub fn compute_balance_minor(&self, last_day: i64) -> i64 {
        let entries = self.entries.iter().filter(|(day, _)| *day <= last_day);
        entries.map(|&(_, serial)| self.movements[serial].amount_minor).sum()
    }

    fn format_details(&self, serial: usize, settings: &Settings) -> String {
        let movement = &self.movements[serial];
        let end_to_end_id = match &movement.kind {
            MovementKind::Transfer(id) => id.clone(),
            MovementKind::Reversal(original) if settings.has_end_to_end_ids => format!("E{original}"),
            MovementKind::Payment if settings.has_end_to_end_ids => format!("E{serial}"),
            _ => "NOTPROVIDED".into(),
        };
        let reference = settings.transaction_prefix.map(|prefix| format!("{prefix}{serial}")).unwrap_or_default();
        let parts = [
            format_element(
                "Refs",
                format_element("AcctSvcrRef", reference) + &format_element("EndToEndId", end_to_end_id),
            ),
            format_amount(movement.amount_minor),
            format_element("RltdPties/DbtrAcct/Id/IBAN", movement.format_payer_iban(settings.has_ibans)),
            format_element("RmtInf/Ustrd", format!("{serial} {}", movement.format_reference())),
        ];
        format_element("TxDtls", parts.concat())
    }

    fn format_entry(&self, index: usize, settings: &Settings) -> String {
        let (day, serial) = self.entries[index];
        let (movement, number) =
            (&self.movements[serial], self.entries[..=index].iter().filter(|entry| entry.0 == day).count());
        let details = match &movement.kind {
            MovementKind::Batch(serials) => {
                let items =
                    serials.iter().take(settings.max_item_count).map(|&item| self.format_details(item, settings));
                format_element("Btch/NbOfTxs", serials.len()) + &String::from_iter(items)
            }
            _ => self.format_details(serial, settings),
        };
        let parts = [
            format_amount(movement.amount_minor),
            format_element("RvslInd", matches!(movement.kind, MovementKind::Reversal(_))),
            format_element("Sts", "BOOK"),
            format_element("BookgDt/Dt", convert_to_date(day)),
            format_element(
                "AcctSvcrRef",
                settings.entry_prefix.map(|prefix| format!("{prefix}{number}")).unwrap_or_default(),
            ),
            format_element("NtryDtls", details),
            format_element("AddtlNtryInf", serial),
        ];
        format_element("Ntry", parts.concat())
    }

    /// Returns the camt.053 of a day that has ended.
    pub fn format_statement(&self, day: i64, is_itemized: bool, random: &mut ChaCha8Rng) -> String {
        let mut settings = choose_settings("B", random);
        if is_itemized {
            settings.max_item_count = usize::MAX;
        }
        let balances = [("OPBD", day - 1), ("CLBD", day)].map(|(code, last_day)| {
            let (amount, date) =
                (format_amount(self.compute_balance_minor(last_day)), format_element("Dt/Dt", convert_to_date(day)));
            format_element("Bal", format_element("Tp/CdOrPrtry/Cd", code) + &amount + &date)
        });
        let indexes = (0..self.entries.len()).filter(|&index| self.entries[index].0 == day);
        let entries = String::from_iter(indexes.map(|index| self.format_entry(index, &settings)));
        format_element("Document/BkToCstmrStmt/Stmt", balances.concat() + &entries)
    }

    /// Returns the indexes of some consecutive entries, which may start and end within a day.
    fn choose_entries(&self, random: &mut ChaCha8Rng) -> std::ops::Range<usize> {
        let start = self.entries.len().saturating_sub(random.random_range(1..12));
        start..self.entries.len().min(start + random.random_range(1..10))
    }

    pub fn format_notification(&self, random: &mut ChaCha8Rng) -> String {
        let settings = choose_settings(if self.has_notification_references { "N" } else { "B" }, random);
        let entries = String::from_iter(self.choose_entries(random).map(|index| self.format_entry(index, &settings)));
        format_element("Document/BkToCstmrDbtCdtNtfctn/Ntfctn", entries)
    }

    /// Returns days and serial numbers.
    fn choose_rows(&self, is_itemized: bool, random: &mut ChaCha8Rng) -> Vec<(i64, usize)> {
        let list_rows = |&(day, serial): &(i64, usize)| match &self.movements[serial].kind {
            MovementKind::Batch(serials) if is_itemized => serials.iter().map(|&item| (day, item)).collect(),
            _ => vec![(day, serial)],
        };
        self.entries[self.choose_entries(random)].iter().flat_map(list_rows).collect()
    }

    pub fn format_csv(&self, random: &mut ChaCha8Rng) -> String {
        let (is_itemized, has_ibans) = random.random::<(bool, bool)>();
        let prefix = if random.random_bool(0.2) { 'Y' } else { 'T' };
        let format_row = |(day, serial): (i64, usize)| {
            let movement = &self.movements[serial];
            let text =
                if let MovementKind::Transfer(id) = &movement.kind { id.clone() } else { movement.format_reference() };
            let (amount, iban) = (format_decimal(movement.amount_minor, 2), movement.format_payer_iban(has_ibans));
            format!(
                "{};{};{prefix}{serial};{amount};{serial} {text};{iban}\n",
                convert_to_date(day),
                convert_to_date(day + 1)
            )
        };
        let rows = String::from_iter(self.choose_rows(is_itemized, random).into_iter().map(format_row));
        format!("booked;value;id;amount;text;iban\n{rows}")
    }

    /// Returns a file for `import-payments`.
    pub fn format_payment_list(&self, random: &mut ChaCha8Rng) -> String {
        let format_row = |(day, serial): (i64, usize)| {
            let movement = Some(&self.movements[serial]).filter(|movement| movement.kind == MovementKind::Payment)?;
            let (prefix, amount) = (["T", "OWN"][serial % 2], format_decimal(movement.amount_minor, 2));
            Some(format!("{prefix}{serial},{serial} listed,M{},{amount},{}\n", movement.member?, convert_to_date(day)))
        };
        let rows = String::from_iter(self.choose_rows(true, random).into_iter().filter_map(format_row));
        format!("transaction_id,reference,member_id,amount,date\n{rows}")
    }
}

fn choose_settings(entry_prefix: &'static str, random: &mut ChaCha8Rng) -> Settings {
    // Some files number everything anew.
    let (entry_prefix, transaction_prefix) = if random.random_bool(0.2) { ("X", "Y") } else { (entry_prefix, "T") };
    Settings {
        entry_prefix: random.random_bool(0.7).then_some(entry_prefix),
        transaction_prefix: random.random_bool(0.5).then_some(transaction_prefix),
        has_end_to_end_ids: random.random(),
        has_ibans: random.random(),
        max_item_count: random.random_range(0..5),
    }
}
