//! Stores a node's events, as one export of OTLP every few seconds. A node that does not ingest sends
//! it to one that does. It is sent until it is acknowledged, under one idempotency key.

use std::time::Duration;

use axum::{Extension, Router, body::Body, extract::Request, routing::post};
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use opentelemetry_proto::tonic::{
    common::v1::any_value::Value::StringValue,
    logs::v1::{LogsData, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
};
use prost::Message;
use rand::seq::IteratorRandom;
use stratum_model::{Nanos, Signal};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tower::ServiceExt;

use super::{
    event::{Event, pair},
    redact::Redactor,
};
use crate::{AppState, access::Principal, otlp};

const PATH: &str = "/peer/audit/v1";
/// A node that is killed loses the events of the queries of this long. Each batch costs a file.
const PERIOD: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

/// While it lives, the node keeps an audit trail.
pub struct AuditWriter {
    node: AppState,
    _task: AbortOnDropHandle<()>,
}

impl AuditWriter {
    /// `host` is what its events call this node.
    pub fn start(node: AppState, host: String) -> Self {
        node.audit()
            .is_on
            .store(true, std::sync::atomic::Ordering::Relaxed);
        count("dropped", 0);
        let _task = AbortOnDropHandle::new(tokio::spawn(write(node.clone(), host)));
        Self { node, _task }
    }

    /// Waits until all events so far are stored.
    pub async fn flush(&self) {
        self.node.audit().flush().await;
    }
}

/// By which a node that ingests takes the events of others.
pub fn audit_routes(node: AppState) -> Router {
    let principal = Principal {
        tenant: super::tenant(),
        ..Principal::default()
    };
    let export = post(otlp::http::handle).layer((Extension(Signal::Logs), Extension(principal)));
    Router::new().route(PATH, export).with_state(node)
}

pub(super) fn count(outcome: &'static str, events: usize) {
    metrics::counter!("stratum_audit_events_total", "outcome" => outcome).increment(events as u64);
}

async fn write(node: AppState, host: String) {
    let trail = node.audit();
    loop {
        timeout(PERIOD, trail.is_urgent.notified()).await.ok();
        // This node's own clock may be so far off that the events would be refused.
        let Some(clock) = node.catalog().ok().and_then(|it| it.clock().ok()) else {
            continue;
        };
        let super::Queue {
            events,
            waiting: _waiting,
            ..
        } = std::mem::take(&mut *trail.queue.lock());
        if events.is_empty() {
            continue;
        }
        let (length, redactor, host) = (events.len(), Redactor::of(&node), host.clone());
        let encoding =
            tokio::task::spawn_blocking(move || encode(&events, redactor, host, clock.now));
        let Ok(export) = encoding.await else {
            count("dropped", length);
            continue;
        };
        let key = format!("{:032x}", rand::random::<u128>());
        for attempt in 0_u64.. {
            let stored = timeout(ATTEMPT_TIMEOUT, store(&node, export.clone(), &key, attempt));
            if stored.await == Ok(Some(true)) {
                break;
            }
            sleep(RETRY_PAUSE * u32::from(attempt > 0)).await;
        }
        count("stored", length);
    }
}

fn encode(events: &[Event], mut redactor: Redactor, host: String, now: Nanos) -> Bytes {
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
async fn store(node: &AppState, export: Bytes, key: &str, attempt: u64) -> Option<bool> {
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
