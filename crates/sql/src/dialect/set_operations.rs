//! `EXCEPT` and `INTERSECT`.
//!
//! DataFusion plans them as an anti join and a semi join on all columns. Those keep the left's types, so
//! we cast a number or a date to the wider type of the two. They also keep every copy of a
//! row or none. For `ALL` we number the copies of each row on both sides, and join on that number as well:
//! the third copy on the left then has a partner only if the right has three.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        NullEquality, Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    config::ConfigOptions,
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, Expr, ExprFunctionExt, Join, JoinType, LogicalPlan, LogicalPlanBuilder, cast,
        ident, type_coercion::binary::type_union_coercion,
    },
    optimizer::{AnalyzerRule, analyzer::type_coercion::TypeCoercion},
};

use super::correlation::columns_of;

pub(super) fn correct(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let wider = as_set_operation(&plan).and_then(wider_types);
    let counted = count_copies(plan, names)?;
    let Some(wider) = wider.filter(|it| it.iter().any(Option::is_some)) else {
        return Ok(counted);
    };
    cast_columns(counted.data, wider).map(Transformed::yes)
}

/// A recursion reads its last round in the types that it was planned with. So its terms get casts to
/// those, which undo what [`correct`] widens within them. This must run first.
pub(super) fn keep_types_of_recursion(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut wider = Vec::new();
    if matches!(plan, LogicalPlan::RecursiveQuery(_)) {
        plan.apply_with_subqueries(|node| {
            let types = as_set_operation(node).and_then(wider_types);
            wider.extend(types.into_iter().flatten().flatten());
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    // It is better refused than made to drop fractions.
    if wider.is_empty() || wider.iter().any(|it| it.is_floating() || it.is_decimal()) {
        return Ok(Transformed::no(plan));
    }
    let is_narrow = |it: &DataType| is_date(it) || it.is_integer() && *it != DataType::Int64;
    plan.map_children(|term| {
        let Some(types) = types_of(&term) else {
            return Ok(Transformed::no(term));
        };
        let narrow = types.into_iter().map(|it| Some(it).filter(is_narrow));
        cast_columns(term, narrow.collect()).map(Transformed::yes)
    })
}

fn cast_columns(plan: LogicalPlan, types: Vec<Option<DataType>>) -> Result<LogicalPlan> {
    let columns = plan.schema().columns().into_iter().zip(types);
    let outputs = columns.map(|(column, to)| match to {
        Some(to) => {
            cast(Expr::from(column.clone()), to).alias_qualified(column.relation, column.name)
        }
        None => Expr::from(column),
    });
    LogicalPlanBuilder::from(plan).project(outputs)?.build()
}

/// A union has its true types only once they are coerced.
fn types_of(plan: &LogicalPlan) -> Option<Vec<DataType>> {
    let typed = TypeCoercion::new().analyze(plan.clone(), &ConfigOptions::default());
    let fields = typed.ok()?.schema().fields().clone();
    Some(fields.iter().map(|it| it.data_type().clone()).collect())
}

fn is_date(it: &DataType) -> bool {
    matches!(it, DataType::Date32 | DataType::Date64)
}

/// The SQL planner makes such joins only for set operations.
fn as_set_operation(plan: &LogicalPlan) -> Option<&Join> {
    match plan {
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNull
                && matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti) =>
        {
            Some(join)
        }
        _ => None,
    }
}

/// For each column, the type of a union, if the right has a wider number, or a timestamp beside a date.
fn wider_types(join: &Join) -> Option<Vec<Option<DataType>>> {
    let (left, right) = (types_of(&join.left)?, types_of(&join.right)?);
    Some(Vec::from_iter(left.iter().zip(&right).map(
        |(one, other)| {
            if other.is_floating() && (one.is_integer() || one.is_decimal()) {
                return Some(DataType::Float64);
            }
            let common = type_union_coercion(one, other).filter(|it| it != one)?;
            // Two integers must not become a decimal, as `BIGINT` does beside its unsigned kind.
            let is_wider = one.is_integer() && (other.is_decimal() || common.is_integer())
                || is_date(one) && matches!(other, DataType::Timestamp(..));
            is_wider.then_some(common)
        },
    )))
}

fn count_copies(plan: LogicalPlan, names: &AliasGenerator) -> Result<Transformed<LogicalPlan>> {
    // Without ALL, the left is distinct.
    let is_all = |it: &&Join| !matches!(*it.left, LogicalPlan::Distinct(Distinct::All(_)));
    let Some(join) = as_set_operation(&plan).filter(is_all) else {
        return Ok(Transformed::no(plan));
    };
    let numbered = |side: &Arc<LogicalPlan>| -> Result<_> {
        let name = names.next("__copy");
        let number = row_number()
            .partition_by(columns_of(side))
            .build()?
            .alias(&name);
        let side = LogicalPlanBuilder::from(side.clone())
            .window([number])?
            .build()?;
        Ok((Arc::new(side), ident(name)))
    };
    let ((left, left_number), (right, right_number)) =
        (numbered(&join.left)?, numbered(&join.right)?);
    let on: Vec<(Expr, Expr)> = join
        .on
        .iter()
        .cloned()
        .chain([(left_number, right_number)])
        .collect();
    let counting = Join::try_new(
        left,
        right,
        on,
        None,
        join.join_type,
        join.join_constraint,
        join.null_equality,
        false,
    )?;
    let rows = LogicalPlanBuilder::from(LogicalPlan::Join(counting)).project(columns_of(&plan))?;
    Ok(Transformed::yes(rows.build()?))
}
