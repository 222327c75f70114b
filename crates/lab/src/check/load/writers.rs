//! Writers of every habit: patient, hasty, forgetful, late.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::export::export;
use super::state::{Ledger, Load, sleep};
use crate::check::batch::{Batch, Identity, SECOND_NS, Signal, TICK_NS};
use crate::check::history::{Attempt, Event, Outcome, Transport};
use crate::client::Export;

const SIZES: [u32; 6] = [1, 13, 100, 500, 1000, 2000];
const SDK_BATCH_RECORDS: u32 = 512;
/// Of new records in one turn of [`Load::write_something`], roughly.
pub const RECORDS_MEAN: f64 = 540.0;
/// How long a patient writer retries.
pub(super) const PERSISTENCE_S: f64 = 60.0;
/// How long readers keep looking out for a request that its writer gave up on.
pub(super) const LOOKOUT_S: f64 = 25.0;

impl Load {
    pub(super) async fn write_something(self: Arc<Self>, mut rng: SmallRng) {
        let rng = &mut rng;
        let records = *SIZES.choose(rng).expect("not empty");
        match rng.random_range(0..100) {
            0..5 => self.resend_old(rng).await,
            5..10 => self.write_loose(rng).await,
            10..12 => self.write_twins(records, rng).await,
            12..20 => {
                // Hangs up about when the upload or the commit is under way, and never comes back.
                let batch = self.make(records, rng);
                let timeout = Duration::from_millis(rng.random_range(1..600));
                self.attempt(
                    &batch,
                    export(&batch),
                    self.any_node(rng),
                    transport(&batch, rng),
                    Some(timeout),
                )
                .await;
                self.settle(&batch, LOOKOUT_S);
            }
            _ => self.deliver(&self.make(records, rng), rng).await,
        }
    }

    /// Full batches one after another, as from a fast SDK. Their files travel in hedged commits.
    pub(super) async fn write_as_sdk(self: Arc<Self>, mut rng: SmallRng) {
        for _ in 0..rng.random_range(1..=4) {
            let batch = self.register(Batch {
                has_one_resource: true,
                ..self.plain(SDK_BATCH_RECORDS)
            });
            self.deliver(&batch, &mut rng).await;
        }
    }

    /// Sends one request to every node at once.
    pub async fn write_twins(&self, records: u32, rng: &mut SmallRng) {
        let batch = self.make(records, rng);
        let export = export(&batch);
        let nodes = 0..self.targets.len();
        let twins: Vec<_> = nodes
            .map(|n| self.attempt(&batch, export.clone(), n, transport(&batch, rng), None))
            .collect();
        if !join_all(twins).await.contains(&true) {
            self.deliver(&batch, rng).await;
        }
    }

    /// Starts a write of a few current log lines, which is enough to make a file.
    pub fn spawn_tiny_write(self: &Arc<Self>, seed: u64) {
        let load = self.clone();
        let batch = self.register(self.plain(5));
        self.tasks.spawn(async move {
            load.deliver(&batch, &mut SmallRng::seed_from_u64(seed))
                .await
        });
    }

    async fn resend_old(&self, rng: &mut SmallRng) {
        let old = self
            .ledger
            .lock()
            .batches
            .choose(rng)
            .map(|(batch, _)| *batch);
        // Pieces whose times are whole microseconds have no identity, and were never sent.
        let was_sent = |it: &Batch| it.identity != Identity::Pieces || it.start_ns % 1000 != 0;
        if let Some(batch) = old.filter(was_sent) {
            self.deliver(&batch, rng).await;
        }
    }

    async fn write_loose(&self, rng: &mut SmallRng) {
        let identities = [
            Identity::TimelessKeyed,
            Identity::TimelessUnkeyed,
            Identity::KeyPerAttempt,
        ];
        let identity = *identities.choose(rng).expect("not empty");
        let batch = self.register(Batch {
            identity,
            ..self.plain(rng.random_range(2..20))
        });
        for _ in 0..rng.random_range(1..=3) {
            self.deliver(&batch, rng).await;
        }
    }

    /// Retries, on any node and by any transport, until acked or out of time.
    pub(super) async fn deliver(&self, batch: &Batch, rng: &mut SmallRng) {
        let (export, deadline) = (export(batch), self.recorder.now() + PERSISTENCE_S);
        while !self
            .attempt(
                batch,
                export.clone(),
                self.any_node(rng),
                transport(batch, rng),
                None,
            )
            .await
        {
            if self.stop.is_cancelled() || self.recorder.now() > deadline {
                return self.settle(batch, LOOKOUT_S);
            }
            sleep(rng.random_range(0.1..1.5)).await;
        }
    }

    /// Returns whether the request was acked.
    pub(super) async fn attempt(
        &self,
        batch: &Batch,
        export: Export,
        node: usize,
        transport: Transport,
        timeout: Option<Duration>,
    ) -> bool {
        let export = match batch.identity {
            Identity::Key | Identity::TimelessKeyed => {
                export.with_key(format!("batch-{}", batch.id))
            }
            Identity::KeyPerAttempt => {
                export.with_key(format!("attempt-{}", rand::random::<u128>()))
            }
            Identity::NewNeighbours => super::export::export(batch),
            _ => export,
        };
        self.send(&[*batch], false, export, node, transport, timeout)
            .await
    }

    /// Sends one request, and records it as an attempt of each batch that it holds.
    pub(super) async fn send(
        &self,
        batches: &[Batch],
        is_piece: bool,
        export: Export,
        node: usize,
        transport: Transport,
        timeout: Option<Duration>,
    ) -> bool {
        let start = self.recorder.now();
        let outcome = self.targets[node].write(export, transport, timeout).await;
        let (during, acked) = (
            start..self.recorder.now(),
            matches!(outcome, Outcome::Acked { .. }),
        );
        for batch in batches {
            self.recorder.record(Event::Wrote(Attempt {
                batch: batch.id,
                node,
                transport,
                during: during.clone(),
                outcome: outcome.clone(),
                is_piece,
            }));
            if acked && !is_piece {
                let mut ledger = self.ledger.lock();
                ledger.last_served[node][0] = start.max(ledger.last_served[node][0]);
                if ledger.batches[batch.id as usize].1 == f64::MAX {
                    ledger.batches[batch.id as usize].1 = self.recorder.now();
                    ledger.acked_records += u64::from(batch.records);
                }
            }
        }
        acked
    }

    pub(super) fn settle(&self, batch: &Batch, after_s: f64) {
        let settled = &mut self.ledger.lock().batches[batch.id as usize].1;
        *settled = settled.min(self.recorder.now() + after_s);
    }

    pub(super) fn make(&self, records: u32, rng: &mut SmallRng) -> Batch {
        let (mut age_s, mut step_ns) = (0.0, TICK_NS * rng.random_range(1..=10));
        if rng.random_bool(0.12) {
            // Late records come in a few pockets, so that their files can be merged. The oldest is
            // the next to expire.
            let retention_s = self.ledger.lock().retention_s;
            age_s = retention_s
                * [0.0001, 0.002, 0.3, 0.85, 0.85]
                    .choose(rng)
                    .expect("not empty");
            if rng.random_bool(0.2) {
                step_ns *= (retention_s as i64 / 1000).max(1);
            }
        }
        self.register(Batch {
            id: 0,
            signal: if rng.random_bool(0.65) {
                Signal::Logs
            } else {
                Signal::Spans
            },
            identity: if rng.random_bool(0.2) {
                Identity::Key
            } else {
                Identity::Bytes
            },
            json: rng.random_bool(0.1),
            records,
            unstorable: if rng.random_bool(0.03) {
                rng.random_range(1..4)
            } else {
                0
            },
            start_ns: self.recorder.now_ns()
                - age_s as i64 * SECOND_NS
                - step_ns * i64::from(records),
            step_ns,
            has_endings: self.has_endings(),
            has_one_resource: false,
        })
    }

    /// Current logs, to be given an id by [`Load::register`].
    pub(super) fn plain(&self, records: u32) -> Batch {
        let start_ns = self.recorder.now_ns() - TICK_NS * i64::from(records);
        let (signal, identity) = (Signal::Logs, Identity::Bytes);
        Batch {
            id: 0,
            signal,
            identity,
            json: false,
            records,
            unstorable: 0,
            start_ns,
            step_ns: TICK_NS,
            has_endings: self.has_endings(),
            has_one_resource: false,
        }
    }

    pub(super) fn register(&self, mut batch: Batch) -> Batch {
        let mut ledger = self.ledger.lock();
        batch.id = ledger.batches.len() as u32;
        batch.start_ns += i64::from(batch.id) % TICK_NS - batch.start_ns % TICK_NS;
        // One batch in a thousand has whole microseconds for times, which are no identity.
        if batch.identity == Identity::Bytes && batch.start_ns % 1000 == 0 {
            batch.identity = Identity::Key;
        }
        self.enter(&mut ledger, batch)
    }

    pub(super) fn enter(&self, ledger: &mut Ledger, batch: Batch) -> Batch {
        ledger.batches.push((batch, f64::MAX));
        self.recorder.record(Event::Made {
            at: self.recorder.now(),
            batch,
        });
        batch
    }
}

pub(super) fn transport(batch: &Batch, rng: &mut SmallRng) -> Transport {
    match rng.random_range(0..10) {
        0..3 if !batch.json => Transport::Grpc,
        3..5 => Transport::HttpGzip,
        _ => Transport::Http,
    }
}
