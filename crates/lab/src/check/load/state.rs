//! What all the clients of one tenant share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::target::Target;
use crate::check::batch::Batch;
use crate::check::caller::Caller;
use crate::check::history::{Event, Moment, Recorder, Settings, Status};
use crate::check::plan::Scenario;
use crate::check::shipment::Shipment;
use crate::check::trial::Trial;
use crate::client::{self, Holdings};

pub struct Load {
    pub recorder: Recorder,
    pub settings: Settings,
    pub(super) targets: Vec<Target>,
    pub(super) ledger: Mutex<Ledger>,
    /// The clients of a second tenant, who stop with these.
    pub(super) neighbour: Option<Arc<Load>>,
    pub(super) stop: CancellationToken,
    pub(super) tasks: TaskTracker,
}

/// What the clients remember, to choose what to do next. The judge never sees it.
pub(super) struct Ledger {
    /// By id, each with the moment after which its fate is no longer expected to change.
    pub(super) batches: Vec<(Batch, Moment)>,
    pub(super) acked_records: u64,
    /// Those that were acked.
    pub(super) trials: Vec<Trial>,
    /// By id.
    pub(super) shipments: Vec<Shipment>,
    pub(super) retention_s: f64,
    /// For each node, when the last write that it acked began, and the last query that it answered
    /// afresh.
    pub(super) last_served: Vec<[Moment; 2]>,
    /// Those that must fire.
    pub(super) pulses: Vec<String>,
    /// By name, the versions that a saved search may have.
    pub(super) savings: Vec<(String, std::ops::Range<u32>)>,
}

impl Load {
    pub fn new(recorder: Recorder, settings: Settings, targets: Vec<Target>) -> Arc<Self> {
        recorder.record(Event::Began(settings.clone()));
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let tenant = |recorder, targets: Vec<_>, settings: Settings, neighbour| {
            let (last_served, retention_s) =
                (vec![[f64::MIN; 2]; targets.len()], settings.retention_s);
            let ledger = Mutex::new(Ledger {
                batches: Vec::new(),
                acked_records: 0,
                trials: Vec::new(),
                shipments: Vec::new(),
                retention_s,
                last_served,
                pulses: Vec::new(),
                savings: Vec::new(),
            });
            Arc::new(Self {
                recorder,
                settings,
                targets,
                ledger,
                neighbour,
                stop: stop.clone(),
                tasks: tasks.clone(),
            })
        };
        if !settings.has_tenants {
            return tenant(recorder, targets, settings, None);
        }
        let targets_of = |caller| {
            targets
                .iter()
                .map(|target| target.as_caller(caller))
                .collect()
        };
        let unlike = Settings {
            seed: !settings.seed,
            ..settings
        };
        let neighbour = tenant(
            recorder.for_neighbour(),
            targets_of(Caller::Neighbour),
            unlike,
            None,
        );
        tenant(
            recorder,
            targets_of(Caller::Owner),
            settings,
            Some(neighbour),
        )
    }

    /// Returns once every exchange has ended and been recorded.
    pub async fn stop(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    pub fn acked_records(&self) -> u64 {
        self.ledger.lock().acked_records
    }

    /// The nodes that have not both acked and answered something begun after `moment`.
    pub fn idle_since(&self, moment: Moment) -> Vec<usize> {
        let last_served = &self.ledger.lock().last_served;
        (0..last_served.len())
            .filter(|node| last_served[*node].iter().any(|last| *last < moment))
            .collect()
    }

    pub fn retention(&self) -> Duration {
        Duration::from_secs_f64(self.ledger.lock().retention_s)
    }

    pub(super) fn has_endings(&self) -> bool {
        self.settings.scenario == Scenario::Accidents
    }

    /// Announces a retention that the next pocket of late records falls outside of, and returns it.
    pub fn shorten_retention(&self) -> Duration {
        const SHORTEST_S: f64 = 6.0 * 3600.0;
        let longer = self.ledger.lock().retention_s;
        let seconds = (longer * 0.75).max(SHORTEST_S).min(longer).floor();
        self.tenants()
            .for_each(|tenant| tenant.ledger.lock().retention_s = seconds);
        self.recorder.record(Event::Retention {
            at: self.recorder.now(),
            seconds,
        });
        Duration::from_secs_f64(seconds)
    }

    /// Counts the owner's data alone.
    pub async fn status(&self) -> Option<Status> {
        self.status_of(|_| None).await
    }

    pub async fn status_of_all_tenants(&self) -> Option<Status> {
        self.status_of(|status| status.all_tenants).await
    }

    /// From the first node to answer that knows of a leader: one that is starting reports zeros.
    async fn status_of(&self, wider: fn(&client::Status) -> Option<Holdings>) -> Option<Status> {
        let statuses = futures::future::select_ok(self.targets.iter().map(|target| {
            Box::pin(async {
                target
                    .client
                    .status()
                    .await
                    .ok()
                    .filter(|status| status.leader.is_some())
                    .ok_or(())
            })
        }));
        let status = tokio::time::timeout(Duration::from_secs(2), statuses)
            .await
            .ok()?
            .ok()?
            .0;
        let own = Holdings {
            files: status.files,
            bytes: status.bytes,
            rows: status.rows,
        };
        let Holdings { files, bytes, rows } = wider(&status).unwrap_or(own);
        let client::Status {
            snapshot,
            compaction_backlog,
            leader,
            ..
        } = status;
        Some(Status {
            snapshot,
            files,
            bytes,
            rows,
            compaction_backlog,
            leader,
        })
    }

    pub(super) fn tenants(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.neighbour.as_deref())
    }

    pub(super) fn any_node(&self, rng: &mut SmallRng) -> usize {
        rng.random_range(0..self.targets.len())
    }
}

pub async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}
