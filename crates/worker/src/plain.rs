//! The types in which an answer leaves a worker.
//!
//! Arrow has encodings in which many values share their bytes: dictionaries, runs, views of lists and
//! dense unions. A small batch of those can be of any size once it is spelled out. So the worker spells
//! them out, under its own limit on memory, and the node takes only what [`check`] lists.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    compute::cast,
    datatypes::{DataType, FieldRef, Fields, Schema, SchemaRef, UnionMode},
};
use stratum_scan::{QueryError, Result};

pub(crate) fn schema(own: &SchemaRef) -> Result<SchemaRef> {
    if check(own).is_ok() {
        return Ok(own.clone());
    }
    let column = |own: &FieldRef| field(own).as_ref().clone().with_nullable(true);
    let plain = Schema::new_with_metadata(
        own.fields().iter().map(column).collect::<Fields>(),
        own.metadata.clone(),
    );
    check(&plain).map(|()| plain.into())
}

/// The same rows, as [`schema`] has them.
pub(crate) fn batch(own: RecordBatch) -> Result<RecordBatch> {
    let plain = schema(own.schema_ref())?;
    if Arc::ptr_eq(&plain, own.schema_ref()) {
        return Ok(own);
    }
    let columns = own.columns().iter().zip(plain.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    let columns = columns.collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(own.num_rows()));
    Ok(RecordBatch::try_new_with_options(plain, columns, &options)?)
}

/// Views of texts are allowed, since `unshared` gives each its own bytes.
pub(crate) fn check(schema: &Schema) -> Result<()> {
    match schema.fields().iter().find(|it| !is_plain(it.data_type())) {
        None => Ok(()),
        Some(column) => Err(QueryError::Invalid(format!(
            "an answer cannot have a column of the type {:.200}: cast it to text",
            column.data_type().to_string()
        ))),
    }
}

fn is_plain(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Null | Boolean | Utf8 | LargeUtf8 | Utf8View => true,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => true,
        List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => {
            is_plain(item.data_type())
        }
        Struct(fields) => fields.iter().all(|it| is_plain(it.data_type())),
        Union(fields, UnionMode::Sparse) => fields.iter().all(|(_, it)| is_plain(it.data_type())),
        other => other.is_primitive(),
    }
}

fn field(own: &FieldRef) -> FieldRef {
    let plain = data_type(own.data_type());
    Arc::new(own.as_ref().clone().with_data_type(plain))
}

fn data_type(own: &DataType) -> DataType {
    use DataType::*;
    match own {
        Dictionary(_, values) => data_type(values),
        RunEndEncoded(_, values) => data_type(values.data_type()),
        List(item) | ListView(item) => List(field(item)),
        LargeList(item) | LargeListView(item) => LargeList(field(item)),
        FixedSizeList(item, length) => FixedSizeList(field(item), *length),
        Map(entries, is_sorted) => Map(field(entries), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(field).collect()),
        other => other.clone(),
    }
}
