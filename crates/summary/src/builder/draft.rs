//! The counts by term of all the services so far, and their writing in the order of their keys.
//!
//! They are dealt out by position as they come. So each pile is sorted within the processor's cache,
//! however many services there are.

use crate::{
    Longest,
    key::{self, List, POSITIONS, WINDOW_BYTES},
    resolution::Level,
    table::{Cell, Row, Writer},
};

/// A label, a period, a longest span and a count.
const CELL_BYTES: usize = 4 + 2 + 2 + 4;

pub(super) struct Draft {
    /// By position. A record is the length of its key, the number of its cells, the key and the cells.
    /// A key comes once for each service, in the order of their labels.
    piles: Vec<Vec<u8>>,
    bytes: usize,
}

impl Default for Draft {
    fn default() -> Self {
        Self {
            piles: vec![Vec::new(); POSITIONS],
            bytes: 0,
        }
    }
}

impl Draft {
    /// `term` is a name and a tail. Its cells are in order, and of labels that come after all so far.
    pub fn add(&mut self, list: List, term: &[u8], cells: &mut [Cell]) {
        let (name, tail) = term.split_at(list.name_length(term).expect("it starts with a name"));
        stratum_memory::job::checkpoint();
        let position = list.position(name);
        let window = |cell: &Cell| key::window_bytes(Level::Sparse, cell.period);
        cells.sort_by_key(window);
        let pile = &mut self.piles[position];
        for cells in cells.chunk_by(|a, b| window(a) == window(b)) {
            let key_length = 2 + term.len() + WINDOW_BYTES;
            let more = 4 + key_length + CELL_BYTES * cells.len();
            self.bytes += more;
            if pile.capacity() - pile.len() < more {
                // Doubling would leave a third of the memory unused.
                pile.reserve_exact(more + pile.len() / 2);
            }
            // A term is under 600 bytes, and a window has 256 periods of up to 18 labels.
            pile.extend_from_slice(&(key_length as u16).to_le_bytes());
            pile.extend_from_slice(&(cells.len() as u16).to_le_bytes());
            pile.extend_from_slice(&list.prefix(position));
            pile.extend_from_slice(name);
            pile.extend_from_slice(&window(&cells[0]));
            pile.extend_from_slice(tail);
            for cell in cells {
                let bits = u128::from(cell.label)
                    | u128::from(cell.period) << 32
                    | u128::from(cell.longest.0) << 48
                    | (cell.count as u128) << 64;
                pile.extend_from_slice(&bits.to_le_bytes()[..CELL_BYTES]);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes / 4 * 5
    }

    /// Each draft comes with the writer's number for each of its labels.
    pub fn write(mut drafts: Vec<(Self, Vec<u32>)>, writer: &mut Writer) {
        let (mut cells, mut order) = (Vec::<Cell>::new(), Vec::new());
        for position in 0..POSITIONS {
            let piles = drafts
                .iter_mut()
                .map(|it| std::mem::take(&mut it.0.piles[position]));
            let (piles, mut records) = (Vec::from_iter(piles), Vec::new());
            for (pile, (_, labels)) in piles.iter().zip(&drafts) {
                let mut rest = &pile[..];
                records.extend(
                    std::iter::from_fn(|| next_record(&mut rest)).map(|it| (it.0, it.1, labels)),
                );
            }
            let key = |it: &(u128, usize)| records[it.1].0;
            order.clear();
            order.extend(records.iter().map(|it| leading_bytes(it.0)).zip(0..));
            order.sort_unstable();
            for alike in order.chunk_by_mut(|a, b| a.0 == b.0) {
                alike.sort_by_key(key);
                for same in alike.chunk_by(|a, b| key(a) == key(b)) {
                    cells.clear();
                    let mut is_in_order = true;
                    for &(_, record) in same {
                        let ((_, own, labels), start) = (records[record], cells.len());
                        cells.extend(own.iter().map(|it| read_cell(it, labels)));
                        is_in_order &= start == 0 || cells[start - 1].label < cells[start].label;
                    }
                    if !is_in_order {
                        Cell::add_up(&mut cells);
                    }
                    let (key, cells) = (key(&same[0]), &cells[..]);
                    writer.push(Row { key, cells }).expect("it was made here");
                }
            }
        }
    }
}

/// Its key and its cells.
fn next_record<'a>(pile: &mut &'a [u8]) -> Option<(&'a [u8], &'a [[u8; CELL_BYTES]])> {
    let mut length = || {
        Some(usize::from(u16::from_le_bytes(
            *pile.split_off(..2)?.first_chunk()?,
        )))
    };
    let (key, cells) = (length()?, length()?);
    Some((
        pile.split_off(..key)?,
        pile.split_off(..cells * CELL_BYTES)?.as_chunks().0,
    ))
}

fn read_cell(&[a, b, c, d, e, f, g, h, i, j, k, l]: &[u8; CELL_BYTES], labels: &[u32]) -> Cell {
    Cell {
        label: labels[u32::from_le_bytes([a, b, c, d]) as usize],
        period: u16::from_le_bytes([e, f]),
        longest: Longest(u16::from_le_bytes([g, h])),
        count: i32::from_le_bytes([i, j, k, l]).into(),
    }
}

/// As a number, which compares quickly. The first byte is the same throughout a pile.
fn leading_bytes(key: &[u8]) -> u128 {
    let padded = || {
        let mut bytes = [0; 16];
        bytes[..key.len() - 1].copy_from_slice(&key[1..]);
        bytes
    };
    u128::from_be_bytes(key[1..].first_chunk().copied().unwrap_or_else(padded))
}
