//! The OpenTelemetry SDKs for Node.js and Python, straight to Stratum.
//!
//! They run at their defaults but for the exporter's timeout. After its 10 s they drop a batch,
//! and a busy machine can take that long to restart a node.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::json;
use stratum_lab::cluster::Node;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};

use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, node};
use crate::records::{CENSUS, census_of};

/// A program that logs what it is told to.
struct Program(Child);

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/e2e/sdks")
}

impl Program {
    fn node(processor: &str, replicas: usize, url: &str) -> Self {
        let is_installed = folder().join("node_modules").exists();
        assert!(is_installed, "the SDK is not installed: run `make tools`");
        let mut command = Command::new(stratum_lab::process::on_path("node"));
        command.args(["emit.mjs", processor, &replicas.to_string()]);
        Self::start(command, &[], url, "240000")
    }

    fn python(protocol: &str, url: &str) -> Self {
        Self::python_with(&[], protocol, url)
    }

    fn python_with(settings: &[(&str, &str)], protocol: &str, url: &str) -> Self {
        let mut command = Command::new(folder().join("../../../../../.venv/bin/python"));
        command.args(["emit.py", protocol]);
        Self::start(command, settings, url, "240")
    }

    /// Node's SDK reads `timeout` as milliseconds, and Python's as seconds.
    fn start(mut command: Command, settings: &[(&str, &str)], url: &str, timeout: &str) -> Self {
        command
            .env_clear()
            .envs(settings.iter().copied())
            .env("PATH", std::env::var_os("PATH").unwrap());
        command
            .env("OTEL_EXPORTER_OTLP_ENDPOINT", url)
            .env("OTEL_EXPORTER_OTLP_TIMEOUT", timeout);
        command
            .current_dir(folder())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true);
        Self(command.spawn().unwrap())
    }

    async fn log(&mut self, bodies: Vec<String>, pause_ms: u64) {
        let order = format!("{}\n", json!({ "bodies": bodies, "pause_ms": pause_ms }));
        self.0
            .stdin
            .as_mut()
            .unwrap()
            .write_all(order.as_bytes())
            .await
            .unwrap();
    }

    /// Waits until the SDK has flushed what it was told to log.
    async fn flushed(&mut self) {
        self.0.stdout.as_mut().unwrap().read_u8().await.unwrap();
    }

    /// Waits until it has sent everything.
    async fn finish(mut self) {
        assert!(self.0.wait().await.unwrap().success());
    }
}

fn numbers(numbers: Range<u64>) -> Vec<String> {
    numbers.map(|number| number.to_string()).collect()
}

/// Has a program log `count` lines twice. The node stores the second lot, its reply is lost, and it
/// is killed and started again.
async fn retry_after_a_crash(
    port: fn(&Node) -> SocketAddr,
    start: impl FnOnce(&str) -> Program,
    count: u64,
) -> Bed {
    let mut bed = Bed::single().await;
    let balancer = Balancer::start(vec![port(&bed.cluster.nodes[0])]).await;
    let mut program = start(&format!("http://{}", balancer.address));
    program.log(numbers(0..count), 2).await;
    program.flushed().await;
    let stored = async || bed.count("logs").await;
    eventually("the first lines are stored", stored, |&n| n == count).await;

    balancer.lose_replies();
    program.log(numbers(count..2 * count), 2).await;
    eventually("later lines are stored", stored, |&n| n > count).await;
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    balancer.heal();
    program.finish().await;
    bed
}

#[tokio::test]
async fn pythons_retries_are_stored_once() {
    for (protocol, port) in [("grpc", Node::grpc as fn(&_) -> _), ("http", Node::http)] {
        let bed = retry_after_a_crash(port, |url| Program::python(protocol, url), 100).await;
        assert_eq!(bed.rows(CENSUS).await, census_of(200), "{protocol}");
        assert_eq!(bed.count("spans").await, 2, "{protocol}");
    }
}

#[tokio::test]
async fn a_line_that_python_repeats_is_stored_each_time() {
    let bed = Bed::single().await;
    let mut program = Program::python("http", bed.client(0).url());
    program.log(vec!["backup failed".into(); 2000], 0).await;
    program.finish().await;
    assert_eq!(bed.count("logs").await, 2000);
}

fn readmes_settings() -> Vec<(&'static str, &'static str)> {
    let words = include_str!("../../../../../README.md").split_whitespace();
    let settings = words.filter(|it| it.starts_with("OTEL_"));
    Vec::from_iter(settings.filter_map(|it| it.split_once('=')))
}

#[tokio::test]
async fn with_the_readmes_settings_stack_traces_make_no_batch_too_large() {
    let bed = Bed::single().await;
    let mut program = Program::python_with(&readmes_settings(), "http", bed.client(0).url());
    program.log(vec!["x".repeat(32_000); 3000], 0).await;
    program.finish().await;
    assert_eq!(bed.count("logs").await, 3000);
}

#[tokio::test]
async fn with_the_readmes_settings_a_burst_outruns_no_acks() {
    let settings = readmes_settings();
    let bed = Bed::start_on(stratum_lab::s3::Config::default(), [node("all")]).await;
    let mut program = Program::python_with(&settings, "http", bed.client(0).url());
    program.log(numbers(0..30_000), 0).await;
    program.finish().await;
    assert_eq!(bed.rows(CENSUS).await, census_of(30_000));
}

/// No ack comes until the program has logged them all, which the end of its span shows.
#[tokio::test]
async fn an_sdk_at_its_defaults_drops_what_outruns_its_acks() {
    let bed = Bed::single().await;
    let balancer = Balancer::start(vec![bed.cluster.nodes[0].http()]).await;
    balancer.lose_replies();
    let mut program = Program::python("http", &format!("http://{}", balancer.address));
    program.log(numbers(0..30_000), 0).await;
    let spans = async || bed.count("spans").await;
    eventually("its span has ended", spans, |it| *it > 0).await;
    balancer.heal();
    program.finish().await;
    let stored = bed.count("logs").await;
    assert!((2048..30_000).contains(&stored), "{stored}");
}

#[tokio::test]
async fn nodes_retries_are_stored_once_if_a_batch_has_sixteen_times() {
    let bed = retry_after_a_crash(Node::http, |url| Program::node("batch", 1, url), 16).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(32));
}

/// The limit that docs/collector.md states, and the proof that these tests can see a double.
#[tokio::test]
async fn a_single_line_that_node_retries_is_stored_twice() {
    let bed = retry_after_a_crash(Node::http, |url| Program::node("simple", 1, url), 1).await;
    let lines = bed
        .rows("SELECT count(body), count(DISTINCT body) FROM logs")
        .await;
    assert!(
        lines[0][0].as_u64() > Some(2) && lines[0][1] == 2,
        "{lines}"
    );
}

/// Its times are milliseconds, so most of these requests are equal, byte for byte.
#[tokio::test]
async fn a_line_that_node_repeats_is_stored_each_time() {
    let bed = Bed::single().await;
    let mut program = Program::node("simple", 1, bed.client(0).url());
    program.log(vec!["backup failed".into(); 20], 0).await;
    program.finish().await;
    assert_eq!(bed.count("logs").await, 20);
}

#[tokio::test]
async fn equal_batches_from_nodes_replicas_are_all_stored() {
    let bed = Bed::single().await;
    let mut program = Program::node("batch", 6, bed.client(0).url());
    // Each replica logs each lot within a millisecond or so of the others.
    for _ in 0..3 {
        program.log(numbers(0..4), 0).await;
    }
    program.finish().await;
    assert_eq!(bed.count("logs").await, 6 * 12);
}
