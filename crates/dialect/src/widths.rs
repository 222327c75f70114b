//! Shifts and `to_hex`, whose results show how many bits an integer has.
//!
//! In PostgreSQL a small literal is an `INT`, and a shift has the type of its left operand. Here both may
//! be a `BIGINT`. So the operand is followed to its source (`integer_types`). If its width there
//! is in doubt, a row is answered where an `INT` and a `BIGINT` give the same, and refused where not.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Int64Array},
    datatypes::{DataType, Int64Type},
};
use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, cast, lit, utils::merge_schema},
    sql::sqlparser::ast,
};

use super::{
    cast_names::NAMED_CAST,
    function::Function,
    integer_types::{self, bits_of, is_shift},
    simplifier::rewrite_keeping_names,
    syntax::{call, is_integer, take, within_parentheses},
    unsupported,
};

/// For a plan whose types are not coerced yet, and whose inputs have not been corrected.
pub(super) fn correct(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let shows_width = |it: &Expr| Ok(is_shift(it) || is_to_hex(it));
    let found = plan.apply_expressions(|expr| {
        Ok(match expr.exists(shows_width)? {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    })?;
    if found != TreeNodeRecursion::Stop {
        return Ok(Transformed::no(plan));
    }
    let schema = merge_schema(&plan.inputs());
    let width = |it: &Expr| integer_types::width(it, &plan);
    // In place of a width: the least that it may be, with a minus sign.
    let in_doubt = |it: &Expr| {
        -(it.get_type(&schema).ok())
            .and_then(|it| bits_of(&it))
            .unwrap_or(32)
            .min(32)
    };
    let wide = |it: &Expr| cast(it.clone(), DataType::Int64);
    let correct = |mut node: Expr| {
        if is_shift(&node)
            && let (Expr::BinaryExpr(shift), Ok(result)) = (&node, node.get_type(&schema))
            && result.is_signed_integer()
        {
            // Whoever writes `1 << 40` does not mean the 256 that an `INT` gives.
            let bits =
                width(&shift.left).filter(|it| *it > 32 || shift.left.as_literal().is_none());
            let function = match shift.op {
                Operator::BitwiseShiftLeft => SHIFT_LEFT,
                _ => SHIFT_RIGHT,
            };
            let bits = lit(bits.unwrap_or_else(|| in_doubt(&shift.left)));
            let shifted = function.call([wide(&shift.left), wide(&shift.right), bits]);
            node = cast(shifted, result);
        } else if is_to_hex(&node)
            && let Expr::ScalarFunction(call) = &mut node
            && let [number] = &mut call.args[..]
            && matches!(
                number.get_type(&schema),
                Ok(DataType::Int16 | DataType::Int64)
            )
        {
            let bits = lit(width(number).unwrap_or_else(|| in_doubt(number)));
            *number = OWN_BITS.call([wide(number), bits]);
        }
        Ok(Transformed::yes(node))
    };
    rewrite_keeping_names(plan.clone(), |it| Ok(it.transform_down(correct)?.data))
}

/// The planner casts the cells of `VALUES` to the types of their columns. So a cast to an integer that was
/// written there is wrapped, to tell it from those.
pub(super) fn mark_written_casts(body: &mut ast::SetExpr) {
    match body {
        ast::SetExpr::SetOperation { left, right, .. } => {
            mark_written_casts(left);
            mark_written_casts(right);
        }
        ast::SetExpr::Values(table) => {
            for cell in table.rows.iter_mut().flat_map(|row| row.iter_mut()) {
                if let ast::Expr::Cast { data_type, .. }
                | ast::Expr::TypedString(ast::TypedString { data_type, .. }) =
                    within_parentheses(cell)
                    && is_integer(data_type)
                {
                    *cell = call(NAMED_CAST, [take(cell)]);
                }
            }
        }
        _ => {}
    }
}

fn is_to_hex(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == "to_hex")
}

/// These take a value, a count and a width. The count of a narrow value is taken modulo 32.
pub(super) const SHIFT_LEFT: Function = Function {
    name: "shift_left",
    returns: |_| Ok(DataType::Int64),
    kernel: |arguments| {
        by_width(arguments, |value, count, bits| {
            let spare = 64 - bits;
            value << (count & (bits.max(32) - 1)) << spare >> spare
        })
    },
};

pub(super) const SHIFT_RIGHT: Function = Function {
    name: "shift_right",
    returns: |_| Ok(DataType::Int64),
    kernel: |arguments| {
        by_width(arguments, |value, count, bits| {
            value >> (count & (bits.max(32) - 1))
        })
    },
};

/// A value of some width, without the further bits that its sign has set.
pub(super) const OWN_BITS: Function = Function {
    name: "own_bits",
    returns: |_| Ok(DataType::Int64),
    kernel: |arguments| {
        by_width(arguments, |value, _, bits| match bits {
            64 => value,
            _ => value & i64::from(u32::MAX),
        })
    },
};

/// `result` is given the first two arguments, and the width, which is the last.
fn by_width(arguments: &[ArrayRef], result: fn(i64, i64, i64) -> i64) -> Result<ArrayRef> {
    let [values, counts, widths] =
        [0, 1, arguments.len() - 1].map(|at| arguments[at].as_primitive::<Int64Type>());
    let one = |value: i64, count: i64, bits: i64| {
        let wide = result(value, count, 64);
        match bits {
            // PostgreSQL's `INT` would have overflowed before.
            _ if i32::try_from(value).is_err() => Ok(wide),
            ..0 if [-bits, 32]
                .iter()
                .all(|it| result(value, count, *it) == wide) =>
            {
                Ok(wide)
            }
            ..=0 => Err(unsupported(
                format_args!("a shift or to_hex of {value} whose result depends on its type"),
                "cast that operand to BIGINT or to INT",
            )),
            _ => Ok(result(value, count, bits)),
        }
    };
    let rows = values.iter().zip(counts).zip(widths.values());
    let results = rows.map(|((value, count), bits)| Some(one(value?, count?, *bits)));
    let results: Result<Int64Array> = results.map(Option::transpose).collect();
    Ok(Arc::new(results?))
}
