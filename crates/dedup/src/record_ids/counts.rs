//! The ids that count the copies of a repeated log which states no time.
//!
//! Other logs are counted in the stored rows, but these cannot be found there. So each has an id with the nearest
//! record on either side that has a time or a name. Its receipt says how many copies its block had, or its request if
//! that has a key. At least as many are stored (`ledger`). Such an id leaves no row out by itself.

use ahash::AHashSet;
use itertools::{Either, Itertools};

use super::{Identity, PARTS_MAX, Part, Shape, id};
use crate::{
    IdKind,
    digest::{Hasher, Tag},
};

impl Identity {
    /// Once it has its `twins` and its `repeats`. Room is left for the ids of places (`holes`).
    pub(super) fn add_counts(&mut self, hasher: &mut Hasher) {
        let (rows, hashes) = (&self.rows, &self.record_hashes);
        if self.twins.is_empty() && self.repeats.is_empty()
            || self.parts.len() + 4 * rows.len() > PARTS_MAX
        {
            return;
        }
        let is_counted = |at: usize| rows[at].is_stamped && !rows[at].names_itself;
        let blocks = || self.blocks().filter(|it| it.range().end <= hashes.len());
        let logs = blocks().flat_map(|block| block.range().map(|at| (block.group, at)));
        let counts = (logs.filter(|it| is_counted(it.1))).counts_by(|it| (it.0, hashes[it.1]));
        let (mut parts, mut seen) = (Vec::new(), AHashSet::new());
        for block @ &Part { group, .. } in blocks() {
            for places in [
                Either::Left(block.range()),
                Either::Right(block.range().rev()),
            ] {
                let mut nearest = 0;
                for at in places.skip_while(|&at| is_counted(at)) {
                    if !is_counted(at) {
                        nearest = at;
                    } else if let copies @ 2.. = counts[&(group, hashes[at])] as u32
                        && seen.insert((group, hashes[nearest], hashes[at]))
                    {
                        let words = [nearest, at].map(|it| hashes[it].into());
                        let hash = hasher.combine(Tag::Count, words);
                        let time = (!rows[nearest].names_itself).then_some(rows[nearest].time);
                        parts.push(Part {
                            kind: IdKind::Block,
                            id: id(IdKind::Block, time, hashes[at], hash),
                            shape: Shape::Count { copies },
                            group,
                            rows: at as u32..at as u32 + 1,
                            is_short_lived: false,
                        });
                    }
                }
            }
        }
        self.parts.extend(parts);
    }
}
