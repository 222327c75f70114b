//! `EXCEPT` and `INTERSECT`, and the `UNION` that would make texts of numbers.
//!
//! DataFusion plans the first two as an anti join and a semi join on all columns. Those keep the left's types, so
//! `names::set_types` casts the left to the [`common_types`]. They also keep every copy of a
//! row or none. For `ALL` we number the copies of each row on both sides, and join on that number as well:
//! the third copy on the left then has a partner only if the right has three.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        DataFusionError, NullEquality, Result, alias::AliasGenerator, tree_node::Transformed,
    },
    config::ConfigOptions,
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, Expr, ExprFunctionExt, Join, JoinType, LogicalPlan, LogicalPlanBuilder, ident,
        type_coercion::binary::type_union_coercion,
    },
    optimizer::{AnalyzerRule, analyzer::type_coercion::TypeCoercion},
};

use super::{correlation::columns_of, text_of, typed::before_coercion, unsupported};

pub(super) fn correct(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    // The sides could not be planned on their own, and so the left was not cast.
    if let Some(join) = as_set_operation(&plan)
        && let left = types_of(&join.left)
        && common_types(join, &left) != left
    {
        let construct = "EXCEPT or INTERSECT of different types in this place";
        return Err(unsupported(construct, "cast both sides to one type"));
    }
    if let LogicalPlan::Union(union) = &plan {
        let has_number =
            |at| (union.inputs.iter()).any(|it| it.schema().field(at).data_type().is_numeric());
        let mut columns = 0..union.schema.fields().len();
        if columns.any(|at| has_number(at) && has_unquoted_text(&plan, at)) {
            return Err(text_beside_number("UNION"));
        }
    }
    count_copies(plan, names)
}

pub(super) fn text_beside_number(place: &str) -> DataFusionError {
    unsupported(
        format_args!("a text beside a number in {place}"),
        "cast the text to a number, or the number to TEXT",
    )
}

/// Whether a column has any text but quoted literals, and the numbers that a union has made texts of.
fn has_unquoted_text(rows: &LogicalPlan, at: usize) -> bool {
    match rows {
        LogicalPlan::Union(_)
        | LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::SubqueryAlias(_) => rows.inputs().iter().any(|it| has_unquoted_text(it, at)),
        _ if !rows.schema().field(at).data_type().is_string() => false,
        LogicalPlan::Projection(it) => {
            let value = match it.expr[at].clone().unalias_nested().data {
                Expr::ScalarFunction(mut call) if call.name() == "arrow_cast" => {
                    call.args.remove(0)
                }
                other => other,
            };
            match value
                .try_as_col()
                .and_then(|own| it.input.schema().maybe_index_of_column(own))
            {
                Some(at) => has_unquoted_text(&it.input, at),
                None => text_of(&value).is_none(),
            }
        }
        _ => !is_quoted(rows, at),
    }
}

/// A union or a `CASE` has its true type only once it is coerced.
pub(super) fn types_of(plan: &LogicalPlan) -> Vec<DataType> {
    let typed = (plan.clone().transform_up_with_subqueries(before_coercion))
        .and_then(|it| TypeCoercion::new().analyze(it.data, &ConfigOptions::default()));
    let fields = typed.as_ref().unwrap_or(plan).schema().fields();
    fields.iter().map(|it| it.data_type().clone()).collect()
}

/// The SQL planner makes such joins only for set operations.
pub(super) fn as_set_operation(plan: &LogicalPlan) -> Option<&Join> {
    match plan {
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNull
                && matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti) =>
        {
            Some(join)
        }
        _ => None,
    }
}

/// The `left` side's types, but for those that the right has a wider kind of.
pub(super) fn common_types(join: &Join, left: &[DataType]) -> Vec<DataType> {
    let common = |(at, (one, other)): (usize, (&DataType, DataType))| {
        let common = match other {
            _ if !is_quoted(&join.left, at) => wider(one, &other),
            // A quoted literal is read as the other side's type. Any other text stays a text.
            DataType::Decimal128(..) => Some(DataType::Decimal128(38, 10)),
            DataType::Date32 | DataType::Timestamp(..) => Some(other),
            _ => Some(other).filter(DataType::is_numeric),
        };
        common.unwrap_or_else(|| one.clone())
    };
    let pairs = left.iter().zip(types_of(&join.right));
    pairs.enumerate().map(common).collect()
}

fn is_quoted(side: &LogicalPlan, at: usize) -> bool {
    match side {
        LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::SubqueryAlias(_) => is_quoted(side.inputs()[0], at),
        LogicalPlan::Projection(it) => match it.expr[at].clone().unalias_nested().data {
            Expr::Column(column) => (it.input.schema().maybe_index_of_column(&column))
                .is_some_and(|at| is_quoted(&it.input, at)),
            other => text_of(&other).is_some(),
        },
        _ => false,
    }
}

fn wider(one: &DataType, other: &DataType) -> Option<DataType> {
    use DataType::{Date32, Date64, Float32, Float64, List, Null, Timestamp};
    match (one, other) {
        (Null, _) | (Float32, Float64) | (Date32 | Date64, Timestamp(..)) => Some(other.clone()),
        (Timestamp(unit, None), Timestamp(_, zone)) => Some(Timestamp(*unit, zone.clone())),
        (List(one), List(other)) => {
            wider(one.data_type(), other.data_type()).map(|it| DataType::new_list(it, true))
        }
        _ if other.is_floating() && (one.is_integer() || one.is_decimal()) => Some(other.clone()),
        // Two integers must not become a decimal, as `BIGINT` does beside its unsigned kind.
        _ if one.is_integer() => {
            type_union_coercion(one, other).filter(|it| other.is_decimal() || it.is_integer())
        }
        _ => None,
    }
}

fn count_copies(plan: LogicalPlan, names: &AliasGenerator) -> Result<Transformed<LogicalPlan>> {
    // Without ALL, the left is distinct.
    let is_all = |it: &&Join| !matches!(*it.left, LogicalPlan::Distinct(Distinct::All(_)));
    let Some(join) = as_set_operation(&plan).filter(is_all) else {
        return Ok(Transformed::no(plan));
    };
    let numbered = |side: &Arc<LogicalPlan>| -> Result<_> {
        let name = names.next("__copy");
        let number = row_number()
            .partition_by(columns_of(side))
            .build()?
            .alias(&name);
        let side = LogicalPlanBuilder::from(side.clone())
            .window([number])?
            .build()?;
        Ok((Arc::new(side), ident(name)))
    };
    let ((left, left_number), (right, right_number)) =
        (numbered(&join.left)?, numbered(&join.right)?);
    let on: Vec<(Expr, Expr)> = join
        .on
        .iter()
        .cloned()
        .chain([(left_number, right_number)])
        .collect();
    let counting = Join::try_new(
        left,
        right,
        on,
        None,
        join.join_type,
        join.join_constraint,
        join.null_equality,
        false,
    )?;
    let rows = LogicalPlanBuilder::from(LogicalPlan::Join(counting)).project(columns_of(&plan))?;
    Ok(Transformed::yes(rows.build()?))
}
