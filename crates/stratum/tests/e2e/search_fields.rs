//! A field has one value and one order, whether it is filtered, sorted, measured, grouped or listed.

use std::collections::{BTreeMap, BTreeSet};

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    logs::v1::LogRecord,
    trace::v1::{Span, span::Event},
};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use stratum_lab::client::Export;

use crate::bed::Bed;
use crate::records::*;
use crate::search::{ask, line};
use crate::search_corners::{MINUTE, bed_with, check_bodies, table};

/// In ascending order under the key `took_ms`, each with its milliseconds.
const VALUES: [(&str, Option<f64>); 11] = [
    ("-3", Some(-3.0)),
    ("500us", Some(0.5)),
    ("9", Some(9.0)),
    ("20.5", Some(20.5)),
    ("300ms", Some(300.0)),
    ("1s", Some(1000.0)),
    ("3000", Some(3000.0)),
    ("5s", Some(5000.0)),
    ("90210", Some(90210.0)),
    ("-", None),
    ("n/a", None),
];

/// Places in [`VALUES`]: in a log's text, its attributes and its resource.
type Row = [Option<usize>; 3];

async fn store(bed: &Bed, service: &str, rows: &[Row]) {
    let time = now() - MINUTE;
    let block = |(row, number): (&Row, u64)| {
        let [text, own, resource] = row.map(|it| it.map(|it| ("took_ms", VALUES[it].0)));
        let body = json!(BTreeMap::from_iter(text)).to_string();
        let resource = [&[("service.name", service)], resource.as_slice()].concat();
        resource_logs(
            &resource,
            vec![line(time + number, "info", &body, own.as_slice())],
        )
    };
    let resource_logs = rows.iter().zip(0..).map(block).collect();
    bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
        .await;
}

/// `rows` have the values that the search can see, of which the first counts where one is needed.
async fn check_against_model(bed: &Bed, search: &str, rows: &[Vec<usize>], [low, high]: [f64; 2]) {
    let run = async |steps: &str| table(bed, "logs", &format!("{search} | {steps}")).await;
    let first = Vec::from_iter(rows.iter().map(|it| it.first().copied()));
    for (sign, direction) in [("", 1), ("-", -1)] {
        let mut sorted = first.clone();
        sorted.sort_by_key(|it| {
            (
                it.is_none(),
                it.map(|it| (VALUES[it].1.is_none(), it as i32 * direction)),
            )
        });
        let shown = |all: &[Option<usize>]| {
            Value::from_iter(all.iter().map(|it| json!([it.map(|it| VALUES[it].0)])))
        };
        let sort = format!("sort {sign}took_ms | fields took_ms");
        assert_eq!(run(&sort).await, shown(&sorted), "{search} | {sort}");
        sorted.dedup();
        assert_eq!(
            run(&format!("stats count() by took_ms | {sort}")).await,
            shown(&sorted),
            "{search} | {sort}"
        );
    }

    let numbers = || first.iter().filter_map(|it| VALUES[(*it)?].1);
    let ends = json!([[numbers().reduce(f64::min), numbers().reduce(f64::max)]]);
    assert_eq!(
        run("stats min(took_ms), max(took_ms)").await,
        ends,
        "{search}"
    );

    let is_within = |it: &usize| VALUES[*it].1.is_some_and(|it| (low..high).contains(&it));
    for range in [
        format!("(>={low} AND <{high})"),
        format!("(>={low}ms AND <{high})"),
    ] {
        let count = rows.iter().filter(|it| it.iter().any(is_within)).count();
        assert_eq!(
            run(&format!("where took_ms:{range} | stats count()")).await,
            json!([[count]]),
            "{search} {range}"
        );
        let groups = BTreeSet::from_iter(first.iter().flatten().filter(|it| is_within(it)));
        let kept = run(&format!("stats count() by took_ms | where took_ms:{range}")).await;
        assert_eq!(
            kept.as_array().unwrap().len(),
            groups.len(),
            "{search} {range}"
        );
        if !search.contains("parse") {
            assert_eq!(
                run(&format!("stats count_if(*:{range})")).await,
                json!([[count]]),
                "{search} {range}"
            );
        }
    }

    let listed = ask(
        bed,
        "/values",
        json!({ "query": search, "field": "took_ms", "limit": 20 }),
    )
    .await;
    for (at, (value, _)) in VALUES.iter().enumerate() {
        let count = json!(rows.iter().filter(|it| it.contains(&at)).count());
        let entry = listed["values"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["value"] == *value);
        assert_eq!(
            entry.map_or(&json!(0), |it| &it["count"]),
            &count,
            "{search} {value}"
        );
        assert_eq!(
            run(&format!(r#"stats count_if(took_ms:"{value}")"#)).await[0][0],
            count,
            "{search} {value}"
        );
    }
}

#[tokio::test]
async fn filters_sorts_measures_groups_and_values_agree_on_random_rows() {
    let bed = Bed::single().await;
    let choices = Vec::from_iter((0..VALUES.len()).flat_map(|it| [Some(it), None]));
    for seed in 0..4 {
        let random = &mut StdRng::seed_from_u64(seed);
        let rows =
            Vec::from_iter((0..25).map(|_| [(); 3].map(|()| *choices.choose(random).unwrap())));
        store(&bed, &format!("s{seed}"), &rows).await;
        let bounds =
            [[0.5, 9.0, 300.0], [1000.0, 3000.0, 6000.0]].map(|it| *it.choose(random).unwrap());
        let stored = |row: &Row| Vec::from_iter(row[1..].iter().flatten().copied());
        let parsed = |row: &Row| row[0].map_or(stored(row), |it| vec![it]);
        check_against_model(
            &bed,
            &format!("service:s{seed}"),
            &Vec::from_iter(rows.iter().map(stored)),
            bounds,
        )
        .await;
        check_against_model(
            &bed,
            &format!("service:s{seed} | parse json"),
            &Vec::from_iter(rows.iter().map(parsed)),
            bounds,
        )
        .await;
    }
}

#[tokio::test]
async fn one_member_must_be_within_a_range_in_the_unit_of_its_key() {
    let bed = bed_with(&[
        ("apart", "tries", "[429, 600]"),
        ("within", "tries", "[200, 503]"),
        ("nested", "call", r#"{"wait": {"s": 5}, "bytes": 7}"#),
        ("listed", "took_us", r#"[1, "2s"]"#),
    ])
    .await;
    for (query, expected) in [
        ("tries:(>=500 AND <600)", &["within"][..]),
        ("tries>=500 tries<600", &["apart", "within"]),
        ("*:(>=500 AND <600)", &["within"]),
        ("*:>1s", &["nested", "listed"]),
        ("*:>6s", &[]),
        ("took_us>1000000", &["listed"]),
    ] {
        check_bodies(&bed, query, expected).await;
    }
    let query = "| stats count() by tries | where tries:(>=500 AND <600)";
    assert_eq!(table(&bed, "logs", query).await, json!([["[200,503]", 1]]));
}

#[tokio::test]
async fn a_step_reads_an_attribute_before_a_minor_column_of_its_name() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let packet = |flags| LogRecord {
        flags,
        ..line(time, "", "packet", &[("flags", "SYN")])
    };
    bed.store(&logs_of("edge", [packet(0), packet(1)])).await;
    assert_eq!(
        table(&bed, "logs", "flags:SYN | stats count() by flags").await,
        json!([["SYN", 2]])
    );
}

#[tokio::test]
async fn observed_times_are_sorted_and_measured_as_times() {
    let (bed, second) = (Bed::single().await, (now() - MINUTE) / SECOND * SECOND);
    let logs = [(0, "a"), (120_000_000, "b"), (120_456_000, "c")].map(|(nanos, body)| LogRecord {
        observed_time_unix_nano: second + nanos,
        ..log(second + nanos, body)
    });
    bed.store(&logs_of("shop", logs)).await;
    for query in [
        "| sort TIME | fields body",
        "| parse json | sort -TIME | fields TIME",
        "| stats min(TIME), max(TIME)",
    ] {
        let [observed, plain] = ["observed_time", "time"].map(|it| query.replace("TIME", it));
        assert_eq!(
            table(&bed, "logs", &observed).await,
            table(&bed, "logs", &plain).await
        );
    }
    check_bodies(&bed, "observed_time:2*T*Z", &["a", "b", "c"]).await;
}

#[tokio::test]
async fn a_final_star_leaves_out_the_whole_line_break() {
    let bodies = [
        "failed: timeout\r\n at Pay()",
        "failed: timeout\n at Pay()",
        "failed: timeout",
        "failed: \r\n",
    ];
    let bed = bed_with(&bodies.map(|it| (it, "", ""))).await;
    let query = r#"| parse "failed: *" as reason | stats count() by reason"#;
    assert_eq!(
        table(&bed, "logs", query).await,
        json!([["timeout", 3], ["", 1]])
    );
}

#[tokio::test]
async fn json_text_is_a_map_or_a_list_on_an_event_too() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let event = Event {
        attributes: attributes(&[
            ("order", r#"{"state": "declined", "took_ms": 2000}"#),
            ("roles", r#"["admin", "dev"]"#),
        ]),
        ..Event::default()
    };
    bed.store(&spans_of(
        "shop",
        [Span {
            events: vec![event],
            ..span(1, 1, "pay", time)
        }],
    ))
    .await;
    for filter in [
        "events.order.state:declined",
        "events.roles:admin",
        "events.roles.1:dev",
        r#"events.roles:"[\"admin\", \"dev\"]""#,
        "events.order:*state*",
        "*:>1s",
    ] {
        assert_eq!(
            table(
                &bed,
                "spans",
                &format!("{filter} | fields events.order.state")
            )
            .await,
            json!([["declined"]]),
            "{filter}"
        );
    }
    for tag in ["order.state:declined", "roles:admin"] {
        let reply = bed
            .client(0)
            .get(&format!("/api/traces?tag={tag}"))
            .send()
            .await;
        let found: Value = reply.unwrap().json().await.unwrap();
        assert_eq!(found["data"].as_array().unwrap().len(), 1, "{tag}");
    }
}

#[tokio::test]
async fn jaeger_finds_an_events_list_by_the_text_that_it_shows() {
    use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, any_value};
    let (bed, mut event) = (
        Bed::single().await,
        Event {
            attributes: attributes(&[("roles", "")]),
            ..Event::default()
        },
    );
    let values = ["a", "b"].into_iter().filter_map(text).collect();
    event.attributes[0].value = Some(AnyValue {
        value: Some(any_value::Value::ArrayValue(ArrayValue { values })),
    });
    bed.store(&spans_of(
        "shop",
        [Span {
            events: vec![event],
            ..span(1, 1, "pay", now() - MINUTE)
        }],
    ))
    .await;
    for (list, count) in [(r#"["a","b"]"#, 1), (r#"["b","a"]"#, 0), (r#"["a""#, 0)] {
        let reply = bed
            .client(0)
            .get(&format!("/api/traces?tag=roles:{list}"))
            .send()
            .await;
        let found: Value = reply.unwrap().json().await.unwrap();
        assert_eq!(found["data"].as_array().unwrap().len(), count, "{list}");
    }
}

#[tokio::test]
async fn a_negated_list_with_slashes_is_refused_unless_values_have_those() {
    let bed = bed_with(&[
        ("a", "region", "eu"),
        ("b", "type", "text"),
        ("c", "type", "image/png"),
    ])
    .await;
    let (status, answer) =
        crate::search::post(&bed, 0, "", json!({ "query": "-region:eu/us" })).await;
    assert!(
        status == 400 && answer.to_string().contains(" OR "),
        "{answer}"
    );
    check_bodies(&bed, "-type:text/html -region:asia/tokyo", &["a", "b", "c"]).await;
}

#[tokio::test]
async fn a_name_that_is_both_a_key_and_a_path_is_counted_under_each_value_that_finds_it() {
    let (bed, time) = (Bed::single().await, now() - MINUTE);
    let flat = [r#""a""#, r#"["a","b"]"#, r#"["c"]"#];
    let nested = [r#""a""#, r#""d""#, r#"["b","e"]"#];
    let rows = (flat.into_iter()).flat_map(|flat| nested.map(|nested| (flat, nested)));
    let logs = rows.zip(0..).map(|((flat, nested), number)| {
        let nested = format!(r#"{{"plan":{nested}}}"#);
        let body = format!(r#"{{"v.plan":{flat},"v":{nested}}}"#);
        let attributes = [("u.plan", flat.trim_matches('"')), ("u", &*nested)];
        line(time + number, "", &body, &attributes)
    });
    bed.store(&logs_of("app", logs)).await;
    let counts = [("a", 7), ("b", 5), ("c", 3), ("d", 3), ("e", 3)];
    let expected = json!(counts.map(|(value, count)| json!({ "value": value, "count": count })));
    for (steps, field) in [
        ("", "u.plan"),
        ("", "attributes.u.plan"),
        ("", "body.v.plan"),
        ("| parse json", "u.plan"),
        ("| parse json", "v.plan"),
    ] {
        for (value, count) in counts {
            let query = format!("{steps} | where {field}:{value} | stats count()");
            assert_eq!(table(&bed, "logs", &query).await, json!([[count]]));
        }
        let listed = ask(&bed, "/values", json!({ "query": steps, "field": field })).await;
        assert_eq!(listed["values"], expected, "{field} {steps}");
    }
    let fields = ask(&bed, "/fields", json!({})).await;
    let mut fields = fields["fields"].as_array().unwrap().iter();
    let plan = fields.find(|it| it["name"] == "u.plan").unwrap();
    assert_eq!(plan["values"], expected);
}

#[tokio::test]
async fn jaeger_finds_bytes_by_the_base64_that_it_shows() {
    use opentelemetry_proto::tonic::common::v1::{AnyValue, any_value::Value::BytesValue};
    let (bed, as_text) = (Bed::single().await, attributes(&[("key", "order-17x")]));
    let mut as_bytes = as_text.clone();
    as_bytes[0].value = Some(AnyValue {
        value: Some(BytesValue(b"order-17x".into())),
    });
    let mut spans = [1, 2, 3].map(|trace| span(trace, 1, "send", now() - MINUTE));
    (spans[0].attributes, spans[1].attributes) = (as_bytes.clone(), as_text);
    spans[2].events = vec![Event {
        attributes: as_bytes,
        ..Event::default()
    }];
    bed.store(&spans_of("shop", spans)).await;
    let reply = bed.client(0).get("/api/traces?tag=key:b3JkZXItMTd4").send();
    let found: Value = reply.await.unwrap().json().await.unwrap();
    let traces = found["data"].as_array().unwrap().iter();
    let ids = traces.map(|it| u128::from_str_radix(it["traceID"].as_str().unwrap(), 16).unwrap());
    assert_eq!(BTreeSet::from_iter(ids), [1, 3].into());
}
