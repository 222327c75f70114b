//! The matching rows: page by page within one snapshot, or as they arrive.

use std::{io, time::Duration};

use arrow::{
    array::{AsArray, RecordBatch, StructArray},
    datatypes::TimestampNanosecondType,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use stratum_http::{access::policy::Delivery, failure::Failure};
use stratum_model::{SnapshotNumber, TimeRange};
use stratum_query::{Pick, QueryError, bytes_of, equal_rows_at_end, row_digest};
use stratum_query_http::{reply_budget::JsonReply, tail::tail_wait};
use stratum_search::{Cursor, LastRow, Order, Search, TailCursor};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    context::{Route, SearchContext, unreadable},
    history,
    relations::RequestOf,
    shown_rows::ShownRows,
};
use crate::sql::Cells;

const ROWS_MAX: usize = 10_000;
/// Of a search with `sort` or `limit`, whose every page reads those before it again.
const SORTED_ROWS_MAX: usize = 100_000;
/// A cursor that skips more than this names its last row. The next page then takes a second scan to
/// find that, and need not hold the rows before it.
const SKIPPED_ROWS_MAX: usize = 1000;
const SKIPPED_BYTES_MAX: usize = 1 << 20;
/// The most that JSON makes of a byte, and of a column's name and punctuation.
const JSON_BYTES_PER_BYTE: usize = 6;
const JSON_BYTES_PER_CELL: usize = 64;
/// Between a tail's looks. A busy catalog has many versions a second, and each look is a query.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct PageRequest {
    /// The default is 100, and the most 10,000.
    limit: Option<usize>,
    order: Option<Order>,
    /// The `next` of the page before. It holds the snapshot and the range.
    cursor: Option<String>,
}

#[derive(Clone, Deserialize, JsonSchema)]
pub(super) struct TailRequest {
    /// The default is 1,000, and the most 10,000.
    limit: Option<usize>,
    /// Starts after this snapshot. The default is the current one.
    #[schemars(with = "Option<u64>")]
    after: Option<SnapshotNumber>,
    /// The `next` of the answer before.
    cursor: Option<String>,
    /// How long to wait for a row. The default is 10 seconds, and the most 30.
    wait_ms: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct RowsReply {
    /// Each has the main columns of its table, with `attributes` and `resource` as objects, and each
    /// other column that says something.
    #[schemars(with = "Vec<Map<String, Value>>")]
    rows: ShownRows,
    /// The keys that a row may have, in their order.
    keys: Vec<String>,
    /// The cursor for what follows. Null after the last page.
    next: Option<String>,
    /// Only of a tail: more rows are already waiting.
    #[serde(skip_serializing_if = "Option::is_none")]
    behind: Option<bool>,
}

impl Route for PageRequest {
    type Reply = RowsReply;
    const PATH: &str = "/api/v1/search";
    const SUMMARY: &str = "A page of the matching rows";
    const EXAMPLE: &str = r#"{"query": "timeout", "limit": 20}"#;
    const RESOLVES_ITSELF: bool = true;

    fn carries_on(&self) -> bool {
        self.cursor.is_some()
    }

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        let (cursor, mut history) = history::read_cursor(self.cursor.as_deref())?;
        if context.search.stats().is_some() {
            return Err(Failure::invalid(
                "a query with `stats` goes to /api/v1/search/table",
            ));
        }
        let order = self.order.unwrap_or_default();
        let (rows, next) = read_page(&mut context, cursor, order, self.limit, 100).await?;
        if cursor.is_some() || next.is_some() {
            history.check(&context.catalog).await?;
        }
        let next = next.map(|next| history.cursor(next));
        let rows = ShownRows::new(rows, &context.search);
        context.respond(RowsReply {
            keys: rows.keys(),
            rows,
            next,
            behind: None,
        })
    }
}

/// A long poll, not a stream: the node keeps nothing, so a tail goes on through any other node, and
/// a slow reader holds no memory.
impl Route for TailRequest {
    type Reply = RowsReply;
    const PATH: &str = "/api/v1/search/tail";
    const DELIVERY: Delivery = Delivery::Tail;
    const SUMMARY: &str =
        "Waits for matching rows to be stored, and gives each once, whatever its time";
    const EXAMPLE: &str = r#"{"query": "timeout", "wait_ms": 100}"#;
    const RESOLVES_ITSELF: bool = true;

    fn wait(&self) -> Duration {
        tail_wait(self.wait_ms)
    }

    fn carries_on(&self) -> bool {
        self.cursor.is_some()
    }

    async fn answer(self, mut context: SearchContext) -> Result<JsonReply, Failure> {
        let search = &context.search;
        if !search.is_by_time() || search.stats().is_some() || search.unresolved().is_some() {
            let message = "a tail cannot have sort, limit, stats, in_trace: or under:";
            return Err(Failure::invalid(message));
        }
        let wait_until = context.wait_until;
        let mut changes = context.catalog.changes();
        let (cursor, mut history) = history::read_cursor(self.cursor.as_deref())?;
        let mut cursor = match (cursor, self.after) {
            (Some(cursor), _) => cursor,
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
                    after: current.number(),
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
            let is_last_of_pages = cursor.within.is_some() && within.is_none();
            let is_behind = within.is_some() || is_last_of_pages && !catch_up(&mut context).await;
            history.check(&context.catalog).await?;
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
                let (next, behind) = (Some(history.cursor(cursor)), Some(is_behind));
                context.times = TimeRange::ALL;
                let rows = ShownRows::new(rows, &context.search);
                return context.respond(RowsReply {
                    keys: rows.keys(),
                    rows,
                    next,
                    behind,
                });
            }
        }
    }
}

/// Moves `context` from the snapshot whose pages a tail has finished to the newest, if no matching row
/// has arrived between them. That snapshot is as old as the first of the pages, so a reader that was
/// told to rest on it would leave rows waiting, and might find it expired.
///
/// A look that fails or is slow costs the reader no page. It will ask again at once, and learn of it then.
async fn catch_up(context: &mut SearchContext) -> bool {
    let finished = context.snapshot;
    (context.times, context.snapshot, context.arrived_after) = (TimeRange::ALL, None, finished);
    let half_of_rest = context.deadline.saturating_duration_since(Instant::now()) / 2;
    let look = read_page(context, None, Order::Oldest, Some(1), 1);
    let first = timeout(half_of_rest, look).await;
    let is_caught_up = matches!(first, Ok(Ok((rows, _))) if rows.num_rows() == 0);
    context.snapshot = finished.max(context.snapshot.filter(|_| is_caught_up));
    is_caught_up
}

/// Also returns the place after the page, if any row is there. A page has as many rows as were
/// `asked` for, or as the search's `limit` step says, or else the `usual`. It has fewer if they
/// are very long.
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
    let may_be_of_0_3 = context.catalog.level() == stratum_catalog::Level::OLDEST_WRITTEN;
    let language_version = context.search.language_version(may_be_of_0_3);
    if let Some(cursor) = cursor {
        if cursor.language_version != language_version {
            let message = "this cursor is of another search, or of a release that reads this one differently: start again without it";
            return Err(QueryError::SnapshotGone(message.into()).into());
        }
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
    let last = match cursor.and_then(|cursor| cursor.last) {
        Some(last) => {
            let given = move |it: &Search| it.page(times, order, skip as usize).0;
            Some((find_row(context, given, last).await?, last.copies as usize))
        }
        None => None,
    };
    let (bytes_max, included) = (
        context.page_bytes_max(),
        if last.is_some() { 0 } else { skip },
    );
    let page = Pick::Page {
        skip: skip as usize,
        last,
        rows_max: limit,
        bytes_max,
    };
    let request = move |it: &Search| it.page(times, order, wanted).0;
    let (found, mut is_followed) = context.pick_matches(request, page).await?;
    let included = found.num_rows().min(included as usize);
    let mut rows = found.slice(included, found.num_rows() - included);
    while rows.num_rows() > 1 && !fits_as_json(shown(&rows, columns.clone())?, bytes_max) {
        (rows, is_followed) = (rows.slice(0, rows.num_rows() / 2), true);
    }
    let next = match context.snapshot {
        Some(snapshot) if is_followed && !context.is_preview() => {
            let first = Cursor {
                snapshot,
                asked,
                times,
                skip: 0,
                last: None,
                language_version,
                follows_partial: false,
            };
            let (start, given) = (cursor.unwrap_or(first), included + rows.num_rows());
            let times = rows.column(0).as_primitive::<TimestampNanosecondType>();
            let place = match is_by_time {
                true => start.after(times.values(), order),
                false => Cursor {
                    skip: skip + rows.num_rows() as u32,
                    ..start
                },
            };
            match (context.partial, is_by_time) {
                (false, _) => {
                    let last = last_row(&found.slice(0, given), place.skip as usize, start.last)?;
                    Some(Cursor { last, ..place })
                }
                (true, true) => {
                    let (count, next) = start.after_partial(times.values(), order);
                    rows = rows.slice(0, count);
                    Some(next).filter(|it| !it.times.is_empty())
                }
                // Its place would be a count of rows, which the next page may have more of.
                (true, false) => None,
            }
        }
        _ => None,
    };
    context.partial |= cursor.is_some_and(|it| it.follows_partial);
    Ok((shown(&rows, columns)?, next))
}

/// `given` asks for the rows that a cursor skips, of which `last` names the last.
async fn find_row(
    context: &mut SearchContext,
    given: impl RequestOf,
    last: LastRow,
) -> Result<RecordBatch, Failure> {
    context.is_preliminary = true;
    let found = context
        .pick_matches(given, Pick::WithDigest(last.digest))
        .await;
    context.is_preliminary = false;
    let lost = "the cursor's row was not found: repeat the search that the cursor came from, or start again without it";
    let row = Some(found?.0).filter(|it| it.num_rows() == 1);
    row.ok_or_else(|| Failure::invalid(lost))
}

/// For a cursor that skips so many rows, unless the next page can well hold those. `given` are the
/// last rows that were given: all those after `earlier`, or if there is none, at least those skipped.
fn last_row(
    given: &RecordBatch,
    skip: usize,
    earlier: Option<LastRow>,
) -> Result<Option<LastRow>, QueryError> {
    let count = given.num_rows();
    if skip <= SKIPPED_ROWS_MAX.min(count)
        && bytes_of(&given.slice(count - skip, skip)) <= SKIPPED_BYTES_MAX
    {
        return Ok(None);
    }
    let (digest, copies) = (
        row_digest(given, count - 1)?,
        equal_rows_at_end(given)? as u32,
    );
    let earlier = earlier.filter(|it| it.digest == digest);
    let copies = copies.saturating_add(earlier.map_or(0, |it| it.copies));
    Ok(Some(LastRow { digest, copies }))
}

fn fits_as_json(rows: RecordBatch, bytes_max: usize) -> bool {
    let names = rows.schema_ref().fields().iter().map(|it| it.name().len());
    let per_row: usize = names
        .map(|it| JSON_BYTES_PER_CELL + JSON_BYTES_PER_BYTE * it)
        .sum();
    let worst = JSON_BYTES_PER_BYTE * bytes_of(&rows) + per_row * rows.num_rows();
    let write = || serde_json::to_writer(Room(bytes_max), &Cells(&StructArray::from(rows)));
    worst <= bytes_max || write().is_ok()
}

/// Takes so many more bytes, and keeps none.
struct Room(usize);

impl io::Write for Room {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let left = self.0.checked_sub(bytes.len());
        self.0 = left.ok_or(io::ErrorKind::OutOfMemory)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
