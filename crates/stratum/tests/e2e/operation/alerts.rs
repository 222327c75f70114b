//! The alert rules are valid, fire when they should, and use metrics that nodes really have.

use std::path::Path;
use std::process::Command;

use stratum_lab::s3::{Family, Faults};

use crate::access::KeyFile;
use crate::bed::{Bed, eventually, metric, node, status_of};
use crate::records::{HOUR, log, logs_of, now};

const RULES: &str = include_str!("../../../../../deploy/alerts.yaml");
const RUNBOOK: &str = include_str!("../../../../../docs/runbook.md");

#[test]
fn promtool_accepts_the_rules_and_sees_each_fire() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for arguments in [
        "check rules deploy/alerts.yaml",
        "test rules crates/stratum/tests/e2e/operation/alerts.yaml",
    ] {
        let output = Command::new(root.join(".tools/promtool"))
            .args(arguments.split(' '))
            .current_dir(&root)
            .output();
        let output = output.expect("no promtool: run `make tools`");
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
        );
    }
    for (_, alert) in RULES
        .lines()
        .filter_map(|line| line.split_once("- alert: "))
    {
        assert!(
            RUNBOOK.contains(&format!("\n## {alert}\n"))
                && include_str!("alerts.yaml").contains(alert),
            "{alert}"
        );
    }
}

#[tokio::test]
async fn a_node_has_every_metric_that_the_rules_use() {
    let keys = KeyFile::new();
    let key = keys.add("acme", "read,write,metrics");
    let bed = Bed::start([keys.node("all")]).await;
    let client = bed.client(0).clone().with_key(key);
    bed.bucket
        .set_faults(&Faults {
            errors: 0.2,
            path_contains: "/data/".into(),
            ..Faults::default()
        })
        .await
        .unwrap();

    let words = RULES.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    let mut wanted: Vec<_> = words.filter(|word| word.starts_with("stratum_")).collect();
    wanted.extend([r#"route="/v1/logs",status="200""#, r#"{kind="sql",le="1"}"#]);
    let missing = async || {
        client
            .send(&logs_of("shop", [log(now(), "kept"), log(1, "too old")]))
            .await
            .ok();
        client.sql("SELECT 1").await.unwrap();
        let metrics = client.metrics().await.unwrap();
        wanted
            .iter()
            .filter(|name| !metrics.contains(*name))
            .collect::<Vec<_>>()
    };
    eventually("none is missing", missing, Vec::is_empty).await;
}

#[tokio::test]
async fn a_query_that_meets_a_lost_file_is_counted_and_logged() {
    let bed = Bed::start([node("ingest,query,catalog").flag("cache-size", "0")]).await;
    bed.store(&logs_of("shop", [log(now(), "lost")])).await;
    let [file] = bed.objects(&[Family::Data]).await.try_into().unwrap();
    bed.bucket.lose(&file.path).await.unwrap();
    let answer = bed.client(0).sql("SELECT max(body) FROM logs").await;
    assert_eq!(status_of(answer), 503);
    assert!(metric(&bed, "stratum_store_lost_reads_total").await > 0);
    let name = file.path.rsplit('/').next().unwrap();
    eventually(
        "the log names it",
        async || bed.log(0),
        |log| log.contains(name),
    )
    .await;
}

#[tokio::test]
async fn hints_say_when_a_try_was_partial() {
    let bed = Bed::start([node("ingest,query,catalog").flag("cache-size", "0")]).await;
    bed.store(&logs_of("shop", [log(now() - 5 * HOUR, "lost")]))
        .await;
    let [file] = bed.objects(&[Family::Data]).await.try_into().unwrap();
    bed.bucket.lose(&file.path).await.unwrap();
    // Only the try of earlier times meets the file.
    let request = serde_json::json!({"query": "lost", "from": "now-1h", "allow_partial": true});
    let reply = bed.client(0).search("/api/v1/search/hints", &request).await;
    assert_eq!(reply.unwrap()["partial"], true);
}
