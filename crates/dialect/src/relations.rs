//! Corrects each table in `FROM` as soon as it is planned, and so before the query around it is.

use arrow::datatypes::DataType;
use datafusion::{
    common::{Column, DFSchema, Result, TableReference},
    logical_expr::{
        ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast,
        planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
    },
    sql::sqlparser::ast::{self, FunctionArg, Ident, TableAlias, TableFactor, TimezoneInfo},
};
use itertools::Itertools;

use super::{dependencies, integer_types, names, syntax, with_queries};

#[derive(Debug)]
pub struct Relations {
    /// Lets a query select a column that its `GROUP BY` does not name, but determines.
    pub keeps_true_dependencies: bool,
}

impl RelationPlanner for Relations {
    fn plan_relation(
        &self,
        mut table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        keep_names_of_fields(&mut table, context);
        // DataFusion offers us the table again when we ask it for the plan. It then has this alias.
        let second_time = Some(TableAlias {
            explicit: false,
            name: Ident::new(""),
            columns: Vec::new(),
            at: None,
        });
        let (TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::UNNEST { alias, .. }) = &mut table
        else {
            return Ok(RelationPlanning::Original(table.into()));
        };
        if *alias == second_time {
            *alias = None;
            return Ok(RelationPlanning::Original(table.into()));
        }
        let alias = std::mem::replace(alias, second_time);
        let is_named = matches!(table, TableFactor::Table { .. });
        let call = match &table {
            TableFactor::Table {
                name,
                args: Some(it),
                ..
            } => Some(format!("{name}({})", it.args.iter().format(", "))),
            _ => None,
        };
        let mut is_of_bigints = false;
        if let TableFactor::Table {
            args: Some(call), ..
        } = &mut table
        {
            is_of_bigints = (syntax::plain(&mut call.args).iter()).any(|it| is_bigint(it, context));
            dates_as_instants(&mut call.args, context);
        }
        let mut plan = context.plan(table)?;
        // Scans are compared by name and not by source, so `range(3)` would equal `range(5)`.
        if let (Some(call), LogicalPlan::TableScan(scan)) = (call, &plan) {
            let name = TableReference::bare(call);
            plan = LogicalPlanBuilder::scan(name, scan.source.clone(), None)?.build()?;
        }
        if is_of_bigints {
            plan = as_bigints(plan)?;
        }
        let is_with_query = is_named && matches!(plan, LogicalPlan::SubqueryAlias(_));
        if !(self.keeps_true_dependencies && dependencies::hold_in(&plan)?) {
            plan = dependencies::forget(plan)?.data;
        }
        if is_with_query {
            plan = with_queries::mark(plan)?;
        }
        let plan = integer_types::annotate(names::reveal(plan)?)?;
        let planned = PlannedRelation::new(plan, alias);
        Ok(RelationPlanning::Planned(planned.into()))
    }
}

/// The alias of `unnest` names its column too, but a struct gives a column for each field.
fn keep_names_of_fields(table: &mut TableFactor, context: &mut dyn RelationPlannerContext) {
    if let TableFactor::UNNEST {
        alias: Some(alias),
        array_exprs,
        ..
    } = table
        && let ([column], [value]) = (&alias.columns[..], &array_exprs[..])
        && column.name == alias.name
        && matches!(type_of(value, context), Some(DataType::Struct(_)))
    {
        alias.columns.clear();
    }
}

fn type_of(argument: &ast::Expr, context: &mut dyn RelationPlannerContext) -> Option<DataType> {
    let nothing = DFSchema::empty();
    let planned = context.sql_to_expr(argument.clone(), &nothing);
    planned.and_then(|it| it.get_type(&nothing)).ok()
}

/// Whether the argument of a series, within its mark, is a `BIGINT` in PostgreSQL.
fn is_bigint(argument: &ast::Expr, context: &mut dyn RelationPlannerContext) -> bool {
    let ast::Expr::BinaryOp { left, .. } = argument else {
        return false;
    };
    let nothing = DFSchema::empty();
    let planned = context.sql_to_expr((**left).clone(), &nothing);
    planned.is_ok_and(|it| integer_types::planned_width(&it, &nothing) == Some(64))
}

/// The cast changes no value. It tells `integer_types` what the scan cannot.
fn as_bigints(series: LogicalPlan) -> Result<LogicalPlan> {
    let (table, field) = series.schema().qualified_field(0);
    if *field.data_type() != DataType::Int64 {
        return Ok(series);
    }
    let value = cast(Column::from((table, field)).into(), DataType::Int64);
    let value = value.alias_qualified(table.cloned(), field.name());
    LogicalPlanBuilder::from(series).project([value])?.build()
}

/// A series of dates by an interval is one of instants, unless its other bound is a wall clock.
fn dates_as_instants(arguments: &mut [FunctionArg], context: &mut dyn RelationPlannerContext) {
    let [start, end, _] = &mut syntax::plain(arguments)[..] else {
        return;
    };
    let types = [&start, &end].map(|it| type_of(it, context));
    let is_wall_clock = |it: &Option<DataType>| matches!(it, Some(DataType::Timestamp(_, None)));
    if types.contains(&Some(DataType::Date32)) && !types.iter().any(is_wall_clock) {
        for bound in [start, end] {
            let instant = ast::DataType::Timestamp(None, TimezoneInfo::Tz);
            **bound = syntax::cast(syntax::take(bound), instant);
        }
    }
}
