//! `has_token(text, needle)`.

use std::sync::Arc;

use arrow::{
    array::{AsArray, BooleanArray},
    datatypes::DataType,
};
use datafusion::{
    common::{Result, plan_datafusion_err},
    logical_expr::{
        ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility,
        simplify::{ExprSimplifyResult, SimplifyContext},
    },
};
use stratum_dialect::text_of;
use stratum_model::token::Needle;

/// The function, for a session of DataFusion to register.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct HasToken(Signature);

impl Default for HasToken {
    fn default() -> Self {
        Self(Signature::exact(
            vec![DataType::Utf8View; 2],
            Volatility::Immutable,
        ))
    }
}

fn needle(text: &str) -> Result<Needle> {
    Needle::new(text).map_err(|error| plan_datafusion_err!("has_token: {error}"))
}

impl ScalarUDFImpl for HasToken {
    fn name(&self) -> &str {
        "has_token"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    /// A bad needle is an error even if there are no rows to search.
    fn simplify(&self, args: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        text_of(&args[1]).map(needle).transpose()?;
        Ok(ExprSimplifyResult::Original(args))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let texts = call.args[0].to_array(call.number_rows)?;
        let texts = texts.as_string_view();
        let mut scratch = Vec::new();
        let found = match &call.args[1] {
            ColumnarValue::Scalar(value) => {
                match value.try_as_str().flatten().map(needle).transpose()? {
                    Some(needle) => {
                        BooleanArray::from_unary(texts, |text| needle.is_in(text, &mut scratch))
                    }
                    None => BooleanArray::new_null(call.number_rows),
                }
            }
            ColumnarValue::Array(needles) => {
                let search = |(text, wanted): (Option<&str>, Option<&str>)| {
                    text.zip(wanted)
                        .map(|(text, wanted)| Ok(needle(wanted)?.is_in(text, &mut scratch)))
                        .transpose()
                };
                texts
                    .iter()
                    .zip(needles.as_string_view())
                    .map(search)
                    .collect::<Result<_>>()?
            }
        };
        Ok(ColumnarValue::Array(Arc::new(found)))
    }
}
