//! Jaeger's query API, for the tools that have a Jaeger data source.

mod parameters;
mod trace_json;

use axum::{
    Json,
    extract::{Path, RawQuery, State},
    response::{IntoResponse, Response},
};
use http::{HeaderValue, StatusCode};
use serde::Serialize;
use serde_json::json;
use stratum_model::Tenant;
use stratum_query::{Answer, Trace};

use self::parameters::{Parameters, parse_trace_id};
use crate::{
    Node, Queries,
    access::Caller,
    failure::Failure,
    lazy::{Field, Seq},
    otlp,
};

type Reply = Result<Response, JaegerFailure>;

/// A failure with the fields of ours and of Jaeger's, so that clients of either find theirs.
pub struct JaegerFailure(Failure);

impl From<Failure> for JaegerFailure {
    fn from(failure: Failure) -> Self {
        Self(failure)
    }
}

impl IntoResponse for JaegerFailure {
    fn into_response(self) -> Response {
        let Self(failure) = self;
        let errors = json!([{ "code": failure.status.as_u16(), "msg": failure.message }]);
        let mut body = json!(Envelope { errors, ..Envelope::new((), 0) });
        body.as_object_mut()
            .expect("it is a struct")
            .extend(failure.to_json().as_object().cloned().unwrap_or_default());
        failure.respond_with(Json(body))
    }
}

#[derive(Serialize)]
struct Envelope<T> {
    data: T,
    total: usize,
    limit: usize,
    offset: usize,
    errors: serde_json::Value,
}

impl<T> Envelope<T> {
    fn new(data: T, total: usize) -> Self {
        Self { data, total, limit: 0, offset: 0, errors: json!(null) }
    }
}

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
        let service = parameters.get("service").ok_or_else(|| Failure::invalid("parameter 'service' is required"))?;
        let answer = queries.engine.operations(&tenant, service).await?;
        let operations: Vec<_> = (answer.value.iter())
            .map(|(name, kind)| (name, trace_json::kind_name(*kind).unwrap_or_default()))
            .filter(|(_, kind)| parameters.get("spanKind").is_none_or(|wanted| wanted == kind))
            .map(|(name, kind)| json!({ "name": name, "spanKind": kind }))
            .collect();
        respond(&queries, &answer, &Envelope::new(&operations, operations.len()))
    };
    Ok(node.query(query).await?)
}

pub async fn search(State(node): State<Node>, Caller(tenant): Caller, RawQuery(text): RawQuery) -> Reply {
    let parameters = Parameters::parse(text.as_deref());
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let answer = match parameters.trace_ids()?.as_slice() {
            [] => queries.engine.search_traces(&tenant, parameters.search(|| Ok(catalog.clock()?.now))?).await?,
            ids => traces_by_id(&queries, &tenant, ids).await?,
        };
        respond(&queries, &answer, &Envelope::new(Seq(|| answer.value.iter().map(trace_json::trace)), 0))
    };
    Ok(node.query(query).await?)
}

pub async fn trace(State(node): State<Node>, Caller(tenant): Caller, Path(id): Path<String>) -> Reply {
    one_trace(node, tenant, &id, |queries, answer, trace| {
        respond(queries, answer, &Envelope::new([trace_json::trace(trace)], 0))
    })
    .await
}

pub async fn trace_as_otlp(State(node): State<Node>, Caller(tenant): Caller, Path(id): Path<String>) -> Reply {
    one_trace(node, tenant, &id, |queries, answer, trace| {
        respond(queries, answer, &Field("result", otlp::trace_json::traces_data(&trace.spans)))
    })
    .await
}

type WriteTrace = fn(&Queries, &Answer<Option<Trace>>, &Trace) -> Result<Response, Failure>;

async fn one_trace(node: Node, tenant: Tenant, id: &str, write: WriteTrace) -> Reply {
    let id = parse_trace_id(id)?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.trace(&tenant, id).await?;
        match &answer.value {
            Some(trace) => write(&queries, &answer, trace),
            None => {
                let unknown = JaegerFailure(Failure::new(StatusCode::NOT_FOUND, "trace not found"));
                Ok(with_costs(&answer, unknown.into_response()))
            }
        }
    };
    Ok(node.query(query).await?)
}

/// Unknown ids are left out. The snapshot named is the oldest that was read.
async fn traces_by_id(
    queries: &Queries,
    tenant: &Tenant,
    ids: &[stratum_model::TraceId],
) -> Result<Answer<Vec<Trace>>, Failure> {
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

fn respond<T>(queries: &Queries, answer: &Answer<T>, body: &impl Serialize) -> Result<Response, Failure> {
    Ok(with_costs(answer, queries.replies.respond(body)?))
}

fn with_costs<T>(answer: &Answer<T>, mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert("stratum-snapshot", answer.snapshot.0.into());
    headers.insert("stratum-requests", answer.stats.requests.into());
    headers.insert("stratum-bytes-read", answer.stats.bytes_read.into());
    if answer.stale {
        headers.insert("stratum-stale", HeaderValue::from_static("true"));
    }
    response
}
