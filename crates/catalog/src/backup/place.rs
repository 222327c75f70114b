//! Refuses a target in which a backup would mingle with other files.

use std::path::{Path, PathBuf};

use stratum_store::Store;

use super::folder::FOLDER;
use crate::{
    error::{CatalogError, Result},
    system::is_own_folder,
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
    match first.is_some_and(|it| is_folder || is_own_folder(&it.to_string_lossy())) {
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

/// Fails if the `target` is no backup or store, and has something that is neither Stratum's nor its file system's.
pub(super) async fn check_has_nothing_foreign(target: &Store) -> Result<()> {
    let listing = target.raw().list_with_delimiter(None).await;
    let listing = listing.map_err(CatalogError::unavailable)?;
    let files = listing.objects.into_iter().map(|it| it.location);
    let names = Vec::from_iter(files.chain(listing.common_prefixes).map(String::from));
    let is_foreign =
        |it: &&String| !is_own_folder(it) && !it.starts_with('.') && *it != "lost+found";
    match names.iter().find(is_foreign) {
        Some(name) if names.iter().all(|it| it != FOLDER && it != "catalog") => {
            Err(refuse(&format!("holds other files, such as {name}")))
        }
        _ => Ok(()),
    }
}
