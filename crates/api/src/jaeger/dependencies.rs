//! Which services call which.

use arrow::{array::AsArray, datatypes::Int64Type};
use axum::extract::{RawQuery, State};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::TimeRange;
use stratum_query::{SqlRequest, TIMEOUT_DEFAULT, Table};

use super::{
    parameters::Parameters,
    reply::{Envelope, JaegerResult, respond},
};
use crate::{Node, Queries, access::Caller};

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct Dependency<'t> {
    parent: &'t str,
    child: &'t str,
    call_count: i64,
}

pub async fn dependencies(
    State(node): State<Node>,
    Caller(tenant): Caller,
    RawQuery(text): RawQuery,
) -> JaegerResult {
    let parameters = Parameters::parse(text.as_deref());
    let catalog = node.catalog()?.clone();
    let query = async move |queries: Queries| {
        let sql = sql(parameters.dependency_range(|| Ok(catalog.clock()?.now))?);
        let request = SqlRequest {
            sql,
            timeout: TIMEOUT_DEFAULT,
            allow_partial: false,
            snapshot: None,
        };
        let answer = queries.engine.sql(&tenant, request).await?;
        let is_wanted = |one: &Dependency| {
            parameters
                .get("service")
                .is_none_or(|name| [one.parent, one.child].contains(&name))
        };
        respond(
            &queries,
            &answer,
            &Envelope::new(rows(&answer.value).filter(is_wanted).collect::<Vec<_>>(), 0),
        )
    };
    Ok(node.query(query).await?)
}

fn sql(TimeRange { min, max }: TimeRange) -> String {
    let spans =
        format!("spans WHERE time BETWEEN to_timestamp_nanos({min}) AND to_timestamp_nanos({max})");
    format!(
        "SELECT parent.service, child.service, count(*)
         FROM (SELECT DISTINCT trace_id, span_id, service FROM {spans}) parent
         JOIN (SELECT trace_id, parent_span_id, service FROM {spans}) child
           ON child.trace_id = parent.trace_id AND child.parent_span_id = parent.span_id
         GROUP BY 1, 2 ORDER BY 1, 2"
    )
}

fn rows(table: &Table) -> impl Iterator<Item = Dependency<'_>> {
    table.batches.iter().flat_map(|batch| {
        let [parents, children] = [0, 1].map(|column| batch.column(column).as_string_view());
        let counts = batch
            .column(2)
            .as_primitive::<Int64Type>()
            .values()
            .iter()
            .enumerate();
        counts.map(|(row, &call_count)| Dependency {
            parent: parents.value(row),
            child: children.value(row),
            call_count,
        })
    })
}
