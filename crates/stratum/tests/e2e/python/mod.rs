//! Clients that we did not write: the OpenTelemetry SDK writes to Stratum, ADBC asks it, and DuckDB
//! reads its files.

mod everyday;
mod flight;
mod mcp;

use std::path::Path;
use std::process::Command;

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use opentelemetry_proto::tonic::trace::v1::{Span, span::Event};
use serde_json::{Value, json};
use stratum_lab::client::Export;
use stratum_lab::s3::Family;

use crate::bed::{Bed, node};
use crate::records::{
    SECOND, attributes, log, logs_of, now, resource_logs, span, spans_of, trace_id,
};

/// Runs a script of this folder, and returns what it printed.
fn python(script: &str, arguments: &[&str]) -> String {
    python_with(&[], script, arguments)
}

pub fn python_with(env: &[(&str, &str)], script: &str, arguments: &[&str]) -> String {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new(package.join("../../.venv/bin/python"));
    command
        .arg(package.join("tests/e2e/python").join(script))
        .args(arguments)
        .env("no_proxy", "127.0.0.1");
    let output = command
        .envs(env.iter().copied())
        .output()
        .expect("no Python environment: run `make .venv/installed`");
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[tokio::test]
async fn the_sdk_exports_over_grpc_and_http() {
    let bed = Bed::single().await;
    for (protocol, address) in [
        ("grpc", bed.cluster.nodes[0].grpc()),
        ("http", bed.cluster.nodes[0].http()),
    ] {
        let id = python("export.py", &[protocol, &format!("http://{address}")]);
        let service = format!("python-{protocol}");
        let spans = "SELECT service, name, kind, status, attributes['cents'] FROM spans";
        assert_eq!(
            bed.rows(&format!("{spans} WHERE trace_id = '{id}' ORDER BY name"))
                .await,
            json!([
                [service, "charge", "CLIENT", "ERROR", "1250"],
                [service, "checkout", "SERVER", "UNSET", null]
            ])
        );
        let logs = "SELECT name, level, body, logs.attributes['tried'] FROM logs JOIN spans USING (span_id)";
        assert_eq!(
            bed.rows(&format!("{logs} WHERE logs.trace_id = '{id}'"))
                .await,
            json!([["charge", "ERROR", "card declined", r#"["visa","amex"]"#]])
        );
    }
}

#[tokio::test]
async fn the_openapi_description_is_valid_and_answers_keep_to_it() {
    // The trace and the service of its examples, with enough in them to fill every part of an
    // answer.
    const TRACE: u128 = 0x4bf9_2f35_77b3_4da6_a3ce_929d_0e0e_4736;
    let bed = Bed::single().await;
    let events = vec![Event {
        name: "retry".into(),
        ..Event::default()
    }];
    let child = Span {
        parent_span_id: 1_u64.to_be_bytes().into(),
        kind: 3,
        events,
        ..span(TRACE, 2, "charge", now())
    };
    bed.store(&spans_of("checkout", [child, span(TRACE, 1, "pay", now())]))
        .await;
    bed.store(&logs_of(
        "bank",
        (0..100).map(|n| log(now() - 600 * SECOND + n, "fine")),
    ))
    .await;
    bed.store(&logs_of(
        "checkout",
        (0..100).map(|n| log(now() + n, "timeout")),
    ))
    .await;
    assert!(
        python("openapi.py", &[bed.client(0).url()])
            .parse::<usize>()
            .unwrap()
            > 20
    );
}

/// Stores each export as a file of a new store, and puts each query to DuckDB.
async fn ask_duckdb<const N: usize>(exports: &[Export], queries: [&str; N]) -> [Value; N] {
    let bed = Bed::start([node("ingest,catalog")]).await;
    for export in exports {
        bed.store(export).await;
    }
    let folder = tempfile::tempdir().unwrap();
    for (number, object) in bed.objects(&[Family::Data]).await.iter().enumerate() {
        let bytes = bed.bucket.read(&object.path).await.unwrap();
        std::fs::write(folder.path().join(format!("{number}.parquet")), bytes).unwrap();
    }
    let files = format!("{}/*.parquet", folder.path().display());
    queries.map(|sql| serde_json::from_str(&python("read_file.py", &[&files, sql])).unwrap())
}

#[tokio::test]
async fn duckdb_sees_every_attribute_whether_or_not_it_has_a_column() {
    // In the large file `route` has a column, `Route` cannot, and the rare keys need several lists.
    let long = "é".repeat(200);
    let keys_of = |n: u64| {
        [
            format!("rare-{n}"),
            "Route".into(),
            "route".into(),
            "a.b c".into(),
        ]
    };
    let pairs_of = |n: u64| {
        let values = [
            long.clone(),
            "up".into(),
            format!("/{}", n % 3),
            String::new(),
        ];
        let pairs = keys_of(n).into_iter().zip(values);
        pairs.take(n as usize % 5).collect::<Vec<_>>()
    };
    let start = now();
    let line = |n: u64| {
        let pairs = pairs_of(n);
        let pairs: Vec<_> = pairs
            .iter()
            .map(|(key, value)| (&**key, &**value))
            .collect();
        LogRecord {
            attributes: attributes(&pairs),
            ..log(start + n, "")
        }
    };
    let resource = [("service.name", "shop"), ("host.name", "web-1")];
    let exports = [0..3000, 3000..3020].map(|numbers| {
        Export::logs(&ExportLogsServiceRequest {
            resource_logs: vec![resource_logs(&resource, numbers.map(line).collect())],
        })
    });
    let [whole, routes, hosts] = ask_duckdb(
        &exports,
        [
            "SELECT attributes::JSON FROM data ORDER BY time, time_nanos",
            "SELECT count(attributes['route']::TEXT) FROM data",
            "SELECT resource['host.name']::TEXT, count(*) FROM data GROUP BY 1",
        ],
    )
    .await;
    assert_eq!(whole.as_array().unwrap().len(), 3020);
    for (n, row) in (0..).zip(whole.as_array().unwrap()) {
        let found: Value = serde_json::from_str(row[0].as_str().unwrap()).unwrap();
        assert_eq!(found, pairs_of(n).into_iter().collect::<Value>());
    }
    assert_eq!((routes, hosts), (json!([[1208]]), json!([["web-1", 3020]])));
}

#[tokio::test]
async fn duckdb_reads_a_file_of_logs_as_it_is() {
    let start = now();
    let logs_from = |service| {
        let line = |n: u64| LogRecord {
            severity_number: 17,
            trace_id: u128::from(n + 1).to_be_bytes().into(),
            attributes: attributes(&[("route", "/pay")]),
            ..log(start + n, &format!("line {n}"))
        };
        resource_logs(
            &[("service.name", service), ("host.name", "web-1")],
            (0..20_000).rev().map(line).collect(),
        )
    };
    let export = Export::logs(&ExportLogsServiceRequest {
        resource_logs: vec![logs_from("shop"), logs_from("bank")],
    });
    let [all, first, filtered] = ask_duckdb(
        &[export],
        [
            "SELECT count(*) FROM (SELECT DISTINCT * FROM data)",
            "SELECT epoch_ns(time) + time_nanos, service, host, level, body, lower(hex(trace_id)) FROM data LIMIT 1",
            &format!("SELECT body FROM data WHERE service = 'shop' AND trace_id = unhex('{}')", trace_id(12_346)),
        ],
    )
    .await;
    assert_eq!(all, json!([[40_000]]));
    assert_eq!(
        first,
        json!([[start, "bank", "web-1", "ERROR", "line 0", trace_id(1)]]),
        "sorted by service and time"
    );
    assert_eq!(filtered, json!([["line 12345"]]));
}

#[tokio::test]
async fn duckdb_reads_a_file_of_spans_as_it_is() {
    let sql = "SELECT service, name, duration_ns, lower(hex(span_id)), parent_span_id FROM data";
    let [rows] = ask_duckdb(&[spans_of("shop", [span(1, 2, "pay", now())])], [sql]).await;
    assert_eq!(
        rows,
        json!([["shop", "pay", 1_000_000, "0000000000000002", null]])
    );
}
