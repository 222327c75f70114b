//! Decorrelates any subquery, by joining it to the outer values that it refers to.
//!
//! This is the method of Neumann and Kemper's *Unnesting Arbitrary Queries*. The distinct values of
//! the outer references are the *domain*. It is joined to the subquery's tables, and each operator
//! above them then works on each of its rows apart:
//!
//! | operator | becomes |
//! |---|---|
//! | `GROUP BY`, `DISTINCT`, a window | the same, with the domain's columns as further keys |
//! | an aggregate without `GROUP BY` | a left join of the domain to the groups, so that each value has a row |
//! | `ROLLUP`, `CUBE` | the same, over a left join of the domain to its input |
//! | `ORDER BY ... LIMIT` | a filter on `row_number()` within each value |
//! | a join | one that also matches the domain's columns |
//!
//! That reads the outer rows twice, so it is used only where `correlation` cannot do without, or
//! where each outer row needs its own draws of `random()`.

use arrow::{
    array::{Array, ArrayRef, make_array},
    datatypes::DataType,
};
use datafusion::{
    common::{
        Column, Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    functions::core::expr_fn::coalesce,
    functions_aggregate::{expr_fn::count, grouping::grouping_udaf},
    functions_window::expr_fn::row_number,
    logical_expr::{
        Aggregate, Distinct, Expr, ExprFunctionExt, ExprSchemable, FetchType, GroupingSet, Join,
        JoinType, Limit, LogicalPlan, LogicalPlanBuilder, Operator, SkipType, binary_expr, ident,
        lit, out_ref_col, utils::conjunction, when,
    },
};

use super::{
    correlation::{Decorrelated, USE_A_JOIN, bind, columns_of, with_sides},
    function::Function,
    nested::{holds, replaced, type_of},
    ordered_input::with_keys,
    recursion::reads_last_round,
    simplifier::rewrite_keeping_names,
    times::intervals::{self, FROM_SORTABLE, SORTABLE},
    unsupported,
};

/// Each copy of `outer` must give the same rows. References to a query further out are left in the
/// result's rows. `number` is a column that tells equal rows of `outer` apart, if that is wanted.
pub(super) fn decorrelate(
    subquery: &LogicalPlan,
    outer: &LogicalPlan,
    number: Option<String>,
    names: &AliasGenerator,
) -> Result<Decorrelated> {
    let mut references = references(subquery, outer)?;
    if references.is_empty() {
        return Ok(Decorrelated {
            rows: subquery.clone(),
            conditions: vec![lit(true)],
        });
    }
    if outer.exists(|node| Ok(reads_last_round(node)))? {
        return refuse("a LIMIT, window or aggregate that depends on a recursion's last round");
    }
    references.extend(number.map(|it| out_ref_col(DataType::UInt64, Column::new_unqualified(it))));
    let keys: Vec<_> = references.iter().map(|_| names.next("__outer")).collect();
    let mut values = Vec::new();
    for (reference, key) in references.iter().zip(&keys) {
        values.push(bind(exactly(reference, outer)?, outer.schema())?.alias(key));
    }
    let rows = LogicalPlanBuilder::from(outer.clone()).project(values)?;
    let domain = Domain {
        rows: rows.distinct()?.build()?,
        references,
        keys,
        outer,
        names,
    };
    let pairs = domain.columns().zip(&domain.references);
    let conditions = pairs.map(|(key, value)| Ok(is_same(key, exactly(value, outer)?)));
    Ok(Decorrelated {
        conditions: conditions.collect::<Result<_>>()?,
        rows: domain.join_to(subquery)?,
    })
}

/// A month equals 30 days, but a time plus each does not. Nor have `-0.0` and `0.0` one text. So the
/// domain holds the bytes of such values.
fn exactly(reference: &Expr, outer: &LogicalPlan) -> Result<Expr> {
    let codecs = codecs(&reference.get_type(outer.schema())?);
    Ok(codecs.fold(reference.clone(), |it, (encode, _)| encode.call([it])))
}

/// What turns parts of such a value into bytes, and back.
fn codecs(of: &DataType) -> impl Iterator<Item = (Function, Function)> + use<> {
    let intervals = intervals::are_within(of).then_some((SORTABLE, FROM_SORTABLE));
    let floats = holds(of, DataType::is_floating).then_some((FLOAT_TO_BYTES, FLOAT_FROM_BYTES));
    intervals.into_iter().chain(floats)
}

/// A float has the same buffers as bytes of its width.
const FLOATS: [(DataType, DataType); 2] = [
    (DataType::Float32, DataType::FixedSizeBinary(4)),
    (DataType::Float64, DataType::FixedSizeBinary(8)),
];

pub(super) const FLOAT_TO_BYTES: Function = Function {
    name: "float_to_bytes",
    returns: |types| type_of(FLOAT_TO_BYTES, types),
    kernel: |arguments| replaced(&arguments[0], DataType::is_floating, reinterpreted),
};

pub(super) const FLOAT_FROM_BYTES: Function = Function {
    name: "float_from_bytes",
    returns: |types| type_of(FLOAT_FROM_BYTES, types),
    kernel: |arguments| {
        let is_one = |it: &DataType| matches!(it, DataType::FixedSizeBinary(_));
        replaced(&arguments[0], is_one, reinterpreted)
    },
};

fn reinterpreted(values: &ArrayRef) -> Result<ArrayRef> {
    let both_ways = FLOATS
        .into_iter()
        .flat_map(|(a, b)| [(a.clone(), b.clone()), (b, a)]);
    let mut others = both_ways.filter(|it| it.0 == *values.data_type());
    let Some((_, other)) = others.next() else {
        return Ok(values.clone());
    };
    let data = values.to_data().into_builder().data_type(other);
    Ok(make_array(data.align_buffers(true).build()?))
}

fn refuse<T>(construct: &str) -> Result<T> {
    let construct = format_args!("{construct} in a correlated subquery");
    Err(unsupported(construct, USE_A_JOIN))
}

fn is_same(left: Expr, right: Expr) -> Expr {
    binary_expr(left, Operator::IsNotDistinctFrom, right)
}

/// Those of `plan` to `outer`. One key of a map counts as a column.
fn references(plan: &LogicalPlan, outer: &LogicalPlan) -> Result<Vec<Expr>> {
    let is_column = |expr: &Expr| matches!(expr, Expr::OuterReferenceColumn(_, it) if outer.schema().has_column(it));
    let mut all = Vec::new();
    let mut note = |expr: &Expr| {
        let is_key = matches!(expr, Expr::ScalarFunction(call)
            if call.name() == "get_field" && is_column(&call.args[0]) && call.args[1..].iter().all(|it| it.as_literal().is_some()));
        if !is_key && !is_column(expr) {
            return Ok(TreeNodeRecursion::Continue);
        }
        if !all.contains(expr) {
            all.push(expr.clone());
        }
        Ok(TreeNodeRecursion::Jump)
    };
    plan.apply(|node| node.apply_expressions(|expr| expr.apply(&mut note)))?;
    Ok(all)
}

/// `result` is what a left join found of the aggregate `call`. This is its value for no rows too.
pub(super) fn or_of_no_rows(result: Expr, call: &Expr, groups: &Aggregate) -> Result<Expr> {
    let call = call.clone().unalias_nested().data;
    let Expr::AggregateFunction(function) = &call else {
        return Ok(result);
    };
    // Those that are not NULL for no rows, such as `count`, are never NULL.
    let of_no_rows = (function.func).default_value(&call.get_type(groups.input.schema())?)?;
    match of_no_rows.is_null() {
        true => Ok(result),
        false => when(result.clone().is_null(), lit(of_no_rows)).otherwise(result),
    }
}

struct Domain<'a> {
    rows: LogicalPlan,
    references: Vec<Expr>,
    /// The name of the column for each of `references`.
    keys: Vec<String>,
    outer: &'a LogicalPlan,
    names: &'a AliasGenerator,
}

impl Domain<'_> {
    fn columns(&self) -> impl Iterator<Item = Expr> {
        self.keys.iter().map(ident)
    }

    fn is_needed_by(&self, plan: &LogicalPlan) -> Result<bool> {
        Ok(!references(plan, self.outer)?.is_empty())
    }

    /// With its columns in place of the outer references.
    fn bind(&self, expr: Expr) -> Result<Expr> {
        let bound = expr.transform_down(|node| {
            Ok(match self.references.iter().position(|it| *it == node) {
                Some(at) => {
                    let codecs = codecs(&node.get_type(self.outer.schema())?);
                    let key = ident(&self.keys[at]);
                    Transformed::yes(codecs.fold(key, |it, (_, decode)| decode.call([it])))
                }
                None => Transformed::no(node),
            })
        });
        Ok(bound?.data)
    }

    /// The rows of `plan` for each row of the domain. They have its columns, and then the domain's.
    fn join_to(&self, plan: &LogicalPlan) -> Result<LogicalPlan> {
        if !self.is_needed_by(plan)? {
            let rows = LogicalPlanBuilder::from(plan.clone());
            return rows.cross_join(self.rows.clone())?.build();
        }
        let input = |at: usize| {
            self.join_to(plan.inputs()[at])
                .map(LogicalPlanBuilder::from)
        };
        let (mut outputs, mut keys) = (columns_of(plan), Vec::from_iter(self.columns()));
        let rows = match rewrite_keeping_names(plan.clone(), |it| self.bind(it))?.data {
            LogicalPlan::Filter(filter) => input(0)?.filter(filter.predicate)?,
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => input(0)?,
            LogicalPlan::Distinct(Distinct::All(_)) => input(0)?.distinct()?,
            LogicalPlan::Projection(projection) => {
                outputs = projection.expr;
                input(0)?
            }
            LogicalPlan::SubqueryAlias(alias) => {
                outputs = columns_of(&alias.input);
                input(0)?
            }
            LogicalPlan::Unnest(it) => {
                input(0)?.unnest_columns_with_options(it.exec_columns, it.options)?
            }
            LogicalPlan::Union(union) => {
                let mut rows = input(0)?;
                for at in 1..union.inputs.len() {
                    rows = rows.union(input(at)?.build()?)?;
                }
                outputs = columns_of(rows.plan())[..outputs.len()].to_vec();
                rows
            }
            window @ LogicalPlan::Window(_) => {
                let apart = |mut node: Expr| {
                    if let Expr::WindowFunction(call) = &mut node {
                        call.params.partition_by.extend(self.columns());
                    }
                    Ok(Transformed::yes(node))
                };
                let window = rewrite_keeping_names(window, |it| Ok(it.transform_up(apart)?.data))?;
                input(0)?.window(window.data.expressions())?
            }
            LogicalPlan::Limit(limit) => self.limit(&limit)?,
            LogicalPlan::Aggregate(ref groups)
                if let [Expr::GroupingSet(sets)] = &groups.group_expr[..] =>
            {
                check_aggregates(plan)?;
                // DataFusion takes this column away as it resolves `grouping`. No query can name it.
                outputs[sets.distinct_expr().len()] = lit(0_u8);
                self.grouping_sets(input(0)?.build()?, sets, &groups.aggr_expr)?
            }
            LogicalPlan::Aggregate(groups) => {
                check_aggregates(plan)?;
                let by = groups.group_expr.iter().cloned().chain(self.columns());
                let rows = input(0)?.aggregate(by, groups.aggr_expr.clone())?;
                if groups.group_expr.is_empty() {
                    let LogicalPlan::Aggregate(unbound) = plan else {
                        unreachable!("only its expressions were changed");
                    };
                    for (output, call) in outputs.iter_mut().zip(&unbound.aggr_expr) {
                        *output = or_of_no_rows(output.clone(), call, unbound)?;
                    }
                    self.pad(rows.build()?)?
                } else {
                    rows
                }
            }
            LogicalPlan::Join(join) => self.join(&join, &mut keys)?,
            _ => return refuse("an outer column in VALUES or a recursion"),
        };
        let wanted = plan.schema().columns().into_iter();
        let wanted = wanted.chain(self.keys.iter().map(Column::new_unqualified));
        let named = |(value, column): (Expr, Column)| match value.try_as_col() == Some(&column) {
            true => value,
            false => (value.unalias()).alias_qualified(column.relation, column.name),
        };
        let all = outputs.into_iter().chain(keys);
        rows.project(all.zip(wanted).map(named))?.build()
    }

    /// A grand total has a row even for a value of the domain that has no input. So each value is
    /// given a row of NULLs, which no aggregate counts, and which makes no other group.
    fn grouping_sets(
        &self,
        input: LogicalPlan,
        sets: &GroupingSet,
        calls: &[Expr],
    ) -> Result<LogicalPlanBuilder> {
        let [mark, rows, level] = ["__mark", "__rows", "__level"].map(|it| self.names.next(it));
        let marked = columns_of(&input)
            .into_iter()
            .chain([lit(true).alias(&mark)]);
        let padded = self.pad(LogicalPlanBuilder::from(input).project(marked)?.build()?)?;
        let of_real_rows = |mut node: Expr| {
            if let Expr::AggregateFunction(call) = &mut node
                && call.func.name() != "grouping"
            {
                let own = call.params.filter.take().map(|it| *it);
                call.params.filter = Some(own.into_iter().fold(ident(&mark), Expr::and).into());
            }
            Ok(Transformed::yes(node))
        };
        let mut all = Vec::new();
        for call in calls {
            let (table, name) = call.qualified_name();
            let call = call.clone().unalias().transform_up(of_real_rows)?.data;
            all.push(call.alias_qualified(table, name));
        }
        let keys: Vec<_> = sets.distinct_expr().into_iter().cloned().collect();
        let mut is_wanted = ident(&rows).gt(lit(0_i64));
        all.push(count(ident(&mark)).alias(rows));
        if keys.len() > 30 {
            return refuse("ROLLUP of so many keys");
        } else if !keys.is_empty() {
            is_wanted = is_wanted.or(ident(&level).eq(lit((1_i32 << keys.len()) - 1)));
            all.push(grouping_udaf().call(keys).alias(level));
        }
        let by = self.columns().chain([Expr::GroupingSet(sets.clone())]);
        padded.aggregate(by, all)?.filter(is_wanted)
    }

    /// The same rows, and one of NULLs for each value of the domain that has none.
    fn pad(&self, rows: LogicalPlan) -> Result<LogicalPlanBuilder> {
        let (rows, others) = self.renamed(rows)?;
        let on = self.columns().zip(others).map(|(a, b)| is_same(a, b));
        LogicalPlanBuilder::from(self.rows.clone()).join_on(rows, JoinType::Left, on)
    }

    fn limit(&self, limit: &Limit) -> Result<LogicalPlanBuilder> {
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return refuse("a LIMIT that is not a number");
        };
        let (rows, order) = with_keys(&limit.input, self.names)?
            .unwrap_or_else(|| ((*limit.input).clone(), Vec::new()));
        let name = self.names.next("__row");
        let mut number = row_number().partition_by(self.columns().collect());
        if !order.is_empty() {
            number = number.order_by(order);
        }
        let last = fetch.map_or(usize::MAX, |fetch| skip.saturating_add(fetch));
        let is_after = |count: usize| ident(&name).gt(lit(count as u64));
        LogicalPlanBuilder::from(self.join_to(&rows)?)
            .window([number.build()?.alias(&name)])?
            .filter(is_after(skip).and(!is_after(last)))
    }

    /// `keys` become the domain's values in the result.
    fn join(&self, join: &Join, keys: &mut Vec<Expr>) -> Result<LogicalPlanBuilder> {
        use JoinType::{Full, Right, RightAnti, RightMark, RightSemi};
        let keeps_right = matches!(
            join.join_type,
            Full | Right | RightAnti | RightMark | RightSemi
        );
        let (mut right, mut on) = ((*join.right).clone(), Vec::from_iter(join.filter.clone()));
        if keeps_right || self.is_needed_by(&right)? {
            let others;
            (right, others) = self.renamed(self.join_to(&right)?)?;
            let pairs = || self.columns().zip(others.clone());
            on.extend(pairs().map(|(a, b)| is_same(a, b)));
            if join.join_type == Full {
                *keys = pairs().map(|(a, b)| coalesce(vec![a, b])).collect();
            } else if keeps_right {
                *keys = others;
            }
        }
        Ok(with_sides(join, self.join_to(&join.left)?, right, conjunction(on))?.into())
    }

    /// With new names for the domain's columns, and those columns.
    fn renamed(&self, rows: LogicalPlan) -> Result<(LogicalPlan, Vec<Expr>)> {
        let mut own = rows.schema().columns();
        own.retain(|it| !self.keys.contains(&it.name));
        // A mark join names its result after the table of its second input's columns.
        let table = own.first().and_then(|it| it.relation.clone());
        let (mut outputs, mut others) = (Vec::from_iter(own.into_iter().map(Expr::from)), vec![]);
        for key in self.columns() {
            let name = self.names.next("__outer");
            outputs.push(key.alias_qualified(table.clone(), &name));
            others.push(Column::new(table.clone(), name).into());
        }
        let rows = LogicalPlanBuilder::from(rows).project(outputs)?.build()?;
        Ok((rows, others))
    }
}

/// SQL counts an aggregate of outer columns alone among the outer query's.
fn check_aggregates(groups: &LogicalPlan) -> Result<()> {
    let is_outer = |call: Expr| {
        matches!(call, Expr::AggregateFunction(_))
            && call.contains_outer()
            && !call.any_column_refs()
    };
    match groups
        .expressions()
        .into_iter()
        .map(Expr::unalias)
        .any(is_outer)
    {
        true => refuse("an aggregate of outer columns alone"),
        false => Ok(()),
    }
}
