//! The threads on which jobs compute, and their priorities.
//!
//! Each job gets a new one, and none of Tokio's blocking pool: a thread cannot get its priority back,
//! and shutdown would wait for a long merge.

use std::{
    panic::resume_unwind,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use stratum_memory::job::Account;
use stratum_summary::Task;
use tokio::{runtime::Handle, sync::oneshot};

use crate::error::JobError;

#[derive(Clone, Copy, Default)]
pub(crate) enum Priority {
    /// For a live job that acks will soon depend on. Queries yield to it.
    OfWrites,
    /// Starving first merges or summaries would slow the very queries that starve them, so this is
    /// only a little lower.
    Live,
    Late,
    #[default]
    Background,
}

impl Priority {
    pub fn is_live(&self) -> bool {
        matches!(self, Self::OfWrites | Self::Live)
    }

    /// Priorities count down from that of the `writers`' threads, or else of the caller's.
    pub async fn run<T: Send + 'static>(
        self,
        writers: Option<Handle>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JobError> {
        // A thread inherits the niceness of the one that starts it.
        let parent = writers.unwrap_or_else(Handle::current);
        let niceness = match self {
            Self::OfWrites => 0,
            Self::Live => 2,
            Self::Late => 5,
            Self::Background => 8,
        };
        let (sender, receiver) = oneshot::channel();
        let run = move || {
            lower_priority(niceness);
            let _ = sender.send(match self {
                Self::OfWrites => stratum_cpu::for_write(work),
                _ => work(),
            });
        };
        let thread = std::thread::Builder::new().name("merge".into());
        let started = parent.spawn(async { thread.spawn(run) }).await;
        started.map_err(std::io::Error::other)??;
        (receiver.await).map_err(|_| JobError::Bug("a merge panicked".into()))
    }
}

/// Runs one of a job's `tasks` on this thread, and each other on a new one, which has the same priority and
/// `account`. Their time is added to `helped`.
pub(crate) fn side_by_side(mut tasks: Vec<Task>, account: &Arc<Account>, helped: &Mutex<Duration>) {
    let own = tasks.pop();
    std::thread::scope(|scope| {
        let help = |task| {
            scope.spawn(move || {
                let began = Instant::now();
                account
                    .run(task)
                    .map(|()| *helped.lock() += began.elapsed())
            })
        };
        let helpers = Vec::from_iter(tasks.into_iter().map(help));
        own.into_iter().for_each(|task| task());
        for helper in helpers {
            let outcome = stratum_cpu::while_blocked(|| helper.join());
            let outcome = outcome.unwrap_or_else(|panic| resume_unwind(panic));
            outcome.unwrap_or_else(|exceeded| resume_unwind(Box::new(exceeded)));
        }
    })
}

/// Only Linux keeps a niceness for each thread.
#[expect(unsafe_code, reason = "nix has no wrapper for nice")]
fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: it takes an integer and touches no memory.
        unsafe { nix::libc::nice(niceness) };
    }
}
