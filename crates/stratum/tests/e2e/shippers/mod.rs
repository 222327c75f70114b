//! Shippers for other stores, on the routes that stand in for those.
//!
//! While each sends its lines, a reply is lost and the node is killed.

mod syslog;

use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::json;
use stratum_lab::s3::{Faults, Outage};
use tempfile::TempDir;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::process::{Child, Command};

use crate::access::KeyFile;
use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, metric};
use crate::records::{HOUR, SECOND, now, rfc3339};

/// Lines in each lot.
const LOT: u64 = 40;

struct Rig {
    bed: Bed,
    balancer: Balancer,
    write_key: String,
    reader: stratum_lab::client::Client,
    start: u64,
    keys: KeyFile,
}

fn beside(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/e2e")
        .join(name)
}

fn tool(path: &str) -> PathBuf {
    let path = beside("../../../..").join(path);
    assert!(path.exists(), "{path:?} is missing: run `make tools`");
    path
}

fn spawn(command: &mut Command) -> Child {
    command
        .stdin(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap()
}

fn command(program: impl AsRef<Path>) -> Command {
    let mut command = Command::new(program.as_ref());
    // No proxy of the caller's may reach it.
    command
        .env_clear()
        .env("PATH", std::env::var_os("PATH").unwrap());
    command
}

impl Rig {
    async fn start() -> Self {
        let keys = KeyFile::new();
        let (write_key, read_key) = (keys.add("default", "write"), keys.add("default", "read"));
        let bed = Bed::start([keys.node("all")]).await;
        Self {
            balancer: Balancer::start(vec![bed.cluster.nodes[0].http()]).await,
            reader: bed.client(0).clone().with_key(&read_key),
            start: now() / SECOND * SECOND - HOUR,
            bed,
            write_key,
            keys,
        }
    }

    fn url(&self) -> String {
        format!("http://{}", self.balancer.address)
    }

    fn line(&self, number: u64) -> String {
        format!(
            "{} ERROR no bank shard={number}",
            rfc3339(self.start + number * SECOND)
        )
    }

    fn lot(&self, number: u64) -> String {
        (number * LOT..(number + 1) * LOT)
            .map(|it| self.line(it) + "\n")
            .collect()
    }

    async fn rows(&self, sql: &str) -> serde_json::Value {
        json!(self.reader.sql(sql).await.unwrap().rows)
    }

    async fn count(&self, what: &str) -> u64 {
        self.rows(&format!("SELECT count({what}) FROM logs")).await[0][0]
            .as_u64()
            .unwrap()
    }

    async fn wait_for(&self, lines: u64) {
        let stored = async || self.count("DISTINCT body").await;
        eventually("the lines are stored", stored, |it| *it >= lines).await;
    }

    /// `input` is what the shipper reads.
    async fn ship_through_a_crash(&mut self, mut input: impl AsyncWrite + Unpin) {
        let mut write = async |text: String| {
            input.write_all(text.as_bytes()).await.unwrap();
            input.flush().await.unwrap();
        };
        write(self.lot(0) + &self.lot(1)).await;
        self.wait_for(LOT).await;
        self.balancer.lose_replies();
        write(self.lot(2) + &self.lot(3)).await;
        // Whatever the shipper sends is stored now, and it hears of none of it.
        let lost = async || self.balancer.lost_replies();
        eventually("a reply is lost", lost, |it| *it > 0).await;
        self.bed.cluster.kill_all();
        self.bed.cluster.start_stopped().await.unwrap();
        self.balancer.heal();
    }

    async fn assert_each_line_is_read(&self) {
        self.wait_for(4 * LOT).await;
        let expected = (0..4 * LOT).map(|number| {
            let time = rfc3339(self.start + number * SECOND);
            json!([time, "shop", "ERROR", number.to_string(), self.line(number)])
        });
        let columns = "time, service, level, attributes['shard'], body";
        let rows = self
            .rows(&format!(
                "SELECT DISTINCT {columns} FROM logs ORDER BY time"
            ))
            .await;
        assert_eq!(rows, expected.collect::<serde_json::Value>());
    }
}

#[tokio::test]
async fn elasticsearchs_client_stores_each_document_with_an_id_once() {
    let mut rig = Rig::start().await;
    let mut python = command(tool(".venv/bin/python"));
    let mut client = spawn(
        python
            .arg(beside("shippers/bulk.py"))
            .args([&rig.url(), &rig.write_key]),
    );
    rig.ship_through_a_crash(client.stdin.take().unwrap()).await;
    assert!(client.wait().await.unwrap().success());
    rig.assert_each_line_is_read().await;
    assert_eq!(rig.count("*").await, 4 * LOT);
}

#[tokio::test]
async fn winston_delivers_to_the_loki_route_in_either_encoding() {
    for encoding in ["json", "protobuf"] {
        let mut rig = Rig::start().await;
        let mut node = command(stratum_lab::process::on_path("node"));
        let mut client =
            spawn(
                node.arg(beside("sdks/loki.mjs"))
                    .args([&rig.url(), &rig.write_key, encoding]),
            );
        rig.ship_through_a_crash(client.stdin.as_mut().unwrap())
            .await;
        rig.assert_each_line_is_read().await;
    }
}

#[tokio::test]
async fn the_collectors_exporter_for_elasticsearch_delivers() {
    let (mut rig, folder) = (Rig::start().await, TempDir::new().unwrap());
    let file = folder.path().join("app.log");
    let input = tokio::fs::File::create(&file).await.unwrap();
    let _collector = spawn(
        command(tool(".tools/collector"))
            .arg("--config")
            .arg(beside("shippers/collector.yaml"))
            .env("FILE", &file)
            .envs([("URL", &rig.url()), ("KEY", &rig.write_key)]),
    );
    rig.ship_through_a_crash(input).await;
    rig.assert_each_line_is_read().await;
}

/// With the manual's configuration, five hours behind UTC. Returns it, and the file that it ships.
async fn start_rsyslog(folder: &TempDir, url: &str, key: &str) -> (Child, tokio::fs::File) {
    let root = tool(".tools/rsyslog");
    let libraries = root.join(format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH));
    let file = folder.path().join("app.log");
    let input = tokio::fs::File::create(&file).await.unwrap();
    let rsyslog = spawn(
        command(root.join("usr/sbin/rsyslogd"))
            .args(["-n", "-iNONE", "-f"])
            .arg(beside("shippers/rsyslog.conf"))
            .env("LD_LIBRARY_PATH", &libraries)
            .env("RSYSLOG_MODDIR", libraries.join("rsyslog"))
            .envs([("FOLDER", folder.path()), ("FILE", &file)])
            .envs([("URL", url), ("KEY", key), ("TZ", "EST5")]),
    );
    (rsyslog, input)
}

#[tokio::test]
async fn rsyslog_stores_each_line_once() {
    let (mut rig, folder) = (Rig::start().await, TempDir::new().unwrap());
    let (_rsyslog, input) = start_rsyslog(&folder, &rig.url(), &rig.write_key).await;
    rig.ship_through_a_crash(input).await;
    rig.assert_each_line_is_read().await;
    assert_eq!(rig.count("*").await, 4 * LOT);
}

/// Writes lines to a shipper's `input` while the bucket is out. Once the shipper has been refused
/// again and again, the node is killed, and later it is restarted cleanly.
async fn assert_each_line_outlasts_refusals(mut bed: Bed, mut input: impl AsyncWrite + Unpin) {
    let mut write_lot = async |lot| {
        let lines = String::from_iter((0..LOT).map(|it| format!("INFO paid {lot} {it}\n")));
        input.write_all(lines.as_bytes()).await.unwrap();
        input.flush().await.unwrap();
    };
    let outage = Faults {
        outage: Some(Outage::Refuse),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    write_lot(0).await;
    let refusals = async || metric(&bed, r#"stratum_exports_refused_total{cause="outage"}"#).await;
    eventually("the shipper is refused", refusals, |it| *it >= 3).await;
    bed.cluster.kill_all();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    write_lot(1).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    write_lot(2).await;
    drop(input);
    bed.cluster.start_stopped().await.unwrap();
    let stored = async || bed.count("(SELECT DISTINCT body FROM logs)").await;
    eventually("the lines are stored", stored, |it| *it >= 3 * LOT).await;
    assert_eq!(bed.count("logs").await, 3 * LOT);
}

#[tokio::test]
async fn rsyslog_loses_nothing_that_was_refused() {
    let (bed, folder) = (Bed::single().await, TempDir::new().unwrap());
    let (_rsyslog, input) = start_rsyslog(&folder, bed.client(0).url(), "any").await;
    assert_each_line_outlasts_refusals(bed, input).await;
}

#[tokio::test]
async fn rsyslog_keeps_its_lines_while_its_key_is_refused() {
    let (rig, folder) = (Rig::start().await, TempDir::new().unwrap());
    let listed = std::fs::read_to_string(rig.keys.path()).unwrap();
    let key = rig.keys.add("default", "write");
    let renewed = std::fs::read_to_string(rig.keys.path()).unwrap();
    std::fs::write(rig.keys.path(), listed).unwrap();
    let client = rig.bed.client(0).clone().with_key(&key);
    let status = async || client.post("/_bulk").send().await.unwrap().status();
    eventually("the key is refused", status, |it| *it == 401).await;

    let (_rsyslog, mut input) = start_rsyslog(&folder, client.url(), &key).await;
    input.write_all(b"INFO paid\n").await.unwrap();
    input.flush().await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    std::fs::write(rig.keys.path(), renewed).unwrap();
    eventually("it is stored", async || rig.count("*").await, |it| *it == 1).await;
}

#[tokio::test]
async fn elasticsearchs_client_loses_nothing_that_was_refused() {
    let bed = Bed::single().await;
    let mut client = spawn(
        command(tool(".venv/bin/python"))
            .arg(beside("shippers/bulk.py"))
            .args([bed.client(0).url(), "any"]),
    );
    assert_each_line_outlasts_refusals(bed, client.stdin.take().unwrap()).await;
}

#[tokio::test]
async fn a_shipper_at_its_defaults_gives_up_in_an_outage() {
    let mut bed = Bed::single().await;
    bed.cluster.kill_all();
    let program = "import sys, elasticsearch.helpers as h, elasticsearch as e\n\
        h.bulk(e.Elasticsearch(sys.argv[1]), [{'_index': 'logs', 'message': 'up'}])";
    let mut python = command(tool(".venv/bin/python"));
    let client = spawn((python.args(["-c", program, bed.client(0).url()])).stderr(Stdio::piped()));
    let outage = std::time::Duration::from_secs(300);
    let ended = tokio::time::timeout(outage, client.wait_with_output()).await;
    let said = String::from_utf8(ended.unwrap().unwrap().stderr).unwrap();
    assert!(said.contains("ConnectionError"), "{said}");
}

#[tokio::test]
async fn a_time_without_a_zone_is_in_that_of_rsyslogs_machine() {
    let (bed, folder) = (Bed::single().await, TempDir::new().unwrap());
    let (_rsyslog, mut input) = start_rsyslog(&folder, bed.client(0).url(), "any").await;
    let time = now() / SECOND * SECOND;
    let line = format!("{:.19} INFO paid\n", rfc3339(time - 5 * HOUR));
    input.write_all(line.as_bytes()).await.unwrap();
    input.flush().await.unwrap();
    let times = async || bed.rows("SELECT time FROM logs").await;
    let times = eventually("it is stored", times, |it| *it != json!([])).await;
    assert_eq!(times, json!([[rfc3339(time)]]));
}

#[tokio::test]
async fn rsyslog_loses_no_text_of_a_long_line() {
    let (bed, folder) = (Bed::single().await, TempDir::new().unwrap());
    let (_rsyslog, mut input) = start_rsyslog(&folder, bed.client(0).url(), "any").await;
    let lines = [20_000, 600_000].map(|it| "x".repeat(it) + "\n").concat() + "end\n";
    input.write_all(lines.as_bytes()).await.unwrap();
    input.flush().await.unwrap();
    let ends = async || bed.count("logs WHERE body = 'end'").await;
    eventually("the last line is stored", ends, |it| *it > 0).await;
    let sql = "SELECT sum(length(body)) FROM logs WHERE body LIKE 'x%'";
    assert_eq!(bed.rows(sql).await, json!([[620_000]]));
}

#[tokio::test]
async fn rsyslog_loses_no_text_after_a_nul() {
    let (bed, folder) = (Bed::single().await, TempDir::new().unwrap());
    let (_rsyslog, mut input) = start_rsyslog(&folder, bed.client(0).url(), "any").await;
    input.write_all(b"bob\0 paid\n\0\0up\n").await.unwrap();
    input.flush().await.unwrap();
    eventually(
        "both are stored",
        async || bed.count("logs").await,
        |it| *it == 2,
    )
    .await;
    let bodies = bed.rows("SELECT body FROM logs ORDER BY body").await;
    assert_eq!(bodies, json!([["\0\0up"], ["bob\0 paid"]]));
}

#[tokio::test]
async fn rsyslog_loses_no_line_after_a_large_hole() {
    let (bed, folder) = (Bed::single().await, TempDir::new().unwrap());
    let (_rsyslog, mut input) = start_rsyslog(&folder, bed.client(0).url(), "any").await;
    let text = "\0".repeat(250_000) + "paid\nend\n";
    input.write_all(text.as_bytes()).await.unwrap();
    input.flush().await.unwrap();
    let ends = async || bed.count("logs WHERE body = 'end'").await;
    eventually("the last line is stored", ends, |it| *it > 0).await;
    assert_eq!(bed.count("logs WHERE right(body, 4) = 'paid'").await, 1);
}

#[tokio::test]
async fn rsyslog_drops_what_a_proxy_refuses() {
    use tonic::{
        service::AxumRouter,
        transport::{Server, server::TcpIncoming},
    };
    let (sender, mut writes) = tokio::sync::mpsc::unbounded_channel();
    let refuse = async move |body: String| {
        if !body.is_empty() {
            sender.send(body).unwrap();
        }
        (
            reqwest::StatusCode::BAD_GATEWAY,
            r#"{"message":"no upstream"}"#,
        )
    };
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", incoming.local_addr().unwrap());
    let proxy = (Server::builder().accept_http1(true))
        .add_routes(AxumRouter::new().fallback(refuse).into());
    tokio::spawn(proxy.serve_with_incoming(incoming));
    let folder = TempDir::new().unwrap();
    let (_rsyslog, mut input) = start_rsyslog(&folder, &url, "any").await;
    for line in ["refused\n", "next\n"] {
        input.write_all(line.as_bytes()).await.unwrap();
        input.flush().await.unwrap();
        let write = tokio::time::timeout(std::time::Duration::from_secs(300), writes.recv());
        let write = write.await.unwrap().unwrap();
        assert_eq!(write.contains("refused"), line == "refused\n", "{write}");
    }
}

#[tokio::test]
async fn an_index_may_have_the_name_of_a_page_of_the_web_ui() {
    let bed = Bed::single().await;
    let indexes = ["alerts", "assets", "dashboards", "services", "trace"];
    for index in indexes {
        let request = bed.client(0).post(&format!("/{index}/_bulk"));
        let reply = request.body("{\"create\":{}}\n{}\n").send().await.unwrap();
        assert_eq!(reply.status(), 200, "{index}");
    }
    let services = bed.rows("SELECT service FROM logs ORDER BY 1").await;
    assert_eq!(services, json!(indexes.map(|it| [it])));
}

#[tokio::test]
async fn lines_under_a_key_are_stored_once_across_a_crash() {
    let mut rig = Rig::start().await;
    let url = format!("{}/api/v1/lines?service=shop", rig.bed.client(0).url());
    for _ in 0..2 {
        let post = reqwest::Client::new()
            .post(&url)
            .basic_auth("", Some(&rig.write_key));
        let text = String::from_iter((0..4).map(|it| rig.lot(it)));
        let post = post.header("idempotency-key", "nightly").body(text);
        let send = async || post.try_clone().unwrap().send().await.unwrap().status();
        eventually("the lines are acknowledged", send, |it| it.is_success()).await;
        rig.bed.cluster.kill_all();
        rig.bed.cluster.start_stopped().await.unwrap();
    }
    rig.assert_each_line_is_read().await;
    assert_eq!(rig.count("*").await, 4 * LOT);
}

/// A browser sends a password that it was once given with any site's requests.
#[tokio::test]
async fn a_password_opens_only_the_routes_that_write() {
    let keys = KeyFile::new();
    let key = keys.add("default", "read,write,admin");
    let bed = Bed::start([keys.node("all")]).await;
    let post = async |path: &str, password: &str| {
        let post = reqwest::Client::new().post(format!("{}{path}", bed.client(0).url()));
        let reply = post.basic_auth("a", Some(password)).send().await.unwrap();
        let challenges = reply.headers().get_all("www-authenticate");
        let asks = challenges
            .iter()
            .any(|it| it.as_bytes().starts_with(b"Basic"));
        (reply.status().as_u16(), asks)
    };
    assert_eq!(post("/_bulk", &key).await, (200, false));
    assert_eq!(post("/_bulk", "wrong").await, (401, true));
    assert_eq!(post("/api/v1/sql", &key).await, (401, false));
}
