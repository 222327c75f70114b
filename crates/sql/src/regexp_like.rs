//! `regexp_like`, a few rows at a time where it has a long constant.
//!
//! If its pattern or its flags differ by row, DataFusion copies each constant argument once for
//! every row of the batch, although the result is only a bit for each.

use arrow::{compute::concat, datatypes::DataType};
use datafusion::{
    common::Result,
    functions::regex::regexplike::RegexpLikeFunc,
    logical_expr::{
        ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDFImpl, Signature,
        simplify::{ExprSimplifyResult, SimplifyContext},
    },
};

const COPIES_BYTES_MAX: usize = 4 << 20;

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RegexpLike(RegexpLikeFunc);

impl ScalarUDFImpl for RegexpLike {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn simplify(&self, arguments: Vec<Expr>, info: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.0.simplify(arguments, info)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let length = |argument: &ColumnarValue| match argument {
            ColumnarValue::Scalar(value) => Some(value.try_as_str().flatten().map_or(0, str::len)),
            ColumnarValue::Array(_) => None,
        };
        let constant_bytes: usize = call.args.iter().filter_map(length).sum();
        let rows_max = (COPIES_BYTES_MAX / constant_bytes.max(1)).max(1);
        let copies = call.args[1..].iter().any(|it| length(it).is_none());
        if !copies || call.number_rows <= rows_max {
            return self.0.invoke_with_args(call);
        }
        let mut verdicts = Vec::new();
        for start in (0..call.number_rows).step_by(rows_max) {
            let number_rows = rows_max.min(call.number_rows - start);
            let slice = |argument: &ColumnarValue| match argument {
                ColumnarValue::Array(all) => all.slice(start, number_rows).into(),
                constant => constant.clone(),
            };
            let part = ScalarFunctionArgs {
                args: call.args.iter().map(slice).collect(),
                number_rows,
                ..call.clone()
            };
            verdicts.push(self.0.invoke_with_args(part)?.into_array(number_rows)?);
        }
        Ok(concat(&Vec::from_iter(verdicts.iter().map(AsRef::as_ref)))?.into())
    }
}
