//! Rows on their way into a file, with what is worked out once for all of them.

use std::sync::atomic::{AtomicU32, Ordering};

use super::{ArrivalKey, Rows, Table};
use crate::{AttributeMap, Fixed};

pub(crate) struct Source {
    rows: Rows,
    /// Tells its cells from those of every other source that a file is written from.
    pub serial: u32,
    /// By attribute map and key number: which of the file's promoted columns the key has, if any.
    pub slots: [Vec<Option<u16>>; 2],
    weights: Vec<u32>,
    /// By row, if a flush has given them. They are beside the rows, which its requests share.
    pub arrival_keys: Vec<ArrivalKey>,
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
            arrival_keys: Vec::new(),
            rows,
        }
    }

    pub fn table(&self) -> &Table {
        self.rows.table()
    }

    /// If not, the column is NULL in every row.
    pub fn may_have(&self, column: Fixed) -> bool {
        matches!(column, Fixed::Arrival | Fixed::Place) && !self.arrival_keys.is_empty()
            || self.table().fixed[column as usize].len() > 0
    }

    #[inline]
    pub fn integer(&self, column: Fixed, row: usize) -> Option<i64> {
        match (column, self.arrival_keys.get(row)) {
            (Fixed::Arrival, Some(key)) => key.arrival,
            (Fixed::Place, Some(key)) => key.place,
            _ => self.table().integer(column, row),
        }
    }

    pub fn weight(&self, row: u32) -> usize {
        self.weights[row as usize] as usize
    }
}
