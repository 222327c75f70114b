//! When to give up on an export's body.
//!
//! A Collector sends many requests at once over one connection. On a narrow link they all crawl, and
//! to cut them off at a fixed time would have them all begin again, for ever. So a body is given more
//! time while it grows and its connection is busy.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::body::EXPORT_TIME_MAX;

/// These two must come in each [`EXPORT_TIME_MAX`]. The first is 140 kbit/s.
const CONNECTION_BYTES_MIN: u64 = 1 << 20;
const BODY_BYTES_MIN: u64 = 4 << 10;
/// The largest body needs about so long on the narrowest link.
const TIME_MAX: Duration = Duration::from_hours(1);

/// What has arrived so far.
pub struct Progress {
    pub body_bytes: u64,
    pub connection_bytes: u64,
}

pub async fn until_too_slow(progress: impl Fn() -> Progress) {
    let (began, mut before) = (Instant::now(), progress());
    while began.elapsed() < TIME_MAX {
        sleep(EXPORT_TIME_MAX).await;
        let now = progress();
        if now.body_bytes < before.body_bytes + BODY_BYTES_MIN
            || now.connection_bytes < before.connection_bytes + CONNECTION_BYTES_MIN
        {
            return;
        }
        before = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With so many bytes a second, for the first `seconds`.
    async fn minutes_given(body: u64, connection: u64, seconds: u64) -> u64 {
        let began = Instant::now();
        until_too_slow(|| Progress {
            body_bytes: body * began.elapsed().as_secs().min(seconds),
            connection_bytes: connection * began.elapsed().as_secs().min(seconds),
        })
        .await;
        began.elapsed().as_secs() / 60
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
