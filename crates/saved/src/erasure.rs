//! A purge's sweep of the documents: it empties replaced revisions, and reports what else has one of its values.
//!
//! A revision is emptied and not deleted, since a writer that was paused would take its number for a free one.
//! The values are never stored, so nothing follows them through later edits.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt, PutPayload, Result};
use serde_json::Value;
use stratum_model::Tenant;
use stratum_search::{
    Search,
    purge_answers::{Place, Sweep},
};

use crate::{
    Kind,
    library::READS_MAX,
    revisions::{self, Revision, folder_of_kind},
};

/// Empties the tenant's replaced revisions that quote the `purge`. A dry run only counts them.
pub async fn sweep(
    objects: &dyn ObjectStore,
    tenant: &Tenant,
    purge: &Search,
    is_dry_run: bool,
) -> Result<Sweep> {
    let mut sweep = Sweep::default();
    for kind in Kind::ALL {
        let all = revisions::list(objects, &folder_of_kind(kind, Some(tenant))).await?;
        let documents = all.into_iter().into_group_map_by(|it| it.folder.clone());
        let revisions = documents
            .into_values()
            .flat_map(|it| it.into_iter().rev().enumerate());
        let revisions = Vec::from_iter(revisions.filter(|it| !it.1.is_deletion()));
        let sweep_one = |(age, revision): (usize, Revision)| async move {
            let (name, text) = read(objects, &revision).await?;
            let mut sweep = Sweep::default();
            if age > 0 && purge.is_quoted_by(&text) {
                if !is_dry_run {
                    (objects.put(&revision.object.location, PutPayload::new())).await?;
                }
                sweep.swept = 1;
            } else if purge.has_a_value_in(&text) {
                let place = [Place::Document, Place::Revision][usize::from(age > 0)];
                sweep.note(place, kind.name(), &name);
            }
            Result::<_>::Ok(sweep)
        };
        let mut parts = stream::iter(revisions)
            .map(sweep_one)
            .buffer_unordered(READS_MAX);
        while let Some(part) = parts.try_next().await? {
            sweep.add(part);
        }
    }
    Ok(sweep)
}

/// Its document's name, and its text. One that is damaged goes by its path, and one that is gone has no text.
async fn read(objects: &dyn ObjectStore, revision: &Revision) -> Result<(String, String)> {
    let path = &revision.object.location;
    let content = match objects.get(path).await {
        Err(NotFound { .. }) => Default::default(),
        found => found?.bytes().await?,
    };
    Ok(match &serde_json::from_slice::<Value>(&content) {
        Ok(json) if let Some(name) = json["name"].as_str() => (name.into(), text_of(json)),
        _ => (path.to_string(), String::from_utf8_lossy(&content).into()),
    })
}

/// Its strings and numbers, however they were escaped. Keys such as `query` are in every document, and only
/// those of a rule's labels are someone's own text.
fn text_of(json: &Value) -> String {
    match json {
        Value::String(text) => text.clone(),
        Value::Number(number) => number.to_string(),
        Value::Array(items) => items.iter().map(text_of).join("\n"),
        Value::Object(members) => {
            let labels = json["labels"].as_object().into_iter();
            let names = labels.flat_map(|it| it.keys().cloned());
            members.values().map(text_of).chain(names).join("\n")
        }
        Value::Null | Value::Bool(_) => String::new(),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use serde_json::value::RawValue;
    use stratum_model::Signal;

    use super::*;
    use crate::{Expected, Library};

    async fn library_with(revisions: &[&str]) -> Library {
        let library = Library::new(Arc::new(InMemory::new()));
        for json in revisions {
            save(&library, json).await;
        }
        library
    }

    async fn save(library: &Library, json: &str) {
        let (json, tenant) = (RawValue::from_string(json.into()), Tenant::default());
        let put = async |json| {
            (library.put(Kind::Searches, &tenant, "a", json, Expected::Anything)).await
        };
        put(&json.unwrap()).await.unwrap();
    }

    /// How many it empties, and the places that it reports.
    async fn purge(library: &Library, query: &str, is_dry_run: bool) -> (u64, Vec<(Place, u64)>) {
        let (search, tenant) = (
            Search::compile(Signal::Logs, query).unwrap(),
            Tenant::default(),
        );
        let sweep = library.sweep(&tenant, &search, is_dry_run).await.unwrap();
        let places = sweep.still_quoted.iter().map(|it| (it.place, it.count));
        (sweep.swept, places.collect())
    }

    #[tokio::test]
    async fn a_value_that_an_edit_keeps_is_reported_until_a_sweep_has_emptied_it() {
        for queries in [
            &["ann"][..],
            &["service:shop (ann OR bob)"],
            &["ann", "bob"],
        ] {
            let library = library_with(&[r#""shop ann bob""#]).await;
            for edit in [r#""shop ann""#, "0"] {
                let found = purge(&library, queries[0], false).await;
                assert_eq!(found.1, [(Place::Document, 1)], "{queries:?}");
                save(&library, edit).await;
            }
            for query in queries {
                assert_eq!(purge(&library, query, false).await.1, []);
            }
            assert_eq!(purge(&library, "shop", true).await, (0, vec![]));
        }
    }

    #[tokio::test]
    async fn a_dry_run_tells_the_same_and_empties_nothing() {
        let library = library_with(&[r#""ann prod""#, r#""ann""#, r#""prod""#]).await;
        let left = vec![(Place::Document, 1), (Place::Revision, 1)];
        for (is_dry_run, swept) in [(true, 1), (false, 1), (true, 0)] {
            let found = purge(&library, "ann prod", is_dry_run).await;
            assert_eq!(found, (swept, left.clone()));
        }
    }

    #[tokio::test]
    async fn the_keys_of_every_document_are_no_text() {
        let library = library_with(&[r#"{"query":"a 0","live":true}"#, "1"]).await;
        for query in ["log_type:query", "field:name", "synthetic:true"] {
            assert_eq!(purge(&library, query, false).await, (0, vec![]), "{query}");
        }
    }

    #[tokio::test]
    async fn a_value_is_found_however_it_is_escaped() {
        for (json, query) in [
            (r#"{"query":"Jos\u00e9"}"#, "José"),
            (r#"{"panels":[{"sql":"a\tcus_123"}]}"#, "cus_123"),
            (r#"{"labels":{"cus_123":"x"}}"#, "cus_123"),
            (r#""a\u0026b\/c""#, r#""a&b/c""#),
            (r#""a\\b""#, r#""a\\b""#),
        ] {
            let library = library_with(&[json, "0"]).await;
            assert_eq!(purge(&library, query, false).await, (1, vec![]), "{json}");
        }
    }
}
