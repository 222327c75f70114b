//! Generates and sends slices for a benchmark on another machine, when one machine cannot make all
//! the load.
//!
//! The two share no clock. A sender says how long after the order arrived each request left, and
//! how long before the reply it was acked. The benchmark counts the first from before it gave the
//! order and the second from after it had the reply, so a request can only seem to have been in
//! flight longer than it was.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Json, Router, routing::post};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::delivery::{ATTEMPT_TIMEOUT, Delivery, Receipt, deliver, otlp};
use crate::client::{Client, Fleet};
use crate::kestrel::Stream;

/// Beyond the time for which a request is retried.
const ORDER_MARGIN: Duration = Duration::from_secs(300);
const ORDER_ATTEMPTS_MAX: u32 = 10;
const ORDER_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value = "127.0.0.1:9100")]
    listen: SocketAddr,
}

#[derive(Serialize, Deserialize)]
struct Order {
    urls: Vec<String>,
    gzip: bool,
    stream: Stream,
    slice: u64,
    /// `None` is at once.
    due_in: Option<Duration>,
    retry_for: Duration,
}

#[derive(Serialize, Deserialize)]
struct Passage {
    part: usize,
    records: u64,
    sent_after_order: Duration,
    acked_before_reply: Duration,
}

#[derive(Serialize, Deserialize)]
struct Report {
    passages: Vec<Passage>,
    retries: u64,
    overloads: u64,
    raw_bytes: u64,
}

/// The nodes of the last order, kept for their connections.
type Known = Arc<Mutex<Option<(Vec<String>, Fleet)>>>;

pub async fn run(args: Args) -> Result<()> {
    let listener = tokio::net::TcpListener::bind(args.listen).await?;
    println!("sender at http://{}", listener.local_addr()?);
    Ok(axum::serve(
        listener,
        Router::new()
            .route("/slice", post(carry_out))
            .with_state(Known::default()),
    )
    .await?)
}

async fn carry_out(
    known: State<Known>,
    Json(order): Json<Order>,
) -> Result<Json<Report>, (StatusCode, String)> {
    let ordered = Instant::now();
    let fleet = {
        let mut known = known.lock();
        known.take_if(|(urls, _)| *urls != order.urls);
        let clients = order.urls.iter().map(|url| Client::new(url));
        let connect = || {
            (
                order.urls.clone(),
                Fleet::new(clients).checked().with_timeout(ATTEMPT_TIMEOUT),
            )
        };
        known.get_or_insert_with(connect).1.clone()
    };
    let fleet = fleet.with_retry_timeout(order.retry_for);
    let overloads = AtomicU64::new(0);
    let delivery = deliver(
        &fleet,
        otlp(order.gzip),
        &order.stream,
        order.slice,
        order.due_in.map(|wait| ordered + wait),
        &overloads,
    );
    let Delivery {
        receipts,
        retries,
        raw_bytes,
    } = delivery
        .await
        .map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))?;
    let passage = |(part, receipt): (usize, Receipt)| Passage {
        part,
        records: receipt.records,
        sent_after_order: receipt.sent - ordered,
        acked_before_reply: receipt.acked.elapsed(),
    };
    Ok(Json(Report {
        passages: receipts.into_iter().map(passage).collect(),
        retries,
        overloads: overloads.into_inner(),
        raw_bytes,
    }))
}

/// As [`deliver`], but by `sender`.
pub(super) async fn order(
    sender: &Client,
    fleet: &Fleet,
    gzip: bool,
    stream: &Stream,
    slice: u64,
    due: Option<Instant>,
    all_overloads: &AtomicU64,
) -> Result<Delivery> {
    let (ordered, urls) = (
        Instant::now(),
        fleet
            .clients()
            .iter()
            .map(|client| client.url().to_owned())
            .collect(),
    );
    let mut order = Order {
        urls,
        gzip,
        stream: stream.clone(),
        slice,
        due_in: None,
        retry_for: fleet.retry_timeout(),
    };
    let mut attempts = 0;
    let Report {
        mut passages,
        retries,
        overloads,
        raw_bytes,
    } = loop {
        attempts += 1;
        order.due_in = due.map(|due| due - Instant::now());
        match call(sender, &order).await {
            Ok(outcome) => break outcome?,
            Err(error) if attempts < ORDER_ATTEMPTS_MAX => {
                eprintln!("calling a sender again: {error}");
                tokio::time::sleep(ORDER_PAUSE).await;
            }
            Err(error) => return Err(error).context("calling a sender"),
        }
    };
    // A repeated order makes the same bytes, which the store takes for a retry. So the records may
    // have been there since the first.
    if attempts > 1 {
        (passages.iter_mut()).for_each(|it| it.sent_after_order = Duration::ZERO);
    }
    let replied = Instant::now();
    all_overloads.fetch_add(overloads, Relaxed);
    let receipt = |Passage {
                       part,
                       records,
                       sent_after_order,
                       acked_before_reply,
                   }| {
        let (sent, acked) = (ordered + sent_after_order, replied - acked_before_reply);
        (
            part,
            Receipt {
                records,
                due: Receipt::due(due, part).unwrap_or(sent),
                sent,
                acked,
            },
        )
    };
    Ok(Delivery {
        receipts: passages.into_iter().map(receipt).collect(),
        retries,
        raw_bytes,
    })
}

/// The outer error is the network's, and the inner one the sender's.
async fn call(sender: &Client, order: &Order) -> reqwest::Result<Result<Report>> {
    let request = sender
        .post("/slice")
        .timeout(order.retry_for + ORDER_MARGIN)
        .json(order);
    let reply = request.send().await?;
    Ok(match reply.status().is_success() {
        true => Ok(reply.json().await?),
        false => Err(anyhow!("{} failed: {}", sender.url(), reply.text().await?)),
    })
}
