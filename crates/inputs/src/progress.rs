//! When to give up on an export's body.
//!
//! A Collector sends many requests at once. On a narrow link they all crawl, and to cut them off at a
//! fixed time would have them all begin again, for ever. So a body is given more time while it grows and
//! its link is busy. That shows in its connection, unless a proxy such as nginx gives each request its
//! own. Then it shows in all the slow bodies together.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use stratum_http::body::EXPORT_TIME_MAX;
use tokio::time::{Instant, sleep};

/// These two must come in each [`EXPORT_TIME_MAX`]. The first is 140 kbit/s.
const LINK_BYTES_MIN: u64 = 1 << 20;
const BODY_BYTES_MIN: u64 = 4 << 10;
/// What comes sooner is no sign of a narrow link. Or else any busy node would wait for every slow client.
const SLOW_AFTER: Duration = Duration::from_secs(2);
/// The largest body needs about so long on the narrowest link.
const TIME_MAX: Duration = Duration::from_hours(1);

/// What has arrived of one body.
pub struct Progress<'a> {
    began: Instant,
    body_bytes: AtomicU64,
    /// Shared by the bodies of a node.
    slow_bytes: &'a AtomicU64,
}

impl<'a> Progress<'a> {
    pub fn new(slow_bytes: &'a AtomicU64) -> Self {
        Self {
            began: Instant::now(),
            body_bytes: AtomicU64::new(0),
            slow_bytes,
        }
    }

    pub fn add(&self, bytes: usize) {
        self.body_bytes.fetch_add(bytes as u64, Relaxed);
        if self.began.elapsed() > SLOW_AFTER {
            self.slow_bytes.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub async fn until_too_slow(&self, connection_bytes: impl Fn() -> u64) {
        let counts = || {
            let (body, slow) = (self.body_bytes.load(Relaxed), self.slow_bytes.load(Relaxed));
            [body, connection_bytes(), slow]
        };
        while self.began.elapsed() < TIME_MAX {
            let before = counts();
            sleep(EXPORT_TIME_MAX).await;
            let now = counts();
            let [body, connection, slow] = std::array::from_fn(|at| now[at] - before[at]);
            if body < BODY_BYTES_MIN || connection.max(slow) < LINK_BYTES_MIN {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::select;

    use super::*;

    /// With so many bytes a second, for the first `seconds`. Of the other bodies, each lasts `others.1`
    /// seconds.
    async fn minutes_beside(
        others: (usize, u64),
        body: usize,
        connection: u64,
        seconds: u64,
    ) -> u64 {
        let (began, slow_bytes) = (Instant::now(), AtomicU64::new(0));
        let progress = Progress::new(&slow_bytes);
        let send = async {
            let mut other = Progress::new(&slow_bytes);
            for second in 0..seconds {
                if second % others.1 == 0 {
                    other = Progress::new(&slow_bytes);
                }
                progress.add(body);
                other.add(others.0);
                sleep(Duration::from_secs(1)).await;
            }
            std::future::pending().await
        };
        let connection_bytes = || connection * began.elapsed().as_secs().min(seconds);
        select! {
            biased;
            () = progress.until_too_slow(connection_bytes) => {}
            () = send => {}
        }
        began.elapsed().as_secs() / 60
    }

    async fn minutes_given(body: usize, connection: u64, seconds: u64) -> u64 {
        minutes_beside((0, 1), body, connection, seconds).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_with_a_connection_of_its_own_has_time_beside_other_slow_ones() {
        assert_eq!(minutes_beside((123_000, 100), 2000, 2000, 600).await, 11);
        assert_eq!(minutes_beside((123_000, 100), 1, 1, 600).await, 1);
        assert_eq!(minutes_beside((10_000_000, 1), 2000, 2000, 600).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_has_time_for_as_long_as_it_shares_a_busy_link() {
        assert_eq!(minutes_given(2000, 125_000, 600).await, 11);
        assert_eq!(minutes_given(2000, 125_000, u64::MAX).await, 60);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_client_has_a_minute() {
        assert_eq!(minutes_given(2000, 2000, u64::MAX).await, 1);
        assert_eq!(minutes_given(1, 125_000, u64::MAX).await, 1);
    }
}
