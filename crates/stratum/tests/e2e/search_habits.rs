//! What people type from habit: other languages, ids and numbers in other spellings, and times in the search.

use opentelemetry_proto::tonic::{
    logs::v1::LogRecord,
    trace::v1::{Span, Status},
};
use serde_json::{Value, json};

use crate::bed::Bed;
use crate::records::*;
use crate::search::{ask, cells, line, post};
use crate::search_corners::{MINUTE, bed_with, check_bodies, table};

async fn count(bed: &Bed, signal: &str, filter: &str) -> Value {
    table(bed, signal, &format!("{filter} | stats count()")).await[0][0].take()
}

async fn refusal(bed: &Bed, signal: &str, query: &str) -> String {
    let (status, answer) = post(bed, 0, "", json!({ "query": query, "signal": signal })).await;
    assert_eq!(status, 400, "{query}: {answer}");
    answer["error"].as_str().unwrap().to_owned()
}

async fn first_hint(bed: &Bed, signal: &str, query: &str) -> Value {
    assert_eq!(count(bed, signal, query).await, 0, "{query}");
    let request = json!({ "query": query, "signal": signal });
    ask(bed, "/hints", request).await["hints"][0]["query"].clone()
}

#[tokio::test]
async fn logql_and_traceql_are_refused_unless_a_row_has_that_very_text() {
    let lines = [
        r#"dropped {job="cron"} twice"#,
        "{code=500}",
        "service payment",
    ];
    let bed = bed_with(&lines.map(|it| (it, "", ""))).await;
    let route = span(1, 1, "GET /{status}/{error}", now() - MINUTE);
    bed.store(&spans_of("app", [route])).await;
    for query in [
        r#"{service="payment"} |= "payment""#,
        r#"sum by (job) (rate({job=~"cr.*"}[5m]))"#,
        r#"payment |~ "pay""#,
    ] {
        assert!(refusal(&bed, "logs", query).await.contains("LogQL"));
    }
    for query in ["{ status = error }", "{duration>5s}", "{}"] {
        assert!(refusal(&bed, "spans", query).await.contains("TraceQL"));
    }
    for line in &lines[..2] {
        check_bodies(&bed, line, &[line]).await;
    }
}

#[tokio::test]
async fn a_whole_number_equals_its_float() {
    let values = ["200", "200.0", "200.00", "0200", "503.0", "1.1", "1.10"];
    let bed = bed_with(&values.map(|it| (it, "n", it))).await;
    for (query, expected) in [
        ("n:200", &values[..2]),
        ("n:200.0", &values[..2]),
        ("-n:200", &values[2..]),
        (r#"n:"200""#, &values[..1]),
        ("n:0200", &values[3..4]),
        ("n:1.10", &values[6..]),
        ("n = 200", &values[..4]),
        ("n != 200", &values[4..]),
        ("n = 0200", &values[3..4]),
        ("n == 1.100", &values[5..]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    let groups = "| stats count() by n | where n:503 | fields n";
    assert_eq!(table(&bed, "logs", groups).await, json!([["503.0"]]));
    assert_eq!(first_hint(&bed, "logs", "n:1.100").await, "n = 1.100");

    let bed = bed_with(&[(r#"{"a":2.0}"#, "codes", "[1.0,3]")]).await;
    for filter in [
        "codes:1",
        "codes:3.0",
        "body.a:2",
        "| parse json | where a:2",
    ] {
        assert_eq!(count(&bed, "logs", filter).await, 1, "{filter}");
    }
}

#[tokio::test]
async fn an_id_is_found_in_each_usual_spelling() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let (trace, id) = (0x0a3c5e7f9b1d2f4a6c8e0b2d4f6a8c1e, 0x0b7d9f1a3c5e7a9b);
    let [long, short] = [format!("{trace:032x}"), format!("{trace:x}")];
    bed.store(&spans_of("app", [span(trace, id, "GET", time)]))
        .await;
    let linked = LogRecord {
        trace_id: trace.to_be_bytes().into(),
        ..log(time, "linked")
    };
    let mentions = [&long, &short].map(|it| log(time, &format!("retry of {it}")));
    bed.store(&logs_of("app", mentions.into_iter().chain([linked])))
        .await;
    for query in [
        long.clone(),
        short.clone(),
        format!("\"{long}\""),
        format!("*:{short}"),
        format!("00-{long}-{id:016x}-01"),
    ] {
        assert_eq!(count(&bed, "logs", &query).await, 3, "{query}");
        assert_eq!(count(&bed, "spans", &query).await, 1, "{query}");
    }
    assert_eq!(
        ask(&bed, "", json!({ "query": short })).await["trace_id"],
        long
    );
    assert_eq!(count(&bed, "spans", &format!("*:{id:x}")).await, 1);
    for (query, hint) in [
        (format!("{id:x}"), format!("span_id:{id:x}")),
        (format!("{short}:{id:x}:0:1"), format!("trace_id:{short}")),
        (
            format!("1-{}-{}", &long[..8], &long[8..]),
            format!("trace_id:{long}"),
        ),
    ] {
        assert_eq!(first_hint(&bed, "spans", &query).await, hint);
    }
}

#[tokio::test]
async fn a_long_decimal_number_does_not_find_itself_with_other_zeros() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let numbers = ["4111111111111", "0004111111111111"];
    let orders = numbers.map(|it| log(time, &format!("order {it}")));
    bed.store(&logs_of("app", orders)).await;
    for number in numbers {
        assert_eq!(count(&bed, "logs", number).await, 1, "{number}");
    }
}

#[tokio::test]
async fn each_spelling_of_a_64_bit_id_finds_the_logs_that_mention_any() {
    let (bed, time, id) = (Bed::single().await, now() - MINUTE, 0x0a3ce929d0e0e473_u64);
    let spellings = [0, 16, 32].map(|width| format!("{id:0width$x}"));
    let mentions = spellings.iter().map(|it| log(time, &format!("saw {it}")));
    bed.store(&logs_of("app", mentions)).await;
    let traceparent = format!("00-{id:032x}-00f067aa0ba902b7-01");
    for query in spellings.iter().chain([&traceparent]) {
        assert_eq!(count(&bed, "logs", query).await, 3, "{query}");
    }
}

#[tokio::test]
async fn a_star_beside_quotes_is_a_wildcard_and_one_within_them_misleads_nobody() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let names = ["GET /health/live", "GET /healthz", "SELECT *", "SELECT 1"];
    let spans = (1..).zip(names).map(|(id, name)| span(1, id, name, time));
    bed.store(&spans_of("app", spans)).await;
    for (filter, expected) in [
        (r#"-name:"GET /health"*"#, 2),
        (r#"name:*"T /health"*"#, 2),
        (r#""GET /health"*"#, 2),
        (r#"-name:"SELECT *""#, 3),
        (r#"-name:"PUT *""#, 4),
    ] {
        assert_eq!(count(&bed, "spans", filter).await, expected, "{filter}");
    }
    for query in [r#"-name:"GET /health*""#, r#"-"GET /heal*""#] {
        let message = refusal(&bed, "spans", query).await;
        assert!(message.contains(r#"For a wildcard write "GET /heal"#));
    }
    let hint = first_hint(&bed, "spans", r#"name:"GET /health*""#).await;
    assert_eq!(hint, r#"name:"GET /health"*"#);
    // A click on a value that has since left the range.
    let clicked = json!({ "signal": "spans", "filters": [r#"-name:"GET *""#] });
    assert_eq!(cells(&ask(&bed, "", clicked).await, "/name").len(), 4);
}

#[tokio::test]
async fn a_hint_leads_to_an_attribute_that_has_a_columns_name() {
    let bed = bed_with(&[("a", "host", "db-1"), ("b", "service", "ledger")]).await;
    for term in ["host:db-1", "service:ledger"] {
        let hint = first_hint(&bed, "logs", term).await;
        assert_eq!(hint, format!("attributes.{term}"));
    }
}

#[tokio::test]
async fn a_search_that_names_a_time_or_a_trace_is_not_cut_to_the_last_hour() {
    let (bed, time) = (Bed::single().await, now());
    let logs = [10, 100, 200, 400].map(|minutes| LogRecord {
        trace_id: u128::MAX.to_be_bytes().into(),
        ..line(time - minutes * MINUTE, "error", "declined", &[])
    });
    bed.store(&logs_of("app", logs)).await;
    let ([early, late], id) = ([6, 2].map(|it| rfc3339(time - it * HOUR)), "f".repeat(32));
    for (filter, expected) in [
        ("declined".to_owned(), 1),
        (format!("time>{early}"), 3),
        (format!("time >= {early}"), 3),
        (format!("time<{late}"), 2),
        (format!("-time<{early}"), 3),
        (format!("| where time>{early} time<{late}"), 1),
        (id.clone(), 4),
        (format!("{id} level:error"), 4),
        (format!("trace_id:{id}"), 4),
        (format!("{id} OR declined"), 1),
    ] {
        assert_eq!(count(&bed, "logs", &filter).await, expected, "{filter}");
    }
    for (from, starts_late) in [("now-1h", json!(true)), ("now-7h", Value::Null)] {
        let request = json!({ "query": format!("time>{early}"), "from": from });
        assert_eq!(ask(&bed, "", request).await["starts_late"], starts_late);
    }
}

#[tokio::test]
async fn rows_are_sorted_by_a_map_that_they_show() {
    let bed = bed_with(&[("", "k", "b"), ("", "k", "c"), ("", "k", "a")]).await;
    let rows = table(&bed, "logs", "| fields attributes | sort attributes").await;
    assert_eq!(
        rows,
        json!(["a", "b", "c"].map(|it| [format!(r#"{{"k":"{it}"}}"#)]))
    );
}

async fn mcp_trace(bed: &Bed, trace: u128) -> Value {
    let params = json!({ "name": "trace", "arguments": { "trace_id": format!("{trace:x}") } });
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params });
    let reply = bed.client(0).post("/mcp").json(&call).send().await.unwrap();
    let reply: Value = reply.json().await.unwrap();
    serde_json::from_str(reply["result"]["content"][0]["text"].as_str().unwrap()).unwrap()
}

#[tokio::test]
async fn a_span_without_an_end_has_no_duration() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    bed.store(&spans_of("web", [span(1, 9, "page", time)]))
        .await;
    let ends = [time + 1000, time + 3000, 0, time / 1_000_000];
    let spans = (1..).zip(ends).map(|(id, end_time_unix_nano)| Span {
        end_time_unix_nano,
        parent_span_id: 9u64.to_be_bytes().into(),
        ..span(1, id, "charge", time)
    });
    bed.store(&spans_of("pay", spans)).await;
    let of_pay = async |steps: &str| table(&bed, "spans", &format!("service:pay {steps}")).await;
    let measures = "| stats count(), count(duration), avg(duration), sum(duration), p1(duration)";
    assert_eq!(
        of_pay(measures).await,
        json!([[4, 2, 2000.0, 4000, 1000.0]])
    );
    assert_eq!(count(&bed, "spans", "duration<2us").await, 1);
    for (order, first) in [("-duration", 3000), ("duration", 1000)] {
        let steps = format!("| sort {order} | limit 1 | fields duration");
        assert_eq!(of_pay(&steps).await, json!([[first]]));
    }
    let calls = bed.client(0).get("/api/dependencies?details=true");
    let calls: Value = calls.send().await.unwrap().json().await.unwrap();
    assert_eq!(calls["data"][0]["meanDurationNanos"], 2000.0);
    let trace = bed.client(0).get(&format!("/api/traces/{}", trace_id(1)));
    let trace = trace.send().await.unwrap().text().await.unwrap();
    assert!(
        trace.contains("charge") && !trace.contains("skew"),
        "{trace}"
    );
    let tree = mcp_trace(&bed, 1).await;
    let spans = tree["spans"].as_array().unwrap().iter();
    assert_eq!(spans.filter(|it| it["duration_ms"].is_null()).count(), 2);
}

#[tokio::test]
async fn the_excerpt_of_a_long_trace_keeps_each_kind_of_failure_and_its_ancestors() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let below = |parent: u64, id, name, error: &str| Span {
        parent_span_id: parent.to_be_bytes().into(),
        status: (!error.is_empty()).then(|| Status {
            code: 2,
            message: error.to_owned(),
        }),
        ..span(1, id, name, time + id)
    };
    let retry = |id| {
        below(
            1,
            id,
            "SELECT",
            &format!("{id} {}", "é\n".repeat(id as usize * 9)),
        )
    };
    let last = [
        below(1, 900, "export", ""),
        below(900, 901, "render", "no font"),
    ];
    let spans = [span(1, 1, "GET", time)].into_iter().chain(last);
    bed.store(&spans_of("app", spans.chain((2..400).map(retry))))
        .await;
    let tree = mcp_trace(&bed, 1).await;
    let spans = tree["spans"].as_array().unwrap();
    let [.., parent, failed] = &spans[..] else {
        panic!("{tree}")
    };
    assert_eq!([&parent["name"], &failed["error"]], ["export", "no font"]);
    let others = format!("Of the others, {} failed", 401 - spans.len());
    assert!(tree["cut"].as_str().unwrap().contains(&others), "{tree}");
}
