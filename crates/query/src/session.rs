//! One admitted query's way into its snapshot. Every `ScanRequest` is started here.
//!
//! Invariant: a request is restricted to the rows that may be seen before it is planned. So rollups,
//! summaries, caches and peers see the restriction as a part of its predicate, and need not know of it.

use std::{
    sync::Arc,
    task::{Poll, ready},
};

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use stratum_model::{Kind, TimeRange};
use stratum_plan::{Predicate, ScanRequest, TimeCuts};
use stratum_scan::{
    Batches, Counters, Execution, Pick, QueryError, Resources, Result, Scan, compacted, finish,
    pick_rows,
};
use stratum_sql::Host;

use crate::{
    mutes::MutesMet,
    progress::RecordedQuery,
    standing::Standing,
    visible::{self, Piecewise},
};

/// An answer is held whole, so that a failure can still be reported as one.
const RESULT_BYTES_MAX: usize = 256 << 20;
/// How the refusal of a scan's answer ends, if that is too large. A caller may know better.
pub const SCAN_ADVICE: &str = "narrow the search or its range";

/// An answer that could never fit must not be called an overload, which a client would retry for ever.
pub(crate) fn answer_bytes_max(resources: &Resources) -> usize {
    RESULT_BYTES_MAX.min(resources.memory.bytes_max() / 2)
}

/// A whole answer.
#[derive(Clone, Debug)]
pub struct Table {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    /// Only of a [`Pick`] of a page: more rows follow it.
    pub is_followed: bool,
}

pub(crate) struct Session {
    pub query: Arc<Execution>,
    pub scans: Scans,
    /// The only rows that whoever asks may see.
    pub row_filter: Option<Arc<Predicate>>,
    pub mutes: Arc<MutesMet>,
}

/// What becomes of a request.
pub(crate) enum Scans {
    Run,
    /// It is run, unless it recurs and an earlier result can be topped up.
    Standing(Arc<Standing>),
    /// It is run, and its partial results are kept here too.
    Record(Arc<RecordedQuery>),
    /// It gets those that were kept.
    Replay(Arc<RecordedQuery>),
}

/// Runs the scans by which a query works out its own requests. They have no previews.
pub struct Scanner(Session);

impl Scanner {
    /// The request's whole answer, of the query's snapshot.
    pub async fn answer(&self, request: ScanRequest) -> Result<Table> {
        self.0.answer(request).await
    }
}

impl Session {
    /// One for the same query, and the same rows.
    pub fn scanner(&self) -> Scanner {
        Scanner(Session {
            query: self.query.clone(),
            scans: Scans::Run,
            row_filter: self.row_filter.clone(),
            mutes: self.mutes.clone(),
        })
    }

    /// The same for requests that make up the answer, and so may recur.
    pub fn standing_scanner(&self) -> Scanner {
        let mut scanner = self.scanner();
        if let Scans::Standing(standing) = &self.scans {
            scanner.0.scans = Scans::Standing(standing.clone());
        }
        scanner
    }

    /// The request's whole answer: merged, sorted and cut.
    pub async fn answer(&self, request: ScanRequest) -> Result<Table> {
        self.answer_picking(request, None).await
    }

    /// As [`Self::answer`], or only the rows that `pick` wants.
    pub async fn answer_picking(&self, request: ScanRequest, pick: Option<Pick>) -> Result<Table> {
        let partial_results = self.scan(request.clone(), Arc::default());
        self.finish(&request, pick, partial_results).await
    }

    /// As [`crate::Engine::scan_in_pieces`] describes it.
    pub async fn answer_in_pieces(
        &self,
        whole: ScanRequest,
        pieces: impl FnOnce(Scanner) -> BoxStream<'static, Result<ScanRequest>>,
        pick: Option<Pick>,
    ) -> Result<Table> {
        self.mutes.note(&whole);
        let unwatched = || self.scanner().0;
        let partial_results = match &self.scans {
            Scans::Run | Scans::Standing(_) => {
                unwatched().scan_each(&whole, pieces(self.scanner()), |_| {})
            }
            Scans::Record(recorded) => {
                let (watcher, pieces) = (recorded.clone(), pieces(self.scanner()));
                let report = move |share| watcher.set_share_of_range(share);
                recorded.keep(whole.clone(), unwatched().scan_each(&whole, pieces, report))
            }
            Scans::Replay(recorded) => recorded.replay(&whole),
        };
        self.finish(&whole, pick, partial_results).await
    }

    /// The partial results of one piece after another. `report` is told the share of the range that
    /// is done.
    fn scan_each(
        self,
        whole: &ScanRequest,
        mut pieces: BoxStream<'static, Result<ScanRequest>>,
        report: impl Fn(f64) + Send + 'static,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        // A range may have no end, and nothing is searched for there.
        let Execution {
            snapshot, tenant, ..
        } = &*self.query;
        let stored = snapshot.partitions(tenant, whole.signal, whole.times);
        let stored = stored.map(|files| files.times).reduce(TimeRange::hull);
        let stored = stored.unwrap_or(TimeRange::EMPTY).intersection(whole.times);
        let length = move |times: TimeRange| {
            let times = times.intersection(stored);
            (times.max as f64 - times.min as f64).max(0.0)
        };
        let mut rows_wanted = whole.first_by_time().map_or(usize::MAX, |it| it.0);
        let (mut scan, mut done) = (stream::empty::<Result<RecordBatch>>().boxed(), 0.0);
        stream::poll_fn(move |context| {
            loop {
                if let Some(batch) = ready!(scan.poll_next_unpin(context)) {
                    let rows = batch.as_ref().map_or(0, RecordBatch::num_rows);
                    rows_wanted = rows_wanted.saturating_sub(rows);
                    return Poll::Ready(Some(batch));
                }
                report(done / length(stored).max(1.0));
                if rows_wanted == 0 {
                    return Poll::Ready(None);
                }
                let Some(piece) = ready!(pieces.poll_next_unpin(context)).transpose()? else {
                    return Poll::Ready(None);
                };
                done += length(piece.times);
                scan = self.scan(piece, Arc::default()).fuse().boxed();
            }
        })
        .fuse()
        .boxed()
    }

    /// As [`visible::run`], of the rows that may be seen.
    pub fn run<T: Piecewise>(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
        read: impl Fn(&Scan) -> BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        visible::run(
            &self.query,
            self.filtered(request),
            self.shown(counters),
            read,
        )
    }

    /// The request for the rows that may be seen. The mutes that it meets are noted.
    fn filtered(&self, mut request: ScanRequest) -> ScanRequest {
        self.mutes.note(&request);
        request.joined_to = (request.joined_to).map(|other| self.filtered(*other).into());
        if let Some(row_filter) = self.row_filter.as_deref() {
            request.predicate = Predicate::all([request.predicate, row_filter.clone()]);
        }
        request
    }

    /// Under a row filter, what a scan skips would tell of the rows that may not be seen.
    fn shown(&self, counters: Arc<Counters>) -> Arc<Counters> {
        match self.row_filter {
            Some(_) => Arc::default(),
            None => counters,
        }
    }

    pub fn answer_bytes_max(&self) -> usize {
        answer_bytes_max(&self.query.resources)
    }

    /// Merging and sorting may be much work, so they are charged to the query, and follow it to the
    /// back. A statement's driver must not: it holds workers that others wait for, and starts them.
    async fn finish(
        &self,
        request: &ScanRequest,
        pick: Option<Pick>,
        partial_results: BoxStream<'static, Result<RecordBatch>>,
    ) -> Result<Table> {
        if let Some(pick) = pick {
            let picked = pick_rows(&self.query, request, pick, partial_results);
            let (rows, is_followed) = self.query.account.run(picked).await?;
            return Ok(Table {
                schema: rows.schema(),
                batches: vec![rows],
                is_followed,
            });
        }
        let answer = self.collect(finish(&self.query, request, partial_results)?, SCAN_ADVICE);
        self.query.account.run(answer).await
    }

    /// The `advice` is for an answer that is too large.
    pub fn collect(
        &self,
        Batches { schema, mut stream }: Batches,
        advice: &'static str,
    ) -> impl Future<Output = Result<Table>> + use<> {
        let mut table = Table {
            schema,
            batches: Vec::new(),
            is_followed: false,
        };
        let memory = self.query.reserve("answer");
        let bytes_max = self.answer_bytes_max();
        async move {
            while let Some(batch) = stream.try_next().await? {
                let batch = compacted(&batch)?;
                let bytes = stratum_scan::bytes_of(&batch);
                if memory.size() + bytes > bytes_max {
                    let message = format!(
                        "the result is too large, at over {} MiB: {advice}",
                        bytes_max >> 20
                    );
                    return Err(QueryError::TooLarge(message));
                }
                memory.try_grow(bytes)?;
                table.batches.push(batch);
            }
            Ok(table)
        }
    }
}

impl Host for Session {
    fn needs_every_row(&self) {
        self.query.forbid_partial();
    }

    fn scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (query, counters) = (&self.query, self.shown(counters));
        match &self.scans {
            Scans::Run => visible::partial_results(query, self.filtered(request), counters),
            Scans::Standing(standing) => {
                standing.partial_results(query, self.filtered(request), counters)
            }
            Scans::Record(recorded) => {
                let results =
                    visible::partial_results(query, self.filtered(request.clone()), counters);
                recorded.keep(request, results)
            }
            Scans::Replay(recorded) => {
                self.mutes.note(&request);
                recorded.replay(&request)
            }
        }
    }

    fn large_scan(
        &self,
        request: ScanRequest,
        counters: Arc<Counters>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        match self.scans {
            Scans::Standing(_) => {
                visible::partial_results(&self.query, self.filtered(request), self.shown(counters))
            }
            _ => self.scan(request, counters),
        }
    }

    fn rows_expected(&self, request: &ScanRequest) -> u64 {
        let Execution {
            snapshot, tenant, ..
        } = &*self.query;
        request.rows_expected(|times| snapshot.rows_in(tenant, request.signal, times))
    }

    fn time_cuts(&self, request: &ScanRequest) -> TimeCuts {
        // Other nodes may scan all its slices.
        self.mutes.note(request);
        let Execution {
            snapshot, tenant, ..
        } = &*self.query;
        let files = snapshot.entries(tenant, request.signal, Kind::Data, request.times);
        TimeCuts::of(
            request.times,
            files.map(|file| (file.times.hull(), file.rows)),
        )
    }
}
