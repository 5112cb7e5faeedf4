//! One page of a long list.

use serde::{Deserialize, Serialize};

pub const PAGE_SIZE: u32 = 50;

/// Returns how many rows [`Paged::select`] reads for the page at `page_index`.
pub fn count_page_rows(page_index: u32) -> usize {
    (page_index as usize + 1) * PAGE_SIZE as usize + 1
}

#[derive(Debug, Deserialize, Serialize)]
pub struct Paged<T> {
    /// At most `PAGE_SIZE`.
    pub rows: Vec<T>,
    pub has_more: bool,
}

impl<T> Paged<T> {
    /// Selects the page at `page_index`, from 0, of all `rows`.
    pub fn select(rows: impl IntoIterator<Item = T>, page_index: u32) -> Self {
        let mut rows = rows.into_iter().skip(page_index as usize * PAGE_SIZE as usize);
        Self { rows: rows.by_ref().take(PAGE_SIZE as usize).collect(), has_more: rows.next().is_some() }
    }
}

impl crate::Treasury {
    /// `sql` has an `ORDER BY` clause and no `LIMIT`.
    pub(crate) fn query_page<T: serde::de::DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Clone + rusqlite::Params,
        page_index: u32,
    ) -> crate::Result<Paged<T>> {
        let sql = format!("{sql} LIMIT {} OFFSET {}", PAGE_SIZE + 1, u64::from(page_index) * u64::from(PAGE_SIZE));
        Ok(Paged::select(self.query_rows(&sql, parameters)?, 0))
    }
}
