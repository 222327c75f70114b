//! The replaced objects that the bucket refuses to delete, as it does under a legal hold.
//!
//! Their entries leave the catalog, or they would pile up. But only an entry can show that its object has none
//! of a purge's rows, and so need not keep that purge from being erased. So the collector keeps them here.
//! Losing them only makes purges wait for those objects.

use std::sync::Arc;

use stratum_model::{Entry, ObjectName};

use crate::{checksummed, env::Bucket, error::Result};

const PATH: &str = "cluster/undeleted";
/// A few megabytes. A bucket that refuses more is refusing all.
const ENTRIES_MAX: usize = 10_000;

/// Adds the `new` entries, and forgets those whose objects are not `there` any more. Returns all that are left.
pub async fn update(
    bucket: &dyn Bucket,
    new: &[Arc<Entry>],
    is_there: impl Fn(&ObjectName) -> bool,
) -> Result<Vec<Arc<Entry>>> {
    let stored = bucket.read(PATH).await?;
    let stored = stored.and_then(|it| stratum_wire::decode(checksummed::unseal(&it.0)?).ok());
    let (before,): (Vec<Arc<Entry>>,) = stored.unwrap_or_default();
    let mut entries = [&before, new].concat();
    entries.retain(|it| is_there(&it.object));
    entries.truncate(ENTRIES_MAX);
    entries.sort_by(|a, b| a.object.cmp(&b.object));
    entries.dedup_by(|a, b| a.object == b.object);
    if entries != before {
        let bytes = checksummed::seal(stratum_wire::encode(&(entries.clone(),)));
        bucket.write(PATH, bytes).await?;
    }
    Ok(entries)
}
