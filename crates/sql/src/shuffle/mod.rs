//! Spreads a plan's joins, groups and windows over several nodes, by `datafusion-distributed`.
//!
//! 1. The statement is planned for one node, but each large leaf is given several partitions. So
//!    DataFusion puts a hash repartition or a merge wherever rows have to meet.
//! 2. The library cuts the plan at those into *stages*, and runs each stage as one *task* on each
//!    node. A repartition becomes a shuffle over gRPC.
//! 3. A task's plan is sent as protobuf (`codec`). Its leaves read one slice of their request's
//!    times (`stratum_plan::TimeCuts`), from the node that the task is on.
//!
//! The library only reaches other nodes through the [`Channels`] that it is given.

mod codec;

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::{
    catalog::Session,
    common::{self, tree_node::TreeNode},
    execution::{SessionState, SessionStateBuilder, context::QueryPlanner},
    logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder},
    physical_plan::{
        ExecutionPlan, Partitioning, analyze::AnalyzeExec, displayable,
        repartition::RepartitionExec,
    },
    prelude::SessionConfig,
};
use datafusion_distributed::{
    ChannelResolver, DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedExt,
    RouteTasksEvent, RouteTasksEventResponse, SessionStateBuilderExt, Worker, WorkerQueryContext,
    WorkerResolver,
};
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use stratum_scan::Result;
use url::Url;

use self::codec::Codec;
use crate::{Host, Plan, Planner, buffers, leaf::Leaf, register_functions};

/// Opens connections to the other nodes' [`Worker`]s.
pub type Channels = Arc<dyn ChannelResolver + Send + Sync>;

/// Those that are known to give the same answer when the library has cut the plan up. A recursion
/// and a scalar subquery do not: they share state within one process.
#[rustfmt::skip]
const OPERATORS: &[&str] = &[
    "AggregateExec", "BoundedWindowAggExec", "CoalescePartitionsExec", "CooperativeExec",
    "CrossJoinExec", "FilterExec", "ForgetExec", "GlobalLimitExec", "HashJoinExec",
    "LocalLimitExec", "NestedLoopJoinExec", "ProjectionExec", "RepartitionExec", "RunOnceExec",
    "Scan", "SortExec", "SortExec(TopK)", "SortMergeJoinExec", "SortPreservingMergeExec",
    "UnionExec", "WindowAggExec",
];
/// What a task may have received from one partition of another, and not yet read.
const BUFFERED_BYTES_MAX: usize = 1 << 20;

/// In a session's configuration, it tells the leaves to prepare for a shuffle.
pub(crate) struct MayShuffle;

/// Whether this operator keeps its whole statement from being shuffled.
pub(crate) fn needs_one_node(node: &LogicalPlan) -> bool {
    // Protobuf loses a window's `FILTER`, and the text of a plan does not show these.
    let has_modifier = |expr: &Expr| {
        Ok(matches!(expr, Expr::WindowFunction(call)
            if call.params.filter.is_some() || call.params.distinct || call.params.null_treatment.is_some()))
    };
    match node {
        // It runs its leaves again and again, which a sliced one cannot do.
        LogicalPlan::RecursiveQuery(_) => true,
        LogicalPlan::Window(window) => {
            let mut calls = window.window_expr.iter();
            calls.any(|call| !matches!(call.exists(has_modifier), Ok(false)))
        }
        _ => false,
    }
}

/// What a process needs to take part in one statement's shuffles.
#[derive(Clone)]
pub struct Shuffler {
    /// Runs the tasks that this node is sent. It is to be served over gRPC.
    pub tasks: Worker,
    session: TaskSession,
}

#[derive(Clone)]
struct TaskSession {
    /// With the planner's options.
    config: SessionConfig,
    codec: Codec,
    channels: Channels,
}

impl TaskSession {
    fn build(&self, mut builder: SessionStateBuilder) -> common::Result<SessionState> {
        let config = builder.config().get_or_insert_default();
        config.options_mut().execution = self.config.options().execution.clone();
        config.set_distributed_user_codec(self.codec.clone());
        config.set_distributed_channel_resolver(self.channels.clone());
        let mut state = builder.build();
        register_functions(&mut state)?;
        // A plan names these too, though a statement cannot.
        for function in stratum_dialect::functions().chain([buffers::function()]) {
            datafusion::execution::FunctionRegistry::register_udf(&mut state, function.into())?;
        }
        Ok(state)
    }
}

impl Planner {
    /// The tasks that it runs read from `host`.
    pub fn shuffler(&self, host: Arc<dyn Host>, channels: Channels) -> Shuffler {
        let session = TaskSession {
            config: self.state.config().clone(),
            codec: Codec {
                host,
                cores: self.cores,
            },
            channels,
        };
        let for_tasks = session.clone();
        let tasks = Worker::from_session_builder(move |task: WorkerQueryContext| {
            std::future::ready(for_tasks.build(task.builder))
        });
        Shuffler {
            tasks: tasks.with_runtime_env(self.state.runtime_env().clone()),
            session,
        }
    }
}

impl Plan {
    /// Whether it repartitions many rows, and other nodes could do some of that.
    pub fn can_shuffle(&self) -> bool {
        let has = |test: fn(&Arc<dyn ExecutionPlan>) -> bool| {
            matches!(self.analyzed().exists(|step| Ok(test(step))), Ok(true))
        };
        has(|step| step.downcast_ref().is_some_and(Leaf::is_sliced))
            && has(|step| {
                let partitioning = step.downcast_ref().map(RepartitionExec::partitioning);
                matches!(partitioning, Some(Partitioning::Hash(..)))
            })
            // A shuffle mixes its inputs in whatever order they come.
            && !has(|step| {
                !OPERATORS.contains(&step.name())
                    || step.downcast_ref().is_some_and(RepartitionExec::preserve_order)
            })
    }

    /// Whether it comes back from protobuf as it was. DataFusion has left fields out before.
    pub fn survives_encoding(&self, shuffler: &Shuffler) -> bool {
        let (plan, codec) = (self.analyzed(), &shuffler.session.codec);
        let decoded = || {
            let state = shuffler.session.build(self.builder())?;
            let bytes = physical_plan_to_bytes_with_extension_codec(plan.clone(), codec)?;
            physical_plan_from_bytes_with_extension_codec(&bytes, &state.task_ctx(), codec)
        };
        let text = |plan: &Arc<dyn ExecutionPlan>| displayable(&**plan).indent(true).to_string();
        decoded().is_ok_and(|decoded| text(&decoded) == text(plan))
    }

    /// The same, to run on `nodes`, among which is `own`. They get their slices in that order, so if
    /// it stays the same, each finds its slice in its cache.
    pub async fn shuffled(self, shuffler: &Shuffler, own: Url, nodes: Vec<Url>) -> Result<Self> {
        let count = nodes.len();
        let tasks_of_leaf = move |event: DesiredTaskCountEvent| {
            let is_sliced = event.plan.downcast_ref::<Leaf>()?.is_sliced();
            is_sliced.then(|| Ok(DesiredTaskCountEventResponse::desired(count)))
        };
        let in_order = nodes.clone();
        let route = move |event: RouteTasksEvent| {
            (event.task_count == count).then(|| Ok(RouteTasksEventResponse::new(in_order.clone())))
        };
        let builder = self
            .builder()
            .with_query_planner(Arc::new(Planned(self.physical.clone())))
            .with_distributed_local_worker_context(shuffler.tasks.to_local_worker_context(own))
            .with_distributed_worker_resolver(Nodes(nodes))
            .with_distributed_desired_task_count_handler(tasks_of_leaf)
            .with_distributed_route_tasks_handler(route)
            .with_distributed_metrics_collection(self.physical.is::<AnalyzeExec>())?
            .with_distributed_worker_connection_buffer_budget_bytes(BUFFERED_BYTES_MAX)?
            .with_distributed_planner();
        let state = shuffler.session.build(builder)?;
        let unused = LogicalPlanBuilder::empty(false).build()?;
        let planner = state.query_planner();
        Ok(Self {
            physical: planner.create_physical_plan(&unused, &state).await?,
            roles: self.roles,
            state,
        })
    }

    fn builder(&self) -> SessionStateBuilder {
        SessionStateBuilder::new_with_default_features()
            .with_config(self.state.config().clone())
            .with_runtime_env(self.state.runtime_env().clone())
    }

    /// Without the `EXPLAIN ANALYZE` around it, if there is one.
    fn analyzed(&self) -> &Arc<dyn ExecutionPlan> {
        let analysis = self.physical.downcast_ref();
        analysis.map_or(&self.physical, AnalyzeExec::input)
    }
}

/// The library distributes whatever plan its inner planner gives it.
#[derive(Debug)]
struct Planned(Arc<dyn ExecutionPlan>);

#[async_trait]
impl QueryPlanner for Planned {
    async fn create_physical_plan(
        &self,
        _: &LogicalPlan,
        _: &dyn Session,
    ) -> common::Result<Arc<dyn ExecutionPlan>> {
        Ok(self.0.clone())
    }
}

struct Nodes(Vec<Url>);

impl WorkerResolver for Nodes {
    fn get_urls(&self) -> common::Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}
