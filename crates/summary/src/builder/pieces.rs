//! Summarizes many files within a bound on memory, and on several threads.
//!
//! The rows are divided into *pieces*, one for each thread: ranges of services, or some of the files of a
//! service that has more than its share. A thread goes through the row groups of all its files in the order
//! of their services. So it holds the rows of only a few at a time, and keeps a draft of the others, which is
//! several times smaller. In the end all the drafts are written as one summary. Only a thread
//! that outgrows its share of the memory writes what it has by itself, and begins again.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::{EncodedFile, FormatError, rows_by_service, sample_times, visit_by_service};
use stratum_model::{Entry, Nanos, SECOND};

use super::{DayDraft, Drafts, Summarizer, worth};
use crate::Resolution;

/// A piece of fewer is done in half a second.
const PIECE_ROWS_MIN: u64 = if cfg!(test) { 1_000 } else { 100_000 };
/// What a row is taken to need until its service is drafted. It is from 100 bytes to 1,000.
const MEMORY_PER_OPEN_ROW: usize = 400;
/// A row group that quiet services share has about so many rows.
const SHARED_GROUP_ROWS: usize = 4096;
/// Only a summary of over this is ended in the middle of a row group.
const MEMORY_TO_CUT_A_GROUP_MIN: usize = 32 << 20;

type Inputs<'a> = &'a [(Arc<Entry>, Bytes)];

/// A part of a job, for a thread.
pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// How [`summarize`] is to work.
pub struct SummaryOptions<'a> {
    /// Older rows have expired, and are left out.
    pub keep_since: Nanos,
    /// Whether counts of spans are to have their [`crate::Longest`].
    pub keeps_longest: bool,
    /// How fast the store takes rows of the same times, if that is known.
    pub rows_per_second: f64,
    /// As for [`Summarizer::writing_timeline`].
    pub with_timeline: bool,
    /// About the most that it takes. With less it makes more summaries.
    pub memory_bytes: u64,
    /// About how many tasks it makes at most.
    pub threads: usize,
    /// Runs them side by side.
    pub run: &'a dyn Fn(Vec<Task>),
}

/// The summaries of whole data files of one signal.
pub fn summarize(
    inputs: Inputs,
    options: &SummaryOptions,
) -> Result<Vec<EncodedFile>, FormatError> {
    let services = Vec::from_iter(rows_by_service(inputs)?);
    let finest = finest_resolution(inputs, &services, options.rows_per_second)?;
    let pieces = divide(inputs, &services, options.threads);
    let memory_bytes = options.memory_bytes as usize / pieces.len();
    let mut outcomes = Vec::from_iter(pieces.iter().map(|_| None));
    let tasks = pieces
        .into_iter()
        .zip(&mut outcomes)
        .map(|(piece, outcome)| -> Task {
            let summarizer = Summarizer::new(inputs[0].0.signal, options.keep_since)
                .writing_timeline(options.with_timeline)
                .keeping_longest(options.keeps_longest);
            Box::new(move || *outcome = Some(piece.count(summarizer, finest, memory_bytes)))
        });
    (options.run)(tasks.collect());
    let (mut summaries, mut drafts) = (Vec::new(), Vec::new());
    for outcome in outcomes {
        let (written, draft) = outcome.expect("every task has run")?;
        summaries.extend(written);
        drafts.push(draft);
    }
    summaries.extend(Drafts::write(drafts));
    Ok(summaries)
}

/// It is one for all the rows, so that a few strays do not leave gaps among dense periods.
fn finest_resolution(
    inputs: Inputs,
    services: &[(String, u64)],
    rows_per_second: f64,
) -> Result<Option<Resolution>, FormatError> {
    let rows = Vec::from_iter(services.iter().map(|it| it.1 as usize));
    let finest = worth::finest_resolution(&rows, rows_per_second);
    if finest == Some(Resolution::TenSeconds) {
        return Ok(finest);
    }
    let times = sample_times(inputs, u64::MAX)?;
    let seconds = times.chunk_by(|a, b| a / SECOND == b / SECOND);
    let own_rate = worth::rows_per_second(seconds.map(|it| (it[0] / SECOND, it.len() as u32)));
    Ok(worth::finest_resolution(
        &rows,
        rows_per_second.max(own_rate),
    ))
}

struct Piece<'a> {
    files: Inputs<'a>,
    /// In order, each with its rows.
    services: &'a [(String, u64)],
}

/// Each row is in exactly one piece.
fn divide<'a>(files: Inputs<'a>, services: &'a [(String, u64)], threads: usize) -> Vec<Piece<'a>> {
    let rows: u64 = services.iter().map(|it| it.1).sum();
    let share = rows.div_ceil(threads as u64).max(PIECE_ROWS_MIN);
    let (mut pieces, mut rest) = (Vec::new(), services);
    while let Some((_, rows)) = rest.first() {
        let mut taken = *rows;
        // A service goes to the piece that has its middle.
        let more = rest[1..].iter().take_while(|(_, rows)| {
            taken += rows;
            taken - rows / 2 <= share
        });
        let services = rest
            .split_off(..1 + more.count())
            .expect("they were counted");
        let parts = ((rows + share / 2) / share).max(1) as usize;
        pieces.extend(
            files
                .chunks(files.len().div_ceil(parts))
                .map(|files| Piece { files, services }),
        );
    }
    pieces
}

impl Piece<'_> {
    /// Returns the summaries that it had to write, and the drafts of the rest.
    fn count(
        self,
        mut summarizer: Summarizer,
        finest: Option<Resolution>,
        memory_bytes: usize,
    ) -> Result<(Vec<EncodedFile>, Drafts), FormatError> {
        let (signal, mut written) = (summarizer.signal, Vec::new());
        let mut drafts = Drafts::new(signal, finest);
        for services in self.passes(memory_bytes) {
            let names = &*services[0].0..=&*services[services.len() - 1].0;
            let takes = |service: &str| names.contains(&service);
            visit_by_service(
                self.files,
                summarizer.columns(),
                takes,
                |first_service, rows| {
                    summarizer.draft_before(Some(first_service), &mut drafts);
                    let mut open_bytes_max = memory_bytes;
                    summarizer.add(rows, &takes, &mut |summarizer| {
                        let open_bytes = summarizer.memory_bytes();
                        let is_too_large = open_bytes > open_bytes_max;
                        if is_too_large {
                            summarizer.draft_before(None, &mut drafts);
                        }
                        let room = memory_bytes
                            .saturating_sub(open_bytes)
                            .max(memory_bytes / 4);
                        if is_too_large || drafts.memory_bytes() > room {
                            let full = std::mem::replace(&mut drafts, Drafts::new(signal, finest));
                            written.extend(Drafts::write(vec![full]));
                        }
                        open_bytes_max = memory_bytes.max(MEMORY_TO_CUT_A_GROUP_MIN);
                    });
                },
            )?;
        }
        summarizer.draft_before(None, &mut drafts);
        drafts.days.values_mut().for_each(DayDraft::end_section);
        Ok((written, drafts))
    }

    /// The services of each pass over the files. One will do, unless there is no room for a row group of each
    /// file. A summary is the smaller the more of each service's rows it is built from.
    fn passes(&self, memory_bytes: usize) -> impl Iterator<Item = &[(String, u64)]> {
        let (rows_max, mut rows) = (memory_bytes / MEMORY_PER_OPEN_ROW, 0);
        let is_ample = rows_max >= self.files.len() * SHARED_GROUP_ROWS;
        self.services.chunk_by(move |last, next| {
            rows += last.1;
            let fits = is_ample || rows + next.1 <= rows_max as u64;
            rows *= u64::from(fits);
            fits
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use stratum_format::{RowsBuilder, encode_file};
    use stratum_model::{Log, ObjectName, Origin, Signal, Value, Version};

    use super::*;
    use crate::merge_summaries;

    fn stored(file: EncodedFile) -> (Arc<Entry>, Bytes) {
        let name = ObjectName {
            tenant: Default::default(),
            kind: file.kind,
            began: Version(0),
            unique: 0,
        };
        (file.entry(name).into(), file.bytes)
    }

    /// A second of 40 services, each of which repeats its own 200 lines. One does so `repeats` more times.
    fn second(number: Nanos, repeats: usize) -> (Arc<Entry>, Bytes) {
        let mut rows = RowsBuilder::new(Signal::Logs);
        for service in (0..40).chain(vec![20; repeats]) {
            let name = Value::Text(format!("s{service}").into());
            rows.set_origin(&Origin {
                resource: vec![("service.name".into(), name)],
                ..Origin::default()
            });
            let random = &mut SmallRng::seed_from_u64(service);
            for _ in 0..200 {
                let word = String::from_iter((0..8).map(|_| random.random_range('g'..='z')));
                rows.push_log(&Log {
                    time: number * 3 * SECOND,
                    body: Value::Text(format!("could not reach {word}").into()),
                    ..Log::default()
                });
            }
        }
        stored(encode_file(&[rows.finish()]).unwrap())
    }

    fn summaries(memory_bytes: u64, threads: usize, repeats: usize) -> Vec<(Arc<Entry>, Bytes)> {
        let options = SummaryOptions {
            keep_since: 0,
            keeps_longest: true,
            rows_per_second: 1e6,
            with_timeline: false,
            memory_bytes,
            threads,
            run: &|tasks| {
                assert!(tasks.len().abs_diff(threads) <= threads / 2);
                tasks.into_iter().for_each(|task| task())
            },
        };
        let summaries = summarize(
            &Vec::from_iter((0..10).map(|it| second(it, repeats))),
            &options,
        );
        summaries.unwrap().into_iter().map(stored).collect()
    }

    #[test]
    fn too_little_memory_makes_more_summaries_but_hardly_larger_ones() {
        let [ample, tight] = [1 << 30, 512 << 10].map(|memory_bytes| {
            let all = summaries(memory_bytes, 1, 0);
            (all.len(), all.iter().map(|it| it.1.len()).sum::<usize>())
        });
        assert!(ample.0 == 1 && tight.0 >= 4, "{ample:?}, {tight:?}");
        assert!(tight.1 <= ample.1 * 3 / 2, "{ample:?}, {tight:?}");
    }

    #[test]
    fn any_number_of_threads_make_one_summary_with_the_same_counts() {
        let merged = |threads| {
            let all = summaries(1 << 30, threads, 40);
            assert_eq!(all.len(), 1);
            merge_summaries(&all, false).unwrap().remove(0).bytes
        };
        let alone = merged(1);
        (2..8).for_each(|threads| assert!(merged(threads) == alone, "{threads}"));
    }
}
