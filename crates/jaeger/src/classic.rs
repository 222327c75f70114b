//! The API that Jaeger's own page calls, whose traces are in Jaeger's model.

use std::collections::BTreeSet;

use axum::{
    extract::{Path, RawQuery, State},
    response::Response,
};
use stratum_http::{access::Principal, failure::Failure};
use stratum_model::TraceId;
use stratum_query::{Answer, Trace, TraceSearch};
use stratum_query_http::{Queries, QueryNode, lazy::Seq};

use super::{
    operation::{operations_of, service_and_kind},
    parameters::{Parameters, parse_trace_id},
    reply::{Envelope, JaegerResult, not_found, respond, shortened_to_fit},
    trace_json, warnings,
};

pub async fn services(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    Parameters::none(text.as_deref())?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.services(&queries.tenant).await?;
        respond(
            &queries,
            &answer,
            &Envelope::listing(&answer.value, answer.value.len(), &answer),
        )
    };
    Ok(node.query(&principal, query).await?)
}

pub async fn operation_names(
    State(node): State<QueryNode>,
    principal: Principal,
    Path(service): Path<String>,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    Parameters::none(text.as_deref())?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.operations(&queries.tenant, &service).await?;
        let names: BTreeSet<_> = answer.value.iter().map(|(name, _)| name).collect();
        respond(
            &queries,
            &answer,
            &Envelope::listing(&names, names.len(), &answer),
        )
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
        let operations: Vec<_> = operations_of(&answer.value, kind.as_deref()).collect();
        respond(
            &queries,
            &answer,
            &Envelope::listing(&operations, operations.len(), &answer),
        )
    };
    Ok(node.query(&principal, query).await?)
}

pub async fn search(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let now = catalog.now_for_query().await;
        let wanted = Parameters::read(text.as_deref(), |parameters| {
            let ids = parameters.trace_ids()?;
            if !ids.is_empty() {
                parameters.drop_hints_of_time();
                return Ok(Wanted::Ids(ids));
            }
            let now = || {
                queries.engine.rely_on_now(None);
                Ok(now?.time)
            };
            parameters.search(now).map(Wanted::Matches)
        })?;
        match wanted {
            Wanted::Ids(ids) => {
                let answer = queries.engine.traces(&queries.tenant, &ids).await?;
                respond_with_traces(&queries, &answer, &ids)
            }
            Wanted::Matches(search) => {
                let answer = queries
                    .engine
                    .search_traces(&queries.tenant, search)
                    .await?;
                shortened_to_fit(answer, |it| respond_with_traces(&queries, it, &[]))
            }
        }
    };
    Ok(node.query(&principal, query).await?)
}

enum Wanted {
    Ids(Vec<TraceId>),
    Matches(TraceSearch),
}

pub async fn trace(
    State(node): State<QueryNode>,
    principal: Principal,
    Path(id): Path<String>,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let id = Parameters::read(text.as_deref(), |parameters| {
        parameters.drop_hints_of_time();
        parse_trace_id(&id)
    })?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.traces(&queries.tenant, &[id]).await?;
        match answer.value.is_empty() {
            true => Ok(not_found(&answer)),
            false => respond_with_traces(&queries, &answer, &[]),
        }
    };
    Ok(node.query(&principal, query).await?)
}

/// Each of `asked` that the answer lacks is among its `errors`.
fn respond_with_traces(
    queries: &Queries,
    answer: &Answer<Vec<Trace>>,
    asked: &[TraceId],
) -> Result<Response, Failure> {
    if answer.stale && answer.value.is_empty() {
        return Ok(not_found(answer));
    }
    let is_unknown = |id: &TraceId| answer.value.iter().all(|trace| trace.id != *id);
    let unknown = asked.iter().copied().filter(is_unknown);
    let as_json = |trace| trace_json::trace(trace, warnings::of_trace(trace, answer.stale));
    let traces = Seq(|| answer.value.iter().map(as_json));
    respond(
        queries,
        answer,
        &Envelope::new(traces, 0).lacking(unknown, answer.stale),
    )
}
