//! `EXCEPT` and `INTERSECT`.
//!
//! DataFusion plans them as an anti join and a semi join on all columns. Those keep the left's types, so
//! we cast a number to the wider kind of the two. They also keep every copy of a
//! row or none. For `ALL` we number the copies of each row on both sides, and join on that number as well:
//! the third copy on the left then has a partner only if the right has three.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{NullEquality, Result, alias::AliasGenerator, tree_node::Transformed},
    config::ConfigOptions,
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, Expr, ExprFunctionExt, Join, JoinType, LogicalPlan, LogicalPlanBuilder, cast,
        ident, type_coercion::binary::comparison_coercion,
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
    let columns = counted.data.schema().columns().into_iter().zip(wider);
    let outputs = columns.map(|(column, wider)| match wider {
        Some(wider) => {
            cast(Expr::from(column.clone()), wider).alias_qualified(column.relation, column.name)
        }
        None => Expr::from(column),
    });
    let rows = LogicalPlanBuilder::from(counted.data).project(outputs)?;
    Ok(Transformed::yes(rows.build()?))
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

/// For each column, the common type if the right has a wider kind of number than the left.
fn wider_types(join: &Join) -> Option<Vec<Option<DataType>>> {
    // A union has its true types only once they are coerced.
    let options = ConfigOptions::default();
    let typed = |side: &LogicalPlan| TypeCoercion::new().analyze(side.clone(), &options).ok();
    let (left, right) = (typed(&join.left)?, typed(&join.right)?);
    let pairs = left
        .schema()
        .fields()
        .iter()
        .zip(right.schema().fields().iter());
    Some(Vec::from_iter(pairs.map(|(one, other)| {
        let (one, other) = (one.data_type(), other.data_type());
        if other.is_floating() && (one.is_integer() || one.is_decimal()) {
            return Some(DataType::Float64);
        }
        comparison_coercion(one, other).filter(|_| one.is_integer() && other.is_decimal())
    })))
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
