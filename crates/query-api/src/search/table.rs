//! `/table`: the groups of a query with `stats`, or else its first rows, in SQL's form.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, Float64Array, Int64Array, RecordBatch, UInt64Array, UnionArray,
    },
    compute::take_record_batch,
    datatypes::{DataType, Field, Float64Type, Int64Type},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use stratum_http::failure::Failure;
use stratum_plan::Scalar;
use stratum_query::{Interrupt, SCAN_ADVICE, SUM_OVERFLOW, evaluate_alone, passing};
use stratum_query_http::reply_budget::JsonReply;
use stratum_search::{Cell, GROUPS_MAX, Order, Role, Search, Stats, TIME_STEPS_MAX};

use super::{
    context::{Route, SearchContext, cast_to, on_own_thread, unreadable},
    rows::{read_page, shown},
};
use crate::sql::{Rows, Unit, type_name};

/// Only such steps are left to the scan. Any others need all the groups in memory.
const FEWER_GROUPS: &str = "group by less, or put `| sort -count | limit 100` straight after `stats count() …`. Sorting by anything but counts needs all the groups";

#[derive(Clone, Deserialize, JsonSchema)]
pub struct TableRequest {
    /// Of rows, for a query with neither `stats` nor `limit`. The default is 1,000.
    limit: Option<usize>,
}

#[derive(Serialize, JsonSchema)]
pub struct TableReply<'t> {
    /// The groups, then the measures.
    columns: Vec<&'t str>,
    types: Vec<&'static str>,
    #[schemars(with = "Vec<Vec<Value>>")]
    rows: Rows<'t>,
    /// How many of the columns are groups. Null without `stats`.
    groups: Option<usize>,
    /// What each column is. Null without `stats`.
    roles: Option<Vec<Role>>,
    units: Vec<Option<Unit>>,
    /// For each measure of a field's numbers or durations: how many of these groups' values it left
    /// out, since they are neither, or of the rarer of the two kinds. Null for any other column.
    skipped: Vec<Option<i64>>,
    /// Of the column whose role is `time`. Steps start at its multiples.
    step_ms: Option<f64>,
    /// No step has dropped a group, so one that is not listed has no rows.
    all_groups: bool,
    /// Further rows match. Never with `stats`.
    more: bool,
}

impl Route for TableRequest {
    type Reply = TableReply<'static>;
    const PATH: &str = "/api/v1/search/table";
    const SUMMARY: &str = "The result of a query's steps, as a table";
    const EXAMPLE: &str = r#"{"query": "| stats count() by service | sort -count | limit 10"}"#;

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        let (table, mut skipped, more) = match context.search.stats().cloned() {
            Some(stats) => {
                let (table, skipped) = groups(&mut context, stats).await?;
                (table, skipped, false)
            }
            None => {
                let (rows, next) =
                    read_page(&mut context, None, Order::Newest, self.limit, 1000).await?;
                (rows, Vec::new(), next.is_some())
            }
        };
        skipped.resize(table.num_columns(), None);
        let stats = context.search.stats().cloned();
        let fields = table.schema_ref().fields();
        let units = match &stats {
            Some(stats) => (stats.durations())
                .map(|it| it.then_some(Unit::Ns))
                .collect(),
            None => vec![None; fields.len()],
        };
        let step = (stats.as_ref()).and_then(|it| it.step(context.steps(TIME_STEPS_MAX)));
        context.respond(TableReply {
            columns: fields.iter().map(|field| field.name().as_str()).collect(),
            types: fields
                .iter()
                .map(|field| match field.data_type() {
                    DataType::Union(..) => "decimal",
                    other => type_name(other),
                })
                .collect(),
            rows: Rows(std::slice::from_ref(&table)),
            groups: stats.as_ref().map(Stats::group_columns),
            roles: stats.as_ref().map(Stats::roles),
            units,
            skipped,
            step_ms: step.map(|nanos| nanos as f64 / 1e6),
            all_groups: stats.is_some_and(|it| it.keeps_every_group(table.num_rows())),
            more,
        })
    }
}

/// As [`scan_groups`], with every measure worked out, and the step as it was run in the end.
pub(super) async fn measured(
    context: &mut SearchContext,
    mut stats: Stats,
) -> Result<(Stats, RecordBatch, Vec<ArrayRef>), Failure> {
    let (mut table, mut columns) = scan_groups(context, &stats).await?;
    let is_final = !context.is_preview();
    if is_final && let Some(again) = with_durations(context, &stats, &columns).await? {
        (table, columns) = scan_groups(context, &again).await?;
        stats = again;
    }
    // Few measures are too large for a float, so only those cost a second scan.
    let again = stats.with_integers(&all_cells(&columns));
    if let Some(mut again) = again.filter(|_| is_final) {
        (table, columns) = scan_integers(context, &mut again).await?;
        stats = again;
        let exact = stats.exact_columns(&all_cells(&columns));
        replace(exact, &mut table, &mut columns)?;
    }
    let counted = scan_conditions(context, &stats).await?;
    let counted = Vec::from_iter(counted.iter().map(|it| all_cells(it)));
    let computed = stats.computed_columns(&all_cells(&columns), &counted);
    replace(computed, &mut table, &mut columns)?;
    context.search.replace_stats(stats.clone());
    Ok((stats, table, columns))
}

/// With what each column skipped.
async fn groups(
    context: &mut SearchContext,
    stats: Stats,
) -> Result<(RecordBatch, Vec<Option<i64>>), Failure> {
    let (stats, table, columns) = measured(context, stats).await?;
    let is_final = !context.is_preview();
    // Its filters may search long texts with slow patterns.
    let (steps, until) = (stats.clone(), Interrupt::at(context.deadline));
    let finish = move || -> Result<_, Failure> {
        let tests = steps.text_tests().iter();
        let verdicts = tests.map(|(column, test)| passing(test, &columns[*column], &until));
        let verdicts = verdicts.collect::<Result<Vec<_>, _>>()?;
        if is_final {
            steps.check_lists(&verdicts)?;
        }
        let rows = kept_groups(&steps, &columns, &verdicts, &until)?;
        Ok((steps.skipped(&all_cells(&columns), &rows), rows))
    };
    let (skipped, rows) = on_own_thread(finish).await??;
    let rows = UInt64Array::from_iter_values(rows.into_iter().map(|row| row as u64));
    let table = take_record_batch(&table, &rows).map_err(unreadable)?;
    Ok((shown(&table, stats.columns())?, skipped))
}

/// What [`Stats::finish`] gives, once the forms that it sorts by are evaluated.
pub(super) fn kept_groups(
    stats: &Stats,
    columns: &[ArrayRef],
    verdicts: &[Vec<bool>],
    until: &Interrupt,
) -> Result<Vec<usize>, Failure> {
    let of_key = |(column, forms): (usize, Vec<Scalar>)| {
        let values = |form| match evaluate_alone(form, &columns[column], until)? {
            truths if truths.as_boolean_opt().is_some() => cast_to(&truths, DataType::Int64),
            others => Ok(others),
        };
        Ok((
            column,
            forms.iter().map(values).collect::<Result<_, Failure>>()?,
        ))
    };
    let forms = stats.sorted_forms().into_iter().map(of_key);
    let forms: Vec<(_, Vec<_>)> = forms.collect::<Result<_, Failure>>()?;
    let forms = forms.iter().map(|(column, all)| (*column, all_cells(all)));
    Ok(stats.finish(&all_cells(columns), verdicts, &forms.collect()))
}

/// The step for a second scan, if a measure is to take durations. `columns` are those of the first.
async fn with_durations(
    context: &mut SearchContext,
    stats: &Stats,
    columns: &[ArrayRef],
) -> Result<Option<Stats>, Failure> {
    let mut totals = None;
    if stats.needs_totals(columns[0].len()) {
        let (times, asked) = (context.times, stats.clone());
        let request = move |it: &Search| it.totals(&asked, times);
        totals = Some(context.scan_matches(request).await?);
    }
    let totals = totals.as_ref().map(|it| all_cells(it.columns()));
    Ok(stats.with_durations(&all_cells(columns), totals.as_deref())?)
}

/// Puts other values in some columns of what [`scan_groups`] gave.
fn replace(
    others: Vec<(usize, Vec<Cell>)>,
    table: &mut RecordBatch,
    columns: &mut [ArrayRef],
) -> Result<(), Failure> {
    let mut shown = table.columns().to_vec();
    for (place, cells) in others {
        shown[place] = numbers(&cells)?;
        columns[place] = shown[place].clone();
    }
    let named = shown.into_iter().enumerate();
    let named = named.map(|(place, column)| (place.to_string(), column, true));
    *table = RecordBatch::try_from_iter_with_nullable(named).map_err(unreadable)?;
    Ok(())
}

/// The columns of the counts for each `count_if`. A preview has none: they are scanned last.
async fn scan_conditions(
    context: &mut SearchContext,
    stats: &Stats,
) -> Result<Vec<Vec<ArrayRef>>, Failure> {
    let (times, steps) = (context.times, context.steps(TIME_STEPS_MAX));
    let conditions = stats.conditions().iter().filter(|_| !context.is_preview());
    let requests = conditions.map(|condition| {
        let (stats, condition) = (stats.clone(), condition.clone());
        move |it: &Search| it.groups_passing(&stats, times, steps, &condition)
    });
    let requests = Vec::from_iter(requests);
    let tables = context.scan_all_matches(requests).await?;
    tables.iter().map(with_integer_times).collect()
}

/// As [`scan_groups`], but a sum whose integers overflow is left to floats. The first scan cannot tell
/// of that if a limit dropped the group, or if other numbers cancel the integers.
async fn scan_integers(
    context: &mut SearchContext,
    stats: &mut Stats,
) -> Result<(RecordBatch, Vec<ArrayRef>), Failure> {
    let is_overflow = |it: &Failure| it.message.contains(SUM_OVERFLOW);
    match scan_groups(context, stats).await {
        Err(failure) if is_overflow(&failure) => {}
        outcome => return outcome,
    }
    for (column, alone) in stats.sums_alone() {
        match scan_groups(context, &alone).await {
            Err(failure) if is_overflow(&failure) => stats.keep_rounded(column),
            outcome => drop(outcome?),
        }
    }
    scan_groups(context, stats).await
}

/// The scan's answer, and its columns again with times as integers.
async fn scan_groups(
    context: &mut SearchContext,
    stats: &Stats,
) -> Result<(RecordBatch, Vec<ArrayRef>), Failure> {
    let (times, steps, asked) = (context.times, context.steps(TIME_STEPS_MAX), stats.clone());
    let table = context
        .scan_matches(move |it| it.groups(&asked, times, steps))
        .await
        .map_err(|failure| Failure {
            message: failure.message.replace(SCAN_ADVICE, FEWER_GROUPS),
            ..failure
        })?;
    if table.num_rows() > GROUPS_MAX {
        return Err(Failure::invalid(format!(
            "there are over {GROUPS_MAX} groups: {FEWER_GROUPS}"
        )));
    }
    let columns = with_integer_times(&table)?;
    Ok((table, columns))
}

fn with_integer_times(table: &RecordBatch) -> Result<Vec<ArrayRef>, Failure> {
    let plain = |column: &ArrayRef| match column.data_type().is_temporal() {
        true => cast_to(column, DataType::Int64),
        false => Ok(column.clone()),
    };
    table.columns().iter().map(plain).collect()
}

/// A column of integers, or else one in which each cell is an integer or a float.
fn numbers(cells: &[Cell]) -> Result<ArrayRef, Failure> {
    let integers = Int64Array::from_iter(cells.iter().map(|cell| match *cell {
        Cell::Integer(integer) => Some(integer),
        _ => None,
    }));
    let floats = Float64Array::from_iter(cells.iter().map(|cell| match *cell {
        Cell::Float(float) => Some(float),
        _ => None,
    }));
    if floats.null_count() == floats.len() {
        return Ok(Arc::new(integers));
    }
    let kinds = (0..floats.len()).map(|row| i8::from(floats.is_valid(row)));
    let kinds = kinds.collect();
    let parts: Vec<ArrayRef> = vec![Arc::new(integers), Arc::new(floats)];
    let field = |it: &ArrayRef| {
        Arc::new(Field::new(
            type_name(it.data_type()),
            it.data_type().clone(),
            true,
        ))
    };
    let fields = (0..).zip(parts.iter().map(field)).collect();
    let mixed = UnionArray::try_new(fields, kinds, None, parts);
    Ok(Arc::new(mixed.map_err(unreadable)?))
}

pub(super) fn all_cells(columns: &[ArrayRef]) -> Vec<Vec<Cell<'_>>> {
    columns.iter().map(cells).collect()
}

fn cells(column: &ArrayRef) -> Vec<Cell<'_>> {
    fn each<'a, T>(
        values: impl IntoIterator<Item = Option<T>>,
        cell: fn(T) -> Cell<'a>,
    ) -> Vec<Cell<'a>> {
        values
            .into_iter()
            .map(|value| value.map_or(Cell::Null, cell))
            .collect()
    }
    match column.data_type() {
        DataType::Int64 => each(column.as_primitive::<Int64Type>(), Cell::Integer),
        DataType::Float64 => each(column.as_primitive::<Float64Type>(), Cell::Float),
        DataType::Union(..) => {
            let [integers, floats] = [0, 1].map(|it| cells(column.as_union().child(it)));
            let either = |(integer, float)| if float == Cell::Null { integer } else { float };
            integers.into_iter().zip(floats).map(either).collect()
        }
        _ => each(column.as_string_view(), Cell::Text),
    }
}
