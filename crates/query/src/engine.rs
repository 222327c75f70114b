//! The way in: every query is admitted, given one snapshot and a deadline, and accounted for here.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use chrono::{DateTime, Utc};
use datafusion::execution::{memory_pool::GreedyMemoryPool, runtime_env::RuntimeEnvBuilder};
use futures::{future::BoxFuture, stream::BoxStream};
use itertools::Itertools;
use stratum_catalog::{Catalog, Mute};
use stratum_cluster::{QueryPeers, RemoteTasks};
use stratum_memory::Meter;
use stratum_model::{Nanos, Signal, SnapshotNumber, SpanKind, Tenant, TimeRange, TraceId};
use stratum_plan::{Predicate, RegexBudget, ScanRequest};
use stratum_scan::{
    AggregateCache, Batches, Class, CpuScheduler, Execution, FooterCache, Pick, QueryError,
    QueryMemory, ReadAhead, Repairs, Resources, Result, Stats, Window,
};
use stratum_sql::{Host, Planner};
use stratum_store::{Store, Wait};
use stratum_worker::{Invitation, Pool, Statement};
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use self::answering::Answering;
pub use self::config::{Budgets, Config, LARGE_QUERY_CPU, SCAN_ALLOWANCE, STANDING_BYTES};
use crate::{
    admission::Admission,
    interest::Interest,
    mutes::MutesMet,
    newest, prefetch,
    present::{self, Reliance},
    progress::Watch,
    session::{Scanner, Scans, Session, Table, answer_bytes_max},
    slow_log::RequestLog,
    standing::{Results, Standing},
    traces::{self, Oversized, Trace, TraceSearch, TraceSummary},
};

mod answering;
mod config;
pub mod purge;
mod several;
mod sizes;

/// Each running query may hold one fetch that the memory pool could not grant, so their number
/// follows the pool.
const BYTES_PER_RUNNING_QUERY: usize = 3584 << 10;
/// For a request that names none, as those of Jaeger's API cannot.
pub const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct SqlRequest {
    pub sql: String,
    pub timeout: Duration,
    pub allow_partial: bool,
    pub snapshot: Option<SnapshotNumber>,
}

/// On what terms a query is to be answered.
#[derive(Clone, Debug)]
pub struct QueryOptions {
    pub timeout: Duration,
    /// Answer without the files that the bucket cannot deliver, and say so, rather than fail.
    pub allow_partial: bool,
    /// The default is the newest.
    pub snapshot: Option<SnapshotNumber>,
    /// Leaves out the rows that were stored by this version.
    pub arrived_after: Option<SnapshotNumber>,
    /// Its part in a progressive answer.
    pub watch: Option<Watch>,
    /// It only prepares the search, so what it reads is no progress.
    pub is_preliminary: bool,
    /// Of a request for rows, if not all are wanted.
    pub pick: Option<Pick>,
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            timeout: TIMEOUT_DEFAULT,
            allow_partial: false,
            snapshot: None,
            arrived_after: None,
            watch: None,
            is_preliminary: false,
            pick: None,
        }
    }
}

/// A value, with the snapshot that it is true of and what it cost.
#[derive(Clone, Debug)]
pub struct Answer<T> {
    pub value: T,
    pub snapshot: SnapshotNumber,
    pub partial: bool,
    /// Only under a [`Watch`]: how far the scans have got, from 0 to 1. It is 1 unless this is a preview.
    pub progress: Option<f64>,
    pub stale: bool,
    pub stats: Stats,
}

/// Answers the queries of one request. Only [`NodeEngine::for_request`] makes one, so no query can
/// lack the row filter of whoever asked. Clones share everything.
#[derive(Clone)]
pub struct Engine<A = Asker>(Arc<Inner>, A);

/// What a node holds between requests. It has the caches and the peers, and cannot query.
///
/// ```compile_fail,E0599
/// fn count(engine: &stratum_query::NodeEngine, tenant: &stratum_model::Tenant) {
///     engine.services(tenant);
/// }
/// ```
pub type NodeEngine = Engine<()>;

/// Who asks, and what the queries of their request share.
#[derive(Clone, Default)]
pub struct Asker {
    person: Arc<str>,
    class: Class,
    row_filter: Option<Arc<Predicate>>,
    /// For all the queries of one request. Without it each has its own.
    regexes: Option<Arc<RegexBudget>>,
    /// The snapshot of the request's answer that was stale. A later query that names a snapshot asks
    /// no leader, and would otherwise pass for fresh.
    stale_snapshot: Option<Arc<OnceLock<SnapshotNumber>>>,
    reliance_on_now: Option<Arc<OnceLock<Reliance>>>,
    mutes: Arc<MutesMet>,
    log: Option<Arc<RequestLog>>,
}

struct Inner {
    catalog: Catalog,
    resources: Arc<Resources>,
    peers: Arc<QueryPeers>,
    interest: Arc<Interest>,
    sql: SqlRunner,
    /// A tenant's searches, its SQL, its traces by id and its background queries each count as a tenant
    /// here, so that none can keep out the others.
    admission: Admission,
    /// `None` if this node keeps no results.
    standing: Option<Arc<Standing>>,
    _prefetch: AbortOnDropHandle<()>,
    _window: AbortOnDropHandle<()>,
    _relief: AbortOnDropHandle<()>,
    _erasing: AbortOnDropHandle<()>,
    slow_query: Duration,
    /// For the traces of other nodes' joins.
    runtime_filter_bytes: usize,
}

enum SqlRunner {
    Workers(Arc<Pool>),
    InProcess(Box<dyn StartsSql>),
}

/// Hides a [`Planner`]'s type. It holds all of DataFusion's, through which the compiler would prove anew,
/// for seconds, that each future with an [`Engine`] in it is `Send`. See `journal/build-time.md`.
trait StartsSql: Send + Sync {
    fn start<'a>(
        &'a self,
        host: Arc<dyn Host>,
        sql: &'a str,
        now: DateTime<Utc>,
    ) -> BoxFuture<'a, Result<Batches>>;
}

impl StartsSql for Planner {
    fn start<'a>(
        &'a self,
        host: Arc<dyn Host>,
        sql: &'a str,
        now: DateTime<Utc>,
    ) -> BoxFuture<'a, Result<Batches>> {
        Box::pin(async move { self.plan(host, sql, now).await?.start() })
    }
}

struct Terms {
    kind: &'static str,
    /// What was asked, for the slow-query log.
    text: String,
    options: QueryOptions,
    never_stale: bool,
    /// It sees the expired rows that files still hold. Such a query is never stale either.
    sees_hidden_rows: bool,
}

impl Terms {
    fn of(kind: &'static str, text: String) -> Self {
        Self {
            kind,
            text,
            options: QueryOptions::default(),
            never_stale: false,
            sees_hidden_rows: false,
        }
    }
}

/// The catalog's entries and the heap's fragments have no budget. Where they fill a node, stopping
/// queries cannot help, so the caches give way.
async fn empty_caches_when_full(resources: Arc<Resources>) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if resources.scheduler.governor.is_full_without_meters() {
            resources.empty_caches();
        }
    }
}

impl NodeEngine {
    /// It opens new files ahead of queries, in a task on the current runtime.
    pub fn start(catalog: Catalog, store: Store, config: Config) -> Self {
        // Batches in passing, and answers being written, are bounded only by the governor.
        let Budgets {
            pool_bytes,
            read_ahead_bytes,
            decoded_bytes,
            footer_bytes,
        } = config.memory;
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(GreedyMemoryPool::new(pool_bytes)))
            .with_temp_file_path(config.spill_dir.clone())
            .build_arc()
            .or_else(|error| {
                tracing::warn!(%error, "queries will spill to the system's temporary folder instead");
                RuntimeEnvBuilder::new().with_memory_pool(Arc::new(GreedyMemoryPool::new(pool_bytes))).build_arc()
            })
            .expect("the system's temporary folder is not touched before the first spill");

        let peers = QueryPeers::new(
            &catalog.peers(),
            config.fan_out_above_bytes,
            config.peer_timeout,
        );
        let (peers, interest) = (Arc::new(peers), Arc::<Interest>::default());
        let resources = Resources {
            footers: FooterCache::new(store.clone(), footer_bytes, config.kept_footer_bytes),
            store,
            memory: QueryMemory::new(pool_bytes, runtime.clone()),
            read_ahead: ReadAhead::new(read_ahead_bytes),
            decoded_ahead: ReadAhead::new(decoded_bytes),
            aggregate_cache: AggregateCache::new(config.cache_bytes),
            window: Window::new(
                catalog.clone(),
                config.window_bytes,
                config.window_above_rows,
            ),

            repairs: Repairs::new(catalog.clone()),
            cluster: peers.clone(),
            scheduler: CpuScheduler::new(
                config.cores,
                config.large_query_cpu,
                config.large_queries,
                config.governor,
            ),
            scan_allowance: config.scan_allowance,
            cores: config.cores,
        };
        let resources = Arc::new(resources);
        let places = (pool_bytes / BYTES_PER_RUNNING_QUERY).max(8);
        let standing = Results::new(&catalog, &resources, config.standing_bytes)
            .map(|results| Standing::new(results, &peers, &interest, places));
        Self(
            Arc::new(Inner {
                admission: Admission::new(resources.scheduler.clone(), places),
                _prefetch: AbortOnDropHandle::new(tokio::spawn(prefetch::follow(
                    catalog.clone(),
                    resources.clone(),
                    interest.clone(),
                    peers.clone(),
                ))),
                _erasing: AbortOnDropHandle::new(tokio::spawn(purge::keep_caches_erased(
                    catalog.clone(),
                    resources.clone(),
                ))),
                _relief: AbortOnDropHandle::new(tokio::spawn(empty_caches_when_full(
                    resources.clone(),
                ))),
                _window: AbortOnDropHandle::new(tokio::spawn(Window::follow(resources.clone()))),
                resources,
                peers,
                interest,
                sql: match config.workers {
                    Some(workers) => SqlRunner::Workers(Pool::new(
                        workers,
                        config.cores,
                        config.spill_dir,
                        &catalog.peers(),
                    )),
                    None => SqlRunner::InProcess(Box::new(Planner::new(runtime, config.cores))),
                },
                catalog,
                slow_query: config.slow_query,
                runtime_filter_bytes: pool_bytes / 14,
                standing,
            }),
            (),
        )
    }

    /// The same engine, for one request. Its queries take their turns as this person's, and share one
    /// budget for their patterns. They see only the rows that pass `row_filter`, in either table.
    pub fn for_request(&self, person: Arc<str>, row_filter: Option<Predicate>) -> Engine {
        let asker = Asker {
            person,
            class: Class::Person,
            row_filter: row_filter.map(Arc::new),
            regexes: Some(Arc::default()),
            stale_snapshot: Some(Arc::default()),
            reliance_on_now: Some(Arc::default()),
            mutes: Arc::default(),
            log: Some(RequestLog::begin()),
        };
        Engine(self.0.clone(), asker)
    }
}

impl Engine {
    /// For a request whose answer nobody is waiting to read. Its queries get what people's leave.
    pub fn in_background(mut self, is_background: bool) -> Self {
        if is_background {
            self.1.class = Class::Background;
        }
        self
    }

    /// Those that may have rejected logs which the request's queries so far would have found, whoever may see them.
    pub fn mutes_met(&self) -> Vec<Mute> {
        self.1.mutes.all()
    }
}

impl<A: Clone + Send + Sync + 'static> Engine<A> {
    /// For a new request to run under. All its queries are then charged to it, and stopped with it.
    pub fn meter(&self) -> Meter {
        self.0.resources.scheduler.meter()
    }

    /// Makes room for a query, at the price of reading again what the node had kept.
    pub fn empty_caches(&self) {
        self.0.resources.empty_caches();
    }

    /// Of the memory that its cache of footers takes.
    pub fn footer_bytes(&self) -> usize {
        self.0.resources.footers.bytes()
    }

    /// Of the rows or groups of one answer.
    pub fn answer_bytes_max(&self) -> usize {
        answer_bytes_max(&self.0.resources)
    }

    /// Takes the advertised addresses of this node and of the other query nodes. A wrong list costs
    /// only time.
    pub fn set_peers(&self, own: &str, others: &[String]) {
        self.0.peers.set(own, others);
        if let SqlRunner::Workers(pool) = &self.0.sql {
            pool.set_peers(own, others);
        }
    }

    /// By which peers have this node read parts of their scans and take part in their shuffles, on
    /// `runtime`. They check nobody themselves.
    pub fn peer_routes(&self, runtime: Handle) -> axum::Router {
        let home = (self.0.standing.as_ref()).map(|it| it.home.clone() as _);
        let tasks = RemoteTasks::new(self.0.resources.clone(), self.0.runtime_filter_bytes, home);
        // Tasks may wait for the window's follower, which ends with the engine.
        let routes = (tasks.routes(runtime.clone())).layer(axum::Extension(self.clone()));
        let SqlRunner::Workers(pool) = &self.0.sql else {
            return routes;
        };
        let engine = self.clone();
        routes.merge(pool.peer_routes(runtime, move |it| engine.clone().admit_invitation(it)))
    }

    /// This node's part of another's statement, as a query on that one's snapshot.
    async fn admit_invitation(
        self,
        invitation: Invitation,
    ) -> Result<(Arc<Execution>, Arc<dyn Host>)> {
        let deadline = Instant::now()
            + invitation
                .time_left
                .min(self.0.catalog.settings().query_timeout_max);
        let snapshot = self.0.catalog.snapshot(Some(invitation.snapshot)).await?;
        let resources = self.0.resources.clone();
        let query = Arc::new(Execution::new(
            resources,
            invitation.tenant,
            snapshot,
            deadline,
            None,
        ));
        let session = Session {
            query: query.clone(),
            scans: Scans::Run,
            row_filter: None,
            mutes: Arc::default(),
        };
        Ok((query, Arc::new(session)))
    }
}

impl Engine {
    /// One that sees every row, and whose queries share nothing.
    #[cfg(test)]
    pub(crate) fn new(catalog: Catalog, store: Store, config: Config) -> Self {
        Self(
            NodeEngine::start(catalog, store, config).0,
            Asker::default(),
        )
    }

    #[cfg(test)]
    pub(crate) fn node(&self) -> NodeEngine {
        Engine(self.0.clone(), ())
    }

    /// The request's whole answer. Dropping the future stops the work.
    pub fn scan<'a>(
        &'a self,
        tenant: &'a Tenant,
        request: ScanRequest,
        options: QueryOptions,
    ) -> Answering<'a, Table> {
        let pick = options.pick.clone();
        let terms = Terms {
            options,
            ..Terms::of("search", request.to_string())
        };
        self.answer(tenant, terms, |session| async move {
            session.answer_picking(request, pick).await
        })
    }

    /// The answer to `whole` over the rows that `pieces` match, for a predicate that is too large to
    /// work out at once. They differ from it only in their predicates and times, and must divide
    /// its times. If it wants the first rows by time, they must come in that order, and the later
    /// ones may not be asked for.
    pub fn scan_in_pieces<'a>(
        &'a self,
        tenant: &'a Tenant,
        whole: ScanRequest,
        pieces: impl FnOnce(Scanner) -> BoxStream<'static, Result<ScanRequest>> + Send + 'a,
        options: QueryOptions,
    ) -> Answering<'a, Table> {
        let pick = options.pick.clone();
        let terms = Terms {
            options,
            ..Terms::of("search", format!("in pieces: {whole}"))
        };
        let work = move |session: Arc<Session>| async move {
            session.answer_in_pieces(whole, pieces, pick).await
        };
        self.answer_once(tenant, terms, work)
    }

    /// Dropping the future stops the work.
    pub async fn sql(&self, tenant: &Tenant, request: SqlRequest) -> Result<Answer<Table>> {
        let SqlRequest {
            sql,
            timeout,
            allow_partial,
            snapshot,
        } = request;
        let options = QueryOptions {
            timeout,
            allow_partial,
            snapshot,
            ..Default::default()
        };
        self.sql_with(tenant, &sql, options).await
    }

    /// As [`Engine::sql`], with every option.
    pub fn sql_with<'a>(
        &'a self,
        tenant: &'a Tenant,
        sql: &'a str,
        options: QueryOptions,
    ) -> Answering<'a, Table> {
        let watch = options.watch.clone();
        let work = move |session: Arc<Session>| async move {
            let _waiting = session.query.account.waits.begin(Wait::Sql);
            session
                .collect(self.start_sql(&session, sql, watch).await?, "add a LIMIT")
                .await
        };
        self.answer(
            tenant,
            Terms {
                options,
                ..Terms::of("sql", sql.to_owned())
            },
            work,
        )
    }

    async fn start_sql(
        &self,
        session: &Arc<Session>,
        sql: &str,
        watch: Option<Watch>,
    ) -> Result<Batches> {
        let now = self.now().await?;
        if let Some(may_end) = present::may_end_at_now(sql) {
            self.rely_on_now(now.timestamp_nanos_opt().filter(|_| may_end));
        }
        let now = watch.map_or(now, |watch| watch.now(now));
        match &self.0.sql {
            SqlRunner::InProcess(planner) => planner.start(session.clone(), sql, now).await,
            SqlRunner::Workers(pool) => {
                let (query, host) = (session.query.clone(), session.clone());
                pool.start(Statement {
                    sql: sql.to_owned(),
                    now,
                    // A preview reads what this node has kept. And only this node can leave files
                    // out of the answer, and say so. An invitation carries no row filter.
                    is_shareable: !matches!(session.scans, Scans::Replay(_))
                        && query.partial_at.is_none()
                        && session.row_filter.is_none(),
                    person: self.1.person.clone(),
                    query,
                    host,
                    row_bytes_max: session.answer_bytes_max() / 2,
                })
                .await
            }
        }
    }

    /// For answers too large to hold: `consume` reads the rows at its own pace, for as long as any
    /// query may run. They are never partial or stale, since their readers have no place to be told
    /// so.
    pub fn stream_sql<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        tenant: &'a Tenant,
        sql: &'a str,
        timeout: Duration,
        consume: impl FnOnce(Batches) -> F + Send + 'a,
    ) -> Answering<'a, T> {
        let work = move |session: Arc<Session>| async move {
            let batches = self.start_sql(&session, sql, None).await?;
            if self.may_miss_by_now(&session.query) {
                return Err(QueryError::Invalid(
                    "the clocks of this node and the bucket disagree, so a range that is reckoned \
                     from now() may miss records: give absolute times, or set the clocks right"
                        .to_owned(),
                ));
            }
            let consumed = consume(batches).await?;
            // Only now have all its scans told their ranges.
            if present::may_miss_by_expiry(&self.0.catalog, &session.query) {
                return Err(QueryError::Invalid(
                    "the clocks of the leader and the bucket disagree on which records have \
                     expired, so this answer may lack some: set the clocks right, or give a later range"
                        .to_owned(),
                ));
            }
            Ok(consumed)
        };
        let terms = Terms {
            options: QueryOptions {
                timeout,
                ..Default::default()
            },
            never_stale: true,
            ..Terms::of("sql_stream", sql.to_owned())
        };
        self.answer_once(tenant, terms, work)
    }

    /// Those of `ids` that exist, in the order given.
    pub fn traces<'a>(
        &'a self,
        tenant: &'a Tenant,
        ids: &'a [TraceId],
    ) -> Answering<'a, Vec<Trace>> {
        let work = move |session: Arc<Session>| async move {
            traces::fetch(&session, ids, Oversized::Refused).await
        };
        self.find(tenant, "trace", ids.iter().join(" "), work)
    }

    /// Newest first. If they do not fit, the largest have only their earliest spans.
    pub fn search_traces<'a>(
        &'a self,
        tenant: &'a Tenant,
        search: TraceSearch,
    ) -> Answering<'a, Vec<Trace>> {
        let text = format!("{search:?}");
        let work = move |session: Arc<Session>| async move {
            let session = &*session;
            let fetch = |ids: Vec<_>| async move {
                traces::fetch(session, &ids, Oversized::Shortened).await
            };
            traces::search_and(session, &search, fetch).await
        };
        self.find(tenant, "trace_search", text, work)
    }

    /// Of the traces that [`Self::search_traces`] finds.
    pub fn summarize_traces<'a>(
        &'a self,
        tenant: &'a Tenant,
        search: TraceSearch,
    ) -> Answering<'a, Vec<TraceSummary>> {
        let text = format!("{search:?}");
        let work = move |session: Arc<Session>| async move {
            let session = &*session;
            let sum_up = |ids: Vec<_>| async move { traces::summaries(session, &ids).await };
            traces::search_and(session, &search, sum_up).await
        };
        self.find(tenant, "trace_search", text, work)
    }

    /// Joins spans to their parents.
    pub fn join_spans<'a>(
        &'a self,
        tenant: &'a Tenant,
        join: traces::SpanJoin,
        options: QueryOptions,
    ) -> Answering<'a, traces::JoinedSpans> {
        let terms = Terms {
            options,
            ..Terms::of("dependencies", format!("{join:?}"))
        };
        self.answer(tenant, terms, |session: Arc<Session>| async move {
            let (query, account) = (&session.query, session.query.account.clone());
            // The scan needs room too.
            let bytes_max = query.resources.memory.bytes_max() / 4 * 3;
            account
                .run(async move { traces::join(&session, &join, bytes_max).await })
                .await
        })
    }

    /// Those that have spans.
    pub fn services<'a>(&'a self, tenant: &'a Tenant) -> Answering<'a, Vec<String>> {
        let work = move |session: Arc<Session>| async move { traces::services(&session).await };
        self.answer(tenant, Terms::of("services", String::new()), work)
    }

    pub fn operations<'a>(
        &'a self,
        tenant: &'a Tenant,
        service: &'a str,
    ) -> Answering<'a, Vec<(String, SpanKind)>> {
        let work =
            move |session: Arc<Session>| async move { traces::operations(&session, service).await };
        self.answer(tenant, Terms::of("operations", service.to_owned()), work)
    }

    /// Where a rounded search should end in place of `now`, if many of the newest rows have no summary
    /// yet. It is a multiple of ten seconds, and less than a minute ago.
    pub fn cheap_end(&self, tenant: &Tenant, signal: Signal, now: Nanos) -> Option<Nanos> {
        let end = self.0.interest.cheap_end(tenant, signal, || {
            let (snapshot, times) = (
                self.0.catalog.local_snapshot()?,
                TimeRange::since(now - newest::AGE_MAX),
            );
            let files = Vec::from_iter(snapshot.unsummarized(tenant, signal, times));
            newest::cheap_end(now, |times| {
                files.iter().map(|it| newest::rows_read(it, times)).sum()
            })
        })?;
        (end <= now).then(|| end.max(newest::earliest_end(now)))
    }

    /// What `now` means in SQL and in searches.
    pub fn now(&self) -> BoxFuture<'_, Result<DateTime<Utc>>> {
        let catalog = &self.0.catalog;
        Box::pin(async {
            if !catalog.is_ready() {
                // A node learns the bucket's time from the leader, which it waits for as any query
                // would.
                catalog.snapshot(None).await?;
            }
            Ok(DateTime::from_timestamp_nanos(
                catalog.now_for_query().await?.time,
            ))
        })
    }

    /// Where a range that ends at `now` ends. That is later if clocks disagree, and records have been
    /// stamped by the later.
    pub fn end_of_present<'a>(
        &'a self,
        tenant: &'a Tenant,
        now: Nanos,
    ) -> BoxFuture<'a, Result<Nanos>> {
        Box::pin(present::end(&self.0.catalog, tenant, now))
    }

    /// Tells that the request reckons its times from `now`, so that its answers are stale if that may
    /// be wrong. `end` is what it took `now` for at the end of its range, if that depends on it.
    pub fn rely_on_now(&self, end: Option<Nanos>) {
        if let Some(reliance) = &self.1.reliance_on_now {
            reliance.get_or_init(|| Reliance::new(end));
        }
    }

    #[cfg(test)]
    pub(crate) fn resources(&self) -> Arc<Resources> {
        self.0.resources.clone()
    }

    #[cfg(test)]
    pub(crate) fn has_opened(&self, file: &stratum_model::Entry) -> bool {
        self.0
            .resources
            .footers
            .held::<stratum_format::Footer>(file)
            .is_some()
    }
}
