//! Turns `EXISTS`, `IN`, `ANY`, `ALL`, `LATERAL` and correlated scalar subqueries into joins.
//!
//! `correlation` first takes the references to the outer query out of the subquery. Then:
//!
//! | | becomes |
//! |---|---|
//! | `EXISTS` | a mark join, which adds a boolean column to each outer row; a semi or anti join if `WHERE` requires it alone |
//! | `x IN (S)`, `x < ANY (S)` | true if a row of `S` exists for which the comparison is true; else NULL if there is one for which it is NULL |
//! | `x < ALL (S)` | `NOT (x >= ANY (S))` |
//! | `(SELECT count(*) + 1 ...)` | a left join to the groups. An outer row without one gets each aggregate's value for no rows |
//!
//! Scalar subqueries that are not correlated stay: DataFusion runs each once, before the rest.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema, Result, ScalarValue,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    functions_aggregate::expr_fn::{bool_or, count},
    logical_expr::{
        Expr, ExprSchemable, FetchType, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
        SkipType, binary_expr,
        expr::{Exists, InSubquery, SetComparison, SetQuantifier},
        lit, scalar_subquery,
        utils::{conjunction, split_conjunction_owned},
        when,
    },
};

use super::{
    correlation::{
        Decorrelated, USE_A_JOIN, columns_of, decorrelate, in_table, is_correlated,
        replace_columns, with_sides,
    },
    opaque::Opaque,
    simplifier::rewrite_keeping_names,
    unsupported,
};

/// `NOT IN` reads its subquery twice, so nesting doubles the plan at each level.
const COPIED_OPERATORS_MAX: usize = 1000;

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
    let outer = |rows: &LogicalPlan| Outer {
        rows: rows.clone(),
        names,
    };
    let joined = match &plan {
        LogicalPlan::Filter(filter) => outer(&filter.input).filter(filter.predicate.clone())?,
        LogicalPlan::Join(join) => within_join(join, names)?,
        LogicalPlan::Projection(_)
        | LogicalPlan::Aggregate(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Sort(_) => {
            let mut outer = outer(plan.inputs()[0]);
            let rewritten = rewrite_keeping_names(plan.clone(), |expr| outer.value(expr))?;
            rewritten
                .data
                .map_children(|_| Ok(Transformed::yes(outer.rows.clone())))?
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
    Ok(Transformed::yes(
        LogicalPlanBuilder::from(joined)
            .project(columns_of(&plan))?
            .build()?,
    ))
}

/// A scalar subquery without a row is NULL, but DataFusion takes it to be as nullable as its
/// column.
pub(super) fn make_nullable(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let nullable = |node| {
        let Expr::ScalarSubquery(mut scalar) = node else {
            return Ok(Transformed::no(node));
        };
        let column = scalar.subquery.schema().columns().remove(0);
        let value = Opaque::Nullable
            .around(column.clone().into())
            .alias(column.name);
        scalar.subquery = LogicalPlanBuilder::from(scalar.subquery)
            .project([value])?
            .build()?
            .into();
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
    let mut right = (*join.right).clone();
    if let Some(lateral) = lateral_of(&right) {
        let Decorrelated { rows, conditions } = decorrelate(&lateral?, names)?;
        for condition in conditions {
            on.push(bind(condition, join.left.schema())?);
        }
        right = rows;
    }
    let mut sides = [(*join.left).clone(), right].map(|rows| Outer { rows, names });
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
        Some(predicate) => Outer { rows, names }.filter(predicate),
        None => Ok(rows),
    }
}

/// Makes columns of the outer references that `schema` has. Others are to a query further out.
fn bind(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let bound = expr.transform_up(|node| match node {
        Expr::OuterReferenceColumn(_, column) if schema.has_column(&column) => {
            Ok(Transformed::yes(Expr::Column(column)))
        }
        other => Ok(Transformed::no(other)),
    });
    Ok(bound?.data)
}

/// The rows for which an expression is evaluated. Each subquery in it adds a join to them.
struct Outer<'a> {
    rows: LogicalPlan,
    names: &'a AliasGenerator,
}

/// Whether a row of `rows` exists that meets `conditions`, which are over its columns and the outer
/// query's.
struct Existence {
    rows: LogicalPlan,
    table: String,
    conditions: Vec<Expr>,
}

/// `operand op ANY (subquery)`, or its negation.
struct Quantified {
    operand: Expr,
    op: Operator,
    subquery: Arc<LogicalPlan>,
    negated: bool,
}

impl Quantified {
    fn of(expr: &Expr) -> Option<Self> {
        let (operand, op, subquery, negated) = match expr {
            Expr::InSubquery(InSubquery {
                expr,
                subquery,
                negated,
            }) => (expr, Operator::Eq, subquery, *negated),
            // Doubled parentheses.
            Expr::InList(list) if let [Expr::ScalarSubquery(subquery)] = &list.list[..] => {
                (&list.expr, Operator::Eq, subquery, list.negated)
            }
            Expr::SetComparison(SetComparison {
                expr,
                subquery,
                op,
                quantifier,
            }) => match quantifier {
                SetQuantifier::Any => (expr, *op, subquery, false),
                SetQuantifier::All => (expr, op.negate()?, subquery, true),
            },
            _ => return None,
        };
        Some(Self {
            operand: (**operand).clone(),
            op,
            subquery: subquery.subquery.clone(),
            negated,
        })
    }
}

impl Outer<'_> {
    fn can_evaluate(&self, expr: &Expr) -> bool {
        let has = |column| self.rows.schema().has_column(column);
        let is_foreign = |node: &Expr| {
            let subquery = match node {
                Expr::Exists(Exists { subquery, .. })
                | Expr::InSubquery(InSubquery { subquery, .. })
                | Expr::SetComparison(SetComparison { subquery, .. })
                | Expr::ScalarSubquery(subquery) => subquery,
                _ => return Ok(false),
            };
            let references = subquery.subquery.all_out_ref_exprs();
            Ok(references.iter().any(|it| matches!(it, Expr::OuterReferenceColumn(_, column) if !self.rows.schema().has_column(column))))
        };
        expr.column_refs().into_iter().all(has) && matches!(expr.exists(is_foreign), Ok(false))
    }

    fn filter(mut self, predicate: Expr) -> Result<LogicalPlan> {
        let (with_subqueries, mut rest): (Vec<_>, Vec<_>) = split_conjunction_owned(predicate)
            .into_iter()
            .partition(needs_a_join);
        // First, so that the joins have fewer rows.
        if let Some(plain) = conjunction(rest.drain(..)) {
            self.rows = LogicalPlanBuilder::from(self.rows).filter(plain)?.build()?;
        }
        for conjunct in with_subqueries {
            rest.extend(self.require(conjunct, true)?);
        }
        match conjunction(rest) {
            Some(rest) => LogicalPlanBuilder::from(self.rows).filter(rest)?.build(),
            None => Ok(self.rows),
        }
    }

    /// Keeps the rows for which `expr` is `wanted`, as far as semi and anti joins can. Returns what
    /// is left to test.
    fn require(&mut self, expr: Expr, wanted: bool) -> Result<Option<Expr>> {
        if let Some(test) = Quantified::of(&expr) {
            let wanted = wanted != test.negated;
            let (matches, unknown) = self.compare(test, !wanted)?;
            let left = self.keep(matches, wanted)?;
            return Ok(conjunction(
                left.into_iter().chain(unknown.map(|unknown| !unknown)),
            ));
        }
        match expr {
            Expr::Not(inner) => self.require(*inner, !wanted),
            Expr::Exists(Exists { subquery, negated }) => {
                let existence = self.existence(&subquery.subquery)?;
                self.keep(existence, wanted != negated)
            }
            _ => self
                .truth(if wanted { expr } else { !expr }, true)
                .map(Some),
        }
    }

    /// An expression without subqueries that is `wanted` for the same rows. For others it may be
    /// NULL where `expr` is not, or the reverse, which saves `IN` its second join.
    fn truth(&mut self, expr: Expr, wanted: bool) -> Result<Expr> {
        if let Some(test) = Quantified::of(&expr).filter(|test| wanted != test.negated) {
            let (matches, _) = self.compare(test, false)?;
            return self
                .mark(matches)
                .map(|mark| if wanted { mark } else { !mark });
        }
        match &expr {
            Expr::Not(inner) => Ok(!self.truth((**inner).clone(), !wanted)?),
            Expr::BinaryExpr(binary) if matches!(binary.op, Operator::And | Operator::Or) => {
                Ok(expr
                    .map_children(|operand| self.truth(operand, wanted).map(Transformed::yes))?
                    .data)
            }
            _ => self.value(expr),
        }
    }

    /// An expression without subqueries that has the same value.
    fn value(&mut self, expr: Expr) -> Result<Expr> {
        let rewritten = expr.transform_down(|node| {
            let value = match (Quantified::of(&node), node) {
                (Some(test), _) => {
                    let negated = test.negated;
                    let (matches, unknown) = self.compare(test, true)?;
                    let null = unknown.map(|unknown| unknown.and(lit(ScalarValue::Boolean(None))));
                    let any = null.into_iter().fold(self.mark(matches)?, Expr::or);
                    if negated { !any } else { any }
                }
                (_, Expr::Exists(Exists { subquery, negated })) => {
                    let existence = self.existence(&subquery.subquery)?;
                    self.mark(existence)
                        .map(|mark| if negated { !mark } else { mark })?
                }
                (_, Expr::ScalarSubquery(scalar)) if is_correlated(&scalar.subquery) => {
                    self.scalar(&scalar.subquery)?
                }
                (_, other) => return Ok(Transformed::no(other)),
            };
            Ok(Transformed::new(value, true, TreeNodeRecursion::Jump))
        });
        Ok(rewritten?.data)
    }

    /// The subquery as a table of a new name, whose `outputs` are called `v0`, `v1` and so on.
    fn as_table(&self, subquery: Decorrelated, outputs: Vec<Expr>) -> Result<Existence> {
        let table = self.names.next("__subquery");
        let outputs = outputs
            .into_iter()
            .enumerate()
            .map(|(at, output)| output.alias(format!("v{at}")));
        let Decorrelated { rows, conditions } = subquery
            .project(outputs.collect(), self.names)?
            .alias(&table)?;
        let conditions = conditions
            .into_iter()
            .map(|condition| bind(condition, self.rows.schema()));
        Ok(Existence {
            rows,
            table,
            conditions: conditions.collect::<Result<_>>()?,
        })
    }

    fn existence(&self, mut subquery: &LogicalPlan) -> Result<Existence> {
        // These do not change whether there is a row.
        while match subquery {
            LogicalPlan::Projection(_)
            | LogicalPlan::Distinct(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::SubqueryAlias(_) => true,
            LogicalPlan::Limit(limit) => matches!(
                (limit.get_skip_type()?, limit.get_fetch_type()?),
                (SkipType::Literal(0), FetchType::Literal(None | Some(1..)))
            ),
            _ => false,
        } {
            subquery = subquery.inputs()[0];
        }
        self.as_table(decorrelate(subquery, self.names)?, vec![lit(true)])
    }

    /// Whether the comparison is true for some row, and if asked, whether it is NULL for some row.
    fn compare(
        &mut self,
        test: Quantified,
        with_unknown: bool,
    ) -> Result<(Existence, Option<Expr>)> {
        let Quantified {
            operand,
            op,
            mut subquery,
            ..
        } = test;
        while let LogicalPlan::Distinct(datafusion::logical_expr::Distinct::All(input)) = &*subquery
        {
            subquery = input.clone();
        }
        let operand = self.value(operand)?;
        let table = |outer: &Self| {
            outer.as_table(decorrelate(&subquery, outer.names)?, columns_of(&subquery))
        };
        let mut matches = table(self)?;
        matches.conditions.push(binary_expr(
            operand.clone(),
            op,
            in_table(&matches.table, "v0"),
        ));
        if !with_unknown {
            return Ok((matches, None));
        }
        check_size(&subquery)?;
        let mut nulls = table(self)?;
        let is_null = in_table(&nulls.table, "v0").is_null();
        let unknown = if nulls.conditions.is_empty() {
            // NULL without rows. Otherwise true >= anything, and false >= false.
            let has_null = LogicalPlanBuilder::from(nulls.rows)
                .aggregate(Vec::<Expr>::new(), [bool_or(is_null)])?;
            scalar_subquery(Arc::new(has_null.build()?))
                .gt_eq(operand.is_not_null())
                .is_true()
        } else {
            nulls.conditions.push(is_null.or(operand.is_null()));
            self.mark(nulls)?
        };
        Ok((matches, Some(unknown)))
    }

    fn join(&mut self, other: Existence, kind: JoinType) -> Result<()> {
        let on = conjunction(other.conditions).unwrap_or(lit(true));
        self.rows = LogicalPlanBuilder::from(self.rows.clone())
            .join_on(other.rows, kind, [on])?
            .build()?;
        Ok(())
    }

    fn keep(&mut self, existence: Existence, wanted: bool) -> Result<Option<Expr>> {
        if existence.conditions.is_empty() {
            return self
                .mark(existence)
                .map(|mark| Some(if wanted { mark } else { !mark }));
        }
        self.join(
            existence,
            if wanted {
                JoinType::LeftSemi
            } else {
                JoinType::LeftAnti
            },
        )?;
        Ok(None)
    }

    /// Never NULL.
    fn mark(&mut self, existence: Existence) -> Result<Expr> {
        if existence.conditions.is_empty() {
            let first = LogicalPlanBuilder::from(existence.rows).limit(0, Some(1))?;
            let rows = first
                .aggregate(Vec::<Expr>::new(), [count(lit(1))])?
                .build()?;
            return Ok(scalar_subquery(Arc::new(rows)).gt(lit(0_i64)));
        }
        let mark = in_table(&existence.table, "mark");
        self.join(existence, JoinType::LeftMark)?;
        Ok(mark)
    }

    /// `SELECT value FROM ... HAVING condition`, with aggregates and no `GROUP BY`.
    fn scalar(&mut self, subquery: &LogicalPlan) -> Result<Expr> {
        let (value, below) = match subquery {
            LogicalPlan::Projection(select) => {
                (select.expr[0].clone().unalias_nested().data, &*select.input)
            }
            other => (columns_of(other).remove(0), other),
        };
        let (value, below) = match below {
            LogicalPlan::Filter(having) => {
                (when(having.predicate.clone(), value).end()?, &*having.input)
            }
            other => (value, other),
        };
        let aggregate = match below {
            LogicalPlan::Aggregate(it)
                if it.group_expr.is_empty() && !below.contains_outer_reference() =>
            {
                it
            }
            _ => {
                let construct =
                    "a correlated scalar subquery, other than one aggregate of its own rows,";
                return Err(unsupported(
                    construct,
                    "select min, max or first_value(... ORDER BY ...), without GROUP BY or LIMIT",
                ));
            }
        };
        let groups = decorrelate(&aggregate.input, self.names)?.aggregate(
            Vec::new(),
            aggregate.aggr_expr.clone(),
            self.names,
        )?;
        let groups = self.as_table(groups, columns_of(below))?;
        let value = replace_columns(value, |column| {
            let at = aggregate.schema.index_of_column(&column)?;
            let result = in_table(&groups.table, &format!("v{at}"));
            let call = aggregate.aggr_expr[at].clone().unalias_nested().data;
            let Expr::AggregateFunction(function) = &call else {
                return Ok(result);
            };
            // Those that are not NULL for no rows, such as `count`, are never NULL.
            let of_no_rows = function
                .func
                .default_value(&call.get_type(aggregate.input.schema())?)?;
            if of_no_rows.is_null() {
                Ok(result)
            } else {
                when(result.clone().is_null(), lit(of_no_rows)).otherwise(result)
            }
        })?;
        let value = bind(value, self.rows.schema())?;
        self.join(groups, JoinType::Left)?;
        Ok(value)
    }
}

fn check_size(subquery: &LogicalPlan) -> Result<()> {
    let mut operators = 0;
    let ended = subquery.apply_with_subqueries(|_| {
        operators += 1;
        Ok(if operators > COPIED_OPERATORS_MAX {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    })?;
    match ended {
        TreeNodeRecursion::Stop => Err(unsupported(
            "so deep a nest of NOT IN, ANY and ALL",
            "use NOT EXISTS",
        )),
        _ => Ok(()),
    }
}
