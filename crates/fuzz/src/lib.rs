//! What the other crates' fuzz tests share. A case fails if it panics, or holds more memory than
//! its test allows.
//!
//! Each case follows from its seed alone. `make test` runs the first few; `make fuzz` goes on for a
//! time:
//!
//! | variable | meaning |
//! |---|---|
//! | `STRATUM_FUZZ_SECONDS` | run until the test's thread has had this much CPU time, and report every distinct failure and the slowest case |
//! | `STRATUM_FUZZ_SEED` | the first seed; alone, the only one |

mod allocator;
mod mutate;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::mpsc::{RecvTimeoutError, Sender, channel},
    time::{Duration, Instant},
};

pub use allocator::{peak_bytes, uncounted};
pub use mutate::{edge, mutate};
use rand::SeedableRng;
pub use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

/// In a long run, a case that takes this long is taken to hang.
const CASE_TIME_MAX: Duration = Duration::from_secs(60);

/// `case` says whether its input was accepted. Some must be, or the test only exercises the first
/// check.
pub fn run(cases: u64, bytes_max: usize, mut case: impl FnMut(&mut SmallRng) -> bool) {
    let variable = |name| {
        std::env::var(name)
            .ok()
            .map(|text: String| text.parse::<u64>().expect("it is a number"))
    };
    let (time, first) = (
        variable("STRATUM_FUZZ_SECONDS").map(Duration::from_secs),
        variable("STRATUM_FUZZ_SEED"),
    );
    let cases = if first.is_some() { 1 } else { cases };
    let (mut allowance, watchdog) = (time.map(Allowance::of), time.map(|_| watchdog()));
    let (mut ran, mut accepted, mut largest, mut slowest) = (0, 0, 0, (Duration::ZERO, 0));
    let mut failures = BTreeMap::new();

    while allowance.as_mut().map_or(ran < cases, Allowance::remains) {
        let (seed, began) = (first.unwrap_or(0) + ran, Instant::now());
        watchdog
            .iter()
            .for_each(|watchdog| watchdog.send(seed).expect("it outlives the run"));
        let attempt = AssertUnwindSafe(|| case(&mut SmallRng::seed_from_u64(seed)));
        let (outcome, bytes) = allocator::peak_bytes(seed, || catch_unwind(attempt));
        let failure = match outcome {
            Ok(_) if bytes > bytes_max => Some(format!("held {bytes} bytes")),
            Ok(is_accepted) => {
                accepted += u64::from(is_accepted);
                None
            }
            Err(panic) => Some(match panic.downcast::<String>() {
                Ok(message) => *message,
                Err(other) => other
                    .downcast_ref::<&str>()
                    .copied()
                    .unwrap_or("a panic")
                    .to_owned(),
            }),
        };
        if let Some(failure) = failure {
            let kind: String = failure
                .chars()
                .filter(|character| !character.is_ascii_digit())
                .take(60)
                .collect();
            failures.entry(kind).or_insert((seed, failure));
        }
        (ran, largest, slowest) = (
            ran + 1,
            largest.max(bytes),
            slowest.max((began.elapsed(), seed)),
        );
    }

    let (slowest_time, slowest_seed) = slowest;
    cpu_time().inspect(|time| println!("{time:.0?} of CPU time"));
    println!(
        "{ran} cases, {accepted} accepted; at most {largest} bytes, and {slowest_time:?} (seed {slowest_seed})"
    );
    assert!(failures.is_empty(), "by seed: {:#?}", failures.values());
    assert!(
        ran == 1 || (0 < accepted && accepted < ran),
        "the cases are all alike"
    );
}

/// Prints the input of a case that is run alone.
pub fn show(input: &impl std::fmt::Debug) {
    if std::env::var_os("STRATUM_FUZZ_SEED").is_some()
        && std::env::var_os("STRATUM_FUZZ_SECONDS").is_none()
    {
        eprintln!("{:.3000}", format!("{input:?}"));
    }
}

/// Of CPU time, since wall time says little on a busy machine.
struct Allowance {
    time: Duration,
    /// It cannot be used up sooner.
    lasts_until: Instant,
}

impl Allowance {
    fn of(time: Duration) -> Self {
        Self {
            time,
            lasts_until: Instant::now() + time,
        }
    }

    fn remains(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.lasts_until {
            self.lasts_until = now + self.time.saturating_sub(cpu_time().unwrap_or(self.time));
        }
        now < self.lasts_until
    }
}

/// Of this thread. Only Linux tells it, and elsewhere wall time has to do.
fn cpu_time() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    statistics
        .split(' ')
        .next()?
        .parse()
        .ok()
        .map(Duration::from_nanos)
}

fn watchdog() -> Sender<u64> {
    let (sender, seeds) = channel();
    std::thread::spawn(move || {
        let mut current = 0;
        loop {
            match seeds.recv_timeout(CASE_TIME_MAX) {
                Ok(seed) => current = seed,
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => allocator::abort(current, "hangs"),
            }
        }
    });
    sender
}
