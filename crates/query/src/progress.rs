//! Answers so far, for a query that is still scanning.
//!
//! 1. The query runs as ever, under [`Watch::Record`]. Each of its scans leaves a copy of its
//!    partial results in a [`Progress`].
//! 2. To see how it stands, the same query is asked again under [`Watch::Preview`]. Each scan then
//!    reads nothing, and yields what its twin has yielded so far.
//!
//! So whatever is made of scans has previews, any SQL included, and nothing that is made of them
//! needs to be incremental.
//!
//! Invariant: the exact answer never depends on a recording. One that is too large, or that finds no
//! memory, only stops growing.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::array::RecordBatch;
use chrono::{DateTime, Utc};
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use parking_lot::Mutex;
use stratum_model::Nanos;
use stratum_plan::ScanRequest;
use stratum_scan::{Execution, Result, condense};
use tokio::time::Instant;

/// Of one scan. At this size it is condensed, and if that does not halve it, it stops growing. 200
/// people's recordings must leave most of a node's memory to their queries.
const RECORDED_BYTES_MAX: usize = 4 << 20;
/// Only the exact answer has got all the way.
const SHARE_MAX: f64 = 0.99;

/// What the queries of one answer have found so far.
#[derive(Default)]
pub struct Progress {
    now: OnceLock<DateTime<Utc>>,
    end: OnceLock<Option<Nanos>>,
    queries: Mutex<Vec<Arc<RecordedQuery>>>,
    /// The most that a preview has reported. The rows that are left can grow, when another scan
    /// starts.
    share: Mutex<f64>,
    /// Its queries have started again, and are not yet as far as the last preview.
    is_behind: AtomicBool,
}

/// A query's part in a progressive answer.
#[derive(Clone)]
pub enum Watch {
    /// It is the real one, and keeps its partial results.
    Record(Arc<Progress>),
    /// It answers from those, at once, and is marked partial.
    Preview(Arc<Progress>),
}

pub(crate) struct RecordedQuery {
    /// What was asked, by which its preview finds it.
    text: String,
    pub query: Arc<Execution>,
    started: Instant,
    scans: Mutex<Vec<Arc<RecordedScan>>>,
    /// Only of a query whose rows do not tell its progress, as when it goes piece by piece.
    share_of_range: Mutex<Option<f64>>,
}

struct RecordedScan {
    request: ScanRequest,
    memory: MemoryReservation,
    batches: Mutex<Vec<RecordBatch>>,
    /// Alive for as long as the scan's stream is.
    is_running: Weak<()>,
}

impl Progress {
    /// Whether a preview could differ from the last. If not, the query has yet to start, or is
    /// working out its answer, which a preview would only do again, or has started again and would show less.
    pub fn is_scanning(&self) -> bool {
        if self.is_behind.load(Relaxed) && self.share_searched() < *self.share.lock() {
            return false;
        }
        self.is_behind.store(false, Relaxed);
        let is_running = |scan: &Arc<RecordedScan>| scan.is_running.strong_count() > 0;
        self.queries
            .lock()
            .iter()
            .any(|query| query.scans.lock().iter().any(is_running))
    }

    /// From now on the query has previews.
    pub(crate) fn show(&self, query: Arc<RecordedQuery>) {
        self.queries.lock().push(query);
    }

    /// The query that asked this, and how long ago. If none has yet, one that has found nothing.
    pub(crate) fn find(&self, text: &str) -> Option<(Arc<RecordedQuery>, Duration)> {
        let queries = self.queries.lock();
        if let Some(found) = queries.iter().find(|query| query.text == text) {
            return Some((found.clone(), found.started.elapsed()));
        }
        let Execution {
            resources,
            tenant,
            snapshot,
            deadline,
            ..
        } = &*queries.last()?.query;
        let query = Execution::new(
            resources.clone(),
            tenant.clone(),
            snapshot.clone(),
            *deadline,
            None,
        );
        Some((
            RecordedQuery::new(text, query.into(), Instant::now()),
            Duration::ZERO,
        ))
    }

    /// As a preview reports it, which is never less than before.
    pub(crate) fn share(&self) -> f64 {
        let (searched, mut share) = (self.share_searched(), self.share.lock());
        *share = share.max(searched).min(SHARE_MAX);
        *share
    }

    /// Of the rows that nothing cheaper could rule out, the share that has been searched.
    fn share_searched(&self) -> f64 {
        let (mut searched, mut all, mut of_range) = (0.0, 0.0, None);
        for recorded in self.queries.lock().iter() {
            of_range = *recorded.share_of_range.lock();
            if of_range.is_none() {
                let coverage = recorded.query.coverage();
                searched += coverage.rows_searched as f64;
                all += coverage.rows_searched as f64 + coverage.rows_left as f64;
            }
        }
        of_range.unwrap_or(searched / all.max(1.0))
    }
}

impl Watch {
    /// For a request that has failed. A real one may start again, and what it had found is forgotten.
    /// A preview is not worth that.
    pub fn start_again(&self) -> bool {
        if let Self::Record(progress) = self {
            progress.queries.lock().clear();
            progress.is_behind.store(true, Relaxed);
        }
        matches!(self, Self::Record(_))
    }

    /// The first `now` that any of the answer's queries saw, so that all ask the same.
    pub fn now(&self, now: DateTime<Utc>) -> DateTime<Utc> {
        let (Self::Record(progress) | Self::Preview(progress)) = self;
        *progress.now.get_or_init(|| now)
    }

    /// Likewise the first [`crate::Engine::cheap_end`].
    pub fn end(&self, end: Option<Nanos>) -> Option<Nanos> {
        let (Self::Record(progress) | Self::Preview(progress)) = self;
        *progress.end.get_or_init(|| end)
    }
}

impl RecordedQuery {
    pub fn new(text: &str, query: Arc<Execution>, started: Instant) -> Arc<Self> {
        Arc::new(Self {
            text: text.to_owned(),
            query,
            started,
            scans: Mutex::default(),
            share_of_range: Mutex::default(),
        })
    }

    pub fn set_share_of_range(&self, share: f64) {
        *self.share_of_range.lock() = Some(share);
    }

    /// Passes on a scan's partial results, and keeps them.
    pub fn keep(
        &self,
        request: ScanRequest,
        partial_results: BoxStream<'static, Result<RecordBatch>>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let mut scans = self.scans.lock();
        // A recursive query scans the same again and again.
        if scans.iter().any(|scan| scan.request == request) {
            return partial_results;
        }
        let (query, running) = (self.query.clone(), Arc::new(()));
        let scan = Arc::new(RecordedScan {
            request,
            memory: query.reserve("progress"),
            batches: Mutex::default(),
            is_running: Arc::downgrade(&running),
        });
        scans.push(scan.clone());
        let state = (partial_results, scan, query, running, true);
        let next = |(mut batches, scan, query, running, is_growing): (
            BoxStream<'static, _>,
            Arc<RecordedScan>,
            Arc<Execution>,
            _,
            bool,
        )| async move {
            let Some(batch) = batches.try_next().await? else {
                return Ok(None);
            };
            let is_growing = is_growing && scan.add(&batch, &query).await;
            Ok(Some((batch, (batches, scan, query, running, is_growing))))
        };
        stream::try_unfold(state, next).boxed()
    }

    /// What the scan of this request has yielded so far.
    pub fn replay(&self, request: &ScanRequest) -> BoxStream<'static, Result<RecordBatch>> {
        let scan = self
            .scans
            .lock()
            .iter()
            .find(|scan| scan.request == *request)
            .cloned();
        stream::iter(
            scan.map(|scan| scan.batches.lock().clone())
                .unwrap_or_default(),
        )
        .map(Ok)
        .boxed()
    }
}

impl RecordedScan {
    /// Returns whether there is room for more.
    async fn add(&self, batch: &RecordBatch, query: &Execution) -> bool {
        if self.memory.try_grow(batch.get_array_memory_size()).is_err() {
            return false;
        }
        self.batches.lock().push(batch.clone());
        if self.memory.size() <= RECORDED_BYTES_MAX {
            return true;
        }
        let batches = self.batches.lock().clone();
        let Ok(condensed) = condense(query, &self.request, batches).await else {
            return false;
        };
        let bytes = condensed
            .iter()
            .map(RecordBatch::get_array_memory_size)
            .sum();
        if bytes < self.memory.size() {
            self.memory.resize(bytes);
            *self.batches.lock() = condensed;
        }
        bytes <= RECORDED_BYTES_MAX / 2
    }
}

impl std::fmt::Debug for Watch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(if matches!(self, Self::Record(_)) {
            "Record"
        } else {
            "Preview"
        })
    }
}
