//! Puts casts into a statement where the planner would be mistaken about the types of a set operation.
//!
//! It gives `UNION` the types of its left side until the whole plan is coerced, and `EXCEPT` and
//! `INTERSECT` for good. Operators above them, and the work table of a recursion, would be planned for
//! those. So the operation is first planned on its own. If that fails, the statement is left as it is.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::{
    common::DFSchema,
    logical_expr::LogicalPlan,
    sql::sqlparser::ast::{
        self, Expr, PipeOperator, Query, SelectItem, SetExpr, SetOperator, TableAliasColumnDef,
        TimezoneInfo, Value, Values,
    },
};

use super::{
    Resolver, no_rows,
    outputs::unused,
    probe::{alias, all_of, query_of, subquery},
    scope::ident,
    take_query,
};
use crate::{
    casts::{comes_of_float_cast, has_float_column},
    decimals::is_computed_float,
    planned_types::{MADE_A_BIGINT, MADE_A_FLOAT, marked},
    set_operations::{as_set_operation, common_types, types_of},
    syntax::{call, cast, take},
};

impl Resolver<'_> {
    /// Casts the left side of an `EXCEPT` or `INTERSECT` to the common types of both sides.
    #[inline(never)]
    pub(super) fn widen_left(&self, operation: &mut SetExpr) {
        let Ok(plan) = self.plan(query_of(operation.clone())) else {
            return;
        };
        let (Some(join), SetExpr::SetOperation { left, .. }) = (as_set_operation(&plan), operation)
        else {
            return;
        };
        let types = common_types(join, &types_of(&join.left));
        if differ_beyond_text(plan.schema(), &types) {
            let others = join.right.schema().columns();
            // A column that was cast to a float is rounded to even.
            let is_float = |at: usize| has_float_column(&others[at].clone().into(), &plan);
            cast_outputs(left, plan.schema(), &types, is_float);
        }
    }

    /// Casts the outputs of a `UNION` to the types that they will have once they are coerced.
    #[inline(never)]
    pub(super) fn settle_union(&self, union: &mut SetExpr) {
        if let Ok(plan) = self.plan(query_of(union.clone()))
            && let types = types_of(&plan)
            && differ_beyond_text(plan.schema(), &types)
        {
            cast_outputs(union, plan.schema(), &types, |at| {
                comes_of_float_cast(&plan, at)
            });
        }
    }

    /// The same for the first term of a recursion, whose work table must have its very types.
    #[inline(never)]
    pub(super) fn settle_first_term(&self, term: &mut SetExpr) {
        if let Ok(plan) = self.plan(query_of(term.clone()))
            && let types = types_of(&plan)
            && !(plan.schema().fields().iter().map(|it| it.data_type())).eq(&types)
        {
            cast_outputs(term, plan.schema(), &types, |_| false);
        }
    }

    /// Makes floats of the decimals in a column of `VALUES` that has a computed float. The planner would do the
    /// opposite, so the column's cells are planned as one row, where each keeps its type.
    #[inline(never)]
    pub(super) fn settle_values(&self, values: &mut Values) {
        let width = values.rows.iter().map(|it| it.len()).min().unwrap_or(0);
        for at in 0..width {
            let is_computed = |it: &&mut Expr| !matches!(it, Expr::Value(_));
            let mut probe = Values {
                rows: values.rows[..1].to_vec(),
                ..*values
            };
            let cells = values.rows.iter_mut().map(|it| &mut it[at]);
            let cells = Vec::from_iter(cells.filter(is_computed));
            *probe.rows[0] = cells.iter().map(|it| (**it).clone()).collect();
            if cells.len() > 1
                && let Ok(LogicalPlan::Values(row)) = self.plan(query_of(SetExpr::Values(probe)))
                && (row.values[0].iter()).any(|it| is_computed_float(it, &row.schema))
            {
                for (cell, field) in cells.into_iter().zip(row.schema.fields()) {
                    if field.data_type().is_decimal() {
                        *cell = marked(take(cell), MADE_A_FLOAT);
                    }
                }
            }
        }
    }
}

/// Makes `query |> EXCEPT DISTINCT (other)` into `(query) EXCEPT DISTINCT (other)`, whose left can be cast.
pub(super) fn unpipe(query: &mut Query) {
    let mut operators = query.pipe_operators.iter_mut().enumerate().rev();
    let last = operators.find_map(|(at, it)| match it {
        PipeOperator::Except {
            set_quantifier,
            queries,
        } => Some((
            at,
            SetOperator::Except,
            *set_quantifier,
            std::mem::take(queries),
        )),
        PipeOperator::Intersect {
            set_quantifier,
            queries,
        } => Some((
            at,
            SetOperator::Intersect,
            *set_quantifier,
            std::mem::take(queries),
        )),
        _ => None,
    });
    let Some((at, op, set_quantifier, others)) = last else {
        return;
    };
    let (with, later) = (query.with.take(), query.pipe_operators.split_off(at + 1));
    query.pipe_operators.pop();
    let first = SetExpr::Query(take_query(query).into());
    *query.body = (others.into_iter()).fold(first, |left, right| SetExpr::SetOperation {
        op,
        set_quantifier,
        left: left.into(),
        right: SetExpr::Query(right.into()).into(),
    });
    (query.with, query.pipe_operators) = (with, later);
}

fn differ_beyond_text(planned: &DFSchema, types: &[DataType]) -> bool {
    let planned = planned.fields().iter().map(|it| it.data_type());
    (planned.zip(types)).any(|(from, to)| from != to && !(from.is_string() && to.is_string()))
}

/// Makes `body` into `SELECT cast(c0) AS name, ... FROM (body) AS q (c0, ...)`.
fn cast_outputs(
    body: &mut SetExpr,
    planned: &DFSchema,
    types: &[DataType],
    is_written_as_float: impl Fn(usize) -> bool,
) {
    let (mut table, mut outputs, mut taken) = (alias("q"), Vec::new(), HashSet::new());
    for (at, (field, to)) in planned.fields().iter().zip(types).enumerate() {
        // No output can have this name, so none is taken for an input.
        let name = format!("⟨column {at}⟩");
        let column = Expr::Identifier(ident(&name));
        let expr = match to {
            _ if to == field.data_type() => column,
            DataType::Float64 if is_written_as_float(at) => {
                cast(column, ast::DataType::DoublePrecision)
            }
            // Arrow's own cast may miss the nearest float.
            DataType::Float64 if field.data_type().is_decimal() => marked(column, MADE_A_FLOAT),
            // A cast that is written would hide the type that it has in PostgreSQL.
            DataType::Int64
                if field.data_type().is_signed_integer() || field.data_type().is_null() =>
            {
                marked(column, MADE_A_BIGINT)
            }
            // Only a cast that is written reads PostgreSQL's forms of dates and times.
            DataType::Date32 => cast(column, ast::DataType::Date),
            DataType::Timestamp(_, zone) if field.data_type().is_string() => {
                let zone = zone
                    .as_ref()
                    .map_or(TimezoneInfo::None, |_| TimezoneInfo::Tz);
                cast(column, ast::DataType::Timestamp(None, zone))
            }
            // Arrow cannot read back the name of a struct that has a quote in the name of a field.
            _ if !to.to_string().parse().is_ok_and(|it: DataType| it == *to) => column,
            _ => {
                let to = Expr::value(Value::SingleQuotedString(to.to_string()));
                call("arrow_cast", [column, to])
            }
        };
        let alias = ident(&unused(field.name(), &mut taken));
        outputs.push(SelectItem::ExprWithAlias { expr, alias });
        table.columns.push(TableAliasColumnDef {
            name: ident(&name),
            data_type: None,
        });
    }
    let mut rows = subquery(query_of(std::mem::replace(body, no_rows())));
    if let ast::TableFactor::Derived { alias, .. } = &mut rows {
        *alias = Some(table);
    }
    *body = all_of(rows);
    if let SetExpr::Select(select) = body {
        select.projection = outputs;
    }
}
