//! What one tenant's rules may take of a node, so that they hold up no other's and cannot exhaust its memory.

use std::sync::Arc;

use tokio::sync::Semaphore;

use crate::eval::memory::Budget;

/// Rules that are due at once must not take all of a node's places for queries.
const SEARCHES_MAX: usize = 8;
/// Of those, so many may be for past windows.
const PASSES_MAX: usize = 3;

pub struct Quota {
    pub searches: Semaphore,
    pub passes: Semaphore,
    pub memory: Arc<Budget>,
}

impl Quota {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Arc::new(Self {
            searches: Semaphore::new(SEARCHES_MAX),
            passes: Semaphore::new(PASSES_MAX),
            memory: Budget::new(bytes_max),
        })
    }
}
