//! Numbers, and lengths of time such as `200ms`.

use std::{cmp::Ordering, fmt};

use stratum_model::{Nanos, SECOND};
pub(crate) use stratum_plan::as_duration as duration;
use stratum_plan::{Extraction, Scalar};

/// The units that the name of an attribute may end in, as `duration_ms` does.
pub(crate) const NAMED_UNITS: [(&str, Nanos); 4] =
    [("ms", 1_000_000), ("ns", 1), ("us", 1_000), ("s", SECOND)];

/// Other ways in which the name of an attribute may end in a unit.
const SPELT_UNITS: [(&[&str], Nanos); 4] = [
    (&["millis", "milliseconds", "msec"], 1_000_000),
    (&["nanos", "nanoseconds", "nsec"], 1),
    (&["micros", "microseconds", "usec"], 1_000),
    (&["sec", "secs", "seconds"], SECOND),
];
/// From here on, a float stands for several integers.
pub(crate) const EXACT_FLOAT_MAX: f64 = (1u64 << 53) as f64;

/// A number that stays exact if it is an integer, as ids and times are that have 19 digits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Number {
    pub float: f64,
    /// Tells apart the integers that round to one float.
    pub integer: i128,
}

impl Number {
    /// As it was typed in a query.
    pub fn typed(text: &str) -> Option<Self> {
        Some(Self::spelt(number(text)?, text))
    }

    /// As a scan reads a stored text.
    pub fn stored(text: &str) -> Option<Self> {
        Some(Self::spelt(stratum_plan::as_number(text)?, text))
    }

    /// A length of time, in a unit.
    pub fn of_units(nanos: Nanos, unit: Nanos) -> Self {
        match nanos % unit {
            0 => (nanos / unit).into(),
            _ => (nanos as f64 / unit as f64).into(),
        }
    }

    fn spelt(float: f64, text: &str) -> Self {
        let integer = text.parse().unwrap_or(float as i128);
        Self {
            integer,
            ..float.into()
        }
    }

    pub fn order(self, other: Self) -> Ordering {
        let by_float = self.float.total_cmp(&other.float);
        by_float.then(self.integer.cmp(&other.integer))
    }

    /// Its value, if it is an integer that a float would round.
    pub fn large_integer(self) -> Option<i128> {
        (self.float.abs() >= EXACT_FLOAT_MAX && self.integer as f64 == self.float)
            .then_some(self.integer)
    }
}

impl From<f64> for Number {
    fn from(float: f64) -> Self {
        // Adding 0 makes -0 the same as 0.
        let (float, integer) = (float + 0.0, float as i128);
        Self { float, integer }
    }
}

impl From<i64> for Number {
    fn from(integer: i64) -> Self {
        let (float, integer) = (integer as f64, integer.into());
        Self { float, integer }
    }
}

/// As a literal of SQL.
impl fmt::Display for Number {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match i64::try_from(self.integer) {
            Ok(integer) if integer as f64 == self.float => write!(out, "{integer}"),
            _ => write!(out, "{:?}", self.float),
        }
    }
}

pub(crate) fn number(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

/// The nanoseconds of a value that has its own unit, as `took=1.5s` has. NULL for any other.
pub(crate) fn stated_nanoseconds(value: Scalar) -> Scalar {
    Scalar::Number(value.extract(Extraction::Nanoseconds).into())
}

/// The length of the unit that `key` ends in, as in `took_ms`, `tookMs` and `took.seconds`.
pub(crate) fn unit_of(key: &str) -> Option<Nanos> {
    let last = key.rsplit(['_', '.', '-']).next()?;
    let hump = last
        .as_bytes()
        .windows(2)
        .rposition(|pair| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase());
    let word = last[hump.map_or(0, |at| at + 1)..].to_ascii_lowercase();
    // Alone, these are likelier to mean something else, such as a namespace.
    if ["s", "ns", "us"].contains(&key) {
        return None;
    }
    let short = NAMED_UNITS.into_iter().find(|(name, _)| *name == word);
    let spelt = || {
        SPELT_UNITS
            .into_iter()
            .find(|(names, _)| names.contains(&&*word))
    };
    short.map(|it| it.1).or_else(|| Some(spelt()?.1))
}
