//! Shifts and `to_hex`, whose results show how many bits an integer has.
//!
//! In PostgreSQL a small literal is an `INT`, and a shift has the type of its left operand. Here both may
//! be a `BIGINT`. So the operand is followed to its source, to find the width that it has there. If that
//! is in doubt, a row is answered where an `INT` and a `BIGINT` give the same, and refused where not.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Int64Array},
    datatypes::{DataType, Int64Type},
};
use datafusion::{
    common::{
        Column, Result, ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        Expr, ExprSchemable, Join, LogicalPlan, Operator, cast, lit,
        utils::{merge_schema, split_conjunction},
    },
    sql::sqlparser::ast,
};

use super::{
    STORED_TABLES,
    cast_names::NAMED_CAST,
    function::Function,
    planned_types::is_implied,
    simplifier::rewrite_keeping_names,
    syntax::{call, is_integer, take, within_parentheses},
    unsupported,
};

/// A column that is used twice in each of many subqueries would take exponential time to follow.
const STEPS_MAX: usize = 1000;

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
    let width = |it: &Expr| Search { steps: 0 }.width(it, &plan);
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

fn is_shift(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(it) if matches!(it.op, Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight))
}

fn is_to_hex(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == "to_hex")
}

struct Search {
    steps: usize,
}

impl Search {
    /// The bits that an expression of `plan` has in PostgreSQL, if that is known. NULL has none.
    fn width(&mut self, expr: &Expr, plan: &LogicalPlan) -> Option<i64> {
        self.steps += 1;
        if self.steps > STEPS_MAX {
            return None;
        }
        let type_of = |it: &Expr| it.get_type(&merge_schema(&plan.inputs())).ok();
        let parts: Vec<&Expr> = match expr {
            Expr::Literal(ScalarValue::Null, _) => return Some(0),
            Expr::Literal(ScalarValue::Int64(Some(it)), _) => {
                return Some(if i32::try_from(*it).is_ok() { 32 } else { 64 });
            }
            Expr::Column(column) => {
                let mut inputs = plan.inputs().into_iter();
                let place = |rows: &LogicalPlan| rows.schema().maybe_index_of_column(column);
                let (at, rows) = inputs.find_map(|rows| Some((place(rows)?, rows)))?;
                return self.width_of_output(rows, at);
            }
            // The dialect has made that cast, of a count.
            Expr::Cast(it) if type_of(&it.expr)?.is_unsigned_integer() => vec![&it.expr],
            Expr::Cast(it) if is_implied(it) => vec![&it.expr],
            Expr::Cast(_) | Expr::TryCast(_) => return bits_of(&type_of(expr)?),
            Expr::ScalarSubquery(it) => return self.width_of_output(&it.subquery, 0),
            Expr::Alias(it) => vec![&it.expr],
            Expr::Negative(it) => vec![it],
            Expr::BinaryExpr(it) if is_shift(expr) => vec![&it.left],
            Expr::BinaryExpr(it) => vec![&it.left, &it.right],
            Expr::Case(it) => {
                let results = it.when_then_expr.iter().map(|it| &it.1);
                results.chain(&it.else_expr).map(|it| &**it).collect()
            }
            Expr::ScalarFunction(it)
                if matches!(
                    it.name(),
                    NAMED_CAST | "abs" | "coalesce" | "greatest" | "least"
                ) =>
            {
                it.args.iter().collect()
            }
            Expr::ScalarFunction(it) if it.name() == "nullif" => vec![it.args.first()?],
            Expr::AggregateFunction(it) => {
                return self.width_over_rows(it.func.name(), &it.params.args, plan);
            }
            Expr::WindowFunction(it) => {
                return self.width_over_rows(it.fun.name(), &it.params.args, plan);
            }
            _ => return bits_of(&type_of(expr)?).filter(|it| *it < 64),
        };
        widest(parts.into_iter().map(|it| self.width(it, plan)))
    }

    /// That of an aggregate or of a window function.
    fn width_over_rows(&mut self, name: &str, args: &[Expr], plan: &LogicalPlan) -> Option<i64> {
        match (name, args) {
            ("count" | "dense_rank" | "rank" | "row_number" | "sum", _) => Some(64),
            ("bit_and" | "bit_or" | "first_value" | "last_value" | "max" | "min", [value])
            | ("lag" | "lead", [value] | [value, _]) => self.width(value, plan),
            _ => None,
        }
    }

    fn width_of_output(&mut self, rows: &LogicalPlan, at: usize) -> Option<i64> {
        match rows {
            LogicalPlan::TableScan(scan) => {
                let is_stored = STORED_TABLES.contains(&scan.table_name.table());
                bits_of(rows.schema().field(at).data_type()).filter(|_| is_stored)
            }
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
                widest(rows.inputs().iter().map(|it| self.width_of_output(it, at)))
            }
            LogicalPlan::Values(it) => widest(it.values.iter().map(|row| match &row[at] {
                // That is the planner's, since `mark_written_casts` has wrapped any other.
                Expr::Cast(it) => self.width(&it.expr, rows),
                other => self.width(other, rows),
            })),
            LogicalPlan::Projection(it) => self.width(&it.expr[at], rows),
            LogicalPlan::Aggregate(it)
                if !matches!(it.group_expr[..], [Expr::GroupingSet(_), ..]) =>
            {
                self.width(it.group_expr.iter().chain(&it.aggr_expr).nth(at)?, rows)
            }
            LogicalPlan::Window(it) if at >= it.input.schema().fields().len() => {
                self.width(&it.window_expr[at - it.input.schema().fields().len()], rows)
            }
            // The key of `USING`, `EXCEPT` or `INTERSECT` is as wide as its wider side, and that of `ON` is not.
            LogicalPlan::Join(join) => {
                let column = Column::from(rows.schema().qualified_field(at)).into();
                let own = self.width(&column, rows)?;
                let is_no_wider = |it| self.width(it, rows).is_some_and(|it| it <= own);
                (own == 64 || equated(&column, join).all(is_no_wider)).then_some(own)
            }
            LogicalPlan::RecursiveQuery(_) | LogicalPlan::Unnest(_) => None,
            _ => self.width(
                &Column::from(rows.schema().qualified_field(at)).into(),
                rows,
            ),
        }
    }
}

/// The columns that a join's condition equates with this one.
fn equated<'a>(column: &'a Expr, join: &'a Join) -> impl Iterator<Item = &'a Expr> {
    let tests = join.filter.iter().flat_map(split_conjunction);
    let pairs = tests.filter_map(|test| match test {
        Expr::BinaryExpr(it) if it.op == Operator::Eq => Some((&*it.left, &*it.right)),
        _ => None,
    });
    (pairs.chain(join.on.iter().map(|it| (&it.0, &it.1))))
        .flat_map(|(left, right)| [(left, right), (right, left)])
        .filter(move |(one, other)| *one == column && matches!(other, Expr::Column(_)))
        .map(|(_, other)| other)
}

fn bits_of(data_type: &DataType) -> Option<i64> {
    let bytes = data_type.primitive_width()?;
    data_type.is_signed_integer().then_some(8 * bytes as i64)
}

fn widest(widths: impl Iterator<Item = Option<i64>>) -> Option<i64> {
    // Only the widest of all settles a doubt.
    widths.max_by_key(|it| it.unwrap_or(63))?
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
