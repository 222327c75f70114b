//! The rows of one row group that are still in the running, and the columns decoded for them so
//! far.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder},
    buffer::{BooleanBuffer, ScalarBuffer},
    compute::{FilterBuilder, filter, prep_null_mask_filter},
    datatypes::TimestampNanosecondType,
};
use stratum_format::{Column, Fixed, Group, GroupReader, Storage};
use stratum_model::{Nanos, TimeRange};

use crate::Columns;
use crate::error::Result;

pub(crate) struct Selected {
    reader: GroupReader,
    /// Which of the reader's rows are left, if it has not been told. Parquet skips short runs of
    /// rows slowly, so while many are left, a narrow column is decoded whole and then filtered.
    untold: Option<BooleanArray>,
    rows: usize,
    decoded: Vec<(Column, ArrayRef)>,
}

impl Selected {
    pub(crate) fn new(reader: GroupReader) -> Self {
        Self {
            rows: reader.rows(),
            reader,
            untold: None,
            decoded: Vec::new(),
        }
    }

    pub fn group(&self) -> &Group {
        self.reader.group()
    }

    /// It reads exactly the selected rows.
    pub fn reader(&mut self) -> &mut GroupReader {
        if let Some(left) = self.untold.take() {
            self.reader.keep(left.values());
        }
        &mut self.reader
    }

    /// Frees the decoded columns, before a wait.
    pub(crate) fn forget_columns(&mut self) {
        self.decoded.clear();
    }

    pub(crate) fn times(&mut self) -> Result<ScalarBuffer<Nanos>> {
        Ok(self
            .column(&Column::Fixed(Fixed::Time))?
            .as_primitive::<TimestampNanosecondType>()
            .values()
            .clone())
    }

    /// `hull` holds the times of all the rows. They are read only if it does not settle the matter.
    pub(crate) fn keep_within(&mut self, hull: TimeRange, windows: &[TimeRange]) -> Result<()> {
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
        let is_wide = match column {
            Column::Fixed(fixed) => fixed.storage() == Storage::Prose,
            Column::Attribute(..) => false,
            Column::Whole(_) => true,
        };
        let array = match &self.untold {
            Some(left) if !is_wide && self.rows * 32 >= left.len() => {
                filter(&self.reader.read(column)?, left)?
            }
            _ => self.reader().read(column)?,
        };
        self.decoded.push((column.clone(), array.clone()));
        Ok(array)
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        let verdicts = if verdicts.null_count() > 0 {
            &prep_null_mask_filter(verdicts)
        } else {
            verdicts
        };
        let kept = verdicts.true_count();
        if kept != 0 && kept != self.rows {
            self.untold = Some(match self.untold.take() {
                None => verdicts.clone(),
                Some(left) => {
                    let mut still = BooleanBufferBuilder::new(left.len());
                    still.append_n(left.len(), false);
                    left.values()
                        .set_indices()
                        .zip(verdicts.values())
                        .for_each(|(row, kept)| still.set_bit(row, kept));
                    still.finish().into()
                }
            });
            let filter = FilterBuilder::new(verdicts).build();
            for (_, array) in &mut self.decoded {
                *array = filter.filter(array)?;
            }
        }
        self.rows = kept;
        Ok(())
    }
}
