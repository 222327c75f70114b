//! Sends a stream at the pace of its own timestamps, and notes when each request was sent and
//! acked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::delivery::Receipt;
use super::exporter::Exporter;
use crate::kestrel::{self, PARTS, Stream};

/// For each slice, a receipt for each part that was not empty, once all of them are acked. Clones
/// share the receipts.
#[derive(Clone, Default)]
pub struct Ledger(Arc<Mutex<Vec<[Option<Receipt>; PARTS]>>>);

impl Ledger {
    pub fn receipts(&self) -> Vec<[Option<Receipt>; PARTS]> {
        self.0.lock().clone()
    }

    pub fn newest_acked_slice(&self) -> Option<u64> {
        self.0.lock().len().checked_sub(1).map(|slice| slice as u64)
    }

    /// `receipts` are by part.
    pub fn note(&self, slice: usize, receipts: Vec<(usize, Receipt)>) {
        let mut slices = self.0.lock();
        let length = slices.len().max(slice + 1);
        slices.resize(length, [None; PARTS]);
        for (part, receipt) in receipts {
            slices[slice][part] = Some(receipt);
        }
    }
}

/// Sends `stream` until it ends or `stop` is cancelled, waits for the last acks, and returns the
/// stream as far as it was sent.
pub async fn live(
    exporter: &Exporter,
    stream: &Stream,
    ledger: &Ledger,
    stop: &CancellationToken,
) -> Result<Stream> {
    let (clock, clock_ns) = (Instant::now(), kestrel::now());
    let instant = |time: i64| clock + Duration::from_nanos((time - clock_ns).max(0) as u64);
    let mut in_flight = JoinSet::new();
    let (mut slice, in_flight_max) = (0, exporter.slices_in_flight_max(stream));
    while slice < stream.slices() {
        // A slice is generated a second ahead, so that generating it is no part of the wait for its
        // ack.
        let due = instant(stream.period(slice).end);
        if stop
            .run_until_cancelled(tokio::time::sleep_until(
                (due - Duration::from_secs(1)).into(),
            ))
            .await
            .is_none()
        {
            break;
        }
        while let Some(sent) = if in_flight.len() < in_flight_max {
            in_flight.try_join_next()
        } else {
            in_flight.join_next().await
        } {
            sent??;
        }
        let (exporter, stream, ledger) = (exporter.clone(), stream.clone(), ledger.clone());
        in_flight.spawn(async move {
            ledger.note(
                slice as usize,
                exporter.export(&stream, slice, Some(due)).await?,
            );
            anyhow::Ok(())
        });
        slice += 1;
    }
    while let Some(sent) = in_flight.join_next().await {
        sent??;
    }
    Ok(stream.cut(slice))
}
