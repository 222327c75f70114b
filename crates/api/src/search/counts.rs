//! Exact counts of the matching rows: over time, and by the values of a field.

use std::collections::BTreeMap;

use arrow::{
    array::AsArray,
    datatypes::{DataType, Int64Type, UInt64Type},
};
use axum::response::Response;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, TimeRange};
use stratum_search::{Search, Steps, ValueCount, format_time};

use super::context::{Route, SearchContext, cast_to};
use crate::failure::Failure;

const BUCKETS_MAX: usize = 1000;
const VALUES_MAX: usize = 1000;

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct HistogramRequest {
    /// At most. The default is 60, and the most 1,000.
    buckets: Option<usize>,
}

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct ValuesRequest {
    field: String,
    /// Only values that start so, in any case.
    prefix: Option<String>,
    /// The default is 10, and the most 1,000.
    limit: Option<usize>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct HistogramReply {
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
pub(super) struct ValuesReply<'t> {
    values: Vec<ValueCount<'t>>,
    /// There are further values.
    more: bool,
}

impl Route for HistogramRequest {
    type Reply = HistogramReply;
    const PATH: &str = "/api/v1/search/histogram";
    const SUMMARY: &str = "Exact counts over time";
    const EXAMPLE: &str = r#"{"from": "now-15m"}"#;

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        context.end_after_matches_unless_told().await?;
        let times = context.times;
        let steps = context.steps(self.buckets.unwrap_or(60).clamp(2, BUCKETS_MAX));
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
    }
}

/// For the start of every step, the count of each level or status.
pub(super) async fn count_by_step(
    context: &mut SearchContext,
    times: TimeRange,
    steps: Steps,
) -> Result<BTreeMap<Nanos, BTreeMap<String, u64>>, Failure> {
    let table = context
        .scan_matches(move |it| it.histogram(times, steps))
        .await?;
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

impl Route for ValuesRequest {
    type Reply = ValuesReply<'static>;
    const PATH: &str = "/api/v1/search/values";
    const SUMMARY: &str = "A field's commonest values, with exact counts";
    const EXAMPLE: &str = r#"{"field": "service"}"#;

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        let (prefix, limit) = (
            self.prefix.unwrap_or_default(),
            self.limit.unwrap_or(10).min(VALUES_MAX),
        );
        let times = context.times;
        let request = move |it: &Search| it.values(times, &self.field, &prefix, limit + 1);
        let table = context.scan_matches(request).await?;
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
    }
}
