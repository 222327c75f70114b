//! Finds our columns among a file's Parquet leaves, by the paths that its footer lists.
//!
//! Nothing depends on a leaf's position, so releases may differ in their columns. One that a file
//! lacks reads as NULL, and one that this release does not know is passed over.

use std::sync::Arc;

use stratum_model::Signal;

use crate::{AttributeMap, Fixed, names::Names};

/// Ends the name of the column that has the nanoseconds of a time.
pub(super) const NANOS_SUFFIX: &str = "_nanos";

/// A leaf's position in its file's schema.
pub(super) type Leaf = u16;

#[derive(Clone, Debug)]
pub(super) struct Layout {
    pub signal: Signal,
    /// By `Fixed`: its leaf, and for a time that of its nanoseconds.
    fixed: [[Option<Leaf>; 2]; Fixed::COUNT],
    maps: [MapLeaves; 2],
}

/// The leaves of one attribute map's Variant.
#[derive(Clone, Debug, Default)]
pub(super) struct MapLeaves {
    pub metadata: Option<Leaf>,
    pub residual: Option<Leaf>,
    /// In the byte order of the keys.
    pub shredded: Vec<(Arc<str>, Leaf)>,
}

impl Layout {
    pub fn new(signal: Signal, paths: &Names) -> Self {
        let (mut fixed, mut maps) = ([[None; 2]; _], <[MapLeaves; 2]>::default());
        for (leaf, path) in (0..Leaf::MAX).zip(paths.iter()) {
            let Some((top, below)) = path.split_once('.') else {
                let time = path.strip_suffix(NANOS_SUFFIX);
                let is_it = |column: &&Fixed| column.name() == time.unwrap_or(path);
                if let Some(&column) = Fixed::of(signal).iter().find(is_it) {
                    fixed[column as usize][usize::from(time.is_some())] = Some(leaf);
                }
                continue;
            };
            if let Some(map) = AttributeMap::ALL.into_iter().find(|map| map.name() == top) {
                maps[map as usize].add(below, leaf);
            }
        }
        maps.iter_mut().for_each(|map| map.shredded.sort());
        Self {
            signal,
            fixed,
            maps,
        }
    }

    pub fn fixed(&self, column: Fixed) -> Option<Leaf> {
        self.fixed[column as usize][0]
    }

    pub fn nanos(&self, time: Fixed) -> Option<Leaf> {
        self.fixed[time as usize][1]
    }

    pub fn map(&self, map: AttributeMap) -> &MapLeaves {
        &self.maps[map as usize]
    }

    /// The position of `key` among the map's shredded keys.
    pub fn slot(&self, map: AttributeMap, key: &str) -> Option<usize> {
        let shredded = &self.map(map).shredded;
        shredded.binary_search_by(|other| (*other.0).cmp(key)).ok()
    }

    pub fn shredded(&self, map: AttributeMap, key: &str) -> Option<Leaf> {
        Some(self.map(map).shredded[self.slot(map, key)?].1)
    }

    /// Every leaf that this release knows.
    pub fn leaves(&self) -> impl Iterator<Item = Leaf> {
        let of_maps = self.maps.iter().flat_map(|map| {
            let shredded = map.shredded.iter().map(|(_, leaf)| Some(*leaf));
            [map.metadata, map.residual].into_iter().chain(shredded)
        });
        self.fixed.into_iter().flatten().chain(of_maps).flatten()
    }
}

impl MapLeaves {
    fn add(&mut self, path: &str, leaf: Leaf) {
        match path {
            "metadata" => self.metadata = Some(leaf),
            "value" => self.residual = Some(leaf),
            _ => {
                let key = path.strip_prefix("typed_value.");
                let key = key.and_then(|key| key.strip_suffix(".typed_value"));
                self.shredded.extend(key.map(|key| (key.into(), leaf)));
            }
        }
    }
}
