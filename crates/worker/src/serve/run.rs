//! A dedicated worker's one statement: scans stream in, and the answer streams out.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use arrow::array::RecordBatch;
use chrono::DateTime;
use datafusion::execution::{
    disk_manager::{DiskManagerBuilder, DiskManagerMode},
    runtime_env::RuntimeEnvBuilder,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use nix::sys::statvfs::statvfs;
use parking_lot::Mutex;
use stratum_plan::{ScanRequest, TimeCuts};
use stratum_scan::{Counters, QueryError, Result, SPILL_BYTES_MAX, checked_spills, slices};
use stratum_sql::{Host, Planner};
use stratum_telemetry::span;
use tokio::sync::mpsc;
use tracing::Instrument;

use super::{Node, STACK_BYTES, links, memory::SpillPool};
use crate::{
    pieces::pieces,
    plain,
    protocol::{Ipc, Report, SHARED_BYTES_MAX, Settings, Text},
};

pub(super) fn run(
    node: &Arc<Node>,
    statement: Text,
    how: &Settings,
    shuffle_above_rows: Option<u64>,
) -> Result<Report> {
    let planner = planner(how)?.shuffling_above(shuffle_above_rows);
    on_threads(how, async {
        let host = Arc::new(Streams(node.clone()));
        let now = DateTime::from_timestamp_nanos(statement.now);
        let mut plan = planner
            .plan(host.clone(), &statement.sql, now)
            .instrument(span!("plan"))
            .await?;
        if plan.can_shuffle()
            && let Ok(shuffler) = links::listen(&planner, host, how)
            && plan.survives_encoding(&shuffler)
            && let places @ [_, _, ..] = &node.ask(&Report::Listening)[..]
        {
            links::exit_on_panic();
            let nodes = places.iter().copied().map(links::url_of);
            plan = plan
                .shuffled(&shuffler, links::url_of(0), nodes.collect())
                .await?;
        }
        let mut answer = plan.start()?;
        node.report(&Report::Heading(Ipc::heading(&plain::schema(
            &answer.schema,
        )?)?));
        while let Some(batch) = answer.stream.try_next().await? {
            for slice in slices(batch, SHARED_BYTES_MAX) {
                for piece in pieces(plain::batch(slice)?) {
                    node.report(&Report::Rows(Ipc::of(&[piece?])?));
                }
            }
        }
        Ok(Report::Done)
    })
}

/// Runs tasks of another node's statement, until this process is killed.
pub(super) fn take_part(node: &Arc<Node>, how: &Settings) -> Result<Report> {
    on_threads(how, async {
        links::exit_on_panic();
        links::listen(&planner(how)?, Arc::new(Streams(node.clone())), how)
            .map_err(|error| QueryError::Unavailable(format!("cannot listen: {error}")))?;
        node.report(&Report::Listening);
        std::future::pending().await
    })
}

fn planner(how: &Settings) -> Result<Planner> {
    let operators = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(SpillPool::new(how)))
        .with_disk_manager_builder(disk(how.dir.as_deref()));
    let mut operators = operators.build()?;
    operators.disk_manager = checked_spills(operators.disk_manager);
    let planner = Planner::new(operators.into(), how.threads);
    let planner = if how.is_frugal {
        planner.frugal(how.row_bytes)
    } else {
        planner
    };
    // A sort spills only once it has a second batch.
    Ok(match how.always_spills {
        true => planner.with_batches_of(4),
        false => planner,
    })
}

/// A statement may spill half of what is free as it starts. The rest is for the cache, for other
/// statements, and for a store that shares the disk.
fn disk(dir: Option<&str>) -> DiskManagerBuilder {
    let Some(dir) = dir else {
        return DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled);
    };
    let free_bytes = statvfs(dir).map_or(f64::MAX, |it| {
        it.blocks_available() as f64 * it.fragment_size() as f64
    });
    DiskManagerBuilder::default()
        .with_mode(DiskManagerMode::Directories(vec![dir.into()]))
        .with_max_temp_directory_size(SPILL_BYTES_MAX.min((free_bytes / 2.0) as u64))
}

fn on_threads(how: &Settings, work: impl Future<Output = Result<Report>>) -> Result<Report> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(how.threads)
        // Those that read spilled files have stacks as large.
        .max_blocking_threads(how.threads)
        .thread_stack_size(STACK_BYTES)
        .enable_time()
        .build();
    let runtime = runtime
        .map_err(|error| QueryError::Unavailable(format!("cannot start threads: {error}")))?;
    let outcome = runtime.block_on(work);
    // Shut down, it would cancel its tasks, which other nodes could take for their end.
    std::mem::forget(runtime);
    outcome
}

/// A batch, or at the end the scan's counters.
type Delivery = Result<Ipc, Vec<(String, usize)>>;

/// Where the batches of each open scan go. The queues are bounded by what the node may send.
#[derive(Clone, Default)]
pub(super) struct Scans(Arc<Mutex<HashMap<u64, mpsc::UnboundedSender<Delivery>>>>);

impl Scans {
    pub fn deliver(&self, scan: u64, delivery: Delivery) {
        if let Some(queue) = self.0.lock().get(&scan) {
            let _ = queue.send(delivery);
        }
    }
}

struct Streams(Arc<Node>);

/// Stops the scan when dropped.
struct OpenScan {
    node: Arc<Node>,
    scan: u64,
    queue: mpsc::UnboundedReceiver<Delivery>,
    counters: Arc<Counters>,
}

impl OpenScan {
    fn start(node: Arc<Node>, request: &ScanRequest, counters: Arc<Counters>) -> Self {
        static OPENED: AtomicU64 = AtomicU64::new(0);
        let (scan, (sender, queue)) = (OPENED.fetch_add(1, Relaxed), mpsc::unbounded_channel());
        node.scans.0.lock().insert(scan, sender);
        node.report(&Report::Scan {
            scan,
            request: request.encode().into(),
        });
        Self {
            node,
            scan,
            queue,
            counters,
        }
    }

    async fn next(mut self) -> Result<Option<(Vec<RecordBatch>, Self)>> {
        match self
            .queue
            .recv()
            .await
            .expect("the sender is kept until this is dropped")
        {
            Ok(rows) => {
                self.node.report(&Report::More(self.scan));
                Ok(Some((rows.batches()?, self)))
            }
            Err(counts) => {
                self.counters.add(&counts);
                Ok(None)
            }
        }
    }
}

impl Drop for OpenScan {
    fn drop(&mut self) {
        self.node.scans.0.lock().remove(&self.scan);
        self.node.report(&Report::Stop(self.scan));
    }
}

impl Host for Streams {
    fn needs_every_row(&self) {
        self.0.report(&Report::NeedsEveryRow);
    }

    fn scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let node = self.0.clone();
        let open = async move {
            stream::try_unfold(OpenScan::start(node, &request, counters), OpenScan::next)
        };
        stream::once(open)
            .flatten()
            .map_ok(|batches| stream::iter(batches).map(Ok))
            .try_flatten()
            .boxed()
    }

    fn rows_expected(&self, request: &ScanRequest) -> u64 {
        self.0.estimate(request)
    }

    fn time_cuts(&self, request: &ScanRequest) -> TimeCuts {
        TimeCuts(self.0.ask(&Report::Cut(request.encode().into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_cannot_fill_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let allowed = disk(dir.path().to_str()).build().unwrap();
        let whole = statvfs(dir.path()).unwrap();
        let half = whole.blocks() as f64 * whole.fragment_size() as f64 / 2.0;
        assert!(allowed.max_temp_directory_size() as f64 <= half);
    }

    #[test]
    fn a_statement_that_finds_no_room_to_spill_may_be_tried_again() {
        let dir = tempfile::tempdir().unwrap();
        let full = disk(dir.path().to_str()).with_max_temp_directory_size(0);
        let file = Arc::new(full.build().unwrap()).create_tmp_file("a test");
        let written = file.unwrap().open_writer().unwrap().write_all(b"a");
        let in_worker = QueryError::from(arrow::error::ArrowError::from(written.unwrap_err()));
        let Report::Failed(failure) = Report::from(in_worker) else {
            panic!("it was taken for a lack of memory");
        };
        let in_node = QueryError::from(failure);
        assert!(in_node.is_retryable(), "{in_node}");
    }
}
