//! What a compactor reports of its queue, so that ingesters take no more than it can merge and summarize.
//!
//! Refusing writes helps only if compactors lack processor time. So rows count against live senders only
//! if they piled up while this one was *busy*: computing most of the time, and finishing jobs. What it
//! finds when it starts, or what piles up while its jobs hang, it pays off with its spare time.

use std::time::Duration;

use stratum_catalog::CompactorLoad;
use tokio::time::Instant;

/// Several times as long as a first merge or a summary takes.
const JOB_TIME_MAX: Duration = Duration::from_secs(30);
/// Over about so long it must have been computing for half of the time.
const BUSY_PERIOD: Duration = Duration::from_secs(5);
/// What is left of a job's weight in the speed after each later one.
const SPEED_MEMORY: f64 = 0.9;

/// Of first merges and summaries alone.
pub(crate) struct DebtMeter {
    /// Two decaying sums over finished jobs.
    rows: f64,
    computing_seconds: f64,
    last_finished: Option<Instant>,
    /// A moving average of whether any job was computing.
    busy_share: f64,
    last_measured: Instant,
    /// The fewest live rows that have waited since it became busy, and the fewest that it has owed.
    inherited_rows: [u64; 2],
}

/// The rows of some first merges and summaries.
#[derive(Clone, Copy, Default)]
pub(crate) struct Queue {
    pub rows: u64,
    pub live_rows: u64,
}

impl DebtMeter {
    pub fn new() -> Self {
        Self {
            rows: 0.0,
            computing_seconds: 0.0,
            last_finished: None,
            busy_share: 0.0,
            last_measured: Instant::now(),
            inherited_rows: [0; 2],
        }
    }

    /// `computing` is by the clock, so a compactor that shares its cores counts as slower.
    pub fn count_job(&mut self, rows: u64, computing: Duration) {
        self.rows = self.rows * SPEED_MEMORY + rows as f64;
        self.computing_seconds = self.computing_seconds * SPEED_MEMORY + computing.as_secs_f64();
        self.last_finished = Some(Instant::now());
    }

    /// To be called several times a second. The `queue` is due and has not begun, and is part of what is `owed`.
    pub fn measure(
        &mut self,
        queue: Queue,
        owed: Queue,
        is_computing: bool,
        cores: usize,
    ) -> CompactorLoad {
        let elapsed = std::mem::replace(&mut self.last_measured, Instant::now()).elapsed();
        let weight = elapsed.div_duration_f64(BUSY_PERIOD).min(0.25);
        self.busy_share += weight * (f64::from(is_computing) - self.busy_share);
        let finishes_jobs = (self.last_finished).is_some_and(|it| it.elapsed() < JOB_TIME_MAX);
        let is_busy = finishes_jobs && self.busy_share > 0.5;
        let live_rows = [queue.live_rows, owed.live_rows];
        for (inherited, rows) in self.inherited_rows.iter_mut().zip(live_rows) {
            if !is_busy || rows < *inherited {
                *inherited = rows;
            }
        }
        CompactorLoad {
            waiting_rows: queue.rows,
            live_rows: queue.live_rows - self.inherited_rows[0],
            owed_rows: owed.rows,
            owed_live_rows: owed.live_rows,
            owed_live_rows_gained: owed.live_rows - self.inherited_rows[1],
            rows_per_second: (self.rows / self.computing_seconds.max(1e-3) * cores as f64) as u64,
            is_busy,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Jobs {
        Finish,
        Spin,
        WaitForTheBucket,
    }

    /// Each spell lasts a minute, and takes the queue to so many live rows. Returns how many count.
    async fn counted_after(first_rows: i64, spells: &[(Jobs, i64)]) -> u64 {
        let (mut meter, mut from, mut counted) = (DebtMeter::new(), first_rows, 0);
        for &(jobs, to) in spells {
            for second in 1..=60 {
                tokio::time::advance(Duration::from_secs(1)).await;
                if jobs != Jobs::Spin {
                    meter.count_job(1_000, Duration::from_secs(1));
                }
                let rows = (from + (to - from) * second / 60) as u64;
                let queue = Queue {
                    rows,
                    live_rows: rows,
                };
                let load = meter.measure(queue, queue, jobs != Jobs::WaitForTheBucket, 2);
                assert_eq!(load.live_rows, load.owed_live_rows_gained);
                counted = load.live_rows;
            }
            from = to;
        }
        counted
    }

    #[tokio::test(start_paused = true)]
    async fn only_what_piles_up_while_it_is_busy_counts_against_live_senders() {
        use Jobs::*;
        assert_eq!(counted_after(0, &[(Finish, 0), (Finish, 600)]).await, 600);
        assert_eq!(counted_after(900, &[(Finish, 600)]).await, 0);
        assert_eq!(
            counted_after(900, &[(Finish, 600), (Finish, 700)]).await,
            100
        );
        for stuck in [Spin, WaitForTheBucket] {
            let spells = [(Finish, 0), (stuck, 900), (Finish, 800)];
            assert_eq!(counted_after(0, &spells[..2]).await, 0);
            assert_eq!(counted_after(0, &spells).await, 0);
        }
    }
}
