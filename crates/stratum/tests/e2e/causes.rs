//! The search routes that lead from a symptom to its cause: pasted text, hints, steps, patterns,
//! relations and suspects.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, Status, span::Event};
use serde_json::{Value, json};
use stratum_lab::client::Export;

use crate::bed::{BINARY, Bed, eventually};
use crate::records::*;
use crate::search::{ask, cells, line, post};

const MS: u64 = SECOND / 1000;

pub fn child(trace: u128, id: u64, parent: u64, name: &str, start: u64, lasts: u64) -> Span {
    Span {
        parent_span_id: if parent == 0 {
            Vec::new()
        } else {
            parent.to_be_bytes().into()
        },
        end_time_unix_nano: start + lasts,
        ..span(trace, id, name, start)
    }
}

fn within(trace: u128, span: u64, record: LogRecord) -> LogRecord {
    LogRecord {
        trace_id: trace.to_be_bytes().into(),
        span_id: span.to_be_bytes().into(),
        ..record
    }
}

/// The bodies or names of what a search finds, oldest first. Its SQL must find as many.
async fn found(bed: &Bed, signal: &str, query: &str) -> Vec<String> {
    let answer = ask(
        bed,
        "",
        json!({ "query": query, "signal": signal, "order": "oldest" }),
    )
    .await;
    let texts = cells(&answer, if signal == "logs" { "/body" } else { "/name" });
    let by_sql = bed.rows(answer["sql"].as_str().unwrap()).await;
    assert_eq!(
        by_sql.as_array().unwrap().len(),
        texts.len(),
        "{}",
        answer["sql"]
    );
    texts
}

/// What the command prints to a pipe.
async fn command(bed: &Bed, arguments: &[&str]) -> String {
    let mut command = tokio::process::Command::new(BINARY);
    let output = command
        .args(arguments)
        .env("STRATUM_URL", bed.client(0).url())
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn what_is_pasted_is_found_and_an_empty_result_says_why() {
    let (bed, time) = (Bed::single().await, now() - 60 * SECOND);
    let bodies = [
        "open proxy.example.edu:5070 ok",
        "failure; rhost=203.0.113.4 shard=3",
        "paid",
    ];
    let logs = [
        line(time, "info", bodies[0], &[]),
        line(time + 1, "warn", bodies[1], &[]),
        line(
            time + 2,
            "info",
            bodies[2],
            &[("payment", "id pay_8f3a77c1"), ("shard", "3")],
        ),
        line(time - DAY, "info", "yesterday", &[]),
    ];
    bed.store(&logs_of("checkout", logs)).await;
    let stack = [(
        "exception.stacktrace",
        "it broke\njava.io.EOFException: closed\nreq_5c01d2e4",
    )];
    let events = vec![Event {
        name: "exception".into(),
        attributes: attributes(&stack),
        ..Event::default()
    }];
    let ordered = Span {
        attributes: attributes(&[("order", "ord_77aa01")]),
        ..span(1, 2, "pack box_90ab12", time)
    };
    bed.store(&spans_of(
        "checkout",
        [
            Span {
                events,
                ..span(1, 1, "read", time)
            },
            ordered,
        ],
    ))
    .await;
    for _ in ["as flushed", "as indexed"] {
        assert_eq!(
            found(&bed, "logs", "proxy.example.edu:5070").await,
            bodies[..1]
        );
        assert_eq!(found(&bed, "logs", "rhost=203.0.113.4").await, bodies[1..2]);
        assert_eq!(found(&bed, "logs", "shard=3").await, bodies[1..]);
        assert_eq!(found(&bed, "logs", "pay_8f3a77c1").await, bodies[2..]);
        assert_eq!(found(&bed, "spans", "java.io.EOFException").await, ["read"]);
        assert_eq!(found(&bed, "spans", "req_5c01d2e4").await, ["read"]);
        for id in ["ord_77aa01", "box_90ab12"] {
            assert_eq!(found(&bed, "spans", id).await, ["pack box_90ab12"]);
        }
        assert_eq!(found(&bed, "spans", "stacktrace").await, [""; 0]);
        let backlog = async || bed.client(0).status().await.unwrap().compaction_backlog;
        eventually("the files are indexed", backlog, |backlog| *backlog == 0).await;
    }

    let absent = ask(
        &bed,
        "",
        json!({ "signal": "spans", "query": "req_00000000" }),
    )
    .await;
    assert_eq!(absent["stats"]["files_read"], 0, "{absent}");

    let hint = async |query: &str| {
        ask(&bed, "/hints", json!({ "query": query })).await["hints"][0].clone()
    };
    assert_eq!(hint("open and ok").await["query"], "open AND ok");
    assert_eq!(hint("sahrd:3").await["query"], "shard:3");
    assert_eq!(hint("service:chekout").await["query"], "service:checkout");
    assert_eq!(
        hint("paid checkout").await["query"],
        "paid service:checkout"
    );
    let resource_logs = vec![resource_logs(
        &[("service.name", "bank"), ("k8s.pod.name", "pay-x7k2p")],
        vec![log(time, "up")],
    )];
    bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
        .await;
    assert_eq!(hint("pay-x7k2p").await["query"], "k8s.pod.name:pay-x7k2p");
    assert_eq!(hint("fail").await["query"], "*fail*");
    assert_eq!(hint("paid level:error").await["query"], "paid");
    assert_eq!(hint("pack").await["signal"], "spans");
    assert_eq!(hint("yesterday").await["time"], rfc3339(time - DAY));
    assert_eq!(hint("unheard").await, Value::Null);
}

#[tokio::test]
async fn steps_parse_filter_group_and_sort() {
    let (bed, time) = (
        Bed::single().await,
        (now() - 300 * SECOND) / (60 * SECOND) * 60 * SECOND,
    );
    let bodies = [
        "GET /a took 900 ms",
        "GET /a took 1200 ms",
        "GET /b took 80 ms",
        "GET /c took 600 ms",
        r#"{"state": "paid", "order": {"total": 2.5}}"#,
        r#"{"state": "paid", "order": {"total": 4}}"#,
        r#"user=al msg="log in""#,
    ];
    let logs = (0..)
        .zip(bodies)
        .map(|(at, body)| line(time + at * 10 * SECOND, "info", body, &[]));
    bed.store(&logs_of("web", logs)).await;
    let check = async |query: &str, columns: &[&str], rows: Value| {
        let answer = ask(&bed, "/table", json!({ "query": query })).await;
        assert_eq!(
            (&answer["columns"], &answer["rows"]),
            (&json!(columns), &rows),
            "{query}"
        );
        bed.rows(answer["sql"].as_str().unwrap()).await;
    };
    let took = r#"| parse "GET * took * ms" as path, took"#;
    let slow = format!("{took} | where took>500 | stats max(took) by path");
    check(
        &slow,
        &["path", "max(took)"],
        json!([["/a", 1200.0], ["/c", 600.0]]),
    )
    .await;
    check(
        &format!("{took} | stats count(), avg(took) as mean by path | where mean<1000 | sort mean | fields path"),
        &["path"],
        json!([["/b"], ["/c"]]),
    )
    .await;
    check(
        &format!("{took} | sort -took | limit 2 | fields took"),
        &["took"],
        json!([["1200"], ["900"]]),
    )
    .await;
    check(
        "paid | parse json | stats sum(order.total), distinct(order.total) by state",
        &["state", "sum(order.total)", "distinct(order.total)"],
        json!([["paid", 6.5, 2]]),
    )
    .await;
    check(
        "| parse logfmt | where user:al | fields msg",
        &["msg"],
        json!([["log in"]]),
    )
    .await;
    check(
        r"| parse /(?<n>\d+) ms/ | stats min(n), count(n)",
        &["min(n)", "count(n)"],
        json!([[80.0, 4]]),
    )
    .await;
    let minutes = json!([[rfc3339(time), 6], [rfc3339(time + 60 * SECOND), 1]]);
    check("| stats count() by time(1m)", &["time", "count"], minutes).await;
    check(
        "| stats count() by level | where level:info count()>6",
        &["level", "count"],
        json!([["INFO", 7]]),
    )
    .await;
    assert_eq!(
        command(&bed, &["search", &slow]).await,
        "/a\t1200.0\n/c\t600.0\n"
    );

    let (mut request, mut pages) = (
        json!({ "query": format!("{took} | sort took | limit 3"), "limit": 2 }),
        Vec::new(),
    );
    while pages.is_empty() || !request["cursor"].is_null() {
        let page = ask(&bed, "", request.clone()).await;
        pages.push(cells(&page, "/took").join(" "));
        request["cursor"] = page["next"].clone();
    }
    assert_eq!(pages, ["80 600", "900"]);
    assert_eq!(post(&bed, 0, "", json!({ "query": slow })).await.0, 400);
}

#[tokio::test]
async fn each_pattern_finds_exactly_the_rows_that_it_counts() {
    let (bed, time) = (Bed::single().await, now() - 600 * SECOND);
    let body = |number: u64| match number % 5 {
        0 => format!(
            "user {} logged in from 10.0.0.{number}",
            ["al", "bo", "cy"][number as usize % 3]
        ),
        1 | 2 => format!(r#"GET "/orders/{number}" C:\tmp  took={number}ms"#),
        3 if number >= 300 => format!("Oops: fd {number}\n\tat a.B.read(B.java:{number})"),
        _ => String::new(),
    };
    let level = |number| {
        if body(number).starts_with("Oops") {
            "error"
        } else {
            "info"
        }
    };
    let logs =
        (0..600).map(|number| line(time + number * SECOND, level(number), &body(number), &[]));
    bed.store(&logs_of(
        "web",
        logs.chain([LogRecord {
            body: None,
            ..log(time, "")
        }]),
    ))
    .await;
    let answer = ask(
        &bed,
        "/patterns",
        json!({ "query": "service:web OR service:other", "from": rfc3339(time) }),
    )
    .await;
    let patterns = answer["patterns"].as_array().unwrap();
    let summary = |it: &Value| json!([it["pattern"], it["count"], it["errors"], it["change"]]);
    let expected = json!([
        [r#"GET "<*>" C:\tmp took=<*>"#, 240, 0, null],
        ["", 181, 0, null],
        ["user <_> logged in from <*>", 120, 0, null],
        ["Oops: fd <*>\nat a.B.read(<*>)", 60, 60, "new"],
    ]);
    assert_eq!(
        (
            Value::from_iter(patterns.iter().map(summary)),
            &answer["total"]
        ),
        (expected, &json!(601))
    );
    for pattern in patterns {
        let total = async |query: Value| {
            ask(&bed, "/histogram", json!({ "query": query })).await["total"].clone()
        };
        assert_eq!(
            total(pattern["query"].clone()).await,
            pattern["count"],
            "{pattern}"
        );
        let hidden = total(format!("-{}", pattern["term"].as_str().unwrap()).into()).await;
        assert_eq!(hidden, 601 - pattern["count"].as_u64().unwrap());
    }
    assert_eq!(
        found(&bed, "logs", patterns[3]["query"].as_str().unwrap())
            .await
            .len(),
        60
    );
    assert_eq!(
        command(&bed, &["patterns", "user"]).await,
        "120\tuser <_> logged in from <*>\n"
    );
}

#[tokio::test]
async fn the_patterns_of_a_million_rows_are_found_in_a_sample_and_counted_in_all() {
    let (bed, time) = (Bed::single().await, now() - 1200 * SECOND);
    let word =
        |number: u64| String::from_iter(number.to_string().bytes().map(|it| (it + 55) as char));
    for first in (0..1_100_000).step_by(100_000) {
        // Half of the rows have a text to themselves, and most of those are not in the sample.
        let logs = (first..first + 100_000).map(|number| match number % 10 {
            _ if number % 100_000 == 51 => {
                line(time + number * MS, "error", "the disk is full", &[])
            }
            0..5 => log(
                time + number * MS,
                &format!("user {} came in", word(number)),
            ),
            5..9 => log(time + number * MS, "it took 5 ms"),
            _ => log(time + number * MS, &word(number)),
        });
        bed.store(&logs_of("web", logs)).await;
    }
    let request = json!({ "from": rfc3339(time), "limit": 10_000, "timeout_ms": 300_000 });
    let answer = ask(&bed, "/patterns", request).await;
    assert_eq!(
        json!([answer["total"], answer["only_commonest"]]),
        json!([1_100_000, true])
    );
    let expected = [
        ("user <_> came in", 549_989),
        ("it took <*> ms", 440_000),
        ("the disk is full", 11),
    ];
    for (found, (pattern, count)) in answer["patterns"].as_array().unwrap().iter().zip(expected) {
        let rows = ask(&bed, "/histogram", json!({ "query": found["query"] })).await;
        assert_eq!(
            json!([found["pattern"], found["count"], rows["total"]]),
            json!([pattern, count, count])
        );
    }
}

#[tokio::test]
async fn a_rare_pattern_is_listed_among_a_million_rows() {
    let (bed, time) = (Bed::single().await, now() - 1200 * SECOND);
    for first in (0..1_100_000).step_by(100_000) {
        let logs = (first..first + 100_000).map(|number| {
            let body = match number {
                100_000 => "the key was rotated",
                130_000 => "shutting down",
                160_000 => "",
                _ => "it took 5 ms",
            };
            log(time + number * MS, body)
        });
        bed.store(&logs_of("web", logs)).await;
    }
    let request = json!({ "from": rfc3339(time), "timeout_ms": 300_000 });
    let answer = ask(&bed, "/patterns", request).await;
    let found = answer["patterns"].as_array().unwrap().iter();
    assert_eq!(
        json!([
            answer["only_commonest"],
            Vec::from_iter(found.map(|it| [&it["pattern"], &it["count"]]))
        ]),
        json!([
            false,
            [
                ["it took <*> ms", 1_099_997],
                ["", 1],
                ["shutting down", 1],
                ["the key was rotated", 1]
            ]
        ])
    );
}

#[tokio::test]
async fn rows_are_found_by_the_structure_of_their_traces() {
    let (bed, time) = (Bed::single().await, now() - 60 * SECOND);
    // Each trace is `order` above `pay` above `db`, with `mail` beside `pay`. They share span ids.
    let (mut spans, mut logs) = (Vec::new(), vec![log(time, "no trace")]);
    for (trace, pay_fails, db_ms) in [(1, true, 5), (2, false, 2000), (3, false, 5)] {
        for (id, parent, name) in [(1, 0, "order"), (2, 1, "pay"), (3, 2, "db"), (4, 1, "mail")] {
            let (start, text) = (time + trace as u64 * SECOND + id, format!("{name} {trace}"));
            let status = (pay_fails && name == "pay").then(|| Status {
                code: 2,
                ..Status::default()
            });
            let lasts = if name == "db" { db_ms * MS } else { MS };
            spans.push(Span {
                status,
                ..child(trace, id, parent, &text, start, lasts)
            });
            logs.push(within(trace, id, log(start, &text)));
        }
    }
    bed.store(&spans_of("shop", spans)).await;
    bed.store(&logs_of("shop", logs)).await;
    let check = async |signal, query, expected: &[&str]| {
        assert_eq!(found(&bed, signal, query).await, expected, "{query}")
    };
    check("spans", "order in_trace:(db duration>1s)", &["order 2"]).await;
    check(
        "spans",
        "order -in_trace:(status:error) -in_trace:(duration>1s)",
        &["order 3"],
    )
    .await;
    check("spans", "under:(status:error)", &["db 1"]).await;
    check(
        "spans",
        "db under:(order in_trace:(duration>1s))",
        &["db 2"],
    )
    .await;
    check("logs", "under:(pay status:error)", &["pay 1", "db 1"]).await;
    check("logs", "-in_trace:(order)", &["no trace"]).await;
    check("logs", "in_trace:(unheard) OR under:(unheard)", &[]).await;
    let table = ask(
        &bed,
        "/table",
        json!({ "query": "| where -under:(status:error) | stats count()" }),
    )
    .await;
    assert_eq!(table["rows"], json!([[11]]));

    // Too many matching spans to start from, and then too many on both sides.
    let many = (100..30_100).map(|trace| child(trace, 1, 0, "ping", time, MS));
    bed.store(&spans_of("probe", many)).await;
    check("logs", "order in_trace:(ping OR duration>1s)", &["order 2"]).await;
    let both = ask(
        &bed,
        "/histogram",
        json!({ "signal": "spans", "query": "in_trace:(ping OR duration>1s)" }),
    )
    .await;
    assert_eq!(both["total"], 30_004);
}

#[tokio::test]
async fn a_relation_with_no_rare_side_is_answered_piece_by_piece() {
    let (bed, time) = (Bed::single().await, now() - 400 * SECOND);
    // More traces than one list may have. In all but each tenth, `db` is below `order`.
    for first in (1..300_001).step_by(50_000) {
        let traces = || first..first + 50_000;
        let start = |trace: u128| time + trace as u64 * MS;
        let orders = traces().map(|it| child(it, 1, 0, "order", start(it), it as u64 % 2 * MS));
        let reads = traces().filter(|it| it % 10 > 0);
        let reads = reads.map(|it| child(it, 2, 1, "db", start(it) + SECOND, MS));
        bed.store(&spans_of("shop", orders.chain(reads))).await;
    }
    let table = async |query: &str| {
        let request = json!({ "signal": "spans", "query": query, "timeout_ms": 300_000 });
        ask(&bed, "/table", request).await["rows"].clone()
    };
    let by_duration = table("name:order in_trace:(name:db) | stats count() by bucket(duration)");
    assert_eq!(by_duration.await, json!([[MS, 150_000], [0, 120_000]]));
    let below = table("name:db -under:(duration>=1ms) | stats count(), distinct(trace_id)");
    assert_eq!(below.await, json!([[120_000, 120_000]]));
    for (order, traces) in [("newest", [300_000, 299_990]), ("oldest", [10, 20])] {
        let query = "name:order -in_trace:(name:db)";
        let request = json!({ "signal": "spans", "query": query, "order": order, "limit": 2 });
        assert_eq!(
            cells(&ask(&bed, "", request).await, "/trace_id"),
            traces.map(trace_id)
        );
    }
}

#[tokio::test]
async fn a_slow_dependency_is_the_suspect_and_its_evidence_shows_it() {
    let (bed, start) = (
        Bed::single().await,
        (now() - 1300 * SECOND) / SECOND * SECOND,
    );
    let (mut web, mut db, mut logs) = (Vec::new(), Vec::new(), Vec::new());
    for second in 0..1200 {
        let (trace, time) = (u128::from(second) + 1, start + second * SECOND);
        let is_slow = (600..720).contains(&second);
        let lasts = (if is_slow { 800 } else { 5 } + second % 3) * MS;
        web.push(child(trace, 1, 0, "GET /", time, lasts + 4 * MS));
        web.push(child(trace, 2, 1, "call", time + MS, lasts + 2 * MS));
        db.push(child(trace, 3, 2, "SELECT", time + 2 * MS, lasts));
        let (level, body) = if is_slow {
            ("error", "gave up")
        } else {
            ("info", "served")
        };
        logs.push(within(trace, 1, line(time + lasts, level, body, &[])));
    }
    let exports = [
        spans_of("web", web),
        spans_of("db", db),
        logs_of("web", logs),
    ];
    futures::future::join_all(exports.iter().map(|export| bed.store(export))).await;
    let range = |from: u64, to: u64| [from, to].map(|second| rfc3339(start + second * SECOND));
    let [from, to] = range(600, 720);
    let answer = ask(
        &bed,
        "/suspects",
        json!({ "query": "level:error", "from": from, "to": to }),
    )
    .await;
    let first = &answer["suspects"][0];
    assert_eq!(
        (&first["service"], &first["kind"]),
        (&json!("db"), &json!("slow_operation")),
        "{answer}"
    );
    let sizes = json!([
        answer["selection"]["traces"],
        answer["baseline"]["traces"],
        answer["sampled"]
    ]);
    assert_eq!(sizes, json!([120, 1080, false]));
    let evidence = json!({ "query": first["query"], "signal": first["signal"] });
    assert_eq!(ask(&bed, "/histogram", evidence).await["total"], 120);
    let printed = command(&bed, &["suspects", "--since", &from, "--until", &to]).await;
    assert!(
        printed.starts_with("1. db\n   SELECT in db itself takes about 801 ms"),
        "{printed}"
    );

    let [from, to] = range(100, 200);
    assert_eq!(
        ask(&bed, "/suspects", json!({ "from": from, "to": to })).await["suspects"],
        json!([])
    );

    // A band of a heat map, across the whole chart: there is no time around it.
    let [from, to] = range(0, 1200);
    let band = json!({
        "signal": "spans", "query": "service:web duration>=700ms", "only_matching": true,
        "from": from, "to": to, "around_from": from, "around_to": to,
    });
    let answer = ask(&bed, "/suspects", band).await;
    let found = json!([
        answer["suspects"][0]["service"],
        answer["selection"],
        answer["baseline"]
    ]);
    assert_eq!(found, json!(["db", { "traces": 120 }, { "traces": 1080 }]));
}

/// With the parameters that Jaeger's UI sends.
#[tokio::test]
async fn jaegers_ui_can_search_and_dependencies_are_estimated_only_if_asked() {
    let sampling = crate::bed::node("query").env("STRATUM_SAMPLE_DEPENDENCIES", "true");
    let bed = Bed::start([crate::bed::node("all"), sampling]).await;
    let time = now() - 60 * SECOND;
    let failed = Some(Status {
        code: 2,
        ..Status::default()
    });
    let tagged = Span {
        attributes: attributes(&[("tier", "gold")]),
        ..child(1, 1, 0, "GET /", time, 9 * MS)
    };
    bed.store(&spans_of(
        "web",
        [tagged, child(2, 1, 0, "GET /", time, MS)],
    ))
    .await;
    let below = [
        Span {
            status: failed,
            ..child(1, 2, 1, "read", time + MS, 20 * MS)
        },
        child(1, 3, 9, "lost", time + 1, 1),
    ];
    bed.store(&spans_of("db", below)).await;
    let get = async |path: &str| {
        let response = reqwest::get(format!("{}{path}", bed.client(0).url()))
            .await
            .unwrap();
        let is_sampled = response.headers().contains_key("stratum-sampled");
        (response.json::<Value>().await.unwrap(), is_sampled)
    };
    let search = async |attributes: &str| {
        let times = "query.startTimeMin=2020-01-01T00:00:00.000Z&query.startTimeMax=2200-01-01T00:00:00.000Z";
        let rest =
            format!("query.serviceName=web&query.searchDepth=20&query.attributes={attributes}");
        get(&format!("/api/v3/trace-summaries?{times}&{rest}"))
            .await
            .0
    };
    let expected = json!({
        "traceId": trace_id(1), "rootServiceName": "web", "rootOperationName": "GET /",
        "minStartTimeUnixNano": time.to_string(), "maxEndTimeUnixNano": (time + 21 * MS).to_string(),
        "spanCount": 3, "errorSpanCount": 1, "orphanSpanCount": 1,
        "services": [
            { "name": "db", "spanCount": 2, "errorSpanCount": 1 },
            { "name": "web", "spanCount": 1, "errorSpanCount": 0 },
        ],
    });
    assert_eq!(
        search(r#"{"tier":"gold"}"#).await,
        json!({ "summaries": [expected] })
    );
    assert_eq!(
        search(r#"{"tier":"tin"}"#).await,
        json!({ "summaries": [] })
    );

    let (exact, is_sampled) = get("/api/dependencies?details=true").await;
    let link = json!({ "parent": "web", "child": "db", "callCount": 1, "errorCount": 1, "meanDurationNanos": 2e7 });
    assert_eq!((&exact["data"], is_sampled), (&json!([link]), false));
    for first in (100..300_100).step_by(50_000) {
        let spans =
            |id| (first..first + 50_000).map(move |trace| child(trace, id, id - 1, "x", time, MS));
        futures::future::join(
            bed.store(&spans_of("web", spans(1))),
            bed.store(&spans_of("db", spans(2))),
        )
        .await;
    }
    let (exact, is_sampled) = get("/api/dependencies").await;
    assert_eq!(
        (&exact["data"][0]["callCount"], is_sampled),
        (&json!(300_001), false)
    );
    let (estimate, is_sampled) = get("/api/dependencies?sample=true").await;
    let calls = estimate["data"][0]["callCount"].as_i64().unwrap();
    assert!(
        is_sampled && (297_000..303_000).contains(&calls),
        "{estimate}"
    );
    for (path, is_sampled) in [
        ("/api/dependencies", true),
        ("/api/dependencies?sample=false", false),
    ] {
        let reply = bed.client(1).get(path).send().await.unwrap();
        assert_eq!(reply.status(), 200);
        assert_eq!(reply.headers().contains_key("stratum-sampled"), is_sampled);
    }

    // Of 600,000 spans, suspects read a fifth. Half traces would make nearly twice as many.

    let answer = ask(
        &bed,
        "/suspects",
        json!({ "from": rfc3339(time - 30 * SECOND), "to": rfc3339(time + 30 * SECOND) }),
    )
    .await;
    let traces = answer["selection"]["traces"].as_i64().unwrap();
    assert!(
        answer["sampled"] == true && (58_000..62_000).contains(&traces),
        "{answer}"
    );
}

#[tokio::test]
async fn warnings_that_a_rule_has_hidden_do_not_pass_for_none() {
    let (bed, end) = (Bed::single().await, now());
    let every = |seconds: u64, length: u64, level: &'static str, body: &'static str| {
        let ages = (0..length).step_by((seconds * SECOND) as usize);
        ages.map(move |age| line(end - age, level, body, &[]))
    };
    let steady = |level, body| every(5, 23 * HOUR, level, body);
    bed.store(&logs_of("noisy", steady("warn", "slow disk")))
        .await;
    let mixed = steady("info", "served").chain(steady("warn", "slow query"));
    bed.store(&logs_of("web", mixed)).await;
    let rule = |query| json!({ "query": query, "retention": "2h" });
    let policy =
        json!({ "retention": "30d", "rules": [rule("service:noisy"), rule("level:warn")] });
    crate::removal::call(bed.client(0).put("/api/v1/retention").json(&policy)).await;
    let old = json!({ "query": "level:warn", "from": "now-1d", "to": "now-3h" });
    let count = async || ask(&bed, "/histogram", old.clone()).await["total"].take();
    eventually("the rules apply", count, |it| *it == 0).await;
    let named = async |from| {
        let mut answer = ask(&bed, "/suspects", json!({ "from": from })).await;
        let suspects = answer["suspects"].as_array_mut().unwrap().iter_mut();
        Vec::from_iter(suspects.map(|it| it["service"].take()))
    };
    let ranges = ["now-10m", "now-1h", "now-6h"];
    for from in ranges {
        assert_eq!(named(from).await, [""; 0], "{from}");
    }
    let flood = (0..3).flat_map(|copy| {
        let logs = every(1, 180 * SECOND, "warn", "slow disk");
        logs.map(move |it| LogRecord {
            time_unix_nano: it.time_unix_nano - 30 * SECOND - copy - 1,
            ..it
        })
    });
    bed.store(&logs_of("noisy", flood)).await;
    for from in ranges {
        assert_eq!(named(from).await, ["noisy"], "{from}");
    }
}

#[tokio::test]
async fn matching_traces_that_are_bunched_in_time_are_drawn_alike_for_each_request() {
    let (bed, start) = (Bed::single().await, now() - 1200 * SECOND);
    for first in (1..1_100_000).step_by(100_000) {
        let one = |it: u64| {
            child(
                it.into(),
                1,
                0,
                "GET /",
                start + it * MS / 20,
                it % 2 * SECOND,
            )
        };
        bed.store(&spans_of("web", (first..first + 100_000).map(one)))
            .await;
    }
    let [from, to] = [start - HOUR, start + 600 * SECOND].map(rfc3339);
    let request = json!({
        "signal": "spans", "query": "duration>500ms", "only_matching": true, "from": from, "to": to,
    });
    let mut sizes = Vec::new();
    for _ in 0..3 {
        let answer = ask(&bed, "/suspects", request.clone()).await;
        sizes.push(["selection", "baseline"].map(|it| answer[it]["traces"].as_u64().unwrap()));
    }
    // A list that is cut off at its limit has any 8,000.
    assert!((1500..2500).contains(&sizes[0][0]), "{sizes:?}");
    assert_eq!(sizes, [sizes[0]; 3]);
}

/// A line is drawn by a hash of its time and its text, so these are fixed.
#[tokio::test]
async fn a_sample_that_misses_a_quiet_service_says_so_and_a_search_for_it_finds_it() {
    let bed = Bed::start([crate::bed::node("all").flag("retention", "100years")]).await;
    let start = 1_704_067_200 * SECOND;
    for first in (0..900_000).step_by(100_000) {
        let busy = (first..first + 100_000).map(|it| log(start + it * MS / 4, "served"));
        bed.store(&logs_of("web", busy)).await;
    }
    let usual = (1..20).map(|it| line(start - it * 30 * SECOND, "info", "paid", &[]));
    let failed = (0..6).map(|it| line(start + it * 30 * SECOND, "error", "no key", &[]));
    bed.store(&logs_of("pay", usual.chain(failed))).await;
    let [from, to] = [start, start + 240 * SECOND].map(rfc3339);
    let suspects = async |query| {
        let request = json!({ "query": query, "from": from, "to": to, "timeout_ms": 300_000 });
        ask(&bed, "/suspects", request).await
    };
    assert_eq!(
        suspects("service:pay").await["suspects"][0]["service"],
        "pay"
    );
    let all = suspects("").await;
    assert_eq!(json!([all["suspects"], all["sampled"]]), json!([[], true]));
}
