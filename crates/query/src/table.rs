//! The two tables as SQL sees them.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringViewBuilder},
    compute::cast,
    datatypes::{DataType, Field, Fields, Schema, TimeUnit},
    error::ArrowError,
};
use datafusion::logical_expr::Expr;
use stratum_format::{AttributeMap, Column, Fixed, Storage};
use stratum_model::Signal;

pub fn schema(signal: Signal) -> Schema {
    Schema::new(
        columns(signal)
            .map(|column| field(&column))
            .collect::<Fields>(),
    )
}

/// The attribute maps come straight after the columns that people look at, ahead of OTLP's minor
/// fields.
fn columns(signal: Signal) -> impl Iterator<Item = Column> {
    let visible = || {
        Fixed::of(signal)
            .iter()
            .copied()
            .filter(|column| !column.is_internal())
    };
    let major = visible()
        .filter(|&column| column < Fixed::Events)
        .map(Column::Fixed);
    let minor = visible()
        .filter(|&column| column >= Fixed::Events)
        .map(Column::Fixed);
    major
        .chain([AttributeMap::Attributes, AttributeMap::Resource].map(Column::Whole))
        .chain(minor)
}

pub(crate) fn field(column: &Column) -> Field {
    match column {
        Column::Fixed(fixed) => {
            let data_type = match fixed.storage() {
                Storage::Time => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
                Storage::Integer => DataType::Int64,
                Storage::Label | Storage::Prose | Storage::Id(_) => DataType::Utf8View,
            };
            Field::new(fixed.name(), data_type, fixed.is_nullable())
        }
        Column::Attribute(attribute_map, key) => Field::new(
            format!("{}['{key}']", attribute_map.name()),
            DataType::Utf8View,
            true,
        ),
        Column::Whole(attribute_map) => {
            let (key, value) = (
                Field::new("key", DataType::Utf8, false),
                Field::new("value", DataType::Utf8View, true),
            );
            Field::new_map(attribute_map.name(), "entries", key, value, false, true)
        }
    }
}

/// The stored column that `expr` is, if it is a table's column or one key of an attribute map.
pub(crate) fn column_of(signal: Signal, expr: &Expr) -> Option<Column> {
    match expr {
        Expr::Column(name) => {
            let fixed = Fixed::of(signal)
                .iter()
                .find(|fixed| fixed.name() == name.name)
                .copied()
                .map(Column::Fixed);
            fixed.or_else(|| {
                AttributeMap::ALL
                    .into_iter()
                    .find(|attribute_map| attribute_map.name() == name.name)
                    .map(Column::Whole)
            })
        }
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            let [map, key] = &call.args[..] else {
                return None;
            };
            let Column::Whole(attribute_map) = column_of(signal, map)? else {
                return None;
            };
            Some(Column::attribute(attribute_map, text_of(key)?))
        }
        _ => None,
    }
}

pub(crate) fn text_of(literal: &Expr) -> Option<&str> {
    literal.as_literal()?.try_as_str()?
}

/// From the form in which a column is read to the type that SQL gives it.
pub(crate) fn to_sql_type(stored: &ArrayRef, data_type: &DataType) -> Result<ArrayRef, ArrowError> {
    let Some(ids) = stored.as_fixed_size_binary_opt() else {
        return cast(stored, data_type);
    };
    let mut texts = StringViewBuilder::with_capacity(ids.len());
    let digits = &mut [0; 32][..2 * ids.value_length() as usize];
    for id in ids {
        texts.append_option(id.map(|id| {
            hex::encode_to_slice(id, digits).expect("there are two digits for each byte");
            str::from_utf8(digits).expect("hex is ASCII")
        }));
    }
    Ok(Arc::new(texts.finish()))
}

/// A few rows of text may hold on to the whole pages that they were decoded from.
pub(crate) fn compacted(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let compact = |column: &ArrayRef| match column.as_string_view_opt() {
        Some(texts) if texts.total_buffer_bytes_used() * 2 < texts.get_buffer_memory_size() => {
            Arc::new(texts.gc())
        }
        _ => column.clone(),
    };
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(
        batch.schema(),
        batch.columns().iter().map(compact).collect(),
        &options,
    )
}
