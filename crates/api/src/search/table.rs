//! `/table`: the groups of a query with `stats`, or else its first rows, in SQL's form.

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, UInt64Array},
    compute::take_record_batch,
    datatypes::{DataType, Float64Type, Int64Type},
};
use axum::{extract::State, response::Response};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stratum_search::{Cell, GROUPS_MAX, Order, Stats};

use super::{
    context::{Particulars, SearchContext, about, cast_to, handle, unreadable},
    rows::{read_page, shown},
};
use crate::{
    Node,
    access::Caller,
    failure::Failure,
    openapi::Operation,
    progressive::QueryBody,
    sql::{Rows, type_name},
};

#[derive(Deserialize, JsonSchema)]
struct TableRequest {
    /// Of rows, for a query with neither `stats` nor `limit`. The default is 1,000.
    limit: Option<usize>,
}

impl Particulars for TableRequest {}

#[derive(Serialize, JsonSchema)]
struct TableReply<'t> {
    /// The groups, then the measures.
    columns: Vec<&'t str>,
    types: Vec<&'static str>,
    #[schemars(with = "Vec<Vec<Value>>")]
    rows: Rows<'t>,
    /// How many of the columns are groups. Null without `stats`.
    groups: Option<usize>,
    /// Further rows match. Never with `stats`.
    more: bool,
}

pub fn about_table(it: &mut Operation) {
    let example = json!({ "query": "| stats count() by service | sort -count | limit 10" });
    about::<TableRequest, TableReply>(it, "The result of a query's steps, as a table", example);
}

pub async fn table(
    State(node): State<Node>,
    Caller(tenant): Caller,
    body: QueryBody,
) -> Result<Response, Failure> {
    handle(
        node,
        tenant,
        body,
        async |mut context: SearchContext, request: TableRequest| {
            let stats = context.search.stats().cloned();
            let (table, more) = match &stats {
                Some(stats) => (groups(&mut context, stats).await?, false),
                None => {
                    let (rows, next) =
                        read_page(&mut context, None, Order::Newest, request.limit, 1000).await?;
                    (rows, next.is_some())
                }
            };
            let fields = table.schema_ref().fields();
            context.respond(TableReply {
                columns: fields.iter().map(|field| field.name().as_str()).collect(),
                types: fields
                    .iter()
                    .map(|field| type_name(field.data_type()))
                    .collect(),
                rows: Rows(std::slice::from_ref(&table)),
                groups: stats.as_ref().map(Stats::group_columns),
                more,
            })
        },
    )
    .await
}

async fn groups(context: &mut SearchContext, stats: &Stats) -> Result<RecordBatch, Failure> {
    let request = context.search.groups(stats, context.times, context.now);
    let table = context.scan(request).await?;
    if table.num_rows() > GROUPS_MAX {
        return Err(Failure::invalid(format!(
            "there are over {GROUPS_MAX} groups: group by less, or go on with `| sort -count | limit 100`"
        )));
    }
    let plain = |column: &ArrayRef| match column.data_type().is_temporal() {
        true => cast_to(column, DataType::Int64),
        false => Ok(column.clone()),
    };
    let columns = table
        .columns()
        .iter()
        .map(plain)
        .collect::<Result<Vec<_>, _>>()?;
    let rows = stats.finish(&columns.iter().map(cells).collect::<Vec<_>>());
    let rows = UInt64Array::from_iter_values(rows.into_iter().map(|row| row as u64));
    shown(
        &take_record_batch(&table, &rows).map_err(unreadable)?,
        stats.columns(),
    )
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
        _ => each(column.as_string_view(), Cell::Text),
    }
}
