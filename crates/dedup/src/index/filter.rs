//! The Bloom filter of a segment, which tells that an id is not in it without a read of its page.
//!
//! It takes an eighth to a twentieth of the memory that the ids would. All the bits of one id lie in
//! one block, a cache line long, with one bit in each word (a split block Bloom filter).

use stratum_wire::Error;
use xxhash_rust::xxh3::xxh3_64;

use super::section::Section;
use crate::Id;

/// About one absent id in a thousand then passes.
const BITS_PER_ID: usize = 16;

type Block = [u64; 8];

/// An empty one, which stands for one that is damaged, lets every id pass.
#[derive(Default)]
pub struct Filter {
    blocks: Vec<Block>,
}

/// What a filter takes from an id.
#[derive(Clone, Copy)]
pub struct Key(u64);

impl Key {
    pub fn of(id: Id) -> Self {
        Self(xxh3_64(&{ id.hash }.to_le_bytes()))
    }

    fn block(self, blocks: usize) -> usize {
        (((self.0 >> 32) * blocks as u64) >> 32) as usize
    }

    fn bits(self) -> Block {
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        std::array::from_fn(|word| 1 << ((mixed >> (16 + 6 * word)) % 64))
    }
}

impl Filter {
    pub fn of(keys: &[Key]) -> Self {
        let count = (keys.len() * BITS_PER_ID).div_ceil(8 * size_of::<Block>());
        let mut blocks = vec![Block::default(); count];
        for key in keys {
            for (word, bit) in blocks[key.block(count)].iter_mut().zip(key.bits()) {
                *word |= bit;
            }
        }
        Self { blocks }
    }

    pub fn may_have(&self, id: Id) -> bool {
        let key = Key::of(id);
        let has_bits = |block: &Block| {
            block
                .iter()
                .zip(key.bits())
                .all(|(word, bit)| word & bit != 0)
        };
        (self.blocks.get(key.block(self.blocks.len()))).is_none_or(has_bits)
    }

    pub fn encode(&self) -> Vec<u8> {
        let words = self.blocks.as_flattened().iter().map(|it| it.to_le_bytes());
        Vec::from_iter(words).into_flattened()
    }
}

impl Section for Filter {
    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let (blocks, []) = bytes.as_chunks::<{ size_of::<Block>() }>() else {
            return Err(Error::Malformed("a filter of ids ends within a block"));
        };
        let block = |bytes: &[u8; _]| {
            std::array::from_fn(|word| u64::from_le_bytes(bytes.as_chunks().0[word]))
        };
        Ok(Self {
            blocks: blocks.iter().map(block).collect(),
        })
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(&self.blocks[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(hash: u128) -> Id {
        Id { time: 0, hash }
    }

    #[test]
    fn passes_all_its_ids_and_few_others() {
        let keys = Vec::from_iter((0..10_000).map(|hash| Key::of(id(hash))));
        let filter = Filter::decode(&Filter::of(&keys).encode()).unwrap();
        assert!((0..10_000).all(|hash| filter.may_have(id(hash))));
        let others = (10_000..110_000).filter(|&hash| filter.may_have(id(hash)));
        assert!(others.count() < 150);
        assert!(Filter::default().may_have(id(1)));
    }

    /// If this fails, stored filters would deny ids that their segments hold.
    #[test]
    fn filters_never_change() {
        let keys = Vec::from_iter((0..100).map(|hash| Key::of(id(hash << 60))));
        assert_eq!(xxh3_64(&Filter::of(&keys).encode()), 3035547634646242086);
    }
}
