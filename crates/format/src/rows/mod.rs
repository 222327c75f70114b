//! Rows in memory, column by column: what a request becomes, and what a row group is read into for a merge.
//!
//! All text lies in one string, and columns hold positions in it. So a value that many rows share, such as a resource
//! attribute, is held once, and a request of one record costs only a few allocations.

mod builder;
mod details;
mod order;
mod restore;
mod source;

use std::sync::Arc;

pub use builder::RowsBuilder;
pub(crate) use order::{Place, SortKey, sorted};
pub(crate) use source::Source;
use stratum_model::{Nanos, Signal};

use crate::{Bag, Fixed, Outcome, Storage};

#[derive(Clone, Debug)]
pub struct Rows(Arc<Table>);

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
    pub const NULL: Self = Self { start: u32::MAX, length: 0 };

    /// Its place in a cache of `2^bits` cells of many sources.
    pub fn slot(self, source: u32, bits: u32) -> usize {
        ((self.start ^ source << 16).wrapping_mul(0x9e37_79b1) >> (32 - bits)) as usize
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Values {
    Texts(Vec<Cell>),
    Integers(Vec<Option<i64>>),
    /// Little-endian, and zero if absent.
    Ids(Vec<u128>),
}

/// One bag of every row: row `n` has the pairs from `offsets[n]` up to `offsets[n + 1]`, in any order.
#[derive(Clone, Debug)]
pub(crate) struct Pairs {
    pub keys: Vec<Cell>,
    pub offsets: Vec<u32>,
    pub pairs: Vec<Pair>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pair {
    /// An index into `keys`.
    pub key: u32,
    pub value: Cell,
}

impl Pairs {
    pub fn of_row(&self, row: usize) -> &[Pair] {
        &self.pairs[self.offsets[row] as usize..self.offsets[row + 1] as usize]
    }

    pub fn end_row(&mut self) {
        self.offsets.push(self.pairs.len() as u32);
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Table {
    pub signal: Signal,
    pub text: String,
    /// Indexed by `Fixed`. Those of the other signal stay empty.
    pub fixed: Vec<Values>,
    /// Indexed by `Bag`.
    pub bags: [Pairs; 2],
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
        let bags = Bag::ALL.map(|_| Pairs { keys: Vec::new(), offsets: vec![0], pairs: Vec::new() });
        Self { signal, text: String::new(), fixed, bags }
    }

    pub fn len(&self) -> usize {
        self.integers(Fixed::Time).len()
    }

    pub fn memory_bytes(&self) -> usize {
        let column_bytes = |values: &Values| match values {
            Values::Texts(cells) => cells.capacity() * size_of::<Cell>(),
            Values::Integers(integers) => integers.capacity() * size_of::<Option<i64>>(),
            Values::Ids(ids) => ids.capacity() * size_of::<u128>(),
        };
        let bag_bytes = |bag: &Pairs| {
            bag.keys.capacity() * size_of::<Cell>()
                + bag.offsets.capacity() * size_of::<u32>()
                + bag.pairs.capacity() * size_of::<Pair>()
        };
        self.text.capacity()
            + size_of_val(&self.fixed[..])
            + self.fixed.iter().map(column_bytes).sum::<usize>()
            + self.bags.iter().map(bag_bytes).sum::<usize>()
    }

    pub fn shrink_to_fit(&mut self) {
        self.text.shrink_to_fit();
        self.bags.iter_mut().for_each(|bag| bag.pairs.shrink_to_fit());
    }

    pub fn store(&mut self, text: &str) -> Cell {
        let start = self.text.len();
        self.text.push_str(text);
        assert!(self.text.len() < u32::MAX as usize, "requests and row groups are far smaller than 4 GiB");
        Cell { start: start as u32, length: text.len() as u32 }
    }

    pub fn get(&self, cell: Cell) -> Option<&str> {
        self.text.get(cell.start as usize..cell.start as usize + cell.length as usize)
    }

    /// Like `get`, where NULL and empty mean the same.
    pub fn str(&self, cell: Cell) -> &str {
        self.get(cell).unwrap_or_default()
    }

    /// Like `str`, and quicker, since it does not look at the text.
    pub fn bytes(&self, cell: Cell) -> &[u8] {
        self.text.as_bytes().get(cell.start as usize..cell.start as usize + cell.length as usize).unwrap_or_default()
    }

    pub fn text_at(&self, column: Fixed, row: usize) -> Option<&str> {
        self.get(self.texts(column)[row])
    }

    pub fn time_at(&self, row: usize) -> Nanos {
        self.integers(Fixed::Time)[row].unwrap_or_default()
    }

    pub fn outcome_at(&self, row: usize) -> Outcome {
        Outcome::of(self.bytes(self.texts(Fixed::outcome(self.signal))[row]))
    }

    pub fn texts(&self, column: Fixed) -> &[Cell] {
        match &self.fixed[column as usize] {
            Values::Texts(cells) => cells,
            _ => unreachable!("{column:?} holds no text"),
        }
    }

    pub fn integers(&self, column: Fixed) -> &[Option<i64>] {
        match &self.fixed[column as usize] {
            Values::Integers(integers) => integers,
            _ => unreachable!("{column:?} holds no integers"),
        }
    }

    pub fn ids(&self, column: Fixed) -> &[u128] {
        match &self.fixed[column as usize] {
            Values::Ids(ids) => ids,
            _ => unreachable!("{column:?} holds no ids"),
        }
    }

    pub fn bag(&self, bag: Bag) -> &Pairs {
        &self.bags[bag as usize]
    }

    /// The bytes of text in each row, shared values counted for every row that has them.
    pub fn row_weights(&self) -> Vec<u32> {
        let mut weights = vec![0u32; self.len()];
        for values in &self.fixed {
            if let Values::Texts(cells) = values {
                weights.iter_mut().zip(cells).for_each(|(weight, cell)| *weight = weight.saturating_add(cell.length));
            }
        }
        for bag in &self.bags {
            for (row, weight) in weights.iter_mut().enumerate() {
                let lengths = bag.of_row(row).iter().map(|pair| pair.value.length + bag.keys[pair.key as usize].length);
                *weight = lengths.fold(*weight, u32::saturating_add);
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
