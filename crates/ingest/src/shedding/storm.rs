//! A storm against the whole loop of control: the real [`Shedder`] and [`CompactionDebt`], and a fluid model of
//! compactors and of the delays between them.
//!
//! It is one writer of eight, each of which gets the same traffic. Retries are played as a higher offer.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_catalog::CompactorLoad;
use stratum_model::HOUR;

use super::*;

const TICKS_PER_SECOND: usize = 10;
const WRITERS: f64 = 8.0;
/// The records a second that one writer can merge and summarize.
const CAPACITY: f64 = 250_000.0;
/// What it can decode and upload. It has no room for more, whatever the debt.
const INTAKE_MAX: f64 = 880_000.0;

/// Rows that spend a fixed time on their way.
struct Delay<T>(VecDeque<T>);

impl<T: Clone + Default> Delay<T> {
    fn of(seconds: f64) -> Self {
        Self(vec![T::default(); (seconds * TICKS_PER_SECOND as f64) as usize].into())
    }

    fn pass(&mut self, item: T) -> T {
        self.0.push_back(item);
        self.0.pop_front().unwrap()
    }
}

/// Rows wait until their job is due, queue for it, and are in it.
struct Stage {
    waiting: Delay<f64>,
    queued: f64,
    running: Delay<f64>,
}

impl Stage {
    fn new(wait_seconds: f64) -> Self {
        Self {
            waiting: Delay::of(wait_seconds),
            queued: 0.0,
            running: Delay::of(3.0),
        }
    }

    /// Begins on as many rows as there is `room` for, and returns those that it has finished.
    fn work(&mut self, room: &mut f64) -> f64 {
        let begun = self.queued.min(*room);
        (self.queued, *room) = (self.queued - begun, *room - begun);
        self.running.pass(begun)
    }

    fn add(&mut self, rows: f64) {
        self.queued += self.waiting.pass(rows);
    }

    fn rows(&self) -> f64 {
        self.queued + self.waiting.0.iter().chain(&self.running.0).sum::<f64>()
    }
}

/// What is offered, in multiples of the capacity.
#[derive(Clone, Copy, Debug, Default)]
struct Storm {
    /// By 3,000 services with Zipf's shares.
    spread: f64,
    /// By one.
    burst: f64,
    late: f64,
    /// From admission to the commit.
    ack_seconds: f64,
    /// A request has 1,000 records of one service, or 5,000 of fifty.
    has_gateways: bool,
}

/// Of the capacity, in each 5 s after the storm's first 40.
struct Admitted {
    all: Vec<f64>,
    /// The share of the live records that were offered.
    of_live: f64,
    /// The most rows without a summary, in seconds of the capacity.
    unsummarized_seconds: f64,
}

impl Storm {
    /// A minute of calm, at 60% of the capacity, comes first.
    async fn play(self) -> Admitted {
        let (shedder, random) = (Shedder::new(8), &mut SmallRng::seed_from_u64(1));
        let (mut flushes, mut heartbeats) = (Delay::of(self.ack_seconds), Delay::of(2.0));
        let (mut first, mut summary) = (Stage::new(1.0), Stage::new(10.0));
        let (mut debt, mut admitted, mut live) = (CompactionDebt::default(), Vec::new(), [0.0; 2]);
        let mut most_unsummarized = 0.0_f64;
        let calm = Self {
            spread: 0.6,
            ..Self::default()
        };
        for tick in 0..240 * TICKS_PER_SECOND {
            let second = tick / TICKS_PER_SECOND;
            let (offer, mut rows) = (if second < 60 { calm } else { self }, 0.0);
            let total = offer.spread + offer.burst + offer.late;
            let (runs, records) = if self.has_gateways {
                (50, 100)
            } else {
                (1, 1_000)
            };
            let requests = total * CAPACITY / (runs * records * TICKS_PER_SECOND) as f64;
            for _ in 0..(requests + random.random::<f64>()) as usize {
                let has_room = rows < INTAKE_MAX / TICKS_PER_SECOND as f64;
                let kind = random.random_range(0.0..total);
                let age = HOUR * Nanos::from(kind < offer.late);
                let strain = Strain::of(debt, Duration::ZERO);
                let mut sender = shedder.begin(&Tenant::default(), strain, IsQuiet::default());
                let is_taken = has_room
                    && (0..runs).all(|_| {
                        let rank = 3_000_f64.powf(random.random()) as u32;
                        let service = if kind < offer.late + offer.burst {
                            0
                        } else {
                            rank
                        };
                        let bytes = runs * records * BYTES_PER_RECORD;
                        let verdict = sender.begin_run(&service.to_string(), age, bytes);
                        verdict
                            .map(|()| (0..records).for_each(|_| sender.count_record()))
                            .is_ok()
                    });
                if is_taken {
                    sender.charge();
                    rows += (runs * records) as f64;
                }
                live[usize::from(is_taken)] += f64::from(age == 0 && second >= 100);
            }
            let mut room = 2.0 * CAPACITY / TICKS_PER_SECOND as f64;
            summary.work(&mut room);
            summary.add(first.work(&mut room));
            first.add(flushes.pass(rows));
            // Late rows share their files with live ones, and so count as those.
            let queued = ((first.queued + summary.queued) * WRITERS) as u64;
            let owed = ((2.0 * first.rows() + summary.rows()) * WRITERS) as u64;
            let load = CompactorLoad {
                waiting_rows: queued,
                live_rows: queued,
                owed_rows: owed,
                owed_live_rows: owed,
                owed_live_rows_gained: owed,
                rows_per_second: (2.0 * CAPACITY * WRITERS) as u64,
                is_busy: true,
            };
            debt = heartbeats.pass(CompactionDebt::of(&[load]));
            if second >= 100 {
                admitted.push(rows);
                most_unsummarized = most_unsummarized.max(first.rows() + summary.rows());
            }
            tokio::time::advance(Duration::from_secs(1) / TICKS_PER_SECOND as u32).await;
        }
        let periods = admitted.chunks(5 * TICKS_PER_SECOND);
        Admitted {
            all: Vec::from_iter(periods.map(|it| it.iter().sum::<f64>() / 5.0 / CAPACITY)),
            of_live: live[1] / (live[0] + live[1]),
            unsummarized_seconds: most_unsummarized / CAPACITY,
        }
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_storm_the_rate_stays_level_at_what_compactors_can_take() {
    let mut faults = Vec::new();
    for (spread, burst, late) in [
        (3.0, 0.0, 0.0),
        (15.0, 0.0, 0.0),
        (0.6, 3.0, 0.0),
        (0.6, 0.0, 3.0),
        (1.8, 1.0, 2.0),
    ] {
        for (ack_seconds, has_gateways) in [(0.7, false), (2.0, false), (0.7, true), (2.0, true)] {
            let storm = Storm {
                spread,
                burst,
                late,
                ack_seconds,
                has_gateways,
            };
            let admitted = storm.play().await;
            let least = admitted.all.iter().copied().fold(f64::MAX, f64::min);
            let most = admitted.all.iter().copied().fold(0.0, f64::max);
            let (of_live, seconds) = (admitted.of_live, admitted.unsummarized_seconds);
            let outcome =
                format!("{storm:?}: {least:.2} to {most:.2}, {of_live:.2} of live, {seconds:.0} s");
            println!("{outcome}");
            let spares_live = spread + burst > 1.0 || of_live == 1.0;
            if least < 0.8 || most > 1.2 || seconds > 35.0 || !spares_live {
                faults.push(outcome);
            }
        }
    }
    assert_eq!(faults, [""; 0]);
}
