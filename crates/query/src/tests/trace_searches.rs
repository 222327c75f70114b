//! Random searches for traces against a plain list of the spans.
//!
//! Each trace has spans in several days, whose indexes are whole, cut once or cut twice. The newest files have no
//! index, and have late rows.

use std::{cmp::Reverse, sync::atomic::Ordering::Relaxed, time::Duration};

use itertools::Itertools;
use rand::{Rng, seq::IndexedRandom};
use stratum_model::{
    DAY, Event, HOUR, Kind, Origin, Signal, Span, SpanId, SpanStatus, Tenant, TimeRange, TraceId,
    attribute,
};
use stratum_plan::{Fixed, Pattern, Predicate};

use super::{
    fan_out::step,
    fixture::{Fixture, config},
    peers::Conduct::{self, *},
    records::{Record, record, trace_id},
    removals::{begin_purge, start_compactor, store_with_grace, until_removed},
    window::with_window,
};
use crate::{Config, TraceSearch, service_of};

const DAYS: i64 = 4;
const TRACES: u64 = 1500;
const TAGS: [(&str, &str); 2] = [("error", "true"), ("code", "500")];

async fn store(seed: u64) -> Fixture {
    let mut fixture = Fixture {
        summarizes: true,
        ..Fixture::new(seed).await
    };
    fixture.start -= (DAYS - 1) * DAY;
    fill(&mut fixture).await;
    fixture
}

async fn fill(fixture: &mut Fixture) {
    for day in 0..DAYS {
        for hour in [0, 11, 23] {
            let times = TimeRange::window(fixture.start + day * DAY + hour * HOUR, HOUR);
            let file = flush(fixture, times).await;
            fixture.merge(vec![file.into()], false).await;
        }
        for _ in 0..[2, 0, 2, 1][day as usize] {
            let indexes = fixture
                .entries(Signal::Spans, Kind::Index)
                .await
                .into_iter();
            let of_day = indexes.filter(|it| (it.times.hull().min - fixture.start) / DAY == day);
            for part in of_day.into_group_map_by(|it| it.part).into_values() {
                fixture.merge(part, true).await;
            }
        }
    }
    fixture.has_late_rows = true;
    for day in [0, DAYS - 1] {
        flush(fixture, TimeRange::window(fixture.start + day * DAY, DAY)).await;
    }
}

/// In a third of the files some spans have failed only by an attribute, or have a tag only in an event.
async fn flush(fixture: &mut Fixture, times: TimeRange) -> stratum_model::Entry {
    let random = &mut fixture.random;
    let share_marked = *[0.0, 0.0, 0.05].choose(random).unwrap();
    let spans = (0..600).map(|_| {
        let mut record = record(random, Signal::Spans, times, TRACES);
        if let Record::Span(_, span) = &mut record
            && random.random_bool(share_marked)
        {
            let (key, value) = *TAGS.choose(random).unwrap();
            let attributes = vec![(key.into(), value.into())];
            match key == "error" && random.random() {
                true => span.attributes.extend(attributes),
                false => span.events.push(Event {
                    name: "retry".into(),
                    time: span.start,
                    attributes,
                    dropped_attributes: 0,
                }),
            }
        }
        record
    });
    let spans = spans.collect();
    fixture.commit(Signal::Spans, spans).await
}

fn spans(fixture: &Fixture) -> impl Iterator<Item = (&Origin<'static>, &Span<'static>)> {
    fixture.records.iter().filter_map(|record| match record {
        Record::Span(origin, span) => Some((origin, span)),
        Record::Log(..) => None,
    })
}

fn random_search(fixture: &mut Fixture) -> TraceSearch {
    let services = Vec::from_iter(
        spans(fixture)
            .map(|it| service_of(it.0).to_string())
            .unique(),
    );
    let random = &mut fixture.random;
    let max = fixture.start + random.random_range(HOUR..(DAYS + 1) * DAY);
    let tags = TAGS.iter().filter(|_| random.random_bool(0.5));
    let tags = Vec::from_iter(tags.map(|&(key, value)| (key.into(), value.into())));
    TraceSearch {
        service: (services.choose(random).cloned()).filter(|_| random.random_bool(0.8)),
        operation: None,
        tags,
        start: TimeRange {
            min: max - random.random_range(HOUR..DAYS * DAY),
            max,
        },
        duration_min_ns: random
            .random_bool(0.3)
            .then(|| 1 << random.random_range(20..34)),
        duration_max_ns: None,
        limit: *[1, 5, 20, 20, 100].choose(random).unwrap(),
    }
}

fn plainly(fixture: &Fixture, search: &TraceSearch) -> Vec<(TraceId, Vec<SpanId>)> {
    let has = |span: &Span, (key, value): &(String, String)| {
        let mut maps = span
            .events
            .iter()
            .map(|it| &it.attributes)
            .chain([&span.attributes]);
        key == "error" && span.status == SpanStatus::Error
            || maps.any(|map| attribute(map, key).is_some_and(|it| it.to_text() == *value))
    };
    let matching = spans(fixture).filter(|(origin, span)| {
        (search.service.as_ref()).is_none_or(|it| service_of(origin) == *it)
            && search.start.contains(span.start)
            && search.tags.iter().all(|tag| has(span, tag))
            && search
                .duration_min_ns
                .is_none_or(|it| span.duration_ns >= it)
    });
    let newest = matching
        .map(|(_, it)| (Reverse(it.start), it.trace_id))
        .sorted();
    let all = spans(fixture)
        .map(|it| it.1)
        .sorted_by_key(|it| (it.start, it.span_id));
    let all = all.map(|it| (it.trace_id, it.span_id)).into_group_map();
    let ids = newest.map(|it| it.1).unique().take(search.limit);
    ids.map(|id| (id, all[&id].clone())).collect()
}

async fn compare(fixture: &mut Fixture, searches: usize) {
    let (tenant, mut traces) = (&Tenant::default(), 0);
    for _ in 0..searches {
        let search = random_search(fixture);
        let (expected, engine) = (plainly(fixture, &search), &fixture.engine);
        let found = engine.search_traces(tenant, search.clone()).await.unwrap();
        let ids = |it: &crate::Trace| {
            (
                it.id,
                Vec::from_iter(it.spans.iter().map(|it| it.1.span_id)),
            )
        };
        assert!(
            found.value.iter().map(ids).eq(expected.clone()),
            "{search:?}"
        );
        let summed = engine
            .summarize_traces(tenant, search.clone())
            .await
            .unwrap();
        let counts = summed
            .value
            .iter()
            .map(|it| (it.id, it.services.values().map(|it| it.spans).sum()));
        assert!(
            counts.eq(expected.iter().map(|it| (it.0, it.1.len()))),
            "{search:?}"
        );
        if let Some(first) = expected.first() {
            let id = [first.0];
            assert_eq!(
                ids(&engine.traces(tenant, &id).await.unwrap().value[0]),
                *first
            );
        }
        traces += expected.len();
    }
    assert!(traces > 2 * searches, "only {traces} traces were found");
}

pub async fn check(seed: u64) {
    const FICKLE: &[Conduct] = &[
        Sound,
        IsKilled,
        Sound,
        EndsEarly,
        IsBusy,
        IsMisled,
        OpensNothing,
    ];
    let mut fixture = store(seed).await;
    let peers = [fixture.peer(&[Sound]).await, fixture.peer(FICKLE).await];
    let config = Config {
        fan_out_above_bytes: [0, 16 << 20][seed as usize % 2],
        ..with_window([0, 1 << 30, 1 << 30][seed as usize % 3])
    };
    fixture.fan_out_with(&peers, config);
    compare(&mut fixture, 25).await;

    let with_an_r = Predicate::Matches(Fixed::Service.into(), Pattern::Like("%r%".to_owned()));
    fixture.engine = (fixture.engine.node()).for_request("".into(), Some(with_an_r));
    (fixture.records)
        .retain(|it| matches!(it, Record::Span(origin, _) if service_of(origin).contains('r')));
    compare(&mut fixture, 15).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn searches_find_whole_traces_whichever_days_their_spans_are_in() {
    tokio::task::JoinSet::from_iter((0..4).map(check))
        .join_all()
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn searches_find_no_purged_span() {
    let mut fixture = store_with_grace(1, Duration::from_secs(4), 1).await;
    fixture.start -= DAYS * DAY;
    fill(&mut fixture).await;
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_to(&peers);
    compare(&mut fixture, 5).await;
    let _compactor = start_compactor(&fixture);
    begin_purge(
        &fixture,
        Signal::Spans,
        Predicate::equals(Fixed::Name, "charge"),
    )
    .await;
    (fixture.records).retain(|it| matches!(it, Record::Span(_, span) if span.name != "charge"));
    until_removed(&fixture).await;
    compare(&mut fixture, 15).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn peers_make_the_probes_of_many_traces_and_none_is_made_twice() {
    let mut fixture = store(1).await;
    let blocks_read = async |fixture: &Fixture, traces| {
        let ids = (0..traces)
            .map(|it| format!("'{}'", trace_id(it)))
            .join(", ");
        let sql = format!("EXPLAIN ANALYZE SELECT name FROM spans WHERE trace_id IN ({ids})");
        step(&fixture.lines(&sql).await.concat(), "index_blocks_read")
    };
    let alone = [
        blocks_read(&fixture, 20).await,
        blocks_read(&fixture, 1).await,
    ];
    // So many that this node is not the home of both dense days under all of its three names.
    let peers = futures::future::join_all((0..15).map(|_| fixture.peer(&[Sound]))).await;
    let addresses = Vec::from_iter(peers.iter().map(|it| it.address.clone()));
    let mut calls = 0;
    for own in ["a", "b", "c"] {
        fixture.fan_out_with([], config());
        fixture.engine.set_peers(own, &addresses);
        let shared = [
            blocks_read(&fixture, 20).await,
            blocks_read(&fixture, 1).await,
        ];
        // A peer may still have what it found for an earlier name.
        assert!(shared == alone || calls > 0 && shared[0] < alone[0] && shared[1] == alone[1]);
        calls = peers.iter().map(|it| it.asked.load(Relaxed)).sum();
    }
    assert!((1..=6).contains(&calls), "{calls} calls");
}

#[tokio::test]
async fn a_search_for_failed_spans_reads_only_errors_where_no_attribute_marks_others() {
    let mut fixture = Fixture::new(1).await;
    let flushed = fixture.flush(Signal::Spans, 100_000, 0..60, TRACES).await;
    fixture.merge(vec![flushed.into()], false).await;
    let groups_read = async |condition| {
        let sql = format!("EXPLAIN ANALYZE SELECT name FROM spans WHERE {condition}");
        step(&fixture.lines(&sql).await.concat(), "row_groups_read")
    };
    let of_errors = groups_read("status = 'ERROR'").await;
    assert!(of_errors < groups_read("true").await);
    assert_eq!(
        groups_read("status = 'ERROR' OR attributes['error'] = 'true'").await,
        of_errors
    );
}
