//! Where a merge divides its rows among its outputs.

use stratum_model::{DAY, Nanos, SECOND, TimeRange};

use super::{
    job::{Job, Step},
    limits::Limits,
    pools::WINDOW_MIN,
    tiers::RUNS_MAX,
};

/// Exporters batch for some seconds, so a row that far from the others is ordinary.
const MARGIN_MIN: Nanos = 10 * SECOND;
/// A few row groups.
const SLICE_BYTES_MIN: u64 = 2 << 20;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Cuts {
    /// Rows before and after this go into files of their own.
    bulk: TimeRange,
    /// A window with more is cut by service.
    pub file_bytes_max: u64,
}

impl Cuts {
    /// For rows that will never be merged again.
    const NONE: Self = Self {
        bulk: TimeRange::ALL,
        file_bytes_max: u64::MAX,
    };

    /// `times` is an even sample of the job's rows. Entries would not do: they do not say where
    /// most of their rows are.
    pub fn new(job: &Job, mut times: Vec<Nanos>, limits: Limits) -> Self {
        if job.step == Step::Settle || times.is_empty() {
            return Self::NONE;
        }
        times.sort_unstable();
        let (early, late) = (times[times.len() / 10], times[times.len() * 9 / 10]);
        let span = late.saturating_sub(early);

        let slice_bytes = slice_bytes(job.bytes(), span, limits);
        if job.step == Step::First {
            let margin = span.saturating_mul(2).max(MARGIN_MIN);
            let bulk = TimeRange {
                min: early.saturating_sub(margin),
                max: late.saturating_add(margin),
            };
            return Self {
                bulk,
                file_bytes_max: slice_bytes,
            };
        }
        // Fewer files must come out than go in, or merging might never end.
        let outputs_max = job.inputs.len().saturating_sub(2).max(1) as u64;
        Self {
            bulk: TimeRange::ALL,
            file_bytes_max: slice_bytes.max(job.bytes() / outputs_max),
        }
    }

    /// Windows never overlap, and none crosses a UTC day.
    pub fn window_of(&self, time: Nanos) -> TimeRange {
        let side = if time < self.bulk.min {
            TimeRange::until(self.bulk.min - 1)
        } else if time > self.bulk.max {
            TimeRange::since(self.bulk.max + 1)
        } else {
            self.bulk
        };
        side.intersection(TimeRange::window(time, DAY))
    }
}

/// Dense data is cut into slices, so that the next merge can take the same services from many runs
/// and still fit.
fn slice_bytes(run_bytes: u64, span: Nanos, limits: Limits) -> u64 {
    let runs_in_next_merge = (WINDOW_MIN / span.max(1)).clamp(1, RUNS_MAX as i64) as u64;
    // With only two files to a window, slices save a service's queries nothing and cost all the
    // others.
    if run_bytes * runs_in_next_merge <= 2 * limits.file_bytes {
        return u64::MAX;
    }
    // Runs are not cut at the same services. With two slices of each, a merge overlaps its
    // neighbours less.
    (limits.file_bytes / runs_in_next_merge / 2).max(SLICE_BYTES_MIN)
}
