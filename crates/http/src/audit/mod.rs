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
mod export;
pub mod fingerprints;
mod queue;
mod redact;
pub mod write_ahead;
pub mod writer;

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::{MatchedPath, Request},
};
use http::{Method, StatusCode, request::Parts};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use stratum_model::Tenant;
use tokio::{
    sync::{Notify, oneshot},
    task::JoinHandle,
    time::{Instant, timeout},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub use self::event::{HUNG_UP, MASKING_PATH, MCP_PATH, TEXT_BYTES_MAX};
use self::{event::Event, queue::Queue};
use crate::{
    access::{Principal, policy::Kind},
    failure::Failure,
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

struct Config {
    recorded: Recorded,
    /// What the events call this node.
    host: String,
    /// Stores an export of events, on a node that ingests.
    ingest: Router,
}

/// A node's events that have yet to be stored.
#[derive(Default)]
pub struct Trail {
    /// Until the last events of a node that is stopping have been stored.
    needs_ingester: AtomicBool,
    /// Cancelled once the node has given its last answers.
    closing: CancellationToken,
    /// It is set if there is a trail.
    config: OnceLock<Config>,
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

/// Among a request's extensions. It takes the request's entry in the audit trail, to end it with the outcome.
#[derive(Clone, Default)]
pub struct Audited(Arc<Mutex<Option<Entry>>>);

impl Audited {
    pub fn set(&self, entry: Entry) {
        *self.0.lock() = Some(entry);
    }

    pub(crate) fn take(&self) -> Option<Entry> {
        self.0.lock().take()
    }

    /// `None` if the request has no entry.
    pub fn with<T>(&self, using: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.0.lock().as_mut().map(using)
    }
}

/// A change whose event has been written ahead.
struct WrittenAhead {
    /// Ends when the true event has taken its place.
    replaced: JoinHandle<()>,
    /// How long the change was held back for it.
    took: Duration,
}

fn count(outcome: &'static str, events: usize) {
    metrics::counter!("stratum_audit_events_total", "outcome" => outcome).increment(events as u64);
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
        self.config.get().is_some()
    }

    fn records(&self, action: &str) -> bool {
        (self.config.get())
            .is_some_and(|it| it.recorded == Recorded::Everything || action == event::CHANGE)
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
            count("dropped", state.queue.shed());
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
