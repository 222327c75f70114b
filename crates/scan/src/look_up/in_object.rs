//! Finds keys in one index object.
//!
//! A thin day has a few large indexes, whose footers and filters are kept. A dense one has thousands of
//! parts, each seldom asked twice, and those are probed without their footers. What a probe finds is kept,
//! since people open the traces that they have just searched for, and share them.

use std::sync::Arc;

use futures::future::{OptionFuture, try_join_all};
use itertools::Itertools;
use stratum_format::{Bloom, IndexHit, IndexServices, Key, KeyClass, Probed, ServicesDigest};
use stratum_model::{Digest, Entry};

use crate::{Result, Scan, Threshold, footer_cache::KEPT_PEERS_MAX};

/// For fewer traces, their blocks are less to read than an object's filter.
const FILTERED_TRACES_MIN: usize = 3;
/// A block takes microseconds. Twenty traces have one in each of 700 objects, and must not queue for a core so often.
const BLOCKS_UNDER_PERMIT_MIN: usize = 32;
/// For more keys, the footer and their blocks are less to read than their probes.
const PROBED_KEYS_MAX: Threshold = Threshold::new(4);

/// What a probe for one key found.
struct Hits(Vec<IndexHit>);

/// The names of services, for all of a tenant's indexes that have this digest.
struct Services(ServicesDigest, IndexServices);

/// `keys` are in order.
pub(super) async fn in_object(scan: &Scan, index: &Entry, keys: &[Key]) -> Result<Vec<IndexHit>> {
    let keys = keys.iter().copied();
    let keys = Vec::from_iter(keys.filter(|key| index.part.contains(key.position())));
    if index.part.peers() > KEPT_PEERS_MAX && keys.len() <= PROBED_KEYS_MAX.get() {
        let probes = try_join_all(keys.iter().map(|&key| probe(scan, index, key))).await?;
        if let Some(found) = probes.into_iter().collect::<Option<Vec<_>>>() {
            return Ok(found.iter().flat_map(|it| &it.0).cloned().collect());
        }
    }
    Box::pin(by_footer(scan, index, keys)).await
}

/// `None` if only the footer can tell.
async fn probe(scan: &Scan, index: &Entry, key: Key) -> Result<Option<Arc<Hits>>> {
    let (resources, reads, object) = (&scan.query.resources, &scan.query.reads, &index.object);
    let place = object.unique ^ u64::from(key);
    if let Some(hits) = resources.footers.held_under(place, |it| it == object) {
        return Ok(Some(hits));
    }
    let Some(range) = Probed::range(index, key) else {
        return Ok(None);
    };
    let around = resources.store.read_range(object, range, reads).await?;
    let Some(Probed {
        block,
        bytes,
        services,
    }) = Probed::find(index, key, &around)
    else {
        return Ok(None);
    };
    scan.counters.index_blocks_read.add(1);
    let bytes = match bytes {
        Some(bytes) => bytes,
        None => Box::pin(resources.store.read(object, &[block.extent], reads))
            .await?
            .remove(0),
    };
    let services = services_of(scan, index, services).await?;
    let hits = Arc::new(Hits(services.1.find(index, block, &bytes, &[key])?));
    let sizes = hits.0.iter().map(|it| size_of_val(it) + it.service.len());
    resources
        .footers
        .hold(place, object, hits.clone(), sizes.sum());
    Ok(Some(hits))
}

/// They are read even for a key that the index lacks. So a node's first look-up learns every day's, and the
/// later ones take one round.
async fn services_of(scan: &Scan, index: &Entry, digest: ServicesDigest) -> Result<Arc<Services>> {
    let (footers, tenant) = (&scan.query.resources.footers, &index.object.tenant);
    let place = u128::from_le_bytes(Digest::of((tenant, digest.0)).0) as u64;
    let held = footers.held_under::<Services>(place, |it| it.tenant == *tenant);
    if let Some(services) = held.filter(|it| it.0 == digest) {
        return Ok(services);
    }
    let footer = footers.index(index, &scan.query.reads).await?;
    let services = Arc::new(Services(
        footer.services().digest(),
        footer.services().clone(),
    ));
    footers.hold(
        place,
        &index.object,
        services.clone(),
        services.1.memory_bytes(),
    );
    Ok(services)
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
