//! Heavy load. An overload finds what the cluster can take, and then offers five times as much. A
//! busy spell offers a high rate that it should be able to take.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::export::export;
use super::state::{Load, sleep};
use crate::check::batch::Batch;
use crate::check::history::{Event, Moment, Overload, Transport};
use crate::client::Export;

const RECORDS: u32 = 2000;
/// Too few writers wait on the store's latency and too many are an overload already, so the peak is
/// the best of these.
const PEAK_WRITERS: [usize; 3] = [128, 48, 384];
/// About 1.5 GB of requests.
const UNDER_WAY_MAX: usize = 4096;
/// For when another fault keeps the peak from being measured.
const PEAK_MIN: f64 = 20_000.0;
/// Of each phase, the share that is left out of its rate while queues fill.
const RAMP_SHARE: f64 = 0.25;
/// Records a second in a busy spell.
const BUSY_RATE: f64 = 250_000.0;
/// Four seconds of that.
const BUSY_UNDER_WAY_MAX: usize = 500;

struct Flood {
    load: Arc<Load>,
    /// Refused requests are offered again, as clients would, which also spares making five times
    /// the data.
    refused: Mutex<Vec<(Batch, Export)>>,
    measured: Range<Moment>,
    acked_records: AtomicU64,
}

impl Load {
    /// Unless `thorough`, the first plausible rate is taken for the peak.
    pub async fn overload(self: &Arc<Self>, seconds: f64, thorough: bool) {
        let mut peak = 0.0_f64;
        for writers in PEAK_WRITERS {
            peak = peak.max(self.measure_rate(writers, (seconds / 2.0).min(10.0)).await);
            if peak > PEAK_MIN && !thorough {
                break;
            }
        }
        let (flood, mut offers, mut offered) = (Flood::new(self, seconds), JoinSet::new(), 0.0);
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(
            f64::from(RECORDS) / (5.0 * peak.max(PEAK_MIN)),
        ));
        while !flood.is_over() {
            ticks.tick().await;
            while offers.try_join_next().is_some() {}
            if offers.len() < UNDER_WAY_MAX {
                offers.spawn(flood.clone().offer());
                offered += f64::from(RECORDS) / seconds;
            }
        }
        offers.join_all().await;
        self.recorder.record(Event::Overloaded(Overload {
            peak,
            offered,
            acked: flood.finish(),
        }));
    }

    /// Adds patient writers of [`BUSY_RATE`] until `work` ends.
    pub async fn while_busy<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let room = Arc::new(Semaphore::new(BUSY_UNDER_WAY_MAX));
        let period = Duration::from_secs_f64(f64::from(RECORDS) / BUSY_RATE);
        let (mut ticks, mut work) = (tokio::time::interval(period), std::pin::pin!(work));
        loop {
            tokio::select! {
                done = &mut work => return done,
                _ = ticks.tick() => {}
            }
            if let Ok(permit) = room.clone().try_acquire_owned() {
                let (load, batch) = (self.clone(), self.register(self.plain(RECORDS)));
                let mut rng = SmallRng::seed_from_u64(batch.id.into());
                self.tasks
                    .spawn(async move { (load.deliver(&batch, &mut rng).await, permit) });
            }
        }
    }

    async fn measure_rate(self: &Arc<Self>, writer_count: usize, seconds: f64) -> f64 {
        let (flood, mut writers) = (Flood::new(self, seconds), JoinSet::new());
        for _ in 0..writer_count {
            let flood = flood.clone();
            writers.spawn(async move {
                while !flood.is_over() {
                    if !flood.clone().offer().await {
                        sleep(0.2).await;
                    }
                }
            });
        }
        writers.join_all().await;
        flood.finish()
    }
}

impl Flood {
    fn new(load: &Arc<Load>, seconds: f64) -> Arc<Self> {
        let now = load.recorder.now();
        let measured = now + seconds * RAMP_SHARE..now + seconds;
        Arc::new(Self {
            load: load.clone(),
            refused: Mutex::default(),
            measured,
            acked_records: AtomicU64::new(0),
        })
    }

    fn is_over(&self) -> bool {
        self.load.recorder.now() > self.measured.end
    }

    async fn offer(self: Arc<Self>) -> bool {
        let (load, refused) = (&self.load, self.refused.lock().pop());
        let (batch, export) = refused.unwrap_or_else(|| {
            let batch = load.register(load.plain(RECORDS));
            (batch, export(&batch))
        });
        let node = rand::random_range(0..load.targets.len());
        let acked = load
            .attempt(&batch, export.clone(), node, Transport::Http, None)
            .await;
        if !acked {
            self.refused.lock().push((batch, export));
        } else if self.measured.contains(&load.recorder.now()) {
            self.acked_records.fetch_add(RECORDS.into(), Relaxed);
        }
        acked
    }

    /// Gives up on what is still refused, and returns the acked rate.
    fn finish(&self) -> f64 {
        self.refused
            .lock()
            .drain(..)
            .for_each(|(batch, _)| self.load.settle(&batch, 0.0));
        self.acked_records.load(Relaxed) as f64 / (self.measured.end - self.measured.start)
    }
}
