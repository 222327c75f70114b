//! Keeps short the list of buffers behind texts that are inside lists, maps and structs.
//!
//! DataFusion often builds those by joining a slice for each row, and Arrow gives the result every
//! buffer of every slice. So each such step multiplies the list by the rows, and three steps on a
//! thousand rows take gigabytes. We pass the result of each through a function that copies its
//! texts together.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayData, GenericByteViewArray, GenericByteViewBuilder, make_array},
    datatypes::{BinaryViewType, ByteViewType, DataType, FieldRef, StringViewType},
};
use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        ColumnarValue, Expr, ExprSchemable, LogicalPlan, ReturnFieldArgs, ScalarFunctionArgs,
        ScalarUDF, ScalarUDFImpl, Signature, Volatility, expr_rewriter::NamePreserver,
    },
};

const BUFFERS_MAX: usize = 16;

/// Wraps the nested texts that a projection gets from a function or from a window.
pub(crate) fn bound(plan: LogicalPlan) -> Result<LogicalPlan> {
    let bounded = plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Projection(projection) = &step else {
            return Ok(Transformed::no(step));
        };
        let (input, names) = (projection.input.clone(), NamePreserver::new(&step));
        let is_of_window = matches!(*input, LogicalPlan::Window(_));
        let wrap = |node: Expr| {
            let is_built = matches!(node, Expr::ScalarFunction(_))
                || is_of_window && matches!(node, Expr::Column(_));
            let nests = || {
                node.get_type(input.schema())
                    .is_ok_and(|it| nests_views(&it))
            };
            Ok(if is_built && nests() {
                Transformed::yes(function().call(vec![node]))
            } else {
                Transformed::no(node)
            })
        };
        step.map_expressions(|expr| {
            let name = names.save(&expr);
            let wrapped = expr.transform_up(wrap)?;
            Ok(wrapped.update_data(|expr| name.restore(expr)))
        })
    });
    Ok(bounded?.data)
}

pub(crate) fn function() -> ScalarUDF {
    FewBuffers::new().into()
}

fn nests_views(data_type: &DataType) -> bool {
    let has_views = |field: &FieldRef| {
        matches!(field.data_type(), DataType::Utf8View | DataType::BinaryView)
            || nests_views(field.data_type())
    };
    match data_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => {
            has_views(item)
        }
        DataType::Struct(fields) => fields.iter().any(has_views),
        _ => false,
    }
}

/// Returns its argument's values.
#[derive(Debug, PartialEq, Eq, Hash)]
struct FewBuffers(Signature);

impl FewBuffers {
    fn new() -> Self {
        Self(Signature::any(1, Volatility::Immutable))
    }
}

impl ScalarUDFImpl for FewBuffers {
    fn name(&self) -> &str {
        "few_buffers"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Arc::clone(&call.arg_fields[0]))
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(match call.args.remove(0) {
            ColumnarValue::Array(array) => make_array(gathered(array.to_data())?).into(),
            constant => constant,
        })
    }
}

fn has_many(data: &ArrayData) -> bool {
    data.buffers().len() > BUFFERS_MAX || data.child_data().iter().any(has_many)
}

fn gathered(data: ArrayData) -> Result<ArrayData> {
    Ok(match data.data_type() {
        _ if !has_many(&data) => data,
        DataType::Utf8View => copied::<StringViewType>(data),
        DataType::BinaryView => copied::<BinaryViewType>(data),
        _ => {
            let children = data
                .child_data()
                .iter()
                .cloned()
                .map(gathered)
                .collect::<Result<_>>()?;
            data.into_builder().child_data(children).build()?
        }
    })
}

/// A text that many rows share stays shared.
fn copied<T: ByteViewType>(data: ArrayData) -> ArrayData {
    let mut copy =
        GenericByteViewBuilder::<T>::with_capacity(data.len()).with_deduplicate_strings();
    copy.extend(GenericByteViewArray::<T>::from(data).iter());
    copy.finish().into_data()
}
