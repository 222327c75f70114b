//! The usual output of a scan: a batch of SQL expressions.

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::SchemaRef,
};
use datafusion::logical_expr::{Expr, execution_props::ExecutionProps};
use stratum_format::Column;
use stratum_model::Signal;

use tokio::sync::mpsc;

use super::{Columns, Formula, Morsel, Output, Selected};
use crate::{error::Result, table::compacted};

pub(crate) struct Projection {
    schema: SchemaRef,
    formulas: Vec<Formula>,
    columns: Vec<Column>,
}

impl Projection {
    pub fn new(
        signal: Signal,
        exprs: &[Expr],
        schema: SchemaRef,
        props: &ExecutionProps,
    ) -> Result<Self> {
        let formulas = exprs
            .iter()
            .map(|expr| Formula::new(signal, expr, props))
            .collect::<Result<Vec<_>>>()?;
        let columns = formulas
            .iter()
            .flat_map(|formula| formula.columns.clone())
            .collect();
        Ok(Self {
            schema,
            formulas,
            columns,
        })
    }

    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }
    pub fn project(&self, rows: &mut Selected) -> Result<RecordBatch> {
        let arrays = self
            .formulas
            .iter()
            .map(|formula| formula.evaluate(rows))
            .collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let batch = RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)?;
        let is_sparse = rows.len() * 4 < rows.group().rows as usize;
        Ok(if is_sparse { compacted(&batch)? } else { batch })
    }
}

impl Output for Projection {
    type Item = RecordBatch;

    fn columns(&self) -> &[Column] {
        &self.columns
    }

    async fn deliver(&self, morsel: Morsel, results: &mpsc::Sender<RecordBatch>) -> Result<()> {
        morsel
            .send_each(&self.columns, results, |rows| self.project(rows))
            .await
    }

    /// Rows that all pass cost as much to receive as to decode.
    fn is_worth_sending(&self, morsel: &Morsel) -> bool {
        morsel.scan.filter.tests_more()
    }

    fn adopt(&self, _: &Morsel, batches: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
        Ok(batches)
    }
}
