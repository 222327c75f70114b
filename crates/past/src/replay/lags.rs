//! What live ingest puts before a query: how much is not yet merged or summarized, and in how many
//! objects the rest lies.

use std::fmt;

use itertools::Itertools;
use serde::Serialize;
use stratum_model::{Entry, Kind, Nanos, SECOND};

use super::tape::Step;

/// Means over the time after the first step.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Lags {
    pub records_per_second: f64,
    pub flushes_per_second: f64,
    pub flush_megabytes: f64,
    /// How long the rows that are waiting took to arrive, which is how long each one waits.
    pub unmerged_seconds: f64,
    pub unsummarized_seconds: f64,
    pub data_files: f64,
    pub derived_objects: f64,
    pub bytes_per_record: f64,
}

/// Sums over the live entries.
#[derive(Clone, Copy, Default)]
struct Holdings {
    rows: f64,
    unmerged_rows: f64,
    unsummarized_rows: f64,
    data_files: f64,
    derived_objects: f64,
    bytes: f64,
}

impl Holdings {
    fn count(&mut self, entry: &Entry, sign: f64) {
        self.bytes += sign * entry.bytes as f64;
        if entry.object.kind != Kind::Data {
            self.derived_objects += sign;
            return;
        }
        let rows = sign * entry.rows as f64;
        self.data_files += sign;
        self.rows += rows;
        self.unmerged_rows += if entry.covered { 0.0 } else { rows };
        self.unsummarized_rows += if entry.summarized { 0.0 } else { rows };
    }
}

impl Lags {
    /// `steps` are in order of time. Those after `end` are left out.
    pub fn of(steps: &[Step], end: Nanos) -> Self {
        let steps = &steps[..steps.partition_point(|step| step.time <= end).max(1)];
        let (mut now, mut spells) = (Holdings::default(), Vec::new());
        for (step, next) in steps.iter().tuple_windows() {
            (step.flushed.iter().chain(&step.added)).for_each(|entry| now.count(entry, 1.0));
            step.removed.iter().for_each(|entry| now.count(entry, -1.0));
            spells.push((now, (next.time - step.time) as f64 / SECOND as f64));
        }
        let seconds: f64 = spells.iter().map(|(_, seconds)| seconds).sum();
        let mean = |of: fn(&Holdings) -> f64| {
            let weighted = spells.iter().map(|(holdings, time)| of(holdings) * time);
            weighted.sum::<f64>() / seconds
        };
        let flushed = steps[1..].iter().flat_map(|step| &step.flushed);
        let sum = |of: fn(&Entry) -> u64| flushed.clone().map(of).sum::<u64>() as f64;
        let records_per_second = sum(|it| it.rows) / seconds;
        Self {
            records_per_second,
            flushes_per_second: sum(|_| 1) / seconds,
            flush_megabytes: sum(|it| it.bytes) / sum(|_| 1) / 1e6,
            unmerged_seconds: mean(|it| it.unmerged_rows) / records_per_second,
            unsummarized_seconds: mean(|it| it.unsummarized_rows) / records_per_second,
            data_files: mean(|it| it.data_files),
            derived_objects: mean(|it| it.derived_objects),
            bytes_per_record: mean(|it| it.bytes) / mean(|it| it.rows),
        }
    }
}

impl fmt::Display for Lags {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:.0} records/s in {:.1} flushes of {:.2} MB; merged after {:.1} s, summarized after \
             {:.1} s; {:.0} files, {:.0} derived objects, {:.1} bytes a record",
            self.records_per_second,
            self.flushes_per_second,
            self.flush_megabytes,
            self.unmerged_seconds,
            self.unsummarized_seconds,
            self.data_files,
            self.derived_objects,
            self.bytes_per_record
        )
    }
}
