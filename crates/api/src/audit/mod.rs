//! The audit trail: who asked what, and who changed what. journal/audit-trail.md has the reasons.
//!
//! 1. The guard begins an [`Entry`] for each query, change and refusal of someone who is known.
//! 2. When that ends, however it does, its event joins a queue in memory.
//! 3. The `writer` stores the queue every few seconds, as logs of a tenant that only administrators read.
//!    The answer to a change waits for that.
//!
//! Invariant: no text that a client chose is stored unless it has passed through `redact`.

mod event;
mod redact;
mod writer;

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Json,
    body::Body,
    extract::{MatchedPath, Request, State},
};
use http::{Method, StatusCode, request::Parts};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_model::Tenant;
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};

pub use self::writer::{AuditWriter, audit_routes};
use self::{event::Event, redact::Redactor};
use crate::{
    AppState,
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    openapi::DescribedRouter,
};

/// Three minutes of 100 queries a second. Beyond it, the events of queries are dropped and counted.
const QUEUE_BYTES_MAX: usize = 8 << 20;
/// Changes have this much more, so that a flood of queries hides none.
const RESERVE_BYTES: usize = 1 << 20;
/// A queue of this size is stored at once.
const BATCH_BYTES: usize = 1 << 20;
/// After this a change is answered all the same: it has been made, and may be what ends an outage.
const CHANGE_WAIT_MAX: Duration = Duration::from_secs(5);

/// Whose logs the events are.
pub fn tenant() -> Tenant {
    Tenant::of_audit_trail()
}

/// A node's events that have yet to be stored.
#[derive(Default)]
pub struct Trail {
    is_on: AtomicBool,
    queue: Mutex<Queue>,
    is_urgent: Notify,
}

#[derive(Default)]
struct Queue {
    events: Vec<Event>,
    bytes: usize,
    /// Dropped once the events are stored.
    waiting: Vec<oneshot::Sender<()>>,
}

/// Among a request's extensions, for a handler whose protocol the trail cannot read. It takes what was asked.
#[derive(Clone, Default)]
pub struct Asked(pub Arc<OnceLock<String>>);

/// A request that is under way. It is recorded when this is dropped, so hanging up hides nothing.
pub struct Entry {
    trail: Arc<Trail>,
    event: Option<Event>,
    body: Arc<Mutex<Vec<u8>>>,
    asked: Asked,
}

impl Trail {
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// `None` for a write of records, which are their own trail.
    pub fn begin(
        self: &Arc<Self>,
        principal: &Principal,
        kind: Kind,
        request: &Request,
    ) -> Option<Entry> {
        let action = match kind {
            _ if !self.is_on() => return None,
            Kind::Public | Kind::Write => return None,
            Kind::Query(_) => event::QUERY,
            Kind::Control(_) if request.method().is_safe() => event::LOOK,
            Kind::Control(_) => event::CHANGE,
        };
        if action == event::LOOK && principal.require(kind.scopes()).is_ok() {
            return None;
        }
        let route = request.extensions().get::<MatchedPath>()?.clone();
        let mut event = Event::new(action, principal.subject.clone(), request.extensions());
        event.set_request(
            principal.tenant.clone(),
            request.method().clone(),
            route,
            request.uri(),
        );
        Some(Entry {
            trail: self.clone(),
            event: Some(event),
            body: Arc::default(),
            asked: Asked::default(),
        })
    }

    /// For a person whom the provider has vouched for.
    pub fn note_session(
        &self,
        action: &'static str,
        name: &str,
        request: &Parts,
        refusal: Option<&Failure>,
    ) {
        let mut event = Event::new(
            action,
            Some(format!("user:{name}").into()),
            &request.extensions,
        );
        event.status = refusal.map_or(StatusCode::OK, |it| it.status).as_u16();
        self.push(event);
    }

    fn push(&self, event: Event) {
        let (mut queue, bytes) = (self.queue.lock(), event.bytes());
        let reserve = if event.is_a_change() {
            RESERVE_BYTES
        } else {
            0
        };
        if queue.bytes + bytes > QUEUE_BYTES_MAX + reserve {
            return writer::count("dropped", 1);
        }
        queue.bytes += bytes;
        queue.events.push(event);
        if queue.bytes >= BATCH_BYTES {
            self.is_urgent.notify_one();
        }
    }

    /// Waits until all events so far are stored.
    async fn flush(&self) {
        let (waiting, stored) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            queue.waiting.retain(|it| !it.is_closed());
            queue.waiting.push(waiting);
        }
        self.is_urgent.notify_one();
        stored.await.ok();
    }
}

impl Entry {
    /// Only for a request that a handler will read, within its bounds. The body of any other may have no end.
    pub fn watch(&self, request: &mut Request) {
        request.extensions_mut().insert(self.asked.clone());
        let copy = self.body.clone();
        let copying = std::mem::take(request.body_mut()).map_frame(move |frame| {
            copy.lock()
                .extend_from_slice(frame.data_ref().map_or(&[], |it| it));
            frame
        });
        *request.body_mut() = Body::new(copying);
    }

    pub async fn finish(mut self, status: u16) {
        let trail = self.trail.clone();
        let is_a_change = self.event.as_mut().is_some_and(|event| {
            event.status = status;
            event.is_a_change()
        });
        drop(self);
        if is_a_change {
            timeout(CHANGE_WAIT_MAX, trail.flush()).await.ok();
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        if let Some(mut event) = self.event.take() {
            event.end(&self.body.lock(), self.asked.0.get());
            self.trail.push(event);
        }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Sought {
    /// Such as a customer's id.
    text: String,
}

#[derive(Serialize, JsonSchema)]
struct SearchForIt {
    /// Finds the events of the requests that had the text's words of eight or more characters.
    query: String,
}

/// Adds the one, for a node with sign-on. It counts as a query, so that each use is in the trail.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(Delivery::Whole));
    router.route(
        Method::POST,
        "/api/v1/audit/fingerprints",
        policy,
        fingerprints,
        |it| {
            it.summary("The search of the audit trail that tells who asked for a text")
                .takes::<Sought>(json!({ "text": "user_4821" }))
                .gives::<SearchForIt>();
        },
    )
}

async fn fingerprints(
    State(node): State<AppState>,
    principal: Principal,
    body: Body,
) -> Result<Json<SearchForIt>, Failure> {
    /// More would make this a quick way to try every card number.
    const WORDS_MAX: usize = 8;
    if principal.tenant != tenant() {
        let message = "this needs the scope admin, and the header Stratum-Tenant: _audit";
        return Err(Failure::new(StatusCode::FORBIDDEN, message));
    }
    let Sought { text } = read_json(body).await?;
    node.check_ready()?;
    let mut redactor = Redactor::of(&node);
    redactor.redact(&text[..text.floor_char_boundary(event::TEXT_BYTES_MAX)]);
    let terms = Vec::from_iter(
        redactor
            .take_fingerprints()
            .iter()
            .map(|it| format!("fingerprints:{it}")),
    );
    match terms.len() {
        1..=WORDS_MAX => Ok(Json(SearchForIt {
            query: format!("{} -tenant:{}", terms.join(" "), tenant()),
        })),
        _ => Err(Failure::invalid(format!(
            "give 1 to {WORDS_MAX} words of eight or more characters: shorter ones leave no trace"
        ))),
    }
}
