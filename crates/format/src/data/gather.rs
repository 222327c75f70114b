//! Collects one row group: copies rows from several tables, in a given order, into the leaves of a
//! file's layout.

use ahash::{AHashMap, AHashSet};
use parquet::{basic::Encoding, bloom_filter::Sbbf, errors::Result, schema::types::ColumnDescPtr};

use super::{
    Group,
    chunk_writer::{ChunkWriter, EncodedChunk, Paging},
    footer::Filters,
    group_chunks::{GroupChunks, Presence},
    layout::{Layout, Leaf},
    schema::Schema,
    templates::Templates,
    texts::Texts,
    variant_writer::VariantWriter,
};
use crate::{
    AttributeMap, Fixed, Storage,
    rows::{Cell, RowRef, Source},
};

/// Rows are copied column by column, so many at a time that their texts stay in the processor's
/// cache.
const BLOCK_ROWS: usize = 1024;
const TRACE_FILTER_ERROR_RATE: f64 = 0.05;

pub(super) struct GroupBuilder {
    rows: usize,
    filters: Filters,
    fixed: Vec<FixedBuilder>,
    has_templates: bool,
    templates: Templates,
    /// By attribute map.
    pub maps: [VariantWriter; 2],
}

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

impl GroupBuilder {
    /// Templates are worked out if the filters are of words, which is in merges.
    pub fn new(layout: &Layout, filters: Filters) -> Self {
        let has_templates = filters == Filters::Words && layout.fixed(Fixed::Template).is_some();
        let columns = Fixed::of(layout.signal).iter().copied();
        let columns =
            columns.filter(|&column| column != Fixed::Template && layout.fixed(column).is_some());
        Self {
            rows: 0,
            filters,
            has_templates,
            templates: Templates::new(has_templates),
            fixed: columns.map(FixedBuilder::new).collect(),
            maps: AttributeMap::ALL.map(|map| VariantWriter::new(map, layout.map(map).clone())),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Keeps about the room that the last rows took.
    pub fn clear(&mut self) {
        self.rows = 0;
        self.templates = Templates::new(self.has_templates);
        self.fixed.iter_mut().for_each(FixedBuilder::clear);
        self.maps.iter_mut().for_each(VariantWriter::clear);
    }

    pub fn append(&mut self, sources: &[&Source], places: &[RowRef]) {
        let is_used = |column| sources.iter().any(|source| source.may_have(column));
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
            self.templates.append(rows());
            for map in &mut self.maps {
                rows().for_each(|(source, row)| map.append(source, row));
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

    /// Each at least once. Empty if the signal has no such column.
    pub fn texts(&self, column: Fixed) -> impl Iterator<Item = &[u8]> {
        self.all_texts(column).into_iter().flat_map(Texts::distinct)
    }

    /// Texts that together have every word of the bodies.
    pub fn words(&self) -> impl Iterator<Item = &[u8]> {
        let templates = self.templates.distinct();
        let bodies = templates.is_none().then(|| self.texts(Fixed::Body));
        (templates.into_iter().flatten()).chain(bodies.into_iter().flatten())
    }

    fn all_texts(&self, column: Fixed) -> Option<&Texts> {
        match self.values(column) {
            Some(FixedValues::Texts(texts)) => Some(texts),
            _ => None,
        }
    }

    pub fn trace_ids(&self) -> impl Iterator<Item = &[u8]> {
        let Some(FixedValues::Ids(ids, width)) = self.values(Fixed::TraceId) else {
            unreachable!("both signals have it")
        };
        ids.chunks(*width)
    }

    /// Each at least once.
    pub fn attribute_values(&self) -> impl Iterator<Item = &[u8]> {
        self.maps[AttributeMap::Attributes as usize].values()
    }

    fn values(&self, column: Fixed) -> Option<&FixedValues> {
        self.fixed
            .iter()
            .find(|builder| builder.column == column)
            .map(|builder| &builder.values)
    }

    /// A chunk for each leaf of `schema`.
    pub fn encode(&mut self, schema: &Schema, paging: Paging) -> Result<Vec<EncodedChunk>> {
        let mut chunks = GroupChunks {
            schema,
            paging,
            rows: self.rows,
            by_leaf: schema.parquet.columns().iter().map(|_| None).collect(),
        };
        for builder in &mut self.fixed {
            builder.encode(&mut chunks, self.filters)?;
        }
        let body_bytes = self.all_texts(Fixed::Body).map_or(0, Texts::bytes);
        self.templates.encode(&mut chunks, body_bytes)?;
        for map in &mut self.maps {
            map.encode(&mut chunks)?;
        }
        let leaves = chunks.by_leaf.into_iter().zip(schema.parquet.columns());
        let nulls = |column: &ColumnDescPtr| EncodedChunk::of_nulls(column.clone(), self.rows);
        leaves
            .map(|(chunk, column)| chunk.map_or_else(|| nulls(column), Ok))
            .collect()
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
        self.presence.clear();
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

    /// Statistics and bloom filters are for other readers, and only where they can rule something
    /// out.
    fn encode(&mut self, chunks: &mut GroupChunks, filters: Filters) -> Result<()> {
        let (column, presence, layout) = (self.column, &mut self.presence, &chunks.schema.layout);
        let leaf = layout.fixed(column);
        match &mut self.values {
            _ if !presence.0.contains(&1) => {}
            FixedValues::Texts(texts) if column.storage() == Storage::Prose => {
                chunks.write(leaf, presence, |chunk| texts.write(chunk.of_prose()))?;
            }
            FixedValues::Texts(texts) => {
                let chunk = chunks.write(leaf, presence, |chunk| texts.write(chunk))?;
                if column == Fixed::Service {
                    chunk.add_bounds(|rows| (texts.get(rows.start), texts.get(rows.end - 1)))?;
                }
            }
            FixedValues::Integers(times) if column.storage() == Storage::Time => {
                let split = |time: &i64| (time.div_euclid(1000), time.rem_euclid(1000));
                let (micros, nanos): (Vec<_>, Vec<_>) = times.iter().map(split).unzip();
                write_deltas(&micros, leaf, presence, chunks)?;
                let write = |chunk: &mut ChunkWriter| chunk.write_deltas(&nanos);
                let chunk = chunks.write(layout.nanos(column), presence, write)?;
                chunk.is_read = nanos.iter().any(|&nanos| nanos != 0);
            }
            // Byte planes would be smaller, but Trino and DuckDB read none of integers.
            FixedValues::Integers(durations) if column == Fixed::Duration => {
                write_deltas(durations, leaf, presence, chunks)?;
            }
            // Neither a dictionary nor deltas would pay for hashes.
            FixedValues::Integers(links) if column == Fixed::Link => {
                chunks.write(leaf, presence, |chunk| {
                    chunk.write(Encoding::PLAIN, |values, page| {
                        page.extend(links[values].iter().flat_map(|it| it.to_le_bytes()));
                    })
                })?;
            }
            // A dictionary would not pay for the arrivals of a quiet service.
            FixedValues::Integers(integers)
                if column == Fixed::Arrival && seldom_repeat(integers) =>
            {
                chunks.write(leaf, presence, |chunk| chunk.write_deltas(integers))?;
            }
            FixedValues::Integers(integers) => {
                chunks.write(leaf, presence, |chunk| write_coded(integers, chunk))?;
            }
            FixedValues::Ids(ids, width) => {
                let chunk = chunks.write(leaf, presence, |chunk| {
                    chunk.write(Encoding::PLAIN, |values, page| {
                        page.extend_from_slice(&ids[values.start * *width..values.end * *width]);
                    })
                })?;
                if column == Fixed::TraceId && filters != Filters::Nothing {
                    let mut filter =
                        Sbbf::new_with_ndv_fpp(Group::ROWS_MAX as u64, TRACE_FILTER_ERROR_RATE)?;
                    ids.chunks(*width).for_each(|id| filter.insert(id));
                    filter.fold_to_target_fpp(TRACE_FILTER_ERROR_RATE);
                    chunk.bloom_filter = Some(filter);
                }
            }
        }
        Ok(())
    }
}

/// With bounds, unless some rows are NULL.
fn write_deltas(
    integers: &[i64],
    leaf: Option<Leaf>,
    presence: &mut Presence,
    chunks: &mut GroupChunks,
) -> Result<()> {
    let chunk = chunks.write(leaf, presence, |chunk| chunk.write_deltas(integers))?;
    if integers.len() == chunk.rows() {
        chunk.add_bounds(|rows| bounds(&integers[rows]))?;
    }
    Ok(())
}

/// The least and the greatest.
pub(super) fn bounds(integers: &[i64]) -> (i64, i64) {
    integers
        .iter()
        .fold((i64::MAX, i64::MIN), |(min, max), &integer| {
            (min.min(integer), max.max(integer))
        })
}

fn seldom_repeat(integers: &[i64]) -> bool {
    AHashSet::from_iter(integers).len() > integers.len() / 16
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
