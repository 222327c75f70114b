//! Merges the segments of some summaries: those of one service and hour become one, where that is
//! worth rewriting them. The rest are copied.

use bytes::Bytes;
use stratum_format::{
    FormatError,
    derived::{Damage, verified},
};
use stratum_model::ObjectName;

use super::{
    CELLS_MAX, Cell, Cube, EncodedSegment, Segment, SegmentEntry, TICKS_PER_HOUR,
    block::{Block, Dimension},
};

/// A segment is left alone if it is this many times all the others, as it is beside late rows.
const SIZE_RATIO_MAX: u64 = 4;
/// Unless it is so small that rewriting it costs less than reading two.
const CELLS_ALWAYS_MERGED: u64 = 16_384;
/// A cell takes 32 bytes while it is merged, so a merge needs at most four times its inputs, or 16 MB.
const INPUT_BYTES_PER_CELL: usize = 8;
const CELLS_MIN: usize = 512 << 10;
/// Texts are stored without what neighbours share, and merged whole, in two copies. So they are
/// bounded too, to as much memory as the cells.
const TEXT_BYTES_PER_CELL: u64 = 16;

/// A segment, and the whole object that it is in.
type Input<'a> = (&'a SegmentEntry, &'a ObjectName, &'a Bytes);

/// Gives `write` the outputs in their order. `input_bytes` are those of all the objects.
pub(crate) fn merge_segments(
    mut inputs: Vec<Input>,
    input_bytes: usize,
    mut write: impl FnMut(EncodedSegment),
) -> Result<(), FormatError> {
    let cells_max = (input_bytes / INPUT_BYTES_PER_CELL).clamp(CELLS_MIN, CELLS_MAX) as u64;
    inputs.sort_by_cached_key(|it| (it.0.name.place(), it.0.first_tick));
    for alike in inputs.chunk_by(|a, b| (&a.0.name, a.0.hour()) == (&b.0.name, b.0.hour())) {
        let sizes = Vec::from_iter(
            alike
                .iter()
                .map(|it| (it.0.cells, it.0.rows, it.0.text_bytes)),
        );
        for group in choose(&sizes, cells_max) {
            write(match group[..] {
                [alone] => copy(alike[alone])?,
                _ => {
                    let mut cube = Cube::default();
                    cube.cells
                        .reserve_exact(group.iter().map(|&it| sizes[it].0 as usize).sum());
                    group.iter().try_for_each(|&it| add(alike[it], &mut cube))?;
                    cube.encode(alike[0].0.name.clone(), alike[0].0.hour())
                }
            });
        }
    }
    Ok(())
}

/// From the cells, rows and text bytes of some segments, the numbers of those that are to become each output.
fn choose(sizes: &[(u64, u64, u64)], cells_max: u64) -> Vec<Vec<usize>> {
    let text_max = cells_max * TEXT_BYTES_PER_CELL;
    let is_full =
        |&(cells, _, text): &(u64, u64, u64)| cells > cells_max * 3 / 4 || text > text_max * 3 / 4;
    let all: u64 = sizes.iter().filter(|it| !is_full(it)).map(|it| it.0).sum();
    let (mut groups, mut open) = (Vec::<Vec<usize>>::new(), None::<(usize, u64, u64, u64)>);
    for (number, size @ &(cells, rows, text)) in sizes.iter().enumerate() {
        let stays =
            is_full(size) || cells > CELLS_ALWAYS_MERGED.max((all - cells) * SIZE_RATIO_MAX);
        match &mut open {
            _ if stays => groups.push(vec![number]),
            Some(it)
                if it.1 + cells <= cells_max
                    && it.3 + text <= text_max
                    && it.2.saturating_add(rows) <= u32::MAX.into() =>
            {
                groups[it.0].push(number);
                (it.1, it.2, it.3) = (it.1 + cells, it.2 + rows, it.3 + text);
            }
            _ => {
                open = Some((groups.len(), cells, rows, text));
                groups.push(vec![number]);
            }
        }
    }
    groups
}

fn copy((entry, object, bytes): Input) -> Result<EncodedSegment, FormatError> {
    Ok(EncodedSegment {
        entry: entry.clone(),
        body: verified(object, bytes, entry.body)?,
        header: verified(object, bytes, entry.header)?,
    })
}

fn add((entry, object, bytes): Input, cube: &mut Cube) -> Result<(), FormatError> {
    let damaged = |damage: Damage| damage.of(object);
    let segment =
        Segment::decode(entry, &verified(object, bytes, entry.header)?).map_err(damaged)?;
    let first_template = cube.templates.len();
    for extent in segment.template_extents() {
        cube.templates
            .append(&verified(object, bytes, extent)?)
            .map_err(damaged)?;
    }
    let contents = match cube.templates.len() {
        0 => Vec::from_iter(0..segment.contents),
        end => Vec::from_iter(first_template..end),
    };
    let streams = cube.streams.add(&segment.streams);
    let attributes = cube.attributes.add(&segment.attributes);
    for block in &segment.projections[0].blocks {
        let bytes = verified(object, bytes, segment.in_object(block.extent))?;
        let numbers = [&streams[..], &contents, &attributes];
        let added =
            Block::open(block, &bytes).and_then(|it| add_block(&it, numbers, &mut cube.cells));
        added.map_err(damaged)?;
    }
    Ok(())
}

/// `numbers` has the new number of each stream, content and attribute set.
fn add_block(block: &Block, numbers: [&[u32]; 3], cells: &mut Vec<Cell>) -> Result<(), Damage> {
    let column = |dimension, count: usize| {
        let values = block.column(dimension)?;
        let are_known = values.iter().max().is_none_or(|&it| (it as usize) < count);
        Damage::check(are_known, "a cell has a number that its segment lacks").map(|()| values)
    };
    let columns = [
        column(Dimension::Stream, numbers[0].len())?,
        column(Dimension::Content, numbers[1].len())?,
        column(Dimension::Attributes, numbers[2].len())?,
    ];
    let (ticks, rows) = (column(Dimension::Tick, TICKS_PER_HOUR)?, block.rows()?);
    cells.extend(
        ticks
            .into_iter()
            .zip(rows)
            .enumerate()
            .map(|(at, (tick, rows))| {
                let renumbered = [0, 1, 2].map(|it| numbers[it][columns[it][at] as usize]);
                Cell::new(renumbered, tick as u16, rows)
            }),
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_segments_of_like_size_are_rewritten() {
        let check = |thousands: &[u64], expected: &[&[usize]]| {
            let sizes = Vec::from_iter(thousands.iter().map(|it| (it * 1_000, it * 1_000, 0)));
            assert_eq!(choose(&sizes, 8_000_000), expected);
        };
        check(&[10, 1], &[&[0, 1]]);
        check(&[900, 1_000, 800], &[&[0, 1, 2]]);
        // Late rows.
        check(&[5, 4_000, 7], &[&[0, 2], &[1]]);
        check(&[7_000, 3_000, 3_000, 3_000], &[&[0], &[1, 2], &[3]]);
    }

    #[test]
    fn segments_of_long_templates_are_not_unpacked_all_at_once() {
        let sizes = [26, 3, 3, 3].map(|megabytes| (400, 400, megabytes * 1_000_000));
        assert_eq!(choose(&sizes, CELLS_MIN as u64), [&[0][..], &[1, 2], &[3]]);
    }
}
