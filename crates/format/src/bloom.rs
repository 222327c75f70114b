//! A set of keys that has false positives, but no false negatives.

use parquet::bloom_filter::Sbbf;

use crate::Key;

pub struct Bloom(Option<Sbbf>);

impl Bloom {
    /// Parquet's filter rounds its size up to a power of two, so it errs between 1% and 0.05% of
    /// the time.
    pub(crate) const BITS_PER_KEY_MIN: usize = 10;
    const BLOCK_BYTES: usize = 32;

    /// The keys should be distinct.
    pub(crate) fn encode(keys: impl ExactSizeIterator<Item = Key>) -> Vec<u8> {
        Self::encode_in(keys.len() * Self::BITS_PER_KEY_MIN / 8, keys)
    }

    /// Takes the next power of two of `size_bytes`.
    pub fn encode_in(size_bytes: usize, keys: impl Iterator<Item = Key>) -> Vec<u8> {
        let mut filter = Sbbf::new_with_num_of_bytes(size_bytes);
        keys.for_each(|key| filter.insert(&key.0.to_le_bytes()[..]));
        let mut bytes = Vec::new();
        filter
            .write_bitset(&mut bytes)
            .expect("writing to memory cannot fail");
        bytes
    }

    /// A filter that cannot be read rules nothing out.
    pub fn decode(bytes: &[u8]) -> Self {
        Self(
            (!bytes.is_empty() && bytes.len().is_multiple_of(Self::BLOCK_BYTES))
                .then(|| Sbbf::new(bytes)),
        )
    }

    pub fn may_contain(&self, key: Key) -> bool {
        self.0
            .as_ref()
            .is_none_or(|filter| filter.check(&key.0.to_le_bytes()[..]))
    }
}
