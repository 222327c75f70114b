//! How often long work on ids lets the other tasks of its thread run.
//!
//! It must do so now and then, since the lease is renewed on these threads. But each time it goes
//! to the back of the queue, behind every look-up that waits. So the fewer ids it takes in a turn,
//! the less it gets done on a busy leader, which is when most ids come.

/// A few milliseconds of work.
const IDS_PER_TURN: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Pace {
    ids: usize,
}

impl Pace {
    /// Follows the work on so many `ids`.
    pub async fn count(&mut self, ids: usize) {
        self.ids += ids;
        if self.ids >= IDS_PER_TURN {
            self.ids = 0;
            tokio::task::yield_now().await;
        }
    }
}
