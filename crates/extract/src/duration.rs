//! Which texts a search takes for lengths of time.

use stratum_model::{HOUR, MINUTE, Nanos, SECOND};

use crate::Number;

/// Microseconds are written with the micro sign, or with the Greek letter that looks like it.
const UNITS: [(&str, Nanos); 10] = [
    ("ns", 1),
    ("us", 1_000),
    ("\u{b5}s", 1_000),
    ("\u{3bc}s", 1_000),
    ("ms", 1_000_000),
    ("s", SECOND),
    ("m", MINUTE),
    ("min", MINUTE),
    ("h", HOUR),
    ("d", 24 * HOUR),
];
/// Bounds the work for a long text, which is no duration.
const BYTES_MAX: usize = 64;

/// Of a number with a unit, such as `1.5s` or `200 ms`, or of several, as Go writes `1m30s`.
pub fn as_duration(text: &str) -> Option<Nanos> {
    let text = Some(text.trim_ascii()).filter(|it| it.len() <= BYTES_MAX)?;
    let (sign, mut rest) = text.strip_prefix('-').map_or((1.0, text), |it| (-1.0, it));
    let amount = |digits: &str| {
        let amount = digits.trim_ascii().parse::<f64>().ok();
        amount.filter(|it| it.is_finite() && it.is_sign_positive())
    };
    let mut nanos = 0.0;
    loop {
        let before = rest.trim_end_matches(char::is_alphabetic);
        let (_, unit) = (UNITS.into_iter()).find(|(name, _)| *name == &rest[before.len()..])?;
        if let Some(first) = amount(before) {
            return Some((sign * (nanos + first * unit as f64)).round() as Nanos);
        }
        rest = before.trim_end_matches(|it: char| !it.is_alphabetic());
        nanos += amount(&before[rest.len()..])? * unit as f64;
    }
}

/// The same as a number of `unit`s.
pub(crate) fn in_unit(text: &str, unit: &str) -> Option<String> {
    let (_, unit) = UNITS.into_iter().find(|(name, _)| *name == unit)?;
    Some(Number::of_units(as_duration(text)?, unit).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_needs_a_unit() {
        for (text, nanos) in [
            ("1.5s", 1_500_000_000),
            ("200 ms", 200_000_000),
            ("12.5µs", 12_500),
            ("1e3us", 1_000_000),
            ("-1h2m0.5s", -3_720_500_000_000),
            ("1m 30s", 90 * SECOND),
        ] {
            assert_eq!(as_duration(text), Some(nanos), "{text}");
        }
        for text in [
            "", "5", "s", "1m30", "5 apples", "infs", "1m-5s", "a1s", "1.2.3s",
        ] {
            assert_eq!(as_duration(text), None, "{text}");
        }
    }
}
