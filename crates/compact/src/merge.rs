//! What a merge makes of its inputs. No I/O.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::{
    EncodedFile, FormatError, MergeOptions, Severity, merge_files, merge_indexes, merge_rollups,
    rows_by_service, sample_times,
};
use stratum_model::{Class, ClassId, Entry, Kind, Nanos, ObjectName, Rederiving, token};
use stratum_summary::{merge_summaries, timeline::merge_timelines};

use crate::{
    error::JobError,
    policy::{Cuts, Job, Limits, Step, should_cut},
};

const TIMES_SAMPLED: u64 = 1_000;

/// A new object, with what its entry is to say beyond what the object itself does.
pub(crate) struct Output {
    pub file: EncodedFile,
    pub merges: u8,
    pub covered: bool,
    pub summarized: bool,
    pub class: Option<ClassId>,
    pub rederiving: Option<Rederiving>,
    pub token_version: u32,
}

impl Output {
    pub fn derived(file: EncodedFile, job: &Job, rederiving: Option<Rederiving>) -> Self {
        // A merge of derived objects cuts no text anew.
        let merged = job.inputs.iter().filter(|it| it.object.kind != Kind::Data);
        Self {
            token_version: merged
                .map(|it| it.token_version)
                .fold(token::VERSION, u32::min),
            file,
            merges: job.merges(),
            covered: false,
            summarized: false,
            class: job.inputs[0].class,
            rederiving,
        }
    }

    pub fn entry(&self, object: ObjectName) -> Entry {
        Entry {
            merges: self.merges,
            covered: self.covered,
            summarized: self.summarized,
            class: self.class,
            rederiving: self.rederiving,
            token_version: self.token_version,
            ..self.file.entry(object)
        }
    }
}

pub(crate) fn merge(
    job: &Job,
    inputs: &[(Arc<Entry>, Bytes)],
    keep_since: Nanos,
    classes: &[Class],
    limits: Limits,
    group_bytes_max: usize,
) -> Result<Vec<Output>, FormatError> {
    let files = match job.inputs[0].object.kind {
        Kind::Index => merge_indexes(inputs, should_cut(job, limits))?,
        Kind::Rollup => merge_rollups(inputs, should_cut(job, limits))?,
        Kind::Summary => merge_summaries(inputs, should_cut(job, limits))?,
        Kind::Timeline => merge_timelines(inputs)?,
        Kind::Tombstones => unreachable!("they are of no day, so no plan sees them"),
        Kind::Data => return merge_data(job, inputs, keep_since, classes, limits, group_bytes_max),
    };
    let output = |file| Output::derived(file, job, job.inputs[0].rederiving);
    Ok(files.into_iter().map(output).collect())
}

fn merge_data(
    job: &Job,
    inputs: &[(Arc<Entry>, Bytes)],
    keep_since: Nanos,
    classes: &[Class],
    limits: Limits,
    group_bytes_max: usize,
) -> Result<Vec<Output>, FormatError> {
    let times = match job.step {
        Step::First => sample_times(inputs, TIMES_SAMPLED)?,
        _ => Vec::new(),
    };
    let cuts = Cuts::new(
        job,
        times,
        &Vec::from_iter(rows_by_service(inputs)?),
        limits,
    );
    // Each retention class gets objects of its own. From then on nothing mixes two.
    let sorts = job.step == Step::First && classes.len() > 1;
    let classes = match sorts {
        true => classes
            .iter()
            .map(|it| (it.id, Some(&it.selector)))
            .collect(),
        false => vec![(job.inputs[0].class, None)],
    };
    let mut outputs = Vec::new();
    for (class, selector) in classes {
        let takes = |service: &str, severity: Severity| {
            selector.is_none_or(|it| it.matches(service, severity.name()))
        };
        let options = MergeOptions {
            keep_since,
            group_bytes_max,
            window_of: &|time| cuts.window_of(time),
            range_of: &|window, service| cuts.range_of(window, service),
            takes: sorts.then_some(&takes),
            class: class.map_or(0, |it| it.0 | 1),
            ..MergeOptions::BY_DAY
        };
        for file in merge_files(inputs, &options)? {
            let is_data = file.kind == Kind::Data;
            let is_held_back = is_data && !cuts.covers(file.times.hull().min);
            outputs.push(Output {
                file,
                merges: job.merges(),
                covered: is_data && !is_held_back,
                summarized: is_data && job.inputs[0].summarized,
                class: class.filter(|_| !is_held_back),
                rederiving: None,
                token_version: token::VERSION,
            });
        }
    }
    Ok(outputs)
}

/// The last defence against a merge that loses or repeats rows.
pub(crate) fn check_rows(job: &Job, outputs: &[Entry], keep_since: Nanos) -> Result<(), JobError> {
    let unexpired = job
        .inputs
        .iter()
        .filter(|input| input.times.hull().min >= keep_since);
    let written: u64 = outputs
        .iter()
        .filter(|output| output.object.kind == Kind::Data)
        .map(|output| output.rows)
        .sum();
    if written < job.rows() {
        let rows = job.rows() - written;
        tracing::info!(rows, "a merge leaves out rows that expired a grace ago");
    }
    if (unexpired.map(|input| input.rows).sum()..=job.rows()).contains(&written) {
        return Ok(());
    }
    Err(JobError::Bug(format!(
        "a merge of {} rows wrote {written}",
        job.rows()
    )))
}

#[cfg(test)]
mod tests {
    use stratum_model::TimeRange;

    use super::*;
    use crate::policy::made_up_file;

    #[test]
    fn a_merge_may_lose_rows_only_of_inputs_that_have_begun_to_expire_and_gain_none() {
        let file = |rows, min| Entry {
            rows,
            times: TimeRange { min, max: 200 }.into(),
            ..made_up_file(0, 0)
        };
        let job = Job::new(Step::First, &[&file(10, 100).into(), &file(5, 150).into()]);
        let mut index = file(1000, 100);
        index.object.kind = Kind::Index;
        let allowed = |keep_since| {
            let passes = |&rows: &u64| {
                check_rows(
                    &job,
                    &[file(1, 100), file(rows - 1, 100), index.clone()],
                    keep_since,
                )
                .is_ok()
            };
            (1..20).filter(passes).collect::<Vec<_>>()
        };
        assert_eq!(allowed(100), [15]);
        assert_eq!(allowed(101), Vec::from_iter(5..=15));
    }
}
