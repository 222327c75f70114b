//! A child process that cannot be left behind.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::mpsc;

use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// User and system time.
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl Usage {
    pub fn of(pid: u32) -> Option<Self> {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let bytes = |field: &str| {
            let kib = status.lines().find_map(|line| {
                line.strip_prefix(field)?
                    .split_whitespace()
                    .next()?
                    .parse()
                    .ok()
            });
            kib.unwrap_or(0_u64) * 1024
        };
        let cpu_seconds = cpu_seconds(pid, UTIME)?;
        Some(Self {
            cpu_seconds,
            rss_bytes: bytes("VmRSS:"),
            peak_rss_bytes: bytes("VmHWM:"),
        })
    }
}

/// The children of a process that it has not yet waited for.
pub fn children(pid: u32) -> Vec<u32> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten();
    let lists =
        threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok());
    let running = lists.flat_map(|list| {
        list.split_whitespace()
            .flat_map(str::parse)
            .collect::<Vec<u32>>()
    });
    running.collect()
}

/// Of a process's children: those that run, and those that it has waited for.
pub fn children_cpu_seconds(pid: u32) -> f64 {
    children(pid)
        .into_iter()
        .filter_map(|child| cpu_seconds(child, UTIME))
        .chain(cpu_seconds(pid, CUTIME))
        .sum()
}

/// Where user time is in `/proc/PID/stat`, after the program's name: the process's own, and its
/// ended children's. System time follows each.
const UTIME: usize = 11;
const CUTIME: usize = 13;

fn cpu_seconds(pid: u32, field: usize) -> Option<f64> {
    const TICKS_PER_SECOND: f64 = 100.0;
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The name may hold anything, so count from its end.
    let ticks = stat
        .rsplit_once(')')?
        .1
        .split_whitespace()
        .skip(field)
        .take(2)
        .flat_map(str::parse::<f64>);
    Some(ticks.sum::<f64>() / TICKS_PER_SECOND)
}

/// Dropping it is a `kill -9`.
pub struct Process {
    child: Child,
    /// Once set, the id may be another process's.
    exit: Option<ExitStatus>,
}

impl Process {
    /// Runs `command` on `cpus`, or anywhere if there are none.
    pub fn spawn(mut command: Command, cpus: &[usize]) -> io::Result<Self> {
        let mut cpu_set = CpuSet::new();
        cpus.iter().try_for_each(|cpu| cpu_set.set(*cpu))?;
        let pinned = !cpus.is_empty();
        let prepare = move || {
            nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
            if pinned {
                sched_setaffinity(Pid::from_raw(0), &cpu_set)?;
            }
            Ok(())
        };
        #[expect(
            unsafe_code,
            reason = "only the child itself can ask to die with its parent"
        )]
        // SAFETY: `prepare` makes two system calls, and neither allocates nor locks.
        unsafe {
            command.pre_exec(prepare);
        }
        // A group of its own keeps the terminal's Ctrl-C for the parent, which decides how its
        // children end.
        command.process_group(0);
        Ok(Self {
            child: spawn_from_lasting_thread(command)?,
            exit: None,
        })
    }

    pub fn pid(&self) -> Option<u32> {
        self.exit.is_none().then(|| self.child.id())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            kill(Pid::from_raw(pid as i32), signal).ok();
        }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.exit = self.child.try_wait().ok().flatten();
        self.exit
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

/// The "parent" whose death kills a child is the thread that forked it, and the caller's thread may
/// end at any time. Forking a large process can take a second, so no caller waits for another's:
/// that would keep a killed node down for longer than its test means to.
fn spawn_from_lasting_thread(command: Command) -> io::Result<Child> {
    type Job = (Command, mpsc::Sender<io::Result<Child>>);
    static IDLE: Mutex<Vec<mpsc::Sender<Job>>> = Mutex::new(Vec::new());
    let idle = IDLE.lock().pop();
    let spawner = idle.unwrap_or_else(|| {
        let (sender, jobs) = mpsc::channel::<Job>();
        std::thread::spawn(|| {
            jobs.into_iter()
                .for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        sender
    });
    let (reply, child) = mpsc::channel();
    spawner.send((command, reply)).ok();
    let child = child.recv().map_err(io::Error::other)?;
    IDLE.lock().push(spawner);
    child
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_child_that_is_slow_to_start_holds_up_no_other() {
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        let wait = move || {
            (&theirs).write_all(b".")?;
            (&theirs).read_exact(&mut [0])
        };
        let mut slow = Command::new("true");
        #[expect(unsafe_code, reason = "the child has to stall before it runs")]
        // SAFETY: `wait` makes two system calls, and neither allocates nor locks.
        unsafe {
            slow.pre_exec(wait);
        }
        let slow = std::thread::spawn(|| Process::spawn(slow, &[]));
        ours.read_exact(&mut [0]).unwrap();

        let (sender, started) = mpsc::channel();
        std::thread::spawn(move || sender.send(Process::spawn(Command::new("true"), &[]).is_ok()));
        let started = started.recv_timeout(Duration::from_secs(60));
        ours.write_all(b".").unwrap();
        slow.join().unwrap().unwrap();
        assert_eq!(started, Ok(true));
    }

    #[test]
    fn a_child_outlives_its_thread_but_not_its_handle() {
        let mut command = Command::new("sleep");
        command.arg("600");
        let mut process = std::thread::spawn(|| Process::spawn(command, &[]))
            .join()
            .unwrap()
            .unwrap();
        std::thread::sleep(Duration::from_millis(100));
        assert_eq!(process.exit_status(), None);
        let pid = process.pid().unwrap();
        assert!(Usage::of(pid).unwrap().rss_bytes > 0);
        drop(process);
        assert_eq!(Usage::of(pid), None);
    }
}
