//! One statement's course through the shared workers, as the node drives it.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::array::RecordBatch;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{
    FutureExt, SinkExt, StreamExt, TryStreamExt,
    channel::mpsc,
    future::{ready, try_join_all},
    stream::{self, BoxStream},
};
use stratum_cpu::{Size, turn_for_query};
use stratum_memory::Meter;
use stratum_plan::{Measure, Output, ScanRequest};
use stratum_scan::{
    Batches, Counters, Execution, QueryError, Result, bytes_of, condense, thinned, unshared,
};
use stratum_sql::Host;
use tokio::time::{Instant, sleep};

use crate::{
    Pool,
    monitor::Process,
    plain,
    process::{Stopped, Worker},
    protocol::{Ipc, Order, Report, SHARED_BYTES_MAX, Scanned, Text},
};

/// The processor time of one step. An everyday statement takes a hundredth of it.
const STEP_CPU_MAX: Duration = Duration::from_millis(250);
/// For a worker that has been paused, or whose processor time cannot be read.
const STEP_TIME_MAX: Duration = Duration::from_secs(3);
const STEPS_MAX: usize = 16;
/// A step that needs more scans than this is not an everyday one.
const SCANS_PER_STEP_MAX: usize = 16;
/// Each of a request's columns takes the node memory for every row of a morsel.
const COLUMNS_MAX: usize = 256;

/// SQL to run, and the query that it is part of.
pub struct Statement {
    pub sql: String,
    /// Its `now()`.
    pub now: DateTime<Utc>,
    pub query: Arc<Execution>,
    /// Who asked, within the tenant. People share the workers equally.
    pub person: Arc<str>,
    /// Whether other nodes may run some of its scans, in place of `host`.
    pub is_shareable: bool,
    /// Runs its scans.
    pub host: Arc<dyn Host>,
    /// The most that one row of the answer may take.
    pub row_bytes_max: usize,
}

/// The node's state of a statement, which outlives any worker.
pub(crate) struct Driver {
    pub pool: Arc<Pool>,
    pub statement: Statement,
    pub text: Text,
    /// By request. A dedicated worker takes them over.
    pub scans: HashMap<Bytes, HeldScan>,
    answer: mpsc::Sender<RecordBatch>,
    /// Once rows have been passed on, the statement cannot start again.
    pub has_answered: bool,
}

/// A scan that the node has started for the statement.
pub(crate) struct HeldScan {
    pub results: Results,
    pub counters: Arc<Counters>,
}

pub(crate) enum Results {
    Whole(Ipc),
    /// They are too many to hold. None has been taken from the stream.
    Coming(BoxStream<'static, Result<RecordBatch>>),
}

impl HeldScan {
    pub fn whole(&self) -> Option<&Ipc> {
        if let Results::Whole(rows) = &self.results {
            Some(rows)
        } else {
            None
        }
    }
}

impl Pool {
    /// Plans the statement. It runs as the answer is read, and stops when that is dropped.
    pub async fn start(self: &Arc<Self>, statement: Statement) -> Result<Batches> {
        static STARTED: AtomicU64 = AtomicU64::new(0);
        let text = Text {
            id: STARTED.fetch_add(1, Relaxed),
            sql: statement.sql.clone(),
            now: statement.now.timestamp_nanos_opt().unwrap_or(i64::MAX),
            estimates: Vec::new(),
            traceparent: stratum_telemetry::traceparent(&tracing::Span::current()),
        };
        // With no room in the queue, the driver goes on only when its last batch has been taken.
        let (answer, batches) = mpsc::channel(0);
        let driver = Driver {
            pool: self.clone(),
            statement,
            text,
            scans: HashMap::new(),
            answer,
            has_answered: false,
        };
        let failure = driver
            .drive()
            .into_stream()
            .filter_map(|outcome| ready(outcome.err().map(Err)));
        let receiver_first = |(): &mut ()| stream::PollNext::Left;
        let mut batches =
            stream::select_with_strategy(batches.map(Ok), failure, receiver_first).boxed();
        let heading: RecordBatch = batches
            .try_next()
            .await?
            .ok_or_else(|| out_of_turn("no columns"))?;
        Ok(Batches {
            schema: heading.schema(),
            stream: batches
                .try_filter(|batch| ready(batch.num_rows() > 0))
                .boxed(),
        })
    }
}

pub(crate) fn out_of_turn(what: &str) -> QueryError {
    QueryError::Internal(format!("a worker sent {what}"))
}

impl Driver {
    async fn drive(mut self) -> Result<()> {
        let is_frugal = Meter::current().is_some_and(|it| it.is_frugal());
        let is_forced_out = is_frugal || self.pool.shuffle_above_rows == 0;
        let is_answered = !is_forced_out && self.in_shared_workers().await?;
        let lane = if is_answered { "shared" } else { "dedicated" };
        metrics::counter!("stratum_sql_statements_total", "worker" => lane).increment(1);
        if is_answered {
            Ok(())
        } else {
            self.in_dedicated_workers(is_frugal).await
        }
    }

    pub fn may_shuffle(&self) -> bool {
        self.statement.is_shareable && self.pool.cluster.nodes.lock().len() > 1
    }

    /// Returns whether that was enough.
    async fn in_shared_workers(&mut self) -> Result<bool> {
        let (memory, mut last_worker) = (self.statement.query.reserve("scans for SQL"), None);
        for _ in 0..STEPS_MAX {
            // Most of a wait for the processor is spent here, where a deadline kills no worker.
            drop(turn_for_query(Size::Small).await);
            let mut lease = self.pool.lease(&self.statement, last_worker).await?;
            let process = lease.worker.process.clone();
            let (turn, cpu_time) = (turn_for_query(Size::Small).await, || {
                process.cpu_time().unwrap_or_default()
            });
            let report = tokio::select! {
                biased;
                report = turn.spend(cpu_time, self.step(&mut lease.worker)) => report,
                () = overrun(&process) => return Ok(false),
            };
            let report = match report {
                Ok(report) => report,
                Err(Stopped::Failed(error)) => return Err(error),
                Err(Stopped::OutOfMemory | Stopped::Killed) => return Ok(false),
            };
            last_worker = Some(process.pid);
            self.pool.release(lease);
            let requests = match report {
                Report::Answer(rows) => return self.pass_on(rows).await.map(|()| true),
                Report::Failed(failure) => return Err(failure.into()),
                Report::Needs { heading, requests } if requests.len() <= SCANS_PER_STEP_MAX => {
                    self.pass_on(heading).await?;
                    requests
                }
                _ => return Ok(false),
            };
            let room = SHARED_BYTES_MAX.saturating_sub(memory.size()) / requests.len();
            let has_sets = requests.iter().any(|it| offers_frugal_plan(it));
            let scans = match try_join_all(requests.iter().map(|it| self.hold(it, room))).await {
                Err(error) if has_sets && is_for_memory(&error) => return Ok(false),
                scans => scans?,
            };
            let bytes = scans
                .iter()
                .filter_map(HeldScan::whole)
                .map(|rows| rows.0.len())
                .sum();
            let are_whole = scans.iter().all(|scan| scan.whole().is_some());
            self.scans.extend(requests.into_iter().zip(scans));
            // They are held already, and the number of running queries allows for so much each.
            memory.grow(bytes);
            if !are_whole {
                break;
            }
        }
        Ok(false)
    }

    async fn step(&mut self, worker: &mut Worker) -> Result<Report, Stopped> {
        let result = |(request, scan): (&Bytes, &HeldScan)| {
            Some(Scanned {
                request: request.clone(),
                rows: scan.whole()?.clone(),
                counters: scan.counters.counts(),
            })
        };
        let results = self.scans.iter().filter_map(result).collect();
        worker
            .orders
            .send(&Order::Step {
                statement: self.text.clone(),
                results,
            })
            .await;
        let memory = self.statement.query.reserve("a large row");
        loop {
            match worker.report(&memory, self.statement.row_bytes_max).await? {
                Report::Estimate(request) => {
                    let rows = self.statement.host.rows_expected(&checked(&request)?);
                    self.text.estimates.push(rows);
                    worker.orders.send(&Order::Numbers(vec![rows as i64])).await;
                }
                Report::NeedsEveryRow => self.statement.host.needs_every_row(),
                Report::Spans(spans) => stratum_telemetry::forward(&spans),
                report => return Ok(report),
            }
        }
    }

    /// Runs a scan until it ends, or has yielded more than `room` bytes.
    fn hold(&self, request: &Bytes, room: usize) -> impl Future<Output = Result<HeldScan>> + use<> {
        let (request, host, query) = (
            checked(request),
            self.statement.host.clone(),
            self.statement.query.clone(),
        );
        async move {
            let (request, counters) = (request?, Arc::<Counters>::default());
            let mut rest = thinned(
                &query,
                &request,
                host.scan(request.clone(), counters.clone()),
            );
            let (mut batches, mut bytes) = (Vec::new(), 0);
            while let Some(batch) = rest.try_next().await? {
                bytes += bytes_of(&batch);
                if bytes <= room {
                    batches.push(unshared(&batch)?);
                    continue;
                }
                batches.push(batch);
                // A large scan mostly yields the same groups again and again.
                if matches!(request.output, Output::Groups { .. })
                    && let Ok(condensed) = condense(&query, &request, batches.clone()).await
                {
                    (bytes, batches) = (condensed.iter().map(bytes_of).sum(), condensed);
                }
                if bytes > room / 2 {
                    let results =
                        Results::Coming(stream::iter(batches).map(Ok).chain(rest).boxed());
                    return Ok(HeldScan { results, counters });
                }
                batches = batches.iter().map(unshared).collect::<Result<_>>()?;
            }
            Ok(HeldScan {
                results: Results::Whole(Ipc::of(&batches)?),
                counters,
            })
        }
    }

    /// Gives these rows to whoever reads the answer, and waits until they are taken.
    pub async fn pass_on(&mut self, rows: Ipc) -> Result<()> {
        for batch in rows.batches()? {
            plain::check(batch.schema_ref())?;
            if batch.num_rows() == 1 && bytes_of(&batch) > self.statement.row_bytes_max {
                let message = "a row of the result is too large: select fewer or shorter values";
                return Err(QueryError::TooLarge(message.to_owned()));
            }
            self.has_answered |= batch.num_rows() > 0;
            // The receiver is dropped only with this future.
            let _ = self.answer.send(batch).await;
        }
        Ok(())
    }
}

/// Whether a scan counts distinct values, and so holds their sets in the node's memory. The frugal plan
/// asks for rows instead. The request's meter is told, in case the node stops the whole request.
pub(crate) fn offers_frugal_plan(request: &[u8]) -> bool {
    let is_one = |measure: &Measure| matches!(measure, Measure::CountDistinct(_));
    let has_sets =
        ScanRequest::decode(request).is_ok_and(|it| it.output.parts().1.iter().any(is_one));
    if let Some(meter) = Meter::current().filter(|_| has_sets) {
        meter.offer_frugal_way();
    }
    has_sets
}

pub(crate) fn is_for_memory(error: &QueryError) -> bool {
    matches!(
        error,
        QueryError::Overloaded(_) | QueryError::TooLarge(_) | QueryError::NoRoomToSpill
    )
}

/// A worker's request, if it is within what the node will run.
pub(crate) fn checked(request: &[u8]) -> Result<ScanRequest> {
    let too_complex =
        |why: &dyn std::fmt::Display| QueryError::Invalid(format!("the SQL is too complex: {why}"));
    let request = ScanRequest::decode(request).map_err(|error| too_complex(&error))?;
    if request.output.scalars().count() > COLUMNS_MAX {
        return Err(too_complex(&format_args!(
            "it reads over {COLUMNS_MAX} columns and attributes of one table"
        )));
    }
    Ok(request)
}

/// Returns when a step that begins now has had its time.
async fn overrun(process: &Process) {
    const LOOK: Duration = Duration::from_millis(25);
    let started = Instant::now();
    // Most steps are over by then, and are spared the reading.
    sleep(LOOK).await;
    let before = process.cpu_time();
    let used = || Some(process.cpu_time()?.saturating_sub(before?));
    while started.elapsed() < STEP_TIME_MAX && used().is_none_or(|used| used < STEP_CPU_MAX) {
        sleep(LOOK).await;
    }
}
