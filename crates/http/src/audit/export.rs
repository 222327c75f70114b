//! Encodes events as an export of OTLP, and has an ingester store it.

use axum::{body::Body, extract::Request};
use bytes::Bytes;
use http::{StatusCode, header::CONTENT_TYPE};
use opentelemetry_proto::tonic::{
    common::v1::any_value::Value::StringValue,
    logs::v1::{LogsData, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
};
use prost::Message;
use rand::seq::IteratorRandom;
use stratum_model::Nanos;
use tokio::time::Instant;
use tower::ServiceExt;

use super::{
    event::{Event, pair},
    redact::Redactor,
};
use crate::Node;

pub(super) const PATH: &str = "/peer/audit/v1";

/// The cluster's time, and the moment at which it was read. This node's own clock may be so far off that the
/// events would be refused.
pub(super) fn now(node: &Node) -> Option<(Nanos, Instant)> {
    Some((node.catalog().ok()?.clock().ok()?.now, Instant::now()))
}

/// For events that cannot wait until the node has heard the cluster's time.
pub(super) fn now_by_any_clock(node: &Node) -> Option<(Nanos, Instant)> {
    now(node).or_else(|| Some((chrono::Utc::now().timestamp_nanos_opt()?, Instant::now())))
}

pub(super) fn new_key() -> String {
    format!("{:032x}", rand::random::<u128>())
}

pub(super) async fn encode(
    node: &Node,
    events: Vec<Event>,
    now: (Nanos, Instant),
) -> Option<Bytes> {
    let (redactor, host) = (
        Redactor::of(node.gate()),
        node.audit().config.get()?.host.clone(),
    );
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

/// Whether it is stored or refused for good, or `None` if another attempt may succeed.
///
/// Every other attempt goes to any node that ingests, since this one may be stopping or sick.
pub(super) async fn store(node: &Node, export: Bytes, key: &str, attempt: u64) -> Option<bool> {
    let request = Request::post(PATH)
        .header(CONTENT_TYPE, "application/x-protobuf")
        .header("idempotency-key", key);
    if node.ingester().is_ok() && attempt.is_multiple_of(2) {
        let reply = node
            .audit()
            .config
            .get()?
            .ingest
            .clone()
            .oneshot(request.body(Body::from(export)).ok()?);
        return final_outcome(reply.await.ok()?.status());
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
    final_outcome(reply.await.ok()?.status())
}

/// Any other refusal is one of that node or that moment, and not of the export.
fn final_outcome(status: StatusCode) -> Option<bool> {
    match status {
        StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE => {
            tracing::warn!(%status, "audit events were refused for good");
            Some(false)
        }
        _ => status.is_success().then_some(true),
    }
}
