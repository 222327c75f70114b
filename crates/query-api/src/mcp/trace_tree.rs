//! A trace as a list that reads like a waterfall.

use itertools::Itertools;
use serde::Serialize;
use stratum_model::{Nanos, SpanKind, SpanStatus, TreeNode, attribute, tree_order};
use stratum_query::{Answer, Trace, service_of};
use stratum_search::format_time;

#[derive(Serialize)]
pub struct Tree<'t> {
    start: Option<String>,
    spans: Vec<Line<'t>>,
    stale: bool,
}

#[derive(Serialize)]
struct Line<'t> {
    depth: usize,
    service: String,
    name: &'t str,
    span_id: String,
    /// After the trace's start.
    at_ms: f64,
    duration_ms: f64,
    error: Option<String>,
}

/// It has no spans if the trace was not found.
pub fn of(found: &Answer<Vec<Trace>>) -> Tree<'_> {
    let spans = found.value.first().map_or(&[][..], |trace| &trace.spans);
    let start = spans.first().map(|(_, span)| span.start);
    let millis = |nanos: Nanos| (nanos / 1000) as f64 / 1000.0;
    let nodes = spans.iter().map(|(_, span)| TreeNode {
        id: span.span_id,
        parent: span.parent_span_id,
        is_server: span.kind == SpanKind::Server,
        start: span.start,
    });
    let order = tree_order(&nodes.collect_vec());
    let lines = order.into_iter().map(|(depth, index)| {
        let (origin, span) = &spans[index];
        let exceptions = span.events.iter().flat_map(|event| {
            let parts = ["exception.type", "exception.message"].into_iter();
            parts.filter_map(|key| Some(attribute(&event.attributes, key)?.to_text()))
        });
        let told = exceptions.chain([span.status_message.to_string()]);
        Line {
            depth,
            service: service_of(origin),
            name: &span.name,
            span_id: span.span_id.to_string(),
            at_ms: millis(span.start.saturating_sub(start.unwrap_or_default())),
            duration_ms: millis(span.duration_ns),
            error: (span.status == SpanStatus::Error)
                .then(|| told.filter(|it| !it.is_empty()).unique().join(": ")),
        }
    });
    Tree {
        start: start.map(format_time),
        spans: lines.collect(),
        stale: found.stale,
    }
}
