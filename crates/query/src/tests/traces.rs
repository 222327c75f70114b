use std::{cmp::Reverse, sync::atomic::Ordering::Relaxed};

use itertools::Itertools;
use rand::Rng;
use stratum_model::{HOUR, Signal, SpanId, SpanKind, SpanStatus, Tenant, TimeRange, attribute};

use super::{
    fixture::{Fixture, config},
    peers::Conduct::Sound,
    records::{Record, SERVICES, record, trace_id},
};
use crate::{Config, QueryOptions, SpanJoin, TraceSearch};

#[tokio::test]
async fn a_search_returns_the_newest_matching_traces_whole() {
    let mut fixture = Fixture::new(1).await;
    for minute in 0..5 {
        fixture
            .flush(Signal::Spans, 20_000, minute..minute + 2, 30)
            .await;
    }
    let spans = fixture.records.iter().filter_map(|record| match record {
        Record::Span(origin, span) => {
            Some((attribute(&origin.resource, "service.name")?.to_text(), span))
        }
        Record::Log(..) => None,
    });
    let mut spans: Vec<_> = spans.collect();
    spans.sort_by_key(|(_, span)| (Reverse(span.start), span.trace_id));
    let mut expected = Vec::new();
    for (service, span) in &spans {
        if service == "cart"
            && span.status == SpanStatus::Error
            && !expected.contains(&span.trace_id)
        {
            expected.push(span.trace_id);
        }
    }

    let tenant = Tenant::default();
    let search = TraceSearch {
        service: Some("cart".into()),
        operation: None,
        tags: vec![("error".into(), "true".into())],
        start: TimeRange::ALL,
        duration_min_ns: None,
        duration_max_ns: None,
        limit: 20,
    };
    let found = fixture
        .engine
        .search_traces(&tenant, search)
        .await
        .unwrap()
        .value;
    assert_eq!(
        found.iter().map(|trace| trace.id).collect::<Vec<_>>(),
        expected[..20]
    );
    for trace in found {
        assert_eq!(
            trace.spans.len(),
            spans
                .iter()
                .filter(|(_, span)| span.trace_id == trace.id)
                .count()
        );
    }
    assert!(
        fixture
            .engine
            .traces(&tenant, &[trace_id(31)])
            .await
            .unwrap()
            .value
            .is_empty()
    );
    assert_eq!(
        fixture.engine.services(&tenant).await.unwrap().value,
        SERVICES
    );
    assert_eq!(
        fixture
            .engine
            .operations(&tenant, "cart")
            .await
            .unwrap()
            .value
            .len(),
        3 * 6
    );
}

#[tokio::test]
async fn calls_are_counted_as_a_join_counts_them_however_few_spans_fit_in_memory() {
    let mut fixture = Fixture::new(2).await;
    let (times, random) = (TimeRange::window(fixture.start, HOUR), &mut fixture.random);
    // Ids recur within a trace, and some parents are missing.
    let spans = (0..30_000).map(|_| {
        let mut record = record(random, Signal::Spans, times, 3000);
        if let Record::Span(_, span) = &mut record {
            span.span_id = SpanId([random.random_range(1..9); 8]);
            span.parent_span_id = SpanId::from_bytes(&[random.random_range(0..9); 8]);
            span.kind =
                [SpanKind::Client, SpanKind::Server, SpanKind::Internal][random.random_range(0..3)];
        }
        record
    });
    let spans = spans.collect();
    fixture.commit(Signal::Spans, spans).await;
    let sql = "
        WITH ids AS (
          SELECT trace_id, span_id, min(CASE WHEN kind = 'CLIENT' THEN service END) AS client,
                 coalesce(min(CASE WHEN kind = 'SERVER' THEN service END), min(service)) AS owner
          FROM spans GROUP BY 1, 2),
        calls AS (
          SELECT coalesce(CASE WHEN kind = 'SERVER' THEN twin.client END, parent.owner) AS caller, service, status
          FROM spans JOIN ids twin ON spans.trace_id = twin.trace_id AND spans.span_id = twin.span_id
          LEFT JOIN ids parent ON spans.trace_id = parent.trace_id AND parent_span_id = parent.span_id)
        SELECT concat_ws(' ', caller, service, count(*), count(CASE WHEN status = 'ERROR' THEN 1 END))
        FROM calls WHERE caller IS NOT NULL GROUP BY caller, service";
    let expected = fixture.lines(sql).await;
    assert!(expected.len() > 10);
    // The smaller holds a fifth of the spans.
    for memory_bytes in [1 << 30, 1 << 20] {
        fixture.fan_out_with(
            [],
            Config {
                memory: crate::Budgets::of(memory_bytes),
                ..config()
            },
        );
        let (tenant, predicate) = (Tenant::default(), stratum_plan::Predicate::TRUE);
        let join = SpanJoin {
            times,
            predicate,
            lists_lost_parents: false,
        };
        let joined = fixture
            .engine
            .join_spans(&tenant, join, QueryOptions::default())
            .await;
        let found = joined.unwrap().value.calls.into_iter();
        let found = found.map(|((caller, service), it)| {
            format!("{caller} {service} {} {}", it.count, it.errors)
        });
        itertools::assert_equal(found.sorted(), expected.iter().cloned().sorted());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn homes_read_whole_spans_as_one_node_does() {
    let mut fixture = Fixture::new(2).await;
    fixture.nests = true;
    for minute in 0..40 {
        (fixture.flush(Signal::Spans, 200, minute..minute + 2, 30)).await;
    }
    let search = async |fixture: &Fixture| {
        let search = TraceSearch {
            service: Some("cart".into()),
            operation: None,
            tags: Vec::new(),
            start: TimeRange::ALL,
            duration_min_ns: None,
            duration_max_ns: None,
            limit: 5,
        };
        let tenant = Tenant::default();
        let found = fixture.engine.search_traces(&tenant, search).await.unwrap();
        assert_eq!(found.value.len(), 5);
        format!(
            "{:?}",
            Vec::from_iter(found.value.iter().map(|it| &it.spans))
        )
    };
    let alone = search(&fixture).await;
    let peers = [fixture.peer(&[Sound]).await];
    fixture.fan_out_to(&peers);
    assert!(search(&fixture).await == alone);
    assert_ne!(peers[0].read_spans.load(Relaxed), 0);
}
