//! Keeps a copy from hiding the loss of the bucket's object.
//!
//! Without the tier, a query would meet the loss and report it, while the bucket still had the object's
//! earlier version. So while a copy is being read, its home now and then makes one of those reads of the
//! bucket too. Of a data file that nobody reads, it reads the footer.
//!
//! A data file that is missing or damaged is put back from its copy. That PUT could land after a merge or a purge had deleted
//! the file, so it is undone unless the catalog still lists the file afterwards.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use stratum_catalog::Catalog;
use stratum_model::{Entry, Extent, Kind};
use stratum_store::{Reads, Store, StoreError};
use tokio::{
    sync::{OwnedSemaphorePermit, watch},
    time::{sleep, timeout},
};

/// Most objects have been merged by then, which reads them whole.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
/// Each is four times the last, up to this.
const PAUSE_MAX: Duration = Duration::from_mins(4);
/// Between questions to a catalog that has no leader.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A whole data file, and the right to hold it in memory.
pub(crate) type SoundCopy = (Bytes, OwnedSemaphorePermit);

/// Ends when the copy does. `last_read` changes with each read of that.
pub(crate) async fn audit<'a>(
    catalog: &Catalog,
    store: &Store,
    entry: &Entry,
    mut last_read: watch::Receiver<Extent>,
    sound_copy: impl Fn() -> BoxFuture<'a, Option<SoundCopy>>,
) {
    let mut pause = FIRST_PAUSE;
    loop {
        let extent = match tokio::join!(sleep(pause), timeout(PAUSE_MAX, last_read.changed())).1 {
            Ok(Ok(())) => *last_read.borrow_and_update(),
            Ok(Err(_)) => return,
            Err(_) if entry.object.kind == Kind::Data => entry.footer,
            Err(_) => continue,
        };
        // Boxed, since every copy has this future.
        if Box::pin(is_lost(catalog, store, entry, extent)).await
            && entry.object.kind == Kind::Data
            && let Some(copy) = sound_copy().await
        {
            // It must outlast the copy, which goes once the file is listed no longer.
            tokio::spawn(put_back(
                catalog.clone(),
                store.clone(),
                entry.clone(),
                copy,
            ));
        }
        pause = PAUSE_MAX.min(4 * pause);
    }
}

/// Reports a loss, and damage too.
async fn is_lost(catalog: &Catalog, store: &Store, entry: &Entry, extent: Extent) -> bool {
    let reads = Reads::unpinned();
    reads.hedge_sparingly();
    // Either reports damage by itself. Some reads have no checksum, as that of a whole object.
    let (object, Extent { offset, length, .. }) = (&entry.object, extent);
    let read = match extent.checksum {
        0 => (store.get_part(object, offset, length, &reads).await).map(drop),
        _ => (store.read_uncached(object, &[extent], &reads).await).map(drop),
    };
    match read {
        Err(StoreError::Damaged(_)) => true,
        Err(missing @ StoreError::Missing(_)) if is_listed(catalog, entry).await == Some(true) => {
            store.report_loss(&missing);
            true
        }
        _ => false,
    }
}

async fn put_back(catalog: Catalog, store: Store, entry: Entry, (bytes, _turn): SoundCopy) {
    let object = &entry.object;
    match store.put(object, bytes).await {
        Ok(()) => tracing::warn!(%object, "put a lost data file back from this node's copy"),
        Err(error) => {
            tracing::error!(%object, %error, "cannot put a lost data file back from this node's copy")
        }
    }
    loop {
        match is_listed(&catalog, &entry).await {
            Some(true) => return,
            // If this fails, the leader's sweep of unlisted objects is left to do it.
            Some(false) => return drop(store.delete(std::slice::from_ref(object)).await),
            None => sleep(RETRY_PAUSE).await,
        }
    }
}

/// If it is now, nobody had the right to delete it before. `None` if no leader answers.
async fn is_listed(catalog: &Catalog, entry: &Entry) -> Option<bool> {
    let Entry { object, signal, .. } = entry;
    catalog.fresh_snapshot().await.ok().map(|snapshot| {
        (snapshot.entries(&object.tenant, *signal, object.kind, entry.times.hull()))
            .any(|listed| listed.object == *object)
    })
}
