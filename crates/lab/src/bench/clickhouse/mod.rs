//! How ClickHouse is asked, for comparison. `server/` runs it; records reach it through [`export`],
//! and questions as [`sql`]. It does not say what a query read from the bucket, so its replies
//! claim nothing.

mod export;
mod native;
mod sql;

use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

pub use export::transcode;
pub use sql::phrase;

use super::answer::{Answer, QueryReply, Row, Trace};
use super::question::Question;
use super::table;
use crate::client::Client;

/// A row of [`sql::spans_of`].
type Span = (
    String,
    String,
    String,
    i64,
    i64,
    String,
    String,
    String,
    IgnoredAny,
);

pub async fn ask(node: &Client, question: &Question, timeout: Duration) -> Result<QueryReply> {
    let sql = phrase(question);
    let answer = match question {
        Question::Trace { .. } => read_traces(query(node, &sql, timeout).await?)?,
        Question::TraceSearch { .. } => {
            let ids = query::<[String; 1]>(node, &sql, timeout).await?.concat();
            read_traces(if ids.is_empty() {
                Vec::new()
            } else {
                query(node, &sql::spans_of(&ids), timeout).await?
            })?
        }
        _ => table::read(question, &query(node, &sql, timeout).await?)?,
    };
    Ok(QueryReply::new(answer, false, 0, 0))
}

async fn query<T: DeserializeOwned>(node: &Client, sql: &str, timeout: Duration) -> Result<Vec<T>> {
    #[derive(Deserialize)]
    struct Rows<T> {
        data: Vec<T>,
    }
    let sql = format!(
        "{sql} SETTINGS max_execution_time = {}",
        timeout.as_secs_f64()
    );
    let response = node.post("/sql").body(sql).send().await?;
    ensure!(response.status().is_success(), "{}", response.text().await?);
    Ok(response.json::<Rows<T>>().await?.data)
}

fn read_traces(spans: Vec<Span>) -> Result<Answer> {
    let read = |(trace, id, parent, start_us, duration_ns, service, name, status, _): Span| {
        let ids = [
            u64::from_str_radix(&id, 16)?,
            if parent.is_empty() {
                0
            } else {
                u64::from_str_radix(&parent, 16)?
            },
        ];
        let row = Row::span(
            start_us,
            duration_ns / 1_000,
            ids,
            [&service, &name],
            status == "Error",
        );
        anyhow::Ok((u128::from_str_radix(&trace, 16)?, row))
    };
    let by_trace = spans
        .into_iter()
        .map(read)
        .process_results(|spans| spans.into_group_map())?;
    Ok(Answer::Traces(
        by_trace
            .into_iter()
            .map(|(id, spans)| Trace { id, spans })
            .collect(),
    ))
}
