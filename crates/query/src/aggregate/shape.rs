//! What an aggregation asks, in terms of a table's columns, and whether counts of rows can answer
//! it.

use std::hash::Hash;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, execution_props::ExecutionProps, expr::AggregateFunction},
};
use itertools::Itertools;
use stratum_format::{Column, Counts, Fixed, Grain};
use stratum_model::{Nanos, Signal};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    error::Result,
    scan::{Filter, Formula},
    table::{column_of, text_of},
};

pub(crate) struct Shape {
    /// The same for any two queries that make the same of the same rows, whatever their time
    /// bounds.
    pub(super) fingerprint: u128,
    pub(super) countable: Option<Countable>,
}

/// An aggregation that can take equal rows together, knowing only how many they are.
pub(super) struct Countable {
    /// The coarsest that tells times apart as finely as the query does. `None` if rollups lack a
    /// column that it needs.
    pub grain: Option<Grain>,
    /// Those that its keys and measures read.
    pub columns: Vec<Column>,
    pub keys: Vec<Formula>,
    pub measures: Vec<Measure>,
}

pub(super) struct Measure {
    pub function: Function,
    pub argument: Formula,
    pub filter: Option<Formula>,
}

#[derive(Clone, Copy)]
pub(super) enum Function {
    Count,
    Sum,
    /// `min` or `max`, to which it does not matter how many rows have a value.
    Extreme,
}

impl Shape {
    pub fn new(
        filter: &Filter,
        keys: &[Expr],
        calls: &[AggregateFunction],
        props: &ExecutionProps,
    ) -> Result<Self> {
        // The hash tells apart literals that print alike, and the print those that hash alike.
        let plan = (filter.signal, &filter.exprs, keys, calls);
        let mut hasher = Xxh3::new();
        (plan, format!("{plan:?}")).hash(&mut hasher);
        // Neither shows the type of a list that is NULL or empty.
        for expr in parts(filter, keys, calls) {
            expr.apply(|node| {
                node.as_literal()
                    .map(ScalarValue::data_type)
                    .hash(&mut hasher);
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        Ok(Self {
            fingerprint: hasher.digest128(),
            countable: Countable::new(filter, keys, calls, props)?,
        })
    }
}

fn parts<'a>(
    filter: &'a Filter,
    keys: &'a [Expr],
    calls: &'a [AggregateFunction],
) -> impl Iterator<Item = &'a Expr> {
    let of_calls = calls
        .iter()
        .flat_map(|call| call.params.args.iter().chain(call.params.filter.as_deref()));
    filter.exprs.iter().chain(keys).chain(of_calls)
}

impl Countable {
    fn new(
        filter: &Filter,
        keys: &[Expr],
        calls: &[AggregateFunction],
        props: &ExecutionProps,
    ) -> Result<Option<Self>> {
        let signal = filter.signal;
        let mut exprs = parts(filter, keys, calls);
        let grain = exprs.try_fold(Grain::Hour, |grain, expr| {
            Some(grain.min(grain_of(signal, expr)?))
        });
        let functions: Option<Vec<_>> = calls.iter().map(function_of).collect();
        let Some(functions) = functions else {
            return Ok(None);
        };

        let formula = |expr| Formula::new(signal, expr, props);
        let mut measures = Vec::new();
        for (call, function) in calls.iter().zip(functions) {
            let filter = call.params.filter.as_deref().map(formula).transpose()?;
            measures.push(Measure {
                function,
                argument: formula(&call.params.args[0])?,
                filter,
            });
        }
        let keys: Vec<_> = keys.iter().map(formula).collect::<Result<_>>()?;
        let formulas = measures
            .iter()
            .flat_map(|measure| measure.filter.iter().chain([&measure.argument]))
            .chain(&keys);
        let columns = formulas
            .flat_map(|formula| formula.columns.iter().cloned())
            .unique()
            .collect();
        Ok(Some(Self {
            grain,
            columns,
            keys,
            measures,
        }))
    }
}

fn function_of(call: &AggregateFunction) -> Option<Function> {
    let function = match call.func.name() {
        "count" => Function::Count,
        "sum" => Function::Sum,
        "min" | "max" => Function::Extreme,
        _ => return None,
    };
    (!call.params.distinct && call.params.args.len() == 1).then_some(function)
}

/// The coarsest grain whose periods `expr` cannot tell the inside of. `None` if it needs a column
/// that rollups lack.
fn grain_of(signal: Signal, expr: &Expr) -> Option<Grain> {
    let mut grain = Some(Grain::Hour);
    let _ = expr.apply(|node| {
        let needs = match (binning(signal, node), column_of(signal, node)) {
            (Some(period), _) => Grain::ALL
                .into_iter()
                .rev()
                .find(|grain| period % grain.length() == 0),
            (_, Some(Column::Fixed(Fixed::Time))) => Some(Grain::Exact),
            (_, Some(Column::Fixed(column))) if Counts::DIMENSIONS.contains(&column) => {
                Some(Grain::Hour)
            }
            (_, Some(_)) => None,
            (None, None) => return Ok(TreeNodeRecursion::Continue),
        };
        grain = grain.min(needs);
        Ok(TreeNodeRecursion::Jump)
    });
    grain
}

/// If `expr` only says which bin `time` is in: a length of which every bin's start is a multiple.
fn binning(signal: Signal, expr: &Expr) -> Option<Nanos> {
    let is_time = |expr: &Expr| {
        let uncast = match expr {
            Expr::Cast(cast) if is_in_utc(cast.field.data_type()) => &cast.expr,
            other => other,
        };
        column_of(signal, uncast) == Some(Column::Fixed(Fixed::Time))
    };
    let (name, args) = match expr {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 => {
            return is_time(&cast.expr).then_some(Grain::Hour.length());
        }
        Expr::ScalarFunction(call) => (call.name(), &call.args[..]),
        _ => return None,
    };
    match (name, args) {
        ("date_bin", [stride, time, origin @ ..]) if is_time(time) => {
            // Days and months are whole hours.
            let ScalarValue::IntervalMonthDayNano(Some(stride)) = stride.as_literal()? else {
                return None;
            };
            let origin = match origin.first().map(Expr::as_literal) {
                None => 0,
                Some(Some(ScalarValue::TimestampNanosecond(Some(origin), _))) => *origin,
                Some(_) => return None,
            };
            let divides = |length: &Nanos| stride.nanoseconds % length == 0 && origin % length == 0;
            Grain::ALL.map(Grain::length).into_iter().rfind(divides)
        }
        ("date_trunc" | "date_part", [unit, time]) if is_time(time) => {
            match &*text_of(unit)?.to_ascii_lowercase() {
                "second" if name == "date_trunc" => Some(Grain::Second.length()),
                "minute" => Some(Grain::Minute.length()),
                "hour" | "day" | "dow" | "week" | "month" | "quarter" | "year" => {
                    Some(Grain::Hour.length())
                }
                _ => None,
            }
        }
        _ => None,
    }
}

/// Some time zones are half an hour off, so their days are not whole hours of ours.
fn is_in_utc(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Nanosecond, zone) if matches!(zone.as_deref(), None | Some("UTC" | "+00:00")))
}
