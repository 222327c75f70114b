//! Looks at the worker processes that the current thread has started, from outside, through `/proc`.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

const PERIOD: Duration = Duration::from_millis(2);
/// The unit of times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// The folder of the thread that started them.
pub struct Workers(PathBuf);

impl Workers {
    pub fn of_this_thread() -> Self {
        Self(Path::new("/proc").join(fs::read_link("/proc/thread-self").unwrap()))
    }

    /// The most that they held together during `work`.
    pub fn peak_bytes<T>(&self, work: impl FnOnce() -> T) -> (T, usize) {
        let is_done = AtomicBool::new(false);
        let watch = || {
            let mut peak = 0;
            while !is_done.load(Relaxed) {
                peak = peak.max(self.each().iter().filter_map(|it| own_bytes(it)).sum());
                thread::sleep(PERIOD);
            }
            peak
        };
        thread::scope(|scope| {
            let watcher = scope.spawn(watch);
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            is_done.store(true, Relaxed);
            (result.unwrap(), watcher.join().unwrap())
        })
    }

    /// Waits until each is gone or asleep, and says if they got there within so much processor time.
    pub fn stop_within(&self, allowed: Duration) -> bool {
        let mut first_seen = HashMap::new();
        loop {
            let running = self.each().into_iter().filter(|it| is_running(it));
            let used = running.filter_map(|worker| {
                let now = cpu_time(&worker)?;
                Some(now - *first_seen.entry(worker).or_insert(now))
            });
            match used.max() {
                None => return true,
                Some(used) if used > allowed => return false,
                Some(_) => thread::sleep(PERIOD),
            }
        }
    }

    /// A child that has yet to become a worker shows all of this process's memory.
    fn each(&self) -> Vec<PathBuf> {
        let children = fs::read_to_string(self.0.join("children")).unwrap();
        let folders = children
            .split_whitespace()
            .map(|pid| Path::new("/proc").join(pid));
        let is_worker = |folder: &PathBuf| read(folder, "cmdline").contains("sql_worker");
        folders.filter(is_worker).collect()
    }
}

/// Empty once the process has ended.
fn read(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap_or_default()
}

fn own_bytes(worker: &Path) -> Option<usize> {
    let status = read(worker, "status");
    let line = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.strip_suffix("kB")?.trim().parse::<usize>().ok()? << 10)
}

fn is_running(worker: &Path) -> bool {
    let mut threads = fs::read_dir(worker.join("task"))
        .into_iter()
        .flatten()
        .flatten();
    threads.any(|thread| read(&thread.path(), "stat").contains(") R "))
}

fn cpu_time(worker: &Path) -> Option<Duration> {
    let stat = read(worker, "stat");
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    Some(TICK * user_and_system.flat_map(str::parse::<u32>).sum())
}
