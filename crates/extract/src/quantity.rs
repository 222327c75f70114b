//! Numbers and lengths of time together, and the unit by which a key makes one of the other.

use std::cmp::Ordering;

use stratum_model::{Nanos, SECOND};

use crate::{Number, as_duration};

/// The units that the name of an attribute may end in, as `duration_ms` does.
pub const NAMED_UNITS: [(&str, Nanos); 4] =
    [("ms", 1_000_000), ("ns", 1), ("us", 1_000), ("s", SECOND)];

/// Other ways in which the name of an attribute may end in a unit.
const SPELT_UNITS: [(&[&str], Nanos); 4] = [
    (&["millis", "milliseconds", "msec"], 1_000_000),
    (&["nanos", "nanoseconds", "nsec"], 1),
    (&["micros", "microseconds", "usec"], 1_000),
    (&["sec", "secs", "seconds"], SECOND),
];

/// A value or a bound that has an order.
#[derive(Clone, Copy, Debug)]
pub enum Quantity {
    Number(Number),
    Length(Nanos),
}

impl Quantity {
    /// As it was typed in a query.
    pub fn typed(text: &str) -> Option<Self> {
        (Number::typed(text).map(Self::Number)).or_else(|| as_duration(text).map(Self::Length))
    }

    /// As a scan reads a stored text.
    pub fn stored(text: &str) -> Option<Self> {
        (Number::stored(text).map(Self::Number)).or_else(|| as_duration(text).map(Self::Length))
    }

    /// As a bare number under a key with this unit.
    pub fn number(self, unit: Option<Nanos>) -> Option<Number> {
        match self {
            Self::Number(number) => Some(number),
            Self::Length(nanos) => Some(Number::of_units(nanos, unit?)),
        }
    }

    /// As a length of time there.
    pub fn nanoseconds(self, unit: Option<Nanos>) -> Option<Nanos> {
        match self {
            Self::Number(number) => Some((number.float * unit? as f64).round() as Nanos),
            Self::Length(nanos) => Some(nanos),
        }
    }

    /// How it stands to a `bound`. The key's `unit` is needed only if that is of the other kind.
    pub fn order(self, bound: Self, unit: impl Fn() -> Option<Nanos>) -> Option<Ordering> {
        Some(match (self, bound) {
            (Self::Number(own), Self::Number(bound)) => own.order(bound),
            (Self::Length(own), Self::Length(bound)) => own.cmp(&bound),
            (Self::Number(own), _) => own.order(bound.number(unit())?),
            (Self::Length(own), _) => own.cmp(&bound.nanoseconds(unit())?),
        })
    }
}

/// The length of the unit that `key` ends in, as in `took_ms`, `tookMs` and `took.seconds`.
pub fn unit_of(key: &str) -> Option<Nanos> {
    // Alone, these are likelier to mean something else, such as a namespace.
    unit_at_end(key).filter(|_| !["s", "ns", "us"].contains(&key))
}

/// The same, of a key that other keys lead to.
pub(crate) fn unit_at_end(key: &str) -> Option<Nanos> {
    let last = key.rsplit(['_', '.', '-']).next()?;
    let hump = last
        .as_bytes()
        .windows(2)
        .rposition(|pair| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase());
    let is_last = |name: &&str| name.eq_ignore_ascii_case(&last[hump.map_or(0, |at| at + 1)..]);
    let short = NAMED_UNITS.into_iter().find(|(name, _)| is_last(name));
    let spelt = || {
        SPELT_UNITS
            .into_iter()
            .find(|(names, _)| names.iter().any(is_last))
    };
    short.map(|it| it.1).or_else(|| Some(spelt()?.1))
}
