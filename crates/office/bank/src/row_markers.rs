//! Finds the cell that marks a CSV row as a debit, as not booked or as another currency, in the columns that an import
//! does not read.
//!
//! A column whose title promises a direction, a status or a currency must confirm the credit, so an unknown value in it
//! is an error. Any other column must not have a known marker. All lists are in upper-case ASCII.

use cowbridge_tables::{Cell, Row, is_known_currency, matches_currency};

const DIRECTION_TITLES: &str = "DIRECTION CDTDBTIND CREDITDEBIT DEBITCREDIT CREDITDEBITINDICATOR DEBITCREDITINDICATOR \
    CREDITORDEBIT DEBITORCREDIT CRDR DRCR CRDB DBCR DC CD INOUT SOLLHABEN HABENSOLL SH SOLLHABENKENNZEICHEN SHKENNZEICHEN \
    SHKZ RICHTUNG GUTSCHRIFTBELASTUNG BELASTUNGGUTSCHRIFT SENS DAREAVERE SEGNO AFBIJ";
const CREDIT_WORDS: &str = "CRDT CREDIT CR C IN INCOMING INBOUND GUTSCHRIFT HABEN H EINGANG AVERE ACCREDITO BIJ";
/// As a whole cell, each contradicts even a signed amount.
const DIRECTION_DEBIT_WORDS: &str = "DBIT DEBIT SOLL BELASTUNG";
/// Kinds of debit. A credit that undoes one may have the same kind.
const DEBIT_WORDS: &str = "DEBITED OUTGOING OUTBOUND WITHDRAWAL CHARGEBACK RETURNED REFUNDED LASTSCHRIFT RUCKLASTSCHRIFT \
    RUECKLASTSCHRIFT ABBUCHUNG AUSGANG ZAHLUNGSAUSGANG AUSZAHLUNG STORNO PRELEVEMENT ADDEBITO";
/// In a list of members' payments, each is money that has gone out, as a whole cell or in a column such as `Type`. In a
/// bank's export it may be a supplier's credit.
const REFUND_WORDS: &str = "REFUND REVERSAL RETURN PAYOUT ERSTATTUNG RUCKERSTATTUNG RUECKERSTATTUNG RUCKZAHLUNG \
    RUECKZAHLUNG RUCKBUCHUNG RUECKBUCHUNG AUSGABE REMBOURSEMENT RIMBORSO";
/// Each marks a debit only as a whole cell.
const DEBIT_CODES: &str = "S D DR DB DBT OUT AF DARE";
/// Beside both of these, `C` and `D` are classes. One other letter may be a kind of transaction, such as a fee.
const CLASS_LETTERS: [&str; 2] = ["A", "B"];

const STATUS_TITLES: &str = "STS STATE STATO ETAT STATUT ZUSTAND";
const BOOKED_WORDS: &str = "BOOKED BOOK COMPLETED COMPLETE SETTLED PAID POSTED CLEARED SUCCESS SUCCESSFUL SUCCEEDED OK \
    EXECUTED RECEIVED CREDITED RECONCILED GEBUCHT VERBUCHT AUSGEFUHRT AUSGEFUEHRT ABGESCHLOSSEN BEZAHLT COMPTABILISE \
    EXECUTE TERMINE PAYE CONTABILIZZATO ESEGUITO PAGATO";
/// The only other words that a status may have. Any further one can change its meaning, as in `To be paid`.
const NEUTRAL_WORDS: &str = "PAYMENT TRANSACTION TRANSFER FUNDS FULLY IN FULL SUCCESSFULLY ZAHLUNG UMSATZ BUCHUNG \
    ERFOLGREICH DEFINITIV PAIEMENT PAGAMENTO";
const UNBOOKED_WORDS: &str = "PDNG PENDING UNBOOKED UNPAID SCHEDULED PROCESSING FAILED REJECTED RJCT DECLINED DENIED \
    CANCELLED CANCELED REVERSED REVERTED VOID VOIDED EXPIRED VORGEMERKT VORMERKUNG AUSSTEHEND PENDENT PROVISORISCH \
    RESERVIERT STORNIERT ABGELEHNT FEHLGESCHLAGEN ATTENTE ANNULE REJETE REFUSE SOSPESO ANNULLATO RIFIUTATO STORNATO";
const NEGATIONS: &str = "NOT NO NON NICHT PAS PARTIALLY PARTLY TEILWEISE";
const TRUE_VALUES: &str = "TRUE YES Y X JA J OUI SI WAHR VRAI VERO 1";
const FALSE_VALUES: &str = "FALSE NO N NEIN NON FALSCH FAUX FALSO 0 OPEN OFFEN UNBEZAHLT";
/// Each is false, although its transliteration is `X`.
const CROSS_MARKS: &str = "✗ ✘ ❌";
/// Each confirms a credit in a column such as `Paid`.
const PAYMENT_METHODS: &str = "TWINT CASH BAR BANK CARD KARTE PAYPAL TRANSFER";
/// A title such as `Paid on` is the flag `Paid`.
const FLAG_TITLE_FILLERS: &str = "ON AT AM LE IL DATE DATUM";
/// In a column with such a title, a date or an amount is true too.
const REVERSAL_TITLES: &str = "CANCELLED CANCELED REVERSED VOIDED REFUND REFUNDED RETURNED REJECTED FAILED CHARGEBACK \
    STORNIERT STORNO ANNULE ANNULLATO STORNATO";
/// Flags that describe the bookkeeping of a payment, not its arrival.
const BOOKKEEPING_TITLES: &str = "RECONCILED PAYOUT";
/// Parts of the titles of a status that is the payment's.
const PAYMENT_TITLE_PARTS: &str = "PAY ZAHL BOOK BUCH TRANS";
/// Parts of the titles of the columns that state the kind of a row.
const TYPE_TITLE_PARTS: &str = "TYP KIND ART CATEG KATEG TIPO VORGANG ACTION OPERATION EVENT BUCHUNG METHOD";

const CURRENCY_TITLES: &str = "CURRENCY CURRENCYCODE CCY CUR CURR WAHRUNG WAEHRUNG WHRG WHG DEVISE MONNAIE DIVISA";
/// Parts of the titles of the currency that the payer sent, before the bank converted it.
const FOREIGN_TITLE_PARTS: &str = "ORIG FOREIGN FREMD URSPR INSTRUCTED SOURCE";
/// Parts of the titles of columns that people fill in, where a word may have any meaning.
const FREE_TEXT_TITLE_PARTS: &str = "NAME PAYER TITLE TITEL ANREDE SALUTATION INITIAL COUNTRY LAND AUFTRAGGEBER \
    BEGUNSTIGT BEGUENSTIGT MESSAGE MITTEILUNG VERWENDUNGSZWECK";
/// A longer cell is a sentence.
const MAX_MARKER_WORD_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum RowMarker {
    Direction,
    Status,
    Currency,
}

fn is_listed(list: &str, word: &str) -> bool {
    list.split(' ').any(|listed| listed == word)
}

fn split_words(text: &str) -> Vec<String> {
    let text = deunicode::deunicode(text).to_uppercase();
    let words = text.split(|character: char| !character.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    words.map(str::to_owned).collect()
}

/// Returns whether `text` is a date, or a number other than zero.
fn has_nonzero_digit(text: &str) -> bool {
    text.contains(|character| matches!(character, '1'..='9'))
}

/// Returns whether a flag's `text` only stands for an empty cell.
fn is_placeholder(text: &str) -> bool {
    text.chars().all(|character| "-–—./?".contains(character))
}

/// What a column's title promises.
struct ColumnKind {
    marker: Option<RowMarker>,
    /// For a title such as `Pending` or `Booked`, the values that mark the row as not booked.
    unbooked_values: &'static str,
    /// Whether the title is one of `REVERSAL_TITLES`.
    is_reversal_flag: bool,
    /// Whether the title is one of `BOOKKEEPING_TITLES`.
    is_bookkeeping_flag: bool,
    /// For a title such as `Newsletter status`, where `OK` confirms no payment.
    has_other_subject: bool,
    is_type: bool,
    is_free_text: bool,
    is_foreign: bool,
    /// `State` is also a part of an address.
    may_be_region: bool,
    /// Whether a row has a value such as `H` here, so that `S` marks a debit even if other debits have a sign.
    has_credit_code: bool,
    /// Whether a row has each of `CLASS_LETTERS` here.
    has_class_letters: [bool; 2],
    /// Whether a credit has a value here that confirms it, so that an empty cell does not.
    has_confirmation: bool,
    /// Whether that value is one of `TRUE_VALUES`, so that an unknown word confirms no credit.
    has_true_value: bool,
}

impl ColumnKind {
    fn new(title: &str) -> Self {
        let name = split_words(title).concat();
        let has_part = |parts: &str| parts.split(' ').any(|part| name.contains(part));
        let is_status = is_listed(STATUS_TITLES, &name) || name.ends_with("STATUS") && !has_part("MEMBER MITGLIED");
        let markers = [
            (RowMarker::Direction, is_listed(DIRECTION_TITLES, &name) || title == "+/-"),
            (RowMarker::Status, is_status),
            (RowMarker::Currency, is_listed(CURRENCY_TITLES, &name)),
        ];
        let flag =
            String::from_iter(split_words(title).into_iter().filter(|word| !is_listed(FLAG_TITLE_FILLERS, word)));
        let flag = flag.strip_prefix("IS").unwrap_or(&flag);
        Self {
            marker: markers.into_iter().find_map(|(marker, applies)| applies.then_some(marker)),
            unbooked_values: match flag {
                _ if [UNBOOKED_WORDS, DIRECTION_DEBIT_WORDS, DEBIT_WORDS, REFUND_WORDS]
                    .iter()
                    .any(|list| is_listed(list, flag)) =>
                {
                    TRUE_VALUES
                }
                _ if is_listed(BOOKED_WORDS, flag) => FALSE_VALUES,
                _ => "",
            },
            is_reversal_flag: is_listed(REVERSAL_TITLES, flag),
            is_bookkeeping_flag: is_listed(BOOKKEEPING_TITLES, flag),
            has_other_subject: name.ends_with("STATUS") && name != "STATUS" && !has_part(PAYMENT_TITLE_PARTS),
            is_type: has_part(TYPE_TITLE_PARTS),
            is_free_text: has_part(FREE_TEXT_TITLE_PARTS),
            is_foreign: has_part(FOREIGN_TITLE_PARTS),
            may_be_region: name == "STATE",
            has_credit_code: false,
            has_class_letters: [false; 2],
            has_confirmation: false,
            has_true_value: false,
        }
    }

    /// Returns whether this is a column such as `Paid`.
    fn is_booked_flag(&self) -> bool {
        self.marker.is_none() && self.unbooked_values == FALSE_VALUES && !self.is_bookkeeping_flag
    }

    /// Returns whether this column is a flag, and `text` in it marks the row as not booked.
    fn has_unbooked_flag(&self, text: &str) -> bool {
        let code = split_words(text).concat();
        if self.is_booked_flag() {
            let is_zero = !code.is_empty() && code.chars().all(|digit| digit == '0');
            let is_confirmation =
                [TRUE_VALUES, BOOKED_WORDS, PAYMENT_METHODS].iter().any(|list| is_listed(list, &code))
                    || has_nonzero_digit(&code) && code.chars().all(|character| character.is_ascii_digit());
            if is_zero || is_listed(CROSS_MARKS, text) || self.has_true_value && !is_confirmation {
                return true;
            }
        }
        let is_batch_number = self.is_bookkeeping_flag && has_nonzero_digit(&code);
        !code.is_empty() && is_listed(self.unbooked_values, &code) && !is_batch_number
            || self.is_reversal_flag && has_nonzero_digit(&code)
    }
}

/// Returns whether the column `title` states the direction, the status or the currency of each row.
pub fn is_marker_title(title: &str) -> bool {
    ColumnKind::new(title).marker.is_some()
}

/// Checks the credits of one file.
pub struct MarkerFinder<'a> {
    currency_code: &'a str,
    /// Whether the file marks its debits in a column that is read, so that `Debit card refund` is a credit.
    has_known_directions: bool,
    /// Whether `REFUND_WORDS` mark a debit.
    is_payment_list: bool,
    /// The index of each unread column, with its kind.
    columns: Vec<(usize, ColumnKind)>,
}

impl<'a> MarkerFinder<'a> {
    /// `unread_columns` has the index and the title of each column to check.
    pub fn new(unread_columns: &[(usize, &str)], currency_code: &'a str, has_known_directions: bool) -> Self {
        let columns = unread_columns.iter().map(|&(index, title)| (index, ColumnKind::new(title))).collect();
        Self { currency_code, has_known_directions, is_payment_list: false, columns }
    }

    /// Like [`Self::new`], for a list in which each row must be a member's payment.
    pub fn for_payment_list(unread_columns: &[(usize, &str)], currency_code: &'a str) -> Self {
        Self { is_payment_list: true, ..Self::new(unread_columns, currency_code, false) }
    }

    /// Notes the columns that confirm the credit `row`. Call it for all credits before [`Self::find_marker`].
    pub fn record_confirmations(&mut self, row: &Row) {
        for (index, kind) in &mut self.columns {
            let is_booked_flag = kind.is_booked_flag();
            if kind.marker.is_none() && !is_booked_flag {
                continue;
            }
            let words = split_words(row.get_cell_at(*index).get_text().unwrap_or_default());
            kind.has_true_value |= is_booked_flag && is_listed(TRUE_VALUES, &words.concat());
            kind.has_confirmation |= match kind.marker {
                Some(RowMarker::Direction) => is_listed(CREDIT_WORDS, &words.concat()),
                Some(RowMarker::Status) => {
                    words.iter().any(|word| is_listed(BOOKED_WORDS, word) && !(kind.has_other_subject && word == "OK"))
                }
                Some(RowMarker::Currency) => false,
                None => !row.get_cell_at(*index).get_text().is_ok_and(is_placeholder),
            };
        }
    }

    /// Notes the columns in which `row` is marked as a credit. Unless a column for the direction is read, call it for
    /// all rows before [`Self::find_marker`].
    pub fn record_credit_codes(&mut self, row: &Row) {
        for (index, kind) in &mut self.columns {
            let text = row.get_cell_at(*index).get_text().unwrap_or_default().to_uppercase();
            kind.has_credit_code |= is_listed(CREDIT_WORDS, &text);
            if let Some(position) = CLASS_LETTERS.iter().position(|&letter| letter == text) {
                kind.has_class_letters[position] = true;
            }
        }
    }

    /// Returns the first cell that contradicts a booked credit in the currency of the books.
    pub fn find_marker<'row>(&self, row: &'row Row<'row>) -> Option<(Cell<'row>, RowMarker)> {
        self.columns.iter().find_map(|(index, kind)| {
            let cell = row.get_cell_at(*index);
            let marker = match cell.get_text().ok()? {
                text if text.is_empty() || kind.is_booked_flag() && is_placeholder(text) => {
                    kind.has_confirmation.then(|| kind.marker.unwrap_or(RowMarker::Status))
                }
                text => self.classify_value(kind, text),
            };
            Some((cell, marker?))
        })
    }

    fn classify_value(&self, column: &ColumnKind, text: &str) -> Option<RowMarker> {
        let words = split_words(text);
        let (code, has_word) = (words.concat(), |list| words.iter().any(|word| is_listed(list, word)));
        let is_other_currency = !matches_currency(text, self.currency_code);
        if let Some(marker) = column.marker {
            let is_confirmed = match marker {
                RowMarker::Direction => text == "+" || is_listed(CREDIT_WORDS, &code),
                RowMarker::Status if column.may_be_region && code.len() == 2 => true,
                RowMarker::Status => {
                    has_word(BOOKED_WORDS)
                        && words.iter().all(|word| is_listed(BOOKED_WORDS, word) || is_listed(NEUTRAL_WORDS, word))
                }
                RowMarker::Currency => !is_other_currency,
            };
            return (!is_confirmed).then_some(marker);
        }
        if column.has_unbooked_flag(text) {
            return Some(RowMarker::Status);
        }
        if column.is_free_text || code.is_empty() && !is_known_currency(text) {
            return None;
        }
        let is_phrase = words.len() <= MAX_MARKER_WORD_COUNT;
        let is_unbooked = has_word(UNBOOKED_WORDS) || has_word(BOOKED_WORDS) && has_word(NEGATIONS);
        let is_refund = self.is_payment_list && has_word(REFUND_WORDS) && (column.is_type || words.len() == 1);
        let may_be_debit = is_phrase && (has_word(DIRECTION_DEBIT_WORDS) || has_word(DEBIT_WORDS) || is_refund)
            || is_listed(DEBIT_CODES, &code);
        if is_other_currency && is_known_currency(text) {
            (!column.is_foreign).then_some(RowMarker::Currency)
        } else if is_phrase && is_unbooked {
            Some(RowMarker::Status)
        } else {
            let has_direction_codes = column.has_credit_code && column.has_class_letters.contains(&false);
            let is_debit =
                is_listed(DIRECTION_DEBIT_WORDS, &code) || has_direction_codes && is_listed(DEBIT_CODES, &code);
            (is_debit || may_be_debit && !self.has_known_directions).then_some(RowMarker::Direction)
        }
    }
}
