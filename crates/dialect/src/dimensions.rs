//! Lists of lists, which in PostgreSQL are arrays of several dimensions.
//!
//! Such an array has only its innermost items. `@>` and comparisons go by those, and `ARRAY[...]` of lists
//! without any is empty. But `unnest(x)` and `x[1]` give an inner list in most other dialects, where
//! PostgreSQL gives all the items and NULL. Either meaning would surprise someone, so both are refused.
//!
//! The planner makes the same calls of this syntax as of DataFusion's own functions, which keep their
//! meaning. So [`mark`] puts an operator around the syntax, and [`plan`] is then asked about it with its type.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, ListArray},
    buffer::OffsetBuffer,
    compute::filter,
    datatypes::DataType,
};
use datafusion::{
    common::{DFSchema, Result, tree_node::TreeNodeRecursion},
    logical_expr::{Expr, ExprSchemable, LogicalPlan, planner::RawBinaryExpr},
    sql::sqlparser::ast::{self, AccessExpr, BinaryOperator, Subscript, Value},
};

use super::{
    function::Function,
    lists::{item_of, plain},
    nested::type_of,
    planned_types,
    syntax::{call, take, text_of},
    unsupported,
};

/// The operators that [`mark`] makes. No statement can spell them.
const CONSTRUCTED: &str = "is constructed";
const PICKED: &str = "is picked";
const SLICED_AND_PICKED: &str = "is sliced and picked";

pub(super) fn has_several(data_type: &DataType) -> bool {
    item_of(data_type).and_then(item_of).is_some()
}

/// Restates the top of `expr`, if it is `ARRAY[...]` or has a subscript.
pub(super) fn mark(expr: &mut ast::Expr) {
    let is_slice = |it: &AccessExpr| matches!(it, AccessExpr::Subscript(Subscript::Slice { .. }));
    let is_place = |it: &AccessExpr| matches!(it, AccessExpr::Subscript(Subscript::Index { index }) if text_of(index).is_none());
    let is_mixed = |pair: &[AccessExpr]| {
        pair.iter().any(is_slice) && pair.iter().all(|it| is_slice(it) || is_place(it))
    };
    let operator = match expr {
        ast::Expr::Array(list) if !list.elem.iter().all(|it| matches!(it, ast::Expr::Value(_))) => {
            let has_keyword = list.named;
            // The items of a list are planned without the queries around them. Arguments are not.
            *expr = call("make_array", std::mem::take(&mut list.elem));
            if has_keyword {
                planned_types::mark(expr);
            }
            has_keyword.then_some(CONSTRUCTED)
        }
        ast::Expr::CompoundFieldAccess { access_chain, .. } => {
            match access_chain.windows(2).any(is_mixed) {
                true => Some(SLICED_AND_PICKED),
                false => access_chain.last().is_some_and(is_place).then_some(PICKED),
            }
        }
        _ => None,
    };
    if let Some(operator) = operator {
        *expr = ast::Expr::BinaryOp {
            left: take(expr).into(),
            op: BinaryOperator::Custom(operator.to_owned()),
            right: ast::Expr::value(Value::Null).into(),
        };
    }
}

/// Returns the whole operation, or else gives its operands the types that they need.
pub(super) fn plan(operation: &mut RawBinaryExpr, schema: &DFSchema) -> Result<Option<Expr>> {
    let RawBinaryExpr { op, left, right } = operation;
    let is = |it: &Expr, test: fn(&DataType) -> bool| it.get_type(schema).is_ok_and(|it| test(&it));
    let operator = match op {
        BinaryOperator::Custom(operator) => &**operator,
        BinaryOperator::AtArrow | BinaryOperator::ArrowAt => {
            for list in [left, right].into_iter().filter(|it| is(it, has_several)) {
                *list = INNERMOST.call([std::mem::take(list)]);
            }
            return Ok(None);
        }
        _ => return Ok(None),
    };
    let is_of_map = matches!(left, Expr::ScalarFunction(it) if it.name() == "get_field");
    match operator {
        CONSTRUCTED if is(left, has_several) => Ok(Some(AS_ARRAY.call([std::mem::take(left)]))),
        PICKED if !is_of_map && is(left, |it| item_of(it).is_some()) => Err(unsupported(
            "a subscript that picks a list from a list of lists",
            "give one for each level, as in x[1][2], or use array_element(x, 1)",
        )),
        SLICED_AND_PICKED => Err(unsupported(
            "a slice beside another subscript",
            "put the first in parentheses, as in (x[2:3])[1]",
        )),
        CONSTRUCTED | PICKED => Ok(Some(std::mem::take(left))),
        _ => Ok(None),
    }
}

pub(super) fn check_unnest(plan: &LogicalPlan) -> Result<TreeNodeRecursion> {
    if let LogicalPlan::Unnest(unnest) = plan {
        for (at, list) in &unnest.list_type_columns {
            let outermost = unnest.input.schema().field(*at).data_type();
            let mut levels = std::iter::successors(item_of(outermost), |it| item_of(it));
            if levels.nth(list.depth).is_some() {
                return Err(unsupported(
                    "unnest of a list of lists",
                    "use unnest(flatten(x)) for the items, or array_element(x, n) for the lists",
                ));
            }
        }
    }
    Ok(TreeNodeRecursion::Continue)
}

/// Each list's innermost items, as one list.
pub(super) const INNERMOST: Function = Function {
    name: "innermost_items",
    returns: |types| type_of(INNERMOST, types),
    kernel: |arguments| Ok(Arc::new(innermost(&arguments[0])?)),
};

/// The same lists of lists, but that one without any innermost item is empty.
pub(super) const AS_ARRAY: Function = Function {
    name: "as_array",
    returns: |types| type_of(AS_ARRAY, types),
    kernel: |arguments| {
        let (field, offsets, lists, nulls) = plain(&arguments[0])?.into_parts();
        let items = innermost(&arguments[0])?;
        let rows = || (offsets.lengths()).zip(items.offsets().lengths().map(|it| it > 0));
        let kept = rows().flat_map(|(count, has_items)| std::iter::repeat_n(has_items, count));
        let kept = filter(&lists, &BooleanArray::from(Vec::from_iter(kept)))?;
        let lengths = rows().map(|(count, has_items)| if has_items { count } else { 0 });
        let offsets = OffsetBuffer::from_lengths(lengths);
        Ok(Arc::new(ListArray::try_new(field, offsets, kept, nulls)?))
    },
};

fn innermost(lists: &ArrayRef) -> Result<ListArray> {
    let outer = plain(lists)?;
    if !has_several(outer.data_type()) {
        return Ok(outer);
    }
    let (field, starts, items, _) = innermost(outer.values())?.into_parts();
    let offsets = outer.offsets().iter().map(|it| starts[*it as usize]);
    let (offsets, nulls) = (OffsetBuffer::new(offsets.collect()), outer.nulls().cloned());
    Ok(ListArray::try_new(field, offsets, items, nulls)?)
}

/// The columns that a list or a struct sorts by. An array goes by its items, and only then by its shape.
pub(super) fn sort_keys(values: &ArrayRef) -> Result<Vec<ArrayRef>> {
    if !has_several(values.data_type()) {
        return Ok(vec![values.clone()]);
    }
    let lists: ArrayRef = Arc::new(plain(values)?);
    let lengths = arrow::compute::kernels::length::length(lists.as_list::<i32>())?;
    Ok(vec![Arc::new(innermost(values)?), lengths, lists])
}
