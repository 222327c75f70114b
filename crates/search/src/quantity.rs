//! Numbers, and lengths of time such as `200ms`.

use stratum_model::{Nanos, SECOND};
pub(crate) use stratum_plan::{EXACT_FLOAT_MAX, Number, as_duration as duration};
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

pub(crate) fn number(text: &str) -> Option<f64> {
    Number::typed(text).map(|it| it.float)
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
