//! A function that returns its argument, so that the optimiser cannot see what that is.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::Result,
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, Volatility, expr::ScalarFunction,
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Opaque {
    /// Of the argument's type, and as nullable.
    Same,
    /// Of the argument's type, and nullable.
    Nullable,
    /// As `Same`, but not worked out in advance even if the argument is a constant.
    Volatile,
    /// As `Volatile`, and a constant is repeated for each row.
    Repeated,
}

impl Opaque {
    pub fn around(self, expr: Expr) -> Expr {
        static FUNCTIONS: LazyLock<[Arc<ScalarUDF>; 4]> = LazyLock::new(|| {
            [
                Opaque::Same,
                Opaque::Nullable,
                Opaque::Volatile,
                Opaque::Repeated,
            ]
            .map(|it| Arc::new(it.into()))
        });
        Expr::ScalarFunction(ScalarFunction::new_udf(
            FUNCTIONS[self as usize].clone(),
            vec![expr],
        ))
    }

    pub fn is(self, call: &ScalarFunction) -> bool {
        call.func.inner().downcast_ref() == Some(&self)
    }
}

impl ScalarUDFImpl for Opaque {
    fn name(&self) -> &str {
        match self {
            Self::Same | Self::Volatile => "opaque",
            Self::Nullable => "nullable",
            Self::Repeated => "repeated",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY_ONE: LazyLock<[Signature; 2]> = LazyLock::new(|| {
            [Volatility::Immutable, Volatility::Volatile].map(|it| Signature::any(1, it))
        });
        &ANY_ONE[usize::from(matches!(self, Self::Volatile | Self::Repeated))]
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let field = call.arg_fields[0].as_ref().clone();
        let is_nullable = field.is_nullable() || *self == Self::Nullable;
        Ok(field.with_nullable(is_nullable).into())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let argument = call.args.remove(0);
        Ok(if *self == Self::Repeated {
            argument.into_array(call.number_rows)?.into()
        } else {
            argument
        })
    }
}
