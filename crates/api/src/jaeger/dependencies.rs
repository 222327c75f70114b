//! Which services call which: a join of spans to their parents.
//!
//! Beyond [`SPANS_MAX`] the join is of a sample of whole traces, and its counts are scaled up. The
//! answer's `Stratum-Sampled` header then has the share of the traces that was read.

use arrow::{
    array::AsArray,
    datatypes::{Float64Type, Int64Type},
};
use axum::extract::{RawQuery, State};
use http::HeaderValue;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{Signal, TimeRange};
use stratum_plan::Predicate;
use stratum_query::{QueryOptions, SqlRequest, TIMEOUT_DEFAULT, Table};

use super::{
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
        let now = catalog.now_for_query().await?;
        let times = parameters.dependency_range(|| Ok(now))?;
        let past = TimeRange {
            max: times.max.min(now).max(times.min),
            ..times
        };
        let counted = queries
            .engine
            .scan(
                &tenant,
                trace_sample::count(Signal::Spans, past),
                QueryOptions::default(),
            )
            .await?;
        let windows = Windows::new(&[past], past, &counted.value.batches);
        let spans = trace_sample::rows_at_most(&counted.value.batches) * windows.share;
        let of_traces = (SPANS_MAX / spans).min(1.0);
        let sql = sql(
            if windows.share < 1.0 {
                &windows.times
            } else {
                std::slice::from_ref(&times)
            },
            of_traces,
        );
        let request = SqlRequest {
            sql,
            timeout: TIMEOUT_DEFAULT,
            allow_partial: false,
            snapshot: Some(counted.snapshot),
        };
        let answer = queries.engine.sql(&tenant, request).await?;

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

fn sql(windows: &[TimeRange], share: f64) -> String {
    let wanted = Predicate::all([
        trace_sample::within(windows),
        trace_sample::share_of_traces(Signal::Spans, share),
    ]);
    format!(
        "SELECT parent.service, child.service, count(*),
                count(CASE WHEN status = 'ERROR' THEN 1 END), avg(duration_ns)
         FROM (SELECT DISTINCT trace_id, span_id, service FROM spans WHERE {wanted}) parent
         JOIN (SELECT trace_id, parent_span_id, service, status, duration_ns
               FROM spans WHERE {wanted}) child
           ON child.trace_id = parent.trace_id AND child.parent_span_id = parent.span_id
         GROUP BY 1, 2 ORDER BY 1, 2"
    )
}

fn rows(table: &Table, share: f64, has_details: bool) -> impl Iterator<Item = Dependency<'_>> {
    table.batches.iter().flat_map(move |batch| {
        let [parents, children] = [0, 1].map(|column| batch.column(column).as_string_view());
        let count = move |column: usize, row| {
            (batch.column(column).as_primitive::<Int64Type>().value(row) as f64 / share).round()
                as i64
        };
        (0..batch.num_rows()).map(move |row| Dependency {
            parent: parents.value(row),
            child: children.value(row),
            call_count: count(2, row),
            error_count: has_details.then(|| count(3, row)),
            mean_duration_nanos: has_details
                .then(|| batch.column(4).as_primitive::<Float64Type>().value(row)),
        })
    })
}
