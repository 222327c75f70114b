//! The ids by which a piece of a block knows its logs that have neither a name nor a time.
//!
//! Such a log's row has another time at each try, so no search can find it. It gets a *tie* to the nearest record on
//! either side that has a name or a time, its *anchor*. A tie hashes all the records from the anchor to the log, as they
//! were sent, so it does not matter whether the anchor is rejected.

use ahash::AHashMap;
use itertools::{Either, Itertools};

use super::{Block, IdentityBuilder, PARTS_MAX, Part, Shape, id};
use crate::{IdKind, digest::Tag, evidence::has_identity};

/// How often each tie has occurred in its block, or under a key in its request.
pub(super) type Occurrences = AHashMap<[u8; 16], u32>;

impl IdentityBuilder {
    /// For a `block` with pairs, before its rows are added. One that is too large for all its ties gets none.
    pub(super) fn ties(&mut self, block: &Block) -> Vec<Part> {
        let Block { rows, records, .. } = block;
        let is_arrival = |at: usize| rows[at].is_stamped && !rows[at].names_itself;
        let arrivals = (0..rows.len()).filter(|&at| is_arrival(at)).count();
        let ids =
            self.identity.parts.len() + self.identity.rows.len() + 2 * (rows.len() + arrivals);
        if arrivals == 0 || ids > PARTS_MAX {
            return Vec::new();
        }
        if !self.identity.has_idempotency_key {
            self.ties.clear();
        }
        let (numbers, mut ties) = (
            block.row_numbers(self.identity.rows.len() as u32),
            Vec::new(),
        );
        let accepted = (0..rows.len()).filter(|&at| is_arrival(at) && records[at].is_accepted);
        let copies = accepted.counts_by(|at| records[at].hash);
        let sides = [
            Either::Left(0..rows.len()),
            Either::Right((0..rows.len()).rev()),
        ];
        for (side, places) in (0..).zip(sides) {
            let (mut anchor, mut chain) = (0, 0);
            for at in places.skip_while(|&at| is_arrival(at)) {
                if !is_arrival(at) {
                    (anchor, chain) = (at, records[at].hash);
                    continue;
                }
                chain = self
                    .hasher
                    .combine(Tag::Tie, [chain, records[at].hash, side]);
                let hash = (self.hasher)
                    .occurrence(chain, self.ties.entry(chain.to_le_bytes()).or_default());
                let time = records[anchor].has_time.then_some(rows[anchor].time);
                ties.extend(records[at].is_accepted.then(|| Part {
                    kind: IdKind::Block,
                    id: id(IdKind::Block, time, records[anchor].neighbourhood, hash),
                    shape: Shape::Tie {
                        has_identity: has_identity(&rows[anchor..=anchor]),
                        is_certain: rows[anchor].names_itself,
                        copies: copies[&{ records[at].hash }] as u32,
                    },
                    rows: numbers[at]..numbers[at] + 1,
                    is_short_lived: false,
                }));
            }
        }
        ties
    }
}
