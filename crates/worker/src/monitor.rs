//! Keeps the node and all its workers, together, within the node's memory.
//!
//! The kernel limits each worker, but those limits add up to far more than there is, since few
//! workers come near theirs. So a thread reads every process's size a hundred times a second, and
//! when the workers have more than the node leaves, kills the largest. It also reaps the dead, and kills
//! a worker that someone else has paused, so that its statement starts again.
//!
//! Sizes come from `/proc`. Where there is none, nothing is killed.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    process::{Child, ExitStatus},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, SysconfVar, sysconf},
};
use parking_lot::Mutex;

const PERIOD: Duration = Duration::from_millis(10);
/// About once a second.
const LOOKS_PER_PAUSE_CHECK: usize = 100;
/// In a row. They are counted and not timed, since the node may have been paused with its workers.
const PAUSE_CHECKS_MAX: usize = 5;
/// Of the node's memory, for growth between two looks.
const FREE_PERCENT: usize = 15;
/// However large the node itself has grown, a few small statements can run.
const BUDGET_BYTES_MIN: usize = 64 << 20;
/// The unit of times in `/proc`, on every Linux.
const TICK: Duration = Duration::from_millis(10);

/// The thread ends when this is dropped.
pub(crate) struct Monitor(Arc<Shared>);

struct Shared {
    memory_bytes: usize,
    budget_bytes_max: usize,
    node: Size,
    processes: Mutex<Vec<Arc<Process>>>,
}

pub(crate) struct Process {
    pub pid: u32,
    child: Mutex<Child>,
    size: Size,
    has_started: AtomicBool,
    bytes: AtomicUsize,
    verdict: OnceLock<Verdict>,
    is_killed: AtomicBool,
    may_be_held: AtomicBool,
    /// Whether the node itself has paused it.
    is_held: AtomicBool,
    /// How many checks in a row have found it paused.
    pauses: AtomicUsize,
}

/// Why the monitor killed a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It had most of what workers can ever have.
    TooLargeAlone,
    Crowded,
}

impl Monitor {
    pub fn start(memory_bytes: usize, budget_bytes_max: usize) -> Self {
        let shared = Arc::new(Shared {
            memory_bytes,
            budget_bytes_max,
            node: Size::of("self"),
            processes: Mutex::default(),
        });
        let weak: Weak<Shared> = Arc::downgrade(&shared);
        let watch = move || {
            for turn in (0..LOOKS_PER_PAUSE_CHECK).cycle() {
                let Some(shared) = weak.upgrade() else { break };
                shared.look();
                if turn == 0 {
                    shared.kill_the_paused();
                }
                drop(shared);
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new()
            .name("sql-monitor".into())
            .spawn(watch)
            .expect("a node that is starting can start a thread");
        Self(shared)
    }

    pub fn watch(&self, child: Child) -> Arc<Process> {
        let process = Arc::new(Process {
            pid: child.id(),
            size: Size::of(&child.id().to_string()),
            has_started: false.into(),
            child: Mutex::new(child),
            bytes: 0.into(),
            verdict: OnceLock::new(),
            is_killed: false.into(),
            may_be_held: false.into(),
            is_held: false.into(),
            pauses: 0.into(),
        });
        self.0.processes.lock().push(process.clone());
        process
    }

    /// What all workers together may have when the node itself is small.
    pub fn budget_bytes_max(&self) -> usize {
        self.0.budget_bytes_max
    }

    /// What they may have beside the node as it is now.
    pub fn budget_bytes(&self) -> usize {
        self.0.budget()
    }

    /// What one more worker could have now: what is unused, or else an equal share.
    pub fn available_bytes(&self) -> usize {
        let (budget, processes) = (self.0.budget(), self.0.processes.lock());
        let used: usize = processes.iter().map(|process| process.bytes()).sum();
        budget
            .saturating_sub(used)
            .max(budget / (processes.len() + 1))
    }
}

impl Shared {
    fn budget(&self) -> usize {
        budget(self.memory_bytes, self.node.read().resident).min(self.budget_bytes_max)
    }

    fn kill_the_paused(&self) {
        let processes = self.processes.lock().clone();
        for process in processes {
            if process.is_held.load(Relaxed) || !process.is_paused() {
                process.pauses.store(0, Relaxed);
            } else if process.pauses.fetch_add(1, Relaxed) + 1 == PAUSE_CHECKS_MAX {
                tracing::warn!(process.pid, "killing an SQL worker that has been paused");
                process.kill();
            }
        }
    }

    fn look(&self) {
        // One that had memory at the last look is spared the call. If it has died, it has none at this.
        self.processes
            .lock()
            .retain(|process| process.bytes() > 0 || process.is_alive());
        let mut processes = self.processes.lock().clone();
        // The memory of the dying is as good as free.
        processes.retain(|process| !process.is_killed.load(Relaxed));
        // The pages of the binary are shared with the node, and counted there.
        let measure = |process: &Arc<Process>| process.own_bytes();
        let mut sizes: Vec<_> = processes.iter().map(measure).collect();
        processes
            .iter()
            .zip(&sizes)
            .for_each(|(process, size)| process.bytes.store(*size, Relaxed));
        metrics::gauge!("stratum_sql_workers").set(sizes.len() as f64);
        metrics::gauge!("stratum_sql_worker_bytes").set(sizes.iter().sum::<usize>() as f64);
        if sizes.iter().sum::<usize>() <= BUDGET_BYTES_MIN {
            return;
        }
        let now = self.budget();
        while let Some((at, verdict)) = victim(&sizes, now, self.budget_bytes_max) {
            let _ = processes[at].verdict.set(verdict);
            processes[at].kill();
            sizes[at] = 0;
        }
    }
}

fn budget(memory_bytes: usize, node_bytes: usize) -> usize {
    let left = (memory_bytes / 100 * (100 - FREE_PERCENT)).saturating_sub(node_bytes);
    left.max(BUDGET_BYTES_MIN)
}

/// Which of the workers of these sizes to kill, if any.
fn victim(sizes: &[usize], budget: usize, budget_max: usize) -> Option<(usize, Verdict)> {
    let (at, &largest) = sizes.iter().enumerate().max_by_key(|(_, size)| **size)?;
    let verdict = if largest > budget_max / 2 {
        Verdict::TooLargeAlone
    } else {
        Verdict::Crowded
    };
    (sizes.iter().sum::<usize>() > budget).then_some((at, verdict))
}

/// A process's `statm`, kept open. Opening and parsing `status` costs ten times as much.
struct Size(Option<File>);

#[derive(Default)]
struct Bytes {
    resident: usize,
    anonymous: usize,
}

impl Size {
    fn of(process: &str) -> Self {
        Self(File::open(format!("/proc/{process}/statm")).ok())
    }

    fn read(&self) -> Bytes {
        let read = || {
            let mut line = [0; 128];
            let length = self.0.as_ref()?.read_at(&mut line, 0).ok()?;
            let mut pages = str::from_utf8(&line[..length]).ok()?.split(' ').skip(1);
            let mut next = || pages.next()?.parse::<usize>().ok();
            let (resident, of_files) = (next()?, next()?);
            let page_bytes = sysconf(SysconfVar::PAGE_SIZE).ok()?? as usize;
            Some(Bytes {
                resident: resident * page_bytes,
                anonymous: resident.saturating_sub(of_files) * page_bytes,
            })
        };
        read().unwrap_or_default()
    }
}

impl Process {
    /// For a moment after it is spawned, a child still has the node's memory and its command line.
    fn own_bytes(&self) -> usize {
        if !self.has_started.load(Relaxed) {
            let command_line = |process: &str| fs::read(format!("/proc/{process}/cmdline")).ok();
            if command_line(&self.pid.to_string()) == command_line("self") {
                return 0;
            }
            self.has_started.store(true, Relaxed);
        }
        self.size.read().anonymous
    }

    pub fn kill(&self) {
        self.is_killed.store(true, Relaxed);
        let _ = self.child.lock().kill();
    }

    /// To be called once the node's death would wake it.
    pub fn allow_holds(&self) {
        self.may_be_held.store(true, Relaxed);
    }

    /// Pauses it, or lets it go on. Does nothing before [`Self::allow_holds`].
    pub fn hold(&self, is_held: bool) {
        if !self.may_be_held.load(Relaxed) {
            return;
        }
        let signal = match is_held {
            true => Signal::SIGSTOP,
            false => Signal::SIGCONT,
        };
        self.is_held.store(is_held, Relaxed);
        // Under the lock nobody reaps it, so its id cannot become another's.
        let mut child = self.child.lock();
        if matches!(child.try_wait(), Ok(None)) {
            let _ = kill(Pid::from_raw(self.pid as i32), signal);
        }
    }

    pub fn is_alive(&self) -> bool {
        matches!(self.child.lock().try_wait(), Ok(None))
    }

    /// At the last look, or none once it has been killed.
    pub fn bytes(&self) -> usize {
        if self.is_killed.load(Relaxed) {
            0
        } else {
            self.bytes.load(Relaxed)
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.verdict.get().copied()
    }

    /// The fields of its `stat` that follow its name. `None` off Linux.
    fn stat(&self) -> Option<String> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid)).ok()?;
        Some(stat.rsplit_once(") ")?.1.to_owned())
    }

    /// By a signal, and not by a debugger.
    pub fn is_paused(&self) -> bool {
        self.stat().is_some_and(|stat| stat.starts_with('T'))
    }

    /// Of all its threads. `None` off Linux.
    pub fn cpu_time(&self) -> Option<Duration> {
        let stat = self.stat()?;
        let user_and_system = stat.split_whitespace().skip(11).take(2);
        Some(
            TICK * user_and_system
                .filter_map(|ticks| ticks.parse::<u32>().ok())
                .sum(),
        )
    }

    pub async fn ended(&self) -> Option<ExitStatus> {
        loop {
            let status = self.child.lock().try_wait().transpose();
            match status {
                Some(status) => return status.ok(),
                None => tokio::time::sleep(Duration::from_millis(2)).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_get_what_the_node_leaves() {
        let mebibytes = |node: usize| budget(4000 << 20, node << 20) >> 20;
        assert_eq!([0, 1000, 2000, 3900].map(mebibytes), [3400, 2400, 1400, 64]);
    }

    #[test]
    fn the_largest_is_killed_and_told_whether_a_retry_could_help() {
        assert_eq!(victim(&[10, 50, 30], 90, 120), None);
        assert_eq!(victim(&[20, 50, 30], 90, 120), Some((1, Verdict::Crowded)));
        assert_eq!(
            victim(&[85, 10], 90, 120),
            Some((0, Verdict::TooLargeAlone))
        );
    }
}
