//! The counts by term of all the services so far, and their writing in the order of their keys.
//!
//! They are dealt out by position as they come. So each pile is sorted within the processor's cache,
//! however many services there are.

use crate::{
    interner::Arena,
    key::{self, List, POSITIONS},
    resolution::Level,
    table::{Cell, Row, Writer},
};

pub(super) struct Draft {
    /// By position.
    piles: Vec<Pile>,
    key: Vec<u8>,
}

/// A key comes once for each service, in the order of their labels.
#[derive(Clone, Default)]
struct Pile {
    keys: Arena<u8>,
    cells: Arena<Cell>,
}

impl Default for Draft {
    fn default() -> Self {
        Self {
            piles: vec![Pile::default(); POSITIONS],
            key: Vec::new(),
        }
    }
}

impl Draft {
    /// `term` is a name and a tail. Its cells are in order, and of labels that come after all so far.
    pub fn add(&mut self, list: List, term: &[u8], cells: &mut [Cell]) {
        let (name, tail) = term.split_at(list.name_length(term).expect("it starts with a name"));
        let position = list.position(name);
        let window = |cell: &Cell| key::window_bytes(Level::Sparse, cell.period);
        cells.sort_by_key(window);
        for cells in cells.chunk_by(|a, b| window(a) == window(b)) {
            self.key.clear();
            self.key.extend(list.prefix(position));
            self.key.extend_from_slice(name);
            self.key.extend(window(&cells[0]));
            self.key.extend_from_slice(tail);
            self.piles[position].keys.push(&self.key);
            self.piles[position].cells.push(cells);
        }
    }

    pub fn write(self, writer: &mut Writer) {
        let (mut order, mut all) = (Vec::new(), Vec::new());
        for Pile { keys, cells } in self.piles {
            order.clear();
            order.extend(keys.iter().map(leading_bytes).zip(0..));
            order.sort_unstable();
            for alike in order.chunk_by_mut(|a, b| a.0 == b.0) {
                alike.sort_by_key(|it| keys.get(it.1));
                for same in alike.chunk_by(|a, b| keys.get(a.1) == keys.get(b.1)) {
                    all.clear();
                    same.iter()
                        .for_each(|it| all.extend_from_slice(cells.get(it.1)));
                    let (key, cells) = (keys.get(same[0].1), &all[..]);
                    writer.push(Row { key, cells }).expect("it was made here");
                }
            }
        }
    }
}

/// As a number, which compares quickly. The first byte is the same throughout a pile.
fn leading_bytes(key: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    let leading = &key[1..key.len().min(17)];
    bytes[..leading.len()].copy_from_slice(leading);
    u128::from_be_bytes(bytes)
}
