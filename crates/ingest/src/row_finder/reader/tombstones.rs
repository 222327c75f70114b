//! Reads a purge's tombstones as if they were a data file that still had its rows.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_dedup::Fingerprint;
use stratum_format::{TombstoneBlock, TombstoneFooter};
use stratum_model::Entry;

use super::{Hit, Part, Reader, Result};
use crate::{
    retry_check::unreadable,
    row_finder::wanted::{Key, Wanted},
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

    /// Those of a `hit`, each with its content.
    pub async fn tombstones_of(&self, hit: &Hit) -> Result<Vec<(Fingerprint, u64)>> {
        let stored = self.tombstones(&hit.file, hit.group).await?;
        let found = stored
            .iter()
            .filter(|it| hit.keys.binary_search(&it.0).is_ok());
        Ok(found.map(|it| (it.1, it.2)).collect())
    }

    async fn footer_of_tombstones(&self, file: &Arc<Entry>) -> Result<Arc<TombstoneFooter>> {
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
    ) -> Result<Arc<Vec<(Key, Fingerprint, u64)>>> {
        let footer = self.footer_of_tombstones(file).await?;
        let block = &footer.blocks[number];
        let key = Key::of(&block.service);
        let load = move |fetched: Vec<Bytes>| {
            let all = TombstoneBlock::decode(&fetched[0]);
            let mut all = Vec::from_iter(all.map(|it| {
                (
                    key(it.time),
                    Fingerprint::from_bytes(it.identity),
                    it.content,
                )
            }));
            all.sort_unstable_by_key(|it| it.0);
            Ok((size_of_val(&all[..]), all))
        };
        let part = Part::Tombstones(number);
        (self.cached(&file.object, part, vec![block.extent], load)).await
    }
}
