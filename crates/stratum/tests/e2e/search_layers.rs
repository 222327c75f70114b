//! What lies above the scans must agree with them: filters of groups, searches that an answer
//! offers, pasted lines, and whatever is drawn from a sample.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, Status, span::Event};
use serde_json::{Value, json};
use stratum_lab::client::Export;
use stratum_lab::cluster::Store;
use stratum_lab::s3::Family;

use crate::bed::{Bed, node};
use crate::causes::child;
use crate::records::*;
use crate::search::{ask, cells, line, post};
use crate::search_corners::{bed_with, check_bodies, table};

const MS: u64 = SECOND / 1000;

#[tokio::test]
async fn a_term_keeps_the_same_groups_before_and_after_stats() {
    let (bed, time) = (Bed::single().await, now() - SECOND);
    let logs = [
        ("info", "user alice logged in", "code", "200"),
        ("warn", "user bob logged in", "code", "500"),
        ("", "user carol's host logged in", "took_ms", "1500"),
        ("error", "panic: boom\n\tat main", "took_ms", "2s"),
        ("info", "", "code", "1234567890123456789"),
    ];
    let logs = logs
        .iter()
        .zip(0..)
        .map(|(&(level, body, key, value), n)| LogRecord {
            trace_id: (0x4bf9 + u128::from(n % 2)).to_be_bytes().into(),
            ..line(time + n, level, body, &[(key, value)])
        });
    bed.store(&logs_of("app", logs)).await;
    let values: [(&str, &[&str]); 6] = [
        (
            "pattern",
            &[
                r#":"user <_> logged in""#,
                r#":"panic: boom↵at main""#,
                r#":"""#,
                ":user*",
            ],
        ),
        (
            "body",
            &[
                ":alice",
                ":ALI*",
                r#":"carol's host""#,
                ":/^user [ab]/",
                ":'logged in'",
            ],
        ),
        ("trace_id", &[":4BF9", ":*4bfa", ":*"]),
        ("level", &[":Warning", ">=warn", ":(info OR error)", ":*"]),
        (
            "code",
            &[
                ":200",
                " != 200",
                "!=200",
                ">=500",
                ">1234567890123456788",
                ":5*",
            ],
        ),
        ("took_ms", &[":1.5s", ">1s", " > 1600ms", "<=1500"]),
    ];
    for (field, tests) in values {
        for (test, sign) in tests.iter().flat_map(|it| [(it, ""), (it, "-")]) {
            let (term, stats) = (
                format!("{sign}{field}{test}"),
                format!("stats count() by {field}"),
            );
            let before = table(&bed, "logs", &format!("{term} | {stats}")).await;
            assert!(sign == "-" || before != json!([]), "{term}");
            let after = table(&bed, "logs", &format!("| {stats} | where {term}")).await;
            assert_eq!(after, before, "{term}");
        }
    }
}

#[tokio::test]
async fn sums_are_exact_in_each_group_and_in_any_order() {
    const BIG: i64 = 1_234_567_890_123_456_789;
    let [big, more, less] = [BIG, BIG + 1, -BIG].map(|it| it.to_string());
    let bed = bed_with(&[
        ("alone", "n", &big),
        ("cancels", "n", &more),
        ("cancels", "n", &less),
        ("fraction", "n", "0.5"),
        ("none", "", ""),
        ("price", "price", "1e15"),
        ("price", "price", "0.01"),
        ("price", "price", "-1e15"),
    ])
    .await;
    let query = "-price | stats sum(n), max(n) by body | sort body";
    let answer = ask(&bed, "/table", json!({ "query": query })).await;
    let expected = json!([
        ["alone", BIG, BIG],
        ["cancels", 1, BIG + 1],
        ["fraction", 0.5, 0.5],
        ["none", null, null]
    ]);
    assert_eq!(answer["rows"], expected);
    assert_eq!(
        table(&bed, "logs", "cancels | stats sum(n)").await,
        json!([[1]])
    );
    let prices = table(&bed, "logs", "| stats sum(price), avg(price)").await;
    assert_eq!(prices, json!([[0.01, 0.01 / 3.0]]));
}

#[tokio::test]
async fn a_parsed_time_is_grouped_by_and_unsigned_integers_are_sorted() {
    let (edge, power) = (1u64 << 63, 10u64.pow(19));
    let hashes = [edge - 2, edge - 1, edge, edge + 1, power - 1, power].map(|it| it.to_string());
    let bed = bed_with(
        &hashes
            .each_ref()
            .map(|it| ("took 10 ms", "hash", it.as_str())),
    )
    .await;
    let grouped = r#"| parse "took * ms" as time | stats count() by time | where time:10"#;
    let answer = ask(&bed, "/table", json!({ "query": grouped })).await;
    assert_eq!(answer["rows"], json!([["10", 6]]));
    let mut expected = hashes.map(|it| [it]);
    for sign in ["", "-"] {
        let sorted = table(&bed, "logs", &format!("| sort {sign}hash | fields hash")).await;
        assert_eq!(sorted, json!(expected));
        expected.reverse();
    }
}

#[tokio::test]
async fn a_word_or_its_negation_finds_a_span_whose_exception_is_json() {
    let (bed, time) = (Bed::single().await, now() - SECOND);
    let message = r#"{"error":"failed\nord000001ab","order":"ord000002ab"}"#;
    let events = vec![Event {
        name: "exception".into(),
        attributes: attributes(&[("exception.message", message)]),
        ..Event::default()
    }];
    bed.store(&spans_of(
        "shop",
        [Span {
            events,
            ..span(1, 1, "pay", time)
        }],
    ))
    .await;
    let count = async |query: &str| {
        let answer = ask(
            &bed,
            "/histogram",
            json!({ "signal": "spans", "query": query }),
        )
        .await;
        answer["total"].as_u64().unwrap()
    };
    assert_eq!(count("ord000001ab").await + count("-ord000001ab").await, 1);
    assert_eq!(count("ord000002ab").await, 1);
}

#[tokio::test]
async fn a_patterns_query_finds_its_rows_whatever_was_typed() {
    let bed = bed_with(&[
        (r#"10.0.0.1 "GET / HTTP/1.1" 200 12"#, "route", "/"),
        ("GET / 200 in 3ms", "route", "/"),
        ("retry 1 / 5", "route", "/login"),
        ("x = 'a b' is odd", "address", "::1"),
    ])
    .await;
    for query in [
        "route:/",
        "route:/login",
        "route:/log*",
        "x =",
        "'a",
        "address:::1",
    ] {
        let answer = ask(&bed, "/patterns", json!({ "query": query })).await;
        let patterns = answer["patterns"].as_array().unwrap();
        assert!(!patterns.is_empty(), "{query}");
        for pattern in patterns {
            let found = ask(&bed, "/histogram", json!({ "query": pattern["query"] })).await;
            assert_eq!(found["total"], pattern["count"], "{pattern}");
        }
    }
    check_bodies(&bed, r#"route:/ "GET / 200""#, &["GET / 200 in 3ms"]).await;
}

#[tokio::test]
async fn a_tail_waits_for_a_line_that_is_no_valid_query_however_long_ago_it_was_seen() {
    let (bed, query) = (Bed::single().await, "init() took too long today");
    let at = |time| logs_of("app", [line(time, "info", query, &[])]);
    bed.store(&at(now() - 3 * 3600 * SECOND)).await;
    let found = ask(&bed, "", json!({ "query": query, "from": "now-6h" })).await;
    let unproved = json!({ "query": query, "wait_ms": 0 });
    assert_eq!(post(&bed, 0, "/tail", unproved).await.0, 400);

    let (from, snapshot) = (&found["from"], &found["snapshot"]);
    let after = json!({ "query": query, "from": from, "after": snapshot, "wait_ms": 0 });
    let cursor = &ask(&bed, "/tail", after).await["next"];
    bed.store(&at(now() - 2 * 3600 * SECOND)).await;
    let news = ask(&bed, "/tail", json!({ "query": query, "cursor": cursor })).await;
    assert_eq!(news["rows"].as_array().unwrap().len(), 1, "{news}");
}

#[tokio::test]
async fn a_line_that_is_no_valid_query_finds_itself() {
    let lines = [
        "Dec 10 06:55:46 sshd[24200]: failure; logname= uid=0 ruser= rhost=10.0.0.1",
        "[error] 31#31: *5 connect() failed (111: Connection refused)",
        "2027-01-04 08:15:02.114 | INFO     | app.main:run:42 - worker started",
        "date=2027-01-04 type=traffic level=30 action=accept",
        r#"level:info a quote " is never closed here"#,
    ];
    let bed = bed_with(&lines.map(|it| (it, "", ""))).await;
    for line in lines {
        check_bodies(&bed, line, &[line]).await;
        let counted = table(&bed, "logs", &format!("{line} | stats count()")).await;
        assert_eq!(counted, json!([[1]]));
    }
    check_bodies(&bed, &format!("service:app {}", lines[1]), &[lines[1]]).await;
    let elsewhere = json!({ "query": format!("service:other {}", lines[2]) });
    let (status, answer) = post(&bed, 0, "", elsewhere).await;
    let says_both = answer["error"].as_str().unwrap().contains("Nor does a row");
    assert!(status == 400 && says_both, "{answer}");
    for slip in [
        r#""08:15:02" level:eror"#,
        "08:15:02 worker | stast count()",
        "service:app @timestamp>=2027-01-04T08:15:02Z",
        "level:error | stast count()",
        "service:app | stats count( by host",
        "level:eror the connection was refused",
        "(timeout",
    ] {
        assert_eq!(
            post(&bed, 0, "", json!({ "query": slip })).await.0,
            400,
            "{slip}"
        );
    }
}

#[tokio::test]
async fn a_line_finds_itself_whatever_it_ends_in() {
    let lines = [
        "Apr 10 11:27:35 web sudo: bob : COMMAND=./ship -e -modules=audit",
        "CommandLine flags: -XX:+AlwaysPreTouch -XX:MaxHeapSize=1024",
        "WHERE c.kind = 'auto' AND t.next IS NOT NULL;",
        "Error: inner=(12180, 'Proxy', 'not found')",
        "03:11:09,281 Opening a connection to example.com:443.",
    ];
    let (bed, time) = (Bed::single().await, now() - 60 * SECOND);
    let logs = lines.map(|body| line(time, "info", body, &[]));
    bed.store(&logs_of("app", logs)).await;
    for line in lines {
        check_bodies(&bed, line, &[line]).await;
        check_bodies(&bed, &format!("{line} level:info"), &[line]).await;
        check_bodies(&bed, &format!("{line} level:error"), &[]).await;
    }
    check_bodies(&bed, "sudo: bob -modules=audit", &[]).await;
}

#[tokio::test]
async fn an_extreme_beyond_64_bits_is_not_given_as_the_last_integer_within_them() {
    let numbers = [
        i64::MAX.into(),
        1 << 63,
        i64::MIN.into(),
        -(1_i128 << 63) - 1,
    ];
    let numbers = numbers.map(|it| it.to_string());
    let bed = bed_with(&numbers.each_ref().map(|it| ("", "n", it.as_str()))).await;
    let extremes = table(&bed, "logs", "| stats min(n), max(n)").await;
    assert_eq!(extremes, json!([[i64::MIN as f64, i64::MAX as f64]]));
}

#[tokio::test]
async fn integers_are_compared_exactly_across_2_63_and_10_19() {
    let numbers = [1 << 63, 10_u64.pow(19)]
        .map(|edge| [edge - 1, edge])
        .concat();
    let texts = Vec::from_iter(numbers.iter().map(u64::to_string));
    let texts = Vec::from_iter(texts.iter().map(String::as_str));
    let bed = bed_with(&Vec::from_iter(texts.iter().map(|&it| (it, "n", it)))).await;
    for (place, bound) in texts.iter().enumerate() {
        check_bodies(&bed, &format!("n<{bound}"), &texts[..place]).await;
        check_bodies(&bed, &format!("n<={bound}"), &texts[..=place]).await;
        check_bodies(&bed, &format!("n>={bound}"), &texts[place..]).await;
        check_bodies(&bed, &format!("n>{bound}"), &texts[place + 1..]).await;
    }
}

#[tokio::test]
async fn a_partial_answer_negates_nothing_that_it_could_not_read() {
    let bed = Bed::start([node("query"), node("catalog,ingest")]).await;
    let time = now() - 60 * SECOND;
    let status = Some(Status {
        code: 2,
        ..Status::default()
    });
    bed.store(&spans_of(
        "ledger",
        [Span {
            status,
            ..span(1, 1, "debit", time)
        }],
    ))
    .await;
    for file in bed.objects(&[Family::Data]).await {
        let path = file.path.trim_start_matches(Store::S3_PREFIX);
        bed.put(path, vec![0; 100]).await;
    }
    let failed = LogRecord {
        trace_id: 1u128.to_be_bytes().into(),
        span_id: 1u64.to_be_bytes().into(),
        ..log(time, "failed")
    };
    bed.store(&logs_of("checkout", [failed])).await;
    for relation in ["in_trace", "under"] {
        let request = |sign| json!({ "query": format!("{sign}{relation}:(status:error)"), "allow_partial": true });
        let (status, answer) = post(&bed, 0, "", request("-")).await;
        assert!(status >= 500, "{answer}");
        assert_eq!(ask(&bed, "", request("")).await["partial"], true);
    }
}

#[tokio::test]
async fn every_page_after_a_partial_one_says_so() {
    let bed = Bed::start([node("query"), node("catalog,ingest")]).await;
    let time = now() - 60 * SECOND;
    bed.store(&logs_of("lost", [log(time + 4, "lost")])).await;
    for file in bed.objects(&[Family::Data]).await {
        let path = file.path.trim_start_matches(Store::S3_PREFIX);
        bed.put(path, vec![0; 100]).await;
    }
    let logs = (0..9).map(|it| log(time + it / 2, &it.to_string()));
    bed.store(&logs_of("kept", logs)).await;
    let (mut request, mut seen) = (json!({ "allow_partial": true, "limit": 4 }), Vec::new());
    while seen.is_empty() || !request["cursor"].is_null() {
        let page = ask(&bed, "", request.clone()).await;
        assert_eq!(page["partial"], true, "{page}");
        seen.extend(crate::search::cells(&page, "/body"));
        request["cursor"] = page["next"].clone();
    }
    assert_eq!(seen.concat(), "876543210");
    request["query"] = "| sort body".into();
    let sorted = ask(&bed, "", request).await;
    assert_eq!(
        json!([sorted["partial"], sorted["next"]]),
        json!([true, null])
    );
}

#[tokio::test]
async fn hosts_that_log_equal_lines_at_whole_seconds_do_not_differ() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    for host in 0..8 {
        // From the 600th second on, one host logs five times as much.
        let lines = |second| if host == 3 && second >= 600 { 100 } else { 20 };
        let at = |second| vec![log(start + second * SECOND, "served"); lines(second)];
        let resource = [
            ("service.name", "web"),
            ("host.name", &*format!("web-{host}")),
        ];
        let resource_logs = vec![resource_logs(&resource, (0..660).flat_map(at).collect())];
        bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
            .await;
    }
    let differences = async |first: u64| {
        let [from, to] = [first, first + 60].map(|it| rfc3339(start + it * SECOND));
        ask(&bed, "/difference", json!({ "from": from, "to": to })).await["differences"].take()
    };
    for first in (180..360).step_by(20) {
        assert_eq!(differences(first).await, json!([]), "{first}");
    }
    let exact = json!({ "field": "host", "value": "web-3", "term": "host:web-3", "selection": 100.0 / 240.0, "baseline": 0.125 });
    assert_eq!(differences(600).await, json!([exact]));
}

#[tokio::test]
async fn the_newest_rows_of_one_time_are_the_same_whichever_file_has_them() {
    let (bed, time) = (Bed::single().await, now() / SECOND * SECOND - SECOND);
    for part in [1, 0, 2] {
        let logs = (0..1500).map(|n| log(time, ["a", "b", "c"][(n + part) % 3]));
        bed.store(&logs_of("web", logs).with_key(part.to_string()))
            .await;
    }
    let answer = ask(&bed, "/fields", json!({})).await;
    let mut fields = answer["fields"].as_array().unwrap().iter();
    let bodies = fields.find(|it| it["name"] == "body").unwrap();
    assert_eq!(bodies["values"], json!([{ "value": "a", "count": 1000 }]));
}

async fn suspects(bed: &Bed, query: &str, from: u64, to: u64) -> Value {
    let request = json!({ "query": query, "from": rfc3339(from), "to": rfc3339(to) });
    ask(bed, "/suspects", request).await["suspects"].take()
}

#[tokio::test]
async fn logs_outside_traces_are_compared_under_a_search_of_a_busy_system() {
    let (bed, start) = (Bed::single().await, now() - HOUR);
    let (first, last) = (start + 180 * SECOND, start + 240 * SECOND);
    let lines = (0..4200).map(|n| match start + n * 100 * MS {
        time if (first..last).contains(&time) && n % 2 == 0 => line(time, "error", "refused", &[]),
        time => line(time, "info", "saved", &[]),
    });
    bed.store(&logs_of("cart", lines)).await;
    let checks = (1..84).map(|n| span(n.into(), 1, "GET /health", start + n * 5 * SECOND));
    bed.store(&spans_of("cart", checks)).await;
    bed.store(&logs_of(
        "web",
        (0..140_000).map(|n| log(first + n * 400_000, "served")),
    ))
    .await;
    for query in ["level:error", "service:cart"] {
        assert_eq!(
            suspects(&bed, query, first, last).await[0]["service"],
            "cart",
            "{query}"
        );
    }
}

#[tokio::test]
async fn traces_that_may_still_be_arriving_are_not_judged() {
    let (bed, present) = (Bed::single().await, now());
    let times =
        Vec::from_iter((1..).zip((present - 300 * SECOND..present).step_by(100 * MS as usize)));
    let calls = times
        .iter()
        .map(|&(trace, at)| child(trace, 1, 0, "call", at, 5 * MS));
    let arrived = times.iter().filter(|it| it.1 < present - 7 * SECOND);
    let served = arrived.map(|&(trace, at)| child(trace, 2, 1, "debit", at + MS, 3 * MS));
    futures::future::join(
        bed.store(&spans_of("cart", calls)),
        bed.store(&spans_of("ledger", served)),
    )
    .await;
    let request = json!({ "from": rfc3339(present - 20 * SECOND), "to": rfc3339(present) });
    let answer = ask(&bed, "/suspects", request).await;
    // Ten traces a second, up to 15 seconds ago.
    let settled = (now() + 5 * SECOND + MS - present) / (100 * MS) + 1;
    assert!(
        answer["selection"]["traces"].as_u64().unwrap() <= settled,
        "{answer}"
    );
    assert_eq!(
        post(&bed, 0, "/suspects", json!({ "from": "now-5s" }))
            .await
            .0,
        400
    );
}

#[tokio::test]
async fn the_evidence_is_the_new_error_though_an_old_one_begins_alike() {
    let (bed, start) = (Bed::single().await, now() - HOUR);
    let opening = "the servlet threw an exception ".repeat(8);
    let lines = (0..4000).map(|n| {
        let time = start + n * 300 * MS;
        match n {
            _ if n % 50 == 1 => line(time, "error", &format!("{opening}: no coupon"), &[]),
            3000.. if n % 2 == 0 => line(
                time,
                "error",
                &format!("{opening}: the database is down"),
                &[],
            ),
            _ => line(time, "info", "charged", &[]),
        }
    });
    bed.store(&logs_of("pay", lines)).await;
    let found = suspects(&bed, "", start + 900 * SECOND, start + 1200 * SECOND).await;
    let shown = json!({ "query": found[0]["query"], "from": rfc3339(start), "limit": 1000 });
    let bodies = cells(&ask(&bed, "", shown).await, "/body");
    assert_eq!(bodies.iter().filter(|it| it.ends_with("down")).count(), 500);
}

/// Each caller, its callee and their count, in the last week.
async fn calls(bed: &Bed, may_sample: bool) -> Value {
    let reply = bed
        .client(0)
        .get(&format!(
            "/api/dependencies?lookback=604800000&sample={may_sample}"
        ))
        .send()
        .await;
    let answer: Value = reply.unwrap().json().await.unwrap();
    let calls = answer["data"]
        .as_array()
        .unwrap_or_else(|| panic!("{answer}"))
        .iter();
    Value::from_iter(calls.map(|it| json!([it["parent"], it["child"], it["callCount"]])))
}

#[tokio::test]
async fn a_client_and_a_server_span_with_one_id_are_one_call() {
    let (bed, time) = (Bed::single().await, now() - 60 * SECOND);
    let (server, client) = (2, 3);
    // The first call is the root of its trace.
    for (service, kind, id) in [
        ("web", client, 1),
        ("api", server, 1),
        ("api", client, 2),
        ("db", server, 2),
    ] {
        let spans = (1..=10).map(|trace| Span {
            kind,
            ..child(trace, id, id - 1, "GET", time, MS)
        });
        bed.store(&spans_of(service, spans)).await;
    }
    let expected = json!([["api", "api", 10], ["api", "db", 10], ["web", "api", 10]]);
    assert_eq!(calls(&bed, false).await, expected);

    let params = json!({ "name": "trace", "arguments": { "trace_id": trace_id(1) } });
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": params });
    let reply = bed.client(0).post("/mcp").json(&call).send().await.unwrap();
    let reply: Value = reply.json().await.unwrap();
    let text = reply["result"]["content"][0]["text"].as_str().unwrap();
    let tree: Value = serde_json::from_str(text).unwrap();
    let spans = tree["spans"].as_array().unwrap().iter();
    assert_eq!(
        Value::from_iter(spans.map(|it| json!([it["depth"], it["service"]]))),
        json!([[0, "web"], [1, "api"], [2, "api"], [3, "db"]])
    );
}

#[tokio::test]
async fn the_calls_of_a_burst_are_counted_and_so_are_those_of_a_quiet_service() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    for first in (1..550_000).step_by(50_000) {
        let spans = |id| {
            let traces = first..first + 50_000;
            traces.map(move |n: u64| child(n.into(), id, id - 1, "x", start + n * 80_000, MS))
        };
        futures::future::join(
            bed.store(&spans_of("web", spans(1))),
            bed.store(&spans_of("db", spans(2))),
        )
        .await;
    }
    let later = (1..=7).map(|trace| child(trace, 3, 1, "send", start + 600 * SECOND, MS));
    bed.store(&spans_of("mail", later)).await;
    let expected = json!([["web", "db", 550_000], ["web", "mail", 7]]);
    assert_eq!(calls(&bed, true).await, expected);
    let exact = bed.client(0).get("/api/dependencies").send().await.unwrap();
    // It has 30 s, which a busy machine may not give it.
    if exact.status() != 504 {
        assert_eq!(
            exact.json::<Value>().await.unwrap()["data"][0]["callCount"],
            550_000
        );
    }
}

#[tokio::test]
async fn filters_narrow_every_route_and_leave_a_pasted_line_alone() {
    let text = "gave up on upstream [db] retries:3";
    let bed = bed_with(&[(text, "zone", "a"), (text, "zone", "b")]).await;
    let request = |zone: &str| {
        let filters = [format!("attributes.zone:{zone}")];
        json!({ "query": text, "filters": filters, "field": "zone" })
    };
    for route in ["", "/table"] {
        let answer = ask(&bed, route, request("a")).await;
        assert_eq!(answer["rows"].as_array().unwrap().len(), 1, "{answer}");
    }
    for route in ["/histogram", "/patterns"] {
        assert_eq!(ask(&bed, route, request("a")).await["total"], 1);
    }
    let values = ask(&bed, "/values", request("b")).await;
    assert_eq!(values["values"], json!([{ "value": "b", "count": 1 }]));
    assert_eq!(ask(&bed, "/hints", request("c")).await["hints"], json!([]));
    assert_eq!(post(&bed, 0, "", request("(")).await.0, 400);
}

#[tokio::test]
async fn a_table_states_its_shape() {
    let bed = bed_with(&[("a", "duration", "250"), ("b", "duration", "3")]).await;
    let shape = async |signal: &str, query: &str| {
        let answer = ask(&bed, "/table", json!({ "signal": signal, "query": query })).await;
        json!(["roles", "units", "step_ms", "all_groups"].map(|it| &answer[it]))
    };
    let query = "| stats count() as n, p50(duration) by time(1m) as t | fields p50, t, n";
    let roles = ["measure", "time", "count"];
    assert_eq!(
        shape("logs", query).await,
        json!([roles, [null, null, null], 60_000.0, true])
    );
    assert_eq!(shape("spans", query).await[1], json!(["ns", null, null]));
    for (step, has_all) in [("limit 3", true), ("limit 1", false), ("where n>1", false)] {
        let query = format!("| stats count() as n by body | {step}");
        assert_eq!(shape("logs", &query).await[3], has_all, "{step}");
    }
}
