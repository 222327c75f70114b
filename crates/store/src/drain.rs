//! Lets a small GET that nobody wants any more run to its end.
//!
//! HTTP/1.1 can cancel a request only by closing its connection. A busy node gives up hundreds of GETs a
//! second, because a hedge or the tier has answered first, or a page has its rows. Each would cost a
//! later GET a handshake, and hold a local port for a minute.

use std::time::Duration;

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use object_store::{GetResult, Result};
use tokio::{
    runtime::Handle,
    time::{Instant, timeout_at},
};

/// Reading this much for nothing costs less than a new connection's handshake.
pub(crate) const DRAINED_BYTES_MAX: u64 = 256 << 10;
/// From the start of the request. It is three times S3's p99, and sooner than `transfer` takes a pool
/// for dead, so that is not put off.
const DRAINED_WITHIN: Duration = Duration::from_millis(450);

struct Unfinished {
    request: Option<BoxFuture<'static, Result<GetResult>>>,
    deadline: Instant,
}

/// As `request`. If this is dropped before the reply has begun, a task reads that and throws it away.
pub(crate) async fn drained_if_dropped(
    request: impl Future<Output = Result<GetResult>> + Send + 'static,
) -> Result<GetResult> {
    let mut unfinished = Unfinished {
        request: None,
        deadline: Instant::now() + DRAINED_WITHIN,
    };
    let reply = unfinished.request.insert(request.boxed()).await;
    unfinished.request.take();
    reply
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        if let Some(request) = self.request.take()
            && Instant::now() < self.deadline
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(timeout_at(
                self.deadline,
                request.and_then(GetResult::bytes),
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::{ObjectStoreExt, memory::InMemory};
    use tokio::{
        sync::oneshot,
        time::{sleep, timeout},
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_that_is_given_up_goes_on_but_not_for_long() {
        for (reply_millis, is_finished) in [(100, true), (1000, false)] {
            let (finish, finished) = oneshot::channel();
            let request = drained_if_dropped(async move {
                sleep(Duration::from_millis(reply_millis)).await;
                finish.send(()).unwrap();
                InMemory::new().get(&"object".into()).await
            });
            assert!(timeout(Duration::from_millis(10), request).await.is_err());
            assert_eq!(finished.await.is_ok(), is_finished);
        }
    }
}
