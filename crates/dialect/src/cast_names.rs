//! Gives a cast another name than its operand.
//!
//! DataFusion tells expressions apart by names that leave casts out. So it takes `CAST(h AS DATE)`
//! for `h` among the keys of a group or a sort, and `sum(CAST(x AS INT))` for `sum(x)`. Each cast
//! that is written is therefore wrapped in a function whose name shows the type. The simplifier
//! takes it off again, and keeps the name.
//!
//! Names also leave out parentheses, for which `parentheses` uses the same function.

use std::sync::LazyLock;

use arrow::datatypes::{DataType, FieldRef};
use datafusion::{
    common::{DFSchema, Result, tree_node::Transformed},
    logical_expr::{
        Cast, ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDFImpl, Signature,
        TryCast, Volatility,
        simplify::{ExprSimplifyResult, SimplifyContext},
    },
};

pub(super) const NAMED_CAST: &str = "named_cast";

/// Once the names are fixed, the corrections must see the operands again.
pub(super) fn drop_parentheses(expr: Expr, _: &DFSchema) -> Result<Transformed<Expr>> {
    Ok(match expr {
        Expr::ScalarFunction(mut call)
            if call.name() == NAMED_CAST
                && !matches!(call.args[..], [Expr::Cast(_) | Expr::TryCast(_)]) =>
        {
            Transformed::yes(call.args.remove(0))
        }
        other => Transformed::no(other),
    })
}

/// Returns its argument.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct NamedCast;

impl ScalarUDFImpl for NamedCast {
    fn name(&self) -> &str {
        NAMED_CAST
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let (verb, operand, field) = match arguments {
            [Expr::Cast(Cast { expr, field })] => ("CAST", expr, field),
            [Expr::TryCast(TryCast { expr, field })] => ("TRY_CAST", expr, field),
            [other] => return Ok(format!("({})", other.schema_name())),
            _ => return Ok(format!("{NAMED_CAST}({arguments:?})")),
        };
        let (operand, data_type) = (operand.schema_name(), field.data_type());
        Ok(format!("{verb}({operand} AS {data_type})"))
    }

    fn signature(&self) -> &Signature {
        static ANY_ONE: LazyLock<Signature> =
            LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ANY_ONE
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(call.arg_fields[0].clone())
    }

    fn simplify(&self, mut all: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(ExprSimplifyResult::Simplified(all.remove(0)))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(call.args.remove(0))
    }
}
