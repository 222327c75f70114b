//! The columns themselves.
//!
//! All text lies in one string, and columns hold positions in it. So a value that many rows share,
//! such as a resource attribute, is held once, and a request of one record costs only a few
//! allocations.

use std::{hint::black_box, ops::Range, sync::Arc};

use stratum_model::{Nanos, Signal};

use crate::{AttributeMap, Fixed, Severity, Storage};

#[derive(Clone, Debug)]
pub struct Rows(pub(super) Arc<Table>);

impl Rows {
    pub fn signal(&self) -> Signal {
        self.0.signal
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
    }

    pub(crate) fn table(&self) -> &Table {
        &self.0
    }
}

impl From<Table> for Rows {
    fn from(table: Table) -> Self {
        Self(Arc::new(table))
    }
}

/// A text's position in its table's string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cell {
    pub start: u32,
    pub length: u32,
}

impl Cell {
    pub const NULL: Self = Self {
        start: u32::MAX,
        length: 0,
    };

    /// Its place in a cache of `2^bits` cells of many sources.
    #[inline]
    pub fn slot(self, source: u32, bits: u32) -> usize {
        ((self.start ^ source << 16).wrapping_mul(0x9e37_79b1) >> (32 - bits)) as usize
    }
}

/// Rows beyond the end are NULL, so a column that a sender never fills costs nothing.
#[derive(Clone, Debug)]
pub(crate) enum Values {
    Texts(Vec<Cell>),
    Integers(Vec<Option<i64>>),
    /// Little-endian, and zero if absent.
    Ids(Vec<u128>),
}

impl Values {
    pub fn len(&self) -> usize {
        match self {
            Self::Texts(cells) => cells.len(),
            Self::Integers(integers) => integers.len(),
            Self::Ids(ids) => ids.len(),
        }
    }
}

/// One attribute map of every row.
#[derive(Clone, Debug, Default)]
pub(crate) struct Pairs {
    pub keys: Vec<Cell>,
    /// Which of `pairs` each row has, in any order. Rows of one resource may have the same.
    pub rows: Vec<Range<u32>>,
    pub pairs: Vec<Pair>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pair {
    /// An index into `keys`.
    pub key: u32,
    pub value: Cell,
}

impl Pairs {
    #[inline]
    pub fn of_row(&self, row: usize) -> &[Pair] {
        self.within(&self.rows[row])
    }

    /// Each run of rows that have the same pairs: its length, and those.
    pub fn runs(&self) -> impl Iterator<Item = (usize, &[Pair])> {
        self.rows
            .chunk_by(PartialEq::eq)
            .map(|rows| (rows.len(), self.within(&rows[0])))
    }

    #[inline]
    fn within(&self, range: &Range<u32>) -> &[Pair] {
        &self.pairs[range.start as usize..range.end as usize]
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Table {
    pub signal: Signal,
    pub text: String,
    /// Indexed by `Fixed`. Those of the other signal stay empty.
    pub fixed: Vec<Values>,
    /// Indexed by `AttributeMap`.
    pub attribute_maps: [Pairs; 2],
}

impl Table {
    pub fn new(signal: Signal) -> Self {
        let mut fixed = vec![Values::Ids(Vec::new()); Fixed::COUNT];
        for &column in Fixed::of(signal) {
            fixed[column as usize] = match column.storage() {
                Storage::Time | Storage::Integer => Values::Integers(Vec::new()),
                Storage::Label | Storage::Prose => Values::Texts(Vec::new()),
                Storage::Id(_) => Values::Ids(Vec::new()),
            };
        }
        Self {
            signal,
            text: String::new(),
            fixed,
            attribute_maps: Default::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.fixed[Fixed::Time as usize].len()
    }

    pub fn memory_bytes(&self) -> usize {
        let column_bytes = |values: &Values| match values {
            Values::Texts(cells) => cells.capacity() * size_of::<Cell>(),
            Values::Integers(integers) => integers.capacity() * size_of::<Option<i64>>(),
            Values::Ids(ids) => ids.capacity() * size_of::<u128>(),
        };
        let attribute_map_bytes = |attribute_map: &Pairs| {
            attribute_map.keys.capacity() * size_of::<Cell>()
                + attribute_map.rows.capacity() * size_of::<Range<u32>>()
                + attribute_map.pairs.capacity() * size_of::<Pair>()
        };
        self.text.capacity()
            + size_of_val(&self.fixed[..])
            + self.fixed.iter().map(column_bytes).sum::<usize>()
            + self
                .attribute_maps
                .iter()
                .map(attribute_map_bytes)
                .sum::<usize>()
    }

    pub fn shrink_to_fit(&mut self) {
        self.text.shrink_to_fit();
        self.attribute_maps
            .iter_mut()
            .for_each(|attribute_map| attribute_map.pairs.shrink_to_fit());
    }

    #[inline]
    pub fn store(&mut self, text: &str) -> Cell {
        stratum_memory::job::checkpoint();
        let start = self.text.len();
        self.text.push_str(text);
        assert!(
            self.text.len() < u32::MAX as usize,
            "requests and row groups are far smaller than 4 GiB"
        );
        Cell {
            start: start as u32,
            length: text.len() as u32,
        }
    }

    #[inline]
    pub fn get(&self, cell: Cell) -> Option<&str> {
        self.text
            .get(cell.start as usize..cell.start as usize + cell.length as usize)
    }

    /// Like `get`, where NULL and empty mean the same.
    #[inline]
    pub fn str(&self, cell: Cell) -> &str {
        self.get(cell).unwrap_or_default()
    }

    /// Like `str`, and quicker, since it does not look at the text.
    #[inline]
    pub fn bytes(&self, cell: Cell) -> &[u8] {
        self.text
            .as_bytes()
            .get(cell.start as usize..cell.start as usize + cell.length as usize)
            .unwrap_or_default()
    }

    #[inline]
    pub fn text_at(&self, column: Fixed, row: usize) -> Option<&str> {
        self.get(self.cell(column, row))
    }

    pub fn service_at(&self, row: usize) -> &str {
        self.text_at(Fixed::Service, row).unwrap_or_default()
    }

    #[inline]
    pub fn time_at(&self, row: usize) -> Nanos {
        self.integer(Fixed::Time, row).unwrap_or_default()
    }

    #[inline]
    pub fn severity_at(&self, row: usize) -> Severity {
        Severity::of(self.bytes(self.cell(Fixed::severity(self.signal), row)))
    }

    #[inline]
    pub fn cell(&self, column: Fixed, row: usize) -> Cell {
        let Values::Texts(cells) = &self.fixed[column as usize] else {
            unreachable!("{column:?} holds no text")
        };
        cells.get(row).copied().unwrap_or(Cell::NULL)
    }

    #[inline]
    pub fn integer(&self, column: Fixed, row: usize) -> Option<i64> {
        let Values::Integers(all) = &self.fixed[column as usize] else {
            unreachable!("{column:?} holds no integers")
        };
        all.get(row).copied().flatten()
    }

    #[inline]
    pub fn id(&self, column: Fixed, row: usize) -> u128 {
        let Values::Ids(ids) = &self.fixed[column as usize] else {
            unreachable!("{column:?} holds no ids")
        };
        ids.get(row).copied().unwrap_or(0)
    }

    #[inline]
    pub fn attribute_map(&self, attribute_map: AttributeMap) -> &Pairs {
        &self.attribute_maps[attribute_map as usize]
    }

    /// Asks for the row's attributes and body. In a loop that does nothing else, the processor
    /// waits for many rows at once.
    #[inline]
    pub fn warm(&self, row: usize) {
        for attribute_map in &self.attribute_maps {
            let pairs = attribute_map.of_row(row);
            black_box((
                pairs.first().map(|pair| pair.key),
                pairs.last().map(|pair| pair.key),
            ));
        }
        if self.signal == Signal::Logs {
            let body = self.bytes(self.cell(Fixed::Body, row));
            black_box((body.first().copied(), body.last().copied()));
        }
    }

    /// The bytes of text in each row, shared values counted for every row that has them.
    pub fn row_weights(&self) -> Vec<u32> {
        /// A Variant's numbers and offsets, which are most of a pair with a short key and no value.
        const PAIR_BYTES: u32 = 4;
        let mut weights = vec![0u32; self.len()];
        for values in &self.fixed {
            if let Values::Texts(cells) = values {
                weights
                    .iter_mut()
                    .zip(cells)
                    .for_each(|(weight, cell)| *weight = weight.saturating_add(cell.length));
            }
        }
        for attribute_map in &self.attribute_maps {
            let mut weights = weights.iter_mut();
            for (rows, pairs) in attribute_map.runs() {
                let lengths = pairs.iter().map(|pair| {
                    PAIR_BYTES + pair.value.length + attribute_map.keys[pair.key as usize].length
                });
                let length = lengths.fold(0, u32::saturating_add);
                weights
                    .by_ref()
                    .take(rows)
                    .for_each(|weight| *weight = weight.saturating_add(length));
            }
        }
        weights
    }
}

pub(crate) fn id_to_number(id: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    bytes[..id.len()].copy_from_slice(id);
    u128::from_le_bytes(bytes)
}
