//! Writes texts so that a query reads them back as they were.

use itertools::Itertools;
use stratum_patterns::LINE_BREAK;

use crate::syntax::{Form, Query};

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

/// A value whose stars are wildcards, whatever else it has.
pub(crate) fn spell_wildcard(value: &str) -> String {
    let text = value.trim_matches('*');
    let star = |is_there| if is_there { "*" } else { "" };
    match [value.starts_with('*'), value.ends_with('*')].map(star) {
        ["", ""] => format!("'{value}'"),
        [before, after] => format!("{before}{}{after}", quote(text)),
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

/// What [`spell_pattern`] gave, as regular expressions without a quote. It can follow a text that
/// leaves one open.
pub(crate) fn without_quotes(patterns: &Query) -> Option<String> {
    match patterns {
        Query::All(parts) => {
            let parts: Option<Vec<_>> = parts.iter().map(without_quotes).collect();
            Some(parts?.join(" "))
        }
        Query::Not(part) => Some(format!("-({})", without_quotes(part)?)),
        Query::Term(term)
            if term.field.as_deref() == Some("pattern") && term.form == Form::Quoted =>
        {
            let pattern = term.value.replace(LINE_BREAK, "\n");
            let spell = |it: char| match it.is_control() || "\"'’”/".contains(it) {
                true => format!(r"\x{{{:x}}}", u32::from(it)),
                false => it.into(),
            };
            let regex = stratum_patterns::regex_of(&pattern)
                .unwrap_or_else(|| format!("^{}$", in_regex(&pattern)));
            let regex: String = regex.chars().map(spell).collect();
            Some(format!("pattern:/{regex}/"))
        }
        _ => None,
    }
}

/// One term for the rows whose pattern begins so.
pub fn spell_pattern_start(start: &str) -> String {
    format!("pattern:/^{}/", in_regex(start))
}

/// One term for the rows whose body is just this. In quotes, it would be a phrase within others too.
pub(crate) fn spell_body(body: &str) -> String {
    format!("body:/^{}$/", in_regex(body))
}

/// Literal between slashes, and on one line.
pub(crate) fn in_regex(text: &str) -> String {
    let spell = |it: char| match it {
        '/' | '"' | '|' => format!(r"\x{:x}", u32::from(it)),
        '-' | '#' | '&' | '~' | ' ' => it.into(),
        _ if it.is_control() || it.is_whitespace() => format!(r"\x{{{:x}}}", u32::from(it)),
        _ => regex::escape(it.encode_utf8(&mut [0; 4])),
    };
    text.chars().map(spell).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratum_model::Signal;
    use stratum_plan::{Pattern, Predicate};

    use super::*;
    use crate::Search;

    proptest! {
        #[test]
        fn a_body_reads_back_as_itself_alone(body in r"( AND | OR | \| limit |a:|[ -~]|[\n\t]|\PC){0,12}") {
            let search = Search::everything(Signal::Logs).filtered(&[spell_body(&body)]).unwrap();
            let Predicate::Matches(_, Pattern::Regex(regex)) = search.predicate() else {
                panic!("{}", search.predicate())
            };
            let (regex, longer) = (regex::Regex::new(regex).unwrap(), format!("{body}\n"));
            prop_assert!(regex.is_match(&body) && !regex.is_match(&longer));
        }
    }
}
