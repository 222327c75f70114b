//! Gets slices delivered, by this process or by senders in turn, and keeps the totals.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::delivery::{ATTEMPT_TIMEOUT, Encode, Receipt, deliver, otlp};
use super::sender;
use crate::client::{Client, Fleet};
use crate::kestrel::Stream;

/// About 2 GB in each process. A store that falls further behind than this holds up the sender,
/// which shows in the waits for acks.
const RECORDS_IN_FLIGHT_MAX: u64 = 8 << 20;

/// Clones share their connections and counts.
#[derive(Clone)]
pub struct Exporter {
    fleet: Fleet,
    gzip: bool,
    encode: Encode,
    senders: Arc<[Client]>,
    records_in_flight_max: u64,
    retries: Arc<AtomicU64>,
    overloads: Arc<AtomicU64>,
    raw_bytes: Arc<AtomicU64>,
}

impl Exporter {
    pub fn new(nodes: &Fleet, gzip: bool) -> Self {
        let (retries, overloads, raw_bytes) = Default::default();
        Self {
            fleet: nodes.with_timeout(ATTEMPT_TIMEOUT),
            gzip,
            encode: otlp(gzip),
            senders: Arc::default(),
            records_in_flight_max: RECORDS_IN_FLIGHT_MAX,
            retries,
            overloads,
            raw_bytes,
        }
    }

    /// For a store that takes something other than OTLP. Senders cannot do this.
    pub fn encoding(self, encode: Encode) -> Self {
        Self { encode, ..self }
    }

    /// How long each attempt may take, if that is not a Collector's default. Senders cannot do
    /// this.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self {
            fleet: self.fleet.with_timeout(timeout),
            ..self
        }
    }

    /// How many live records each process may hold unacked, if not the usual.
    pub fn holding(self, records: Option<u64>) -> Self {
        Self {
            records_in_flight_max: records.unwrap_or(self.records_in_flight_max),
            ..self
        }
    }

    /// Leaves the work to `stratum-lab sender` processes, if there are any.
    pub fn through(self, senders: &[String]) -> Self {
        Self {
            senders: senders.iter().map(|url| Client::new(url)).collect(),
            ..self
        }
    }

    /// How many attempts were refused or got no answer.
    pub fn retries(&self) -> u64 {
        self.retries.load(Relaxed)
    }

    /// How many attempts were refused for overload.
    pub fn overloads(&self) -> u64 {
        self.overloads.load(Relaxed)
    }

    /// The protobuf bytes acked so far, before compression.
    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes.load(Relaxed)
    }

    pub(super) fn slices_in_flight_max(&self, stream: &Stream) -> usize {
        (self.records_in_flight_max / stream.slice_records()).max(1) as usize * self.processes()
    }

    /// How many processes hold the slices in flight.
    pub(super) fn processes(&self) -> usize {
        self.senders.len().max(1)
    }

    /// Returns once all of the slice is acked, with a receipt for each part.
    pub(super) async fn export(
        &self,
        stream: &Stream,
        slice: u64,
        due: Option<Instant>,
    ) -> Result<Vec<(usize, Receipt)>> {
        let delivery = match self.senders.get(slice as usize % self.processes()) {
            Some(sender) => {
                let (fleet, overloads) = (&self.fleet, &self.overloads);
                sender::order(sender, fleet, self.gzip, stream, slice, due, overloads).await?
            }
            None => {
                deliver(
                    &self.fleet,
                    self.encode,
                    stream,
                    slice,
                    due,
                    &self.overloads,
                )
                .await?
            }
        };
        self.retries.fetch_add(delivery.retries, Relaxed);
        self.raw_bytes.fetch_add(delivery.raw_bytes, Relaxed);
        Ok(delivery.receipts)
    }
}
