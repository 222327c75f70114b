//! Whether the stored equals of a request's logs were neighbours, where the ids of their pairs are gone.
//!
//! A row keeps a hash of its block, but not its place there. So times have to do: two rows count as neighbours if
//! their block has no row between their times that the request lacks.

use itertools::{EitherOrBoth, Itertools};
use stratum_model::{Delivery, MINUTE, Nanos, TimeRange};

use super::EqualRow;
use crate::Identity;

/// The rows between neighbours that lie further apart are not read.
const GAP_MAX: Nanos = MINUTE;

/// The times between two logs of a request, or those of a whole block, whose equals came in one stored `block`.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    /// The second of the two, or the first of the block.
    pub row: u32,
    pub times: TimeRange,
    block: u32,
    is_of_block: bool,
}

/// The times of the rows of some stored blocks, as far as they lie in some [`Gap`]s.
pub struct BlockTimes {
    /// In order.
    blocks: Vec<u32>,
    rows: Vec<(u32, Nanos)>,
}

impl BlockTimes {
    /// With none found yet.
    pub fn of(gaps: impl Iterator<Item = Gap>) -> Self {
        Self {
            blocks: gaps.map(|it| it.block).dedup().sorted_unstable().collect(),
            rows: Vec::new(),
        }
    }

    /// A row that came under a key does not tell its block, so all those of the key and of one `resource` count as
    /// one. That is as [`Fingerprinter::resource`](crate::Fingerprinter::resource) gives it.
    pub fn block_of(delivery: Delivery, resource: u32) -> Option<u32> {
        match delivery {
            Delivery::Block(block) => Some(block),
            Delivery::Key(key) => Some(key as u32 ^ resource),
            Delivery::Request(_) => None,
        }
    }

    /// Each stored row in any of the gaps must be added once. Others may be.
    pub fn add(&mut self, block: u32, time: Nanos) {
        if self.blocks.binary_search(&block).is_ok() {
            self.rows.push((block, time));
        }
    }

    /// Tells a `request` in which of its gaps the stored block has no row that the request lacks.
    pub fn note_in(&mut self, request: &mut Identity) {
        self.rows.sort_unstable();
        let equal = request.equal_rows.iter();
        let own =
            equal.filter_map(|it| Some((it.stored_block?, request.rows[it.row as usize].time)));
        let both = (self.rows.iter().copied()).merge_join_by(own.sorted_unstable(), Ord::cmp);
        let lacked = both.filter_map(EitherOrBoth::just_left).collect_vec();
        let verdict = |gap: Gap| {
            let next = lacked.get(lacked.partition_point(|it| *it < (gap.block, gap.times.min)));
            let is_closed = next.is_none_or(|it| *it > (gap.block, gap.times.max));
            (gap.row, gap.is_of_block, is_closed)
        };
        for (row, is_of_block, is_closed) in request.gaps_to_check().map(verdict).collect_vec() {
            let at = request.equal_rows.partition_point(|it| it.row < row);
            match is_of_block {
                true => request.equal_rows[at].fills_its_times = is_closed,
                false => request.equal_rows[at].follows_last = Some(is_closed),
            }
        }
    }
}

impl Identity {
    /// Those on which it depends whether a piece of a stored block is certain, in order. No two
    /// have the same row.
    pub fn gaps_to_check(&self) -> impl Iterator<Item = Gap> {
        self.blocks().flat_map(|block| {
            let place = |row| self.equal_rows.partition_point(|it| it.row < row);
            let equal = &self.equal_rows[place(block.rows.start)..place(block.rows.end)];
            let has_twins = || {
                let hashes = equal.iter().map(|it| it.hash).sorted_unstable();
                hashes.tuple_windows().any(|(a, b)| a == b)
            };
            let is_whole = equal.len() == block.rows.len() && equal.len() > 1 && !has_twins();
            let whole = is_whole.then(|| self.gap_of(equal, block.rows.start, true));
            let pairs = (equal.windows(2))
                .filter(|it| it[0].row + 1 == it[1].row || self.has_idempotency_key);
            let pairs = pairs.filter_map(|it| self.gap_of(it, it[1].row, false));
            whole.flatten().into_iter().chain(pairs)
        })
    }

    fn gap_of(&self, equal: &[EqualRow], row: u32, is_of_block: bool) -> Option<Gap> {
        let block = equal[0].stored_block?;
        let rows = equal.iter().map(|it| &self.rows[it.row as usize]);
        let times = rows.clone().map(|it| it.time);
        let (min, max) = times.clone().minmax().into_option()?;
        let is_gap = (is_of_block || times.is_sorted())
            && max.saturating_sub(min) <= GAP_MAX
            && rows.clone().any(|it| !it.names_itself)
            && (equal.iter()).all(|it| it.stored_block == Some(block) && !it.is_of_same_block);
        is_gap.then_some(Gap {
            row,
            times: TimeRange { min, max },
            block,
            is_of_block,
        })
    }
}
