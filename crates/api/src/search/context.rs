//! What every search request and answer has, and the running of its scans.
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
use axum::{Json, extract::State, response::Response};
use futures::future::try_join_all;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use stratum_catalog::Catalog;
use stratum_memory::Meter;
use stratum_model::{HOUR, Nanos, Signal, SnapshotNumber, Tenant, TimeRange};
use stratum_plan::{Condition, Fixed, Output, Predicate, ScanRequest};
use stratum_query::{Answer, Pick, QueryError, QueryOptions, Stats, Table, Watch};
use stratum_search::{
    Mistake, PossibleList, Search, Steps, TIME_STEPS_MAX, WholeLine, ending_early, format_time,
    is_round, parse_time, round_outward,
};
use tokio::time::Instant;

use super::relations::{self, Piece, RequestOf, Scans};
use crate::{
    Node, Queries,
    access::{
        Caller,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    forwarding::time_spent,
    openapi::DescribedRouter,
    progressive::{QueryBody, start_again},
    sql,
};

/// Of the SQL that an answer shows. A relation appears in it as the list of its traces.
const SQL_BYTES_MAX: usize = 128 << 10;
/// Of a request's `filters`: more than anyone adds by clicking.
const FILTERS_MAX: usize = 32;
const FILTERS_BYTES_MAX: usize = 32 << 10;

#[derive(Clone, Deserialize, JsonSchema)]
struct Request<T> {
    /// In the search language, such as `service:checkout level:error "card declined"`. Empty
    /// matches everything.
    #[serde(default)]
    query: String,
    /// Filters that rows must pass too, such as `host:web-1`. Each is read apart from `query`. It
    /// names stored fields, or after `| where` also those that `query` parses.
    #[serde(default)]
    filters: Vec<String>,
    /// Rows have a parsed field `x` as `parsed.x`, so that it hides no column.
    qualify_parsed: Option<bool>,
    /// `logs`, the default, or `spans`.
    signal: Option<String>,
    /// RFC 3339, or such as `now-15m`. The default is `now-1h`.
    from: Option<String>,
    /// Not included. The default is no end, or `now` where the range is divided.
    to: Option<String>,
    /// Lets the server widen `from` and `to` to round times, each by at most a sixtieth of the range
    /// or 10 s, which can make counts far cheaper. The answer gives them, and is exact for them.
    round: Option<bool>,
    /// Reads the `snapshot` of an earlier answer again.
    #[schemars(with = "Option<u64>")]
    snapshot: Option<SnapshotNumber>,
    timeout_ms: Option<u64>,
    allow_partial: Option<bool>,
    #[serde(flatten)]
    particulars: T,
}

#[derive(Serialize, JsonSchema)]
struct SearchReply<T> {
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
pub trait Route: Clone + DeserializeOwned + JsonSchema + Send + 'static {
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
    ) -> impl Future<Output = Result<Response, Failure>> + Send;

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

#[derive(Clone, Copy)]
pub struct Now {
    /// What a time such as `now-15m` is reckoned from.
    time: Nanos,
    /// Where a range that ends now ends. It is later only while clocks disagree.
    pub end: Nanos,
}

pub struct SearchContext {
    pub search: Search,
    pub times: TimeRange,
    /// The request allowed round bounds, and `times` has them.
    pub is_rounded: bool,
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
    tenant: Tenant,
    started: Instant,
    watch: Option<Watch>,
    progress: Option<f64>,
    partial: bool,
    /// Tries run side by side.
    has_partial_try: AtomicBool,
    stale: bool,
    stats: Stats,
}

/// Adds one route.
pub fn add<T: Route>(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(T::DELIVERY));
    router.route(http::Method::POST, T::PATH, policy, handle::<T>, |it| {
        let example = serde_json::from_str(T::EXAMPLE).expect("an example is JSON");
        it.summary(T::SUMMARY)
            .takes::<Request<T>>(example)
            .gives::<SearchReply<T::Reply>>();
    })
}

/// Reads a request, and has its route answer it unless its query has a mistake.
async fn handle<T: Route>(
    State(node): State<Node>,
    Caller(tenant): Caller,
    QueryBody { body, watch }: QueryBody,
) -> Result<Response, Failure> {
    let request: Request<T> = read_json(body).await?;
    let catalog = node.catalog()?.clone();
    let timeout = node.timeout_beside(request.particulars.wait(), request.timeout_ms)?;
    let wait_until = Instant::now() + request.particulars.wait().saturating_sub(time_spent());
    let deadline = Instant::now() + timeout;
    node.query_within(timeout, start_again(watch.clone()), async move |queries| {
        let signal = Signal::ALL
            .into_iter()
            .find(|it| it.name() == request.signal.as_deref().unwrap_or("logs"));
        let signal = signal.ok_or_else(|| Failure::invalid("`signal` is \"logs\" or \"spans\""))?;
        let (search, doubt) = match Search::compile(signal, &request.query) {
            Ok(search) => (search, None),
            Err(mistake) => match WholeLine::of(signal, &request.query, &mistake) {
                Some(line) => (line.search, Some(line.mistake)),
                None => return Ok(point_at(mistake)),
            },
        };
        let doubt = doubt.map(|mistake| (search.clone(), mistake));
        let mut search = filtered(search, &request.filters)?;
        if request.qualify_parsed == Some(true) {
            search.qualify_parsed();
        }
        let (started, now) = (Instant::now(), queries.engine.now().await?);
        let now = watch.as_ref().map_or(now, |watch| watch.now(now));
        let now = now.timestamp_nanos_opt().unwrap_or_default();
        let end = request
            .to
            .as_ref()
            .and_then(|to| parse_time(to, now))
            .unwrap_or(now);
        let now = Now {
            time: now,
            end: queries.engine.end_of_present(&tenant, now).await?,
        };
        let is_relative = |text: &str| text.starts_with("now");
        let has_relative_start = match &request.from {
            Some(from) => is_relative(from),
            None => request.to.is_none() && search.trace_id().is_none(),
        };
        match request.to.as_deref() {
            Some("now") => queries.engine.rely_on_now(Some(now.end)),
            Some(to) if is_relative(to) => queries.engine.rely_on_now(Some(now.time)),
            Some(_) if has_relative_start => queries.engine.rely_on_now(None),
            None if has_relative_start => queries.engine.rely_on_now(Some(now.end)),
            Some(_) | None => {}
        }
        // Whoever has a trace's id should not need its time too. This node may not have heard of the
        // current retention, so a snapshot says how far back the rows go.
        let (from, stale) = if search.trace_id().is_some() && request.from.is_none() {
            let snapshot = (catalog.snapshot(request.snapshot).await).map_err(QueryError::from)?;
            // It asks for those whose expiry is disputed too, so that the answer is stale if there are any.
            let in_doubt = (catalog.clock().ok()).and_then(|it| it.hidden_in_doubt(&snapshot));
            let from = in_doubt.map_or(snapshot.expired_before(), |times| times.min);
            (from, snapshot.is_stale())
        } else {
            (end - HOUR, false)
        };
        let mut times = read_range(
            &request.from,
            &request.to,
            TimeRange::since(from.max(0)),
            now,
        )?;
        let is_rounded = request.round.unwrap_or(false);
        if is_rounded && !(request.snapshot.is_some() && is_round(times)) {
            // Whoever pastes an id may have just seen it, and the index finds it at any age.
            let may_end_early = end == now.end
                && request.snapshot.is_none()
                && !Condition::of(search.predicate()).names_ids();
            let cheap = queries.engine.cheap_end(&tenant, signal, now.time);
            let cheap = watch.as_ref().map_or(cheap, |watch| watch.end(cheap));
            times = round_outward(ending_now_unless_told(times, now));
            if let Some(cheap) = cheap.filter(|_| may_end_early) {
                times = ending_early(times, cheap);
            }
        }
        let allow_partial = request.allow_partial == Some(true) && !search.negates_a_relation();
        let mut context = SearchContext {
            search,
            times,
            is_rounded,
            snapshot: request.snapshot,
            arrived_after: None,
            allow_partial,
            is_preliminary: false,
            deadline,
            wait_until,
            catalog,
            reach: relations::reach(times),
            queries,
            tenant,
            now,
            started,
            progress: watch.is_some().then_some(1.0),
            watch,
            partial: false,
            has_partial_try: AtomicBool::new(false),
            stale,
            stats: Stats::default(),
        };
        if let Some((line, mistake)) = doubt
            && !request.particulars.carries_on()
            && let times = request.particulars.times_read(&mut context)?
            && !context.has_match(line.newest_time(times)).await?
        {
            return Ok(point_at(mistake));
        }
        if T::READS_ROWS && !request.particulars.carries_on() {
            let [typed, in_filters] = context.search.possible_lists();
            if let Some(mistake) = context.first_list(typed).await? {
                return Ok(point_at(mistake));
            } else if let Some(mistake) = context.first_list(in_filters).await? {
                return Err(in_a_filter(mistake));
            }
        }
        if !T::RESOLVES_ITSELF {
            context.resolve(context.times).await?;
        }
        request.particulars.answer(context).await
    })
    .await
}

fn filtered(search: Search, filters: &[String]) -> Result<Search, Failure> {
    let bytes: usize = filters.iter().map(String::len).sum();
    if filters.len() > FILTERS_MAX || bytes > FILTERS_BYTES_MAX {
        return Err(Failure::invalid(format!(
            "a search may have {FILTERS_MAX} filters, of {FILTERS_BYTES_MAX} bytes in all"
        )));
    }
    search.filtered(filters).map_err(in_a_filter)
}

fn in_a_filter(mistake: Mistake) -> Failure {
    Failure::invalid(format!("in one of the filters: {}", mistake.message))
}

pub fn point_at(mistake: Mistake) -> Response {
    let failure = Failure::invalid(mistake.message);
    let mut body = failure.body();
    body.at = Some(mistake.at);
    failure.respond_with(Json(body))
}

/// `to` is not included. What is not given is as in `default`.
fn read_range(
    from: &Option<String>,
    to: &Option<String>,
    default: TimeRange,
    now: Now,
) -> Result<TimeRange, Failure> {
    let read = |text: &String| {
        let advice = "write one such as 2027-01-01T04:00:00Z, now or now-15m";
        parse_time(text, now.time)
            .ok_or_else(|| Failure::invalid(format!("{text:?} is not a time: {advice}")))
    };
    let (from, to) = (
        from.as_ref().map(read).transpose()?,
        match to.as_deref() {
            Some("now") => Some(now.end),
            _ => to.as_ref().map(read).transpose()?,
        },
    );
    let times = TimeRange {
        min: from.unwrap_or(default.min),
        max: to.map_or(default.max, |to| to - 1),
    };
    if times.is_empty() {
        return Err(Failure::invalid(format!(
            "the range ends before its start, {}",
            format_time(times.min)
        )));
    }
    Ok(times)
}

fn ending_now_unless_told(times: TimeRange, now: Now) -> TimeRange {
    let max = if times.max == Nanos::MAX {
        now.end.max(times.min)
    } else {
        times.max
    };
    TimeRange { max, ..times }
}

impl SearchContext {
    /// The mistake of the first of these that the rows show to be a list.
    async fn first_list(&self, possible: &[PossibleList]) -> Result<Option<Mistake>, Failure> {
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
    async fn has_match(&self, request: ScanRequest) -> Result<bool, Failure> {
        let options = QueryOptions {
            snapshot: None,
            watch: None,
            ..self.options()
        };
        let answer = self.queries.engine.scan(&self.tenant, request, options);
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

    pub fn other_range(
        &self,
        from: &Option<String>,
        to: &Option<String>,
        default: TimeRange,
    ) -> Result<TimeRange, Failure> {
        read_range(from, to, default, self.now)
    }

    /// The request's whole answer.
    pub async fn scan(&mut self, request: ScanRequest) -> Result<RecordBatch, Failure> {
        let answer = self
            .queries
            .engine
            .scan(&self.tenant, request, self.options())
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
        self.reach = relations::reach(asked);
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
            return engine.scan(&self.tenant, request, options).await;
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
            .scan_in_pieces(&self.tenant, request, pieces, options)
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
                .scan(&self.tenant, request, self.options())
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
        let answer = self.queries.engine.scan(&self.tenant, request, options);
        let answer = answer.await.ok()?;
        self.has_partial_try.fetch_or(answer.partial, Relaxed);
        concat_batches(&answer.value.schema, &answer.value.batches).ok()
    }

    /// For an answer that takes long enough to work out that it would hold up other requests.
    pub async fn respond_after(
        self,
        work: impl FnOnce(Self) -> Result<Response, Failure> + Send + 'static,
    ) -> Result<Response, Failure> {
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

    pub fn respond(&self, particulars: impl Serialize) -> Result<Response, Failure> {
        let short =
            |sql: String| match sql.len() > SQL_BYTES_MAX || self.search.unresolved().is_some() {
                true => "/* This search's relations concern too many traces to list. */".to_owned(),
                false => sql,
            };
        let sql = self.search.sql(self.times, self.steps(TIME_STEPS_MAX));
        self.queries.replies.respond(&SearchReply {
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
            related: self.search.has_relations().then(|| Related {
                from: format_time(self.reach.min.max(0)),
                to: self.reach.max.checked_add(1).map(format_time),
            }),
            predicate: short(self.search.predicate().to_string()),
            sql: short(sql),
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
            .scan(&self.tenant, request, options)
            .await?;
        self.account_for(answer)
    }
}

/// Runs long work as part of the calling request. It is charged for its memory, and ends at its next
/// checkpoint once the request has.
pub async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, QueryError> {
    let meter = Meter::current().expect("every request runs under a meter");
    Ok(tokio::task::spawn_blocking(move || meter.run(work)).await??)
}

/// The engine may hand over text as views or dictionaries, and counts as any integer.
pub fn cast_to(column: &ArrayRef, data_type: DataType) -> Result<ArrayRef, Failure> {
    cast(column, &data_type).map_err(unreadable)
}

pub fn unreadable(error: ArrowError) -> Failure {
    QueryError::Internal(error.to_string()).into()
}
