//! `coalesce(time, '2026-08-01')`: a quoted argument takes the type of the others.
//!
//! DataFusion finds no common type for a text and a time, an interval or a boolean. It asks while it
//! plans the statement, before any of our corrections can run, so its functions are wrapped.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::Result,
    functions::core::{coalesce, greatest, least},
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature,
        simplify::{ExprSimplifyResult, SimplifyContext},
    },
};

use super::times::{INTERVAL, is_interval};

pub(super) fn functions() -> [ScalarUDF; 3] {
    [coalesce(), greatest(), least()].map(|it| ReadsTexts(it).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ReadsTexts(Arc<ScalarUDF>);

impl ScalarUDFImpl for ReadsTexts {
    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types).or_else(|error| {
            let is_read = |it: &&DataType| it.is_temporal() || **it == DataType::Boolean;
            let to = types.iter().find(is_read).ok_or(error)?;
            // No text can be cast to a difference of times.
            let to = if is_interval(to) { &INTERVAL } else { to };
            let read = |it: &DataType| match it.is_string() || is_interval(it) && is_interval(to) {
                true => to.clone(),
                false => it.clone(),
            };
            self.0.coerce_types(&Vec::from_iter(types.iter().map(read)))
        })
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn simplify(&self, arguments: Vec<Expr>, of: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.0.simplify(arguments, of)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(arguments)
    }

    fn conditional_arguments<'a>(&self, all: &'a [Expr]) -> Option<(Vec<&'a Expr>, Vec<&'a Expr>)> {
        self.0.conditional_arguments(all)
    }

    fn short_circuits(&self) -> bool {
        self.0.short_circuits()
    }
}
