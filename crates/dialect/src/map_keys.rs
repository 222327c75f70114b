//! Looks `attributes['key']` up at the scan, so that the whole map is neither read nor carried.
//!
//! The map is followed down by its position, through the operators that hand it on as it is. Each of
//! those gets one more column, whose name no other has. No operator is dropped or moved. Where the map
//! is computed, grouped or recorded, the look-up stays where it was written.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        Column, DFSchema, Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, ExprSchemable, LogicalPlan, Projection, Union},
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule},
};

use super::{correlation::columns_of, simplifier::rewrite_keeping_names};

#[derive(Debug)]
pub(super) struct LookUpAtScans;

impl OptimizerRule for LookUpAtScans {
    fn name(&self) -> &str {
        "look_up_at_scans"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        use LogicalPlan::{Aggregate, Filter, Join, Projection, Sort, Window};
        let is_known = matches!(
            plan,
            Aggregate(_) | Filter(_) | Join(_) | Projection(_) | Sort(_) | Window(_)
        );
        // A scan takes over what is directly above it.
        if !is_known || plan.inputs().len() == 1 && is_table(plan.inputs()[0]) {
            return Ok(Transformed::no(plan));
        }
        let mut inputs = Vec::from_iter(plan.inputs().into_iter().cloned());
        let mut supplied = Vec::new();
        for (map, call) in look_ups(&plan)? {
            for input in &mut inputs {
                if let Some(at) = input.schema().maybe_index_of_column(&map)
                    && matches!(input.schema().field(at).data_type(), DataType::Map(..))
                    && let Some((rows, value)) = supply(input, at, &call, config.alias_generator())?
                {
                    *input = rows;
                    supplied.push((call, value));
                    break;
                }
            }
        }
        if supplied.is_empty() {
            return Ok(Transformed::no(plan));
        }
        let by_column = |node: Expr| {
            let found = supplied.iter().find(|it| it.0 == node);
            Ok(found.map_or(Transformed::no(node), |it| {
                Transformed::yes(it.1.clone().into())
            }))
        };
        let (columns, schema) = (columns_of(&plan), plan.schema().clone());
        let plan = rewrite_keeping_names(plan, |it| Ok(it.transform_down(by_column)?.data))?;
        let rows = over(plan.data, inputs)?;
        Ok(Transformed::yes(
            match rows.schema().columns() == schema.columns() {
                true => rows,
                false => project(rows, columns)?,
            },
        ))
    }
}

/// Each call of `column['key']` in this operator, once, with its column.
fn look_ups(plan: &LogicalPlan) -> Result<Vec<(Column, Expr)>> {
    let mut all: Vec<(Column, Expr)> = Vec::new();
    plan.apply_expressions(|expr| {
        expr.apply(|node| {
            if let Expr::ScalarFunction(call) = node
                && let ("get_field", [Expr::Column(map), Expr::Literal(..)]) =
                    (call.name(), &call.args[..])
                && all.iter().all(|it| it.1 != *node)
            {
                all.push((map.clone(), node.clone()));
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(all)
}

/// Whether it is a scan, under nothing but filters, projections and aliases that the scan can take over.
fn is_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(_) => true,
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            let is_foreign =
                |it: &Expr| Ok(it.is_volatile_node() || matches!(it, Expr::ScalarSubquery(_)));
            let mut all = plan.expressions().into_iter();
            all.all(|it| matches!(it.exists(is_foreign), Ok(false))) && is_table(plan.inputs()[0])
        }
        _ => false,
    }
}

/// The same rows with one more column, which is `call` of the map at that position. `None` unless the
/// map comes straight from a table.
fn supply(
    plan: &LogicalPlan,
    at: usize,
    call: &Expr,
    names: &AliasGenerator,
) -> Result<Option<(LogicalPlan, Column)>> {
    let map = Column::from(plan.schema().qualified_field(at));
    if is_table(plan) {
        let (name, mut call) = (names.next("__entry"), call.clone());
        let (input, mut outputs) = match plan {
            LogicalPlan::Projection(it) if it.expr[at].try_as_col().is_some() => {
                ((*it.input).clone(), it.expr.clone())
            }
            _ => (plan.clone(), columns_of(plan)),
        };
        if let Expr::ScalarFunction(call) = &mut call {
            call.args[0] = outputs[at].clone();
        }
        outputs.push(call.alias(&name));
        return Ok(Some((project(input, outputs)?, Column::from_name(name))));
    }
    let source = match plan {
        LogicalPlan::Projection(it) => match it.expr[at].clone().unalias_nested().data {
            Expr::Column(source) => source,
            _ => return Ok(None),
        },
        LogicalPlan::SubqueryAlias(it) => it.input.schema().qualified_field(at).into(),
        // A row that an outer join pads has NULL for the map, and for its entry too.
        LogicalPlan::Filter(_)
        | LogicalPlan::Join(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => map,
        LogicalPlan::Union(union) => return supply_each(union, at, call, names),
        _ => return Ok(None),
    };
    let mut inputs = Vec::from_iter(plan.inputs().into_iter().cloned());
    let Some((input, at)) = inputs.iter_mut().find_map(|input| {
        let at = input.schema().maybe_index_of_column(&source)?;
        Some((input, at))
    }) else {
        return Ok(None);
    };
    let Some((rows, value)) = supply(input, at, call, names)? else {
        return Ok(None);
    };
    *input = rows;
    let rows = match plan {
        LogicalPlan::Projection(it) => {
            let outputs = it.expr.iter().cloned().chain([value.clone().into()]);
            project(inputs.remove(0), outputs.collect())?
        }
        _ => over(plan.clone(), inputs)?,
    };
    let value = rows
        .schema()
        .qualified_field_with_unqualified_name(&value.name)?;
    let value = Column::from(value);
    Ok(Some((rows, value)))
}

/// A union matches its inputs by position, so the new column is the last of each.
fn supply_each(
    union: &Union,
    at: usize,
    call: &Expr,
    names: &AliasGenerator,
) -> Result<Option<(LogicalPlan, Column)>> {
    let (name, mut inputs) = (names.next("__entry"), Vec::new());
    for input in &union.inputs {
        let Some((rows, value)) = supply(input, at, call, names)? else {
            return Ok(None);
        };
        let mut outputs = columns_of(input);
        outputs.push(Expr::from(value).alias(&name));
        inputs.push(Arc::new(project(rows, outputs)?));
    }
    let value = Column::from_name(name);
    let (_, field) = Expr::from(value.clone()).to_field(inputs[0].schema())?;
    let added = DFSchema::from_unqualified_fields([field].into(), Default::default())?;
    let schema = union.schema.join(&added)?.into();
    Ok(Some((LogicalPlan::Union(Union { inputs, schema }), value)))
}

fn over(plan: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut inputs = inputs.into_iter();
    let plan = plan.map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))?;
    plan.data.recompute_schema()
}

fn project(input: LogicalPlan, outputs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(outputs, input.into()).map(LogicalPlan::Projection)
}
