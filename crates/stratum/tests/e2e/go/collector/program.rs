//! Runs the Collector on deploy/collector.yaml or at its defaults, with ports and folders of its
//! own.

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use stratum_lab::client::{Client, Fleet};
use stratum_lab::cluster::Port;
use stratum_lab::process::children;
use tempfile::TempDir;

use crate::bed::eventually;
use crate::go::{Daemon, repository, tool};

pub struct Collector {
    daemon: Option<Daemon>,
    /// Of two configurations, the later one wins.
    arguments: Vec<String>,
    /// What each queue may hold, if deploy/collector.sh starts it.
    script_queue_bytes: Option<u64>,
    tails_files: bool,
    folder: TempDir,
    /// For OTLP/gRPC, OTLP/HTTP and its own metrics.
    ports: [Port; 3],
}

impl Collector {
    /// As we recommend it, which is with the exporter `otlp_grpc`. Any other takes its place, with
    /// the same settings.
    pub fn new(exporter: &str) -> Self {
        let file = fs::read_to_string(repository().join("deploy/collector.yaml")).unwrap();
        let file = match exporter {
            "otlp_grpc" => file,
            _ => file.replace("keepalive:", "# Only for gRPC:"),
        };
        Self::on(&json!({}), |folder| {
            file.replace("otlp_grpc", exporter)
                .replace("/var/lib/otelcol", &format!("{folder}/state"))
        })
    }

    /// Through deploy/collector.sh.
    pub fn through_script(queue_bytes: u64) -> Self {
        let mut collector = Self::new("otlp_grpc");
        collector.script_queue_bytes = Some(queue_bytes);
        collector.arguments[0] = collector.arguments[0].replace("--config=", "");
        collector
    }

    /// A copy that takes queues of any size, so that they fill quickly.
    pub fn script(&self) -> PathBuf {
        let script = fs::read_to_string(repository().join("deploy/collector.sh")).unwrap();
        let (before, after) = script.split_once(">= 128 << 20").unwrap();
        let path = self.folder.path().join("collector.sh");
        if !path.exists() {
            fs::write(&path, [before, after].join("> 0")).unwrap();
        }
        path
    }

    /// With the least that it takes to tail files and to listen, and with `settings`.
    pub fn at_defaults(exporter: &str, settings: Value) -> Self {
        let mut collector = Self::on(&settings, |folder| {
            let storage =
                json!({ "directory": format!("{folder}/state"), "create_directory": true });
            let files = json!({ "include": [format!("{folder}/*.log")], "start_at": "beginning" });
            let least = json!({
                "extensions": { "file_storage": storage },
                "receivers": { "file_log": files },
                "exporters": {
                    "otlp_grpc": { "endpoint": "${env:STRATUM_GRPC_URL}", "tls": { "insecure": true } },
                    "otlp_http": { "endpoint": "${env:STRATUM_HTTP_URL}" },
                },
                "service": { "pipelines": {
                    "logs": { "receivers": ["otlp", "file_log"], "exporters": [exporter] },
                    "traces": { "receivers": ["otlp"], "exporters": [exporter] },
                } },
            });
            least.to_string()
        });
        collector.tails_files = true;
        collector
    }

    pub fn tails_files(&self) -> bool {
        self.tails_files
    }

    /// `base` makes the configuration for a folder, and `settings` override it.
    fn on(settings: &Value, base: impl FnOnce(&str) -> String) -> Self {
        let (folder, ports) = (
            TempDir::new().unwrap(),
            [(); 3].map(|()| Port::reserve().unwrap()),
        );
        let [grpc, http, metrics] = ports.each_ref().map(Port::address);
        let prometheus = json!({ "host": metrics.ip(), "port": metrics.port() });
        let changes = json!({
            "receivers": {
                "otlp": { "protocols": { "grpc": { "endpoint": grpc }, "http": { "endpoint": http } } },
            },
            "service": {
                "telemetry": { "metrics": { "readers": [{ "pull": { "exporter": { "prometheus": prometheus } } }] } },
            },
        });
        let base = base(folder.path().to_str().unwrap());
        let configs = [base, changes.to_string(), settings.to_string()];
        let mut arguments = Vec::new();
        for (number, config) in configs.iter().enumerate() {
            let path = folder.path().join(format!("{number}.yaml"));
            fs::write(&path, config).unwrap();
            arguments.push(format!("--config={}", path.display()));
        }
        Self {
            daemon: None,
            arguments,
            script_queue_bytes: None,
            tails_files: false,
            folder,
            ports,
        }
    }

    /// They override the earlier ones.
    pub fn set(&mut self, settings: Value) {
        let path = self.folder.path().join("more.yaml");
        fs::write(&path, settings.to_string()).unwrap();
        self.arguments.push(format!("--config={}", path.display()));
    }

    /// A file of the repository, whose settings override the earlier ones.
    pub fn add(&mut self, file: &str) {
        self.arguments
            .push(format!("--config={}", repository().join(file).display()));
    }

    /// With the queue and the positions in files that the last run left.
    pub fn start(&mut self, url: &str, env: &[(&str, &str)]) {
        let mut command = tool("collector");
        if let Some(bytes) = self.script_queue_bytes {
            let program = command.get_program().to_owned();
            command = Command::new("/bin/bash");
            command
                .arg(self.script())
                .env_clear()
                .env("OTELCOL", program)
                .env("STRATUM_QUEUE_BYTES", bytes.to_string());
        }
        command.args(&self.arguments);
        command
            .envs([("STRATUM_GRPC_URL", url), ("STRATUM_HTTP_URL", url)])
            .envs(env.iter().copied());
        self.daemon = Some(Daemon::start(command, self.folder.path()));
    }

    /// `kill -9`.
    pub fn kill(&mut self) {
        self.daemon = None;
    }

    /// SIGTERM, and a wait for its end.
    pub async fn terminate(&mut self) {
        let daemon = self.daemon.as_mut().unwrap();
        daemon.process.signal(Signal::SIGTERM);
        self.end().await;
    }

    /// To the Collector itself, which the script's second process runs.
    pub fn signal_beneath_script(&self, signal: Signal) {
        for pid in children(self.pid()).into_iter().flat_map(children) {
            if fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it == "collector\n") {
                kill(Pid::from_raw(pid as i32), signal).unwrap();
            }
        }
    }

    /// Waits for it.
    pub async fn end(&mut self) {
        let mut daemon = self.daemon.take().unwrap();
        eventually(
            "the Collector has ended",
            async || daemon.process.exit_status(),
            Option::is_some,
        )
        .await;
    }

    pub fn pid(&self) -> u32 {
        self.daemon.as_ref().unwrap().process.pid().unwrap()
    }

    /// What it has logged, in all its runs.
    pub fn output(&self) -> String {
        fs::read_to_string(self.folder.path().join("output.txt")).unwrap()
    }

    pub fn assert_running(&mut self) {
        self.daemon.as_mut().unwrap().assert_running();
    }

    /// Where it looks for files, and keeps its queues under `state`.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// To one of the files that it tails.
    pub fn append(&self, name: &str, text: &str) {
        let file = File::options()
            .create(true)
            .append(true)
            .open(self.folder.path().join(format!("{name}.log")));
        file.unwrap().write_all(text.as_bytes()).unwrap();
    }

    pub fn grpc_address(&self) -> SocketAddr {
        self.ports[0].address()
    }

    pub fn http_address(&self) -> SocketAddr {
        self.ports[1].address()
    }

    pub fn receiver(&self) -> Fleet {
        Fleet::new([Client::new(&format!("http://{}", self.http_address()))])
    }

    /// The size of its queues, with the requests that are open.
    pub async fn queued(&self) -> Option<u64> {
        self.metric("otelcol_exporter_queue_size").await
    }

    /// Logs that it has read or been sent.
    pub async fn received(&self) -> Option<u64> {
        self.metric("otelcol_receiver_accepted_log_records").await
    }

    /// Logs that it has had acknowledged.
    pub async fn sent(&self) -> Option<u64> {
        self.metric("otelcol_exporter_sent_log_records").await
    }

    /// Spans that it has had acknowledged.
    pub async fn sent_spans(&self) -> Option<u64> {
        self.metric("otelcol_exporter_sent_spans").await
    }

    /// The sum over all labels, once the Collector tells.
    async fn metric(&self, name: &str) -> Option<u64> {
        let client = Client::new(&format!("http://{}", self.ports[2].address()));
        let text = client.metrics().await.ok()?;
        let series = text.lines().filter(|line| line.starts_with(name));
        series
            .map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64)
            .reduce(|sum, value| sum + value)
    }
}
