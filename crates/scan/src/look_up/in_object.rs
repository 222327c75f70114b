//! Finds keys in one index object.
//!
//! A thin day has a few large indexes, whose footers and filters are kept. A dense one has thousands of
//! parts, each seldom asked twice, and those are probed without their footers (`probes`).

use futures::future::{OptionFuture, try_join_all};
use itertools::Itertools;
use stratum_format::{Bloom, IndexHit, Key, KeyClass};
use stratum_model::Entry;

use super::probes::{is_probed, probe};
use crate::{Result, Scan};

/// For fewer traces, their blocks are less to read than an object's filter.
const FILTERED_TRACES_MIN: usize = 3;
/// A block takes microseconds. Twenty traces have one in each of 700 objects, and must not queue for a core so often.
const BLOCKS_UNDER_PERMIT_MIN: usize = 32;

/// Those of `keys` that the index can have.
pub(super) fn keys_in(index: &Entry, keys: &[Key]) -> Vec<Key> {
    let keys = keys.iter().copied();
    Vec::from_iter(keys.filter(|key| index.part.contains(key.position())))
}

/// `keys` are in order.
pub(super) async fn in_object(scan: &Scan, index: &Entry, keys: &[Key]) -> Result<Vec<IndexHit>> {
    let keys = keys_in(index, keys);
    if is_probed(index, &keys) {
        let probes = try_join_all(keys.iter().map(|&key| probe(scan, index, key))).await?;
        if let Some(found) = probes.into_iter().collect::<Option<Vec<_>>>() {
            return Ok(found.iter().flat_map(|it| &it.0).cloned().collect());
        }
    }
    Box::pin(by_footer(scan, index, keys)).await
}

async fn by_footer(scan: &Scan, index: &Entry, mut keys: Vec<Key>) -> Result<Vec<IndexHit>> {
    let (query, footers) = (&scan.query, &scan.query.resources.footers);
    let footer = footers.index(index, &query.reads).await?;
    let is_trace = |key: &Key| key.class() == KeyClass::Trace;
    if let Some(extent) = footer.trace_filter() {
        let filter = match keys.iter().copied().filter(is_trace).count() {
            ..FILTERED_TRACES_MIN => footers.held::<Bloom>(index),
            _ => Some(footers.bloom(index, extent, &query.reads).await?),
        };
        keys.retain(|key| !is_trace(key) || filter.as_ref().is_none_or(|it| it.may_contain(*key)));
    }

    let blocks = Vec::from_iter(keys.iter().filter_map(|&key| footer.block_of(key)).dedup());
    let extents = Vec::from_iter(blocks.iter().map(|block| block.extent));
    scan.counters.index_blocks_read.add(blocks.len());
    let store = &query.resources.store;
    let fetched = store.read(&index.object, &extents, &query.reads).await?;
    let (mut found, is_much) = (Vec::new(), blocks.len() >= BLOCKS_UNDER_PERMIT_MIN);
    for (block, bytes) in blocks.into_iter().zip(fetched) {
        let _permit = OptionFuture::from(is_much.then(|| query.cpu_permit())).await;
        found.append(&mut footer.services().find(index, block, &bytes, &keys)?);
    }
    Ok(found)
}
