//! The matching rows: page by page within one snapshot, or as they arrive.

use std::time::Duration;

use arrow::{
    array::{AsArray, RecordBatch, StructArray},
    datatypes::TimestampNanosecondType,
};
use axum::response::Response;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use stratum_model::{TimeRange, Version};
use stratum_query::QueryError;
use stratum_search::{Cursor, Order, TailCursor};
use tokio::time::{Instant, sleep, timeout_at};

use super::context::{Route, SearchContext, unreadable};
use crate::{failure::Failure, sql::Cells};

const ROWS_MAX: usize = 10_000;
/// Of a search with `sort` or `limit`, whose every page reads those before it again.
const SORTED_ROWS_MAX: usize = 100_000;
/// Proxies commonly give up on a quiet request after a minute.
const WAIT_MAX: Duration = Duration::from_secs(30);
/// Between a tail's looks. A busy catalog has many versions a second, and each look is a query.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Deserialize, JsonSchema)]
pub(super) struct PageRequest {
    /// The default is 100, and the most 10,000.
    limit: Option<usize>,
    order: Option<Order>,
    /// The `next` of the page before. It holds the snapshot and the range.
    cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
pub(super) struct TailRequest {
    /// The default is 1,000, and the most 10,000.
    limit: Option<usize>,
    /// Starts after this snapshot. The default is the current one.
    #[schemars(with = "Option<u64>")]
    after: Option<Version>,
    /// The `next` of the answer before.
    cursor: Option<String>,
    /// How long to wait for a row. The default is 10 seconds, and the most 30.
    wait_ms: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct RowsReply<'t> {
    /// Each has the main columns of its table, with `attributes` and `resource` as objects.
    #[schemars(with = "Vec<Map<String, Value>>")]
    rows: Cells<'t>,
    /// The cursor for what follows. Null after the last page.
    next: Option<String>,
    /// Only of a tail: more rows are already waiting.
    #[serde(skip_serializing_if = "Option::is_none")]
    behind: Option<bool>,
}

impl Route for PageRequest {
    type Reply = RowsReply<'static>;
    const PATH: &str = "/api/v1/search";
    const SUMMARY: &str = "A page of the matching rows";
    const EXAMPLE: &str = r#"{"query": "timeout", "limit": 20}"#;
    const RESOLVES_ITSELF: bool = true;

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        let cursor = self
            .cursor
            .map(|cursor| cursor.parse())
            .transpose()
            .map_err(Failure::invalid)?;
        if context.search.stats().is_some() {
            return Err(Failure::invalid(
                "a query with `stats` goes to /api/v1/search/table",
            ));
        }
        let order = self.order.unwrap_or_default();
        let (rows, next) = read_page(&mut context, cursor, order, self.limit, 100).await?;
        let next = next.map(|next| next.to_string());
        context.respond(RowsReply {
            rows: Cells(&StructArray::from(rows)),
            next,
            behind: None,
        })
    }
}

/// A long poll, not a stream: the node keeps nothing, so a tail goes on through any other node, and
/// a slow reader holds no memory.
impl Route for TailRequest {
    type Reply = RowsReply<'static>;
    const PATH: &str = "/api/v1/search/tail";
    const SUMMARY: &str =
        "Waits for matching rows to be stored, and gives each once, whatever its time";
    const EXAMPLE: &str = r#"{"query": "timeout", "wait_ms": 100}"#;
    const RESOLVES_ITSELF: bool = true;

    fn wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms.unwrap_or(10_000)).min(WAIT_MAX)
    }

    async fn answer(self, mut context: SearchContext) -> Result<Response, Failure> {
        let search = &context.search;
        if !search.is_by_time() || search.stats().is_some() || search.unresolved().is_some() {
            let message = "a tail cannot have sort, limit, stats, in_trace: or under:";
            return Err(Failure::invalid(message));
        }
        let wait_until = Instant::now() + self.wait();
        let mut changes = context.catalog.changes();
        let mut cursor = match (self.cursor, self.after) {
            (Some(cursor), _) => cursor.parse().map_err(Failure::invalid)?,
            (None, Some(after)) => TailCursor {
                after,
                within: None,
            },
            (None, None) => {
                let current = context
                    .catalog
                    .snapshot(None)
                    .await
                    .map_err(QueryError::from)?;
                TailCursor {
                    after: current.version(),
                    within: None,
                }
            }
        };
        // The cursor would pass the rows that a partial answer left out.
        context.allow_partial = false;
        loop {
            (context.times, context.snapshot, context.arrived_after) =
                (TimeRange::ALL, None, Some(cursor.after));
            changes.mark_unchanged();
            let (rows, within) =
                read_page(&mut context, cursor.within, Order::Oldest, self.limit, 1000).await?;
            let finished = context.snapshot.filter(|_| within.is_none());
            cursor = TailCursor {
                after: finished.unwrap_or(cursor.after),
                within,
            };
            let news = async {
                sleep(PAUSE).await;
                changes.changed().await
            };
            if rows.num_rows() > 0 || !matches!(timeout_at(wait_until, news).await, Ok(Ok(()))) {
                let (next, behind) = (Some(cursor.to_string()), Some(within.is_some()));
                context.times = TimeRange::ALL;
                return context.respond(RowsReply {
                    rows: Cells(&StructArray::from(rows)),
                    next,
                    behind,
                });
            }
        }
    }
}

/// Also returns the place after the page, if any row is there. A page has as many rows as were
/// `asked` for, or as the search's `limit` step says, or else the `usual`.
pub(super) async fn read_page(
    context: &mut SearchContext,
    cursor: Option<Cursor>,
    order: Order,
    asked: Option<usize>,
    usual: usize,
) -> Result<(RecordBatch, Option<Cursor>), Failure> {
    let limit = asked
        .or(context.search.limit().map(|it| it.min(ROWS_MAX)))
        .unwrap_or(usual);
    if !(1..=ROWS_MAX).contains(&limit) {
        return Err(Failure::invalid(format!(
            "`limit` is from 1 to {ROWS_MAX}; follow `next` for more"
        )));
    }
    let asked = cursor.map_or(context.times, |cursor| cursor.asked);
    if let Some(cursor) = cursor {
        (context.snapshot, context.times) = (Some(cursor.snapshot), cursor.times);
    }
    let (times, skip) = (context.times, cursor.map_or(0, |cursor| cursor.skip));
    let is_by_time = context.search.is_by_time();
    if !is_by_time && skip as usize >= SORTED_ROWS_MAX {
        let message =
            format!("a search with `sort` or `limit` gives its first {SORTED_ROWS_MAX} rows only");
        return Err(Failure::invalid(message));
    }
    context.resolve_part(asked, times).await?;
    let wanted = (skip as usize + limit + 1).min(context.search.limit().unwrap_or(usize::MAX));
    let (_, columns) = context.search.page(times, order, wanted);
    let found = context
        .scan_matches(move |it| it.page(times, order, wanted).0)
        .await?;
    let skipped = found.num_rows().min(skip as usize);
    let found = found.slice(skipped, found.num_rows() - skipped);
    let rows = found.slice(0, found.num_rows().min(limit));
    let next = context
        .snapshot
        .filter(|_| found.num_rows() > limit && !context.is_preview())
        .map(|snapshot| {
            let (cursor, times) = (
                Cursor {
                    snapshot,
                    asked,
                    times,
                    skip,
                },
                rows.column(0),
            );
            match is_by_time {
                true => cursor.after(
                    times.as_primitive::<TimestampNanosecondType>().values(),
                    order,
                ),
                false => Cursor {
                    skip: skip + limit as u32,
                    ..cursor
                },
            }
        });
    Ok((shown(&rows, columns)?, next))
}

/// These columns of a scan's answer, under these names.
pub(super) fn shown(
    table: &RecordBatch,
    columns: Vec<(String, usize)>,
) -> Result<RecordBatch, Failure> {
    let columns = columns
        .into_iter()
        .map(|(name, place)| (name, table.column(place).clone()));
    RecordBatch::try_from_iter(columns).map_err(unreadable)
}
