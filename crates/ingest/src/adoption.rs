//! Commits the uploads that a store's last leader left undecided.
//!
//! Mostly their ingester died before its commit. But if all except `data/` has been put back from a
//! backup that lacks the last commits, the bucket looks the same, and their records were acknowledged.
//! A commit is right in both cases, provided that a retry would be recognised: a sender that got no
//! answer must reckon with its records being stored. An upload with any other row is left alone.

use std::sync::Arc;

use stratum_catalog::{Catalog, CommitOutcome};
use stratum_dedup::FileIds;
use stratum_model::ObjectName;
use stratum_store::Store;

use crate::flush::ASK_TIMEOUT;

/// Larger ones are merged files, which hold no row of their own.
const FILE_BYTES_MAX: u64 = 32 << 20;

type Error = Box<dyn std::error::Error + Send + Sync>;

/// For a node that has just started. It does nothing unless that leads.
pub async fn adopt_uploads(catalog: Catalog, store: Store) {
    let uploads = catalog.undecided_uploads().await.unwrap_or_else(|error| {
        tracing::warn!(%error, "could not look for uploads that were never committed");
        Vec::new()
    });
    for file in uploads {
        match adopt(&catalog, &store, &file).await {
            Ok(true) => tracing::warn!(%file, "committed an upload that the catalog lacked"),
            Ok(false) => {}
            Err(error) => tracing::debug!(%file, %error, "could not commit an upload"),
        }
    }
}

async fn adopt(catalog: &Catalog, store: &Store, file: &ObjectName) -> Result<bool, Error> {
    let bytes = store.head(file).await?.bytes;
    if bytes > FILE_BYTES_MAX {
        return Ok(false);
    }
    let whole = store.get(file, bytes).await?;
    let described = stratum_format::describe(file, &whole)?;
    let ids: FileIds = stratum_wire::decode(&described.lineage.ids)?;
    if !ids.fits(described.entry.rows) || !ids.stands_alone() {
        return Ok(false);
    }
    stratum_format::verify_checksums(&described.entry, &whole)?;
    // A refusal would have the file deleted without its grace.
    let (ids, holder) = (
        Arc::new(ids.to_ids()),
        catalog.new_holder().of(&file.tenant),
    );
    let known = catalog.hold(holder, ids.clone(), ASK_TIMEOUT).await?;
    if !known.stored.is_empty() {
        return Ok(false);
    }
    // Its ingester may be alive. The leader takes both their commits for one.
    let outcome = catalog.commit(described.entry, ids).await?;
    Ok(matches!(outcome, CommitOutcome::Committed(_)))
}
