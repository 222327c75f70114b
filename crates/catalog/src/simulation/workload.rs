//! What ingesters, compactors and queries do to the catalog, cut down to the steps that its
//! invariants are about.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::{
    Entry, Kind, Nanos, Part, RequestId, SECOND, Signal, Tenant, TimeRange, TimeRanges, Version,
};
use tokio::time::{Instant, sleep};

use super::{bucket::SimulatedBucket, oracle::Row, universe::Universe};
use crate::{Catalog, CatalogError, CommitOutcome, Result, Snapshot, SwapOutcome};

#[derive(Clone, Copy)]
struct Request {
    number: u64,
    id: Option<RequestId>,
    /// Without one, its row is stamped on arrival.
    time: Option<Nanos>,
}

/// The clients outlive the nodes.
#[derive(Default)]
pub struct Clients {
    /// Any of them may be sent again, at any time and to any node, acknowledged or not.
    sent: Vec<Request>,
    answers: Vec<(Version, Instant)>,
}

#[derive(Clone)]
pub struct Worker {
    pub universe: Arc<Universe>,
    pub clients: Arc<Mutex<Clients>>,
    pub catalog: Catalog,
    pub bucket: Arc<SimulatedBucket>,
}

impl Worker {
    /// Flushes a few requests until they are acknowledged. Returns whether that added a file.
    pub async fn ingest(&self) -> Result<bool> {
        let mut has_added = false;
        let clock = self.catalog.clock()?;
        let mut requests: Vec<_> = (0..self.universe.roll(1..4))
            .map(|_| self.next_request())
            .collect();
        requests.sort_by_key(|request| request.number);
        requests.dedup_by_key(|request| request.number);
        requests.retain(|request| {
            request
                .time
                .is_none_or(|time| time >= clock.oldest_accepted)
        });
        while !requests.is_empty() {
            let rows = requests.iter().map(|it| Row {
                request: it.number,
                time: it.time.unwrap_or(clock.now),
            });
            let entry = self.upload(rows.collect(), 0).await?;
            let receipts = requests
                .iter()
                .filter_map(|it| it.id)
                .map(Into::into)
                .collect();
            let outcome = self.catalog.commit(entry.clone(), receipts).await?;
            let mut oracle = self.universe.oracle.lock();
            has_added = matches!(outcome, CommitOutcome::Committed(_));
            oracle.told(&entry.object, has_added);
            let is_stored = |request: &mut Request| match &outcome {
                CommitOutcome::Committed(_) => true,
                CommitOutcome::AlreadyStored(stored) => {
                    stored.iter().any(|it| Some(it.id) == request.id)
                }
                CommitOutcome::BelowFloor | CommitOutcome::Backlogged => false,
            };
            requests
                .extract_if(.., is_stored)
                .for_each(|request| oracle.acknowledged(request.number));
            self.universe.note(match outcome {
                CommitOutcome::Committed(_) => "commit",
                CommitOutcome::AlreadyStored(_) => "duplicate",
                CommitOutcome::BelowFloor | CommitOutcome::Backlogged => "commit below the floor",
            });
        }
        Ok(has_added)
    }

    fn next_request(&self) -> Request {
        let (universe, sent) = (&self.universe, &mut self.clients.lock().sent);
        let recent = if universe.chance(0.7) {
            sent.len().saturating_sub(4)
        } else {
            0
        };
        if let Some(again) = universe
            .pick(&sent[recent..])
            .filter(|it| it.id.is_some() && universe.chance(0.4))
        {
            return again;
        }
        let number = sent.len() as u64;
        let id = |newest| {
            Some(RequestId {
                newest,
                hash: u128::from(number).to_be_bytes(),
            })
        };
        let late = universe.bucket_time() - universe.roll(0..30) as Nanos * SECOND;
        let (id, time) = match universe.roll(0..8) {
            // No time and no key; a key alone; an ancient record, then an absurd one, beside an
            // unstamped one.
            0 | 1 => (None, None),
            2 => (id(None), None),
            3 => (id(Some(0)), None),
            4 => (id(Some(Nanos::MAX)), None),
            _ => (id(Some(late)), Some(late)),
        };
        sent.push(Request { number, id, time });
        Request { number, id, time }
    }

    /// Claims nothing, so that compactors race.
    pub async fn compact(&self) -> Result<()> {
        let snapshot = self.catalog.snapshot(None).await?;
        let live: Vec<_> = snapshot
            .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
            .collect();
        let mut inputs: Vec<_> = (0..self.universe.roll(1..7))
            .filter_map(|_| self.universe.pick(&live))
            .collect();
        inputs.sort_by(|a, b| a.object.cmp(&b.object));
        inputs.dedup();
        if let [only] = &inputs[..] {
            let described_anew = Entry {
                merges: only.merges.wrapping_add(1),
                ..Entry::clone(only)
            };
            return self
                .catalog
                .swap(inputs, vec![described_anew])
                .await
                .map(drop);
        }
        let mut rows = Vec::new();
        for input in &inputs {
            let Some(read) = self.bucket.download(input.object.clone()).await? else {
                return Ok(());
            };
            rows.extend(
                read.into_iter()
                    .filter(|row| row.time >= snapshot.expired_before()),
            );
        }
        let output = if rows.is_empty() {
            None
        } else {
            Some(self.upload(rows, 1).await?)
        };
        let outcome = self
            .catalog
            .swap(inputs, output.clone().into_iter().collect())
            .await?;
        if let Some(output) = output {
            self.universe
                .oracle
                .lock()
                .told(&output.object, outcome == SwapOutcome::Swapped);
        }
        self.universe.note(match outcome {
            SwapOutcome::Swapped => "swap",
            SwapOutcome::InputsGone => "lost race",
            SwapOutcome::BelowFloor => "swap below the floor",
        });
        Ok(())
    }

    /// Reads the current snapshot. Returns whether it was stale.
    pub async fn query(&self) -> Result<bool> {
        self.read(self.catalog.snapshot(None)).await
    }

    pub async fn query_afresh(&self) -> Result<()> {
        self.read(self.catalog.fresh_snapshot())
            .await
            .map(|is_stale| assert!(!is_stale))
    }

    async fn read(&self, snapshot: impl Future<Output = Result<Snapshot>>) -> Result<bool> {
        let (asked, settings) = (Instant::now(), self.catalog.settings());
        let snapshot = snapshot.await?;
        let mut oracle = self.universe.oracle.lock();
        oracle.check_freshness(&snapshot, asked, &settings);
        oracle.read(&snapshot, asked, &settings);
        self.clients
            .lock()
            .answers
            .push((snapshot.version(), asked));
        self.universe.note(if snapshot.is_stale() {
            "stale read"
        } else {
            "fresh read"
        });
        Ok(snapshot.is_stale())
    }

    pub async fn query_again(&self) -> Result<()> {
        let earlier = self.universe.pick(
            self.clients
                .lock()
                .answers
                .rchunks(60)
                .next()
                .unwrap_or_default(),
        );
        let Some((version, first_asked)) = earlier else {
            return Ok(());
        };
        let (asked, settings) = (Instant::now(), self.catalog.settings());
        match self.catalog.snapshot(Some(version)).await {
            Ok(snapshot) => {
                assert_eq!(snapshot.version(), version);
                self.universe
                    .oracle
                    .lock()
                    .read(&snapshot, asked, &settings);
                self.universe.note("second read");
            }
            Err(CatalogError::Expired(_)) => {
                self.universe
                    .oracle
                    .lock()
                    .check_expiry(version, first_asked, &settings);
                self.universe.note("expired snapshot");
            }
            // A leader whose clock stood still can confirm a version that has been superseded.
            Err(CatalogError::UnknownVersion(_)) if self.universe.oracle.lock().clocks_may_stop => {
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub async fn upload(&self, rows: Vec<Row>, merges: u8) -> Result<Entry> {
        let entry = Entry {
            object: self.catalog.new_object(&Tenant::default(), Kind::Data)?,
            signal: Signal::Logs,
            bytes: 1,
            rows: rows.len() as u64,
            times: TimeRanges::covering(rows.iter().map(|row| TimeRange::at(row.time))),
            services: Default::default(),
            part: Part::WHOLE,
            merges,
            covered: merges > 0,
            footer: Default::default(),
        };
        self.dawdle().await;
        self.bucket.upload(entry.object.clone(), rows).await?;
        self.dawdle().await;
        Ok(entry)
    }

    /// In a flaky world, a writer sometimes stalls for about as long as it may, or longer.
    async fn dawdle(&self) {
        let flakiness = self.universe.network.lock().flakiness;
        sleep(if self.universe.chance(3.0 * flakiness) {
            self.universe.millis(5000..18_000)
        } else {
            Duration::ZERO
        })
        .await;
    }
}
