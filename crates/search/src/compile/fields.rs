//! Terms that name a field, by the rules of each kind of field.

use itertools::Itertools;
use stratum_model::{Level, Signal, SpanKind, SpanStatus, UNKNOWN_SERVICE};
use stratum_plan::{
    Fixed, MemberTest, Pattern, Predicate, SERVICE_BYTES_MAX, Scalar, like, looks_like_id,
};

use super::{
    bounds::{self, NO_BOUND},
    lists,
    text::{has_pattern, has_text, has_wildcard, is_of_pattern, is_only_wildcard, text_pattern},
};
use crate::{
    field::{Field, Formats, Names, Prefix, minor_column, text_column, whole_service_name},
    mistake::{Mistake, Result},
    pasted, quantity,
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

/// The test of the field's `own` values, or that of its members.
pub(super) fn or_member(field: Field, own: Predicate, test: MemberTest) -> Predicate {
    Predicate::any([own, field.any_member(&test)])
}

fn matches(field: Field, pattern: Pattern) -> Predicate {
    let own = field.any_place(&|place| {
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
            field.any_place(&Predicate::Exists),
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
            let as_key = field.any_place(&|place| Predicate::equals(place, &*term.value));
            let as_pattern = field.unless_hidden(|_| has_pattern(column, &term.value));
            Ok(Predicate::any([as_key].into_iter().chain(as_pattern)))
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
        _ if !is_match => (bounds::of_field(field, &[term]).or_else(|| at_time(field, term)))
            .ok_or_else(|| wrong(NO_BOUND)),
        _ if term.form == Form::Regex => Ok(matches(field, Pattern::Regex(term.value.clone()))),
        _ if is_pattern => Ok(matches(field, Pattern::Like(like(term.value.split('*'))))),
        _ => {
            let twin = twin_of(term).filter(|_| !matches!(field, Field::Column(_)));
            let as_text = Predicate::any([&term.value].into_iter().chain(&twin).map(|value| {
                let own = field.any_place(&|place| has_value(field, place, value));
                or_member(field, own, MemberTest::Equals(value.clone()))
            }));
            let has_unit = quantity::unit_of(field.key()).is_some() || field.key() == "duration";
            let is_length = has_unit && quantity::duration(&term.value).is_some();
            // An id is a text, and the index finds it as one.
            let is_number = term.is_spaced
                && quantity::number(&term.value).is_some()
                && !matches!(field, Field::Column(_))
                && !(twin.is_some() && looks_like_id(&term.value) || has_leading_zero(&term.value));
            let as_quantity = bounds::of_field(field, &[term])
                .filter(|_| term.form == Form::Word && (is_length || is_number));
            let as_subnet = term.subnet().map(|subnet| matches(field, subnet));
            // Several members are shown as one list, which must find their rows.
            let is_list = term.value.starts_with('[') && field.may_be_list();
            let as_list = is_list.then(|| Predicate::equals(field.value(), &*term.value));
            let as_time = at_time(field, term).filter(|_| field.key() != "time");
            let others = [as_quantity, as_subnet, as_list, as_time]
                .into_iter()
                .flatten();
            Ok(Predicate::any([as_text].into_iter().chain(others)))
        }
    }
}

/// The other usual spelling of a whole number. A line keeps the `200.0` that Python or Java wrote, and OTLP's
/// float is stored as `200`. Tests of two texts are answered by summaries and the index, as one of a number is not.
fn twin_of(term: &Term) -> Option<String> {
    let whole = term.value.strip_suffix(".0").unwrap_or(&term.value);
    let is_whole = whole.parse::<i64>().is_ok_and(|it| it.to_string() == whole);
    (is_whole && term.form == Form::Word).then(|| match whole == term.value {
        true => format!("{whole}.0"),
        false => whole.to_owned(),
    })
}

/// As a postcode or an account's number may have.
fn has_leading_zero(text: &str) -> bool {
    matches!(text.as_bytes(), [b'0', b'0'..=b'9', ..])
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
