//! Adds a join to the outer query's rows for each subquery of an expression.

use std::sync::Arc;

use datafusion::{
    common::{
        Result, ScalarValue,
        alias::AliasGenerator,
        plan_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    functions_aggregate::expr_fn::{bool_or, count, first_value},
    functions_window::expr_fn::row_number,
    logical_expr::{
        Expr, FetchType, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, SkipType,
        binary_expr,
        expr::{Exists, InSubquery, SetComparison, SetQuantifier},
        ident, lit, scalar_subquery,
        utils::{conjunction, split_conjunction_owned},
        when,
    },
};

use super::{ONLY_ROW, needs_a_join};
use crate::{
    correlation::{
        Decorrelated, bind, columns_of, decorrelate, in_table, is_correlated, replace_columns,
    },
    domain,
    guards::{guard_subqueries, is_subquery, with_plain_tests, with_tests_nested},
    recursion::reads_last_round,
    unsupported,
    with_queries::settled,
};

/// `NOT IN` reads its subquery twice, and a domain the outer rows, so nesting doubles the plan at each level.
const COPIED_OPERATORS_MAX: usize = 1000;

/// The rows for which an expression is evaluated. Each subquery in it adds a join to them.
pub(super) struct Outer<'a> {
    pub rows: LogicalPlan,
    /// What `rows` was when a domain was first taken from it. Later ones need none of its joins.
    source: Option<LogicalPlan>,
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

impl<'a> Outer<'a> {
    pub fn new(rows: LogicalPlan, names: &'a AliasGenerator) -> Self {
        Self {
            rows,
            source: None,
            names,
        }
    }

    pub fn decorrelate(&mut self, subquery: &LogicalPlan) -> Result<Decorrelated> {
        if draws_for_each_row(subquery)? {
            return self.by_domain(subquery);
        }
        decorrelate(subquery, self.names).or_else(|_| self.by_domain(subquery))
    }

    fn by_domain(&mut self, subquery: &LogicalPlan) -> Result<Decorrelated> {
        // Rows with equal values would share one draw. So each row's number goes into the domain.
        let number = draws_for_each_row(subquery)?.then(|| self.names.next("__row"));
        if let Some(number) = &number {
            let rows = LogicalPlanBuilder::from(self.rows.clone());
            self.rows = rows.window([row_number().alias(number)])?.build()?;
            self.source = None;
        }
        if self.source.is_none() {
            check_size(&self.rows)?;
            self.rows = settled(&self.rows)?;
        }
        let source = self.source.get_or_insert_with(|| self.rows.clone());
        domain::decorrelate(subquery, source, number, self.names)
    }

    pub fn can_evaluate(&self, expr: &Expr) -> bool {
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

    pub fn filter(mut self, predicate: Expr) -> Result<LogicalPlan> {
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
    pub fn truth(&mut self, expr: Expr, wanted: bool) -> Result<Expr> {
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
    pub fn value(&mut self, expr: Expr) -> Result<Expr> {
        let guarded = expr.transform_down(|node| {
            let schema = self.rows.schema().clone();
            let node = with_plain_tests(with_tests_nested(node, &schema), &schema, |test| {
                // A domain could not be taken from such rows.
                if test.contains_outer()
                    || is_correlated(&self.rows)
                    || self.rows.exists(|it| Ok(reads_last_round(it)))?
                {
                    return Ok(test);
                }
                // The rest may fail for rows that do not reach the test, so it stays within the `CASE`.
                let plain = self.value(test)?.transform_up(|part| {
                    match is_subquery(&part) || part.is_volatile_node() {
                        true => self.compute(part).map(Transformed::yes),
                        false => Ok(Transformed::no(part)),
                    }
                })?;
                // A later domain needs the new columns.
                self.source = None;
                Ok(plain.data)
            })?;
            guard_subqueries(node, self.rows.schema()).map(Transformed::yes)
        });
        let rewritten = guarded?.data.transform_down(|node| {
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

    /// Works `expr` out once for each row, and returns the column that has it.
    fn compute(&mut self, expr: Expr) -> Result<Expr> {
        let name = self.names.next("__operand");
        let mut columns = columns_of(&self.rows);
        columns.push(expr.alias(&name));
        let rows = LogicalPlanBuilder::from(self.rows.clone()).project(columns)?;
        self.rows = rows.build()?;
        Ok(ident(name))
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

    fn existence(&mut self, mut subquery: &LogicalPlan) -> Result<Existence> {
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
        let rows = match with_draws_in_join(subquery, self.names)? {
            Some(rows) => rows,
            None => self.decorrelate(subquery)?,
        };
        self.as_table(rows, vec![lit(true)])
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
        let mut operand = self.value(operand)?;
        // In a join's condition it would be drawn again for each pair of rows.
        if operand.is_volatile() {
            operand = self.compute(operand)?;
        }
        let mut values = self.decorrelate(&subquery)?;
        if with_unknown {
            check_size(&values.rows)?;
            values.rows = settled(&values.rows)?;
        }
        let table = |outer: &Self| outer.as_table(values.clone(), columns_of(&subquery));
        let mut matches = table(self)?;
        matches.conditions.push(binary_expr(
            operand.clone(),
            op,
            in_table(&matches.table, "v0"),
        ));
        if !with_unknown {
            return Ok((matches, None));
        }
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

    /// Any subquery is brought to the form `SELECT value FROM ... HAVING condition`, with aggregates
    /// and no `GROUP BY`.
    fn scalar(&mut self, subquery: &LogicalPlan) -> Result<Expr> {
        if subquery.schema().fields().len() != 1 {
            return plan_err!("a subquery that is used as a value must have one column");
        }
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
            LogicalPlan::Aggregate(it) if it.group_expr.is_empty() => it,
            _ => {
                let first = first_value(columns_of(subquery).remove(0), Vec::new());
                let [value, rows] = ["__first", "__rows"].map(|it| self.names.next(it));
                let calls = [first.alias(&value), count(lit(1_i64)).alias(&rows)];
                let only = LogicalPlanBuilder::from(subquery.clone())
                    .aggregate(Vec::<Expr>::new(), calls)?
                    .project([ONLY_ROW.call([ident(value), ident(rows)])])?;
                return self.scalar(&only.build()?);
            }
        };
        let names = self.names;
        let grouped = |it: Decorrelated| it.aggregate(vec![], aggregate.aggr_expr.clone(), names);
        let groups = match below.contains_outer_reference() || draws_for_each_row(below)? {
            true => self.by_domain(below)?,
            false => (decorrelate(&aggregate.input, names).and_then(grouped))
                .or_else(|_| self.by_domain(&aggregate.input).and_then(grouped))?,
        };
        let groups = self.as_table(groups, columns_of(below))?;
        let value = replace_columns(value, |column| {
            let at = aggregate.schema.index_of_column(&column)?;
            let result = in_table(&groups.table, &format!("v{at}"));
            domain::or_of_no_rows(result, &aggregate.aggr_expr[at], aggregate)
        })?;
        let value = bind(value, self.rows.schema())?;
        self.join(groups, JoinType::Left)?;
        Ok(value)
    }
}

/// Whether it calls `random()` or the like for rows that depend on the outer query. Other rows are
/// worked out once.
fn draws_for_each_row(subquery: &LogicalPlan) -> Result<bool> {
    let stop_at_a_draw = |node: &LogicalPlan| {
        let draws = node.expressions().iter().any(Expr::is_volatile) && is_correlated(node);
        Ok(match draws {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    };
    Ok(subquery.apply(stop_at_a_draw)? == TreeNodeRecursion::Stop)
}

/// A join draws anew for each pair of rows. So if only the subquery's `WHERE` draws, those tests can be
/// conditions of the join, and no domain is needed. The result must be joined only once.
fn with_draws_in_join(
    subquery: &LogicalPlan,
    names: &AliasGenerator,
) -> Result<Option<Decorrelated>> {
    let LogicalPlan::Filter(filter) = subquery else {
        return Ok(None);
    };
    if !draws_for_each_row(subquery)? || draws_for_each_row(&filter.input)? {
        return Ok(None);
    }
    let tests = split_conjunction_owned(filter.predicate.clone()).into_iter();
    let (drawn, others): (Vec<_>, Vec<_>) = tests.partition(Expr::is_volatile);
    let rows = LogicalPlanBuilder::from(filter.input.clone());
    let rows = rows.filter(conjunction(others).unwrap_or(lit(true)))?;
    Ok(decorrelate(rows.plan(), names).ok().map(|mut it| {
        // A bare equality would become a key, whose sides are drawn once for each row.
        it.conditions.extend(drawn.into_iter().map(Expr::is_true));
        it
    }))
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
            "so deep a nest of subqueries",
            "use NOT EXISTS for NOT IN, or a join",
        )),
        _ => Ok(()),
    }
}
