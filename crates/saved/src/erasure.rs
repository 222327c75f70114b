//! Takes a purged value out of the earlier revisions of documents.
//!
//! A revision is emptied and not deleted, since a writer that was paused would take its number for a free one. The
//! value is never stored, so a current revision that quotes it is *marked*, and emptied by whoever replaces it.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt, PutPayload, Result};
use serde_json::Value;
use stratum_model::Tenant;
use stratum_search::Search;

use crate::{
    Kind,
    library::READS_MAX,
    revisions::{self, Revision, folder_of_kind, mark_path},
};

/// For an operator. Only a mark's name is ever read.
const MARK_TEXT: &str = "The revision of this number quotes a purged value.\n";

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
            let json = content_of(objects, &revision).await?;
            let text = match serde_json::from_slice(&json) {
                Ok(json) => text_of(json),
                Err(_) => String::from_utf8_lossy(&json).into(),
            };
            if purge.secrets_in(|it| quotes(&text, it)).is_empty() {
                return Ok(());
            }
            if age > 0 {
                return empty(objects, &revision).await;
            }
            mark(objects, &revision).await?;
            empty_marked(objects, &revision.folder).await
        };
        stream::iter(revisions)
            .map(Ok)
            .try_for_each_concurrent(READS_MAX, erase)
            .await?;
    }
    Ok(())
}

/// Empties a document's revisions that are marked and replaced. One that was saved again unchanged counts as marked.
///
/// Whoever makes a mark calls this afterwards, since one who has just replaced that revision may not have seen it.
pub async fn empty_marked(objects: &dyn ObjectStore, folder: &str) -> Result<()> {
    let mut has_marked = true;
    while std::mem::take(&mut has_marked) {
        let (all, marked) = revisions::list_with_marks(objects, folder).await?;
        let replaced = all.iter().rev().skip(1);
        for revision in replaced.filter(|it| marked.contains(&it.number)) {
            let content = content_of(objects, revision).await?;
            let later = all
                .iter()
                .rev()
                .take_while(|it| it.number > revision.number);
            for (age, later) in later.enumerate().filter(|_| !content.is_empty()) {
                match content_of(objects, later).await? == content {
                    true if age > 0 => empty(objects, later).await?,
                    true => {
                        mark(objects, later).await?;
                        has_marked = true;
                    }
                    false => {}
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
async fn content_of(objects: &dyn ObjectStore, revision: &Revision) -> Result<Vec<u8>> {
    match objects.get(&revision.object.location).await {
        Err(NotFound { .. }) => Ok(Vec::new()),
        found => Ok(found?.bytes().await?.into()),
    }
}

async fn empty(objects: &dyn ObjectStore, revision: &Revision) -> Result<()> {
    (objects
        .put(&revision.object.location, PutPayload::new())
        .await)
        .map(drop)
}

async fn mark(objects: &dyn ObjectStore, revision: &Revision) -> Result<()> {
    let path = mark_path(&revision.folder, revision.number);
    objects.put(&path, MARK_TEXT.into()).await.map(drop)
}

/// Its strings and numbers, however they were escaped. Keys such as `query` are in every document.
fn text_of(json: Value) -> String {
    match json {
        Value::String(text) => text,
        Value::Number(number) => number.to_string(),
        Value::Array(items) => items.into_iter().map(text_of).join("\n"),
        Value::Object(members) => members.into_values().map(text_of).join("\n"),
        Value::Null | Value::Bool(_) => String::new(),
    }
}

/// Whether the `text` has the `value`: in any case, and not as a part of a longer word.
pub fn quotes(text: &str, value: &str) -> bool {
    let (text, value) = (text.to_lowercase(), value.to_lowercase());
    text.match_indices(&value).any(|(at, _)| {
        let (before, after) = (&text[..at], &text[at + value.len()..]);
        (before.ends_with("\\n") || !before.ends_with(char::is_alphanumeric))
            && !after.starts_with(char::is_alphanumeric)
    })
}
