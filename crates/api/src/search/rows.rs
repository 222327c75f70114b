//! The matching rows: page by page within one snapshot, or as they arrive.

use std::time::Duration;

use arrow::{
    array::{AsArray, RecordBatch, StructArray},
    datatypes::TimestampNanosecondType,
};
use axum::{body::Body, extract::State, response::Response};
use serde::{Deserialize, Serialize};
use stratum_model::{TimeRange, Version};
use stratum_query::QueryError;
use stratum_search::{Cursor, Order, TailCursor};
use tokio::time::{Instant, sleep, timeout_at};

use super::inquiry::{Inquiry, handle};
use crate::{Node, access::Caller, failure::Failure, sql::Cells};

const ROWS_MAX: usize = 10_000;
/// Proxies commonly give up on a quiet request after a minute.
const WAIT_MAX: Duration = Duration::from_secs(30);
/// Between a tail's looks. A busy catalog has many versions a second, and each look is a query.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
struct PageRequest {
    limit: Option<usize>,
    order: Option<Order>,
    cursor: Option<String>,
}

#[derive(Deserialize)]
struct TailRequest {
    limit: Option<usize>,
    after: Option<Version>,
    cursor: Option<String>,
    wait_ms: Option<u64>,
}

#[derive(Serialize)]
struct Reply<'t> {
    rows: Cells<'t>,
    next: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    behind: Option<bool>,
}

pub async fn page(State(node): State<Node>, Caller(tenant): Caller, body: Body) -> Result<Response, Failure> {
    handle(node, tenant, body, async |mut inquiry: Inquiry, request: PageRequest| {
        let cursor = request.cursor.map(|cursor| cursor.parse()).transpose().map_err(Failure::invalid)?;
        let (limit, order) = (request.limit.unwrap_or(100), request.order.unwrap_or_default());
        let (rows, next) = read_page(&mut inquiry, cursor, order, limit).await?;
        let next = next.map(|next| next.to_string());
        inquiry.respond(Reply { rows: Cells(&StructArray::from(rows)), next, behind: None })
    })
    .await
}

/// A long poll, not a stream: the node keeps nothing, so a tail goes on through any other node, and a slow reader
/// holds no memory.
pub async fn tail(State(node): State<Node>, Caller(tenant): Caller, body: Body) -> Result<Response, Failure> {
    handle(node, tenant, body, async |mut inquiry: Inquiry, request: TailRequest| {
        let (mut changes, limit) = (inquiry.catalog.changes(), request.limit.unwrap_or(1000));
        let mut cursor = match (request.cursor, request.after) {
            (Some(cursor), _) => cursor.parse().map_err(Failure::invalid)?,
            (None, Some(after)) => TailCursor { after, within: None },
            (None, None) => {
                let current = inquiry.catalog.snapshot(None).await.map_err(QueryError::from)?;
                TailCursor { after: current.version(), within: None }
            }
        };
        let wait = Duration::from_millis(request.wait_ms.unwrap_or(10_000)).min(WAIT_MAX);
        let wait_until = Instant::now() + wait;
        inquiry.deadline += wait;
        // The cursor would pass the rows that a partial answer left out.
        inquiry.allow_partial = false;
        loop {
            (inquiry.times, inquiry.snapshot, inquiry.arrived_after) = (TimeRange::ALL, None, Some(cursor.after));
            changes.mark_unchanged();
            let (rows, within) = read_page(&mut inquiry, cursor.within, Order::Oldest, limit).await?;
            let finished = inquiry.snapshot.filter(|_| within.is_none());
            cursor = TailCursor { after: finished.unwrap_or(cursor.after), within };
            let news = async {
                sleep(PAUSE).await;
                changes.changed().await
            };
            if rows.num_rows() > 0 || !matches!(timeout_at(wait_until, news).await, Ok(Ok(()))) {
                let (next, behind) = (Some(cursor.to_string()), Some(within.is_some()));
                inquiry.times = TimeRange::ALL;
                return inquiry.respond(Reply { rows: Cells(&StructArray::from(rows)), next, behind });
            }
        }
    })
    .await
}

/// Also returns the place after the page, if any row is there.
async fn read_page(
    inquiry: &mut Inquiry,
    cursor: Option<Cursor>,
    order: Order,
    limit: usize,
) -> Result<(RecordBatch, Option<Cursor>), Failure> {
    if !(1..=ROWS_MAX).contains(&limit) {
        return Err(Failure::invalid(format!("`limit` is from 1 to {ROWS_MAX}; follow `next` for more")));
    }
    if let Some(cursor) = cursor {
        (inquiry.snapshot, inquiry.times) = (Some(cursor.snapshot), cursor.times);
    }
    let (times, skip) = (inquiry.times, cursor.map_or(0, |cursor| cursor.skip));
    let found = inquiry.ask(inquiry.search.page_sql(times, order, skip, limit + 1)).await?;
    let rows = found.slice(0, found.num_rows().min(limit));
    let next = inquiry.snapshot.filter(|_| found.num_rows() > limit).map(|snapshot| {
        Cursor { snapshot, times, skip }.after(rows.column(0).as_primitive::<TimestampNanosecondType>().values(), order)
    });
    Ok((rows, next))
}
