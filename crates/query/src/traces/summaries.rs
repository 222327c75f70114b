//! Sums up traces from a few columns of their spans, as those stream past.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use futures::TryStreamExt;
use stratum_model::{Nanos, Signal, SpanId, SpanStatus, TimeRange, TraceId};
use stratum_plan::{AttributeMap, Fixed, Output, Scalar, ScanRequest};
use stratum_scan::Result;
use stratum_sql::Host;

use super::{fetch::in_traces, names::shown_service};
use crate::session::Session;

/// A trace without its spans.
#[derive(Clone, Debug, PartialEq)]
pub struct TraceSummary {
    pub id: TraceId,
    /// The service and the name of the earliest span with no parent.
    pub root: Option<(String, String)>,
    /// From the first start to the last end.
    pub times: TimeRange,
    pub services: BTreeMap<String, SpanCounts>,
    /// Spans whose parent is not in the trace. `None` if its ids did not fit in memory.
    pub orphans: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct SpanCounts {
    pub spans: usize,
    pub errors: usize,
}

/// Of the spans of one trace so far.
struct Tally {
    summary: TraceSummary,
    /// Of its root.
    earliest: Option<(Nanos, Option<SpanId>)>,
    /// Each span's id and its parent's.
    ids: Option<Vec<[Option<SpanId>; 2]>>,
}

/// Of those of `ids` that exist, in the order given.
pub(crate) async fn summaries(session: &Session, ids: &[TraceId]) -> Result<Vec<TraceSummary>> {
    use Fixed::{Duration, Name, ParentSpanId, Status, Time};
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let columns = [
        Fixed::TraceId,
        Fixed::SpanId,
        ParentSpanId,
        Name,
        Status,
        Fixed::Service,
    ];
    // The column has only the start of a long name.
    let service = Scalar::attribute(AttributeMap::Resource, "service.name");
    let columns =
        (columns.map(Scalar::from).into_iter()).chain([service, Time.into(), Duration.into()]);
    let output = Output::Rows(columns.collect());
    let request = ScanRequest::new(Signal::Spans, TimeRange::ALL, in_traces(ids), output);

    let (mut tallies, memory) = (HashMap::new(), session.query.reserve("summaries of traces"));
    let mut batches = session.scan(request, Arc::default());
    while let Some(batch) = batches.try_next().await? {
        add(&mut tallies, &batch);
        while tallies.values().map(Tally::id_bytes).sum::<usize>() > session.answer_bytes_max()
            && let Some(largest) = tallies.values_mut().max_by_key(|it| it.id_bytes())
        {
            largest.ids = None;
        }
        let bytes = |it: &Tally| it.id_bytes() + 512 * (1 + it.summary.services.len());
        memory.try_resize(tallies.values().map(bytes).sum())?;
    }
    let tallies = ids.iter().filter_map(|id| tallies.remove(id));
    Ok(tallies.map(Tally::finish).collect())
}

fn add(tallies: &mut HashMap<TraceId, Tally>, batch: &RecordBatch) {
    let texts: [_; 7] = std::array::from_fn(|at| batch.column(at).as_string_view());
    let starts = batch.column(7).as_primitive::<TimestampNanosecondType>();
    let durations = batch.column(8).as_primitive::<Int64Type>();
    for (row, duration) in durations.iter().enumerate() {
        let [trace, span, parent, name, status, service, stated] =
            texts.map(|it| if it.is_valid(row) { it.value(row) } else { "" });
        let Some(id) = TraceId::from_hex(trace) else {
            continue;
        };
        let tally = tallies.entry(id).or_insert_with(|| Tally::new(id));
        let service = shown_service(if stated.is_empty() { service } else { stated });
        let summary = &mut tally.summary;
        let [span, parent] = [span, parent].map(SpanId::from_hex);
        let start = starts.value(row);
        summary.times = summary.times.hull(TimeRange {
            min: start,
            max: start.saturating_add(duration.unwrap_or(0).max(0)),
        });
        let counts = summary.services.entry(service.to_owned()).or_default();
        counts.spans += 1;
        counts.errors += usize::from(status == SpanStatus::Error.name());
        if parent.is_none() && tally.earliest.is_none_or(|it| (start, span) < it) {
            tally.earliest = Some((start, span));
            summary.root = Some((service.to_owned(), name.to_owned()));
        }
        if let Some(ids) = &mut tally.ids {
            ids.push([span, parent]);
        }
    }
}

impl Tally {
    fn new(id: TraceId) -> Self {
        Self {
            summary: TraceSummary {
                id,
                root: None,
                times: TimeRange::EMPTY,
                services: BTreeMap::new(),
                orphans: None,
            },
            earliest: None,
            ids: Some(Vec::new()),
        }
    }

    fn id_bytes(&self) -> usize {
        self.ids.as_ref().map_or(0, Vec::capacity) * size_of::<[Option<SpanId>; 2]>()
    }

    fn finish(self) -> TraceSummary {
        let count_orphans = |mut ids: Vec<[Option<SpanId>; 2]>| {
            ids.sort_unstable();
            let is_missing = |id| ids.binary_search_by_key(&Some(id), |it| it[0]).is_err();
            let parents = ids.iter().filter_map(|[_, parent]| *parent);
            parents.filter(|&it| is_missing(it)).count()
        };
        TraceSummary {
            orphans: self.ids.map(count_orphans),
            ..self.summary
        }
    }
}
