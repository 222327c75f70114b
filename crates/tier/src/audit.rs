//! Keeps a copy from hiding the loss of the bucket's object.
//!
//! Without the tier, a query would meet the loss and report it, while the bucket still had the object's
//! earlier version. So while a copy is being read, its home now and then makes one of those reads of the
//! bucket too.
//!
//! The copy is not put back. A PUT could land after a merge or a purge had deleted the object.

use std::time::Duration;

use stratum_catalog::Catalog;
use stratum_model::{Entry, Extent};
use stratum_store::{Reads, Store, StoreError};
use tokio::{sync::watch, time::sleep};

/// Most objects have been merged by then, which reads them whole.
const FIRST_PAUSE: Duration = Duration::from_secs(15);
/// Each is four times the last, up to this.
const PAUSE_MAX: Duration = Duration::from_mins(4);

/// Ends when the copy does. `last_read` changes with each read of that.
pub(crate) async fn audit(
    catalog: &Catalog,
    store: &Store,
    entry: &Entry,
    mut last_read: watch::Receiver<Extent>,
) {
    let mut pause = FIRST_PAUSE;
    while tokio::join!(sleep(pause), last_read.changed()).1.is_ok() {
        let extent = *last_read.borrow_and_update();
        // Boxed, since every copy has this future.
        Box::pin(check(catalog, store, entry, extent)).await;
        pause = PAUSE_MAX.min(4 * pause);
    }
}

async fn check(catalog: &Catalog, store: &Store, entry: &Entry, extent: Extent) {
    let reads = Reads::unpinned();
    reads.hedge_sparingly();
    // Either reports damage by itself. Some reads have no checksum, as that of a whole object.
    let (object, Extent { offset, length, .. }) = (&entry.object, extent);
    let read = match extent.checksum {
        0 => (store.get_part(object, offset, length, &reads).await).map(drop),
        _ => (store.read_uncached(object, &[extent], &reads).await).map(drop),
    };
    if let Err(missing @ StoreError::Missing(_)) = read
        && is_listed(catalog, entry).await
    {
        store.report_loss(&missing);
    }
}

/// If it is now, nobody had the right to delete it before.
async fn is_listed(catalog: &Catalog, entry: &Entry) -> bool {
    let Entry { object, signal, .. } = entry;
    catalog.fresh_snapshot().await.is_ok_and(|snapshot| {
        (snapshot.entries(&object.tenant, *signal, object.kind, entry.times.hull()))
            .any(|listed| listed.object == *object)
    })
}
