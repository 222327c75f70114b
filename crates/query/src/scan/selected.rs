//! The rows of one row group that are still in the running, and the columns decoded for them so far.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    buffer::ScalarBuffer,
    compute::{FilterBuilder, prep_null_mask_filter},
    datatypes::TimestampNanosecondType,
};
use stratum_format::{Column, Fixed, GroupReader};
use stratum_model::{Nanos, TimeRange};

use crate::error::Result;

pub(crate) struct Selected {
    reader: GroupReader,
    rows: usize,
    decoded: Vec<(Column, ArrayRef)>,
}

impl Selected {
    pub(super) fn all(reader: GroupReader) -> Self {
        Self { rows: reader.rows(), reader, decoded: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn reader(&self) -> &GroupReader {
        &self.reader
    }

    pub(super) fn reader_mut(&mut self) -> &mut GroupReader {
        &mut self.reader
    }

    pub(super) fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        if let Some((_, array)) = self.decoded.iter().find(|(other, _)| other == column) {
            return Ok(array.clone());
        }
        let array = self.reader.read(column)?;
        self.decoded.push((column.clone(), array.clone()));
        Ok(array)
    }

    /// Frees the decoded columns, before a wait.
    pub(super) fn forget_columns(&mut self) {
        self.decoded.clear();
    }

    pub(super) fn times(&mut self) -> Result<ScalarBuffer<Nanos>> {
        Ok(self.column(&Column::Fixed(Fixed::Time))?.as_primitive::<TimestampNanosecondType>().values().clone())
    }

    pub(super) fn keep_within(&mut self, window: TimeRange) -> Result<()> {
        if self.is_empty() || window.covers(self.reader.group().times.hull()) {
            return Ok(());
        }
        let times = self.column(&Column::Fixed(Fixed::Time))?;
        self.keep(&BooleanArray::from_unary(times.as_primitive::<TimestampNanosecondType>(), |time| {
            window.contains(time)
        }))
    }

    /// Keeps the rows for which `verdicts` is true, and not those for which it is NULL.
    pub(super) fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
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
