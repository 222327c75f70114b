//! The ids of traces and spans, in the spellings in which people paste them.

use stratum_model::TraceId;

use crate::syntax::{Comparison, Form, Query, Term};

/// Tempo and Jaeger print an id without its leading zeros. Of a 64-bit id they seldom drop more than three.
const DIGITS_MIN: usize = 13;
/// Anything longer is surely a trace's id. MongoDB's ids have this many digits.
const OTHER_IDS_DIGITS_MAX: usize = 24;

fn is_hex(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_hexdigit())
}

/// The digits of the trace that the whole of a term may name: itself, or a part of a `traceparent`.
fn trace_digits(term: &Term) -> Option<&str> {
    let digits = match Vec::from_iter(term.value.split('-'))[..] {
        [digits] => digits,
        ["00", trace, span, flags] if [trace, span, flags].map(str::len) == [32, 16, 2] => trace,
        _ => return None,
    };
    let is_id = (DIGITS_MIN..=32).contains(&digits.len()) && is_hex(digits);
    (is_id && term.form != Form::Regex).then_some(digits)
}

/// The trace that a term without a field may name. Request ids and MD5 sums look the same, so it is only
/// one more place to look.
pub(super) fn possible_trace(term: &Term) -> Option<TraceId> {
    TraceId::from_hex(&format!("{:0>32}", trace_digits(term)?))
}

/// The ways in which a log may mention that trace, other than the term's own. A decimal number has none:
/// with more zeros it is another order's or account's, which a purge must spare.
pub(super) fn other_spellings(term: &Term) -> Vec<String> {
    let is_decimal = |digits: &str| digits.bytes().all(|it| it.is_ascii_digit());
    let Some(digits) = trace_digits(term).filter(|it| !is_decimal(it)) else {
        return Vec::new();
    };
    let short = digits.trim_start_matches('0');
    let mut all = Vec::from([0, 16, 32].map(|width| format!("{short:0>width$}")));
    all.dedup();
    all.retain(|it| short.len() >= DIGITS_MIN && *it != term.value);
    all
}

/// The trace that a term without a field surely names.
pub(crate) fn sure_trace(term: &Term) -> Option<TraceId> {
    let is_long = trace_digits(term)?.len() > OTHER_IDS_DIGITS_MAX;
    possible_trace(term).filter(|_| is_long && term.field.is_none())
}

/// Whether only the rows that have, or mention, some trace's id can match.
pub(crate) fn needs_a_trace(query: &Query) -> bool {
    match query {
        Query::All(parts) => parts.iter().any(needs_a_trace),
        Query::Any(parts) => parts.iter().all(needs_a_trace),
        Query::Not(_) | Query::Related(..) => false,
        Query::Term(term) if term.field.as_deref() == Some("trace_id") => {
            term.form != Form::Regex && term.comparison == Comparison::Is && is_hex(&term.value)
        }
        Query::Term(term) => sure_trace(term).is_some(),
    }
}

/// Each column and id that a word may stand for, be it whole, in a header such as B3's, or written as a UUID.
pub(crate) fn ids_within(word: &str) -> Vec<(&'static str, String)> {
    let runs = word.split(|it: char| !it.is_ascii_alphanumeric());
    let runs = Vec::from_iter(runs.filter(|it| is_hex(it)));
    // X-Ray puts a version before the two parts of its id.
    let joined = runs.iter().skip_while(|it| it.len() < 8).copied().collect();
    let each = runs.iter().map(|&it| it.to_owned());
    let mut ids = Vec::new();
    for id in each.chain([joined]).filter(|it| it.len() >= DIGITS_MIN) {
        for (column, digits) in [("span_id", 16), ("trace_id", 32)] {
            let found = (column, id.clone());
            if id.len() <= digits && !ids.contains(&found) {
                ids.push(found);
            }
        }
    }
    ids
}
