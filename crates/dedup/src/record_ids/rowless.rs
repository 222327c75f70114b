//! The ids by which a run goes on through logs that have no rows, since a mute or a rule rejected them.
//!
//! A log with a coarse time needs its neighbours' times for an identity. If those are rejected, nothing else is stored
//! of them, and a re-batched retry would show only the few times of the accepted logs and their next neighbours.
//!
//! 1. A try writes a *rowless pair* for each two rejected neighbours, outwards from such a log until that side has an
//!    identity.
//! 2. A try that finds a pair of such logs stored asks about its other pairs as rowless ones too, since it may accept
//!    what the first rejected.
//! 3. `decide::runs` follows them for a run's identity. Only an equal row ever cancels a log.
//!
//! They differ from the ids of other pairs, which may expire before their rows. So the window changes no outcome.

use ahash::AHashSet;
use itertools::Either;
use stratum_model::DAY;

use super::{
    Block, Identity, IdentityBuilder, Neighbour, PARTS_MAX, Part, Shape, Side, id,
    places::unkeyed_hasher, sent_time,
};
use crate::{
    Id, IdKind, Ids,
    digest::{Hasher, Tag},
    evidence::{Row, has_identity},
};

/// Some neighbours, as far as they add to an identity.
pub(crate) struct Reach(Vec<Row>);

impl Reach {
    pub fn of(row: Row) -> Self {
        Self(vec![row])
    }

    pub fn add(&mut self, row: Row) {
        if row.names_itself || self.0.iter().all(|it| it.clock != row.clock) {
            self.0.push(Row {
                equals_previous: false,
                ..row
            });
        }
    }

    pub fn has_identity(&self) -> bool {
        has_identity(&self.0)
    }
}

/// That of two neighbours, of which the `far` one lies on that `side` of the other. It is not sealed.
fn rowless_id(hasher: &mut Hasher, near: &Neighbour, far: &Neighbour, side: Side) -> (IdKind, Id) {
    let [first, last] = if side == Side::After {
        [near, far]
    } else {
        [far, near]
    };
    let hash = hasher.combine(Tag::RowlessPair, [first.hash.into(), last.hash.into()]);
    let times = [first, last].map(|it| sent_time(&it.record));
    let kind = if times.contains(&None) {
        IdKind::Block
    } else {
        IdKind::Record
    };
    (kind, id(kind, times[0].max(times[1]), first.hash, hash))
}

fn part_of((kind, id): (IdKind, Id), row: u32, is_written: bool) -> Part {
    let (shape, rows) = (Shape::RowlessPair { is_written }, row..row + 1);
    Part {
        kind,
        id,
        shape,
        rows,
        is_short_lived: false,
    }
}

fn needs_neighbours(row: &Row) -> bool {
    !row.is_stamped && !has_identity(std::slice::from_ref(row))
}

impl IdentityBuilder {
    /// Step 1, for a `block` with pairs, before its rows are added. One that is too large for these gets none.
    pub(super) fn rowless_pairs(&mut self, block: &Block) -> Vec<Part> {
        let (Block { rows, records, .. }, identity) = (block, &mut self.identity);
        let has_room = identity.parts.len() + 4 * records.len() <= PARTS_MAX;
        if !identity.has_links || !has_room || records.iter().all(|it| it.is_accepted) {
            return Vec::new();
        }
        let (mut hasher, mut parts, mut seen) = (unkeyed_hasher(), Vec::new(), AHashSet::new());
        let numbers = block.row_numbers(identity.rows.len() as u32);
        let logs =
            (0..rows.len()).filter(|&at| records[at].is_accepted && needs_neighbours(&rows[at]));
        for (at, side) in itertools::iproduct!(logs, Side::BOTH) {
            let places = match side {
                Side::Before => Either::Left((0..at).rev()),
                Side::After => Either::Right(at + 1..rows.len()),
            };
            // An id is kept until its own time has expired.
            let is_rejected = |&it: &usize| {
                !records[it].is_accepted
                    && sent_time(&rows[it]) < Some(rows[at].time.saturating_add(DAY))
            };
            let (mut reach, mut near) = (Reach::of(rows[at]), None);
            for place in places.take_while(is_rejected) {
                let far = Neighbour {
                    hash: records[place].hash as u64,
                    record: rows[place],
                    row: None,
                };
                identity.rejected_runs.push((numbers[at], side, far));
                let id = near
                    .replace(far)
                    .map(|near| rowless_id(&mut hasher, &near, &far, side));
                parts.extend(
                    id.filter(|it| seen.insert(*it))
                        .map(|it| part_of(it, numbers[at], true)),
                );
                reach.add(far.record);
                if reach.has_identity() {
                    break;
                }
            }
        }
        parts
    }
}

impl Identity {
    /// Step 2, given what is `stored`.
    pub(super) fn ask_about_rowless_pairs(&mut self, stored: &Ids) {
        let is_asked = |it: &Part| it.shape == Shape::RowlessPair { is_written: false };
        let is_stored_pair = |it: &Part| {
            matches!(
                it.shape,
                Shape::Pair | Shape::Half(_) | Shape::RejectedPair { .. }
            ) && self.rows[it.range()].iter().any(needs_neighbours)
                && stored[it.kind].contains(it.id)
        };
        if stored.is_empty()
            || self.parts.len() + 2 * self.rows.len() > PARTS_MAX
            || !self.has_holes
                && self
                    .request
                    .is_some_and(|it| stored[IdKind::Request].contains(it))
            || self.parts.iter().any(is_asked)
            || !self.parts.iter().any(is_stored_pair)
        {
            return;
        }
        let mut hasher = unkeyed_hasher();
        for (at, side) in itertools::iproduct!(0..self.rows.len(), Side::BOTH) {
            // Two rows have their pair once.
            let far = (self.neighbours(at, side).next())
                .filter(|it| side == Side::After || it.row.is_none());
            if let Some(far) = far {
                let id = rowless_id(&mut hasher, &self.as_neighbour(at), &far, side);
                self.add_unsealed_part(part_of(id, at as u32, false));
            }
        }
    }

    fn as_neighbour(&self, at: usize) -> Neighbour {
        Neighbour {
            hash: self.record_hashes[at],
            record: self.rows[at],
            row: Some(at),
        }
    }

    /// The records on that `side` of a row as they were sent, nearest first. Each comes with the id of its rowless pair
    /// with the one before.
    pub(crate) fn outwards(
        &self,
        at: usize,
        side: Side,
    ) -> impl Iterator<Item = (Neighbour, IdKind, Id)> {
        let next_row = move |at: usize| self.neighbours(at, side).find(|it| it.row.is_some());
        let rows = std::iter::successors(Some(at), move |&it| next_row(it)?.row);
        let records = rows.flat_map(move |at| {
            let key = (at as u32, side);
            let rest =
                &self.rejected_runs[self.rejected_runs.partition_point(|it| (it.0, it.1) < key)..];
            let rejected = rest.iter().take_while(move |it| (it.0, it.1) == key);
            rejected.map(|it| it.2).chain(next_row(at))
        });
        let (mut hasher, mut near) = (unkeyed_hasher(), self.as_neighbour(at));
        records.map(move |far| {
            let (kind, id) =
                rowless_id(&mut hasher, &std::mem::replace(&mut near, far), &far, side);
            (far, kind, self.stored_id(id))
        })
    }
}
