//! Keeps two commits from storing one id, with no lock on it (optimistic concurrency control).
//!
//! 1. A commit looks its ids up beside all the others, which may take a read of the bucket. It gets
//!    a [`Lookup`], which follows the packs that are published from then on.
//! 2. When the commit is decided, its ids are compared with those packs, usually one or two, and
//!    with the [`NextPack`], of the commits that were accepted before it in the same version.
//!
//! Both comparisons are of sorted sets in memory. They hold up every other commit, so they must
//! stay that cheap: journal/overload.md tells what a lock for each id did.

use std::sync::{Arc, OnceLock};

use stratum_model::Version;

use super::memtable::Memtable;
use crate::{Cutoff, IdKind, Ids};

/// What is known of a commit's ids before it is decided.
pub struct Lookup {
    /// Whether any id was stored, other than with the receipt that the commit revises.
    pub(super) found_any: bool,
    pub(super) later: Arc<PackList>,
    /// Covers the ids that it has had to do without.
    pub(super) lost: Cutoff,
}

impl Lookup {
    /// For a commit whose sender asked about its ids after `version`, and then searched stored rows. Ids
    /// that were stored and lost since count as found, so that it does both again.
    #[must_use]
    pub fn asked_after(mut self, version: Version) -> Self {
        self.found_any |= self.lost.may_be_since(version);
        self
    }

    /// Whether any of `ids`, which must be those that were looked up, is stored once `next` is.
    pub fn has_stored(&self, ids: &Ids, next: &NextPack) -> bool {
        let mut later = std::iter::successors(self.later.0.get(), |(_, rest)| rest.0.get());
        let meets = |kind: IdKind, set| ids[kind].intersects(set);
        self.found_any
            || later.any(|(pack, _)| IdKind::ALL.into_iter().any(|kind| meets(kind, &pack[kind])))
            || IdKind::ALL
                .into_iter()
                .any(|kind| next.0.sets(kind).any(|set| meets(kind, set)))
    }
}

/// The ids of the commits that have been accepted into the next version.
#[derive(Default)]
pub struct NextPack(pub(super) Memtable);

impl NextPack {
    pub fn add(&mut self, ids: &Ids) {
        self.0.insert(ids.clone());
    }
}

/// The packs from some version on. The index has the empty end of the list, and a look-up the place
/// where that was when it began. So a pack is freed once no look-up is older.
#[derive(Default)]
pub(super) struct PackList(OnceLock<(Ids, Arc<PackList>)>);

impl PackList {
    /// Moves `end` on.
    pub fn append(end: &mut Arc<Self>, pack: Ids) {
        *end = end.0.get_or_init(|| (pack, Arc::default())).1.clone();
    }
}

impl Drop for PackList {
    /// Without recursion, which a stalled look-up could make deep.
    fn drop(&mut self) {
        let mut next = self.0.take();
        while let Some((_, rest)) = next {
            next = Arc::into_inner(rest).and_then(|mut rest| rest.0.take());
        }
    }
}
