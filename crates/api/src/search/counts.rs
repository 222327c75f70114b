//! Exact counts of the matching rows: over time, and by the values of a field.

use std::collections::BTreeMap;

use arrow::{
    array::AsArray,
    datatypes::{DataType, Int64Type, UInt64Type},
};
use axum::{extract::State, response::Response};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use stratum_model::{Nanos, TimeRange};
use stratum_search::{Steps, ValueCount, format_time};

use super::context::{Particulars, SearchContext, about, cast_to, handle};
use crate::{Node, access::Caller, failure::Failure, openapi::Operation, progressive::QueryBody};

const BUCKETS_MAX: usize = 1000;
const VALUES_MAX: usize = 1000;

#[derive(Deserialize, JsonSchema)]
struct HistogramRequest {
    /// At most. The default is 60, and the most 1,000.
    buckets: Option<usize>,
}

impl Particulars for HistogramRequest {}

#[derive(Deserialize, JsonSchema)]
struct ValuesRequest {
    field: String,
    /// Only values that start so, in any case.
    prefix: Option<String>,
    /// The default is 10, and the most 1,000.
    limit: Option<usize>,
}

impl Particulars for ValuesRequest {}

#[derive(Serialize, JsonSchema)]
struct HistogramReply {
    step_ms: i64,
    total: u64,
    buckets: Vec<Bucket>,
}

#[derive(Serialize, JsonSchema)]
struct Bucket {
    time: String,
    /// By level or status. `NONE` is for logs without a level.
    counts: BTreeMap<String, u64>,
}

#[derive(Serialize, JsonSchema)]
struct ValuesReply<'t> {
    values: Vec<ValueCount<'t>>,
    /// There are further values.
    more: bool,
}

pub fn about_histogram(it: &mut Operation) {
    about::<HistogramRequest, HistogramReply>(
        it,
        "Exact counts over time",
        json!({ "from": "now-15m" }),
    );
}

pub fn about_values(it: &mut Operation) {
    about::<ValuesRequest, ValuesReply>(
        it,
        "A field's commonest values, with exact counts",
        json!({ "field": "service" }),
    );
}

pub async fn histogram(
    State(node): State<Node>,
    Caller(tenant): Caller,
    body: QueryBody,
) -> Result<Response, Failure> {
    handle(
        node,
        tenant,
        body,
        async |mut context: SearchContext, request: HistogramRequest| {
            context.end_now_unless_told();
            let times = context.times;
            let divide = if context.is_rounded {
                Steps::rounded
            } else {
                Steps::covering
            };
            let steps = divide(times, request.buckets.unwrap_or(60).clamp(2, BUCKETS_MAX));
            let buckets = count_by_step(&mut context, times, steps).await?;
            let total: u64 = buckets.values().flat_map(BTreeMap::values).sum();
            let buckets = buckets
                .into_iter()
                .map(|(start, counts)| Bucket {
                    time: format_time(start),
                    counts,
                })
                .collect();
            context.respond(HistogramReply {
                step_ms: steps.milliseconds(),
                total,
                buckets,
            })
        },
    )
    .await
}

/// For the start of every step, the count of each level or status.
pub(super) async fn count_by_step(
    context: &mut SearchContext,
    times: TimeRange,
    steps: Steps,
) -> Result<BTreeMap<Nanos, BTreeMap<String, u64>>, Failure> {
    let table = context.scan(context.search.histogram(times, steps)).await?;
    let starts = cast_to(table.column(0), DataType::Int64)?;
    let (series, counts) = (
        cast_to(table.column(1), DataType::Utf8View)?,
        cast_to(table.column(2), DataType::UInt64)?,
    );
    let mut buckets: BTreeMap<_, _> = steps
        .starts()
        .map(|start| (start, BTreeMap::new()))
        .collect();
    let counts = series
        .as_string_view()
        .iter()
        .zip(counts.as_primitive::<UInt64Type>().values());
    for (&start, (series, &count)) in starts
        .as_primitive::<Int64Type>()
        .values()
        .iter()
        .zip(counts)
    {
        buckets
            .entry(start)
            .or_default()
            .insert(series.unwrap_or("NONE").to_owned(), count);
    }
    Ok(buckets)
}

pub async fn values(
    State(node): State<Node>,
    Caller(tenant): Caller,
    body: QueryBody,
) -> Result<Response, Failure> {
    handle(
        node,
        tenant,
        body,
        async |mut context: SearchContext, request: ValuesRequest| {
            let (prefix, limit) = (
                request.prefix.unwrap_or_default(),
                request.limit.unwrap_or(10).min(VALUES_MAX),
            );
            let table = context
                .scan(
                    context
                        .search
                        .values(context.times, &request.field, &prefix, limit + 1),
                )
                .await?;
            let (texts, counts) = (
                cast_to(table.column(0), DataType::Utf8View)?,
                cast_to(table.column(1), DataType::UInt64)?,
            );
            let values = texts
                .as_string_view()
                .iter()
                .flatten()
                .zip(counts.as_primitive::<UInt64Type>().values());
            let values: Vec<_> = values
                .take(limit)
                .map(|(value, &count)| ValueCount { value, count })
                .collect();
            context.respond(ValuesReply {
                values,
                more: table.num_rows() > limit,
            })
        },
    )
    .await
}
