//! The worker's side: its `main`.
//!
//! One thread reads the socket, and ends the process when the node closes it or dies. Another
//! carries out the orders: `step` in a shared worker, `run` in a dedicated one.

mod confine;
mod links;
mod memory;
mod run;
mod step;

use std::{
    any::Any,
    io::{self, BufReader, Read, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    panic::{AssertUnwindSafe, catch_unwind},
    path::Path,
    sync::{Arc, mpsc},
};

use nix::sys::resource::{Resource, setrlimit};
use parking_lot::Mutex;
use stratum_plan::ScanRequest;
use tracing::Span;

use crate::protocol::{Failure, Order, Report, Text, frame, is_of_a_huge_array};

/// Planning recurses once for each level of a statement's nesting.
const STACK_BYTES: usize = 16 << 20;

/// Serves the node at the other end of standard input.
pub fn serve() -> io::Result<()> {
    // A worker that its node has paused could not see that the node is gone.
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_pdeathsig(nix::sys::signal::Signal::SIGCONT)?;
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    // Before there is a second thread, which would stay unconfined.
    let Ok(Order::Limit { memory_bytes, dir }) = read(&mut socket) else {
        return Ok(());
    };
    limit(memory_bytes)?;
    confine::confine(dir.as_deref().map(Path::new)).ok();
    let (answered, answers) = mpsc::channel();
    let (ordered, orders) = mpsc::channel();
    let node = Arc::new(Node {
        socket: Mutex::new(socket.try_clone()?),
        answers: Mutex::new(answers),
        scans: run::Scans::default(),
    });
    node.report(&Report::Started);
    let scans = node.scans.clone();
    let work = move || {
        let mut steps = step::Steps::default();
        for order in orders {
            let outcome = catch_unwind(AssertUnwindSafe(|| match order {
                Order::Step { statement, results } => {
                    let _span = node.span("step", &statement).entered();
                    steps.step(&node, statement, results)
                }
                Order::Run {
                    statement,
                    how,
                    shuffle_above_rows,
                } => {
                    let _span = node.span("run", &statement).entered();
                    run::run(&node, statement, &how, shuffle_above_rows)
                }
                Order::TakePart(how) => run::take_part(&node, &how),
                _ => unreachable!("the reader keeps the others"),
            }));
            node.report(&match outcome {
                Ok(report) => report.unwrap_or_else(Report::from),
                Err(panic) if message_of(&*panic).is_some_and(is_of_a_huge_array) => {
                    Report::OutOfMemory
                }
                Err(_) => Report::Failed(Failure::Internal("see this node's log".to_owned())),
            });
        }
    };
    std::thread::Builder::new()
        .name("sql".into())
        .stack_size(STACK_BYTES)
        .spawn(work)?;

    let mut socket = BufReader::with_capacity(64 << 10, socket);
    while let Ok(order) = read(&mut socket) {
        match order {
            Order::Numbers(numbers) => drop(answered.send(numbers)),
            Order::Rows { scan, rows } => scans.deliver(scan, Ok(rows)),
            Order::End { scan, counters } => scans.deliver(scan, Err(counters)),
            order => drop(ordered.send(order)),
        }
    }
    Ok(())
}

fn message_of(panic: &dyn Any) -> Option<&str> {
    panic
        .downcast_ref::<&str>()
        .copied()
        .or_else(|| panic.downcast_ref::<String>().map(String::as_str))
}

fn read(socket: &mut impl Read) -> io::Result<Order> {
    let mut length = [0; 8];
    socket.read_exact(&mut length)?;
    let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
    socket.read_exact(&mut bytes)?;
    stratum_wire::decode(&bytes).map_err(io::Error::other)
}

/// From here on, an allocation beyond `memory_bytes` fails, which aborts the process.
fn limit(memory_bytes: usize) -> io::Result<()> {
    setrlimit(Resource::RLIMIT_CORE, 0, 0)?;
    if cfg!(target_os = "linux") {
        setrlimit(
            Resource::RLIMIT_DATA,
            memory_bytes as u64,
            memory_bytes as u64,
        )?;
        // If the machine itself runs out, the kernel is to kill this and not the node.
        let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    }
    Ok(())
}

/// What a worker with this many threads of work maps for their stacks, which its limit counts.
pub(crate) fn stack_bytes(threads: usize) -> usize {
    (threads + 2) * STACK_BYTES
}

/// The other end of the socket.
struct Node {
    socket: Mutex<UnixStream>,
    answers: Mutex<mpsc::Receiver<Vec<i64>>>,
    scans: run::Scans,
}

impl Node {
    /// It blocks while the node is not reading. If the node is gone, so is the process, shortly.
    fn report(&self, report: &Report) {
        let bytes = frame(report);
        let _ = self.socket.lock().write_all(&bytes);
    }

    /// None, unless the statement is traced. When a span ends, the node is sent it.
    fn span(self: &Arc<Self>, name: &str, statement: &Text) -> Span {
        if statement.traceparent.is_some() {
            let node = self.clone();
            let sink = move |spans: &[u8]| node.report(&Report::Spans(spans.to_vec().into()));
            stratum_telemetry::export_to("stratum-sql-worker", Box::new(sink));
        }
        stratum_telemetry::continued(|| name.to_owned(), statement.traceparent.as_deref())
    }

    fn ask(&self, question: &Report) -> Vec<i64> {
        let answers = self.answers.lock();
        self.report(question);
        answers.recv().unwrap_or_default()
    }

    fn estimate(&self, request: &ScanRequest) -> u64 {
        let answer = self.ask(&Report::Estimate(request.encode().into()));
        answer.first().map_or(0, |rows| *rows as u64)
    }
}
