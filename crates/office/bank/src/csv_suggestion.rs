//! Suggests a mapping from a sample file. Only this module guesses what words mean, and no import calls it.
//!
//! Only a column with a known title is ignored or classified, so a title or a status that the lists lack makes the file wait.

use cowbridge_tables::{Table, TableError, is_known_currency, matches_currency};
use serde::{Deserialize, Serialize};

use crate::csv_account::list_title_accounts;
use crate::csv_balances::is_balance_title;
use crate::csv_export::ExportReader;
use crate::csv_values::{ClassifiedColumn, DATE_PATTERN, RowClassifier, compute_column_key};
use crate::{BankError, CsvMapping, CurrencyUnit, LIST_COLUMNS, ListFormat, ValueClass};

/// A new column with more values is free text, unless its title is one of `STATUS_TITLES`.
const MAX_ENUMERATED_VALUE_COUNT: usize = 12;

// Each list is in upper-case ASCII. Of the titles for one key, the likeliest comes first.
const DATE_TITLES: &str = "BOOKINGDATE BUCHUNGSDATUM BUCHUNGSTAG BOOKEDAT COMPLETEDDATE DATE DATUM DATA";
const AMOUNT_TITLES: &str = "AMOUNT BETRAG CREDITDEBITAMOUNT GUTSCHRIFT CREDIT BRUTTO GROSS NETTO MONTANT IMPORTO SUM";
const DEBIT_TITLES: &str = "BELASTUNG LASTSCHRIFT DEBIT ADDEBITO";
const ID_TITLES: &str = "TRANSACTIONID TRANSAKTIONSNR TRANSAKTIONSCODE ID";
const REFERENCE_TITLES: &str = "REFERENCE REFERENZ RIFERIMENTO";
const TEXT_TITLES: &str = "MESSAGE MITTEILUNG MITTEILUNGREFERENZ VERWENDUNGSZWECK AVISIERUNGSTEXT TEXT DESCRIPTION \
    BESCHREIBUNG BESCHREIBUNG1 BUCHUNGSTEXT HINWEIS";
const NAME_TITLES: &str = "NAME PAYER AUFTRAGGEBER BEGUENSTIGTERZAHLUNGSPFLICHTIGER";
const IBAN_TITLES: &str = "IBAN KONTONUMMERIBAN";
const ACCOUNT_TITLES: &str = "AUFTRAGSKONTO IBANAUFTRAGSKONTO OWNACCOUNT OWNIBAN";
const CURRENCY_TITLES: &str = "CURRENCY WAHRUNG WAEHRUNG WHRG CCY DEVISE";
const FEE_TITLES: &str = "FEE FEES GEBUHR GEBUEHR";
const DETAIL_TITLES: &str = "EINZELBETRAG IMPORTOSINGOLO INDIVIDUALAMOUNT";
/// Columns whose values say whether money has moved, or in which direction.
const STATUS_TITLES: &str = "STATUS STATE BUCHUNGSSTATUS PAYMENTSTATUS ZAHLUNGSSTATUS INFO TYPE TYP BEWEGUNGSTYP \
    DIRECTION SOLLHABEN CREDITDEBIT DEBITCREDIT CDTDBTIND GUTSCHRIFTBELASTUNG BELASTUNGGUTSCHRIFT AUSWIRKUNGAUFGUTHABEN";
/// Columns that describe a transaction or a party.
const DESCRIPTIVE_TITLES: &str = "VALUTA VALUTADATE VALUTADATUM VALUEDATE WERTSTELLUNG ABSCHLUSSDATUM ABSCHLUSSZEIT \
    STARTEDDATE TIME UHRZEIT TIMEZONE ZEITZONE CATEGORY KATEGORIE LABEL PRODUCT DESCRIPTION BESCHREIBUNG FUSSNOTEN \
    NAME FIRSTNAME LASTNAME VORNAME NACHNAME EMAIL ADDRESS ADRESSE BIC BICSWIFTCODE IBAN BALANCE SALDO NET NETTO";
/// Columns that differ from row to row, like those of `TEXT_TITLES`.
const FREE_TEXT_TITLES: &str = "REMARK REMARKS NOTE NOTES COMMENT BEMERKUNG BEMERKUNGEN NOTIZ DETAILS ZAHLUNGSZWECK \
    REFERENZNUMMER ZKBREFERENZ MANDATSREFERENZ KUNDENREFERENZENDTOEND ENDTOENDID";
const BOOKED_WORDS: &str =
    "BOOKED BOOK COMPLETED SETTLED PAID GEBUCHT ABGESCHLOSSEN BUCHUNG CRDT CREDIT GUTSCHRIFT HABEN H";
const DEBIT_WORDS: &str = "DBIT DEBIT DR D S SOLL BELASTUNG LASTSCHRIFT";
const SKIPPED_WORDS: &str = "PENDING PDNG FAILED REJECTED DECLINED CANCELLED CANCELED REVERTED VORGEMERKT STORNIERT";
const NEGATION_WORDS: &str = "NOT NO NICHT NEIN NON";
const DOUBTFUL_WORDS: &str = "UNPAID UNBEZAHLT OFFEN AUSSTEHEND REFUND REFUNDED RETURNED REVERSAL PAYOUT CHARGEBACK \
    STORNO RUCKERSTATTUNG ZURUCKBEZAHLT ANNULE REMBOURSE ANNULLATO SAMMELGUTSCHRIFT";

#[derive(Debug, Deserialize, Serialize)]
pub struct MappingSuggestion {
    /// The saved mapping that it extends.
    pub name: Option<String>,
    pub mapping: CsvMapping,
    /// Whether it differs from the saved mapping.
    pub has_changes: bool,
}

impl MappingSuggestion {
    pub fn needs_confirmation(&self) -> bool {
        self.has_changes || self.mapping.values.values().flatten().any(|(_, &class)| class == ValueClass::Undecided)
    }
}

fn split_words(text: &str) -> Vec<String> {
    let text = deunicode::deunicode(text).to_uppercase();
    text.split(|character: char| !character.is_ascii_alphanumeric())
        .filter(|word| !word.is_empty())
        .map(str::to_owned)
        .collect()
}

fn has_listed_word(words: &[String], list: &str) -> bool {
    words.iter().any(|word| list.split(' ').any(|listed| listed == word))
}

/// Returns whether free text may say that no money has moved.
fn is_suspicious(words: &[String]) -> bool {
    has_listed_word(words, SKIPPED_WORDS) || has_listed_word(words, DOUBTFUL_WORDS)
}

fn suggest_status_class(pattern: &str) -> ValueClass {
    let words = split_words(pattern.trim_start_matches("Umsatz ").trim_end_matches(" per {date}"));
    [(BOOKED_WORDS, ValueClass::Booked), (DEBIT_WORDS, ValueClass::Debit), (SKIPPED_WORDS, ValueClass::Skipped)]
        .into_iter()
        .find(|(list, _)| words.len() == 1 && has_listed_word(&words, list))
        .map_or(ValueClass::Undecided, |(_, class)| class)
}

/// `is_dated` says whether the column holds dates, of which a row that is not booked may lack one.
fn suggest_description_class(pattern: &str, is_dated: bool, currency: CurrencyUnit) -> ValueClass {
    let words = split_words(pattern);
    let is_doubtful = is_suspicious(&words)
        || has_listed_word(&words, NEGATION_WORDS)
        || has_listed_word(&words, DEBIT_WORDS)
        || is_dated && pattern != DATE_PATTERN
        || is_known_currency(pattern) && !matches_currency(pattern, currency.code);
    if is_doubtful { ValueClass::Undecided } else { ValueClass::Booked }
}

/// Returns the first text of `column` that [`is_suspicious`].
fn find_suspicious_text(table: &Table, column: &ClassifiedColumn) -> Option<String> {
    let mut result = None;
    // The import itself reports invalid rows.
    _ = table.visit_all_rows(|row| {
        let text = row.get_cell_at(column.index).get_text()?;
        if result.is_none() && is_suspicious(&split_words(text)) {
            result = Some(text.to_owned());
        }
        Ok::<_, TableError>(())
    });
    result
}

/// Adds what `classifier` has found unclassified in `table` to `mapping`.
fn suggest_classes(mapping: &mut CsvMapping, table: &Table, classifier: RowClassifier, currency: CurrencyUnit) {
    for column in classifier.columns.into_iter().filter(|column| !column.unseen_values.is_empty()) {
        if mapping.ignored_columns.iter().any(|title| compute_column_key(title) == compute_column_key(&column.title)) {
            continue;
        }
        // Banks number the columns of one kind.
        let name = [split_words(&column.title).concat().trim_end_matches(char::is_numeric).to_owned()];
        let is_listed = mapping.values.contains_key(&column.title) || !column.classes.is_empty();
        let has_title = |titles: &str| has_listed_word(&name, titles);
        if !is_listed && !has_title(STATUS_TITLES) && column.unseen_values.len() > MAX_ENUMERATED_VALUE_COUNT {
            let is_known = [DESCRIPTIVE_TITLES, FREE_TEXT_TITLES, TEXT_TITLES].into_iter().any(has_title);
            // One undecided value is enough to make the treasurer decide on the column.
            let example = (!is_known).then(|| column.unseen_values[0].pattern.clone());
            match find_suspicious_text(table, &column).or(example) {
                Some(text) => _ = mapping.values.insert(column.title, [(text, ValueClass::Undecided)].into()),
                None => mapping.ignored_columns.push(column.title),
            }
            continue;
        }
        let classes = mapping.values.entry(column.title).or_default();
        let is_descriptive =
            has_title(DESCRIPTIVE_TITLES) && classes.values().all(|&class| class == ValueClass::Booked);
        let is_dated = classes.contains_key(DATE_PATTERN)
            || column.unseen_values.iter().any(|value| value.pattern == DATE_PATTERN);
        for value in column.unseen_values {
            let class = match suggest_status_class(&value.pattern) {
                _ if is_descriptive => suggest_description_class(&value.pattern, is_dated, currency),
                _ if !has_title(STATUS_TITLES) => ValueClass::Undecided,
                ValueClass::Debit if mapping.is_payment_list => ValueClass::Skipped,
                class => class,
            };
            classes.entry(value.pattern).or_insert(class);
        }
    }
}

/// The titles of a table that a mapping does not name yet.
struct FreeTitles<'a> {
    titles: Vec<String>,
    currency_code: &'a str,
}

impl FreeTitles<'_> {
    /// Unless `field` is set, sets it to the first of `names` that is free. A title may end in the currency.
    fn fill_field(&mut self, field: &mut Option<String>, names: &str) {
        let has_name = |title: &String, name: &str| {
            let code = split_words(title).concat();
            code.strip_prefix(name)
                .is_some_and(|rest| ["", self.currency_code].contains(&rest.trim_start_matches("IN")))
        };
        let index = names.split(' ').find_map(|name| self.titles.iter().position(|title| has_name(title, name)));
        if field.is_none() {
            *field = index.map(|index| self.titles.remove(index));
        }
    }
}

/// Returns the texts of the column `title`, without the empty ones.
fn list_texts(table: &Table, title: &str) -> Vec<String> {
    let mut texts = Vec::new();
    // The import itself reports invalid rows.
    _ = table.visit_all_rows(|row| {
        texts.extend(Some(row.get_cell(title).get_text()?).filter(|text| !text.is_empty()).map(str::to_owned));
        Ok::<_, TableError>(())
    });
    texts
}

/// The columns that give a row its content are suggested only for a new mapping, so that stored rows stay known.
fn suggest_columns(mapping: &mut CsvMapping, table: &Table, own_iban: Option<&str>, currency_code: &str) {
    let named_titles = mapping.list_columns().into_iter().chain(mapping.list_classified_columns());
    let named_keys = Vec::from_iter(named_titles.map(compute_column_key));
    let titles = table.list_used_columns().into_iter().map(|(_, title)| title);
    let mut free = FreeTitles {
        titles: titles.filter(|title| !named_keys.contains(&compute_column_key(title))).collect(),
        currency_code,
    };
    free.fill_field(&mut mapping.account_column, ACCOUNT_TITLES);
    // Banks put the exported account into the first column, or beside the payer's.
    if mapping.iban_column.is_some()
        || table.list_used_columns().first().is_some_and(|(_, title)| split_words(title) == ["IBAN"])
    {
        free.fill_field(&mut mapping.account_column, "IBAN");
    }
    if mapping.date_column.is_empty() {
        let [mut date_column, mut amount_column] = [None, None];
        for (field, names) in [
            (&mut date_column, DATE_TITLES),
            (&mut amount_column, AMOUNT_TITLES),
            (&mut mapping.debit_column, DEBIT_TITLES),
            (&mut mapping.id_column, ID_TITLES),
            (&mut mapping.reference_column, REFERENCE_TITLES),
            (&mut mapping.text_column, TEXT_TITLES),
            (&mut mapping.name_column, NAME_TITLES),
            (&mut mapping.iban_column, IBAN_TITLES),
        ] {
            free.fill_field(field, names);
        }
        (mapping.date_column, mapping.amount_column) =
            (date_column.unwrap_or_default(), amount_column.unwrap_or_default());
        let is_short_date = |text: &String| text.len() == "31.01.27".len() && text.matches('.').count() == 2;
        mapping.date_format =
            list_texts(table, &mapping.date_column).iter().any(is_short_date).then(|| "%d.%m.%y".into());
        mapping.account = own_iban.map(str::to_owned);
    }
    free.fill_field(&mut mapping.currency_column, CURRENCY_TITLES);
    free.fill_field(&mut mapping.detail_amount_column, DETAIL_TITLES);
    // A net amount includes the fee already.
    if mapping.fee_column.is_none() && !split_words(&mapping.amount_column).concat().starts_with("NET") {
        free.fill_field(&mut mapping.fee_column, FEE_TITLES);
        let fees = mapping.fee_column.as_deref().map(|title| list_texts(table, title)).unwrap_or_default();
        let fees = Vec::from_iter(fees.iter().filter(|text| text.contains(|digit| matches!(digit, '1'..='9'))));
        mapping.has_negative_fees = 2 * fees.iter().filter(|text| text.contains('-')).count() >= fees.len().max(1);
    }
    if mapping.balance_column.is_none() && mapping.account.is_some() {
        mapping.balance_column = free.titles.into_iter().find(|title| is_balance_title(title, currency_code));
    }
    for (label, iban) in list_title_accounts(table) {
        let is_filter = ["SUCH", "SEARCH", "FILT", "RECHERCHE"].iter().any(|part| label.to_uppercase().contains(part));
        if is_filter && own_iban != Some(&iban) && !mapping.filter_labels.contains(&label) {
            mapping.filter_labels.push(label);
        }
    }
}

/// Returns `base`, the saved mapping of a bank or an empty one, with suggestions for what `bytes` adds. For a payment list,
/// it extends the one of `mappings` that fits instead.
pub fn suggest_mapping(
    file_name: &str,
    bytes: &[u8],
    (name, base): (Option<String>, CsvMapping),
    mappings: Vec<(String, CsvMapping)>,
    own_iban: Option<&str>,
    currency: CurrencyUnit,
) -> Result<MappingSuggestion, BankError> {
    if let Ok(table) = Table::decode(file_name.as_ref(), bytes, &LIST_COLUMNS) {
        let format = ListFormat::new(&table, mappings);
        let mut classifier = format.create_classifier(file_name, &table, currency)?;
        // The import itself reports invalid rows.
        _ = table.visit_all_rows(|row| {
            classifier.classify_row(row, false);
            Ok::<_, TableError>(())
        });
        let (name, saved) = format.mapping.unzip();
        let mut mapping = CsvMapping { is_payment_list: true, ..saved.clone().unwrap_or_default() };
        suggest_classes(&mut mapping, &table, classifier, currency);
        return Ok(MappingSuggestion { name, has_changes: saved.as_ref() != Some(&mapping), mapping });
    }
    let mut mapping = base.clone();
    let columns = if base.date_column.is_empty() { Vec::new() } else { base.list_columns() };
    suggest_columns(&mut mapping, &base.decode_table(file_name, bytes, &columns)?, own_iban, currency.code);
    if mapping.validate().is_ok() {
        let (draft, table) = (mapping.clone(), mapping.decode_table(file_name, bytes, &mapping.list_columns())?);
        let mut reader = ExportReader::new(file_name, &table, &draft, currency)?;
        _ = table.visit_all_rows(|row| reader.read_row(row));
        // A label without digits in its words is no payer's reference.
        let is_label = |label: &String| {
            split_words(label).iter().all(|word| word.parse::<u64>().is_ok() || word.chars().all(char::is_alphabetic))
        };
        mapping
            .summary_labels
            .extend(reader.unknown_labels.into_iter().filter(is_label).take(MAX_ENUMERATED_VALUE_COUNT));
        suggest_classes(&mut mapping, &table, reader.classifier, currency);
    }
    Ok(MappingSuggestion { name, has_changes: mapping != base, mapping })
}
