//! Finds the missing pages of camt messages. Balances show such a gap only once a later statement is imported.

use cowbridge_bank::{BankStatement, Page};
use serde::Deserialize;

use super::transactions::convert_to_day;
use crate::{Result, Treasury};

/// The pages of a message need share no ID, but a bank writes them within this time.
const MAX_PAGE_DELAY_S: i64 = 3_600;

#[derive(Deserialize)]
struct StoredPage {
    id: i64,
    source: String,
    series_id: String,
    message_id: String,
    creation_time: i64,
    day: i64,
    number: u32,
    is_last: bool,
    is_of_message: bool,
    is_accepted: bool,
}

impl StoredPage {
    fn has_shared_id(&self, other: &Self) -> bool {
        self.series_id == other.series_id
            || self.is_of_message && !self.message_id.is_empty() && self.message_id == other.message_id
    }

    fn is_simultaneous(&self, other: &Self) -> bool {
        self.is_of_message && (self.creation_time - other.creation_time).abs() <= MAX_PAGE_DELAY_S
    }
}

pub(super) struct MissingPage {
    /// The stored page before or after it.
    pub neighbour_id: i64,
    pub day: i64,
    pub description: String,
}

#[derive(Clone, Copy)]
pub(super) struct StatementPages<'a> {
    treasury: &'a Treasury,
}

impl<'a> StatementPages<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// A page that is downloaded again counts once.
    pub fn add_page(self, statement: &BankStatement, page: &Page) -> Result<()> {
        let Page { series_id, message_id, creation_time, date, number, is_last, is_of_message } = page;
        let day = convert_to_day(*date);
        let row = (&statement.source, series_id, message_id, creation_time, day, number, is_last, is_of_message);
        self.treasury
            .execute("INSERT OR IGNORE INTO statement_pages VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, NULL)", row)
            .map(drop)
    }

    /// Returns whether `statement` carries a page of a message of which a page is stored. The time alone does not
    /// suffice: a bank writes the messages of all accounts at once, and a page of another one would hide a gap.
    pub fn is_of_known_message(self, statement: &BankStatement) -> Result<bool> {
        let Some(page) = statement.page.as_ref().filter(|page| page.is_of_message && !page.message_id.is_empty())
        else {
            return Ok(false);
        };
        let sql = "SELECT id FROM statement_pages
                   WHERE source = ? AND message_id = ? AND is_of_message AND abs(creation_time - ?) <= ? LIMIT 1";
        let parameters = (&statement.source, &page.message_id, page.creation_time, MAX_PAGE_DELAY_S);
        Ok(self.treasury.find_row::<i64>(sql, parameters)?.is_some())
    }

    /// The gaps beside the page `id` are accepted for as long as `transaction_id` is dismissed.
    pub fn accept_gap(self, id: i64, transaction_id: &str) -> Result<()> {
        self.treasury
            .execute("UPDATE statement_pages SET acceptance_id = ? WHERE id = ?", (transaction_id, id))
            .map(drop)
    }

    /// Pairs each page with at most one successor, so that a bank which reuses its IDs hides no gap.
    pub fn list_missing_pages(self) -> Result<Vec<MissingPage>> {
        let sql = "SELECT *, EXISTS (SELECT 1 FROM bank_transactions WHERE id = acceptance_id AND state = 'dismissed') AS is_accepted
                   FROM statement_pages ORDER BY source, number, creation_time, id";
        let pages: Vec<StoredPage> = self.treasury.query_rows(sql, [])?;
        let (mut has_next, mut has_previous) = (vec![false; pages.len()], vec![false; pages.len()]);
        // From the strongest evidence that two pages belong together.
        let rules: [fn(&StoredPage, &StoredPage) -> bool; 3] = [
            |page, next| page.has_shared_id(next) && page.is_simultaneous(next),
            StoredPage::has_shared_id,
            StoredPage::is_simultaneous,
        ];
        for is_successor in rules {
            for (index, page) in pages.iter().enumerate() {
                if page.is_last || has_next[index] {
                    continue;
                }
                let find_start =
                    |number| pages.partition_point(|other| (&other.source, other.number) < (&page.source, number));
                let candidates = find_start(page.number + 1)..find_start(page.number + 2);
                let successors = candidates.filter(|&next| !has_previous[next] && is_successor(page, &pages[next]));
                if let Some(next) = successors.min_by_key(|&next| pages[next].day.abs_diff(page.day)) {
                    (has_next[index], has_previous[next]) = (true, true);
                }
            }
        }
        let mut missing_pages = Vec::new();
        for (index, page) in pages.iter().enumerate().filter(|(_, page)| !page.is_accepted) {
            let numbers = [
                (page.number > 1 && !has_previous[index]).then(|| page.number - 1),
                (!page.is_last && !has_next[index]).then(|| page.number + 1),
            ];
            missing_pages.extend(numbers.into_iter().flatten().map(|number| MissingPage {
                neighbour_id: page.id,
                day: page.day,
                description: format!("page {number} of the {} {}", page.source, page.series_id),
            }));
        }
        Ok(missing_pages)
    }
}
