//! Compares rows such as `(a, b)` field by field.
//!
//! DataFusion makes structs of them, in which NULL equals NULL and differs from all else.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray},
    compute::{and, is_not_null, is_null, or},
    datatypes::DataType,
};
use datafusion::{
    common::{DFSchema, Result, tree_node::Transformed},
    logical_expr::{self as planned, ExprSchemable, lit},
    sql::sqlparser::ast::{BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments},
};
use itertools::Itertools;

use super::{
    function::Function,
    syntax::{not, within_parentheses},
};

/// A row that has passed through a subquery, too, is NULL if all its fields are, and not NULL if none is.
pub(super) fn test_fields(
    expr: planned::Expr,
    schema: &DFSchema,
) -> Result<Transformed<planned::Expr>> {
    use planned::Expr::{IsNotNull, IsNull};
    if let IsNull(row) | IsNotNull(row) = &expr
        && matches!(row.get_type(schema), Ok(DataType::Struct(_)))
    {
        let test = ALL_FIELDS.call([(**row).clone(), lit(matches!(expr, IsNull(_)))]);
        return Ok(Transformed::yes(test));
    }
    Ok(Transformed::no(expr))
}

/// Of rows and a constant: whether all fields are NULL, or if the constant is false, whether none is.
pub(super) const ALL_FIELDS: Function = Function {
    name: "all_fields",
    returns: |_| Ok(DataType::Boolean),
    kernel: |arguments| {
        let (rows, are_null) = (
            arguments[0].as_struct(),
            arguments[1].as_boolean().true_count() > 0,
        );
        let test = |values: &dyn Array| {
            if are_null {
                is_null(values)
            } else {
                is_not_null(values)
            }
        };
        let mut all = arguments[1].as_boolean().clone();
        if !are_null {
            all = is_not_null(rows)?;
        }
        for field in rows.columns() {
            all = and(&all, &test(field)?)?;
        }
        Ok(Arc::new(if are_null {
            or(&all, &is_null(rows)?)?
        } else {
            all
        }))
    },
};

/// The fields of `(a, b)` or `ROW(a, b)`, in any parentheses.
fn fields_of(row: &Expr) -> Option<Vec<Expr>> {
    let call = match within_parentheses(row) {
        Expr::Tuple(fields) => return Some(fields.clone()),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("row") => call,
        _ => return None,
    };
    let FunctionArguments::List(list) = &call.args else {
        return None;
    };
    let field = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(field)) => Some(field.clone()),
        _ => None,
    };
    list.args.iter().map(field).collect()
}

/// Restates the top of `expr`, if it tests rows of equally many fields.
pub(super) fn compare_by_fields(expr: &mut Expr) {
    if let Some(restated) = by_fields(expr) {
        *expr = restated;
    }
}

fn by_fields(expr: &Expr) -> Option<Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let equal = |left: &Expr, right: &Expr| {
        let tests = pairs(left, right)?.map(|(a, b)| binary(a, Eq, b));
        tests.tree_reduce(|a, b| binary(a, And, b))
    };
    let each = |row: &Expr, test: fn(Box<Expr>) -> Expr| {
        let tests = fields_of(row)?.into_iter().map(|it| test(it.into()));
        tests.tree_reduce(|a, b| binary(a, And, b))
    };
    let same = |left: &Expr, right: &Expr| {
        let tests = pairs(left, right)?.map(|(a, b)| Expr::IsNotDistinctFrom(a.into(), b.into()));
        tests.tree_reduce(|a, b| binary(a, And, b))
    };
    match expr {
        Expr::BinaryOp { left, op, right } => {
            let strictly = match op {
                Eq => return equal(left, right),
                NotEq => return equal(left, right).map(not),
                Lt | LtEq => Lt,
                Gt | GtEq => Gt,
                _ => return None,
            };
            let mut from_last = pairs(left, right)?.rev();
            let last = from_last.next().map(|(a, b)| binary(a, op.clone(), b))?;
            Some(from_last.fold(last, |rest, (a, b)| {
                let decided = binary(a.clone(), strictly.clone(), b.clone());
                binary(decided, Or, binary(binary(a, Eq, b), And, rest))
            }))
        }
        Expr::InList {
            expr,
            list,
            negated,
        } => {
            let tests: Option<Vec<_>> = list.iter().map(|item| equal(expr, item)).collect();
            let any = tests?.into_iter().tree_reduce(|a, b| binary(a, Or, b))?;
            Some(if *negated { not(any) } else { any })
        }
        Expr::Between {
            expr,
            negated,
            low,
            high,
        } if fields_of(expr).is_some() => {
            let bound = |op, limit: &Expr| by_fields(&binary((**expr).clone(), op, limit.clone()));
            let both = binary(bound(GtEq, low)?, And, bound(LtEq, high)?);
            Some(if *negated { not(both) } else { both })
        }
        Expr::IsNotDistinctFrom(left, right) => same(left, right),
        Expr::IsDistinctFrom(left, right) => same(left, right).map(not),
        Expr::IsNull(row) => each(row, Expr::IsNull),
        Expr::IsNotNull(row) => each(row, Expr::IsNotNull),
        _ => None,
    }
}

fn pairs(
    left: &Expr,
    right: &Expr,
) -> Option<impl DoubleEndedIterator<Item = (Expr, Expr)> + use<>> {
    let (left, right) = (fields_of(left)?, fields_of(right)?);
    (left.len() == right.len()).then(|| left.into_iter().zip(right))
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp {
        left: left.into(),
        op,
        right: right.into(),
    }
}
