//! Where one query's time goes.
//!
//! Its tasks wait for many things at once. Each moment is charged to just one of them, the first in the
//! order of [`Wait`], so the parts add up to the time that has passed.

use std::{fmt, sync::Arc, time::Duration};

use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;

macro_rules! waits {
    ($($(#[$doc:meta])+ $variant:ident $name:literal,)+) => {
        /// What a query may be doing. Each counts only while none before it applies.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Wait {
            $($(#[$doc])+ $variant,)+
        }

        const NAMES: &[&str] = &[$($name),+];
    };
}

waits! {
    /// One of its tasks has a thread.
    Running "running",
    /// One is ready, and has none.
    CpuQueue "cpu_queue",
    /// A read is held back, because of the bytes that are in flight.
    NetworkQueue "network_queue",
    /// A GET is under way.
    Bucket "bucket",
    /// The cache is reading its disk.
    Disk "disk",
    /// Another node has a task of its.
    Peers "peers",
    /// A read is another query's, or has yet to get a thread.
    Transfer "transfer",
    /// The window has yet to build a block that it needs.
    Window "window",
    /// Another query is working out the same thing.
    Shared "shared",
    /// Its statement is with a worker process, or waits for one.
    Sql "sql",
    /// It waits for a place on the node.
    Admission "admission",
    /// It is asking the leader for a snapshot.
    Snapshot "snapshot",
    /// It is done, but the read of the lease that confirms its snapshot is not.
    Lease "lease",
    /// Anything else.
    Other "other",
}

/// The running account of one query on one node.
#[derive(Debug)]
pub struct Waits(Mutex<State>);

#[derive(Debug)]
struct State {
    /// By [`Wait`].
    waiters: [usize; NAMES.len()],
    since: Instant,
    spent: Spent,
}

/// What a query has taken.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spent {
    /// By [`Wait`]. It may end early.
    times: Vec<Duration>,
    /// Of all its tasks together.
    pub cpu: Duration,
    /// The most CPU time that one of them took without yielding.
    pub longest_poll: Duration,
    /// The longest chain of GETs, each begun after the one before had ended. It goes on through peers.
    pub rounds: u64,
}
stratum_wire::message!(Spent { 1 times, 2 cpu, 3 longest_poll, 4 rounds });

/// Ends a wait when it is dropped.
pub struct Waiting(Arc<Waits>, Wait);

impl Default for Waits {
    fn default() -> Self {
        Self(Mutex::new(State {
            waiters: [0; _],
            since: Instant::now(),
            spent: Spent::default(),
        }))
    }
}

impl Waits {
    /// Any number may be under way at once.
    pub fn begin(self: &Arc<Self>, wait: Wait) -> Waiting {
        self.0.lock().up_to_date().waiters[wait as usize] += 1;
        Waiting(self.clone(), wait)
    }

    /// Awaits `work`, as that `wait`.
    pub async fn time<T>(self: &Arc<Self>, wait: Wait, work: impl Future<Output = T>) -> T {
        let _waiting = self.begin(wait);
        work.await
    }

    /// As [`Self::time`], for a GET.
    pub(crate) async fn time_round<T>(self: &Arc<Self>, get: impl Future<Output = T>) -> T {
        self.time_rounds(Wait::Bucket, get, |_| 1).await
    }

    /// As [`Self::time`], for a call to a peer. The `rounds` that its reply tells of follow those before the call.
    pub async fn time_call<T>(
        self: &Arc<Self>,
        call: impl Future<Output = T>,
        rounds: impl FnOnce(&T) -> u64,
    ) -> T {
        self.time_rounds(Wait::Peers, call, rounds).await
    }

    async fn time_rounds<T>(
        self: &Arc<Self>,
        wait: Wait,
        work: impl Future<Output = T>,
        rounds: impl FnOnce(&T) -> u64,
    ) -> T {
        let before = self.0.lock().spent.rounds;
        let outcome = self.time(wait, work).await;
        let longest = &mut self.0.lock().spent.rounds;
        *longest = before.saturating_add(rounds(&outcome)).max(*longest);
        outcome
    }

    /// One poll of one of its tasks has taken this much `cpu`.
    pub fn note_poll(&self, cpu: Duration) {
        let spent = &mut self.0.lock().spent;
        spent.cpu += cpu;
        spent.longest_poll = spent.longest_poll.max(cpu);
    }

    /// See [`Spent::rounds`].
    pub fn rounds(&self) -> u64 {
        self.0.lock().spent.rounds
    }

    /// Since it was made, or last taken.
    pub fn take(&self) -> Spent {
        std::mem::take(&mut self.0.lock().up_to_date().spent)
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.0.lock().up_to_date().waiters[self.1 as usize] -= 1;
    }
}

impl State {
    fn up_to_date(&mut self) -> &mut Self {
        let first = self.waiters.iter().position(|&waiters| waiters > 0);
        let now = Instant::now();
        *self.spent.at(first.unwrap_or(Wait::Other as usize)) += now - self.since;
        self.since = now;
        self
    }
}

impl Spent {
    /// Takes in what was spent beside this, as on another node.
    pub fn add(&mut self, other: &Self) {
        for (wait, &more) in other.times.iter().enumerate().take(NAMES.len()) {
            *self.at(wait) = self.at(wait).saturating_add(more);
        }
        self.cpu = self.cpu.saturating_add(other.cpu);
        self.longest_poll = self.longest_poll.max(other.longest_poll);
        self.rounds = self.rounds.max(other.rounds);
    }

    fn at(&mut self, wait: usize) -> &mut Duration {
        self.times.resize(NAMES.len(), Duration::ZERO);
        &mut self.times[wait]
    }
}

/// The waits of a millisecond or more, as `name_ms=count`.
impl fmt::Display for Spent {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let millis = NAMES.iter().zip(self.times.iter().map(Duration::as_millis));
        let each = (millis.filter(|(_, millis)| *millis > 0))
            .format_with(" ", |(name, millis), f| {
                f(&format_args!("{name}_ms={millis}"))
            });
        write!(formatter, "{each}")
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::{Wait::*, *};

    /// Each wait has its start and its end, in milliseconds.
    async fn check(spans: &[(Wait, u64, u64)], expected: &str, rounds: u64) {
        let waits = &Arc::<Waits>::default();
        let pause = |millis| sleep(Duration::from_millis(millis));
        let spend = async |&(wait, start, end): &(Wait, u64, u64)| {
            pause(start).await;
            match wait {
                Bucket => waits.time_round(pause(end - start)).await,
                _ => waits.time(wait, pause(end - start)).await,
            }
        };
        join_all(spans.iter().map(spend)).await;
        let spent = waits.take();
        assert_eq!((&*spent.to_string(), spent.rounds), (expected, rounds));
        assert_eq!(waits.take().to_string(), "");
    }

    #[tokio::test(start_paused = true)]
    async fn each_moment_is_charged_once() {
        check(&[(Lease, 5, 30)], "lease_ms=25 other_ms=5", 0).await;
        let beside = [(Peers, 0, 50), (Bucket, 0, 30), (Running, 10, 15)];
        check(&beside, "running_ms=5 bucket_ms=25 peers_ms=20", 1).await;
        let chained = [(Bucket, 0, 30), (Bucket, 0, 90), (Bucket, 40, 70)];
        check(&chained, "bucket_ms=90", 2).await;
    }
}
