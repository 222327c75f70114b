//! Keeps two operations from deciding on the same ledger key at once.
//!
//! An operation locks its own id and its request ids from before it looks them up until its write
//! is durable. So what it found is still true when it is decided, though slow look-ups hold up
//! nobody else.

use std::{collections::HashSet, sync::Arc};

use bytes::Bytes;

use crate::watched::Watched;

#[derive(Clone, Default)]
pub struct KeyLocks(Arc<Watched<HashSet<Bytes>>>);

pub struct LockedKeys {
    locks: KeyLocks,
    keys: Vec<Bytes>,
}

impl KeyLocks {
    /// Takes all at once, so that nobody waits while holding any.
    pub async fn lock(&self, keys: Vec<Bytes>) -> LockedKeys {
        let take_all = |locked: &mut HashSet<Bytes>| {
            keys.iter()
                .all(|key| !locked.contains(key))
                .then(|| locked.extend(keys.iter().cloned()))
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
