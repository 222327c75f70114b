//! Stops work that never yields, such as the search of a long text, when its query ends.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tokio::time::Instant;

use crate::{
    error::{QueryError, Result},
    long_poll,
};

/// Tells work that never yields whether anybody still wants its result.
#[derive(Clone)]
pub struct Interrupt {
    deadline: Instant,
    is_abandoned: Arc<AtomicBool>,
}

/// Interrupts the work when it is dropped.
pub struct InterruptOnDrop(Arc<AtomicBool>);

impl Interrupt {
    /// One that comes at the deadline, or when a guard is dropped.
    pub fn at(deadline: Instant) -> Self {
        Self {
            deadline,
            is_abandoned: Arc::default(),
        }
    }

    /// For whoever waits for the result to hold.
    pub fn on_drop(&self) -> InterruptOnDrop {
        InterruptOnDrop(self.is_abandoned.clone())
    }

    /// Work that has gone on for long may wait here, while others have their turn.
    pub(crate) fn check(&self) -> Result<()> {
        stratum_memory::checkpoint();
        let now = Instant::now();
        self.check_at(now)?;
        long_poll::step_aside(now, || self.check_at(Instant::now()))
    }

    fn check_at(&self, now: Instant) -> Result<()> {
        let is_wanted = !self.is_abandoned.load(Relaxed) && now < self.deadline;
        if is_wanted {
            Ok(())
        } else {
            Err(QueryError::Deadline)
        }
    }
}

impl Drop for InterruptOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
