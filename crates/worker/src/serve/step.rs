//! A shared worker's step: runs a statement until it has its answer, or waits only for scans.
//!
//! Each statement has a runtime of its own, on the worker's one thread. A statement that waits is
//! kept with its runtime, which nothing drives meanwhile, so it takes no time from the next.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use arrow::array::RecordBatch;
use bytes::Bytes;
use chrono::DateTime;
use datafusion::execution::{
    disk_manager::{DiskManagerBuilder, DiskManagerMode},
    runtime_env::RuntimeEnvBuilder,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use stratum_plan::ScanRequest;
use stratum_scan::{Batches, Counters, QueryError, Result, bytes_of, unshared};
use stratum_sql::{Host, Planner};
use stratum_telemetry::span;
use tokio::{
    runtime::Runtime,
    sync::{Notify, watch},
};
use tracing::Instrument;

use super::Node;
use crate::{
    plain,
    protocol::{Ipc, Report, SHARED_BYTES_MAX, Scanned, Text},
};

/// A statement that has been dropped from these is planned again.
const WAITING_MAX: usize = 128;
/// The worker is not told of those that ended elsewhere. After so long, planning again costs
/// little.
const WAITING_TIME_MAX: Duration = Duration::from_secs(5);
/// For the operators of all that a worker holds.
const POOL_BYTES: usize = 32 << 20;

static PLANNER: LazyLock<Planner> = LazyLock::new(|| {
    let no_disk = DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_limit(POOL_BYTES, 1.0)
        .with_disk_manager_builder(no_disk);
    Planner::new(runtime.build_arc().expect("it touches no disk"), 1)
});

/// The statements that wait for scans, oldest first.
#[derive(Default)]
pub(super) struct Steps(VecDeque<Started>);

struct Started {
    id: u64,
    since: Instant,
    answer: Batches,
    /// What `answer` has yielded, after a batch with no rows.
    rows: Vec<RecordBatch>,
    host: Arc<Results>,
    /// Notified when no task of `runtime` can go on.
    idle: Arc<Notify>,
    runtime: Runtime,
}

impl Steps {
    pub fn step(
        &mut self,
        node: &Arc<Node>,
        statement: Text,
        results: Vec<Scanned>,
    ) -> Result<Report> {
        let waiting = self.0.iter().position(|it| it.id == statement.id);
        let mut started = match waiting.and_then(|at| self.0.remove(at)) {
            Some(started) => started,
            None => Started::plan(node, statement)?,
        };
        self.0.retain(|it| it.since.elapsed() < WAITING_TIME_MAX);
        let results = results.into_iter().map(|it| (it.request.clone(), it));
        started
            .host
            .known
            .send_modify(|known| known.extend(results));
        // What those that wait are holding may be why it failed, and would be why the next did.
        let report = started.advance().inspect_err(|error| {
            if matches!(error, QueryError::Overloaded(_)) {
                self.0.clear()
            }
        })?;
        if matches!(report, Report::Needs { .. }) {
            self.0.push_back(started);
            self.0.drain(..self.0.len().saturating_sub(WAITING_MAX));
        }
        Ok(report)
    }
}

impl Started {
    fn plan(node: &Arc<Node>, statement: Text) -> Result<Self> {
        let idle = Arc::new(Notify::new());
        let on_idle = idle.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .on_thread_park(move || on_idle.notify_waiters())
            .build();
        let runtime = runtime.map_err(|error| QueryError::Internal(error.to_string()))?;
        let host = Arc::new(Results {
            node: node.clone(),
            estimates: Mutex::new(statement.estimates.into()),
            known: Default::default(),
            asked_for: Default::default(),
        });
        let now = DateTime::from_timestamp_nanos(statement.now);
        let plan = runtime.block_on(
            PLANNER
                .plan(host.clone(), &statement.sql, now)
                .instrument(span!("plan")),
        )?;
        let answer = runtime.block_on(async { plan.start() })?;
        let rows = vec![RecordBatch::new_empty(plain::schema(&answer.schema)?)];
        Ok(Self {
            id: statement.id,
            since: Instant::now(),
            answer,
            rows,
            host,
            idle,
            runtime,
        })
    }

    fn advance(&mut self) -> Result<Report> {
        self.runtime.block_on(async {
            let mut bytes: usize = self.rows.iter().map(bytes_of).sum();
            loop {
                let batch = tokio::select! {
                    biased;
                    batch = self.answer.stream.try_next() => batch?,
                    () = self.idle.notified() => match self.host.missing() {
                        requests if requests.is_empty() => continue,
                        requests => return Ok(Report::Needs { heading: Ipc::of(&self.rows[..1])?, requests }),
                    },
                };
                let Some(batch) = batch else { return Ok(Report::Answer(Ipc::of(&self.rows)?)) };
                if bytes_of(&batch) > SHARED_BYTES_MAX { return Ok(Report::OutOfMemory); }
                let batch = plain::batch(batch)?;
                bytes += bytes_of(&batch);
                if bytes > SHARED_BYTES_MAX { return Ok(Report::OutOfMemory); }
                self.rows.push(unshared(&batch)?);
            }
        })
    }
}

/// Serves scans from the results that the node has sent, and notes those that it has not.
struct Results {
    node: Arc<Node>,
    estimates: Mutex<VecDeque<u64>>,
    known: watch::Sender<HashMap<Bytes, Scanned>>,
    asked_for: Mutex<Vec<Bytes>>,
}

impl Results {
    fn missing(&self) -> Vec<Bytes> {
        let mut requests = self.asked_for.lock();
        requests.retain(|request| !self.known.borrow().contains_key(request));
        requests.clone()
    }
}

impl Host for Results {
    fn needs_every_row(&self) {
        self.node.report(&Report::NeedsEveryRow);
    }

    fn scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (request, mut known) = (Bytes::from(request.encode()), self.known.subscribe());
        let mut asked_for = self.asked_for.lock();
        if !asked_for.contains(&request) {
            asked_for.push(request.clone());
        }
        let batches = async move {
            let known = known.wait_for(|known| known.contains_key(&request)).await;
            let scanned = known.map_err(|_| QueryError::Deadline)?[&request].clone();
            counters.add(&scanned.counters);
            Result::<_>::Ok(stream::iter(scanned.rows.batches()?).map(Ok))
        };
        stream::once(batches).try_flatten().boxed()
    }

    /// A statement is planned the same way each time, and so asks in the same order.
    fn rows_expected(&self, request: &ScanRequest) -> u64 {
        let known = self.estimates.lock().pop_front();
        known.unwrap_or_else(|| self.node.estimate(request))
    }
}
