//! SQL, by DataFusion, down to the tables.
//!
//! 1. The statement is parsed and optimised, within the bounds of `guard`. `dialect` corrects
//!    or refuses what DataFusion would answer wrongly.
//! 2. `lower` finds each table, with the filters and projections above it (`pipeline`), and any
//!    `ORDER BY time LIMIT`, `GROUP BY` or join on `trace_id` above those.
//! 3. `split` divides that into a `ScanRequest` and a remainder, by what `pushdown` can translate.
//! 4. A `leaf` takes its place in the plan. It gives the request to the [`Host`], and works out the
//!    remainder over the batches that come back. DataFusion does the rest.
//!
//! This crate reads no data and knows no tenant. Only requests go out, and Arrow batches come in.

mod dialect;
mod extract;
mod guard;
mod has_token;
mod host;
mod interrupt;
mod leaf;
mod lower;
mod pipeline;
mod pushdown;
mod split;
mod windows;

use std::sync::Arc;

use chrono::{DateTime, Utc};
use datafusion::{
    execution::{
        SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
        context::{SessionConfig, SessionContext},
        memory_pool::MemoryPool,
        runtime_env::RuntimeEnv,
    },
    logical_expr::{LogicalPlan, ScalarUDF},
    physical_plan::{ExecutionPlan, execute_stream, stream::RecordBatchReceiverStreamBuilder},
};
use futures::{StreamExt, TryStreamExt};
use stratum_model::Signal;
use stratum_scan::{Batches, Result};
use tokio::{runtime::Handle, time::Instant};

pub use self::{
    has_token::HasToken,
    host::{Host, Work},
};
use self::{leaf::AggregateInLeaf, lower::Expected, pipeline::SignalTable};

/// Fewer rows are done sooner on one thread than they can be dealt out to several.
const ROWS_PER_PARTITION: u64 = 1_000_000;

/// Runs the SQL of all of a node's queries.
pub struct Planner {
    /// For the results of functions and windows, which live briefly.
    working_memory: Arc<dyn MemoryPool>,
    cores: usize,
    /// Cloned for each query. Its tables are only schemas, so it holds nothing of any tenant.
    state: SessionState,
}

impl Planner {
    /// Operators charge `runtime`'s pool. Functions may take `working_bytes` beside it.
    pub fn new(runtime: Arc<RuntimeEnv>, working_bytes: usize, cores: usize) -> Self {
        let mut config = SessionConfig::new().with_information_schema(true);
        config.options_mut().execution.time_zone = Some("UTC".into());
        // It fails a query if the logical and physical plans differ on whether a value can be NULL.
        config
            .options_mut()
            .execution
            .skip_physical_aggregate_schema_check = true;
        // These filters are for a stock scan. Ours does not read them, so they would only cost
        // time.
        config
            .options_mut()
            .set(
                "datafusion.optimizer.enable_dynamic_filter_pushdown",
                "false",
            )
            .expect("it is an option");

        let mut rules = dialect::physical_rules();
        rules.insert(0, Arc::new(AggregateInLeaf));
        let state = SessionStateBuilder::new_with_default_features()
            .with_config(config)
            .with_runtime_env(runtime)
            .with_optimizer_rules(guard::optimizer_rules())
            .with_physical_optimizer_rules(rules);
        let context = SessionContext::new_with_state(state.build());
        guard::register(&context);
        context.register_udf(ScalarUDF::from(HasToken::default()));
        context.register_udaf(stratum_scan::percentile_function().as_ref().clone());
        extract::functions().for_each(|function| context.register_udf(function));
        for signal in Signal::ALL {
            context
                .register_table(signal.name(), Arc::new(SignalTable::new(signal)))
                .expect("the name is free");
        }
        Self {
            state: context.state(),
            working_memory: guard::working_memory(working_bytes),
            cores,
        }
    }

    /// Plans the statement, with `now` for its `now()`. It runs as the answer is read.
    pub async fn start(
        &self,
        host: Arc<dyn Host>,
        sql: &str,
        now: DateTime<Utc>,
        deadline: Instant,
    ) -> Result<Batches> {
        let mut state = self.state.clone();
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = Some(now);
        let plan = guard::plan(&state, sql, deadline).await?;
        let (physical, expected) = match self.prepare(&mut state, &host, &plan, deadline).await {
            Ok(prepared) => prepared,
            Err(_) => {
                // This young rule spoils some valid plans. Without it they only read more.
                state
                    .config_mut()
                    .options_mut()
                    .optimizer
                    .enable_leaf_expression_pushdown = false;
                self.prepare(&mut state, &host, &plan, deadline).await?
            }
        };
        let (schema, context) = (physical.schema(), state.task_ctx());
        let stream = match host.runtime_for(expected.rows) {
            Some(runtime) => execute_on(&runtime, physical, context),
            None => execute_stream(physical, context)?,
        };
        Ok(Batches {
            schema,
            stream: stream.err_into().boxed(),
        })
    }

    async fn prepare(
        &self,
        state: &mut SessionState,
        host: &Arc<dyn Host>,
        plan: &LogicalPlan,
        deadline: Instant,
    ) -> Result<(Arc<dyn ExecutionPlan>, Expected)> {
        let optimized = guard::optimize(state, plan, deadline)?;
        let meter = guard::Meter::new(&self.working_memory, deadline);
        let optimized = guard::meter(optimized, state, &meter)?;
        let (lowered, expected) =
            lower::lower(optimized, host, self.cores, state.execution_props())?;
        let partitions = ((expected.rows + expected.states) / ROWS_PER_PARTITION)
            .clamp(1, self.cores.min(8) as u64);
        state.config_mut().options_mut().execution.target_partitions = partitions as usize;
        let lowered = interrupt::check_deadline_in_joins(lowered, deadline)?;
        let physical = state
            .query_planner()
            .create_physical_plan(&lowered, state)
            .await?;
        let physical = interrupt::yield_after_joins(physical)?;
        Ok((guard::tap_operators(physical, &meter)?, expected))
    }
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
