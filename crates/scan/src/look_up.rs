//! Finds keys in the id index: one round of reads, in all of its objects at once.

use std::{collections::HashMap, sync::Arc};

use futures::{StreamExt, future::OptionFuture, stream};
use itertools::Itertools;
use stratum_format::{Bloom, Key, KeyClass};
use stratum_model::{Entry, Kind, TimeRange, TimeRanges};
use stratum_plan::Postings;

use crate::Scan;
use crate::error::Result;

const OBJECTS_AT_ONCE_MAX: usize = 1024;
/// For fewer traces, their blocks are less to read than an object's filter.
const FILTERED_TRACES_MIN: usize = 3;
/// A block takes microseconds. Twenty traces have one in each of 700 objects, and must not queue for a core so often.
const BLOCKS_UNDER_PERMIT_MIN: usize = 32;

pub(crate) struct Found {
    pub postings: HashMap<Key, Postings>,
    /// The times of index objects that are damaged, or have ids as an older release cut them. Nothing is
    /// known of files that overlap them.
    pub blind: Vec<TimeRanges>,
}

/// The index objects that may have any of `keys`, which are in order, within the scan's times.
pub(crate) fn indexes_of(scan: &Scan, keys: &[Key]) -> Vec<Arc<Entry>> {
    let Scan { query, filter, .. } = scan;
    let positions = Vec::from_iter(keys.iter().map(|key| key.position()));
    let mut entries =
        (query.snapshot).parts_at(&query.tenant, filter.signal, Kind::Index, &positions);
    let bounds = filter.bounds();
    entries.retain(|entry| entry.times.overlaps(bounds));
    entries
}

/// `keys` are in order. It is one of so many look-ups that run `side_by_side`.
pub(crate) async fn look_up(
    scan: &Scan,
    keys: &[Key],
    mut entries: Vec<Arc<Entry>>,
    side_by_side: usize,
) -> Result<Found> {
    let search = |entry: Arc<Entry>| async move { (in_object(scan, &entry, keys).await, entry) };
    let seeks_tokens = keys.iter().any(|key| key.class() == KeyClass::Id);
    let mut blind = Vec::new();
    for outdated in entries.extract_if(.., |it| seeks_tokens && !it.has_current_tokens()) {
        blind.push(outdated.times.clone());
        scan.query.resources.repairs.report_outdated(outdated);
    }
    let mut outcomes = stream::iter(entries)
        .map(search)
        .buffer_unordered(OBJECTS_AT_ONCE_MAX.div_ceil(side_by_side))
        .boxed();

    let mut hits: HashMap<Key, Vec<_>> = keys.iter().map(|&key| (key, Vec::new())).collect();
    let mut unreached = Vec::new();
    while let Some((outcome, entry)) = outcomes.next().await {
        match outcome {
            Ok(found) => {
                scan.counters.index_hits.add(found.len());
                found.into_iter().for_each(|(key, service, times)| {
                    hits.entry(key).or_default().push((service, times))
                });
            }
            Err(error) => match error.excuse_damage() {
                Ok(()) => {
                    blind.push(entry.times.clone());
                    scan.query.resources.repairs.report(entry);
                }
                Err(error) => {
                    scan.query.tolerate(error)?;
                    unreached.push(entry);
                }
            },
        }
    }
    if !unreached.is_empty() {
        // A partial answer goes without whatever those would have found.
        let left = scan.entries(Kind::Data).filter(|file| {
            file.covered && (unreached.iter()).any(|it| it.times.overlaps(file.times.hull()))
        });
        scan.query.count_as_left(left.map(|file| file.rows).sum());
    }
    Ok(Found {
        postings: hits
            .into_iter()
            .map(|(key, postings)| (key, Postings::of(postings)))
            .collect(),
        blind,
    })
}

async fn in_object(
    scan: &Scan,
    entry: &Entry,
    keys: &[Key],
) -> Result<Vec<(Key, String, TimeRange)>> {
    let (query, footers) = (&scan.query, &scan.query.resources.footers);
    let mut keys: Vec<_> = keys
        .iter()
        .copied()
        .filter(|key| entry.part.contains(key.position()))
        .collect();
    let index = footers.index(entry, &query.reads).await?;
    let is_trace = |key: &Key| key.class() == KeyClass::Trace;
    if let Some(extent) = index.trace_filter() {
        let filter = match keys.iter().copied().filter(is_trace).count() {
            ..FILTERED_TRACES_MIN => footers.held::<Bloom>(entry),
            _ => Some(footers.bloom(entry, extent, &query.reads).await?),
        };
        keys.retain(|key| {
            !is_trace(key)
                || filter
                    .as_ref()
                    .is_none_or(|filter| filter.may_contain(*key))
        });
    }

    let blocks: Vec<_> = keys
        .iter()
        .filter_map(|&key| index.block_of(key))
        .dedup()
        .collect();
    let extents: Vec<_> = blocks.iter().map(|&block| index.extent(block)).collect();
    scan.counters.index_blocks_read.add(blocks.len());
    let fetched = query
        .resources
        .store
        .read(&entry.object, &extents, &query.reads)
        .await?;
    let mut found = Vec::new();
    let is_much = blocks.len() >= BLOCKS_UNDER_PERMIT_MIN;
    for (block, bytes) in blocks.into_iter().zip(fetched) {
        let _permit = OptionFuture::from(is_much.then(|| query.cpu_permit())).await;
        let hits = index.find(block, &bytes, &keys)?.into_iter();
        found.extend(hits.map(|hit| (hit.key, hit.service.to_owned(), hit.times)));
    }
    Ok(found)
}
