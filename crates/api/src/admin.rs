//! What operators ask of a node: readiness, metrics, status and retention.

use axum::{Json, body::Body, extract::State, response::IntoResponse};
use http::header::CONTENT_TYPE;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    Node,
    access::{Caller, Grant},
    body::read_json,
    failure::Failure,
};

pub async fn ready(State(node): State<Node>) -> Result<&'static str, Failure> {
    node.check_ready().map(|()| "ready\n")
}

pub async fn metrics(State(node): State<Node>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], node.metrics())
}

pub async fn status(State(node): State<Node>, grant: Grant) -> Result<Json<Value>, Failure> {
    let catalog = node.catalog()?;
    if !catalog.is_ready() {
        // Zeros would read as an empty store.
        return Err(Failure::unavailable("this node has not found the catalog's leader yet"));
    }
    let status = catalog.status().await;
    let all = status.totals;
    let own = if grant.has_key { catalog.totals_of(&grant.tenant).await? } else { all };
    let nodes: Vec<_> =
        status.nodes.iter().map(|node| json!({ "address": node.address, "roles": node.roles })).collect();
    Ok(Json(json!({
        "snapshot": status.version,
        "files": own.files,
        "bytes": own.bytes,
        "rows": own.rows,
        "all_tenants": grant.is_admin.then(|| json!({ "files": all.files, "bytes": all.bytes, "rows": all.rows })),
        "compaction_backlog": status.backlog,
        "nodes": nodes,
        "leader": status.leader,
        "version": env!("CARGO_PKG_VERSION"),
    })))
}

#[derive(Serialize, Deserialize)]
pub struct Retention {
    /// Such as `30d`.
    retention: String,
}

pub async fn retention(State(node): State<Node>, _: Caller) -> Result<Json<Retention>, Failure> {
    node.check_ready()?;
    Ok(Json(Retention { retention: humantime::format_duration(node.catalog()?.settings().retention).to_string() }))
}

pub async fn set_retention(State(node): State<Node>, _: Caller, body: Body) -> Result<Json<Retention>, Failure> {
    let request: Retention = read_json(body).await?;
    let retention = humantime::parse_duration(&request.retention).map_err(Failure::invalid)?;
    node.catalog()?.set_retention(retention).await?;
    Ok(Json(request))
}
