//! What Jaeger's API asks: whole traces, searches for them, and the names to search by.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use arrow::array::AsArray;
use datafusion::{
    common::ScalarValue,
    functions::core::expr_fn::get_field,
    logical_expr::{Expr, LogicalPlanBuilder, col, lit},
};
use futures::TryStreamExt;
use stratum_format::{Column, Footer};
use stratum_model::{Signal, Span, SpanKind, StoredSpan, TimeRange, TraceId};
use tokio::sync::mpsc;

use crate::{
    error::{QueryError, Result},
    execution::Execution,
    scan::{Filter, Morsel, Output, Scan},
    sql::{Planner, Table},
};

/// For one answer, which is held whole in memory.
const SPANS_MAX: usize = 500_000;

#[derive(Clone, Debug)]
pub struct Trace {
    pub id: TraceId,
    /// In the order of their starts.
    pub spans: Vec<StoredSpan>,
}

/// A trace matches if one of its spans meets every condition.
#[derive(Clone, Debug)]
pub struct TraceSearch {
    pub service: Option<String>,
    pub operation: Option<String>,
    pub tags: Vec<(String, String)>,
    pub start: TimeRange,
    pub duration_min_ns: Option<i64>,
    pub duration_max_ns: Option<i64>,
    pub limit: usize,
}

struct WholeSpans(Vec<Column>);

impl Output for WholeSpans {
    type Item = Vec<StoredSpan>;

    fn columns(&self) -> &[Column] {
        &self.0
    }

    async fn deliver(&self, morsel: Morsel, results: &mpsc::Sender<Self::Item>) -> Result<()> {
        morsel
            .send_each(&self.0, results, |rows| Ok(rows.reader().spans()?))
            .await
    }
}

/// Those of `ids` that exist, in the order given.
pub(crate) async fn fetch(query: &Arc<Execution>, ids: &[TraceId]) -> Result<Vec<Trace>> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let wanted =
        col("trace_id").in_list(ids.iter().map(|id| text(&id.to_string())).collect(), false);
    let filter = Filter::new(Signal::Spans, &[wanted], &Default::default())?;

    let mut by_trace: HashMap<TraceId, Vec<_>> = HashMap::new();
    let mut count = 0;
    let memory = query.reserve("traces");
    let mut found = Scan::new(query.clone(), filter, None)
        .run(Arc::new(WholeSpans(Footer::all_columns(Signal::Spans))));
    while let Some(spans) = found.try_next().await? {
        count += spans.len();
        if count > SPANS_MAX {
            return Err(QueryError::TooLarge(format!(
                "the answer has over {SPANS_MAX} spans: query them with SQL"
            )));
        }
        memory.try_grow(spans.iter().map(|(_, span)| memory_bytes(span)).sum())?;
        spans
            .into_iter()
            .for_each(|span| by_trace.entry(span.1.trace_id).or_default().push(span));
    }
    let trace = |id: &TraceId| {
        let mut spans = by_trace.remove(id)?;
        spans.sort_by_key(|(_, span)| (span.start, span.span_id));
        Some(Trace { id: *id, spans })
    };
    Ok(ids.iter().filter_map(trace).collect())
}

/// Roughly, and with an allowance for the span's origin.
fn memory_bytes(span: &Span) -> usize {
    let attributes = span
        .events
        .iter()
        .map(|event| &event.attributes)
        .chain([&span.attributes])
        .flatten();
    let mut scratch = String::new();
    1024 + attributes
        .map(|(key, value)| 64 + key.len() + value.text(&mut scratch).len())
        .sum::<usize>()
}

pub(crate) async fn search(
    planner: &Planner,
    query: &Arc<Execution>,
    search: &TraceSearch,
) -> Result<Vec<Trace>> {
    // One trace may have any number of the newest matching spans, so ask for more until there are
    // enough traces.
    let mut spans_max = search.limit.saturating_mul(8).min(SPANS_MAX);
    let ids = loop {
        let plan = spans()?
            .filter(search.predicate())?
            .sort([
                col("time").sort(false, false),
                col("trace_id").sort(true, false),
            ])?
            .limit(0, Some(spans_max))?
            .project([col("trace_id")])?;
        let table = planner.run(query, plan.build()?).await?;
        let mut seen = HashSet::new();
        let ids = texts(&table, 0)
            .filter_map(TraceId::from_hex)
            .filter(|id| seen.insert(*id));
        let ids: Vec<_> = ids.take(search.limit).collect();
        if ids.len() == search.limit || texts(&table, 0).count() < spans_max {
            break ids;
        }
        spans_max *= 16;
    };
    fetch(query, &ids).await
}

impl TraceSearch {
    fn predicate(&self) -> Expr {
        let time = |nanos| {
            lit(ScalarValue::TimestampNanosecond(
                Some(nanos),
                Some("UTC".into()),
            ))
        };
        let conditions = [
            self.service
                .as_deref()
                .map(|service| col("service").eq(text(service))),
            self.operation
                .as_deref()
                .map(|name| col("name").eq(text(name))),
            self.duration_min_ns
                .map(|min| col("duration_ns").gt_eq(lit(min))),
            self.duration_max_ns
                .map(|max| col("duration_ns").lt_eq(lit(max))),
        ];
        let in_range = col("time").between(time(self.start.min), time(self.start.max));
        conditions
            .into_iter()
            .flatten()
            .chain(self.tags.iter().map(has_tag))
            .fold(in_range, Expr::and)
    }
}

/// Jaeger shows some of a span's own fields as tags, so they can be searched as tags.
fn has_tag((key, value): &(String, String)) -> Expr {
    match (key.as_str(), value.as_str()) {
        ("error", "true") => col("status").eq(text("ERROR")),
        ("error", "false") => col("status").not_eq(text("ERROR")),
        ("span.kind", kind) => col("kind").eq(text(&kind.to_ascii_uppercase())),
        ("otel.status_code", status) => col("status").eq(text(status)),
        ("otel.status_description", message) => col("status_message").eq(text(message)),
        ("otel.scope.name", name) => col("scope_name").eq(text(name)),
        ("otel.scope.version", version) => col("scope_version").eq(text(version)),
        (key, value) => {
            let is_in = |attribute_map| get_field(col(attribute_map), key).eq(text(value));
            is_in("attributes").or(is_in("resource"))
        }
    }
}

pub(crate) async fn services(planner: &Planner, query: &Arc<Execution>) -> Result<Vec<String>> {
    let plan = spans()?
        .project([col("service")])?
        .distinct()?
        .sort_by([col("service")])?;
    Ok(texts(&planner.run(query, plan.build()?).await?, 0)
        .map(str::to_owned)
        .collect())
}

pub(crate) async fn operations(
    planner: &Planner,
    query: &Arc<Execution>,
    service: &str,
) -> Result<Vec<(String, SpanKind)>> {
    let columns = [col("name"), col("kind")];
    let plan = spans()?
        .filter(col("service").eq(text(service)))?
        .project(columns.clone())?
        .distinct()?;
    let table = planner.run(query, plan.sort_by(columns)?.build()?).await?;
    let kinds = texts(&table, 1).map(|kind| SpanKind::from_name(kind).unwrap_or_default());
    Ok(texts(&table, 0).map(str::to_owned).zip(kinds).collect())
}

fn spans() -> Result<LogicalPlanBuilder> {
    Planner::table(Signal::Spans)
}

fn text(text: &str) -> Expr {
    lit(ScalarValue::Utf8View(Some(text.to_owned())))
}

fn texts(table: &Table, column: usize) -> impl Iterator<Item = &str> {
    table
        .batches
        .iter()
        .flat_map(move |batch| batch.column(column).as_string_view())
        .map(Option::unwrap_or_default)
}
