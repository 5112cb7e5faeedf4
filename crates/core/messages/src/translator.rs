//! Messages, numbers and dates in one language. The formats are messages too, so a cooperative can change them.

use std::borrow::Cow;
use std::sync::Arc;

use fluent_bundle::{FluentArgs, FluentBundle, FluentResource};
use fluent_syntax::ast::{Message, PatternElement};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use unic_langid::LanguageIdentifier;

use crate::validation::ENGLISH_MESSAGES;

/// Stands for a variable that the caller renders. It is a noncharacter, so no text has it.
const MARKER: &str = "\u{fdd0}";

pub struct Translator {
    bundle: FluentBundle<Arc<FluentResource>>,
    tag: String,
    decimal_separator: String,
    group_separator: String,
}

/// Swiss German has no sharp s.
fn replace_sharp_s(text: &str) -> Cow<'_, str> {
    text.replace('ß', "ss").into()
}

impl Translator {
    /// Later `resources` override earlier ones.
    pub(crate) fn new(locale: LanguageIdentifier, resources: impl Iterator<Item = Arc<FluentResource>>) -> Self {
        let (tag, mut bundle) = (locale.to_string(), FluentBundle::new(vec![locale]));
        bundle.set_use_isolating(false);
        if tag == "de-CH" {
            bundle.set_transform(Some(replace_sharp_s));
        }
        resources.for_each(|resource| bundle.add_resource_overriding(resource));
        let mut translator = Self { bundle, tag, decimal_separator: String::new(), group_separator: String::new() };
        translator.decimal_separator = translator.get_text("format-decimal-separator");
        translator.group_separator = translator.get_text("format-group-separator");
        translator
    }

    pub fn get_tag(&self) -> &str {
        &self.tag
    }

    /// Returns plain text, which the caller must escape.
    pub fn format_message(&self, id: &str, variables: &[(&str, &str)]) -> String {
        let pattern = self.bundle.get_message(id).and_then(|message| message.value());
        let pattern = pattern.unwrap_or_else(|| panic!("message={id} is not in the English catalogue"));
        let (arguments, mut errors) = (FluentArgs::from_iter(variables.iter().copied()), Vec::new());
        let text = self.bundle.format_pattern(pattern, Some(&arguments), &mut errors).into_owned();
        debug_assert!(errors.is_empty(), "message={id}: {errors:?}");
        text
    }

    /// Returns a message that has no variables.
    pub fn get_text(&self, id: &str) -> String {
        self.format_message(id, &[])
    }

    /// Returns the text before and after the variable `name`, so that the caller can emphasize its value.
    pub fn split_message(&self, id: &str, variables: &[(&str, &str)], name: &str) -> (String, String) {
        let text = self.format_message(id, &[variables, &[(name, MARKER)]].concat());
        let (before, after) = text.split_once(MARKER).unwrap_or((&text, ""));
        (before.into(), after.replace(MARKER, ""))
    }

    /// Translates a term that the books have in English, by the `books-` message with that text.
    pub fn translate_term(&self, english: &str) -> String {
        let has_text = |message: &Message<&str>| {
            message.value.as_ref().is_some_and(|it| it.elements == [PatternElement::TextElement { value: english }])
        };
        let mut messages = ENGLISH_MESSAGES.range("books-"..).take_while(|(id, _)| id.starts_with("books-"));
        messages.find(|(_, message)| has_text(message)).map_or(english.into(), |(id, _)| self.get_text(id))
    }

    /// `decimal` has digits, and may have a minus sign and a point.
    pub fn format_ungrouped(&self, decimal: &str) -> String {
        decimal.replace('.', &self.decimal_separator)
    }

    /// Like [`Self::format_ungrouped`], but separates thousands.
    pub fn format_number(&self, decimal: &str) -> String {
        let whole_length = decimal.find('.').unwrap_or(decimal.len());
        let mut text = self.format_ungrouped(decimal);
        // From the right, so that earlier indexes stay valid.
        for index in (1 + usize::from(decimal.starts_with('-'))..whole_length.saturating_sub(2)).rev().step_by(3) {
            text.insert_str(index, &self.group_separator);
        }
        text
    }

    /// Formats `id` with the variables that `patterns` give in the computer's time zone.
    fn format_local(&self, id: &str, time: i64, patterns: &[(&str, &str)]) -> String {
        let Ok(timestamp) = Timestamp::from_second(time) else { return time.to_string() };
        let zoned = timestamp.to_zoned(TimeZone::system());
        let values = Vec::from_iter(patterns.iter().map(|(_, pattern)| zoned.strftime(pattern).to_string()));
        self.format_message(id, &Vec::from_iter(patterns.iter().zip(&values).map(|(it, value)| (it.0, value.as_str()))))
    }

    pub fn format_date(&self, time: i64) -> String {
        self.format_local("format-date", time, &[("year", "%Y"), ("month", "%m"), ("day", "%d")])
    }

    pub fn format_time(&self, time: i64) -> String {
        format!(
            "{} {}",
            self.format_date(time),
            self.format_local("format-clock", time, &[("hour", "%H"), ("minute", "%M")])
        )
    }

    pub fn format_zoned_time(&self, time: i64) -> String {
        format!("{} {}", self.format_time(time), self.format_local("format-zone", time, &[("zone", "%Z")]))
    }
}
