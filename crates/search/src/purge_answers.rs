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

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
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
    /// Of a dry run: the further records that `anywhere` would take, spans too if no `signal` is given. Null if they
    /// could not be counted in time.
    #[serde(default)]
    pub rows_elsewhere: Option<u64>,
    #[serde(flatten)]
    pub sweep: Sweep,
}

/// What a purge has done to documents and alerts, or would do, and what it leaves there.
#[derive(Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
#[schemars(rename = "PurgeSweep")]
pub struct Sweep {
    /// The replaced revisions and finished alerts that were erased. A dry run only counts them.
    pub swept: u64,
    /// All else that has any one of the values. A name may quote the secret, so this is never stored or logged.
    pub still_quoted: Vec<Quote>,
    /// The search has a regular expression, which is not applied to documents and alerts.
    pub regex_not_applied: bool,
}

/// Where a purge has left one of its values.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "PurgeQuote")]
pub struct Quote {
    pub place: Place,
    /// `searches`, `dashboards` or `alerts`.
    pub kind: String,
    /// Of the document or the rule, or else the path of an object that cannot be read. Null without the scope `read`.
    pub name: Option<String>,
    pub count: u64,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "PurgePlace")]
pub enum Place {
    /// The current revision.
    Document,
    /// An earlier one.
    Revision,
    FiringAlert,
    FinishedAlert,
    /// One that a rule watches or remembers.
    Group,
}

impl Sweep {
    /// Counts one more quote.
    pub fn note(&mut self, place: Place, kind: &str, name: &str) {
        self.insert(Quote {
            place,
            kind: kind.into(),
            name: Some(name.into()),
            count: 1,
        });
    }

    pub fn add(&mut self, other: Self) {
        self.swept += other.swept;
        other
            .still_quoted
            .into_iter()
            .for_each(|it| self.insert(it));
    }

    /// Leaves only the count of each place and kind.
    pub fn forget_names(&mut self) {
        for quote in std::mem::take(&mut self.still_quoted) {
            self.insert(Quote {
                name: None,
                ..quote
            });
        }
    }

    /// Keeps the list in order.
    fn insert(&mut self, new: Quote) {
        let order =
            |it: &Quote| (&it.kind, &it.name, it.place).cmp(&(&new.kind, &new.name, new.place));
        match self.still_quoted.binary_search_by(order) {
            Ok(at) => self.still_quoted[at].count += new.count,
            Err(at) => self.still_quoted.insert(at, new),
        }
    }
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
