//! Lets the registrars of one node share their reads of logged files. They mostly begin at the same moment, and
//! each file has ids of them all.

use std::sync::Arc;

use stratum_dedup::{Ids, Shard};
use stratum_model::{Entry, ObjectName};
use tokio::sync::OnceCell;

use super::log::read_ids;
use crate::{env::Bucket, in_use::InUse};

/// A file's ids by shard, or `None` if it is lost.
type Read = OnceCell<Option<Vec<Arc<Ids>>>>;

#[derive(Default)]
pub struct FileReads(InUse<ObjectName, Read>);

impl FileReads {
    pub async fn part_of(
        &self,
        shard: Shard,
        file: &Entry,
        bucket: &dyn Bucket,
    ) -> Option<Arc<Ids>> {
        let split = async || {
            Some(Shard::split(
                &Arc::new(read_ids(file, bucket).await?),
                shard.count,
            ))
        };
        let read = self.0.join(&file.object);
        Some(read.get_or_init(split).await.as_ref()?[shard.number].clone())
    }
}
