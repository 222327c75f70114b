//! Reads a purge's tombstones as if they were a data file that still had its rows.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_dedup::{Fingerprint, IdKind, Ids};
use stratum_format::{TombstoneBlock, TombstoneFooter};
use stratum_model::{Entry, Nanos, TimeRange};
use stratum_store::StoreError;

use super::{Hit, Part, Reader, Result};
use crate::{
    retry_check::unreadable,
    row_finder::wanted::{Key, Name, Wanted},
    times::Times,
};

/// With its service's name and its times.
const BYTES_PER_BLOCK: usize = 192;

impl Reader {
    pub(super) async fn hits_among_tombstones(
        &self,
        file: &Arc<Entry>,
        wanted: &Wanted,
    ) -> Result<Vec<Hit>> {
        let probe = |(group, mut keys): (usize, Vec<Key>)| async move {
            let stored = self.tombstones(file, group).await?;
            keys.retain(|key| stored.binary_search_by_key(key, |it| it.0).is_ok());
            keys.sort_unstable();
            Ok((!keys.is_empty()).then(|| Hit {
                file: file.clone(),
                group,
                keys,
            }))
        };
        let blocks = wanted.keys_by_block(&*self.footer_of_tombstones(file).await?);
        let hits: Result<Vec<_>> =
            try_join_all(Vec::from_iter(blocks.into_iter().map(probe))).await;
        Ok(hits?.into_iter().flatten().collect())
    }

    pub(super) async fn fingerprints_of_tombstones(&self, hit: &Hit) -> Result<Vec<Fingerprint>> {
        let stored = self.tombstones(&hit.file, hit.group).await?;
        let found = stored
            .iter()
            .filter(|it| hit.keys.binary_search(&it.0).is_ok());
        Ok(found.map(|it| it.1).collect())
    }

    /// Those of any service, each with its time.
    pub async fn tombstones_at(
        &self,
        file: &Arc<Entry>,
        times: &Times,
    ) -> Result<Vec<(Nanos, Fingerprint)>> {
        let (footer, mut found) = (self.footer_of_tombstones(file).await?, Vec::new());
        for number in (0..footer.blocks.len()).filter(|&it| times.meet(&footer.blocks[it].times)) {
            let all = self.tombstones(file, number).await?;
            let near = all.iter().filter(|it| times.overlaps(TimeRange::at(it.2)));
            found.extend(near.map(|it| (it.2, it.1)));
        }
        Ok(found)
    }

    /// The rows of those `names` whose ids a purge keeps, if it has any tombstone at these `times`.
    pub async fn purged_names(
        &self,
        file: &Arc<Entry>,
        names: &[Name],
        times: &Times,
    ) -> Result<Vec<u32>> {
        let (footer, mut rows) = (self.footer_of_tombstones(file).await?, Vec::new());
        if !footer.blocks.iter().any(|it| times.meet(&it.times)) {
            return Ok(rows);
        }
        for (number, &extent) in footer.ids.iter().enumerate() {
            let object = file.object.clone();
            let load = move |fetched: Vec<Bytes>| {
                let ids: Ids =
                    stratum_wire::decode(&fetched[0]).map_err(|_| StoreError::Damaged(object))?;
                Ok((ids.memory_bytes(), ids))
            };
            let part = Part::PurgedIds(number);
            let ids = self.cached(&file.object, part, vec![extent], load).await?;
            let is_purged = |name: &&Name| {
                let receipt = ids[IdKind::Block].get(name.id).and_then(|it| it.1);
                receipt.is_some_and(|it| name.time.is_none_or(|time| time == it.newest_row))
            };
            rows.extend(names.iter().filter(is_purged).map(|it| it.row));
        }
        Ok(rows)
    }

    pub(super) async fn footer_of_tombstones(
        &self,
        file: &Arc<Entry>,
    ) -> Result<Arc<TombstoneFooter>> {
        let entry = file.clone();
        let load = move |fetched: Vec<Bytes>| {
            let footer = TombstoneFooter::decode(&entry, &fetched[0])
                .map_err(|it| unreadable(&entry.object, it))?;
            Ok((footer.blocks.len() * BYTES_PER_BLOCK, footer))
        };
        (self.cached(&file.object, Part::Footer, vec![file.footer], load)).await
    }

    /// Those of one block, in the order of their keys.
    async fn tombstones(
        &self,
        file: &Arc<Entry>,
        number: usize,
    ) -> Result<Arc<Vec<(Key, Fingerprint, Nanos)>>> {
        let footer = self.footer_of_tombstones(file).await?;
        let block = &footer.blocks[number];
        let key = Key::of(&block.service);
        let load = move |fetched: Vec<Bytes>| {
            let all = TombstoneBlock::decode(&fetched[0]);
            let mut all = Vec::from_iter(
                all.map(|it| (key(it.time), Fingerprint::from_bytes(it.identity), it.time)),
            );
            all.sort_unstable_by_key(|it| it.0);
            Ok((size_of_val(&all[..]), all))
        };
        let part = Part::Tombstones(number);
        (self.cached(&file.object, part, vec![block.extent], load)).await
    }
}
