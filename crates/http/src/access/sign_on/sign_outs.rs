//! Sessions that were ended before they expire. Each is an object, `cluster/sign-outs/EXPIRY-ID`.
//!
//! A restored backup lacks the latest of those, so a restore ends all sessions. Each names the last restore that was
//! known when it began, so no node's clock has a say.
//!
//! A node that only answers from a backup lacks them too, and the backup's next run would delete any that it wrote.
//! So its sessions hold at that process alone, and no others hold there.
//!
//! If the bucket does not answer, the last list stands: an outage must not lock engineers out. So a node
//! keeps listing them once it is ready, whether or not anyone asks. A request waits only if the list is old.

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{
    FutureExt, TryStreamExt,
    future::{BoxFuture, Shared},
};
use object_store::{ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stratum_saved::Library;
use stratum_store::{RESTORE_MARK, StoreFolder};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::seal::{self, Seconds};
use crate::failure::Failure;

const FOLDER: &str = StoreFolder::SignOuts.name();
const REFRESH_PERIOD: Duration = Duration::from_secs(5);
/// A request waits for a new list if the last attempt at one is older.
const AGE_MAX: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(2);
const BUCKET_TIMEOUT: Duration = Duration::from_secs(20);
/// An object outlives its session by this long, for nodes whose clocks are behind.
const CLOCK_SLACK: Seconds = 86_400;

/// Whether the store is a backup. `None` if the bucket does not say.
type BackupTest = Box<dyn Fn() -> BoxFuture<'static, Option<bool>> + Send + Sync>;

/// Which list of sign-outs a session would be on.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Realm {
    /// The number in the newest [`RESTORE_MARK`], or 0.
    #[serde(default)]
    restore: u64,
    /// The random id of a process that answers from a backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    backup_reader: Option<u64>,
}

pub struct SignOuts {
    library: Arc<Library>,
    is_a_backup: BackupTest,
    /// `None` until the first listing.
    ended: Mutex<Option<Ended>>,
    last_listing: Mutex<Option<Listing>>,
}

#[derive(Default)]
struct Ended {
    ids: HashSet<u64>,
    realm: Realm,
}

#[derive(Clone)]
struct Listing {
    began: Instant,
    /// The one before it is too old to go by meanwhile.
    is_awaited: bool,
    done: Shared<BoxFuture<'static, ()>>,
}

impl SignOuts {
    pub fn new(library: Arc<Library>, is_a_backup: BackupTest) -> Arc<Self> {
        let (ended, last_listing) = Default::default();
        let sign_outs = Arc::new(Self {
            library,
            is_a_backup,
            ended,
            last_listing,
        });
        let weak = Arc::downgrade(&sign_outs);
        tokio::spawn(async move {
            while weak.upgrade().map(|it| it.recent_listing()).is_some() {
                sleep(REFRESH_PERIOD).await;
            }
        });
        sign_outs
    }

    pub async fn add(self: &Arc<Self>, id: u64, expires: Seconds) -> Result<(), Failure> {
        let path = Path::from(format!("{FOLDER}/{expires}-{id}"));
        let put = timeout(
            BUCKET_TIMEOUT,
            self.library.objects().put(&path, "ended".into()),
        );
        let unsaved = || Failure::unavailable("the bucket did not take the sign-out: try again");
        if self.realm().await?.backup_reader.is_none() {
            put.await.ok().and_then(Result::ok).ok_or_else(unsaved)?;
        }
        self.ended
            .lock()
            .iter_mut()
            .for_each(|ended| ended.ids.extend([id]));
        Ok(())
    }

    /// Whether the session has ended that began in this `realm`, or cannot be known not to have.
    pub async fn has(self: &Arc<Self>, id: u64, realm: Realm) -> Result<bool, Failure> {
        self.read(|it| {
            it.ids.contains(&id)
                || realm.restore < it.realm.restore
                || realm.backup_reader != it.realm.backup_reader
        })
        .await
    }

    /// For a session that begins now.
    pub async fn realm(self: &Arc<Self>) -> Result<Realm, Failure> {
        self.read(|it| it.realm).await
    }

    async fn read<T>(self: &Arc<Self>, read: impl FnOnce(&Ended) -> T) -> Result<T, Failure> {
        let listing = self.recent_listing();
        if self.ended.lock().is_none() {
            listing.done.await;
        } else if listing.is_awaited {
            timeout_at(listing.began + WAIT_MAX, listing.done)
                .await
                .ok();
        }
        let unknown = || Failure::unavailable("this node cannot reach its store to check sessions");
        self.ended.lock().as_ref().map(read).ok_or_else(unknown)
    }

    fn recent_listing(self: &Arc<Self>) -> Listing {
        let mut last = self.last_listing.lock();
        let outdated = last.take_if(|it| it.began.elapsed() >= REFRESH_PERIOD);
        let begin = || Listing {
            began: Instant::now(),
            is_awaited: outdated.is_none_or(|it| it.began.elapsed() >= AGE_MAX),
            done: tokio::spawn(timeout(BUCKET_TIMEOUT, self.clone().list()))
                .map(drop)
                .boxed()
                .shared(),
        };
        last.get_or_insert_with(begin).clone()
    }

    async fn list(self: Arc<Self>) -> Option<()> {
        // First, since a restore writes its mark before the store ceases to be a backup.
        let is_a_backup = (self.is_a_backup)().await?;
        let objects: Vec<_> = self
            .library
            .objects()
            .list(Some(&FOLDER.into()))
            .try_collect()
            .await
            .ok()?;
        let listed = objects.into_iter().filter_map(|object| {
            let (expires, id) = object.location.filename()?.split_once('-')?;
            Some((
                id.parse().ok()?,
                expires.parse::<Seconds>().ok()?,
                object.location,
            ))
        });
        let mut ended = self.ended.lock();
        let ended = ended.get_or_insert_default();
        let reader = &mut ended.realm.backup_reader;
        *reader = is_a_backup.then(|| reader.unwrap_or_else(rand::random));
        for (id, expires, path) in listed {
            if path.as_ref().starts_with(RESTORE_MARK) {
                ended.realm.restore = ended.realm.restore.max(id);
                continue;
            }
            if expires.saturating_add(CLOCK_SLACK) > seal::now() {
                ended.ids.insert(id);
                continue;
            }
            ended.ids.remove(&id);
            let library = self.library.clone();
            tokio::spawn(
                async move { timeout(BUCKET_TIMEOUT, library.objects().delete(&path)).await },
            );
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use stratum_store::faulty::{Fault, FaultyStore};

    use super::*;

    const REALM: Realm = Realm {
        restore: 0,
        backup_reader: None,
    };

    fn of_store(library: &Arc<Library>) -> Arc<SignOuts> {
        SignOuts::new(library.clone(), Box::new(|| async { Some(false) }.boxed()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_loses_the_bucket_before_its_first_session_goes_by_what_it_saw() {
        let bucket = Arc::new(FaultyStore::default());
        let library = Arc::new(Library::new(bucket.clone()));
        let [own, idle] = [(); 2].map(|()| of_store(&library));
        sleep(AGE_MAX).await;
        own.add(7, seal::now()).await.unwrap();
        sleep(AGE_MAX).await;
        bucket.fail_under(Some((FOLDER, Fault::Error)));
        assert_eq!(
            (idle.has(7, REALM).await, idle.has(8, REALM).await),
            (Ok(true), Ok(false))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_sign_out_holds_at_once_on_its_node_and_soon_on_the_others() {
        let library = Arc::new(Library::new(stratum_store::Store::in_memory().raw()));
        let [own, busy] = [(); 2].map(|()| of_store(&library));
        assert_eq!(
            (own.has(7, REALM).await, busy.has(7, REALM).await),
            (Ok(false), Ok(false))
        );
        own.add(7, seal::now()).await.unwrap();
        let new = of_store(&library);
        assert_eq!(
            (own.has(7, REALM).await, new.has(7, REALM).await),
            (Ok(true), Ok(true))
        );
        tokio::time::advance(AGE_MAX).await;
        assert_eq!(
            (busy.has(7, REALM).await, busy.has(8, REALM).await),
            (Ok(true), Ok(false))
        );
    }
}
