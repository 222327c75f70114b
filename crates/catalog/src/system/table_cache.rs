//! What the leader keeps in memory of SlateDB's tables.
//!
//! A table is flushed every few seconds and merged away soon after. SlateDB caches all of each, and
//! leaves it there until room runs out, so a leader would grow for days on tables that no longer
//! exist. Here the caches follow the live ones.

use std::{collections::HashMap, sync::Arc};

use slatedb::{
    BlockCachePolicy, CacheTarget, Db, DbCacheManagerOps,
    db_cache::{CachedEntry, DbCache, SplitCache, foyer::FoyerCache},
};

use crate::leader::rows;

const BLOCKS_BYTES: usize = 32 << 20;
const FILTERS_BYTES: usize = 32 << 20;
/// About what foyer and SlateDB spend on an entry, which is many times the filter or index of a
/// small table.
const ENTRY_OVERHEAD_BYTES: usize = 512;

pub fn new() -> Arc<dyn DbCache> {
    let of_size = |bytes| {
        let weigh = |_: &_, entry: &CachedEntry| entry.size() + ENTRY_OVERHEAD_BYTES;
        let cache = foyer::CacheBuilder::new(bytes)
            .with_shards(1)
            .with_weighter(weigh)
            .build();
        Some(Arc::new(FoyerCache::new_with_cache(cache)) as Arc<dyn DbCache>)
    };
    let (blocks, filters) = (of_size(BLOCKS_BYTES), of_size(FILTERS_BYTES));
    Arc::new(
        SplitCache::new()
            .with_block_cache(blocks)
            .with_meta_cache(filters)
            .build(),
    )
}

/// Entries and ids are most of what is flushed, and only the next leader reads them.
pub fn policy() -> BlockCachePolicy {
    let targets = [
        CacheTarget::data(rows::FIRST_LOOKED_UP_KEY..),
        CacheTarget::Index,
        CacheTarget::Filters,
    ];
    BlockCachePolicy::default().with_flush_targets(&targets)
}

/// Runs until it is dropped. What it misses is still pushed out once a cache is full.
pub async fn evict_merged(db: Db) {
    let (mut statuses, mut seen, mut known) = (db.subscribe(), None, HashMap::new());
    loop {
        let news = statuses
            .wait_for(|status| Some(status.current_manifest.id()) != seen)
            .await;
        let Ok(manifest) = news.map(|status| status.current_manifest.clone()) else {
            return;
        };
        seen = Some(manifest.id());
        let live: HashMap<_, _> = manifest
            .all_sst_views()
            .map(|view| (view.sst.id, view.sst.clone()))
            .collect();
        for (_, merged) in known.iter().filter(|(id, _)| !live.contains_key(id)) {
            db.evict_cached_sst(merged, &CacheTarget::all()).await.ok();
        }
        known = live;
    }
}
