//! Stores a node's events, as one export of OTLP every few seconds. A node that does not ingest sends
//! it to one that does. It is sent until it is acknowledged, under one idempotency key. A node that is
//! stopping leaves it in the bucket instead, if no ingester takes it soon.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Request, State},
    routing::post,
};
use bytes::Bytes;
use futures::future::{join, join_all};
use http::{StatusCode, header::CONTENT_TYPE};
use opentelemetry_proto::tonic::{
    common::v1::any_value::Value::StringValue,
    logs::v1::{LogsData, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
};
use prost::Message;
use rand::seq::IteratorRandom;
use stratum_catalog::{Catalog, NodeInfo};
use stratum_model::{Nanos, Signal};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tower::ServiceExt;

use super::{
    Recorded,
    event::{Event, pair},
    redact::Redactor,
    write_ahead,
};
use crate::{AppState, access::Principal, otlp};

const PATH: &str = "/peer/audit/v1";
const CLOSING_PATH: &str = "/peer/audit/closing/v1";
/// A node that is killed loses the events of the queries of this long. Each batch costs a file.
const PERIOD: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a node that is stopping waits for an ingester, before it also tries the bucket.
const CLOSING_WAIT: Duration = Duration::from_secs(1);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

/// While it lives, the node keeps an audit trail.
pub struct AuditWriter {
    node: AppState,
    _task: AbortOnDropHandle<()>,
}

impl AuditWriter {
    /// `host` is what its events call this node.
    pub fn start(node: AppState, recorded: Recorded, host: String) -> Self {
        let trail = node.audit();
        trail.recorded.get_or_init(|| (recorded, host));
        trail.needs_ingester.store(true, Relaxed);
        trail.state.lock().caught_up_at = Some(Instant::now());
        count("dropped", 0);
        let own = node.clone();
        let _task = AbortOnDropHandle::new(tokio::spawn(async move {
            join(write(&own), write_ahead::sweep(&own)).await;
        }));
        Self { node, _task }
    }

    /// For a node that has given its last answers. Waits until all their events are stored.
    pub async fn close(&self) {
        let trail = self.node.audit();
        trail.end_all();
        trail.closing.cancel();
        trail.flush().await;
        trail.written_ahead.close();
        trail.written_ahead.wait().await;
        trail.needs_ingester.store(false, Relaxed);
    }

    /// Waits for the peers that are stopping too, since they may need this node to store their last events.
    pub async fn until_peers_have_closed(&self, catalog: &Catalog) {
        let until_closed = async |peer: NodeInfo| {
            let ask = || {
                catalog
                    .peers()
                    .post(&peer.address, CLOSING_PATH)
                    .timeout(RETRY_PAUSE)
                    .send()
            };
            while (ask().await).is_ok_and(|it| it.status() == StatusCode::ACCEPTED) {
                sleep(RETRY_PAUSE / 20).await;
            }
        };
        let peers = catalog.nodes().await.unwrap_or_default();
        join_all(peers.into_iter().map(until_closed)).await;
    }
}

/// By which a node that ingests takes the events of others.
pub fn audit_routes(node: AppState) -> Router {
    let principal = Principal {
        tenant: super::tenant(),
        ..Principal::default()
    };
    let export = post(otlp::http::handle).layer((Extension(Signal::Logs), Extension(principal)));
    Router::new()
        .route(PATH, export)
        .route(CLOSING_PATH, post(closing))
        .with_state(node)
}

/// A 202 while the node is stopping, and has yet to store its last events.
async fn closing(State(node): State<AppState>) -> StatusCode {
    match node.is_leaving() && node.audit().needs_ingester.load(Relaxed) {
        true => StatusCode::ACCEPTED,
        false => StatusCode::OK,
    }
}

pub(super) fn count(outcome: &'static str, events: usize) {
    metrics::counter!("stratum_audit_events_total", "outcome" => outcome).increment(events as u64);
}

/// The cluster's time, and the moment at which it was read. This node's own clock may be so far off that the
/// events would be refused.
pub(super) fn now(node: &AppState) -> Option<(Nanos, Instant)> {
    Some((node.catalog().ok()?.clock().ok()?.now, Instant::now()))
}

/// For events that cannot wait until the node has heard the cluster's time.
pub(super) fn now_by_any_clock(node: &AppState) -> Option<(Nanos, Instant)> {
    now(node).or_else(|| Some((chrono::Utc::now().timestamp_nanos_opt()?, Instant::now())))
}

pub(super) fn new_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

async fn write(node: &AppState) {
    let trail = node.audit();
    loop {
        timeout(PERIOD, trail.is_urgent.notified()).await.ok();
        let now = match trail.closing.is_cancelled() {
            true => now_by_any_clock(node),
            false => now(node),
        };
        let (events, waiting) = {
            let mut state = trail.state.lock();
            if now.is_none() && !state.queue.is_empty() {
                continue;
            }
            state.caught_up_at = Some(Instant::now());
            (state.queue.take(), std::mem::take(&mut state.waiting))
        };
        let is_stored = match now {
            Some(now) if !events.is_empty() => store_batch(node, events, now).await,
            _ => true,
        };
        for waiter in waiting.into_iter().filter(|_| is_stored) {
            waiter.send(()).ok();
        }
    }
}

async fn store_batch(node: &AppState, events: Vec<Event>, now: (Nanos, Instant)) -> bool {
    let length = events.len();
    let Some(export) = encode(node, events, now).await else {
        count("dropped", length);
        return false;
    };
    let key = new_key();
    let storing = async {
        for attempt in 0_u64.. {
            let stored = timeout(ATTEMPT_TIMEOUT, store(node, export.clone(), &key, attempt));
            if stored.await == Ok(Some(true)) {
                break;
            }
            sleep(RETRY_PAUSE * u32::from(attempt > 0)).await;
        }
    };
    // Under the same key, so they are stored once even if both succeed.
    let leaving = async {
        node.audit().closing.cancelled().await;
        sleep(CLOSING_WAIT).await;
        while !write_ahead::leave(node, &key, &export).await {
            sleep(RETRY_PAUSE).await;
        }
    };
    tokio::select! {
        () = storing => count("stored", length),
        () = leaving => tracing::info!(events = length, "left the last audit events in the bucket"),
    }
    true
}

pub(super) async fn encode(
    node: &AppState,
    events: Vec<Event>,
    now: (Nanos, Instant),
) -> Option<Bytes> {
    let (redactor, host) = (Redactor::of(node), node.audit().recorded.get()?.1.clone());
    let encoding = tokio::task::spawn_blocking(move || export_of(&events, redactor, host, now));
    encoding.await.ok()
}

fn export_of(
    events: &[Event],
    mut redactor: Redactor,
    host: String,
    now: (Nanos, Instant),
) -> Bytes {
    let attributes = [("service.name", "audit".to_owned()), ("host.name", host)];
    let resource = Resource {
        attributes: attributes
            .map(|(key, text)| pair(key, StringValue(text)))
            .into(),
        ..Resource::default()
    };
    let logs = ScopeLogs {
        log_records: events
            .iter()
            .map(|it| it.to_log(now, &mut redactor))
            .collect(),
        ..ScopeLogs::default()
    };
    let resource_logs = vec![ResourceLogs {
        resource: Some(resource),
        scope_logs: vec![logs],
        ..ResourceLogs::default()
    }];
    LogsData { resource_logs }.encode_to_vec().into()
}

/// Every other attempt goes to any node that ingests, since this one may be stopping or sick.
pub(super) async fn store(node: &AppState, export: Bytes, key: &str, attempt: u64) -> Option<bool> {
    let request = Request::post(PATH)
        .header(CONTENT_TYPE, "application/x-protobuf")
        .header("idempotency-key", key);
    if node.ingester().is_ok() && attempt.is_multiple_of(2) {
        let reply = audit_routes(node.clone()).oneshot(request.body(Body::from(export)).ok()?);
        return Some(reply.await.ok()?.status().is_success());
    }
    let catalog = node.catalog().ok()?;
    let nodes = catalog.nodes().await.ok()?.into_iter();
    let ingesters =
        nodes.filter(|it| !it.is_unhealthy && it.roles.iter().any(|role| role == "ingest"));
    let call = catalog
        .peers()
        .post(&ingesters.choose(&mut rand::rng())?.address, PATH);
    let reply = call
        .headers(request.headers_ref()?.clone())
        .body(export)
        .send();
    Some(reply.await.ok()?.status().is_success())
}
