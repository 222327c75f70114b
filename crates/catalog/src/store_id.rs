//! Tells one store from two that have been copied into the same place.
//!
//! Each store keeps a copy of its manifest under a name of its own. Most other names are the same
//! in every store, so a copy overwrites them, but these two both remain.

use crate::{
    env::Bucket,
    error::{CatalogError, Result},
};

/// Beside the metadata DB, so that one store's `catalog/` in another's place shows too.
pub const FOLDER: &str = "catalog/store";

/// The path of the manifest's copy, if there is one.
pub async fn check_unmixed(bucket: &dyn Bucket) -> Result<Option<String>> {
    let mut paths = bucket.list(FOLDER).await?;
    paths.retain(|path| is_copy(path));
    match &paths[..] {
        [first, second, ..] => Err(mixed(first, second)),
        _ => Ok(paths.pop()),
    }
}

/// Anything else in the folder is somebody else's.
fn is_copy(path: &str) -> bool {
    let name = path
        .strip_prefix(FOLDER)
        .and_then(|it| it.strip_prefix('/'));
    let id = name.and_then(|it| it.strip_suffix(".json"));
    id.is_some_and(|id| id.len() == 16 && id.bytes().all(|it| it.is_ascii_hexdigit()))
}

pub fn mixed(first: &str, second: &str) -> CatalogError {
    CatalogError::Unusable(format!(
        "two stores have been copied into one place: {first} and {second} belong to different \
         ones. Nothing has been deleted. Copy each again, to an empty folder or prefix of its own. \
         But `stratum recover` gives a store a new identity if cluster/ and catalog/ were both lost. If \
         all that is here is of this one store, from before and after that, stop every node, \
         move catalog/ away, and run `stratum recover`"
    ))
}
