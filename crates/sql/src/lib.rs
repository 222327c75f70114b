//! SQL, by DataFusion, down to the tables.
//!
//! 1. The statement is parsed (`parse`) and optimised. `dialect` corrects
//!    or refuses what DataFusion would answer wrongly.
//! 2. `lower` finds each table, with the filters and projections above it (`pipeline`), and any
//!    `ORDER BY time LIMIT`, `GROUP BY` or join on `trace_id` above those.
//! 3. `split` divides that into a `ScanRequest` and a remainder, by what `pushdown` can translate.
//! 4. A `leaf` takes its place in the plan. It gives the request to the [`Host`], and works out the
//!    remainder over the batches that come back. DataFusion does the rest.
//!
//! `shuffle` can then spread the plan over several nodes.
//!
//! This crate reads no data and knows no tenant. Only requests go out, and Arrow batches come in.
//! It puts no bound on a statement's time, memory or stack, so a node runs it in a worker process.

mod buffers;
mod extract;
mod has_token;
mod host;
mod leaf;
mod lower;
mod negation;
mod parse;
mod pipeline;
mod pushdown;
mod regexp_like;
mod roles;
mod shuffle;
mod split;
mod ties;
mod windows;

use std::{ops::RangeInclusive, sync::Arc};

use chrono::{DateTime, Utc};
use datafusion::{
    execution::{
        FunctionRegistry, SessionState, SessionStateBuilder, SessionStateDefaults,
        context::{SessionConfig, SessionContext},
        runtime_env::RuntimeEnv,
    },
    logical_expr::{LogicalPlan, ScalarUDF},
    physical_plan::{ExecutionPlan, execute_stream},
};
use futures::{StreamExt, TryStreamExt};
use stratum_dialect as dialect;
pub use stratum_dialect::Grammar;
use stratum_model::Signal;
use stratum_scan::{
    Batches, QueryError, Result, average_function, count_function, max_function, min_function,
    percentile_functions, sum_function,
};

pub use self::{
    extract::functions as extraction_functions,
    has_token::HasToken,
    host::Host,
    parse::plan as logical_plan,
    roles::ROLES_KEY,
    shuffle::{Channels, Shuffler},
};
use self::{leaf::AggregateInLeaf, pipeline::SignalTable, shuffle::MayShuffle};

/// Fewer rows are done sooner on one thread than they can be dealt out to several.
const ROWS_PER_PARTITION: u64 = 1_000_000;

/// A sort holds a few batches of each file that it merges, and counts a batch in rows.
const FRUGAL_BATCH_BYTES: usize = 2 << 20;

/// Plans and runs statements.
pub struct Planner {
    /// How many a plan may have.
    partitions: RangeInclusive<usize>,
    cores: usize,
    shuffle_above_rows: Option<u64>,
    /// Cloned for each query. Its tables are only schemas, so it holds nothing of any tenant.
    state: SessionState,
}

impl Planner {
    /// Operators charge `runtime`'s pool.
    pub fn new(runtime: Arc<RuntimeEnv>, cores: usize) -> Self {
        let mut config = SessionConfig::new().with_information_schema(true);
        config.options_mut().execution.time_zone = Some("UTC".into());
        // See `dialect::ordered_input`.
        config
            .options_mut()
            .sql_parser
            .enable_subquery_sort_elimination = false;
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
        let state = with_dialect(SessionStateBuilder::new_with_default_features())
            .with_config(config)
            .with_runtime_env(runtime)
            .with_optimizer_rules(dialect::optimizer_rules())
            .with_physical_optimizer_rules(rules);
        let mut context = SessionContext::new_with_state(state.build());
        register_functions(&mut context).expect("a session takes any function");
        for signal in Signal::ALL {
            context
                .register_table(signal.name(), Arc::new(SignalTable::new(signal)))
                .expect("the name is free");
        }
        Self {
            state: context.state(),
            partitions: 1..=cores,
            cores,
            shuffle_above_rows: None,
        }
    }

    /// Plans for little memory and not for speed: joins sort their inputs, which can spill. `row_bytes` is
    /// how long the scans' rows are known to be, or 0.
    pub fn frugal(mut self, row_bytes: usize) -> Self {
        let options = self.state.config_mut().options_mut();
        options.optimizer.prefer_hash_join = false;
        // It would join batches and cut them up again, and count the whole for each piece.
        options.execution.sort_in_place_threshold_bytes = 0;
        // DataFusion makes such joins only of inputs that it partitions.
        Self {
            partitions: 2..=(*self.partitions.end()).clamp(2, 4),
            ..self.with_batches_of((FRUGAL_BATCH_BYTES / row_bytes.max(1)).clamp(1, 1024))
        }
    }

    /// Has operators hand on at most so many rows at a time.
    pub fn with_batches_of(mut self, rows: usize) -> Self {
        let options = self.state.config_mut().options_mut();
        options
            .set("datafusion.execution.batch_size", &rows.to_string())
            .expect("it is an option");
        self
    }

    /// Plans statements that hand on so many rows, or more, in a way that can be shuffled.
    pub fn shuffling_above(self, rows: Option<u64>) -> Self {
        Self {
            shuffle_above_rows: rows,
            ..self
        }
    }

    /// Plans the statement, with `now` for its `now()`.
    pub async fn plan(&self, host: Arc<dyn Host>, sql: &str, now: DateTime<Utc>) -> Result<Plan> {
        let mut state = self.state.clone();
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = Some(now);
        let plan = parse::plan(&state, sql).await.map_err(name_fault)?;
        let physical = match self.prepare(&mut state, &host, &plan).await {
            Ok(physical) => physical,
            Err(_) => {
                dialect::check_decorrelated(&plan)?;
                state = SessionStateBuilder::from(state)
                    .with_optimizer_rules(dialect::cautious_rules())
                    .build();
                let retried = self.prepare(&mut state, &host, &plan).await;
                retried.map_err(name_fault)?
            }
        };
        Ok(Plan {
            physical,
            state,
            roles: roles::roles(&plan),
        })
    }

    async fn prepare(
        &self,
        state: &mut SessionState,
        host: &Arc<dyn Host>,
        plan: &LogicalPlan,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let optimised = state.optimize(plan)?;
        if negation::rests_on_absence(&optimised)? {
            host.needs_every_row();
        }
        let (lowered, expected) = lower::lower(
            buffers::bound(optimised)?,
            host,
            self.cores,
            self.shuffle_above_rows.is_some(),
            state.execution_props(),
        )?;
        let (rows, (least, most)) = (
            expected.rows + expected.states,
            self.partitions.clone().into_inner(),
        );
        let mut partitions = ((rows / ROWS_PER_PARTITION) as usize).clamp(least, most);
        if self.shuffle_above_rows.is_some_and(|least| rows >= least) && !expected.needs_one_node {
            state.config_mut().set_extension(Arc::new(MayShuffle));
            partitions = partitions.max(2);
        }
        state.config_mut().options_mut().execution.target_partitions = partitions;
        Ok(state
            .query_planner()
            .create_physical_plan(&dialect::shrink_patterns(lowered)?, state)
            .await?)
    }
}

/// For a statement that cannot be planned: names the construct, if DataFusion's words for the fault are known.
fn name_fault(error: QueryError) -> QueryError {
    const FAULTS: [[&str; 3]; 2] = [
        [
            "does not satisfy order requirements",
            "this use of a computed key in a join or an aggregate that must sort by it",
            "work the key out in a subquery, or read fewer rows so that a join need not sort",
        ],
        [
            "Unnest should be rewritten",
            "unnest in this place, such as among the outputs of DISTINCT ON,",
            "put unnest among the outputs of a query of its own",
        ],
    ];
    let text = error.to_string();
    match FAULTS.iter().find(|[words, ..]| text.contains(words)) {
        Some([_, construct, advice]) => dialect::unsupported(construct, advice).into(),
        None => dialect::reword_type_error(&text).map_or(error, QueryError::Invalid),
    }
}

/// A statement that is ready to run.
pub struct Plan {
    physical: Arc<dyn ExecutionPlan>,
    roles: Vec<roles::Role>,
    state: SessionState,
}

impl Plan {
    /// It runs as the answer is read.
    pub fn start(self) -> Result<Batches> {
        Ok(Batches {
            schema: roles::with_roles(self.physical.schema(), &self.roles),
            stream: execute_stream(self.physical, self.state.task_ctx())?
                .err_into()
                .boxed(),
        })
    }
}

/// Has a session plan what a statement means in our dialect. Its optimiser is left as it is.
pub fn with_dialect(session: SessionStateBuilder) -> SessionStateBuilder {
    let mut planners = SessionStateDefaults::default_expr_planners();
    planners.insert(0, Arc::new(dialect::Operators));
    let relations = dialect::Relations {
        keeps_true_dependencies: false,
    };
    session
        .with_expr_planners(planners)
        .with_relation_planners(vec![Arc::new(relations)])
        .with_analyzer_rules(dialect::analyzer_rules())
        .with_query_planner(Arc::new(dialect::PlanOnce))
}

/// Ours, some of which take the place of DataFusion's.
pub fn register_functions(registry: &mut dyn FunctionRegistry) -> datafusion::common::Result<()> {
    dialect::register_json(registry)?;
    for function in dialect::named_functions() {
        registry.register_udf(function.into())?;
    }
    for function in extract::functions().chain([ScalarUDF::from(HasToken::default())]) {
        registry.register_udf(function.into())?;
    }
    registry.register_udf(ScalarUDF::from(regexp_like::RegexpLike::default()).into())?;
    for function in [
        count_function(),
        sum_function(),
        min_function(),
        max_function(),
        average_function().into(),
        Arc::new(dialect::ExactPercentile.into()),
    ]
    .into_iter()
    .chain(percentile_functions())
    .chain(dialect::statistics())
    {
        registry.register_udaf(function)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_dialect_knows_each_stored_table() {
        assert_eq!(Signal::ALL.map(Signal::name), dialect::STORED_TABLES);
    }
}
