//! The API that Jaeger's own page calls, whose traces are in Jaeger's model.

use std::collections::BTreeSet;

use axum::extract::{Path, RawQuery, State};

use super::{
    operation::operations_of,
    parameters::{Parameters, parse_trace_id},
    reply::{Envelope, JaegerResult, not_found, respond},
    trace_json,
};
use crate::{Node, Queries, access::Caller, lazy::Seq};

pub async fn services(State(node): State<Node>, Caller(tenant): Caller) -> JaegerResult {
    let query = async move |queries: Queries| {
        let answer = queries.engine.services(&tenant).await?;
        respond(
            &queries,
            &answer,
            &Envelope::new(&answer.value, answer.value.len()),
        )
    };
    Ok(node.query(query).await?)
}

pub async fn operation_names(
    State(node): State<Node>,
    Caller(tenant): Caller,
    Path(service): Path<String>,
) -> JaegerResult {
    let query = async move |queries: Queries| {
        let answer = queries.engine.operations(&tenant, &service).await?;
        let names: BTreeSet<_> = answer.value.iter().map(|(name, _)| name).collect();
        respond(&queries, &answer, &Envelope::new(&names, names.len()))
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
        let operations: Vec<_> = operations_of(&answer.value, parameters.get("spanKind")).collect();
        respond(
            &queries,
            &answer,
            &Envelope::new(&operations, operations.len()),
        )
    };
    Ok(node.query(query).await?)
}

pub async fn search(
    State(node): State<Node>,
    Caller(tenant): Caller,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let parameters = Parameters::parse(text.as_deref());
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let ids = parameters.trace_ids()?;
        let answer = match ids.as_slice() {
            [] => {
                let now = catalog.now_for_query().await;
                let now = || {
                    queries.engine.rely_on_now(None);
                    Ok(now?.time)
                };
                queries
                    .engine
                    .search_traces(&tenant, parameters.search(now)?)
                    .await?
            }
            ids => queries.engine.traces(&tenant, ids).await?,
        };
        let unknown = ids
            .into_iter()
            .filter(|id| answer.value.iter().all(|trace| trace.id != *id));
        let traces = Seq(|| answer.value.iter().map(trace_json::trace));
        respond(
            &queries,
            &answer,
            &Envelope::new(traces, 0).lacking(unknown),
        )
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
        let Some(trace) = answer.value.first() else {
            return Ok(not_found(&answer));
        };
        respond(
            &queries,
            &answer,
            &Envelope::new([trace_json::trace(trace)], 0),
        )
    };
    Ok(node.query(query).await?)
}
