//! Copies of whole objects, nearer than the bucket. Whoever keeps them is not trusted.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use stratum_model::{Extent, ObjectName};

use crate::Reads;

/// Is asked for what the cache lacks, before the bucket is.
pub trait Tier: Send + Sync {
    /// Only if this node has the copy, and these extents are in its page cache. They are not verified.
    fn read_at_once(&self, object: &ObjectName, extents: &[Extent]) -> Option<Vec<Bytes>>;

    /// `None` if it is not worth asking.
    fn read(&self, object: &ObjectName, extents: &[Extent], reads: &Reads) -> Option<TierRead>;

    /// Whether the object's home has a copy, or soon will.
    fn holds(&self, object: &ObjectName) -> bool;

    /// Drops at once its copies of the objects that have left the catalog. It blocks.
    fn forget_unlisted(&self) {}
}

/// A read of a copy.
pub struct TierRead {
    /// After this long the bucket is asked too.
    pub patience: Duration,
    /// Those of each extent, not verified. It may never end.
    pub bytes: BoxFuture<'static, Option<Vec<Bytes>>>,
}
