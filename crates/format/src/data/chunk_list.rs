//! Where a row group's column chunks are.
//!
//! These lists are over half of the work of decoding a footer, and most queries want few of a file's row
//! groups. So each stays as it was stored until it is first used.
//!
//! Invariant: a list that turns out to be malformed never passes for one without values. Each of its leaves
//! then has a chunk that fails its checksum, so whoever reads the row group finds the file damaged.

use std::sync::{Arc, LazyLock};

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

#[derive(Clone, Copy, Debug)]
pub(super) struct Chunk {
    pub leaf: Leaf,
    pub extent: Extent,
    pub has_dictionary: bool,
}

/// The chunks' leaves, offsets, lengths, checksums and flags of dictionaries, each as packed varints.
pub(super) type StoredLists = [Bytes; 5];

type Decode = Box<dyn FnOnce() -> Option<Vec<Chunk>> + Send>;

/// In the order of the leaves. One in which no row has a value has no chunk, which saves the read.
#[derive(Clone, Debug)]
pub(super) struct ChunkList {
    count: usize,
    chunks: Arc<LazyLock<Option<Vec<Chunk>>, Decode>>,
}

impl ChunkList {
    pub fn of(chunks: Vec<Chunk>) -> Self {
        Self::new(chunks.len(), Box::new(|| Some(chunks)))
    }

    pub fn restore(lists: StoredLists) -> Self {
        // Each flag is one byte.
        Self::new(lists[4].len(), Box::new(move || decode(&lists)))
    }

    fn new(count: usize, decode: Decode) -> Self {
        let chunks = Arc::new(LazyLock::new(decode));
        Self { count, chunks }
    }

    pub fn store(&self) -> StoredLists {
        let mut lists = [const { Vec::new() }; 5];
        for chunk in self.all().expect("only a sound list is written") {
            chunk.leaf.put(&mut lists[0]);
            chunk.extent.offset.put(&mut lists[1]);
            chunk.extent.length.put(&mut lists[2]);
            chunk.extent.checksum.put(&mut lists[3]);
            chunk.has_dictionary.put(&mut lists[4]);
        }
        lists.map(Bytes::from)
    }

    /// `None` if it is malformed.
    pub fn all(&self) -> Option<&[Chunk]> {
        self.chunks.as_deref()
    }

    pub fn get(&self, leaf: Leaf) -> Option<Chunk> {
        let Some(all) = self.all() else {
            return Some(Chunk {
                leaf,
                extent: UNREADABLE,
                has_dictionary: false,
            });
        };
        Some(all[all.binary_search_by_key(&leaf, |it| it.leaf).ok()?])
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        let sound = self.all().into_iter().flatten().map(|it| it.extent);
        sound.chain(self.all().is_none().then_some(UNREADABLE))
    }

    /// Once it is decoded, which is the most.
    pub fn memory_bytes(&self) -> usize {
        64 + self.count * size_of::<Chunk>()
    }
}

fn decode(lists: &StoredLists) -> Option<Vec<Chunk>> {
    let mut lists = lists.each_ref().map(|it| &it[..]);
    let mut chunks = Vec::with_capacity(lists[4].len());
    while lists.iter().any(|it| !it.is_empty()) {
        let [leaves, offsets, lengths, checksums, flags] = &mut lists;
        let extent = Extent {
            offset: take(offsets)?,
            length: take(lengths)?.try_into().ok()?,
            checksum: take(checksums)?.try_into().ok()?,
        };
        chunks.push(Chunk {
            leaf: take(leaves)?.try_into().ok()?,
            extent,
            has_dictionary: take(flags)? != 0,
        });
    }
    (chunks.is_sorted_by(|a, b| a.leaf < b.leaf)).then_some(chunks)
}

/// A varint of up to 56 bits, so that no extent's end overflows.
fn take(list: &mut &[u8]) -> Option<u64> {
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
    use super::*;

    #[test]
    fn a_malformed_list_is_unreadable_and_not_empty() {
        let chunk = |leaf| Chunk {
            leaf,
            extent: Extent::of(u64::from(leaf) << 33, b"bytes"),
            has_dictionary: true,
        };
        let sound = ChunkList::of(vec![chunk(1), chunk(300)]).store();
        let extents = |lists| {
            [1, 2, 300].map({
                let list = ChunkList::restore(lists);
                move |leaf| list.get(leaf).map(|it| it.extent)
            })
        };
        let expected = [Some(chunk(1).extent), None, Some(chunk(300).extent)];
        assert_eq!(extents(sound.clone()), expected);

        let unsorted = ChunkList::of(vec![chunk(300), chunk(1)]).store();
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
