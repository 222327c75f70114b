//! A trace as a list that reads like a waterfall.

use std::collections::HashSet;

use itertools::Itertools;
use serde::Serialize;
use stratum_model::{Nanos, SpanStatus, StoredSpan, attribute};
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
    let lines = depth_first(spans).into_iter().map(|(index, depth)| {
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

/// Each span's index, once, with its depth. Spans whose parents form a cycle come last.
fn depth_first(spans: &[StoredSpan]) -> Vec<(usize, usize)> {
    let ids: HashSet<_> = spans.iter().map(|(_, span)| span.span_id).collect();
    let parent = |index: &usize| spans[*index].1.parent_span_id.filter(|it| ids.contains(it));
    let mut children = (0..spans.len()).into_group_map_by(parent);
    let roots = children.remove(&None).unwrap_or_default();
    let tops = roots.into_iter().chain(0..spans.len());
    let mut stack = Vec::from_iter(tops.rev().map(|index| (index, 0)));
    let (mut order, mut is_listed) = (Vec::new(), vec![false; spans.len()]);
    while let Some((index, depth)) = stack.pop() {
        if !std::mem::replace(&mut is_listed[index], true) {
            order.push((index, depth));
            let below = children.remove(&Some(spans[index].1.span_id));
            stack.extend(below.into_iter().flatten().rev().map(|it| (it, depth + 1)));
        }
    }
    order
}
