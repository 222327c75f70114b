//! The order of rows in a file: by service, then time.

use std::ops::Range;

use ahash::AHashMap;
use stratum_model::Nanos;

use super::{Cell, Table};
use crate::Fixed;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey<'a> {
    service: &'a str,
    time: Nanos,
}

impl<'a> SortKey<'a> {
    pub fn of(table: &'a Table, row: usize) -> Self {
        Self { service: table.text_at(Fixed::Service, row).unwrap_or_default(), time: table.time_at(row) }
    }
}

/// A row of one of several tables.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    pub time: Nanos,
    pub source: u32,
    pub row: u32,
}

/// The given rows of each source, in file order. Rows that tie keep the order in which they are given.
pub(crate) fn sorted(sources: &[(&Table, Range<usize>)]) -> Vec<Place> {
    // Dealing rows out by service first leaves only integers to compare.
    let mut piles: AHashMap<&str, Vec<Place>> = AHashMap::new();
    for (source, (table, rows)) in sources.iter().enumerate() {
        let mut row = rows.start;
        for run in table.texts(Fixed::Service)[rows.clone()].chunk_by(Cell::eq) {
            let place = |row: usize| Place { time: table.time_at(row), source: source as u32, row: row as u32 };
            piles.entry(table.str(run[0])).or_default().extend((row..row + run.len()).map(place));
            row += run.len();
        }
    }
    let mut piles: Vec<_> = piles.into_iter().collect();
    piles.sort_unstable_by_key(|(service, _)| *service);
    let mut places = Vec::with_capacity(sources.iter().map(|(_, rows)| rows.len()).sum());
    for (_, mut pile) in piles {
        pile.sort_by_key(|place| place.time);
        places.append(&mut pile);
    }
    places
}
