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
    Id, IdIndex, IdKind, Identity, Ids, Item, Known, Manifest, Pack, SegmentName, SegmentStore,
    Shard, Unavailable,
};
use stratum_model::{Nanos, Version};

use super::{
    rebuilding::Evidence,
    row::Row,
    universe::{Stored, Universe},
};
use crate::{image::Image, leader::rows, state::Head};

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

pub fn newest_row((id, receipt): Item) -> Nanos {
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

    pub fn became_durable(&mut self, ids: &Ids) {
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
            assert!(
                self.has_rows_of(*key, dropped_before, &is_accounted_for),
                "a rebuild would know {key:?}, and lack its rows"
            );
        }
    }

    /// Whether each event under an id has expired, or `is_there`.
    pub fn has_rows_of(
        &self,
        id: Key,
        dropped_before: Nanos,
        is_there: impl Fn(u64) -> bool,
    ) -> bool {
        (self.rows[&id].iter()).all(|row| row.time < dropped_before || is_there(row.event))
    }

    fn all_committed(&self) -> Ids {
        Ids::from_fn(|kind| {
            let ids = self.committed.keys().filter(|key| key.0 == kind);
            ids.map(|&(_, id)| (id, None)).collect()
        })
    }

    fn look_up(&mut self, segments: Segments) {
        let segments = Arc::new(segments);
        let rebuilt = Manifest::rebuild(&*segments, Version(0));
        let (manifest, damaged) = at_once(rebuilt).unwrap();
        assert_eq!(damaged, []);
        let index = IdIndex::new(segments, usize::MAX);
        index.restore(manifest);
        let found = at_once(index.find(&self.all_committed(), Nanos::MIN)).unwrap();
        let is_archived = |(kind, id): Key, committed: &Nanos| {
            let item = found[kind].get(id);
            item.is_some_and(|item| newest_row(item) >= *committed)
        };
        let unarchived = self.committed.iter().filter(|it| !is_archived(*it.0, it.1));
        self.unarchived = unarchived.map(|(key, _)| *key).collect();
        self.changes += 1;
    }
}

pub fn at_once<T>(read: impl Future<Output = T>) -> T {
    let read = tokio::task::unconstrained(read);
    let mut read = std::pin::pin!(read);
    // Combinators yield now and then, though nothing here waits.
    std::iter::repeat_with(|| read.as_mut().now_or_never())
        .flatten()
        .next()
        .unwrap()
}

/// One was written or deleted, and these are all that there are now.
pub fn saw_segments(universe: &Universe, segments: &BTreeMap<SegmentName, Bytes>) {
    if universe.checks_rebuilds() {
        let segments = Segments(segments.clone());
        universe.oracle.lock().evidence.ids.look_up(segments);
        universe.check_rebuild();
    }
}

/// The index of each shard, as new registrars would have them.
pub struct Indexes(Vec<(Shard, IdIndex)>);

impl Indexes {
    /// Without the id log.
    fn archived(stored: &Stored) -> Self {
        let segments = Arc::new(Segments(stored.id_segments.clone()));
        let manifest = |key| Some(rows::decode::<Manifest>(stored.metadata_db.get(&key)?).unwrap());
        let first = manifest(rows::ID_MANIFEST_KEY).unwrap_or_default();
        let open = |shard| {
            let index = IdIndex::new(segments.clone(), usize::MAX);
            index.restore(
                manifest(rows::id_manifest_key(shard)).unwrap_or_else(|| first.of_shard(shard)),
            );
            (shard, index)
        };
        Self(Shard::all(stored.id_shards).map(open).collect())
    }

    /// Those of a backup, as it is stored.
    pub fn of_image(stored: &Stored, image: &Image) -> Self {
        let index = IdIndex::new(Arc::new(Segments(stored.id_segments.clone())), usize::MAX);
        index.restore(image.segments.clone());
        image.packs.iter().for_each(|it| index.add(it.clone()));
        Self(vec![(
            Shard {
                number: 0,
                count: 1,
            },
            index,
        )])
    }

    pub fn answer(&self, ids: &Ids, dropped_before: Nanos) -> Result<Known, Unavailable> {
        let parts = Shard::split(&Arc::new(ids.clone()), self.0.len());
        let mut known = Known::default();
        for ((_, index), ids) in self.0.iter().zip(parts) {
            known = known.join(at_once(index.answer(&ids, dropped_before))?);
        }
        Ok(known)
    }
}

/// The segments and lists beneath the metadata DB's manifest.
pub fn listed_objects(stored: &Stored) -> Vec<SegmentName> {
    let indexes = Indexes::archived(stored).0.into_iter();
    indexes
        .flat_map(|it| at_once(it.1.objects()).unwrap())
        .collect()
}

/// Those of them that are lists, and are not lost.
pub fn lists(stored: &Stored) -> Vec<SegmentName> {
    let all = Segments(stored.id_segments.clone());
    let (rebuilt, _) = at_once(Manifest::rebuild(&all, Version(0))).unwrap();
    let segments = HashSet::<_>::from_iter(rebuilt.names());
    let mut listed = listed_objects(stored);
    listed.retain(|name| all.0.contains_key(name) && !segments.contains(name));
    listed
}

/// The metadata DB's head, and the ids that a new leader would have.
pub fn load_ids(stored: &Stored, evidence: &Evidence) -> Option<(Head, Indexes)> {
    let head: Head = rows::decode(stored.metadata_db.get(&rows::HEAD_KEY)?).unwrap();
    let indexes = Indexes::archived(stored);
    for (shard, index) in &indexes.0 {
        let first = Version(index.manifest().archived_through.0 + 1);
        let packs = rows::id_pack_key(first)..=rows::id_pack_key(head.version.max(first));
        for (_, pack) in stored.metadata_db.range(packs) {
            let Pack { version, ids } = evidence.pack_of(pack);
            let ids = Arc::unwrap_or_clone(shard.part_of(&Arc::new(ids)));
            index.add(Pack { version, ids });
        }
    }
    Some((head, indexes))
}

/// A new leader must find every id that was committed and has not expired. Returns false if it could
/// not look them all up, since a list is lost.
pub fn check_metadata_db(universe: &Universe) -> bool {
    let stored = &*universe.stored.lock();
    let Some((head, index)) = load_ids(stored, &universe.oracle.lock().evidence) else {
        return true;
    };
    let evidence = &universe.oracle.lock().evidence.ids;
    let dropped_before = head.timeline.dropped_before();
    let Ok(Known { stored: found, .. }) = index.answer(&evidence.all_committed(), dropped_before)
    else {
        return false;
    };
    for (&(kind, id), &newest_row) in &evidence.committed {
        let is_found = newest_row < dropped_before || found[kind].contains(id);
        assert!(is_found, "a new leader would not find {kind:?} {id:?}");
    }
    true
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
        let object = self.0.get(&name);
        Ok(object.map(|it| it.slice(range.start as usize..range.end as usize)))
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
