//! Replaces the tables of an optimised plan, with all that a scan can do above them, by scans of
//! one snapshot.

use std::sync::Arc;

use datafusion::{
    common::{
        NullEquality, Result,
        tree_node::{Transformed, TreeNodeRecursion},
    },
    datasource::provider_as_source,
    logical_expr::{
        Aggregate, FetchType, Join, JoinType, Limit, LogicalPlan, SkipType, Sort, TableScan,
        TableScanBuilder, execution_props::ExecutionProps,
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
};

/// Guesses at what the scans will hand on.
#[derive(Default)]
pub(super) struct Expected {
    pub rows: u64,
    /// At most: rollups and cached morsels yield far fewer.
    pub states: u64,
}

pub(super) fn lower(
    plan: LogicalPlan,
    query: &Arc<Execution>,
    props: &ExecutionProps,
) -> Result<(LogicalPlan, Expected)> {
    let mut lowering = Lowering {
        query,
        props,
        expected: Expected::default(),
        scans: 0,
    };
    let lowered = plan.transform_down_with_subqueries(|node| {
        Ok(match lowering.node(&node)? {
            Some(lowered) => Transformed::new(lowered, true, TreeNodeRecursion::Continue),
            None => Transformed::no(node),
        })
    })?;
    Ok((lowered.data, lowering.expected))
}

struct Lowering<'a> {
    query: &'a Arc<Execution>,
    props: &'a ExecutionProps,
    expected: Expected,
    scans: usize,
}

impl Lowering<'_> {
    fn node(&mut self, node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        if let Some(pipeline) = Pipeline::of(node) {
            return self
                .leaf(node, &pipeline, self.rows(&pipeline, None)?, None)
                .map(Some);
        }
        if let LogicalPlan::Join(join) = node {
            return self.join_on_traces(join);
        }
        let [input] = node.inputs()[..] else {
            return Ok(None);
        };
        let Some(pipeline) = Pipeline::of(input) else {
            return Ok(None);
        };
        let lowered = match node {
            // The node stays: the scan only leaves out rows that cannot be among the first.
            LogicalPlan::Sort(sort)
                if let (Some(rows), Some(key)) = (sort.fetch, sort.expr.first()) =>
            {
                let by = pipeline.column(&key.expr, input.schema());
                let top = (by == Some(Column::Fixed(Fixed::Time))).then_some(Top {
                    rows,
                    newest: !key.asc,
                });
                let input =
                    Arc::new(self.leaf(input, &pipeline, self.rows(&pipeline, top)?, None)?);
                LogicalPlan::Sort(Sort {
                    input,
                    ..sort.clone()
                })
            }
            // Any rows would do, and the newest are the likeliest to be wanted and cached.
            LogicalPlan::Limit(limit)
                if let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                    (limit.get_skip_type()?, limit.get_fetch_type()?) =>
            {
                let top = Top {
                    rows: skip.saturating_add(fetch),
                    newest: true,
                };
                let input = Arc::new(self.leaf(
                    input,
                    &pipeline,
                    self.rows(&pipeline, Some(top))?,
                    None,
                )?);
                LogicalPlan::Limit(Limit {
                    input,
                    ..limit.clone()
                })
            }
            LogicalPlan::Aggregate(aggregate) => {
                let input = Arc::new(self.leaf(
                    input,
                    &pipeline,
                    self.rows(&pipeline, None)?,
                    pipeline.inline_aggregate(aggregate),
                )?);
                let Aggregate {
                    group_expr,
                    aggr_expr,
                    schema,
                    ..
                } = aggregate.clone();
                LogicalPlan::Aggregate(Aggregate::try_new_with_schema(
                    input, group_expr, aggr_expr, schema,
                )?)
            }
            _ => return Ok(None),
        };
        Ok(Some(lowered))
    }

    /// If two tables are joined on `trace_id`, and one side is much the smaller, it filters the
    /// other.
    fn join_on_traces(&mut self, join: &Join) -> Result<Option<LogicalPlan>> {
        let (Some(left), Some(right)) = (Pipeline::of(&join.left), Pipeline::of(&join.right))
        else {
            return Ok(None);
        };
        let is_trace = |side: &Pipeline, key, plan: &LogicalPlan| {
            side.column(key, plan.schema()) == Some(Column::Fixed(Fixed::TraceId))
        };
        let is_on_traces = join.null_equality == NullEquality::NullEqualsNothing
            && join
                .on
                .iter()
                .any(|(a, b)| is_trace(&left, a, &join.left) && is_trace(&right, b, &join.right));
        // Whether rows of each side that have no partner are of no use.
        let (left_needs_partner, right_needs_partner) = match join.join_type {
            JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi => {
                (is_on_traces, is_on_traces)
            }
            JoinType::Left => (false, is_on_traces),
            JoinType::Right => (is_on_traces, false),
            _ => (false, false),
        };
        let (left_rows, right_rows) = (self.rows(&left, None)?, self.rows(&right, None)?);
        let runtime_filtered = |rows: &Scan, other: &Scan, may: bool| {
            let is_worth_it = may && other.rows_expected().saturating_mul(4) < rows.rows_expected();
            if is_worth_it {
                rows.clone().runtime_filtered_by(other.clone())
            } else {
                rows.clone()
            }
        };
        let left = self.leaf(
            &join.left,
            &left,
            runtime_filtered(&left_rows, &right_rows, left_needs_partner),
            None,
        )?;
        let right = self.leaf(
            &join.right,
            &right,
            runtime_filtered(&right_rows, &left_rows, right_needs_partner),
            None,
        )?;
        Ok(Some(LogicalPlan::Join(Join {
            left: Arc::new(left),
            right: Arc::new(right),
            ..join.clone()
        })))
    }

    fn rows(&self, pipeline: &Pipeline, top: Option<Top>) -> Result<Scan> {
        Ok(Scan::new(
            self.query.clone(),
            Filter::new(pipeline.signal, &pipeline.filters, self.props)?,
            top,
        ))
    }

    /// A table whose fields are named exactly as those of `replaced`, so that nothing above it
    /// changes.
    fn leaf(
        &mut self,
        replaced: &LogicalPlan,
        pipeline: &Pipeline,
        scan: Scan,
        aggregation: Option<Aggregation>,
    ) -> Result<LogicalPlan> {
        let Pipeline {
            signal,
            filters,
            outputs,
        } = pipeline;
        let projection = Projection::new(
            *signal,
            outputs,
            replaced.schema().inner().clone(),
            self.props,
        )?;
        self.scans += 1;
        let scan = scan.named((self.scans, signal, filters, outputs, scan.top, &aggregation));
        let shape = aggregation
            .map(|(keys, calls)| Shape::new(&scan.filter, &keys, &calls, self.props))
            .transpose()?;
        match shape {
            Some(_) => self.expected.states += scan.rows_expected() / 16,
            None => self.expected.rows += scan.rows_expected(),
        }
        let table = TableScanBuilder::new(
            signal.name(),
            provider_as_source(Arc::new(Leaf::new(scan, projection, shape))),
        )
        .build()?;
        Ok(LogicalPlan::TableScan(TableScan {
            projected_schema: replaced.schema().clone(),
            ..table
        }))
    }
}
