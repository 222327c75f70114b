//! What the query nodes' cores did, by the kernel's own counts in `/proc`. It asks the nodes nothing.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::Serialize;
use stratum_lab::cluster::Node;
use stratum_lab::process::children;

const INTERVAL: Duration = Duration::from_secs(1);
const TICKS_PER_SECOND: f64 = 100.0;
/// A node whose cores were idle for less of an interval than this was full.
const IDLE_WHEN_FULL_MAX: f64 = 0.05;
/// All threads of a node's child processes go by this name.
const WORKERS: &str = "SQL workers";

/// Means over the time in which the cluster counted as running.
#[derive(Serialize)]
pub struct Load {
    /// All cores. Their `steal` says how far the run can be trusted.
    pub machine: Cores,
    /// Empty if the nodes had no cores of their own.
    pub nodes: Vec<NodeLoad>,
    /// The query nodes' threads, by name. A thread that ends loses its last second.
    pub threads: BTreeMap<String, Cores>,
}

#[derive(Serialize)]
pub struct NodeLoad {
    pub cores: Cores,
    /// Of the seconds, those in which its cores were full.
    pub share_full: f64,
}

/// How many cores were in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Cores {
    pub user: f64,
    pub kernel: f64,
    /// Nearly all of them deliver packets.
    pub interrupts: f64,
    /// Idle, while a thread waited for the disk.
    pub disk_wait: f64,
    pub idle: f64,
    /// The host ran something else.
    pub steal: f64,
}

impl Cores {
    pub fn busy(&self) -> f64 {
        self.user + self.kernel + self.interrupts
    }

    fn share_idle(&self) -> f64 {
        let idle = self.idle + self.disk_wait;
        idle / (idle + self.busy() + self.steal)
    }

    /// This, and `factor` times the other.
    fn plus(self, factor: f64, other: Self) -> Self {
        Self {
            user: self.user + factor * other.user,
            kernel: self.kernel + factor * other.kernel,
            interrupts: self.interrupts + factor * other.interrupts,
            disk_wait: self.disk_wait + factor * other.disk_wait,
            idle: self.idle + factor * other.idle,
            steal: self.steal + factor * other.steal,
        }
    }
}

/// The seconds that each core and thread had spent in each state.
struct Reading {
    time: Instant,
    cores: HashMap<usize, Cores>,
    threads: HashMap<u32, (String, Cores)>,
}

/// Nodes may be killed meanwhile.
pub fn watch(nodes: &[Node], period: Range<Instant>) -> impl Future<Output = Result<Load>> + use<> {
    let pids = nodes.iter().filter_map(Node::pid).collect_vec();
    let cpus = nodes.iter().map(|it| it.spec.cpus.clone()).collect_vec();
    async move {
        let (mut readings, mut next) = (Vec::new(), period.start);
        loop {
            tokio::time::sleep_until(next.into()).await;
            let pids = pids.clone();
            readings.push(tokio::task::spawn_blocking(move || read(&pids)).await??);
            if next == period.end {
                return Ok(Load::of(&readings, &cpus));
            }
            next = period.end.min(Instant::now() + INTERVAL);
        }
    }
}

impl Load {
    fn of(readings: &[Reading], cpus_of_nodes: &[Vec<usize>]) -> Self {
        let (first, last) = (&readings[0], &readings[readings.len() - 1]);
        let node = |cpus: &Vec<usize>| {
            let intervals = readings.iter().tuple_windows();
            let each = intervals.map(|(before, after)| after.cores_since(before, cpus));
            let full = each.filter(|it| it.share_idle() < IDLE_WHEN_FULL_MAX);
            NodeLoad {
                cores: last.cores_since(first, cpus),
                share_full: full.count() as f64 / (readings.len() - 1) as f64,
            }
        };
        let per_second = 1.0 / (last.time - first.time).as_secs_f64();
        let latest: HashMap<_, _> = readings.iter().flat_map(|it| &it.threads).collect();
        let mut threads = BTreeMap::<String, Cores>::new();
        for (id, (name, spent)) in latest {
            let before = first.threads.get(id).map(|it| it.1).unwrap_or_default();
            let sum = threads.entry(name.clone()).or_default();
            *sum = sum.plus(per_second, spent.plus(-1.0, before));
        }
        let pinned = cpus_of_nodes.iter().filter(|cpus| !cpus.is_empty());
        Self {
            machine: last.cores_since(first, &last.cores.keys().copied().collect_vec()),
            nodes: pinned.map(node).collect(),
            threads,
        }
    }
}

impl Reading {
    fn cores_since(&self, before: &Self, cpus: &[usize]) -> Cores {
        let per_second = 1.0 / (self.time - before.time).as_secs_f64();
        cpus.iter().fold(Cores::default(), |sum, cpu| {
            sum.plus(per_second, self.cores[cpu].plus(-1.0, before.cores[cpu]))
        })
    }
}

fn read(pids: &[u32]) -> Result<Reading> {
    let time = Instant::now();
    let stat = fs::read_to_string("/proc/stat").context("reading /proc/stat")?;
    let of_node = |&pid: &u32| {
        let workers = children(pid).into_iter().flat_map(threads_of);
        threads_of(pid).chain(workers.map(|(id, (_, spent))| (id, (WORKERS.into(), spent))))
    };
    Ok(Reading {
        time,
        cores: stat.lines().filter_map(parse_core).collect(),
        threads: pids.iter().flat_map(of_node).collect(),
    })
}

/// None, if the process has ended.
fn threads_of(pid: u32) -> impl Iterator<Item = (u32, (String, Cores))> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter();
    (threads.flatten().flatten())
        .filter_map(|it| parse_thread(&fs::read_to_string(it.path().join("stat")).ok()?))
}

fn seconds<'a, const N: usize>(ticks: impl Iterator<Item = &'a str>) -> Option<[f64; N]> {
    let ticks: [f64; N] = ticks.map_while(|it| it.parse().ok()).next_array()?;
    Some(ticks.map(|it| it / TICKS_PER_SECOND))
}

/// A line of `/proc/stat`, if it is of one core.
fn parse_core(line: &str) -> Option<(usize, Cores)> {
    let mut fields = line.split_whitespace();
    let number = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
    let [user, nice, kernel, idle, disk_wait, hard, soft, steal] = seconds(fields)?;
    let spent = Cores {
        user: user + nice,
        kernel,
        interrupts: hard + soft,
        disk_wait,
        idle,
        steal,
    };
    Some((number, spent))
}

/// A thread's `stat`. Its name loses any number, so that a pool's threads have one.
fn parse_thread(stat: &str) -> Option<(u32, (String, Cores))> {
    let (id, rest) = stat.split_once(" (")?;
    let (name, fields) = rest.rsplit_once(") ")?;
    let name = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '-');
    let [user, kernel] = seconds(fields.split_whitespace().skip(11))?;
    let spent = Cores {
        user,
        kernel,
        ..Cores::default()
    };
    Some((id.parse().ok()?, (name.into(), spent)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_and_threads_are_counted_from_the_first_reading() {
        let start = Instant::now();
        let reading = |second, stat: &str, threads: &[(u32, &str, u32)]| {
            let thread = |(id, name, user): &(u32, &str, u32)| {
                parse_thread(&format!(
                    "{id} ({name}) S 1 1 1 0 -1 0 9 0 0 0 {user} 0 0 0"
                ))
            };
            Reading {
                time: start + Duration::from_secs(second),
                cores: stat.lines().filter_map(parse_core).collect(),
                threads: threads.iter().filter_map(thread).collect(),
            }
        };
        // Core 0 is full in the first second, and the host takes half of core 1 throughout. Thread 8
        // comes and goes.
        let readings = [
            reading(
                0,
                "cpu 9 9\ncpu0 500 0 0 0 0 0 0 0\ncpu1 0 0 0 0 0 0 0 0",
                &[(7, "io-1", 500)],
            ),
            reading(
                1,
                "cpu0 550 25 25 0 0 0 0 0\ncpu1 0 0 0 50 0 0 0 50",
                &[(7, "io-1", 550), (8, "io-2", 25)],
            ),
            reading(
                2,
                "cpu0 575 25 25 75 0 0 0 0\ncpu1 0 0 0 100 0 0 0 100",
                &[(7, "io-1", 575)],
            ),
        ];
        let load = Load::of(&readings, &[vec![0], vec![1]]);
        let nodes = load.nodes.iter().map(|it| (it.cores.busy(), it.share_full));
        assert_eq!(nodes.collect_vec(), [(0.625, 0.5), (0.0, 0.0)]);
        assert_eq!((load.machine.steal, load.threads["io"].user), (0.5, 0.5));
    }
}
