//! The state of the routes that query.
//!
//! Invariant: a handler gets the engine only in exchange for a [`Principal`], whose limit to some
//! services is then added to every scan.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
    time::Duration,
};

use http::StatusCode;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::{
    Node,
    access::{Principal, Services},
    failure::Failure,
    lacks_role,
};
use stratum_memory::Meter;
use stratum_model::Tenant;
use stratum_query::{Engine, FairPool, NodeEngine, QueryError, TIMEOUT_DEFAULT};
use stratum_search::format_time;
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{reply_budget::ReplyBudget, reruns::Reruns};

/// A stream whose reader stalls holds a queue of decoded row groups, which no budget counts. The
/// queue grows with the node's threads, and those with its memory, up to an eighth of it. So this
/// bound need not.
const LARGE_STREAMS_MAX: usize = 3;
/// For the bodies of all queries together. The largest fits twice.
const BODY_BYTES_MIN: usize = 8 << 20;
/// For writing out an answer that was ready just in time.
const DEADLINE_GRACE: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// While the handler of a query runs that has started before, here or on another node.
    pub static SPENT: Duration;
}

/// How much of its time the calling handler's query had used when it started this time.
pub fn time_spent() -> Duration {
    SPENT.try_get().unwrap_or_default()
}

/// Runs long work as part of the calling request. It is charged for its memory, and ends at its next
/// checkpoint once the request has.
pub async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, QueryError> {
    let meter = Meter::current().expect("every request runs under a meter");
    Ok(tokio::task::spawn_blocking(move || meter.run(work)).await??)
}

/// A [`Node`], with what it needs to run queries. Clones are the same node.
#[derive(Clone)]
pub struct QueryNode {
    node: Node,
    /// Never set on a node without the query role.
    queries: Arc<OnceLock<Queries<NodeEngine>>>,
    /// For the bodies of queries while there is nothing to answer them.
    unanswerable: Arc<FairPool>,
    /// For the replies of a node without the role.
    spare_replies: ReplyBudget,
}

impl Deref for QueryNode {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

/// What the query role adds to a node. The node's own copy has a [`NodeEngine`], which cannot query.
#[derive(Clone)]
pub struct Queries<E = Engine> {
    pub engine: E,
    /// Of the principal for whom this copy was made.
    pub tenant: Tenant,
    services: Services,
    pub replies: ReplyBudget,
    pub large_streams: Arc<FairPool>,
    bodies: Arc<FairPool>,
    reruns: Arc<Reruns>,
    /// Jaeger's dependencies may be estimated, unless a request says otherwise.
    pub samples_dependencies: bool,
    runtime: Handle,
}

/// Logs of this service, at or below this level, were rejected in these times. Those that were dated ahead have later ones.
#[derive(Serialize, JsonSchema)]
pub struct Muted {
    pub service: String,
    pub level: Option<String>,
    pub from: String,
    pub until: String,
}

impl Queries {
    /// The mutes that may have thinned the answers so far, of the services that the principal may see.
    pub fn muted(&self) -> Vec<Muted> {
        let met = self.engine.mutes_met().into_iter();
        let shown = met.filter(|it| self.services.contains(&it.service));
        Vec::from_iter(shown.map(|mute| Muted {
            service: mute.service,
            level: mute.level.as_deref().map(str::to_lowercase),
            from: format_time(mute.times.min),
            until: format_time(mute.times.max + 1),
        }))
    }
}

impl Queries<NodeEngine> {
    /// Queries run on `runtime`, where they cannot delay an ack or a lease. Their replies, until
    /// they are sent, share `reply_bytes`, and their bodies half as much.
    pub fn new(engine: NodeEngine, runtime: Handle, reply_bytes: usize) -> Self {
        Self {
            reruns: Reruns::new(engine.clone()).into(),
            engine,
            tenant: Tenant::default(),
            services: Services::default(),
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

    /// A copy that can query, and sees only what the principal may.
    fn for_principal(&self, principal: &Principal) -> Queries {
        let (own, row_filter) = (self.clone(), principal.services.row_filter());
        Queries {
            engine: (own.engine.for_request(principal.person.clone(), row_filter))
                .in_background(principal.is_background),
            tenant: principal.tenant.clone(),
            services: principal.services.clone(),
            replies: own.replies,
            large_streams: own.large_streams,
            bodies: own.bodies,
            reruns: own.reruns,
            samples_dependencies: own.samples_dependencies,
            runtime: own.runtime,
        }
    }
}

impl QueryNode {
    pub fn new(node: Node) -> Self {
        Self {
            node,
            queries: Arc::default(),
            unanswerable: FairPool::new(BODY_BYTES_MIN),
            spare_replies: ReplyBudget::new(BODY_BYTES_MIN),
        }
    }

    /// Call it before [`Node::open`], so that an open node never seems to lack the role.
    pub fn set_queries(&self, queries: Queries<NodeEngine>) {
        self.queries.get_or_init(|| queries);
    }

    pub fn own_queries(&self) -> Option<&Queries<NodeEngine>> {
        self.queries.get()
    }

    /// The memory for the bodies of queries.
    pub(crate) fn bodies(&self) -> &Arc<FairPool> {
        self.own_queries()
            .map_or(&self.unanswerable, |it| &it.bodies)
    }

    /// A copy of a reply that no query has written, which counts among the principal's until it is sent.
    pub fn charge_reply(
        &self,
        principal: &Principal,
        reply: &[u8],
    ) -> Result<bytes::Bytes, Failure> {
        let budget = self.own_queries().map(|it| &it.replies);
        let mut budget = budget.unwrap_or(&self.spare_replies).clone();
        budget.owner = principal.owner();
        budget.copy(reply)
    }

    /// How much longer a query may take whose request asked for `millis`.
    pub fn timeout(&self, millis: Option<u64>) -> Result<Duration, Failure> {
        self.timeout_beside(Duration::ZERO, millis)
    }

    /// As [`Self::timeout`], for one that may `wait` for news besides.
    pub fn timeout_beside(&self, wait: Duration, millis: Option<u64>) -> Result<Duration, Failure> {
        let asked = millis.map_or(TIMEOUT_DEFAULT, Duration::from_millis);
        Ok((asked.min(self.timeout_max()?) + wait).saturating_sub(time_spent()))
    }

    pub fn timeout_max(&self) -> Result<Duration, Failure> {
        Ok(self.catalog()?.settings().query_timeout_max)
    }

    /// As [`Self::query_within`], for an API that has no way to ask for a timeout.
    pub async fn query<T: Send + 'static, F>(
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
    pub async fn query_within<T: Send + 'static, F>(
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
    pub async fn query_cut_off_after<T: Send + 'static, F>(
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
        // A node that is starting says so, whatever its roles.
        self.catalog()?;
        let queries = self.own_queries().ok_or_else(|| lacks_role("query"))?;
        let owner = principal.owner();
        let attempt = move |meter: Meter| {
            let mut for_person = queries.for_principal(principal);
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
}
