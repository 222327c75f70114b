//! Makes a scalar function of a kernel on arrays, for the corrections that need one.

use std::hash::{Hash, Hasher};

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::{Result, ScalarValue},
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, TypeSignature, Volatility,
    },
};

/// Its arguments are not coerced, and its result is NULL only if one of them is.
#[derive(Clone, Copy, Debug)]
pub struct Function {
    pub name: &'static str,
    /// The type of the result, or why arguments of these types will not do.
    pub returns: fn(&[DataType]) -> Result<DataType>,
    /// The arrays are of one length.
    pub kernel: fn(&[ArrayRef]) -> Result<ArrayRef>,
}

impl Function {
    pub fn call(self, arguments: impl Into<Vec<Expr>>) -> Expr {
        ScalarUDF::from(self).call(arguments.into())
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        static ANY: Signature = Signature {
            type_signature: TypeSignature::VariadicAny,
            volatility: Volatility::Immutable,
            parameter_names: None,
        };
        &ANY
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        (self.returns)(types)
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let fields = call.arg_fields.iter();
        let types: Vec<_> = fields.clone().map(|it| it.data_type().clone()).collect();
        let is_nullable = fields.into_iter().any(|it| it.is_nullable());
        Ok(Field::new(self.name, self.return_type(&types)?, is_nullable).into())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        // Whether a time has a zone decides what it means, so that is taken from the plan.
        for (value, field) in call.args.iter_mut().zip(&call.arg_fields) {
            if matches!(field.data_type(), DataType::Timestamp(..))
                && value.data_type() != *field.data_type()
            {
                *value = value.cast_to(field.data_type(), None)?;
            }
        }
        on_arrays(&call.args, self.kernel)
    }
}

/// Constants alone give a constant.
pub(super) fn on_arrays(
    arguments: &[ColumnarValue],
    kernel: impl FnOnce(&[ArrayRef]) -> Result<ArrayRef>,
) -> Result<ColumnarValue> {
    let result = kernel(&ColumnarValue::values_to_arrays(arguments)?)?;
    let is_constant = |it: &ColumnarValue| matches!(it, ColumnarValue::Scalar(_));
    Ok(match arguments.iter().all(is_constant) {
        true => ScalarValue::try_from_array(&result, 0)?.into(),
        false => result.into(),
    })
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
