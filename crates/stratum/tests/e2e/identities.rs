//! What makes two records the same, through the decoders and at any rate.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::client::{Export, Signal};

use crate::bed::{Bed, node};
use crate::records::{
    SECOND, attributes, log, logs_of, now, resource_logs, resource_spans, span, spans_of,
};

/// A field of protobuf that holds under 128 bytes.
fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
    [&[number << 3 | 2, bytes.len() as u8], bytes].concat()
}

#[tokio::test]
async fn a_retry_is_known_however_it_is_spelled() {
    let bed = Bed::single().await;
    let time = now() / SECOND * SECOND;
    let (time_field, body) = (
        format!(r#""timeUnixNano":"{time}""#),
        r#""body":{"stringValue":"paid"}"#,
    );
    let json = |record: String| {
        let request =
            format!(r#"{{"resourceLogs":[{{"scopeLogs":[{{"logRecords":[{{{record}}}]}}]}}]}}"#);
        Export::json(Signal::Logs, request)
    };
    let resource_logs = vec![resource_logs(&[], vec![log(time, "paid")])];
    for spelling in [
        json(format!("{time_field},{body}")),
        json(format!(r#"{body},"flags":0,{time_field}"#)),
        Export::logs(&ExportLogsServiceRequest { resource_logs }),
    ] {
        bed.store(&spelling.with_key("batch-7")).await;
    }
    assert_eq!(bed.count("logs").await, 1);
}

#[tokio::test]
async fn a_record_that_names_itself_is_known_whatever_a_collector_adds() {
    let bed = Bed::single().await;
    let time = now();
    for (gateway, observed_time_unix_nano) in [("a", time), ("b", time + SECOND)] {
        let resource = [("service.name", "shop"), ("gateway", gateway)];
        let resource_spans = vec![resource_spans(&resource, vec![span(1, 1, "pay", time)])];
        bed.store(&Export::traces(&ExportTraceServiceRequest {
            resource_spans,
        }))
        .await;
        let line = |time| LogRecord {
            observed_time_unix_nano,
            attributes: attributes(&[("log.record.uid", "01JGM4Z8Q9")]),
            ..log(time, "paid")
        };
        let resource_logs = vec![resource_logs(&resource, vec![line(time), line(0)])];
        bed.store(&Export::logs(&ExportLogsServiceRequest { resource_logs }))
            .await;
    }
    assert_eq!((bed.count("spans").await, bed.count("logs").await), (1, 2));
}

/// Each pair has one 64-bit xxh3. The first was made from a weakness of that hash, and the second
/// turned up among 9 billion random uids.
#[tokio::test]
async fn records_whose_quick_hashes_collide_are_both_stored() {
    let bed = Bed::single().await;
    let time = now();
    let crafted = |second_half: &[u8]| {
        let trace_id = [&hex::decode("cb79e64eccc0e578").unwrap(), second_half].concat();
        let body = field(1, format!("{:28}", "card declined").as_bytes());
        let time = [&[9], &time.to_le_bytes()[..]].concat();
        [time, field(3, b"LOW"), field(9, &trace_id), field(5, &body)].concat()
    };
    let by_chance = |uid: &[u8]| {
        let attribute = [field(1, b"log.record.uid"), field(2, &field(1, uid))].concat();
        [
            field(5, &field(1, b"payment accepted")),
            field(6, &attribute),
        ]
        .concat()
    };
    for record in [
        crafted(b"11111111"),
        crafted(b"22222222"),
        by_chance(b"f67da09fbd50cbd9"),
        by_chance(b"5cd4f8359d7ddb8e"),
    ] {
        let request = field(1, &field(2, &field(2, &record)));
        bed.store(&Export::protobuf(Signal::Logs, request)).await;
    }
    assert_eq!(bed.count("logs").await, 4);
}

#[tokio::test]
async fn equal_events_beyond_the_first_are_counted_as_rejected() {
    let bed = Bed::single().await;
    // A whole millisecond that has been through a double.
    let export = logs_of(
        "shop",
        [log(now() / SECOND * SECOND + 128, "card declined")],
    );
    bed.store(&export).await;
    bed.store_again(&export, 1).await;
    assert_eq!(bed.count("logs").await, 1);
}

/// Eight million records in a minute were once enough to turn the ids of single records off.
#[tokio::test]
async fn a_cut_retry_is_known_on_a_busy_cluster() {
    let bed = Bed::start([node("ingest,query,catalog").flag("memory", "2GiB")]).await;
    let million_empty_logs = [
        &b"\x0a\x84\x89\x7a\x12\x80\x89\x7a"[..],
        &b"\x12\x00".repeat(1_000_000),
    ];
    let export = Export::protobuf(Signal::Logs, million_empty_logs.concat());
    for _ in 0..12 {
        let ack = bed.cluster.fleet("ingest").send(&export).await.unwrap();
        assert_eq!(ack.rejected, 0);
        assert!(ack.reason.contains("after the first 200000"), "{ack:?}");
    }
    // For the ingester to hear of the load from the leader.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let start = now();
    for ids in [1..101, 1..61, 61..101] {
        bed.store(&spans_of("shop", ids.map(|id| span(1, id, "pay", start))))
            .await;
    }
    assert_eq!(bed.rows("SELECT count(*) FROM spans").await, json!([[100]]));
}
