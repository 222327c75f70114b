//! A date that meets an instant in a `CASE`, a list or a `UNION` becomes an instant.
//!
//! DataFusion would make wall clocks of both, which `AT TIME ZONE` then moves the opposite way.

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        DFSchema, Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Union, cast},
};

use super::{
    correlation::columns_of,
    times::{instant, is_instant},
};

/// Corrects the top of `expr`, whose types are not coerced yet.
pub(super) fn dates_beside_instants(
    mut expr: Expr,
    schema: &DFSchema,
) -> Result<Transformed<Expr>> {
    let values: Vec<&mut Expr> = match &mut expr {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
            (results.chain(&mut case.else_expr).map(|it| &mut **it)).collect()
        }
        Expr::ScalarFunction(call) if matches!(call.name(), "make_array" | "date_bin") => {
            call.args.iter_mut().collect()
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let types = Vec::from_iter(values.iter().map(|it| it.get_type(schema).ok()));
    let mut is_changed = false;
    if types.iter().flatten().any(is_instant) {
        for (value, data_type) in values.into_iter().zip(types) {
            if data_type.as_ref().is_some_and(lacks_zone) {
                (*value, is_changed) = (cast(std::mem::take(value), instant()), true);
            }
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

fn lacks_zone(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(_, None))
}

/// The same for the sides of a union.
pub(super) fn of_dates(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(union) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let sides = union.inputs.clone();
    let has_instant =
        |at: usize| (sides.iter()).any(|it| is_instant(it.schema().field(at).data_type()));
    let cast_sides = plan.map_children(|side| {
        let (mut outputs, mut is_changed) = (columns_of(&side), false);
        for (at, (table, field)) in side.schema().iter().enumerate() {
            if lacks_zone(field.data_type()) && has_instant(at) {
                let value = cast(outputs[at].clone(), instant());
                outputs[at] = value.alias_qualified(table.cloned(), field.name());
                is_changed = true;
            }
        }
        Ok(match is_changed {
            true => Transformed::yes(LogicalPlanBuilder::from(side).project(outputs)?.build()?),
            false => Transformed::no(side),
        })
    })?;
    Ok(match cast_sides.data {
        LogicalPlan::Union(it) if cast_sides.transformed => Transformed::yes(LogicalPlan::Union(
            Union::try_new_with_loose_types(it.inputs)?,
        )),
        other => Transformed::no(other),
    })
}
