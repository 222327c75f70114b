//! The clients: they write and read without regard to faults, and record every exchange.

mod analysts;
mod collectors;
mod counters;
mod export;
mod flight;
mod flood;
mod followers;
mod lines;
mod outsiders;
mod panels;
mod readers;
mod removers;
mod retriers;
mod shippers;
mod state;
mod target;
mod watchers;
mod writers;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::Semaphore;
use tokio::time::MissedTickBehavior;

use super::plan::Scenario;
pub use flight::ask_over_flight;
pub use state::{Load, sleep};
pub use target::Target;
pub use watchers::Webhook;

/// Writes, or rounds of questions, under way at once. Beyond it the load waits, as a client's full
/// queue would.
const UNDER_WAY_MAX: usize = 256;
const ROUNDS_PER_SECOND: f64 = 6.0;
/// Of the owner's rates, the share that the neighbour adds.
const NEIGHBOUR_SHARE: f64 = 0.125;

impl Load {
    /// Each kind of client has a random stream of its own, so that a new one leaves the others'
    /// choices as they were.
    pub fn start(self: &Arc<Self>, records_per_second: f64) {
        let writes_per_second = records_per_second / writers::RECORDS_MEAN;
        self.repeat(writes_per_second, 1, Self::write_something);
        self.repeat(ROUNDS_PER_SECOND, 2, Self::read_something);
        self.repeat(1.0, 40, Self::write_as_sdk);
        if self.settings.scenario == Scenario::Retries {
            self.repeat(1.5, 12, Self::regroup_blocks);
            self.repeat(1.5, 13, Self::cut_blocks);
            self.repeat(1.0, 14, Self::repeat_innocently);
            self.start_late_repeats(0.5);
        }
        let Some(neighbour) = &self.neighbour else {
            return;
        };
        self.repeat(0.25, 3, Self::follow_tail);
        self.repeat(0.5, 4, Self::turn_pages);
        self.repeat(1.0, 5, Self::join_something);
        self.repeat(1.5, 6, Self::read_otherwise);
        self.repeat(0.5, 7, Self::join_widely);
        self.repeat(0.5, 8, Self::ask_as_others);
        self.repeat(0.5, 9, Self::write_wrongly);
        self.repeat(0.5, 10, Self::copy_to_neighbour);
        self.repeat(1.5, 11, Self::look_back_from_now);
        if self.settings.scenario == Scenario::Accidents {
            self.repeat(1.5, 12, Self::regroup_blocks);
            self.repeat(1.5, 13, Self::cut_blocks);
            self.repeat(1.0, 14, Self::repeat_innocently);
            self.repeat(4.0, 15, Self::count_terms);
            neighbour.repeat(0.25, 13, Self::cut_blocks);
        }
        if self.settings.scenario == Scenario::Shuffles {
            self.repeat(1.5, 16, Self::ask_largely);
        }
        neighbour.repeat(
            writes_per_second * NEIGHBOUR_SHARE,
            1,
            Self::write_something,
        );
        neighbour.repeat(ROUNDS_PER_SECOND * NEIGHBOUR_SHARE, 2, Self::read_something);
    }

    /// Of batches that were regrouped, cut or repeated at any time before.
    pub fn start_late_repeats(self: &Arc<Self>, per_second: f64) {
        self.repeat(per_second, 17, Self::regroup_late);
        self.repeat(per_second, 18, Self::cut_late);
        self.repeat(per_second / 2.0, 19, Self::repeat_late);
    }

    /// Starts work at a steady rate, however slow the last was: a stuck node must not take the load
    /// off the others.
    fn repeat<F>(self: &Arc<Self>, per_second: f64, stream: u64, work: fn(Arc<Self>, SmallRng) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let load = self.clone();
        let mut seeds = SmallRng::seed_from_u64(self.settings.seed << 8 | stream);
        let room = Arc::new(Semaphore::new(UNDER_WAY_MAX));
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / per_second));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        self.tasks.spawn(async move {
            while load.stop.run_until_cancelled(ticks.tick()).await.is_some() {
                let Ok(permit) = room.clone().try_acquire_owned() else {
                    continue;
                };
                let work = work(load.clone(), SmallRng::from_rng(&mut seeds));
                load.tasks.spawn(async move { (work.await, permit) });
            }
        });
    }
}
