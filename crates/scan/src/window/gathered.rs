//! Some rows of a block as Arrow arrays, for the formulas that no index answers.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanArray, TimestampNanosecondArray, UInt16Array},
    compute::{filter, take},
};
use stratum_format::{Column, Fixed};
use stratum_window::{Block, Field, Selection};

use crate::{Columns, Result, Threshold};

/// Visiting a row costs as much as comparing so many with a code.
const COMPARED_PER_VISIT: usize = 16;
const COMPARED_ROWS_MIN: Threshold = Threshold::new(512);

/// Those of a range of rows that are selected.
pub(crate) struct Gathered<'a> {
    pub block: &'a Block,
    pub range: Range<usize>,
    pub selection: Selection,
}

impl Gathered<'_> {
    /// Visits the selected among `rows`. Both are numbered from the start of the block.
    #[inline]
    pub fn for_each_in(&self, rows: Range<usize>, mut visit: impl FnMut(usize)) {
        let start = self.range.start;
        (self.selection).for_each_in(self.relative(rows), |row| visit(start + row));
    }

    pub fn count_in(&self, rows: Range<usize>) -> usize {
        self.selection.count_in(self.relative(rows))
    }

    /// How many selected `rows` have each code. `None` if they are sooner visited than compared with each.
    pub fn count_by(
        &self,
        field: &Field,
        rows: Range<usize>,
    ) -> Option<impl Iterator<Item = (u16, usize)>> {
        let compared = field.distinct().len() * rows.len();
        if rows.len() < COMPARED_ROWS_MIN.get()
            || compared > COMPARED_PER_VISIT * self.count_in(rows.clone())
        {
            return None;
        }
        let selected = self.selection.slice(self.relative(rows.clone()));
        Some(field.distinct().iter().map(move |&code| {
            let with_code = field.equal_to(code, rows.clone()) & selected.clone();
            (code, with_code.count_in(0..rows.len()))
        }))
    }

    /// The first selected row from `row` on.
    pub fn first_from(&self, row: usize) -> Option<usize> {
        let first = self.selection.first_in(self.relative(row..self.range.end));
        first.map(|it| self.range.start + it)
    }

    fn relative(&self, rows: Range<usize>) -> Range<usize> {
        rows.start - self.range.start..rows.end - self.range.start
    }
}

impl Columns for Gathered<'_> {
    fn len(&self) -> usize {
        self.count_in(self.range.clone())
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        let all: ArrayRef = match column {
            Column::Fixed(Fixed::Duration) => Arc::new(self.block.durations().exact.clone()),
            Column::Fixed(Fixed::Time) => {
                let times = self.block.order().times().clone();
                Arc::new(TimestampNanosecondArray::new(times, None).with_timezone("UTC"))
            }
            _ => {
                let (field, mut codes) = (self.block.field(column), Vec::new());
                self.for_each_in(self.range.clone(), |row| codes.push(field.code(row)));
                let values = field.dictionary().values();
                return Ok(take(&values, &UInt16Array::from(codes), None)?);
            }
        };
        let within = all.slice(self.range.start, self.range.len());
        Ok(match &self.selection {
            Selection::None => within.slice(0, 0),
            Selection::All => within,
            Selection::Some(bits) => filter(&within, &bits.clone().into())?,
        })
    }

    fn keep(&mut self, _: &BooleanArray) -> Result<()> {
        unreachable!("formulas drop no rows")
    }
}
