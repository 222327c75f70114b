//! Gives a recovered catalog its ids, in a bounded amount of memory.
//!
//! The files of the last quarter of an hour may have a billion. So they pass through an index, file
//! by file, whose archiver writes them to segments just as a leader's would.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt};
use stratum_dedup::{
    Archiver, IdIndex, IdKind, IdSet, Ids, Known, Manifest, NextPack, Now, SegmentStore, Shard,
};
use stratum_model::{Entry, Kind, MINUTE, Nanos, TimeRange, Version};
use tokio::time::sleep;

use super::{data_files::DataFiles, report::Recovery, surviving::SurvivingObjects};
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    leader::Context,
    provenance::{ValidIds, first_segment_unique, has_segment, is_segment_of},
    rebuild::{Flushed, Lineages, Upload, ids_of},
};

/// Of the index. Its archiver writes segments whenever an eighth of that waits.
const MEMORY_BYTES_MAX: usize = 128 << 20;
const PUBLISH_PERIOD: Duration = Duration::from_millis(5);

/// Where ids come from, beside the flushed files.
#[derive(Default)]
pub struct Sources {
    /// The segments that are kept as they are.
    pub kept: Manifest,
    /// Those that are written again, without the ids of the `lost` times.
    pub cut: Manifest,
    lost: Option<TimeRange>,
    pub forgotten: Manifest,
    /// The checkpoint's.
    saved: Vec<Ids>,
    /// The files whose records may have lost their ids. Those that name themselves get them again.
    pub to_hash: Vec<Arc<Entry>>,
    /// The tombstones of which the same holds.
    purges: Vec<Arc<Entry>>,
    pub forgets_any: bool,
}

impl Sources {
    pub(super) async fn of(
        surviving: &SurvivingObjects,
        valid_ids: &ValidIds,
        recovery: &Recovery,
        bucket: &dyn Bucket,
    ) -> Self {
        let mut kept = surviving.segments.clone();
        let forgotten = kept.take_out(|name, _| !has_segment(&valid_ids.epochs, name));
        let losses = valid_ids.losses.iter();
        let cut = kept.take_out(|name, newest_row| {
            (losses.clone()).any(|it| name.began <= it.noticed && newest_row >= it.times.min)
        });
        let hull = |losses: &mut dyn Iterator<Item = TimeRange>| losses.reduce(TimeRange::hull);
        let oldest_cut = cut.names().map(|it| it.began).min();
        let applicable = losses
            .clone()
            .filter(|it| oldest_cut.is_some_and(|began| began <= it.noticed));
        let lost = hull(&mut applicable.map(|it| it.times));
        let new_loss = losses.filter(|it| it.noticed == surviving.newest);
        let new_loss = hull(&mut new_loss.map(|it| it.times));
        let saved = surviving.saved_ids().iter();
        let saved = saved.map(|ids| new_loss.map_or_else(|| ids.clone(), |it| ids.outside(it)));

        let is_unwitnessed =
            surviving.checkpoint_of_files().is_none() && !recovery.warnings.is_empty();
        let lacks_a_lineage = surviving.lacks_a_replaced_file();
        let may_lack_any = recovery.ids_lost_before.is_some() || is_unwitnessed || lacks_a_lineage;
        let saved_requests = surviving.saved_ids().iter();
        let mut in_cut = None;
        if let Some(lost) = lost {
            in_cut = cut.oldest_row_beside(bucket.id_segments(), lost).await;
        }
        let oldest = [
            // A request may also have rows that are far older than those for which its id is forgotten.
            (forgotten.oldest_row_beside(bucket.id_segments(), TimeRange::ALL)).await,
            in_cut,
            (saved_requests.filter_map(|it| it.oldest_row_beside(new_loss?))).min(),
            may_lack_any.then_some(Nanos::MIN),
            forgotten.oldest_id(),
            lost.map(|it| it.min),
            new_loss.map(|it| it.min),
            // In doubt, a flush loses the ids that also stand for rows of other files.
            (surviving.inventory.uploads.iter())
                .filter(|it| it.is_flushed() && !recovery.warnings.is_empty())
                .map(|it| it.entry.times.hull().min)
                .min(),
            // Their own history's segments may be missing.
            (surviving.foreign.uploads.iter())
                .map(|it| it.entry.times.hull().min)
                .min(),
            // So may those of the flushes that a merged file stands in for.
            (recovery
                .live
                .iter()
                .filter(|it| recovery.doubtful.contains(&it.object)))
            .map(|it| it.times.hull().min)
            .min(),
        ];
        // An id has the time of its newest row. Neighbours that lie further apart have ids of their own.
        let oldest = oldest.into_iter().flatten().min();
        let oldest = oldest.map(|it| it.saturating_sub(MINUTE));
        let mut to_hash = recovery.live.clone();
        to_hash.retain(|it| {
            matches!(it.object.kind, Kind::Data | Kind::Tombstones)
                && oldest.is_some_and(|oldest| it.times.hull().max >= oldest)
        });
        let (to_hash, purges) = to_hash
            .into_iter()
            .partition(|it| it.object.kind == Kind::Data);
        // An attempt that was killed made its segments from the same sources as this one does.
        let attempts = &surviving.last_commit.attempts;
        let is_redone = |name| attempts.iter().any(|it| is_segment_of(*it, name));
        Self {
            forgets_any: lacks_a_lineage
                || lost.or(new_loss).is_some()
                || !forgotten.names().all(is_redone),
            kept,
            cut,
            lost,
            forgotten,
            saved: saved.collect(),
            to_hash,
            purges,
        }
    }
}

pub struct RecoveredIds {
    store: Arc<dyn SegmentStore>,
    shards: Vec<ShardIds>,
    /// As if the versions that a recovery skips had added them.
    version: Version,
    dropped_before: Nanos,
}

struct ShardIds {
    shard: Shard,
    index: Arc<IdIndex>,
    archiver: Archiver,
    waiting_bytes: usize,
    waiting_bytes_max: usize,
}

impl RecoveredIds {
    /// `newest` is the last version before the recovery, and `epoch` tags its segments.
    pub fn new(
        context: &Context,
        (segments, shards): (&Manifest, usize),
        (newest, epoch): (Version, u64),
        dropped_before: Nanos,
    ) -> Self {
        let memory_bytes = (context.config.id_memory_bytes / shards).min(MEMORY_BYTES_MAX);
        let store = context.bucket.id_segments();
        let open = |shard: Shard| {
            let index = Arc::new(IdIndex::new(shard.view_of(store.clone()), memory_bytes));
            index.restore(segments.of_shard(shard).with_new_levels());
            let unique = shard.mark(first_segment_unique(epoch, context.host.random()));
            let mut archiver = Archiver::new(index.clone(), unique);
            // A second attempt cannot validate what this one writes, so it needs what that was merged from.
            archiver.deletes_nothing = true;
            ShardIds {
                shard,
                index,
                archiver,
                waiting_bytes: 0,
                waiting_bytes_max: memory_bytes / 8,
            }
        };
        Self {
            shards: Shard::all(shards).map(open).collect(),
            store,
            version: newest,
            dropped_before,
        }
    }

    /// A segment must hold only ids whose rows are stored, and no catalog but the new one may list
    /// it. So nodes must already refuse the old catalog.
    pub async fn add_all(
        mut self,
        sources: &Sources,
        flushed: &Flushed<'_>,
        files: &dyn DataFiles,
    ) -> Result<Self> {
        for ids in &sources.saved {
            self.add(ids).await?;
        }
        if let Some(lost) = sources.lost {
            let mut segments = sources.cut.ids_outside(self.store.clone(), lost);
            while let Some(ids) = segments.next().await {
                self.add(&ids.map_err(CatalogError::unavailable)?).await?;
            }
        }
        self.add_flushed(flushed, files).await?;
        for purge in &sources.purges {
            let Some(tombstones) = files.tombstones(&purge.object).await? else {
                return Err(CatalogError::unavailable(format!(
                    "{} has just been damaged",
                    purge.object
                )));
            };
            for ids in tombstones.ids().await? {
                let ids = stratum_wire::decode(&ids);
                self.add(
                    &ids.map_err(|it| CatalogError::undecodable(&purge.object.to_string(), it))?,
                )
                .await?;
            }
        }
        for file in &sources.to_hash {
            for ids in files.row_ids(file).await? {
                self.add(&ids).await?;
            }
        }
        Ok(self)
    }

    /// The segments of all shards, and the ids that are in none. `version` is the new catalog's first.
    pub async fn finish(self, version: Version, random: u64) -> Result<(Manifest, Vec<Ids>)> {
        let (mut manifests, mut unarchived) = (Vec::new(), Vec::new());
        for ShardIds { shard, index, .. } in &self.shards {
            let manifest = manifests.push_mut(Manifest::clone(&index.manifest()));
            let folded = manifest.fold(self.store.clone(), version, shard.mark(random));
            folded.await.map_err(CatalogError::unavailable)?;
            unarchived.extend(index.unarchived());
        }
        Ok((Manifest::of_all(&manifests), unarchived))
    }

    async fn add_flushed(&mut self, flushed: &Flushed<'_>, lineages: &dyn Lineages) -> Result<()> {
        let repeats_of = |it: &Upload| flushed.repeats.get(&it.entry.object);
        // Those that keep no row come last, so that the others have said how each is stored.
        let mut in_question = flushed.in_question.clone();
        in_question.sort_by_key(|it| repeats_of(it).is_some_and(|it| !it.contains(&false)));
        let ids_of = |files| {
            ids_of(lineages, files).map_ok(|mut file| {
                flushed.may_lack_rows.then(|| file.forget_shared());
                file
            })
        };
        let mut files = ids_of(&flushed.committed);
        while let Some(file) = files.try_next().await? {
            self.add(&file.to_ids()).await?;
        }
        // Two tries of a request may have had different records refused, and now both are kept.
        let mut files = ids_of(&in_question);
        let mut uploads = in_question.iter();
        while let Some((mut file, upload)) = files.try_next().await?.zip(uploads.next()) {
            match flushed.set_aside.get(&upload.entry.object) {
                Some(Some(repeats)) => file.forget_requests(|row| repeats.get(row) == Some(&true)),
                Some(None) => continue,
                None => {}
            }
            // Its rows have other places once requests are forgotten, and no repeat is left among them.
            let is_set_aside = matches!(flushed.set_aside.get(&upload.entry.object), Some(Some(_)));
            let mut wanted = file.to_ids();
            wanted[IdKind::Record] = IdSet::default();
            // A damaged segment must not stop a recovery.
            let mut known = Known::default();
            for shard in &self.shards {
                known = known.join(
                    shard
                        .index
                        .answer(&wanted, self.dropped_before)
                        .await
                        .unwrap_or_default(),
                );
            }
            let ids = match repeats_of(upload).filter(|_| !is_set_aside) {
                Some(repeats) => file.into_ids_without(repeats, &known.stored),
                None => file.to_ids_beside(&known.stored),
            };
            self.add(&ids).await?;
        }
        Ok(())
    }

    async fn add(&mut self, ids: &Ids) -> Result<()> {
        self.version.0 += 1;
        let parts = Shard::split(&Arc::new(ids.clone()), self.shards.len());
        for (shard, ids) in self.shards.iter_mut().zip(parts) {
            shard.add(&ids, self.version, self.dropped_before).await?;
        }
        Ok(())
    }
}

impl ShardIds {
    async fn add(&mut self, ids: &Ids, version: Version, dropped_before: Nanos) -> Result<()> {
        let (index, mut pack) = (&self.index, NextPack::default());
        pack.add(ids);
        let publish = |pack| {
            let update = index.prepare(version, pack);
            index.publish(update, version, Duration::ZERO);
        };
        publish(pack);
        self.waiting_bytes += ids.memory_bytes();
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
            dropped_before,
            expiry: None,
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
    use stratum_store::Store;

    use super::*;
    use crate::{
        Config,
        rebuild::{InInventory, tests::flush_with_key},
        system::command_on,
    };

    fn with_little_memory() -> Context {
        Context {
            config: Arc::new(Config {
                id_memory_bytes: 64 << 10,
                ..Config::default()
            }),
            ..command_on(Store::in_memory())
        }
    }

    #[tokio::test]
    async fn the_segments_that_an_attempt_merges_are_left_for_the_next() {
        let (context, mut segments) = (with_little_memory(), Manifest::default());
        let store = context.bucket.id_segments();
        for (round, keys) in [(0, 1..1000), (1, 1000..9000)] {
            let flush = |it: Nanos| flush_with_key(&format!("{it}:a"), &it.to_le_bytes(), it);
            let flushes = keys.map(flush).collect_vec();
            let flushed = Flushed {
                committed: flushes.iter().collect(),
                ..Flushed::default()
            };
            let (before, newest) = (store.list().await.unwrap(), Version(round << 32));
            let mut ids = RecoveredIds::new(&context, (&segments, 1), (newest, round), Nanos::MIN);
            ids.add_flushed(&flushed, &InInventory).await.unwrap();
            segments = Manifest::clone(&ids.shards[0].index.manifest());
            let after = store.list().await.unwrap();
            assert!(before.iter().all(|it| after.contains(it)));
        }
    }

    #[tokio::test]
    async fn few_ids_are_in_memory_however_many_files_there_are() {
        let context = with_little_memory();
        let flush = |it: Nanos| flush_with_key(&format!("{it}:a"), &it.to_le_bytes(), it);
        let flushes = (1..=2000).map(flush).collect_vec();
        let flushed = Flushed {
            committed: flushes[..1900].iter().collect(),
            in_question: flushes[1900..].iter().collect(),
            ..Flushed::default()
        };
        let flushes = flushes.iter().collect_vec();
        let mut ids = RecoveredIds::new(
            &context,
            (&Manifest::default(), 1),
            (Version(0), 0),
            Nanos::MIN,
        );
        ids.add_flushed(&flushed, &InInventory).await.unwrap();
        let (segments, rest) = (
            ids.shards[0].index.manifest(),
            ids.shards[0].index.unarchived(),
        );
        let in_memory = rest.iter().flat_map(Ids::iter).count();
        assert!(
            in_memory < 400,
            "the ids of every flush are in memory at once"
        );

        let index = IdIndex::new(context.bucket.id_segments(), 1 << 30);
        index.restore(Manifest::clone(&segments));
        for ids in rest {
            let version = Version(5000);
            index.add(stratum_dedup::Pack { version, ids });
        }
        let mut files = ids_of(&InInventory, &flushes);
        while let Some(file) = files.try_next().await.unwrap() {
            let wanted = file.to_ids();
            assert_eq!(index.find(&wanted, Nanos::MIN).await.unwrap(), wanted);
        }
    }
}
