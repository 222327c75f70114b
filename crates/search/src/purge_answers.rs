//! What `/api/v1/purges` answers, as a node writes it and `stratum purge` reads it.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{Entry, PurgeState, SnapshotNumber};

use crate::format_time;

/// A purge, and how far it has come.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Purge {
    /// Null in a dry run.
    pub id: Option<String>,
    /// The records that matched, with any that have expired and are still in a file.
    pub rows: u64,
    pub state: Progress,
    pub requested_at: String,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "PurgeState")]
pub enum Progress {
    DryRun,
    /// Compactors are writing files again without the records.
    Running,
    /// No new snapshot has them.
    Removed,
    /// No object or cache has them.
    Erased,
}

impl From<&Entry> for Purge {
    fn from(tombstones: &Entry) -> Self {
        Self {
            id: Some(format!("{:016x}", tombstones.object.unique)),
            rows: tombstones.rows,
            state: match tombstones.purge_state() {
                None | Some(PurgeState::Running) => Progress::Running,
                Some(PurgeState::Removed | PurgeState::Unlisted(_)) => Progress::Removed,
                Some(PurgeState::Erased(_)) => Progress::Erased,
            },
            requested_at: format_time(tombstones.purge_time()),
        }
    }
}

/// What a new purge, or a dry run, has found.
#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "PurgeBegun")]
pub struct Begun {
    #[serde(flatten)]
    pub purge: Purge,
    pub from: String,
    pub to: Option<String>,
    /// The data files that have any of the records.
    pub files: u64,
    /// Of those files, all of which are written again.
    pub bytes: u64,
    /// A few of the records. Only a dry run shows any.
    pub sample: Vec<Sampled>,
    /// The most that one purge may match on this node.
    pub rows_max: u64,
    /// In which the records were found. Send it with the purge that follows a dry run.
    #[schemars(with = "Option<u64>")]
    pub snapshot: Option<SnapshotNumber>,
    /// Of a dry run: the fields without which the purge is refused, since their defaults would leave matches behind.
    #[serde(default)]
    pub must_state: Vec<Unstated>,
}

/// A field that a request for a purge has left out.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "PurgeField")]
pub enum Unstated {
    From,
    Signal,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "PurgeSample")]
pub struct Sampled {
    pub time: String,
    pub service: String,
    /// The start of a log's body, or a span's name.
    pub text: String,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "PurgeList")]
pub struct List {
    pub purges: Vec<Purge>,
}
