//! Retries that are spelt otherwise than their first try, or that meet another retention.

use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::export::respelled;
use super::state::{Load, sleep};
use super::writers::transport;
use crate::check::batch::{Batch, Signal, TICK_NS};

impl Load {
    /// Each of some new requests is tried several times, at once or soon after, and never alike.
    pub async fn respell_retries(&self, rng: &mut SmallRng) -> usize {
        const REQUESTS: usize = 30;
        let retry = async |mut rng: SmallRng| {
            let rng = &mut rng;
            sleep(rng.random_range(0.0..4.0)).await;
            let batch = self.make(rng.random_range(1..300), rng);
            let mut tries = Vec::new();
            for _ in 0..3 {
                let json = rng.random();
                let (spelt, pause) = (Batch { json, ..batch }, rng.random_range(-1.0..2.0));
                let (export, node) = (respelled(&spelt, rng), self.any_node(rng));
                let attempt = self.attempt(&batch, export, node, transport(&spelt, rng), None);
                tries.push(async move {
                    sleep(f64::max(pause, 0.0)).await;
                    attempt.await
                });
            }
            join_all(tries).await;
            self.deliver(&batch, rng).await;
        };
        let seeds = Vec::from_iter((0..REQUESTS).map(|_| SmallRng::from_rng(rng)));
        join_all(seeds.into_iter().map(retry)).await.len()
    }

    /// Some new batches, whose records are up to twice `age` old.
    pub fn straddling(&self, age: Duration, rng: &mut SmallRng) -> Vec<Batch> {
        let make = |signal| {
            let records = rng.random_range(2..300);
            let span_ns = 2 * age.as_nanos() as i64;
            self.register(Batch {
                signal,
                start_ns: self.recorder.now_ns() - span_ns,
                step_ns: span_ns / i64::from(records) / TICK_NS * TICK_NS,
                ..self.plain(records)
            })
        };
        [Signal::Logs, Signal::Logs, Signal::Spans]
            .repeat(3)
            .into_iter()
            .map(make)
            .collect()
    }

    pub async fn deliver_all(&self, batches: &[Batch], rng: &mut SmallRng) {
        let deliveries = batches.iter().map(|batch| {
            let mut rng = SmallRng::from_rng(rng);
            async move { self.deliver(batch, &mut rng).await }
        });
        join_all(Vec::from_iter(deliveries)).await;
    }
}
