//! A hash that may stand for what it was made of, as a cache's key does.
//!
//! With a fast hash such as XXH3, anyone can work out a second request that has the hash of the
//! first, and so have one answered for the other. This is BLAKE3 under a random key that never leaves
//! the process, so nobody can aim at a collision, and 128 bits leave none to chance.

use std::{
    hash::{Hash, Hasher},
    sync::LazyLock,
};

/// Equal within one process only if made of equal values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Digest(pub [u8; 16]);

struct Keyed(blake3::Hasher);

impl Digest {
    /// Values of different types that share a cache must start with different tags.
    pub fn of(value: impl Hash) -> Self {
        static KEY: LazyLock<[u8; 32]> = LazyLock::new(rand::random);
        let mut hasher = Keyed(blake3::Hasher::new_keyed(&KEY));
        value.hash(&mut hasher);
        Self(hasher.first_bytes())
    }
}

impl Keyed {
    fn first_bytes<const N: usize>(&self) -> [u8; N] {
        let all = self.0.finalize();
        std::array::from_fn(|at| all.as_bytes()[at])
    }
}

impl Hasher for Keyed {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        u64::from_le_bytes(self.first_bytes())
    }
}
