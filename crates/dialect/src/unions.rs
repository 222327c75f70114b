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
    decimals::{has_computed_floats, output_with_floats},
    planned_types::implied,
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

/// The same for the sides of a union. There a decimal beside a computed float [becomes a float](super::decimals) too.
pub(super) fn cast_sides(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(union) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let sides = union.inputs.clone();
    let has_instant =
        |at: usize| (sides.iter()).any(|it| is_instant(it.schema().field(at).data_type()));
    let has_floats = |at: usize| sides.iter().any(|it| has_computed_floats(it, at));
    // Coercion starts from the union's own types, which are those that its first side had before it was corrected.
    let mut fields = (union.schema.fields().iter()).zip(sides[0].schema().fields());
    let is_stale = fields.any(|(own, first)| own.data_type() != first.data_type());
    let cast_sides = plan.map_children(|side| {
        let (mut outputs, mut is_changed) = (columns_of(&side), false);
        for (at, (table, field)) in side.schema().iter().enumerate() {
            let value = match output_with_floats(&side, at) {
                Some(to) if has_floats(at) => implied(outputs[at].clone(), to),
                _ if lacks_zone(field.data_type()) && has_instant(at) => {
                    cast(outputs[at].clone(), instant())
                }
                _ => continue,
            };
            outputs[at] = value.alias_qualified(table.cloned(), field.name());
            is_changed = true;
        }
        Ok(match is_changed {
            true => Transformed::yes(LogicalPlanBuilder::from(side).project(outputs)?.build()?),
            false => Transformed::no(side),
        })
    })?;
    Ok(match cast_sides.data {
        LogicalPlan::Union(it) if cast_sides.transformed || is_stale => Transformed::yes(
            LogicalPlan::Union(Union::try_new_with_loose_types(it.inputs)?),
        ),
        other => Transformed::no(other),
    })
}
