//! Where the metadata DB is: in `catalog/` itself, or after a recovery in a folder of its own below that.
//!
//! SlateDB numbers its objects from 1. A PUT of the old metadata DB's may land after the recovery, and in
//! the same place the new metadata DB would one day read it as its own. So no path is used twice. The
//! empty object `catalog/generations/<version>` says that the metadata DB is in
//! `catalog/recovered-<version>/`, and the highest counts.

use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use object_store::{Error, ObjectStore, ObjectStoreExt, path::Path};
use stratum_model::Version;
use stratum_store::{Store, StoreFolder};

use crate::{
    env::Permit,
    error::{CatalogError, Result},
};

const ROOT: &str = StoreFolder::Catalog.name();
const POINTERS: &str = "catalog/generations";
const RECOVERED: &str = "recovered-";
/// The folders that SlateDB makes, and that of the pointers.
const OWN_FOLDERS: [&str; 6] = [
    "wal",
    "manifest",
    "compacted",
    "compactions",
    "gc",
    "generations",
];
/// With one connection in ten reset, one object in a million is then left.
const DELETES_MAX: u32 = 6;
/// Its largest objects are 32 MiB.
const MOVES_AT_ONCE_MAX: usize = 32;

pub async fn current_path(store: &Store) -> Result<Path> {
    let version = |path: &Path| {
        let version = Version(path.filename()?.parse().ok()?);
        (*path == pointer(version)).then_some(version)
    };
    let newest = list(store, POINTERS)
        .await?
        .iter()
        .filter_map(version)
        .max();
    Ok(newest.map_or(ROOT.into(), |it| format!("{ROOT}/{RECOVERED}{it}").into()))
}

/// Moves every object of the metadata DB to a folder that is named for the `version` that replaces it,
/// and gives that version an empty place. Returns the folder, unless there were no objects.
pub async fn replace_metadata_db(
    store: &Store,
    version: Version,
    permit: &dyn Permit,
) -> Result<Option<String>> {
    let (raw, folder) = (store.raw(), format!("{ROOT}-before-{version}"));
    let mut paths = list(store, ROOT).await?;
    paths.retain(|path| is_of_metadata_db(path.as_ref()));
    let move_one = async |path: &Path| {
        let new = path.as_ref().replacen(ROOT, &folder, 1).into();
        // Not every store can copy an object by itself.
        let bytes = match raw.get(path).await {
            Err(Error::NotFound { .. }) => return Ok(()),
            found => found?.bytes().await?,
        };
        raw.put(&new, bytes.into()).await?;
        // Nothing reads it once a higher generation is pointed to.
        if let Err(error) = delete(&*raw, path).await {
            tracing::warn!(%error, %path, "leaving an object of the old catalog in place");
        }
        Ok::<_, Error>(())
    };
    for paths in paths.chunks(MOVES_AT_ONCE_MAX) {
        permit.wait().await?;
        let moved = try_join_all(paths.iter().map(move_one)).await;
        moved.map_err(CatalogError::unavailable)?;
    }
    permit.wait().await?;
    let pointed = raw.put(&pointer(version), Bytes::new().into()).await;
    pointed.map_err(CatalogError::unavailable)?;
    Ok((!paths.is_empty()).then_some(folder))
}

/// Succeeds if it is gone. S3's client sends this as a POST, which it does not repeat if the connection
/// breaks.
pub async fn delete(store: &dyn ObjectStore, path: &Path) -> object_store::Result<()> {
    repeat_delete(|| store.delete(path)).await
}

async fn repeat_delete<F>(request: impl Fn() -> F) -> object_store::Result<()>
where
    F: Future<Output = object_store::Result<()>>,
{
    let mut attempts = 1;
    loop {
        match request().await {
            Err(Error::Generic { .. }) if attempts < DELETES_MAX => attempts += 1,
            Err(Error::NotFound { .. }) => return Ok(()),
            outcome => return outcome,
        }
    }
}

/// Of any generation.
pub fn is_of_metadata_db(path: &str) -> bool {
    let mut parts = path.split('/');
    let is_own = |it: &str| OWN_FOLDERS.contains(&it) || it.starts_with(RECOVERED);
    parts.next() == Some(ROOT) && parts.next().is_some_and(is_own)
}

fn pointer(version: Version) -> Path {
    format!("{POINTERS}/{:020}", version.0).into()
}

async fn list(store: &Store, folder: &str) -> Result<Vec<Path>> {
    let listing = store.raw().list(Some(&folder.into()));
    let paths = listing.map_ok(|it| it.location).try_collect();
    paths.await.map_err(CatalogError::unavailable)
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready};

    use stratum_store::faulty::FaultyStore;

    use super::*;

    #[tokio::test]
    async fn a_metadata_db_that_cannot_be_deleted_is_replaced() {
        let objects = std::sync::Arc::new(FaultyStore::default());
        let store = Store::from_object_store(objects.clone());
        objects.refuse_deletes();
        for version in [7, 9].map(Version) {
            let old = current_path(&store)
                .await
                .unwrap()
                .join("wal")
                .join("1.sst");
            objects.put(&old, "rows".into()).await.unwrap();
            let set_aside = replace_metadata_db(&store, version, &true).await;
            assert_eq!(set_aside, Ok(Some(format!("catalog-before-{version}"))));
            let new = current_path(&store).await.unwrap();
            assert_eq!(new.as_ref(), format!("catalog/recovered-{version}"));
        }
    }

    #[tokio::test]
    async fn a_delete_is_repeated() {
        for (resets, is_deleted) in [(2, true), (DELETES_MAX, false)] {
            let attempts = Cell::new(0);
            let request = || {
                let (store, source) = ("S3", "connection reset".into());
                let is_reset = attempts.replace(attempts.get() + 1) < resets;
                ready(if is_reset {
                    Err(Error::Generic { store, source })
                } else {
                    Ok(())
                })
            };
            assert_eq!(repeat_delete(request).await.is_ok(), is_deleted);
        }
    }
}
