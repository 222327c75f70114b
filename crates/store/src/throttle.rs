//! Who gets the network. Queries that have read much share a window of bytes in flight, and the
//! others never wait.
//!
//! A scan could have thousands of GETs under way, and a look-up's few would queue behind them: in
//! the client, on the link, and at the bucket. No link's speed is known, so the window follows how
//! fast large replies arrive. It shrinks when they are slow, and grows while it is full and they
//! are not. Like CPU permits, room goes to the query that has read least. Large queries come
//! last, and also share a bound on their reads in flight, each of which takes CPU time from all queries.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::reads::Reads;

/// More than most everyday queries read. A query drops a rank here, and again at every fourfold of
/// it.
const FREE_BYTES: u64 = 8 << 20;
/// From this rank on, queries keep within the window.
const LARGE_RANK_MIN: u32 = 3;
/// All large queries together have no more under way than one has files being opened.
const LARGE_READS_MAX: usize = 256;
/// Fills a link of 2 Gbit/s, and hardly any queue.
const WINDOW_BYTES_MIN: f64 = 24e6;
const WINDOW_BYTES_MAX: f64 = 512e6;
/// The window settles where one large reply in six is slow.
const GROWTH: f64 = 1.01;
const SHRINKAGE: f64 = 0.95;
/// A smaller reply arrives in a few bursts, and tells nothing of the link.
const LARGE_REPLY_BYTES_MIN: usize = 512 << 10;
/// Under half of what S3 gives one request.
const SLOW_BYTES_PER_SECOND: f64 = 40e6;

#[derive(Default)]
pub(crate) struct Throttle(Mutex<State>);

#[derive(Default)]
struct State {
    window: Window,
    in_flight_bytes: u64,
    large_reads: usize,
    /// Each with its own arrival.
    waiting: BTreeMap<(Place, u64), (u64, oneshot::Sender<Room>)>,
    arrivals: u64,
}

/// Passes itself on when dropped, wherever that happens.
pub(crate) struct Room {
    throttle: Option<Arc<Throttle>>,
    bytes: u64,
    is_large: bool,
}

/// One read that must wait for room.
pub(crate) struct Rank {
    place: Place,
    bytes: u64,
}

/// That of a query in the queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    is_large: bool,
    /// Of its appetite alone, so that a scan which has just begun passes the others.
    fourfolds: Option<u32>,
    query: u64,
}

impl Rank {
    /// Counts the read against its query. `None` if that has read little, and need not wait.
    pub fn of(reads: &Reads, bytes: u64) -> Option<Self> {
        reads.ask(bytes);
        let place = Place {
            is_large: reads.is_large(),
            fourfolds: fourfolds_of_appetite(reads),
            query: reads.arrival(),
        };
        (place.is_large || place.fourfolds.is_some()).then_some(Self { place, bytes })
    }
}

/// The rank of a query, by its appetite. `None`, which sorts first, if that is little.
pub(crate) fn fourfolds(reads: &Reads) -> Option<u32> {
    fourfolds_of_appetite(reads).max(reads.is_large().then_some(LARGE_RANK_MIN))
}

fn fourfolds_of_appetite(reads: &Reads) -> Option<u32> {
    let doublings = (reads.appetite() / FREE_BYTES).checked_ilog2();
    doublings.map(|it| it / 2)
}

impl State {
    /// Room cannot be taken back, so a query that reads little may go beyond the window that the largest
    /// keep full. It soon ends, and the sooner if a page of rows, of up to 100 MB, takes one round.
    fn has_room_for(&self, place: Place) -> bool {
        let rank = match place.is_large {
            true if self.large_reads == LARGE_READS_MAX => return false,
            true => LARGE_RANK_MIN,
            false => place.fourfolds.unwrap_or(0).min(LARGE_RANK_MIN),
        };
        (self.in_flight_bytes as f64) < self.window.bytes * [8.0, 6.0, 2.0, 1.0][rank as usize]
    }
}

impl Throttle {
    /// The caller must be polled until it has dropped the room.
    pub async fn enter(self: &Arc<Self>, Rank { place, bytes }: Rank) -> Room {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.arrivals += 1;
            let key = (place, state.arrivals);
            state.waiting.insert(key, (bytes, sender));
        }
        self.leave(0, false);
        receiver
            .await
            .expect("a waiter leaves the queue only with room")
    }

    /// Takes the size of any GET's reply, and the time from its first byte to its last.
    pub fn observe(&self, bytes: usize, took: Duration) {
        if bytes < LARGE_REPLY_BYTES_MIN {
            return;
        }
        let state = &mut *self.0.lock();
        state
            .window
            .observe(bytes as f64 / took.as_secs_f64(), state.in_flight_bytes);
        metrics::gauge!("stratum_store_window_bytes").set(state.window.bytes);
    }

    fn leave(self: &Arc<Self>, bytes: u64, is_large: bool) {
        let mut state = self.0.lock();
        state.in_flight_bytes -= bytes;
        state.large_reads -= usize::from(is_large);
        while let Some(&(place, _)) = state.waiting.keys().next()
            && state.has_room_for(place)
            && let Some((_, (bytes, waiter))) = state.waiting.pop_first()
        {
            match waiter.send(Room {
                throttle: Some(self.clone()),
                bytes,
                is_large: place.is_large,
            }) {
                Ok(()) => {
                    state.in_flight_bytes += bytes;
                    state.large_reads += usize::from(place.is_large);
                }
                // Its query has ended.
                Err(mut unwanted) => unwanted.throttle = None,
            }
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if let Some(throttle) = self.throttle.take() {
            throttle.leave(self.bytes, self.is_large);
        }
    }
}

struct Window {
    bytes: f64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: WINDOW_BYTES_MIN,
        }
    }
}

impl Window {
    fn observe(&mut self, bytes_per_second: f64, in_flight_bytes: u64) {
        if bytes_per_second < SLOW_BYTES_PER_SECOND {
            self.bytes = WINDOW_BYTES_MIN.max(self.bytes * SHRINKAGE);
        } else if in_flight_bytes as f64 >= self.bytes {
            self.bytes = WINDOW_BYTES_MAX.min(self.bytes * GROWTH);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all, poll};

    use super::*;
    use crate::Standing;

    /// The megabytes of a window that is kept full of replies of 2 MB, on a link of this many a
    /// second.
    fn settled(link_megabytes: f64) -> f64 {
        let mut window = Window::default();
        for _ in 0..1000 {
            window.observe(
                f64::min(90e6, link_megabytes * 1e6 / (window.bytes / 2e6)),
                u64::MAX,
            );
        }
        window.bytes / 1e6
    }

    #[test]
    fn the_window_follows_the_link_and_grows_only_while_it_is_full() {
        for (link, megabytes) in [
            (200.0, 24.0..25.0),
            (1200.0, 55.0..65.0),
            (20_000.0, 512.0..513.0),
        ] {
            assert!(
                megabytes.contains(&settled(link)),
                "{} MB at {link} MB/s",
                settled(link)
            );
        }
        let mut idle = Window::default();
        idle.observe(90e6, 1 << 20);
        assert_eq!(idle.bytes, WINDOW_BYTES_MIN);
    }

    #[tokio::test]
    async fn scans_share_a_bound_on_their_reads_and_a_new_one_goes_first() {
        let throttle = Arc::new(Throttle::default());
        let [old, new] = [(); 2].map(|()| {
            let standing = Standing {
                is_large: true.into(),
                ..Standing::default()
            };
            Reads::of_query(Arc::default(), standing.into())
        });
        let page = Reads::default();
        old.expect_more(FREE_BYTES);
        page.expect_more(FREE_BYTES);
        let enter = |reads| throttle.enter(Rank::of(reads, 1).unwrap());
        let mut held = join_all((0..LARGE_READS_MAX).map(|_| enter(&old))).await;
        // Tokio would have the next wait pend anyway, after so many.
        tokio::task::yield_now().await;
        let [mut of_old, mut of_new] = [&old, &new].map(|it| enter(it).boxed());
        assert!(poll!(&mut of_old).is_pending() && poll!(&mut of_new).is_pending());
        assert!(enter(&page).now_or_never().is_some());

        held.pop();
        let _room = of_new.await;
        assert!(poll!(&mut of_old).is_pending());
    }

    #[tokio::test]
    async fn a_small_query_never_waits_and_the_lesser_reader_goes_first() {
        let throttle = Arc::new(Throttle::default());
        let [holder, huge, abandoned, large, small] = [(); 5].map(|()| Reads::default());
        let enter = |reads| throttle.enter(Rank::of(reads, 200 << 20).unwrap());
        let held = enter(&holder).await;
        huge.expect_more(1 << 30);
        let mut waits = [&huge, &abandoned, &large].map(|reads| enter(reads).boxed());
        for wait in &mut waits {
            assert!(poll!(wait).is_pending());
        }
        assert!(Rank::of(&small, 1 << 20).is_none());

        let [mut huge_wait, abandoned_wait, large_wait] = waits;
        drop((abandoned_wait, held));
        let room = large_wait.await;
        assert!(poll!(&mut huge_wait).is_pending());
        drop(room);
        huge_wait.await;
    }
}
