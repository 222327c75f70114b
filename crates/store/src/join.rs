//! Which extents to fetch with one GET.

use std::ops::Range;

use stratum_model::Extent;

/// Reading this much for nothing takes 3 ms, and about as much CPU as one more GET.
const GAP_BYTES_MAX: u64 = 256 << 10;
/// Past this, the transfer takes longer than the first byte, and two GETs side by side are quicker.
const GET_BYTES_MAX: u64 = 4 << 20;

/// Cuts extents, sorted by offset, into runs of neighbours, each with the range that holds it.
pub(crate) fn join(mut extents: &[Extent]) -> impl Iterator<Item = (Range<u64>, &[Extent])> {
    std::iter::from_fn(move || {
        let mut range = extents.first()?.range();
        let mut count = 1;
        for next in extents[1..].iter().map(|extent| extent.range()) {
            if next.start.saturating_sub(range.end) > GAP_BYTES_MAX
                || next.end - range.start > GET_BYTES_MAX
            {
                break;
            }
            range.end = range.end.max(next.end);
            count += 1;
        }
        Some((range, extents.split_off(..count)?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts and ends in KiB.
    fn check(extents: &[(u64, u64)], expected: &[(u64, u64)]) {
        let extent = |&(start, end)| Extent {
            offset: start << 10,
            length: ((end - start) << 10) as u32,
            checksum: 0,
        };
        let extents: Vec<_> = extents.iter().map(extent).collect();
        let gets: Vec<_> = join(&extents)
            .map(|(range, _)| (range.start >> 10, range.end >> 10))
            .collect();
        assert_eq!(gets, expected);
        assert!(join(&extents).flat_map(|(_, run)| run).eq(&extents));
    }

    #[test]
    fn joins_neighbours_up_to_a_size() {
        check(&[], &[]);
        check(&[(0, 1), (1, 2), (258, 259)], &[(0, 259)]);
        check(&[(0, 1), (258, 259)], &[(0, 1), (258, 259)]);
        check(&[(0, 100), (10, 20)], &[(0, 100)]);
        check(
            &[(0, 3000), (3000, 6000), (6000, 6001)],
            &[(0, 3000), (3000, 6001)],
        );
        check(&[(0, 9000)], &[(0, 9000)]);
    }
}
