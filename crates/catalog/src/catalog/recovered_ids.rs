//! Gives a recovered catalog its ids, in a bounded amount of memory.
//!
//! The files of the last quarter of an hour may have a billion. So they pass through an index, file
//! by file, whose archiver writes them to segments just as a leader's would.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use stratum_dedup::{Archiver, IdIndex, IdKind, IdSet, Ids, Manifest, NextPack, Now};
use stratum_model::{Nanos, Version};
use tokio::time::sleep;

use crate::{
    error::{CatalogError, Result},
    leader::Surroundings,
    rebuild::{Flushed, Lineages, ids_of},
};

/// Of the index. Its archiver writes segments whenever an eighth of that waits.
const MEMORY_BYTES_MAX: usize = 128 << 20;
const PUBLISH_PERIOD: Duration = Duration::from_millis(5);

pub struct RecoveredIds {
    index: Arc<IdIndex>,
    archiver: Archiver,
    /// As if the versions that a recovery skips had added them.
    version: Version,
    dropped_before: Nanos,
    waiting_bytes: usize,
    waiting_bytes_max: usize,
}

impl RecoveredIds {
    /// `newest` is the last version before the recovery.
    pub fn new(
        around: &Surroundings,
        segments: Manifest,
        newest: Version,
        dropped_before: Nanos,
    ) -> Self {
        let memory_bytes = around.config.id_memory_bytes.min(MEMORY_BYTES_MAX);
        let index = Arc::new(IdIndex::new(around.bucket.id_segments(), memory_bytes));
        index.restore(segments);
        Self {
            archiver: Archiver::new(index.clone(), around.host.random()),
            index,
            version: newest,
            dropped_before,
            waiting_bytes: 0,
            waiting_bytes_max: memory_bytes / 8,
        }
    }

    /// A segment must hold only ids whose rows are stored, and no catalog but the new one may list
    /// it. So nodes must already refuse the old catalog. Returns the segments, and the ids that are
    /// in none.
    pub async fn add_all(
        mut self,
        saved: &[Ids],
        flushed: &Flushed<'_>,
        lineages: &dyn Lineages,
    ) -> Result<(Arc<Manifest>, Vec<Ids>)> {
        for ids in saved {
            self.add(ids).await?;
        }
        let mut files = ids_of(lineages, &flushed.committed);
        while let Some(file) = files.try_next().await? {
            self.add(&file.to_ids()).await?;
        }
        // Two tries of a request may have had different records refused, and now both are kept.
        let mut files = ids_of(lineages, &flushed.in_question);
        let mut uploads = flushed.in_question.iter();
        while let Some((mut file, upload)) = files.try_next().await?.zip(uploads.next()) {
            match flushed.set_aside.get(&upload.entry.object) {
                Some(Some(repeats)) => file.forget_requests(|row| repeats.get(row) == Some(&true)),
                Some(None) => continue,
                None => {}
            }
            let mut wanted = file.to_ids();
            wanted[IdKind::Record] = IdSet::default();
            // A damaged segment must not stop a recovery.
            let stored = self.index.find(&wanted, self.dropped_before).await;
            self.add(&file.to_ids_beside(&stored.unwrap_or_default()))
                .await?;
        }
        Ok((self.index.manifest(), self.index.unarchived()))
    }

    async fn add(&mut self, ids: &Ids) -> Result<()> {
        let (index, mut pack) = (&self.index, NextPack::default());
        pack.add(ids);
        self.version.0 += 1;
        let publish = |pack| {
            let update = index.prepare(self.version, pack);
            index.publish(update, self.version, Duration::ZERO);
        };
        publish(pack);
        self.waiting_bytes += IdKind::ALL
            .map(|it| ids[it].memory_bytes())
            .iter()
            .sum::<usize>();
        if self.waiting_bytes < self.waiting_bytes_max {
            return Ok(());
        }
        self.waiting_bytes = 0;
        // The archiver waits for each list of segments to be durable. None need be, since another
        // attempt would list the bucket again.
        let keep_publishing = async {
            loop {
                sleep(PUBLISH_PERIOD).await;
                publish(NextPack::default());
            }
        };
        let now = Now {
            uptime: Duration::ZERO,
            dropped_before: self.dropped_before,
        };
        let archived = tokio::select! {
            biased;
            archived = self.archiver.step(now) => archived,
            never = keep_publishing => never,
        };
        // A merge of segments may fail, as on a damaged one, and is then left to the leader.
        match archived {
            Err(error) if index.is_backlogged() => Err(CatalogError::unavailable(error)),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use stratum_net::Peers;
    use stratum_store::Store;

    use super::*;
    use crate::{
        Config,
        rebuild::{InSurvey, tests::flush_with_key},
        system::{Process, StoreBucket},
    };

    #[tokio::test]
    async fn few_ids_are_in_memory_however_many_files_there_are() {
        let around = Surroundings {
            host: Arc::new(Process::new(Peers::new(""))),
            bucket: Arc::new(StoreBucket::new(Store::in_memory())),
            replica: Arc::default(),
            config: Arc::new(Config {
                id_memory_bytes: 64 << 10,
                ..Config::default()
            }),
            settings: Default::default(),
            is_new_store: false,
        };
        let flush = |it: Nanos| flush_with_key(&format!("{it}:a"), &it.to_le_bytes(), it);
        let flushes = (1..=2000).map(flush).collect_vec();
        let flushed = Flushed {
            committed: flushes[..1900].iter().collect(),
            in_question: flushes[1900..].iter().collect(),
            ..Flushed::default()
        };
        let flushes = flushes.iter().collect_vec();
        let ids = RecoveredIds::new(&around, Manifest::default(), Version(0), Nanos::MIN);
        let (segments, rest) = ids.add_all(&[], &flushed, &InSurvey).await.unwrap();
        let in_memory = rest.iter().flat_map(Ids::iter).count();
        assert!(
            in_memory < 400,
            "the ids of every flush are in memory at once"
        );

        let index = IdIndex::new(around.bucket.id_segments(), 1 << 30);
        index.restore(Manifest::clone(&segments));
        for ids in rest {
            let version = Version(5000);
            index.replay(stratum_dedup::Pack { version, ids });
        }
        let mut files = ids_of(&InSurvey, &flushes);
        while let Some(file) = files.try_next().await.unwrap() {
            let wanted = file.to_ids();
            assert_eq!(index.find(&wanted, Nanos::MIN).await.unwrap(), wanted);
        }
    }
}
