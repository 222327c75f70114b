//! Runs the scans that turn each `in_trace:` and `under:` of a search into a list of ids.
//!
//! 1. Find the traces that have a matching span, starting from the rarer side. The first try reads
//!    the matching spans, and gives up at [`FEW_ROWS`]. The second reads the rows that the rest of
//!    the search matches, gives up likewise, and looks for matching spans in their traces alone. If
//!    both sides are large, all the matching spans are read.
//! 2. For `under:`, read the shapes of those traces, and walk down from the matching spans.

use arrow::array::{Array, AsArray, RecordBatch};
use stratum_model::{MINUTE, Nanos, Signal, TimeRange};
use stratum_plan::{Fixed, Measure, Output, Predicate, Scalar, ScanRequest};
use stratum_search::{Link, Relation, RelationKind, in_traces, under};

use super::context::SearchContext;
use crate::failure::Failure;

/// How far outside the searched range the other spans of a row's trace are looked for.
const REACH: Nanos = 15 * MINUTE;
const FEW_ROWS: usize = 20_000;
/// Of traces, and for `under:` of spans. Each is sent to every node that takes part in the search.
const IDS_MAX: usize = 250_000;
/// Of the traces whose shapes are read.
const SPANS_MAX: usize = 2_000_000;

impl SearchContext {
    /// Makes the search exact for the rows of `times`. It does nothing if there are no relations.
    pub async fn resolve(&mut self, times: TimeRange) -> Result<(), Failure> {
        let reach = TimeRange {
            min: times.min.saturating_sub(REACH),
            max: times.max.saturating_add(REACH),
        };
        while let Some(Relation { kind, filter, .. }) = self.search.unresolved().cloned() {
            let traces = self.traces_with(&filter, times, reach).await?;
            let answer = match kind {
                RelationKind::Under if traces != Predicate::FALSE => {
                    self.below(filter, traces, reach).await?
                }
                _ => traces,
            };
            self.search.resolve(answer);
        }
        Ok(())
    }

    /// It may leave out the traces in which the search can match nothing.
    async fn traces_with(
        &mut self,
        filter: &Predicate,
        times: TimeRange,
        reach: TimeRange,
    ) -> Result<Predicate, Failure> {
        let trace_ids = || Output::Rows(vec![Fixed::TraceId.into()]);
        let matching = ScanRequest::new(Signal::Spans, reach, filter.clone(), trace_ids());
        let spans = self.scan(matching.clone().limited_to(FEW_ROWS + 1)).await?;
        if spans.num_rows() <= FEW_ROWS {
            return Ok(traces_of(&spans));
        }
        let mut others = self
            .search
            .request(times, trace_ids())
            .limited_to(FEW_ROWS + 1);
        others.predicate =
            Predicate::all([others.predicate, Predicate::Exists(Fixed::TraceId.into())]);
        let others = self.scan(others).await?;
        let among = if others.num_rows() <= FEW_ROWS {
            traces_of(&others)
        } else {
            Predicate::TRUE
        };
        let output = Output::Groups {
            keys: vec![Fixed::TraceId.into()],
            measures: vec![Measure::CountRows],
        };
        let request = ScanRequest {
            predicate: Predicate::all([among, filter.clone()]),
            output,
            ..matching
        };
        let traces = self.scan(request.limited_to(IDS_MAX + 1)).await?;
        if traces.num_rows() > IDS_MAX {
            return Err(too_many(IDS_MAX, "traces"));
        }
        Ok(traces_of(&traces))
    }

    async fn below(
        &mut self,
        filter: Predicate,
        traces: Predicate,
        reach: TimeRange,
    ) -> Result<Predicate, Failure> {
        let ids = [Fixed::TraceId, Fixed::SpanId, Fixed::ParentSpanId].map(Scalar::from);
        let output = Output::Rows(
            ids.into_iter()
                .chain([Scalar::Test(filter.into())])
                .collect(),
        );
        let request = ScanRequest::new(Signal::Spans, reach, traces, output);
        let spans = self.scan(request.limited_to(SPANS_MAX + 1)).await?;
        if spans.num_rows() > SPANS_MAX {
            return Err(too_many(SPANS_MAX, "spans"));
        }
        let [traces, ids, parents] = [0, 1, 2].map(|column| spans.column(column).as_string_view());
        let link = |(row, matches): (usize, Option<bool>)| Link {
            trace_id: traces.value(row),
            span_id: ids.value(row),
            parent_span_id: parents.is_valid(row).then(|| parents.value(row)),
            matches: matches == Some(true),
        };
        let links: Vec<_> = spans
            .column(3)
            .as_boolean()
            .iter()
            .enumerate()
            .map(link)
            .collect();
        let with_own = self
            .search
            .unresolved()
            .is_some_and(|it| it.tests == Signal::Logs);
        under(&links, with_own, IDS_MAX).ok_or_else(|| too_many(IDS_MAX, "spans"))
    }
}

fn traces_of(table: &RecordBatch) -> Predicate {
    in_traces(table.column(0).as_string_view().iter().flatten())
}

fn too_many(count: usize, things: &str) -> Failure {
    Failure::invalid(format!(
        "an `in_trace:` or `under:` concerns over {count} {things}: narrow its filter, the rest of the search, or the range"
    ))
}
