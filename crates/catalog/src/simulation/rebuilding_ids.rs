//! What `rebuilding` checks of ids. A rebuild must know every id that was committed with a file and
//! has not expired, or a retry would be doubled. And it must know none whose rows it lacks, or a
//! retry would be lost.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use stratum_dedup::{
    Id, IdIndex, IdKind, Identity, Ids, Item, Manifest, Pack, SegmentName, SegmentStore,
    Unavailable,
};
use stratum_model::{Nanos, Version};

use super::{oracle::Row, universe::Universe};
use crate::{leader::rows, state::Head, world::Batch};

type Key = (IdKind, Id);

#[derive(Default)]
pub struct IdEvidence {
    /// How often the committed ids or the segments have changed.
    pub changes: u64,
    /// With the time of the newest row under each.
    committed: HashMap<Key, Nanos>,
    /// Of those, the ones that a look-up in the rebuilt list of segments does not find.
    unarchived: HashSet<Key>,
    /// A commit without a file has named these, and may be the one that stored them.
    without_file: HashSet<Key>,
    /// The rows that every try had under an id, each with the earliest time that it was given.
    rows: HashMap<Key, Vec<Row>>,
}

fn newest_row((id, receipt): Item) -> Nanos {
    receipt.map_or(id.coarse_time_end(), |it| it.newest_row)
}

impl IdEvidence {
    pub fn will_commit(&mut self, requests: &[(Identity, Vec<Row>)], new: &Ids, has_file: bool) {
        self.without_file.extend(new.iter().filter(|_| !has_file));
        for (identity, rows) in requests {
            let own = identity
                .request
                .map(|id| ((IdKind::Request, id), &rows[..]));
            let parts = identity.parts.iter().map(|part| {
                (
                    (part.kind, part.id),
                    &rows[part.rows.start as usize..part.rows.end as usize],
                )
            });
            for (key, rows) in parts.chain(own) {
                let common = self.rows.entry(key).or_insert_with(|| rows.to_vec());
                common.retain_mut(|row| {
                    let again = rows.iter().find(|it| it.event == row.event);
                    again.map(|it| row.time = row.time.min(it.time)).is_some()
                });
            }
        }
    }

    pub fn became_durable(&mut self, batch: &Batch, head: &Head) {
        let Some(Some(pack)) = batch.get(&rows::id_pack_key(head.version)) else {
            return;
        };
        let Pack { ids, .. } = rows::decode(pack).unwrap();
        for kind in IdKind::ALL {
            for item @ (id, _) in ids[kind].iter() {
                self.committed.insert((kind, id), newest_row(item));
                self.unarchived.insert((kind, id));
            }
        }
        self.changes += 1;
    }

    /// `rebuilt` are the ids that a rebuild takes from elsewhere than the segments.
    pub fn check(
        &self,
        rebuilt: &[Ids],
        dropped_before: Nanos,
        is_accounted_for: impl Fn(u64) -> bool,
    ) {
        let mut known = ahash::AHashSet::new();
        for (ids, kind) in itertools::iproduct!(rebuilt, IdKind::ALL) {
            let items = ids[kind].iter();
            let items = items.filter(|it| newest_row(*it) >= dropped_before);
            known.extend(items.map(|(id, _)| (kind, id)));
        }
        for key in self.unarchived.iter().filter(|key| !known.contains(key)) {
            let has_expired = self.committed[key] < dropped_before;
            let is_excused = has_expired || self.without_file.contains(key);
            assert!(is_excused, "a rebuild would forget {key:?}");
        }
        for key in known.iter().filter(|key| !self.committed.contains_key(key)) {
            let is_there = |row: &Row| row.time < dropped_before || is_accounted_for(row.event);
            assert!(
                self.rows[key].iter().all(is_there),
                "a rebuild would know {key:?}, and lack its rows"
            );
        }
    }

    fn look_up(&mut self, segments: Segments) {
        let (segments, mut wanted) = (Arc::new(segments), Ids::default());
        let rebuilt = Manifest::rebuild(&*segments, Version(0));
        let (manifest, damaged) = at_once(rebuilt);
        assert_eq!(damaged, []);
        let index = IdIndex::new(segments, usize::MAX);
        index.restore(manifest);
        for kind in IdKind::ALL {
            let ids = self.committed.keys().filter(|key| key.0 == kind);
            wanted[kind] = ids.map(|&(_, id)| (id, None)).collect();
        }
        let found = at_once(index.find(&wanted, Nanos::MIN));
        let is_archived = |(kind, id): Key, committed: &Nanos| {
            let item = found[kind].get(id);
            item.is_some_and(|item| newest_row(item) >= *committed)
        };
        let unarchived = self.committed.iter().filter(|it| !is_archived(*it.0, it.1));
        self.unarchived = unarchived.map(|(key, _)| *key).collect();
        self.changes += 1;
    }
}

fn at_once<T>(read: impl Future<Output = Result<T, Unavailable>>) -> T {
    let read = tokio::task::unconstrained(read);
    let mut read = std::pin::pin!(read);
    // Combinators yield now and then, though nothing here waits.
    std::iter::repeat_with(|| read.as_mut().now_or_never())
        .flatten()
        .next()
        .unwrap()
        .unwrap()
}

/// One was written or deleted, and these are all that there are now.
pub fn saw_segments(universe: &Universe, segments: &BTreeMap<SegmentName, Bytes>) {
    if universe.is_judged() {
        let segments = Segments(segments.clone());
        universe.oracle.lock().evidence.ids.look_up(segments);
        universe.check_rebuild();
    }
}

pub fn with_lengths(segments: &BTreeMap<SegmentName, Bytes>) -> Vec<(SegmentName, u64)> {
    let segments = segments.iter();
    segments
        .map(|(name, bytes)| (*name, bytes.len() as u64))
        .collect()
}

/// The folder `ids/` at one moment, read with no delay or fault.
struct Segments(BTreeMap<SegmentName, Bytes>);

#[async_trait]
impl SegmentStore for Segments {
    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unavailable> {
        Ok(Some(
            self.0[&name].slice(range.start as usize..range.end as usize),
        ))
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        Ok(with_lengths(&self.0))
    }

    async fn put(&self, _: SegmentName, _: Bytes) -> Result<(), Unavailable> {
        unreachable!("a rebuild only reads")
    }

    async fn delete(&self, _: &[SegmentName]) -> Result<(), Unavailable> {
        unreachable!("a rebuild only reads")
    }
}
