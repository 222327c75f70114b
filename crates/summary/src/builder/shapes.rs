//! Makes segments: a cell for each row, and the labels and templates that they use.

use std::collections::{BTreeMap, HashMap};

use ahash::RandomState;

use super::{
    fields::{Kept, Pair},
    service::{RowCode, ServiceRows},
};
use crate::shapes::{
    CELLS_MAX, Cell, Cube, EncodedSegment, LabelsBuilder, TICKS_PER_HOUR, UNKNOWN_TEMPLATE,
    has_too_many,
};
use crate::{Resolution, SegmentName, field};

/// One for each hour, unless an hour has very many rows.
pub(super) fn segments(name: &str, service: &ServiceRows, kept: &[Kept]) -> Vec<EncodedSegment> {
    let rows = by_hour(service);
    let encode =
        |(hour, rows)| cube(service, kept, rows).encode(SegmentName::of_service(name), hour);
    hours(&rows).map(encode).collect()
}

fn hour_of(row: &RowCode) -> usize {
    usize::from(row.tick) / TICKS_PER_HOUR
}

fn by_hour(service: &ServiceRows) -> Vec<&RowCode> {
    let mut rows = Vec::from_iter(&service.rows);
    rows.sort_by_key(|row| hour_of(row));
    rows
}

/// Each hour with its rows, in pieces of at most half a segment.
fn hours<'a>(rows: &'a [&'a RowCode]) -> impl Iterator<Item = (usize, &'a [&'a RowCode])> {
    let hours = rows.chunk_by(|a, b| hour_of(a) == hour_of(b));
    hours
        .flat_map(|rows| rows.chunks(CELLS_MAX / 2))
        .map(|rows| (hour_of(rows[0]), rows))
}

/// The spans of every service, by status and duration.
#[derive(Default)]
pub(super) struct AllServices {
    /// By resolution and hour. The last of each has room.
    cubes: BTreeMap<(Resolution, usize), Vec<Cube>>,
}

impl AllServices {
    pub fn add(&mut self, name: &str, service: &ServiceRows) {
        for (hour, rows) in hours(&by_hour(service)) {
            let cell = |row: &&RowCode| {
                Cell::new(
                    [0, row.bucket.0.into(), row.severity.into()],
                    row.tick % TICKS_PER_HOUR as u16,
                    1,
                )
            };
            let cells = Cell::add_up(rows.iter().map(cell), rows.len());
            for resolution in SegmentName::OF_ALL_BY {
                let cubes = self.cubes.entry((resolution, hour)).or_default();
                if cubes.last().is_none_or(|it| it.cells.len() > CELLS_MAX / 2) {
                    cubes.push(Cube::default());
                }
                let cube = cubes.last_mut().expect("one was begun");
                let pair = cube.streams.pair(&field::Pair::of_service(name));
                let (stream, mut labels) = (cube.streams.label(0, [pair].into_iter()), [None; 256]);
                cube.cells.extend(cells.iter().map(|cell| {
                    let severity = cell.attributes() as u8;
                    let label = labels[usize::from(severity)]
                        .get_or_insert_with(|| cube.attributes.label(severity, [].into_iter()));
                    let tick = cell.tick() - cell.tick() % resolution.ticks();
                    Cell::new([stream, cell.content(), *label], tick, cell.rows())
                }));
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let cubes = self.cubes.values().flatten();
        cubes.map(|it| 3 * size_of_val(&it.cells[..])).sum()
    }

    pub fn segments(self) -> impl Iterator<Item = EncodedSegment> {
        self.cubes
            .into_iter()
            .flat_map(|((resolution, hour), cubes)| {
                cubes
                    .into_iter()
                    .map(move |it| it.encode(SegmentName::of_all(resolution), hour))
            })
    }
}

fn cube(service: &ServiceRows, kept: &[Kept], rows: &[&RowCode]) -> Cube {
    let mut cube = Cube::default();
    let mut attributes = Labels::new(service, kept, &mut cube.attributes);
    let mut streams = Labels::new(service, kept, &mut cube.streams);
    let mut stream_numbers = vec![None; service.streams.len() as usize];
    // A set of attributes nearly always comes with one severity, so only the last is remembered.
    let mut attribute_numbers = vec![None; service.attributes.len() as usize];
    let mut template_numbers = vec![None; service.templates.len() as usize];
    if has_too_many(service.templates.len().into(), service.rows.len() as u64) {
        template_numbers.fill(Some(cube.templates.push(UNKNOWN_TEMPLATE, &[])));
    }
    cube.cells.extend(rows.iter().map(|row| {
        let stream = *stream_numbers[row.stream as usize]
            .get_or_insert_with(|| streams.add(0, service.streams.get(row.stream)));
        let own = match &mut attribute_numbers[row.attributes as usize] {
            Some((severity, number)) if *severity == row.severity => *number,
            other => {
                let number = attributes.add(row.severity, service.attributes.get(row.attributes));
                other.insert((row.severity, number)).1
            }
        };
        let content = match template_numbers.get_mut(row.template as usize) {
            Some(number) => *number.get_or_insert_with(|| {
                let (text, stamps) = (
                    service.templates.get(row.template),
                    service.stamps.get(row.template),
                );
                (cube.templates).push_template(text, stamps, service.hidden[row.template as usize])
            }),
            None => row.bucket.0.into(),
        };
        Cell::new([stream, content, own], row.tick % TICKS_PER_HOUR as u16, 1)
    }));
    cube
}

/// Writes labels, with the values that shapes are not to have hidden.
struct Labels<'a> {
    service: &'a ServiceRows,
    kept: &'a [Kept],
    builder: &'a mut LabelsBuilder,
    pairs: HashMap<Pair, u32, RandomState>,
    numbers: Vec<u32>,
}

impl<'a> Labels<'a> {
    fn new(service: &'a ServiceRows, kept: &'a [Kept], builder: &'a mut LabelsBuilder) -> Self {
        Self {
            service,
            kept,
            builder,
            pairs: HashMap::default(),
            numbers: Vec::new(),
        }
    }

    fn add(&mut self, severity: u8, pairs: &[Pair]) -> u32 {
        self.numbers.clear();
        for &pair in pairs {
            let is_shown = self.kept[pair.field() as usize] == Kept::InShapesToo;
            let pair = if is_shown {
                pair
            } else {
                Pair::hidden(pair.field())
            };
            self.numbers
                .push(*self.pairs.entry(pair).or_insert_with(|| {
                    let (field, mut text) =
                        (&self.service.fields[pair.field() as usize], Vec::new());
                    field
                        .field
                        .write(pair.value().map(|it| field.values.get(it)), &mut text);
                    self.builder.pair(&text)
                }));
        }
        self.builder.label(severity, self.numbers.iter().copied())
    }
}
