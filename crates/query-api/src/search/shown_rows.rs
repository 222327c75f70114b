//! A search's rows as JSON objects.
//!
//! Most of OTLP's minor fields are empty in most rows, so a row has such a key only where it says
//! something. Columns that a `fields` step asks for are always there.

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::Int64Type,
};
use serde::{Serialize, Serializer};
use stratum_plan::Fixed;
use stratum_search::Search;

use crate::sql::Cell;

/// The first severity number of each level, which `level` says already.
const PLAIN_SEVERITIES: [i64; 6] = [1, 5, 9, 13, 17, 21];

pub(super) struct ShownRows {
    rows: RecordBatch,
    /// By column.
    is_minor: Vec<bool>,
}

impl ShownRows {
    pub fn new(rows: RecordBatch, search: &Search) -> Self {
        let fields = rows.schema_ref().fields().iter();
        let is_minor = fields.map(|it| search.is_minor(it.name())).collect();
        Self { rows, is_minor }
    }

    /// Those that any row may have, in their order.
    pub fn keys(&self) -> Vec<String> {
        let fields = self.rows.schema_ref().fields().iter();
        fields.map(|it| it.name().clone()).collect()
    }

    fn has(&self, column: usize, row: usize) -> bool {
        let values = self.rows.column(column);
        let is_plain_severity = || {
            self.rows.schema_ref().field(column).name() == Fixed::SeverityNumber.name()
                && PLAIN_SEVERITIES.contains(&values.as_primitive::<Int64Type>().value(row))
        };
        !self.is_minor[column] || values.is_valid(row) && !is_plain_severity()
    }
}

impl Serialize for ShownRows {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq((0..self.rows.num_rows()).map(|row| ShownRow(self, row)))
    }
}

struct ShownRow<'r>(&'r ShownRows, usize);

impl Serialize for ShownRow<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self(shown, row) = *self;
        let columns = (0..shown.rows.num_columns()).filter(|&column| shown.has(column, row));
        out.collect_map(columns.map(|column| {
            let name = shown.rows.schema_ref().field(column).name();
            (name, Cell(shown.rows.column(column), row))
        }))
    }
}
