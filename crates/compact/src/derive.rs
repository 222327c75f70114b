//! Indexes, rollups, summaries and timelines of data files that stay as they are. No I/O.
//!
//! The swap that adds them also describes the files anew, so it fails if another job has read the
//! same files first. That is what keeps a row from being counted twice.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::{EncodedFile, FormatError, index_and_roll_up};
use stratum_model::{Entry, Kind, Rederiving};
use stratum_summary::{SummaryOptions, summarize};

use crate::{
    merge::Output,
    policy::{Job, Step},
};

pub(crate) fn derive(
    job: &Job,
    inputs: &[(Arc<Entry>, Bytes)],
    options: &SummaryOptions,
) -> Result<Vec<Output>, FormatError> {
    let (wanted, mut files) = (job.wanted(), Vec::new());
    if wanted.index.is_some() || wanted.rollup {
        files = index_and_roll_up(inputs, wanted)?;
    }
    if wanted.summary {
        files.extend(summarize(inputs, options)?);
    }
    // An index may hold a posting twice, so a new one need not wait for the old one to go.
    let output = |file: EncodedFile| {
        let is_incoming = job.step == Step::Rederive && file.kind != Kind::Index;
        Output::derived(file, job, is_incoming.then_some(Rederiving::Incoming))
    };
    Ok(files.into_iter().map(output).collect())
}

/// The entries of those inputs that outlive a job that rewrites nothing.
pub(crate) fn described_anew(job: &Job) -> impl Iterator<Item = Entry> {
    let inputs = job.inputs.iter();
    let kept = inputs.filter(|it| {
        it.rederiving != Some(Rederiving::Outgoing) && it.object.kind != Kind::Timeline
    });
    kept.map(|input| Entry {
        summarized: input.summarized || job.step == Step::Summarize,
        rederiving: None,
        setback: None,
        ..Entry::clone(input)
    })
}
