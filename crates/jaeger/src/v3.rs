//! Version 3 of Jaeger's API, whose traces are OTLP.
//!
//! Jaeger's UI checks each answer against a schema, and shows nothing of one that fails. So lists and
//! names are never left out for being empty, and without `raw_traces` a trace is `adjusted`.

use axum::{
    extract::{Path, RawQuery, State},
    response::Response,
};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::{access::Principal, failure::Failure};
use stratum_query::{Answer, Trace};
use stratum_query_http::{Queries, QueryNode, lazy::Field};

use super::{
    adjusted::{adjust, with_warnings},
    operation::{Operation, operations_of, service_and_kind},
    parameters::{Parameters, parse_trace_id},
    reply::{JaegerResult, not_found, respond, shortened_to_fit},
    warnings,
};
use crate::otlp_json::traces_data;

#[derive(Serialize, JsonSchema)]
pub struct Services<'t> {
    services: &'t [String],
}

#[derive(Serialize, JsonSchema)]
pub struct Operations<'t> {
    operations: Vec<Operation<'t>>,
}

pub async fn services(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    Parameters::none(text.as_deref())?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.services(&queries.tenant).await?;
        let services = &answer.value;
        respond(&queries, &answer, &Services { services })
    };
    Ok(node.query(&principal, query).await?)
}

pub async fn operations(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let (service, kind) = service_and_kind(text.as_deref())?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.operations(&queries.tenant, &service).await?;
        let operations = operations_of(&answer.value, kind.as_deref()).collect();
        respond(&queries, &answer, &Operations { operations })
    };
    Ok(node.query(&principal, query).await?)
}

pub async fn trace(
    State(node): State<QueryNode>,
    principal: Principal,
    Path(id): Path<String>,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let id = parse_trace_id(&id)?;
    let is_raw = Parameters::read(text.as_deref(), |parameters| {
        parameters.drop_hints_of_time();
        parameters.flag("raw_traces")
    })?;
    let query = async move |queries: Queries| {
        let mut answer = queries.engine.traces(&queries.tenant, &[id]).await?;
        respond_with_traces(&queries, &mut answer, is_raw)
    };
    Ok(node.query(&principal, query).await?)
}

pub async fn search(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let (search, is_raw) = Parameters::read(text.as_deref(), |it| {
        Ok((it.search_v3()?, it.flag("query.raw_traces")?))
    })?;
    let query = async move |queries: Queries| {
        let answer = queries
            .engine
            .search_traces(&queries.tenant, search)
            .await?;
        shortened_to_fit(answer, |it| respond_with_traces(&queries, it, is_raw))
    };
    Ok(node.query(&principal, query).await?)
}

/// It may be called again, once the traces have been shortened.
fn respond_with_traces(
    queries: &Queries,
    answer: &mut Answer<Vec<Trace>>,
    is_raw: bool,
) -> Result<Response, Failure> {
    if answer.value.is_empty() {
        return Ok(not_found(answer));
    }
    let mut warned = Vec::new();
    for trace in &mut answer.value {
        if !is_raw {
            trace.spans.iter_mut().for_each(adjust);
        }
        // Here a warning is an attribute, so a raw trace that is only stale gets none: it stays as it was sent.
        let warnings = warnings::of_trace(trace, answer.stale && !is_raw);
        warned.push(with_warnings(&trace.spans[0], warnings));
    }
    let traces = warned.iter().zip(&answer.value);
    let spans = traces.flat_map(|(first, trace)| [first].into_iter().chain(&trace.spans[1..]));
    let spans = Vec::from_iter(spans);
    respond(queries, answer, &Field("result", traces_data(&spans)))
}
