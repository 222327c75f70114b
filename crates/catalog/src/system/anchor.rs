//! Tells the bucket that a process began with from an exact copy, should its endpoint be pointed there.
//!
//! A copy has the same bytes, but a bucket stamps each object with the time at which it was put there.
//! So the store has an *anchor*: a random object that is written once, and never again. The same bytes
//! with another time are a copy, unless the bucket's clock has jumped by as much: a server or a proxy
//! may shift every time that it tells.
//!
//! An anchor that is missing or has other bytes is no evidence, since anybody may empty its folder.
//! A second one, beside the lease, is read only then. A copy that lacks both has no lease either.
//!
//! The second comes back with another time if `cluster/` is restored from a backup. A leader that sees
//! this while the first is in place replaces it, or all would take it for a copy's once the first was lost.

use bytes::Bytes;
use futures::future::try_join;
use object_store::{Error, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use stratum_model::{MINUTE, Nanos, nanos};
use stratum_store::Store;
use tokio::time::Instant;

use crate::error::{CatalogError, Result};

const PATHS: [&str; 2] = ["probe/anchor", "cluster/anchor"];
/// How well a jump of the bucket's clock is measured, with slow replies and this machine's drift.
const JUMP_PRECISION: Nanos = MINUTE;

pub struct Anchors([Anchor; 2]);

struct Anchor {
    path: &'static str,
    first: Mutex<Option<Sighting>>,
}

#[derive(Clone, PartialEq, Eq)]
struct Stamped {
    content: Bytes,
    time: Nanos,
}

#[derive(Clone)]
struct Sighting {
    anchor: Stamped,
    bucket_time: Nanos,
    at: Instant,
}

impl Default for Anchors {
    fn default() -> Self {
        Self(PATHS.map(|path| Anchor {
            path,
            first: Mutex::default(),
        }))
    }
}

impl Anchors {
    /// It takes one GET while nothing changes. A store that takes no writes goes without anchors.
    pub async fn check(&self, store: &Store) -> Result<()> {
        let [main, spare] = &self.0;
        let check = async |it: &Anchor| it.judge(store, read(store, it.path).await?).await;
        let Some(first) = main.first.lock().clone() else {
            return try_join(check(main), check(spare)).await.map(drop);
        };
        let found = read(store, main.path).await?;
        if found
            .as_ref()
            .is_none_or(|it| it.content != first.anchor.content)
        {
            check(spare).await?;
        }
        main.judge(store, found).await
    }

    /// Gives the spare other bytes if it has changed though the main anchor has not.
    pub async fn renew_spare(&self, store: &Store) -> Result<()> {
        let [main, spare] = &self.0;
        // The first check may still be under way, and one that was never seen has not changed.
        if spare.first.lock().is_none() {
            self.follow_spare(store).await?;
        }
        // In this order, in case the endpoint is pointed at a copy between the two.
        if spare.is_unchanged(store).await? || !main.is_unchanged(store).await? {
            return Ok(());
        }
        match store.raw().delete(&spare.path.into()).await {
            Ok(()) | Err(Error::NotFound { .. }) => spare.judge(store, None).await,
            Err(error) => Err(CatalogError::unavailable(error)),
        }
    }

    /// For a standby: learns the bytes of a spare that the leader has renewed, while the main anchor shows
    /// that this is no copy.
    pub async fn follow_spare(&self, store: &Store) -> Result<()> {
        let [main, spare] = &self.0;
        let known = spare.first.lock().clone().map(|it| it.anchor.content);
        let renewed = read(store, spare.path).await?;
        let renewed = renewed.filter(|it| Some(&it.content) != known.as_ref());
        if renewed.is_some() && main.is_unchanged(store).await? {
            spare.judge(store, renewed).await?;
        }
        Ok(())
    }

    pub fn forget(&self) {
        for anchor in &self.0 {
            *anchor.first.lock() = None;
        }
    }
}

impl Anchor {
    async fn is_unchanged(&self, store: &Store) -> Result<bool> {
        let found = read(store, self.path).await?;
        let first = self.first.lock().clone();
        Ok(first.is_some_and(|it| Some(it.anchor) == found))
    }

    async fn judge(&self, store: &Store, found: Option<Stamped>) -> Result<()> {
        let (path, first) = (self.path, self.first.lock().clone());
        let anchor = match found {
            Some(anchor) if first.as_ref().is_some_and(|it| it.anchor == anchor) => return Ok(()),
            Some(anchor) => anchor,
            None => match create(store, path).await {
                Some(anchor) => anchor,
                None => return Ok(()),
            },
        };
        let first = first.filter(|it| it.anchor.content == anchor.content);
        let bucket_time = match store.now().await {
            Err(_) if first.is_none() => return Ok(()),
            time => time.map_err(CatalogError::unavailable)?,
        };
        let at = Instant::now();
        if read(store, path).await?.as_ref() != Some(&anchor) {
            return Err(CatalogError::unavailable(format!("{path} is changing")));
        }
        let latest = Sighting {
            anchor,
            bucket_time,
            at,
        };
        if first.is_some_and(|first| !latest.is_shift_of(&first)) {
            return Err(CatalogError::Unusable(format!(
                "it is a copy of the store that this node began with: {path} has been put there \
                 since. Point the endpoint back, or restart this node if it is to use the copy"
            )));
        }
        *self.first.lock() = Some(latest);
        Ok(())
    }
}

impl Sighting {
    fn is_shift_of(&self, first: &Self) -> bool {
        let moved = self.anchor.time.saturating_sub(first.anchor.time);
        let expected = first.bucket_time.saturating_add(nanos(self.at - first.at));
        let jumped = self.bucket_time.saturating_sub(expected);
        moved.saturating_abs() > JUMP_PRECISION && moved.abs_diff(jumped) < JUMP_PRECISION as u64
    }
}

async fn create(store: &Store, path: &str) -> Option<Stamped> {
    let (raw, location) = (store.raw(), path.into());
    let content = format!("{:016x}", rand::random::<u64>());
    let written = raw.put_opts(&location, content.into(), PutMode::Create.into());
    written.await.ok();
    read(store, path).await.ok()?
}

async fn read(store: &Store, path: &str) -> Result<Option<Stamped>> {
    let found = match store.raw().get(&path.into()).await {
        Err(Error::NotFound { .. }) => return Ok(None),
        found => found.map_err(CatalogError::unavailable)?,
    };
    let time = found.meta.last_modified.timestamp_nanos_opt();
    Ok(Some(Stamped {
        time: time.unwrap_or_default(),
        content: found.bytes().await.map_err(CatalogError::unavailable)?,
    }))
}

#[cfg(test)]
mod tests {
    use stratum_model::{DAY, SECOND};

    use super::*;

    /// As a copy does. The store in memory tells times to the nanosecond.
    async fn put_again(store: &Store, path: &str) {
        let old = read(store, path).await.unwrap().unwrap();
        while read(store, path).await.unwrap().unwrap().time == old.time {
            let (raw, content) = (store.raw(), old.content.clone());
            raw.put(&path.into(), content.into()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_spare_that_is_yet_to_be_seen_is_not_replaced() {
        let (store, anchors) = (Store::in_memory(), Anchors::default());
        Anchors::default().check(&store).await.unwrap();
        let spare = read(&store, PATHS[1]).await.unwrap();
        anchors.0[0].judge(&store, None).await.unwrap();
        anchors.renew_spare(&store).await.unwrap();
        assert!(spare.is_some() && read(&store, PATHS[1]).await.unwrap() == spare);
    }

    #[tokio::test]
    async fn a_renewed_spare_misleads_nobody_and_still_gives_a_copy_away() {
        let (store, [main, spare]) = (Store::in_memory(), PATHS);
        let (leader, standby) = (Anchors::default(), Anchors::default());
        leader.check(&store).await.unwrap();
        standby.check(&store).await.unwrap();
        put_again(&store, spare).await;
        leader.renew_spare(&store).await.unwrap();
        store.raw().delete(&main.into()).await.unwrap();
        leader.check(&store).await.unwrap();
        standby.check(&store).await.unwrap();

        put_again(&store, spare).await;
        put_again(&store, main).await;
        leader.renew_spare(&store).await.unwrap();
        store.raw().delete(&main.into()).await.unwrap();
        leader.renew_spare(&store).await.unwrap();
        for node in [leader, standby] {
            assert!(!node.check(&store).await.unwrap_err().is_retryable());
        }
    }

    #[tokio::test]
    async fn a_standby_learns_a_renewed_spare() {
        let (store, [main, spare]) = (Store::in_memory(), PATHS);
        let (leader, standby) = (Anchors::default(), Anchors::default());
        leader.check(&store).await.unwrap();
        standby.check(&store).await.unwrap();
        put_again(&store, spare).await;
        leader.renew_spare(&store).await.unwrap();
        standby.follow_spare(&store).await.unwrap();

        // A copy that lacks the main anchor.
        put_again(&store, spare).await;
        store.raw().delete(&main.into()).await.unwrap();
        standby.follow_spare(&store).await.unwrap();
        assert!(!standby.check(&store).await.unwrap_err().is_retryable());
    }

    #[test]
    fn only_a_time_that_has_moved_with_the_buckets_clock_is_no_copy() {
        let at = Instant::now();
        let sighting = |time, bucket_time| Sighting {
            anchor: Stamped {
                content: Bytes::new(),
                time,
            },
            bucket_time,
            at,
        };
        let is_shift = |moved, jumped| sighting(moved, jumped).is_shift_of(&sighting(0, 0));
        assert!(is_shift(DAY, DAY + SECOND) && is_shift(-DAY, -DAY));
        assert!(!is_shift(SECOND, 0) && !is_shift(DAY, 0) && !is_shift(DAY, 2 * DAY));
    }
}
