//! One row at a time, for code outside this crate that derives something from rows.

use stratum_model::Nanos;

use super::{Rows, Table};
use crate::{AttributeMap, Fixed, Severity};

/// One of some [`Rows`].
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub(super) table: &'a Table,
    pub(super) number: usize,
}

impl Rows {
    pub fn iter(&self) -> impl Iterator<Item = Row<'_>> {
        let table = self.table();
        (0..table.len()).map(move |number| Row { table, number })
    }

    /// The `number` must be below [`Self::len`].
    pub fn row(&self, number: usize) -> Row<'_> {
        self.table().row(number)
    }
}

impl Table {
    pub(crate) fn row(&self, number: usize) -> Row<'_> {
        Row {
            table: self,
            number,
        }
    }
}

impl<'a> Row<'a> {
    #[inline]
    pub fn time(self) -> Nanos {
        self.table.time_at(self.number)
    }

    #[inline]
    pub fn service(self) -> &'a str {
        self.table.service_at(self.number)
    }

    #[inline]
    pub fn severity(self) -> Severity {
        self.table.severity_at(self.number)
    }

    /// The column must hold text, and be of the row's signal.
    #[inline]
    pub fn text(self, column: Fixed) -> Option<&'a str> {
        self.table.text_at(column, self.number)
    }

    /// The column must hold integers, and be of the row's signal.
    #[inline]
    pub fn integer(self, column: Fixed) -> Option<i64> {
        self.table.integer(column, self.number)
    }

    /// Each value that is not NULL, with a small number for its key. The host is not among them.
    #[inline]
    pub fn attributes(self, map: AttributeMap) -> impl Iterator<Item = (usize, &'a str)> {
        let pairs = self.table.attribute_map(map).of_row(self.number).iter();
        pairs.filter_map(move |pair| Some((pair.key as usize, self.table.get(pair.value)?)))
    }

    /// Among the same [`Rows`], those for which this is equal have the same host and resource. It
    /// reads no text.
    #[inline]
    pub fn resource_identity(self) -> u128 {
        self.table.resource_identity(self.number)
    }

    /// The key that has this number, in all of the same [`Rows`].
    pub fn key(self, map: AttributeMap, number: usize) -> &'a str {
        self.table.str(self.table.attribute_map(map).keys[number])
    }
}

impl Table {
    /// See [`Row::resource_identity`].
    #[inline]
    pub(crate) fn resource_identity(&self, row: usize) -> u128 {
        let pairs = &self.attribute_map(AttributeMap::Resource).rows[row];
        let host = self.cell(Fixed::Host, row);
        let parts = [pairs.start, pairs.end, host.start, host.length];
        parts
            .into_iter()
            .fold(0, |all, it| all << 32 | u128::from(it))
    }
}
