//! OpenTelemetry's own load generator, which is also the Go SDK.

use serde_json::json;

use super::tool;
use crate::bed::Bed;

#[tokio::test]
async fn it_sends_logs_and_traces_over_grpc_and_http() {
    let bed = Bed::single().await;
    let node = &bed.cluster.nodes[0];
    for (service, address, flags) in [
        ("grpc", node.grpc(), &[][..]),
        ("http", node.http(), &["--otlp-http"]),
    ] {
        for signal in ["logs", "traces"] {
            let mut command = tool("telemetrygen");
            command.args([
                signal,
                &format!("--{signal}=100"),
                "--workers=3",
                "--rate=0",
                "--service",
                service,
            ]);
            command
                .args(["--otlp-insecure", &format!("--otlp-endpoint={address}")])
                .args(flags);
            let output = command.output().unwrap();
            assert!(
                output.status.success(),
                "{}",
                String::from_utf8_lossy(&output.stderr)
            );
        }
    }
    assert_eq!(
        bed.rows("SELECT service, level, body, count(*) FROM logs GROUP BY 1, 2, 3 ORDER BY 1")
            .await,
        json!([
            ["grpc", "INFO", "the message", 300],
            ["http", "INFO", "the message", 300]
        ])
    );
    let spans = "count(DISTINCT trace_id), count(*), count(parent_span_id) FROM spans GROUP BY 1 ORDER BY 1";
    assert_eq!(
        bed.rows(&format!("SELECT service, {spans}")).await,
        json!([["grpc", 300, 600, 300], ["http", 300, 600, 300]])
    );
}
