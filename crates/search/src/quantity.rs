//! Numbers, and lengths of time such as `200ms`.

use stratum_model::Nanos;
pub(crate) use stratum_plan::{
    EXACT_FLOAT_MAX, NAMED_UNITS, Number, as_duration as duration, unit_of,
};
use stratum_plan::{Extraction, Scalar};

pub(crate) fn number(text: &str) -> Option<f64> {
    Number::typed(text).map(|it| it.float)
}

/// The nanoseconds of a value that has its own unit, as `took=1.5s` has. NULL for any other.
pub(crate) fn stated_nanoseconds(value: Scalar) -> Scalar {
    Scalar::Number(value.extract(Extraction::Nanoseconds).into())
}

/// A text as a number. Under a key that ends in a `unit`, a length of time is so many of those.
pub(crate) fn in_unit(text: Scalar, unit: Option<Nanos>) -> Scalar {
    let Some((name, _)) = NAMED_UNITS.into_iter().find(|it| Some(it.1) == unit) else {
        return Scalar::Number(text.into());
    };
    let converted = text.clone().extract(Extraction::Duration(name.to_owned()));
    Scalar::Number(Scalar::Coalesce(vec![converted, text]).into())
}
