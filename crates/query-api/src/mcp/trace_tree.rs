//! A trace as a list that reads like a waterfall. Of a long one it keeps the failed spans, and then the slowest.

use std::cmp::Reverse;

use itertools::Itertools;
use serde::Serialize;
use stratum_model::{Nanos, Span, SpanKind, SpanStatus, TreeNode, attribute, tree_order};
use stratum_query::{Answer, Trace, service_of};
use stratum_search::format_time;

use super::excerpt::{LIST_BYTES_MAX, TEXT_BYTES_MAX};

#[derive(Serialize)]
pub struct Tree<'t> {
    start: Option<String>,
    spans: Vec<Line<'t>>,
    stale: bool,
    cut: Option<String>,
}

#[derive(Serialize)]
struct Line<'t> {
    depth: usize,
    service: String,
    name: &'t str,
    span_id: String,
    /// After the trace's start.
    at_ms: f64,
    duration_ms: Option<f64>,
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
            duration_ms: Span::known_duration(span.duration_ns).map(millis),
            error: (span.status == SpanStatus::Error)
                .then(|| told.filter(|it| !it.is_empty()).unique().join(": ")),
        }
    });
    let lines = lines.collect_vec();
    let (is_kept, all) = (choose(&lines), lines.len());
    let (kept, others): (Vec<_>, Vec<_>) = lines.into_iter().zip(is_kept).partition(|it| it.1);
    let failed = others.iter().filter(|it| it.0.error.is_some()).count();
    let cut = (!others.is_empty()).then(|| {
        format!(
            "Only {} of {all} spans fit: first those that failed, then the slowest. Of the others, {failed} failed. `search` lists spans by their trace_id.",
            kept.len()
        )
    });
    Tree {
        start: start.map(format_time),
        spans: kept.into_iter().map(|it| it.0).collect(),
        stale: found.stale,
        cut,
    }
}

/// Which lines to show. Each comes with its ancestors, as far as those fit.
fn choose(lines: &[Line]) -> Vec<bool> {
    let (mut parents, mut path) = (Vec::new(), Vec::new());
    for (at, line) in lines.iter().enumerate() {
        path.truncate(line.depth);
        parents.push(path.last().copied());
        path.push(at);
    }
    let has_failed = |at: &usize| lines[*at].error.is_some();
    let failed = || (0..lines.len()).filter(has_failed);
    // A call that fails in a loop must not crowd out a failure of another kind.
    let kind = |&at: &usize| (&lines[at].service, lines[at].name);
    let first_of_calls = failed().unique_by(kind);
    let first_of_errors = failed().unique_by(|at| (kind(at), &lines[*at].error));
    let micros = |at: &usize| lines[*at].duration_ms.map(|it| (it * 1e3) as i64);
    let slowest = (0..lines.len()).sorted_by_key(|at| Reverse(micros(at)));
    let (mut is_kept, mut room) = (vec![false; lines.len()], LIST_BYTES_MAX);
    for wanted in (first_of_calls.chain(first_of_errors).chain(failed())).chain(slowest) {
        for at in std::iter::successors(Some(wanted), |&it| parents[it]) {
            if is_kept[at] {
                break;
            }
            let Some(left) = room.checked_sub(lines[at].bytes()) else {
                return is_kept;
            };
            (is_kept[at], room) = (true, left);
        }
    }
    is_kept
}

impl Line<'_> {
    /// At most what it takes in an excerpt, which shortens long texts.
    fn bytes(&self) -> usize {
        let excess = |text: &str| text.len().saturating_sub(TEXT_BYTES_MAX + '…'.len_utf8());
        let texts = [
            &self.service,
            self.name,
            self.error.as_deref().unwrap_or_default(),
        ];
        let whole = serde_json::to_string(self).map_or(0, |it| it.len());
        whole + 1 - texts.map(excess).iter().sum::<usize>()
    }
}
