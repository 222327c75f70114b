//! Tells a catalog that was put back from a backup from one that its last leader left behind.
//!
//! Their bytes may be the same. But a bucket knows when each object arrived in it, and a store writes
//! these in order: the manifest's copy under `catalog/`, then a leader opens the ledger, then the copy of a
//! commit, and then the uploads that are named by that commit's version. Any other order shows that
//! somebody else has put them there. If the store has to write the manifest's copy again, that says when.

use std::time::Duration;

use futures::future::try_join;
use stratum_model::{Nanos, ObjectName, SECOND, Version};

use super::commit_copy::CopyName;
use crate::{
    error::Result,
    identity,
    state::Revision,
    system::ClusterManifest,
    world::{Bucket, within},
};

/// A leader's start waits for it.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);
/// From the time that the manifest's copy states until it has arrived.
const WRITING_TIME_MAX: Nanos = 10 * SECOND;

/// The copy of the last commit that a leader found as it began, and which it soon removes.
#[derive(Clone, Copy)]
pub struct FoundCopy {
    version: Version,
    arrived: Nanos,
    /// When the leader that wrote it had opened the ledger.
    opened: Nanos,
}

impl FoundCopy {
    /// `None` if it is gone, or the bucket does not tell.
    pub async fn of(bucket: &dyn Bucket, Revision { version, epoch }: Revision) -> Option<Self> {
        let name = CopyName { version, epoch };
        let look = async {
            let Some(arrived) = bucket.arrival(&name.path()).await? else {
                return Ok(None);
            };
            Ok(name.read(bucket).await?.map(|it| Self {
                version,
                arrived,
                opened: it.opened,
            }))
        };
        let found = within(LOOK_TIMEOUT, "looking at the last commit", look).await;
        found.ok().flatten()
    }
}

/// Whether the catalog is seen to be a copy, so that it may lack the commit of an `upload` of an earlier leader.
pub async fn is_put_back(
    bucket: &dyn Bucket,
    copy: Option<FoundCopy>,
    upload: &ObjectName,
) -> Result<bool> {
    let manifest = async {
        let Some(path) = identity::check_unmixed(bucket).await? else {
            return Ok(None);
        };
        let written = ClusterManifest::written_again(bucket, &path).await;
        let arrived = bucket.arrival(&path).await?;
        Ok(arrived.filter(|it| Some(it - WRITING_TIME_MAX) > written))
    };
    let (manifest, Some(uploaded)) =
        try_join(manifest, bucket.arrival(&upload.to_string())).await?
    else {
        return Ok(false);
    };
    // A backup that is moved into place has the times of its making, which may be before the upload.
    let due = copy.map_or(uploaded, |it| it.opened.min(uploaded));
    let manifest = manifest.filter(|it| *it > due);
    // A sync leaves the manifest alone.
    let copy = copy.filter(|it| it.version <= upload.began && it.arrived > uploaded);
    match manifest.into_iter().chain(copy.map(|it| it.arrived)).min() {
        // A time that is yet to come shows only that the bucket's clock has gone back.
        Some(late) => Ok(late <= bucket.now().await?),
        None => Ok(false),
    }
}
