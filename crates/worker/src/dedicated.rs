//! A worker that has one large statement, or one node's part of it, to itself.
//!
//! The worker opens scans as its operators need them. A task for each sends it batches, a few ahead
//! of what it has taken.

use std::{
    collections::HashMap,
    fs::Permissions,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_scan::{Execution, QueryError, Result};
use stratum_sql::Host;
use tempfile::TempDir;
use tokio::{sync::Semaphore, task::JoinSet};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Pool,
    pacing::pace,
    pieces::pieces,
    process::{Orders, Stopped, Worker},
    protocol::{BATCHES_IN_FLIGHT, Ipc, Order, Report, Settings},
    serve::stack_bytes,
    statement::{HeldScan, Results, checked, is_for_memory, offers_frugal_plan},
};

const THREADS_MAX: usize = 8;
/// Each open scan holds some of the node's memory.
const OPEN_SCANS_MAX: usize = 512;
/// What each thread's operators need to make headway between spills.
const POOL_BYTES_PER_THREAD: usize = 64 << 20;

/// Dropping it kills the worker, stops its scans, and deletes what it has spilled.
pub(crate) struct Dedicated {
    worker: Worker,
    _pacing: AbortOnDropHandle<()>,
    feeders: JoinSet<Result<()>>,
    /// For each open scan, how many more batches may be sent.
    room: HashMap<u64, Arc<Semaphore>>,
    /// Whether any of its scans has counted distinct values.
    counts_distinct: bool,
    pub sent: Arc<Sent>,
    /// After `worker`, so that it is deleted after that is killed.
    dir: Option<TempDir>,
}

/// What a statement's scans have streamed to its workers.
#[derive(Default)]
pub(crate) struct Sent {
    rows: AtomicUsize,
    bytes: AtomicUsize,
}

impl Sent {
    pub fn bytes_per_row(&self) -> usize {
        self.bytes.load(Relaxed) / self.rows.load(Relaxed).max(1)
    }
}

impl Dedicated {
    /// The worker, and the settings that suit the memory which is free now.
    pub async fn start(pool: &Pool, is_frugal: bool) -> Result<(Self, Settings)> {
        let mut folder = tempfile::Builder::new();
        folder
            .prefix("sql-")
            .permissions(Permissions::from_mode(0o700));
        let dir = folder
            .tempdir_in(&pool.spill_dir)
            .or_else(|_| folder.tempdir())
            .ok();
        // The rest is for what operators hold without counting it.
        let pool_bytes = pool.monitor.available_bytes() / 2;
        let threads = (pool_bytes / POOL_BYTES_PER_THREAD).clamp(1, pool.cores.min(THREADS_MAX));
        let limit = pool.monitor.budget_bytes_max() + stack_bytes(2 * threads);
        let path = dir
            .as_ref()
            .and_then(|it| it.path().to_str())
            .map(str::to_owned);
        let worker = Worker::start(&pool.command, limit, path.clone(), &pool.monitor).await?;
        let dedicated = Self {
            _pacing: AbortOnDropHandle::new(tokio::spawn(pace(worker.process.clone()))),
            worker,
            feeders: JoinSet::new(),
            room: HashMap::new(),
            counts_distinct: false,
            sent: Arc::default(),
            dir,
        };
        let how = Settings {
            threads,
            pool_bytes,
            dir: path,
            is_frugal,
            always_spills: pool.always_spills,
            row_bytes: 0,
        };
        Ok((dedicated, how))
    }

    /// The worker's own folder, unless none could be made.
    pub fn dir(&self) -> Option<&Path> {
        self.dir.as_ref().map(TempDir::path)
    }

    pub async fn send(&self, order: &Order) {
        self.worker.orders.send(order).await;
    }

    /// The next report that is not about a scan. A scan that is in `held` goes on from there.
    pub async fn next_report(
        &mut self,
        query: &Execution,
        host: &dyn Host,
        held: &mut HashMap<Bytes, HeldScan>,
        row_bytes_max: usize,
    ) -> Result<Report, Stopped> {
        let (memory, room) = (query.reserve("a large row"), &mut self.room);
        loop {
            let report = tokio::select! {
                biased;
                error = first_failure(&mut self.feeders) => return Err(match self.counts_distinct && is_for_memory(&error) {
                    true => Stopped::OutOfMemory,
                    false => error.into(),
                }),
                report = self.worker.report(&memory, row_bytes_max) => report?,
            };
            match report {
                Report::Scan { .. } if room.len() == OPEN_SCANS_MAX => {
                    let message = format!(
                        "the SQL is too complex: it reads over {OPEN_SCANS_MAX} tables at once"
                    );
                    return Err(QueryError::Invalid(message).into());
                }
                Report::Scan { scan, request } => {
                    self.counts_distinct |= offers_frugal_plan(&request);
                    let room = room
                        .entry(scan)
                        .or_insert(Semaphore::new(BATCHES_IN_FLIGHT).into());
                    let opened = held
                        .remove(&request)
                        .map_or_else(|| open(host, &request), Ok)?;
                    let feeding = feed(
                        self.worker.orders.clone(),
                        scan,
                        opened,
                        room.clone(),
                        self.sent.clone(),
                    );
                    self.feeders.spawn_on(feeding, &query.account.runtime());
                }
                Report::More(scan) => room
                    .get(&scan)
                    .into_iter()
                    .for_each(|room| room.add_permits(1)),
                Report::Stop(scan) => room.remove(&scan).into_iter().for_each(|room| room.close()),
                Report::NeedsEveryRow => host.needs_every_row(),
                Report::Spans(spans) => stratum_telemetry::forward(&spans),
                other => return Ok(other),
            }
        }
    }
}

fn open(host: &dyn Host, request: &[u8]) -> Result<HeldScan> {
    let counters = Arc::default();
    let results = Results::Coming(host.large_scan(checked(request)?, Arc::clone(&counters)));
    Ok(HeldScan { results, counters })
}

async fn first_failure(feeders: &mut JoinSet<Result<()>>) -> QueryError {
    while let Some(outcome) = feeders.join_next().await {
        if let Err(error) = outcome.unwrap_or_else(|panic| Err(panic.into())) {
            return error;
        }
    }
    std::future::pending().await
}

/// Sends a scan's batches, each when `room` has a permit. Closing `room` stops the scan.
async fn feed(
    orders: Orders,
    scan: u64,
    held: HeldScan,
    room: Arc<Semaphore>,
    sent: Arc<Sent>,
) -> Result<()> {
    let mut batches = match held.results {
        Results::Whole(rows) => stream::iter([Ok(rows)]).boxed(),
        Results::Coming(batches) => batches
            .map_ok(|batch| stream::iter(pieces(batch)))
            .try_flatten()
            .map(move |piece| {
                let piece = piece?;
                sent.rows.fetch_add(piece.num_rows(), Relaxed);
                let rows = Ipc::of(&[piece])?;
                sent.bytes.fetch_add(rows.0.len(), Relaxed);
                Result::<_>::Ok(rows)
            })
            .boxed(),
    };
    loop {
        let Ok(permit) = room.acquire().await else {
            return Ok(());
        };
        permit.forget();
        let rows = tokio::select! {
            rows = batches.try_next() => rows?,
            () = closed(&room) => return Ok(()),
        };
        let Some(rows) = rows else { break };
        orders.send(&Order::Rows { scan, rows }).await;
    }
    let counters = held.counters;
    orders
        .send(&Order::End {
            scan,
            counters: counters.counts(),
        })
        .await;
    Ok(())
}

async fn closed(room: &Semaphore) {
    // It never has so many.
    let _ = room.acquire_many(BATCHES_IN_FLIGHT as u32 + 1).await;
}
