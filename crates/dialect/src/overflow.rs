//! Integer arithmetic that fails when its result does not fit, as it does in PostgreSQL.
//!
//! DataFusion's `+`, `-` and `*` wrap around. Once types are coerced, and before any constant is
//! folded, each of those on integers becomes a call of a function that checks. Sums are dealt with
//! by `stratum_scan::sum_function`, since scans make their first half.

use std::sync::LazyLock;

use arrow::{
    compute::kernels::numeric,
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, tree_node::Transformed},
    logical_expr::{
        BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ReturnFieldArgs,
        ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
    },
    physical_expr_common::datum::apply,
};

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn checked(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Some(function) = Checked::of(&expr) else {
        return Ok(Transformed::no(expr));
    };
    let data_type = expr.get_type(schema)?;
    let operands = match expr {
        // A difference of dates is an integer too.
        Expr::BinaryExpr(BinaryExpr { left, right, .. })
            if data_type.is_integer() && right.get_type(schema)? == data_type =>
        {
            vec![*left, *right]
        }
        Expr::Negative(operand) if data_type.is_integer() => {
            vec![lit(ScalarValue::new_zero(&data_type)?), *operand]
        }
        other => return Ok(Transformed::no(other)),
    };
    Ok(Transformed::yes(ScalarUDF::from(function).call(operands)))
}

/// An operator on two integers of one type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Checked {
    Add,
    Subtract,
    Multiply,
}

impl Checked {
    fn of(expr: &Expr) -> Option<Self> {
        match expr {
            Expr::BinaryExpr(BinaryExpr { op, .. }) => match op {
                Operator::Plus => Some(Self::Add),
                Operator::Minus => Some(Self::Subtract),
                Operator::Multiply => Some(Self::Multiply),
                _ => None,
            },
            Expr::Negative(_) => Some(Self::Subtract),
            _ => None,
        }
    }
}

impl ScalarUDFImpl for Checked {
    fn name(&self) -> &str {
        match self {
            Self::Add => "checked_add",
            Self::Subtract => "checked_subtract",
            Self::Multiply => "checked_multiply",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY_TWO: LazyLock<Signature> =
            LazyLock::new(|| Signature::any(2, Volatility::Immutable));
        &ANY_TWO
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let is_nullable = call.arg_fields.iter().any(|it| it.is_nullable());
        let data_type = call.arg_fields[0].data_type().clone();
        Ok(Field::new(self.name(), data_type, is_nullable).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let kernel = match self {
            Self::Add => numeric::add,
            Self::Subtract => numeric::sub,
            Self::Multiply => numeric::mul,
        };
        apply(&call.args[0], &call.args[1], kernel)
    }
}
