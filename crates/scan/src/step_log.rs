//! Each step of a scan as it ends, for whoever asks where a query's round trips went.
//!
//! It is logged under `STRATUM_LOG=stratum_scan::step_log=debug`, and has none of the values that were sought.

use std::{fmt, sync::Arc};

use crate::Scan;

impl Scan {
    pub(crate) fn log_start(&self) {
        let (signal, times) = (self.request.signal, self.request.times);
        self.log_step(format_args!("began {signal:?} {:?} {times:?}", self.top));
    }

    pub(crate) fn log_step(&self, step: fmt::Arguments) {
        tracing::debug!(
            query = ?Arc::as_ptr(&self.query),
            age_ms = self.query.account.age().as_millis() as u64,
            cpu_ms = self.query.account.used().as_millis() as u64,
            rounds = self.query.account.waits.rounds(),
            requests = self.query.reads.requests(),
            "{step}"
        );
    }
}
