//! One worker, as the node sees it. Dropping it kills the process.

use std::{
    ffi::OsString,
    io,
    os::{
        fd::OwnedFd,
        unix::process::{CommandExt, ExitStatusExt},
    },
    process::{Command, Stdio},
    sync::Arc,
};

use datafusion::execution::memory_pool::MemoryReservation;
use nix::sys::signal::Signal;
use stratum_scan::QueryError;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        UnixStream,
        unix::{OwnedReadHalf, OwnedWriteHalf},
    },
    task::JoinHandle,
};

use crate::{
    monitor::{Monitor, Process, Verdict},
    protocol::{Order, Report, SHARED_BYTES_MAX, frame},
};

/// A worker that writes more gets errors for it.
const STDERR_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Worker {
    reports: BufReader<OwnedReadHalf>,
    pub orders: Orders,
    pub process: Arc<Process>,
    last_words: JoinHandle<Option<LastWords>>,
}

/// Tasks that feed scans to a worker share its socket.
#[derive(Clone)]
pub(crate) struct Orders(Arc<tokio::sync::Mutex<OwnedWriteHalf>>);

/// Why a worker did not finish a statement.
#[derive(Debug)]
pub(crate) enum Stopped {
    /// It passed its own limit.
    OutOfMemory,
    /// It was killed to make room for others, or by someone else.
    Killed,
    /// No other worker would do better.
    Failed(QueryError),
}

impl<E: Into<QueryError>> From<E> for Stopped {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl Orders {
    /// If the worker is dead, the next report tells. A send that is cancelled spoils the socket.
    pub async fn send(&self, order: &Order) {
        let _ = self.0.lock().await.write_all(&frame(order)).await;
    }
}

impl Worker {
    pub async fn start(
        command: &[OsString],
        memory_bytes: usize,
        dir: Option<String>,
        monitor: &Monitor,
    ) -> Result<Self, QueryError> {
        let worker = Self::spawn(command, monitor);
        let worker = worker.map_err(|error| {
            QueryError::Unavailable(format!("cannot start a process for SQL: {error}"))
        })?;
        worker
            .orders
            .send(&Order::Limit { memory_bytes, dir })
            .await;
        Ok(worker)
    }

    fn spawn(command: &[OsString], monitor: &Monitor) -> io::Result<Self> {
        let pair = || {
            let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
            ours.set_nonblocking(true)?;
            io::Result::Ok((UnixStream::from_std(ours)?, OwnedFd::from(theirs)))
        };
        let ((socket, stdin), (complaints, stderr)) = (pair()?, pair()?);
        let (reports, orders) = socket.into_split();
        let child = Command::new(&command[0])
            .args(&command[1..])
            // The bucket's credentials are there.
            .env_clear()
            // Or the allocator would map a gigabyte at once, all of which the limit counts.
            .env("MIMALLOC_ARENA_EAGER_COMMIT", "0")
            .env("MIMALLOC_ALLOW_THP", "0")
            .stdin(stdin)
            .stderr(stderr)
            .stdout(Stdio::null())
            // Out of reach of the terminal's Ctrl-C, so that its statement can end while the node
            // drains.
            .process_group(0)
            .spawn()?;
        Ok(Self {
            reports: BufReader::new(reports),
            orders: Orders(Arc::new(orders.into())),
            process: monitor.watch(child),
            last_words: tokio::spawn(listen_for_last_words(complaints)),
        })
    }

    /// The next report. A large one is charged to `memory` before it is read.
    pub async fn report(
        &mut self,
        memory: &MemoryReservation,
        bytes_max: usize,
    ) -> Result<Report, Stopped> {
        loop {
            match self.read(memory, bytes_max).await? {
                Report::Started => self.process.allow_holds(),
                report => return Ok(report),
            }
        }
    }

    async fn read(
        &mut self,
        memory: &MemoryReservation,
        bytes_max: usize,
    ) -> Result<Report, Stopped> {
        let Ok(length) = self
            .reports
            .read_u64_le()
            .await
            .map(|length| length as usize)
        else {
            return Err(self.cause_of_death().await);
        };
        if length > bytes_max.max(2 * SHARED_BYTES_MAX) {
            return Err(QueryError::TooLarge(format!(
                "a row of the result is too large, at {} MiB",
                length >> 20
            ))
            .into());
        }
        // It is copied as it is decoded.
        memory.try_resize(if length > 2 * SHARED_BYTES_MAX {
            2 * length
        } else {
            0
        })?;
        let mut bytes = vec![0; length];
        if self.reports.read_exact(&mut bytes).await.is_err() {
            return Err(self.cause_of_death().await);
        }
        Ok(
            stratum_wire::decode(&bytes)
                .map_err(|error| QueryError::Internal(error.to_string()))?,
        )
    }

    async fn cause_of_death(&mut self) -> Stopped {
        let status = self.process.ended().await;
        let signal = status.and_then(|status| Signal::try_from(status.signal()?).ok());
        let last_words = (&mut self.last_words).await.ok().flatten();
        let (cause, stopped) = cause_of_death(self.process.verdict(), last_words, signal);
        metrics::counter!("stratum_sql_workers_lost_total", "cause" => cause).increment(1);
        stopped
    }
}

/// What Rust's runtime said before it aborted the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LastWords {
    OutOfMemory,
    StackOverflow,
}

/// Reads a worker's standard error to its end. What is no refusal of the statement is logged.
async fn listen_for_last_words(stderr: UnixStream) -> Option<LastWords> {
    let mut lines = BufReader::new(stderr.take(STDERR_BYTES_MAX)).lines();
    let mut last_words = None;
    while let Ok(Some(line)) = lines.next_line().await {
        if line.starts_with("memory allocation of ") {
            last_words = Some(LastWords::OutOfMemory);
        } else if line.ends_with("has overflowed its stack") {
            last_words = Some(LastWords::StackOverflow);
        } else if last_words.is_none() && !line.is_empty() {
            tracing::warn!("an SQL worker says: {line:.1000}");
        }
    }
    last_words
}

/// Its name in metrics, and what it means for the statement. Only a worker that is known to have
/// met a limit makes its statement too large. Any other crash is our own bug.
fn cause_of_death(
    verdict: Option<Verdict>,
    last_words: Option<LastWords>,
    signal: Option<Signal>,
) -> (&'static str, Stopped) {
    match (verdict, last_words, signal) {
        (Some(Verdict::TooLargeAlone), ..) | (_, Some(LastWords::OutOfMemory), _) => {
            ("too_large", Stopped::OutOfMemory)
        }
        (_, Some(LastWords::StackOverflow), _) => {
            let message = "the SQL is nested too deeply: simplify it".to_owned();
            ("too_deep", QueryError::TooLarge(message).into())
        }
        (.., Some(Signal::SIGKILL | Signal::SIGTERM)) => ("killed", Stopped::Killed),
        _ => {
            let message = "its worker crashed; see this node's log".to_owned();
            ("crashed", QueryError::Internal(message).into())
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.process.kill();
    }
}
