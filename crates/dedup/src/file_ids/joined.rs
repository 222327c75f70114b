//! A file has one row for all the lines of a log, and each of those is a record with its own id.
//!
//! A row is a repeat only if each of its lines is. If only some are, those are cut out of its body.

use super::{FileIds, RequestIds};
use crate::Join;

impl FileIds {
    /// For each record that the file has, how it continues the row of the record before it, if it does.
    pub fn joins_of_records(&self) -> impl Iterator<Item = Option<Join>> {
        self.requests.iter().flat_map(|request| {
            let mut joins = request.joins.iter().copied().peekable();
            let kept = (0..request.rows).filter(|&it| request.is_kept(it as usize));
            kept.map(move |row| joins.next_if(|it| it.row == row))
        })
    }

    /// For each of those, the place of its row among the rows that were given to the file.
    pub fn rows_of_records(&self) -> impl Iterator<Item = usize> {
        self.joins_of_records().scan(0, |rows, join| {
            *rows += usize::from(join.is_none());
            Some(*rows - 1)
        })
    }

    /// Gives each record the value of its row.
    pub fn by_record<T: Copy>(&self, of_rows: &[T]) -> Vec<T> {
        let rows = self.rows_of_records();
        rows.map_while(|it| of_rows.get(it).copied()).collect()
    }

    /// For each row, whether the value of each of its records is true.
    pub fn by_row(&self, of_records: impl IntoIterator<Item = bool>) -> Vec<bool> {
        let mut rows = Vec::new();
        for (row, value) in self.rows_of_records().zip(of_records) {
            rows.resize(row + 1, true);
            rows[row] &= value;
        }
        rows
    }
}

impl RequestIds {
    pub(super) fn has_sound_joins(&self) -> bool {
        let first = (0..self.rows).find(|&it| self.is_kept(it as usize));
        let is_further = |row: u32| {
            first.is_some_and(|it| it < row) && row < self.rows && self.is_kept(row as usize)
        };
        self.joins.is_sorted_by(|a, b| a.row < b.row)
            && self.joins.iter().all(|it| is_further(it.row))
    }
}
