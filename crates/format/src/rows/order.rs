//! The order of rows in a file: by service, then its errors after its other rows, then by time.

use std::ops::Range;

use ahash::AHashMap;
use stratum_model::Nanos;

use super::Table;
use crate::Fixed;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey<'a> {
    pub service: &'a str,
    pub is_error: bool,
    pub time: Nanos,
}

impl<'a> SortKey<'a> {
    pub fn of(table: &'a Table, row: usize) -> Self {
        Self {
            service: table.service_at(row),
            is_error: table.severity_at(row).is_error(),
            time: table.time_at(row),
        }
    }
}

/// A row of one of several tables.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RowRef {
    pub time: Nanos,
    pub source: u32,
    pub row: u32,
}

/// The given rows of each source, in file order. Rows that tie keep the order in which they are
/// given.
pub(crate) fn sorted(sources: &[(&Table, Range<usize>)]) -> Vec<RowRef> {
    // Dealing rows out by service first leaves only integers to compare.
    let mut piles: AHashMap<&str, [Vec<RowRef>; 2]> = AHashMap::new();
    for (source, (table, rows)) in sources.iter().enumerate() {
        let mut rows = rows.clone().peekable();
        while let Some(&first) = rows.peek() {
            let (pile, service) = (
                piles.entry(table.service_at(first)).or_default(),
                table.cell(Fixed::Service, first),
            );
            while let Some(row) = rows.next_if(|&row| table.cell(Fixed::Service, row) == service) {
                let place = RowRef {
                    time: table.time_at(row),
                    source: source as u32,
                    row: row as u32,
                };
                pile[usize::from(table.severity_at(row).is_error())].push(place);
            }
        }
    }
    let mut piles: Vec<_> = piles.into_iter().collect();
    piles.sort_unstable_by_key(|(service, _)| *service);
    let mut places = Vec::with_capacity(sources.iter().map(|(_, rows)| rows.len()).sum());
    for mut pile in piles.into_iter().flat_map(|(_, both)| both) {
        pile.sort_by_key(|place| place.time);
        places.append(&mut pile);
    }
    places
}
