//! Counts the memory of blocks and dictionaries for as long as anyone holds them.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// The sum of the [`Charge`]s that are alive. Clones share it.
#[derive(Clone, Default)]
pub struct Usage(Arc<AtomicUsize>);

/// Some bytes, which count until it is dropped.
pub struct Charge {
    usage: Usage,
    bytes: usize,
}

impl Usage {
    /// The sum, at this moment.
    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Adds `bytes` to the sum.
    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = Charge {
            usage: self.clone(),
            bytes: 0,
        };
        charge.grow(bytes);
        charge
    }
}

impl Charge {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn grow(&mut self, bytes: usize) {
        self.usage.0.fetch_add(bytes, Relaxed);
        self.bytes += bytes;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.usage.0.fetch_sub(self.bytes, Relaxed);
    }
}
