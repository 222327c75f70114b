//! From a [`Query`] to a [`Predicate`], in the plain forms that scans can prune by.

use std::{ops::Range, sync::Arc};

use itertools::Itertools;
use stratum_model::{Level, Signal, SpanKind, SpanStatus, TraceId, UNKNOWN_SERVICE, token::Needle};
use stratum_patterns::LINE_BREAK;
use stratum_plan::{
    AttributeMap, Column, CompiledRegex, Extraction, Fixed, Literal, Pattern, Predicate,
    RegexBudget, RegexError, RegexUse, SERVICE_BYTES_MAX, Scalar, looks_like_id,
};

use crate::{
    field::{Field, Names, Prefix, text_column, whole_service_name},
    mistake::{Mistake, Result},
    pasted,
    quantity::{self, Number},
    relation::Relation,
    syntax::{Comparison, Form, Query, Term},
};

/// Compiles the filters of one query, and keeps count of its relations.
pub(crate) struct Compiler<'a> {
    /// Those that are left, of the answers to the first relations. An inner one comes first.
    answers: std::slice::Iter<'a, Predicate>,
    /// The first relation that had no answer.
    pub unresolved: Option<Relation>,
    /// Whether a row can pass because a relation does not hold.
    pub negates_a_relation: bool,
    is_negated: bool,
}

impl<'a> Compiler<'a> {
    pub fn new(answers: &'a [Predicate]) -> Self {
        Self {
            answers: answers.iter(),
            unresolved: None,
            negates_a_relation: false,
            is_negated: false,
        }
    }

    /// While a relation has no answer, this passes every row that might match, and others.
    pub fn filter(&mut self, names: &Names, query: &Query) -> Result<Predicate> {
        let mut each = |parts: &[Query]| {
            parts
                .iter()
                .map(|it| self.filter(names, it))
                .collect::<Result<Vec<_>>>()
        };
        Ok(match query {
            Query::All(parts) => Predicate::all(each(parts)?),
            Query::Any(parts) => Predicate::any(each(parts)?),
            Query::Not(part) => {
                self.is_negated ^= true;
                let part = self.filter(names, part)?;
                self.is_negated ^= true;
                // Not `NOT`, which would also drop the rows that lack the field.
                Predicate::NotTrue(part.into())
            }
            Query::Term(term) => match &term.field {
                Some(name) => field_or_text(names, name, term)?,
                None => free_text(names.signal, term)?,
            },
            &Query::Related(kind, ref spans) => {
                self.negates_a_relation |= self.is_negated;
                let filter = self.filter(&Names::new(Signal::Spans), spans)?;
                self.answers.next().cloned().unwrap_or_else(|| {
                    self.unresolved.get_or_insert(Relation {
                        kind,
                        filter,
                        tests: names.signal,
                    });
                    if self.is_negated {
                        Predicate::FALSE
                    } else {
                        Predicate::TRUE
                    }
                })
            }
        })
    }
}

/// The test that a term puts to a field, before `stats` and after it.
pub(crate) fn of_field(signal: Signal, field: Field, term: &Term) -> Result<Predicate> {
    let typed = condition(signal, field, term);
    let Some(unquoted) = term.unquoted() else {
        return typed;
    };
    match (typed, condition(signal, field, &unquoted)) {
        (Ok(typed), Ok(unquoted)) => Ok(Predicate::any([unquoted, typed])),
        (typed, unquoted) => unquoted.or(typed),
    }
}

/// Nobody who pastes `shard=3` knows whether it was ever made an attribute, so it finds both.
fn field_or_text(names: &Names, name: &str, term: &Term) -> Result<Predicate> {
    let field = names.field(name);
    let as_field = match of_field(names.signal, field, term) {
        // A span's duration that lacks its unit is surely a slip.
        Err(_) if term.is_tentative && field != Field::Column(Fixed::Duration) => Predicate::FALSE,
        outcome => outcome?,
    };
    let pasted = term
        .pasted
        .clone()
        .filter(|_| matches!(field, Field::Either(_)) && names.signal == Signal::Logs);
    let as_text = pasted.map(|text| pasted::is_in(Fixed::Body.into(), &text));
    Ok(Predicate::any([as_field].into_iter().chain(as_text)))
}

pub(crate) fn bare_trace_id(term: &Term) -> Option<TraceId> {
    TraceId::from_hex(&term.value).filter(|_| term.field.is_none() && term.form == Form::Word)
}

/// Zipkin and Jaeger show a trace id of 64 bits as 16 digits. A span's id looks the same, so it is
/// only one more place to look.
fn short_trace_id(term: &Term) -> Option<TraceId> {
    let is_bare = term.form == Form::Word && term.value.len() == 16;
    TraceId::from_hex(&is_bare.then(|| format!("{:0>32}", term.value))?)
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
    in_any_place(field, |place| {
        let value = field.stored_in(place).into_iter().exactly_one();
        let value = value.unwrap_or_else(|all| Scalar::Coalesce(all.collect()));
        Predicate::Matches(value, pattern.clone())
    })
}

fn has_wildcard(term: &Term) -> bool {
    term.form == Form::Word && term.value.contains('*')
}

fn is_only_wildcard(term: &Term) -> bool {
    has_wildcard(term) && term.value.chars().all(|character| character == '*')
}

fn free_text(signal: Signal, term: &Term) -> Result<Predicate> {
    if is_only_wildcard(term) {
        return Ok(Predicate::TRUE);
    }
    let pattern = text_pattern(term)?;
    let trace_id = bare_trace_id(term).or_else(|| short_trace_id(term));
    let mut texts = vec![Scalar::from(text_column(signal))];
    if signal == Signal::Spans {
        texts.push(Scalar::from(Fixed::Events).extract(Extraction::Exceptions));
    }
    if matches!(&pattern, Pattern::Tokens(text) if looks_like_id(text)) {
        texts.push(
            Scalar::Column(Column::Whole(AttributeMap::Attributes)).extract(Extraction::Values),
        );
    }
    // Request ids and MD5 sums look just like trace ids, so the texts are searched as well.
    let as_trace = trace_id.map(|id| Predicate::equals(Fixed::TraceId, id.to_string()));
    let in_texts = texts.into_iter().map(|text| match &pattern {
        Pattern::Tokens(line) if term.pasted.is_some() => pasted::is_in(text, line),
        _ => has_text(text, &pattern),
    });
    Ok(Predicate::any(as_trace.into_iter().chain(in_texts)))
}

/// Tokens say nothing of the punctuation around them, but in `path=/` that is the value.
fn has_text(text: Scalar, pattern: &Pattern) -> Predicate {
    match pattern {
        Pattern::Tokens(pair) if pair.contains('=') => pasted::is_in(text, pair),
        _ => Predicate::Matches(text, pattern.clone()),
    }
}

/// The rows whose masked text `pattern` matches. Its longest word is looked for first, which is
/// cheaper than masking, and lets files be skipped.
fn has_pattern(column: Fixed, pattern: &str) -> Predicate {
    let masked = Scalar::from(column).extract(Extraction::Pattern);
    let lines = pattern.replace(LINE_BREAK, "\n");
    let words = lines
        .split([' ', '\n'])
        .filter(|it| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphabetic()));
    let has_word = words
        .max_by_key(|it| it.len())
        .map(|it| Predicate::Matches(column.into(), Pattern::Tokens(it.into())));
    Predicate::all(has_word.into_iter().chain([is_of_pattern(masked, pattern)]))
}

fn is_of_pattern(masked: Scalar, pattern: &str) -> Predicate {
    let pattern = pattern.replace(LINE_BREAK, "\n");
    match stratum_patterns::regex_of(&pattern) {
        Some(regex) => Predicate::Matches(masked, Pattern::Regex(regex)),
        // A row without a body is counted with those whose body is empty.
        None if pattern.is_empty() => {
            Predicate::NotTrue(Predicate::Not(Predicate::equals(masked, "").into()).into())
        }
        None => Predicate::equals(masked, &*pattern),
    }
}

/// How a word, a phrase or a regular expression is looked for within a text.
fn text_pattern(term: &Term) -> Result<Pattern> {
    let has_pieces =
        |pieces: Vec<&str>| Pattern::LikeInAnyCase(like([&[""], &*pieces, &[""]].concat()));
    Ok(if term.form == Form::Regex {
        Pattern::Regex(term.value.clone())
    } else if has_wildcard(term) {
        has_pieces(term.value.trim_matches('*').split('*').collect())
    } else if Needle::new(&term.value).is_ok() {
        Pattern::Tokens(term.value.clone())
    } else {
        has_pieces(vec![&term.value])
    })
}

/// `at` is where it was typed.
pub(crate) fn compile_regex(
    text: &str,
    at: Range<usize>,
    budget: &RegexBudget,
) -> Result<Arc<CompiledRegex>> {
    let explain = |error| match error {
        RegexError::Invalid(reason) => format!("this is not a regular expression: {reason}"),
        RegexError::OverBudget => error.to_string(),
    };
    let compiled = budget.compile(text, RegexUse::MatchTyped);
    compiled.map_err(|error| Mistake::new(at, explain(error)))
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
        Field::Column(Fixed::Level) => Ok(match &levels(term)?[..] {
            [] => Predicate::FALSE,
            [only] => Predicate::equals(Fixed::Level, *only),
            levels => Predicate::In(
                Fixed::Level.into(),
                levels.iter().map(|&it| it.into()).collect(),
            ),
        }),
        Field::Column(column) if !is_match => Err(wrong(&format!(
            "{} is text, and has no order: use a colon",
            column.name()
        ))),
        Field::Column(Fixed::Body) => Ok(has_text(Fixed::Body.into(), &text_pattern(term)?)),
        Field::Pattern(column) if is_match && !is_pattern => Ok(has_pattern(column, &term.value)),
        Field::Anywhere(Prefix::None, "pattern", column, _) if is_match && !is_pattern => {
            let as_key = in_any_place(field, |place| Predicate::equals(place, &*term.value));
            Ok(Predicate::any([as_key, has_pattern(column, &term.value)]))
        }
        Field::Masked(column) if is_match && !is_pattern => {
            Ok(is_of_pattern(column.into(), &term.value))
        }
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
        _ if !is_match => ordered(field, term)
            .ok_or_else(|| wrong("compare with a number, or with a duration such as 200ms")),
        _ if term.form == Form::Regex => Ok(matches(field, Pattern::Regex(term.value.clone()))),
        _ if is_pattern => Ok(matches(field, Pattern::Like(like(term.value.split('*'))))),
        _ => {
            let as_text = in_any_place(field, |place| has_value(field, place, &term.value));
            let is_length = quantity::unit_of(field.key()).is_some() || field.key() == "duration";
            let as_length = lasting(field, term).filter(|_| is_length && term.form == Form::Word);
            Ok(Predicate::any([as_text].into_iter().chain(as_length)))
        }
    }
}

/// The column of services has only the start of a long name, and the resource has it whole.
fn has_value(field: Field, place: Scalar, value: &str) -> Predicate {
    // A name without a value is empty in the resource, and unknown in the column.
    if field.stored_in(place.clone()).len() > 1 {
        let is_empty = Predicate::equals(whole_service_name(), "");
        if value.is_empty() {
            return is_empty;
        } else if value == UNKNOWN_SERVICE {
            let is_unknown = Predicate::equals(place, value);
            return Predicate::all([is_unknown, Predicate::NotTrue(is_empty.into())]);
        }
    }
    let whole_bytes_max = match field {
        Field::Column(_) => SERVICE_BYTES_MAX,
        // A longer name can be cut to this very value.
        _ => SERVICE_BYTES_MAX - char::MAX.len_utf8(),
    };
    if !place.is(Fixed::Service) || value.len() <= whole_bytes_max {
        return Predicate::equals(place, value);
    }
    Predicate::all([
        Predicate::equals(
            place,
            &value[..value.floor_char_boundary(SERVICE_BYTES_MAX)],
        ),
        Predicate::equals(whole_service_name(), value),
    ])
}

/// The names of the levels that a term such as `level>=warn` means.
fn levels(term: &Term) -> Result<Vec<&'static str>> {
    let message = "the levels are trace, debug, info, warn, error and fatal";
    let level =
        Level::from_text(&term.value).ok_or_else(|| Mistake::new(term.at.clone(), message))?;
    let is_meant = |&&other: &&Level| {
        term.comparison
            .typed()
            .holds((other as u8).cmp(&(level as u8)))
    };
    Ok(Level::ALL
        .iter()
        .filter(is_meant)
        .map(|it| it.name())
        .collect())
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

/// A value that is not a number does not match.
fn ordered(field: Field, term: &Term) -> Option<Predicate> {
    match Number::typed(&term.value) {
        Some(bound) => Some(compared(field, term.comparison, bound)),
        None => lasting(field, term),
    }
}

/// A value may have its unit, as `1.5s` does. Of a bare number only the key can tell it, so
/// `latency>1s` also looks at `latency_ms` and its like.
fn lasting(field: Field, term: &Term) -> Option<Predicate> {
    let nanos = quantity::duration(&term.value)?;
    let in_unit =
        |field: Field, unit| compared(field, term.comparison, Number::of_units(nanos, unit));
    let with_unit = |(name, unit)| {
        Some(in_unit(
            field.with_key(&format!("{}_{name}", field.key()))?,
            unit,
        ))
    };
    let bare = match quantity::unit_of(field.key()) {
        Some(unit) => vec![in_unit(field, unit)],
        None => Vec::from_iter(quantity::NAMED_UNITS.into_iter().filter_map(with_unit)),
    };
    let stated = in_any_place(field, |place| {
        let (stated, bound) = (quantity::stated_nanoseconds(place), nanos as f64);
        Predicate::Compare(stated, term.comparison.typed(), Literal::Float(bound))
    });
    Some(Predicate::any(bare.into_iter().chain([stated])))
}

/// Floats compare all but the integers that are near a large bound.
fn compared(field: Field, comparison: Comparison, bound: Number) -> Predicate {
    in_any_place(field, |place| {
        let compare = |value, literal| Predicate::Compare(value, comparison.typed(), literal);
        let as_float = compare(
            Scalar::Number(place.clone().into()),
            Literal::Float(bound.float),
        );
        let Some(integer) = bound.large_integer() else {
            return as_float;
        };
        // Each has the values that it is for, and its test of them.
        let mut cases = Vec::new();
        match i64::try_from(integer) {
            Ok(integer) if bound.float < i64::MAX as f64 => {
                let value = Scalar::Integer(place.into());
                cases.push([
                    Predicate::Exists(value.clone()),
                    compare(value, integer.into()),
                ]);
            }
            // From around 2⁶³ on, integers are in the order of their lengths, and then of their texts.
            _ if integer > 0 => {
                let length = integer.ilog10() + 1;
                let has = |count: u32| {
                    // Zeros before a number make it no larger.
                    let digits = match count > length {
                        true => format!("^[1-9][0-9]{{{length}}}$"),
                        false => format!("^[0-9]{{{count}}}$"),
                    };
                    Predicate::Matches(place.clone(), Pattern::Regex(digits))
                };
                cases.push([
                    has(length),
                    compare(place.clone(), integer.to_string().into()),
                ]);
                for other in [length - 1, length + 1] {
                    let edge = 10_i128.checked_pow(other.min(length));
                    if edge.is_some_and(|it| it as f64 == bound.float) {
                        let holds = comparison.typed().holds(other.cmp(&length));
                        cases.push([
                            has(other),
                            if holds {
                                Predicate::TRUE
                            } else {
                                Predicate::FALSE
                            },
                        ]);
                    }
                }
            }
            _ => return as_float,
        }
        let is_exact = Predicate::any(cases.iter().map(|it| it[0].clone()));
        cases.push([Predicate::NotTrue(is_exact.into()), as_float]);
        Predicate::any(cases.into_iter().map(Predicate::all))
    })
}
