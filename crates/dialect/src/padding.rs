//! `CHAR(n)`, which Arrow has no type for.
//!
//! PostgreSQL pads such a value with spaces. It ignores them in comparisons, groups and sorts, and drops
//! them before any function of texts. They show only in the answer, to `LIKE` and `~`, and to the few
//! functions of [`SEE_PADDING`]. So the value is carried without trailing spaces, and padded in those places.
//! To find them, we follow each `CHAR` through the first plan, column by column.
//!
//! Two cases are refused, and only when a row shows that the answer would depend on it:
//!
//! - A text that ends in a space meets a `CHAR`. Whether that space counts depends on types that the plan
//!   does not tell apart, such as `VARCHAR` and `TEXT`. A quoted literal that is compared with one is trimmed.
//! - `CASE`, `coalesce`, `UNION` or the like mixes a `CHAR` that needs padding with other texts, and the
//!   result is shown. Its rows would each need their own width. Quoted literals are told from the `CHAR` by
//!   their values, so a mixture with those is refused only if the `CHAR` equals one.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, StringViewArray},
    datatypes::{DataType, Int64Type},
};
use datafusion::{
    common::{
        Column, DFSchema, Result, ScalarValue, plan_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{
        Cast, Distinct, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Subquery,
        TryCast,
        expr_rewriter::NamePreserver,
        lit,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
};
use itertools::Itertools;

use super::{
    cast_names::NAMED_CAST,
    function::Function,
    nested::{holds, replaced},
    recursion::reads_last_round,
    set_operations::{as_set_operation, types_of},
    text_of,
    times::converted,
    unsupported,
};

const CAST_TO_TEXT: &str = "cast the CHAR to TEXT or VARCHAR(n), and use rpad to pad it";

const SEE_PADDING: &[&str] = &["concat", "concat_ws", "octet_length", "array_to_string"];
/// Their result is one of their arguments, or a list of them. So is that of any function of lists.
#[rustfmt::skip]
const PASS_ON: &[&str] = &[
    "any_value", "coalesce", "first_value", "greatest", "lag", "last_value", "lead", "least",
    "make_array", "max", "min", "nth_value", "nullif", "nvl", "nvl2", NAMED_CAST,
];

/// Of a text, or of the items of a list. Only `Other` can end in a space.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Other,
    Char(i64),
    /// A `CHAR`, or one of the literals at this place in [`Pass::literals`].
    CharOrLiteral(i64, usize),
    /// Some rows are a `CHAR`, and others are not, or are of another width.
    Mixed,
}

pub(super) fn correct(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_cast =
        |it: &Expr| Ok(matches!(it, Expr::ScalarFunction(it) if it.name() == AS_CHAR.name));
    let found = plan.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| match expr.exists(is_cast)? {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        })
    })?;
    if found != TreeNodeRecursion::Stop {
        return Ok(plan);
    }
    // The first pass learns whether a mixture is shown.
    let mut pass = Pass::default();
    pass.statement(plan.clone())?;
    pass.statement(plan)
}

#[derive(Default)]
struct Pass {
    /// The columns in scope, with the innermost query's last.
    columns: Vec<(Column, Kind)>,
    /// The work tables in scope.
    recursions: Vec<(String, Vec<Kind>)>,
    literals: Vec<Vec<Expr>>,
    shows_a_mixture: bool,
}

/// An operand, or an output column.
struct Value {
    expr: Expr,
    kind: Kind,
    /// It is not NULL, a number or the like. It is worked out only beside a `CHAR`.
    is_text: bool,
}

impl Value {
    fn wrap(&mut self, function: Function, width: i64, literals: &[Expr]) {
        let own = [std::mem::take(&mut self.expr), lit(width)];
        self.expr = function.call([&own, literals].concat());
    }

    /// For one that meets a `CHAR`.
    fn forbid_trailing_space(&mut self) {
        let is_safe = text_of(&self.expr).is_some_and(|it| !it.ends_with(' '));
        if self.kind == Kind::Other && self.is_text && !is_safe {
            self.wrap(IF_TRIMMED, 0, &[]);
        }
    }
}

impl Pass {
    fn statement(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let (plan, kinds) = self.plan(plan)?;
        let mut outputs = outputs_of(&plan, &kinds);
        outputs.iter_mut().for_each(|it| self.show(it));
        with_outputs(plan, outputs)
    }

    fn show(&mut self, value: &mut Value) {
        match value.kind {
            Kind::Other => {}
            Kind::Char(width) => value.wrap(PADDED, width, &[]),
            Kind::CharOrLiteral(width, at) => {
                self.shows_a_mixture = true;
                value.wrap(PADDED, width, &self.literals[at]);
            }
            Kind::Mixed => self.shows_a_mixture = true,
        }
    }

    /// The kind of what may be any of `values`.
    fn mix<'a>(&mut self, values: impl IntoIterator<Item = &'a mut Value>) -> Kind {
        let texts = Vec::from_iter(values.into_iter().filter(|it| it.is_text));
        let first = texts.first().map_or(Kind::Other, |it| it.kind);
        if texts.iter().all(|it| it.kind == first) {
            return first;
        }
        let is_literal = |it: &&mut Value| text_of(&it.expr).is_some_and(|it| !it.ends_with(' '));
        let (literals, others): (Vec<_>, Vec<_>) = texts.into_iter().partition(is_literal);
        if let Ok(Kind::Char(width)) = others.iter().map(|it| it.kind).all_equal_value() {
            let literals = Vec::from_iter(literals.iter().map(|it| it.expr.clone()));
            for value in others.into_iter().filter(|_| self.shows_a_mixture) {
                value.wrap(IF_UNLIKE, width, &literals);
            }
            self.literals.push(literals);
            return Kind::CharOrLiteral(width, self.literals.len() - 1);
        }
        for value in others {
            match value.kind {
                Kind::Char(width) if self.shows_a_mixture => value.wrap(IF_FULL, width, &[]),
                Kind::CharOrLiteral(width, at) if self.shows_a_mixture => {
                    value.wrap(IF_FULL, width, &self.literals[at])
                }
                _ => value.forbid_trailing_space(),
            }
        }
        Kind::Mixed
    }

    /// Also returns the kind of each output.
    fn plan(&mut self, node: LogicalPlan) -> Result<(LogicalPlan, Vec<Kind>)> {
        let (outer, mut inputs) = (self.columns.len(), Vec::<Vec<Kind>>::new());
        let (is_join, mut seen) = (matches!(node, LogicalPlan::Join(_)), Vec::new());
        let recursion = match &node {
            LogicalPlan::RecursiveQuery(it) => Some(it.name.clone()),
            _ => None,
        };
        let node = node.map_children(|input| {
            // A lateral subquery sees the columns on its left.
            if is_join && input.exists(|it| Ok(matches!(it, LogicalPlan::Subquery(_))))? {
                self.columns.extend(seen.clone());
            }
            let (input, kinds) = self.plan(input)?;
            self.columns.truncate(outer);
            match &recursion {
                Some(name) if inputs.is_empty() => {
                    self.recursions.push((name.clone(), kinds.clone()))
                }
                Some(_) => drop(self.recursions.pop()),
                None => {}
            }
            seen.extend(input.schema().columns().into_iter().zip(kinds.clone()));
            inputs.push(kinds);
            Ok(Transformed::yes(input))
        })?;
        let node = node.data;
        if matches!(node, LogicalPlan::Union(_)) || as_set_operation(&node).is_some() {
            return self.set_operation(node, &inputs);
        }
        if let LogicalPlan::Values(mut table) = node {
            let (width, mut kinds) = (table.schema.fields().len(), Vec::new());
            for at in 0..width {
                let cells = table.values.iter_mut().map(|row| &mut row[at]);
                let mut column =
                    self.operands(cells.map(std::mem::take), &DFSchema::empty(), outer)?;
                kinds.push(self.mix(&mut column));
                for (row, value) in table.values.iter_mut().zip(column) {
                    row[at] = value.expr;
                }
            }
            return Ok((LogicalPlan::Values(table), kinds));
        }

        self.columns.extend(seen.clone());
        let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
        let mut results = Vec::new();
        let mut correct = |old: Expr| {
            let (new, kind) = self.expr(old.clone(), &schema, outer)?;
            let new = names.save(&old).restore(new);
            results.push((new.clone(), kind));
            Ok(Transformed::yes(new))
        };
        let node = match node {
            // Its expressions are only the names of its lists.
            LogicalPlan::Unnest(_) => node,
            _ => {
                let corrected = node.map_expressions(|expr| match expr {
                    Expr::GroupingSet(_) => expr.map_children(&mut correct),
                    _ => correct(expr),
                });
                corrected?.data
            }
        };
        self.columns.truncate(outer);

        let kind_of = |expr: &Expr| {
            let found = results.iter().find(|it| it.0 == *expr);
            found.map_or(Kind::Other, |it| it.1)
        };
        let (width, all) = (node.schema().fields().len(), inputs.concat());
        let kinds = match &node {
            LogicalPlan::Projection(it) => it.expr.iter().map(kind_of).collect(),
            LogicalPlan::Distinct(Distinct::On(it)) => it.select_expr.iter().map(kind_of).collect(),
            LogicalPlan::Window(it) => [all, it.window_expr.iter().map(kind_of).collect()].concat(),
            LogicalPlan::Aggregate(it) => {
                let keys = grouping_set_to_exprlist(&it.group_expr)?;
                let mut kinds = Vec::from_iter(keys.into_iter().map(kind_of));
                // Grouping sets have one more column here.
                kinds.resize(width - it.aggr_expr.len(), Kind::Other);
                [kinds, it.aggr_expr.iter().map(kind_of).collect()].concat()
            }
            LogicalPlan::Unnest(it) => it.dependency_indices.iter().map(|at| all[*at]).collect(),
            LogicalPlan::Join(_) => {
                let columns = node.schema().columns();
                columns.iter().map(|it| kind_in(&seen, it)).collect()
            }
            LogicalPlan::RecursiveQuery(_) => {
                let mut pairs = inputs[0].iter().zip(&inputs[1]);
                if pairs.any(|(first, next)| *first != Kind::Other && first != next) {
                    let construct = "a recursion that starts a column with a CHAR and goes on with another type";
                    return Err(unsupported(construct, CAST_TO_TEXT));
                }
                inputs.remove(0)
            }
            LogicalPlan::TableScan(scan) if reads_last_round(&node) => {
                let mut tables = self.recursions.iter().rev();
                let found = tables.find(|it| it.0 == scan.table_name.table());
                found.map_or(vec![Kind::Other; width], |it| it.1.clone())
            }
            LogicalPlan::Explain(_) | LogicalPlan::Analyze(_) => vec![Kind::Other; width],
            _ if all.len() == width => all,
            _ => vec![Kind::Other; width],
        };
        Ok((node, kinds))
    }

    fn set_operation(
        &mut self,
        node: LogicalPlan,
        inputs: &[Vec<Kind>],
    ) -> Result<(LogicalPlan, Vec<Kind>)> {
        let sides = node.inputs().into_iter().zip(inputs);
        let mut sides = Vec::from_iter(sides.map(|(side, kinds)| outputs_of(side, kinds)));
        let column = |at| self.mix(sides.iter_mut().map(|side: &mut Vec<Value>| &mut side[at]));
        let kinds = (0..inputs[0].len()).map(column).collect();
        let mut sides = sides.into_iter();
        let node = node.map_children(|side| {
            let outputs = sides.next().expect("each side has its outputs");
            match side {
                // That is how `set_operations` knows that there is no `ALL`.
                LogicalPlan::Distinct(Distinct::All(rows)) => {
                    let rows = with_outputs(Arc::unwrap_or_clone(rows), outputs)?;
                    Ok(LogicalPlan::Distinct(Distinct::All(rows.into())))
                }
                _ => with_outputs(side, outputs),
            }
            .map(Transformed::yes)
        })?;
        Ok((node.data, kinds))
    }

    fn subquery(&mut self, query: &mut Subquery) -> Result<Vec<Kind>> {
        let (plan, kinds) = self.plan((*query.subquery).clone())?;
        query.subquery = plan.into();
        Ok(kinds)
    }

    fn operands(
        &mut self,
        all: impl IntoIterator<Item = Expr>,
        schema: &DFSchema,
        outer: usize,
    ) -> Result<Vec<Value>> {
        let mut values = Vec::new();
        for expr in all {
            let (expr, kind) = self.expr(expr, schema, outer)?;
            let is_text = kind != Kind::Other;
            values.push(Value {
                expr,
                kind,
                is_text,
            });
        }
        if values.iter().any(|it| it.is_text) {
            for value in values.iter_mut().filter(|it| !it.is_text) {
                value.is_text = has_text(&value.expr, schema);
            }
        }
        Ok(values)
    }

    /// The first `outer` of the columns in scope are those of outer queries.
    fn expr(&mut self, mut expr: Expr, schema: &DFSchema, outer: usize) -> Result<(Expr, Kind)> {
        let mut children = Vec::new();
        expr = (expr.map_children(|it| {
            children.push(it);
            Ok(Transformed::yes(Expr::default()))
        }))?
        .data;
        let mut operands = self.operands(children, schema, outer)?;
        let has_char = operands.iter().any(|it| it.kind != Kind::Other);
        let mut kind = match &mut expr {
            Expr::Column(it) => kind_in(&self.columns[outer..], it),
            Expr::OuterReferenceColumn(_, it) => kind_in(&self.columns[..outer], it),
            Expr::Alias(_) => operands[0].kind,
            Expr::ScalarSubquery(it) => self.subquery(it)?.first().copied().unwrap_or(Kind::Other),
            Expr::Exists(it) => self.subquery(&mut it.subquery).map(|_| Kind::Other)?,
            Expr::InSubquery(it) => self.among(&mut operands[0], &mut it.subquery, schema)?,
            Expr::SetComparison(it) => self.among(&mut operands[0], &mut it.subquery, schema)?,
            Expr::ScalarFunction(it) if it.name() == AS_CHAR.name => {
                match operands.last().and_then(|it| it.expr.as_literal()) {
                    Some(ScalarValue::Int64(Some(width))) => Kind::Char(*width),
                    _ => Kind::Other,
                }
            }
            _ if has_char => self.operation(&expr, &mut operands, schema)?,
            _ => Kind::Other,
        };
        let mut operands = operands.into_iter().map(|it| it.expr);
        expr = (expr.map_children(|_| Ok(Transformed::yes(operands.next().unwrap_or_default()))))?
            .data;
        if kind != Kind::Other
            && expr
                .get_type(schema)
                .is_ok_and(|it| it.is_numeric() || it == DataType::Boolean)
        {
            kind = Kind::Other;
        }
        Ok((expr, kind))
    }

    /// `value IN (query)` and its like.
    fn among(
        &mut self,
        value: &mut Value,
        query: &mut Subquery,
        schema: &DFSchema,
    ) -> Result<Kind> {
        let kinds = self.subquery(query)?;
        let mut outputs = outputs_of(&query.subquery, &kinds);
        if let [output] = &mut outputs[..]
            && (output.kind, value.kind) != (Kind::Other, Kind::Other)
        {
            value.is_text = has_text(&value.expr, schema);
            value.forbid_trailing_space();
            output.forbid_trailing_space();
            query.subquery = with_outputs((*query.subquery).clone(), outputs)?.into();
        }
        Ok(Kind::Other)
    }

    /// `expr` has given up its operands, of which some are a `CHAR`.
    fn operation(
        &mut self,
        expr: &Expr,
        operands: &mut [Value],
        schema: &DFSchema,
    ) -> Result<Kind> {
        use Operator::*;
        let is_list = |it: &Value| {
            it.kind != Kind::Other && it.expr.get_type(schema).is_ok_and(|it| it.is_nested())
        };
        let has_list = operands.iter().any(is_list);
        let (name, count) = match expr {
            Expr::ScalarFunction(it) => (it.name(), it.args.len()),
            Expr::AggregateFunction(it) => (it.func.name(), it.params.args.len()),
            Expr::WindowFunction(it) => (it.fun.name(), it.params.args.len()),
            Expr::Case(case) => {
                let skipped = usize::from(case.expr.is_some());
                let is_test =
                    |at| at < skipped + 2 * case.when_then_expr.len() && (at + skipped) % 2 == 0;
                let (tests, results): (Vec<_>, Vec<_>) = (operands.iter_mut().enumerate())
                    .partition(|(at, _)| *at < skipped || is_test(*at));
                compare(tests.into_iter().map(|it| it.1).collect());
                return Ok(self.mix(results.into_iter().map(|it| it.1)));
            }
            Expr::BinaryExpr(it) if it.op == StringConcat && has_list => {
                return Ok(self.mix(operands));
            }
            other => {
                match other {
                    Expr::Like(_) => self.show(&mut operands[0]),
                    // A list that is written out shows its padding. One that is cast item by item does not.
                    Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
                        if has_list && !field.data_type().is_nested() =>
                    {
                        self.show(&mut operands[0])
                    }
                    Expr::Between(_) | Expr::InList(_) => compare(operands.iter_mut().collect()),
                    Expr::BinaryExpr(it) => match it.op {
                        Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
                            let mut both = Vec::from_iter(operands);
                            both.sort_by_key(|it| it.kind == Kind::Other);
                            compare(both);
                        }
                        RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch | LikeMatch
                        | ILikeMatch | NotLikeMatch | NotILikeMatch => self.show(&mut operands[0]),
                        _ => {}
                    },
                    _ => {}
                }
                return Ok(Kind::Other);
            }
        };
        let arguments = &mut operands[..count];
        match (name, &mut *arguments) {
            ("struct" | "named_struct" | "map", _) => {
                return Err(unsupported(
                    "a CHAR in a row, a struct or a map",
                    CAST_TO_TEXT,
                ));
            }
            // A set operation may have put it around a `CHAR`, to give it the type that it has.
            ("arrow_cast", [value, _]) => return Ok(value.kind),
            // The separator is a `TEXT`.
            ("concat_ws", [_, shown @ ..]) => shown.iter_mut().for_each(|it| self.show(it)),
            ("array_to_string", [list, ..]) => self.show(list),
            _ if SEE_PADDING.contains(&name) => arguments.iter_mut().for_each(|it| self.show(it)),
            ("nullif", [value, other]) if text_of(&other.expr).is_some() => {
                let kind = value.kind;
                compare(vec![value, other]);
                return Ok(kind);
            }
            _ if has_list || name.starts_with("array_") || PASS_ON.contains(&name) => {
                return Ok(self.mix(arguments));
            }
            _ => {}
        }
        Ok(Kind::Other)
    }
}

/// The first is compared with each of the others.
fn compare(values: Vec<&mut Value>) {
    if values.iter().all(|it| it.kind == Kind::Other) {
        return;
    }
    let is_char = matches!(values[0].kind, Kind::Char(_));
    for value in values {
        match text_of(&value.expr).filter(|_| is_char) {
            Some(text) => value.expr = lit(text.trim_end_matches(' ')),
            None => value.forbid_trailing_space(),
        }
    }
}

fn kind_in(columns: &[(Column, Kind)], wanted: &Column) -> Kind {
    let mut all = columns.iter().rev();
    let found = (all.clone().find(|it| it.0 == *wanted))
        .or_else(|| all.find(|it| wanted.relation.is_none() && it.0.name == wanted.name));
    found.map_or(Kind::Other, |it| it.1)
}

fn outputs_of(plan: &LogicalPlan, kinds: &[Kind]) -> Vec<Value> {
    let columns = plan.schema().columns().into_iter().zip(types_of(plan));
    Vec::from_iter(columns.zip(kinds).map(|((column, data_type), kind)| Value {
        expr: column.into(),
        kind: *kind,
        // `ARRAY[NULL]` is a list of `TEXT`.
        is_text: holds(&data_type, is_text)
            || data_type.is_nested() && holds(&data_type, DataType::is_null),
    }))
}

fn with_outputs(plan: LogicalPlan, outputs: Vec<Value>) -> Result<LogicalPlan> {
    if outputs.iter().all(|it| matches!(it.expr, Expr::Column(_))) {
        return Ok(plan);
    }
    let columns = plan.schema().columns().into_iter().zip(outputs);
    let named = columns.map(|(column, output)| match output.expr {
        Expr::Column(_) => output.expr,
        other => other.alias_qualified(column.relation, column.name),
    });
    LogicalPlanBuilder::from(plan).project(named)?.build()
}

fn has_text(expr: &Expr, schema: &DFSchema) -> bool {
    (expr.get_type(schema)).map_or(true, |it| holds(&it, is_text))
}

fn is_text(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => values.is_string(),
        other => other.is_string(),
    }
}

/// What a cast to `CHAR(n)` becomes: the first `n` characters of a text, without trailing spaces.
pub(super) const AS_CHAR: Function = Function {
    name: "as_char",
    returns: |types| match types {
        [text, DataType::Int64] => Ok(text.clone()),
        _ => plan_err!("write CAST(text AS CHAR(n))"),
    },
    kernel: |arguments| {
        each_text(arguments, |text, width| {
            let end = text.char_indices().nth(width).map_or(text.len(), |it| it.0);
            Ok(text[..end].trim_end_matches(' ').to_owned())
        })
    },
};

/// What a cast to a list of `VARCHAR(n)` becomes: the first `n` characters of each item.
pub(super) const CUT_ITEMS: Function = Function {
    name: "cut_items",
    returns: |types| match types {
        [list, DataType::Int64] => Ok(list.clone()),
        _ => plan_err!("write CAST(list AS VARCHAR(n)[])"),
    },
    kernel: |arguments| {
        each_text(arguments, |text, width| {
            Ok(text.chars().take(width).collect())
        })
    },
};

/// Of a text, a width, and the literals that are left as they are.
pub(super) const PADDED: Function = Function {
    name: "char_padded",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        each_text(arguments, |text, width| match is_listed(text, arguments) {
            true => Ok(text.to_owned()),
            false => Ok(text.to_owned() + &" ".repeat(width.saturating_sub(text.chars().count()))),
        })
    },
};

/// Of the same. It refuses a `CHAR` that needs padding.
pub(super) const IF_FULL: Function = Function {
    name: "char_if_full",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| refuse_short(arguments, false),
};

/// Of the same. It refuses a `CHAR` that needs padding, and would be taken for one of the literals.
pub(super) const IF_UNLIKE: Function = Function {
    name: "char_if_unlike",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| refuse_short(arguments, true),
};

fn refuse_short(arguments: &[ArrayRef], if_listed: bool) -> Result<ArrayRef> {
    each_text(arguments, |text, width| {
        match text.chars().count() < width && is_listed(text, arguments) == if_listed {
            true => Err(unsupported(
                "padding a CHAR that is mixed with other texts, as by CASE, coalesce or UNION,",
                CAST_TO_TEXT,
            )),
            false => Ok(text.to_owned()),
        }
    })
}

fn is_listed(text: &str, arguments: &[ArrayRef]) -> bool {
    let mut literals = arguments[2..]
        .iter()
        .filter_map(|it| it.as_string_opt::<i32>());
    literals.any(|it| it.iter().next() == Some(Some(text)))
}

pub(super) const IF_TRIMMED: Function = Function {
    name: "text_if_trimmed",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        each_text(arguments, |text, _| match text.ends_with(' ') {
            true => Err(unsupported(
                "a text that ends in a space beside a CHAR",
                "cast the CHAR to TEXT, or use rtrim on the text",
            )),
            false => Ok(text.to_owned()),
        })
    },
};

/// Edits the texts of the first argument, within lists too. The second, if there is one, is a constant width.
fn each_text(
    arguments: &[ArrayRef],
    edit: impl Fn(&str, usize) -> Result<String>,
) -> Result<ArrayRef> {
    let widths = arguments
        .get(1)
        .and_then(|it| it.as_primitive_opt::<Int64Type>());
    let width = widths.and_then(|it| it.iter().next()?).unwrap_or(0).max(0) as usize;
    replaced(&arguments[0], is_text, |texts| {
        let views = converted(texts, &DataType::Utf8View)?;
        let all = views.as_string_view().iter();
        let edited = all.map(|it| it.map(|it| edit(it, width)).transpose());
        let edited: ArrayRef = Arc::new(edited.collect::<Result<StringViewArray>>()?);
        converted(&edited, texts.data_type())
    })
}
