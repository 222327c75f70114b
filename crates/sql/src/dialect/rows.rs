//! Compares rows such as `(a, b)` field by field.
//!
//! DataFusion makes structs of them, in which NULL equals NULL and differs from all else.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr};
use itertools::Itertools;

use super::syntax::{not, take};

/// Restates the top of `expr`, if it tests rows of equally many fields.
pub(super) fn compare_by_fields(expr: &mut Expr) {
    if let Some(restated) = by_fields(expr) {
        *expr = restated;
    }
}

fn by_fields(expr: &mut Expr) -> Option<Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    let equal = |left: &Expr, right: &Expr| {
        let tests = pairs(left, right)?.map(|(a, b)| binary(a, Eq, b));
        tests.tree_reduce(|a, b| binary(a, And, b))
    };
    let each = |row: &mut Expr, test: fn(Box<Expr>) -> Expr| {
        let Expr::Tuple(fields) = row else {
            return None;
        };
        let tests = fields.iter_mut().map(|it| test(take(it).into()));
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
        Expr::IsNotDistinctFrom(left, right) => same(left, right),
        Expr::IsDistinctFrom(left, right) => same(left, right).map(not),
        Expr::IsNull(row) => each(row, Expr::IsNull),
        Expr::IsNotNull(row) => each(row, Expr::IsNotNull),
        _ => None,
    }
}

fn pairs<'e>(
    left: &'e Expr,
    right: &'e Expr,
) -> Option<impl DoubleEndedIterator<Item = (Expr, Expr)> + 'e> {
    let (Expr::Tuple(left), Expr::Tuple(right)) = (left, right) else {
        return None;
    };
    (left.len() == right.len()).then(|| left.iter().cloned().zip(right.iter().cloned()))
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp {
        left: left.into(),
        op,
        right: right.into(),
    }
}
