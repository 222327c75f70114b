//! Version 3 of Jaeger's API, whose traces are OTLP.

use axum::extract::{Path, RawQuery, State};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_query::Trace;

use super::{
    operation::{Operation, operations_of},
    parameters::{Parameters, parse_trace_id},
    reply::{JaegerResult, not_found, respond},
};
use crate::{Node, Queries, access::Caller, lazy::Field, otlp::trace_json::traces_data};

#[derive(Serialize, JsonSchema)]
pub struct Services<'t> {
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    services: &'t [String],
}

#[derive(Serialize, JsonSchema)]
pub struct Operations<'t> {
    operations: Vec<SparseOperation<'t>>,
}

/// As in protobuf's JSON, what is empty is left out.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct SparseOperation<'t> {
    #[serde(skip_serializing_if = "str::is_empty")]
    name: &'t str,
    #[serde(skip_serializing_if = "String::is_empty")]
    span_kind: String,
}

pub async fn services(State(node): State<Node>, Caller(tenant): Caller) -> JaegerResult {
    let query = async move |queries: Queries| {
        let answer = queries.engine.services(&tenant).await?;
        respond(
            &queries,
            &answer,
            &Services {
                services: &answer.value,
            },
        )
    };
    Ok(node.query(query).await?)
}

pub async fn operations(
    State(node): State<Node>,
    Caller(tenant): Caller,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let parameters = Parameters::parse(text.as_deref());
    let query = async move |queries: Queries| {
        let answer = queries
            .engine
            .operations(&tenant, parameters.required("service")?)
            .await?;
        let operations = operations_of(&answer.value, parameters.get("span_kind"));
        let operations = operations
            .map(|Operation { name, span_kind }| SparseOperation { name, span_kind })
            .collect();
        respond(&queries, &answer, &Operations { operations })
    };
    Ok(node.query(query).await?)
}

pub async fn trace(
    State(node): State<Node>,
    Caller(tenant): Caller,
    Path(id): Path<String>,
) -> JaegerResult {
    let id = parse_trace_id(&id)?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.traces(&tenant, &[id]).await?;
        let Some(Trace { spans, .. }) = answer.value.first() else {
            return Ok(not_found(&answer));
        };
        respond(&queries, &answer, &Field("result", traces_data(spans)))
    };
    Ok(node.query(query).await?)
}

pub async fn search(
    State(node): State<Node>,
    Caller(tenant): Caller,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let search = Parameters::parse(text.as_deref()).search_v3()?;
    let query = async move |queries: Queries| {
        let mut answer = queries.engine.search_traces(&tenant, search).await?;
        let spans: Vec<_> = answer
            .value
            .drain(..)
            .flat_map(|trace| trace.spans)
            .collect();
        if spans.is_empty() {
            return Ok(not_found(&answer));
        }
        respond(&queries, &answer, &Field("result", traces_data(&spans)))
    };
    Ok(node.query(query).await?)
}
