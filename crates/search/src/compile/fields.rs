//! Terms that name a field, by the rules of each kind of field.

use itertools::Itertools;
use stratum_model::{Level, Signal, SpanKind, SpanStatus, UNKNOWN_SERVICE};
use stratum_plan::{Fixed, Literal, MemberTest, Pattern, Predicate, SERVICE_BYTES_MAX, Scalar};

use super::{
    lists,
    text::{
        NO_BOUND, has_pattern, has_text, has_wildcard, is_of_pattern, is_only_wildcard, like,
        text_pattern,
    },
};
use crate::{
    field::{Field, Formats, Names, Prefix, minor_column, text_column, whole_service_name},
    mistake::{Mistake, Result},
    pasted,
    quantity::{self, Number},
    syntax::{Comparison, Form, Term},
    time::parse_date,
};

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
pub(super) fn field_or_text(names: &Names, name: &str, term: &Term) -> Result<Predicate> {
    let field = names.field(name);
    let as_field = match of_field(names.signal, field, term) {
        // A span's duration that lacks its unit is surely a slip.
        Err(_) if term.is_tentative && field != Field::Column(Fixed::Duration) => Predicate::FALSE,
        outcome => outcome?,
    };
    let pasted = term
        .pasted
        .clone()
        .filter(|_| matches!(field, Field::Either(..)) && names.signal == Signal::Logs);
    let as_text = pasted.map(|text| pasted::is_in(Fixed::Body.into(), &text));
    Ok(Predicate::any([as_field].into_iter().chain(as_text)))
}

fn in_any_place(field: Field, test: impl Fn(Scalar) -> Predicate) -> Predicate {
    Predicate::any(field.places().into_iter().map(test))
}

/// The test of the field's `own` values, or that of its members.
fn or_member(field: Field, own: Predicate, test: MemberTest) -> Predicate {
    let members = field.members().into_iter();
    let members = members.map(|members| Predicate::HasMember(members, test.clone()));
    Predicate::any([own].into_iter().chain(members))
}

fn matches(field: Field, pattern: Pattern) -> Predicate {
    let own = in_any_place(field, |place| {
        let value = field.stored_in(place).into_iter().exactly_one();
        let value = value.unwrap_or_else(|all| Scalar::Coalesce(all.collect()));
        Predicate::Matches(value, pattern.clone())
    });
    or_member(field, own, MemberTest::Matches(pattern))
}

fn condition(signal: Signal, field: Field, term: &Term) -> Result<Predicate> {
    let wrong = |message: &str| Mistake::new(term.at.clone(), message);
    let is_match = term.comparison == Comparison::Is;
    let is_pattern = term.form == Form::Regex || has_wildcard(term);
    match field {
        _ if is_match && is_only_wildcard(term) => Ok(or_member(
            field,
            in_any_place(field, Predicate::Exists),
            MemberTest::Exists,
        )),
        Field::Shadowed(column, key, formats) => shadowed(column, key, formats, term),
        Field::Column(Fixed::Service | Fixed::Host)
            if term.pasted.is_none()
                && !term.is_tentative
                && let Some(mistake) = lists::refusal(term) =>
        {
            Err(mistake)
        }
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
        Field::Column(Fixed::Level) => has_level(Fixed::Level.into(), term),
        Field::Column(column) if !is_match => Err(wrong(&format!(
            "{} is text, and has no order: use a colon",
            column.name()
        ))),
        Field::Column(Fixed::Body) => Ok(has_text(Fixed::Body.into(), &text_pattern(term))),
        Field::Pattern(column) if is_match && !is_pattern => Ok(has_pattern(column, &term.value)),
        Field::Anywhere(Prefix::None, "pattern", formats) if is_match && !is_pattern => {
            let column = text_column(formats.signal);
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
        _ if !is_match => {
            (ordered(field, term).or_else(|| at_time(field, term))).ok_or_else(|| wrong(NO_BOUND))
        }
        _ if term.form == Form::Regex => Ok(matches(field, Pattern::Regex(term.value.clone()))),
        _ if is_pattern => Ok(matches(field, Pattern::Like(like(term.value.split('*'))))),
        _ => {
            let as_text = in_any_place(field, |place| has_value(field, place, &term.value));
            let is_length = quantity::unit_of(field.key()).is_some() || field.key() == "duration";
            let as_length = lasting(field, term).filter(|_| is_length && term.form == Form::Word);
            let as_text = or_member(field, as_text, MemberTest::Equals(term.value.clone()));
            let as_subnet = term.subnet().map(|subnet| matches(field, subnet));
            // Several members are shown as one list, which must find their rows.
            let is_list = term.value.starts_with('[') && !field.members().is_empty();
            let as_list = is_list.then(|| Predicate::equals(field.value(), &*term.value));
            let as_time = at_time(field, term).filter(|_| field.key() != "time");
            let others = [as_length, as_subnet, as_list, as_time]
                .into_iter()
                .flatten();
            Ok(Predicate::any([as_text].into_iter().chain(others)))
        }
    }
}

/// A step sees the key that was parsed, and the column of its name only in a row that lacks it.
fn shadowed(column: Fixed, key: &str, formats: Formats, term: &Term) -> Result<Predicate> {
    let (parsed, value) = (
        formats.value(key),
        Field::Shadowed(column, key, formats).value(),
    );
    match column {
        Fixed::Level if let Ok(test) = has_level(value.clone(), term) => return Ok(test),
        Fixed::Body if term.comparison == Comparison::Is => {
            return Ok(has_text(value, &text_pattern(term)));
        }
        Fixed::Service | Fixed::Host if let Some(mistake) = lists::refusal(term) => {
            return Err(mistake);
        }
        _ => {}
    }
    let field = match formats.has_json() {
        true => Field::Grouped(key, &parsed),
        false => Field::Parsed(key, &parsed),
    };
    let of_parsed = condition(formats.signal, field, term);
    let of_column = condition(formats.signal, Field::Column(column), term).map(|test| {
        let is_parsed = Predicate::Exists(parsed.clone());
        Predicate::all([Predicate::NotTrue(is_parsed.into()), test])
    });
    match (of_parsed, of_column) {
        (Ok(of_parsed), Ok(of_column)) => Ok(Predicate::any([of_parsed, of_column])),
        (of_parsed, of_column) => of_parsed.or(of_column),
    }
}

/// The test of `time` or `observed_time`, if the term has a time.
fn at_time(field: Field, term: &Term) -> Option<Predicate> {
    let column = match field {
        Field::Either(_, "time") | Field::Anywhere(Prefix::None, "time", _) => Fixed::Time.into(),
        Field::Either(signal, key) | Field::Anywhere(Prefix::None, key, Formats { signal, .. }) => {
            minor_column(signal, key).filter(|it| it.is(Fixed::ObservedTime))?
        }
        _ => return None,
    };
    let time = parse_date(&term.value)?;
    Some(Predicate::Compare(
        column,
        term.comparison.typed(),
        time.into(),
    ))
}

fn has_level(value: Scalar, term: &Term) -> Result<Predicate> {
    Ok(match &levels(term)?[..] {
        [] => Predicate::FALSE,
        [only] => Predicate::equals(value, *only),
        levels => Predicate::In(value, levels.iter().map(|&it| it.into()).collect()),
    })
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
    let stated = or_member(
        field,
        stated,
        MemberTest::Duration(term.comparison.typed(), nanos),
    );
    Some(Predicate::any(bare.into_iter().chain([stated])))
}

/// Floats compare all but the integers that are near a large bound.
fn compared(field: Field, comparison: Comparison, bound: Number) -> Predicate {
    let own = in_any_place(field, |place| {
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
    });
    let bound = (bound.large_integer()).map_or(bound.to_string(), |it| it.to_string());
    or_member(field, own, MemberTest::Number(comparison.typed(), bound))
}
