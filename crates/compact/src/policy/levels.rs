//! Merges in a pool that is too large for one file, so that in the end it lies by service.
//!
//! A file's *level* is the number of merges behind it. While the pool grows, a range of services is
//! merged once it has [`FAN_IN`] files of one level, and the output is cut into ranges so narrow that
//! as many of them again fit into one merge. At 1.5M rows a second:
//!
//! | level | a file has | of the services |
//! |---|---|---|
//! | 1 | a second | a 12th |
//! | 2 | 20 seconds | a 100th |
//! | 3 | 5 minutes | a few, or one |
//! | settled | the hour | the same |
//!
//! When the pool stops growing, each range of a file's worth is merged across all levels. What is
//! left at the low levels is too wide for that, so it is first cut at the ranges' boundaries.

use std::{collections::HashSet, sync::Arc};

use itertools::Itertools;
use stratum_model::Entry;

use super::{
    job::{Files, Job, Step, bytes},
    limits::{Limits, memory_to_merge},
    ranges::{self, Boundary, Division},
    tiers,
};

/// More would save a rewrite at the full rate only from 60 on, for four times the files.
pub(super) const FAN_IN: usize = 16;
/// Merging small neighbours may undo a cut. So that merging ends, a file with this many merges behind
/// it is cut no more.
const MERGES_TO_CUT_MAX: u8 = 12;

/// A large file of one service gains nothing from being rewritten.
pub(super) fn is_final(file: &Entry, limits: Limits) -> bool {
    let [first, last] = file.services.bounds();
    first == last && file.bytes >= limits.final_file_bytes()
}

impl Limits {
    pub(super) fn final_file_bytes(self) -> u64 {
        self.file_bytes / 8 * 3
    }
}

/// For a pool that is still growing.
pub(super) fn grow(free: Files, limits: Limits) -> Vec<Job> {
    let levels = free.into_iter().into_group_map_by(|file| file.merges);
    let mut jobs = Vec::new();
    for (_, level) in levels.into_iter().sorted_by_key(|(level, _)| *level) {
        let groups = Division::of(level, limits.file_bytes / 2, limits.file_bytes).into_groups();
        let due = groups.filter(|group| ranges::depth(group) >= FAN_IN);
        for mut group in ranges::join(due.collect(), limits.file_bytes / 2) {
            group.sort_unstable_by_key(|&file| (file.times.hull(), &file.object));
            let mut batches = limits.pack(&group, limits.file_bytes, memory_to_merge);
            // The newest wait for more.
            if batches.len() > 1 {
                batches.pop_if(|last| last.len() < FAN_IN);
            }
            let batches = batches.into_iter().filter(|batch| batch.len() > 1);
            jobs.extend(batches.map(|batch| cutting(batch, Arc::default(), limits)));
        }
    }
    jobs
}

/// For a pool that has stopped growing. A range waits while a file across it is to be cut, and a
/// merge while one of its inputs is not free.
pub(super) fn settle(
    pool: Files,
    is_free: impl Fn(&Entry) -> bool,
    day_is_over: bool,
    limits: Limits,
) -> Vec<Job> {
    let merges = |files: &Files| merges(files, day_is_over, limits);
    let Division { ranges, straddlers } =
        Division::of(pool, limits.file_bytes, 2 * limits.file_bytes);
    let unsettled = ranges.iter().enumerate();
    let mut unsettled: Vec<_> = unsettled
        .filter(|(_, (files, _))| !merges(files).is_empty())
        .map(|(place, (files, sides))| Unsettled {
            place,
            files,
            sides,
            services: ranges::hull(files),
            bytes: bytes(files.iter().copied()),
            waits: false,
        })
        .collect();
    let sides = unsettled.iter().flat_map(|range| range.sides).flatten();
    let boundaries: Arc<[Boundary]> = sides.dedup().cloned().collect();

    let mut jobs = Vec::new();
    for (across, boundary) in straddlers {
        // Files that all hold the same services can only be parted by cutting them.
        let is_heap = bytes(across.iter().copied()) > 2 * limits.file_bytes;
        let (mut to_cut, mut rest): (Files, Files) = across.into_iter().partition(|file| {
            let services = file.services.bounds();
            let start = unsettled.partition_point(|range| range.services[1] < services[0]);
            let met = unsettled[start..].iter_mut();
            let met: Vec<_> = met
                .take_while(|range| ranges::overlap(range.services, services))
                .collect();
            let is_cut = file.merges < MERGES_TO_CUT_MAX
                && (is_heap || file.bytes <= met.iter().map(|range| range.bytes).sum());
            met.into_iter().for_each(|range| range.waits |= is_cut);
            is_cut
        });
        to_cut.retain(|file| is_free(file));
        rest.retain(|file| is_free(file));
        jobs.extend(merges(&rest));
        if !to_cut.is_empty() {
            let all = boundaries.iter().cloned().merge([boundary]).dedup();
            let boundaries: Arc<[Boundary]> = all.collect();
            let batches = limits.pack(&to_cut, limits.file_bytes, memory_to_merge);
            jobs.extend(
                batches
                    .iter()
                    .map(|it| cutting(it, boundaries.clone(), limits)),
            );
        }
    }
    unsettled.retain(|range| !range.waits);
    for neighbours in unsettled.chunk_by(|one, next| one.place + 1 == next.place) {
        let groups = neighbours.iter().map(|range| range.files.clone()).collect();
        let planned = ranges::join(groups, limits.file_bytes);
        let planned = planned.iter().flat_map(merges);
        jobs.extend(planned.filter(|job| job.inputs.iter().all(|file| is_free(file))));
    }
    jobs
}

/// The merges that are worth it among files that would best be one.
fn merges(files: &Files, day_is_over: bool, limits: Limits) -> Vec<Job> {
    let in_order = |files: &[&Arc<Entry>]| -> Vec<Job> {
        let batches = limits.pack(files, limits.file_bytes, memory_to_merge);
        let batches = batches
            .iter()
            .map(|it| tiers::to_settle(&it.to_vec(), day_is_over));
        let batches = batches.filter(|batch| !batch.is_empty());
        batches.map(|it| Job::new(Step::Settle, &it)).collect()
    };
    // If they take several, it is best for each to have few services.
    let mut by_size = tiers::to_settle(files, day_is_over);
    let mut by_service = by_size.clone();
    by_service.sort_by_key(|&file| (file.services.bounds(), file.times.hull()));
    let mut jobs = in_order(&by_service);

    // But neighbours may be too unlike in size, so the rest go by that.
    let inputs = jobs.iter().flat_map(|job| &job.inputs);
    let merged: HashSet<_> = inputs.map(|file| &file.object).collect();
    by_size.retain(|file| !merged.contains(&file.object));
    jobs.extend(in_order(&by_size));
    // Where only two fit in a merge, the smallest few may keep a good pair apart.
    for left_out in 1..by_size.len() {
        if jobs.is_empty() {
            jobs = in_order(&by_size[left_out..]);
        }
    }
    jobs
}

/// A range that has files to merge.
struct Unsettled<'r, 'a> {
    /// Among all the ranges.
    place: usize,
    files: &'r Files<'a>,
    sides: &'r [Option<Boundary>; 2],
    services: [&'a str; 2],
    bytes: u64,
    waits: bool,
}

fn cutting(inputs: &[&Arc<Entry>], boundaries: Arc<[Boundary]>, limits: Limits) -> Job {
    Job {
        range_bytes_max: limits.file_bytes / FAN_IN as u64,
        boundaries,
        ..Job::new(Step::Grow, inputs)
    }
}
