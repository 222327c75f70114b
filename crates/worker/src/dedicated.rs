//! A large statement, in a process of its own, as the node drives it.
//!
//! The worker opens scans as its operators need them. A task for each sends it batches, a few ahead
//! of what it has taken. If the worker runs out of memory before any row of the answer has been
//! passed on, the statement is tried once more, with a plan whose every operator can spill.

use std::{collections::HashMap, pin::pin, sync::Arc, task::Poll};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, poll, stream};
use stratum_scan::{QueryError, Result};
use tokio::{sync::Semaphore, task::JoinSet};

use crate::{
    pieces::pieces,
    process::{Orders, Stopped, Worker},
    protocol::{BATCHES_IN_FLIGHT, Ipc, Order, Report, Settings},
    serve::stack_bytes,
    statement::{Driver, HeldScan, Results, checked, out_of_turn},
};

const THREADS_MAX: usize = 8;
/// Each open scan holds some of the node's memory.
const OPEN_SCANS_MAX: usize = 512;
/// What each thread's operators need to make headway between spills.
const POOL_BYTES_PER_THREAD: usize = 64 << 20;

impl Driver {
    pub async fn in_dedicated_worker(&mut self) -> Result<()> {
        let pool = self.pool.clone();
        let tenant = self.statement.query.tenant.clone();
        let mut turn = pin!(pool.dedicated.acquire(tenant.as_str()));
        let _permit = match poll!(&mut turn) {
            Poll::Ready(permit) => permit,
            Poll::Pending => {
                // A scan that stands still holds the batches that it has decoded ahead.
                self.scans.clear();
                turn.await
            }
        };
        let mut outcome = self.run(false).await;
        if let Err(stopped @ (Stopped::TooLarge | Stopped::Killed)) = &outcome
            && !self.has_answered
        {
            outcome = self.run(matches!(stopped, Stopped::TooLarge)).await;
        }
        outcome.map_err(|stopped| match stopped {
            Stopped::TooLarge => QueryError::TooLarge(format!(
                "the query needs more than the {} MiB of memory that SQL has on this node, or is nested too deeply: narrow its time range, simplify it, or raise --memory",
                pool.monitor.budget_bytes_max() >> 20
            )),
            Stopped::Killed => QueryError::Overloaded(
                "the query needs more memory than this node has free: narrow it, or try again".to_owned(),
            ),
            Stopped::Failed(error) => error,
        })
    }

    async fn run(&mut self, is_frugal: bool) -> Result<(), Stopped> {
        let pool = self.pool.clone();
        // Before the worker, so that it is deleted after the worker is killed.
        let spill_dir = tempfile::Builder::new()
            .prefix("sql-")
            .tempdir_in(&pool.spill_dir)
            .or_else(|_| tempfile::tempdir());
        let (available, most) = (
            pool.monitor.available_bytes(),
            pool.monitor.budget_bytes_max(),
        );
        // The rest is for what operators hold without counting it.
        let pool_bytes = available / 2;
        let threads = (pool_bytes / POOL_BYTES_PER_THREAD).clamp(1, pool.cores.min(THREADS_MAX));
        let mut worker = Worker::start(
            &pool.command,
            most + stack_bytes(2 * threads),
            &pool.monitor,
        )
        .await?;
        let spill_to = spill_dir
            .as_ref()
            .ok()
            .and_then(|dir| dir.path().to_str().map(str::to_owned));
        let how = Settings {
            threads,
            pool_bytes,
            spill_dir: spill_to,
            is_frugal,
        };
        worker
            .orders
            .send(&Order::Run {
                statement: self.text.clone(),
                how,
            })
            .await;

        let (mut feeders, mut room) = (JoinSet::new(), HashMap::<u64, Arc<Semaphore>>::new());
        loop {
            let report = tokio::select! {
                biased;
                error = first_failure(&mut feeders) => return Err(error.into()),
                report = self.next_report(&mut worker) => report?,
            };
            match report {
                Report::Rows(rows) => self.pass_on(rows).await?,
                Report::Scan { .. } if room.len() == OPEN_SCANS_MAX => {
                    let message = format!(
                        "the SQL is too complex: it reads over {OPEN_SCANS_MAX} tables at once"
                    );
                    return Err(QueryError::Invalid(message).into());
                }
                Report::Scan { scan, request } => {
                    let room = room
                        .entry(scan)
                        .or_insert(Semaphore::new(BATCHES_IN_FLIGHT).into());
                    let feeding = feed(
                        worker.orders.clone(),
                        scan,
                        self.open(&request)?,
                        room.clone(),
                    );
                    feeders.spawn_on(feeding, &self.statement.query.account.runtime());
                }
                Report::More(scan) => room
                    .get(&scan)
                    .into_iter()
                    .for_each(|room| room.add_permits(1)),
                Report::Stop(scan) => room.remove(&scan).into_iter().for_each(|room| room.close()),
                Report::Done => return Ok(()),
                Report::Failed(failure) => return Err(failure.into()),
                // With more of the memory free, it might have fitted.
                Report::OutOfMemory if is_frugal && available < most / 2 => {
                    return Err(Stopped::Killed);
                }
                Report::OutOfMemory => return Err(Stopped::TooLarge),
                _ => return Err(out_of_turn("the end of a step").into()),
            }
        }
    }

    /// Goes on with a scan that was started for a shared worker, or starts one.
    fn open(&mut self, request: &Bytes) -> Result<HeldScan> {
        if let Some(held) = self.scans.remove(request) {
            return Ok(held);
        }
        let counters = Arc::default();
        let results = Results::Coming(
            self.statement
                .host
                .scan(checked(request)?, Arc::clone(&counters)),
        );
        Ok(HeldScan { results, counters })
    }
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
async fn feed(orders: Orders, scan: u64, held: HeldScan, room: Arc<Semaphore>) -> Result<()> {
    let mut batches = match held.results {
        Results::Whole(rows) => stream::iter([Ok(rows)]).boxed(),
        Results::Coming(batches) => batches
            .map_ok(|batch| stream::iter(pieces(batch)))
            .try_flatten()
            .map(|piece| Ipc::of(&[piece?]))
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
