//! Whether the stored equals of a request's logs were neighbours, where the ids of their pairs are gone.
//!
//! A row keeps a hash of its block, but not its place there. So times have to do: two rows count as neighbours if
//! their block has no row between their times that the request lacks.

use ahash::AHashMap;
use itertools::{EitherOrBoth, Itertools};
use stratum_model::{Delivery, MINUTE, Nanos, TimeRange};

use crate::{Findings, Identity};

/// The rows between neighbours that lie further apart are not read.
const GAP_MAX: Nanos = MINUTE;

/// The times between two logs of a request, or those of a whole block, whose equals came in one stored `block`.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    /// The second of the two, or the first of the block.
    pub row: u32,
    pub times: TimeRange,
    block: u32,
    /// What that block is in the rows of other tries, if the request is sealed.
    other_forms: Option<[u32; 2]>,
    is_of_block: bool,
}

/// The times of the rows of some stored blocks, as far as they lie in some [`Gap`]s.
pub struct BlockTimes {
    /// Each form of each, with the block that it stands for.
    blocks: AHashMap<u32, u32>,
    rows: Vec<(u32, Nanos)>,
}

impl BlockTimes {
    /// With none found yet.
    pub fn of(gaps: impl Iterator<Item = Gap>) -> Self {
        let forms = |gap: Gap| {
            let all = gap.other_forms.into_iter().flatten().chain([gap.block]);
            all.map(move |it| (it, gap.block))
        };
        Self {
            blocks: gaps.flat_map(forms).collect(),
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
        if let Some(&block) = self.blocks.get(&block) {
            self.rows.push((block, time));
        }
    }

    /// Notes in which of its gaps the stored block has no row that the `request` lacks.
    pub fn note_in(&mut self, findings: &mut Findings, request: &Identity) {
        self.rows.sort_unstable();
        let equal = std::iter::zip(&findings.rows, &request.rows);
        let own = equal.filter_map(|(found, row)| Some((found.stored_block?, row.time)));
        let both = (self.rows.iter().copied()).merge_join_by(own.sorted_unstable(), Ord::cmp);
        let lacked = both.filter_map(EitherOrBoth::just_left).collect_vec();
        for gap in request.gaps_to_check(findings) {
            let next = lacked.get(lacked.partition_point(|it| *it < (gap.block, gap.times.min)));
            let is_closed = next.is_none_or(|it| *it > (gap.block, gap.times.max));
            match gap.is_of_block {
                true => findings.rows[gap.row as usize].fills_its_times = is_closed,
                false => findings.rows[gap.row as usize].follows_last = Some(is_closed),
            }
        }
        findings.has_gaps = true;
    }
}

impl Identity {
    /// Those on which it depends whether a piece of a stored block is certain, in order. No two have the same row.
    pub fn gaps_to_check(&self, findings: &Findings) -> Vec<Gap> {
        let mut gaps = Vec::new();
        for block in self.blocks() {
            let equal = Vec::from_iter(block.range().filter(|&at| findings.of(at).copies > 0));
            if equal.len() == block.rows.len()
                && equal.len() > 1
                && !self.has_twins_in(block.range())
            {
                gaps.extend(self.gap_of(findings, &equal, true));
            }
            let pairs =
                (equal.windows(2)).filter(|it| it[0] + 1 == it[1] || self.has_idempotency_key);
            gaps.extend(pairs.filter_map(|it| self.gap_of(findings, it, false)));
        }
        gaps
    }

    fn gap_of(&self, findings: &Findings, equal: &[usize], is_of_block: bool) -> Option<Gap> {
        let block = findings.of(equal[0]).stored_block?;
        let rows = equal.iter().map(|&at| &self.rows[at]);
        let times = rows.clone().map(|it| it.time);
        let (min, max) = times.clone().minmax().into_option()?;
        let mut found = equal.iter().map(|&at| findings.of(at));
        let is_gap = (is_of_block || times.is_sorted())
            && max.saturating_sub(min) <= GAP_MAX
            && rows.clone().any(|it| !it.names_itself)
            && found.all(|it| it.stored_block == Some(block) && !it.is_of_same_block);
        is_gap.then_some(Gap {
            row: equal[usize::from(!is_of_block)] as u32,
            times: TimeRange { min, max },
            block,
            other_forms: self.other_forms_of_keyed(block),
            is_of_block,
        })
    }
}
