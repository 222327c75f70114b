//! Divides the ids among several indexes, by their hashes.
//!
//! All shards keep their segments in the same folders, and some bits of a segment's name tell whose
//! it is. So a backup or a recovery sees one set of objects, and each index sees only its own.
//!
//! Both rules are part of the stored format.

use std::{ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Id, IdKind, IdSet, Ids, Known, SegmentName, SegmentStore, Unavailable};

/// Above the counter in a segment's `unique`, and below its tag.
const NAME_SHIFT: u32 = 32;

/// One of a store's shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard {
    pub number: usize,
    pub count: usize,
}

impl Shard {
    /// A set of shards fits in a word.
    pub const COUNT_MAX: usize = 64;

    pub fn all(count: usize) -> impl Iterator<Item = Self> + Clone {
        (0..count).map(move |number| Self { number, count })
    }

    /// The part of `ids` that each of `count` shards has.
    pub fn split(ids: &Arc<Ids>, count: usize) -> Vec<Arc<Ids>> {
        if count == 1 {
            return vec![ids.clone()];
        }
        let split = |set: &IdSet| set.partition(count, |id| number_of(id, count));
        let mut parts = vec![Ids::default(); count];
        for kind in IdKind::ALL {
            for (part, set) in parts.iter_mut().zip(split(&ids[kind])) {
                part[kind] = set;
            }
        }
        for (part, set) in parts.iter_mut().zip(ids.lasting.iter().flat_map(split)) {
            part.lasting = Some(set);
        }
        parts.into_iter().map(Arc::new).collect()
    }

    pub fn part_of(self, ids: &Arc<Ids>) -> Arc<Ids> {
        Self::split(ids, self.count).swap_remove(self.number)
    }

    /// Marks the `unique` of a segment's name, and the two billion that follow it, as this shard's.
    pub fn mark(self, unique: u64) -> u64 {
        let cleared = (2 * Self::COUNT_MAX as u64 - 1) << (NAME_SHIFT - 1);
        unique & !cleared | (self.number as u64) << NAME_SHIFT
    }

    pub fn has_segment(self, name: SegmentName) -> bool {
        (name.unique >> NAME_SHIFT) as usize % Self::COUNT_MAX % self.count == self.number
    }

    /// The `store`, with listings that show only this shard's objects. An index deletes any other that it finds.
    pub fn view_of(self, store: Arc<dyn SegmentStore>) -> Arc<dyn SegmentStore> {
        let view = |is_of_copies, copies| View {
            shard: self,
            store: store.clone(),
            is_of_copies,
            copies,
        };
        let copies = store.copies().map(|_| Box::new(view(true, None)));
        Arc::new(view(false, copies))
    }
}

/// Independent of the bits by which `holds` takes its sample.
fn number_of(id: Id, count: usize) -> usize {
    let mixed = ((id.hash >> 64) as u64 ^ id.hash as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (((mixed >> 32) * count as u64) >> 32) as usize
}

impl Known {
    /// The answers of two shards, as one.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self {
            stored: self.stored.merged(&other.stored),
            held: self.held.merged(&other.held),
            horizon: self.horizon.join(other.horizon),
        }
    }
}

struct View {
    shard: Shard,
    store: Arc<dyn SegmentStore>,
    is_of_copies: bool,
    copies: Option<Box<Self>>,
}

impl View {
    fn folder(&self) -> &dyn SegmentStore {
        let copies = self.store.copies().filter(|_| self.is_of_copies);
        copies.unwrap_or(&*self.store)
    }
}

#[async_trait]
impl SegmentStore for View {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<(), Unavailable> {
        self.folder().put(name, bytes).await
    }

    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unavailable> {
        self.folder().get(name, range).await
    }

    async fn check_no_stand_in(&self) -> Result<(), Unavailable> {
        self.folder().check_no_stand_in().await
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let mut objects = self.folder().list().await?;
        objects.retain(|it| self.shard.has_segment(it.0));
        Ok(objects)
    }

    async fn list_after(
        &self,
        mut after: Option<SegmentName>,
        limit: usize,
    ) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let mut own = Vec::new();
        loop {
            let page = self.folder().list_after(after, limit).await?;
            own.extend(page.iter().filter(|it| self.shard.has_segment(it.0)));
            if page.len() < limit || own.len() >= limit {
                own.truncate(limit);
                return Ok(own);
            }
            after = page.last().map(|it| it.0);
        }
    }

    async fn delete(&self, names: &[SegmentName]) -> Result<(), Unavailable> {
        self.folder().delete(names).await
    }

    fn copies(&self) -> Option<&dyn SegmentStore> {
        self.copies.as_deref().map(|copies| copies as _)
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::Version;

    use super::*;

    #[test]
    fn each_id_is_in_one_shard_with_its_family() {
        let set = |step| {
            IdSet::from_ids((0..3000).step_by(step).map(|hash| Id {
                time: hash as i64 % 7,
                hash,
            }))
        };
        let mut ids = Ids::from_fn(|_| set(1));
        ids.lasting = Some(set(5));
        let parts = Shard::split(&Arc::new(ids), 3);
        for kind in IdKind::ALL {
            assert!(IdSet::union(parts.iter().map(|it| &it[kind])).eq(set(1).iter()));
            assert!(parts.iter().all(|it| it[kind].len().abs_diff(1000) < 50));
        }
        for part in parts {
            let expected = IdSet::from_iter(part[IdKind::Record].matching(&set(5)));
            assert_eq!(part.lasting, Some(expected));
        }
    }

    #[test]
    fn the_shard_of_an_id_never_changes() {
        let numbers = [1, 2, 3, 1 << 64].map(|hash| number_of(Id { time: 0, hash }, 10));
        assert_eq!(numbers, [6, 2, 8, 6]);
    }

    #[test]
    fn a_marked_name_is_only_its_shards() {
        for (shard, unique) in itertools::iproduct!(Shard::all(5), [0, u64::MAX]) {
            let (began, unique) = (Version(0), shard.mark(unique) + 2_000_000_000);
            let owners = Shard::all(5).filter(|it| it.has_segment(SegmentName { began, unique }));
            assert_eq!(Vec::from_iter(owners), [shard]);
        }
    }
}
