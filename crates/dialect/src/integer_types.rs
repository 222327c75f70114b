//! Finds the type that an integer has in PostgreSQL, by following it to its source.
//!
//! Here a small literal, a count and a sum are each a `BIGINT`. There they are an `INT`, a `BIGINT` and, for a
//! sum of `BIGINT`s, a `NUMERIC`. Shifts (`widths`) and division (`numbers`) show the difference.
//!
//! A division gets its type as it is planned, when only the schema of its tables is at hand. So [`annotate`]
//! puts what is known of a table's columns into their metadata. That is gone once the schemas are recomputed.
//!
//! A list has the width of its items. Each part of a struct or a map has its own, and is named by a *path* of fields.

use std::{collections::HashMap, iter::successors, sync::Arc};

use arrow::datatypes::{DataType, Field};
use datafusion::{
    common::{Column, DFSchema, Result, ScalarValue},
    logical_expr::{
        Distinct, EmptyRelation, Expr, ExprSchemable, Join, Limit, LogicalPlan, Operator,
        Projection, RecursiveQuery,
        utils::{grouping_set_to_exprlist, merge_schema, split_conjunction},
    },
};

use super::{
    STORED_TABLES, cast_names::NAMED_CAST, lists::item_of, planned_types::is_implied,
    recursion::reads_last_round, set_operations::as_set_operation,
};

/// The width that stands for a whole `NUMERIC`.
const NUMERIC: i64 = 128;
/// Begins the keys in a column's metadata. A `BIGINT` column without any is one in PostgreSQL too.
const WIDTH: &str = "width in PostgreSQL";
/// The fields of a map in a path, which are also those of its entries.
const KEY: &str = "key";
const VALUE: &str = "value";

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
    annotated_width(column, &[]) == Some(NUMERIC)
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
        recursion: Some(recursion),
        ..Search::default()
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
/// each field of a time, and of each wide integer within a list, a map or a struct.
pub(super) fn annotate(mut table: LogicalPlan) -> Result<LogicalPlan> {
    let (own, mut search) = (table.schema().clone(), Search::default());
    let annotated = |(at, (qualifier, field)): (usize, (Option<&_>, &Arc<Field>))| {
        let mut field = Field::clone(field);
        field
            .metadata_mut()
            .retain(|key, _| !key.starts_with(WIDTH));
        let (bits, is_nested) = (bits_of(field.data_type()), field.data_type().is_nested());
        for path in paths_in(field.data_type()) {
            let key = key_of(&path);
            if (bits >= Some(32) || is_nested)
                && let width = search.along(path, |it| it.width_of_output(&table, at))
                && match width {
                    Some(NUMERIC) => true,
                    Some(64) => is_nested,
                    _ => bits == Some(64),
                }
            {
                let width = width.map_or(String::new(), |it| it.to_string());
                field.metadata_mut().insert(key, width);
            }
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

/// The name and the type of each field of a struct or a map.
fn parts_of(data_type: &DataType) -> Vec<(&str, &DataType)> {
    match data_type {
        DataType::Struct(fields) => {
            Vec::from_iter(fields.iter().map(|it| (it.name().as_str(), it.data_type())))
        }
        DataType::Map(entry, _) => {
            let types = parts_of(entry.data_type()).into_iter().map(|it| it.1);
            [KEY, VALUE].into_iter().zip(types).collect()
        }
        _ => Vec::new(),
    }
}

/// The path to each value that has no parts.
fn paths_in(data_type: &DataType) -> Vec<Vec<String>> {
    match data_type {
        _ if let Some(item) = item_of(data_type) => paths_in(item),
        DataType::Struct(_) | DataType::Map(..) => (parts_of(data_type).into_iter())
            .flat_map(|(name, part)| {
                paths_in(part)
                    .into_iter()
                    .map(move |rest| [vec![name.to_owned()], rest].concat())
            })
            .collect(),
        _ => vec![Vec::new()],
    }
}

fn key_of(path: &[String]) -> String {
    format!("{WIDTH} {path:?}")
}

fn annotated_width(column: &Field, path: &[String]) -> Option<i64> {
    match column.metadata().get(&key_of(path)) {
        Some(width) => width.parse().ok(),
        None => bits_of(column.data_type()),
    }
}

pub(super) fn is_shift(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(it) if matches!(it.op, Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight))
}

#[derive(Default)]
struct Search<'a> {
    /// By a table's address, the place of its column and the path. One that is used twice in each of many
    /// subqueries would otherwise take exponential time to follow.
    known: HashMap<(*const LogicalPlan, usize, Vec<String>), Option<i64>>,
    /// Of the part that is sought, outermost field first.
    path: Vec<String>,
    /// The one whose later rounds are searched.
    recursion: Option<&'a RecursiveQuery>,
}

impl Search<'_> {
    fn along(
        &mut self,
        path: Vec<String>,
        find: impl FnOnce(&mut Self) -> Option<i64>,
    ) -> Option<i64> {
        let outer = std::mem::replace(&mut self.path, path);
        let width = find(self);
        self.path = outer;
        width
    }

    /// The path of what is sought, from a value that has it under these `fields`.
    fn path_under(&self, fields: &[&str]) -> Vec<String> {
        (fields
            .iter()
            .map(|it| (*it).to_owned())
            .chain(self.path.clone()))
        .collect()
    }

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
            Expr::OuterReferenceColumn(field, _) => return annotated_width(field, &self.path),
            // The dialect has made that cast, of a count.
            Expr::Cast(it) if type_of(&it.expr)?.is_unsigned_integer() => vec![&it.expr],
            Expr::Cast(it) if is_implied(it) => vec![&it.expr],
            Expr::Cast(_) | Expr::TryCast(_) => {
                return bits_of(successors(Some(&type_of(expr)?), |it| item_of(it)).last()?);
            }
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
                        | "map_entries"
                        | "nullif"
                ) =>
            {
                vec![it.args.first()?]
            }
            Expr::ScalarFunction(it)
                if matches!(it.name(), "map" | "named_struct" | "row" | "struct") =>
            {
                let (field, rest) = self.path.split_first()?;
                let at = parts_of(&type_of(expr)?)
                    .iter()
                    .position(|it| it.0 == field)?;
                let part = it.args.get(if it.name() == "named_struct" {
                    2 * at + 1
                } else {
                    at
                })?;
                return self.along(rest.to_vec(), |it| it.width(part, plan));
            }
            Expr::ScalarFunction(it)
                if matches!(
                    it.name(),
                    "get_field" | "map_extract" | "map_keys" | "map_values"
                ) && bits_of(&type_of(expr)?).is_none_or(|it| it == 64) =>
            {
                let (whole, names) = it.args.split_first()?;
                let whole_type = type_of(whole)?;
                let fields = match it.name() {
                    "get_field" => fields_named(&whole_type, names)?,
                    "map_keys" => vec![KEY],
                    _ => vec![VALUE],
                };
                return self.along(self.path_under(&fields), |it| it.width(whole, plan));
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
        let key = (std::ptr::from_ref(rows), at, self.path.clone());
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
            // A struct gives a column for each field.
            LogicalPlan::Unnest(it) => {
                let source = it.dependency_indices[at];
                let mut field = None;
                if it.struct_type_columns.contains(&source) {
                    let place = it.dependency_indices[..at]
                        .iter()
                        .filter(|it| **it == source)
                        .count();
                    field = Some(
                        parts_of(it.input.schema().field(source).data_type())
                            .get(place)?
                            .0,
                    );
                }
                let path = self.path_under(field.as_slice());
                self.along(path, |search| search.width_of_output(&it.input, source))
            }
            LogicalPlan::EmptyRelation(it) => annotated_width(it.schema.field(at), &self.path),
            _ => self.width(
                &Column::from(rows.schema().qualified_field(at)).into(),
                rows,
            ),
        }
    }
}

/// The path to what subscripts with these `names` pick from a struct or a map.
fn fields_named<'t>(mut whole: &'t DataType, names: &[Expr]) -> Option<Vec<&'t str>> {
    let step = |name: &Expr| {
        let name = match whole {
            DataType::Map(..) => VALUE,
            _ => name.as_literal()?.try_as_str()??,
        };
        let (field, part) = parts_of(whole).into_iter().find(|it| it.0 == name)?;
        whole = part;
        Some(field)
    };
    names.iter().map(step).collect()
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
