//! How SlateDB's replay of its write-ahead log is getting on.
//!
//! An opening usually takes a second. But if flushes were held up for hours, the log may have a
//! hundred thousand objects, and an opening that was given up after a fixed time would never end.
//! So it is given up only once it has stopped reading them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{env::OPEN_TIMEOUT, error::CatalogError};

/// A replay that fills the memory waits for a flush, which may wait for several compactions.
const STALL_MAX: Duration = Duration::from_mins(2);

#[derive(Default)]
pub struct Replay {
    last_read: Mutex<Option<Instant>>,
}

impl Replay {
    pub fn note_read(&self) {
        *self.last_read.lock() = Some(Instant::now());
    }

    /// Returns once it has begun, and then read nothing for this `long`.
    pub async fn until_stalled(&self, long: Duration) {
        loop {
            let last_read = *self.last_read.lock();
            match last_read {
                Some(last) if last.elapsed() >= long => return,
                Some(last) => sleep_until(last + long).await,
                None => sleep(long).await,
            }
        }
    }

    /// Returns once the opening should be given up.
    pub async fn until_hopeless(&self) -> CatalogError {
        sleep(OPEN_TIMEOUT).await;
        if self.last_read.lock().is_some() {
            self.until_stalled(STALL_MAX).await;
        }
        CatalogError::unavailable("the opening of the catalog has stopped making progress")
    }
}
