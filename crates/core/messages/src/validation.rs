//! Checks a message file against the English one, so that formatting cannot fail later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use anyhow::{anyhow, bail, ensure};
use fluent_syntax::ast::{Entry, Expression, InlineExpression, Message, Pattern, PatternElement};
use fluent_syntax::parser::parse_runtime;

use crate::get_template;

/// The parser is recursive. A translation needs two or three levels.
const MAX_BRACE_DEPTH: usize = 32;

type Variables<'a> = BTreeSet<&'a str>;

pub(crate) static ENGLISH_MESSAGES: LazyLock<BTreeMap<&str, Message<&str>>> = LazyLock::new(|| {
    let resource = parse_runtime(get_template("en").expect("English is built in")).expect("English is valid");
    let select_message = |entry| match entry {
        Entry::Message(message @ Message::<&str> { .. }) => Some((message.id.name, message)),
        _ => None,
    };
    resource.body.into_iter().filter_map(select_message).collect()
});

fn collect_inline_variables<'a>(
    expression: &InlineExpression<&'a str>,
    names: &mut Variables<'a>,
) -> anyhow::Result<()> {
    match expression {
        InlineExpression::VariableReference { id } => drop(names.insert(id.name)),
        InlineExpression::StringLiteral { .. } | InlineExpression::NumberLiteral { .. } => {}
        _ => bail!(
            "braces may hold a variable, such as {{ $name }}, a selector or a literal, but no reference or function"
        ),
    }
    Ok(())
}

fn collect_variables<'a>(pattern: &Pattern<&'a str>, names: &mut Variables<'a>) -> anyhow::Result<()> {
    for element in &pattern.elements {
        match element {
            PatternElement::TextElement { .. } => {}
            PatternElement::Placeable { expression: Expression::Inline(inline) } => {
                collect_inline_variables(inline, names)?
            }
            PatternElement::Placeable { expression: Expression::Select { selector, variants } } => {
                collect_inline_variables(selector, names)?;
                variants.iter().try_for_each(|variant| collect_variables(&variant.value, names))?;
            }
        }
    }
    Ok(())
}

fn format_variables(message: &Message<&str>) -> anyhow::Result<String> {
    let mut names = Variables::new();
    let pattern = message.value.as_ref().filter(|_| message.attributes.is_empty());
    collect_variables(pattern.ok_or_else(|| anyhow!("it must have a text, and no attributes"))?, &mut names)?;
    Ok(format!("[{}]", Vec::from_iter(names.iter().map(|name| format!("${name}"))).join(", ")))
}

fn check_message(message: &Message<&str>) -> anyhow::Result<()> {
    let english = ENGLISH_MESSAGES.get(message.id.name);
    let english = english.ok_or_else(|| anyhow!("it is not in `office languages template`"))?;
    let (actual, expected) = (format_variables(message)?, format_variables(english)?);
    ensure!(actual == expected, "it has the variables {actual}, and must have {expected}");
    Ok(())
}

/// Names the line at `offset`, and the message that it belongs to.
fn describe_position(text: &str, offset: usize) -> String {
    let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
    let is_first_line = |line: &&str| line.starts_with(|first: char| first.is_alphanumeric() || first == '-');
    let first_line = text.lines().take(line_number).filter(is_first_line).last().unwrap_or_default();
    format!("line {line_number}, message {}", first_line.split([' ', '=']).next().unwrap_or_default())
}

/// The parser panics if a multi-byte character ends an incomplete escape sequence.
fn check_unicode_escapes(text: &str) -> anyhow::Result<()> {
    for (prefix, digit_count) in [("\\u", 4), ("\\U", 6)] {
        for (offset, _) in text.match_indices(prefix) {
            let mut digits = text.bytes().skip(offset + prefix.len()).take(digit_count);
            ensure!(
                digits.find(|byte| !byte.is_ascii_hexdigit()).is_none_or(|byte| byte.is_ascii()),
                "{}: {prefix} needs {digit_count} hexadecimal digits",
                describe_position(text, offset)
            );
        }
    }
    Ok(())
}

/// Returns the IDs of the messages in `text`. An error names the line and the message.
pub fn check_messages(text: &str) -> anyhow::Result<BTreeSet<&str>> {
    let mut depth = 0_usize;
    for (offset, byte) in text.bytes().enumerate() {
        depth = (depth + usize::from(b"{(".contains(&byte))).saturating_sub(usize::from(b"})".contains(&byte)));
        ensure!(
            depth <= MAX_BRACE_DEPTH,
            "{}: over {MAX_BRACE_DEPTH} brackets are open",
            describe_position(text, offset)
        );
    }
    check_unicode_escapes(text)?;
    let resource = parse_runtime(text).map_err(|(_, errors)| {
        let offset = errors[0].slice.as_ref().unwrap_or(&errors[0].pos).start;
        anyhow!("{}: {}", describe_position(text, offset), errors[0])
    })?;
    let mut ids = BTreeSet::new();
    for entry in &resource.body {
        let (id, result) = match entry {
            Entry::Message(message) if !ids.insert(message.id.name) => {
                (message.id.name, Err(anyhow!("it is defined twice")))
            }
            Entry::Message(message) => (message.id.name, check_message(message)),
            Entry::Term(term) => (term.id.name, Err(anyhow!("terms are not supported"))),
            _ => continue,
        };
        // The syntax tree borrows from `text`.
        result.map_err(|error| {
            anyhow!("{}: {error}", describe_position(text, id.as_ptr().addr() - text.as_ptr().addr()))
        })?;
    }
    Ok(ids)
}
