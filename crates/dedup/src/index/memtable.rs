//! The ids that are in the id log and not yet in a segment.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use stratum_model::Version;

use crate::{IdKind, IdSet, Ids};

/// Merging two sets holds up a commit, and for this many ids it takes a fraction of a millisecond.
const MERGED_IDS_MAX: usize = 64 << 10;

/// Clones share their sets, so a look-up takes one and needs no lock.
#[derive(Clone, Default)]
pub struct Memtable {
    pub lasting: Sets,
    pub short_lived: Sets,
    /// How many versions added to it.
    pub versions: usize,
    pub first_version: Version,
    pub last_version: Version,
    /// The uptime at which this leader first had any of them.
    pub since: Option<Duration>,
    /// Whether it has any legacy id of a block or a record.
    pub has_legacy_parts: bool,
}

impl Memtable {
    pub fn add(&mut self, version: Version, ids: Ids) {
        self.insert(ids);
        if self.versions == 0 {
            self.first_version = version;
        }
        self.versions += 1;
        self.last_version = version;
    }

    /// Counts no version.
    pub fn insert(&mut self, mut ids: Ids) {
        self.has_legacy_parts |= ids.gather_legacy_parts();
        for kind in IdKind::ALL {
            let [lasting, short_lived] = ids.take_families(kind);
            self.lasting.insert(kind, lasting);
            self.short_lived.insert(kind, short_lived);
        }
    }

    /// Whether `version`, or an earlier one, added to it.
    pub fn has_any_through(&self, version: Version) -> bool {
        self.versions > 0 && self.first_version <= version
    }

    pub fn into_ids(self) -> Ids {
        let (lasting, mut all) = (self.lasting.into_ids(), self.short_lived.into_ids());
        if all.is_empty() {
            return lasting;
        }
        for kind in IdKind::ALL
            .into_iter()
            .filter(|it| !lasting[*it].is_empty())
        {
            all[kind] = all[kind].merged(&lasting[kind]);
        }
        let parts = lasting.iter().filter(|it| it.0 != IdKind::Request);
        all.lasting = Some(IdSet::from_ids(parts.map(|it| it.1)));
        all
    }

    pub fn sets(&self, kind: IdKind) -> impl Iterator<Item = &IdSet> {
        self.lasting.of(kind).chain(self.short_lived.of(kind))
    }

    pub fn memory_bytes(&self) -> usize {
        let sets = IdKind::ALL.into_iter().flat_map(|kind| self.sets(kind));
        sets.map(IdSet::memory_bytes).sum()
    }
}

/// The ids of the commits of one version.
#[derive(Default)]
pub struct NextPack(Memtable);

impl NextPack {
    pub fn add(&mut self, ids: &Ids) {
        self.0.insert(ids.clone());
    }

    pub fn into_ids(self) -> Ids {
        self.0.into_ids()
    }
}

/// The ids of one family, by kind. Small sets are merged as they come, like the digits of a binary
/// counter, so they stay few.
#[derive(Clone, Default)]
pub struct Sets([Vec<Arc<IdSet>>; 3]);

impl Sets {
    pub fn of(&self, kind: IdKind) -> impl Iterator<Item = &IdSet> {
        self.0[kind as usize].iter().map(|set| &**set)
    }

    fn insert(&mut self, kind: IdKind, mut set: IdSet) {
        let sets = &mut self.0[kind as usize];
        while let Some(last) = sets
            .pop_if(|last| last.len() <= 2 * set.len() && last.len() + set.len() <= MERGED_IDS_MAX)
        {
            set = last.merged(&set);
        }
        sets.extend((!set.is_empty()).then(|| Arc::new(set)));
    }

    fn into_ids(mut self) -> Ids {
        Ids::from_fn(|kind| {
            let sets = self.0[kind as usize].drain(..).rev();
            let sets = sets.map(Arc::unwrap_or_clone);
            sets.tree_reduce(|a, b| a.merged(&b)).unwrap_or_default()
        })
    }
}
