//! `log_pattern`, `json_field` and the other functions by which a search's SQL says what its scan
//! takes out of a text.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, Float64Array},
    datatypes::DataType,
};
use datafusion::{
    common::{Result, exec_datafusion_err, plan_datafusion_err},
    logical_expr::{
        ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
        Volatility, create_udf,
    },
};
use stratum_model::Signal;
use stratum_plan::{AttributeMap, Column, Extraction, Extractor, Fixed, Scalar};
use stratum_scan::{Interrupt, evaluate_alone};
use tokio::time::Instant;

#[derive(Debug, PartialEq, Eq, Hash)]
struct Extract {
    name: &'static str,
    signature: Signature,
}

/// A function that [`Scalar::called`] knows. Where a scan does not work it out, a scan's code does.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Called {
    name: &'static str,
    signature: Signature,
    gives: DataType,
}

/// One for each of [`Extraction::FUNCTIONS`], those of [`Scalar::called`], and `as_number`.
pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    Extraction::FUNCTIONS
        .into_iter()
        .map(|(name, constants)| {
            let types = match Extraction::named(name, &[]).is_some_and(|it| it.takes_a_map()) {
                true => vec![whole_map().data_type()],
                false => vec![DataType::Utf8View; 1 + constants],
            };
            Extract {
                name,
                signature: Signature::exact(types, Volatility::Immutable),
            }
            .into()
        })
        .chain([
            as_number(),
            called(
                "has_member",
                &[whole_map(), line()],
                &[1, 3],
                DataType::Boolean,
            ),
            called(
                "member_text",
                &[whole_map(), line()],
                &[1],
                DataType::Utf8View,
            ),
            called("in_subnet", &[line()], &[1], DataType::Boolean),
        ])
}

/// Stands for either map.
fn whole_map() -> Scalar {
    Scalar::Column(Column::Whole(AttributeMap::Attributes))
}

/// Stands for any text.
fn line() -> Scalar {
    Fixed::Body.into()
}

/// It takes a value like one of `values`, and then one of these numbers of `constants`.
fn called(
    name: &'static str,
    values: &[Scalar],
    constants: &[usize],
    gives: DataType,
) -> ScalarUDF {
    let forms = itertools::iproduct!(values, constants).map(|(value, &count)| {
        TypeSignature::Exact([vec![value.data_type()], vec![DataType::Utf8View; count]].concat())
    });
    let signature = Signature::one_of(forms.collect(), Volatility::Immutable);
    Called {
        name,
        signature,
        gives,
    }
    .into()
}

/// The arguments after the first, if all are constant texts.
fn constants(call: &ScalarFunctionArgs) -> Option<Vec<&str>> {
    let constants = call.args[1..].iter().map(|argument| match argument {
        ColumnarValue::Scalar(value) => value.try_as_str().flatten(),
        ColumnarValue::Array(_) => None,
    });
    constants.collect()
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
        let extraction = constants(&call).and_then(|it| Extraction::named(self.name, &it));
        let extractor = extraction.and_then(|it| Extractor::new(&it, &Default::default()).ok());
        let extractor =
            extractor.ok_or_else(|| plan_datafusion_err!("{} needs a constant key", self.name))?;
        Ok(ColumnarValue::Array(
            extractor.apply(&call.args[0].to_array(call.number_rows)?),
        ))
    }
}

impl ScalarUDFImpl for Called {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.gives.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(call.number_rows)?;
        let value = if values.data_type().is_nested() {
            whole_map()
        } else {
            line()
        };
        let scalar = constants(&call).and_then(|it| value.called(self.name, &it));
        let scalar = scalar
            .filter(|it| it.check(Signal::Logs).is_ok())
            .ok_or_else(|| {
                plan_datafusion_err!(
                    "{} needs constants after its value: see docs/search.md",
                    self.name
                )
            })?;
        // A worker is killed at its statement's deadline.
        let never = Interrupt::at(Instant::now() + Duration::from_hours(24));
        let found = evaluate_alone(&scalar, &values, &never);
        Ok(ColumnarValue::Array(
            found.map_err(|error| exec_datafusion_err!("{error}"))?,
        ))
    }
}
