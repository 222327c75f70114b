//! Whether this process gets the cores that its queries and writes want.
//!
//! A long queue does not tell: it may be of the node's own making. But while they are computing on so
//! many threads, a sound machine gives the process that many cores. A quota, other programs, a hypervisor
//! or a disk that it swaps to leave it fewer. A processor with a slower clock is not noticed.

use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::process_time;

/// A figure covers the last one or two of these, if it is asked for as often.
const PERIOD: Duration = Duration::from_millis(450);
/// Three of a cgroup's periods, so that the quota shows.
const TRIAL_TIME: Duration = Duration::from_millis(300);

pub(crate) static METER: OnceLock<Mutex<Meter>> = OnceLock::new();

/// Averages of the last second or less.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Supply {
    /// Those that the node counts on.
    pub cores: f64,
    /// The threads on which queries or writes were computing, up to as many.
    pub wanted: f64,
    /// The cores that the process and its workers used, for anything.
    pub used: f64,
}

impl Supply {
    /// `None` unless this process answers queries.
    pub fn lately() -> Option<Self> {
        let (now, used) = (Instant::now(), process_time());
        Some(METER.get()?.lock().supply(now, used))
    }

    /// The cores that this process gets, if it wants them all for a moment. This blocks.
    pub fn trial() -> Option<f64> {
        let cores = METER.get()?.lock().cores;
        let (began, before) = (Instant::now(), process_time());
        std::thread::scope(|scope| {
            for _ in 0..cores {
                let spin = || while began.elapsed() < TRIAL_TIME {};
                std::thread::Builder::new().spawn_scoped(scope, spin).ok();
            }
        });
        Some((process_time().saturating_sub(before)).div_duration_f64(began.elapsed()))
    }
}

pub(crate) struct Meter {
    cores: usize,
    computing: usize,
    /// Here `used` is that of the workers alone.
    totals: Totals,
    /// From the starts of the last period and of this one.
    earlier: [Totals; 2],
}

#[derive(Clone, Copy)]
struct Totals {
    at: Instant,
    wanted: Duration,
    used: Duration,
}

impl Meter {
    pub fn new(cores: usize, at: Instant, used: Duration) -> Self {
        let totals = |used| Totals {
            at,
            wanted: Duration::ZERO,
            used,
        };
        Self {
            cores,
            computing: 0,
            totals: totals(Duration::ZERO),
            earlier: [totals(used); 2],
        }
    }

    /// So many more threads are computing from `now` on.
    pub fn add_computing(&mut self, threads: isize, now: Instant) {
        let elapsed = now.saturating_duration_since(self.totals.at);
        self.totals.wanted += elapsed * self.computing.min(self.cores) as u32;
        self.totals.at += elapsed;
        self.computing = self.computing.saturating_add_signed(threads);
    }

    pub fn add_used_by_worker(&mut self, used: Duration) {
        self.totals.used += used;
    }

    fn supply(&mut self, now: Instant, process_time: Duration) -> Supply {
        self.add_computing(0, now);
        let used = self.totals.used + process_time;
        let totals = Totals {
            used,
            ..self.totals
        };
        if totals.at - self.earlier[1].at >= PERIOD {
            self.earlier = [self.earlier[1], totals];
        }
        let [since, _] = self.earlier;
        let elapsed = PERIOD.max(totals.at - since.at);
        Supply {
            cores: self.cores as f64,
            wanted: (totals.wanted - since.wanted).div_duration_f64(elapsed),
            used: used.saturating_sub(since.used).div_duration_f64(elapsed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_tells_what_was_wanted_and_used_of_late() {
        let (began, half) = (Instant::now(), Duration::from_millis(500));
        let (mut meter, mut process_time) = (Meter::new(4, began, half), half);
        // For half a second each: the threads computing, and the cores of the process and of workers.
        // Then what was wanted and used.
        let spells = [
            ((2, 3, 0), (2.0, 3.0)),
            ((8, 1, 0), (4.0, 1.0)),
            ((4, 1, 2), (4.0, 3.0)),
            ((0, 0, 0), (0.0, 0.0)),
        ];
        for (number, ((threads, own, of_workers), expected)) in (0..).zip(spells) {
            meter.add_computing(threads, began + half * number);
            meter.add_used_by_worker(half * of_workers);
            process_time += half * own;
            let end = began + half * (number + 1);
            meter.add_computing(-threads, end);
            let supply = meter.supply(end, process_time);
            assert_eq!((supply.wanted, supply.used), expected, "{number}");
        }
    }
}
