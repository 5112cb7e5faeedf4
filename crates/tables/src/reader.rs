//! Finds the header of a file and iterates over the rows below it.

use std::cell::{OnceCell, Ref, RefCell};
use std::path::{Path, PathBuf};
use std::{fs, io};

use csv::StringRecord;

use crate::date::DateOrder;
use crate::{Cell, TableError, writer};

/// A file is read into memory whole. The largest reference scenario has a file of 0.1 GB.
pub const MAX_FILE_BYTES: u64 = 4 << 30;
const MAX_TITLE_ROWS: usize = 100;

/// A CSV file whose header has been located.
pub struct Table {
    pub(crate) path: PathBuf,
    text: String,
    pub(crate) separator: u8,
    header_index: usize,
    columns: Vec<Column>,
    lookups: RefCell<Vec<(String, Vec<usize>)>>,
}

pub(crate) struct Column {
    /// Result of `normalize_name`.
    name: String,
    pub index: usize,
    /// Inferred from the whole column when the first ambiguous cell is parsed.
    pub decimal_mark: OnceCell<Option<char>>,
    pub date_order: OnceCell<Option<DateOrder>>,
}

/// One non-empty row below the header.
pub struct Row<'a> {
    pub(crate) table: &'a Table,
    record: &'a StringRecord,
    number: usize,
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
            let row = text.lines().position(|line| line.contains(char::REPLACEMENT_CHARACTER)).unwrap_or(0) + 1;
            return Err(TableError::Encoding { path: path.into(), row });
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
                    headers.push((separator, index, names));
                    break;
                }
                if absent.len() < missing.len() {
                    missing = absent;
                }
            }
        }
        let Some((separator, header_index, names)) = headers.into_iter().rev().max_by_key(|header| header.2.len())
        else {
            let to_owned = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
            let (required, missing) = (to_owned(required_columns), to_owned(&missing));
            return Err(TableError::MissingColumns { path: path.into(), required, missing });
        };
        let columns = names
            .into_iter()
            .enumerate()
            .map(|(index, name)| Column { name, index, decimal_mark: OnceCell::new(), date_order: OnceCell::new() })
            .collect();
        Ok(Self {
            path: path.into(),
            text: text.into_owned(),
            separator,
            header_index,
            columns,
            lookups: RefCell::default(),
        })
    }

    /// Returns whether the header names the column.
    pub fn has_column(&self, name: &str) -> bool {
        !self.find_columns(name).is_empty()
    }

    /// Converts every row with `convert`, stopping at the first error.
    pub fn map_rows<T>(&self, mut convert: impl FnMut(&Row) -> Result<T, TableError>) -> Result<Vec<T>, TableError> {
        let mut values = Vec::new();
        self.visit_rows(|row| convert(row).map(|value| values.push(value)))?;
        Ok(values)
    }

    /// Calls `visit` on every row in file order, stopping at the first error.
    pub fn visit_rows<E: From<TableError>>(&self, mut visit: impl FnMut(&Row) -> Result<(), E>) -> Result<(), E> {
        let mut reader = parse_records(&self.text, self.separator);
        let mut record = StringRecord::new();
        let mut lines = LineCounter { bytes: self.text.as_bytes(), offset: 0, number: 1 };
        for record_index in 0.. {
            let number = lines.advance_to_record(reader.position().byte() as usize);
            let has_record = reader.read_record(&mut record);
            let row = Row { table: self, record: &record, number };
            if !has_record.map_err(|error| row.reject(error))? {
                break;
            }
            if record_index <= self.header_index || record.iter().all(|field| field.trim().is_empty()) {
                continue;
            }
            if let Some(extra) = record.iter().skip(self.columns.len()).find(|field| !field.trim().is_empty()) {
                let column_count = self.columns.len();
                let reason = format!(
                    "value {extra:?} lies beyond the header's {column_count} columns; quote values that contain the \
                     separator"
                );
                return Err(row.reject(reason).into());
            }
            visit(&row)?;
        }
        Ok(())
    }

    /// Returns the one value that `classify` finds in `column`, or `None` if it finds none or several.
    pub(crate) fn infer_convention<T: PartialEq>(&self, column: &Column, classify: fn(&str) -> Option<T>) -> Option<T> {
        let mut reader = parse_records(&self.text, self.separator);
        let records = reader.records().flatten().skip(self.header_index + 1);
        let mut conventions = records.filter_map(|record| classify(record.get(column.index)?.trim()));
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

    /// Returns the cell in the column `name`. It is empty if the file has no such column.
    pub fn get_cell(&'a self, name: &'a str) -> Cell<'a> {
        let indexes = self.table.find_columns(name);
        let column = indexes.first().map(|&index| &self.table.columns[index]);
        let get_text = |index| writer::unescape_formula(self.record.get(index).unwrap_or("").trim());
        let text = column.map_or("", |column| get_text(column.index));
        let is_contradicted = indexes.iter().skip(1).any(|&duplicate| get_text(duplicate) != text);
        Cell { row: self, column, name, text, is_contradicted }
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

fn parse_records(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new().delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes())
}

/// Maps `Driver ID`, `driverId` and `driver_id` to one name.
fn normalize_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}
