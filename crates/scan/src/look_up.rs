//! Finds keys in the id index: one round of reads, in all of its objects at once.

mod in_object;

use std::{collections::HashMap, sync::Arc};

use futures::{StreamExt, stream};
use stratum_format::{Key, KeyClass};
use stratum_model::{Entry, Kind, TimeRanges};
use stratum_plan::Postings;

use self::in_object::in_object;
use crate::{Result, Scan};

const OBJECTS_AT_ONCE_MAX: usize = 1024;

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

/// `keys` are in order. With the look-ups that run beside it, there are so many entries `in_all`.
pub(crate) async fn look_up(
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
    let mut outcomes = stream::iter(entries)
        .map(search)
        .buffer_unordered(at_once)
        .boxed();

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
    Ok(Found {
        postings: hits
            .into_iter()
            .map(|(key, postings)| (key, Postings::of(postings)))
            .collect(),
        blind,
    })
}
