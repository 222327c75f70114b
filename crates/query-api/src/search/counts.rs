//! Exact counts of the matching rows: over time, and by the values of a field.

use std::collections::BTreeMap;

use arrow::{
    array::AsArray,
    datatypes::{DataType, Int64Type, UInt64Type},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::failure::Failure;
use stratum_model::{Nanos, TimeRange};
use stratum_query_http::reply_budget::JsonReply;
use stratum_search::{GROUPS_MAX, Search, Steps, ValueCount, count_members, format_time};

use super::context::{Route, SearchContext, cast_to};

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

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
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

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        let (prefix, limit) = (
            self.prefix.unwrap_or_default(),
            self.limit.unwrap_or(10).min(VALUES_MAX),
        );
        let times = context.times;
        let first = |limit| {
            let (field, prefix) = (self.field.clone(), prefix.clone());
            move |it: &Search| it.values(times, &field, &prefix, limit)
        };
        let mut table = context.scan_matches(first(limit + 1)).await?;
        // A member is counted in every list that has it, so that takes all the values.
        let lists = table.column(1).as_boolean_opt();
        let has_lists = lists.is_some_and(|it| it.true_count() > 0);
        if has_lists && table.num_rows() > limit && !context.is_preview() {
            table = context.scan_matches(first(GROUPS_MAX + 1)).await?;
        }
        let texts = cast_to(table.column(0), DataType::Utf8View)?;
        let counts = cast_to(table.column(table.num_columns() - 1), DataType::UInt64)?;
        let counts = counts.as_primitive::<UInt64Type>().values().iter().copied();
        let values = texts.as_string_view().iter().flatten().zip(counts);
        let values = match has_lists {
            true if table.num_rows() > GROUPS_MAX => {
                return Err(Failure::invalid(format!(
                    "this field has lists, whose members are counted only among {GROUPS_MAX} distinct values: narrow the search or its range"
                )));
            }
            true => {
                let are_lists = table.column(1).as_boolean().iter();
                let values = values.zip(are_lists);
                count_members(
                    values.map(|(it, is)| (it.0, is == Some(true), it.1)),
                    &prefix,
                )
            }
            false => Vec::from_iter(values.map(|(value, count)| (value.to_owned(), count))),
        };
        let shown = values.iter().take(limit);
        context.respond(ValuesReply {
            values: (shown.map(|(value, count)| ValueCount {
                value,
                count: *count,
            }))
            .collect(),
            more: values.len() > limit,
        })
    }
}
