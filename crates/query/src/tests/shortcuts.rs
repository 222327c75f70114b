//! Where a shortcut looks as if it applied, and does not. Random queries seldom come near these.

use std::time::Duration;

use stratum_model::*;

use super::{
    fixture::{Fixture, lines},
    records::{Record, trace_id},
};
use crate::TraceSearch;

fn origin(service: &'static str) -> Origin<'static> {
    Origin {
        resource: vec![("service.name".into(), service.into())],
        ..Origin::default()
    }
}

fn log(time: Nanos, severity_number: i32, body: &'static str) -> Record {
    let log = Log {
        time,
        severity_number,
        body: body.into(),
        trace_id: Some(trace_id(0)),
        ..Log::default()
    };
    Record::Log(origin("shop"), log)
}

/// Asks each while the files are as flushed, and again once they are indexed and rolled up.
async fn check(fixture: &Fixture, cases: &[(String, String)]) {
    for is_covered in [false, true] {
        for (sql, expected) in cases {
            assert_eq!(
                fixture.lines(sql).await.join("\n"),
                *expected,
                "covered: {is_covered}: {sql}"
            );
        }
        if !is_covered {
            fixture
                .merge(fixture.entries(Signal::Logs, Kind::Data).await, false)
                .await;
        }
    }
}

#[tokio::test]
async fn an_id_is_found_in_an_error_that_came_just_before_its_other_lines() {
    let mut fixture = Fixture::new(1).await;
    // A file has a service's errors last, so the index meets these in the wrong order.
    let records = vec![
        log(fixture.start, 17, "order 12345678"),
        log(fixture.start + SECOND, 9, "order 12345678"),
    ];
    fixture.commit(Signal::Logs, records).await;
    check(
        &fixture,
        &[(
            "SELECT count(*) FROM logs WHERE has_token(body, '12345678')".into(),
            "2".into(),
        )],
    )
    .await;
}

#[tokio::test]
async fn a_join_keeps_the_rows_that_need_no_partner() {
    let mut fixture = Fixture::new(1).await;
    fixture.flush(Signal::Logs, 2_000, 0..10, 500).await;
    let few = "(SELECT trace_id, level FROM logs WHERE level = 'ERROR' AND service = 'api') few";
    let joins = [
        format!("logs LEFT JOIN {few} ON logs.trace_id = few.trace_id"),
        format!("{few} RIGHT JOIN logs ON logs.trace_id = few.trace_id"),
        format!("logs FULL JOIN {few} ON logs.trace_id = few.trace_id"),
        format!("logs LEFT ANTI JOIN {few} ON logs.trace_id = few.trace_id"),
        format!("logs JOIN {few} ON (logs.trace_id IS NOT DISTINCT FROM few.trace_id)"),
    ];
    let (plain, mut cases) = (fixture.plain(), Vec::new());
    for sql in joins.map(|join| format!("SELECT count(*), count(logs.service) FROM {join}")) {
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap()).concat();
        cases.push((sql, expected));
    }
    check(&fixture, &cases).await;
}

#[tokio::test]
async fn equal_rows_are_taken_together_only_where_that_changes_nothing() {
    let mut fixture = Fixture::new(1).await;
    fixture
        .commit(Signal::Logs, vec![log(fixture.start, 9, "hello"); 1_000])
        .await;
    let cases = [
        (
            "SELECT sum(CASE WHEN level = 'INFO' THEN 0.5 END) FROM logs",
            "500.0",
        ),
        (
            "SELECT count(DISTINCT n) > 900 FROM (SELECT length(service) + random() AS n FROM logs)",
            "true",
        ),
        (
            "SELECT count(*) FROM (SELECT random() AS n FROM logs) WHERE abs(n - n) > 0",
            "0",
        ),
    ];
    check(
        &fixture,
        &cases.map(|(sql, expected)| (sql.into(), expected.into())),
    )
    .await;
}

#[tokio::test]
async fn expired_rows_are_gone_though_their_file_is_not() {
    let mut fixture = Fixture::new(1).await;
    let now = fixture.catalog.clock().unwrap().now;
    fixture
        .commit(
            Signal::Logs,
            vec![log(now - 2 * HOUR, 9, "old"), log(now - HOUR / 2, 9, "new")],
        )
        .await;
    fixture
        .catalog
        .set_retention(Duration::from_hours(1))
        .await
        .unwrap();
    let cases = [
        ("SELECT body FROM logs", "new"),
        ("SELECT count(*) FROM logs", "1"),
    ];
    check(
        &fixture,
        &cases.map(|(sql, expected)| (sql.into(), expected.into())),
    )
    .await;
}

#[tokio::test]
async fn one_trace_with_all_the_newest_spans_does_not_hide_the_others() {
    let mut fixture = Fixture::new(1).await;
    let span = |number: u64| {
        let span = Span::new(trace_id(number.min(1)), SpanId((number + 1).to_be_bytes()));
        Record::Span(
            origin("shop"),
            Span {
                start: fixture.start + number as Nanos,
                ..span
            },
        )
    };
    let spans = (0..1_000).map(span).collect();
    fixture.commit(Signal::Spans, spans).await;
    let search = TraceSearch {
        service: None,
        operation: None,
        tags: Vec::new(),
        start: TimeRange::ALL,
        duration_min_ns: None,
        duration_max_ns: None,
        limit: 2,
    };
    let found = fixture
        .engine
        .search_traces(&Tenant::default(), search)
        .await
        .unwrap()
        .value;
    assert_eq!(
        found
            .iter()
            .map(|trace| (trace.id, trace.spans.len()))
            .collect::<Vec<_>>(),
        [(trace_id(1), 999), (trace_id(0), 1)]
    );
}
