//! How much a node may read to check the retries of live records.
//!
//! A gateway's request has hundreds of services, so its rows may lie in nearly every row group of their
//! seconds. To read those costs a hundred times what storing it did. After a stall, when every sender
//! retries, each node would read all that the cluster had written, and no retry would ever be answered.

use parking_lot::Mutex;
use tokio::time::Instant;

/// About what a busy node uploads.
const BYTES_PER_SECOND: f64 = 16e6;
/// It is read within two seconds.
const SAVED_BYTES_MAX: f64 = 128e6;

/// A token bucket: the bytes that were left at some time.
pub(crate) struct ReadAllowance(Mutex<(f64, Instant)>);

impl ReadAllowance {
    pub fn new() -> Self {
        Self(Mutex::new((SAVED_BYTES_MAX, Instant::now())))
    }

    /// False, and spends nothing, if nothing is left.
    pub fn try_spend(&self, bytes: u64) -> bool {
        let (left, at) = &mut *self.0.lock();
        let earned = std::mem::replace(at, Instant::now())
            .elapsed()
            .as_secs_f64()
            * BYTES_PER_SECOND;
        *left = SAVED_BYTES_MAX.min(*left + earned);
        let has_any = *left > 0.0;
        *left -= f64::from(has_any) * bytes as f64;
        has_any
    }
}
