//! What every search answer has, and the running of its scans.
//!
//! Invariant: however many scans an answer takes, they read one snapshot and share one
//! deadline.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    compute::{cast, concat_batches},
    datatypes::{DataType, TimestampNanosecondType},
    error::ArrowError,
};
use futures::future::try_join_all;
use schemars::JsonSchema;
use serde::{Serialize, de::DeserializeOwned};
use stratum_catalog::Catalog;
use stratum_http::{access::policy::Delivery, failure::Failure};
use stratum_model::{Expiry, Nanos, Signal, SnapshotNumber, TimeRange};
use stratum_plan::{Fixed, Output, Predicate, ScanRequest};
use stratum_query::{Answer, Pick, QueryError, QueryOptions, Stats, Table, Watch};
pub use stratum_query_http::on_own_thread;
use stratum_query_http::{Muted, Queries, reply_budget::JsonReply};
use stratum_search::{Mistake, PossibleList, Search, Steps, TIME_STEPS_MAX, format_time};
use tokio::time::Instant;

use super::{
    range::{Now, ending_now_unless_told, read_range},
    relations::{self, Piece, RequestOf, Scans},
};
use crate::sql;

/// Up to this length, the SQL that an answer shows has a relation as the list of its ids, which the index
/// can look up. Beyond it, as a subquery.
const SQL_BYTES_MAX: usize = 128 << 10;

#[derive(Serialize, JsonSchema)]
pub struct SearchReply<T> {
    #[serde(flatten)]
    particulars: T,
    #[schemars(with = "Option<u64>")]
    snapshot: Option<SnapshotNumber>,
    partial: bool,
    /// Only of an answer in lines: the share of the rows that has been searched. It is 1 in the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    progress: Option<f64>,
    stale: bool,
    stats: RunStats,
    from: Option<String>,
    to: Option<String>,
    /// Only if rounding has ended the range before now, and so left out the newest records.
    #[serde(skip_serializing_if = "Option::is_none")]
    ends_early: Option<bool>,
    /// Only if the query names a time before `from`, and so the range leaves out some that it asks for.
    #[serde(skip_serializing_if = "Option::is_none")]
    starts_late: Option<bool>,
    /// Only if a mute may have rejected logs that it would have found.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    muted: Vec<Muted>,
    /// Only if the query has `in_trace:` or `under:`. They saw no span that starts outside these times.
    #[serde(skip_serializing_if = "Option::is_none")]
    related: Option<Related>,
    /// The query alone, as SQL.
    predicate: String,
    /// A statement that finds the same rows.
    sql: String,
    /// Set if the query is nothing but a trace id.
    trace_id: Option<String>,
}

/// What differs between two runs of one search.
#[derive(Serialize, JsonSchema)]
struct RunStats {
    #[serde(flatten)]
    costs: sql::Costs,
    /// When it ran. The part of the range after this had not happened yet.
    now: String,
}

#[derive(Serialize, JsonSchema)]
struct Related {
    from: String,
    to: Option<String>,
}

/// One route, as what its requests have besides.
pub trait Route: Clone + DeserializeOwned + JsonSchema + Send + Sync + 'static {
    /// What its answers have besides. This and the next three describe it in the OpenAPI document.
    type Reply: JsonSchema;
    const PATH: &str;
    const SUMMARY: &str;
    /// A request, in JSON.
    const EXAMPLE: &str;
    const DELIVERY: Delivery = Delivery::Progressive;
    /// The route reads other times than the request's own, so it calls [`SearchContext::resolve`].
    const RESOLVES_ITSELF: bool = false;
    /// If not, it need not know whether a value is a list.
    const READS_ROWS: bool = true;

    fn answer(
        self,
        context: SearchContext,
    ) -> impl Future<Output = Result<JsonReply, Failure>> + Send;

    /// How long the request may wait for news, on top of its timeout.
    fn wait(&self) -> Duration {
        Duration::ZERO
    }

    /// It carries on from an earlier answer, which has shown that a doubtful text is a line.
    fn carries_on(&self) -> bool {
        false
    }

    /// The times in which a row can show that a doubtful text is a line.
    fn times_read(&self, context: &mut SearchContext) -> Result<TimeRange, Failure> {
        Ok(context.times)
    }
}

pub struct SearchContext {
    pub search: Search,
    pub times: TimeRange,
    /// The request allowed round bounds, and `times` has them.
    pub is_rounded: bool,
    ends_early: bool,
    starts_late: bool,
    /// Set by the first scan, if not before.
    pub snapshot: Option<SnapshotNumber>,
    /// Leaves out the rows that were stored by this version.
    pub arrived_after: Option<SnapshotNumber>,
    pub allow_partial: bool,
    /// Its scans only prepare the search just now, and are no progress.
    pub is_preliminary: bool,
    pub deadline: Instant,
    /// The end of its [`Route::wait`].
    pub wait_until: Instant,
    pub catalog: Catalog,
    pub now: Now,
    /// Where relations look for spans.
    reach: TimeRange,
    queries: Queries,
    started: Instant,
    watch: Option<Watch>,
    progress: Option<f64>,
    /// Some rows were not read, here or for an earlier page.
    pub partial: bool,
    /// Tries run side by side.
    has_partial_try: AtomicBool,
    stale: bool,
    stats: Stats,
}

/// What is settled about a search before its first scan. The fields are those of [`SearchContext`].
pub struct Start {
    pub search: Search,
    pub times: TimeRange,
    pub is_rounded: bool,
    pub ends_early: bool,
    pub starts_late: bool,
    pub snapshot: Option<SnapshotNumber>,
    pub allow_partial: bool,
    pub deadline: Instant,
    pub wait_until: Instant,
    pub now: Now,
    pub started: Instant,
    pub watch: Option<Watch>,
    pub stale: bool,
}

impl SearchContext {
    pub fn new(catalog: Catalog, queries: Queries, start: Start) -> Self {
        Self {
            allow_partial: start.allow_partial && !start.search.negates_a_relation(),
            search: start.search,
            times: start.times,
            is_rounded: start.is_rounded,
            ends_early: start.ends_early,
            starts_late: start.starts_late,
            snapshot: start.snapshot,
            arrived_after: None,
            is_preliminary: false,
            deadline: start.deadline,
            wait_until: start.wait_until,
            catalog,
            reach: stratum_search::reach(start.times),
            queries,
            now: start.now,
            started: start.started,
            progress: start.watch.is_some().then_some(1.0),
            watch: start.watch,
            partial: false,
            has_partial_try: AtomicBool::new(false),
            stale: start.stale,
            stats: Stats::default(),
        }
    }

    /// The mistake of the first of these that the rows show to be a list.
    pub async fn first_list(&self, possible: &[PossibleList]) -> Result<Option<Mistake>, Failure> {
        for list in possible {
            let any_row = |test: &Predicate| {
                let output = Output::Rows(vec![Fixed::Time.into()]);
                ScanRequest::new(list.signal, self.times, test.clone(), output).limited_to(1)
            };
            if !self.has_match(any_row(&list.as_value)).await?
                && self.has_match(any_row(&list.as_items)).await?
            {
                return Ok(Some(list.mistake.clone()));
            }
        }
        Ok(None)
    }

    /// In the newest snapshot, so that the route is still free to choose its own.
    pub async fn has_match(&self, request: ScanRequest) -> Result<bool, Failure> {
        let options = QueryOptions {
            snapshot: None,
            watch: None,
            ..self.options()
        };
        let answer = self
            .queries
            .engine
            .scan(&self.queries.tenant, request, options);
        let batches = answer.await?.value.batches;
        Ok(batches.iter().any(|it| it.num_rows() > 0))
    }

    /// For the answers that divide the range, and so need it to have an end.
    pub fn end_now_unless_told(&mut self) {
        self.times = ending_now_unless_told(self.times, self.now);
    }

    /// The same for an exact count, which must agree with the rows of the range. A sender whose clock
    /// is fast stamps rows ahead of now, so the range then ends after the newest of those.
    pub async fn end_after_matches_unless_told(&mut self) -> Result<(), Failure> {
        let asked = self.times;
        self.end_now_unless_told();
        if self.times != asked {
            let ahead = TimeRange::since(self.times.max + 1);
            let newest = Scans::scan(self, self.search.newest_time(ahead)).await?;
            let newest = newest.column(0).as_primitive::<TimestampNanosecondType>();
            self.times.max = newest.values().first().map_or(self.times.max, |&it| it);
        }
        Ok(())
    }

    /// Divides the range, as if it ended now if it has no end. With round bounds, the steps are
    /// whole periods of the summaries.
    pub fn steps(&self, count_max: usize) -> Steps {
        let times = ending_now_unless_told(self.times, self.now);
        match self.is_rounded {
            true => Steps::rounded(times, count_max),
            false => Steps::covering(times, count_max),
        }
    }

    /// Whether its scans give only what has been found so far.
    pub fn is_preview(&self) -> bool {
        matches!(self.watch, Some(Watch::Preview(_)))
    }

    /// The mutes for which its answer may lack logs.
    pub fn muted(&self) -> Vec<Muted> {
        self.queries.muted()
    }

    /// Whether its answer would be marked as stale or partial.
    pub fn may_lack_rows(&self) -> bool {
        self.stale || self.partial || self.has_partial_try.load(Relaxed)
    }

    pub fn other_range(
        &self,
        from: &Option<String>,
        to: &Option<String>,
        default: TimeRange,
    ) -> Result<TimeRange, Failure> {
        read_range(from, to, default, self.now)
    }

    /// The rows that retention rules hide from its snapshot.
    pub async fn hidden_by_rules(&self, signal: Signal) -> Result<Vec<Expiry>, Failure> {
        let snapshot = (self.catalog.snapshot(self.snapshot).await).map_err(QueryError::from)?;
        Ok(snapshot.hidden_by_rules(&self.queries.tenant, signal))
    }

    /// The request's whole answer.
    pub async fn scan(&mut self, request: ScanRequest) -> Result<RecordBatch, Failure> {
        let answer = self
            .queries
            .engine
            .scan(&self.queries.tenant, request, self.options())
            .await?;
        Ok(self.account_for(answer)?)
    }

    /// Resolves the search's relations for the rows of `times`, as far as they have a rare side.
    pub async fn resolve(&mut self, times: TimeRange) -> Result<(), Failure> {
        self.resolve_part(times, times).await
    }

    /// The same for only some `times` of the range that was `asked`.
    pub async fn resolve_part(
        &mut self,
        asked: TimeRange,
        times: TimeRange,
    ) -> Result<(), Failure> {
        self.reach = stratum_search::reach(asked);
        if self.search.unresolved().is_some() {
            let mut piece = Piece {
                search: self.search.clone(),
                times,
                reach: self.reach,
            };
            piece.resolve(self).await?;
            self.search = piece.search;
        }
        Ok(())
    }

    /// The answer to a request about the rows that the search matches.
    pub async fn scan_matches(
        &mut self,
        request_of: impl RequestOf,
    ) -> Result<RecordBatch, Failure> {
        let answer = self.ask_of_matches(request_of, None).await?;
        Ok(self.account_for(answer)?)
    }

    /// As [`Self::scan_matches`], of the rows that `pick` wants. Also says whether others follow.
    pub async fn pick_matches(
        &mut self,
        request_of: impl RequestOf,
        pick: Pick,
    ) -> Result<(RecordBatch, bool), Failure> {
        let answer = self.ask_of_matches(request_of, Some(pick)).await?;
        let is_followed = answer.value.is_followed;
        Ok((self.account_for(answer)?, is_followed))
    }

    /// The most that a page's rows may take in memory, and as JSON. The rest is for its reply.
    pub fn page_bytes_max(&self) -> usize {
        let Queries {
            engine, replies, ..
        } = &self.queries;
        (replies.reply_bytes_max / 4 * 3).min(engine.answer_bytes_max())
    }

    /// As [`Self::scan_all`], of the rows that the search matches.
    pub async fn scan_all_matches(
        &mut self,
        requests: Vec<impl RequestOf>,
    ) -> Result<Vec<RecordBatch>, Failure> {
        let answers =
            try_join_all(requests.into_iter().map(|it| self.ask_of_matches(it, None))).await?;
        answers
            .into_iter()
            .map(|it| Ok(self.account_for(it)?))
            .collect()
    }

    /// As [`Self::scan_all_matches`], of requests for the first rows in an order of all their columns.
    /// Sorting them as a page takes far less memory. Each also says whether its rows' length cut it short.
    pub async fn first_matches(
        &mut self,
        requests: Vec<impl RequestOf>,
    ) -> Result<Vec<(RecordBatch, bool)>, Failure> {
        let page = Pick::Page {
            skip: 0,
            last: None,
            rows_max: usize::MAX,
            bytes_max: self.queries.engine.answer_bytes_max(),
        };
        let ask = |it| self.ask_of_matches(it, Some(page.clone()));
        let answers = try_join_all(requests.into_iter().map(ask)).await?;
        let with_more = |it: Answer<Table>| {
            let is_cut = it.value.is_followed;
            Ok((self.account_for(it)?, is_cut))
        };
        answers.into_iter().map(with_more).collect()
    }

    async fn ask_of_matches(
        &self,
        request_of: impl RequestOf,
        pick: Option<Pick>,
    ) -> Result<Answer<Table>, QueryError> {
        let options = QueryOptions {
            pick,
            ..self.options()
        };
        let (engine, request) = (&self.queries.engine, request_of(&self.search));
        if self.search.unresolved().is_none() {
            return engine.scan(&self.queries.tenant, request, options).await;
        }
        let whole = Piece {
            search: self.search.clone(),
            times: request.times,
            reach: self.reach,
        };
        let is_newest_first = request.first_by_time().is_none_or(|it| it.1);
        let pieces =
            |scanner| relations::requests(scanner, whole, is_newest_first, Arc::new(request_of));
        engine
            .scan_in_pieces(&self.queries.tenant, request, pieces, options)
            .await
    }

    /// All at once, so it must follow a [`Self::scan`], which settles the snapshot.
    pub async fn scan_all(
        &mut self,
        requests: Vec<ScanRequest>,
    ) -> Result<Vec<RecordBatch>, Failure> {
        let scan = |request| {
            self.queries
                .engine
                .scan(&self.queries.tenant, request, self.options())
        };
        let answers = try_join_all(requests.into_iter().map(scan)).await?;
        answers
            .into_iter()
            .map(|it| Ok(self.account_for(it)?))
            .collect()
    }

    /// The answer, or `None` if the scan fails or takes longer than `timeout`.
    pub async fn try_scan(&self, request: ScanRequest, timeout: Duration) -> Option<RecordBatch> {
        let mut options = self.options();
        options.timeout = timeout.min(options.timeout / 2);
        let answer = self
            .queries
            .engine
            .scan(&self.queries.tenant, request, options);
        let answer = answer.await.ok()?;
        self.has_partial_try.fetch_or(answer.partial, Relaxed);
        concat_batches(&answer.value.schema, &answer.value.batches).ok()
    }

    /// For an answer that takes long enough to work out that it would hold up other requests.
    pub async fn respond_after(
        self,
        work: impl FnOnce(Self) -> Result<JsonReply, Failure> + Send + 'static,
    ) -> Result<JsonReply, Failure> {
        on_own_thread(move || work(self)).await?
    }

    fn options(&self) -> QueryOptions {
        QueryOptions {
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            allow_partial: self.allow_partial,
            snapshot: self.snapshot,
            arrived_after: self.arrived_after,
            watch: self.watch.clone(),
            is_preliminary: self.is_preliminary,
            pick: None,
        }
    }

    fn account_for(&mut self, answer: Answer<Table>) -> Result<RecordBatch, QueryError> {
        self.snapshot = Some(answer.snapshot);
        self.partial |= answer.partial;
        self.progress = answer.progress;
        self.stale |= answer.stale;
        self.stats = Stats {
            files_read: self.stats.files_read.max(answer.stats.files_read),
            bytes_read: self.stats.bytes_read + answer.stats.bytes_read,
            requests: self.stats.requests + answer.stats.requests,
            coverage: answer.stats.coverage.or(self.stats.coverage),
            ..answer.stats
        };
        self.stats.elapsed = self.started.elapsed();
        Ok(concat_batches(&answer.value.schema, &answer.value.batches)?)
    }

    pub fn respond(&self, particulars: impl Serialize) -> Result<JsonReply, Failure> {
        let short = |show: &dyn Fn(&Search) -> String| {
            let listed = self
                .search
                .unresolved()
                .is_none()
                .then(|| show(&self.search));
            let listed = listed.filter(|it| it.len() <= SQL_BYTES_MAX);
            listed.unwrap_or_else(|| self.search.with_subqueries(self.reach, show))
        };
        self.queries.replies.write(&SearchReply {
            particulars,
            snapshot: self.snapshot,
            partial: self.partial || self.has_partial_try.load(Relaxed),
            progress: self.progress,
            stale: self.stale,
            stats: RunStats {
                costs: (&self.stats).into(),
                now: format_time(self.now.time),
            },
            from: (self.times.min > Nanos::MIN).then(|| format_time(self.times.min)),
            to: self.times.max.checked_add(1).map(format_time),
            ends_early: self.ends_early.then_some(true),
            starts_late: self.starts_late.then_some(true),
            muted: self.queries.muted(),
            related: self.search.has_relations().then(|| Related {
                from: format_time(self.reach.min.max(0)),
                to: self.reach.max.checked_add(1).map(format_time),
            }),
            predicate: short(&|it| it.predicate().to_string()),
            sql: short(&|it| it.sql(self.times, self.steps(TIME_STEPS_MAX))),
            trace_id: self.search.trace_id().map(|id| id.to_string()),
        })
    }
}

impl Scans for SearchContext {
    async fn scan(&mut self, request: ScanRequest) -> Result<RecordBatch, QueryError> {
        let options = QueryOptions {
            is_preliminary: true,
            ..self.options()
        };
        let answer = self
            .queries
            .engine
            .scan(&self.queries.tenant, request, options)
            .await?;
        self.account_for(answer)
    }
}

/// The engine may hand over text as views or dictionaries, and counts as any integer.
pub fn cast_to(column: &ArrayRef, data_type: DataType) -> Result<ArrayRef, Failure> {
    cast(column, &data_type).map_err(unreadable)
}

pub fn unreadable(error: ArrowError) -> Failure {
    QueryError::Internal(error.to_string()).into()
}
