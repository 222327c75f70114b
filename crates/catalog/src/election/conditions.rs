//! Checks that the bucket still honours conditional PUTs, on which the lease and the metadata DB's
//! fencing both rest. One that did when the nodes started may stop, for example behind a new proxy.
//!
//! The probe is two PUTs that must be refused: one creates an object that exists, and the other
//! replaces a version that never did. A node sends it before and after it takes the lease or renews
//! one that has lapsed. The first keeps it from overwriting another's lease, and the second from
//! leading if it did. A lone leader is safe without conditions, but probes too, since any other
//! node's mistake would then be fatal.

use std::time::Duration;

use tokio::time::sleep;

use crate::{
    env::{Bucket, Condition, Tag, within},
    error::{CatalogError, Result},
    leader::Context,
};

const PATH: &str = "probe/conditions";
const NO_SUCH_TAG: &str = "\"00000000000000000000000000000000\"";
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Costs $5 a month at S3's list price.
const PERIOD: Duration = Duration::from_secs(5);
/// After a probe that had no answer, as one has not if the leader was paused meanwhile.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A leader that has written nothing skips this many probes in a row.
const IDLE_SKIPS: u32 = 2;

/// An error that is not retryable means that a condition was ignored.
pub async fn probe(bucket: &dyn Bucket) -> Result<()> {
    let is_accepted = async |condition| -> Result<bool> {
        Ok(bucket
            .write_if(PATH, "probe".into(), condition)
            .await?
            .is_some())
    };
    // The first may be what creates the object.
    let creates_twice = async {
        Ok(is_accepted(Condition::Absent).await? && is_accepted(Condition::Absent).await?)
    };
    let replaces = is_accepted(Condition::Unchanged(Tag(NO_SUCH_TAG.into())));
    let both = futures::future::try_join(creates_twice, replaces);
    let ignored = match within(TIMEOUT, "probing the bucket", both).await? {
        (false, false) => return Ok(()),
        (true, false) => "If-None-Match",
        (false, true) => "If-Match",
        (true, true) => "If-None-Match and If-Match",
    };
    Err(CatalogError::Unusable(format!(
        "the bucket does not honour conditional PUTs any more: it ignores {ignored}, so two nodes \
         could overwrite each other's commits. No node leads until it does. Look for a new proxy, \
         or a change to the bucket's settings"
    )))
}

/// For a leader. Returns once a probe has failed.
pub async fn until_ignored(context: &Context) -> CatalogError {
    if context.bucket.folder().is_some() {
        return std::future::pending().await;
    }
    let (mut probed_at, mut skips) = (context.replica.version(), 0);
    loop {
        sleep(PERIOD).await;
        if context.replica.version() == probed_at && skips < IDLE_SKIPS {
            skips += 1;
            continue;
        }
        while let Err(error) = probe(&*context.bucket).await {
            if !error.is_retryable() {
                return error;
            }
            sleep(RETRY_PAUSE).await;
        }
        (probed_at, skips) = (context.replica.version(), 0);
    }
}
