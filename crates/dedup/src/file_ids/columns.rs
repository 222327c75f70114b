//! How a file's lineage stores the ids and the rows of a request: by columns, which compress well.

use std::iter::repeat;

use bytes::Bytes;
use itertools::izip;
use stratum_model::Nanos;
use stratum_wire::{Error, convert, message};

use crate::{
    Id, IdKind, Part, Shape,
    evidence::Row,
    set::{join_hashes, split_hashes, steps, sums},
};

/// A request's parts, after its own id as if that were a block's. Their families are not kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Parts(pub Vec<Part>);
convert!(Parts as PartColumns, Parts::to_columns, Parts::from_columns);

/// There may be an id for every row. All but the hashes compress to nothing, if they lie apart from
/// those.
struct PartColumns {
    kinds: Vec<IdKind>,
    /// For each id, the steps from the one before to its time, first row and end.
    steps: Vec<i64>,
    upper_hashes: Bytes,
    lower_hashes: Bytes,
    /// 0 for a named record, 1 for a pair, and for a block 2 more than its `refused_before`. Legacy
    /// files have none: each of their ids stood by itself, as that of a named record does.
    shapes: Vec<u32>,
    /// The id of each [`Shape::Sorted`], after the position of its block in the columns above. It is
    /// not in those, since earlier releases would take its rows to be in order.
    sorted: Vec<(usize, Id)>,
}
message!(PartColumns { 1 kinds, 2 steps, 3 upper_hashes, 4 lower_hashes, 5 shapes, 6 sorted });

impl Parts {
    fn to_columns(&self) -> PartColumns {
        let (mut steps, mut before) = (Vec::with_capacity(3 * self.0.len()), [0; 3]);
        let (mut shapes, mut sorted) = (Vec::with_capacity(self.0.len()), Vec::new());
        for Part {
            id, rows, shape, ..
        } in &self.0
        {
            shapes.push(match shape {
                Shape::Named | Shape::Place { .. } => 0,
                Shape::Pair | Shape::Half(_) => 1,
                Shape::RejectedPair { .. }
                | Shape::RowlessPair { .. }
                | Shape::Tie { .. }
                | Shape::Mark => {
                    unreachable!("a file keeps those apart")
                }
                Shape::Block { refused_before } => 2 + refused_before,
                Shape::Sorted => {
                    sorted.push((shapes.len() - 1, *id));
                    continue;
                }
            });
            let numbers = [id.time, rows.start.into(), rows.end.into()];
            for (number, before) in numbers.into_iter().zip(before) {
                steps.push(number.wrapping_sub(before));
            }
            before = numbers;
        }
        let parts = self.0.iter().filter(|part| part.shape != Shape::Sorted);
        let [upper_hashes, lower_hashes] = split_hashes(parts.clone().map(|part| part.id.hash));
        PartColumns {
            kinds: parts.map(|part| part.kind).collect(),
            steps,
            upper_hashes,
            lower_hashes,
            shapes,
            sorted,
        }
    }

    fn from_columns(columns: PartColumns) -> Result<Self, Error> {
        let count = columns.kinds.len();
        if columns.steps.len() != 3 * count || columns.upper_hashes.len() != 8 * count {
            return Err(Error::Malformed("the parts of some ids are missing"));
        }
        let hashes = join_hashes(&columns.upper_hashes, &columns.lower_hashes);
        let shapes = columns.shapes.into_iter().chain(repeat(0));
        let (mut parts, mut numbers) = (Vec::new(), [0i64; 3]);
        let mut sorted = columns.sorted.into_iter().peekable();
        for (position, kind, steps, hash, shape) in
            izip!(0.., columns.kinds, columns.steps.chunks(3), hashes, shapes)
        {
            numbers = [0, 1, 2].map(|at| numbers[at].wrapping_add(steps[at]));
            let [time, start, end] = numbers;
            let shape = match shape {
                0 if kind != IdKind::Request => Shape::Named,
                1 => Shape::Pair,
                _ => Shape::Block {
                    refused_before: shape.saturating_sub(2),
                },
            };
            let part = |id, shape| Part {
                kind,
                id,
                shape,
                rows: start as u32..end as u32,
                is_short_lived: false,
            };
            parts.push(part(Id { time, hash }, shape));
            let sorted = sorted.next_if(|it| it.0 == position);
            parts.extend(sorted.map(|(_, id)| part(id, Shape::Sorted)));
        }
        Ok(Self(parts))
    }
}

/// Stored as the steps between their clocks, how far each one's time is from its clock, and their
/// flags.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Rows(pub Vec<Row>);
convert!(
    Rows as (Vec<i64>, Vec<i64>, Bytes),
    Rows::to_columns,
    Rows::from_columns
);

impl Rows {
    fn to_columns(&self) -> (Vec<i64>, Vec<i64>, Bytes) {
        let flags = |row: &Row| {
            u8::from(row.is_stamped)
                | u8::from(row.names_itself) << 1
                | u8::from(row.names_instance) << 2
                | u8::from(row.equals_previous) << 3
                | u8::from(row.is_on_a_tick) << 4
                | u8::from(row.is_findable) << 5
                | u8::from(row.may_change_service) << 6
        };
        let rows = self.0.iter();
        (
            steps(rows.clone().map(|row| row.clock)),
            (rows.clone().map(|row| row.time.wrapping_sub(row.clock))).collect(),
            rows.map(flags).collect(),
        )
    }

    fn from_columns((steps, offsets, flags): (Vec<i64>, Vec<i64>, Bytes)) -> Result<Self, Error> {
        let row = |(clock, offset, flags): (Nanos, i64, u8)| Row {
            time: clock.wrapping_add(offset),
            clock,
            is_stamped: flags & 1 != 0,
            names_itself: flags & 1 << 1 != 0,
            names_instance: flags & 1 << 2 != 0,
            equals_previous: flags & 1 << 3 != 0,
            is_on_a_tick: flags & 1 << 4 != 0,
            is_findable: flags & 1 << 5 != 0,
            // Its flush has looked for tombstones.
            is_rewritten: false,
            may_change_service: flags & 1 << 6 != 0,
        };
        Ok(Self(izip!(sums(&steps), offsets, flags).map(row).collect()))
    }
}
