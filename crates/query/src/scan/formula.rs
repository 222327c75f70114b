//! An SQL expression, ready to be evaluated over a row group's stored columns.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, Int32Array, RecordBatch, RecordBatchOptions,
        new_null_array,
    },
    compute::{concat, is_not_null, take},
    datatypes::{Fields, Int32Type, Schema, SchemaRef},
};
use datafusion::{
    common::{
        self, DFSchema,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, execution_props::ExecutionProps},
    physical_expr::{
        PhysicalExpr, create_physical_expr,
        expressions::{self, IsNotNullExpr},
    },
};
use stratum_format::Column;
use stratum_model::Signal;

use crate::{
    error::Result,
    table::{column_of, field, to_sql_type},
};

/// Rows that a formula can be evaluated over.
pub(crate) trait Columns {
    fn len(&self) -> usize;

    /// In the form in which it is stored.
    fn column(&mut self, column: &Column) -> Result<ArrayRef>;

    /// Keeps the rows for which `verdicts` is true, and not those for which it is NULL.
    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()>;
}

#[derive(Clone)]
pub(crate) struct Formula {
    pub columns: Vec<Column>,
    schema: SchemaRef,
    physical: Arc<dyn PhysicalExpr>,
}

impl Formula {
    /// `attributes['key']` becomes a column of its own, so the rest of the attribute map is not
    /// read.
    pub fn new(signal: Signal, expr: &Expr, props: &ExecutionProps) -> Result<Self> {
        let mut columns = Vec::new();
        let flat = expr.clone().transform_down(|node| {
            let Some(column) = column_of(signal, &node) else {
                return Ok(Transformed::no(node));
            };
            let name = common::Column::new_unqualified(field(&column).name());
            if !columns.contains(&column) {
                columns.push(column);
            }
            Ok(Transformed::new(
                Expr::Column(name),
                true,
                TreeNodeRecursion::Jump,
            ))
        })?;
        let schema = Arc::new(Schema::new(columns.iter().map(field).collect::<Fields>()));
        let physical = create_physical_expr(
            &flat.data,
            &DFSchema::try_from(schema.clone())?,
            props,
            &Default::default(),
        )?;
        Ok(Self {
            columns,
            schema,
            physical,
        })
    }

    pub fn evaluate(&self, rows: &mut impl Columns) -> Result<ArrayRef> {
        let stored = self
            .columns
            .iter()
            .map(|column| rows.column(column))
            .collect::<Result<Vec<_>>>()?;
        if let ([only], Some(_)) = (
            &stored[..],
            self.physical
                .downcast_ref::<IsNotNullExpr>()
                .and_then(|test| test.arg().downcast_ref::<expressions::Column>()),
        ) {
            return Ok(Arc::new(is_not_null(only)?));
        }
        if let [only] = &stored[..]
            && let Some(values) = self.evaluate_by_dictionary(only)
        {
            return Ok(values);
        }
        self.evaluate_on(&stored, rows.len())
    }

    /// One array for each of `self.columns`.
    pub fn evaluate_on(&self, stored: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let arrays = stored
            .iter()
            .zip(self.schema.fields())
            .map(|(array, field)| to_sql_type(array, field.data_type()));
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(
            self.schema.clone(),
            arrays.collect::<Result<_, _>>()?,
            &options,
        )?;
        Ok(self.physical.evaluate(&batch)?.into_array(rows)?)
    }

    /// Evaluates once for each distinct value. Gives up on an error, since the value at fault may
    /// be in no selected row.
    fn evaluate_by_dictionary(&self, stored: &ArrayRef) -> Option<ArrayRef> {
        let dictionary = stored
            .as_dictionary_opt::<Int32Type>()
            .filter(|all| all.values().len() < all.len())?;
        let (mut keys, mut values) = (dictionary.keys().clone(), dictionary.values().clone());
        if keys.null_count() > 0 {
            // NULL is a value like any other to `coalesce` or `IS NULL`.
            let null = values.len() as i32;
            keys = Int32Array::from_iter_values(keys.iter().map(|key| key.unwrap_or(null)));
            values = concat(&[&values, &new_null_array(values.data_type(), 1)]).ok()?;
        }
        take(
            &self
                .evaluate_on(std::slice::from_ref(&values), values.len())
                .ok()?,
            &keys,
            None,
        )
        .ok()
    }
}
