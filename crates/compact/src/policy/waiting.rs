//! How long files wait for others to merge with.

use stratum_model::{Entry, Nanos, SECOND};

/// How long a flushed file waits for company. Shorter leaves as many first-merge files as it saves
/// flushed ones.
pub(super) const FLUSHED_WAIT: Nanos = 2 * SECOND;
/// The same, while files keep coming to a thin stream. A first merge makes three PUTs and a commit
/// however little it holds, and leads to later merges, while a query reads so few rows at little
/// cost.
pub(super) const THIN_FLUSHED_WAIT: Nanos = 10 * SECOND;
/// What a thin stream's flushed files stay under: a few milliseconds of a scan, and one round of
/// GETs.
pub(super) const THIN_ROWS: u64 = 50_000;
pub(super) const THIN_FILES: usize = 64;
/// How long a pool must get next to nothing before it settles. While writes go on, a pause may be
/// chance.
pub(super) const QUIET_WAIT: Waits = Waits {
    writing: 15 * SECOND,
    idle: 2 * SECOND,
};
/// The same, for summaries, which come up to a minute apart.
pub(super) const SUMMARIES_QUIET_WAIT: Waits = Waits {
    writing: 90 * SECOND,
    ..QUIET_WAIT
};
/// The same, if the merge would mostly rewrite one file, which is a waste if more is still to come.
pub(super) const LOPSIDED_WAIT: Waits = Waits {
    writing: 60 * SECOND,
    idle: 5 * SECOND,
};
/// Next to nothing is this fraction of what the largest file would take in. One slow clock must not
/// hold a pool open.
pub(super) const QUIET_DIVISOR: u64 = 100;
/// The same, of all of a pool that is too large for one file. What comes at an even rate for six
/// hours is more than this in every quiet wait.
pub(super) const LARGE_QUIET_DIVISOR: u64 = 5_000;
/// How long a file waits for others of its services, to be summarized with them. Every query scans
/// it meanwhile.
pub(super) const DENSE_SUMMARY_WAIT: Nanos = 20 * SECOND;
/// It shrinks to this as the live rows without a summary grow from half of [`DENSEST_ROWS`] to those. Halving it
/// makes summaries a third larger until they are merged. journal/summary-lag.md has the figures.
pub(super) const DENSEST_SUMMARY_WAIT: Nanos = 10 * SECOND;
pub(super) const DENSEST_ROWS: u64 = 3_000_000;
/// The same, while a day has fewer than [`DENSE_ROWS`] waiting, which take milliseconds to scan.
pub(super) const THIN_SUMMARY_WAIT: Nanos = 60 * SECOND;
pub(super) const DENSE_ROWS: u64 = 200_000;

pub(super) struct Waits {
    pub writing: Nanos,
    pub idle: Nanos,
}

impl Waits {
    pub fn of(&self, is_writing: bool) -> Nanos {
        if is_writing { self.writing } else { self.idle }
    }
}

/// What a compactor knows of a file, beyond its entry.
pub(crate) trait Observer {
    /// Whether somebody is merging it, or it cannot be read.
    fn is_taken(&self, file: &Entry) -> bool;
    /// How long it has been waiting.
    fn age(&mut self, file: &Entry) -> Nanos;
}

/// Sees every file as free, and as having waited for ever.
pub(crate) struct LongAfter;

impl Observer for LongAfter {
    fn is_taken(&self, _: &Entry) -> bool {
        false
    }

    fn age(&mut self, _: &Entry) -> Nanos {
        Nanos::MAX
    }
}
