//! The rows of one row group that are still in the running, and the columns decoded for them so far.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    buffer::{BooleanBuffer, ScalarBuffer},
    compute::{FilterBuilder, prep_null_mask_filter},
    datatypes::TimestampNanosecondType,
};
use stratum_format::{Column, Fixed, GroupReader};
use stratum_model::{Nanos, TimeRange};

use super::Columns;
use crate::error::Result;

pub(crate) struct Selected {
    reader: GroupReader,
    rows: usize,
    decoded: Vec<(Column, ArrayRef)>,
}

impl Selected {
    pub(super) fn new(reader: GroupReader) -> Self {
        Self { rows: reader.rows(), reader, decoded: Vec::new() }
    }

    pub fn reader(&self) -> &GroupReader {
        &self.reader
    }

    pub(super) fn reader_mut(&mut self) -> &mut GroupReader {
        &mut self.reader
    }

    /// Frees the decoded columns, before a wait.
    pub(super) fn forget_columns(&mut self) {
        self.decoded.clear();
    }

    pub(super) fn times(&mut self) -> Result<ScalarBuffer<Nanos>> {
        Ok(self.column(&Column::Fixed(Fixed::Time))?.as_primitive::<TimestampNanosecondType>().values().clone())
    }

    /// `hull` holds the times of all the rows. They are read only if it does not settle the matter.
    pub(super) fn keep_within(&mut self, hull: TimeRange, windows: &[TimeRange]) -> Result<()> {
        if self.rows == 0 || windows.iter().any(|window| window.covers(hull)) {
            return Ok(());
        }
        if !windows.iter().any(|window| window.overlaps(hull)) {
            self.rows = 0;
            return Ok(());
        }
        let times = self.times()?;
        let is_within = |row: usize| windows.iter().any(|window| window.contains(times[row]));
        self.keep(&BooleanBuffer::collect_bool(times.len(), is_within).into())
    }
}

impl Columns for Selected {
    fn len(&self) -> usize {
        self.rows
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        if let Some((_, array)) = self.decoded.iter().find(|(other, _)| other == column) {
            return Ok(array.clone());
        }
        let array = self.reader.read(column)?;
        self.decoded.push((column.clone(), array.clone()));
        Ok(array)
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        let verdicts = if verdicts.null_count() > 0 { &prep_null_mask_filter(verdicts) } else { verdicts };
        let kept = verdicts.true_count();
        if kept != 0 && kept != self.rows {
            self.reader.keep(verdicts.values());
            let filter = FilterBuilder::new(verdicts).build();
            for (_, array) in &mut self.decoded {
                *array = filter.filter(array)?;
            }
        }
        self.rows = kept;
        Ok(())
    }
}
