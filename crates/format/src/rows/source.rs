//! Rows on their way into a file, with what is worked out once for all of them.

use std::sync::atomic::{AtomicU32, Ordering};

use super::{Rows, Table};
use crate::AttributeMap;

pub(crate) struct Source {
    rows: Rows,
    /// Tells its cells from those of every other source that a file is written from.
    pub serial: u32,
    /// By attribute map and key number: which of the file's promoted columns the key has, if any.
    pub slots: [Vec<Option<u16>>; 2],
    weights: Vec<u32>,
}

impl Source {
    pub fn new(rows: Rows, slot: impl Fn(AttributeMap, &str) -> Option<usize>) -> Self {
        static SOURCES: AtomicU32 = AtomicU32::new(0);
        let (table, serial) = (rows.table(), SOURCES.fetch_add(1, Ordering::Relaxed));
        let slots = AttributeMap::ALL.map(|attribute_map| {
            table
                .attribute_map(attribute_map)
                .keys
                .iter()
                .map(|&key| slot(attribute_map, table.str(key)).map(|slot| slot as u16))
                .collect()
        });
        Self {
            serial,
            slots,
            weights: table.row_weights(),
            rows,
        }
    }

    pub fn table(&self) -> &Table {
        self.rows.table()
    }

    pub fn weight(&self, row: u32) -> usize {
        self.weights[row as usize] as usize
    }
}
