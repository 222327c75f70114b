//! Keeps two operations from deciding on the same key at once.
//!
//! An operation locks its own id and the ids of its records from before it looks them up until its
//! write is durable. So what it found is still true when it is decided, though slow look-ups hold
//! up nobody else.

use std::sync::Arc;

use ahash::AHashSet;
use stratum_dedup::{Id, IdKind};

use crate::{protocol::OperationId, watched::Watched};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    Operation(OperationId),
    Id(IdKind, Id),
}

#[derive(Clone, Default)]
pub struct KeyLocks(Arc<Watched<AHashSet<Key>>>);

pub struct LockedKeys {
    locks: KeyLocks,
    keys: Vec<Key>,
}

impl KeyLocks {
    /// Takes all at once, so that nobody waits while holding any.
    pub async fn lock(&self, keys: Vec<Key>) -> LockedKeys {
        let take_all = |locked: &mut AHashSet<Key>| {
            keys.iter()
                .all(|key| !locked.contains(key))
                .then(|| locked.extend(&keys))
        };
        self.0.wait(take_all).await;
        LockedKeys {
            locks: self.clone(),
            keys,
        }
    }
}

impl Drop for LockedKeys {
    fn drop(&mut self) {
        self.locks.0.update(|locked| {
            for key in &self.keys {
                locked.remove(key);
            }
        });
    }
}
