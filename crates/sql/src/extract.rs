//! `log_pattern`, `json_field` and the other functions by which a search's SQL says what its scan
//! takes out of a text.

use std::sync::Arc;

use arrow::{
    array::{AsArray, Float64Array},
    datatypes::DataType,
};
use datafusion::{
    common::{Result, plan_datafusion_err},
    logical_expr::{
        ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
        create_udf,
    },
};
use stratum_plan::{AttributeMap, Column, Extraction, Extractor, Scalar};

#[derive(Debug, PartialEq, Eq, Hash)]
struct Extract {
    name: &'static str,
    signature: Signature,
}

/// One for each of [`Extraction::FUNCTIONS`], and `as_number`.
pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    Extraction::FUNCTIONS
        .into_iter()
        .map(|(name, constants)| {
            let types = match name == Extraction::Values.name() {
                true => vec![Scalar::Column(Column::Whole(AttributeMap::Attributes)).data_type()],
                false => vec![DataType::Utf8View; 1 + constants],
            };
            Extract {
                name,
                signature: Signature::exact(types, Volatility::Immutable),
            }
            .into()
        })
        .chain([as_number()])
}

fn as_number() -> ScalarUDF {
    let read = |arguments: &[ColumnarValue]| {
        let texts = ColumnarValue::values_to_arrays(arguments)?;
        let numbers = texts[0]
            .as_string_view()
            .iter()
            .map(|text| stratum_plan::as_number(text?));
        Ok(ColumnarValue::Array(Arc::new(Float64Array::from_iter(
            numbers,
        ))))
    };
    let (takes, gives) = (vec![DataType::Utf8View], DataType::Float64);
    create_udf(
        "as_number",
        takes,
        gives,
        Volatility::Immutable,
        Arc::new(read),
    )
}

impl ScalarUDFImpl for Extract {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8View)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let constants = call.args[1..].iter().map(|argument| match argument {
            ColumnarValue::Scalar(value) => value.try_as_str().flatten(),
            ColumnarValue::Array(_) => None,
        });
        let constants: Option<Vec<_>> = constants.collect();
        let extraction = constants.and_then(|constants| Extraction::named(self.name, &constants));
        let extractor = extraction.and_then(|it| Extractor::new(&it, &Default::default()).ok());
        let extractor =
            extractor.ok_or_else(|| plan_datafusion_err!("{} needs a constant key", self.name))?;
        Ok(ColumnarValue::Array(
            extractor.apply(&call.args[0].to_array(call.number_rows)?),
        ))
    }
}
