//! A small node to attack, and DataFusion alone to compare it with.

use std::{panic::AssertUnwindSafe, time::Duration};

use arrow::{array::RecordBatch, util::display::ArrayFormatter};
use datafusion::{
    execution::SessionState,
    prelude::{DataFrame, SessionContext},
};
use futures::FutureExt;
use stratum_model::{Signal, Tenant};
use tokio::runtime::Runtime;

use crate::{
    Config, Engine, QueryError, SqlRequest,
    tests::fixture::{Fixture, config, lines, workers},
};

/// Of a node with `--memory 512MiB`, all that queries may use at their worst.
pub const BYTES_MAX: usize = 320 << 20;
/// The part of that which the node itself may use.
pub const NODE_BYTES_MAX: usize = 64 << 20;

/// The engine of a small node, on one thread so that all its memory is counted, and its workers.
pub struct Target {
    runtime: Runtime,
    pub fixture: Fixture,
}

impl Target {
    pub fn with(test: impl FnOnce(&Self) + Send) {
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            let fixture = runtime.block_on(async {
                let mut fixture = Fixture::new(1).await;
                fixture.flush(Signal::Logs, 1000, 0..60, 100).await;
                let config = Config {
                    memory: crate::Budgets::of(80 << 20),
                    cache_bytes: 8 << 20,
                    cores: 1,
                    workers: Some(stratum_worker::Config {
                        workers_bytes_max: BYTES_MAX - NODE_BYTES_MAX,
                        ..workers()
                    }),
                    ..config()
                };
                Fixture {
                    engine: Engine::new(fixture.catalog.clone(), fixture.store.clone(), config),
                    ..fixture
                }
            });
            test(&Self { runtime, fixture });
        };
        let thread = std::thread::Builder::new().stack_size(16 << 20);
        std::thread::scope(|scope| thread.spawn_scoped(scope, run).unwrap().join().unwrap());
    }

    pub fn ask(&self, sql: &str, timeout: Duration) -> Result<Vec<RecordBatch>, QueryError> {
        let request = SqlRequest {
            timeout,
            ..Fixture::request(sql)
        };
        Ok(self
            .runtime
            .block_on(self.fixture.engine.sql(&Tenant::default(), request))?
            .value
            .batches)
    }

    /// Whether DataFusion alone finds its names and types in order. Nothing is computed.
    pub fn is_valid(&self, plain: &SessionState, sql: &str) -> bool {
        let plan = self.runtime.block_on(plain.create_logical_plan(sql));
        plan.and_then(|plan| {
            plain
                .analyzer()
                .execute_and_check(plan, plain.config_options(), |_, _| {})
        })
        .is_ok()
    }

    /// Why DataFusion alone refuses it, if it does.
    pub fn refusal(&self, plain: &SessionContext, sql: &str) -> Option<QueryError> {
        self.collect(plain, sql)?.err().map(QueryError::from)
    }

    /// `None` if it panics.
    fn collect(
        &self,
        plain: &SessionContext,
        sql: &str,
    ) -> Option<datafusion::error::Result<Vec<RecordBatch>>> {
        let answer = AssertUnwindSafe(async { plain.sql(sql).await?.collect().await });
        stratum_fuzz::uncounted(|| self.runtime.block_on(answer.catch_unwind()).ok())
    }

    /// Whether `given` is not what DataFusion alone answers only because our dialect means something
    /// else. It must then be what DataFusion makes of that meaning, without our optimiser or scans. And
    /// unless the statement has a construct that the dialect corrects, only names may differ.
    pub fn differs_by_dialect(
        &self,
        plain: &SessionContext,
        sql: &str,
        given: &[RecordBatch],
    ) -> bool {
        // Only PostgreSQL can say what these mean. The test that asks it reads the same list.
        const CORRECTED: &str = include_str!("corrected_constructs.txt");
        let mut state = stratum_sql::with_dialect(plain.state().into()).build();
        stratum_sql::register_functions(&mut state).unwrap();
        let meant = stratum_fuzz::uncounted(|| {
            self.runtime.block_on(async {
                let plan = stratum_sql::logical_plan(&state, sql).await.ok()?;
                DataFrame::new(state, plan).collect().await.ok()
            })
        });
        meant.is_some_and(|meant| with_heading(&meant) == with_heading(given))
            && (CORRECTED.lines().any(|it| sql.contains(it)) || self.gives(plain, sql, given))
    }

    /// Whether DataFusion alone answers so, once it is told in its own words what we mean.
    pub fn is_as_if_restated(
        &self,
        plain: &SessionContext,
        sql: &str,
        given: &[RecordBatch],
    ) -> bool {
        const MEANINGS: [(&str, &str); 2] = [
            ("from_unixtime(", "to_timestamp("),
            (
                "(l)::text",
                "('{' || array_to_string(l, ',', 'NULL') || '}')::text",
            ),
        ];
        let restated = MEANINGS
            .iter()
            .fold(sql.to_owned(), |sql, it| sql.replace(it.0, it.1));
        restated != sql && self.gives(plain, &restated, given)
    }

    /// Whether DataFusion alone answers with these rows and types, under whatever names.
    fn gives(&self, plain: &SessionContext, sql: &str, given: &[RecordBatch]) -> bool {
        let columns = given.first().map_or(0, RecordBatch::num_columns);
        let (given, alone) = (
            with_heading(given),
            self.expected(plain, sql).unwrap_or_default(),
        );
        let is_alike =
            |at: usize| given[at] == alone[at] || at < 2 * columns && at.is_multiple_of(2);
        given.len() == alone.len() && (0..given.len()).all(is_alike)
    }

    /// What DataFusion alone answers, as `with_heading` writes it.
    pub fn expected(&self, plain: &SessionContext, sql: &str) -> Option<Vec<String>> {
        stratum_fuzz::uncounted(|| Some(with_heading(&self.collect(plain, sql)?.ok()?)))
    }
}

/// The names and types of the columns, if there are rows, and then the rows in order of their text.
pub fn with_heading(batches: &[RecordBatch]) -> Vec<String> {
    let schema = batches
        .iter()
        .find(|batch| batch.num_rows() > 0)
        .map(RecordBatch::schema_ref);
    let fields = schema.into_iter().flat_map(|schema| schema.fields());
    let heading = fields.flat_map(|field| [field.name().clone(), field.data_type().to_string()]);
    // A type can name a time zone that there is not, and then the rows have no text.
    let mut columns = batches.iter().flat_map(|batch| batch.columns());
    let has_text =
        columns.all(|column| ArrayFormatter::try_new(column, &Default::default()).is_ok());
    heading
        .chain(sorted_lines(if has_text { batches } else { &[] }))
        .collect()
}

pub fn sorted_lines(batches: &[RecordBatch]) -> Vec<String> {
    let mut lines = lines(batches);
    lines.sort();
    lines
}
