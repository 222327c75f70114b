//! A request's scalars over the selected rows of a row group, as a batch.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
    error::ArrowError,
};
use itertools::Itertools;
use stratum_format::Column;
use stratum_plan::Output;

use crate::{Columns, Compiler, Formula, Interrupt, Result, Selected};

pub(crate) struct Projection {
    /// One for each of [`Output::scalars`].
    pub formulas: Vec<Formula>,
    /// Those that they read.
    pub columns: Vec<Column>,
    schema: SchemaRef,
}

impl Projection {
    pub fn new(output: &Output, schema: SchemaRef, compiler: &mut Compiler) -> Result<Self> {
        let formulas: Vec<_> = output
            .scalars()
            .map(|it| compiler.scalar(it))
            .try_collect()?;
        let columns = formulas
            .iter()
            .flat_map(|it| &it.columns)
            .unique()
            .cloned()
            .collect();
        Ok(Self {
            formulas,
            columns,
            schema,
        })
    }

    pub fn project(&self, rows: &mut Selected, interrupt: &Interrupt) -> Result<RecordBatch> {
        let arrays = self
            .formulas
            .iter()
            .map(|it| it.evaluate(rows, interrupt))
            .try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)?;
        let is_sparse = rows.len() * 4 < rows.group().rows as usize;
        Ok(if is_sparse { compacted(&batch)? } else { batch })
    }
}

/// A few rows of text may hold on to the whole pages that they were decoded from. These do not.
pub fn compacted(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let compact = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) if texts.total_buffer_bytes_used() * 2 < texts.get_buffer_memory_size() => {
            stratum_memory::checkpoint();
            Arc::new(texts.gc())
        }
        _ => column.clone(),
    };
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let columns = batch.columns().iter().map(compact).collect();
    RecordBatch::try_new_with_options(batch.schema(), columns, &options)
}
