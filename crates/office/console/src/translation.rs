//! Amounts and text of printed pages, in the reader's language.

use cowbridge_messages::Translator;
use cowbridge_treasury::{Currency, format_decimal};
use maud::{Markup, html};

use crate::widgets::render_table;

pub fn format_kwh(translator: &Translator, amount_wh: i64) -> String {
    translator.format_number(&format_decimal(amount_wh, 3)) + "\u{a0}kWh"
}

/// Rounds down to at most two decimals. Beside another language, three would read as a group of thousands.
pub fn format_short_kwh(translator: &Translator, amount_wh: i64) -> String {
    let decimal = format_decimal(amount_wh / 10, 2);
    translator.format_number(decimal.trim_end_matches('0').trim_end_matches('.')) + "\u{a0}kWh"
}

/// The books have no currency until a price is set.
pub fn format_money(translator: &Translator, amount_minor: i64, currency: Option<&Currency>) -> String {
    currency.map_or("–".into(), |currency| {
        let amount = translator.format_number(&format_decimal(amount_minor, currency.decimal_places));
        translator.format_message("format-money", &[("amount", &amount), ("currency", &currency.code)])
    })
}

/// Like [`render_table`], with message IDs for `columns` and `empty_id`. An empty ID is an empty text.
pub fn render_translated_table<const N: usize>(
    translator: &Translator,
    columns: [&str; N],
    rows: impl IntoIterator<Item = [Markup; N]>,
    empty_id: &str,
) -> Markup {
    let translate_id = |id: &str| match id.strip_prefix('>') {
        Some(id) => format!(">{}", translator.get_text(id)),
        None if id.is_empty() => String::new(),
        None => translator.get_text(id),
    };
    render_table(columns.map(translate_id).each_ref().map(String::as_str), rows, &translate_id(empty_id))
}

/// Renders the same content in each language.
pub fn render_translations(translators: &[Translator], render: impl Fn(&Translator) -> Markup) -> Markup {
    match translators {
        [translator] => render(translator),
        _ => html! { @for translator in translators { div lang=(translator.get_tag()) { (render(translator)) } } },
    }
}
