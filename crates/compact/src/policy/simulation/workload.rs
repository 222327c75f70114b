//! Made-up traffic: which rows each flush holds.

use std::sync::LazyLock;

use itertools::Itertools;
use rand::{Rng, rngs::SmallRng};
use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND};

pub const START: Nanos = 20_000 * DAY + 13 * HOUR + 77 * SECOND;
pub const SERVICES: u32 = 3_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Grain {
    pub service: u32,
    pub time: Nanos,
    pub rows: u64,
}

impl Grain {
    pub fn is_alike(&self, other: &Self) -> bool {
        (self.service, self.time / MINUTE) == (other.service, other.time / MINUTE)
    }
}

#[derive(Clone, Copy)]
pub struct Workload {
    pub seconds: i64,
    pub flushes_per_second: f64,
    pub live_rows_per_second: u64,
    /// Sent evenly over the run, for the 14 days before it.
    pub history_rows: u64,
    pub history_order: Order,
    /// Of the live rows, 1% are late by up to this much.
    pub lateness_max: Nanos,
    /// Whether 1% are three hours slow, and 1% are ten minutes fast.
    pub wrong_clocks: bool,
    pub compactors: usize,
    pub memory_bytes: u64,
    /// Between plans.
    pub tick: Nanos,
}

#[derive(Clone, Copy)]
pub enum Order {
    Oldest,
    /// Each flush holds one stretch of time, but they come in any order.
    Shuffled,
    /// Every flush holds rows from anywhere.
    Scattered,
}

/// In order. Like real ones, they share beginnings and use few letters.
pub static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let teams = "auth billing card checkout data fraud fx infra kyc ledger loan mobile notify \
                 payments payout risk search settlement tax wallet";
    let jobs = "api cache consumer db export gateway indexer proxy scheduler worker";
    let names = itertools::iproduct!(teams.split(' '), jobs.split(' '), 0..SERVICES / 200);
    let names = names.map(|(team, job, number)| format!("{team}-{job}-{number}"));
    names.sorted().collect()
});

/// Zipf traffic.
pub fn service(random: &mut SmallRng) -> u32 {
    service_of_rank(f64::from(SERVICES).powf(random.random()) as u32)
}

/// The busy ones are anywhere in the alphabet.
pub fn service_of_rank(rank: u32) -> u32 {
    rank * 1_237 % SERVICES
}

impl Workload {
    pub fn flushes(self) -> usize {
        (self.seconds as f64 * self.flushes_per_second) as usize
    }

    /// One flushed file. It is the `place`th of all, by the time of its history.
    pub fn flush(self, now: Nanos, place: usize, random: &mut SmallRng) -> Vec<Grain> {
        let live_rows = (self.live_rows_per_second as f64 / self.flushes_per_second) as u64;
        let rows = live_rows + self.history_rows / self.flushes() as u64;
        let grains = (rows / 200).clamp(rows.min(4), 100);
        let stretch = 14 * DAY / self.flushes() as i64;
        let grain = |_| {
            let time = match (
                random.random_range(0..rows) < live_rows,
                random.random_range(0..100),
            ) {
                (true, 0) => now - random.random_range(0..=self.lateness_max),
                (true, 1) if self.wrong_clocks => now - 3 * HOUR,
                (true, 2) if self.wrong_clocks => now + 10 * MINUTE,
                (true, _) => now - random.random_range(0..SECOND),
                (false, _) => match self.history_order {
                    Order::Scattered => START - random.random_range(0..14 * DAY),
                    _ => {
                        START - 14 * DAY + place as i64 * stretch + random.random_range(0..stretch)
                    }
                },
            };
            Grain {
                service: service(random),
                time,
                rows: rows / grains,
            }
        };
        (0..grains).map(grain).collect()
    }
}
