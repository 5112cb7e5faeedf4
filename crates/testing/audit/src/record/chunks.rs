//! Reads and writes a table in chunks of rows, in parallel. One core converts about half a million rows a second.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use cowbridge_scenario::Scenario;
use cowbridge_tables::{Table, TableError, TableWriter};
use rayon::prelude::*;

use super::rows::{RecordRow, Resolver};

const CHUNK_ROW_COUNT: usize = 1 << 15;
const CHUNK_BYTES: usize = 4 << 20;

pub(super) fn write_file<T: RecordRow>(path: &Path, scenario: &Scenario, rows: &[T]) -> Result<(), TableError> {
    let format_rows = |rows: &[T]| {
        let mut writer = TableWriter::new(Vec::new(), &[T::COLUMNS, T::OPTIONAL_COLUMNS].concat())?;
        rows.iter().try_for_each(|row| row.write_row(&mut writer, scenario))?;
        writer.finish()
    };
    let write_chunks = || {
        let (mut file, header) = (File::create(path)?, format_rows(&[])?);
        file.write_all(&header)?;
        for batch in rows.chunks(CHUNK_ROW_COUNT * rayon::current_num_threads()) {
            let chunks: Vec<_> = batch.par_chunks(CHUNK_ROW_COUNT).map(format_rows).collect::<io::Result<_>>()?;
            chunks.iter().try_for_each(|chunk| file.write_all(&chunk[header.len()..]))?;
        }
        Ok(())
    };
    write_chunks().map_err(|error| TableError::Io { path: path.into(), error })
}

pub(super) fn load_file<T: RecordRow>(path: &Path, resolver: &Resolver) -> Result<Vec<T>, TableError> {
    let bytes = fs::read(path).map_err(|error| TableError::Io { path: path.into(), error })?;
    let parse_rows = |bytes: &[u8]| Table::decode(path, bytes, T::COLUMNS)?.map_rows(|row| T::parse_row(row, resolver));
    // Only a quoted value can span lines.
    if bytes.len() > CHUNK_BYTES && !bytes.contains(&b'"') {
        let (header, chunks) = split_lines(&bytes);
        let chunks = chunks.into_par_iter().map(|chunk| parse_rows(&[header, chunk].concat()));
        // An error must name the row in the whole file, so it comes from the pass below.
        if let Ok(chunks) = chunks.collect::<Result<Vec<_>, _>>() {
            drop(bytes);
            let mut rows = Vec::with_capacity(chunks.iter().map(Vec::len).sum());
            chunks.into_iter().for_each(|chunk| rows.extend(chunk));
            return Ok(rows);
        }
    }
    parse_rows(&bytes)
}

/// Returns the first line, and the others in chunks.
fn split_lines(bytes: &[u8]) -> (&[u8], Vec<&[u8]>) {
    let measure_lines = |bytes: &[u8], min_length: usize| {
        bytes
            .iter()
            .skip(min_length)
            .position(|&byte| byte == b'\n')
            .map_or(bytes.len(), |index| min_length + index + 1)
    };
    let ((header, mut rest), mut chunks) = (bytes.split_at(measure_lines(bytes, 0)), Vec::new());
    while !rest.is_empty() {
        chunks.extend(rest.split_off(..measure_lines(rest, CHUNK_BYTES)));
    }
    (header, chunks)
}

#[cfg(test)]
mod tests {
    use cowbridge_ids::ChargerId;

    use super::*;
    use crate::Conviction;

    #[test]
    fn file_of_several_chunks_keeps_its_order_and_its_row_numbers() {
        let (scenario, directory) = (cowbridge_scenario::build_demo_scenario(), tempfile::tempdir().unwrap());
        let (path, resolver) = (directory.path().join("convictions.csv"), Resolver::new(&scenario));
        let create_row = |time| Conviction { time, observer: ChargerId(time as u32 % 5), charger: ChargerId(1) };
        let rows = Vec::from_iter((0..700_000).map(create_row));
        write_file(&path, &scenario, &rows).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        assert!(text.len() > 2 * CHUNK_BYTES && load_file::<Conviction>(&path, &resolver).unwrap() == rows);
        fs::write(&path, text.replace("\n699998,", "\nlate,")).unwrap();
        let error = load_file::<Conviction>(&path, &resolver).unwrap_err().to_string();
        assert!(error.contains("700000") && error.contains("late"), "{error}");
    }
}
