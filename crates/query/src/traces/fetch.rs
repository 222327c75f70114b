//! Reads the spans of some traces into memory.

use std::{collections::HashMap, sync::Arc};

use futures::TryStreamExt;
use stratum_model::{Nanos, Signal, Span, SpanId, StoredSpan, TimeRange, TraceId};
use stratum_plan::{Fixed, Output, Predicate, ScanRequest};
use stratum_scan::{QueryError, Result};

use crate::session::Session;

/// For one answer, which is held whole in memory.
const SPANS_MAX: usize = 500_000;
/// About 200 ordinary spans. An answer that is too large without a larger trace has too many traces.
const SHORTENED_BYTES_MIN: usize = 256 << 10;

#[derive(Clone, Debug)]
pub struct Trace {
    pub id: TraceId,
    /// In the order of their starts.
    pub spans: Vec<StoredSpan>,
    /// How many more it has, all of which start later. Only a search leaves any out.
    pub spans_left_out: usize,
    /// The place of the first of those in the order.
    cut_at: Option<(Nanos, SpanId)>,
    memory_bytes: usize,
}

/// What becomes of an answer that does not fit.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Oversized {
    Refused,
    /// Its largest traces keep only their earliest spans.
    Shortened,
}

pub(super) fn in_traces(ids: &[TraceId]) -> Predicate {
    let ids = ids.iter().map(|id| id.to_string().into());
    Predicate::In(Fixed::TraceId.into(), ids.collect())
}

/// Those of `ids` that exist, in the order given.
pub(crate) async fn fetch(
    session: &Session,
    ids: &[TraceId],
    oversized: Oversized,
) -> Result<Vec<Trace>> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let (mut traces, mut places) = (Vec::new(), HashMap::new());
    for &id in ids {
        places.entry(id).or_insert_with(|| {
            traces.push(Trace::new(id));
            traces.len() - 1
        });
    }
    let memory = session.query.reserve("traces");
    // The scan needs room too.
    let bytes_max = session.query.resources.memory.bytes_max() / 2;
    let whole = Output::Rows(Vec::new());
    let request = ScanRequest::new(Signal::Spans, TimeRange::ALL, in_traces(ids), whole);
    let mut found = session.run(request, Arc::default(), |scan| scan.spans());
    while let Some(spans) = found.try_next().await? {
        for span in spans {
            traces[places[&span.1.trace_id]].add(span);
        }
        let count = |traces: &[Trace]| traces.iter().map(|it| it.spans.len()).sum::<usize>();
        let bytes = |traces: &[Trace]| traces.iter().map(|it| it.memory_bytes).sum::<usize>();
        while oversized == Oversized::Shortened
            && (count(&traces) > SPANS_MAX || bytes(&traces) > bytes_max)
            && shorten_largest(&mut traces)
        {}
        if count(&traces) > SPANS_MAX {
            return Err(QueryError::TooLarge(format!(
                "the answer has over {SPANS_MAX} spans: query them with SQL"
            )));
        }
        memory.try_resize(bytes(&traces))?;
    }
    traces.retain(|it| !it.spans.is_empty());
    traces.iter_mut().for_each(Trace::sort);
    Ok(traces)
}

/// Halves the largest trace, and cuts any other down to the same size. False if none is large.
pub fn shorten_largest(traces: &mut [Trace]) -> bool {
    let can_be_cut = |it: &&mut Trace| it.spans.len() > 1 && it.memory_bytes > SHORTENED_BYTES_MIN;
    let large = Vec::from_iter(traces.iter_mut().filter(can_be_cut));
    let Some(largest) = large.iter().map(|it| it.memory_bytes).max() else {
        return false;
    };
    for trace in large {
        trace.shorten((largest / 2).max(SHORTENED_BYTES_MIN));
    }
    true
}

impl Trace {
    fn new(id: TraceId) -> Self {
        Self {
            id,
            spans: Vec::new(),
            spans_left_out: 0,
            cut_at: None,
            memory_bytes: 0,
        }
    }

    fn add(&mut self, span: StoredSpan) {
        if self.cut_at.is_some_and(|cut| place(&span) >= cut) {
            self.spans_left_out += 1;
        } else {
            self.memory_bytes += memory_bytes(&span.1);
            self.spans.push(span);
        }
    }

    fn sort(&mut self) {
        self.spans.sort_by_key(place);
    }

    /// It keeps its first span, whatever that takes.
    fn shorten(&mut self, bytes_max: usize) {
        self.sort();
        while self.memory_bytes > bytes_max
            && let [_, .., last] = &self.spans[..]
        {
            self.memory_bytes -= memory_bytes(&last.1);
            self.cut_at = Some(place(last));
            self.spans_left_out += 1;
            self.spans.pop();
        }
        self.spans.shrink_to_fit();
    }
}

fn place((_, span): &StoredSpan) -> (Nanos, SpanId) {
    (span.start, span.span_id)
}

/// Roughly, and with an allowance for the span's origin.
fn memory_bytes(span: &Span) -> usize {
    let of_events = span.events.iter().map(|event| &event.attributes);
    let of_links = span.links.iter().map(|link| &link.attributes);
    let attributes = of_events.chain(of_links).chain([&span.attributes]);
    let mut scratch = String::new();
    1024 + span.name.len()
        + span.status_message.len()
        + size_of_val(&span.events[..])
        + size_of_val(&span.links[..])
        + (attributes.flatten())
            .map(|(key, value)| 64 + key.len() + value.text(&mut scratch).len())
            .sum::<usize>()
}
