//! Jaeger's query API, for the tools that have a Jaeger data source.

pub mod about;
mod dependencies;
mod operation;
mod parameters;
mod reply;
mod trace_json;
pub mod v3;
mod warnings;

use axum::extract::{Path, RawQuery, State};
use stratum_model::{Tenant, TraceId};
use stratum_query::{Answer, Trace};

pub use self::dependencies::dependencies;
use self::{
    operation::operations_of,
    parameters::{Parameters, parse_trace_id},
    reply::{Envelope, Reply, not_found, respond},
};
use crate::{Node, Queries, access::Caller, failure::Failure, lazy::Seq};

pub async fn services(State(node): State<Node>, Caller(tenant): Caller) -> Reply {
    let query = async move |queries: Queries| {
        let answer = queries.engine.services(&tenant).await?;
        respond(&queries, &answer, &Envelope::new(&answer.value, answer.value.len()))
    };
    Ok(node.query(query).await?)
}

pub async fn operation_names(State(node): State<Node>, Caller(tenant): Caller, Path(service): Path<String>) -> Reply {
    let query = async move |queries: Queries| {
        let answer = queries.engine.operations(&tenant, &service).await?;
        let names: std::collections::BTreeSet<_> = answer.value.iter().map(|(name, _)| name).collect();
        respond(&queries, &answer, &Envelope::new(&names, names.len()))
    };
    Ok(node.query(query).await?)
}

pub async fn operations(State(node): State<Node>, Caller(tenant): Caller, RawQuery(text): RawQuery) -> Reply {
    let parameters = Parameters::parse(text.as_deref());
    let query = async move |queries: Queries| {
        let answer = queries.engine.operations(&tenant, parameters.required("service")?).await?;
        let operations: Vec<_> = operations_of(&answer.value, parameters.get("spanKind")).collect();
        respond(&queries, &answer, &Envelope::new(&operations, operations.len()))
    };
    Ok(node.query(query).await?)
}

pub async fn search(State(node): State<Node>, Caller(tenant): Caller, RawQuery(text): RawQuery) -> Reply {
    let parameters = Parameters::parse(text.as_deref());
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let ids = parameters.trace_ids()?;
        let answer = match ids.as_slice() {
            [] => queries.engine.search_traces(&tenant, parameters.search(|| Ok(catalog.clock()?.now))?).await?,
            ids => traces_by_id(&queries, &tenant, ids).await?,
        };
        let unknown = ids.into_iter().filter(|id| answer.value.iter().all(|trace| trace.id != *id));
        respond(
            &queries,
            &answer,
            &Envelope::new(Seq(|| answer.value.iter().map(trace_json::trace)), 0).lacking(unknown),
        )
    };
    Ok(node.query(query).await?)
}

pub async fn trace(State(node): State<Node>, Caller(tenant): Caller, Path(id): Path<String>) -> Reply {
    let id = parse_trace_id(&id)?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.trace(&tenant, id).await?;
        let Some(trace) = &answer.value else { return Ok(not_found(&answer)) };
        respond(&queries, &answer, &Envelope::new([trace_json::trace(trace)], 0))
    };
    Ok(node.query(query).await?)
}

/// Unknown ids are left out. The snapshot named is the oldest that was read.
async fn traces_by_id(queries: &Queries, tenant: &Tenant, ids: &[TraceId]) -> Result<Answer<Vec<Trace>>, Failure> {
    let answers = futures::future::try_join_all(ids.iter().map(|id| queries.engine.trace(tenant, *id))).await?;
    let answers = answers.into_iter().map(|Answer { value, snapshot, partial, stale, stats }| Answer {
        value: Vec::from_iter(value),
        snapshot,
        partial,
        stale,
        stats,
    });
    let joined = answers.reduce(|mut all, next| {
        all.value.extend(next.value);
        all.snapshot = all.snapshot.min(next.snapshot);
        all.stale |= next.stale;
        all.stats.requests += next.stats.requests;
        all.stats.bytes_read += next.stats.bytes_read;
        all
    });
    Ok(joined.expect("there is an id"))
}
