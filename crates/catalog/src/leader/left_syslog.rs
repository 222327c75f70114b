//! Whose syslog a stopping node has left in the bucket. It may be a copy of rows that this tenant has purged.

use stratum_model::Tenant;
use stratum_store::StoreFolder;
use stratum_wire::message;

use crate::{env::Bucket, error::Result};

/// A sweep reads no more objects. Ingesters store and delete them meanwhile.
const READS_MAX: usize = 64;

/// The start of an object that `stratum_inputs::syslog` has written.
struct Start {
    /// A list in JSON, whose first item is the tenant.
    author: String,
}
message!(Start { 1 author });

/// `None` if the object cannot be read.
pub fn tenant_of_left_syslog(object: &[u8]) -> Option<Tenant> {
    let Start { author } = stratum_wire::decode(object).ok()?;
    let author: (Tenant, serde::de::IgnoredAny) = serde_json::from_str(&author).ok()?;
    Some(author.0)
}

/// The path of each object, with its tenant unless it may be any.
pub(super) async fn list(bucket: &dyn Bucket) -> Result<Vec<(String, Option<Tenant>)>> {
    let mut all = Vec::new();
    for path in bucket.list(StoreFolder::Syslog.name()).await? {
        let object = match all.len() < READS_MAX {
            true => bucket.read(&path).await?,
            false => None,
        };
        all.push((path, object.and_then(|it| tenant_of_left_syslog(&it.0))));
    }
    Ok(all)
}
