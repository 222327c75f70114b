//! Fan-out by datafusion-distributed, over the same leaf, to be measured against `fan_out`.
//!
//! It is on if `STRATUM_FAN_OUT_BY_LIBRARY` is set. A large leaf becomes one task for each node, and each task prunes
//! for itself and reads the runs whose home it is. Workers listen in plain text, one port above the peer port. A failed
//! task fails the query, and what workers read is not counted.

use std::{
    fmt,
    net::SocketAddr,
    sync::{Arc, LazyLock},
    time::Duration,
};

use arrow::{array::RecordBatch, datatypes::SchemaRef, ipc::reader::StreamReader};
use async_trait::async_trait;
use datafusion::{
    catalog::Session,
    common::{
        DataFusionError, Result, internal_datafusion_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext, context::QueryPlanner},
    logical_expr::LogicalPlan,
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
        coalesce_partitions::CoalescePartitionsExec,
        execution_plan::{Boundedness, EmissionType},
        stream::RecordBatchStreamAdapter,
    },
};
use datafusion_distributed::{
    DistributedExt, DistributedTaskContext, NetworkCoalesceExec, RouteTasksEvent, RouteTasksEventResponse,
    RouteTasksHandler, SessionStateBuilderExt, Worker, WorkerQueryContext, WorkerResolver,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::{TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use stratum_catalog::Catalog;
use stratum_model::{Tenant, Version};
use tokio::time::Instant;
use url::Url;

use super::{Leaf, Planner};
use crate::{
    error::QueryError,
    execution::{Execution, Resources},
    fan_out::Statement,
};

pub(crate) static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("STRATUM_FAN_OUT_BY_LIBRARY").is_some());

static STATE: LazyLock<SessionState> = LazyLock::new(|| {
    let state = SessionStateBuilder::new()
        .with_query_planner(Arc::new(Ready))
        .with_distributed_worker_resolver(Ready)
        .with_distributed_planner()
        .with_distributed_user_codec(Codec(None))
        .with_distributed_route_tasks_handler(Ready);
    let state = state.with_distributed_metrics_collection(false).and_then(|it| it.with_distributed_compression(None));
    state.expect("these are options").build()
});

/// `None` if no leaf is large. That must be decided while planning, so before any file is opened.
pub(super) async fn distribute(
    plan: &Arc<dyn ExecutionPlan>,
    query: &Execution,
) -> Result<Option<(Arc<dyn ExecutionPlan>, Arc<TaskContext>)>> {
    let team = &query.resources.team;
    let (true, Some(addresses), Some(statement)) = (*IS_ON, team.addresses(), query.statement.get()) else {
        return Ok(None);
    };
    let staged = plan.clone().transform_up(|step| {
        let Some(scan) = step.downcast_ref::<Leaf>().and_then(|leaf| leaf.name_if_over(team.above_bytes as u64)) else {
            return Ok(Transformed::no(step));
        };
        let mut schema = arrow::ipc::writer::StreamWriter::try_new(Vec::new(), &step.schema())?;
        schema.finish()?;
        let order = Order {
            tenant: query.tenant.clone(),
            statement: statement.clone(),
            snapshot: query.snapshot.version(),
            scan,
            time_left: query.deadline - Instant::now(),
            addresses: addresses.to_vec(),
            schema: schema.into_inner()?,
        };
        let tasks = NetworkCoalesceExec::try_new(Task::new(order, step.schema(), None), addresses.len(), 1)?;
        Ok(Transformed::yes(Arc::new(CoalescePartitionsExec::new(Arc::new(tasks))) as _))
    })?;
    if !staged.transformed {
        return Ok(None);
    }
    let url = |address: &Arc<str>| format!("http://{}", worker_address(address)).parse().expect("it is an address");
    let mut state = STATE.clone();
    state.config_mut().set_extension(Arc::new(Staged(staged.data, addresses.iter().map(url).collect())));
    let plan = state.query_planner().create_physical_plan(&LogicalPlan::default(), &state).await?;
    Ok(Some((plan, state.task_ctx())))
}

fn worker_address(peer: &str) -> SocketAddr {
    let peer: SocketAddr = peer.parse().expect("peers advertise numeric addresses");
    SocketAddr::new(peer.ip(), peer.port() + 1)
}

pub(crate) struct Host {
    pub catalog: Catalog,
    pub resources: Arc<Resources>,
    pub planner: Arc<Planner>,
}

pub(crate) async fn serve(host: Host, peer: String) {
    let host = Arc::new(host);
    let worker = Worker::from_session_builder(move |context: WorkerQueryContext| {
        let codec = Codec(Some(host.clone()));
        async move { Ok(context.builder.with_distributed_user_codec(codec).build()) }
    });
    let server = tonic::transport::Server::builder().tcp_nodelay(true).add_service(worker.into_worker_server());
    server.serve(worker_address(&peer)).await.expect("the port above the peer port is free");
}

/// The plan with its stages marked, and the workers.
struct Staged(Arc<dyn ExecutionPlan>, Vec<Url>);

/// Hands the library what [`Staged`] holds.
#[derive(Debug)]
struct Ready;

#[async_trait]
impl QueryPlanner for Ready {
    async fn create_physical_plan(&self, _: &LogicalPlan, session: &dyn Session) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(session.config().get_extension::<Staged>().expect("it was set").0.clone())
    }
}

impl RouteTasksHandler for Ready {
    fn handle(&self, event: RouteTasksEvent) -> Option<Result<RouteTasksEventResponse>> {
        Some(Ok(RouteTasksEventResponse::new(event.task_ctx.session_config().get_extension::<Staged>()?.1.clone())))
    }
}

impl WorkerResolver for Ready {
    fn get_urls(&self) -> Result<Vec<Url>> {
        Ok(Vec::new())
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Order {
    tenant: Tenant,
    statement: Statement,
    snapshot: Version,
    scan: u128,
    time_left: Duration,
    addresses: Vec<Arc<str>>,
    schema: Vec<u8>,
}

struct Task {
    order: Order,
    host: Option<Arc<Host>>,
    properties: Arc<PlanProperties>,
}

impl Task {
    fn new(order: Order, schema: SchemaRef, host: Option<Arc<Host>>) -> Arc<dyn ExecutionPlan> {
        let (schema, partitioning) = (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning(1));
        let properties = PlanProperties::new(schema, partitioning, EmissionType::Incremental, Boundedness::Bounded);
        Arc::new(Self { order, host, properties: Arc::new(properties) })
    }
}

impl ExecutionPlan for Task {
    fn name(&self) -> &str {
        "Task"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Order { tenant, statement, snapshot, scan, time_left, addresses, .. } = self.order.clone();
        let host = self.host.clone().ok_or_else(|| internal_datafusion_err!("a task runs only on a worker"))?;
        let node = DistributedTaskContext::from_ctx(&context).task_index;
        let start = async move {
            let snapshot = host.catalog.snapshot(Some(snapshot)).await.map_err(QueryError::from)?;
            let mut query = Execution::new(host.resources.clone(), tenant, snapshot, Instant::now() + time_left, None);
            query.task = Some((node, addresses));
            host.planner.leaf(&Arc::new(query), statement, scan).await?.execute(0, context)
        };
        let batches = start.try_flatten_stream().map_ok(|batch: RecordBatch| batch);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for Task {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

impl fmt::Debug for Task {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Task")
    }
}

struct Codec(Option<Arc<Host>>);

impl fmt::Debug for Codec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Codec")
    }
}

impl PhysicalExtensionCodec for Codec {
    fn try_decode(
        &self,
        bytes: &[u8],
        _: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let order: Order = postcard::from_bytes(bytes).map_err(|error| DataFusionError::External(error.into()))?;
        let schema = StreamReader::try_new(&order.schema[..], None)?.schema();
        Ok(Task::new(order, schema, self.0.clone()))
    }

    fn try_encode(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let task = plan.downcast_ref::<Task>().ok_or_else(|| internal_datafusion_err!("it is not a task"))?;
        bytes.extend(postcard::to_stdvec(&task.order).map_err(|error| DataFusionError::External(error.into()))?);
        Ok(())
    }
}
