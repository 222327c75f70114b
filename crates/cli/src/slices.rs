//! Reads all the rows of a long search, several pages at once.
//!
//! A page's cursor is known only once the page before it has come, so one cursor leaves the nodes
//! idle. Instead:
//!
//! 1. The first page fixes the snapshot and the range.
//! 2. A histogram cuts that range into *slices* of about a page. A burst gets a histogram of its own.
//! 3. Some slices are read at once, each with its own cursor, and printed in their order.
//!
//! Invariant: each slice begins where the last one ends, and all name one snapshot. So the counts
//! bear on the speed alone.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, Write},
    sync::Arc,
    time::Duration,
};

use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use stratum_model::Signal;
use tokio::{
    sync::{RwLock, mpsc},
    task::JoinHandle,
};

use crate::{
    client::{Client, RETRY_PAUSE, Stats},
    failure::{Failure, Result},
};

/// The most that a node gives.
const PAGE_ROWS: u64 = 10_000;
const SLICES_AT_ONCE: usize = 6;
/// Of one slice, which wait for the slices before it to be printed.
const PAGES_AHEAD_MAX: usize = 4;
const BUCKETS: u64 = 1000;
/// Counts that take longer need a scan, which slices would only repeat.
const COUNTING_TIME_MAX: Duration = Duration::from_secs(2);

/// An answer of `/api/v1/search`, or of its tail.
#[derive(Deserialize)]
pub struct Page {
    pub rows: Vec<Box<RawValue>>,
    pub next: Option<String>,
    pub snapshot: u64,
    pub stats: Stats,
    pub sql: String,
    pub trace_id: Option<String>,
    from: Option<String>,
    to: Option<String>,
    related: Option<Value>,
}

#[derive(Deserialize)]
struct Histogram {
    step_ms: u64,
    buckets: Vec<Bucket>,
}

#[derive(Deserialize)]
struct Bucket {
    time: String,
    counts: BTreeMap<String, u64>,
}

#[derive(Clone)]
struct Slice {
    from: String,
    to: Option<String>,
    rows: u64,
    /// Of a burst: the step of the histogram that was too coarse for it.
    coarse_step_ms: Option<u64>,
}

#[derive(Default)]
pub struct Printed {
    pub rows: usize,
    pub bytes_read: u64,
}

pub struct SlicedSearch {
    search: Arc<Search>,
    unread: VecDeque<Slice>,
}

struct Search {
    client: Client,
    request: Value,
    timeout: Duration,
    /// Shared by the requests. One that a busy node has refused takes it for itself.
    turn: RwLock<()>,
}

impl SlicedSearch {
    /// All of the search of which that is the `first` page. `None` if its cursor is to be followed instead.
    pub async fn of(
        client: &Client,
        request: &Value,
        timeout: Duration,
        first: &Page,
    ) -> Option<Self> {
        // How far `in_trace:` and `under:` look depends on the range.
        (first.next.is_some() && first.related.is_none() && !is_judged_by_its_range(request))
            .then_some(())?;
        let mut search = Search {
            client: client.clone(),
            request: request.clone(),
            timeout,
            turn: RwLock::default(),
        };
        search.request["snapshot"] = first.snapshot.into();
        let whole = Slice {
            from: first.from.clone()?,
            to: first.to.clone(),
            rows: 0,
            coarse_step_ms: None,
        };
        let unread = search.divide(&whole).await?;
        (unread.iter().map(|it| it.rows).sum::<u64>() > PAGE_ROWS).then(|| Self {
            search: search.into(),
            unread,
        })
    }

    /// Writes each page as `draw` does, oldest first.
    pub async fn print(
        mut self,
        draw: impl Fn(&Page, &mut Vec<u8>) -> io::Result<()> + Clone + Send + 'static,
        out: &mut impl Write,
    ) -> Result<Printed> {
        let mut begun: VecDeque<(mpsc::Receiver<Vec<u8>>, JoinHandle<_>)> = VecDeque::new();
        let mut total = Printed::default();
        loop {
            while begun.len() < SLICES_AT_ONCE
                && let Some(slice) = self.next_slice().await
            {
                let (search, draw) = (self.search.clone(), draw.clone());
                let (sender, texts) = mpsc::channel(PAGES_AHEAD_MAX);
                begun.push_back((
                    texts,
                    tokio::spawn(async move { search.read(&slice, draw, sender).await }),
                ));
            }
            let Some((mut texts, reader)) = begun.pop_front() else {
                return Ok(total);
            };
            while let Some(text) = texts.recv().await {
                out.write_all(&text)?;
                out.flush()?;
            }
            let printed = reader.await.expect("reading does not panic")?;
            total.rows += printed.rows;
            total.bytes_read += printed.bytes_read;
        }
    }

    async fn next_slice(&mut self) -> Option<Slice> {
        loop {
            let slice = self.unread.pop_front()?;
            if slice.coarse_step_ms.is_some()
                && let Some(mut parts) = self.search.divide(&slice).await
            {
                parts.append(&mut self.unread);
                self.unread = parts;
            } else {
                return Some(slice);
            }
        }
    }
}

/// A term such as `-ports:80,443` is refused in a range where no row has that very value.
fn is_judged_by_its_range(request: &Value) -> bool {
    let signal = Signal::ALL
        .into_iter()
        .find(|it| request["signal"] == it.name());
    let query = request["query"].as_str().unwrap_or_default();
    stratum_search::Search::compile(signal.unwrap_or(Signal::Logs), query)
        .is_ok_and(|it| !it.possible_lists()[0].is_empty())
}

impl Search {
    fn request_for(&self, slice: &Slice) -> Value {
        let mut request = self.request.clone();
        (request["from"], request["to"]) = (json!(slice.from), json!(slice.to));
        request
    }

    /// `None` if its rows cannot be counted quickly.
    async fn divide(&self, slice: &Slice) -> Option<VecDeque<Slice>> {
        let mut request = self.request_for(slice);
        (request.as_object_mut()?).retain(|key, _| !["order", "limit"].contains(&&**key));
        request["buckets"] = BUCKETS.into();
        request["timeout_ms"] = json!(COUNTING_TIME_MAX.as_millis());
        let _turn = self.turn.read().await;
        let histogram = (self.client).post("/api/v1/search/histogram", &request, COUNTING_TIME_MAX);
        Some(slice.divided_by(histogram.await.ok()?).into())
    }

    async fn read(
        &self,
        slice: &Slice,
        draw: impl Fn(&Page, &mut Vec<u8>) -> io::Result<()>,
        texts: mpsc::Sender<Vec<u8>>,
    ) -> Result<Printed> {
        let (mut request, mut printed) = (self.request_for(slice), Printed::default());
        request["limit"] = PAGE_ROWS.into();
        loop {
            let (page, mut text) = (self.page(&request).await?, Vec::new());
            draw(&page, &mut text)?;
            printed.rows += page.rows.len();
            printed.bytes_read += page.stats.bytes_read;
            request["cursor"] = json!(page.next);
            if texts.send(text).await.is_err() || page.next.is_none() {
                return Ok(printed);
            }
        }
    }

    /// A tenant's limit or a small node may allow only one query at a time.
    async fn page(&self, request: &Value) -> Result<Page> {
        let ask = || self.client.post("/api/v1/search", request, self.timeout);
        let shared = self.turn.read().await;
        let mut page = ask().await;
        drop(shared);
        for pause in [Duration::ZERO, RETRY_PAUSE] {
            if matches!(page, Err(Failure::Unavailable(_))) {
                let _alone = self.turn.write().await;
                tokio::time::sleep(pause).await;
                page = ask().await;
            }
        }
        page
    }
}

impl Slice {
    /// No part is empty: a pasted line that is no valid query would be a mistake there.
    fn divided_by(&self, histogram: Histogram) -> Vec<Self> {
        let may_get_finer = self.coarse_step_ms.is_none_or(|it| histogram.step_ms < it);
        let mut parts = Vec::new();
        let mut open = Self {
            rows: 0,
            coarse_step_ms: None,
            ..self.clone()
        };
        for bucket in histogram.buckets {
            let rows @ 1.. = bucket.counts.values().sum::<u64>() else {
                continue;
            };
            let is_burst = rows > PAGE_ROWS && may_get_finer;
            // Neighbouring steps of a burst share its histogram.
            let rows_max = match is_burst && open.coarse_step_ms.is_some() {
                true => PAGE_ROWS * BUCKETS / 10,
                false => PAGE_ROWS,
            };
            if open.rows > 0 && open.rows + rows > rows_max {
                parts.push(Self {
                    to: Some(bucket.time.clone()),
                    ..open.clone()
                });
                (open.from, open.rows) = (bucket.time, 0);
            }
            open.rows += rows;
            open.coarse_step_ms = is_burst.then_some(histogram.step_ms);
        }
        parts.push(open);
        parts
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use axum::{Json, Router, http::StatusCode, routing::post};
    use tokio::net::TcpListener;

    use super::*;
    use crate::client::{Connection, TIMEOUT_DEFAULT};

    const SLICES: u64 = 8;
    /// Each is a page by itself, and is its own time and cursor.
    const SLICE_ROWS: u64 = 3;
    const SNAPSHOT: u64 = 7;

    /// The rows that are printed by way of a node that `refuses`, given a row and how often it was asked for before.
    async fn printed(refuses: fn(u64, usize) -> bool) -> (Vec<u64>, Result<Printed>) {
        let asked = Arc::new(Mutex::new(Vec::new()));
        let answer = async move |Json(request): Json<Value>| {
            assert_eq!(request["snapshot"], SNAPSHOT);
            let number = |key: &str| request[key].as_str()?.parse::<u64>().ok();
            let row = number("cursor").or(number("from")).unwrap();
            let mut asked = asked.lock().unwrap();
            let tries = asked.iter().filter(|it| **it == row).count();
            asked.push(row);
            if refuses(row, tries) {
                return Err(StatusCode::TOO_MANY_REQUESTS);
            }
            let next = (Some(row + 1) < number("to")).then(|| (row + 1).to_string());
            let stats = json!({ "elapsed_ms": 0, "bytes_read": 0, "bytes_total": 0 });
            Ok(Json(
                json!({ "rows": [row], "next": next, "snapshot": SNAPSHOT, "stats": stats, "sql": "" }),
            ))
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = listener.local_addr().unwrap().to_string();
        let node = Router::new().route("/api/v1/search", post(answer));
        tokio::spawn(axum::serve(listener, node).into_future());

        let search = Search {
            client: Connection::new(url, None).open().unwrap(),
            request: json!({ "snapshot": SNAPSHOT }),
            timeout: TIMEOUT_DEFAULT,
            turn: RwLock::default(),
        };
        let unread = (0..SLICES).map(|it| Slice {
            from: (it * SLICE_ROWS).to_string(),
            to: Some(((it + 1) * SLICE_ROWS).to_string()),
            rows: SLICE_ROWS,
            coarse_step_ms: None,
        });
        let search = SlicedSearch {
            search: search.into(),
            unread: unread.collect(),
        };
        let mut out = Vec::new();
        let draw = |page: &Page, out: &mut Vec<u8>| writeln!(out, "{}", page.rows[0]);
        let outcome = search.print(draw, &mut out).await;
        let rows = str::from_utf8(&out).unwrap().lines();
        (rows.map(|it| it.parse().unwrap()).collect(), outcome)
    }

    #[tokio::test]
    async fn a_page_that_a_busy_node_refuses_is_asked_for_again_from_the_same_place() {
        let (rows, outcome) = printed(|row, tries| tries < 1 + usize::from(row == 10)).await;
        assert_eq!(rows, Vec::from_iter(0..SLICES * SLICE_ROWS));
        assert_eq!(outcome.unwrap().rows, rows.len());
    }

    #[tokio::test]
    async fn nothing_is_printed_beyond_a_page_that_never_comes() {
        let (rows, outcome) = printed(|row, _| row == 10).await;
        assert_eq!(rows, Vec::from_iter(0..10));
        assert!(matches!(outcome, Err(Failure::Unavailable(_))));
    }
}
