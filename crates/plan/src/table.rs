//! The two tables as SQL sees them.

use arrow::datatypes::{DataType, Field, Fields, Schema, TimeUnit};
use stratum_format::{AttributeMap, Column, Fixed, Storage};
use stratum_model::Signal;

/// The one column that is not stored as such: see [`crate::Scalar::scope_attributes`].
pub const SCOPE_ATTRIBUTES: &str = "scope_attributes";

/// The columns that `SELECT *` gives.
pub fn schema(signal: Signal) -> Schema {
    Schema::new(
        columns(signal)
            .map(|column| field(&column))
            .chain([Field::new(SCOPE_ATTRIBUTES, DataType::Utf8View, true)])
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

/// Its name and type in SQL, and in any answer.
pub fn field(column: &Column) -> Field {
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
