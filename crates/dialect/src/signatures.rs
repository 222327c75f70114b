//! The closed list of functions and operators, checked on the typed plan.
//!
//! `signatures.txt` has a line for each that a test compares with a reference. Any other that DataFusion
//! has, or gets in a later version, is refused by name. An argument of another type is first coerced,
//! by a cast that `cast_list` checks.

use std::{collections::HashMap, sync::LazyLock};

use datafusion::{
    common::{DFSchema, Result, tree_node::Transformed},
    logical_expr::{
        Expr, ExprSchemable, Operator, ScalarUDF, WindowFunctionDefinition::AggregateUDF,
    },
};
use itertools::Itertools;

use super::{
    cast_list::{self, kind_of},
    cast_names::NamedCast,
    frugal::NeedsFrugalPlan,
    function::Function,
    opaque::Opaque,
    times::{intervals::JUSTIFY_HOURS, totals::Total, zones::TIMEZONE},
    unsupported,
};

/// For each name, the lists of parameters that it has, as they are written.
pub(super) static LISTED: LazyLock<HashMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let lines = include_str!("signatures.txt").lines();
    let signatures = lines.filter(|it| !it.starts_with('#'));
    (signatures.filter_map(|it| it.strip_suffix(')')?.split_once('('))).into_group_map()
});

/// Checks the top of `expr`, whose types are coerced.
pub(super) fn check(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::*;
    let (name, arguments) = match &expr {
        Expr::ScalarFunction(call) if !is_internal(&call.func) => {
            (call.name().to_owned(), Vec::from_iter(&call.args))
        }
        Expr::AggregateFunction(call) if !call.func.inner().is::<Total>() => (
            call.func.name().to_owned(),
            Vec::from_iter(&call.params.args),
        ),
        Expr::WindowFunction(call) if !matches!(&call.fun, AggregateUDF(it) if it.inner().is::<Total>()) => {
            (
                call.fun.name().to_owned(),
                Vec::from_iter(&call.params.args),
            )
        }
        Expr::HigherOrderFunction(call) => (call.name().to_owned(), Vec::new()),
        Expr::BinaryExpr(it) => match it.op {
            And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
                return Ok(Transformed::no(expr));
            }
            other => (other.to_string(), vec![&*it.left, &*it.right]),
        },
        _ => return Ok(Transformed::no(expr)),
    };
    let Some(listed) = LISTED.get(&*name) else {
        return Err(unsupported(
            name,
            "see docs/sql.md for the functions that SQL has",
        ));
    };
    let types: Vec<_> = arguments
        .iter()
        .map(|it| it.get_type(schema))
        .try_collect()?;
    let kinds = Vec::from_iter(types.iter().map(kind_of));
    if !listed.iter().any(|it| fits(it, &kinds)) {
        let advice = format!("cast the arguments to ({})", listed.join(") or ("));
        return Err(unsupported(
            format_args!("{name} of ({})", kinds.join(", ")),
            &advice,
        ));
    }
    if matches!(&*name, "arrow_cast" | "arrow_try_cast") {
        cast_list::check(&types[0], &expr.get_type(schema)?)?;
    }
    Ok(Transformed::no(expr))
}

/// Whether a correction has put it there. Those check their own arguments.
fn is_internal(function: &ScalarUDF) -> bool {
    let own = function.inner();
    own.downcast_ref()
        .is_some_and(|it: &Function| ![JUSTIFY_HOURS, TIMEZONE].contains(it))
        || own.is::<NamedCast>()
        || own.is::<NeedsFrugalPlan>()
        || own.is::<Opaque>()
}

fn fits(parameters: &str, mut kinds: &[&str]) -> bool {
    for parameter in parameters.split(", ").filter(|it| !it.is_empty()) {
        let takes = |kind: &&&str| {
            let mut choices = parameter.trim_end_matches(['?', '.']).split('|');
            choices.any(|choice| match choice {
                "any" => true,
                "value" => !matches!(**kind, "list" | "map" | "struct" | "union"),
                "number" if matches!(**kind, "integer" | "float" | "decimal") => true,
                _ => **kind == choice || **kind == "null",
            })
        };
        let most = if parameter.ends_with("...") {
            usize::MAX
        } else {
            1
        };
        let count = kinds.iter().take(most).take_while(takes).count();
        if count == 0 && !(parameter.contains('?') && kinds.is_empty()) {
            return false;
        }
        kinds = &kinds[count..];
    }
    kinds.is_empty()
}

#[cfg(test)]
mod tests {
    use super::fits;

    #[test]
    fn arguments_may_be_left_out_or_repeated_only_where_marked() {
        assert!(fits("", &[]));
        assert!(fits("number, integer?", &["decimal"]));
        assert!(fits("number, integer?", &["float", "null"]));
        assert!(fits("text, text|integer?...", &["text", "integer", "text"]));
        assert!(!fits("number, integer?", &["float", "text"]));
        assert!(!fits("number, integer?", &["float", "integer", "integer"]));
        assert!(!fits("text, value...", &["text"]));
        assert!(!fits("value", &["list"]));
    }
}
