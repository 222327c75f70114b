//! Comparisons with numbers and lengths of time, such as `took_ms>1s` and `code:(>=500 AND <600)`.
//!
//! Two rules hold for a named field and for `*:` alike:
//!
//! - The bounds of a range must all hold of one value.
//! - Under a key that ends in a unit, a bare number is a length of time in that unit, be it a bound or
//!   a value.

use stratum_model::{Nanos, Signal};
use stratum_plan::{
    Comparison, EVERY_KEY, Literal, MemberTest, Pattern, Predicate, Quantity, Scalar,
};

use super::{fields::or_member, text::every_value};
use crate::{
    field::{Field, Names},
    quantity::{self, Number},
    syntax::{self, Query, Term},
};

/// Of a term with `<` or `>`.
pub(super) const NO_BOUND: &str = "compare with a number, or with a duration such as 200ms";

/// If several of `parts` are the bounds in one field's brackets: their test, and the other parts.
pub(super) fn range_among<'q>(
    names: &Names,
    parts: &'q [Query],
) -> Option<(Predicate, Vec<&'q Query>)> {
    let (bounds, others) = split_range(parts)?;
    let range = match bounds[0].field.as_deref()? {
        EVERY_KEY => of_any_value(names.signal, &bounds),
        name => of_field(Some(names.field(name)).filter(has_many_values)?, &bounds),
    };
    Some((range?, others))
}

/// The bounds, if there are several, and the rest.
pub(crate) fn split_range(parts: &[Query]) -> Option<(Vec<&Term>, Vec<&Query>)> {
    let (mut bounds, mut others) = (Vec::<&Term>::new(), Vec::new());
    for part in parts {
        match part {
            Query::Term(term)
                if term.comparison != syntax::Comparison::Is
                    && term.name_at.is_none()
                    && bounds.iter().all(|it| it.field == term.field) =>
            {
                bounds.push(term)
            }
            other => others.push(other),
        }
    }
    (bounds.len() > 1).then_some((bounds, others))
}

/// A column has one value, and rules of its own.
fn has_many_values(field: &Field) -> bool {
    !matches!(field, Field::Column(_) | Field::Shadowed(..))
}

/// `None` if one of them is neither a number nor a length of time.
fn quantities(terms: &[&Term]) -> Option<Vec<(Comparison, Quantity)>> {
    let bound = |term: &&Term| Some((term.comparison.typed(), Quantity::typed(&term.value)?));
    terms.iter().map(bound).collect()
}

/// There the scan finds each value's unit, from its key.
pub(super) fn of_any_value(signal: Signal, terms: &[&Term]) -> Option<Predicate> {
    let test = MemberTest::within(quantities(terms)?);
    let has = |members| Predicate::HasMember(members, test.clone());
    Some(Predicate::any(every_value(signal).into_iter().map(has)))
}

/// Only the key can tell a bare number's unit, so `latency>1s` also looks at `latency_ms` and its like.
pub(crate) fn of_field(field: Field, terms: &[&Term]) -> Option<Predicate> {
    let (bounds, unit) = (quantities(terms)?, quantity::unit_of(field.key()));
    let as_lengths = lengths_within(field, &bounds, unit);
    let with_unit = |(name, unit)| {
        let key = format!("{}_{name}", field.key());
        numbers_within(field.with_key(&key)?, &bounds, Some(unit))
    };
    let as_numbers = match (unit, &as_lengths) {
        (None, Some(_)) => Vec::from_iter(quantity::NAMED_UNITS.into_iter().filter_map(with_unit)),
        _ => Vec::from_iter(numbers_within(field, &bounds, unit)),
    };
    Some(Predicate::any(as_numbers.into_iter().chain(as_lengths)))
}

/// The test of its bare numbers. `None` if a bound cannot be compared with those.
fn numbers_within(
    field: Field,
    bounds: &[(Comparison, Quantity)],
    unit: Option<Nanos>,
) -> Option<Predicate> {
    let bounds = bounds.iter().map(|it| Some((it.0, it.1.number(unit)?)));
    let bounds: Vec<_> = bounds.collect::<Option<_>>()?;
    let own = field.any_place(&|place| {
        Predicate::all(bounds.iter().map(|it| compared(place.clone(), it.0, it.1)))
    });
    let of_members = MemberTest::within(bounds.iter().map(|it| (it.0, Quantity::Number(it.1))));
    Some(or_member(field, own, of_members))
}

/// The same of its values that have a unit, as `1.5s` does.
fn lengths_within(
    field: Field,
    bounds: &[(Comparison, Quantity)],
    unit: Option<Nanos>,
) -> Option<Predicate> {
    let bounds = bounds
        .iter()
        .map(|it| Some((it.0, it.1.nanoseconds(unit)?)));
    let bounds: Vec<_> = bounds.collect::<Option<_>>()?;
    let own = field.any_place(&|place| {
        let stated = quantity::stated_nanoseconds(place);
        Predicate::all(bounds.iter().map(|&(comparison, nanos)| {
            Predicate::Compare(stated.clone(), comparison, Literal::Float(nanos as f64))
        }))
    });
    let of_members = MemberTest::within(bounds.iter().map(|it| (it.0, Quantity::Length(it.1))));
    Some(or_member(field, own, of_members))
}

/// Floats compare all but the integers that are near a large bound.
fn compared(place: Scalar, comparison: Comparison, bound: Number) -> Predicate {
    let compare = |value, literal| Predicate::Compare(value, comparison, literal);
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
                    let holds = comparison.holds(other.cmp(&length));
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
}
