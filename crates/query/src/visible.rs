//! Cuts a request into pieces, so that it counts no row that a purge or a retention rule has removed.
//!
//! Both leave rows in rollups and summaries for a while, but only of some services and times. So the
//! request's range is cut wherever that changes, and each piece is scanned as any request is:
//!
//! | where | the piece |
//! |---|---|
//! | rules hide some classes | excludes them by service and level, which rollups and summaries can judge |
//! | a purge has made counts stale | excludes those services, and another reads their rows |
//! | a purge seeks rows that are past the grace period | reads them, since their derived objects may be gone |
//!
//! Mostly there is neither, and the request stays as it is.

use std::{
    collections::BTreeSet,
    sync::Arc,
    task::{Poll, ready},
};

use arrow::array::RecordBatch;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use itertools::Itertools;
use stratum_catalog::Snapshot;
use stratum_model::{Expiry, Kind, Nanos, Region, Selector, Tenant, TimeRange};
use stratum_plan::{Fixed, Predicate, ScanRequest};
use stratum_scan::{Counters, Execution, Result, Scan};
use stratum_telemetry::span;

/// Each reads ahead as a whole scan would.
const PIECES_AT_ONCE_MAX: usize = 16;

/// See [`Scan::partial_results`].
pub(crate) type PartialResults = BoxStream<'static, Result<RecordBatch>>;

/// Those of all the request's pieces. It must have the asker's row filter.
pub(crate) fn partial_results(
    query: &Arc<Execution>,
    request: ScanRequest,
    counters: Arc<Counters>,
) -> PartialResults {
    run(query, request, counters, |it| {
        traced(it, it.partial_results())
    })
}

/// The only way to a [`Scan`]: all that `read` gives of each of the request's pieces.
pub(crate) fn run<T: Piecewise>(
    query: &Arc<Execution>,
    request: ScanRequest,
    counters: Arc<Counters>,
    read: impl Fn(&Scan) -> BoxStream<'static, Result<T>>,
) -> BoxStream<'static, Result<T>> {
    let first_by_time = request.first_by_time();
    let start = |piece: Piece| {
        let times = piece.request.times;
        let mut scan = Scan::new(query.clone(), piece.request, counters.clone())?;
        scan.trusts_counts = piece.trusts_counts;
        Ok((times, read(&scan)))
    };
    note_hidden(query, &request);
    let pieces = pieces(&query.snapshot, &query.tenant, narrowed(query, request));
    match pieces.into_iter().map(start).collect() {
        Ok(scans) => joined(scans, first_by_time),
        Err(error) => stream::iter([Err(error)]).boxed(),
    }
}

/// An answer is stale if clocks disagree on the rows that are hidden from it.
pub(crate) fn note_hidden(query: &Execution, request: &ScanRequest) {
    if request.times.min < query.snapshot.all_shown_from() && !request.times.is_empty() {
        query.note_hidden(request.signal, request.times);
    }
}

/// Without the members of lists and maps that the query's snapshot cannot have. Peers' tasks get it so, and
/// must not narrow it themselves: they may be reading for another snapshot than their own.
fn narrowed(query: &Execution, mut request: ScanRequest) -> ScanRequest {
    request.joined_to = (request.joined_to).map(|other| narrowed(query, *other).into());
    let (signal, times) = (request.signal, request.times);
    request.without_absent_members(|key| query.snapshot.may_nest(&query.tenant, signal, times, key))
}

/// If the query is traced, the scan is a span, which ends with what `EXPLAIN ANALYZE` would show.
fn traced(scan: &Scan, mut batches: PartialResults) -> PartialResults {
    let span = span!(
        "scan",
        request = crate::slow_log::without_literals(&scan.request.to_string())
    );
    if span.is_disabled() {
        return batches;
    }
    let counters = scan.counters.clone();
    let traced = stream::poll_fn(move |context| {
        let next = span.in_scope(|| batches.poll_next_unpin(context));
        if matches!(next, Poll::Ready(None)) {
            stratum_telemetry::add_counts(&span, counters.counts());
        }
        next
    });
    traced.boxed()
}

/// Part of a request. No row is in two.
#[derive(Debug, PartialEq)]
struct Piece {
    request: ScanRequest,
    trusts_counts: bool,
}

/// Oldest first.
fn pieces(snapshot: &Snapshot, tenant: &Tenant, request: ScanRequest) -> Vec<Piece> {
    let stale = |kind| snapshot.stale_regions(tenant, request.signal, kind);
    // Only a purge sees those rows.
    let dropped = (snapshot.expired_before() < snapshot.dropped_before())
        .then(|| Region::of_all_services([snapshot.dropped_times()].into_iter()));
    let stale = (stale(Kind::Rollup).chain(stale(Kind::Summary)))
        .chain(&dropped)
        .collect();
    cut(
        snapshot.hidden_by_rules(tenant, request.signal),
        stale,
        request,
    )
}

fn cut(mut hidden: Vec<Expiry>, mut stale: Vec<&Region>, request: ScanRequest) -> Vec<Piece> {
    let asked = request.times;
    hidden.retain(|it| it.before > asked.min);
    stale.retain(|it| it.times.overlaps(asked));
    if hidden.is_empty() && stale.is_empty() || asked.is_empty() {
        return vec![Piece {
            request,
            trusts_counts: true,
        }];
    }
    let edges = stale.iter().flat_map(|it| it.times.ranges());
    let edges = edges.flat_map(|it| [it.min, it.max.saturating_add(1)]);
    let starts = edges
        .chain(hidden.iter().map(|it| it.before))
        .chain([asked.min]);
    let starts = BTreeSet::<Nanos>::from_iter(starts.filter(|it| asked.contains(*it)));
    let ends = starts
        .iter()
        .skip(1)
        .map(|next| next - 1)
        .chain([asked.max]);

    let mut pieces = Vec::new();
    for (&min, max) in starts.iter().zip(ends) {
        let times = TimeRange { min, max };
        let hidden = hidden
            .iter()
            .filter(|it| it.before > max)
            .map(|it| &it.selector);
        if hidden.clone().any(|it| *it == Selector::ALL) {
            continue;
        }
        let shown = hidden.map(|it| Predicate::NotTrue(Predicate::from(it).into()));
        let mut add = |services: Option<Predicate>, trusts_counts| {
            let tests = [request.predicate.clone()].into_iter().chain(shown.clone());
            let predicate = Predicate::all(tests.chain(services));
            let request = ScanRequest {
                times,
                predicate,
                ..request.clone()
            };
            pieces.push(Piece {
                request,
                trusts_counts,
            });
        };
        let stale = stale.iter().filter(|it| it.times.overlaps(times));
        let services: Option<Vec<&[Arc<str>]>> = stale.map(|it| it.services()).collect();
        match services.map(|it| it.concat()) {
            None => add(None, false),
            Some(names) if names.is_empty() => add(None, true),
            Some(names) => {
                let names = names.iter().sorted().dedup().map(|it| (&**it).into());
                let is_stale = Predicate::In(Fixed::Service.into(), names.collect());
                add(Some(Predicate::NotTrue(is_stale.clone().into())), true);
                add(Some(is_stale), false);
            }
        }
    }
    pieces
}

/// What a scan yields.
pub(crate) trait Piecewise: Send + 'static {
    /// How many of a request's first rows it can be. To say too few only costs time.
    fn rows(&self) -> usize {
        0
    }
}

impl Piecewise for RecordBatch {
    fn rows(&self) -> usize {
        self.num_rows()
    }
}

impl<T: Send + 'static> Piecewise for Vec<T> {}

impl<T: Send + 'static> Piecewise for (Arc<stratum_model::Entry>, T) {}

/// All that the `scans` of the pieces yield. If the nearest times have all the [rows that come first](
/// ScanRequest::first_by_time), the others are not read.
fn joined<T: Piecewise>(
    mut scans: Vec<(TimeRange, BoxStream<'static, Result<T>>)>,
    first_by_time: Option<(usize, bool)>,
) -> BoxStream<'static, Result<T>> {
    if scans.len() == 1 {
        return scans.remove(0).1;
    }
    let (mut missing, is_newest_first) = first_by_time.unwrap_or((usize::MAX, true));
    if !is_newest_first {
        scans.reverse();
    }
    let nearest = scans
        .last()
        .map(|it| it.0)
        .filter(|_| first_by_time.is_some());
    let first = scans.extract_if(.., |it| Some(it.0) == nearest);
    let (mut running, mut is_nearest) = (stream::select_all(first.map(|it| it.1)), true);
    stream::poll_fn(move |context| {
        loop {
            while !is_nearest
                && running.len() < PIECES_AT_ONCE_MAX
                && let Some((_, next)) = scans.pop()
            {
                running.push(next);
            }
            match ready!(running.poll_next_unpin(context)) {
                Some(item) => {
                    let rows = item.as_ref().map_or(0, T::rows);
                    missing = missing.saturating_sub(if is_nearest { rows } else { 0 });
                    return Poll::Ready(Some(item));
                }
                None if scans.is_empty() || missing == 0 => return Poll::Ready(None),
                None => is_nearest = false,
            }
        }
    })
    .boxed()
}
