//! Collects one row group: copies rows from several tables, in a given order, into the leaves of a
//! file's layout.

use ahash::AHashMap;
use parquet::{
    basic::Encoding, bloom_filter::Sbbf, errors::Result, schema::types::SchemaDescriptor,
};

use super::{
    Group,
    chunk_writer::{ChunkWriter, EncodedChunk, Levels, Paging},
    encoding,
    footer::Filters,
    layout::{KeyCounts, Layout},
    texts::Texts,
};
use crate::{
    AttributeMap, Fixed, Storage,
    rows::{Cell, RowRef, Source, Table},
};

/// Rows are copied column by column, so many at a time that their texts stay in the processor's
/// cache.
const BLOCK_ROWS: usize = 1024;
const TRACE_FILTER_ERROR_RATE: f64 = 0.05;

pub(super) fn count_keys(table: &Table, counts: &mut KeyCounts) {
    for attribute_map in AttributeMap::ALL {
        let pairs = table.attribute_map(attribute_map);
        let mut rows = vec![0; pairs.keys.len()];
        for (count, pairs) in pairs.runs() {
            pairs
                .iter()
                .for_each(|pair| rows[pair.key as usize] += count as u64);
        }
        pairs
            .keys
            .iter()
            .zip(rows)
            .for_each(|(&key, rows)| counts.add(attribute_map, table.str(key), rows));
    }
}

pub(super) struct GroupBuilder {
    rows: usize,
    fixed: Vec<FixedBuilder>,
    attribute_maps: [AttributeMapBuilder; 2],
}

/// A flat column is padded with NULLs only when it gets its next value, so a key that few rows have
/// costs the others nothing.
#[derive(Default)]
struct Presence(Vec<u8>);

struct FixedBuilder {
    column: Fixed,
    presence: Presence,
    values: FixedValues,
}

enum FixedValues {
    Texts(Texts),
    Integers(Vec<i64>),
    /// With the width of each.
    Ids(Vec<u8>, usize),
}

struct AttributeMapBuilder {
    promoted: Vec<(Presence, Texts)>,
    /// Of the keys without a column, and their values. For each row, how many it has.
    other_counts: Vec<u32>,
    others: [Texts; 2],
}

impl GroupBuilder {
    pub fn new(layout: &Layout) -> Self {
        let attribute_map_builder = |attribute_map| AttributeMapBuilder {
            promoted: layout
                .promoted(attribute_map)
                .iter()
                .map(|_| (Presence::default(), Texts::labels()))
                .collect(),
            other_counts: Vec::new(),
            others: [Texts::labels(), Texts::labels()],
        };
        let fixed = layout
            .fixed()
            .iter()
            .copied()
            .map(FixedBuilder::new)
            .collect();
        Self {
            rows: 0,
            fixed,
            attribute_maps: AttributeMap::ALL.map(attribute_map_builder),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Keeps about the room that the last rows took.
    pub fn clear(&mut self) {
        self.rows = 0;
        self.fixed.iter_mut().for_each(FixedBuilder::clear);
        self.attribute_maps
            .iter_mut()
            .for_each(AttributeMapBuilder::clear);
    }

    pub fn append(&mut self, sources: &[&Source], places: &[RowRef]) {
        let is_used = |column| {
            sources
                .iter()
                .any(|source| source.table().fixed[column as usize].len() > 0)
        };
        let mut used: Vec<_> = self
            .fixed
            .iter_mut()
            .filter(|builder| is_used(builder.column))
            .collect();
        used.iter_mut()
            .for_each(|builder| builder.presence.0.resize(self.rows, 0));
        for block in places.chunks(BLOCK_ROWS) {
            let rows = || {
                block
                    .iter()
                    .map(|place| (sources[place.source as usize], place.row as usize))
            };
            rows().for_each(|(source, row)| source.table().warm(row));
            used.iter_mut().for_each(|builder| builder.append(rows()));
            for (attribute_map, builder) in
                AttributeMap::ALL.into_iter().zip(&mut self.attribute_maps)
            {
                rows().for_each(|(source, row)| builder.append(attribute_map, source, row));
            }
        }
        self.rows += places.len();
    }

    /// Those that are not NULL. Empty if the signal has no such column.
    pub fn integers(&self, column: Fixed) -> &[i64] {
        match self.values(column) {
            Some(FixedValues::Integers(integers)) => integers,
            _ => &[],
        }
    }

    pub fn bodies(&self) -> impl Iterator<Item = &[u8]> {
        let bodies = if let Some(FixedValues::Texts(texts)) = self.values(Fixed::Body) {
            Some(texts)
        } else {
            None
        };
        bodies.into_iter().flat_map(Texts::distinct)
    }

    pub fn trace_ids(&self) -> impl Iterator<Item = &[u8]> {
        let Some(FixedValues::Ids(ids, width)) = self.values(Fixed::TraceId) else {
            unreachable!("both signals have it")
        };
        ids.chunks(*width)
    }

    /// Each at least once.
    pub fn attribute_values(&self) -> impl Iterator<Item = &[u8]> {
        let AttributeMapBuilder {
            promoted,
            others: [_, others],
            ..
        } = &self.attribute_maps[AttributeMap::Attributes as usize];
        promoted
            .iter()
            .map(|(_, values)| values)
            .chain([others])
            .flat_map(Texts::distinct)
    }

    fn values(&self, column: Fixed) -> Option<&FixedValues> {
        self.fixed
            .iter()
            .find(|builder| builder.column == column)
            .map(|builder| &builder.values)
    }

    pub fn count_keys(&self, layout: &Layout, counts: &mut KeyCounts) {
        for (attribute_map, builder) in AttributeMap::ALL.into_iter().zip(&self.attribute_maps) {
            for (key, (_, values)) in layout.promoted(attribute_map).iter().zip(&builder.promoted) {
                counts.add(attribute_map, key, values.len() as u64);
            }
            builder.others[0]
                .iter()
                .flat_map(str::from_utf8)
                .for_each(|key| counts.add(attribute_map, key, 1));
        }
    }

    /// A chunk for each leaf of `schema`, which is that of the layout.
    pub fn encode(
        &mut self,
        schema: &SchemaDescriptor,
        paging: Paging,
        filters: Filters,
    ) -> Result<Vec<EncodedChunk>> {
        let mut chunks = Vec::new();
        for FixedBuilder {
            column,
            presence,
            values,
        } in &mut self.fixed
        {
            let chunk = ChunkWriter::new(
                schema.column(chunks.len()),
                presence.levels(self.rows),
                paging,
            );
            chunks.push(values.encode(*column, chunk, filters)?);
        }
        let mut encode = |texts: &mut Texts, levels: Levels| -> Result<()> {
            let mut chunk = ChunkWriter::new(schema.column(chunks.len()), levels, paging);
            texts.write(&mut chunk)?;
            chunks.push(chunk.finish()?);
            Ok(())
        };
        for attribute_map in &mut self.attribute_maps {
            for (presence, values) in &mut attribute_map.promoted {
                encode(values, presence.levels(self.rows))?;
            }
            // A value could be NULL, so it lies one level deeper than its key.
            let (mut definitions, repetitions) = map_levels(&attribute_map.other_counts);
            encode(
                &mut attribute_map.others[0],
                Levels {
                    definitions: &definitions,
                    repetitions: &repetitions,
                },
            )?;
            definitions.iter_mut().for_each(|level| *level *= 2);
            encode(
                &mut attribute_map.others[1],
                Levels {
                    definitions: &definitions,
                    repetitions: &repetitions,
                },
            )?;
        }
        Ok(chunks)
    }
}

/// The definitions and repetitions of the keys of maps of these sizes.
fn map_levels(counts: &[u32]) -> (Vec<u8>, Vec<u8>) {
    let length = counts.iter().map(|&count| count.max(1) as usize).sum();
    let (mut definitions, mut repetitions, mut first) = (vec![1; length], vec![1; length], 0);
    for &count in counts {
        (definitions[first], repetitions[first]) = (u8::from(count > 0), 0);
        first += count.max(1) as usize;
    }
    (definitions, repetitions)
}

impl Presence {
    /// False if the row has a value already.
    #[inline(always)]
    fn mark(&mut self, row: usize) -> bool {
        if row >= self.0.len() {
            self.0.resize((row + 1).next_multiple_of(1024), 0);
        }
        std::mem::replace(&mut self.0[row], 1) == 0
    }

    fn levels(&mut self, rows: usize) -> Levels<'_> {
        self.0.resize(rows, 0);
        Levels {
            definitions: &self.0,
            repetitions: &[],
        }
    }
}

impl FixedBuilder {
    fn new(column: Fixed) -> Self {
        let values = match column.storage() {
            Storage::Time | Storage::Integer => FixedValues::Integers(Vec::new()),
            Storage::Label => FixedValues::Texts(Texts::labels()),
            Storage::Prose => FixedValues::Texts(Texts::prose()),
            Storage::Id(width) => FixedValues::Ids(Vec::new(), width),
        };
        Self {
            column,
            presence: Presence::default(),
            values,
        }
    }

    fn clear(&mut self) {
        self.presence.0.clear();
        match &mut self.values {
            FixedValues::Texts(texts) if self.column.storage() == Storage::Prose => {
                *texts = Texts::prose().sized_like(texts);
            }
            FixedValues::Texts(texts) => *texts = Texts::labels().sized_like(texts),
            FixedValues::Integers(integers) => integers.clear(),
            FixedValues::Ids(ids, _) => ids.clear(),
        }
    }

    fn append<'a>(&mut self, rows: impl Iterator<Item = (&'a Source, usize)>) {
        let (column, presence) = (self.column, &mut self.presence.0);
        match &mut self.values {
            FixedValues::Texts(texts) => {
                // Apart from the copying, so that the processor can wait for many cells at once.
                let cells: Vec<_> = rows
                    .map(|(source, row)| (source, source.table().cell(column, row)))
                    .collect();
                presence.extend(cells.iter().map(|(_, cell)| u8::from(*cell != Cell::NULL)));
                for (source, cell) in cells.into_iter().filter(|(_, cell)| *cell != Cell::NULL) {
                    texts.push(source, cell);
                }
            }
            FixedValues::Integers(integers) => presence.extend(rows.map(|(source, row)| {
                u8::from(
                    source
                        .table()
                        .integer(column, row)
                        .inspect(|&integer| integers.push(integer))
                        .is_some(),
                )
            })),
            FixedValues::Ids(ids, width) => presence.extend(rows.map(|(source, row)| {
                let (id, start) = (source.table().id(column, row), ids.len());
                ids.extend_from_slice(&id.to_le_bytes());
                ids.truncate(start + usize::from(id != 0) * *width);
                u8::from(id != 0)
            })),
        }
    }
}

impl FixedValues {
    /// Statistics and bloom filters are for other readers, and only where they can rule something
    /// out.
    fn encode(
        &mut self,
        column: Fixed,
        mut chunk: ChunkWriter,
        filters: Filters,
    ) -> Result<EncodedChunk> {
        match self {
            Self::Texts(texts) => texts.write(&mut chunk)?,
            Self::Integers(times) if column.storage() == Storage::Time => {
                chunk.write(Encoding::DELTA_BINARY_PACKED, |values, page| {
                    encoding::deltas(&times[values], page)
                })?;
            }
            Self::Integers(integers) if column == Fixed::Duration || integers.is_empty() => {
                let encode = |values, page: &mut _| encoding::byte_planes(&integers[values], page);
                chunk.write(Encoding::BYTE_STREAM_SPLIT, encode)?;
            }
            Self::Integers(integers) => write_coded(integers, &mut chunk)?,
            Self::Ids(ids, width) => chunk.write(Encoding::PLAIN, |values, page| {
                page.extend_from_slice(&ids[values.start * *width..values.end * *width]);
            })?,
        }
        let mut chunk = chunk.finish()?;
        match (column, &*self) {
            (Fixed::Service, Self::Texts(names)) => {
                chunk.with_bounds(|rows| (names.get(rows.start), names.get(rows.end - 1)))
            }
            (Fixed::Time | Fixed::Duration, Self::Integers(integers))
                if integers.len() as u64 == chunk.description.rows_written =>
            {
                chunk.with_bounds(|rows| bounds(&integers[rows]))
            }
            (Fixed::TraceId, Self::Ids(ids, width)) if filters != Filters::Nothing => {
                let mut filter =
                    Sbbf::new_with_ndv_fpp(Group::ROWS_MAX as u64, TRACE_FILTER_ERROR_RATE)?;
                ids.chunks(*width).for_each(|id| filter.insert(id));
                filter.fold_to_target_fpp(TRACE_FILTER_ERROR_RATE);
                chunk.description.bloom_filter = Some(filter);
                Ok(chunk)
            }
            _ => Ok(chunk),
        }
    }
}

/// The least and the greatest.
pub(super) fn bounds(integers: &[i64]) -> (i64, i64) {
    integers
        .iter()
        .fold((i64::MAX, i64::MIN), |(min, max), &integer| {
            (min.min(integer), max.max(integer))
        })
}

fn write_coded(integers: &[i64], chunk: &mut ChunkWriter) -> Result<()> {
    let (mut known, mut dictionary, mut codes) = (
        AHashMap::new(),
        Vec::new(),
        Vec::with_capacity(integers.len()),
    );
    for same in integers.chunk_by(i64::eq) {
        let next = known.len() as u32;
        let code = *known.entry(same[0]).or_insert_with(|| {
            dictionary.extend_from_slice(&same[0].to_le_bytes());
            next
        });
        codes.resize(codes.len() + same.len(), code);
    }
    chunk.write_coded(&dictionary, known.len(), &codes)
}

impl AttributeMapBuilder {
    fn clear(&mut self) {
        self.other_counts.clear();
        self.promoted
            .iter_mut()
            .for_each(|(presence, _)| presence.0.clear());
        for texts in self
            .promoted
            .iter_mut()
            .map(|(_, texts)| texts)
            .chain(&mut self.others)
        {
            *texts = Texts::labels().sized_like(texts);
        }
    }

    fn append(&mut self, attribute_map: AttributeMap, source: &Source, row: usize) {
        let (pairs, slots) = (
            source.table().attribute_map(attribute_map),
            &source.slots[attribute_map as usize],
        );
        let (position, mut others) = (self.other_counts.len(), 0);
        for pair in pairs.of_row(row) {
            if let Some(slot) = slots[pair.key as usize] {
                let (presence, values) = &mut self.promoted[slot as usize];
                // Only a file that we did not write can give a row the same key twice.
                if presence.mark(position) {
                    values.push(source, pair.value);
                }
            } else {
                self.others[0].push(source, pairs.keys[pair.key as usize]);
                self.others[1].push(source, pair.value);
                others += 1;
            }
        }
        self.other_counts.push(others);
    }
}
