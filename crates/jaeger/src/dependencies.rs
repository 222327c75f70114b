//! Which services call which: a join of spans to their parents.
//!
//! With `sample=true`, only a sample of many spans is joined (`call_graph`). The answer's `Stratum-Sampled`
//! header then has the share of the spans that was read. Jaeger's clients would not show that, so they
//! get exact counts or a refusal, unless the node's operator has chosen the estimate.

use axum::extract::{RawQuery, State};
use http::{HeaderValue, StatusCode};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::access::Principal;
use stratum_model::TimeRange;
use stratum_query::CallsByServices;
use stratum_query_http::{Queries, QueryNode};

use super::{
    call_graph::{CallGraph, SAMPLE_ADVICE},
    parameters::Parameters,
    reply::{Envelope, JaegerResult, respond},
};

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Dependency<'t> {
    parent: &'t str,
    child: &'t str,
    call_count: i64,
    /// Only with `details=true`. It and the next are of the child's spans.
    #[serde(skip_serializing_if = "Option::is_none")]
    error_count: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    mean_duration_nanos: Option<f64>,
}

pub async fn dependencies(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let now = catalog.now_for_query().await?.time;
        let (times, service, has_details, may_sample) = Parameters::read(text.as_deref(), |it| {
            let times = it.dependency_range(|| {
                queries.engine.rely_on_now(None);
                Ok(now)
            })?;
            Ok((
                times,
                it.take("service")?,
                it.flag("details")?,
                it.flag_or("sample", queries.samples_dependencies)?,
            ))
        })?;
        let now = queries.engine.end_of_present(&queries.tenant, now).await?;
        let past = TimeRange {
            max: times.max.min(now).max(times.min),
            ..times
        };
        let mut graph = CallGraph::new(&queries.engine, &queries.tenant, times);
        let (answer, share) = graph.calls(past, may_sample).await.map_err(|mut failure| {
            if !may_sample && failure.status == StatusCode::GATEWAY_TIMEOUT {
                failure.message = format!("the exact count ran out of time: {SAMPLE_ADVICE}");
            }
            failure
        })?;

        let is_wanted = |one: &Dependency| {
            (service.as_deref()).is_none_or(|name| [one.parent, one.child].contains(&name))
        };
        let found = Vec::from_iter(rows(&answer.value, has_details).filter(is_wanted));
        let mut response = respond(&queries, &answer, &Envelope::listing(found, 0, &answer))?;
        let header = HeaderValue::try_from(format!("{share:.3e}"))
            .ok()
            .filter(|_| share < 1.0);
        response
            .headers_mut()
            .extend(header.map(|it| (http::HeaderName::from_static("stratum-sampled"), it)));
        Ok(response)
    };
    Ok(node.query(&principal, query).await?)
}

fn rows(calls: &CallsByServices, has_details: bool) -> impl Iterator<Item = Dependency<'_>> {
    calls
        .iter()
        .map(move |((parent, child), calls)| Dependency {
            parent,
            child,
            call_count: calls.count.round() as i64,
            error_count: has_details.then(|| calls.errors.round() as i64),
            mean_duration_nanos: calls.mean_nanos().filter(|_| has_details),
        })
}
