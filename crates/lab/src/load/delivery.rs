//! Turns a slice into requests, and sends each as a Collector does: the same bytes again until some
//! node acks them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{TryFutureExt, future::try_join_all};

use crate::client::{self, Export, Failure, Fleet};
use crate::kestrel::{self, Signal, Stream};

/// The Collector's default for OTLP over HTTP.
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);
/// Gateways do not flush together, so a trace is incomplete for a while.
const STAGGER: Duration = Duration::from_millis(60);

/// Turns plain OTLP protobuf into what is sent.
pub(super) type Encode = fn(Export) -> Export;

pub(super) fn otlp(gzip: bool) -> Encode {
    if gzip {
        Export::gzip
    } else {
        std::convert::identity
    }
}

/// One request's passage.
#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub records: u64,
    pub due: Instant,
    /// Before the first byte of the first attempt.
    pub sent: Instant,
    pub acked: Instant,
}

impl Receipt {
    /// From when it was due.
    pub fn wait_ms(&self) -> f64 {
        (self.acked - self.due).as_secs_f64() * 1e3
    }

    pub(super) fn due(slice_due: Option<Instant>, part: usize) -> Option<Instant> {
        Some(slice_due? + STAGGER * part as u32)
    }
}

/// A slice that has been acked.
pub(super) struct Delivery {
    /// By part.
    pub receipts: Vec<(usize, Receipt)>,
    /// Attempts that were refused or got no answer.
    pub retries: u64,
    /// Of protobuf, before compression.
    pub raw_bytes: u64,
}

/// A request as it goes on the wire.
struct Request {
    part: usize,
    records: u64,
    raw_bytes: u64,
    export: Export,
}

/// Generates the slice now, and sends it when it is `due`, or else at once. Attempts that
/// are refused for overload are added to `overloads` as they happen.
pub(super) async fn deliver(
    fleet: &Fleet,
    encode: Encode,
    stream: &Stream,
    slice: u64,
    due: Option<Instant>,
    overloads: &AtomicU64,
) -> Result<Delivery> {
    // Large and small requests alternate, so strict turns would give one of two nodes all the large
    // ones.
    for _ in 0..rand::random_range(0..fleet.clients().len()) {
        fleet.pick();
    }
    let stream = stream.clone();
    let requests = tokio::task::spawn_blocking(move || prepare(&stream, slice, encode)).await?;
    let attempts = AtomicU64::new(0);
    let receipts = try_join_all(
        requests
            .iter()
            .map(|request| send(fleet, request, due, &attempts, overloads)),
    )
    .await?;
    let raw_bytes = requests.iter().map(|request| request.raw_bytes).sum();
    Ok(Delivery {
        retries: attempts.into_inner() - receipts.len() as u64,
        receipts,
        raw_bytes,
    })
}

fn prepare(stream: &Stream, slice: u64, encode: Encode) -> Vec<Request> {
    let request = |kestrel::Batch {
                       part,
                       signal,
                       records,
                       protobuf,
                   }| {
        let signal = if signal == Signal::Logs {
            client::Signal::Logs
        } else {
            client::Signal::Traces
        };
        let (raw_bytes, export) = (protobuf.len() as u64, Export::protobuf(signal, protobuf));
        Request {
            part,
            records,
            raw_bytes,
            export: encode(export),
        }
    };
    kestrel::batches(&stream.slice(slice))
        .into_iter()
        .map(request)
        .collect()
}

async fn send(
    fleet: &Fleet,
    request: &Request,
    slice_due: Option<Instant>,
    attempts: &AtomicU64,
    overloads: &AtomicU64,
) -> Result<(usize, Receipt)> {
    let due = Receipt::due(slice_due, request.part);
    if let Some(due) = due {
        tokio::time::sleep_until(due.into()).await;
    }
    let sent = Instant::now();
    let own_attempts = AtomicU64::new(0);
    let sending = fleet.retry(|client| {
        own_attempts.fetch_add(1, Relaxed);
        attempts.fetch_add(1, Relaxed);
        client.send(&request.export).inspect_err(|failure| {
            overloads.fetch_add(u64::from(is_overload(failure)), Relaxed);
            show_some(failure)
        })
    });
    let ack = sending.await.context("sending records")?;
    let ack = ack.after(own_attempts.into_inner());
    ensure!(
        ack.rejected == 0,
        "the store rejected {} records: {}",
        ack.rejected,
        ack.reason
    );
    Ok((
        request.part,
        Receipt {
            records: request.records,
            due: due.unwrap_or(sent),
            sent,
            acked: Instant::now(),
        },
    ))
}

/// OTLP has one status for this and for a leader that is being replaced, so the message must tell.
fn is_overload(failure: &Failure) -> bool {
    matches!(failure, Failure::Refused { message, .. } if message.contains("overloaded"))
}

/// The first few, and then ever fewer, so that a lone one is explained and a flood is no trouble.
fn show_some(failure: &Failure) {
    static FAILED: AtomicU64 = AtomicU64::new(0);
    let count = FAILED.fetch_add(1, Relaxed) + 1;
    if count < 8 || count.is_power_of_two() {
        eprintln!("failed attempt {count} to send records: {failure}");
    }
}
