//! The record of a run: one JSON event a line. It is all that the judge sees.

use std::fs::File;
use std::io::{BufRead, BufReader, LineWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::batch::{Batch, BatchId, Window};
use super::caller::Caller;
use super::plan::{FaultKind, Scenario};
use super::question::Question;
use super::route::Route;
use super::shipment::Shipping;
use super::trial::Removal;

/// Seconds since the run began, by the checker's monotonic clock.
pub type Moment = f64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Began(Settings),
    /// Recorded before the batch is first sent.
    Made {
        at: Moment,
        batch: Batch,
    },
    Wrote(Attempt),
    Asked(Reading),
    Knocked(Knock),
    /// What the second tenant made, wrote or asked.
    Neighbour(Box<Event>),
    Removal(Removal),
    Shipping(Shipping),
    Fault(Fault),
    /// Recorded before the retention is changed.
    Retention {
        at: Moment,
        seconds: f64,
    },
    /// The retention was this short by mistake, at most for this long, and then as before.
    MistakenRetention {
        during: Range<Moment>,
        seconds: f64,
    },
    /// While the store had an older `catalog/`, `stratum verify` ended so.
    Diagnosed {
        during: Range<Moment>,
        exit_code: Option<i32>,
        output: String,
    },
    Watched(Watch),
    /// A log that trips the alert rule was acked in time for that.
    Pulsed {
        at: Moment,
        name: String,
    },
    /// All the pulses that the webhook has been told of, at the end.
    Fired(Vec<String>),
    Saved(Saving),
    /// What `EXPLAIN ANALYZE` said of a count that had just been answered.
    Explained {
        sql: String,
        summary_cells_used: u64,
    },
    /// How many shuffles a node has coordinated since it last started.
    Shuffles {
        node: usize,
        answered: u64,
        failed: u64,
    },
    /// How the wait for every node to ack and answer ended.
    Recovery {
        at: Moment,
        stuck: Option<String>,
    },
    /// A process ended, asked to or not.
    Exited {
        at: Moment,
        node: usize,
        status: String,
        clean: bool,
        terminated: bool,
    },
    /// An audit gave up on a question.
    Unanswered {
        at: Moment,
        error: String,
        damaged: Option<String>,
    },
    /// The load has stopped, and the last audit follows.
    Quiet {
        at: Moment,
    },
    Sampled(Sample),
    Overloaded(Overload),
    Inventory(Inventory),
    Verified(Verification),
    /// Something that the run could not do, and its reader should know.
    Note(String),
}

/// A reading of a saved search. Version 0 is its absence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saving {
    pub at: Moment,
    pub name: String,
    /// From the last that was confirmed to the last that was sent.
    pub versions: Range<u32>,
    pub found: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub seed: u64,
    pub scenario: Scenario,
    /// The time of day at moment 0.
    pub epoch_ns: i64,
    pub retention_s: f64,
    pub snapshot_lifetime_s: f64,
    pub stale_limit_s: f64,
    pub memory_bytes: u64,
    /// Faults come from outside, at unknown times.
    pub record_only: bool,
    /// The servers ask for keys, and there are other tenants and readers of every kind.
    #[serde(default)]
    pub has_tenants: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transport {
    Http,
    HttpGzip,
    Grpc,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub batch: BatchId,
    pub node: usize,
    pub transport: Transport,
    pub during: Range<Moment>,
    pub outcome: Outcome,
    /// More of the batch is yet to come, so an ack does not speak for all of it.
    #[serde(default)]
    pub is_piece: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Acked {
        rejected: u64,
        reason: String,
    },
    /// With a status and a delay that tell a client to retry.
    Refused(String),
    /// With any other status.
    Dropped(String),
    Silence(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub question: Question,
    #[serde(default)]
    pub route: Route,
    pub node: usize,
    pub pinned: Option<u64>,
    pub allow_partial: bool,
    pub during: Range<Moment>,
    pub reply: Reply,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Answer(Answer),
    Failure {
        status: u16,
        error: String,
        retryable: Option<bool>,
    },
    Silence(String),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub snapshot: Option<u64>,
    pub stale: bool,
    pub partial: bool,
    pub lines: Vec<String>,
    /// The width of a histogram's bins.
    pub step_ms: Option<i64>,
    /// The bounds that the server chose, if it was asked to round them.
    #[serde(default)]
    pub window: Option<Window>,
}

impl Reading {
    /// The `node` of an answer that was put together from pages.
    pub const SEVERAL_NODES: usize = 99;

    pub fn answer(&self) -> Option<&Answer> {
        if let Reply::Answer(answer) = &self.reply {
            Some(answer)
        } else {
            None
        }
    }
}

/// A request that should be refused, or find nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Knock {
    pub at: Moment,
    pub caller: Caller,
    pub node: usize,
    pub call: String,
    pub status: u16,
    pub body: Value,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub alone: bool,
    pub during: Range<Moment>,
    pub detail: String,
}

/// What the nodes said of themselves during a sickness. Times are seconds from its start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub kind: FaultKind,
    /// The one that was struck, or for a full bucket, restarted.
    pub node: usize,
    pub during: Range<Moment>,
    /// When each node was first not ready.
    pub unready_after: Vec<Option<f64>>,
    pub new_leader_after: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: Moment,
    pub status: Option<Status>,
    /// Data files that have left the bucket so far, if it can be seen.
    pub files_deleted: Option<u64>,
    pub leader: Option<usize>,
    /// Of each node: now, and the most since it started.
    pub resident_bytes: Vec<(u64, u64)>,
    /// Of each node whose cache has a disk of its own: what it has there, and its `--cache-size`.
    #[serde(default)]
    pub disk_bytes: Vec<(u64, u64)>,
}

/// From `/api/v1/status`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub snapshot: u64,
    pub files: u64,
    pub bytes: u64,
    pub rows: u64,
    pub compaction_backlog: u64,
    pub leader: Option<String>,
}

/// In records a second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overload {
    pub peak: f64,
    pub offered: f64,
    pub acked: f64,
}

/// The bucket and the catalog, side by side.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub status: Status,
    pub data_files: u64,
    /// Of data, indexes and rollups.
    pub bytes: u64,
    /// The sizes of objects that the checker put back after damage, perhaps after the server had
    /// rightly deleted them.
    pub restored: Vec<u64>,
}

impl Inventory {
    pub fn balances(&self) -> bool {
        let mut excesses = std::collections::BTreeSet::from([0]);
        for size in &self.restored {
            excesses.extend(excesses.clone().into_iter().map(|excess| excess + size));
        }
        let surplus = self.data_files.checked_sub(self.status.files);
        surplus.is_some_and(|files| files <= self.restored.len() as u64)
            && self
                .bytes
                .checked_sub(self.status.bytes)
                .is_some_and(|excess| excesses.contains(&excess))
    }
}

/// What `stratum verify` said, while neither the catalog nor the bucket changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verification {
    pub succeeded: bool,
    pub output: String,
    /// The bucket's data files, indexes and rollups: how many, and how many of those the checker
    /// put back.
    pub objects: [(u64, u64); 4],
}

#[derive(Clone)]
pub struct Recorder {
    began: Instant,
    pub epoch_ns: i64,
    file: Arc<Mutex<LineWriter<File>>>,
    is_neighbour: bool,
}

impl Recorder {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let epoch_ns = chrono::Utc::now()
            .timestamp_nanos_opt()
            .context("the clock is centuries off")?;
        Ok(Self {
            began: Instant::now(),
            epoch_ns,
            file: Arc::new(Mutex::new(LineWriter::new(file))),
            is_neighbour: false,
        })
    }

    pub fn for_neighbour(&self) -> Self {
        Self {
            is_neighbour: true,
            ..self.clone()
        }
    }

    pub fn now(&self) -> Moment {
        self.began.elapsed().as_secs_f64()
    }

    pub fn now_ns(&self) -> i64 {
        self.epoch_ns + self.began.elapsed().as_nanos() as i64
    }

    pub fn record(&self, event: Event) {
        let event = if self.is_neighbour {
            Event::Neighbour(Box::new(event))
        } else {
            event
        };
        let line = serde_json::to_string(&event).expect("events are plain data") + "\n";
        self.file
            .lock()
            .write_all(line.as_bytes())
            .expect("a history with holes cannot be judged");
    }
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let parse = |(at, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?)
            .with_context(|| format!("line {} of {}", at + 1, path.display()))
    };
    BufReader::new(file)
        .lines()
        .enumerate()
        .map(parse)
        .collect()
}
