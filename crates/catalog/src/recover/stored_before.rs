//! Which rows of an upload were stored, by another try, no later than some version.
//!
//! A segment under `ids/` is named by the version at which it was written, and has only ids that were
//! durable by then.

use futures::TryStreamExt;
use stratum_dedup::{IdIndex, Manifest, Pack};
use stratum_model::{Nanos, Version};

use super::surviving::SurvivingObjects;
use crate::{
    error::Result,
    leader::Context,
    rebuild::{Lineages, Upload, ids_of},
};

const MEMORY_BYTES_MAX: usize = 32 << 20;

pub struct StoredBefore(IdIndex);

impl StoredBefore {
    /// `segments` are all that are in the bucket.
    pub fn new(context: &Context, segments: &Manifest, version: Version) -> Self {
        let index = IdIndex::new(context.bucket.id_segments(), MEMORY_BYTES_MAX);
        index.restore(segments.written_by(version));
        Self(index)
    }

    /// By any history, with or without their rows.
    pub fn ever(context: &Context, surviving: &SurvivingObjects) -> Self {
        let stored = Self::new(context, &surviving.segments, Version(u64::MAX));
        for (ids, version) in surviving.saved_ids().iter().zip(1..) {
            let (version, ids) = (Version(version), ids.clone());
            stored.0.add(Pack { version, ids });
        }
        stored
    }

    /// In the order in which they were sent. A segment that cannot be read proves nothing.
    pub async fn rows_of(&self, upload: &Upload, lineages: &dyn Lineages) -> Result<Vec<bool>> {
        let ids = ids_of(lineages, &[upload]).try_next().await?;
        let ids = ids.unwrap_or_default();
        let stored = self.0.find(&ids.to_ids(), Nanos::MIN).await;
        Ok(ids.rows_under(&stored.unwrap_or_default()))
    }
}
