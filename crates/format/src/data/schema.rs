//! The Parquet schema of a data file, which is all that other engines know of it.
//!
//! - Every column has a field id that never changes, by which Iceberg's readers find it.
//! - A time is two columns: `time`, in microseconds, which is the only unit that every engine reads
//!   rightly, and `time_nanos`, the 0 to 999 nanoseconds beyond that.
//! - `resource` and `attributes` are each one Variant, an object of texts. Some keys are *shredded*
//!   into columns beneath it, and the others form its *residual* value. Which keys those are
//!   differs from file to file, but the standard has a reader put both together, so none can see
//!   only half.
//!
//! ```text
//! attributes (VARIANT)
//!   metadata                  the keys that the residual refers to
//!   value                     the residual
//!   typed_value
//!     http.route
//!       value                 always NULL: it is for values that are not texts
//!       typed_value           the key's own column
//! ```

use std::sync::Arc;

use parquet::{
    basic::{LogicalType, Repetition, TimeUnit, Type as Physical},
    errors::Result,
    schema::types::{SchemaDescPtr, SchemaDescriptor, Type, TypePtr},
};
use stratum_model::{NestedKeys, Signal};

use super::{key_counts::KeyCounts, layout::Layout};
use crate::{AttributeMap, Fixed, Storage, names::Names};

/// A time's nanoseconds have its field id, plus this.
const NANOS_FIELD_IDS: i32 = 100;
/// By attribute map.
const MAP_FIELD_IDS: [i32; 2] = [201, 202];

/// The columns of a file that is being written.
#[derive(Clone)]
pub(super) struct Schema {
    pub parquet: SchemaDescPtr,
    /// The path of each leaf.
    pub paths: Names,
    pub layout: Layout,
    pub nested_keys: NestedKeys,
}

impl Schema {
    pub fn new(signal: Signal, columns: &[Fixed], counts: &KeyCounts) -> Result<Self> {
        let mut fields = Vec::new();
        for &column in columns {
            fields.extend(fixed(column)?);
        }
        for map in AttributeMap::ALL {
            fields.push(variant(map, &counts.keys_to_shred(map))?);
        }
        let root = Type::group_type_builder(signal.name()).with_fields(fields);
        let parquet = Arc::new(SchemaDescriptor::new(root.build()?.into()));
        let mut paths = Names::default();
        for leaf in parquet.columns() {
            paths.push(&leaf.path().string());
        }
        Ok(Self {
            nested_keys: counts.nested.clone(),
            layout: Layout::new(signal, &paths),
            parquet,
            paths,
        })
    }
}

fn fixed(column: Fixed) -> Result<Vec<TypePtr>> {
    let repetition = repetition(column.is_nullable());
    let field = |name, physical, id| {
        let field = Type::primitive_type_builder(name, physical);
        field.with_repetition(repetition).with_id(Some(id))
    };
    let own = |physical| field(column.name(), physical, column.field_id());
    let nanos_name = [column.name(), super::layout::NANOS_SUFFIX].concat();
    let fields = match column.storage() {
        Storage::Time => {
            let micros = LogicalType::timestamp(true, TimeUnit::MICROS);
            let nanos_id = column.field_id() + NANOS_FIELD_IDS;
            vec![
                own(Physical::INT64).with_logical_type(Some(micros)),
                field(&nanos_name, Physical::INT64, nanos_id),
            ]
        }
        Storage::Integer => vec![own(Physical::INT64)],
        Storage::Label | Storage::Prose => {
            vec![own(Physical::BYTE_ARRAY).with_logical_type(Some(LogicalType::String))]
        }
        Storage::Id(bytes) => vec![own(Physical::FIXED_LEN_BYTE_ARRAY).with_length(bytes as i32)],
    };
    let built = fields.into_iter().map(|field| field.build().map(Arc::new));
    built.collect()
}

fn variant(map: AttributeMap, shredded: &[Arc<str>]) -> Result<TypePtr> {
    let bytes = |name, is_nullable, logical| {
        let field = Type::primitive_type_builder(name, Physical::BYTE_ARRAY);
        let field = field.with_repetition(repetition(is_nullable));
        field.with_logical_type(logical).build().map(Arc::new)
    };
    let group = |name, is_nullable, fields| {
        let group = Type::group_type_builder(name).with_fields(fields);
        group.with_repetition(repetition(is_nullable))
    };
    let mut fields = vec![
        bytes("metadata", false, None)?,
        bytes("value", !shredded.is_empty(), None)?,
    ];
    if !shredded.is_empty() {
        let of_key = vec![
            bytes("value", true, None)?,
            bytes("typed_value", true, Some(LogicalType::String))?,
        ];
        let keys = shredded.iter().map(|key| group(key, false, of_key.clone()));
        let keys: Result<_> = keys.map(|key| key.build().map(Arc::new)).collect();
        fields.push(group("typed_value", true, keys?).build()?.into());
    }
    let variant = group(map.name(), false, fields)
        .with_logical_type(Some(LogicalType::variant(Some(1))))
        .with_id(Some(MAP_FIELD_IDS[map as usize]));
    variant.build().map(Arc::new)
}

fn repetition(is_nullable: bool) -> Repetition {
    match is_nullable {
        true => Repetition::OPTIONAL,
        false => Repetition::REQUIRED,
    }
}
