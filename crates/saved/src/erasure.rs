//! Takes a purged value out of the earlier revisions of documents.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt, PutPayload, Result};
use stratum_model::Tenant;

use crate::{
    Kind,
    library::READS_MAX,
    revisions::{self, Revision, folder_of_kind},
};

/// Empties each of a tenant's revisions that a later one has replaced, and that quotes any of the `values`.
/// It is not deleted, since a writer that was paused would take its number for a free one.
pub async fn erase(objects: &dyn ObjectStore, tenant: &Tenant, values: &[String]) -> Result<()> {
    for kind in Kind::ALL.into_iter().filter(|_| !values.is_empty()) {
        let all = revisions::list(objects, &folder_of_kind(kind, Some(tenant))).await?;
        let documents = all.into_iter().into_group_map_by(|it| it.folder.clone());
        let replaced = documents
            .into_values()
            .flat_map(|it| it.into_iter().rev().skip(1));
        let replaced = Vec::from_iter(replaced.filter(|it| !it.is_deletion()));
        let erase = |revision: Revision| async move {
            let path = &revision.object.location;
            let json = match objects.get(path).await {
                Err(NotFound { .. }) => return Ok(()),
                found => found?.bytes().await?,
            };
            if values
                .iter()
                .any(|it| quotes(&String::from_utf8_lossy(&json), it))
            {
                objects.put(path, PutPayload::new()).await?;
            }
            Ok::<_, object_store::Error>(())
        };
        stream::iter(replaced)
            .map(Ok)
            .try_for_each_concurrent(READS_MAX, erase)
            .await?;
    }
    Ok(())
}

/// Whether some `json` has the `value`: in any case, and not as a part of a longer word.
pub fn quotes(json: &str, value: &str) -> bool {
    let escaped = serde_json::Value::from(value.to_lowercase()).to_string();
    let (json, value) = (json.to_lowercase(), &escaped[1..escaped.len() - 1]);
    json.match_indices(value).any(|(at, _)| {
        let (before, after) = (&json[..at], &json[at + value.len()..]);
        (before.ends_with("\\n") || !before.ends_with(char::is_alphanumeric))
            && !after.starts_with(char::is_alphanumeric)
    })
}
