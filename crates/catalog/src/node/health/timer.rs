//! Times a read of the bucket.
//!
//! A small read finds nothing, and shows the round trip. A large one shows the bandwidth too. Any
//! one request may be slow, so a slow one is sent again, and the quickest counts.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{env::Condition, error::CatalogError, leader::Context, watched::Watched};

const SMALL_PATH: &str = "probe/nothing";
/// Written by the first node that needs it.
const LARGE_PATH: &str = "probe/bandwidth";
/// A third of a second at 100 Mbit/s, and a twentieth at what S3 gives one request.
const LARGE_BYTES: usize = 4 << 20;
pub const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A small read is waited for in the background, to tell a slow bucket from a silent one.
const LATE_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPTS: u32 = 3;
const ATTEMPT_PERIOD: Duration = Duration::from_millis(200);
/// However many peers ask, a node reads no more often.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

/// When a read ended, and how long it took.
type Timed = (Instant, Option<Duration>);

#[derive(Default)]
pub struct Timer {
    /// Whether there is cause for a round, and then whether for one with large reads.
    pub(super) doubt: Watched<Option<bool>>,
    /// The last for a peer, of small reads and of large ones.
    results: [tokio::sync::Mutex<Option<Timed>>; 2],
    /// When a small read was last answered, however late.
    answered: Arc<Mutex<Option<Instant>>>,
    last_upload: Mutex<Option<Instant>>,
}

impl Timer {
    pub fn raise_doubt(&self, is_large: bool) {
        self.doubt
            .update(|doubt| *doubt = Some(is_large).max(*doubt));
    }

    pub async fn recent_read_time(&self, context: &Context, is_large: bool) -> Option<Duration> {
        let mut result = self.results[usize::from(is_large)].lock().await;
        if result.is_none_or(|(ended, _)| context.host.since(ended) > RESULT_LIFETIME) {
            let read_time = self.read_time(context, is_large).await;
            *result = Some((context.host.now(), read_time));
        }
        result.and_then(|(_, read_time)| read_time)
    }

    /// `None` if the bucket does not answer in time, or has no request to spare.
    pub(super) async fn read_time(&self, context: &Context, is_large: bool) -> Option<Duration> {
        let attempt = async |number| {
            sleep(ATTEMPT_PERIOD * number).await;
            if context.bucket.is_throttled() {
                return Err(CatalogError::unavailable("the bucket says to slow down"));
            }
            let began = context.host.now();
            if !is_large {
                self.read_nothing(context).await?;
            } else if context.bucket.read(LARGE_PATH).await?.is_none() {
                self.upload(context);
            }
            Ok::<_, CatalogError>(context.host.since(began))
        };
        let quickest = select_ok((0..ATTEMPTS).map(|number| attempt(number).boxed()));
        Some(timeout(READ_TIMEOUT, quickest).await.ok()?.ok()?.0)
    }

    pub(super) fn was_answered_since(&self, moment: Instant) -> bool {
        *self.answered.lock() >= Some(moment)
    }

    pub(super) async fn read_nothing(&self, context: &Context) -> Result<(), CatalogError> {
        let (reply, replied) = oneshot::channel();
        let (bucket, host, answered) = (
            context.bucket.clone(),
            context.host.clone(),
            self.answered.clone(),
        );
        context.host.spawn(Box::pin(async move {
            if let Ok(Ok(_)) = timeout(LATE_TIMEOUT, bucket.read(SMALL_PATH)).await {
                *answered.lock() = Some(host.now());
                reply.send(()).ok();
            }
        }));
        replied.await.map_err(CatalogError::unavailable)
    }

    fn upload(&self, context: &Context) {
        let mut last = self.last_upload.lock();
        if last.is_none_or(|last| context.host.since(last) > Duration::from_mins(1)) {
            *last = Some(context.host.now());
            let bucket = context.bucket.clone();
            context.host.spawn(Box::pin(async move {
                let bytes = vec![0; LARGE_BYTES].into();
                bucket
                    .write_if(LARGE_PATH, bytes, Condition::Absent)
                    .await
                    .ok();
            }));
        }
    }
}
