//! `/api/v3/trace-summaries`: a search's traces without their spans. Jaeger's UI searches by it.

use axum::extract::{RawQuery, State};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::access::Principal;
use stratum_query::{SpanCounts, TraceSummary};
use stratum_query_http::{Queries, QueryNode};

use super::{
    parameters::Parameters,
    reply::{JaegerResult, not_found, respond},
};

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
    /// Spans whose parent is not in the trace. Left out of a trace of millions of spans.
    #[serde(skip_serializing_if = "Option::is_none")]
    orphan_span_count: Option<usize>,
    services: Vec<ServiceSummary>,
}

#[derive(Serialize, JsonSchema)]
struct ServiceSummary {
    name: String,
    #[serde(flatten)]
    counts: Counts,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct Counts {
    span_count: usize,
    error_span_count: usize,
}

pub async fn summaries(
    State(node): State<QueryNode>,
    principal: Principal,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let search = Parameters::read(text.as_deref(), |parameters| {
        // Adjusting a trace changes nothing that a summary shows.
        parameters.flag("query.raw_traces")?;
        parameters.search_v3()
    })?;
    let query = async move |queries: Queries| {
        let answer = queries
            .engine
            .summarize_traces(&queries.tenant, search)
            .await?;
        if answer.stale && answer.value.is_empty() {
            return Ok(not_found(&answer));
        }
        respond(
            &queries,
            &answer,
            &Summaries {
                summaries: answer.value.iter().map(summary).collect(),
            },
        )
    };
    Ok(node.query(&principal, query).await?)
}

fn summary(trace: &TraceSummary) -> Summary {
    let (root_service_name, root_operation_name) = trace.root.clone().unwrap_or_default();
    let service = |(name, counts): (&String, &SpanCounts)| ServiceSummary {
        name: name.clone(),
        counts: Counts {
            span_count: counts.spans,
            error_span_count: counts.errors,
        },
    };
    Summary {
        trace_id: trace.id.to_string(),
        root_service_name,
        root_operation_name,
        min_start_time_unix_nano: trace.times.min.to_string(),
        max_end_time_unix_nano: trace.times.max.to_string(),
        counts: Counts {
            span_count: trace.services.values().map(|it| it.spans).sum(),
            error_span_count: trace.services.values().map(|it| it.errors).sum(),
        },
        orphan_span_count: trace.orphans,
        services: trace.services.iter().map(service).collect(),
    }
}
