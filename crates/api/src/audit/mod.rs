//! The audit trail: who asked what, and who changed what. journal/audit-trail.md has the reasons.
//!
//! 1. The guard begins an [`Entry`] for each query, change and refusal of someone who is known.
//!    It first waits until their earlier events leave room for it.
//! 2. When that ends, however it does, `outcome` gives it its status, and its event joins the `queue`.
//! 3. The `writer` stores the queue every few seconds, as logs of a tenant that only administrators read.
//!    The answer to a change waits for that. A change is also recorded before it is made: see `write_ahead`.
//!
//! Invariant: no text that a client chose is stored unless it has passed through `redact`.

mod event;
mod queue;
mod redact;
mod write_ahead;
mod writer;

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, atomic::AtomicBool},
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
    time::{Instant, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{event::Event, queue::Queue, redact::Redactor, write_ahead::WrittenAhead};
pub use self::{
    event::TEXT_BYTES_MAX,
    write_ahead::record_change_first,
    writer::{AuditWriter, audit_routes},
};
use crate::{
    AppState,
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    body::read_json,
    failure::Failure,
    openapi::DescribedRouter,
    outcome::{Audited, HUNG_UP},
};

/// If the writer has not been heard from for this long, nothing can be stored. Requests then no longer wait
/// for room, and events that do not fit are dropped and counted.
const OUTAGE_AFTER: Duration = Duration::from_secs(10);
/// After this a change is answered all the same: it has been made, and may be what ends an outage.
const CHANGE_WAIT_MAX: Duration = Duration::from_secs(5);
/// The status of a request whose node stopped before it could answer.
const CUT_OFF: u16 = 503;

/// Whose logs the events are.
pub fn tenant() -> Tenant {
    Tenant::of_audit_trail()
}

/// What a node records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recorded {
    /// Only attempts to change something, so that no query writes.
    Changes,
    Everything,
}

/// A node's events that have yet to be stored.
#[derive(Default)]
pub struct Trail {
    /// Until the last events of a node that is stopping have been stored.
    needs_ingester: AtomicBool,
    /// Cancelled once the node has given its last answers.
    closing: CancellationToken,
    /// With what the events call this node. It is set if there is a trail.
    recorded: OnceLock<(Recorded, String)>,
    written_ahead: TaskTracker,
    state: Mutex<Unstored>,
    is_urgent: Notify,
}

#[derive(Default)]
struct Unstored {
    /// By the numbers of their entries.
    under_way: HashMap<u64, UnderWay>,
    entries: u64,
    queue: Queue,
    /// Told once the queue's events are stored.
    waiting: Vec<oneshot::Sender<()>>,
    /// When the writer last had nothing in hand that it had yet to store.
    caught_up_at: Option<Instant>,
}

#[derive(Clone)]
struct UnderWay {
    event: Event,
    body: Arc<Mutex<Vec<u8>>>,
    asked: Asked,
    /// Cancelled once the event is in the queue.
    ended: CancellationToken,
}

/// Among a request's extensions, for a handler whose protocol the trail cannot read. It takes what was asked.
#[derive(Clone, Default)]
pub struct Asked(pub Arc<OnceLock<String>>);

/// A request that is under way. It is recorded when this is dropped, so hanging up hides nothing.
pub struct Entry {
    trail: Arc<Trail>,
    number: u64,
    written_ahead: Option<WrittenAhead>,
}

impl UnderWay {
    fn end(mut self, status: u16) -> (Event, CancellationToken) {
        self.event.status = status;
        self.event.end(&self.body.lock(), self.asked.0.get());
        (self.event, self.ended)
    }
}

impl Unstored {
    fn is_in_outage(&self) -> bool {
        (self.caught_up_at).is_none_or(|it| it.elapsed() >= OUTAGE_AFTER)
    }
}

impl Trail {
    pub fn is_on(&self) -> bool {
        self.recorded.get().is_some()
    }

    fn records(&self, action: &str) -> bool {
        (self.recorded.get())
            .is_some_and(|it| it.0 == Recorded::Everything || action == event::CHANGE)
    }

    /// `None` if such a request is not recorded, as for a write of records, which are their own trail.
    pub fn action_of(
        &self,
        principal: &Principal,
        kind: Kind,
        method: &Method,
    ) -> Option<&'static str> {
        let action = match kind {
            Kind::Public | Kind::Write => return None,
            Kind::Query(_) => event::QUERY,
            Kind::Control(_) if method.is_safe() => event::LOOK,
            Kind::Control(_) => event::CHANGE,
        };
        let matters = action != event::LOOK || principal.require(kind.scopes()).is_err();
        (matters && self.records(action)).then_some(action)
    }

    /// For a look that turns out to show what is in records.
    pub fn count_as_query(self: &Arc<Self>, principal: &Principal, request: &Request) {
        if self.records(event::QUERY)
            && let Some(audited) = request.extensions().get::<Audited>()
            && let Some(entry) = self.begin(event::QUERY, principal, request)
        {
            audited.set(entry);
        }
    }

    pub fn begin(
        self: &Arc<Self>,
        action: &'static str,
        principal: &Principal,
        request: &Request,
    ) -> Option<Entry> {
        let route = request.extensions().get::<MatchedPath>()?.clone();
        let mut event = Event::new(action, principal.subject.clone(), request.extensions());
        event.set_request(
            principal.tenant.clone(),
            request.method().clone(),
            route,
            request.uri(),
        );
        let (body, asked, ended) = Default::default();
        let mut state = self.state.lock();
        state.entries += 1;
        let (trail, number) = (self.clone(), state.entries);
        state.under_way.insert(
            number,
            UnderWay {
                event,
                body,
                asked,
                ended,
            },
        );
        Some(Entry {
            trail,
            number,
            written_ahead: None,
        })
    }

    /// Holds back whoever makes events faster than they are stored, so that none need be dropped.
    pub async fn until_room_for(&self, subject: &Option<Arc<str>>) {
        let must_wait = |it: &Unstored| !it.queue.has_room_for(subject) && !it.is_in_outage();
        while must_wait(&self.state.lock()) {
            timeout(OUTAGE_AFTER / 10, self.flush()).await.ok();
        }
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
        let mut state = self.state.lock();
        state.queue.push(event);
        if state.is_in_outage() {
            writer::count("dropped", state.queue.shed());
        }
        if state.queue.is_due() {
            self.is_urgent.notify_one();
        }
    }

    /// Returns whether it was a change. Only the first call for an entry counts.
    fn end(&self, entry: u64, status: u16) -> bool {
        let Some(request) = self.state.lock().under_way.remove(&entry) else {
            return false;
        };
        let (event, ended) = request.end(status);
        let is_a_change = event.is_a_change();
        self.push(event);
        ended.cancel();
        is_a_change
    }

    /// For a node that is about to exit, and so to cut off the requests that are still under way.
    fn end_all(&self) {
        let entries = Vec::from_iter(self.state.lock().under_way.keys().copied());
        for entry in entries {
            self.end(entry, CUT_OFF);
        }
    }

    /// Waits until all events so far are stored, or left in the bucket. False if the writer has given them up.
    async fn flush(&self) -> bool {
        let (waiting, stored) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.waiting.retain(|it| !it.is_closed());
            state.waiting.push(waiting);
        }
        self.is_urgent.notify_one();
        stored.await.is_ok()
    }
}

impl Entry {
    /// Only for a request that a handler will read, within its bounds. The body of any other may have no end.
    pub fn watch(&self, request: &mut Request) {
        let state = self.trail.state.lock();
        let Some(own) = state.under_way.get(&self.number) else {
            return;
        };
        request.extensions_mut().insert(own.asked.clone());
        let copy = own.body.clone();
        let copying = std::mem::take(request.body_mut()).map_frame(move |frame| {
            copy.lock()
                .extend_from_slice(frame.data_ref().map_or(&[], |it| it));
            frame
        });
        *request.body_mut() = Body::new(copying);
    }

    fn is_of_a_change(&self) -> bool {
        let state = self.trail.state.lock();
        (state.under_way.get(&self.number)).is_some_and(|it| it.event.action == event::CHANGE)
    }

    /// The event that it would leave if the node stopped now.
    fn as_if_cut_off(&self) -> Option<(Event, CancellationToken)> {
        let own = self.trail.state.lock().under_way.get(&self.number)?.clone();
        Some(own.end(CUT_OFF))
    }

    /// Records it at once. For a change, the future waits until that has been stored.
    pub fn finish(mut self, status: u16) -> impl Future<Output = ()> {
        let is_a_change = self.trail.end(self.number, status);
        async move {
            if let Some(ahead) = self.written_ahead.take().filter(|_| is_a_change) {
                let time_left = CHANGE_WAIT_MAX.saturating_sub(ahead.took);
                timeout(time_left, ahead.replaced).await.ok();
            }
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.trail.end(self.number, HUNG_UP);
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
