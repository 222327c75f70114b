//! Sends the demo's records at one level rate, in the past and from then on, so that the only
//! spikes on a chart are the incidents. Half are the shop's, and half the rest of the company's.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all};
use indicatif::{ProgressBar, ProgressStyle};

use super::shop::{RECORDS_PER_ORDER, Shop};
use crate::{
    client::{self, Export, Fleet},
    kestrel::{self, Signal, Stream},
};

const SEED: u64 = 1;
/// About 400,000 records, which one small node holds without refusing any.
const SLICES_IN_FLIGHT: usize = 6;

/// The past is sent at once, and the present as it happens.
pub struct Traffic {
    pub history: Stream,
    live: Stream,
    shop: Shop,
}

impl Traffic {
    /// About `records` before `now`, and `rate` a second throughout.
    pub fn new(records: u64, rate: u64, now: i64) -> Self {
        let half_rate = rate.div_ceil(2).max(1);
        let span = Duration::from_secs(records / 2 / half_rate);
        let order_every_ns = (RECORDS_PER_ORDER * 1_000_000_000 / half_rate) as i64;
        Self {
            history: Stream::history(SEED, records / 2, span, now).without_incident(),
            live: Stream::live_in_slices(SEED, half_rate, now, 2 * half_rate).without_incident(),
            shop: Shop {
                now,
                order_every_ns,
            },
        }
    }

    pub async fn send_history(&self, fleet: &Fleet) -> Result<()> {
        let style = ProgressStyle::with_template("loading {wide_bar} {percent}%, {eta} left")?;
        let progress = &ProgressBar::new(self.history.slices()).with_style(style);
        let send = |slice| async move {
            self.send(fleet, &self.history, slice)
                .await
                .inspect(|()| progress.inc(1))
        };
        let slices = futures::stream::iter(0..self.history.slices()).map(Ok);
        slices
            .try_for_each_concurrent(SLICES_IN_FLIGHT, send)
            .await?;
        progress.finish_and_clear();
        Ok(())
    }

    /// Never ends but by an error. It first catches up on the time that the history took.
    pub async fn send_live(&self, fleet: &Fleet) -> Result<()> {
        let send = |slice| async move {
            let wait = self.live.period(slice).end - kestrel::now();
            tokio::time::sleep(Duration::from_nanos(wait.max(0) as u64)).await;
            self.send(fleet, &self.live, slice).await
        };
        futures::stream::iter(0..)
            .map(Ok)
            .try_for_each_concurrent(32, send)
            .await
    }

    async fn send(&self, fleet: &Fleet, stream: &Stream, slice: u64) -> Result<()> {
        let (stream, shop) = (stream.clone(), self.shop);
        let exports = tokio::task::spawn_blocking(move || {
            let export = |batch: kestrel::Batch| match batch.signal {
                Signal::Logs => Export::protobuf(client::Signal::Logs, batch.protobuf),
                Signal::Spans => Export::protobuf(client::Signal::Traces, batch.protobuf),
            };
            let company = kestrel::batches(&stream.slice(slice))
                .into_iter()
                .map(export);
            company
                .chain(shop.exports(stream.period(slice)))
                .collect::<Vec<_>>()
        });
        let exports = exports.await?;
        for ack in try_join_all(exports.iter().map(|export| fleet.send(export))).await? {
            ensure!(
                ack.rejected == 0,
                "the store rejected records: {}",
                ack.reason
            );
        }
        Ok(())
    }
}
