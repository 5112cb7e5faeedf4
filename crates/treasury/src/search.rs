//! Finds members, chargers and payments by what a caller says.

use serde::{Deserialize, Serialize};

use crate::members::MEMBERS_SQL;
use crate::{MemberRow, Paged, Result, Treasury};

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

impl SearchPattern {
    pub fn new(text: &str) -> Self {
        Self {
            words: fold_text(text)
                .replace(',', " ")
                .split_whitespace()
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
}

impl Treasury {
    /// Returns the member whose key is `text`, then those whose name or ID matches it. An empty text matches all.
    pub fn search_members(&self, text: &str, page_index: u32) -> Result<Paged<MemberRow>> {
        let (mut members, pattern) = (Vec::from_iter(self.find_member(text)?), SearchPattern::new(text));
        let exact_id = members.first().and_then(|member| member.member_id.clone());
        self.visit_rows(&format!("{MEMBERS_SQL} ORDER BY length(member_id), member_id"), [], |member: MemberRow| {
            let searched_text = format!("{} {}", member.name.as_deref().unwrap_or_default(), member.format_key());
            if member.member_id != exact_id && pattern.matches(&searched_text) {
                members.push(member);
            }
            Ok(())
        })?;
        if members.is_empty() {
            let member_ids = self.list_member_ids()?;
            let index = cowbridge_bank::ReferenceIndex::new(member_ids.iter().map(String::as_str));
            members = index
                .find_members(text)
                .into_iter()
                .map(|member_id| self.get_member(member_id))
                .collect::<Result<_>>()?;
        }
        Ok(Paged::select(members, page_index))
    }

    pub fn list_member_ids(&self) -> Result<Vec<String>> {
        self.query_rows("SELECT member_id FROM members ORDER BY member_id", [])
    }

    /// Returns the payments with `reference` that did not come from a bank file.
    pub fn search_payments(&self, reference: &str) -> Result<Vec<PaymentMatch>> {
        self.query_rows(
            "SELECT *, coalesce(member_id, '#' || driver) AS member FROM payments
             WHERE match_key = ? AND reference NOT IN (SELECT id FROM bank_transactions)",
            [crate::payments::compute_match_key(reference)],
        )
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
