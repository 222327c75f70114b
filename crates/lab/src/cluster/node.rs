//! One `stratum serve`, through any number of deaths and restarts.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use nix::sys::signal::Signal;

use super::port::Port;
use super::store::Store;
use crate::client::Client;
use crate::process::{Process, Slowdown, Usage};

/// Far beyond any healthy start or drain, even on a crowded machine.
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default)]
pub struct NodeSpec {
    /// The value of `--role`.
    pub roles: String,
    /// Anything but the store, the roles, the addresses and the cache folder, which the launcher
    /// sets.
    pub flags: Vec<String>,
    pub env: Vec<(String, String)>,
    /// The CPUs that the node may use; empty for all.
    pub cpus: Vec<usize>,
    /// In place of the store's own endpoint, such as a proxy in front of it.
    pub s3_endpoint: Option<String>,
    /// Where other nodes should call, such as a proxy in front of [`Node::peer`].
    pub advertise: Option<SocketAddr>,
    /// Take OTLP's usual ports, 4318 and 4317, if they are free.
    pub usual_ports: bool,
}

impl NodeSpec {
    pub fn new(roles: &str) -> Self {
        Self {
            roles: roles.to_owned(),
            ..Self::default()
        }
    }

    /// `.flag("memory", "1GiB")` passes `--memory=1GiB`.
    pub fn flag(mut self, name: &str, value: impl std::fmt::Display) -> Self {
        self.flags.push(format!("--{name}={value}"));
        self
    }

    pub fn env(mut self, name: &str, value: impl Into<String>) -> Self {
        self.env.push((name.to_owned(), value.into()));
        self
    }

    pub fn has_role(&self, role: &str) -> bool {
        self.roles.split(',').any(|own| own == role || own == "all")
    }
}

pub struct Node {
    /// Changes take effect at the next start.
    pub spec: NodeSpec,
    /// The same, so that a restart can be an upgrade.
    pub binary: PathBuf,
    store: Store,
    http: Port,
    grpc: Port,
    peer: Port,
    cache_dir: PathBuf,
    log_path: PathBuf,
    client: Client,
    process: Option<Process>,
    /// Of the processes that have ended.
    spent_cpu_seconds: f64,
}

impl Node {
    pub(super) fn new(
        binary: PathBuf,
        store: Store,
        spec: NodeSpec,
        cache_dir: PathBuf,
        log_path: PathBuf,
    ) -> anyhow::Result<Self> {
        let reserve = |usual| Port::reserve_preferring(spec.usual_ports.then_some(usual));
        let (http, grpc, peer) = (reserve(4318)?, reserve(4317)?, Port::reserve()?);
        let client = Client::new(&format!("http://{}", http.address()));
        let (process, spent_cpu_seconds) = (None, 0.0);
        Ok(Self {
            spec,
            binary,
            store,
            http,
            grpc,
            peer,
            cache_dir,
            log_path,
            client,
            process,
            spent_cpu_seconds,
        })
    }

    pub fn http(&self) -> SocketAddr {
        self.http.address()
    }

    pub fn grpc(&self) -> SocketAddr {
        self.grpc.address()
    }

    pub fn peer(&self) -> SocketAddr {
        self.peer.address()
    }

    /// How the status call names this node.
    pub fn advertised(&self) -> String {
        self.spec.advertise.unwrap_or(self.peer()).to_string()
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn cache_dir(&self) -> &Path {
        &self.cache_dir
    }

    /// Standard output and error, of all its runs.
    pub fn log_path(&self) -> &Path {
        &self.log_path
    }

    /// `stratum SUBCOMMAND --store=...`, with the environment that this node reaches its store
    /// through.
    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .arg(subcommand)
            .arg(format!("--store={}", self.store.url))
            .stdin(Stdio::null());
        // The caller's own settings must not reach the node, least of all real credentials.
        const SETTINGS: [&str; 5] = ["STRATUM_", "AWS_", "GOOGLE_", "SERVICE_ACCOUNT", "AZURE_"];
        for (name, _) in std::env::vars_os() {
            if name
                .to_str()
                .is_some_and(|name| SETTINGS.iter().any(|it| name.starts_with(it)))
            {
                command.env_remove(name);
            }
        }
        let endpoint = self
            .spec
            .s3_endpoint
            .as_deref()
            .or(self.store.s3_endpoint.as_deref());
        command.envs(endpoint.into_iter().flat_map(crate::s3::client_env));
        command.envs(self.spec.env.iter().cloned());
        command
    }

    /// Starts the process, with the cache that the last one left. One that still runs is killed
    /// first.
    pub fn start(&mut self) -> anyhow::Result<()> {
        self.kill();
        fs::create_dir_all(&self.cache_dir)?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(&self.log_path)?;
        let mut command = self.command("serve");
        command
            .arg(format!("--role={}", self.spec.roles))
            .arg(format!("--http={}", self.http()))
            .arg(format!("--grpc={}", self.grpc()))
            .arg(format!("--peer={}", self.peer()))
            .args(
                self.spec
                    .advertise
                    .map(|address| format!("--advertise={address}")),
            )
            .arg(format!("--cache-dir={}", self.cache_dir.display()))
            .args(&self.spec.flags)
            .stdout(log.try_clone()?)
            .stderr(log);
        let process = Process::spawn(command, &self.spec.cpus);
        self.process =
            Some(process.with_context(|| {
                format!("running {} (try `make build`)", self.binary.display())
            })?);
        Ok(())
    }

    pub fn start_with_empty_cache(&mut self) -> anyhow::Result<()> {
        self.kill();
        if self.cache_dir.exists() {
            fs::remove_dir_all(&self.cache_dir)?;
        }
        self.start()
    }

    pub async fn wait_ready(&mut self) -> anyhow::Result<()> {
        let started = Instant::now();
        while !self.client.is_ready().await {
            if let Some(status) = self.exit_status() {
                bail!(
                    "a node ended before it was ready ({status})\n{}",
                    self.log_tail()
                );
            }
            ensure!(
                started.elapsed() < TIMEOUT,
                "a node was not ready in {TIMEOUT:?}\n{}",
                self.log_tail()
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// `kill -9`. The process is gone when this returns.
    pub fn kill(&mut self) {
        self.spent_cpu_seconds = self.usage().cpu_seconds;
        self.process = None;
    }

    /// Sends SIGTERM and waits for the end.
    pub async fn terminate(&mut self) -> anyhow::Result<ExitStatus> {
        ensure!(self.process.is_some(), "the node is not running");
        self.signal(Signal::SIGTERM);
        let started = Instant::now();
        loop {
            if let Some(status) = self.exit_status() {
                self.kill();
                return Ok(status);
            }
            ensure!(
                started.elapsed() < TIMEOUT,
                "a node ignored SIGTERM for {TIMEOUT:?}\n{}",
                self.log_tail()
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn pause(&self) {
        self.process.iter().for_each(Process::pause);
    }

    /// `None` if it is not running.
    pub fn slow_down(&self, speed: f64) -> Option<Slowdown> {
        Some(Slowdown::of(self.pid()?, speed))
    }

    pub fn resume(&self) {
        self.signal(Signal::SIGCONT);
    }

    fn signal(&self, signal: Signal) {
        self.process
            .iter()
            .for_each(|process| process.signal(signal));
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref()?.pid()
    }

    /// True while paused too.
    pub fn is_running(&mut self) -> bool {
        self.process.is_some() && self.exit_status().is_none()
    }

    /// Set if the process ended without being asked to.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        // Collecting the status erases the process's accounts.
        let cpu_seconds = self.usage().cpu_seconds;
        let status = self.process.as_mut()?.exit_status()?;
        self.spent_cpu_seconds = cpu_seconds;
        Some(status)
    }

    /// The CPU time of all its runs, and the memory of the current one.
    pub fn usage(&self) -> Usage {
        let current = self.pid().and_then(Usage::of).unwrap_or_default();
        Usage {
            cpu_seconds: self.spent_cpu_seconds + current.cpu_seconds,
            ..current
        }
    }

    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.log_path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let start = log.rmatch_indices('\n').nth(30).map_or(0, |(at, _)| at + 1);
        format!(
            "--- {} ({}, {})\n{}",
            self.log_path.display(),
            self.spec.roles,
            self.advertised(),
            &log[start..]
        )
    }
}
