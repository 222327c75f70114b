//! DataFusion's functions, where they take or give other types than PostgreSQL's.
//!
//! The planner asks a function for its types before any of our corrections can run, and plans the
//! operators around it by the answer. So these are wrapped, and registered under their own names.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::{
    common::Result,
    config::ConfigOptions,
    functions::{core, datetime, math},
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, TypeSignature, Volatility,
        simplify::{ExprSimplifyResult, SimplifyContext},
        type_coercion::functions::fields_with_udf,
    },
};

use super::{
    function::on_arrays,
    times::{INTERVAL, instant, intervals, is_instant, is_interval, reading},
};

type Coerce = fn(&ScalarUDF, Vec<DataType>) -> Result<Vec<DataType>>;
type Run = fn(&ScalarUDF, ScalarFunctionArgs) -> Result<ColumnarValue>;

pub(super) fn functions() -> impl Iterator<Item = ScalarUDF> {
    let mut in_utc = ConfigOptions::default();
    in_utc.execution.time_zone = Some("UTC".into());
    let of_one_type = [core::coalesce(), core::greatest(), core::least()];
    let readers = [
        datetime::to_date(),
        datetime::to_timestamp(&in_utc),
        datetime::to_timestamp_micros(&in_utc),
        datetime::to_timestamp_millis(&in_utc),
        datetime::to_timestamp_nanos(&in_utc),
        datetime::to_timestamp_seconds(&in_utc),
        datetime::to_unixtime(),
    ];
    let adapted = |stock, coerce: Coerce, run: Run| Adapted { stock, coerce, run }.into();
    let stock: Run = ScalarUDF::invoke_with_args;
    (of_one_type.map(|it| adapted(it, common_types, stock)))
        .into_iter()
        .chain(readers.map(|it| adapted(it, stock_types, reading::run)))
        .chain([
            adapted(datetime::date_trunc(), truncated_types, truncate),
            adapted(math::round(), rounded_types, round),
        ])
}

fn stock_types(stock: &ScalarUDF, types: Vec<DataType>) -> Result<Vec<DataType>> {
    let field = |it| Arc::new(Field::new("", it, true));
    let fields = fields_with_udf(&Vec::from_iter(types.into_iter().map(field)), stock)?;
    Ok(fields.iter().map(|it| it.data_type().clone()).collect())
}

/// In `coalesce(time, '2026-08-01')` the text takes the type of the others, and so would a date.
fn common_types(stock: &ScalarUDF, mut types: Vec<DataType>) -> Result<Vec<DataType>> {
    if types.iter().any(is_instant) {
        let dates = types.iter_mut().filter(|it| **it == DataType::Date32);
        dates.for_each(|it| *it = instant());
    }
    if types.contains(&DataType::Float32) {
        let decimals = types.iter_mut().filter(|it| it.is_decimal());
        decimals.for_each(|it| *it = DataType::Float32);
    }
    stock.coerce_types(&types).or_else(|error| {
        let is_read = |it: &&DataType| {
            it.is_temporal() || matches!(it, DataType::Boolean | DataType::List(_))
        };
        let to = types.iter().find(is_read).ok_or(error)?;
        // No text can be cast to a difference of times.
        let to = if is_interval(to) { &INTERVAL } else { to };
        let read = |it: &DataType| match it.is_string() || is_interval(it) && is_interval(to) {
            true => to.clone(),
            false => it.clone(),
        };
        stock.coerce_types(&Vec::from_iter(types.iter().map(read)))
    })
}

/// A rounded integer is none, so a quotient of it keeps its fraction.
///
/// The places are not coerced. A rounded decimal has as many as they say only while they are a literal, so a
/// cast around them would change its type, and the operators above it would be coerced for the wrong one.
fn rounded_types(stock: &ScalarUDF, mut types: Vec<DataType>) -> Result<Vec<DataType>> {
    match &mut types[..] {
        [number] if number.is_integer() => *number = DataType::Float64,
        [number, _] if number.is_integer() => *number = DataType::Decimal128(20, 0),
        _ => {}
    }
    let places = types.get(1).filter(|it| it.is_integer()).cloned();
    let mut coerced = stock_types(stock, types)?;
    if let Some(places) = places {
        coerced[1] = places;
    }
    Ok(coerced)
}

fn round(stock: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    if let Some(places) = call.args.get_mut(1) {
        *places = places.cast_to(&DataType::Int32, None)?;
    }
    stock.invoke_with_args(call)
}

fn truncated_types(stock: &ScalarUDF, mut types: Vec<DataType>) -> Result<Vec<DataType>> {
    match &mut types[..] {
        [_, date @ DataType::Date32] => *date = instant(),
        [unit, length] if unit.is_string() && is_interval(length) => {
            return Ok(vec![unit.clone(), INTERVAL]);
        }
        _ => {}
    }
    stock_types(stock, types)
}

fn truncate(stock: &ScalarUDF, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    match is_interval(call.return_type()) {
        true => on_arrays(&call.args, intervals::truncated),
        false => stock.invoke_with_args(call),
    }
}

#[derive(Debug)]
struct Adapted {
    stock: Arc<ScalarUDF>,
    coerce: Coerce,
    run: Run,
}

impl ScalarUDFImpl for Adapted {
    fn name(&self) -> &str {
        self.stock.name()
    }

    fn aliases(&self) -> &[String] {
        self.stock.aliases()
    }

    fn signature(&self) -> &Signature {
        static OWN: Signature = Signature {
            type_signature: TypeSignature::UserDefined,
            volatility: Volatility::Immutable,
            parameter_names: None,
        };
        &OWN
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        (self.coerce)(&self.stock, types.to_vec())
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.stock.return_type(types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.stock.return_field_from_args(arguments)
    }

    fn simplify(&self, arguments: Vec<Expr>, of: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.stock.simplify(arguments, of)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        (self.run)(&self.stock, arguments)
    }

    fn conditional_arguments<'a>(&self, all: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.stock.conditional_arguments(all)
    }

    fn short_circuits(&self) -> bool {
        self.stock.short_circuits()
    }
}

impl PartialEq for Adapted {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for Adapted {}

impl Hash for Adapted {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}
