//! Which texts a search takes for numbers, and how it compares them.

use std::{cmp::Ordering, fmt};

use stratum_model::Nanos;

/// With this many characters, digits around an `e` are a commit's or a request's id.
const ID_CHARACTERS_MIN: usize = 7;

/// The text as a finite number. `inf`, `NaN` and an id such as `12345e12` are not numbers, and one of
/// them would spoil a whole sum.
pub fn as_number(text: &str) -> Option<f64> {
    let text = text.trim_ascii();
    let number = text.parse().ok().filter(|it: &f64| it.is_finite())?;
    let is_id = text.len() >= ID_CHARACTERS_MIN
        && text.contains(['e', 'E'])
        && !text.contains(['.', '+', '-']);
    // `-0` is `0`, in whatever compares or groups by the bits.
    (!is_id).then_some(number + 0.0)
}

/// From here on, a float stands for several integers.
pub const EXACT_FLOAT_MAX: f64 = (1u64 << 53) as f64;

/// A number that stays exact if it is an integer, as ids and times are that have 19 digits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Number {
    pub float: f64,
    /// Tells apart the integers that round to one float.
    pub integer: i128,
}

impl Number {
    /// As it was typed in a query.
    pub fn typed(text: &str) -> Option<Self> {
        let float = text.parse().ok().filter(|it: &f64| it.is_finite())?;
        Some(Self::spelt(float, text))
    }

    /// As a scan reads a stored text.
    pub fn stored(text: &str) -> Option<Self> {
        Some(Self::spelt(as_number(text)?, text))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_and_infinities_are_not_numbers() {
        for (text, number) in [
            ("-5", -5.0),
            ("1e3", 1e3),
            ("1.25e+06", 1.25e6),
            ("1234567", 1234567.0),
        ] {
            assert_eq!(as_number(text), Some(number));
        }
        for text in [
            "",
            "inf",
            "-Infinity",
            "NaN",
            "1e999",
            "12e45678",
            "12345e12",
            "0e123456",
        ] {
            assert_eq!(as_number(text), None, "{text}");
        }
    }
}
