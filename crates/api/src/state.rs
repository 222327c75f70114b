//! What the handlers share. A node listens before it can reach the bucket, so its parts arrive
//! later.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use http::StatusCode;
use parking_lot::Mutex;
use stratum_catalog::Catalog;
use stratum_ingest::Ingester;
use stratum_memory::Meter;
use stratum_model::Tenant;
use stratum_query::{Engine, FairPool, QueryError, TIMEOUT_DEFAULT};
use stratum_saved::Library;
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{
    access::{Gate, Principal},
    alerts::Alerting,
    audit::Trail,
    failure::Failure,
    forwarding::time_spent,
    reply_budget::ReplyBudget,
    reruns::Reruns,
};

/// A stream whose reader stalls holds a queue of decoded row groups, which no budget counts. The
/// queue grows with the node's threads, and those with its memory, up to an eighth of it. So this
/// bound need not.
const LARGE_STREAMS_MAX: usize = 3;
/// A node that is running so many rounded searches or counts passes further ones to their homes.
const KEPT_SEARCHES_MAX: usize = 2;
/// For the bodies of all queries together. The largest fits twice.
const BODY_BYTES_MIN: usize = 8 << 20;
/// For writing out an answer that was ready just in time.
const DEADLINE_GRACE: Duration = Duration::from_secs(1);
/// A load balancer is taken to be watching if `/ready` has succeeded twice within this time. Once is
/// someone waiting for the node to start.
const WATCHED_WITHIN: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct AppState(Arc<Shared>);

struct Shared {
    gate: Gate,
    audit: Arc<Trail>,
    alerts: Alerting,
    parts: OnceLock<Parts>,
    is_opening_ports: AtomicBool,
    leaving: AtomicBool,
    /// The last two times that `/ready` succeeded, the earlier first.
    said_ready: Mutex<[Option<Instant>; 2]>,
    /// For the bodies of queries while there is nothing to answer them.
    unanswerable: Arc<FairPool>,
    slow_export_bytes: AtomicU64,
    render_metrics: Box<dyn Fn() -> String + Send + Sync>,
}

/// A part is absent if the node lacks its role.
pub struct Parts {
    pub catalog: Catalog,
    pub library: Arc<Library>,
    pub ingester: Option<Ingester>,
    pub queries: Option<Queries>,
}

#[derive(Clone)]
pub struct Queries {
    pub(crate) engine: Engine,
    /// Of the principal for whom this copy was made.
    pub(crate) tenant: Tenant,
    pub(crate) replies: ReplyBudget,
    pub(crate) large_streams: Arc<FairPool>,
    bodies: Arc<FairPool>,
    reruns: Arc<Reruns>,
    /// See `forwarding::affinity`.
    pub(crate) kept_searches: Arc<tokio::sync::Semaphore>,
    /// Jaeger's dependencies may be estimated, unless a request says otherwise.
    pub(crate) samples_dependencies: bool,
    runtime: Handle,
}

impl Queries {
    /// Queries run on `runtime`, where they cannot delay an ack or a lease. Their replies, until
    /// they are sent, share `reply_bytes`, and their bodies half as much.
    pub fn new(engine: Engine, runtime: Handle, reply_bytes: usize) -> Self {
        Self {
            reruns: Reruns::new(engine.clone()).into(),
            kept_searches: tokio::sync::Semaphore::new(KEPT_SEARCHES_MAX).into(),
            engine,
            tenant: Tenant::default(),
            replies: ReplyBudget::new(reply_bytes),
            large_streams: FairPool::new(LARGE_STREAMS_MAX),
            bodies: FairPool::new(BODY_BYTES_MIN.max(reply_bytes / 2)),
            samples_dependencies: false,
            runtime,
        }
    }

    pub fn with_sampled_dependencies(self, samples_dependencies: bool) -> Self {
        Self {
            samples_dependencies,
            ..self
        }
    }
}

impl AppState {
    pub fn new(gate: Gate, render_metrics: impl Fn() -> String + Send + Sync + 'static) -> Self {
        let render_metrics = Box::new(render_metrics);
        Self(Arc::new(Shared {
            gate,
            audit: Arc::default(),
            alerts: Alerting::default(),
            parts: OnceLock::new(),
            is_opening_ports: AtomicBool::new(false),
            leaving: AtomicBool::new(false),
            said_ready: Mutex::default(),
            unanswerable: FairPool::new(BODY_BYTES_MIN),
            slow_export_bytes: AtomicU64::new(0),
            render_metrics,
        }))
    }

    /// Counts what has come of the exports that are slow to arrive.
    pub(crate) fn slow_export_bytes(&self) -> &AtomicU64 {
        &self.0.slow_export_bytes
    }

    /// Only the first call counts.
    pub fn open(&self, parts: Parts) {
        let parts = self.0.parts.get_or_init(|| parts);
        self.0.gate.sign_on.iter().for_each(|it| it.open(parts));
    }

    /// Meanwhile `/ready` fails.
    pub fn set_opening_ports(&self, is_opening: bool) {
        self.0.is_opening_ports.store(is_opening, SeqCst);
    }

    /// From now on `/ready` tells load balancers to go elsewhere.
    pub fn announce_leaving(&self) {
        self.0.leaving.store(true, Relaxed);
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.0.leaving.load(Relaxed)
    }

    /// Whether a load balancer seems to be sending requests here on the strength of `/ready`.
    pub fn is_behind_balancer(&self) -> bool {
        self.0.said_ready.lock()[0].is_some_and(|at| at.elapsed() < WATCHED_WITHIN)
    }

    /// The answer to a load balancer's check.
    pub(crate) fn answer_check(&self) -> Result<(), Failure> {
        if self.is_leaving() {
            return Err(Failure::unavailable("this node is shutting down"));
        }
        self.0.gate.check_usable()?;
        self.check_ready()?;
        self.check_healthy()?;
        if self.0.is_opening_ports.load(SeqCst) {
            return Err(Failure::unavailable("this node is starting"));
        }
        let mut said_ready = self.0.said_ready.lock();
        *said_ready = [said_ready[1], Some(Instant::now())];
        Ok(())
    }

    pub(crate) fn check_ready(&self) -> Result<(), Failure> {
        if !self.catalog()?.is_ready() {
            Err(Failure::unavailable(
                "no catalog leader found yet; some node needs the catalog role",
            ))
        } else {
            Ok(())
        }
    }

    fn check_healthy(&self) -> Result<(), Failure> {
        self.catalog()?
            .ailment()
            .map_or(Ok(()), |ailment| Err(Failure::unavailable(ailment)))
    }

    pub(crate) fn has_queries(&self) -> bool {
        self.parts().is_ok_and(|parts| parts.queries.is_some())
    }

    pub(crate) fn own_queries(&self) -> Option<&Queries> {
        self.parts().ok()?.queries.as_ref()
    }

    /// The memory for the bodies of queries.
    pub(crate) fn bodies(&self) -> &Arc<FairPool> {
        let queries = self.parts().ok().and_then(|parts| parts.queries.as_ref());
        queries.map_or(&self.0.unanswerable, |it| &it.bodies)
    }

    pub(crate) fn gate(&self) -> &Gate {
        &self.0.gate
    }

    pub(crate) fn audit(&self) -> &Arc<Trail> {
        &self.0.audit
    }

    pub(crate) fn alerts(&self) -> &Alerting {
        &self.0.alerts
    }

    pub(crate) fn metrics(&self) -> String {
        (self.0.render_metrics)()
    }

    pub(crate) fn catalog(&self) -> Result<&Catalog, Failure> {
        Ok(&self.parts()?.catalog)
    }

    pub(crate) fn library(&self) -> Result<&Arc<Library>, Failure> {
        Ok(&self.parts()?.library)
    }

    pub(crate) fn ingester(&self) -> Result<&Ingester, Failure> {
        self.parts()?
            .ingester
            .as_ref()
            .ok_or_else(|| lacks_role("ingest"))
    }

    /// How much longer a query may take whose request asked for `millis`.
    pub(crate) fn timeout(&self, millis: Option<u64>) -> Result<Duration, Failure> {
        self.timeout_beside(Duration::ZERO, millis)
    }

    /// As [`Self::timeout`], for one that may `wait` for news besides.
    pub(crate) fn timeout_beside(
        &self,
        wait: Duration,
        millis: Option<u64>,
    ) -> Result<Duration, Failure> {
        let asked = millis.map_or(TIMEOUT_DEFAULT, Duration::from_millis);
        Ok((asked.min(self.timeout_max()?) + wait).saturating_sub(time_spent()))
    }

    pub(crate) fn timeout_max(&self) -> Result<Duration, Failure> {
        Ok(self.catalog()?.settings().query_timeout_max)
    }

    /// As [`Self::query_within`], for an API that has no way to ask for a timeout.
    pub(crate) async fn query<T: Send + 'static, F>(
        &self,
        principal: &Principal,
        query: impl FnOnce(Queries) -> F + Clone,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        self.query_within(principal, self.timeout(None)?, || true, query)
            .await
    }

    /// Runs `query`, and the writing of its reply, on the runtime for queries. Dropping the future
    /// stops it. If the node runs short of memory, a copy of it runs later, unless it cannot
    /// `start_again`.
    ///
    /// It fails soon after `timeout`. The engine keeps the deadline too, but on threads that
    /// queries keep busy, where its timer can be seconds late.
    pub(crate) async fn query_within<T: Send + 'static, F>(
        &self,
        principal: &Principal,
        timeout: Duration,
        start_again: impl Fn() -> bool,
        query: impl FnOnce(Queries) -> F + Clone,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        self.query_cut_off_after(principal, timeout + DEADLINE_GRACE, start_again, query)
            .await
    }

    /// As [`Self::query_within`], with no grace.
    pub(crate) async fn query_cut_off_after<T: Send + 'static, F>(
        &self,
        principal: &Principal,
        time: Duration,
        start_again: impl Fn() -> bool,
        query: impl FnOnce(Queries) -> F + Clone,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let deadline = Instant::now() + time;
        let queries = self
            .parts()?
            .queries
            .as_ref()
            .ok_or_else(|| lacks_role("query"))?;
        let owner = principal.owner();
        let attempt = move |meter: Meter| {
            let mut for_person = Queries {
                engine: queries
                    .engine
                    .for_request(principal.person.clone(), principal.services.row_filter()),
                tenant: principal.tenant.clone(),
                ..queries.clone()
            };
            for_person.replies.deadline = Some(deadline);
            for_person.replies.owner = principal.owner();
            // Aborting the task would not reach work that never yields, or that has a thread of its own.
            let stop = meter.stop_on_drop();
            let work = meter.scope(Box::pin(query.clone()(for_person).in_current_span()));
            let task = AbortOnDropHandle::new(queries.runtime.spawn(work));
            async move {
                let _stop = stop;
                task.await
                    .map_err(|error| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error))?
                    .map_err(QueryError::from)?
            }
        };
        let attempts = queries.reruns.run(&owner, deadline, start_again, attempt);
        tokio::time::timeout_at(deadline, attempts)
            .await
            .map_err(|_| QueryError::Deadline)?
    }

    fn parts(&self) -> Result<&Parts, Failure> {
        self.0
            .parts
            .get()
            .ok_or_else(|| Failure::unavailable("this node is starting, or cannot reach its store"))
    }
}

/// Retryable: behind a load balancer the next attempt may reach the right node, and a final status
/// would lose data.
fn lacks_role(role: &str) -> Failure {
    Failure::unavailable(format!(
        "this node does not have the {role} role; /api/v1/status lists the nodes that do"
    ))
}
