//! Each bad input gets its stated error, and stores nothing.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::json;
use stratum_lab::client::{Export, Failure, Query, Signal};
use stratum_lab::s3::Family;

use crate::bed::{Bed, status_of};
use crate::records::{DAY, HOUR, attributes, log, logs_of, now, resource_logs, span, spans_of};

#[tokio::test]
async fn a_malformed_or_huge_request_stores_nothing() {
    let bed = Bed::single().await;
    let logs = logs_of("shop", [log(now(), "good")]);
    let spans = spans_of("shop", [span(1, 1, "good", now())]);
    // Each of these starts with good records, which a server that stores as it decodes would keep.
    let cut = |export: &Export| {
        let twice = export.body.repeat(2);
        Export::protobuf(export.signal, twice[..twice.len() - 3].to_vec())
    };
    let json_after_good = |rest: &str| {
        let good = json!({"timeUnixNano": now().to_string()});
        let start = r#"{"resourceLogs": [{"scopeLogs": [{"logRecords": ["#;
        Export::json(Signal::Logs, format!("{start}{good}, {rest}"))
    };
    let gzipped = logs.clone().gzip();
    let huge = logs_of("shop", vec![log(now(), &"x".repeat(1 << 19)); 129]);

    for (what, export, status) in [
        (
            "noise",
            Export::protobuf(Signal::Logs, vec![0xff; 100]),
            400,
        ),
        ("cut logs", cut(&logs), 400),
        ("cut spans", cut(&spans), 400),
        (
            "cut JSON",
            Export::json(Signal::Traces, r#"{"resourceSpans": [{"#),
            400,
        ),
        ("JSON cut after a record", json_after_good("{"), 400),
        ("a number for a record", json_after_good("7]}]}]}"), 400),
        (
            "not gzip",
            Export {
                content_encoding: Some("gzip"),
                ..logs.clone()
            },
            400,
        ),
        (
            "not zstd",
            Export {
                content_encoding: Some("zstd"),
                ..logs.clone()
            },
            400,
        ),
        (
            "cut gzip",
            Export {
                body: gzipped.body.slice(..gzipped.body.len() - 12),
                ..gzipped
            },
            400,
        ),
        ("over 64 MiB", huge.clone(), 413),
        ("over 64 MiB once gunzipped", huge.clone().gzip(), 413),
        ("over 64 MiB once unpacked from zstd", huge.zstd(), 413),
    ] {
        assert_eq!(
            status_of(bed.client(0).send(&export).await),
            status,
            "{what}"
        );
    }

    // Whatever had been let in would be flushed no later than these.
    bed.store(&logs).await;
    bed.store(&spans).await;
    assert_eq!((bed.count("logs").await, bed.count("spans").await), (1, 1));
}

#[tokio::test]
async fn records_that_can_never_be_stored_are_counted_and_the_rest_kept() {
    let bed = Bed::single().await;
    let mebibyte = "x".repeat((1 << 20) + 1);
    let good_log = log(now() - 29 * DAY, "good");
    let logs_with = |bad| logs_of("shop", [bad, good_log.clone()]);
    // The same span again would be a retry.
    let mut ids = 1..;
    let mut good_span = || span(1, ids.next().unwrap(), "good", now() + 23 * HOUR);
    let mut spans_with = |bad| spans_of("shop", [bad, good_span()]);
    let bad_span = span(2, 2, "bad", now());

    let json_with = |bad| {
        let good = json!({"timeUnixNano": now().to_string(), "body": {"stringValue": "good"}});
        let request = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [good, bad]}]}]});
        Export::json(Signal::Logs, request.to_string())
    };

    for (what, export) in [
        (
            "a word for a time",
            json_with(json!({"timeUnixNano": "noon"})),
        ),
        ("a number for a list", json_with(json!({"attributes": 7}))),
        ("an old log", logs_with(log(now() - 31 * DAY, "bad"))),
        ("a future log", logs_with(log(now() + 25 * HOUR, "bad"))),
        ("a log at the end of time", logs_with(log(u64::MAX, "bad"))),
        ("a large log", logs_with(log(now(), &mebibyte))),
        (
            "an old span",
            spans_with(span(2, 2, "bad", now() - 31 * DAY)),
        ),
        (
            "a future span",
            spans_with(span(2, 2, "bad", now() + 25 * HOUR)),
        ),
        (
            "a large span",
            spans_with(Span {
                attributes: attributes(&[("k", &mebibyte)]),
                ..bad_span.clone()
            }),
        ),
        ("a trace id of zeros", spans_with(span(0, 2, "bad", now()))),
        ("a span id of zeros", spans_with(span(2, 0, "bad", now()))),
        (
            "a short trace id",
            spans_with(Span {
                trace_id: vec![1; 8],
                ..bad_span.clone()
            }),
        ),
        (
            "no span id",
            spans_with(Span {
                span_id: Vec::new(),
                ..bad_span.clone()
            }),
        ),
    ] {
        let ack = bed.cluster.fleet("ingest").send(&export).await.unwrap();
        assert!(
            ack.rejected == 1 && !ack.reason.is_empty(),
            "{what}: {ack:?}"
        );
    }
    assert_eq!(
        bed.rows("SELECT body, count(*) FROM logs GROUP BY 1").await,
        json!([["good", 6]])
    );
    assert_eq!(
        bed.rows("SELECT name, count(*) FROM spans GROUP BY 1")
            .await,
        json!([["good", 7]])
    );
}

#[tokio::test]
async fn a_request_with_nothing_to_store_writes_no_file() {
    let bed = Bed::single().await;
    bed.store(&Export::protobuf(Signal::Logs, "")).await;
    bed.store(&Export::json(Signal::Traces, "{}")).await;
    let old = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "1"}]}]}]});
    let ack = bed
        .cluster
        .fleet("ingest")
        .send(&Export::json(Signal::Logs, old.to_string()))
        .await
        .unwrap();
    assert_eq!(ack.rejected, 1);
    assert_eq!(bed.objects(&[Family::Data]).await, []);
}

#[tokio::test]
async fn what_a_log_leaves_out_is_filled_in() {
    let bed = Bed::single().await;
    let observed = now() - HOUR;
    let zero_ids = LogRecord {
        trace_id: vec![0; 16],
        span_id: vec![0; 8],
        ..log(0, "observed")
    };
    let logs = vec![
        LogRecord {
            observed_time_unix_nano: observed,
            ..zero_ids
        },
        log(0, "timeless"),
    ];
    bed.store(&Export::logs(&ExportLogsServiceRequest {
        resource_logs: vec![resource_logs(&[], logs)],
    }))
    .await;

    let rows = bed
        .rows("SELECT service, level, trace_id, span_id FROM logs")
        .await;
    assert_eq!(
        rows,
        json!(vec![json!(["unknown_service", null, null, null]); 2])
    );
    let times = bed
        .rows("SELECT CAST(time AS BIGINT) FROM logs ORDER BY body")
        .await;
    assert_eq!(times[0][0], observed);
    assert!(
        times[1][0].as_u64().unwrap().abs_diff(now()) < HOUR / 2,
        "{times}"
    );
}

#[tokio::test]
async fn a_bad_query_is_a_400_that_changes_nothing() {
    let bed = Bed::single().await;
    bed.store(&logs_of("shop", [log(now(), "good")])).await;
    let dir = tempfile::tempdir().unwrap();
    let stolen = dir.path().join("stolen.csv");
    for sql in [
        "",
        "SELEKT 1",
        "SELECT nothing FROM logs",
        "SELECT * FROM nowhere",
        "SELECT CAST(body AS INT) FROM logs",
        "SELECT 1 / 0",
        "SELECT * FROM logs WHERE has_token(body, '--')",
        "SELECT * FROM logs WHERE regexp_like(body, '(')",
        "INSERT INTO logs SELECT * FROM logs",
        "DELETE FROM logs",
        "DROP TABLE logs",
        "CREATE TABLE mine AS SELECT 1",
        "SET datafusion.execution.batch_size = 1",
        "SELECT * FROM '/etc/passwd'",
        "CREATE EXTERNAL TABLE users STORED AS CSV LOCATION '/etc/passwd'",
        &format!("COPY logs TO '{}'", stolen.display()),
    ] {
        let outcome = bed.client(0).sql(sql).await;
        assert!(
            matches!(
                outcome,
                Err(Failure::Refused {
                    status: 400,
                    retryable: Some(false),
                    ..
                })
            ),
            "{sql}: {outcome:?}"
        );
    }
    for body in ["{", "{}", r#"{"sql": 1}"#] {
        let request = bed
            .client(0)
            .post("/api/v1/sql")
            .header("content-type", "application/json")
            .body(body);
        assert_eq!(request.send().await.unwrap().status(), 400, "{body}");
    }
    assert!(!stolen.exists());
    assert_eq!(bed.count("logs").await, 1);
}

#[tokio::test]
async fn a_query_too_slow_or_too_large_fails_and_the_node_lives() {
    let bed = Bed::single().await;
    bed.store(&logs_of("shop", vec![log(now(), &"x".repeat(100)); 10_000]))
        .await;
    let numbers = "generate_series(1, 2000000) a(x), generate_series(1, 2000000) b(y)";
    for endless in [
        "SELECT max(a.body || b.body || c.body) FROM logs a, logs b, logs c",
        // These two pair rows without ever producing one.
        &format!("SELECT x FROM {numbers} WHERE x * y % 7 = 9"),
        &format!("SELECT x FROM {numbers} WHERE x % 2 = y % 2 AND x * y % 7 = 9"),
        "WITH RECURSIVE up(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up) SELECT max(n) FROM up",
    ] {
        let outcome = bed
            .client(0)
            .query(&Query {
                timeout_ms: Some(500),
                ..Query::new(endless)
            })
            .await;
        assert_eq!(status_of(outcome), 504, "{endless}");
    }

    let huge = Query {
        timeout_ms: Some(100_000),
        ..Query::new("SELECT a.body, b.time FROM logs a, logs b")
    };
    match bed
        .client(0)
        .query(&huge)
        .await
        .map(|answer| answer.rows.len())
    {
        Err(Failure::Refused {
            status: 400,
            message,
            ..
        }) => assert!(message.contains("large"), "{message}"),
        other => panic!("{other:?}"),
    }
    assert_eq!(bed.count("logs").await, 10_000);
}

#[tokio::test]
async fn what_is_not_understood_is_refused_or_named() {
    let bed = Bed::single().await;
    let records = json!([{"logRecords": [{"body": {"stringValue": "paid"}}]}]);
    let (current, old) = (
        json!({"scopeLogs": records}),
        json!({"instrumentationLibraryLogs": records}),
    );
    let spans = json!({"resourceSpans": [{"scopeSpans": [{"spans": [{"name": "pay"}]}]}]});
    let as_logs = |request: serde_json::Value| Export::json(Signal::Logs, request.to_string());
    // A `ResourceLogs` whose field 1000, where OTLP 0.15 to 0.18 kept the old form, has one log.
    let old_protobuf = [0x0a, 7, 0xc2, 0x3e, 4, 0x12, 2, 0x10, 9];

    for (export, field) in [
        (as_logs(spans), "resourceSpans"),
        (as_logs(json!({"streams": [{}]})), "streams"),
        (as_logs(json!({"resourceLogs": [old]})), "instrumentation"),
        (
            Export::protobuf(Signal::Logs, old_protobuf.to_vec()),
            "1000",
        ),
        (
            Export::json(
                Signal::Traces,
                json!({"resourceLogs": [current]}).to_string(),
            ),
            "resourceLogs",
        ),
    ] {
        let failure = bed.client(0).send(&export).await.unwrap_err();
        assert_eq!(failure.status(), Some(400), "{failure}");
        assert!(failure.to_string().contains(field), "{failure}");
    }
    assert_eq!(bed.count("logs").await, 0);

    let misspelt = json!({"scopeLogs": [{"logRecords": [{"message": "paid"}]}]});
    let good = logs_of("shop", [log(now(), "paid")]).body;
    for (export, field) in [
        (
            as_logs(json!({"resourceLogs": [current, old]})),
            "instrumentation",
        ),
        (as_logs(json!({"resourceLogs": [misspelt]})), "message"),
        (
            Export::protobuf(Signal::Logs, [&good[..], &old_protobuf].concat()),
            "1000",
        ),
    ] {
        let ack = bed.client(0).send(&export).await.unwrap();
        assert!(ack.rejected == 0 && ack.reason.contains(field), "{ack:?}");
    }
    for empty in [json!({}), json!({"resourceLogs": [], "later": null})] {
        bed.store(&as_logs(empty)).await;
    }
    assert_eq!(bed.count("logs").await, 3);
}
