//! The dialect, the form of answers, and how little a narrow query reads.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::s3::{Family, Operation};

use crate::bed::{Bed, node};
use crate::records::{DAY, HOUR, SECOND, attributes, log, logs_of, now, rfc3339, span, spans_of};

#[tokio::test]
async fn an_answer_has_the_stated_form() {
    let bed = Bed::single().await;
    let time = now() / SECOND * SECOND;
    bed.store(&logs_of("checkout", [log(time, "paid")])).await;
    let answer = bed
        .client(0)
        .sql("SELECT service, count(*) AS n FROM logs GROUP BY 1")
        .await
        .unwrap();
    assert_eq!(
        json!([answer.columns, answer.types]),
        json!([["service", "n"], ["text", "integer"]])
    );
    assert_eq!(
        (answer.partial, answer.stale, answer.stats.files_total),
        (false, false, 1)
    );

    let values =
        "time, 9007199254740993, CAST('NaN' AS DOUBLE), CAST('-inf' AS DOUBLE), 0.5, NULL, true";
    assert_eq!(
        bed.rows(&format!("SELECT {values} FROM logs")).await,
        json!([[
            rfc3339(time),
            9_007_199_254_740_993_u64,
            "NaN",
            "-Infinity",
            0.5,
            null,
            true
        ]])
    );
}

#[tokio::test]
async fn has_token_finds_whole_tokens() {
    let bed = Bed::single().await;
    let bodies = [
        "Timeout!",
        "timeouts",
        "read_timeout=5",
        "pay_8f3a-77 ok",
        "pay_8f3a-778",
        "pay 8f3a 77",
        "étimeout",
    ];
    let addresses = ["from 10.2.0.17:80", "from 110.2.0.17"];
    bed.store(&logs_of(
        "shop",
        bodies.iter().chain(&addresses).map(|body| log(now(), body)),
    ))
    .await;
    for (needle, expected) in [
        ("timeout", json!([["Timeout!"], ["read_timeout=5"]])),
        ("-TIMEOUT ", json!([["Timeout!"], ["read_timeout=5"]])),
        ("PAY_8f3a-77", json!([["pay_8f3a-77 ok"]])),
        ("10.2.0.17", json!([["from 10.2.0.17:80"]])),
        ("étimeout", json!([["étimeout"]])),
        ("Étimeout", json!([["étimeout"]])),
    ] {
        let sql = format!("SELECT body FROM logs WHERE has_token(body, '{needle}') ORDER BY body");
        assert_eq!(bed.rows(&sql).await, expected, "{needle}");
    }
}

#[tokio::test]
async fn the_level_comes_from_the_number_else_from_the_text() {
    let bed = Bed::single().await;
    let cases = [
        (1, "", json!("TRACE")),
        (8, "", json!("DEBUG")),
        (9, "error", json!("INFO")),
        (24, "", json!("FATAL")),
        (0, "Warning", json!("WARN")),
        (0, "err", json!("ERROR")),
        (0, "CRITICAL", json!("FATAL")),
        (0, "loud", json!(null)),
    ];
    let logs = cases
        .iter()
        .zip(now()..)
        .map(|((number, text, _), time)| LogRecord {
            severity_number: *number,
            severity_text: (*text).into(),
            ..log(time, "")
        });
    bed.store(&logs_of("shop", logs)).await;
    assert_eq!(
        bed.rows("SELECT level FROM logs ORDER BY time").await,
        json!(cases.map(|(_, _, level)| [level]))
    );
}

#[tokio::test]
async fn joins_windows_and_patterns_work_on_attributes() {
    let bed = Bed::single().await;
    let hour = now() / HOUR * HOUR - HOUR;
    let logs = (1..=4_u64).map(|n| LogRecord {
        attributes: attributes(&[
            ("cents", &format!("{n}00")),
            ("parity", ["even", "odd"][n as usize % 2]),
        ]),
        trace_id: u128::from(n).to_be_bytes().into(),
        ..log(hour + n, &format!("Order {n} paid"))
    });
    bed.store(&logs_of("shop", logs.chain([log(hour, "started")])))
        .await;
    bed.store(&spans_of(
        "bank",
        [span(2, 1, "charge", hour), span(9, 1, "refund", hour)],
    ))
    .await;

    for (sql, expected) in [
        (
            "SELECT count(*) FROM logs WHERE body LIKE '%der 3%'",
            json!([[1]]),
        ),
        (
            "SELECT count(*) FROM logs WHERE body ILIKE 'order%'",
            json!([[4]]),
        ),
        (
            "SELECT count(*) FROM logs WHERE regexp_like(body, '[12] p')",
            json!([[2]]),
        ),
        (
            "SELECT count(*) FROM logs WHERE attributes['cents'] IS NULL",
            json!([[1]]),
        ),
        (
            "SELECT count(*) FROM logs WHERE time > now() - INTERVAL '1 day'",
            json!([[5]]),
        ),
        (
            "SELECT date_bin(INTERVAL '1 hour', time), count(*) FROM logs GROUP BY 1",
            json!([[rfc3339(hour), 5]]),
        ),
        (
            "SELECT approx_percentile_cont(duration_ns, 0.5) = 1000000 FROM spans",
            json!([[true]]),
        ),
        (
            "SELECT attributes['parity'], sum(TRY_CAST(attributes['cents'] AS BIGINT)) FROM logs GROUP BY 1 ORDER BY 1",
            json!([["even", 600], ["odd", 400], [null, null]]),
        ),
        (
            "SELECT s.name, l.attributes['cents'], s.resource['service.name'] FROM logs l JOIN spans s USING (trace_id)",
            json!([["charge", "200", "bank"]]),
        ),
        (
            "SELECT s.name, count(l.body) FROM spans s LEFT JOIN logs l ON l.trace_id > s.trace_id GROUP BY 1 ORDER BY 1",
            json!([["charge", 2], ["refund", 0]]),
        ),
        (
            "SELECT body FROM logs WHERE trace_id IN (SELECT trace_id FROM spans)",
            json!([["Order 2 paid"]]),
        ),
        (
            "SELECT attributes['cents'] FROM (SELECT *, row_number() OVER (ORDER BY time DESC) AS n FROM logs) WHERE n = 2",
            json!([["300"]]),
        ),
    ] {
        assert_eq!(bed.rows(sql).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn a_narrow_query_reads_little_and_says_what_it_read() {
    let bed = Bed::start([node("ingest,catalog"), node("query").flag("cache-size", 0)]).await;
    let start = now() - 10 * DAY;
    for day in 0..10 {
        // Multiplying by a large odd number makes bodies that do not compress away.
        let body = |n: u64| {
            format!(
                "{:x}",
                u128::from(n).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
            )
        };
        bed.store(&logs_of(
            "shop",
            (0..50_000).map(|n| log(start + day * DAY + n * SECOND, &body(n))),
        ))
        .await;
    }
    let (from, to) = (
        rfc3339(start + 3 * DAY),
        rfc3339(start + 3 * DAY + 10 * SECOND),
    );
    let before = bed.bucket.counters().await.unwrap();
    let answer = bed
        .client(1)
        .sql(&format!(
            "SELECT body FROM logs WHERE time >= '{from}' AND time < '{to}'"
        ))
        .await;
    let (rows, stats) = answer
        .map(|answer| (answer.rows.len(), answer.stats))
        .unwrap();

    assert_eq!((rows, stats.files_total, stats.files_read), (10, 10, 1));
    assert!(stats.bytes_read < stats.bytes_total / 20, "{stats:?}");
    let counted = bed.bucket.counters().await.unwrap().since(&before);
    let seen =
        counted.sum(|operation, family| operation == Operation::Get && family == Family::Data);
    assert_eq!(
        (stats.requests, stats.bytes_read),
        (seen.requests, seen.bytes)
    );
}

#[tokio::test]
async fn a_span_that_ends_at_the_end_of_time_is_not_negative() {
    let bed = Bed::single().await;
    let mut endless = span(1, 1, "endless", now());
    endless.end_time_unix_nano = u64::MAX;
    bed.store(&spans_of("shop", [endless])).await;
    assert_eq!(bed.count("spans WHERE duration_ns > 1000000000").await, 1);
}
