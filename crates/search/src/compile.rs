//! From a [`Query`] to a SQL predicate, in the plain forms that scans can prune by.

use itertools::Itertools;
use regex::RegexBuilder;
use stratum_model::{Level, Signal, SpanKind, SpanStatus, TraceId, token::Needle};

use crate::{
    field::Field,
    literal,
    mistake::{Mistake, Result},
    quantity,
    syntax::{Comparison, Form, Query, Term},
};

/// Of a compiled regex. Ample for one that is typed, and 200 of them still compile in moments.
const REGEX_BYTES_MAX: usize = 1 << 20;

/// Safe to join to others with `AND`.
pub(crate) fn predicate(signal: Signal, query: &Query) -> Result<String> {
    let each = |parts: &[Query]| {
        parts
            .iter()
            .map(|part| predicate(signal, part))
            .collect::<Result<Vec<_>>>()
    };
    Ok(match query {
        Query::All(parts) if parts.is_empty() => "true".to_owned(),
        Query::All(parts) => each(parts)?.join(" AND "),
        Query::Any(parts) => any_of(each(parts)?),
        // Not `NOT`, which would also drop the rows that lack the field.
        Query::Not(part) => format!("({}) IS NOT TRUE", predicate(signal, part)?),
        Query::Term(term) => match &term.field {
            Some(name) => condition(signal, Field::named(signal, name), term)?,
            None => free_text(signal, term)?,
        },
    })
}

pub(crate) fn bare_trace_id(term: &Term) -> Option<TraceId> {
    TraceId::from_hex(&term.value).filter(|_| term.field.is_none() && term.form == Form::Word)
}

fn any_of(mut choices: Vec<String>) -> String {
    if choices.len() == 1 {
        choices.remove(0)
    } else {
        format!("({})", choices.join(" OR "))
    }
}

fn in_any_place(field: Field, test: impl Fn(&str) -> String) -> String {
    any_of(field.places().iter().map(|place| test(place)).collect())
}

fn has_wildcard(term: &Term) -> bool {
    term.form == Form::Word && term.value.contains('*')
}

fn is_only_wildcard(term: &Term) -> bool {
    has_wildcard(term) && term.value.chars().all(|character| character == '*')
}

fn free_text(signal: Signal, term: &Term) -> Result<String> {
    match (signal, bare_trace_id(term)) {
        _ if is_only_wildcard(term) => Ok("true".to_owned()),
        // Request ids and MD5 sums look just the same.
        (Signal::Logs, Some(id)) => Ok(format!("(trace_id = '{id}' OR has_token(body, '{id}'))")),
        (Signal::Spans, Some(id)) => Ok(format!("trace_id = '{id}'")),
        (Signal::Logs, None) => contains("body", term),
        (Signal::Spans, None) => contains("name", term),
    }
}

fn contains(column: &str, term: &Term) -> Result<String> {
    let has_pieces = |pieces: Vec<&str>| {
        format!(
            "{column} ILIKE {}",
            literal::pattern([&[""], &*pieces, &[""]].concat())
        )
    };
    Ok(if term.form == Form::Regex {
        format!("regexp_like({column}, {})", regex(term)?)
    } else if has_wildcard(term) {
        has_pieces(term.value.trim_matches('*').split('*').collect())
    } else if Needle::new(&term.value).is_ok() {
        format!("has_token({column}, {})", literal::text(&term.value))
    } else {
        has_pieces(vec![&term.value])
    })
}

fn regex(term: &Term) -> Result<String> {
    RegexBuilder::new(&term.value)
        .size_limit(REGEX_BYTES_MAX)
        .build()
        .map_err(|error| {
            // The lines before the last only draw the place.
            let reason = error
                .to_string()
                .lines()
                .last()
                .unwrap_or_default()
                .replace("error: ", "");
            Mistake::new(
                term.at.clone(),
                format!("this is not a regular expression: {reason}"),
            )
        })?;
    Ok(literal::text(&term.value))
}

fn condition(signal: Signal, field: Field, term: &Term) -> Result<String> {
    let wrong = |message: &str| Mistake::new(term.at.clone(), message);
    let is_match = term.comparison == Comparison::Is;
    let is_pattern = term.form == Form::Regex || has_wildcard(term);
    match field {
        _ if is_match && is_only_wildcard(term) => {
            Ok(in_any_place(field, |place| format!("{place} IS NOT NULL")))
        }
        Field::Column("duration_ns") => {
            let in_nanos = term
                .value
                .parse()
                .ok()
                .filter(|_| term.field.as_deref() == Some("duration_ns"));
            let nanos = in_nanos.or_else(|| quantity::duration(&term.value));
            let nanos = nanos.ok_or_else(|| {
                wrong("a duration needs a number and a unit, such as 200ms or 1.5s")
            })?;
            Ok(format!("duration_ns {} {nanos}", term.comparison.symbol()))
        }
        Field::Column("level") => {
            let level = Level::from_text(&term.value);
            let level = level
                .ok_or_else(|| wrong("the levels are trace, debug, info, warn, error and fatal"))?;
            let levels = Level::ALL
                .iter()
                .filter(|&&other| term.comparison.holds(other as u8, level as u8));
            Ok(
                match &levels
                    .map(|level| literal::text(level.name()))
                    .collect_vec()[..]
                {
                    [] => "false".to_owned(),
                    [only] => format!("level = {only}"),
                    levels => format!("level IN ({})", levels.join(", ")),
                },
            )
        }
        Field::Column(column) if !is_match => Err(wrong(&format!(
            "{column} is text, and has no order: use a colon"
        ))),
        Field::Column("body") => contains("body", term),
        Field::Column("status") => one_of(
            "status",
            SpanStatus::ALL.iter().map(|status| status.name()),
            term,
        ),
        Field::Column("kind") => one_of("kind", SpanKind::ALL.iter().map(|kind| kind.name()), term),
        Field::Column(column) if column.ends_with("_id") && !is_pattern => {
            // Jaeger leaves out an id's leading zeros.
            let digits = if column == "trace_id" { 32 } else { 16 };
            if term.value.len() > digits
                || !term.value.bytes().all(|digit| digit.is_ascii_hexdigit())
            {
                return Err(wrong(&format!(
                    "a {column} of {} has {digits} hexadecimal digits",
                    signal.name()
                )));
            }
            Ok(format!(
                "{column} = {}",
                literal::text(&format!("{:0>digits$}", term.value.to_ascii_lowercase()))
            ))
        }
        _ if !is_match => {
            ordered(field, term).ok_or_else(|| wrong("only a number or a duration can be compared"))
        }
        _ if term.form == Form::Regex => {
            let regex = regex(term)?;
            Ok(in_any_place(field, |place| {
                format!("regexp_like({place}, {regex})")
            }))
        }
        _ if is_pattern => Ok(in_any_place(field, |place| {
            format!("{place} LIKE {}", literal::pattern(term.value.split('*')))
        })),
        _ => Ok(in_any_place(field, |place| {
            format!("{place} = {}", literal::text(&term.value))
        })),
    }
}

fn one_of(
    column: &str,
    names: impl Iterator<Item = &'static str> + Clone,
    term: &Term,
) -> Result<String> {
    let name = names
        .clone()
        .find(|name| name.eq_ignore_ascii_case(&term.value))
        .ok_or_else(|| {
            let (names, typed) = (
                names.map(str::to_ascii_lowercase).join(", "),
                term.field.as_deref().unwrap_or(column),
            );
            let message = format!(
                "a span's {column} is one of {names}; for an attribute, write attributes.{typed}"
            );
            Mistake::new(term.at.clone(), message)
        })?;
    Ok(format!("{column} = '{name}'"))
}

/// A value that is not a number does not match. Only its key can tell the unit of an attribute, so
/// `latency>1s` looks at `latency_ms` and its like.
fn ordered(field: Field, term: &Term) -> Option<String> {
    let tests = |field: Field, bound: f64| {
        let test = |place| {
            format!(
                "TRY_CAST({place} AS DOUBLE) {} {bound:?}",
                term.comparison.symbol()
            )
        };
        field.places().into_iter().map(test).collect_vec()
    };
    if let Some(bound) = quantity::number(&term.value) {
        return Some(any_of(tests(field, bound)));
    }
    let nanos = quantity::duration(&term.value)? as f64;
    let with_unit = |(name, unit)| {
        tests(
            field.with_key(&format!("{}_{name}", field.key())),
            nanos / unit as f64,
        )
    };
    Some(any_of(match quantity::unit_of(field.key()) {
        Some(unit) => tests(field, nanos / unit as f64),
        None => quantity::NAMED_UNITS.map(with_unit).concat(),
    }))
}
