//! Finds the header of a file and iterates over the rows below it.

use std::cell::{OnceCell, Ref, RefCell};
use std::path::{Path, PathBuf};
use std::{fs, io};

use csv::StringRecord;

use crate::date::DateOrder;
use crate::error::RowErrors;
use crate::{Cell, TableError, VisitError, number, quoting, writer};

/// A file is read into memory whole. The largest reference scenario has a file of 0.1 GB.
pub const MAX_FILE_BYTES: u64 = 4 << 30;
const MAX_TITLE_ROWS: usize = 100;
const TOTAL_LABELS: [&str; 9] =
    ["total", "totals", "totale", "grandtotal", "subtotal", "sum", "summe", "gesamt", "gesamtsumme"];
const TRUNCATION_ADVICE: &str = "the file may be truncated: download it again, or end the row with a line break";

/// A CSV file whose header has been located.
pub struct Table {
    pub(crate) path: PathBuf,
    text: String,
    pub(crate) separator: u8,
    header_index: usize,
    columns: Vec<Column>,
    lookups: RefCell<Vec<(String, Vec<usize>)>>,
    /// The smallest and largest number of fields in a row.
    field_count_range: OnceCell<(usize, usize)>,
}

/// The result of visiting all rows of a table.
#[derive(Debug, Default, Eq, PartialEq)]
pub struct RowReport {
    pub row_count: usize,
    /// The named columns that the visitor never read, as the header spells them.
    pub ignored_columns: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Column {
    pub title: String,
    /// The title, or `column N` if that is empty.
    label: String,
    /// Result of `normalize_name`.
    name: String,
    pub index: usize,
    is_required: bool,
    /// Result of `has_independent_numbers`.
    has_independent_numbers: OnceCell<bool>,
    /// Inferred from the whole column when the first ambiguous cell is parsed.
    pub decimal_mark: OnceCell<Option<char>>,
    pub date_order: OnceCell<Option<DateOrder>>,
}

/// One non-empty row below the header.
pub struct Row<'a> {
    pub(crate) table: &'a Table,
    record: &'a StringRecord,
    /// The record's text in the file, with quotes.
    source: &'a str,
    number: usize,
    has_line_end: bool,
}

impl Table {
    /// Reads `path` and locates the first row that names every column of `required_columns`.
    pub fn open(path: &Path, required_columns: &[&str]) -> Result<Self, TableError> {
        let wrap = |error| TableError::Io { path: path.into(), error };
        let size_bytes = fs::metadata(path).map_err(wrap)?.len();
        if size_bytes > MAX_FILE_BYTES {
            return Err(TableError::TooLarge { path: path.into(), size_bytes });
        }
        Self::decode(path, &fs::read(path).map_err(wrap)?, required_columns)
    }

    /// Like `open`, but returns `None` if there is no file at `path`.
    pub fn open_if_exists(path: &Path, required_columns: &[&str]) -> Result<Option<Self>, TableError> {
        match Self::open(path, required_columns) {
            Err(TableError::Io { error, .. }) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Like `open`, for contents that are already in memory. `path` only labels errors.
    pub fn decode(path: &Path, bytes: &[u8], required_columns: &[&str]) -> Result<Self, TableError> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
        if is_malformed {
            let mut errors = RowErrors::default();
            for (row, _) in (1..).zip(text.lines()).filter(|(_, line)| line.contains(char::REPLACEMENT_CHARACTER)) {
                errors.push(TableError::Encoding { path: path.into(), row });
            }
            errors.into_result()?;
        }
        let mut missing = required_columns.to_vec();
        let mut headers = Vec::new();
        for separator in *b",;\t" {
            for (index, record) in parse_records(&text, separator).records().flatten().take(MAX_TITLE_ROWS).enumerate()
            {
                let names: Vec<String> = record.iter().map(normalize_name).collect();
                let absent: Vec<&str> =
                    required_columns.iter().copied().filter(|name| !names.contains(&normalize_name(name))).collect();
                if absent.is_empty() {
                    headers.push((separator, index, record));
                    break;
                }
                if absent.len() < missing.len() {
                    missing = absent;
                }
            }
        }
        let Some((separator, header_index, header)) = headers.into_iter().rev().max_by_key(|header| header.2.len())
        else {
            let to_owned = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
            let (required, missing) = (to_owned(required_columns), to_owned(&missing));
            return Err(TableError::MissingColumns { path: path.into(), required, missing });
        };
        let create_column = |(index, title): (usize, &str)| {
            let name = normalize_name(title);
            let is_required = required_columns.iter().any(|required| normalize_name(required) == name);
            let title = title.trim().to_owned();
            let label = if title.is_empty() { format!("column {}", index + 1) } else { title.clone() };
            Column { title, label, name, index, is_required, ..Column::default() }
        };
        let columns = header.iter().enumerate().map(create_column).collect();
        Ok(Self {
            path: path.into(),
            text: text.into_owned(),
            separator,
            header_index,
            columns,
            lookups: RefCell::default(),
            field_count_range: OnceCell::new(),
        })
    }

    /// Like `decode`, for a file whose columns are unknown. The header is the first row with the most fields that have a
    /// letter.
    pub fn decode_unknown(path: &Path, bytes: &[u8]) -> Result<Self, TableError> {
        let text = encoding_rs::UTF_8.decode(bytes).0;
        let is_title = |field: &&str| {
            field.contains(char::is_alphabetic) && !field.contains(|character: char| ";\t".contains(character))
        };
        let records = b",;\t"
            .iter()
            .flat_map(|&separator| parse_records(&text, separator).into_records().flatten().take(MAX_TITLE_ROWS));
        let header =
            records.min_by_key(|record| std::cmp::Reverse(record.iter().filter(is_title).count())).unwrap_or_default();
        Self::decode(path, bytes, &Vec::from_iter(header.iter().filter(is_title)))
    }

    /// Returns whether the header names the column.
    pub fn has_column(&self, name: &str) -> bool {
        !self.find_columns(name).is_empty()
    }

    /// Returns the rows above the header, each with its fields joined by spaces.
    pub fn list_title_rows(&self) -> Vec<String> {
        let records = parse_records(&self.text, self.separator).into_records().flatten().take(self.header_index);
        records.map(|record| Vec::from_iter(&record).join(" ")).collect()
    }

    /// Returns the index and the title of each column that has a title or a value. One without a title is `column N`.
    pub fn list_used_columns(&self) -> Vec<(usize, String)> {
        let mut empty_indexes =
            Vec::from_iter(self.columns.iter().filter(|column| column.title.is_empty()).map(|column| column.index));
        let mut records = self.read_data_records();
        while !empty_indexes.is_empty()
            && let Some(record) = records.next()
        {
            empty_indexes.retain(|&index| record.get(index).is_none_or(|text| text.trim().is_empty()));
        }
        let columns = self.columns.iter().filter(|column| empty_indexes.binary_search(&column.index).is_err());
        columns.map(|column| (column.index, column.label.clone())).collect()
    }

    /// Converts every row with `convert`. The error lists every invalid row.
    pub fn map_rows<T>(&self, mut convert: impl FnMut(&Row) -> Result<T, TableError>) -> Result<Vec<T>, TableError> {
        let mut values = Vec::new();
        self.visit_all_rows(|row| convert(row).map(|value| values.push(value)))?;
        Ok(values)
    }

    /// Calls `visit` on every well-formed row in file order. The error lists every invalid row, unless it is fatal.
    pub fn visit_all_rows<E: VisitError>(&self, mut visit: impl FnMut(&Row) -> Result<(), E>) -> Result<RowReport, E> {
        let mut reader = parse_records(&self.text, self.separator);
        let mut record = StringRecord::new();
        let mut lines = LineCounter { bytes: self.text.as_bytes(), offset: 0, number: 1 };
        let (mut errors, mut row_count) = (RowErrors::default(), 0);
        for record_index in 0.. {
            let number = lines.advance_to_record(reader.position().byte() as usize);
            let has_record = reader.read_record(&mut record);
            let source = self.text.get(lines.offset..reader.position().byte() as usize).unwrap_or("");
            let (has_line_end, source) = (source.ends_with(['\r', '\n']), source.trim_end_matches(['\r', '\n']));
            if source.contains(['\r', '\n']) {
                record = record.iter().map(join_lines).collect();
            }
            let row = Row { table: self, record: &record, source, number, has_line_end };
            if !has_record.map_err(|error| row.reject(error))? {
                break;
            }
            if record_index < self.header_index {
                continue;
            }
            if let Err(error) = quoting::check_quotes(row.source, self.separator, self.columns.len().min(record.len()))
            {
                errors.push(row.reject(error));
            } else if self.is_data_record(&record) {
                row_count += 1;
                if let Err(error) = row.check_field_count().map_err(E::from).and_then(|()| visit(&row)) {
                    let error = error.into_row_error()?;
                    errors.push(row.find_total_error().unwrap_or(error));
                }
            }
        }
        errors.into_result()?;
        Ok(RowReport { row_count, ignored_columns: self.list_ignored_columns() })
    }

    /// Returns the titles of the columns that are not required and have not been read so far.
    pub fn list_ignored_columns(&self) -> Vec<String> {
        let lookups = self.lookups.borrow();
        let is_read = |column: &Column| lookups.iter().any(|(_, indexes)| indexes.contains(&column.index));
        let unread = self.columns.iter().filter(|column| !column.is_required && !is_read(column));
        unread.map(|column| column.title.clone()).filter(|title| !title.is_empty()).collect()
    }

    /// Excludes empty rows and the header, which concatenated files repeat, each with its byte order mark.
    fn is_data_record(&self, record: &StringRecord) -> bool {
        let fields = || record.iter().map(|field| field.trim_start_matches('\u{feff}').trim());
        !fields().all(str::is_empty) && !fields().eq(self.columns.iter().map(|column| &column.title))
    }

    fn read_data_records(&self) -> impl Iterator<Item = StringRecord> {
        let records = parse_records(&self.text, self.separator).into_records().flatten();
        records.skip(self.header_index).filter(|record| self.is_data_record(record))
    }

    fn get_field_count_range(&self) -> (usize, usize) {
        let extend = |(min, max): (usize, usize), record: StringRecord| (min.min(record.len()), max.max(record.len()));
        *self.field_count_range.get_or_init(|| self.read_data_records().fold((usize::MAX, 0), extend))
    }

    /// Returns whether the numbers in `column` are values, as opposed to the ends of numbers in the previous column.
    fn has_independent_numbers(&self, column: &Column, has_decimals: bool) -> bool {
        let has_independent_number = |record: StringRecord| {
            record.get(column.index).is_some_and(|text| {
                let previous = record[column.index - 1].trim();
                let previous = crate::amount::split_amount(previous).map_or(previous, |parts| parts.magnitude);
                text.trim().parse::<f64>().is_ok() && !number::is_split_number(previous, text, has_decimals)
            })
        };
        *column.has_independent_numbers.get_or_init(|| {
            column.is_required && self.get_field_count_range() == (self.columns.len(), self.columns.len())
                || self.read_data_records().any(has_independent_number)
        })
    }

    /// Returns the one value that `classify` finds in `column`, or `None` if it finds none or several.
    pub(crate) fn infer_convention<T: PartialEq>(&self, column: &Column, classify: fn(&str) -> Option<T>) -> Option<T> {
        let mut conventions = self.read_data_records().filter_map(|record| classify(record.get(column.index)?.trim()));
        let first = conventions.next()?;
        conventions.all(|other| other == first).then_some(first)
    }

    /// Returns the indexes of the columns called `name`. It runs once per cell, so results are memoized.
    fn find_columns(&self, name: &str) -> Ref<'_, [usize]> {
        let position = self.lookups.borrow().iter().position(|(known, _)| known == name);
        let position = position.unwrap_or_else(|| {
            let normalized = normalize_name(name);
            let matches = self.columns.iter().filter(|column| column.name == normalized);
            let mut lookups = self.lookups.borrow_mut();
            lookups.push((name.to_owned(), matches.map(|column| column.index).collect()));
            lookups.len() - 1
        });
        Ref::map(self.lookups.borrow(), |lookups| lookups[position].1.as_slice())
    }
}

impl<'a> Row<'a> {
    /// Returns the line of the file on which the row starts, from 1.
    pub fn get_number(&self) -> usize {
        self.number
    }

    /// Returns the text of every field, whatever its column.
    pub fn list_fields(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(str::trim)
    }

    /// Returns the cell in the column `name`. It is empty if the file has no such column.
    pub fn get_cell(&'a self, name: &'a str) -> Cell<'a> {
        let indexes = self.table.find_columns(name);
        let column = indexes.first().map(|&index| &self.table.columns[index]);
        let get_text = |index| writer::unescape_formula(self.record.get(index).unwrap_or("").trim());
        let text = column.map_or("", |column| get_text(column.index));
        let is_contradicted = indexes.iter().skip(1).any(|&duplicate| get_text(duplicate) != text);
        Cell { row: self, column, name, text, is_contradicted }
    }

    /// Returns the cell in the column `index` of the header.
    pub fn get_cell_at(&'a self, index: usize) -> Cell<'a> {
        let (column, text) = (&self.table.columns[index], self.record.get(index).unwrap_or("").trim());
        let name = if column.title.is_empty() { "without a title" } else { &column.title };
        Cell { row: self, column: Some(column), name, text: writer::unescape_formula(text), is_contradicted: false }
    }

    /// Fails if the file seems to be truncated within this row: it has no line end, and fewer fields than the header and
    /// than every other row.
    pub fn require_all_fields(&self) -> Result<(), TableError> {
        let (field_count, column_count) = (self.record.len(), self.table.columns.len());
        let count_short_rows = || self.table.read_data_records().filter(|record| record.len() <= field_count).count();
        if !self.has_line_end && field_count < column_count && count_short_rows() == 1 {
            return Err(self.reject(format!("ends after {field_count} of {column_count} fields; {TRUNCATION_ADVICE}")));
        }
        Ok(())
    }

    /// Fails if the file seems to be truncated within the number in the column `name`: the file ends with it, and every
    /// other number of that column has more decimal places.
    pub fn require_all_decimals(&self, name: &str) -> Result<(), TableError> {
        let index = self.record.len() - 1;
        if self.has_line_end || !self.table.find_columns(name).contains(&index) {
            return Ok(());
        }
        let count_decimals = |text: &str| text.trim().rsplit_once(['.', ',']).map_or(0, |(_, decimals)| decimals.len());
        let records = self.table.read_data_records();
        let mut counts = Vec::from_iter(
            records.filter_map(|record| record.get(index).filter(|text| !text.trim().is_empty()).map(count_decimals)),
        );
        let own_count =
            counts.pop().filter(|_| self.source.ends_with(|last: char| last.is_ascii_digit() || ".,".contains(last)));
        if own_count.zip(counts.into_iter().min()).is_some_and(|(own_count, min_count)| own_count < min_count) {
            let reason = format!("has fewer decimal places than the other rows; {TRUNCATION_ADVICE}");
            return Err(self.get_cell_at(index).reject(reason));
        }
        Ok(())
    }

    /// Returns the next field if it and the number `text` in `column` may be one unquoted number, such as `1,200.50`.
    pub(crate) fn find_number_suffix(&self, column: &Column, text: &str, has_decimals: bool) -> Option<&str> {
        let (field, suffix) = (self.record.get(column.index)?, self.record.get(column.index + 1)?);
        let is_split = self.table.separator == b','
            && number::is_split_number(text, suffix, has_decimals)
            && self.source.contains(&format!("{field},{suffix}"))
            && !self.table.has_independent_numbers(self.table.columns.get(column.index + 1)?, has_decimals);
        is_split.then_some(suffix)
    }

    /// For an invalid row that looks like a spreadsheet's sums, returns an error that says so. One about a cell would mislead.
    pub fn find_total_error(&self) -> Option<TableError> {
        let mut fields = self.list_fields().filter(|field| !field.is_empty());
        let is_number =
            |field: &str| field.chars().all(|character| character.is_ascii_digit() || ".,'’ ".contains(character));
        match fields.next() {
            Some(label) if TOTAL_LABELS.contains(&&*normalize_name(label)) => {
                Some(self.reject(format!("is a total row ({label:?}), not a record; remove it")))
            }
            Some(number) if is_number(number) && self.record[0].trim().is_empty() && fields.next().is_none() => {
                Some(self.reject(format!("has only the number {number:?}; remove the row if it is a total")))
            }
            _ => None,
        }
    }

    fn check_field_count(&self) -> Result<(), TableError> {
        let (field_count, column_count) = (self.record.len(), self.table.columns.len());
        let problem = match self.record.iter().skip(column_count).find(|field| !field.trim().is_empty()) {
            Some(extra) => format!("value {extra:?} lies beyond the header's {column_count} columns"),
            // Unless every row ends with a separator, the extra field has shifted a value into the last column.
            None if field_count > column_count && field_count > self.table.get_field_count_range().0 => {
                format!("has {field_count} fields, but the header has {column_count} columns")
            }
            None => return Ok(()),
        };
        Err(self.reject(format!("{problem}; quote values that contain the separator")))
    }

    /// Returns an error that names the file and this row.
    pub fn reject(&self, reason: impl ToString) -> TableError {
        TableError::Row { path: self.table.path.clone(), row: self.number, reason: reason.to_string() }
    }
}

/// The `csv` crate's line numbers omit skipped empty lines and lag by one after CRLF.
struct LineCounter<'a> {
    bytes: &'a [u8],
    offset: usize,
    number: usize,
}

impl LineCounter<'_> {
    /// Returns the line of the first byte at or after `offset` that is not a line terminator.
    fn advance_to_record(&mut self, offset: usize) -> usize {
        while let Some(&byte) = self.bytes.get(self.offset) {
            match byte {
                b'\n' => self.number += 1,
                b'\r' => self.number += usize::from(self.bytes.get(self.offset + 1) != Some(&b'\n')),
                _ if self.offset >= offset => break,
                _ => {}
            }
            self.offset += 1;
        }
        self.number
    }
}

/// A spreadsheet wraps a cell with a line break, which stands for a space.
fn join_lines(field: &str) -> String {
    Vec::from_iter(field.split(['\r', '\n']).map(str::trim).filter(|line| !line.is_empty())).join(" ")
}

fn parse_records(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

/// Maps `Driver ID`, `driverId` and `driver_id` to one name.
pub fn normalize_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
