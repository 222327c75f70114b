//! Writes texts so that a query reads them back as they were.

use itertools::Itertools;
use stratum_patterns::LINE_BREAK;

/// Literal, whatever it holds.
pub(crate) fn quote(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""))
}

/// A column's name as SQL has it.
pub(crate) fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// In quotes, unless it is a plain word that needs none.
pub fn spell_value(value: &str) -> String {
    let is_plain = value.starts_with(|it: char| it.is_ascii_alphanumeric())
        && value
            .chars()
            .all(|it| it.is_ascii_alphanumeric() || "_.@-".contains(it))
        && !["AND", "OR", "NOT"].contains(&value);
    if is_plain {
        value.to_owned()
    } else {
        quote(value)
    }
}

/// One term for the rows that match a pattern and none of its exceptions. A search is typed on one
/// line, so a line break is written `↵`.
pub fn spell_pattern(pattern: &str, exceptions: &[String]) -> String {
    let term = |pattern: &str| format!("pattern:{}", quote(&pattern.replace('\n', LINE_BREAK)));
    match exceptions {
        [] => term(pattern),
        _ => format!(
            "({} -{})",
            term(pattern),
            exceptions.iter().map(|it| term(it)).join(" -")
        ),
    }
}
