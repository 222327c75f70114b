//! The search API: the language's meaning, pages, counts, samples and the tail.

use std::cell::Cell;

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};

use crate::bed::{Bed, eventually, forgetful_node, node};
use crate::records::*;

pub async fn post(bed: &Bed, node: usize, route: &str, request: Value) -> (u16, Value) {
    let response = bed
        .client(node)
        .post(&format!("/api/v1/search{route}"))
        .json(&request)
        .send()
        .await
        .unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

pub async fn ask(bed: &Bed, route: &str, request: Value) -> Value {
    let (status, answer) = post(bed, 0, route, request.clone()).await;
    assert_eq!(status, 200, "{request}: {answer}");
    answer
}

pub fn cells(answer: &Value, pointer: &str) -> Vec<String> {
    let rows = answer["rows"].as_array().unwrap().iter();
    rows.map(|row| row.pointer(pointer).unwrap().as_str().unwrap().to_owned())
        .collect()
}

pub fn line(time: u64, level: &str, body: &str, pairs: &[(&str, &str)]) -> LogRecord {
    LogRecord {
        severity_text: level.into(),
        attributes: attributes(pairs),
        ..log(time, body)
    }
}

#[tokio::test]
async fn queries_match_what_they_say() {
    let (bed, time) = (Bed::single().await, now());
    let traced = LogRecord {
        trace_id: 7u128.to_be_bytes().into(),
        ..line(time - DAY, "", "old", &[("n", "e")])
    };
    let logs = [
        line(
            time,
            "error",
            "Card declined",
            &[("n", "a"), ("code", "502"), ("duration_ms", "250")],
        ),
        line(
            time + 1,
            "warn",
            "card was declined: 100%",
            &[("n", "b"), ("code", "none"), ("duration_ms", "20")],
        ),
        line(
            time + 2,
            "info",
            r"it's at C:\temp",
            &[("n", "c"), ("code", "200"), ("it's", r"a\'_b")],
        ),
        line(time + 3, "", "timeouts", &[("n", "d"), ("it's", r"a\'xb")]),
        traced,
    ];
    bed.store(&logs_of("checkout", logs)).await;
    let check = async |query: &str, expected: &str| {
        let answer = ask(&bed, "", json!({ "query": query, "order": "oldest" })).await;
        assert_eq!(
            cells(&answer, "/attributes/n").concat(),
            expected,
            "{query}"
        );
        assert_eq!(
            bed.rows(answer["sql"].as_str().unwrap())
                .await
                .as_array()
                .unwrap()
                .len(),
            expected.len()
        );
    };
    check("", "abcd").await;
    check(
        r#"service:checkout level:error "card declined" -host:web-1 code>=500 duration>200ms"#,
        "a",
    )
    .await;
    check("card declined", "ab").await;
    check("timeout", "").await;
    check("TIME*", "d").await;
    check("%", "b").await;
    check(r"/\d+%$/ OR level:info", "bc").await;
    check(r#""it's at C:\temp""#, "c").await;
    check(r#""it's":a\'_*"#, "c").await;
    check(r#""it's":"a\\'xb""#, "d").await;
    check(r#""') OR true --""#, "").await;
    check("level>=warn", "ab").await;
    check("-level:error", "bcd").await;
    check("-code<500", "abd").await;
    check("-code:*", "d").await;
    check("code:(200 OR 5*) service.name:check*", "ac").await;
    check("resource.code:200", "").await;
    check(&trace_id(7), "e").await;

    let slow = Span {
        end_time_unix_nano: time + SECOND,
        ..span(7, 2, "GET /pay", time)
    };
    bed.store(&spans_of("checkout", [span(7, 1, "GET /cart", time), slow]))
        .await;
    let spans = ask(
        &bed,
        "",
        json!({ "signal": "spans", "query": "get duration>200ms" }),
    )
    .await;
    assert_eq!(
        (cells(&spans, "/name"), &spans["rows"][0]["duration_ns"]),
        (vec!["GET /pay".into()], &json!(SECOND))
    );

    let (status, mistake) = post(&bed, 0, "", json!({ "query": "é level:eror" })).await;
    assert_eq!(
        (status, &mistake["at"]),
        (400, &json!({ "start": 8, "end": 12 }))
    );
    for bad in [
        json!({ "from": "soon" }),
        json!({ "cursor": "1" }),
        json!({ "limit": 0 }),
        json!({ "signal": "x" }),
    ] {
        assert_eq!(post(&bed, 0, "", bad).await.0, 400);
    }
}

#[tokio::test]
async fn pages_give_each_row_once_though_times_tie_and_writes_go_on() {
    let (bed, time) = (Bed::start([node("all"), node("query")]).await, now());
    // Three times in all, and rows that differ in one attribute alone, spread over several files.
    let row = |number: u64| line(time + number % 3, "", "same", &[("n", &number.to_string())]);
    for file in 0..4 {
        bed.store(&logs_of("a", (file..2000).step_by(4).map(row)))
            .await;
    }
    for (order, service) in [("newest", "b"), ("oldest", "c")] {
        let mut request =
            json!({ "query": format!("service:(a OR {service})"), "limit": 171, "order": order });
        let (mut numbers, mut times) = (Vec::new(), Vec::new());
        for turn in 0.. {
            let (_, page) = post(&bed, turn % 2, "", request.clone()).await;
            numbers.extend(
                cells(&page, "/attributes/n")
                    .iter()
                    .map(|number| number.parse::<u64>().unwrap()),
            );
            times.extend(cells(&page, "/time"));
            bed.store(&logs_of(service, [row(5000 + turn as u64)]))
                .await;
            request["cursor"] = page["next"].clone();
            if page["next"].is_null() {
                break;
            }
        }
        assert!(times.is_sorted_by(|a, b| if order == "newest" { a >= b } else { a <= b }));
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(0..2000));
    }
}

#[tokio::test]
async fn a_spike_is_counted_and_explained() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    let at = |second: u64| start + second * SECOND;
    let calm = (0..4200).map(|n| {
        line(
            at(n / 10),
            "info",
            "ok",
            &[("version", "1.0"), ("zone", ["a", "b"][n as usize % 2])],
        )
    });
    let spike = (0..3000).map(|n| {
        let pairs = [("version", "2.0"), ("zone", ["a", "b"][n as usize % 2])];
        line(
            at(180) + n * 20_000_000,
            "error",
            &format!("failed {n}"),
            &pairs,
        )
    });
    bed.store(&logs_of("pay", calm.chain(spike))).await;
    let mut request = json!({ "from": rfc3339(at(0)), "to": rfc3339(at(480)), "buckets": 8 });
    let histogram = ask(&bed, "/histogram", request.clone()).await;
    assert_eq!(
        (&histogram["total"], &histogram["step_ms"]),
        (&json!(7200), &json!(60_000))
    );
    assert_eq!(
        histogram["buckets"][3],
        json!({ "time": rfc3339(at(180)), "counts": { "ERROR": 3000, "INFO": 600 } })
    );
    assert_eq!(histogram["buckets"][7]["counts"], json!({}));

    bed.store(&logs_of(
        "pay",
        [line(at(419), "", "later", &[("version", "3.0")])],
    ))
    .await;
    (request["snapshot"], request["field"]) = (histogram["snapshot"].clone(), json!("version"));
    let values = ask(&bed, "/values", request.clone()).await;
    assert_eq!(
        values["values"],
        json!([{ "value": "1.0", "count": 4200 }, { "value": "2.0", "count": 3000 }])
    );
    (request["field"], request["prefix"]) = (json!("level"), json!("er"));
    assert_eq!(
        ask(&bed, "/values", request.clone()).await["values"],
        json!([{ "value": "ERROR", "count": 3000 }])
    );

    let fields = ask(&bed, "/fields", request.clone()).await;
    let version = fields["fields"]
        .as_array()
        .unwrap()
        .iter()
        .find(|field| field["name"] == "version")
        .unwrap();
    assert_eq!(
        (&version["values"], &fields["sampled"]),
        (&json!([{ "value": "1.0", "count": 1000 }]), &json!(true))
    );

    (request["from"], request["to"]) = (json!(rfc3339(at(180))), json!(rfc3339(at(240))));
    let answer = ask(&bed, "/difference", request).await;
    let differences = answer["differences"].as_array().unwrap().iter();
    let found =
        Value::from_iter(differences.map(|it| json!([it["field"], it["value"], it["baseline"]])));
    assert_eq!(
        found,
        json!([["version", "2.0", 0.0], ["level", "ERROR", 0.0]])
    );
    let totals = json!([
        answer["selection"]["total"],
        answer["baseline"]["total"],
        answer["sampled"]
    ]);
    assert_eq!(totals, json!([3600, 3600, false]));
}

#[tokio::test]
async fn rows_that_come_in_runs_are_not_taken_for_a_difference() {
    let (bed, start) = (Bed::single().await, now() / HOUR * HOUR - HOUR);
    // 1,000 rows a second, in runs of 50 from one job. Only the canary is new in the middle minute.
    let row = |n: u64| {
        let is_canary = n / 60_000 == 1 && n.is_multiple_of(10);
        let pairs = [
            ("job", &*(n / 50).to_string()),
            ("track", if is_canary { "canary" } else { "stable" }),
        ];
        line(start + n * 1_000_000, "", "same", &pairs)
    };
    bed.store(&logs_of("pay", (0..120_000).map(row))).await;
    let request =
        json!({ "from": rfc3339(start + 60 * SECOND), "to": rfc3339(start + 120 * SECOND) });
    let answer = ask(&bed, "/difference", request.clone()).await;
    let [only] = &answer["differences"].as_array().unwrap()[..] else {
        panic!("{answer}")
    };
    assert_eq!(
        (&only["value"], &answer["sampled"]),
        (&json!("canary"), &json!(true))
    );
    assert!(
        (0.07..0.13).contains(&only["selection"].as_f64().unwrap()),
        "{only}"
    );
    assert_eq!(
        ask(&bed, "/difference", request).await["differences"],
        answer["differences"]
    );
}

#[tokio::test]
async fn a_tail_gives_each_record_once_late_or_merged_from_any_node() {
    let (bed, time) = (Bed::start([node("all"), node("query")]).await, now());
    bed.store(&numbered(time, 9000..9010)).await;
    let mut request =
        json!({ "after": ask(&bed, "", json!({})).await["snapshot"], "limit": 37, "wait_ms": 200 });
    let store = async |batch: u64| {
        bed.store(&numbered(
            time - batch % 3 * DAY,
            batch * 20..batch * 20 + 20,
        ))
        .await
    };
    for batch in 0..20 {
        store(batch).await;
    }
    let files = async || bed.client(0).status().await.unwrap().files;
    eventually("the first files are merged away", files, |&files| {
        files < 10
    })
    .await;

    let (mut numbers, is_written) = (Vec::new(), Cell::new(false));
    let write = async {
        for batch in 20..50 {
            store(batch).await;
        }
        is_written.set(true);
    };
    let follow = async {
        for turn in 0..2000 {
            let was_written = is_written.get();
            let (_, answer) = post(&bed, turn % 2, "/tail", request.clone()).await;
            let bodies = cells(&answer, "/body");
            numbers.extend(bodies.iter().map(|body| body.parse::<u64>().unwrap()));
            request["cursor"] = answer["next"].clone();
            if was_written && bodies.is_empty() {
                break;
            }
        }
    };
    tokio::join!(write, follow);
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..1000));
}

#[tokio::test]
async fn a_tail_that_stayed_away_too_long_is_told() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let request = json!({ "cursor": ask(&bed, "/tail", json!({ "wait_ms": 0 })).await["next"], "wait_ms": 0 });
    bed.store(&numbered(now(), 0..1)).await;
    eventually(
        "the cursor expires",
        async || post(&bed, 0, "/tail", request.clone()).await.0,
        |&it| it == 410,
    )
    .await;
}

#[tokio::test]
async fn round_bounds_are_wider_exact_and_stay_when_passed_back() {
    let bed = Bed::single().await;
    let minute = 60 * SECOND;
    let start = (now() - 3 * HOUR) / HOUR * HOUR;
    let times = [
        start - 1,
        start,
        start + HOUR + minute - 1,
        start + HOUR + minute,
        now(),
    ];
    bed.store(&logs_of("shop", times.map(|time| log(time, "hello"))))
        .await;

    let (from, to) = (
        rfc3339(start + 7 * SECOND),
        rfc3339(start + HOUR + 7 * SECOND),
    );
    let mut request = json!({ "from": from, "to": to, "buckets": 130 });
    assert_eq!(ask(&bed, "/histogram", request.clone()).await["total"], 0);
    request["round"] = true.into();
    for _ in 0..2 {
        let answer = ask(&bed, "/histogram", request.clone()).await;
        let bounds = [rfc3339(start), rfc3339(start + HOUR + minute)].map(Value::from);
        assert_eq!([&answer["from"], &answer["to"]], bounds.each_ref());
        assert_eq!(
            (&answer["total"], &answer["step_ms"]),
            (&json!(2), &json!(60_000))
        );
        assert_eq!(
            cells(&ask(&bed, "", request.clone()).await, "/body").len(),
            2
        );
        [request["from"], request["to"]] = bounds;
    }

    let newest = ask(&bed, "", json!({ "from": "now-15m", "round": true })).await;
    assert_eq!(cells(&newest, "/body").len(), 1);
    assert!(
        newest["to"].as_str().unwrap().ends_with("0.000000000Z"),
        "{newest}"
    );
}
