//! Joins spans to their parents, and counts the calls between services.
//!
//! A call never leaves its trace. So spans are partitioned by a hash of their trace, at 48 bytes each, and each
//! partition is sorted and joined by itself. When memory runs short the last partitions are dropped, and a further
//! scan reads them again. This is a grace hash join that reads the store again instead of spilling.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::Int64Type,
};
use futures::TryStreamExt;
use stratum_model::{Signal, SpanId, SpanKind, SpanStatus, TimeRange, TraceId, checksum};
use stratum_plan::{Fixed, Output, Predicate, Scalar, ScanRequest};
use stratum_scan::Result;
use stratum_sql::Host;

use crate::session::Session;

/// Of fifty million spans, one partition is then sorted in a few milliseconds.
const PARTITIONS: usize = 1024;

/// Of the child's spans.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Calls {
    pub count: f64,
    pub errors: f64,
    /// How many have a duration, and the sum of those.
    timed: f64,
    nanos: f64,
}

/// By the parent's service and the child's.
pub type CallsByServices = BTreeMap<(String, String), Calls>;

/// What some spans say of each other.
#[derive(Debug, Default, PartialEq)]
pub struct JoinedSpans {
    pub calls: CallsByServices,
    /// How many each service has, with or without a parent.
    pub spans: BTreeMap<String, f64>,
    /// By service: those whose parents are not among the spans.
    pub orphans: BTreeMap<String, Calls>,
    /// If they were asked for: by service, each orphan's trace and parent, in an order that is as good as random.
    pub lost_parents: BTreeMap<String, Vec<(TraceId, SpanId)>>,
}

/// Which spans to join.
#[derive(Clone, Debug)]
pub struct SpanJoin {
    pub times: TimeRange,
    pub predicate: Predicate,
    pub lists_lost_parents: bool,
}

#[derive(Clone, Copy)]
struct Span {
    trace: TraceId,
    id: SpanId,
    /// [`NO_PARENT`] for a root.
    parent: SpanId,
    /// [`NO_DURATION`] if it has no end.
    duration: i64,
    service: u32,
    kind: SpanKind,
    is_error: bool,
}

const NO_PARENT: SpanId = SpanId([0; 8]);
const NO_DURATION: i64 = i64::MIN;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Caller {
    Service(u32),
    Lost,
    Nobody,
}

#[derive(Default)]
struct Tally {
    services: Vec<String>,
    numbers: HashMap<String, u32>,
    /// By caller and service: the spans, the errors, those with a duration, and the sum of those.
    sums: HashMap<(Caller, u32), (u64, u64, u64, i128)>,
    lost_parents: Vec<(u32, TraceId, SpanId)>,
}

/// It holds at most `bytes_max` of spans at a time.
pub(crate) async fn join(
    session: &Session,
    join: &SpanJoin,
    bytes_max: usize,
) -> Result<JoinedSpans> {
    use Fixed::{Duration, Kind, ParentSpanId, Service, Status};
    let columns = [
        Fixed::TraceId,
        Fixed::SpanId,
        ParentSpanId,
        Service,
        Kind,
        Status,
        Duration,
    ];
    let output = Output::Rows(columns.map(Scalar::from).into());
    let request = ScanRequest::new(Signal::Spans, join.times, join.predicate.clone(), output);
    let (mut tally, mut done) = (Tally::default(), 0);
    let memory = session.query.reserve("spans to join");
    while done < PARTITIONS {
        let mut partitions = vec![Vec::new(); PARTITIONS - done];
        let mut batches = session.scan(request.clone(), Arc::default());
        while let Some(batch) = batches.try_next().await? {
            tally.partition(&batch, &mut partitions, done);
            let mut bytes =
                partitions.iter().map(bytes_of).sum::<usize>() + bytes_of(&tally.lost_parents);
            while partitions.len() > 1 && (bytes > bytes_max || memory.try_resize(bytes).is_err()) {
                bytes -= partitions.pop().as_ref().map_or(0, bytes_of);
            }
            memory.try_resize(bytes)?;
        }
        done += partitions.len();
        for mut spans in partitions.into_iter().filter(|it| !it.is_empty()) {
            spans.sort_unstable_by_key(|it| (u128::from_ne_bytes(it.trace.0), it.id));
            for trace in spans.chunk_by(|a, b| a.trace == b.trace) {
                tally.add_trace(trace, join.lists_lost_parents);
            }
            tokio::task::yield_now().await;
        }
    }
    Ok(tally.finish())
}

fn bytes_of<T>(items: &Vec<T>) -> usize {
    items.capacity() * size_of::<T>()
}

impl Tally {
    /// Keeps the spans of these `partitions`, which follow so many that are `done`.
    fn partition(&mut self, batch: &RecordBatch, partitions: &mut [Vec<Span>], done: usize) {
        let traces = batch.column(0).as_string_view().iter();
        let texts: [_; 5] = std::array::from_fn(|at| batch.column(1 + at).as_string_view());
        let durations = batch.column(6).as_primitive::<Int64Type>();
        for (row, trace) in traces.map(Option::unwrap_or_default).enumerate() {
            let place = (checksum(trace.as_bytes()) as usize % PARTITIONS).wrapping_sub(done);
            let Some(spans) = partitions.get_mut(place) else {
                continue;
            };
            let [id, parent, service, kind, status] =
                texts.map(|it| if it.is_valid(row) { it.value(row) } else { "" });
            if let Some((trace, id)) = TraceId::from_hex(trace).zip(SpanId::from_hex(id)) {
                // Doubling would leave a third of the memory unused.
                if spans.len() == spans.capacity() {
                    spans.reserve_exact(spans.len() / 4 + 1);
                }
                spans.push(Span {
                    trace,
                    id,
                    parent: SpanId::from_hex(parent).unwrap_or(NO_PARENT),
                    duration: match durations.is_valid(row) {
                        true => durations.value(row),
                        false => NO_DURATION,
                    },
                    service: self.number_of(service),
                    kind: SpanKind::from_name(kind).unwrap_or_default(),
                    is_error: status == SpanStatus::Error.name(),
                });
            }
        }
    }

    fn number_of(&mut self, service: &str) -> u32 {
        self.numbers.get(service).copied().unwrap_or_else(|| {
            self.numbers
                .insert(service.to_owned(), self.services.len() as u32);
            self.services.push(service.to_owned());
            self.services.len() as u32 - 1
        })
    }

    /// Its spans are in the order of their ids.
    ///
    /// Zipkin's libraries give a call's client span and its server span one id. The client is then the
    /// server's parent, and the server is the parent of the spans that name the id.
    fn add_trace(&mut self, spans: &[Span], lists_lost_parents: bool) {
        let name = |span: &Span| &self.services[span.service as usize];
        let by_id = || spans.chunk_by(|a, b| a.id == b.id);
        let owners = by_id().filter_map(|twins| {
            twins
                .iter()
                .min_by_key(|it| (it.kind != SpanKind::Server, name(it)))
        });
        let owners = Vec::from_iter(owners);
        for twins in by_id() {
            let clients = twins.iter().filter(|it| it.kind == SpanKind::Client);
            let client = clients.min_by_key(|it| name(it));
            for span in twins {
                let parent = owners.binary_search_by_key(&span.parent, |it| it.id).ok();
                let client = client.filter(|_| span.kind == SpanKind::Server);
                let caller = match client.or(parent.map(|at| owners[at])) {
                    Some(caller) => Caller::Service(caller.service),
                    None if span.parent == NO_PARENT => Caller::Nobody,
                    None => Caller::Lost,
                };
                if caller == Caller::Lost && lists_lost_parents {
                    self.lost_parents
                        .push((span.service, span.trace, span.parent));
                }
                let (count, errors, timed, nanos) =
                    self.sums.entry((caller, span.service)).or_default();
                *count += 1;
                *errors += u64::from(span.is_error);
                if span.duration != NO_DURATION {
                    *timed += 1;
                    *nanos += i128::from(span.duration);
                }
            }
        }
    }

    fn finish(mut self) -> JoinedSpans {
        let (mut joined, name) = (JoinedSpans::default(), |it: u32| {
            self.services[it as usize].clone()
        });
        for ((caller, service), (count, errors, timed, nanos)) in self.sums {
            let (count, errors) = (count as f64, errors as f64);
            let calls = Calls {
                count,
                errors,
                timed: timed as f64,
                nanos: nanos as f64,
            };
            *joined.spans.entry(name(service)).or_default() += count;
            match caller {
                Caller::Service(caller) => {
                    joined.calls.insert((name(caller), name(service)), calls)
                }
                Caller::Lost => joined.orphans.insert(name(service), calls),
                Caller::Nobody => None,
            };
        }
        self.lost_parents
            .sort_by_cached_key(|(_, trace, parent)| checksum(&trace.0) ^ checksum(&parent.0));
        for (service, trace, parent) in self.lost_parents {
            joined
                .lost_parents
                .entry(name(service))
                .or_default()
                .push((trace, parent));
        }
        joined
    }
}

impl Calls {
    /// Adds `other`, times `share`.
    pub fn add(&mut self, other: Self, share: f64) {
        self.count += other.count * share;
        self.errors += other.errors * share;
        self.timed += other.timed * share;
        self.nanos += other.nanos * share;
    }

    /// Of those that have a duration, if any does.
    pub fn mean_nanos(self) -> Option<f64> {
        (self.timed > 0.0).then(|| self.nanos / self.timed)
    }
}
