//! The processor time that decoding one request may take.
//!
//! Sizes bound the work of an ordinary request, but one can be built whose parts multiply. This needs
//! no estimate of that. It counts the thread's own time, so a starved node refuses nothing by it.

use std::time::{Duration, Instant};

use stratum_cpu::thread_time;

use crate::WriteError;

/// The largest ordinary request takes about one.
const DECODING_TIME_MAX: Duration = Duration::from_secs(10);
const RECORDS_PER_CHECK: u32 = 256;

/// It must stay on the thread that made it.
pub(crate) struct CpuLimit {
    allowed: Duration,
    started: Instant,
    cpu_before: Duration,
    records: u32,
}

impl CpuLimit {
    pub fn for_decoding() -> Self {
        Self::of(DECODING_TIME_MAX)
    }

    pub fn of(allowed: Duration) -> Self {
        Self {
            allowed,
            started: Instant::now(),
            cpu_before: thread_time(),
            records: 0,
        }
    }

    /// Comes with each record. It looks at the time now and then, and whenever one `is_costly`.
    pub fn check(&mut self, is_costly: bool) -> Result<(), WriteError> {
        self.records = self.records.wrapping_add(1);
        let is_due = is_costly || self.records.is_multiple_of(RECORDS_PER_CHECK);
        // The wall clock first, which costs no system call.
        if is_due
            && self.started.elapsed() > self.allowed
            && thread_time().saturating_sub(self.cpu_before) > self.allowed
        {
            let message = format!("it takes over {:?} to decode", self.allowed);
            return Err(WriteError::TooLarge(message));
        }
        Ok(())
    }
}
