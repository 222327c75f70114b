//! Numbers, and lengths of time such as `200ms`.

use stratum_model::{HOUR, MINUTE, Nanos, SECOND};

/// The units that the name of an attribute may end in, as `duration_ms` does.
pub(crate) const NAMED_UNITS: [(&str, Nanos); 4] =
    [("ms", 1_000_000), ("ns", 1), ("us", 1_000), ("s", SECOND)];
const OTHER_UNITS: [(&str, Nanos); 5] = [
    ("d", 24 * HOUR),
    ("µs", 1_000),
    ("m", MINUTE),
    ("min", MINUTE),
    ("h", HOUR),
];

pub(crate) fn number(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

pub(crate) fn duration(text: &str) -> Option<Nanos> {
    let digits = text.trim_end_matches(char::is_alphabetic);
    let (_, unit) = NAMED_UNITS
        .into_iter()
        .chain(OTHER_UNITS)
        .find(|(name, _)| *name == &text[digits.len()..])?;
    Some((number(digits)? * unit as f64).round() as Nanos)
}

/// The length of the unit that `key` ends in.
pub(crate) fn unit_of(key: &str) -> Option<Nanos> {
    let (_, suffix) = key.rsplit_once(['_', '.'])?;
    NAMED_UNITS
        .into_iter()
        .find(|(name, _)| *name == suffix)
        .map(|(_, unit)| unit)
}
