//! Which services call which: a join of spans to their parents.
//!
//! Beyond [`SPANS_MAX`] the join is of a sample of the spans, and its counts are scaled up. The
//! answer's `Stratum-Sampled` header then has the share of the traces that was read.

use axum::extract::{RawQuery, State};
use http::HeaderValue;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{Signal, TimeRange};
use stratum_query::QueryOptions;

use super::{
    calls::{CallsByServices, Sample},
    parameters::Parameters,
    reply::{Envelope, JaegerResult, respond},
};
use crate::{
    Node, Queries,
    access::Caller,
    trace_sample::{self, Windows},
};

/// Both sides of the join are in memory.
const SPANS_MAX: f64 = 500e3;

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
    State(node): State<Node>,
    Caller(tenant): Caller,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let parameters = Parameters::parse(text.as_deref());
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let now = catalog.now_for_query().await?.time;
        let times = parameters.dependency_range(|| {
            queries.engine.rely_on_now(None);
            Ok(now)
        })?;
        let now = queries.engine.end_of_present(&tenant, now).await?;
        let past = TimeRange {
            max: times.max.min(now).max(times.min),
            ..times
        };
        let mut counted = queries
            .engine
            .scan(
                &tenant,
                trace_sample::count(Signal::Spans, past),
                QueryOptions::default(),
            )
            .await?;
        // That count is of whole steps, and a burst may lie just outside the range.
        if trace_sample::is_undecided(&counted.value.batches, SPANS_MAX) {
            let mut request = trace_sample::count(Signal::Spans, past);
            request.times = past;
            let options = QueryOptions {
                snapshot: Some(counted.snapshot),
                ..QueryOptions::default()
            };
            let exact = queries.engine.scan(&tenant, request, options).await?;
            if trace_sample::rows_at_most(&exact.value.batches) <= SPANS_MAX {
                counted.value = exact.value;
            }
        }
        let windows = Windows::new(&[past], past, &counted.value.batches);
        let spans = trace_sample::rows_at_most(&counted.value.batches) * windows.share;
        let of_traces = (SPANS_MAX / spans).min(1.0);
        let sample = Sample {
            engine: &queries.engine,
            tenant: &tenant,
            snapshot: counted.snapshot,
            times,
            windows: (windows.share < 1.0).then_some(&windows.times),
            share_of_traces: of_traces,
        };
        let mut answer = sample.calls().await?;
        answer.stale |= counted.stale;

        let is_wanted = |one: &Dependency| {
            parameters
                .get("service")
                .is_none_or(|name| [one.parent, one.child].contains(&name))
        };
        let (share, has_details) = (
            windows.share * of_traces,
            parameters.get("details") == Some("true"),
        );
        let found: Vec<_> = rows(&answer.value, share, has_details)
            .filter(is_wanted)
            .collect();
        let mut response = respond(&queries, &answer, &Envelope::new(found, 0))?;
        let header = HeaderValue::try_from(format!("{share:.3e}"))
            .ok()
            .filter(|_| share < 1.0);
        response
            .headers_mut()
            .extend(header.map(|it| (http::HeaderName::from_static("stratum-sampled"), it)));
        Ok(response)
    };
    Ok(node.query(query).await?)
}

fn rows(
    calls: &CallsByServices,
    share: f64,
    has_details: bool,
) -> impl Iterator<Item = Dependency<'_>> {
    let scaled = move |count: f64| (count / share).round() as i64;
    calls
        .iter()
        .map(move |((parent, child), calls)| Dependency {
            parent,
            child,
            call_count: scaled(calls.count),
            error_count: has_details.then(|| scaled(calls.errors)),
            mean_duration_nanos: has_details.then_some(calls.mean_nanos),
        })
}
