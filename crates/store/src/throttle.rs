//! Who gets the network. Queries that have read much share a window of bytes in flight, and the others never wait.
//!
//! A scan could have thousands of GETs under way, and a look-up's few would queue behind them: in the client, on the link,
//! and at the bucket. No link's speed is known, so the window follows the wait for a first byte. It shrinks while that is
//! longer than it is without scans, and grows otherwise. Like turns at a core, room goes to the query that has read least.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::reads::Reads;

/// More than nine in ten everyday queries read. A query drops a rank here, and again at every fourfold of it.
const FREE_BYTES: u64 = 8 << 20;
/// About what a link of 1.5 Gbit/s carries during one GET, so this much fills no queue.
const WINDOW_BYTES_MIN: f64 = 8e6;
const WINDOW_BYTES_FIRST: f64 = 32e6;
const WINDOW_BYTES_MAX: f64 = 1e9;
/// How far one GET moves the window, or the usual wait.
const STEP: f64 = 0.01;
/// The window settles where half of all GETs wait this much longer than the usual one.
const LATE_FACTOR: f64 = 1.5;
/// Below this it is our own scheduling that is being measured.
const LATE_MIN: Duration = Duration::from_millis(10);
const USUAL_FIRST: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(crate) struct Throttle(Mutex<State>);

#[derive(Default)]
struct State {
    window: Window,
    in_flight_bytes: u64,
    /// By rank, the query's arrival, and its own arrival.
    waiting: BTreeMap<(u32, u64, u64), (u64, oneshot::Sender<Room>)>,
    arrivals: u64,
}

/// Passes itself on when dropped, wherever that happens.
pub(crate) struct Room {
    throttle: Option<Arc<Throttle>>,
    bytes: u64,
}

impl Throttle {
    /// `None`, at once, for a query that has read little.
    pub async fn enter(self: &Arc<Self>, reads: &Reads, bytes: u64) -> Option<Room> {
        let rank = (reads.ask(bytes) / FREE_BYTES).checked_ilog2()? / 2;
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.arrivals += 1;
            let key = (rank, reads.arrival(), state.arrivals);
            state.waiting.insert(key, (bytes, sender));
        }
        self.leave(0);
        receiver.await.ok()
    }

    /// Takes the wait for the first byte of any GET.
    pub fn observe(&self, wait: Duration) {
        let state = &mut *self.0.lock();
        state.window.observe(wait, state.in_flight_bytes);
        metrics::gauge!("stratum_store_window_bytes").set(state.window.bytes);
    }

    fn leave(self: &Arc<Self>, bytes: u64) {
        let mut state = self.0.lock();
        state.in_flight_bytes -= bytes;
        while (state.in_flight_bytes as f64) < state.window.bytes
            && let Some((_, (bytes, waiter))) = state.waiting.pop_first()
        {
            match waiter.send(Room { throttle: Some(self.clone()), bytes }) {
                Ok(()) => state.in_flight_bytes += bytes,
                // Its query has ended.
                Err(mut unwanted) => unwanted.throttle = None,
            }
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if let Some(throttle) = self.throttle.take() {
            throttle.leave(self.bytes);
        }
    }
}

struct Window {
    bytes: f64,
    /// A running estimate of the median wait, of the times when scans can have had no part in it.
    usual: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: WINDOW_BYTES_FIRST, usual: USUAL_FIRST }
    }
}

impl Window {
    fn observe(&mut self, wait: Duration, in_flight_bytes: u64) {
        let step = |is_up| if is_up { 1.0 + STEP } else { 1.0 / (1.0 + STEP) };
        if in_flight_bytes as f64 <= WINDOW_BYTES_MIN / 2.0 || self.bytes < 1.25 * WINDOW_BYTES_MIN {
            self.usual = self.usual.mul_f64(step(wait > self.usual)).max(LATE_MIN / 2);
        }
        // A window that is mostly empty is not being tested.
        if in_flight_bytes as f64 > self.bytes / 2.0 {
            let is_late = wait > self.usual.mul_f64(LATE_FACTOR).max(LATE_MIN);
            self.bytes = (self.bytes * step(!is_late)).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    /// The megabytes of a window that is kept full, on a link of this many a second, to a bucket this far away.
    fn settled(link_megabytes: f64, median_millis: f64) -> f64 {
        let mut window = Window::default();
        for get in 0..20_000 {
            let own_seconds = median_millis / 1e3 * [0.4, 0.7, 0.9, 1.1, 1.4, 3.0][get % 6];
            let queued_seconds = (window.bytes / 1e6 / link_megabytes - median_millis / 1e3).max(0.0);
            window.observe(Duration::from_secs_f64(own_seconds + queued_seconds), window.bytes as u64);
        }
        window.bytes / 1e6
    }

    #[test]
    fn the_window_fills_the_link_and_little_more() {
        for (link, millis) in [(400.0, 30.0), (3000.0, 30.0), (400.0, 200.0)] {
            let share = settled(link, millis) / (link * millis / 1e3);
            assert!((1.0..2.0).contains(&share), "{share} of what {link} MB/s carry in {millis} ms");
        }
    }

    #[tokio::test]
    async fn a_small_query_never_waits_and_the_lesser_reader_goes_first() {
        let throttle = Arc::new(Throttle::default());
        let [holder, huge, abandoned, large, small] = [(); 5].map(|()| Reads::default());
        let held = throttle.enter(&holder, 64 << 20).await;
        huge.expect(1 << 30);
        let mut waits = [&huge, &abandoned, &large].map(|reads| throttle.enter(reads, 64 << 20).boxed());
        for wait in &mut waits {
            assert!(poll!(wait).is_pending());
        }
        assert!(throttle.enter(&small, 1 << 20).await.is_none());

        let [mut huge_wait, abandoned_wait, large_wait] = waits;
        drop((abandoned_wait, held));
        let room = large_wait.await;
        assert!(poll!(&mut huge_wait).is_pending());
        drop(room);
        assert!(huge_wait.await.is_some());
    }
}
