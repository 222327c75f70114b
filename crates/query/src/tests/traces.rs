use std::cmp::Reverse;

use stratum_model::{Signal, SpanStatus, Tenant, TimeRange, attribute};

use super::{
    fixture::Fixture,
    records::{Record, SERVICES, trace_id},
};
use crate::TraceSearch;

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
