//! Takes a purged value out of the earlier revisions of documents.
//!
//! A revision is emptied and not deleted, since a writer that was paused would take its number for a free one. The
//! value is never stored, so a current revision that quotes it is *marked*, and emptied by whoever replaces it.
//! The mark tells where in that revision the value is. So it passes on to the next, if the edit has kept the value.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt, PutPayload, Result, path::Path};
use stratum_model::Tenant;
use stratum_search::Search;

use crate::{
    Kind,
    library::READS_MAX,
    revisions::{self, Revision, folder_of_kind, mark_path},
};

/// For each secret, where its words are in the lower case of a revision.
type Mark = Vec<Vec<Range<usize>>>;

/// Empties or marks each of a tenant's revisions that gives away the secret of a `purge`.
pub async fn erase(objects: &dyn ObjectStore, tenant: &Tenant, purge: &Search) -> Result<()> {
    for kind in Kind::ALL {
        let all = revisions::list(objects, &folder_of_kind(kind, Some(tenant))).await?;
        let documents = all.into_iter().into_group_map_by(|it| it.folder.clone());
        let revisions = documents
            .into_values()
            .flat_map(|it| it.into_iter().rev().enumerate());
        let revisions = Vec::from_iter(revisions.filter(|it| !it.1.is_deletion()));
        let erase = |(age, revision): (usize, Revision)| async move {
            let json = lower_case_of(objects, &revision).await?;
            let secrets = purge.secrets_in(|it| find(&json, &escaped(it)).is_some());
            let secrets = secrets.iter().map(|it| it.iter().map(|it| escaped(it)));
            let places = locate(&json, secrets);
            if places.is_empty() {
                return Ok(());
            }
            if age > 0 {
                return empty(objects, &revision).await;
            }
            mark(objects, &revision, places).await?;
            empty_marked(objects, &revision.folder).await
        };
        stream::iter(revisions)
            .map(Ok)
            .try_for_each_concurrent(READS_MAX, erase)
            .await?;
    }
    Ok(())
}

/// Empties a document's revisions that are marked and replaced. A later one with the same secret counts as marked.
///
/// Whoever makes a mark calls this afterwards, since one who has just replaced that revision may not have seen it.
pub async fn empty_marked(objects: &dyn ObjectStore, folder: &str) -> Result<()> {
    let mut has_marked = true;
    while std::mem::take(&mut has_marked) {
        let (all, marked) = revisions::list_with_marks(objects, folder).await?;
        let replaced = all.iter().rev().skip(1);
        for revision in replaced.filter(|it| marked.contains(&it.number)) {
            let json = lower_case_of(objects, revision).await?;
            let places = mark_of(objects, revision).await?;
            let words =
                |places: Vec<Range<usize>>| places.into_iter().map(|it| json.get(it)).collect();
            let secrets: Vec<Vec<&str>> = places.into_iter().filter_map(words).collect();
            let later = all
                .iter()
                .rev()
                .take_while(|it| it.number > revision.number);
            for (age, later) in later.enumerate().filter(|_| !secrets.is_empty()) {
                match locate(&lower_case_of(objects, later).await?, &secrets) {
                    places if places.is_empty() => {}
                    _ if age > 0 => empty(objects, later).await?,
                    places => {
                        mark(objects, later, places).await?;
                        has_marked = true;
                    }
                }
            }
            empty(objects, revision).await?;
            objects
                .delete(&mark_path(folder, revision.number))
                .await
                .ok();
        }
    }
    Ok(())
}

/// Nothing, if it is gone.
async fn read(objects: &dyn ObjectStore, path: &Path) -> Result<Vec<u8>> {
    match objects.get(path).await {
        Err(NotFound { .. }) => Ok(Vec::new()),
        found => Ok(found?.bytes().await?.into()),
    }
}

async fn lower_case_of(objects: &dyn ObjectStore, revision: &Revision) -> Result<String> {
    let json = read(objects, &revision.object.location).await?;
    Ok(String::from_utf8_lossy(&json).to_lowercase())
}

async fn empty(objects: &dyn ObjectStore, revision: &Revision) -> Result<()> {
    (objects
        .put(&revision.object.location, PutPayload::new())
        .await)
        .map(drop)
}

async fn mark_of(objects: &dyn ObjectStore, revision: &Revision) -> Result<Mark> {
    let json = read(objects, &mark_path(&revision.folder, revision.number)).await?;
    Ok(serde_json::from_slice(&json).unwrap_or_default())
}

/// It keeps the places of earlier purges.
async fn mark(objects: &dyn ObjectStore, revision: &Revision, places: Mark) -> Result<()> {
    let all = mark_of(objects, revision).await?.into_iter().chain(places);
    let json = serde_json::to_vec(&all.unique().collect_vec()).expect("they are numbers");
    let path = mark_path(&revision.folder, revision.number);
    objects.put(&path, json.into()).await.map(drop)
}

/// Those of the `secrets` of which the `json` has every word.
fn locate(
    json: &str,
    secrets: impl IntoIterator<Item = impl IntoIterator<Item = impl AsRef<str>>>,
) -> Mark {
    (secrets.into_iter())
        .filter_map(|words| {
            words
                .into_iter()
                .map(|it| find(json, it.as_ref()))
                .collect()
        })
        .collect()
}

/// Whether some `json` has the `value`: in any case, and not as a part of a longer word.
pub fn quotes(json: &str, value: &str) -> bool {
    find(&json.to_lowercase(), &escaped(value)).is_some()
}

/// As it is in the lower case of JSON.
fn escaped(value: &str) -> String {
    let json = serde_json::Value::from(value.to_lowercase()).to_string();
    json[1..json.len() - 1].to_owned()
}

fn find(json: &str, word: &str) -> Option<Range<usize>> {
    let mut places = json.match_indices(word).map(|(at, _)| at..at + word.len());
    places.find(|place| {
        let (before, after) = (&json[..place.start], &json[place.end..]);
        (before.ends_with("\\n") || !before.ends_with(char::is_alphanumeric))
            && !after.starts_with(char::is_alphanumeric)
    })
}
