//! Lets the registrars of one node share their reads of logged files. They mostly begin at the same moment, and
//! each file has ids of them all.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use stratum_dedup::{Ids, Shard};
use stratum_model::{Entry, ObjectName};
use tokio::sync::OnceCell;

use super::log::read_ids;
use crate::env::Bucket;

/// A file's ids by shard, or `None` if it is lost.
type Read = OnceCell<Option<Vec<Arc<Ids>>>>;

#[derive(Default)]
pub struct FileReads(Mutex<HashMap<ObjectName, Weak<Read>>>);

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
        let read = self.join(&file.object);
        Some(read.get_or_init(split).await.as_ref()?[shard.number].clone())
    }

    fn join(&self, file: &ObjectName) -> Arc<Read> {
        let mut reads = self.0.lock();
        reads.retain(|_, it| it.strong_count() > 0);
        let read = reads.get(file).and_then(Weak::upgrade).unwrap_or_default();
        reads.insert(file.clone(), Arc::downgrade(&read));
        read
    }
}
