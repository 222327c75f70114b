//! Checks the time and the retention by which requests were decoded, before they are uploaded or
//! acknowledged.
//!
//! A node decodes by the leader's last word, which may be old. A machine that was frozen with all its
//! clocks wakes with the time at which it stopped, and any node may have missed a rise of the retention.
//! It would stamp logs early, and reject records that the store takes. So the leader is asked to confirm
//! both, which costs it a read of its lease. Only requests that relied on them wait for that:
//!
//! - One with a record that is too old or too new waits before it joins a batch. It may be answered
//!   without a file, as a copy or a retry is, and it should not hold up others.
//! - For one with a log that was stamped, the check runs beside the encoding of its batch.
//!
//! A request that fails the check is refused before its file is uploaded, since a recovery would keep
//! that file. The node is up to date by then, so a retry succeeds.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use stratum_catalog::{Catalog, Clock};
use stratum_model::Rejection;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::{WriteError, intake::Request};

const CLOCK_WAS_BEHIND: &str = "this node's time was behind the bucket's, as after its machine \
    has been frozen, so it stored nothing of the request";
const RETENTION_WAS_OUTDATED: &str = "this node had yet to hear that the store takes older \
    records, as after the retention is raised, so it stored nothing of the request";

/// Has one call to the leader under way at a time. The requests that come meanwhile share the next.
#[derive(Default)]
pub(crate) struct RejectionCheck {
    calls_begun: AtomicU64,
    /// The last answer, and how many calls had begun before its own.
    last: Mutex<Option<(Clock, u64)>>,
}

impl RejectionCheck {
    pub fn is_needed(request: &Request) -> bool {
        request.newest_too_old.is_some()
            || request.relies_on_rules.is_some()
            || request.rejections.count(Rejection::TooNew) > 0
    }

    /// A request that passes needs no [`TimeCheck`].
    pub async fn pass(&self, catalog: &Catalog, request: &mut Request) -> Result<(), WriteError> {
        let confirmed = self.confirmed_clock(catalog).await?;
        if (request.relies_on.take()).is_some_and(|clock| clock.lags_behind(&confirmed)) {
            Err(WriteError::unavailable(CLOCK_WAS_BEHIND))
        } else if request.newest_too_old >= Some(confirmed.oldest_retryable)
            || request.relies_on_rules.is_some_and(|(since, clock)| {
                since != confirmed.rules_since || clock.rejects_early(&confirmed)
            })
        {
            Err(WriteError::unavailable(RETENTION_WAS_OUTDATED))
        } else {
            Ok(())
        }
    }

    async fn confirmed_clock(&self, catalog: &Catalog) -> Result<Clock, WriteError> {
        let too_early = self.calls_begun.load(SeqCst);
        let mut last = self.last.lock().await;
        if let Some((clock, _)) = last.filter(|(_, earlier_calls)| *earlier_calls >= too_early) {
            return Ok(clock);
        }
        let earlier_calls = self.calls_begun.fetch_add(1, SeqCst);
        let clock = (catalog.confirmed_clock().await).map_err(WriteError::unavailable)?;
        *last = Some((clock, earlier_calls));
        Ok(clock)
    }

    #[cfg(test)]
    pub fn calls(&self) -> u64 {
        self.calls_begun.load(SeqCst)
    }
}

/// Under way from when it is made.
pub(crate) struct TimeCheck(AbortOnDropHandle<stratum_catalog::Result<Clock>>);

impl TimeCheck {
    /// `None` unless one of the `requests` relies on its clock.
    pub fn begin<'a>(
        catalog: &Catalog,
        requests: impl IntoIterator<Item = &'a Request>,
    ) -> Option<Self> {
        requests.into_iter().find(|it| it.relies_on.is_some())?;
        let catalog = catalog.clone();
        let confirm = tokio::spawn(async move { catalog.confirmed_clock().await });
        Some(Self(AbortOnDropHandle::new(confirm)))
    }

    /// The refusal, and which of those requests must get it.
    pub async fn verdict(self) -> (WriteError, impl Fn(&Request) -> bool) {
        let confirmed = match self.0.await {
            Ok(confirmed) => confirmed.map_err(WriteError::unavailable),
            Err(error) => Err(WriteError::unavailable(error)),
        };
        let refusal =
            (confirmed.clone().err()).unwrap_or(WriteError::unavailable(CLOCK_WAS_BEHIND));
        let is_wrong = move |clock: Clock| match &confirmed {
            Ok(confirmed) => clock.lags_behind(confirmed),
            Err(_) => true,
        };
        (refusal, move |request: &Request| {
            request.relies_on.is_some_and(&is_wrong)
        })
    }
}
