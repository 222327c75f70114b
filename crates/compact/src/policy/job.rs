//! One merge, as the policy asks for it.

use std::sync::Arc;

use stratum_model::Entry;

use super::limits;

pub(super) type Files<'a> = Vec<&'a Arc<Entry>>;

/// Fewer are scanned in about the time of a look-up in a summary, and repeat too little to make a
/// small one.
const ROWS_TO_SUMMARIZE: u64 = 100_000;

/// Why files are merged, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Step {
    /// Of files that are not covered, as those are that ingesters flushed. It indexes their rows
    /// and rolls them up.
    First,
    /// Of indexes, of rollups or of summaries.
    Derived,
    /// In a pool that is still growing. A later merge will read the outputs.
    Grow,
    /// Into files that should never be rewritten.
    Settle,
}

impl Step {
    pub fn name(self) -> &'static str {
        match self {
            Step::First => "first",
            Step::Derived => "derived",
            Step::Grow => "grow",
            Step::Settle => "settle",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Job {
    pub step: Step,
    /// Of one tenant and signal, and of one kind. Data files are either all covered, or none is.
    pub inputs: Vec<Arc<Entry>>,
}

impl Job {
    pub(super) fn new(step: Step, inputs: &[&Arc<Entry>]) -> Self {
        Self {
            step,
            inputs: inputs.iter().copied().cloned().collect(),
        }
    }

    pub fn bytes(&self) -> u64 {
        bytes(&self.inputs)
    }

    pub fn rows(&self) -> u64 {
        self.inputs.iter().map(|input| input.rows).sum()
    }

    /// Whether it has enough rows to be worth a summary. A few are quicker scanned.
    pub fn may_summarize(&self) -> bool {
        self.step != Step::Derived && self.rows() >= ROWS_TO_SUMMARIZE
    }

    /// A file is summarized whole or not at all, so the outputs are if any input is.
    pub fn must_summarize(&self) -> bool {
        self.inputs.iter().any(|input| input.summarized)
    }

    pub fn memory_bytes(&self) -> u64 {
        let being_written = limits::row_group_memory(self.rows());
        being_written
            + self
                .inputs
                .iter()
                .map(|input| limits::memory_to_merge(input))
                .sum::<u64>()
    }
}

pub(super) fn bytes<'a>(files: impl IntoIterator<Item = &'a Arc<Entry>>) -> u64 {
    files.into_iter().map(|file| file.bytes).sum()
}
