//! Works out a `WITH` query once, if it is used twice or in a recursion, unless it is known not to vary.
//!
//! DataFusion copies its plan into each place that names it. A sample, a top ten with ties or a sum
//! of floats would then differ from itself. The copies stay, but each gets an operator above it that
//! no filter passes, and those share one recording: the first to be run makes it.

use std::{
    cmp::Ordering,
    collections::HashMap,
    fmt,
    hash::{Hash, Hasher},
    sync::Arc,
};

use async_trait::async_trait;
use datafusion::{
    catalog::Session,
    common::{
        DFSchemaRef, Result,
        alias::AliasGenerator,
        internal_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    execution::context::QueryPlanner,
    logical_expr::{
        Distinct, Expr, Extension, LogicalPlan, LogicalPlanBuilder, UserDefinedLogicalNode,
        UserDefinedLogicalNodeCore, physical_planning_context::PhysicalPlanningContext,
    },
    physical_plan::ExecutionPlan,
    physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner},
};

use super::{
    correlation::{USE_A_JOIN, columns_of, is_correlated},
    ordered_input::with_keys,
    recursion::reads_last_round,
    replay::{Recording, Replay, ReplayExec},
    unsupported,
};

/// Marks one use of a `WITH` query, if it may vary.
pub(super) fn mark(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_of_a_round = |node: &LogicalPlan| Ok(reads_last_round(node));
    let stop_if_varying = |node: &LogicalPlan| match may_vary(node) {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    };
    let varies = plan.apply_with_subqueries(stop_if_varying)? == TreeNodeRecursion::Stop;
    Ok(
        match varies && !is_correlated(&plan) && !plan.exists(is_of_a_round)? {
            true => Once::over(plan, Arc::default()),
            false => plan,
        },
    )
}

/// The same rows, from a plan whose copies all agree. It is for a plan that we use twice ourselves.
pub(super) fn settled(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let stop_if_varying = |node: &LogicalPlan| match node {
        LogicalPlan::Extension(_) => Ok(TreeNodeRecursion::Jump),
        _ if may_vary(node) => Ok(TreeNodeRecursion::Stop),
        _ => Ok(TreeNodeRecursion::Continue),
    };
    let settled = plan.clone().transform_down(|node| {
        if node.apply_with_subqueries(stop_if_varying)? != TreeNodeRecursion::Stop {
            Ok(Transformed::new(node, false, TreeNodeRecursion::Jump))
        } else if !is_correlated(&node) && !node.exists(|it| Ok(reads_last_round(it)))? {
            let once = Once::over(node, Arc::default());
            Ok(Transformed::new(once, true, TreeNodeRecursion::Jump))
        } else if may_vary(&node) && !matches!(node, LogicalPlan::Aggregate(_)) {
            let construct = "a LIMIT, window or random() that two nested subqueries depend on";
            Err(unsupported(construct, USE_A_JOIN))
        } else {
            Ok(Transformed::no(node))
        }
    });
    Ok(settled?.data)
}

/// Their results do not depend on the order of the rows, unless they are floats.
#[rustfmt::skip]
const STEADY_AGGREGATES: &[&str] = &[
    "avg", "bit_and", "bit_or", "bit_xor", "bool_and", "bool_or", "count", "grouping", "max", "min",
    "regr_count", "sum",
];
const STEADY_WINDOWS: &[&str] = &["cume_dist", "dense_rank", "percent_rank", "rank"];

/// Whether this operator could give other rows for the same input.
fn may_vary(node: &LogicalPlan) -> bool {
    let is_unsettled = |expr: &Expr| {
        Ok(match expr {
            Expr::AggregateFunction(call) => !STEADY_AGGREGATES.contains(&call.func.name()),
            Expr::WindowFunction(call) => !STEADY_WINDOWS.contains(&call.fun.name()),
            other => other.is_volatile_node(),
        })
    };
    let mut calls = node.expressions().into_iter();
    calls.any(|it| matches!(it.exists(is_unsettled), Ok(true)))
        || match node {
            LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Aggregate(groups) => {
                let results = groups.schema.fields().iter().rev();
                (results.take(groups.aggr_expr.len())).any(|it| it.data_type().is_floating())
            }
            _ => false,
        }
}

/// DataFusion runs equal scalar subqueries once, and may copy one, as it does for `coalesce`. So one that
/// calls `random()` or the like is made unlike any other, and its copies share a recording.
pub(super) fn draw_once(subquery: LogicalPlan, names: &AliasGenerator) -> Result<LogicalPlan> {
    let stop_at_a_draw = |node: &LogicalPlan| match node.expressions().iter().any(Expr::is_volatile)
    {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    };
    if subquery.apply_with_subqueries(stop_at_a_draw)? != TreeNodeRecursion::Stop {
        return Ok(subquery);
    }
    let unlike = LogicalPlanBuilder::from(subquery).alias(names.next("__draw"))?;
    mark(unlike.build()?)
}

/// Gives the marked uses of each query one recording, and unmarks a query that has only one use.
pub(super) fn share(plan: LogicalPlan, names: &AliasGenerator) -> Result<LogicalPlan> {
    let marked = |node: &LogicalPlan| match node {
        LogicalPlan::Extension(it) => it.node.as_any().downcast_ref::<Once>().cloned(),
        _ => None,
    };
    let mut uses = HashMap::new();
    plan.apply_with_subqueries(|node| {
        if let Some(Once { input, recording }) = marked(node) {
            uses.entry(input).or_insert((0, recording)).0 += 1;
        } else if let LogicalPlan::RecursiveQuery(recursion) = node {
            // Its step runs again in each round.
            recursion.recursive_term.apply_with_subqueries(|node| {
                if let Some(Once { input, recording }) = marked(node) {
                    uses.entry(input).or_insert((0, recording)).0 += 1;
                }
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let shared = plan.transform_down_with_subqueries(|node| {
        let Some(Once { input, .. }) = marked(&node) else {
            return Ok(Transformed::no(node));
        };
        Ok(Transformed::yes(match uses.get(&input) {
            Some((2.., recording)) => Once::over(input, recording.clone()),
            _ => input,
        }))
    });
    // A recording has no order. So it holds the keys of the query's sort, and each use sorts it.
    let mut keyed = HashMap::new();
    let sorted = shared?.data.transform_up_with_subqueries(|node| {
        let Some(Once { input, recording }) = marked(&node) else {
            return Ok(Transformed::no(node));
        };
        let fresh = with_keys(&input, names)?;
        let Some((rows, keys)) = keyed.entry(input).or_insert(fresh).clone() else {
            return Ok(Transformed::no(node));
        };
        let sorted = LogicalPlanBuilder::from(Once::over(rows, recording)).sort(keys)?;
        Ok(Transformed::yes(
            sorted.project(columns_of(&node))?.build()?,
        ))
    });
    Ok(sorted?.data)
}

/// It is known by its input alone.
#[derive(Clone)]
struct Once {
    input: LogicalPlan,
    recording: Arc<Recording>,
}

impl Once {
    fn over(input: LogicalPlan, recording: Arc<Recording>) -> LogicalPlan {
        let node = Arc::new(Self { input, recording });
        LogicalPlan::Extension(Extension { node })
    }
}

impl UserDefinedLogicalNodeCore for Once {
    fn name(&self) -> &str {
        "Once"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Once")
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        // The other uses would read this one's columns for their own.
        if inputs[0].schema().fields().len() != self.input.schema().fields().len() {
            return internal_err!("the columns of a shared WITH query were changed");
        }
        Ok(Self {
            input: inputs.remove(0),
            recording: self.recording.clone(),
        })
    }
}

impl fmt::Debug for Once {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.input.fmt(formatter)
    }
}

impl PartialEq for Once {
    fn eq(&self, other: &Self) -> bool {
        self.input == other.input
    }
}

impl Eq for Once {}

impl PartialOrd for Once {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        self.input.partial_cmp(&other.input)
    }
}

impl Hash for Once {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.input.hash(state);
    }
}

/// DataFusion's physical planner, which also knows our operator.
#[derive(Debug)]
pub struct PlanOnce;

#[async_trait]
impl QueryPlanner for PlanOnce {
    async fn create_physical_plan(
        &self,
        plan: &LogicalPlan,
        session: &dyn Session,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(Self)]);
        planner.create_physical_plan(plan, session).await
    }
}

#[async_trait]
impl ExtensionPlanner for PlanOnce {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let once = node.as_any().downcast_ref::<Once>();
        let replay = once.map(|it| Replay::Shared(it.recording.clone()));
        Ok(replay.map(|replay| ReplayExec::over(inputs[0].clone(), replay)))
    }
}
