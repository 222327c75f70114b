//! Which files of a pool are worth merging. Always the smallest, so that large ones are seldom
//! rewritten.

use super::{job::Files, limits::Limits};

/// Rewriting this much takes about as long as fetching it, so any saving in files is worth it.
const FREE_BYTES: u64 = 256 << 10;
/// Up to this size, a merge is worth it sooner. It is a second of CPU.
const CHEAP_BYTES: u64 = 16 << 20;

/// For a pool that has stopped growing. Empty if nothing is worth merging.
pub(super) fn to_settle<'a>(pool: &Files<'a>, day_is_over: bool) -> Files<'a> {
    // A file is rewritten to take in this fraction of its size, or anything if it is small. Today's
    // will be asked to again and again.
    let (divisor, free_bytes) = if day_is_over {
        (32, CHEAP_BYTES)
    } else {
        (4, FREE_BYTES)
    };
    let mut files = pool.clone();
    files.sort_unstable_by_key(|&file| (file.bytes, &file.object));
    let sizes = files.iter().map(|file| file.bytes);
    let count = longest_prefix(sizes, |count, total, largest| {
        count > 1 && (total <= free_bytes || largest <= (total - largest) * divisor)
    });
    files.truncate(count);
    files
}

/// For a pool that is still growing, and would fit into one file.
pub(super) fn to_grow(mut pool: Files, limits: Limits) -> Files {
    pool.sort_unstable_by_key(|&file| (file.bytes, &file.object));
    // Beyond this, one more step on the way to a full file would be one too many.
    let grown_bytes_max = limits.file_bytes / 2;
    let is_worth_it = |count, total, largest| {
        total <= FREE_BYTES && count >= 3
            || total <= CHEAP_BYTES.min(grown_bytes_max) && total >= 4 * largest
            || total <= grown_bytes_max && total >= 7 * largest
    };
    pool.truncate(longest_prefix(pool.iter().map(|it| it.bytes), is_worth_it));
    pool
}

/// The length of the longest start of ascending `sizes` whose count, total and largest size
/// `accept` takes.
pub(super) fn longest_prefix(
    sizes: impl Iterator<Item = u64>,
    accept: impl Fn(usize, u64, u64) -> bool,
) -> usize {
    let mut total = 0;
    let accepted = (1..).zip(sizes).filter(|&(count, size)| {
        total += size;
        accept(count, total, size)
    });
    accepted.last().map_or(0, |(count, _)| count)
}
