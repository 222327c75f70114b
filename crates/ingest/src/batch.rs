//! Gathers requests into batches, one open for each tenant and signal. Any number may be flushing.
//!
//! Fast SDKs have batches of their own, which stay small and hardly wait (`urgency`). So have small
//! requests while large flushes are slow: they then queue neither for the encoder nor for the registrars.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_format::Rows;
use stratum_model::{Signal, Tenant};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender, error::SendError, unbounded_channel},
    time::{Instant, timeout_at},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tracing::{Instrument, Span};

use crate::{
    flush::{Flusher, Member},
    linger::Linger,
    memory::Budget,
};

/// Keeps a commit's list of ids, and the catalog's look-ups for it, short.
const REQUESTS_MAX: usize = 4096;
/// How long a batch gathers requests in an overload. Each file costs the processor an upload and two
/// calls to the leader, and by then acks take longer than this anyway.
const LINGER_IN_OVERLOAD: Duration = Duration::from_millis(500);
/// The same while the bucket throttles. Each file takes about ten requests to commit, follow and merge,
/// which people's queries then lack.
const LINGER_WHEN_THROTTLED: Duration = Duration::from_secs(1);

pub(crate) struct Batcher {
    pub flusher: Flusher,
    pub budget: Arc<Budget>,
    pub linger: Linger,
    /// Of rows in memory. The request that reaches it is the batch's last.
    pub bytes_max: usize,
    pub draining: CancellationToken,
    pub tasks: TaskTracker,
    pub open: Mutex<HashMap<(Tenant, Signal, Lane), OpenBatch>>,
}

/// Requests share a batch only with those of their lane.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    Usual,
    Small,
    Fast,
}

impl Flusher {
    pub fn lane_of(&self, tenant: &Tenant, member: &Member) -> Lane {
        // In a bucket that throttles, more files would only make all of them slower.
        let passes = || self.in_flight.has_long_flushes(tenant) && !self.store.is_throttled();
        match member.is_fast() {
            true => Lane::Fast,
            false if member.request.memory.is_small && passes() => Lane::Small,
            false => Lane::Usual,
        }
    }
}

/// The way into a batch, whose task flushes it at once when this is dropped.
pub(crate) struct OpenBatch {
    members: UnboundedSender<Member>,
    requests: usize,
    bytes: usize,
}

impl Batcher {
    pub fn add(self: &Arc<Self>, tenant: Tenant, member: Member) {
        let bytes = member
            .request
            .parts
            .iter()
            .map(Rows::memory_bytes)
            .sum::<usize>();
        self.linger.count_request();
        let lane = self.flusher.lane_of(&tenant, &member);
        let key = (tenant, member.request.signal, lane);
        let mut open = self.open.lock();
        let joined = match open.remove(&key) {
            // This fails once the batch's time is up.
            Some(batch) => batch
                .members
                .send(member)
                .map(|()| batch)
                .map_err(|SendError(member)| Box::new(member)),
            None => Err(Box::new(member)),
        };
        let mut batch = joined.unwrap_or_else(|member| self.begin(key.0.clone(), *member));
        batch.requests += 1;
        batch.bytes += bytes;
        if batch.requests < REQUESTS_MAX && batch.bytes < self.bytes_max {
            open.insert(key, batch);
        }
    }

    fn begin(self: &Arc<Self>, tenant: Tenant, first: Member) -> OpenBatch {
        let (members, arrivals) = unbounded_channel();
        let batcher = self.clone();
        self.tasks.spawn(async move {
            let members = batcher.gather(first, arrivals).await;
            // A flush is part of the trace of its first request that has one.
            let traced = members.iter().find(|member| !member.span.is_disabled());
            let flush = || stratum_telemetry::span!("flush", requests = members.len());
            let span = traced.map_or(Span::none(), |member| member.span.in_scope(flush));
            let flush = batcher.flusher.flush_in_flight(&tenant, members);
            flush.instrument(span).await;
        });
        OpenBatch {
            members,
            requests: 0,
            bytes: 0,
        }
    }

    async fn gather(&self, first: Member, mut arrivals: UnboundedReceiver<Member>) -> Vec<Member> {
        let (is_fast, mut members) = (first.is_fast(), vec![first]);
        let (catalog, began) = (&self.flusher.catalog, Instant::now());
        let mut waits =
            (self.linger).for_new_batch(catalog.commits_per_second(), catalog.records_per_second());
        let pressure = &self.flusher.pressure;
        if pressure.calls_for_degraded_flush(began) {
            waits.usual = waits.usual.max(LINGER_IN_OVERLOAD);
            waits.urgent = waits.usual;
        }
        if self.flusher.store.is_throttled() {
            waits.usual = waits.usual.max(LINGER_WHEN_THROTTLED);
        }
        metrics::gauge!("stratum_ingest_linger_seconds").set(waits.usual);
        let deadline = began + if is_fast { waits.urgent } else { waits.usual };
        let receive = async {
            while let Ok(Some(member)) = timeout_at(deadline, arrivals.recv()).await {
                members.push(member);
            }
        };
        tokio::select! {
            () = receive => {}
            () = self.draining.cancelled() => {}
            () = self.crowded_out() => {}
        }
        arrivals.close();
        while arrivals.recv_many(&mut members, REQUESTS_MAX).await > 0 {}
        members
    }

    /// When memory is short a long interval gives way, though not so fast that overload makes tiny
    /// files.
    async fn crowded_out(&self) {
        tokio::time::sleep(LINGER_IN_OVERLOAD).await;
        self.budget.scarcity().await;
    }
}
