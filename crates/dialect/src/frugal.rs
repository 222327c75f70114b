//! Makes the plan for little memory right, and lets more of it spill.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use datafusion::{
    common::{
        JoinSide, Result, ScalarValue,
        alias::AliasGenerator,
        resources_err,
        tree_node::{Transformed, TreeNode},
    },
    config::ConfigOptions,
    functions_window::expr_fn::row_number,
    logical_expr::{
        Aggregate, ColumnarValue, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder,
        ScalarFunctionArgs, ScalarUDFImpl, Signature, TypeSignature, Volatility, WindowFrame,
        WindowFrameBound::CurrentRow, WindowFrameUnits, ident, lit,
    },
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule},
    physical_expr::{PhysicalExpr, expressions::cast},
    physical_plan::{
        ExecutionPlan,
        joins::{
            SortMergeJoinExec,
            utils::{ColumnIndex, JoinFilter},
        },
        limit::LocalLimitExec,
        sorts::sort::SortExec,
    },
};

use super::{
    aggregates::sorts_its_values, correlation::columns_of, keys::has_intervals,
    simplifier::rewrite_keeping_names,
};

/// A sort that keeps more rows than this is better off with a file than with a heap.
const TOP_ROWS_MAX: usize = 1024;

pub(super) fn is_frugal(options: &ConfigOptions) -> bool {
    !options.optimizer.prefer_hash_join
}

/// `needs_frugal_plan()` is true, but fails for want of memory in the plan for speed. With it, tests put
/// any statement to the other plan.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct NeedsFrugalPlan;

impl ScalarUDFImpl for NeedsFrugalPlan {
    fn name(&self) -> &str {
        "needs_frugal_plan"
    }

    fn signature(&self) -> &Signature {
        static NONE: Signature = Signature {
            type_signature: TypeSignature::Nullary,
            volatility: Volatility::Volatile,
            parameter_names: None,
        };
        &NONE
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match is_frugal(&call.config_options) {
            true => Ok(ScalarValue::from(true).into()),
            false => resources_err!("the statement asks for the frugal plan"),
        }
    }
}

/// DataFusion's merge join skips a condition that names no column, so that is given one. And some
/// kinds cannot compare times that have a zone, or durations, so those are compared as integers.
pub(super) fn merge_join(step: &Arc<dyn ExecutionPlan>) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    let Some(join) = step.downcast_ref::<SortMergeJoinExec>() else {
        return Ok(None);
    };
    let (left, right) = (join.left.schema(), join.right.schema());
    let filter = join.filter.clone().map(|filter| {
        if !filter.column_indices().is_empty() {
            return filter;
        }
        let (index, side) = (0, JoinSide::Left);
        let schema = Schema::new([left.fields()[index].clone()]);
        let columns = vec![ColumnIndex { index, side }];
        JoinFilter::new(filter.expression().clone(), columns, schema.into())
    });
    let comparable = |key: &Arc<dyn PhysicalExpr>, schema| match key.data_type(schema)? {
        DataType::Timestamp(..) | DataType::Duration(_) | DataType::Time64(_) => {
            cast(key.clone(), schema, DataType::Int64)
        }
        _ => Ok(key.clone()),
    };
    let on = (join.on.iter()).map(|(a, b)| Ok((comparable(a, &left)?, comparable(b, &right)?)));
    Ok(Some(Arc::new(SortMergeJoinExec::try_new(
        join.left.clone(),
        join.right.clone(),
        on.collect::<Result<_>>()?,
        filter,
        join.join_type,
        join.sort_options.clone(),
        join.null_equality,
    )?)))
}

/// A sort with a limit keeps its rows in a heap, which cannot spill.
pub(super) fn long_top(step: &Arc<dyn ExecutionPlan>) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    let sort = step.downcast_ref::<SortExec>();
    let Some((sort, rows)) = sort.and_then(|it| Some((it, it.fetch()?))) else {
        return Ok(None);
    };
    let whole = SortExec::new(sort.expr().clone(), sort.input().clone())
        .with_preserve_partitioning(sort.preserve_partitioning());
    Ok((rows > TOP_ROWS_MAX).then(|| Arc::new(LocalLimitExec::new(Arc::new(whole), rows)) as _))
}

/// An aggregate of distinct values holds them in a set, which cannot spill. DataFusion groups by
/// them instead, but only if all are of one expression. Otherwise we number the copies of each value
/// within its group, by a sort, and aggregate the first copies.
#[derive(Debug)]
pub(super) struct DistinctBySorting;

impl OptimizerRule for DistinctBySorting {
    fn name(&self) -> &str {
        "distinct_by_sorting"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        match is_frugal(&config.options()) {
            true => aggregate_first_copies(plan, config.alias_generator()),
            false => Ok(Transformed::no(plan)),
        }
    }
}

/// Leaves the plan as it is if it has grouping sets or draws random values.
pub(super) fn aggregate_first_copies(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let is_distinct =
        |it: &Expr| Ok(matches!(it, Expr::AggregateFunction(it) if it.params.distinct));
    let LogicalPlan::Aggregate(groups) = &plan else {
        return Ok(Transformed::no(plan));
    };
    if matches!(groups.group_expr[..], [Expr::GroupingSet(_), ..])
        || plan.expressions().iter().any(Expr::is_volatile)
        || !(groups.aggr_expr.iter()).any(|it| matches!(it.exists(is_distinct), Ok(true)))
    {
        return Ok(Transformed::no(plan));
    }
    let keys: Vec<_> = groups
        .group_expr
        .iter()
        .cloned()
        .map(Expr::unalias)
        .collect();
    let mut rows = (*groups.input).clone();
    let mut first_copies = |mut node: Expr| {
        let Expr::AggregateFunction(call) = &mut node else {
            return Ok(Transformed::no(node));
        };
        // It would lose the order that its `DISTINCT` gives it. Intervals cannot keep that, and so are sorted.
        if sorts_its_values(call, rows.schema())? {
            let value = &call.params.args[0];
            if !has_intervals(value, rows.schema()) {
                return Ok(Transformed::no(node));
            }
            call.params.order_by = vec![value.clone().sort(true, false)];
        }
        if !std::mem::take(&mut call.params.distinct) {
            return Ok(Transformed::no(node));
        }
        let filter = call.params.filter.take().map(|it| *it);
        let (mut columns, mut partition) = (columns_of(&rows), Vec::new());
        for value in keys.iter().chain(&call.params.args).chain(&filter) {
            let name = names.next("__value");
            if value.try_as_col().is_none() {
                columns.push(value.clone().alias(&name));
            }
            partition.push(value.try_as_col().cloned().map_or(ident(name), Expr::from));
        }
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, CurrentRow, CurrentRow);
        let number = row_number()
            .partition_by(partition.clone())
            .window_frame(frame);
        let (copy, is_first) = (names.next("__copy"), names.next("__first"));
        let mut tests = Vec::from_iter(filter);
        // A count needs no more of its values, which the next sort is then spared.
        if call.func.name() == "count" {
            let values = &partition[keys.len()..][..call.params.args.len()];
            tests.extend(values.iter().cloned().map(Expr::is_not_null));
            call.params.args = vec![lit(1_i64)];
        }
        let test = tests
            .into_iter()
            .fold(ident(&copy).eq(lit(1_u64)), Expr::and);
        let outputs = columns_of(&rows).into_iter().chain([test.alias(&is_first)]);
        rows = LogicalPlanBuilder::from(rows.clone())
            .project(columns)?
            .window([number.build()?.alias(copy)])?
            .project(outputs)?
            .build()?;
        call.params.filter = Some(ident(is_first).into());
        Ok(Transformed::yes(node))
    };
    let plan = rewrite_keeping_names(plan, |it| Ok(it.transform_up(&mut first_copies)?.data))?;
    let LogicalPlan::Aggregate(it) = plan.data else {
        return Ok(plan);
    };
    let groups = Aggregate::try_new(rows.into(), it.group_expr, it.aggr_expr)?;
    Ok(Transformed::yes(LogicalPlan::Aggregate(groups)))
}
