//! From a [`Query`] to a [`Predicate`], in the plain forms that scans can prune by.

use itertools::Itertools;
use regex::RegexBuilder;
use stratum_model::{Level, Signal, SpanKind, SpanStatus, TraceId, token::Needle};
use stratum_plan::{Fixed, Literal, Pattern, Predicate, Scalar};

use crate::{
    field::Field,
    mistake::{Mistake, Result},
    quantity,
    syntax::{Comparison, Form, Query, Term},
};

/// Of a compiled regex. Ample for one that is typed, and 200 of them still compile in moments.
const REGEX_BYTES_MAX: usize = 1 << 20;

pub(crate) fn predicate(signal: Signal, query: &Query) -> Result<Predicate> {
    let each = |parts: &[Query]| {
        parts
            .iter()
            .map(|part| predicate(signal, part))
            .collect::<Result<Vec<_>>>()
    };
    Ok(match query {
        Query::All(parts) => Predicate::all(each(parts)?),
        Query::Any(parts) => Predicate::any(each(parts)?),
        // Not `NOT`, which would also drop the rows that lack the field.
        Query::Not(part) => Predicate::NotTrue(predicate(signal, part)?.into()),
        Query::Term(term) => match &term.field {
            Some(name) => condition(signal, Field::named(signal, name), term)?,
            None => free_text(signal, term)?,
        },
    })
}

pub(crate) fn bare_trace_id(term: &Term) -> Option<TraceId> {
    TraceId::from_hex(&term.value).filter(|_| term.field.is_none() && term.form == Form::Word)
}

/// A pattern for `LIKE` that matches `pieces` in order, with any text between them.
pub(crate) fn like<'a>(pieces: impl IntoIterator<Item = &'a str>) -> String {
    let escaped = |piece: &str| {
        piece
            .replace('\\', r"\\")
            .replace('%', r"\%")
            .replace('_', r"\_")
    };
    pieces.into_iter().map(escaped).join("%")
}

fn in_any_place(field: Field, test: impl Fn(Scalar) -> Predicate) -> Predicate {
    Predicate::any(field.places().into_iter().map(test))
}

fn matches(field: Field, pattern: Pattern) -> Predicate {
    in_any_place(field, |place| Predicate::Matches(place, pattern.clone()))
}

fn has_wildcard(term: &Term) -> bool {
    term.form == Form::Word && term.value.contains('*')
}

fn is_only_wildcard(term: &Term) -> bool {
    has_wildcard(term) && term.value.chars().all(|character| character == '*')
}

fn free_text(signal: Signal, term: &Term) -> Result<Predicate> {
    match (signal, bare_trace_id(term)) {
        _ if is_only_wildcard(term) => Ok(Predicate::TRUE),
        // Request ids and MD5 sums look just the same.
        (Signal::Logs, Some(id)) => {
            let in_body = Predicate::Matches(Fixed::Body.into(), Pattern::Tokens(id.to_string()));
            Ok(Predicate::any([
                Predicate::equals(Fixed::TraceId, id.to_string()),
                in_body,
            ]))
        }
        (Signal::Spans, Some(id)) => Ok(Predicate::equals(Fixed::TraceId, id.to_string())),
        (Signal::Logs, None) => contains(Fixed::Body, term),
        (Signal::Spans, None) => contains(Fixed::Name, term),
    }
}

fn contains(column: Fixed, term: &Term) -> Result<Predicate> {
    let has_pieces =
        |pieces: Vec<&str>| Pattern::LikeInAnyCase(like([&[""], &*pieces, &[""]].concat()));
    let pattern = if term.form == Form::Regex {
        regex(term)?
    } else if has_wildcard(term) {
        has_pieces(term.value.trim_matches('*').split('*').collect())
    } else if Needle::new(&term.value).is_ok() {
        Pattern::Tokens(term.value.clone())
    } else {
        has_pieces(vec![&term.value])
    };
    Ok(Predicate::Matches(column.into(), pattern))
}

fn regex(term: &Term) -> Result<Pattern> {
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
    Ok(Pattern::Regex(term.value.clone()))
}

fn condition(signal: Signal, field: Field, term: &Term) -> Result<Predicate> {
    let wrong = |message: &str| Mistake::new(term.at.clone(), message);
    let is_match = term.comparison == Comparison::Is;
    let is_pattern = term.form == Form::Regex || has_wildcard(term);
    match field {
        _ if is_match && is_only_wildcard(term) => Ok(in_any_place(field, Predicate::Exists)),
        Field::Column(Fixed::Duration) => {
            let in_nanos = term
                .value
                .parse()
                .ok()
                .filter(|_| term.field.as_deref() == Some("duration_ns"));
            let nanos = in_nanos.or_else(|| quantity::duration(&term.value));
            let nanos = nanos.ok_or_else(|| {
                wrong("a duration needs a number and a unit, such as 200ms or 1.5s")
            })?;
            Ok(Predicate::Compare(
                Fixed::Duration.into(),
                term.comparison.typed(),
                nanos.into(),
            ))
        }
        Field::Column(Fixed::Level) => {
            let level = Level::from_text(&term.value);
            let level = level
                .ok_or_else(|| wrong("the levels are trace, debug, info, warn, error and fatal"))?;
            let levels = Level::ALL.iter().filter(|&&other| {
                term.comparison
                    .typed()
                    .holds((other as u8).cmp(&(level as u8)))
            });
            Ok(
                match &levels
                    .map(|level| Literal::from(level.name()))
                    .collect_vec()[..]
                {
                    [] => Predicate::FALSE,
                    [only] => Predicate::equals(Fixed::Level, only.clone()),
                    levels => Predicate::In(Fixed::Level.into(), levels.to_vec()),
                },
            )
        }
        Field::Column(column) if !is_match => Err(wrong(&format!(
            "{} is text, and has no order: use a colon",
            column.name()
        ))),
        Field::Column(Fixed::Body) => contains(Fixed::Body, term),
        Field::Column(Fixed::Status) => one_of(
            Fixed::Status,
            SpanStatus::ALL.iter().map(|status| status.name()),
            term,
        ),
        Field::Column(Fixed::Kind) => one_of(
            Fixed::Kind,
            SpanKind::ALL.iter().map(|kind| kind.name()),
            term,
        ),
        Field::Column(column @ (Fixed::TraceId | Fixed::SpanId | Fixed::ParentSpanId))
            if !is_pattern =>
        {
            // Jaeger leaves out an id's leading zeros.
            let digits = if column == Fixed::TraceId { 32 } else { 16 };
            if term.value.len() > digits
                || !term.value.bytes().all(|digit| digit.is_ascii_hexdigit())
            {
                return Err(wrong(&format!(
                    "a {} of {} has {digits} hexadecimal digits",
                    column.name(),
                    signal.name()
                )));
            }
            Ok(Predicate::equals(
                column,
                format!("{:0>digits$}", term.value.to_ascii_lowercase()),
            ))
        }
        _ if !is_match => {
            ordered(field, term).ok_or_else(|| wrong("only a number or a duration can be compared"))
        }
        _ if term.form == Form::Regex => Ok(matches(field, regex(term)?)),
        _ if is_pattern => Ok(matches(field, Pattern::Like(like(term.value.split('*'))))),
        _ => Ok(in_any_place(field, |place| {
            Predicate::equals(place, &*term.value)
        })),
    }
}

fn one_of(
    column: Fixed,
    names: impl Iterator<Item = &'static str> + Clone,
    term: &Term,
) -> Result<Predicate> {
    let name = names
        .clone()
        .find(|name| name.eq_ignore_ascii_case(&term.value))
        .ok_or_else(|| {
            let column = column.name();
            let (names, typed) = (
                names.map(str::to_ascii_lowercase).join(", "),
                term.field.as_deref().unwrap_or(column),
            );
            let message = format!(
                "a span's {column} is one of {names}; for an attribute, write attributes.{typed}"
            );
            Mistake::new(term.at.clone(), message)
        })?;
    Ok(Predicate::equals(column, name))
}

/// A value that is not a number does not match. Only its key can tell the unit of an attribute, so
/// `latency>1s` looks at `latency_ms` and its like.
fn ordered(field: Field, term: &Term) -> Option<Predicate> {
    let tests = |field: Field, bound: f64| {
        let comparison = term.comparison.typed();
        in_any_place(field, |place| {
            Predicate::Compare(
                Scalar::Number(place.into()),
                comparison,
                Literal::Float(bound),
            )
        })
    };
    if let Some(bound) = quantity::number(&term.value) {
        return Some(tests(field, bound));
    }
    let nanos = quantity::duration(&term.value)? as f64;
    let with_unit = |(name, unit)| {
        tests(
            field.with_key(&format!("{}_{name}", field.key())),
            nanos / unit as f64,
        )
    };
    Some(match quantity::unit_of(field.key()) {
        Some(unit) => tests(field, nanos / unit as f64),
        None => Predicate::any(quantity::NAMED_UNITS.map(with_unit)),
    })
}
