//! Turns `EXISTS`, `IN`, `ANY`, `ALL`, `LATERAL` and correlated scalar subqueries into joins.
//!
//! `correlation` first takes the references to the outer query out of the subquery, or `domain` does
//! if that cannot. Then:
//!
//! | | becomes |
//! |---|---|
//! | `EXISTS` | a mark join, which adds a boolean column to each outer row; a semi or anti join if `WHERE` requires it alone |
//! | `x IN (S)`, `x < ANY (S)` | true if a row of `S` exists for which the comparison is true; else NULL if there is one for which it is NULL |
//! | `x < ALL (S)` | `NOT (x >= ANY (S))` |
//! | `(SELECT count(*) + 1 ...)` | a left join to the groups. An outer row without one gets each aggregate's value for no rows |
//! | any other scalar subquery | the same, with its one row as an aggregate. A second row is an error |
//!
//! Scalar subqueries that are not correlated stay: DataFusion runs each once, before the rest.

use arrow::{array::AsArray, datatypes::Int64Type};
use datafusion::{
    common::{
        Result,
        alias::AliasGenerator,
        exec_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        Aggregate, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Projection, Sort, lit,
        utils::{conjunction, split_conjunction_owned},
    },
};

use super::{
    correlation::{Decorrelated, USE_A_JOIN, bind, columns_of, is_correlated, with_sides},
    function::Function,
    opaque::Opaque,
    ordered_input::with_keys,
    simplifier::rewrite_keeping_names,
    unsupported,
    with_queries::draw_once,
};

mod outer;

use outer::Outer;

/// Its first argument. The second is how many rows that was taken from.
pub(super) const ONLY_ROW: Function = Function {
    name: "only_row",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| match arrow::compute::max(arguments[1].as_primitive::<Int64Type>()) {
        Some(2..) => exec_err!(
            "a subquery that is used as a value has more than one row: add ORDER BY and LIMIT 1"
        ),
        _ => Ok(arguments[0].clone()),
    },
};

/// Moves `WHERE`'s tests of the rows before a `LATERAL` to those rows, so that its domain is small.
pub(super) fn filter_before_lateral(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let join = match &*filter.input {
        LogicalPlan::Join(join)
            if matches!(join.join_type, JoinType::Inner | JoinType::Left)
                && filter
                    .input
                    .exists(|it| Ok(matches!(it, LogicalPlan::Subquery(_))))? =>
        {
            join
        }
        _ => return Ok(Transformed::no(plan)),
    };
    let is_of_left = |test: &Expr| {
        (test.column_refs().iter()).all(|it| join.left.schema().has_column(it))
            && !test.is_volatile()
            && !test.contains_outer()
            && !needs_a_join(test)
    };
    let tests = split_conjunction_owned(filter.predicate.clone()).into_iter();
    let (before, after): (Vec<_>, Vec<_>) = tests.partition(is_of_left);
    let Some(before) = conjunction(before) else {
        return Ok(Transformed::no(plan));
    };
    let left = LogicalPlanBuilder::from(join.left.clone()).filter(before)?;
    let rows = with_sides(
        join,
        left.build()?,
        (*join.right).clone(),
        join.filter.clone(),
    )?;
    let rows = LogicalPlanBuilder::from(rows).filter(conjunction(after).unwrap_or(lit(true)))?;
    Ok(Transformed::yes(rows.build()?))
}

/// Below a sort, the planner keeps the inputs that its keys name, but not those that a subquery in a
/// key does.
pub(super) fn supply_sort_keys(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Sort(sort) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let LogicalPlan::Projection(outputs) = &*sort.input else {
        return Ok(Transformed::no(plan));
    };
    let mut missing = Vec::new();
    let mut note = |expr: &Expr| {
        if let Expr::OuterReferenceColumn(_, column) = expr
            && outputs.input.schema().has_column(column)
            && !outputs.schema.has_column(column)
            && !missing.contains(column)
        {
            missing.push(column.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_subqueries(|subquery| {
        subquery.apply_with_subqueries(|node| node.apply_expressions(|it| it.apply(&mut note)))
    })?;
    if missing.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let all = (outputs.expr.iter().cloned()).chain(missing.into_iter().map(Expr::from));
    let rows = Projection::try_new(all.collect(), outputs.input.clone())?;
    let sorted = LogicalPlan::Sort(Sort {
        input: LogicalPlan::Projection(rows).into(),
        ..sort.clone()
    });
    let outputs = LogicalPlanBuilder::from(sorted).project(columns_of(&plan))?;
    Ok(Transformed::yes(outputs.build()?))
}

pub(super) fn into_joins(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let mut has_any = false;
    plan.apply_expressions(|expr| {
        has_any |= needs_a_join(expr);
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_lateral = matches!(&plan, LogicalPlan::Join(join) if lateral_of(&join.right).is_some());
    if !has_any && !is_lateral {
        return Ok(Transformed::no(plan));
    }
    // A join would lose the order of a subquery in `FROM`, so its rows are sorted again.
    let ordered = match &plan {
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) => with_keys(plan.inputs()[0], names)?,
        _ => None,
    };
    let outer = |rows| Outer::new(ordered.as_ref().map_or(rows, |it| it.0.clone()), names);
    let sorted = |rows: LogicalPlan| match &ordered {
        Some((_, keys)) => LogicalPlanBuilder::from(rows).sort(keys.clone())?.build(),
        None => Ok(rows),
    };
    let joined = match &plan {
        LogicalPlan::Filter(filter) => {
            sorted(outer((*filter.input).clone()).filter(filter.predicate.clone())?)?
        }
        LogicalPlan::Join(join) => within_join(join, names)?,
        LogicalPlan::Projection(_)
        | LogicalPlan::Aggregate(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Sort(_) => {
            let mut outer = outer(plan.inputs()[0].clone());
            let rewritten = rewrite_keeping_names(plan.clone(), |expr| outer.value(expr))?;
            rewritten
                .data
                .map_children(|_| sorted(outer.rows.clone()).map(Transformed::yes))?
                .data
                .recompute_schema()?
        }
        _ => {
            return Err(unsupported("a subquery in VALUES or LIMIT", USE_A_JOIN));
        }
    };
    if joined.schema().columns() == plan.schema().columns() {
        return Ok(Transformed::yes(joined));
    }
    // DataFusion takes that column away as it resolves `grouping`.
    let mut columns = plan.schema().columns();
    columns.retain(|it| it.name != Aggregate::INTERNAL_GROUPING_ID);
    let rows = LogicalPlanBuilder::from(joined).project(columns)?;
    Ok(Transformed::yes(rows.build()?))
}

/// A scalar subquery without a row is NULL, but DataFusion takes it to be as nullable as its
/// column.
pub(super) fn make_nullable(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let nullable = |node| {
        let Expr::ScalarSubquery(mut scalar) = node else {
            return Ok(Transformed::no(node));
        };
        let column = scalar.subquery.schema().columns().remove(0);
        let value = Opaque::Nullable
            .around(column.clone().into())
            .alias(column.name);
        let rows = LogicalPlanBuilder::from(scalar.subquery).project([value])?;
        scalar.subquery = draw_once(rows.build()?, names)?.into();
        // What it still lists are the references of a `LATERAL` inside it, which is a join by now.
        scalar.outer_ref_columns.clear();
        Ok(Transformed::yes(Expr::ScalarSubquery(scalar)))
    };
    plan.map_expressions(|expr| expr.transform_up(nullable))
}

fn needs_a_join(expr: &Expr) -> bool {
    let is_one = |node: &Expr| {
        Ok(match node {
            Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_) => true,
            Expr::ScalarSubquery(scalar) => is_correlated(&scalar.subquery),
            Expr::InList(list) => matches!(list.list[..], [Expr::ScalarSubquery(_)]),
            _ => false,
        })
    };
    matches!(expr.exists(is_one), Ok(true))
}

/// The subquery of `LATERAL (...) AS alias`, with its alias.
fn lateral_of(side: &LogicalPlan) -> Option<Result<LogicalPlan>> {
    let is_wrapper = |plan: &LogicalPlan| {
        matches!(
            plan,
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_)
        )
    };
    match side {
        LogicalPlan::Subquery(lateral) => Some(Ok((*lateral.subquery).clone())),
        _ if is_wrapper(side) => {
            let inner = lateral_of(side.inputs()[0])?;
            Some(inner.and_then(|inner| side.with_new_exprs(side.expressions(), vec![inner])))
        }
        _ => None,
    }
}

fn within_join(join: &Join, names: &AliasGenerator) -> Result<LogicalPlan> {
    let mut on: Vec<_> = join
        .filter
        .iter()
        .cloned()
        .flat_map(split_conjunction_owned)
        .collect();
    let mut left = Outer::new((*join.left).clone(), names);
    let mut right = (*join.right).clone();
    if let Some(lateral) = lateral_of(&right) {
        let Decorrelated { rows, conditions } = left.decorrelate(&lateral?)?;
        for condition in conditions {
            on.push(bind(condition, left.rows.schema())?);
        }
        right = rows;
    }
    let mut sides = [left, Outer::new(right, names)];
    let (mut inside, mut above) = (Vec::new(), Vec::new());
    for condition in on {
        if !needs_a_join(&condition) {
            inside.push(condition);
        } else if join.join_type == JoinType::Inner {
            above.push(condition);
        } else if let Some(side) = sides.iter_mut().find(|side| side.can_evaluate(&condition)) {
            inside.push(side.truth(condition, true)?);
        } else {
            return Err(unsupported(
                "a subquery in ON that refers to both sides of an outer join",
                USE_A_JOIN,
            ));
        }
    }
    let [left, right] = sides.map(|side| side.rows);
    let rows = with_sides(join, left, right, conjunction(inside))?;
    match conjunction(above) {
        Some(predicate) => Outer::new(rows, names).filter(predicate),
        None => Ok(rows),
    }
}
