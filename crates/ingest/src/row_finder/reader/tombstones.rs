//! Reads a purge's tombstones as if they were a data file that still had its rows.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_dedup::{Fingerprint, SentMark};
use stratum_format::{TombstoneBlock, TombstoneFooter};
use stratum_model::Entry;

use super::{Hit, Part, Reader, Result};
use crate::{
    retry_check::unreadable,
    row_finder::{
        as_sent::Purged,
        wanted::{Key, Wanted},
    },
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
            keys.retain(|key| stored.binary_search_by_key(key, |it| it.key).is_ok());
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

    /// Those of a `hit`.
    pub async fn tombstones_of(&self, hit: &Hit) -> Result<Vec<Purged>> {
        let stored = self.tombstones(&hit.file, hit.group).await?;
        let found = stored
            .iter()
            .filter(|it| hit.keys.binary_search(&it.key).is_ok());
        Ok(found.copied().collect())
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
    async fn tombstones(&self, file: &Arc<Entry>, number: usize) -> Result<Arc<Vec<Purged>>> {
        let footer = self.footer_of_tombstones(file).await?;
        let block = &footer.blocks[number];
        let key = Key::of(&block.service);
        let load = move |fetched: Vec<Bytes>| {
            let mut marks = fetched.get(1).into_iter().flat_map(|it| it.as_chunks().0);
            let mut all = Vec::from_iter(TombstoneBlock::decode(&fetched[0]).map(|it| Purged {
                key: key(it.time),
                fingerprint: Fingerprint::from_bytes(it.identity),
                content: it.content,
                mark: marks.next().copied().and_then(SentMark::from_bytes),
            }));
            all.sort_unstable_by_key(|it| it.key);
            Ok((size_of_val(&all[..]), all))
        };
        let part = Part::Tombstones(number);
        (self.cached(&file.object, part, block.extents().collect(), load)).await
    }
}
