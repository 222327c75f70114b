//! Commits the uploads that a store's last leader left undecided.
//!
//! Mostly their ingester died before its commit. But if all except `data/` has been put back from a
//! backup that lacks the last commits, the bucket has the same bytes, and their records were acknowledged.
//! A commit is right in both cases, provided that a retry would be recognised: a sender that got no
//! answer must reckon with its records being stored.
//!
//! An upload with any other row is committed only if the catalog is seen to have been put back, and nothing
//! shows that the upload was given up. A recovery would keep it too: a double does less harm than a loss.

use std::{collections::HashSet, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use stratum_catalog::{Catalog, CommitOutcome};
use stratum_dedup::FileIds;
use stratum_model::{Entry, ObjectName};
use stratum_store::Store;

use crate::flush::ASK_TIMEOUT;

/// Larger ones are merged files, which hold no row of their own.
const FILE_BYTES_MAX: u64 = 32 << 20;
const READS_AT_ONCE_MAX: usize = 4;

type Error = Box<dyn std::error::Error + Send + Sync>;

/// A sound file that an ingester has uploaded.
struct Flush {
    entry: Entry,
    ids: FileIds,
    /// Earlier uploads of its requests, which were not committed.
    replaces: Vec<ObjectName>,
}

/// For a node that has just started. It does nothing unless that leads.
pub async fn adopt_uploads(catalog: Catalog, store: Store) {
    if let Err(error) = adopt_all(&catalog, &store).await {
        tracing::warn!(%error, "could not look for uploads that were never committed");
    }
}

async fn adopt_all(catalog: &Catalog, store: &Store) -> Result<(), Error> {
    let committed = catalog.recent_flushes();
    let (mut others, mut replaced) = (Vec::new(), HashSet::new());
    for file in catalog.undecided_uploads().await? {
        let Some(mut flush) = read_if_sound(store, &file).await else {
            continue;
        };
        replaced.extend(flush.replaces.drain(..));
        match flush.ids.stands_alone() {
            true => adopt(catalog, flush).await,
            false => others.push(file),
        }
    }

    let others = catalog.possibly_committed(&others).await?;
    if others.iter().all(|it| replaced.contains(it)) {
        return Ok(());
    }
    let mut committed = stream::iter(committed)
        .map(|file| async move { read(store, &file).await })
        .buffer_unordered(READS_AT_ONCE_MAX);
    while let Some(flush) = committed.try_next().await? {
        replaced.extend(flush.into_iter().flat_map(|it| it.replaces));
    }
    for file in others.iter().filter(|it| !replaced.contains(it)) {
        if let Some(mut flush) = read_if_sound(store, file).await {
            flush.ids.forget_shared();
            adopt(catalog, flush).await;
        }
    }
    Ok(())
}

async fn read_if_sound(store: &Store, file: &ObjectName) -> Option<Flush> {
    let note = |error: &Error| tracing::debug!(%file, %error, "could not read an upload");
    read(store, file).await.inspect_err(note).ok()?
}

/// `None` if it is a merged file.
async fn read(store: &Store, file: &ObjectName) -> Result<Option<Flush>, Error> {
    let bytes = store.head(file).await?.bytes;
    if bytes > FILE_BYTES_MAX {
        return Ok(None);
    }
    let whole = store.get(file, bytes).await?;
    let described = stratum_format::describe(file, &whole)?;
    let (entry, lineage) = (described.entry, described.lineage);
    let ids: FileIds = stratum_wire::decode(&lineage.ids)?;
    if !lineage.inputs.is_empty() || !ids.fits(entry.rows) {
        return Ok(None);
    }
    stratum_format::verify_checksums(&entry, &whole)?;
    Ok(Some(Flush {
        entry,
        ids,
        replaces: lineage.replaces,
    }))
}

async fn adopt(catalog: &Catalog, flush: Flush) {
    let file = flush.entry.object.clone();
    match commit_if_new(catalog, flush).await {
        Ok(true) => tracing::warn!(%file, "committed an upload that the catalog lacked"),
        Ok(false) => {}
        Err(error) => tracing::debug!(%file, %error, "could not commit an upload"),
    }
}

async fn commit_if_new(catalog: &Catalog, Flush { entry, ids, .. }: Flush) -> Result<bool, Error> {
    // A refusal would have the file deleted without its grace.
    let (ids, holder) = (
        Arc::new(ids.to_ids()),
        catalog.new_holder().of(&entry.object.tenant),
    );
    let known = catalog.hold(holder, ids.clone(), ASK_TIMEOUT).await?;
    if !known.stored.is_empty() {
        return Ok(false);
    }
    // Its ingester may be alive. The leader takes both their commits for one.
    let outcome = catalog.commit(entry, ids).await?;
    Ok(matches!(outcome, CommitOutcome::Committed(_)))
}
