//! Arrow Flight SQL, through the ADBC driver.

use std::net::SocketAddr;

use futures::{StreamExt, stream};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};

use stratum_lab::s3::Family;

use super::python;
use crate::bed::{Bed, node};
use crate::records::{attributes, log, logs_of, now, numbered, span, spans_of};

fn ask(grpc: SocketAddr, arguments: &[&str]) -> Value {
    let url = format!("grpc://{grpc}");
    serde_json::from_str(&python("flight.py", &[&[url.as_str()], arguments].concat())).unwrap()
}

#[tokio::test]
async fn it_lists_the_tables_that_sql_has() {
    let bed = Bed::single().await;
    let listed = ask(bed.cluster.nodes[0].grpc(), &["tables"]);
    assert_eq!(
        (&listed["vendor"], &listed["types"]),
        (&json!("Stratum"), &json!(["TABLE"]))
    );
    assert_eq!(listed["time"], "timestamp[ns, tz=UTC]");
    let tables = listed["tables"].as_object().unwrap();
    assert!(
        tables
            .keys()
            .eq(["datafusion.public.logs", "datafusion.public.spans"])
    );
    for (table, columns) in tables {
        assert_eq!(
            &json!(
                bed.client(0)
                    .sql(&format!("SELECT * FROM {table}"))
                    .await
                    .unwrap()
                    .columns
            ),
            columns
        );
    }
}

#[tokio::test]
async fn answers_of_every_shape_reach_pandas() {
    let bed = Bed::single().await;
    let time = now();
    bed.store(&logs_of(
        "shop",
        [LogRecord {
            attributes: attributes(&[("card", "visa")]),
            ..log(time, "paid")
        }],
    ))
    .await;
    bed.store(&spans_of("shop", [span(1, 1, "pay", time)]))
        .await;
    let check = |sql, summary, expected| {
        assert_eq!(
            ask(bed.cluster.nodes[0].grpc(), &["frame", sql, summary]),
            expected
        )
    };
    let log = "[frame.time[0].value, frame.body[0], frame.attributes[0], frame.trace_id.isna()[0]]";
    check(
        "SELECT * FROM logs",
        log,
        json!([time, "paid", [["card", "visa"]], true]),
    );
    check(
        "SELECT * FROM spans",
        "frame.duration_ns[0]",
        json!(1_000_000),
    );
    check("SELECT count(*) AS n FROM logs", "frame.n[0]", json!(1));
    check(
        "SELECT array_agg(body) AS all FROM logs",
        "list(frame['all'][0])",
        json!(["paid"]),
    );
    check(
        "SELECT service, body FROM logs WHERE false",
        "[len(frame), *frame]",
        json!([0, "service", "body"]),
    );
}

#[tokio::test]
async fn a_million_rows_stream_through_a_node_that_could_not_hold_them() {
    const MEMORY_MIB: u64 = 512;
    const ROWS: u64 = 1_000_000;
    const REQUEST_ROWS: u64 = 10_000;
    let small = node("query").flag("memory", format!("{MEMORY_MIB}MiB"));
    let bed = Bed::start([node("ingest,compact,catalog"), small]).await;
    let (start, attributes) = (now(), attributes(&[("route", "/pay"), ("card", "visa")]));
    // 600 MB of text in all.
    let line = |n| LogRecord {
        attributes: attributes.clone(),
        ..log(start + n, &format!("{n:0600}"))
    };
    let requests = (0..ROWS)
        .step_by(REQUEST_ROWS as usize)
        .map(|n| logs_of("shop", (n..n + REQUEST_ROWS).map(line)));
    stream::iter(requests)
        .for_each_concurrent(4, async |export| bed.store(&export).await)
        .await;

    let (node, grpc) = (&bed.cluster.nodes[1], bed.cluster.nodes[1].grpc());
    let summary = "[len(frame), frame.time.nunique(), sum(map(int, frame.body))]";
    assert_eq!(
        ask(grpc, &["frame", "SELECT * FROM logs", summary]),
        json!([ROWS, ROWS, ROWS * (ROWS - 1) / 2])
    );
    // Readers that stall must stall their queries, or be refused.
    let outcomes = std::thread::scope(|scope| {
        let stalling = || ask(grpc, &["stream", "SELECT * FROM logs", "5"]);
        [(); 6]
            .map(|()| scope.spawn(stalling))
            .map(|reader| reader.join().unwrap())
    });
    let (whole, refused): (Vec<_>, Vec<_>) = outcomes
        .iter()
        .partition(|outcome| **outcome == json!({ "rows": ROWS }));
    assert!(
        !whole.is_empty()
            && refused
                .iter()
                .all(|outcome| outcome.to_string().contains("try again")),
        "{outcomes:?}"
    );
    let peak_mib = node.usage().peak_rss_bytes >> 20;
    assert!((1..MEMORY_MIB).contains(&peak_mib), "{peak_mib} MiB");
}

#[tokio::test]
async fn a_failure_is_an_error_however_late() {
    let bed = Bed::start([node("ingest,catalog"), node("query").flag("cache-size", 0)]).await;
    let failure = |sql, expected: &str| {
        let outcome = ask(bed.cluster.nodes[1].grpc(), &["stream", sql, "0"]);
        assert!(
            outcome["error"]
                .as_str()
                .is_some_and(|error| error.contains(expected)),
            "{sql}: {outcome}"
        );
        outcome["rows"].as_u64().unwrap()
    };
    assert_eq!(
        failure("SELECT nonsense FROM logs", "No field named nonsense"),
        0
    );
    assert_eq!(failure("CREATE TABLE t (n INT)", "only read"), 0);
    let rows = failure(
        "SELECT 1 / (20000000 - value) FROM generate_series(1, 20000000)",
        "Divide by zero",
    );
    assert!(rows > 0, "the failure was not late");

    bed.store(&numbered(now(), 0..100)).await;
    bed.store(&numbered(now(), 100..200)).await;
    bed.bucket
        .lose(&bed.objects(&[Family::Data]).await[0].path)
        .await
        .unwrap();
    failure("SELECT body FROM logs", "DataLoss");
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_since_it_cannot_say_stale() {
    let mut bed = Bed::start([
        node("catalog").flag("stale-limit", "10m"),
        node("query").flag("stale-limit", "10m"),
    ])
    .await;
    assert_eq!(bed.count("logs").await, 0);
    bed.cluster.nodes[0].kill();
    assert!(bed.client(1).sql("SELECT * FROM logs").await.unwrap().stale);
    let outcome = ask(
        bed.cluster.nodes[1].grpc(),
        &["stream", "SELECT * FROM logs", "0"],
    );
    assert!(
        outcome.to_string().contains("cannot reach the catalog"),
        "{outcome}"
    );
}
