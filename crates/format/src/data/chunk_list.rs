//! Where a row group's column chunks are.
//!
//! These lists are most of a footer, and most queries want few of a file's row groups and columns. So they
//! stay in the decompressed footer as they were stored, and a chunk is found by counting varints.
//!
//! Invariant: a list that turns out to be malformed never passes for one without values. Each of its leaves
//! then has a chunk that fails its checksum, so whoever reads the row group finds the file damaged.

use std::{iter::from_fn, sync::OnceLock};

use bytes::Bytes;
use stratum_model::Extent;
use stratum_wire::Value;

use super::layout::Leaf;

/// A Parquet file begins with a `P`, which has another checksum.
const UNREADABLE: Extent = Extent {
    offset: 0,
    length: 1,
    checksum: 0,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Chunk {
    pub leaf: Leaf,
    pub extent: Extent,
    pub has_dictionary: bool,
}

/// The chunks' leaves, offsets, lengths, checksums and flags of dictionaries, each as packed varints.
pub(super) type StoredLists = [Bytes; 5];

/// In the order of the leaves. One in which no row has a value has no chunk, which saves the read.
#[derive(Clone, Debug)]
pub(super) struct ChunkList {
    pub stored: StoredLists,
    is_sound: OnceLock<bool>,
}

impl ChunkList {
    pub fn of(chunks: &[Chunk]) -> Self {
        let mut lists = [const { Vec::new() }; 5];
        for chunk in chunks {
            chunk.leaf.put(&mut lists[0]);
            chunk.extent.offset.put(&mut lists[1]);
            chunk.extent.length.put(&mut lists[2]);
            chunk.extent.checksum.put(&mut lists[3]);
            chunk.has_dictionary.put(&mut lists[4]);
        }
        Self::restore(lists.map(Bytes::from))
    }

    pub fn restore(stored: StoredLists) -> Self {
        let is_sound = OnceLock::new();
        Self { stored, is_sound }
    }

    fn lists(&self) -> [&[u8]; 5] {
        self.stored.each_ref().map(|it| &it[..])
    }

    fn is_sound(&self) -> bool {
        *self.is_sound.get_or_init(|| {
            let (mut lists, mut last) = (self.lists(), None);
            while lists.iter().any(|it| !it.is_empty()) {
                match take_chunk(&mut lists).map(|it| it.leaf) {
                    leaf if leaf > last => last = leaf,
                    _ => return false,
                }
            }
            true
        })
    }

    /// `None` if it is malformed.
    pub fn all(&self) -> Option<impl Iterator<Item = Chunk>> {
        let mut lists = self.lists();
        (self.is_sound()).then(|| from_fn(move || take_chunk(&mut lists)))
    }

    pub fn get(&self, leaf: Leaf) -> Option<Chunk> {
        self.select([leaf]).next()
    }

    /// The chunks of these leaves, which are in order, by one pass over the lists.
    pub fn select(&self, leaves: impl IntoIterator<Item = Leaf>) -> impl Iterator<Item = Chunk> {
        let (mut lists, is_sound) = (self.lists(), self.is_sound());
        leaves.into_iter().filter_map(move |leaf| {
            if !is_sound {
                return Some(Chunk {
                    leaf,
                    extent: UNREADABLE,
                    has_dictionary: false,
                });
            }
            let mut left = lists[0];
            let mut stored = from_fn(|| take(&mut left)).enumerate();
            let (place, found) = stored.find(|it| it.1 >= u64::from(leaf))?;
            if place > 0 {
                lists = lists.map(|list| skip(list, place));
            }
            (found == u64::from(leaf)).then(|| take_chunk(&mut lists))?
        })
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let sound = self.all().into_iter().flatten().map(|it| it.extent);
        sound.chain((!self.is_sound()).then_some(UNREADABLE))
    }
}

fn take_chunk([leaves, offsets, lengths, checksums, flags]: &mut [&[u8]; 5]) -> Option<Chunk> {
    Some(Chunk {
        leaf: take(leaves)?.try_into().ok()?,
        extent: Extent {
            offset: take(offsets)?,
            length: take(lengths)?.try_into().ok()?,
            checksum: take(checksums)?.try_into().ok()?,
        },
        has_dictionary: take(flags)? != 0,
    })
}

/// What follows its first `count` varints. Each ends with the first byte whose top bit is clear.
fn skip(mut list: &[u8], mut count: usize) -> &[u8] {
    while let Some((word, rest)) = list.split_first_chunk()
        && let ends = (!u64::from_le_bytes(*word) & 0x8080_8080_8080_8080).count_ones() as usize
        && ends < count
    {
        (list, count) = (rest, count - ends);
    }
    while count > 0
        && let Some(&byte) = list.split_off_first()
    {
        count -= usize::from(byte < 128);
    }
    list
}

/// A varint of up to 56 bits, so that no extent's end overflows.
pub(super) fn take(list: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..56).step_by(7) {
        let &byte = list.split_off_first()?;
        number |= u64::from(byte & 127) << shift;
        if byte < 128 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn every_chunk_is_found_however_wide_the_numbers_before_it() {
        for seed in 0..500 {
            let random = &mut SmallRng::seed_from_u64(seed);
            let leaves = Vec::from_iter((0..200).filter(|_| random.random_bool(0.3)));
            let chunks = Vec::from_iter(leaves.into_iter().map(|leaf| {
                let [offset, length, checksum, flag] = [56, 32, 32, 1]
                    .map(|bits| random.random::<u64>() >> random.random_range(64 - bits..64));
                let (length, checksum) = (length as u32, checksum as u32);
                Chunk {
                    leaf,
                    extent: Extent {
                        offset,
                        length,
                        checksum,
                    },
                    has_dictionary: flag == 1,
                }
            }));
            let list = ChunkList::of(&chunks);
            assert_eq!(
                Vec::from_iter((0..200).filter_map(|it| list.get(it))),
                chunks
            );
            let thirds = chunks.iter().copied().filter(|it| it.leaf % 3 == 0);
            assert!(list.select((0..200).step_by(3)).eq(thirds), "{seed}");
            assert_eq!(Vec::from_iter(list.all().unwrap()), chunks);
        }
    }

    #[test]
    fn a_malformed_list_is_unreadable_and_not_empty() {
        let chunk = |leaf| Chunk {
            leaf,
            extent: Extent::of(u64::from(leaf) << 33, b"bytes"),
            has_dictionary: true,
        };
        let sound = ChunkList::of(&[chunk(1), chunk(300)]).stored;
        let extents = |lists| {
            [1, 2, 300].map({
                let list = ChunkList::restore(lists);
                move |leaf| list.get(leaf).map(|it| it.extent)
            })
        };
        let expected = [Some(chunk(1).extent), None, Some(chunk(300).extent)];
        assert_eq!(extents(sound.clone()), expected);

        let unsorted = ChunkList::of(&[chunk(300), chunk(1)]).stored;
        let cut = (0..5).map(|list| {
            let mut lists = sound.clone();
            lists[list].truncate(sound[list].len() - 1);
            lists
        });
        for lists in cut.chain([unsorted]) {
            assert_eq!(extents(lists), [Some(UNREADABLE); 3]);
        }
        assert!(!UNREADABLE.matches(b"P"));
    }
}
