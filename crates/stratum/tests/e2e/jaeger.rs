//! Jaeger's query API.

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::span::{Event, Link};
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{Span, Status};
use serde_json::{Value, json};
use stratum_lab::client::Export;

use crate::bed::{Bed, node, status_of};
use crate::records::{
    DAY, HOUR, SECOND, attributes, now, resource_spans, span, spans_of, trace_id,
};

fn tag<'a>(holder: &'a Value, key: &str) -> Option<&'a Value> {
    holder["tags"]
        .as_array()?
        .iter()
        .find(|tag| tag["key"] == key)
        .map(|tag| &tag["value"])
}

/// Jaeger leaves out an upper half of zeros.
fn jaeger_id(trace: u64) -> Value {
    json!(format!("{trace:016x}"))
}

fn failed(span: Span) -> Span {
    Span {
        status: Some(Status {
            code: StatusCode::Error.into(),
            message: "declined".into(),
        }),
        ..span
    }
}

#[tokio::test]
async fn a_trace_comes_whole_however_long_it_ran() {
    let bed = Bed::single().await;
    let start = now() - 13 * DAY;
    let child = Span {
        parent_span_id: 1_u64.to_be_bytes().into(),
        ..failed(span(7, 2, "settle", now()))
    };
    let bank = resource_spans(
        &[("service.name", "bank"), ("host.name", "vault-1")],
        vec![child],
    );
    bed.store(&Export::traces(&ExportTraceServiceRequest {
        resource_spans: vec![bank],
    }))
    .await;
    let root = Span {
        attributes: attributes(&[("http.route", "/pay")]),
        ..span(7, 1, "pay", start)
    };
    bed.store(&spans_of("shop", [root, span(8, 1, "other", start)]))
        .await;

    let body = bed.client(0).trace(&trace_id(7)).await.unwrap().body;
    let trace = &body["data"][0];
    let spans = trace["spans"].as_array().unwrap();
    let named = |name: &str| {
        spans
            .iter()
            .find(|span| span["operationName"] == name)
            .unwrap()
    };
    let (root, child) = (named("pay"), named("settle"));
    assert_eq!((&trace["traceID"], spans.len()), (&jaeger_id(7), 2));
    assert_eq!(
        json!([root["spanID"], root["startTime"], root["duration"]]),
        json!(["0000000000000001", start / 1000, 1000])
    );
    assert_eq!(
        (tag(root, "http.route"), tag(child, "error")),
        (Some(&json!("/pay")), Some(&json!(true)))
    );
    assert_eq!(
        child["references"],
        json!([{"refType": "CHILD_OF", "traceID": jaeger_id(7), "spanID": root["spanID"]}])
    );
    let process = &trace["processes"][child["processID"].as_str().unwrap()];
    assert_eq!(
        (&process["serviceName"], tag(process, "host.name")),
        (&json!("bank"), Some(&json!("vault-1")))
    );

    assert_eq!(status_of(bed.client(0).trace(&trace_id(9)).await), 404);
    assert_eq!(
        status_of(bed.client(0).trace_as_otlp(&trace_id(9)).await),
        404
    );
    assert_eq!(status_of(bed.client(0).trace("not-hex").await), 400);
}

#[tokio::test]
async fn a_trace_may_have_100_000_spans() {
    let bed = Bed::single().await;
    bed.store(&spans_of(
        "batch",
        (1..=100_000).map(|id| span(1, id, "step", now())),
    ))
    .await;
    let body = bed.client(0).trace(&trace_id(1)).await.unwrap().body;
    assert_eq!(body["data"][0]["spans"].as_array().unwrap().len(), 100_000);
}

#[tokio::test]
async fn a_search_needs_one_span_to_meet_every_condition() {
    let bed = Bed::single().await;
    let start = now() / SECOND * SECOND - HOUR;
    let at = |seconds| start + seconds * SECOND;
    let visa = |span| Span {
        attributes: attributes(&[("card", "visa")]),
        ..span
    };
    let shop = [
        visa(failed(span(1, 1, "pay", at(1)))),
        visa(span(2, 1, "pay", at(2))),
        failed(span(2, 2, "GET /cart", at(2))),
        Span {
            end_time_unix_nano: at(5),
            ..span(3, 1, "pay", at(3))
        },
        span(4, 1, "pay", start - HOUR),
    ];
    bed.store(&spans_of("shop", shop)).await;
    bed.store(&spans_of(
        "the bank",
        [
            failed(span(3, 2, "settle", start - DAY)),
            span(4, 2, "settle", at(4)),
        ],
    ))
    .await;

    // Traces and how many spans each has, newest first.
    for (conditions, expected) in [
        (vec![], vec![(3, 2), (2, 2), (1, 1)]),
        (vec![("limit", "2")], vec![(3, 2), (2, 2)]),
        (vec![("operation", "GET /cart")], vec![(2, 2)]),
        (vec![("minDuration", "1s")], vec![(3, 2)]),
        (vec![("maxDuration", "10ms")], vec![(2, 2), (1, 1)]),
        (vec![("tags", r#"{"error": "true"}"#)], vec![(2, 2), (1, 1)]),
        (
            vec![("tags", r#"{"error": "true", "card": "visa"}"#)],
            vec![(1, 1)],
        ),
        (vec![("tags", r#"{"card": "amex"}"#)], vec![]),
    ] {
        let range = [("start", start), ("end", at(10))]
            .map(|(name, time)| (name, (time / 1000).to_string()));
        let texts = conditions
            .iter()
            .chain(&[("service", "shop")])
            .map(|(name, value)| (*name, (*value).to_owned()));
        let body = bed
            .client(0)
            .search_traces(&texts.chain(range).collect::<Vec<_>>())
            .await
            .unwrap()
            .body;
        let summarise = |trace: &Value| {
            (
                trace["traceID"].clone(),
                trace["spans"].as_array().unwrap().len(),
            )
        };
        let found: Vec<_> = body["data"]
            .as_array()
            .unwrap()
            .iter()
            .map(summarise)
            .collect();
        let expected: Vec<_> = expected
            .into_iter()
            .map(|(trace, spans)| (jaeger_id(trace), spans))
            .collect();
        assert_eq!(found, expected, "{conditions:?}");
    }

    assert_eq!(
        bed.client(0).services().await.unwrap().body["data"],
        json!(["shop", "the bank"])
    );
    assert_eq!(
        bed.client(0).operations("shop").await.unwrap().body["data"],
        json!(["GET /cart", "pay"])
    );
    assert_eq!(
        bed.client(0).operations("the bank").await.unwrap().body["data"],
        json!(["settle"])
    );
}

#[tokio::test]
async fn a_tag_is_found_whether_it_came_as_a_field_or_as_an_attribute() {
    let (bed, start) = (Bed::single().await, now() - HOUR);
    let by_field = Span {
        kind: 2,
        ..failed(span(1, 1, "pay", start))
    };
    let by_attribute = Span {
        attributes: attributes(&[("error", "true"), ("span.kind", "server")]),
        ..span(2, 1, "pay", start + SECOND)
    };
    let with_state = Span {
        trace_state: "vendor=1".into(),
        ..span(3, 1, "pay", start + 2 * SECOND)
    };
    bed.store(&spans_of("shop", [by_field, by_attribute, with_state]))
        .await;
    for (tag, expected) in [
        ("error:true", &[2, 1][..]),
        ("error:false", &[3]),
        ("span.kind:server", &[2, 1]),
        ("w3c.tracestate:vendor=1", &[3]),
    ] {
        let conditions = [("tag", tag.to_owned())];
        let body = bed.client(0).search_traces(&conditions).await.unwrap().body;
        let found = body["data"].as_array().unwrap().iter();
        let found = Vec::from_iter(found.map(|it| it["traceID"].clone()));
        assert_eq!(
            found,
            Vec::from_iter(expected.iter().copied().map(jaeger_id)),
            "{tag}"
        );
    }
}

#[tokio::test]
async fn a_service_with_an_empty_name_is_found_by_the_name_that_its_traces_show() {
    let (bed, start) = (Bed::single().await, now() - HOUR);
    let called = Span {
        parent_span_id: 1_u64.to_be_bytes().into(),
        ..span(1, 2, "charge", start)
    };
    bed.store(&spans_of("shop", [span(1, 1, "pay", start)]))
        .await;
    bed.store(&spans_of("", [called])).await;
    let (client, unknown) = (bed.client(0), "unknown_service");
    let services = client.services().await.unwrap().body;
    assert_eq!(services["data"], json!(["shop", unknown]));
    let operations = client.operations(unknown).await.unwrap().body;
    assert_eq!(operations["data"], json!(["charge"]));
    let conditions = [("service", unknown.to_owned())];
    let found = client.search_traces(&conditions).await.unwrap().body;
    assert_eq!(found["data"][0]["traceID"], jaeger_id(1));
    let url = format!("{}/api/dependencies", client.url());
    let calls: Value = reqwest::get(url).await.unwrap().json().await.unwrap();
    assert_eq!(
        calls["data"],
        json!([{ "parent": "shop", "child": unknown, "callCount": 1 }])
    );
}

#[tokio::test]
async fn a_long_service_and_a_float_are_found_as_a_trace_shows_them() {
    use opentelemetry_proto::tonic::common::v1::{AnyValue, any_value::Value::DoubleValue};
    let bed = Bed::single().await;
    let amounts = Vec::from_iter((1..).zip([1e21, 2.0, 1e-6, 1e16]));
    let service = |trace: u128| format!("{}{trace}", "x".repeat(300));
    for &(trace, amount) in &amounts {
        let mut attributes = attributes(&[("amount", "")]);
        attributes[0].value = Some(AnyValue {
            value: Some(DoubleValue(amount)),
        });
        let paid = Span {
            attributes,
            ..span(trace, 1, "pay", now() - SECOND)
        };
        bed.store(&spans_of(&service(trace), [paid])).await;
    }
    for (trace, _) in amounts {
        let shown = bed.client(0).trace(&trace_id(trace)).await.unwrap().body;
        let amount = tag(&shown["data"][0]["spans"][0], "amount").unwrap();
        for condition in [
            ("service", service(trace)),
            ("tag", format!("amount:{amount}")),
        ] {
            let found = bed
                .client(0)
                .search_traces(&[condition])
                .await
                .unwrap()
                .body;
            assert_eq!(found["data"], shown["data"], "{amount}");
        }
    }
}

#[tokio::test]
async fn a_tag_that_reads_as_a_float_finds_no_other_text() {
    let bed = Bed::single().await;
    let spans = [(1, "1"), (2, "1.0")].map(|(trace, version)| Span {
        attributes: attributes(&[("version", version)]),
        ..span(trace, 1, "pay", now() - SECOND)
    });
    bed.store(&spans_of("shop", spans)).await;
    let condition = [("tag", "version:1.0".to_owned())];
    let found = bed.client(0).search_traces(&condition).await.unwrap().body;
    assert_eq!(found["data"].as_array().unwrap().len(), 1, "{found}");
}

#[tokio::test]
async fn a_tag_with_an_exponent_finds_the_float_and_no_text_that_is_stored_alike() {
    use opentelemetry_proto::tonic::common::v1::{AnyValue, any_value::Value::DoubleValue};
    let bed = Bed::single().await;
    let paid = |trace: u128, amount| Span {
        attributes: attributes(&[("amount", amount)]),
        ..span(
            trace,
            1,
            "pay",
            now() - 100 * SECOND + trace as u64 * SECOND,
        )
    };
    let mut float = paid(1, "");
    float.attributes[0].value = Some(AnyValue {
        value: Some(DoubleValue(1e21)),
    });
    // More than the first scan asks for, and all newer.
    let texts = (3..40).map(|trace| paid(trace, "1e21"));
    let spans = [float, paid(2, "1e+21")].into_iter().chain(texts);
    bed.store(&spans_of("shop", spans)).await;
    let conditions = [("tag", "amount:1e+21".into()), ("limit", "2".into())];
    let found = bed.client(0).search_traces(&conditions).await.unwrap().body;
    let traces = found["data"].as_array().unwrap().iter();
    let ids = Vec::from_iter(traces.map(|trace| trace["traceID"].as_str().unwrap()));
    assert_eq!(ids, ["0000000000000002", "0000000000000001"]);
}

const ALL_TIME: &str =
    "query.startTimeMin=2020-01-01T00:00:00Z&query.startTimeMax=2200-01-01T00:00:00Z";

async fn get(bed: &Bed, path: &str) -> (u16, Value) {
    let response = bed.client(0).get(path).send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

#[tokio::test]
async fn a_tag_is_found_in_an_event() {
    let (bed, start) = (Bed::single().await, now() - HOUR);
    let with_event = |trace, name: &str, kind| Span {
        events: vec![
            Event::default(),
            Event {
                name: name.into(),
                attributes: attributes(&[("exception.type", kind)]),
                ..Event::default()
            },
        ],
        ..span(trace, 1, "pay", start + trace as u64)
    };
    let spans = [
        with_event(1, "exception", "Timeout"),
        with_event(2, "retry", "timeout"),
        span(3, 1, "pay", start),
    ];
    bed.store(&spans_of("shop", spans)).await;
    for (tag, expected) in [
        ("exception.type:Timeout", &[1][..]),
        ("event:retry", &[2]),
        ("exception.type:exception", &[]),
    ] {
        let (_, body) = get(&bed, &format!("/api/traces?tag={tag}")).await;
        let found = body["data"].as_array().unwrap().iter();
        let found = Vec::from_iter(found.map(|it| it["traceID"].clone()));
        assert_eq!(
            found,
            Vec::from_iter(expected.iter().copied().map(jaeger_id)),
            "{tag}"
        );
    }
}

#[tokio::test]
async fn every_route_refuses_a_parameter_that_it_would_not_apply() {
    let bed = Bed::single().await;
    bed.store(&spans_of("shop", [span(1, 1, "pay", now() - HOUR)]))
        .await;
    for path in [
        "/api/services?",
        "/api/services/shop/operations?",
        "/api/operations?service=shop",
        "/api/traces?service=shop",
        "/api/traces?traceID=1",
        "/api/traces/1?start=1&end=2",
        "/api/dependencies?",
        "/api/v3/services?",
        "/api/v3/operations?service=shop",
        "/api/v3/traces/1?rawTraces=true",
        &format!("/api/v3/traces?{ALL_TIME}"),
        &format!("/api/v3/trace-summaries?{ALL_TIME}"),
    ] {
        assert_eq!(get(&bed, path).await.0, 200, "{path}");
        let (status, body) = get(&bed, &format!("{path}&query.filter=x")).await;
        assert_eq!(status, 400, "{path}");
        assert!(body["error"].as_str().unwrap().contains("'query.filter'"));
    }
    assert_eq!(get(&bed, "/api/traces?traceID=1&service=bank").await.0, 400);
}

#[tokio::test]
async fn version_3_fits_the_schema_of_jaegers_ui_unless_it_is_asked_for_raw_traces() {
    let bed = Bed::single().await;
    assert_eq!(
        get(&bed, "/api/v3/services").await.1,
        json!({ "services": [] })
    );
    let mut odd = Span {
        kind: 0,
        attributes: attributes(&[("coupon", "")]),
        links: vec![Link::default()],
        ..span(1, 1, "", now() - HOUR)
    };
    odd.attributes[0].value = None;
    bed.store(&spans_of("shop", [odd])).await;
    assert_eq!(
        get(&bed, "/api/v3/operations?service=shop").await.1,
        json!({ "operations": [{ "name": "", "spanKind": "" }] })
    );
    for (query, expected) in [
        ("", json!([{ "stringValue": "" }, null, 1])),
        ("raw_traces=true", json!([{}, [{}], null])),
    ] {
        let (_, body) = get(&bed, &format!("/api/v3/traces/1?{query}")).await;
        let span = &body["result"]["resourceSpans"][0]["scopeSpans"][0]["spans"][0];
        let parts = [
            &span["attributes"][0]["value"],
            &span["links"],
            &span["droppedLinksCount"],
        ];
        assert_eq!(json!(parts), expected);
    }
}

#[tokio::test]
async fn a_trace_that_is_too_large_for_an_answer_fails_no_search() {
    const SPANS: u64 = 20_000;
    let bed = Bed::start([node("all").flag("memory", "512MiB")]).await;
    let (start, statement) = (now() - HOUR, "SELECT 1; ".repeat(150));
    bed.store(&spans_of(
        "shop",
        (2..=4).map(|trace| span(trace, 1, "pay", start)),
    ))
    .await;
    for first in (1..=SPANS).step_by(2_000) {
        let step = |id| Span {
            attributes: attributes(&[("db.query.text", &statement)]),
            ..span(1, id, "step", start + id)
        };
        bed.store(&spans_of("shop", (first..first + 2_000).map(step)))
            .await;
    }
    assert_eq!(get(&bed, "/api/traces/1").await.0, 400);

    let (_, body) = get(&bed, &format!("/api/v3/trace-summaries?{ALL_TIME}")).await;
    let counts = body["summaries"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(counts.map(|it| it["spanCount"].as_u64().unwrap())),
        [SPANS, 1, 1, 1]
    );

    let (_, body) = get(&bed, "/api/traces?service=shop").await;
    let [large, small, _, _] = &body["data"].as_array().unwrap()[..] else {
        panic!("{}", body["data"].as_array().unwrap().len());
    };
    let spans = large["spans"].as_array().unwrap();
    let warning = format!(
        "this search shows only the first {} of {SPANS} spans: ask for the trace by its id",
        spans.len()
    );
    assert_eq!(
        [&large["warnings"][0], &spans[0]["warnings"][0]],
        [&json!(warning); 2]
    );
    assert_eq!(
        spans.last().unwrap()["spanID"],
        format!("{:016x}", spans.len())
    );
    assert_eq!(small["warnings"], Value::Null);

    let path = format!("/api/v3/traces?{ALL_TIME}");
    let response = bed.client(0).get(&path).send().await.unwrap();
    assert_eq!(response.headers()["stratum-shortened"], "1");
    assert_eq!(
        response
            .text()
            .await
            .unwrap()
            .matches("@jaeger@warnings")
            .count(),
        1
    );
}

#[tokio::test]
async fn a_service_that_kubernetes_names_is_shown_as_it_is_listed() {
    let bed = Bed::single().await;
    let pod = [("k8s.deployment.name", "shop")];
    let spans = resource_spans(&pod, vec![span(1, 1, "pay", now() - HOUR)]);
    bed.store(&Export::traces(&ExportTraceServiceRequest {
        resource_spans: vec![spans],
    }))
    .await;
    for (path, at) in [
        ("/api/services", "/data/0"),
        (
            "/api/traces?service=shop",
            "/data/0/processes/p1/serviceName",
        ),
        (
            &format!("/api/v3/trace-summaries?{ALL_TIME}"),
            "/summaries/0/rootServiceName",
        ),
    ] {
        assert_eq!(
            get(&bed, path).await.1.pointer(at).unwrap(),
            "shop",
            "{path}"
        );
    }
}
