//! `POST /api/v1/sql`.

mod cells;

use std::time::Duration;

use axum::{body::Body, extract::State, response::Response};
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_model::Version;
use stratum_query::{Answer, SqlRequest, Stats, Table};

pub use self::cells::Cells;
use crate::{Node, access::Caller, body::read_json, failure::Failure};

pub const TIMEOUT_DEFAULT: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
struct Request {
    sql: String,
    timeout_ms: Option<u64>,
    allow_partial: Option<bool>,
    snapshot: Option<Version>,
}

#[derive(Serialize)]
struct Reply<'t> {
    columns: Vec<&'t str>,
    types: Vec<&'static str>,
    rows: cells::Rows<'t>,
    snapshot: Version,
    partial: bool,
    stale: bool,
    stats: serde_json::Value,
}

pub async fn run(State(node): State<Node>, Caller(tenant): Caller, body: Body) -> Result<Response, Failure> {
    let request: Request = read_json(body).await?;
    let request = SqlRequest {
        sql: request.sql,
        timeout: request.timeout_ms.map_or(TIMEOUT_DEFAULT, Duration::from_millis),
        allow_partial: request.allow_partial.unwrap_or(false),
        snapshot: request.snapshot,
    };
    node.query(async move |queries| {
        let answer = queries.engine.sql(&tenant, request).await?;
        queries.replies.respond(&reply(&answer))
    })
    .await
}

fn reply(answer: &Answer<Table>) -> Reply<'_> {
    let fields = answer.value.schema.fields();
    Reply {
        columns: fields.iter().map(|field| field.name().as_str()).collect(),
        types: fields.iter().map(|field| cells::type_name(field.data_type())).collect(),
        rows: cells::Rows(&answer.value.batches),
        snapshot: answer.snapshot,
        partial: answer.partial,
        stale: answer.stale,
        stats: stats_json(&answer.stats),
    }
}

pub fn stats_json(stats: &Stats) -> serde_json::Value {
    json!({
        "elapsed_ms": stats.elapsed.as_millis() as u64,
        "files_total": stats.files_total,
        "files_read": stats.files_read,
        "bytes_total": stats.bytes_total,
        "bytes_read": stats.bytes_read,
        "requests": stats.requests,
    })
}
