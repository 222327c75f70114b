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

use std::sync::Arc;

use arrow::{array::AsArray, datatypes::Int64Type};
use datafusion::{
    common::{
        Result, ScalarValue,
        alias::AliasGenerator,
        exec_err, plan_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    functions_aggregate::expr_fn::{bool_or, count, first_value},
    functions_window::expr_fn::row_number,
    logical_expr::{
        Aggregate, Expr, FetchType, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
        Projection, SkipType, Sort, binary_expr,
        expr::{Exists, InSubquery, SetComparison, SetQuantifier},
        ident, lit, scalar_subquery,
        utils::{conjunction, split_conjunction_owned},
        when,
    },
};

use super::{
    correlation::{
        Decorrelated, USE_A_JOIN, bind, columns_of, decorrelate, in_table, is_correlated,
        replace_columns, with_sides,
    },
    domain,
    function::Function,
    guards::{guard_subqueries, is_subquery, with_plain_tests, with_tests_nested},
    opaque::Opaque,
    ordered_input::with_keys,
    recursion::reads_last_round,
    simplifier::rewrite_keeping_names,
    unsupported,
    with_queries::{draw_once, settled},
};

/// `NOT IN` reads its subquery twice, and a domain the outer rows, so nesting doubles the plan at each level.
const COPIED_OPERATORS_MAX: usize = 1000;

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

/// The rows for which an expression is evaluated. Each subquery in it adds a join to them.
struct Outer<'a> {
    rows: LogicalPlan,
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
    fn new(rows: LogicalPlan, names: &'a AliasGenerator) -> Self {
        Self {
            rows,
            source: None,
            names,
        }
    }

    fn decorrelate(&mut self, subquery: &LogicalPlan) -> Result<Decorrelated> {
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
