//! The memory for bytes that are fetched and not yet decoded.
//!
//! A scan takes all that it can of it, and one that gets no processor keeps what it has taken. A
//! query that finds none left reads one morsel at a time, a round trip each. So the larger a query
//! is, the less of the pool may be in use when it asks for more.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::Account;

/// Each rank leaves a twentieth more of the pool to those before it, down to half.
const PARTS: usize = 20;

/// One node's pool.
pub struct ReadAhead {
    bytes: usize,
    used: Arc<AtomicUsize>,
}

/// Gives its bytes back when dropped.
pub struct Lease(Arc<AtomicUsize>, usize);

impl ReadAhead {
    /// With none of its `bytes` in use.
    pub fn new(bytes: usize) -> Self {
        Self {
            bytes,
            used: Arc::default(),
        }
    }

    /// `None` if the pool is too full for a query of this size.
    pub fn try_lease(&self, account: &Account, bytes: usize) -> Option<Lease> {
        let most = self.bytes / PARTS * (PARTS - (account.rank() as usize).min(PARTS / 2));
        let add = |used: usize| used.checked_add(bytes).filter(|&used| used <= most);
        self.used.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Lease(self.used.clone(), bytes))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
