//! Indexes, rollups and summaries of data files that stay as they are. No I/O.
//!
//! The swap that adds them also describes the files anew, so it fails if another job has read the
//! same files first. That is what keeps a row from being counted twice.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::{EncodedFile, FormatError, index_and_roll_up, rows_by_service};
use stratum_model::{Entry, Kind, Nanos, Rederiving};
use stratum_summary::Summarizer;

use crate::{
    merge::Output,
    policy::{Job, Step},
};

/// What a row of a summary is first taken to need while it is built. It is from 100 bytes to 1,000.
const MEMORY_PER_ROW_GUESS: u64 = 400;
/// A service takes as much as so many rows.
const ROWS_PER_SERVICE: u64 = 8;
/// Only a summary of over this is ended in the middle of a file.
const MEMORY_TO_CUT_A_FILE_MIN: u64 = 32 << 20;

/// `rows_per_second` is how fast the store takes rows of the same times.
pub(crate) fn derive(
    job: &Job,
    inputs: &[(Arc<Entry>, Bytes)],
    keep_since: Nanos,
    rows_per_second: f64,
) -> Result<Vec<Output>, FormatError> {
    let (wanted, mut files) = (job.wanted(), Vec::new());
    if wanted.index.is_some() || wanted.rollup {
        files = index_and_roll_up(inputs, wanted)?;
    }
    if wanted.summary {
        let new = || Summarizer::new(job.inputs[0].signal, keep_since);
        files.extend(summarize(
            inputs,
            job.summary_memory_bytes(),
            new,
            rows_per_second,
        )?);
    }
    // An index may hold a posting twice, so a new one need not wait for the old one to go.
    let output = |file: EncodedFile| {
        let is_incoming = job.step == Step::Rederive && file.kind != Kind::Index;
        Output::derived(file, job, is_incoming.then_some(Rederiving::Incoming))
    };
    Ok(files.into_iter().map(output).collect())
}

/// A summary is the smaller the more of each service's rows it is built from. So where memory does not
/// allow one for all the rows, each has all the rows of some services.
fn summarize(
    inputs: &[(Arc<Entry>, Bytes)],
    memory_bytes: u64,
    new: impl Fn() -> Summarizer,
    rows_per_second: f64,
) -> Result<Vec<EncodedFile>, FormatError> {
    let services = rows_by_service(inputs)?.into_iter();
    let services = Vec::from_iter(services.map(|(name, rows)| (name, rows + ROWS_PER_SERVICE)));
    let (mut rest, mut summaries) = (&services[..], Vec::new());
    let (mut summarizer, mut memory_per_row) = (new(), MEMORY_PER_ROW_GUESS);
    while !rest.is_empty() {
        // Half of the room at a time, since the next services may need more than the last did.
        let used = summarizer.memory_bytes() as u64;
        let rows_max = memory_bytes.saturating_sub(used) / 2 / memory_per_row;
        let mut rows = 0;
        let fitting = rest.iter().take_while(|(_, more)| {
            rows += more;
            rows <= rows_max
        });
        let count = fitting.count();
        if used > 0 && (count == 0 || used > memory_bytes / 4 * 3) {
            summaries.extend(std::mem::replace(&mut summarizer, new()).finish(rows_per_second));
            continue;
        }
        let taken;
        (taken, rest) = rest.split_at(count.max(1));
        let names = &*taken[0].0..=&*taken[taken.len() - 1].0;
        let mut finished = 0;
        for (entry, bytes) in inputs {
            let mut bytes_max = memory_bytes;
            // Only a service that is too much by itself comes to this.
            let end_if_full = |summarizer: &mut Summarizer| {
                let used = summarizer.memory_bytes() as u64;
                if used > bytes_max {
                    finished += used;
                    summaries.extend(std::mem::replace(summarizer, new()).finish(rows_per_second));
                }
                bytes_max = memory_bytes.max(MEMORY_TO_CUT_A_FILE_MIN);
            };
            let takes = |service: &str| names.contains(&service);
            summarizer.add_in_steps(entry, bytes, &takes, end_if_full)?;
        }
        let added = (finished + summarizer.memory_bytes() as u64).saturating_sub(used);
        memory_per_row = (added / taken.iter().map(|(_, rows)| rows).sum::<u64>()).max(100);
    }
    summaries.extend(summarizer.finish(rows_per_second));
    Ok(summaries)
}

/// The entries of those inputs that outlive a job that rewrites nothing.
pub(crate) fn described_anew(job: &Job) -> impl Iterator<Item = Entry> {
    let inputs = job.inputs.iter();
    let kept = inputs.filter(|input| input.rederiving != Some(Rederiving::Outgoing));
    kept.map(|input| Entry {
        summarized: input.summarized || job.step == Step::Summarize,
        rederiving: None,
        setback: None,
        ..Entry::clone(input)
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use stratum_format::{RowsBuilder, encode_file};
    use stratum_model::{Log, Origin, SECOND, Signal, Value};

    use super::*;
    use crate::policy::made_up_file;

    /// A second of 40 services, each of which repeats its own 200 lines.
    fn second(number: Nanos) -> (Arc<Entry>, Bytes) {
        let mut rows = RowsBuilder::new(Signal::Logs);
        for service in 0..40 {
            rows.set_origin(&Origin {
                resource: vec![(
                    "service.name".into(),
                    Value::Text(format!("s{service}").into()),
                )],
                ..Origin::default()
            });
            let random = &mut SmallRng::seed_from_u64(service);
            for _ in 0..200 {
                let word = String::from_iter((0..8).map(|_| random.random_range('g'..='z')));
                rows.push_log(&Log {
                    time: number * SECOND,
                    body: Value::Text(format!("could not reach {word}").into()),
                    ..Log::default()
                });
            }
        }
        let file = encode_file(&[rows.finish()]).unwrap();
        (file.entry(made_up_file(0, 0).object).into(), file.bytes)
    }

    #[test]
    fn too_little_memory_makes_more_summaries_but_hardly_larger_ones() {
        let inputs = Vec::from_iter((0..10).map(second));
        let within = |memory_bytes| {
            let new = || Summarizer::new(Signal::Logs, 0);
            let summaries = summarize(&inputs, memory_bytes, new, 1e6).unwrap();
            let bytes = summaries.iter().map(|it| it.bytes.len()).sum::<usize>();
            (summaries.len(), bytes)
        };
        let (ample, tight) = (within(1 << 30), within(2 << 20));
        assert!(ample.0 == 1 && tight.0 >= 4, "{ample:?}, {tight:?}");
        assert!(tight.1 <= ample.1 * 3 / 2, "{ample:?}, {tight:?}");
    }
}
