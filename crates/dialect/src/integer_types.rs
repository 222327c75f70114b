//! Finds the type that an integer has in PostgreSQL, by following it to its source.
//!
//! Here a small literal, a count and a sum are each a `BIGINT`. There they are an `INT`, a `BIGINT` and, for a
//! sum of `BIGINT`s, a `NUMERIC`. Shifts (`widths`) and division (`numbers`) show the difference.
//!
//! A division gets its type as it is planned, when only the schema of its tables is at hand. So [`annotate`]
//! puts what is known of a table's columns into their metadata. That is gone once the schemas are recomputed.

use std::{collections::HashMap, sync::Arc};

use arrow::datatypes::{DataType, Field};
use datafusion::{
    common::{Column, DFSchema, Result, ScalarValue},
    logical_expr::{
        Distinct, EmptyRelation, Expr, ExprSchemable, Join, Limit, LogicalPlan, Operator,
        Projection, RecursiveQuery,
        utils::{grouping_set_to_exprlist, merge_schema, split_conjunction},
    },
};
use itertools::Itertools;

use super::{
    STORED_TABLES, cast_names::NAMED_CAST, planned_types::is_implied, recursion::reads_last_round,
    set_operations::as_set_operation,
};

/// The width that stands for a whole `NUMERIC`.
const NUMERIC: i64 = 128;
/// The key in a column's metadata. A `BIGINT` column without it is one in PostgreSQL too.
const WIDTH: &str = "width in PostgreSQL";

/// The bits that an expression of `plan` has in PostgreSQL, if that is known. NULL has none.
pub(super) fn width(expr: &Expr, plan: &LogicalPlan) -> Option<i64> {
    Search::default().width(expr, plan).map(|it| it.min(64))
}

/// Whether an integer that is being planned is known to be a `NUMERIC` in PostgreSQL.
pub(super) fn is_numeric(integer: &Expr, schema: &DFSchema) -> bool {
    planned_width(integer, schema) == Some(NUMERIC)
}

/// The same, for a column of a table that [`annotate`] has seen.
pub(super) fn is_numeric_column(column: &Field) -> bool {
    annotated_width(column) == Some(NUMERIC)
}

/// Whether an integer of `plan`, within the later rounds of `recursion`, may be a `NUMERIC` in PostgreSQL.
/// Those rounds are planned without the first, so [`is_numeric`] could not tell.
pub(super) fn may_be_numeric_in(
    recursion: &RecursiveQuery,
    integer: &Expr,
    plan: &LogicalPlan,
) -> bool {
    let first_round = &*recursion.static_term;
    let search = || Search {
        known: HashMap::new(),
        recursion: Some(recursion),
    };
    match search().width(integer, plan) {
        Some(width) => width == NUMERIC,
        None => (0..first_round.schema().fields().len())
            .any(|at| search().width_of_output(first_round, at) == Some(NUMERIC)),
    }
}

/// That of an expression that is being planned.
pub(super) fn planned_width(integer: &Expr, schema: &DFSchema) -> Option<i64> {
    let rows = LogicalPlan::EmptyRelation(EmptyRelation {
        produce_one_row: false,
        schema: schema.clone().into(),
    });
    let over_rows = LogicalPlan::Limit(Limit {
        skip: None,
        fetch: None,
        input: rows.into(),
    });
    Search::default().width(integer, &over_rows)
}

/// The same table, with the width of each `BIGINT` column that may be of another type in PostgreSQL, of
/// each field of a time, and of each list, map or struct of wide integers.
pub(super) fn annotate(mut table: LogicalPlan) -> Result<LogicalPlan> {
    let (own, mut search) = (table.schema().clone(), Search::default());
    let annotated = |(at, (qualifier, field)): (usize, (Option<&_>, &Arc<Field>))| {
        let mut field = Field::clone(field);
        field.metadata_mut().remove(WIDTH);
        let (bits, is_nested) = (bits_of(field.data_type()), field.data_type().is_nested());
        if (bits >= Some(32) || is_nested)
            && let width = search.width_of_output(&table, at)
            && match width {
                Some(NUMERIC) => true,
                Some(64) => is_nested,
                _ => bits == Some(64),
            }
        {
            let width = width.map_or(String::new(), |it| it.to_string());
            field.metadata_mut().insert(WIDTH.to_owned(), width);
        }
        (qualifier.cloned(), Arc::new(field))
    };
    let fields = own.iter().enumerate().map(annotated).collect();
    let schema = DFSchema::new_with_metadata(fields, own.metadata().clone())?
        .with_functional_dependencies(own.functional_dependencies().clone())?;
    match &mut table {
        _ if schema == *own => {}
        LogicalPlan::Projection(it) => it.schema = schema.into(),
        LogicalPlan::SubqueryAlias(it) => it.schema = schema.into(),
        _ => {
            let all = Projection::new_from_schema(table.into(), schema.into());
            return Ok(LogicalPlan::Projection(all));
        }
    }
    Ok(table)
}

fn annotated_width(column: &Field) -> Option<i64> {
    match column.metadata().get(WIDTH) {
        Some(width) => width.parse().ok(),
        None => bits_of(column.data_type()),
    }
}

pub(super) fn is_shift(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(it) if matches!(it.op, Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight))
}

#[derive(Default)]
struct Search<'a> {
    /// By a table's address and the place of its column. One that is used twice in each of many subqueries
    /// would otherwise take exponential time to follow.
    known: HashMap<(*const LogicalPlan, usize), Option<i64>>,
    /// The one whose later rounds are searched.
    recursion: Option<&'a RecursiveQuery>,
}

impl Search<'_> {
    fn width(&mut self, expr: &Expr, plan: &LogicalPlan) -> Option<i64> {
        let type_of = |it: &Expr| it.get_type(&merge_schema(&plan.inputs())).ok();
        let parts: Vec<&Expr> = match expr {
            Expr::Literal(ScalarValue::Null, _) => return Some(0),
            Expr::Literal(ScalarValue::Int64(Some(it)), _) => {
                return Some(if i32::try_from(*it).is_ok() { 32 } else { 64 });
            }
            Expr::Column(column) => {
                let mut inputs = plan.inputs().into_iter();
                let place = |rows: &LogicalPlan| rows.schema().maybe_index_of_column(column);
                let (at, rows) = inputs.find_map(|rows| Some((place(rows)?, rows)))?;
                return self.width_of_output(rows, at);
            }
            Expr::OuterReferenceColumn(field, _) => return annotated_width(field),
            // The dialect has made that cast, of a count.
            Expr::Cast(it) if type_of(&it.expr)?.is_unsigned_integer() => vec![&it.expr],
            Expr::Cast(it) if is_implied(it) => vec![&it.expr],
            Expr::Cast(_) | Expr::TryCast(_) => return bits_of(&type_of(expr)?),
            Expr::ScalarSubquery(it) => return self.width_of_output(&it.subquery, 0),
            Expr::Alias(it) => vec![&it.expr],
            Expr::Negative(it) => vec![it],
            Expr::Unnest(it) => vec![&it.expr],
            Expr::BinaryExpr(it) if is_shift(expr) => vec![&it.left],
            Expr::BinaryExpr(it) => vec![&it.left, &it.right],
            Expr::Case(it) => {
                let results = it.when_then_expr.iter().map(|it| &it.1);
                results.chain(&it.else_expr).map(|it| &**it).collect()
            }
            Expr::ScalarFunction(it)
                if matches!(
                    it.name(),
                    NAMED_CAST
                        | "abs"
                        | "array_append"
                        | "array_concat"
                        | "array_except"
                        | "array_intersect"
                        | "array_prepend"
                        | "array_remove"
                        | "array_remove_all"
                        | "array_replace"
                        | "array_replace_all"
                        | "array_union"
                        | "coalesce"
                        | "gcd"
                        | "generate_series"
                        | "greatest"
                        | "lcm"
                        | "least"
                        | "make_array"
                        | "mod"
                        | "range"
                ) =>
            {
                it.args.iter().collect()
            }
            Expr::ScalarFunction(it)
                if matches!(
                    it.name(),
                    "array_distinct"
                        | "array_element"
                        | "array_max"
                        | "array_min"
                        | "array_pop_back"
                        | "array_pop_front"
                        | "array_remove_n"
                        | "array_repeat"
                        | "array_reverse"
                        | "array_slice"
                        | "array_sort"
                        | "flatten"
                        | "nullif"
                ) =>
            {
                vec![it.args.first()?]
            }
            // A map has the width of its values, and a struct the one that all its integers have.
            Expr::ScalarFunction(it) if it.name() == "map" => vec![it.args.get(1)?],
            Expr::ScalarFunction(it) if matches!(it.name(), "named_struct" | "row" | "struct") => {
                let has_integers = |it: DataType| it.is_integer() || it.is_nested();
                let fields = (it.args.iter()).filter(|it| type_of(it).is_none_or(has_integers));
                return fields
                    .map(|it| self.width(it, plan))
                    .all_equal_value()
                    .ok()?;
            }
            Expr::ScalarFunction(it)
                if matches!(it.name(), "get_field" | "map_extract" | "map_values")
                    && bits_of(&type_of(expr)?).is_none_or(|it| it == 64) =>
            {
                vec![it.args.first()?]
            }
            Expr::ScalarFunction(it) if it.name() == "json_get_int" => return Some(64),
            Expr::ScalarFunction(it) if it.name() == "factorial" => return Some(NUMERIC),
            // A field of a time is no integer there, though most are here.
            Expr::ScalarFunction(it) if it.name() == "date_part" => {
                return type_of(expr)?.is_integer().then_some(NUMERIC);
            }
            Expr::AggregateFunction(it) => {
                return self.width_over_rows(it.func.name(), &it.params.args, plan);
            }
            Expr::WindowFunction(it) => {
                return self.width_over_rows(it.fun.name(), &it.params.args, plan);
            }
            _ => return bits_of(&type_of(expr)?).filter(|it| *it < 64),
        };
        widest(parts.into_iter().map(|it| self.width(it, plan)))
    }

    /// That of an aggregate or of a window function.
    fn width_over_rows(&mut self, name: &str, args: &[Expr], plan: &LogicalPlan) -> Option<i64> {
        match (name, args) {
            ("sum", [value]) if self.width(value, plan) >= Some(64) => Some(NUMERIC),
            ("count" | "dense_rank" | "rank" | "row_number" | "sum", _) => Some(64),
            (
                "any_value" | "array_agg" | "bit_and" | "bit_or" | "bit_xor" | "first_value"
                | "last_value" | "max" | "min",
                [value],
            )
            | ("lag" | "lead" | "nth_value", [value] | [value, _]) => self.width(value, plan),
            ("lag" | "lead", [value, _, default]) => {
                widest([value, default].iter().map(|it| self.width(it, plan)))
            }
            _ => None,
        }
    }

    fn width_of_output(&mut self, rows: &LogicalPlan, at: usize) -> Option<i64> {
        let key = (std::ptr::from_ref(rows), at);
        self.known.get(&key).copied().unwrap_or_else(|| {
            let width = self.follow_output(rows, at);
            self.known.insert(key, width);
            width
        })
    }

    fn follow_output(&mut self, rows: &LogicalPlan, at: usize) -> Option<i64> {
        match rows {
            LogicalPlan::TableScan(scan) if reads_last_round(rows) => {
                let recursion = self
                    .recursion
                    .filter(|it| it.name == scan.table_name.table());
                let first_round = &recursion?.static_term;
                first_round.schema().fields().get(at)?;
                self.width_of_output(first_round, at)
            }
            LogicalPlan::TableScan(scan) => {
                let is_stored = STORED_TABLES.contains(&scan.table_name.table());
                bits_of(rows.schema().field(at).data_type()).filter(|_| is_stored)
            }
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => {
                widest(rows.inputs().iter().map(|it| self.width_of_output(it, at)))
            }
            LogicalPlan::Values(it) => widest(it.values.iter().map(|row| match &row[at] {
                // That is the planner's, since `mark_written_casts` has wrapped any other.
                Expr::Cast(it) => self.width(&it.expr, rows),
                other => self.width(other, rows),
            })),
            LogicalPlan::Projection(it) => self.width(&it.expr[at], rows),
            LogicalPlan::Distinct(Distinct::On(it)) => self.width(&it.select_expr[at], rows),
            LogicalPlan::Aggregate(it) => {
                let keys = it.schema.fields().len() - it.aggr_expr.len();
                let output = match at.checked_sub(keys) {
                    Some(at) => &it.aggr_expr[at],
                    None => *grouping_set_to_exprlist(&it.group_expr).ok()?.get(at)?,
                };
                self.width(output, rows)
            }
            LogicalPlan::Window(it) if at >= it.input.schema().fields().len() => {
                self.width(&it.window_expr[at - it.input.schema().fields().len()], rows)
            }
            LogicalPlan::Join(_) if as_set_operation(rows).is_some() => {
                widest(rows.inputs().iter().map(|it| self.width_of_output(it, at)))
            }
            // The key of `USING` is as wide as its wider side, and that of `ON` is not.
            LogicalPlan::Join(join) => {
                let column = Column::from(rows.schema().qualified_field(at)).into();
                let own = self.width(&column, rows)?;
                let is_no_wider = |it| self.width(it, rows).is_some_and(|it| it <= own);
                (own >= 64 || equated(&column, join).all(is_no_wider)).then_some(own)
            }
            // Later rounds must have the types of the first.
            LogicalPlan::RecursiveQuery(it) => self.width_of_output(&it.static_term, at),
            // The width of a list is that of its items.
            LogicalPlan::Unnest(it) => self.width_of_output(&it.input, it.dependency_indices[at]),
            LogicalPlan::EmptyRelation(it) => annotated_width(it.schema.field(at)),
            _ => self.width(
                &Column::from(rows.schema().qualified_field(at)).into(),
                rows,
            ),
        }
    }
}

/// The columns that a join's condition equates with this one.
fn equated<'a>(column: &'a Expr, join: &'a Join) -> impl Iterator<Item = &'a Expr> {
    let tests = join.filter.iter().flat_map(split_conjunction);
    let pairs = tests.filter_map(|test| match test {
        Expr::BinaryExpr(it) if it.op == Operator::Eq => Some((&*it.left, &*it.right)),
        _ => None,
    });
    (pairs.chain(join.on.iter().map(|it| (&it.0, &it.1))))
        .flat_map(|(left, right)| [(left, right), (right, left)])
        .filter(move |(one, other)| *one == column && matches!(other, Expr::Column(_)))
        .map(|(_, other)| other)
}

pub(super) fn bits_of(data_type: &DataType) -> Option<i64> {
    let bytes = data_type.primitive_width()?;
    data_type.is_signed_integer().then_some(8 * bytes as i64)
}

fn widest(widths: impl Iterator<Item = Option<i64>>) -> Option<i64> {
    // Only the widest of all settles a doubt.
    widths.max_by_key(|it| it.unwrap_or(63))?
}
