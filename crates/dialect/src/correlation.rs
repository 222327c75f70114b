//! Separates a correlated subquery into rows that do not depend on the outer query, and conditions
//! on which to join them to it.
//!
//! The conditions start in the subquery's `WHERE`, and are pulled up through each operator above
//! it:
//!
//! | operator | a condition passes if |
//! |---|---|
//! | filter, projection, alias, sort, inner join | always; a projection keeps the columns that it needs |
//! | outer, semi or anti join | it comes from the side whose rows are kept |
//! | `GROUP BY`, `DISTINCT` | it is `inner = outer`; `inner` becomes one more key |
//!
//! Of anything else, the result for one outer row cannot be picked from the result for all. That is
//! an error here, and is left to `domain`.

use std::sync::Arc;

use datafusion::{
    common::{
        Column, DFSchema, Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        BinaryExpr, Distinct, Expr, ExprSchemable, Join, JoinType, LogicalPlan, LogicalPlanBuilder,
        Operator, ident,
        type_coercion::binary::comparison_coercion,
        utils::{conjunction, split_conjunction_owned},
    },
};

use super::unsupported;

pub(super) const USE_A_JOIN: &str = "write it as a join";

/// For each outer row, the subquery's result is those of `rows` that meet all of `conditions`.
#[derive(Clone)]
pub(super) struct Decorrelated {
    /// It has the subquery's columns, under the same names, and perhaps more.
    pub rows: LogicalPlan,
    /// Over the columns of `rows`, and outer references.
    pub conditions: Vec<Expr>,
}

pub(super) fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema()
        .columns()
        .into_iter()
        .map(Expr::Column)
        .collect()
}

/// Subqueries inside `plan` are not looked into: those that were correlated are joins by now.
pub(super) fn is_correlated(plan: &LogicalPlan) -> bool {
    let found = plan.apply(|node| {
        Ok(if node.contains_outer_reference() {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    matches!(found, Ok(TreeNodeRecursion::Stop))
}

pub(super) fn decorrelate(plan: &LogicalPlan, names: &AliasGenerator) -> Result<Decorrelated> {
    let refuse = |construct| {
        Err(unsupported(
            format_args!("{construct} in a correlated subquery"),
            USE_A_JOIN,
        ))
    };
    if !is_correlated(plan) {
        return Ok(Decorrelated {
            rows: plan.clone(),
            conditions: Vec::new(),
        });
    }
    match plan {
        LogicalPlan::Filter(filter) => {
            decorrelate(&filter.input, names)?.filter(filter.predicate.clone())
        }
        LogicalPlan::Join(join) => {
            let (left, right) = (
                decorrelate(&join.left, names)?,
                decorrelate(&join.right, names)?,
            );
            let (keeps_left, keeps_right) = match join.join_type {
                JoinType::Inner => (true, true),
                JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => {
                    (true, false)
                }
                JoinType::Right
                | JoinType::RightSemi
                | JoinType::RightAnti
                | JoinType::RightMark => (false, true),
                JoinType::Full => (false, false),
            };
            let is_inner = keeps_left && keeps_right;
            if !keeps_left && !left.conditions.is_empty()
                || !keeps_right && !right.conditions.is_empty()
                || !is_inner && plan.contains_outer_reference()
            {
                return refuse(
                    "an outer column under an outer join, INTERSECT, EXCEPT or a further subquery",
                );
            }
            let (inside, above) = if is_inner {
                (None, join.filter.clone())
            } else {
                (join.filter.clone(), None)
            };
            let rows = with_sides(join, left.rows, right.rows, inside)?;
            let joined = Decorrelated {
                rows,
                conditions: [left.conditions, right.conditions].concat(),
            };
            above.into_iter().try_fold(joined, Decorrelated::filter)
        }
        _ if plan.contains_outer_reference() => refuse("an outer column outside WHERE"),
        LogicalPlan::Projection(projection) => {
            decorrelate(&projection.input, names)?.project(projection.expr.clone(), names)
        }
        LogicalPlan::SubqueryAlias(alias) => {
            let inner =
                decorrelate(&alias.input, names)?.project(columns_of(&alias.input), names)?;
            inner.alias(alias.alias.table())
        }
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => decorrelate(&sort.input, names),
        LogicalPlan::Distinct(Distinct::All(input)) => {
            decorrelate(input, names)?.aggregate(columns_of(input), Vec::new(), names)
        }
        LogicalPlan::Aggregate(aggregate) => match &aggregate.group_expr[..] {
            // It has a row even for an outer row that matches nothing.
            [] => refuse("an aggregate without GROUP BY, other than as a single value,"),
            [Expr::GroupingSet(_), ..] => refuse("ROLLUP, CUBE or GROUPING SETS"),
            keys => decorrelate(&aggregate.input, names)?.aggregate(
                keys.to_vec(),
                aggregate.aggr_expr.clone(),
                names,
            ),
        },
        LogicalPlan::Window(_) => refuse("a window, DISTINCT ON, INTERSECT ALL or EXCEPT ALL"),
        LogicalPlan::Limit(_) => refuse("LIMIT"),
        LogicalPlan::Union(_) => refuse("UNION"),
        _ => refuse("UNNEST or RECURSIVE"),
    }
}

/// The same kind of join, of other inputs.
pub(super) fn with_sides(
    join: &Join,
    left: LogicalPlan,
    right: LogicalPlan,
    filter: Option<Expr>,
) -> Result<LogicalPlan> {
    let Join {
        on,
        join_type,
        join_constraint,
        null_equality,
        ..
    } = join;
    let (left, right) = (Arc::new(left), Arc::new(right));
    Join::try_new(
        left,
        right,
        on.clone(),
        filter,
        *join_type,
        *join_constraint,
        *null_equality,
        false,
    )
    .map(LogicalPlan::Join)
}

/// Makes columns of the outer references that `schema` has. Others are to a query further out.
pub(super) fn bind(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let bound = expr.transform_up(|node| match node {
        Expr::OuterReferenceColumn(_, column) if schema.has_column(&column) => {
            Ok(Transformed::yes(Expr::Column(column)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(bound?.data)
}

pub(super) fn replace_columns(
    expr: Expr,
    mut by: impl FnMut(Column) -> Result<Expr>,
) -> Result<Expr> {
    let replaced = expr.transform_up(|node| match node {
        Expr::Column(column) => by(column).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    });
    Ok(replaced?.data)
}

impl Decorrelated {
    fn filter(mut self, predicate: Expr) -> Result<Self> {
        let (outer, own): (Vec<_>, Vec<_>) = split_conjunction_owned(predicate)
            .into_iter()
            .partition(Expr::contains_outer);
        self.conditions.extend(outer);
        if let Some(own) = conjunction(own) {
            self.rows = LogicalPlanBuilder::from(self.rows).filter(own)?.build()?;
        }
        Ok(self)
    }

    /// The columns that the conditions need are added, under new names. One key of a map counts as
    /// a column, so that the rest of the map is not read.
    pub fn project(self, mut outputs: Vec<Expr>, names: &AliasGenerator) -> Result<Self> {
        let mut keep = |node: Expr| {
            let is_key = matches!(&node, Expr::ScalarFunction(call) if call.name() == "get_field");
            if !matches!(node, Expr::Column(_)) && (!is_key || node.contains_outer()) {
                return Ok(Transformed::no(node));
            }
            let name = names.next("__key");
            outputs.push(node.alias(&name));
            Ok(Transformed::new(ident(name), true, TreeNodeRecursion::Jump))
        };
        let conditions = self
            .conditions
            .into_iter()
            .map(|condition| Ok(condition.transform_down(&mut keep)?.data));
        let conditions = conditions.collect::<Result<_>>()?;
        Ok(Self {
            conditions,
            rows: LogicalPlanBuilder::from(self.rows)
                .project(outputs)?
                .build()?,
        })
    }

    /// The names of its columns must differ, as they do after `project`.
    pub fn alias(self, table: &str) -> Result<Self> {
        let qualify =
            |condition| replace_columns(condition, |column| Ok(in_table(table, &column.name)));
        let conditions = self
            .conditions
            .into_iter()
            .map(qualify)
            .collect::<Result<_>>()?;
        let rows = LogicalPlanBuilder::from(self.rows)
            .alias(datafusion::common::TableReference::bare(table))?
            .build()?;
        Ok(Self { rows, conditions })
    }

    /// Groups by the inner side of each condition too, so that an outer row meets whole groups.
    pub fn aggregate(
        self,
        mut keys: Vec<Expr>,
        calls: Vec<Expr>,
        names: &AliasGenerator,
    ) -> Result<Self> {
        let (mut conditions, mut inputs) = (Vec::new(), columns_of(&self.rows));
        for condition in self.conditions {
            if !condition.any_column_refs() {
                conditions.push(condition);
                continue;
            }
            let Some((inner, op, outer)) = as_equality(condition) else {
                let construct =
                    "an aggregate or DISTINCT in a subquery that is correlated other than by =";
                return Err(unsupported(construct, USE_A_JOIN));
            };
            // Keys that differ can be equal once they are coerced, as '5' and '5.0' are to 5.0.
            let schema = self.rows.schema();
            let types = (inner.get_type(schema)?, outer.get_type(schema)?);
            let inner = match comparison_coercion(&types.0, &types.1) {
                Some(common) if !common.is_string() => inner.cast_to(&common, schema)?,
                _ => inner,
            };
            let name = names.next("__key");
            inputs.push(inner.alias(&name));
            keys.push(ident(&name));
            conditions.push(Expr::BinaryExpr(BinaryExpr::new(
                ident(name).into(),
                op,
                outer.into(),
            )));
        }
        let rows = LogicalPlanBuilder::from(self.rows)
            .project(inputs)?
            .aggregate(keys, calls)?
            .build()?;
        Ok(Self { rows, conditions })
    }
}

pub(super) fn in_table(table: &str, column: &str) -> Expr {
    Expr::Column(Column::new(
        Some(datafusion::common::TableReference::bare(table)),
        column,
    ))
}

/// Its inner side, its operator and its outer side.
fn as_equality(condition: Expr) -> Option<(Expr, Operator, Expr)> {
    let Expr::BinaryExpr(BinaryExpr {
        left,
        op: op @ (Operator::Eq | Operator::IsNotDistinctFrom),
        right,
    }) = condition
    else {
        return None;
    };
    let (inner, outer) = if left.contains_outer() {
        (right, left)
    } else {
        (left, right)
    };
    (!inner.contains_outer() && !outer.any_column_refs()).then_some((*inner, op, *outer))
}
