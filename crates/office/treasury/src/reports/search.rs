//! Finds members, chargers and payments by what a caller says.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use crate::accounting::payments::INSTANT_SQL;
use crate::banking::{BankTransactionRow, BankTransactions};
use crate::{MemberRow, Members, PAGE_SIZE, Paged, Prices, Result, Treasury};

const MAX_WORD_COUNT: usize = 16;

/// Matches a text that contains all of its words, in any order, case and spelling of accents.
pub struct SearchPattern {
    words: Vec<String>,
}

fn fold_text(text: &str) -> String {
    deunicode::deunicode(text).to_lowercase()
}

/// After `fold_text`, maps `Mueller` to the same string as `Müller`.
fn contract_umlauts(text: &str) -> String {
    text.replace("ae", "a").replace("oe", "o").replace("ue", "u")
}

/// Removes the quotes and punctuation around text that was copied from a sentence.
pub fn trim_punctuation(text: &str) -> &str {
    let trimmed =
        text.trim_matches(|character: char| character.is_whitespace() || ".,;:!?()\"'“”„«»".contains(character));
    if trimmed.is_empty() { text } else { trimmed }
}

impl SearchPattern {
    pub fn new(text: &str) -> Self {
        Self {
            words: fold_text(text)
                .replace(',', " ")
                .split_whitespace()
                .map(trim_punctuation)
                .take(MAX_WORD_COUNT)
                .map(String::from)
                .collect(),
        }
    }

    pub fn matches(&self, text: &str) -> bool {
        let folded = fold_text(text);
        let contracted = contract_umlauts(&folded);
        self.words.iter().all(|word| folded.contains(word) || contracted.contains(&contract_umlauts(word)))
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub struct PaymentMatch {
    pub reference: String,
    pub member: String,
    pub time: i64,
    pub amount_minor: i64,
    pub amount_wh: i64,
    /// `void`, `charged back` or `refunded`.
    pub void_kind: Option<String>,
}

#[derive(Clone, Copy)]
pub struct Searcher<'a> {
    treasury: &'a Treasury,
}

impl<'a> Searcher<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the member whose key is `text`, then those whose name or ID matches it. An empty text matches all.
    pub fn search_members(self, text: &str, page_index: u32) -> Result<Paged<MemberRow>> {
        let (members, pattern) = (Members::new(self.treasury), SearchPattern::new(text));
        let mut keys = Vec::from_iter(
            members.find_member(text)?.map(|_| members.get_payer(text)).transpose()?.map(|it| it.format_key()),
        );
        let (exact_key, max_count) = (keys.first().cloned(), crate::count_page_rows(page_index));
        let sql = "SELECT member_id, name FROM members ORDER BY length(member_id), member_id";
        self.treasury.visit_rows_while(sql, [], |(member_id, name): (String, String)| {
            if Some(&member_id) != exact_key.as_ref() && pattern.matches(&format!("{name} {member_id}")) {
                keys.push(member_id);
            }
            Ok(keys.len() < max_count)
        })?;
        if keys.is_empty() {
            let member_ids = self.list_member_ids()?;
            let index = cowbridge_bank::ReferenceIndex::new(member_ids.iter().map(String::as_str));
            keys = index.find_members(text).into_iter().map(String::from).collect();
        }
        let Paged { rows: keys, has_more } = Paged::select(keys, page_index);
        Ok(Paged { rows: keys.iter().map(|key| members.get_member(key)).collect::<Result<_>>()?, has_more })
    }

    pub fn list_member_ids(self) -> Result<Vec<String>> {
        self.treasury.query_rows("SELECT member_id FROM members ORDER BY member_id", [])
    }

    /// Reads `20`, `-20,00`, `20.–` or `CHF 20.00` as an amount without a sign.
    fn parse_amount_minor(self, text: &str) -> Result<Option<i64>> {
        Ok(Prices::new(self.treasury).find_currency()?.and_then(|currency| {
            let digits = String::from_iter(text.split_whitespace()).to_uppercase().replace(&currency.code, "");
            let digits = digits.replace(['\'', '’'], "");
            cowbridge_tables::parse_fixed_point(
                digits.trim_matches(['-', '–', '+']).trim_end_matches('.'),
                currency.decimal_places,
            )
            .ok()
        }))
    }

    pub(crate) fn list_waiting_transactions(self) -> Result<Vec<BankTransactionRow>> {
        self.treasury.query_rows("SELECT * FROM bank_transactions WHERE state IN ('unmatched', 'doubtful')", [])
    }

    /// Returns the transactions with the identifier or the amount `text`, and those waiting for a clerk whose payer,
    /// message and amount match it. The waiting ones come first, then the newest. An empty text lists all, by date.
    pub fn search_transactions(self, text: &str, page_index: u32) -> Result<Paged<BankTransactionRow>> {
        if text.trim().is_empty() {
            return self.treasury.query_page(
                "SELECT * FROM bank_transactions ORDER BY booking_time DESC, id",
                [],
                page_index,
            );
        }
        let (pattern, currency, mut rows) =
            (SearchPattern::new(text), Prices::new(self.treasury).find_currency()?, self.list_waiting_transactions()?);
        let amount_minor = self.parse_amount_minor(text)?;
        rows.retain(|row| {
            let amount = currency.as_ref().map(|currency| currency.format_amount(row.amount_minor)).unwrap_or_default();
            amount_minor == Some(row.amount_minor.abs())
                || pattern.matches(&format!("{} {} {amount}", row.name, row.text))
        });
        for index in 0..=page_index {
            let page = BankTransactions::new(self.treasury).search_transactions(text, index)?;
            rows.extend(page.rows);
            if !page.has_more {
                break;
            }
        }
        if amount_minor.is_some() {
            let sql = "SELECT * FROM bank_transactions WHERE abs(amount_minor) = ? ORDER BY booking_time DESC LIMIT ?";
            rows.append(&mut self.treasury.query_rows(sql, (amount_minor, (page_index + 1) * PAGE_SIZE + 1))?);
        }
        let mut ids = HashSet::new();
        Ok(Paged::select(rows.into_iter().filter(|row| ids.insert(row.id.clone())), page_index))
    }

    /// Returns the newest payments with the reference or the amount `text` that are no bank transactions.
    pub fn search_payments(self, text: &str) -> Result<Vec<PaymentMatch>> {
        let amount_minor = self.parse_amount_minor(text)?;
        // Without an amount, the index of the references suffices.
        let condition = if amount_minor.is_some() { "OR amount_minor = ?2" } else { "AND ?2 IS NULL" };
        let sql = format!(
            "SELECT reference, {INSTANT_SQL} AS time, amount_minor, amount_wh, void_kind,
                    coalesce(member_id, '#' || driver) AS member FROM payments
             WHERE (match_key = ?1 {condition}) AND match_key NOT IN (SELECT id FROM bank_transactions)
             ORDER BY match_key != ?1, id DESC LIMIT {PAGE_SIZE}"
        );
        self.treasury.query_rows(&sql, (crate::accounting::payments::compute_match_key(text), amount_minor))
    }
}

#[cfg(test)]
mod tests {
    use super::SearchPattern;

    #[test]
    fn ignores_accents_case_and_word_order() {
        for text in ["Muller", "MUELLER hans", "müller, h", "Mu\u{308}ller"] {
            assert!(SearchPattern::new(text).matches("Hans Müller"), "{text}");
        }
        assert!(SearchPattern::new("Müller").matches("Hans Mueller"));
        assert!(!SearchPattern::new("Müller Anna").matches("Hans Müller"));
    }
}
