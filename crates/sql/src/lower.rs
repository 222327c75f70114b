//! Replaces the tables of an optimised plan, with all that a scan can do above them, by leaves.

use std::sync::Arc;

use arrow::datatypes::{Fields, Schema};
use datafusion::{
    common::{
        NullEquality, Result,
        tree_node::{Transformed, TreeNodeRecursion},
    },
    datasource::provider_as_source,
    logical_expr::{
        Aggregate, FetchType, Join, JoinType, Limit, LogicalPlan, Projection, SkipType, Sort,
        SortExpr, TableScan, TableScanBuilder, execution_props::ExecutionProps,
    },
};
use stratum_model::Signal;
use stratum_plan::{Column, Fixed, SELECTIVITY_DEFAULT, table};

use crate::{
    Host,
    leaf::Leaf,
    pipeline::{Aggregation, Pipeline},
    shuffle::needs_one_node,
    split::{Filtered, First},
    ties,
};

/// Guesses at what the scans will hand on.
#[derive(Default)]
pub(super) struct Expected {
    pub rows: u64,
    /// At most: rollups and cached morsels yield far fewer.
    pub states: u64,
    /// See [`needs_one_node`].
    pub needs_one_node: bool,
}

pub(super) fn lower(
    plan: LogicalPlan,
    host: &Arc<dyn Host>,
    cores: usize,
    may_shuffle: bool,
    props: &ExecutionProps,
) -> Result<(LogicalPlan, Expected)> {
    let mut lowering = Lowering {
        host,
        cores,
        props,
        // Each is a round trip to the node, and on one core only a join has a choice to make.
        wants_estimates: cores > 1 || may_shuffle || has_join(&plan)?,
        expected: Expected::default(),
        leaves: 0,
    };
    let lowered = plan.transform_down_with_subqueries(|node| {
        Ok(match lowering.node(&node)? {
            Some(lowered) => Transformed::new(lowered, true, TreeNodeRecursion::Continue),
            None => Transformed::no(node),
        })
    })?;
    Ok((lowered.data, lowering.expected))
}

fn has_join(plan: &LogicalPlan) -> Result<bool> {
    let stop_at_join = |node: &LogicalPlan| match node {
        LogicalPlan::Join(_) => Ok(TreeNodeRecursion::Stop),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    Ok(plan.apply_with_subqueries(stop_at_join)? == TreeNodeRecursion::Stop)
}

struct Lowering<'a> {
    host: &'a Arc<dyn Host>,
    cores: usize,
    props: &'a ExecutionProps,
    wants_estimates: bool,
    expected: Expected,
    /// How many it has made.
    leaves: usize,
}

/// A part of the plan that a leaf is to replace.
struct Table<'a> {
    plan: &'a LogicalPlan,
    pipeline: Pipeline,
    filtered: Filtered<'a>,
    /// A guess at how many pass its filters.
    rows: u64,
    /// Columns that its leaf yields after the plan's own.
    internal: &'static [Fixed],
}

/// What the plan does with a table's rows.
enum Use {
    All,
    /// It keeps the first so many.
    First(First),
    Aggregates(Aggregation),
}

impl<'a> Lowering<'a> {
    fn node(&mut self, node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        self.expected.needs_one_node |= needs_one_node(node);
        if let Some(table) = self.table(node)? {
            return self.leaf(table, Use::All).map(Some);
        }
        if let LogicalPlan::Join(join) = node {
            return self.join_on_traces(join);
        }
        if ties::needs_columns(node)? {
            let lowered = ties::carry(node.clone(), &mut |sort| {
                let table = self.table(&sort.input)?.expect("it sorts logs");
                self.top(table, sort)
            })?;
            return Ok(Some(with_columns_of(node, lowered)));
        }
        let (LogicalPlan::Sort(Sort { input, .. })
        | LogicalPlan::Limit(Limit { input, .. })
        | LogicalPlan::Aggregate(Aggregate { input, .. })) = node
        else {
            return Ok(None);
        };
        let Some(table) = self.table(input)? else {
            return Ok(None);
        };
        let lowered = match node {
            LogicalPlan::Sort(sort) if sort.fetch.is_some() => {
                with_columns_of(node, self.top(table, sort)?)
            }
            // Any rows would do, and the newest are the likeliest to be wanted and cached.
            LogicalPlan::Limit(limit)
                if let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                    (limit.get_skip_type()?, limit.get_fetch_type()?) =>
            {
                let first = First {
                    rows: skip.saturating_add(fetch),
                    by: Fixed::Time,
                    descending: true,
                    null_is_least: false,
                };
                let input = Arc::new(self.leaf(table, Use::First(first))?);
                LogicalPlan::Limit(Limit {
                    input,
                    ..limit.clone()
                })
            }
            LogicalPlan::Aggregate(aggregate) => {
                let above = table
                    .pipeline
                    .inline_aggregate(aggregate)
                    .map_or(Use::All, Use::Aggregates);
                let input = Arc::new(self.leaf(table, above)?);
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

    /// The sort stays: the scan only leaves out rows that cannot be among the first. If logs are sorted by
    /// their time, those that tie come in the order in which they were sent, as they do in a search.
    /// The columns that say so are then among its outputs.
    fn top(&mut self, mut table: Table, sort: &Sort) -> Result<LogicalPlan> {
        let schema = sort.input.schema();
        let is = |by, key: &SortExpr| table.pipeline.is(by, &key.expr, schema);
        let first = sort.expr.first().and_then(|key| {
            let mut columns = [Fixed::Time, Fixed::Duration].into_iter();
            Some(First {
                rows: sort.fetch?,
                by: columns.find(|&by| is(by, key))?,
                descending: !key.asc,
                null_is_least: key.nulls_first == key.asc,
            })
        });
        let mut keys = sort.expr.clone();
        if table.pipeline.signal == Signal::Logs
            && let Some(time) = sort.expr.iter().find(|key| is(Fixed::Time, key))
        {
            table.internal = &ties::COLUMNS;
            keys.extend(ties::keys_after(time));
        }
        Ok(LogicalPlan::Sort(Sort {
            expr: keys,
            input: self.leaf(table, first.map_or(Use::All, Use::First))?.into(),
            fetch: sort.fetch,
        }))
    }

    /// If two tables are joined on `trace_id`, and one side is much the smaller, it filters the
    /// other.
    fn join_on_traces(&mut self, join: &Join) -> Result<Option<LogicalPlan>> {
        let (Some(mut left), Some(mut right)) = (self.table(&join.left)?, self.table(&join.right)?)
        else {
            return Ok(None);
        };
        let is_trace =
            |side: &Table, key| side.pipeline.is(Fixed::TraceId, key, side.plan.schema());
        let is_on_traces = join.null_equality == NullEquality::NullEqualsNothing
            && join
                .on
                .iter()
                .any(|(a, b)| is_trace(&left, a) && is_trace(&right, b));
        // Whether rows of each side that have no partner are of no use.
        let (left_needs_partner, right_needs_partner) = match join.join_type {
            JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi => {
                (is_on_traces, is_on_traces)
            }
            JoinType::Left => (false, is_on_traces),
            JoinType::Right => (is_on_traces, false),
            _ => (false, false),
        };
        let filter_by = |side: &mut Table, other: &Table, needs_partner: bool| {
            if needs_partner && other.rows.saturating_mul(4) < side.rows {
                side.filtered.request.joined_to = Some(other.filtered.request.clone().into());
            }
        };
        filter_by(&mut left, &right, left_needs_partner);
        filter_by(&mut right, &left, right_needs_partner);
        let (left, right) = (
            self.leaf(left, Use::All)?.into(),
            self.leaf(right, Use::All)?.into(),
        );
        Ok(Some(LogicalPlan::Join(Join {
            left,
            right,
            ..join.clone()
        })))
    }

    /// `None` unless all of `plan` can be done row by row.
    fn table<'p>(&self, plan: &'p LogicalPlan) -> Result<Option<Table<'p>>>
    where
        'a: 'p,
    {
        let Some(pipeline) = Pipeline::of(plan) else {
            return Ok(None);
        };
        let filtered = Filtered::new(&pipeline, self.props)?;
        let share = SELECTIVITY_DEFAULT.powi(filtered.filters_left() as i32);
        let estimate = self
            .wants_estimates
            .then(|| self.host.rows_expected(&filtered.request));
        let rows = (estimate.unwrap_or(0) as f64 * share).ceil() as u64;
        Ok(Some(Table {
            plan,
            pipeline,
            filtered,
            rows,
            internal: &[],
        }))
    }

    /// Its fields are named exactly as those that it replaces, so that nothing above it changes.
    fn leaf(&mut self, table: Table, above: Use) -> Result<LogicalPlan> {
        let Table {
            plan,
            pipeline,
            filtered,
            rows,
            internal,
        } = table;
        let (first, aggregating) = match above {
            Use::All => (None, None),
            Use::First(first) => (Some(first), None),
            Use::Aggregates(aggregation) => (None, filtered.groups(&aggregation)?),
        };
        // Only summaries can bound the slowest, and there may be none.
        let by_time = first.filter(|first| first.by == Fixed::Time);
        let rows = by_time.map_or(rows, |first| rows.min(first.rows as u64));
        match aggregating {
            Some(_) => self.expected.states += rows / 16,
            None => self.expected.rows += rows,
        }
        let split = filtered.rows(&pipeline.outputs, internal, first)?;
        let field = |&it| table::field(&Column::Fixed(it)).with_name(ties::name_of(it));
        let more = Schema::new(Fields::from_iter(internal.iter().map(field)));
        let schema = Arc::new(plan.schema().join(&more.try_into()?)?);
        let leaf = Leaf::new(
            self.host.clone(),
            self.cores,
            schema.inner().clone(),
            split,
            aggregating,
            rows,
        );
        let source = provider_as_source(Arc::new(leaf));
        // Scans are compared by name and not by source, and equal subqueries are run only once.
        self.leaves += 1;
        let name = format!("{}_{}", pipeline.signal.name(), self.leaves);
        let scan = TableScanBuilder::new(name, source).build()?;
        Ok(LogicalPlan::TableScan(TableScan {
            projected_schema: schema,
            ..scan
        }))
    }
}

/// Drops the internal columns that `lowered` has beside those of the plan that it replaces.
fn with_columns_of(plan: &LogicalPlan, lowered: LogicalPlan) -> LogicalPlan {
    match lowered.schema() == plan.schema() {
        true => lowered,
        false => {
            let schema = plan.schema().clone();
            LogicalPlan::Projection(Projection::new_from_schema(lowered.into(), schema))
        }
    }
}
