//! Cuts a query into tokens.

use stratum_logql::{Error, Result, values::quoted};

/// Loki's.
const QUERY_BYTES_MAX: usize = 128 << 10;
/// Every step of the work is at worst quadratic in these.
const TOKENS_MAX: usize = 2000;
const PAIRS: [&str; 10] = ["|=", "|~", "|>", "!=", "!~", "!>", "==", "=~", "<=", ">="];

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    Word,
    /// With its unit, if it has one.
    Number,
    /// With its escapes undone.
    String(String),
    /// An operator, a bracket, or a flag such as `--strict`.
    Symbol,
    End,
}

#[derive(Clone, Debug)]
pub struct Token<'a> {
    pub kind: Kind,
    pub source: &'a str,
    /// In bytes.
    pub start: usize,
}

/// The last is the [end](Kind::End).
pub fn tokens(query: &str) -> Result<Vec<Token<'_>>> {
    if query.len() > QUERY_BYTES_MAX {
        return Err(Error::invalid("the query is over 128 KiB"));
    }
    let (mut tokens, mut rest) = (Vec::new(), query);
    while tokens.len() <= TOKENS_MAX {
        rest = rest.trim_start();
        if rest.starts_with('#') {
            rest = rest.split_once('\n').unwrap_or_default().1;
            continue;
        }
        let start = query.len() - rest.len();
        let (kind, length) = first_token(rest).ok_or_else(|| {
            mistake(
                query,
                start,
                "a string is not closed, or has an unknown escape",
            )
        })?;
        let source;
        (source, rest) = rest.split_at(length);
        tokens.push(Token {
            kind,
            source,
            start,
        });
        if source.is_empty() {
            return Ok(tokens);
        }
    }
    Err(Error::Invalid(format!(
        "the query has over {TOKENS_MAX} tokens"
    )))
}

fn first_token(text: &str) -> Option<(Kind, usize)> {
    let end_of = |from: usize, is_in: &dyn Fn(char) -> bool| {
        text[from..]
            .find(|it| !is_in(it))
            .map_or(text.len(), |it| from + it)
    };
    let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
    Some(match text.as_bytes() {
        [] => (Kind::End, 0),
        [b'"' | b'`', ..] => {
            let (string, rest) = quoted(text)?;
            (Kind::String(string), text.len() - rest.len())
        }
        [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => {
            let digits = end_of(0, &|it| it.is_ascii_digit() || it == '.');
            let from = match text.as_bytes()[digits..] {
                [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => digits + 2,
                _ => digits,
            };
            (
                Kind::Number,
                end_of(from, &|it| is_in_word(it) || it == '.'),
            )
        }
        [b'-', b'-', b'a'..=b'z', ..] => (
            Kind::Symbol,
            end_of(0, &|it| it.is_ascii_lowercase() || it == '-'),
        ),
        _ if text.starts_with(is_in_word) => (Kind::Word, end_of(0, &is_in_word)),
        _ if PAIRS.iter().any(|it| text.starts_with(it)) => (Kind::Symbol, 2),
        _ => (Kind::Symbol, text.chars().next()?.len_utf8()),
    })
}

/// In Loki's form, from which Grafana reads the place.
pub fn mistake(query: &str, start: usize, message: &str) -> Error {
    let lines = Vec::from_iter(query[..start].split('\n'));
    let column = lines[lines.len() - 1].chars().count() + 1;
    let line = lines.len();
    Error::Invalid(format!(
        "parse error at line {line}, col {column}: {message}"
    ))
}
