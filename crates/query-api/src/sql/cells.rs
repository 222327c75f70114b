//! Arrow values as JSON.
//!
//! Integers and decimals are exact numbers; NaN and the infinities are text; times are RFC 3339 in
//! UTC with nine decimals; bytes are base64; lists are arrays; maps and structs are objects;
//! anything else is text as SQL shows it.

use arrow::{
    array::{
        Array, AsArray, RecordBatch, downcast_dictionary_array, downcast_integer_array,
        downcast_run_array,
    },
    datatypes::{
        DataType, Float16Type, Float32Type, Float64Type, TimeUnit, TimestampMicrosecondType,
        TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType,
    },
    util::display::{ArrayFormatter, FormatOptions, array_value_to_string},
};
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use chrono::{DateTime, SecondsFormat};
use schemars::JsonSchema;
use serde::{
    Serialize, Serializer,
    ser::{Error, SerializeMap},
};
use serde_json::value::RawValue;
use stratum_model::Value;
use stratum_query_http::lazy::Seq;

pub fn type_name(data_type: &DataType) -> &'static str {
    use DataType::*;
    match data_type {
        Null => "null",
        Boolean => "boolean",
        Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | UInt64 => "integer",
        Float16 | Float32 | Float64 => "float",
        Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => "decimal",
        Utf8 | LargeUtf8 | Utf8View => "text",
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => "binary",
        Timestamp(..) => "timestamp",
        Date32 | Date64 => "date",
        Time32(_) | Time64(_) => "time",
        Duration(_) | Interval(_) => "interval",
        List(_) | LargeList(_) | ListView(_) | LargeListView(_) | FixedSizeList(..) => "list",
        Map(..) => "map",
        Struct(_) => "struct",
        Union(..) => "union",
        Dictionary(_, values) => type_name(values),
        RunEndEncoded(_, values) => type_name(values.data_type()),
    }
}

/// What a column's values are in, where their type does not say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Ns,
    /// A timestamp without a zone: what some clock reads, and no instant, despite its `Z`.
    WallClock,
}

impl Unit {
    pub fn of(data_type: &DataType) -> Option<Self> {
        match data_type {
            DataType::Timestamp(_, None) => Some(Self::WallClock),
            DataType::Dictionary(_, values) => Self::of(values),
            _ => None,
        }
    }
}

/// An array of rows, each an array of cells.
pub struct Rows<'t>(pub &'t [RecordBatch]);

impl Serialize for Rows<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(self.0.iter().flat_map(|batch| {
            (0..batch.num_rows()).map(move |row| {
                Seq(move || batch.columns().iter().map(move |column| Cell(column, row)))
            })
        }))
    }
}

/// The values of one column, as an array.
pub struct Cells<'t>(pub &'t dyn Array);

impl Serialize for Cells<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        list(self.0, out)
    }
}

/// The value in one row of a column.
pub struct Cell<'t>(pub &'t dyn Array, pub usize);

impl Serialize for Cell<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self(array, row) = *self;
        if array.is_null(row) {
            return out.serialize_none();
        }
        let shown = || array_value_to_string(array, row).map_err(S::Error::custom);
        downcast_integer_array!(
            array => array.value(row).serialize(out),
            DataType::Null => out.serialize_none(),
            DataType::Boolean => out.serialize_bool(array.as_boolean().value(row)),
            DataType::Float16 => float(array.as_primitive::<Float16Type>().value(row).to_f32(), out),
            DataType::Float32 => float(array.as_primitive::<Float32Type>().value(row), out),
            DataType::Float64 => float(array.as_primitive::<Float64Type>().value(row), out),
            DataType::Utf8 => out.serialize_str(array.as_string::<i32>().value(row)),
            DataType::Utf8View => out.serialize_str(array.as_string_view().value(row)),
            DataType::Binary => base64(array.as_binary::<i32>().value(row), out),
            DataType::LargeBinary => base64(array.as_binary::<i64>().value(row), out),
            DataType::BinaryView => base64(array.as_binary_view().value(row), out),
            DataType::FixedSizeBinary(_) => base64(array.as_fixed_size_binary().value(row), out),
            DataType::Timestamp(unit, _) => match timestamp(array, row, *unit) {
                Some(time) => out.serialize_str(&time.to_rfc3339_opts(SecondsFormat::Nanos, true)),
                None => Err(S::Error::custom("a timestamp in the result is out of range")),
            },
            DataType::List(_) => list(&array.as_list::<i32>().value(row), out),
            DataType::LargeList(_) => list(&array.as_list::<i64>().value(row), out),
            DataType::ListView(_) => list(&array.as_list_view::<i32>().value(row), out),
            DataType::LargeListView(_) => list(&array.as_list_view::<i64>().value(row), out),
            DataType::FixedSizeList(..) => list(&array.as_fixed_size_list().value(row), out),
            DataType::Map(..) => {
                let entries = array.as_map().value(row);
                map(entries.column(0), entries.column(1), out)
            },
            DataType::Struct(fields) => {
                let columns = fields.iter().zip(array.as_struct().columns());
                out.collect_map(columns.map(|(field, column)| (field.name(), Cell(column, row))))
            },
            DataType::Union(..) => Cell(&array.as_union().value(row), 0).serialize(out),
            DataType::Dictionary(..) => downcast_dictionary_array!(
                array => array.key(row).map(|key| Cell(array.values(), key)).serialize(out),
                _ => unreachable!("it is a dictionary")
            ),
            DataType::RunEndEncoded(..) => downcast_run_array!(
                array => Cell(array.values(), array.get_physical_index(row)).serialize(out),
                _ => unreachable!("it is run-end encoded")
            ),
            DataType::Decimal32(..) | DataType::Decimal64(..) | DataType::Decimal128(..) | DataType::Decimal256(..) => {
                decimal(shown()?, out)
            },
            _ => out.serialize_str(&shown()?)
        )
    }
}

fn float<S: Serializer>(
    number: impl Into<f64> + Serialize + Copy,
    out: S,
) -> Result<S::Ok, S::Error> {
    if number.into().is_finite() {
        number.serialize(out)
    } else {
        Value::Double(number.into()).to_text().serialize(out)
    }
}

fn decimal<S: Serializer>(digits: String, out: S) -> Result<S::Ok, S::Error> {
    // Zero with a negative scale is shown as `000`, which JSON does not allow.
    if digits.bytes().all(|digit| digit == b'0') {
        return out.serialize_u8(0);
    }
    RawValue::from_string(digits)
        .map_err(S::Error::custom)?
        .serialize(out)
}

fn base64<S: Serializer>(bytes: &[u8], out: S) -> Result<S::Ok, S::Error> {
    out.serialize_str(&BASE64.encode(bytes))
}

fn timestamp(array: &dyn Array, row: usize, unit: TimeUnit) -> Option<DateTime<chrono::Utc>> {
    let time = match unit {
        TimeUnit::Second => array
            .as_primitive::<TimestampSecondType>()
            .value_as_datetime(row),
        TimeUnit::Millisecond => array
            .as_primitive::<TimestampMillisecondType>()
            .value_as_datetime(row),
        TimeUnit::Microsecond => array
            .as_primitive::<TimestampMicrosecondType>()
            .value_as_datetime(row),
        TimeUnit::Nanosecond => array
            .as_primitive::<TimestampNanosecondType>()
            .value_as_datetime(row),
    };
    time.map(|time| time.and_utc())
}

fn list<S: Serializer>(items: &dyn Array, out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq((0..items.len()).map(|item| Cell(items, item)))
}

fn map<S: Serializer>(keys: &dyn Array, values: &dyn Array, out: S) -> Result<S::Ok, S::Error> {
    let mut map = out.serialize_map(Some(keys.len()))?;
    let options = FormatOptions::default().with_display_error(true);
    let shown = ArrayFormatter::try_new(keys, &options).map_err(S::Error::custom)?;
    for entry in 0..keys.len() {
        map.serialize_entry(&Shown(shown.value(entry)), &Cell(values, entry))?;
    }
    map.end()
}

/// A text that goes straight into the reply, and so is held to its limit while it is made.
struct Shown<T>(T);

impl<T: std::fmt::Display> Serialize for Shown<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::{array::*, datatypes::*};

    use super::*;

    fn check(array: impl Array + 'static, name: &str, expected: &str) {
        assert_eq!(type_name(array.data_type()), name);
        let cells = Seq(|| (0..array.len()).map(|row| Cell(&array, row)));
        assert_eq!(serde_json::to_string(&cells).unwrap(), expected);
    }

    #[test]
    fn scalars() {
        check(NullArray::new(1), "null", "[null]");
        check(
            BooleanArray::from(vec![Some(true), None]),
            "boolean",
            "[true,null]",
        );
        check(
            UInt64Array::from(vec![u64::MAX]),
            "integer",
            "[18446744073709551615]",
        );
        check(Float32Array::from(vec![0.1]), "float", "[0.1]");
        check(
            Float64Array::from(vec![1.0, f64::NAN, f64::NEG_INFINITY]),
            "float",
            r#"[1.0,"NaN","-Infinity"]"#,
        );
        let decimals = |scale| {
            Decimal128Array::from(vec![-5, 0])
                .with_precision_and_scale(30, scale)
                .unwrap()
        };
        check(decimals(2), "decimal", "[-0.05,0.00]");
        check(decimals(-2), "decimal", "[-500,0]");
        check(StringViewArray::from(vec!["a\"\n"]), "text", r#"["a\"\n"]"#);
        check(LargeStringArray::from(vec!["a"]), "text", r#"["a"]"#);
        check(BinaryArray::from(vec![&b"hi"[..]]), "binary", r#"["aGk="]"#);
        check(Date32Array::from(vec![1]), "date", r#"["1970-01-02"]"#);
        check(
            DurationSecondArray::from(vec![90]),
            "interval",
            r#"["PT90S"]"#,
        );
    }

    #[test]
    fn times_are_utc_with_nine_decimals() {
        check(
            TimestampNanosecondArray::from(vec![-1]),
            "timestamp",
            r#"["1969-12-31T23:59:59.999999999Z"]"#,
        );
        let elsewhere = TimestampSecondArray::from(vec![60]).with_timezone("+02:00");
        check(
            elsewhere,
            "timestamp",
            r#"["1970-01-01T00:01:00.000000000Z"]"#,
        );
    }

    #[test]
    fn containers() {
        check(
            DictionaryArray::<Int8Type>::from_iter([Some("a"), None, Some("a")]),
            "text",
            r#"["a",null,"a"]"#,
        );
        check(
            RunArray::<Int32Type>::from_iter(["a", "a", "b"]).slice(1, 2),
            "text",
            r#"["a","b"]"#,
        );
        let lists =
            ListArray::from_iter_primitive::<Int32Type, _, _>([Some(vec![Some(1), None]), None]);
        check(lists, "list", "[[1,null],null]");
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![1, 2]));
        let maps =
            MapArray::new_from_strings(["a", "b"].into_iter(), &numbers, &[0, 0, 2]).unwrap();
        check(maps, "map", r#"[{},{"a":1,"b":2}]"#);
        check(
            StructArray::try_from(vec![("n", numbers)]).unwrap(),
            "struct",
            r#"[{"n":1},{"n":2}]"#,
        );
    }
}
