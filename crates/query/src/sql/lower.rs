//! Replaces the tables of an optimised plan, with all that a scan can do above them, by scans of one snapshot.

use std::sync::Arc;

use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNodeRecursion},
    },
    datasource::provider_as_source,
    logical_expr::{
        Aggregate, FetchType, Limit, LogicalPlan, SkipType, Sort, TableScan, TableScanBuilder,
        execution_props::ExecutionProps,
    },
};
use stratum_format::{Column, Fixed};

use super::{
    leaf::Leaf,
    pipeline::{Aggregation, Pipeline},
};
use crate::{
    aggregate::Shape,
    execution::Execution,
    scan::{Filter, Projection, Scan, Top},
    table::column_of,
};

/// Also returns a guess at how many rows the scans will hand on.
pub(super) fn lower(plan: LogicalPlan, query: &Arc<Execution>, props: &ExecutionProps) -> Result<(LogicalPlan, u64)> {
    let mut lowering = Lowering { query, props, rows_expected: 0, scans: 0 };
    let lowered = plan.transform_down_with_subqueries(|node| {
        Ok(match lowering.node(&node)? {
            Some(lowered) => Transformed::new(lowered, true, TreeNodeRecursion::Continue),
            None => Transformed::no(node),
        })
    })?;
    Ok((lowered.data, lowering.rows_expected))
}

struct Lowering<'a> {
    query: &'a Arc<Execution>,
    props: &'a ExecutionProps,
    rows_expected: u64,
    scans: usize,
}

impl Lowering<'_> {
    fn node(&mut self, node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        if let Some(pipeline) = Pipeline::of(node) {
            return self.scan(node, &pipeline, None, None).map(Some);
        }
        let [input] = node.inputs()[..] else { return Ok(None) };
        let Some(pipeline) = Pipeline::of(input) else { return Ok(None) };
        let lowered = match node {
            // The node stays: the scan only leaves out rows that cannot be among the first.
            LogicalPlan::Sort(sort) if let (Some(rows), Some(key)) = (sort.fetch, sort.expr.first()) => {
                let by = pipeline.inline(&key.expr, input.schema()).and_then(|key| column_of(pipeline.signal, &key));
                let top = (by == Some(Column::Fixed(Fixed::Time))).then_some(Top { rows, newest: !key.asc });
                let input = Arc::new(self.scan(input, &pipeline, top, None)?);
                LogicalPlan::Sort(Sort { input, ..sort.clone() })
            }
            // Any rows would do, and the newest are the likeliest to be wanted and cached.
            LogicalPlan::Limit(limit)
                if let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                    (limit.get_skip_type()?, limit.get_fetch_type()?) =>
            {
                let top = Top { rows: skip.saturating_add(fetch), newest: true };
                let input = Arc::new(self.scan(input, &pipeline, Some(top), None)?);
                LogicalPlan::Limit(Limit { input, ..limit.clone() })
            }
            LogicalPlan::Aggregate(aggregate) => {
                let input = Arc::new(self.scan(input, &pipeline, None, pipeline.inline_aggregate(aggregate))?);
                let Aggregate { group_expr, aggr_expr, schema, .. } = aggregate.clone();
                LogicalPlan::Aggregate(Aggregate::try_new_with_schema(input, group_expr, aggr_expr, schema)?)
            }
            _ => return Ok(None),
        };
        Ok(Some(lowered))
    }

    /// A table whose fields are named exactly as those of `replaced`, so that nothing above it changes.
    fn scan(
        &mut self,
        replaced: &LogicalPlan,
        pipeline: &Pipeline,
        top: Option<Top>,
        aggregation: Option<Aggregation>,
    ) -> Result<LogicalPlan> {
        let Pipeline { signal, filters, outputs } = pipeline;
        let projection = Projection::new(*signal, outputs, replaced.schema().inner().clone(), self.props)?;
        let filter = Filter::new(*signal, filters, self.props)?;
        self.scans += 1;
        let description = (self.scans, signal, filters, outputs, top, &aggregation);
        let scan = Scan::new(self.query.clone(), filter, top).named(description);
        let shape = aggregation.map(|(keys, calls)| Shape::new(&scan.filter, &keys, &calls, self.props)).transpose()?;
        // Partial states are far fewer than their rows.
        self.rows_expected += scan.rows_expected() / if shape.is_some() { 16 } else { 1 };
        let table =
            TableScanBuilder::new(signal.name(), provider_as_source(Arc::new(Leaf::new(scan, projection, shape))))
                .build()?;
        Ok(LogicalPlan::TableScan(TableScan { projected_schema: replaced.schema().clone(), ..table }))
    }
}
