//! A recording, in a folder: its objects, and the changes to the catalog that listed them.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_lab::kestrel::{PARTS, Stream};
use stratum_model::{Entry, Nanos, ObjectName};
use stratum_wire::message;

/// How one snapshot differs from an earlier one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Step {
    /// When it was seen.
    pub time: Nanos,
    /// What ingesters committed. That comes before the rest.
    pub flushed: Vec<Entry>,
    pub removed: Vec<Entry>,
    /// New objects, and removed ones that are described anew.
    pub added: Vec<Entry>,
}
message!(Step { 1 time, 2 flushed, 3 removed, 4 added });

impl Step {
    /// Makes this the sum of both. Flushed files stay in it, even those that are merged away, since a
    /// node may follow arrivals.
    pub fn absorb(&mut self, next: Self) {
        self.time = next.time;
        self.flushed.extend(next.flushed);
        // An object has one live entry at most, so its name will do.
        let mut gone: HashSet<_> = next.removed.iter().map(|it| it.object.clone()).collect();
        self.added.retain(|entry| !gone.remove(&entry.object));
        let older = next.removed.into_iter();
        (self.removed).extend(older.filter(|it| gone.contains(&it.object)));
        self.added.extend(next.added);
    }
}

/// A request that was sent and acked. Its records are in one of the steps from `first` to `last`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Request {
    pub records: u64,
    pub first: usize,
    pub last: usize,
}

/// What was sent to the ingesters.
#[derive(Serialize, Deserialize)]
pub struct Traffic {
    pub stream: Stream,
    /// For each slice and part.
    pub requests: Vec<[Option<Request>; PARTS]>,
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
}

pub struct Tape {
    pub folder: PathBuf,
    /// The first is the sum of all that happened in the lead-in.
    pub steps: Vec<Step>,
    pub traffic: Traffic,
}

struct StoredSteps {
    steps: Vec<Step>,
}
message!(StoredSteps { 1 steps });

impl Tape {
    pub fn file_of(folder: &Path, object: &ObjectName) -> PathBuf {
        folder.join(object.to_string().replace('/', "-"))
    }

    /// The step by which all of a slice's requests are in.
    pub fn last_step(parts: &[Option<Request>; PARTS]) -> Option<usize> {
        parts.iter().flatten().map(|request| request.last).max()
    }

    pub fn write(self) -> Result<()> {
        let steps = stratum_wire::encode(&StoredSteps { steps: self.steps });
        fs::write(self.folder.join("steps"), steps)?;
        let traffic = serde_json::to_vec(&self.traffic)?;
        Ok(fs::write(self.folder.join("traffic.json"), traffic)?)
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let StoredSteps { steps } = stratum_wire::decode(&fs::read(folder.join("steps"))?)?;
        Ok(Self {
            folder: folder.to_owned(),
            steps,
            traffic: serde_json::from_slice(&fs::read(folder.join("traffic.json"))?)?,
        })
    }
}
