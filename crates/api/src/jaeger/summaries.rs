//! `/api/v3/trace-summaries`: a search's traces without their spans. Jaeger's UI searches by it.

use std::collections::{BTreeMap, HashSet};

use axum::extract::{RawQuery, State};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::{SpanStatus, StoredSpan};
use stratum_query::Trace;

use super::{
    parameters::Parameters,
    reply::{JaegerResult, respond},
    trace_json::service_of,
};
use crate::{Node, Queries, access::Caller};

#[derive(Serialize, JsonSchema)]
pub struct Summaries {
    summaries: Vec<Summary>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct Summary {
    trace_id: String,
    /// Of the earliest span with no parent. Empty if there is none.
    root_service_name: String,
    root_operation_name: String,
    /// In decimal, as protobuf's JSON has 64-bit numbers.
    min_start_time_unix_nano: String,
    max_end_time_unix_nano: String,
    #[serde(flatten)]
    counts: Counts,
    /// Spans whose parent is not in the trace.
    orphan_span_count: usize,
    services: Vec<ServiceSummary>,
}

#[derive(Serialize, JsonSchema)]
struct ServiceSummary {
    name: String,
    #[serde(flatten)]
    counts: Counts,
}

#[derive(Default, Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct Counts {
    span_count: usize,
    error_span_count: usize,
}

pub async fn summaries(
    State(node): State<Node>,
    Caller(tenant): Caller,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let search = Parameters::parse(text.as_deref()).search_v3()?;
    let query = async move |queries: Queries| {
        let answer = queries.engine.search_traces(&tenant, search).await?;
        respond(
            &queries,
            &answer,
            &Summaries {
                summaries: answer.value.iter().map(summary).collect(),
            },
        )
    };
    Ok(node.query(query).await?)
}

fn summary(Trace { id, spans }: &Trace) -> Summary {
    let (mut counts, mut services) = (Counts::default(), BTreeMap::<_, Counts>::new());
    for (origin, span) in spans {
        for counts in [&mut counts, services.entry(service_of(origin)).or_default()] {
            counts.span_count += 1;
            counts.error_span_count += usize::from(span.status == SpanStatus::Error);
        }
    }
    let ids: HashSet<_> = spans.iter().map(|(_, span)| span.span_id).collect();
    let parents = spans.iter().filter_map(|(_, span)| span.parent_span_id);
    let root = spans.iter().find(|(_, span)| span.parent_span_id.is_none());
    let end = |(_, span): &StoredSpan| span.start.saturating_add(span.duration_ns.max(0));
    Summary {
        trace_id: id.to_string(),
        root_service_name: root
            .map(|(origin, _)| service_of(origin))
            .unwrap_or_default(),
        root_operation_name: root
            .map(|(_, span)| span.name.to_string())
            .unwrap_or_default(),
        min_start_time_unix_nano: spans.first().map_or(0, |(_, span)| span.start).to_string(),
        max_end_time_unix_nano: spans.iter().map(end).max().unwrap_or(0).to_string(),
        counts,
        orphan_span_count: parents.filter(|parent| !ids.contains(parent)).count(),
        services: services
            .into_iter()
            .map(|(name, counts)| ServiceSummary { name, counts })
            .collect(),
    }
}
