//! Every OTLP field and attribute type survives, over every transport, and through compaction.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::logs::v1::logs_service_client::LogsServiceClient;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use serde_json::{Value, json};
use stratum_lab::client::{Export, Signal};
use tonic::codec::CompressionEncoding;

use crate::bed::{Bed, eventually, node};
use crate::records::{now, rfc3339, trace_id};

/// A key, its value in OTLP's JSON, and the text that SQL shows for it.
fn typed_values() -> Vec<(&'static str, Value, &'static str)> {
    let array = |values| json!({"arrayValue": {"values": values}});
    let map = json!({"kvlistValue": {"values": [{"key": "k", "value": array(json!([{"boolValue": true}]))}]}});
    vec![
        (
            "text",
            json!({"stringValue": "naïve \"雪\"\n\u{0}"}),
            "naïve \"雪\"\n\u{0}",
        ),
        ("empty.text", json!({"stringValue": ""}), ""),
        ("digits", json!({"stringValue": "007"}), "007"),
        ("false", json!({"boolValue": false}), "false"),
        ("zero", json!({"intValue": "0"}), "0"),
        (
            "least",
            json!({"intValue": i64::MIN.to_string()}),
            "-9223372036854775808",
        ),
        (
            "beyond doubles",
            json!({"intValue": "9007199254740993"}),
            "9007199254740993",
        ),
        (
            "double",
            json!({"doubleValue": 0.1 + 0.2}),
            "0.30000000000000004",
        ),
        ("whole double", json!({"doubleValue": 3.0}), "3"),
        ("bytes", json!({"bytesValue": "AP8+/w=="}), "AP8+/w=="),
        (
            "array",
            array(json!([{"intValue": "1"}, {"doubleValue": 2.5}, {"stringValue": "3"}])),
            r#"[1,2.5,"3"]"#,
        ),
        ("empty.array", array(json!([])), "[]"),
        ("map", map, r#"{"k":[true]}"#),
    ]
}

fn attributes_with(extra: &[(&str, Value)]) -> Value {
    let typed = typed_values()
        .into_iter()
        .map(|(key, value, _)| (key, value));
    typed
        .chain(extra.iter().cloned())
        .map(|(key, value)| json!({"key": key, "value": value}))
        .collect()
}

fn resource() -> Value {
    let names = [
        ("service.name", json!({"stringValue": "shop"})),
        ("host.name", json!({"stringValue": "web-1"})),
    ];
    let entity = json!({"schemaUrl": "e", "type": "host", "idKeys": ["host.name"], "descriptionKeys": ["text"]});
    json!({"attributes": attributes_with(&names), "droppedAttributesCount": 1, "entityRefs": [entity]})
}

fn scope() -> Value {
    json!({"name": "library", "version": "1.2", "attributes": attributes_with(&[]), "droppedAttributesCount": 2})
}

/// One span with every field set, and a bare one in which the key `mixed` has another type.
fn spans(trace: u128, time: u64) -> Value {
    let full = json!({
        "traceId": trace_id(trace), "spanId": "00000000000000aa", "parentSpanId": "00000000000000bb",
        "traceState": "a=1", "flags": 769, "name": "pay", "kind": 2,
        "startTimeUnixNano": time.to_string(), "endTimeUnixNano": (time + 1234).to_string(),
        "attributes": attributes_with(&[("mixed", json!({"intValue": "5"}))]), "droppedAttributesCount": 3,
        "events": [
            {"timeUnixNano": (time + 9).to_string(), "name": "retry", "attributes": attributes_with(&[]), "droppedAttributesCount": 4},
            {"timeUnixNano": (time + 1).to_string(), "name": "earlier"},
        ],
        "droppedEventsCount": 5,
        "links": [{
            "traceId": trace_id(0xfeed), "spanId": "00000000000000cc", "traceState": "b=2", "flags": 257,
            "attributes": attributes_with(&[]), "droppedAttributesCount": 6,
        }],
        "droppedLinksCount": 7,
        "status": {"code": 2, "message": "declined"},
    });
    let bare = json!({
        "traceId": trace_id(trace), "spanId": "00000000000000bb",
        "startTimeUnixNano": time.to_string(), "endTimeUnixNano": time.to_string(),
        "attributes": [{"key": "mixed", "value": {"stringValue": "5"}}],
    });
    json!({"resourceSpans": [{"resource": resource(), "schemaUrl": "r", "scopeSpans": [
        {"scope": scope(), "schemaUrl": "s", "spans": [full]},
        {"spans": [bare]},
    ]}]})
}

/// A log for each type of body.
fn logs(trace: u128, time: u64) -> Value {
    let log = |((_, body, _), time): ((_, Value, _), u64)| {
        json!({
            "timeUnixNano": time.to_string(), "observedTimeUnixNano": (time + 99).to_string(),
            "severityNumber": 14, "severityText": "careful", "body": body, "eventName": "paid",
            "attributes": attributes_with(&[]), "droppedAttributesCount": 3,
            "traceId": trace_id(trace), "spanId": "00000000000000aa", "flags": 1,
        })
    };
    let records: Value = typed_values().into_iter().zip(time..).map(log).collect();
    json!({"resourceLogs": [{"resource": resource(), "scopeLogs": [{"scope": scope(), "logRecords": records}]}]})
}

#[derive(Clone, Copy, Debug)]
enum Transport {
    Protobuf(fn(Export) -> Export),
    Json(fn(Export) -> Export),
    Grpc(Option<CompressionEncoding>),
}

const TRANSPORTS: [Transport; 8] = [
    Transport::Protobuf(|plain| plain),
    Transport::Protobuf(Export::gzip),
    Transport::Protobuf(Export::zstd),
    Transport::Json(|plain| plain),
    Transport::Json(Export::gzip),
    Transport::Grpc(None),
    Transport::Grpc(Some(CompressionEncoding::Gzip)),
    Transport::Grpc(Some(CompressionEncoding::Zstd)),
];

async fn send(bed: &Bed, transport: Transport, logs: Value, spans: Value) {
    let decoded_logs: ExportLogsServiceRequest = serde_json::from_value(logs.clone()).unwrap();
    let decoded_spans: ExportTraceServiceRequest = serde_json::from_value(spans.clone()).unwrap();
    match transport {
        Transport::Protobuf(pack) => {
            bed.store(&pack(Export::logs(&decoded_logs))).await;
            bed.store(&pack(Export::traces(&decoded_spans))).await;
        }
        Transport::Json(pack) => {
            bed.store(&pack(Export::json(Signal::Logs, logs.to_string())))
                .await;
            bed.store(&pack(Export::json(Signal::Traces, spans.to_string())))
                .await;
        }
        Transport::Grpc(compression) => {
            let url = format!("http://{}", bed.cluster.nodes[0].grpc());
            let logs = LogsServiceClient::connect(url.clone()).await.unwrap();
            let spans = TraceServiceClient::connect(url).await.unwrap();
            compression
                .into_iter()
                .fold(logs, LogsServiceClient::send_compressed)
                .export(decoded_logs)
                .await
                .unwrap();
            compression
                .into_iter()
                .fold(spans, TraceServiceClient::send_compressed)
                .export(decoded_spans)
                .await
                .unwrap();
        }
    }
}

/// Removes what OTLP's JSON leaves open: defaults may be left out, attributes are a set, and 3 is
/// 3.0.
fn canonical(value: &Value) -> Value {
    let field = |(name, value): (&String, &Value)| {
        let mut value = canonical(value);
        match (name.as_str(), &mut value) {
            ("attributes", Value::Array(pairs)) => {
                pairs.sort_by_key(|pair| pair["key"].to_string())
            }
            ("doubleValue", Value::Number(number)) => value = json!(number.as_f64()),
            _ => {}
        }
        let is_default = [json!(null), json!(0), json!(""), json!([]), json!({})].contains(&value);
        (!is_default || name.ends_with("Value")).then(|| (name.clone(), value))
    };
    match value {
        Value::Object(fields) => fields.iter().filter_map(field).collect(),
        Value::Array(items) => items.iter().map(canonical).collect(),
        scalar => scalar.clone(),
    }
}

/// Each span with its resource and scope, however they were grouped.
fn flatten(traces: &Value) -> Vec<Value> {
    let mut flat = Vec::new();
    for resource in traces["resourceSpans"].as_array().unwrap() {
        for scope in resource["scopeSpans"].as_array().unwrap() {
            flat.extend(scope["spans"].as_array().unwrap().iter().map(|span| {
                canonical(&json!({
                    "resource": resource["resource"], "resourceSchema": resource["schemaUrl"],
                    "scope": scope["scope"], "scopeSchema": scope["schemaUrl"], "span": span,
                }))
            }));
        }
    }
    flat.sort_by_key(|entry| entry["span"]["spanId"].to_string());
    flat
}

async fn assert_comes_back(bed: &Bed, trace: u128, time: u64) {
    let id = trace_id(trace);
    let body = bed.client(0).trace_as_otlp(&id).await.unwrap().body;
    assert_eq!(
        flatten(&body["result"]),
        flatten(&spans(trace, time)),
        "trace {trace}"
    );

    let of_trace = format!("WHERE trace_id = '{id}'");
    let columns = "time, service, host, name, kind, duration_ns, status, span_id, parent_span_id, attributes['mixed']";
    assert_eq!(
        bed.rows(&format!(
            "SELECT {columns} FROM spans {of_trace} ORDER BY span_id"
        ))
        .await,
        json!([
            [
                rfc3339(time),
                "shop",
                "web-1",
                "pay",
                "SERVER",
                1234,
                "ERROR",
                "00000000000000aa",
                "00000000000000bb",
                "5"
            ],
            [
                rfc3339(time),
                "shop",
                "web-1",
                "",
                "UNSPECIFIED",
                0,
                "UNSET",
                "00000000000000bb",
                null,
                "5"
            ],
        ])
    );
    let nested = bed
        .rows(&format!(
            "SELECT events, links FROM spans {of_trace} AND name = 'pay'"
        ))
        .await;
    assert!(
        nested[0][0].to_string().contains("retry") && nested[0][1].to_string().contains("feed"),
        "{nested}"
    );

    let texts: Vec<_> = typed_values()
        .into_iter()
        .map(|(_, _, text)| text)
        .collect();
    let rows = texts.iter().zip(time..).map(|(body, time)| {
        json!([
            rfc3339(time),
            "shop",
            "web-1",
            "WARN",
            body,
            "00000000000000aa"
        ])
    });
    assert_eq!(
        bed.rows(&format!(
            "SELECT time, service, host, level, body, span_id FROM logs {of_trace} ORDER BY time"
        ))
        .await,
        rows.collect::<Value>()
    );
    for (table, row) in [("logs", "level = 'WARN'"), ("spans", "name = 'pay'")] {
        for map in ["attributes", "resource"] {
            let lookups: Vec<_> = typed_values()
                .iter()
                .map(|(key, ..)| format!("{map}['{key}']"))
                .collect();
            let sql = format!(
                "SELECT DISTINCT {} FROM {table} {of_trace} AND {row}",
                lookups.join(", ")
            );
            assert_eq!(
                bed.rows(&format!("{sql} AND {map}['absent'] IS NULL"))
                    .await,
                json!([texts]),
                "{sql}"
            );
        }
    }
}

#[tokio::test]
async fn every_field_and_type_survives() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let time = now();
    // Each transport twice, to leave enough files for a merge.
    let traces = || (1..).zip(TRANSPORTS.repeat(2));
    for (trace, transport) in traces() {
        send(&bed, transport, logs(trace, time), spans(trace, time)).await;
        assert_comes_back(&bed, trace, time).await;
    }

    let unmerged = bed.client(0).status().await.unwrap().files;
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    eventually(
        "both signals merge",
        async || bed.client(0).status().await.unwrap().files,
        |files| *files < unmerged / 2,
    )
    .await;
    for (trace, _) in traces() {
        assert_comes_back(&bed, trace, time).await;
    }
}

#[tokio::test]
async fn values_that_plain_json_lacks_survive() {
    let bed = Bed::single().await;
    let values = [
        json!({"doubleValue": "NaN"}),
        json!({"doubleValue": "-Infinity"}),
        json!({}),
    ];
    let attributes: Value = values
        .iter()
        .zip(0..)
        .map(|(value, key)| json!({"key": format!("{key}"), "value": value}))
        .collect();
    let mut sent = spans(1, now());
    sent["resourceSpans"][0]["scopeSpans"][1]["spans"][0]["attributes"] = attributes;
    bed.store(&Export::json(Signal::Traces, sent.to_string()))
        .await;
    let body = bed
        .client(0)
        .trace_as_otlp(&trace_id(1))
        .await
        .unwrap()
        .body;
    assert_eq!(flatten(&body["result"]), flatten(&sent));
}
