//! Finds keys in the id index: one round of reads, in all of its objects at once.

mod in_object;
mod probes;

use std::{collections::HashMap, sync::Arc};

use futures::{FutureExt, StreamExt, stream};
use stratum_format::{Key, KeyClass};
use stratum_model::{Entry, Kind, Part, Signal, TimeRanges};
use stratum_plan::Postings;

pub use self::probes::{Hits, Probe};
use self::{
    in_object::{in_object, keys_in},
    probes::{is_probed, probe_on_peers},
};
use crate::{Execution, Result, Scan, Threshold};

const OBJECTS_AT_ONCE_MAX: usize = 1024;
/// An attribute with more is in hundreds of services, and so in nearly every file. Its postings would go with
/// each file that a page opens, and cost as much as its footer.
const PAGE_TRAIT_HITS_MAX: Threshold = Threshold::new(4096);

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

/// Reads the footers and filters that a look-up of many traces needs before it can read any block. That is
/// two rounds of GETs, which need not wait until the traces are known. The look-up will meet any error again.
pub async fn open_trace_filters(query: &Execution) {
    let (footers, reads) = (&query.resources.footers, &query.reads);
    let open = |index: Arc<Entry>| async move {
        if let Ok(footer) = footers.index(&index, reads).await
            && let Some(extent) = footer.trace_filter()
        {
            footers.bloom(&index, extent, reads).await.ok();
        }
    };
    // Few of the traces fall into any one part.
    let mut uncut = (query.snapshot).parts_at(&query.tenant, Signal::Spans, Kind::Index, &[0]);
    uncut.retain(|index| index.part == Part::WHOLE);
    (stream::iter(uncut).for_each_concurrent(OBJECTS_AT_ONCE_MAX, open)).await;
}

/// `keys` are in order. With the look-ups that run beside it, there are so many entries `in_all`.
///
/// Each has a task of its own, so that the rows of one day are read while the blocks of others are searched.
pub(crate) async fn look_up(
    scan: &Scan,
    keys: &[Key],
    entries: Vec<Arc<Entry>>,
    in_all: usize,
) -> Result<Found> {
    let (own, keys) = (scan.clone(), keys.to_vec());
    let search = async move { in_objects(&own, &keys, entries, in_all).await };
    scan.query.account.run(search).await
}

async fn in_objects(
    scan: &Scan,
    keys: &[Key],
    mut entries: Vec<Arc<Entry>>,
    in_all: usize,
) -> Result<Found> {
    let search = |entry: Arc<Entry>| async move { (in_object(scan, &entry, keys).await, entry) };
    let seeks_tokens = keys.iter().any(|key| key.class() == KeyClass::Id);
    let mut blind = Vec::new();
    for outdated in entries.extract_if(.., |it| seeks_tokens && !it.has_current_tokens()) {
        blind.push(outdated.times.clone());
        scan.query.resources.repairs.report_outdated(outdated);
    }
    let at_once = (OBJECTS_AT_ONCE_MAX * entries.len() / in_all.max(1)).max(1);
    let search_all = |all: Vec<_>| stream::iter(all).map(search).buffer_unordered(at_once);
    let probed = Vec::from_iter(entries.extract_if(.., |it| is_probed(it, &keys_in(it, keys))));
    let of_probed = async {
        probe_on_peers(scan, &probed, keys).await;
        search_all(probed.clone())
    };
    let mut outcomes = stream::select(search_all(entries), of_probed.flatten_stream()).boxed();

    let mut hits: HashMap<Key, Vec<_>> = keys.iter().map(|&key| (key, Vec::new())).collect();
    let mut unreached = Vec::new();
    while let Some((outcome, entry)) = outcomes.next().await {
        match outcome {
            Ok(found) => {
                scan.counters.index_hits.add(found.len());
                for hit in found {
                    hits.entry(hit.key)
                        .or_default()
                        .push((hit.service, hit.times));
                }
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
    let postings = |(key, hits): (Key, Vec<_>)| {
        let is_everywhere =
            key.class() == KeyClass::Trait && hits.len() > PAGE_TRAIT_HITS_MAX.get();
        match is_everywhere && scan.top.is_some() {
            true => (key, Postings::Anywhere),
            false => (key, Postings::of(hits)),
        }
    };
    let postings = hits.into_iter().map(postings).collect();
    Ok(Found { postings, blind })
}
