//! Rows on their way into a file, with what is worked out once for all of them.

use std::sync::{OnceLock, atomic::{AtomicU32, Ordering}};

use super::{Rows, Table};
use crate::{Bag, Fixed, Key};

pub(crate) struct Source {
    rows: Rows,
    /// Tells its cells from those of every other source that a file is written from.
    pub serial: u32,
    /// By bag and key number: which of the file's promoted columns the key has, if any.
    pub slots: [Vec<Option<u16>>; 2],
    weights: Vec<u32>,
    /// By bag and key number.
    name_keys: OnceLock<[Vec<Key>; 2]>,
}

impl Source {
    pub fn new(rows: Rows, slot: impl Fn(Bag, &str) -> Option<usize>) -> Self {
        static SOURCES: AtomicU32 = AtomicU32::new(0);
        let (table, serial) = (rows.table(), SOURCES.fetch_add(1, Ordering::Relaxed));
        let slots = by_key(table, |bag, name| slot(bag, name).map(|slot| slot as u16));
        Self { serial, slots, weights: table.row_weights(), name_keys: OnceLock::new(), rows }
    }

    pub fn table(&self) -> &Table {
        self.rows.table()
    }

    pub fn weight(&self, row: u32) -> usize {
        self.weights[row as usize] as usize
    }

    /// The row's keys of the class `Trait`.
    pub fn for_each_trait(&self, row: usize, mut visit: impl FnMut(Key)) {
        let table = self.table();
        let names = self.name_keys.get_or_init(|| by_key(table, Key::of_name));
        for bag in Bag::ALL {
            table.bag(bag).of_row(row).iter().for_each(|pair| visit(names[bag as usize][pair.key as usize]));
        }
        let values = table.bag(Bag::Resource).of_row(row).iter().map(|pair| table.str(pair.value));
        values.chain(table.text_at(Fixed::Host, row)).map(Key::of_resource_value).for_each(visit);
    }
}

fn by_key<T>(table: &Table, of: impl Fn(Bag, &str) -> T) -> [Vec<T>; 2] {
    Bag::ALL.map(|bag| table.bag(bag).keys.iter().map(|&key| of(bag, table.str(key))).collect())
}
