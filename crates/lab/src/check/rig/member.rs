//! One node, which overlapping faults may all lay hands on. Every action is harmless if another got
//! there first.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;

use crate::check::history::{Event, Recorder};
use crate::check::load::{Target, sleep};
use crate::client::Client;
use crate::cluster::Node;
use crate::process;

/// What Kubernetes allows between SIGTERM and SIGKILL.
const DRAIN_S_MAX: f64 = 30.0;

pub struct Member {
    index: usize,
    pub advertised: String,
    client: Client,
    state: Mutex<State>,
}

struct State {
    node: Node,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Starting,
    Ready,
    Draining,
}

impl Member {
    pub fn new((index, node): (usize, Node)) -> Self {
        let (advertised, client) = (node.advertised(), node.client().clone());
        Self {
            index,
            advertised,
            client,
            state: Mutex::new(State {
                node,
                phase: Phase::Ready,
            }),
        }
    }

    pub fn target(&self, query_timeout: Duration) -> anyhow::Result<Target> {
        Target::new(
            self.client.url(),
            Some(format!("http://{}", self.state.lock().node.grpc())),
            query_timeout,
        )
    }

    /// A command of the server's, on the same store but untouched by this node's faults.
    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = self.state.lock().node.command(subcommand);
        command.env_remove("LD_PRELOAD");
        command
    }

    pub async fn is_ready(&self) -> bool {
        self.client.is_ready().await
    }

    /// With what its SQL workers hold now. Their peaks between two looks are not seen.
    pub fn resident_bytes(&self) -> (u64, u64) {
        let usage = self.state.lock().node.usage();
        let bytes = usage.rss_bytes
            + self
                .workers()
                .into_iter()
                .filter_map(own_bytes)
                .sum::<u64>();
        (bytes, usage.peak_rss_bytes.max(bytes))
    }

    pub fn workers(&self) -> Vec<u32> {
        self.pid().map(process::children).unwrap_or_default()
    }

    pub fn pid(&self) -> Option<u32> {
        self.state.lock().node.pid()
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.state.lock().node.pid() {
            kill(Pid::from_raw(pid as i32), signal).ok();
        }
    }

    pub fn kill(&self, recorder: &Recorder) {
        let mut state = self.state.lock();
        self.report_death(&mut state, recorder);
        state.node.kill();
    }

    /// For its next start.
    pub fn set_binary(&self, binary: PathBuf) {
        self.state.lock().node.binary = binary;
    }

    /// Starts the node unless it runs.
    pub fn revive(&self, recorder: &Recorder) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        self.report_death(&mut state, recorder);
        if !state.node.is_running() {
            state.node.start()?;
            state.phase = Phase::Starting;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits. How it ends is recorded only if `judged`, since other faults may
    /// rightly spoil a drain.
    pub async fn terminate(&self, recorder: &Recorder, judged: bool) {
        self.state.lock().phase = Phase::Draining;
        self.signal(Signal::SIGTERM);
        let deadline = recorder.now() + DRAIN_S_MAX;
        let is_draining =
            |state: &mut State| state.phase == Phase::Draining && state.node.is_running();
        while is_draining(&mut self.state.lock()) && recorder.now() < deadline {
            sleep(0.02).await;
        }
        let mut state = self.state.lock();
        if judged {
            let exit = state.node.exit_status();
            let (status, clean) = exit.map_or(("still running".into(), false), |exit| {
                (exit.to_string(), exit.success())
            });
            recorder.record(Event::Exited {
                at: recorder.now(),
                node: self.index,
                status,
                clean,
                terminated: true,
            });
        }
        state.node.kill();
    }

    /// Does what an init system would: restarts a node that ended of itself.
    pub async fn supervise(&self, recorder: &Recorder) -> anyhow::Result<()> {
        let starting =
            |state: &mut State| state.node.pid().filter(|_| state.phase == Phase::Starting);
        let pid = starting(&mut self.state.lock());
        let is_ready = pid.is_some() && self.is_ready().await;
        let died = {
            let mut state = self.state.lock();
            if is_ready && starting(&mut state) == pid {
                state.phase = Phase::Ready;
            }
            self.report_death(&mut state, recorder)
        };
        if died { self.revive(recorder) } else { Ok(()) }
    }

    /// Confines all the node's threads, and those that they start.
    pub fn confine(&self, cpus: &CpuSet) {
        let Some(pid) = self.pid() else { return };
        let threads = std::fs::read_dir(format!("/proc/{pid}/task"))
            .into_iter()
            .flatten()
            .flatten();
        for thread in threads.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            sched_setaffinity(Pid::from_raw(thread), cpus).ok();
        }
    }

    fn report_death(&self, state: &mut State, recorder: &Recorder) -> bool {
        let Some(exit) = state
            .node
            .exit_status()
            .filter(|_| state.phase != Phase::Draining)
        else {
            return false;
        };
        let (at, node, status) = (recorder.now(), self.index, exit.to_string());
        recorder.record(
            if state.phase == Phase::Starting && exit.code() == Some(1) {
                // Nothing promises that a node can start in the middle of an outage.
                Event::Note(format!("node {node} gave up starting at {at:.1}"))
            } else {
                Event::Exited {
                    at,
                    node,
                    status,
                    clean: false,
                    terminated: false,
                }
            },
        );
        state.node.kill();
        true
    }
}

/// A worker's memory without the program, which it shares with its node. Nothing for a child that
/// has yet to become a worker, and so still shows all of its node's.
fn own_bytes(worker: u32) -> Option<u64> {
    let command = std::fs::read_to_string(format!("/proc/{worker}/cmdline")).ok()?;
    let status = std::fs::read_to_string(format!("/proc/{worker}/status")).ok()?;
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))?;
    let kib: u64 = line.split_whitespace().next()?.parse().ok()?;
    command.contains("sql-worker").then_some(kib * 1024)
}
