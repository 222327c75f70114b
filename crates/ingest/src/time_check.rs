//! Checks the time by which requests were decoded, before they are uploaded or acknowledged.
//!
//! A machine that was frozen with all its clocks wakes with the time at which it stopped, and cannot
//! tell. It would stamp logs with that time, and after a day it would reject new records as too new.
//! So the leader is asked to confirm the time, which costs it a read of its lease. That runs beside the
//! encoding, and only for requests that relied on the clock.
//!
//! If the clock was behind, the request is refused before its file is uploaded, since a recovery would
//! keep that file. The node has learnt the time by then, so a retry succeeds.

use stratum_catalog::{Catalog, Clock};
use tokio_util::task::AbortOnDropHandle;

use crate::{WriteError, intake::Request};

const CLOCK_WAS_BEHIND: &str = "this node's time was behind the bucket's, as after its machine \
    has been frozen, so it stored nothing of the request";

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
