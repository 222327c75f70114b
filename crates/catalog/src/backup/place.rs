//! Refuses a target in which a backup would mingle with other files.

use std::path::{Path, PathBuf};

use futures::{TryStreamExt, future};
use stratum_store::StoreFolder;

use super::folder::Folder;
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    system::{ClusterManifest, StoreBucket},
};

pub(super) fn refuse(what: &str) -> CatalogError {
    CatalogError::Unusable(format!(
        "--to {what}. Nothing has been changed: back up to an empty folder or prefix"
    ))
}

/// Fails if the `target` lies in the `store`, by their URLs. A store may have a whole bucket, so there
/// only its own folders count.
pub fn check_backup_is_outside(store: &str, target: &str) -> Result<()> {
    let [(store, _), (target, is_folder)] = [store, target].map(resolved);
    let first = (target.strip_prefix(store).ok()).and_then(|rest| rest.iter().next());
    match first.is_some_and(|it| is_folder || StoreFolder::named(&it.to_string_lossy()).is_some()) {
        true => Err(refuse("lies inside the store")),
        false => Ok(()),
    }
}

/// Without links, as far as it exists. Also tells whether it is a folder.
fn resolved(url: &str) -> (PathBuf, bool) {
    let place = url.strip_prefix("file://").unwrap_or(url);
    if place.contains("://") {
        return (place.into(), false);
    }
    let path = Path::new(".").join(place);
    let resolve = |it: &Path| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?));
    let resolved = path.ancestors().find_map(resolve);
    (resolved.unwrap_or(path), true)
}

/// Fails if the `target` is no backup or store, and has something that is neither its file system's, nor left by
/// a run that got no further than the lease. A folder's name alone proves nothing.
pub(super) async fn check_has_nothing_foreign(target: &StoreBucket) -> Result<()> {
    let is_known = async || -> Result<bool> {
        Ok(!Folder::list(target).await?.names.is_empty()
            || ClusterManifest::find(target).await?.is_some()
            || target.has_metadata_db().await?)
    };
    if is_known().await? {
        return Ok(());
    }
    match (any_foreign(target).await).map_err(CatalogError::unavailable)? {
        // Another run may have begun meanwhile.
        Some(name) if !is_known().await? => {
            Err(refuse(&format!("holds other files, such as {name}")))
        }
        _ => Ok(()),
    }
}

async fn any_foreign(target: &StoreBucket) -> object_store::Result<Option<String>> {
    let objects = target.store.raw();
    let counts =
        |path: &str| (path.split('/')).all(|it| !it.starts_with('.') && it != "lost+found");
    let listing = objects.list_with_delimiter(None).await?;
    let mut files = listing
        .objects
        .into_iter()
        .map(|it| String::from(it.location));
    if let Some(file) = files.find(|it| counts(it)) {
        return Ok(Some(file));
    }
    for folder in listing.common_prefixes {
        let foreign = match StoreFolder::named(folder.as_ref()) {
            None => Some(String::from(folder)).filter(|it| counts(it)),
            Some(StoreFolder::Cluster | StoreFolder::Probe) => None,
            Some(_) => {
                let files = objects
                    .list(Some(&folder))
                    .map_ok(|it| String::from(it.location));
                files
                    .try_filter(|it| future::ready(counts(it)))
                    .try_next()
                    .await?
            }
        };
        if foreign.is_some() {
            return Ok(foreign);
        }
    }
    Ok(None)
}
