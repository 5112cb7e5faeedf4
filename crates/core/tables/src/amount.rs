//! The notation around the number in an amount of money: `CHF 50.00`, `50 €`, `50.-`, `(50.00)` and `50.00-`.

/// Each symbol with its ISO 4217 code, in upper case.
const CURRENCY_SYMBOLS: [(&str, &str); 5] = [("FR", "CHF"), ("SFR", "CHF"), ("€", "EUR"), ("£", "GBP"), ("$", "USD")];
/// Codes that are no ordinary words.
const CURRENCY_CODES: [&str; 20] = [
    "AUD", "BRL", "CAD", "CHF", "CNY", "CZK", "DKK", "EUR", "GBP", "HKD", "HUF", "INR", "JPY", "MXN", "NOK", "NZD",
    "PLN", "SEK", "USD", "ZAR",
];
const MINUS_SIGNS: [char; 4] = ['-', '\u{2212}', '\u{2013}', '\u{2014}'];

pub struct AmountParts<'a> {
    pub is_negative: bool,
    /// A code or symbol, or empty.
    pub currency: &'a str,
    pub magnitude: &'a str,
}

/// Returns whether `text`, a code or a symbol, is empty or names the currency `code`.
pub fn matches_currency(text: &str, code: &str) -> bool {
    let currency = text.trim_end_matches('.').to_uppercase();
    currency.is_empty() || currency == code || CURRENCY_SYMBOLS.contains(&(&currency, code))
}

/// Returns whether `text` is the code or the symbol of a widely used currency.
pub fn is_known_currency(text: &str) -> bool {
    CURRENCY_CODES.contains(&&*text.to_uppercase()) || ["€", "£", "$"].contains(&text)
}

/// Returns a currency other than `code` that a column's title names, as `Amount (€)` does.
pub fn find_other_currency<'a>(title: &'a str, code: &str) -> Option<&'a str> {
    // Many dollars and pesos share their symbol.
    let symbols =
        title.matches(['€', '£', '$']).filter(|&symbol| symbol != "$" || ["CHF", "EUR", "GBP"].contains(&code));
    let mut units = title.split(|character: char| !character.is_ascii_alphabetic()).chain(symbols);
    units.find(|unit| is_known_currency(unit) && !matches_currency(unit, code))
}

/// Returns `None` if `text` has no digit, or more than one sign or currency.
pub fn split_amount(text: &str) -> Option<AmountParts<'_>> {
    let parenthesized = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    let text = parenthesized.unwrap_or(text);
    let is_digit = |character: char| character.is_ascii_digit();
    let (mut start, end) = (text.find(is_digit)?, text.rfind(is_digit)? + 1);
    // The period of `.50` is a decimal mark; that of `Fr.50` ends an abbreviation.
    if text[..start].ends_with(['.', ',']) && !text[..start].to_uppercase().ends_with("FR.") {
        start -= 1;
    }
    // In `50.-` the dash replaces the zero decimals.
    let suffix = text[end..].strip_prefix(['.', ',']).map_or(&text[end..], |rest| rest.trim_start_matches(MINUS_SIGNS));
    let affixes = [&text[..start], suffix];
    let minus_count = affixes.iter().flat_map(|affix| affix.matches(MINUS_SIGNS)).chain(parenthesized).count();
    let is_padding =
        |character: char| character.is_whitespace() || ".+".contains(character) || MINUS_SIGNS.contains(&character);
    let (["", currency] | [currency, ""]) = affixes.map(|affix| affix.trim_matches(is_padding)) else { return None };
    (minus_count <= 1).then_some(AmountParts { is_negative: minus_count == 1, currency, magnitude: &text[start..end] })
}
