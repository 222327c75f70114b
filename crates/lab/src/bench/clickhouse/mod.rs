//! How ClickHouse is asked, for comparison. `server/` runs it; records reach it through [`export`],
//! and questions as [`sql`], on [`rollups`] where those can answer. It does not say what a query
//! read from the bucket, so its replies claim nothing.

mod export;
mod native;
mod rollups;
mod sql;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

pub use export::transcode;
pub use sql::phrase;

use super::answer::{Answer, QueryReply, Row, Trace};
use super::group::Group;
use super::question::{Condition, Order, Question, Window};
use super::search::{BUCKETS, Basis, Search};
use super::table;
use crate::client::Client;
use crate::kestrel;
use rollups::{GRAINS, Partial};

const SECOND: i64 = 1_000_000_000;
/// A histogram's step is the longest of these, in seconds, that gives enough bars.
const STEPS: [i64; 8] = [10, 20, 60, 120, 300, 600, 1_800, 3_600];
/// The newest rows are first looked for here, which is quicker than asking a rollup where they are.
const NEWEST_WITHIN_SECONDS: i64 = 60;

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
    let Question::Search(search) = question else {
        return Ok(QueryReply::new(
            answer(node, question, timeout).await?,
            false,
            0,
            0,
        ));
    };
    let (question, step_seconds) = question_of(search);
    let patience = search.give_up_after.unwrap_or(timeout);
    let answer = match answer(node, &question, patience).await {
        Err(error) if patience < timeout && error.to_string().contains("TIMEOUT_EXCEEDED") => {
            return Ok(QueryReply::new(Answer::Unfinished, false, 0, 0));
        }
        answer => answer?,
    };
    Ok(QueryReply {
        basis: Some(Basis {
            window: search.window_at(kestrel::now()),
            snapshot: 0,
            step_ms: step_seconds * 1_000,
        }),
        first_answer: Some(Instant::now()),
        ..QueryReply::new(answer, false, 0, 0)
    })
}

/// False for a count, a percentile or a page of rows whose filter no rollup has the columns for.
pub fn is_foreseen(question: &Question) -> bool {
    match question {
        Question::Search(search) => is_foreseen(&question_of(search).0),
        Question::Totals { filter, by, .. } => {
            rollups::partials(filter, by, Partial::Count).is_some()
        }
        Question::Latency { filter, by } => {
            rollups::partials(filter, &[*by], Partial::Digest).is_some()
        }
        Question::Lines { filter, .. } => {
            matches!(filter.conditions[..], [Condition::Id(..)])
                || sql::is_of_notable_spans(filter)
                || counts_by_slot(question).is_some()
        }
        _ => true,
    }
}

/// With a histogram's step, in seconds. No row is from the future, so a range that ends now may end
/// with a whole slot.
fn question_of(search: &Search) -> (Question, i64) {
    let (mut window, slot) = (search.window.clone(), GRAINS[1] * SECOND);
    let has_enough = |step: &i64| (window.end - window.start) / SECOND / step >= BUCKETS / 3;
    let step = STEPS.into_iter().rfind(has_enough).unwrap_or(STEPS[0]);
    if search.ends_now {
        window.end = (window.end / slot + 2) * slot;
    }
    (search.question(window, step * 1_000), step)
}

async fn answer(node: &Client, question: &Question, timeout: Duration) -> Result<Answer> {
    let started = Instant::now();
    let left = || timeout.saturating_sub(started.elapsed());
    if let Some((likelier, limit)) = likelier_place(question) {
        let rows = query(node, &phrase(&likelier), left()).await?;
        if rows.len() == limit {
            return table::read(question, &rows);
        }
    }
    let mut question = question.clone();
    if let Some(counts) = counts_by_slot(&question)
        && let Question::Lines { filter, limit, .. } = &mut question
        && let Some(window) = &mut filter.window
    {
        let Some(needed) = slots_needed(query(node, &counts, left()).await?, *limit) else {
            return Ok(Answer::Lines(Vec::new()));
        };
        *window = window.start.max(needed.start)..window.end.min(needed.end);
    }
    let (question, timeout) = (&question, left());
    let sql = phrase(question);
    Ok(match question {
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
    })
}

/// A cheaper question that has the same answer if it fills its page, and that page's length.
fn likelier_place(question: &Question) -> Option<(Question, usize)> {
    let mut likelier = question.clone();
    let limit = match &mut likelier {
        Question::Slowest { filter, limit } if !sql::is_of_notable_spans(filter) => {
            let nanos = sql::NOTABLE_NANOS;
            filter.conditions.push(Condition::LastsAtLeast { nanos });
            *limit
        }
        Question::Lines {
            filter,
            order: Order::NewestFirst,
            limit,
        } if !matches!(filter.conditions[..], [Condition::Id(..)]) => {
            let window = filter.window.as_mut()?;
            let start = window.end.min(kestrel::now()) - NEWEST_WITHIN_SECONDS * SECOND;
            window.start = window.start.max(start);
            *limit
        }
        _ => return None,
    };
    Some((likelier, limit))
}

/// For the newest rows, SQL for the start and the count of each slot that has any, newest first, if
/// a rollup can tell.
fn counts_by_slot(question: &Question) -> Option<String> {
    let Question::Lines {
        filter,
        order: Order::NewestFirst,
        ..
    } = question
    else {
        return None;
    };
    let by = [Group::every(GRAINS[1])];
    let parts = rollups::partials(filter, &by, Partial::Count)?;
    Some(format!(
        "SELECT toUnixTimestamp(g0), sum(part) AS n FROM {parts} GROUP BY ALL HAVING n > 0 ORDER BY 1 DESC"
    ))
}

/// The times of the newest slots that together fill a page.
fn slots_needed(counts: Vec<(i64, usize)>, limit: usize) -> Option<Window> {
    let mut newer = 0;
    let is_needed = |(_, count): &&(i64, usize)| {
        newer += count;
        newer - count < limit
    };
    let (oldest, _) = counts.iter().take_while(is_needed).last()?;
    Some(oldest * SECOND..(counts[0].0 + GRAINS[1]) * SECOND)
}

async fn query<T: DeserializeOwned>(node: &Client, sql: &str, timeout: Duration) -> Result<Vec<T>> {
    #[derive(Deserialize)]
    struct Rows<T> {
        data: Vec<T>,
    }
    let joint = if sql.contains(" SETTINGS ") {
        ","
    } else {
        " SETTINGS"
    };
    // None at all would be no limit.
    let seconds = timeout.as_secs_f64().max(0.001);
    let sql = format!("{sql}{joint} max_execution_time = {seconds}");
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
