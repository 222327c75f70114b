//! Keeps two attempts at one operation from being decided at once.
//!
//! An attempt locks the operation's id from before it looks for an earlier outcome until its own is
//! durable.

use std::sync::Arc;

use ahash::AHashSet;

use crate::{protocol::OperationId, watched::Watched};

#[derive(Clone, Default)]
pub struct OperationLocks(Arc<Watched<AHashSet<OperationId>>>);

pub struct OperationLock {
    locks: OperationLocks,
    id: OperationId,
}

impl OperationLocks {
    pub async fn lock(&self, id: OperationId) -> OperationLock {
        self.0.wait(|locked| locked.insert(id).then_some(())).await;
        OperationLock {
            locks: self.clone(),
            id,
        }
    }
}

impl Drop for OperationLock {
    fn drop(&mut self) {
        self.locks.0.update(|locked| locked.remove(&self.id));
    }
}
