//! Runs the Collector on deploy/collector.yaml, with ports and folders of its own.

use std::fs::{self, File};
use std::io::Write;

use serde_json::{Value, json};
use stratum_lab::client::{Client, Fleet};
use stratum_lab::cluster::Port;
use tempfile::TempDir;

use crate::go::{Daemon, repository, tool};

pub struct Collector {
    daemon: Option<Daemon>,
    folder: TempDir,
    /// For OTLP/gRPC, OTLP/HTTP and its own metrics.
    ports: [Port; 3],
}

impl Collector {
    /// `queue` is added to the exporter's `sending_queue`.
    pub fn new(exporter: &str, queue: Value) -> Self {
        let (folder, ports) = (
            TempDir::new().unwrap(),
            [(); 3].map(|()| Port::reserve().unwrap()),
        );
        let [grpc, http, metrics] = ports.each_ref().map(Port::address);
        let prometheus = json!({ "host": metrics.ip(), "port": metrics.port() });
        let changes = json!({
            "extensions": { "file_storage": { "directory": folder.path().join("state") } },
            "receivers": {
                "otlp": { "protocols": { "grpc": { "endpoint": grpc }, "http": { "endpoint": http } } },
                "file_log": { "include": [folder.path().join("*.log")] },
            },
            "exporters": { exporter: { "sending_queue": queue } },
            "service": {
                "pipelines": { "logs": { "exporters": [exporter] }, "traces": { "exporters": [exporter] } },
                "telemetry": { "metrics": { "readers": [{ "pull": { "exporter": { "prometheus": prometheus } } }] } },
            },
        });
        fs::write(folder.path().join("changes.yaml"), changes.to_string()).unwrap();
        Self {
            daemon: None,
            folder,
            ports,
        }
    }

    /// With the queue and the positions in files that the last run left.
    pub fn start(&mut self, url: &str, env: &[(&str, &str)]) {
        let mut command = tool("collector");
        for config in [
            repository().join("deploy/collector.yaml"),
            self.folder.path().join("changes.yaml"),
        ] {
            command.arg("--config").arg(config);
        }
        command.arg("--feature-gates=stanza.synchronousLogEmitter");
        command
            .envs([("STRATUM_GRPC_URL", url), ("STRATUM_HTTP_URL", url)])
            .envs(env.iter().copied());
        self.daemon = Some(Daemon::start(command, self.folder.path()));
    }

    /// `kill -9`.
    pub fn kill(&mut self) {
        self.daemon = None;
    }

    pub fn assert_running(&mut self) {
        self.daemon.as_mut().unwrap().assert_running();
    }

    /// To one of the files that it tails.
    pub fn append(&self, name: &str, text: &str) {
        let file = File::options()
            .create(true)
            .append(true)
            .open(self.folder.path().join(format!("{name}.log")));
        file.unwrap().write_all(text.as_bytes()).unwrap();
    }

    pub fn receiver(&self) -> Fleet {
        Fleet::new([Client::new(&format!("http://{}", self.ports[1].address()))])
    }

    /// Requests that are waiting or open, once it tells.
    pub async fn queued(&self) -> Option<u64> {
        let text = Client::new(&format!("http://{}", self.ports[2].address()))
            .metrics()
            .await
            .ok()?;
        let queues = text
            .lines()
            .filter(|line| line.starts_with("otelcol_exporter_queue_size"));
        queues
            .map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
            .reduce(|sum, size| sum + size)
    }
}
