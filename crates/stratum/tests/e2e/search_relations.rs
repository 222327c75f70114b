//! `in_trace:` and `under:` where spans share an id, and where they concern too many to list.

use opentelemetry_proto::tonic::{
    logs::v1::LogRecord,
    trace::v1::{Span, span::SpanKind},
};
use serde_json::json;

use crate::bed::{Bed, node};
use crate::records::*;
use crate::search::ask;
use crate::search_corners::{MINUTE, table};

/// In each trace `web` calls `pay`, with one id for both sides of the call, and each side logs a line.
async fn bed_with_shared_ids(traces: u128) -> Bed {
    use SpanKind::{Client, Server};
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    for (service, spans) in [
        ("web", [(1, 9, "page", Server), (2, 1, "call", Client)]),
        ("pay", [(2, 1, "serve", Server), (3, 2, "query", Client)]),
    ] {
        let of_trace = |trace| {
            spans.map(|(id, parent, name, kind): (_, u64, _, _)| Span {
                parent_span_id: parent.to_be_bytes().into(),
                kind: kind.into(),
                ..span(trace, id, name, time)
            })
        };
        let line = |trace: u128| LogRecord {
            trace_id: trace.to_be_bytes().into(),
            span_id: 2u64.to_be_bytes().into(),
            ..log(time, "busy")
        };
        bed.store(&spans_of(service, (1..=traces).flat_map(of_trace)))
            .await;
        bed.store(&logs_of(service, (1..=traces).map(line))).await;
    }
    bed.store(&logs_of("cron", [log(time, "without a trace")]))
        .await;
    bed
}

/// The SQL lists the ids of one trace, and has subqueries for 4,000.
#[tokio::test]
async fn a_server_is_under_the_client_that_has_its_id_in_the_sql_too() {
    for traces in [1, 4000] {
        let bed = bed_with_shared_ids(traces).await;
        for (signal, filter, expected) in [
            ("spans", "under:(name:call)", &["query", "serve"][..]),
            ("spans", "under:(name:serve)", &["query"]),
            ("spans", "-under:(name:page)", &["page"]),
            ("spans", "under:(kind:server under:(name:call))", &["query"]),
            (
                "spans",
                "service:web in_trace:(name:query)",
                &["call", "page"],
            ),
            ("logs", "under:(service:pay)", &["pay"]),
            ("logs", "busy -under:(service:pay)", &["web"]),
            ("logs", "under:(name:call)", &["pay", "web"]),
        ] {
            let key = if signal == "logs" { "service" } else { "name" };
            let groups = table(&bed, signal, &format!("{filter} | stats count() by {key}")).await;
            assert_eq!(
                groups,
                json!(Vec::from_iter(expected.iter().map(|it| (it, traces)))),
                "{filter}"
            );
        }
        let others = table(&bed, "logs", "-in_trace:(name:query) | fields service").await;
        assert_eq!(others, json!([["cron"]]));
    }
}

#[tokio::test]
async fn the_spans_below_a_few_are_counted_though_they_are_too_many_for_one_list() {
    let bed = Bed::start([node("all").flag("query-timeout-max", "2m")]).await;
    let time = now() - MINUTE;
    for first in (1..=1000).step_by(100) {
        let spans = (first..first + 100).flat_map(|trace: u64| {
            (1..=260).map(move |id| Span {
                parent_span_id: u64::from(id > 1).to_be_bytes().into(),
                ..span(
                    trace.into(),
                    id,
                    if id == 1 { "job" } else { "step" },
                    time + id * 1000 + trace,
                )
            })
        });
        bed.store(&spans_of("batch", spans)).await;
    }
    let request = json!({ "query": "under:(name:job) | stats count()", "signal": "spans", "timeout_ms": 120_000 });
    assert_eq!(
        ask(&bed, "/table", request).await["rows"],
        json!([[259_000]])
    );
    // The inner relation tests other spans than those that are counted.
    let query = "name:job in_trace:(under:(name:job) name:step) | stats count()";
    let request = json!({ "query": query, "signal": "spans", "timeout_ms": 120_000 });
    assert_eq!(ask(&bed, "/table", request).await["rows"], json!([[1000]]));
}

#[tokio::test]
async fn a_relation_sees_only_the_spans_within_the_reach_that_its_answer_states() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let spans = [
        span(1, 1, "retry", time - 30 * MINUTE),
        span(1, 2, "pay", time),
    ];
    bed.store(&spans_of("shop", spans)).await;
    for (from, rows) in [(time - 9 * MINUTE, 1), (time - 20 * MINUTE, 0)] {
        let request =
            json!({ "query": "-in_trace:(name:retry)", "signal": "spans", "from": rfc3339(from) });
        let answer = ask(&bed, "", request).await;
        assert_eq!(answer["rows"].as_array().unwrap().len(), rows);
        assert_eq!(answer["related"]["from"], rfc3339(from - 15 * MINUTE));
    }
}
