//! Finds the store that a mistyped `--store` was meant for.
//!
//! An empty place does not show whether it was named on purpose, but its surroundings may. Its *lookalikes*
//! are the places whose paths differ from its own by one slip, and those directly within it, which is what an
//! unset variable leaves of a path.

use std::{collections::BTreeSet, fs, path::PathBuf};

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{Error, ObjectStoreExt, list::PaginatedListOptions, path::Path};

use crate::{
    backend::Backend,
    error::{Result, StoreError},
    retry::{retry, within},
};

/// Shorter words differ in one letter on purpose, as in `logs-a` and `logs-b`.
const WORD_LETTERS_MIN: usize = 4;
const LOOKS_AT_ONCE_MAX: usize = 16;
/// Of each folder, with 1,000 names each. A first start must not wait for a listing of millions of other objects.
const PAGES_MAX: usize = 100;

/// The URL of a lookalike that has the object `sign`. What may not be listed or read is passed over.
pub(crate) async fn find(backend: &Backend, sign: &str) -> Result<Option<String>> {
    let name = backend.name.trim_end_matches('/');
    let own = match (&backend.remote, &backend.folder) {
        (Some(remote), _) => remote.prefix.as_ref(),
        (None, Some(_)) => name.trim_start_matches('/'),
        (None, None) => return Ok(None),
    };
    let top = name.strip_suffix(own).unwrap_or(name).trim_end_matches('/');
    let parts = Vec::from_iter(own.split_terminator('/'));
    let mut lookalikes = Vec::new();
    for depth in 0..=parts.len() {
        let (above, below) = (&parts[..depth], parts.get(depth + 1..).unwrap_or_default());
        let mut names = names_in(backend, &above.join("/")).await?;
        names.retain(|name| parts.get(depth).is_none_or(|it| is_slip_for(it, name)));
        lookalikes.extend(
            names
                .iter()
                .map(|it| [above, &[it.as_str()], below].concat().join("/")),
        );
    }
    let look = async |place: String| {
        let is_store = has(backend, &format!("{place}/{sign}")).await?;
        Ok(is_store.then(|| format!("{top}/{place}")))
    };
    let looks = Vec::from_iter(lookalikes.into_iter().map(look));
    let looks = stream::iter(looks).buffered(LOOKS_AT_ONCE_MAX);
    looks.try_filter_map(future::ok).try_next().await
}

/// Whether the two differ only in capitals and punctuation, or by one letter of one word. Numbers differ on
/// purpose.
fn is_slip_for(typed: &str, meant: &str) -> bool {
    let numbers = |name: &str| name.replace(|it: char| !it.is_numeric(), "");
    let words = |name: &str| {
        let words = name.split(|it: char| !it.is_alphabetic());
        Vec::from_iter(words.filter(|it| !it.is_empty()).map(str::to_lowercase))
    };
    if typed == meant || numbers(typed) != numbers(meant) {
        return false;
    }
    let (typed, meant) = (words(typed), words(meant));
    let odd = Vec::from_iter(typed.iter().zip(&meant).filter(|(a, b)| a != b));
    match odd[..] {
        _ if typed.concat() == meant.concat() => true,
        [(a, b)] if typed.len() == meant.len() && b.chars().count() >= WORD_LETTERS_MIN => {
            strsim::damerau_levenshtein(a, b) == 1
        }
        _ => false,
    }
}

/// `folder` is from the top of the bucket, or of the file system.
async fn names_in(backend: &Backend, folder: &str) -> Result<Vec<String>> {
    let Some(remote) = &backend.remote else {
        let entries = fs::read_dir(PathBuf::from("/").join(folder));
        let entries = entries.into_iter().flatten().flatten();
        return Ok(entries
            .filter_map(|it| it.file_name().into_string().ok())
            .collect());
    };
    let prefix = (!folder.is_empty()).then(|| format!("{}/", Path::from(folder)));
    let (bucket, prefix) = (remote.client.whole_bucket(), prefix.as_deref());
    let (mut names, mut page_token) = (BTreeSet::new(), None);
    for _ in 0..PAGES_MAX {
        let options = &PaginatedListOptions {
            delimiter: Some("/".into()),
            page_token,
            ..Default::default()
        };
        let list = |timeout| async move {
            Ok(within(timeout, bucket.list_paginated(prefix, options.clone())).await??)
        };
        let page = match retry("LIST", backend.timeout, list).await {
            Err(StoreError::Config(_)) => break,
            page => page?,
        };
        let folders = page.result.common_prefixes.iter();
        names.extend(folders.filter_map(|it| it.filename().map(String::from)));
        page_token = page.page_token.filter(|it| !it.is_empty());
        if page_token.is_none() {
            break;
        }
    }
    Ok(Vec::from_iter(names))
}

async fn has(backend: &Backend, path: &str) -> Result<bool> {
    let Some(remote) = &backend.remote else {
        return Ok(tokio::fs::metadata(PathBuf::from("/").join(path))
            .await
            .is_ok());
    };
    let (bucket, path) = (remote.client.whole_bucket(), &path.into());
    let head = |timeout| async move {
        match within(timeout, bucket.head(path)).await? {
            Err(Error::NotFound { .. } | Error::PermissionDenied { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    };
    retry("HEAD", backend.timeout, head).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slip_is_told_from_a_name_that_differs_on_purpose() {
        for typed in [
            "startum-eu1",
            "stratm-eu1",
            "stratums-eu1",
            "Stratum_EU1",
            "stratum-eu1 ",
        ] {
            assert!(is_slip_for(typed, "stratum-eu1"), "{typed}");
        }
        for typed in [
            "stratum-eu1",
            "stratum-eu2",
            "stratum-au1",
            "stratum-eu1-b",
            "traces-eu1",
        ] {
            assert!(!is_slip_for(typed, "stratum-eu1"), "{typed}");
        }
    }
}
