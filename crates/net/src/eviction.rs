//! Connections that may be closed to make room for others, oldest first.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

/// Between looks for a connection to evict, while none can be.
pub const EVICTION_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Evictable {
    arrivals: AtomicU64,
    /// By arrival. Dropping a sender evicts its connection.
    waiting: Mutex<BTreeMap<u64, (Instant, oneshot::Sender<()>)>>,
}

impl Evictable {
    /// A connection is among them for as long as it awaits this, which ends when it has to go.
    pub async fn eviction(&self) {
        let (sender, evicted) = oneshot::channel();
        let entry = Entry(self, self.arrivals.fetch_add(1, Relaxed));
        self.waiting
            .lock()
            .insert(entry.1, (Instant::now(), sender));
        evicted.await.ok();
    }

    pub fn len(&self) -> usize {
        self.waiting.lock().len()
    }

    /// How long the oldest has been among them.
    pub fn age_max(&self) -> Duration {
        let waiting = self.waiting.lock();
        let oldest = waiting.values().next();
        oldest.map_or(Duration::ZERO, |(since, _)| since.elapsed())
    }

    pub fn evict_oldest(&self) {
        self.waiting.lock().pop_first();
    }
}

struct Entry<'e>(&'e Evictable, u64);

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}
