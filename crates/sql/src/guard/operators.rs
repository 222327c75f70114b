//! Operators in the form of functions, so that they can be wrapped as functions are.

use std::sync::Arc;

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, FieldRef, Schema},
};
use datafusion::{
    common::{Result, ScalarValue, internal_err},
    logical_expr::{
        ColumnarValue, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, Volatility,
    },
    physical_expr::{PhysicalExpr, expressions},
};

use super::wrapper::has_columns;

/// The name, in a refusal, of the function that only has its argument charged.
pub(crate) const AS_IT_IS: &str = "an expression";

/// An operator, or with none, its one operand as it is.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct AsFunction {
    operator: Option<Operator>,
    name: String,
    signature: Signature,
}

impl AsFunction {
    pub fn of(operator: Option<Operator>) -> Arc<ScalarUDF> {
        let name = match operator {
            None => AS_IT_IS.to_owned(),
            Some(Operator::LikeMatch) => "LIKE".to_owned(),
            Some(Operator::ILikeMatch) => "ILIKE".to_owned(),
            Some(Operator::NotLikeMatch) => "NOT LIKE".to_owned(),
            Some(Operator::NotILikeMatch) => "NOT ILIKE".to_owned(),
            Some(operator) => operator.to_string(),
        };
        Arc::new(
            Self {
                operator,
                name,
                signature: Signature::variadic_any(Volatility::Immutable),
            }
            .into(),
        )
    }

    /// Over a table of its operands, which lacks the second if that is `constant`.
    fn physical(
        &self,
        operands: &[FieldRef],
        constant: Option<ScalarValue>,
    ) -> (Arc<dyn PhysicalExpr>, Schema) {
        let column = |at: usize| -> Arc<dyn PhysicalExpr> {
            match &constant {
                Some(constant) if at == 1 => Arc::new(expressions::Literal::new(constant.clone())),
                _ => Arc::new(expressions::Column::new(operands[at].name(), at)),
            }
        };
        let like = |negated, ignores_case| {
            Arc::new(expressions::LikeExpr::new(
                negated,
                ignores_case,
                column(0),
                column(1),
            ))
        };
        let expr: Arc<dyn PhysicalExpr> = match self.operator {
            Some(operator @ (Operator::LikeMatch | Operator::ILikeMatch)) => {
                like(false, operator == Operator::ILikeMatch)
            }
            Some(operator @ (Operator::NotLikeMatch | Operator::NotILikeMatch)) => {
                like(true, operator == Operator::NotILikeMatch)
            }
            Some(operator) => {
                Arc::new(expressions::BinaryExpr::new(column(0), operator, column(1)))
            }
            None => column(0),
        };
        (expr, Schema::new(operands))
    }
}

impl ScalarUDFImpl for AsFunction {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the field is asked for instead")
    }

    fn return_field_from_args(&self, operands: ReturnFieldArgs) -> Result<FieldRef> {
        let (expr, schema) = self.physical(operands.arg_fields, None);
        expr.return_field(&schema)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = if has_columns(&call) {
            call.number_rows
        } else {
            1
        };
        // A column of patterns is far slower to search with than one.
        let (operands, constant) = match &call.args[..] {
            [ColumnarValue::Array(_), ColumnarValue::Scalar(constant)] => {
                (&call.args[..1], Some(constant.clone()))
            }
            all => (all, None),
        };
        let columns = operands
            .iter()
            .map(|operand| operand.to_array(rows))
            .collect::<Result<Vec<_>>>()?;
        let fields = columns
            .iter()
            .map(|column| Field::new("", column.data_type().clone(), true));
        let (expr, schema) = self.physical(&fields.map(Arc::new).collect::<Vec<_>>(), constant);
        let result = expr
            .evaluate(&RecordBatch::try_new(Arc::new(schema), columns)?)?
            .into_array(rows)?;
        Ok(if has_columns(&call) {
            result.into()
        } else {
            ScalarValue::try_from_array(&result, 0)?.into()
        })
    }
}
