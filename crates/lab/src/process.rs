//! A child process that cannot be left behind.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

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

/// Whether it is paused or has ended. The first thread that stops makes the others stop too.
fn has_stopped(pid: u32) -> bool {
    let state = |thread: std::fs::DirEntry| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    };
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter();
    let states = String::from_iter(threads.flatten().flatten().filter_map(state));
    states.contains(['T', 't']) || states.chars().all(|it| it == 'Z')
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
    ///
    /// No code of ours runs in the child, since that would take a fork. A fork stops every thread
    /// of this process while its page tables are copied, those of a stand-in bucket included.
    pub fn spawn(mut command: Command, cpus: &[usize]) -> io::Result<Self> {
        // A group of its own keeps the terminal's Ctrl-C for the parent, which decides how its
        // children end.
        command.process_group(0);
        let child = if cpus.is_empty() {
            command.spawn()?
        } else {
            spawn_pinned(command, cpus)?
        };
        let process = Self { child, exit: None };
        tell_undertaker("add", process.child.id())?;
        Ok(process)
    }

    pub fn pid(&self) -> Option<u32> {
        self.exit.is_none().then(|| self.child.id())
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            kill(Pid::from_raw(pid as i32), signal).ok();
        }
    }

    /// Returns once it has stopped. SIGSTOP goes to one thread, and the others run on until that
    /// one gets a core.
    pub fn pause(&self) {
        self.signal(Signal::SIGSTOP);
        while self.pid().is_some_and(|pid| !has_stopped(pid)) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        if self.exit.is_none() {
            self.exit = self.child.try_wait().ok().flatten();
            if self.exit.is_some() {
                tell_undertaker("forget", self.child.id()).ok();
            }
        }
        self.exit
    }
}

/// Keeps a process at a share of its speed until this is dropped, as a cgroup's CPU quota does.
pub struct Slowdown {
    end: mpsc::Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Slowdown {
    /// A fifth of a cgroup's, so that the process is slow more than it is paused.
    const PERIOD: Duration = Duration::from_millis(20);

    /// The process must not be reaped meanwhile.
    pub fn of(pid: u32, speed: f64) -> Self {
        let (pid, (end, ended)) = (Pid::from_raw(pid as i32), mpsc::channel());
        let cycle = move || {
            while ended.recv_timeout(Self::PERIOD.mul_f64(speed)) == Err(RecvTimeoutError::Timeout)
            {
                kill(pid, Signal::SIGSTOP).ok();
                std::thread::sleep(Self::PERIOD.mul_f64(1.0 - speed));
                kill(pid, Signal::SIGCONT).ok();
            }
        };
        let thread = Some(std::thread::spawn(cycle));
        Self { end, thread }
    }
}

impl Drop for Slowdown {
    fn drop(&mut self) {
        self.end.send(()).ok();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(pid) = self.pid() {
            self.child.kill().ok();
            tell_undertaker("forget", pid).ok();
            self.child.wait().ok();
        }
    }
}

/// Where `program` is. A command that has a bare name and an environment of its own is forked.
pub fn on_path(program: &str) -> PathBuf {
    let folders = std::env::var_os("PATH").unwrap_or_default();
    let mut places = std::env::split_paths(&folders).map(|folder| folder.join(program));
    places.find(|it| it.is_file()).unwrap_or(program.into())
}

/// A child has the processors of the thread that started it.
fn spawn_pinned(mut command: Command, cpus: &[usize]) -> io::Result<Child> {
    let mut cpu_set = CpuSet::new();
    cpus.iter().try_for_each(|cpu| cpu_set.set(*cpu))?;
    let spawner = std::thread::spawn(move || {
        sched_setaffinity(Pid::from_raw(0), &cpu_set)?;
        command.spawn()
    });
    spawner.join().expect("it does not panic")
}

/// Keeps a list of processes, and kills them when its input ends, as it does however we die.
const UNDERTAKER: &str = r#"
    pids=' '
    while read -r order pid; do
        case "$order$pids" in
            add*) pids="$pids$pid " ;;
            forget*" $pid "*) pids="${pids%% $pid *} ${pids#* $pid }" ;;
        esac
    done
    kill -KILL $pids
"#;

fn tell_undertaker(order: &str, pid: u32) -> io::Result<()> {
    static SHELL: Mutex<Option<Child>> = Mutex::new(None);
    let mut shell = SHELL.lock();
    let shell = match &mut *shell {
        Some(shell) => shell,
        none => none.insert(
            Command::new("sh")
                .args(["-c", UNDERTAKER])
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .process_group(0)
                .spawn()?,
        ),
    };
    let input = shell.stdin.as_mut().expect("it is piped");
    input.write_all(format!("{order} {pid}\n").as_bytes())
}

/// The command that runs the calling test again, in a process that it shares with no other test.
/// In that process it is `None`. Call it on the test's own thread, which bears the test's name.
pub fn this_test_alone() -> Option<Command> {
    const ALONE: &str = "STRATUM_TEST_ALONE";
    if std::env::var_os(ALONE).is_some() {
        return None;
    }
    let mut command = Command::new(std::env::current_exe().expect("a test has a file"));
    let thread = std::thread::current();
    let name = thread.name().expect("a test's thread has a name");
    command
        .args(["--exact", "--nocapture", name])
        .env(ALONE, "");
    Some(command)
}

/// Whether the calling test has just passed [alone](this_test_alone), and so has nothing left to
/// do. Panics if it failed.
pub fn passed_alone() -> bool {
    let Some(mut command) = this_test_alone() else {
        return false;
    };
    let (output, writer) = io::pipe().unwrap();
    command.stdout(writer.try_clone().unwrap()).stderr(writer);
    let _running = Process::spawn(command, &[]).unwrap();
    let output = io::read_to_string(output).unwrap();
    // A name that matches no test would exit with 0 too.
    assert!(output.contains("test result: ok. 1 passed"), "{output}");
    true
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read};
    use std::os::unix::net::UnixStream;
    use std::sync::mpsc;

    use nix::sched::sched_getaffinity;
    use nix::sys::resource::{UsageWho, getrusage};

    use super::*;

    fn sleeper() -> Command {
        let mut command = Command::new("sleep");
        command.arg("600");
        command
    }

    /// After a fork the parent's next write to each of its pages is a fault.
    #[test]
    fn starting_a_child_leaves_our_memory_alone() {
        if passed_alone() {
            return;
        }
        let mut memory = vec![1_u8; 256 << 20];
        let faults = || {
            getrusage(UsageWho::RUSAGE_THREAD)
                .unwrap()
                .minor_page_faults()
        };
        drop(Process::spawn(sleeper(), &[]).unwrap());
        let before = faults();
        std::hint::black_box(&mut memory).fill(2);
        std::hint::black_box(&mut memory);
        // Fewer than it has huge pages.
        assert!(faults() - before < 100);
    }

    #[test]
    fn children_end_with_a_parent_that_is_killed() {
        let Some(mut command) = this_test_alone() else {
            let mut children = Vec::from_iter((0..3).map(|_| Process::spawn(sleeper(), &[])));
            children.remove(1).unwrap();
            println!("started");
            return std::thread::sleep(Duration::from_secs(600));
        };
        let (output, writer) = io::pipe().unwrap();
        command.stdout(writer);
        let parent = Process::spawn(command, &[]).unwrap();
        let mut lines = BufReader::new(output).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.ends_with("started")));
        drop(parent);
        // The children hold the pipe open.
        let (sender, ended) = mpsc::channel();
        std::thread::spawn(move || sender.send(lines.count()));
        ended.recv_timeout(Duration::from_secs(60)).unwrap();
    }

    #[test]
    fn a_child_has_stopped_when_its_pause_returns() {
        for _ in 0..20 {
            let child = Process::spawn(sleeper(), &[]).unwrap();
            child.pause();
            let status = std::fs::read_to_string(format!("/proc/{}/status", child.child.id()));
            assert!(status.unwrap().contains("T (stopped)"));
        }
    }

    #[test]
    fn only_the_child_is_pinned() {
        let processors = |pid| sched_getaffinity(Pid::from_raw(pid)).unwrap();
        let ours = processors(0);
        let cpu = (0..).find(|cpu| ours.is_set(*cpu).unwrap()).unwrap();
        let child = Process::spawn(sleeper(), &[cpu]).unwrap();
        let mut only = CpuSet::new();
        only.set(cpu).unwrap();
        assert_eq!(processors(child.pid().unwrap() as i32), only);
        assert_eq!(processors(0), ours);
    }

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
        let mut process = std::thread::spawn(|| Process::spawn(sleeper(), &[]))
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
