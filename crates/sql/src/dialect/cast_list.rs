//! The closed list of casts, by the kinds of their types. It holds for those that are implied too.
//!
//! Each pair is compared with a reference on stored values. `docs/interface.md` shows the same table.

use arrow::datatypes::DataType;
use datafusion::common::Result;

use super::{lists::item_of, times::is_interval, unsupported};

/// What each kind can be cast to, besides its own kind. NULL can be cast to any.
#[rustfmt::skip]
const CASTS: &[(&str, &[&str])] = &[
    ("text", &["boolean", "integer", "float", "decimal", "date", "time", "timestamp", "interval", "binary", "list"]),
    ("boolean", &["text", "integer", "float"]),
    ("integer", &["text", "boolean", "float", "decimal", "date", "timestamp", "interval"]),
    ("float", &["text", "boolean", "integer", "decimal", "timestamp"]),
    ("decimal", &["text", "integer", "float", "timestamp"]),
    ("date", &["text", "integer", "timestamp"]),
    ("time", &["text", "integer"]),
    ("timestamp", &["text", "integer", "float", "decimal", "date", "time"]),
    ("interval", &["text", "integer", "float", "decimal"]),
    ("binary", &["text"]),
    ("list", &["text"]),
];

pub(super) fn kind_of(data_type: &DataType) -> &'static str {
    use DataType::*;
    match data_type {
        Null => "null",
        Boolean => "boolean",
        Date32 | Date64 => "date",
        Time32(_) | Time64(_) => "time",
        Timestamp(..) => "timestamp",
        Map(..) => "map",
        Struct(_) => "struct",
        Dictionary(_, values) => kind_of(values),
        RunEndEncoded(_, values) => kind_of(values.data_type()),
        it if it.is_string() => "text",
        it if it.is_integer() => "integer",
        it if it.is_floating() => "float",
        it if it.is_decimal() => "decimal",
        it if it.is_binary() => "binary",
        it if is_interval(it) => "interval",
        it if item_of(it).is_some() => "list",
        _ => "union",
    }
}

/// A list's items are checked as they are cast.
pub(super) fn check(from: &DataType, to: &DataType) -> Result<()> {
    let (from, to) = (kind_of(from), kind_of(to));
    if from == to || from == "null" || (CASTS.iter()).any(|it| it.0 == from && it.1.contains(&to)) {
        return Ok(());
    }
    let advice = match to {
        "list" => "write ARRAY[x]",
        _ if from == "list" => "pick an item, as in x[1]",
        _ => "give both values one type, by way of TEXT if need be",
    };
    Err(unsupported(
        format_args!("a cast from {from} to {to}"),
        advice,
    ))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_interface_shows_the_list() {
        let interface = include_str!("../../../../docs/interface.md");
        for (from, to) in super::CASTS {
            let row = format!("| {from} | {} |", to.join(", "));
            assert!(interface.contains(&row), "{row}");
        }
    }
}
