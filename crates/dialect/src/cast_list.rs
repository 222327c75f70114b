//! The closed list of casts, by the kinds of their types. It holds for those that are implied too.
//!
//! Each pair is compared with a reference on stored values. `docs/sql.md` shows the same table.

use arrow::datatypes::DataType;
use datafusion::{
    common::{DFSchema, Result, tree_node::Transformed},
    logical_expr::{Expr, ExprSchemable, Operator},
};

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

/// The closed list of the kinds that can be compared. This is for an expression whose types are not
/// coerced yet: `CAST(time AS DATE) = 2026-08-01` would compare a date with day 2017.
pub(super) fn check_compared(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let (value, others): (&Expr, Vec<&Expr>) = match &expr {
        Expr::BinaryExpr(it)
            if matches!(
                it.op,
                Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
            ) =>
        {
            (&it.left, vec![&it.right])
        }
        Expr::InList(it) => (&it.expr, it.list.iter().collect()),
        Expr::Between(it) => (&it.expr, vec![&it.low, &it.high]),
        Expr::Case(it) if let Some(value) = &it.expr => {
            (value, it.when_then_expr.iter().map(|it| &*it.0).collect())
        }
        _ => return Ok(Transformed::no(expr)),
    };
    // A text is read as the other kind.
    let kind = |it: &Expr| {
        Some(kind_of(&it.get_type(schema).ok()?)).filter(|it| !["null", "text"].contains(it))
    };
    let family = |kind| match kind {
        "float" | "decimal" => "integer",
        "date" => "timestamp",
        other => other,
    };
    if let Some(own) = kind(value)
        && let Some(other) =
            (others.into_iter().filter_map(kind)).find(|it| family(it) != family(own))
    {
        return Err(unsupported(
            format_args!("a comparison of {own} with {other}"),
            "cast one to the other's type, or put a date in quotes",
        ));
    }
    Ok(Transformed::no(expr))
}

#[cfg(test)]
mod tests {
    /// At run time, so that an edit to the file rebuilds nothing.
    fn read(path: &str) -> String {
        std::fs::read_to_string(format!("{}/{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    }

    #[test]
    fn the_manual_shows_the_list() {
        let manual = read("../../docs/sql.md");
        for (from, to) in super::CASTS {
            let row = format!("| {from} | {} |", to.join(", "));
            assert!(manual.contains(&row), "{row}");
        }
    }

    #[test]
    fn each_cast_has_a_reference() {
        let references = read("../stratum/tests/e2e/python/sweep_casts.txt");
        for (from, all) in super::CASTS {
            for to in *all {
                assert!(
                    references.contains(&format!("\n{from} to {to}")),
                    "{from} to {to}"
                );
            }
        }
    }
}
