//! How large a merge may be.

use std::sync::Arc;

use stratum_model::{Derivatives, Entry, Kind};
use stratum_summary::timeline::is_sparse;

/// About 7M rows, which one core merges in 15 s. Larger files would keep a burst of writes from
/// settling in half a minute.
const FILE_BYTES_MAX: u64 = 256 << 20;
/// Either takes a few seconds to merge.
const POSTINGS_MAX: u64 = 48_000_000;
const CELLS_MAX: u64 = 12_000_000;
const SUMMARY_WEIGHT_MAX: u64 = 32_000_000;
/// An index is merged a block at a time, and a rollup all at once.
const MEMORY_PER_POSTING: u64 = 12;
const MEMORY_PER_CELL: u64 = 64;
/// A summary is merged a block at a time, but holds one service's shapes of one window.
const MEMORY_PER_SUMMARY_WEIGHT: u64 = 16;
/// A sparse timeline is decoded whole. Any other is copied, into a buffer that grows by doubling.
const MEMORY_PER_SPARSE_BYTE: u64 = 12;
const MEMORY_PER_SPARSE_ROW: u64 = 96;
/// For the postings and cells of a row, while its first merge runs.
const MEMORY_TO_COVER_A_ROW: u64 = 96;
/// An allowance, not an estimate. A summary takes memory by the template and the term, up to 1,000
/// bytes a row, so a job builds as many, one after another, as it needs to stay within this.
const MEMORY_TO_SUMMARIZE_A_ROW: u64 = 128;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// The most that one merge reads, and so about the size of the largest file.
    pub file_bytes: u64,
    /// All of the compactor's.
    pub memory_bytes: u64,
    job_memory_bytes: u64,
}

impl Limits {
    /// Each input is a GET, and a key in the swap that the catalog commits at once.
    pub const INPUTS_MAX: usize = 256;
    /// The estimate for a merge of two small files with full row groups. A compactor with a smaller
    /// budget still starts such a job, alone. It writes small row groups, so the job holds less.
    pub const LONE_JOB_BYTES_MIN: u64 = 60 << 20;

    /// For a compactor with this much memory. The largest merge leaves room for small ones beside
    /// it.
    pub fn within(memory_bytes: u64) -> Self {
        let job_memory_bytes = memory_bytes / 8 * 5;
        // Any two files that may merge must fit, with a row group of each and one being written.
        let for_a_pair =
            memory_bytes.max(Self::LONE_JOB_BYTES_MIN) - 3 * row_group_memory(u64::MAX);
        Self {
            file_bytes: (job_memory_bytes / 4)
                .min(for_a_pair / 2)
                .clamp(1 << 20, FILE_BYTES_MAX),
            memory_bytes,
            job_memory_bytes,
        }
    }

    /// The most that a row group may have, if jobs may really hold `pool_bytes`. A merge of a pair
    /// has three open, and as many again while it encodes one and reads it back. A first merge also
    /// holds its flushed files decoded.
    pub fn group_bytes(pool_bytes: u64) -> usize {
        (pool_bytes / 10) as usize
    }

    /// For first merges and summaries, which must find room beside the largest merge.
    pub fn live(self) -> Self {
        // Each of the two also has a row group that it is writing.
        let fixed = 2 * row_group_memory(u64::MAX);
        let rest = self.job_memory_bytes / 5 * 3;
        Self {
            job_memory_bytes: rest - fixed.min(rest / 4),
            ..self
        }
    }

    /// Queries read the flushed files for as long as their merge takes, so it is kept short.
    pub fn first_merge_bytes(self) -> u64 {
        self.file_bytes / 4
    }

    /// A first merge keeps a file, an index and a rollup open for each day, in up to a megabyte.
    pub fn first_merge_days(self) -> usize {
        (self.memory_bytes >> 20).clamp(32, 256) as usize
    }

    /// The most postings, or cells, that one merge of indexes or rollups takes.
    pub fn derived_rows(self, kind: Kind) -> u64 {
        match kind {
            Kind::Index => POSTINGS_MAX.min(self.job_memory_bytes / MEMORY_PER_POSTING),
            Kind::Summary => {
                SUMMARY_WEIGHT_MAX.min(self.job_memory_bytes / MEMORY_PER_SUMMARY_WEIGHT)
            }
            _ => CELLS_MAX.min(self.job_memory_bytes / MEMORY_PER_CELL),
        }
    }

    /// Cuts `files`, in their order, into groups that one merge can take. A file that is too large
    /// stands alone.
    pub fn pack<'a, 'e>(
        self,
        mut files: &'a [&'e Arc<Entry>],
        bytes_max: u64,
        memory_of: fn(&Entry) -> u64,
    ) -> Vec<&'a [&'e Arc<Entry>]> {
        let mut groups = Vec::new();
        while !files.is_empty() {
            let (mut bytes, mut memory) = (0, 0);
            let fitting = (0..Self::INPUTS_MAX)
                .zip(files)
                .take_while(|(place, file)| {
                    bytes += file.bytes;
                    memory += memory_of(file);
                    // A small compactor must be able to merge two files, if only one job at a time.
                    let is_pair = *place < 2 && file.summarized && file.rederiving.is_none();
                    bytes <= bytes_max && (is_pair || memory <= self.job_memory_bytes)
                });
            groups.extend(files.split_off(..fitting.count().max(1)));
        }
        groups
    }
}

/// What one input adds to a merge's memory: its bytes, as many of output, and one decoded row
/// group.
pub(super) fn memory_to_merge(file: &Entry) -> u64 {
    match file.object.kind {
        Kind::Tombstones => 0,
        Kind::Index => file.rows * MEMORY_PER_POSTING,
        Kind::Rollup => file.rows * MEMORY_PER_CELL,
        Kind::Summary => file.rows * MEMORY_PER_SUMMARY_WEIGHT,
        Kind::Timeline if is_sparse(file) => {
            file.bytes * MEMORY_PER_SPARSE_BYTE + file.rows * MEMORY_PER_SPARSE_ROW
        }
        Kind::Timeline => 3 * file.bytes,
        Kind::Data => {
            let to_cover = if file.covered {
                0
            } else {
                file.rows * MEMORY_TO_COVER_A_ROW
            };
            // Large records fill a row group as so many ordinary ones would.
            let rows = file.rows.max(u64::from(file.group_bytes) / 1024);
            2 * file.bytes + row_group_memory(rows) + to_cover
        }
    }
}

/// What is derived from a file that is read without being rewritten.
pub(super) fn wanted_of(file: &Entry) -> Derivatives {
    Derivatives {
        summary: file.rederiving.is_none() || file.wanted().summary,
        ..file.wanted()
    }
}

/// What one such file adds to a job's memory. They are decoded one after another.
pub(super) fn memory_to_derive(file: &Entry) -> u64 {
    let wanted = wanted_of(file);
    let covers = wanted.index.is_some() || wanted.rollup;
    file.bytes
        + u64::from(covers) * file.rows * MEMORY_TO_COVER_A_ROW
        + u64::from(wanted.summary) * summary_memory(file.rows)
}

pub(super) fn summary_memory(rows: u64) -> u64 {
    rows * MEMORY_TO_SUMMARIZE_A_ROW
}

/// What a small job gets besides, so that it makes one summary.
pub(super) fn summary_memory_extra(rows: u64) -> u64 {
    (rows.min(48 << 10) * 1024).saturating_sub(summary_memory(rows))
}

/// A decoded row is about 420 bytes. The rest is for sorting it, and for what the allocator holds
/// back.
pub(super) fn row_group_memory(rows: u64) -> u64 {
    rows.min(16 << 10) * 1024
}
