//! One spell of leadership, and whether it is certain at this moment that nobody else leads.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::world::Host;

pub struct Leadership {
    host: Arc<dyn Host>,
    /// `None` under a lock, which cannot lapse.
    valid_until: Mutex<Option<Instant>>,
    pub ended: CancellationToken,
}

impl Leadership {
    pub fn new(host: Arc<dyn Host>, valid_until: Option<Instant>) -> Self {
        Self {
            host,
            valid_until: Mutex::new(valid_until),
            ended: CancellationToken::new(),
        }
    }

    /// True means that nobody else has led since the leadership began. One that has lapsed may yet
    /// be extended.
    pub fn is_valid(&self) -> bool {
        !self.ended.is_cancelled()
            && self
                .valid_until
                .lock()
                .is_none_or(|until| self.host.now() < until)
    }

    pub fn extend(&self, until: Instant) {
        *self.valid_until.lock() = Some(until);
    }
}
