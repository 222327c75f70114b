//! The alert rules are valid, fire when they should, and use metrics that nodes really have.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;
use std::process::Command;

use serde_json::json;
use stratum_lab::s3::{Family, Faults};
use stratum_lab::{client::Client, cluster::Port};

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

/// The value of each series.
type Scrape = BTreeMap<String, String>;

/// `None` while the node does not answer.
async fn try_to_scrape(client: &Client) -> Option<Scrape> {
    let text = client.metrics().await.ok()?;
    let samples = text.lines().filter(|it| !it.starts_with('#'));
    let samples = samples.filter_map(|it| it.rsplit_once(' '));
    Some(
        samples
            .map(|(series, value)| (series.into(), value.into()))
            .collect(),
    )
}

async fn scrape(client: &Client) -> Scrape {
    let scrape = async || try_to_scrape(client).await;
    eventually("it is scraped", scrape, Option::is_some)
        .await
        .unwrap()
}

/// Had Prometheus made these `scrapes` a minute apart, the `alert` would be firing at the last.
fn check_fires(alert: &str, scrapes: &[Scrape]) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let names = BTreeSet::from_iter(scrapes.iter().flat_map(Scrape::keys));
    let series = names.into_iter().map(|name| {
        let values = scrapes
            .iter()
            .map(|it| it.get(name).map_or("stale", String::as_str));
        json!({ "series": name, "values": Vec::from_iter(values).join(" ") })
    });
    let test = json!({
        "rule_files": [root.join("deploy/alerts.yaml")],
        "tests": [{
            "interval": "1m",
            "input_series": Vec::from_iter(series),
            "promql_expr_test": [{
                "expr": format!("group(ALERTS{{alertname='{alert}', alertstate='firing'}})"),
                "eval_time": format!("{}m", scrapes.len() - 1),
                "exp_samples": [{ "labels": "{}", "value": 1 }],
            }],
        }],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, test.to_string()).unwrap();
    let mut promtool = Command::new(root.join(".tools/promtool"));
    let output = promtool
        .args(["test", "rules"])
        .arg(file.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_lone_leader_that_keeps_crashing_raises_an_alert() {
    let (mut bed, mut scrapes) = (Bed::stopped([node("catalog")]), Vec::new());
    for _ in 0..7 {
        bed.cluster.start_stopped().await.unwrap();
        scrapes.push(scrape(bed.client(0)).await);
        bed.cluster.kill_all();
    }
    check_fires("StratumLeaderChanging", &scrapes);
}

#[tokio::test]
async fn a_node_that_never_hears_a_leader_raises_an_alert() {
    let mut bed = Bed::stopped([node("ingest,query")]);
    bed.cluster.nodes[0].start().unwrap();
    let is_stale = |it: &Scrape| {
        (it.get("stratum_snapshot_age_seconds"))
            .is_some_and(|it| it.parse().is_ok_and(|age: f64| age > 15.0))
    };
    let last = eventually(
        "it is stale",
        async || scrape(bed.client(0)).await,
        is_stale,
    )
    .await;
    check_fires("StratumSnapshotStale", &vec![last; 3]);
}

#[tokio::test]
async fn a_deleted_syslog_key_and_a_broken_keys_file_each_raise_an_alert() {
    let (keys, port) = (KeyFile::new(), Port::reserve().unwrap());
    let key = keys.add("acme", "metrics");
    let without_writer = std::fs::read(keys.path()).unwrap();
    let spec = keys.node("all").flag("syslog", port.address());
    let bed = Bed::start([spec.flag("syslog-key", keys.add("acme", "write"))]).await;
    let client = bed.client(0).clone().with_key(key);
    let sender = std::net::TcpStream::connect(port.address()).unwrap();
    std::fs::write(keys.path(), without_writer).unwrap();
    const TRIES: &str = r#"stratum_request_seconds_count{route="syslog",status="503"}"#;
    let mut scrapes = Vec::<Scrape>::new();
    for _ in 0..5 {
        let send = async || {
            (&sender)
                .write_all(b"<14>1 - web-1 shop - - - paid\n")
                .unwrap();
            scrape(&client).await
        };
        let before = scrapes.last().and_then(|it| it.get(TRIES));
        let next = eventually("it tries again", send, |it| it.get(TRIES) != before).await;
        scrapes.extend(vec![next; 3]);
    }
    check_fires("StratumWritesRefused", &scrapes);

    keys.append("revokd = true\n");
    let is_failing = |it: &Scrape| {
        it.iter()
            .any(|it| it.0.starts_with("stratum_reload_failing") && it.1 == "1")
    };
    let last = eventually("it fails", async || scrape(&client).await, is_failing).await;
    // After a minute it refuses every key, and so every scrape.
    let refused = Scrape::from([(r#"up{job="stratum"}"#.into(), "0".into())]);
    check_fires(
        "StratumReloadFailing",
        &[vec![last], vec![refused; 10]].concat(),
    );
}

#[tokio::test]
async fn queries_that_fail_over_mcp_raise_an_alert() {
    let bed = Bed::start([node("ingest,query,catalog").flag("cache-size", "0")]).await;
    bed.store(&logs_of("shop", [log(now(), "lost")])).await;
    let [file] = bed.objects(&[Family::Data]).await.try_into().unwrap();
    bed.bucket.lose(&file.path).await.unwrap();
    let tool = json!({ "name": "sql", "arguments": { "sql": "SELECT max(body) FROM logs" } });
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": tool });
    let mut scrapes = Vec::new();
    for _ in 0..5 {
        bed.client(0).post("/mcp").json(&call).send().await.unwrap();
        scrapes.extend(vec![scrape(bed.client(0)).await; 3]);
    }
    check_fires("StratumQueriesFailing", &scrapes);
}
