//! What a command reports, as text and as JSON.

use std::fmt::Write;

use cowbridge_treasury::format_decimal;
use serde::{Deserialize, Serialize};

#[derive(Deserialize, Serialize)]
pub struct Output {
    pub json: serde_json::Value,
    pub text: String,
    /// Gives a non-zero exit status after the report has been printed.
    pub is_failure: bool,
}

impl Output {
    pub fn new(report: &impl Serialize, text: String) -> Self {
        let json = serde_json::to_value(report).expect("reports have only string keys");
        Self { json, text, is_failure: false }
    }
}

/// Returns kWh with three decimal places, without a unit.
pub fn format_energy(amount_wh: i64) -> String {
    format_decimal(amount_wh, 3)
}

pub struct Table {
    pub columns: &'static [&'static str],
    pub rows: Vec<Vec<String>>,
}

impl Table {
    /// Right-aligns the columns that hold only numbers.
    pub fn format_text(&self) -> String {
        let mut lines = vec![String::new(); 1 + self.rows.len()];
        for (index, column) in self.columns.iter().enumerate() {
            let cells = || self.rows.iter().map(|row| row[index].as_str());
            let is_numeric = cells().all(|cell| cell.is_empty() || cell.parse::<f64>().is_ok());
            let width = cells().map(|cell| cell.chars().count()).fold(column.len(), usize::max);
            for (line, cell) in lines.iter_mut().zip([*column].into_iter().chain(cells())) {
                _ = if is_numeric { write!(line, "{cell:>width$}  ") } else { write!(line, "{cell:width$}  ") };
            }
        }
        Vec::from_iter(lines.iter().map(|line| line.trim_end())).join("\n")
    }
}
