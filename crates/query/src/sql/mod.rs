//! SQL, by DataFusion: parse, optimise, put our scans in place of the tables, run, and collect.

mod guard;
mod has_token;
mod interrupt;
mod leaf;
mod lower;
mod pipeline;

use std::sync::Arc;

use arrow::{
    array::{Array, RecordBatch},
    datatypes::SchemaRef,
};
use chrono::{DateTime, Utc};
use datafusion::{
    datasource::provider_as_source,
    execution::{
        SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
        context::{SessionConfig, SessionContext},
        memory_pool::MemoryLimit,
        runtime_env::RuntimeEnv,
    },
    logical_expr::{LogicalPlan, LogicalPlanBuilder, ScalarUDF},
    physical_optimizer::optimizer::PhysicalOptimizer,
    physical_plan::{ExecutionPlan, execute_stream, stream::RecordBatchReceiverStreamBuilder},
};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use stratum_model::Signal;
use tokio::runtime::Handle;

pub(crate) use self::{guard::working_memory, has_token::HasToken, leaf::Leaf};
use self::{leaf::AggregateInLeaf, lower::Expected, pipeline::SignalTable};
use crate::{
    error::{QueryError, Result},
    execution::Execution,
    fan_out::Statement,
    table::compacted,
};

/// An answer is held whole, so that a failure can still be reported as one.
const RESULT_BYTES_MAX: usize = 256 << 20;
/// Fewer rows are done sooner on one thread than they can be dealt out to several.
const ROWS_PER_PARTITION: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub struct Table {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
}

/// An answer that is made as it is read. It is whole only if the stream ends without an error.
pub struct Batches {
    pub schema: SchemaRef,
    pub stream: BoxStream<'static, Result<RecordBatch>>,
}

pub(crate) struct Planner {
    /// Cloned for each query. Its tables are only schemas, so it holds nothing of any tenant.
    state: SessionState,
}

impl Planner {
    pub fn new(runtime: Arc<RuntimeEnv>) -> Self {
        let mut config = SessionConfig::new().with_information_schema(true);
        config.options_mut().execution.time_zone = Some("UTC".into());
        // These filters are for a stock scan. Ours does not read them, so they would only cost
        // time.
        config
            .options_mut()
            .set(
                "datafusion.optimizer.enable_dynamic_filter_pushdown",
                "false",
            )
            .expect("it is an option");
        let state = || {
            SessionStateBuilder::new_with_default_features()
                .with_config(config.clone())
                .with_runtime_env(runtime.clone())
        };
        let mut rules = PhysicalOptimizer::new().rules;
        rules.insert(0, Arc::new(AggregateInLeaf(state().build().task_ctx())));
        let state = state()
            .with_optimizer_rules(guard::optimizer_rules())
            .with_physical_optimizer_rules(rules);
        let context = SessionContext::new_with_state(state.build());
        guard::register(&context);
        context.register_udf(ScalarUDF::from(HasToken::default()));
        for signal in Signal::ALL {
            context
                .register_table(signal.name(), Arc::new(SignalTable::new(signal)))
                .expect("the name is free");
        }
        Self {
            state: context.state(),
        }
    }

    /// The start of a plan that is built in code.
    pub fn table(signal: Signal) -> Result<LogicalPlanBuilder> {
        Ok(LogicalPlanBuilder::scan(
            signal.name(),
            provider_as_source(Arc::new(SignalTable::new(signal))),
            None,
        )?)
    }

    pub async fn sql(
        &self,
        query: &Arc<Execution>,
        sql: &str,
        now: DateTime<Utc>,
    ) -> Result<Table> {
        collect(query, self.start(query, sql, now).await?).await
    }

    pub async fn start(
        &self,
        query: &Arc<Execution>,
        sql: &str,
        now: DateTime<Utc>,
    ) -> Result<Batches> {
        let (state, plan) = self
            .parse(
                query,
                Statement {
                    sql: sql.into(),
                    now,
                },
            )
            .await?;
        execute(state, query, &plan).await
    }

    /// The scan by this name in the plan of a statement that another node is running.
    pub async fn leaf(
        &self,
        query: &Arc<Execution>,
        statement: Statement,
        name: u128,
    ) -> Result<Leaf> {
        let (mut state, plan) = self.parse(query, statement).await?;
        let leaf = Leaf::find(&prepare(&mut state, query, &plan).await?.0, name);
        leaf.ok_or_else(|| QueryError::Internal("two nodes planned it differently".to_owned()))
    }

    async fn parse(
        &self,
        query: &Execution,
        statement: Statement,
    ) -> Result<(SessionState, LogicalPlan)> {
        let Statement { sql, now } = query.statement.get_or_init(|| statement);
        let mut state = self.state.clone();
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = Some(*now);
        let plan = guard::plan(&state, sql, query.deadline).await?;
        Ok((state, plan))
    }

    pub async fn run(&self, query: &Arc<Execution>, plan: LogicalPlan) -> Result<Table> {
        collect(query, execute(self.state.clone(), query, &plan).await?).await
    }
}

async fn execute(
    mut state: SessionState,
    query: &Arc<Execution>,
    plan: &LogicalPlan,
) -> Result<Batches> {
    let (physical, expected) = prepare(&mut state, query, plan).await?;
    let (schema, context) = (physical.schema(), state.task_ctx());
    let stream = match query.resources.scheduler.runtime_for(expected.rows) {
        Some(runtime) => execute_on(runtime, physical, context),
        None => execute_stream(physical, context)?,
    };
    Ok(Batches {
        schema,
        stream: stream.err_into().boxed(),
    })
}

/// Operators start their tasks on the runtime that polls them.
fn execute_on(
    runtime: &Handle,
    plan: Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
) -> SendableRecordBatchStream {
    let mut relay = RecordBatchReceiverStreamBuilder::new(plan.schema(), 1);
    let sender = relay.tx();
    let work = async move {
        let mut batches = execute_stream(plan, context)?;
        while let Some(batch) = batches.try_next().await?
            && sender.send(Ok(batch)).await.is_ok()
        {}
        Ok(())
    };
    relay.spawn_on(work, runtime);
    relay.build()
}

async fn prepare(
    state: &mut SessionState,
    query: &Arc<Execution>,
    plan: &LogicalPlan,
) -> Result<(Arc<dyn ExecutionPlan>, Expected)> {
    let optimized = guard::optimize(state, plan, query.deadline).or_else(|_| {
        // This young rule fails on some valid plans. Without it they only read more.
        state
            .config_mut()
            .options_mut()
            .optimizer
            .enable_leaf_expression_pushdown = false;
        guard::optimize(state, plan, query.deadline)
    })?;
    let meter = guard::Meter::new(query);
    let optimized = guard::meter(optimized, state, &meter)?;
    let (lowered, expected) = lower::lower(optimized, query, state.execution_props())?;
    let partitions = ((expected.rows + expected.states) / ROWS_PER_PARTITION)
        .clamp(1, query.resources.cores.min(8) as u64);
    state.config_mut().options_mut().execution.target_partitions = partitions as usize;
    let lowered = interrupt::check_deadline_in_joins(lowered, query.deadline)?;
    let physical = interrupt::yield_after_joins(
        state
            .query_planner()
            .create_physical_plan(&lowered, state)
            .await?,
    )?;
    Ok((guard::tap_operators(physical, &meter)?, expected))
}

async fn collect(query: &Execution, Batches { schema, mut stream }: Batches) -> Result<Table> {
    let mut table = Table {
        schema,
        batches: Vec::new(),
    };
    let memory = query.reserve("answer");
    // An answer that could never fit must not be called an overload, which a client would retry for
    // ever.
    let bytes_max = match query.resources.memory.memory_limit() {
        MemoryLimit::Finite(pool_bytes) => RESULT_BYTES_MAX.min(pool_bytes / 2),
        MemoryLimit::Infinite | MemoryLimit::Unknown => RESULT_BYTES_MAX,
    };
    while let Some(batch) = stream.try_next().await? {
        let batch = compacted(&batch)?;
        let sizes = batch
            .columns()
            .iter()
            .map(|column| column.to_data().get_slice_memory_size());
        let bytes = sizes.sum::<Result<usize, _>>()?;
        if memory.size() + bytes > bytes_max {
            let message = format!(
                "the result is too large, at over {} MiB: add a LIMIT",
                bytes_max >> 20
            );
            return Err(QueryError::TooLarge(message));
        }
        memory.try_grow(bytes)?;
        table.batches.push(batch);
    }
    Ok(table)
}
