//! The clock that SlateDB is given: the bucket's, but never earlier than a time that SlateDB has
//! stored.
//!
//! SlateDB stamps its rows, tables and compaction jobs, and refuses any that is dated before the
//! last. So a leader whose clock was a week ahead would stop its successors for that week, unless
//! they carry on from its stamps.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use chrono::{DateTime, Utc};
use futures::future::BoxFuture;
use slatedb::{VersionedCompactions, VersionedManifest, compactor::CompactionStatus};
use slatedb_common::clock::{SystemClock, SystemClockTicker};
use stratum_model::{Nanos, nanos};
use tokio::time::Instant;

#[derive(Debug)]
pub struct SlateClock {
    at_start: AtomicI64,
    start: Instant,
}

impl SlateClock {
    pub fn starting_at(now: Nanos) -> Self {
        Self {
            at_start: now.into(),
            start: Instant::now(),
        }
    }

    /// Moves on to this time, unless it is past it.
    pub fn pass(&self, millis: i64) {
        let at_start =
            (millis.saturating_mul(1_000_000)).saturating_sub(nanos(self.start.elapsed()));
        self.at_start.fetch_max(at_start, Relaxed);
    }

    /// Makes up for time that the monotonic clock has missed, as in a suspension. Otherwise SlateDB's
    /// collector would find every new object too young. It never goes back, so the machine's clock and
    /// the `bucket_date` must both have got there. A folder gives no date.
    pub fn catch_up(&self, bucket_date: Option<Nanos>) {
        let bucket = bucket_date.map_or(i64::MAX, |date| date / 1_000_000);
        self.pass(Utc::now().timestamp_millis().min(bucket));
    }

    pub fn pass_tables(&self, manifest: &VersionedManifest) {
        self.pass(manifest.last_l0_clock_tick());
        let live = manifest.all_sst_views().map(|view| view.sst.id.value());
        let segments = manifest.segments().iter();
        for id in live.chain(segments.filter_map(|it| it.last_compacted_l0_sst_view_id())) {
            self.pass(id.timestamp_ms() as i64);
        }
    }

    /// For a compactor that is about to start. The worker of any job that is running has gone, so
    /// this also passes the time at which the job is given up, `heartbeat_timeout` after its last
    /// sign of life.
    pub fn pass_jobs(&self, jobs: &VersionedCompactions, heartbeat_timeout: Duration) {
        for job in jobs.recent_compactions() {
            self.pass(job.id().timestamp_ms() as i64);
            if let (CompactionStatus::Running, Some(worker)) = (job.status(), job.worker()) {
                let timeout = heartbeat_timeout.as_millis() as u64 + 1;
                self.pass(worker.last_heartbeat_ms.saturating_add(timeout) as i64);
            }
        }
    }
}

impl SystemClock for SlateClock {
    fn now(&self) -> DateTime<Utc> {
        DateTime::from_timestamp_nanos(
            self.at_start
                .load(Relaxed)
                .saturating_add(nanos(self.start.elapsed())),
        )
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'_, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn ticker(&self, duration: Duration) -> SystemClockTicker<'_> {
        SystemClockTicker::new(self, duration)
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::HOUR;

    use super::*;

    #[test]
    fn it_catches_up_with_a_time_that_both_other_clocks_have_reached() {
        let now = Utc::now().timestamp_nanos_opt().unwrap();
        for (date, hours_behind) in [(None, 0), (Some(now + 9 * HOUR), 0), (Some(0), 16)] {
            let clock = SlateClock::starting_at(now - 16 * HOUR);
            clock.catch_up(date);
            let behind = now - clock.now().timestamp_nanos_opt().unwrap();
            assert_eq!((behind + HOUR / 2).div_euclid(HOUR), hours_behind);
        }
    }
}
