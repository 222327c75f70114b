//! Whether the bucket is throttling this node, whichever of its requests are refused.
//!
//! While it is, every request that can be done without takes the place of one that somebody waits for. So
//! nothing is hedged, no bandwidth is probed, and flushes are fewer. A node has several clients for its
//! bucket, each on threads of its own, and they share one count.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use http::StatusCode;
use object_store::{
    ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::says_slow_down;

const PERIOD: Duration = Duration::from_secs(2);
/// In one period. A bucket that is far from its limit refuses a request now and then.
const REFUSALS_MIN: u32 = 3;
const REFUSED_SHARE_MIN: f64 = 0.01;
/// Saving requests may end the refusals, and is not to end with them.
const THROTTLED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct SlowDowns(Mutex<Counts>);

#[derive(Debug, Default)]
struct Counts {
    period_ends: Option<Instant>,
    replies: u32,
    refusals: u32,
    throttled_until: Option<Instant>,
}

impl SlowDowns {
    /// Those of the store at `url`, in this process.
    pub fn of(url: &str) -> Arc<Self> {
        static BY_URL: Mutex<BTreeMap<String, Weak<SlowDowns>>> = Mutex::new(BTreeMap::new());
        let mut by_url = BY_URL.lock();
        by_url.retain(|_, it| it.strong_count() > 0);
        let own = by_url.get(url).and_then(Weak::upgrade).unwrap_or_default();
        by_url.insert(url.to_owned(), Arc::downgrade(&own));
        own
    }

    pub fn is_throttled(&self) -> bool {
        (self.0.lock().throttled_until).is_some_and(|until| Instant::now() < until)
    }

    pub fn count(&self, is_refused: bool) {
        let (now, counts) = (Instant::now(), &mut *self.0.lock());
        if counts.period_ends <= Some(now) {
            (counts.period_ends, counts.replies, counts.refusals) = (Some(now + PERIOD), 0, 0);
        }
        counts.replies += 1;
        counts.refusals += u32::from(is_refused);
        let share = f64::from(counts.refusals) / f64::from(counts.replies);
        if is_refused && counts.refusals >= REFUSALS_MIN && share >= REFUSED_SHARE_MIN {
            counts.throttled_until = Some(now + THROTTLED_FOR);
        }
    }
}

#[derive(Debug)]
pub(crate) struct CountSlowDowns<T>(pub T, pub Arc<SlowDowns>);

impl<T: HttpConnector> HttpConnector for CountSlowDowns<T> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = self.0.connect(options)?;
        Ok(HttpClient::new(CountSlowDowns(client, self.1.clone())))
    }
}

#[async_trait]
impl HttpService for CountSlowDowns<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.execute(request).await?;
        if response.status() != StatusCode::SERVICE_UNAVAILABLE {
            (self.1).count(response.status() == StatusCode::TOO_MANY_REQUESTS);
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        (self.1).count(says_slow_down(&String::from_utf8_lossy(&body)));
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_is_throttled_for_a_while_after_more_than_a_stray_refusal() {
        // Replies a second, of which every so many is a refusal.
        for (replies, one_in, is_throttled) in [(1000, 500, false), (1, 1, false), (20, 5, true)] {
            let [one, other, unrelated] = ["s3://a", "s3://a", "s3://b"].map(SlowDowns::of);
            for reply in 1..=60 * replies {
                one.count(reply % one_in == 0);
                advance(Duration::from_secs(1) / replies).await;
            }
            advance(THROTTLED_FOR / 2).await;
            assert_eq!(other.is_throttled(), is_throttled, "{replies} a second");
            assert!(!unrelated.is_throttled());
            advance(THROTTLED_FOR / 2).await;
            assert!(!other.is_throttled());
        }
    }
}
