//! A rule's search, and its answer.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, Signal, Tenant};
use stratum_search::Trend;

/// A search with `stats`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    pub tenant: Tenant,
    pub signal: Signal,
    pub query: String,
    pub filters: Vec<String>,
    /// The only services to read, if it is for some.
    pub services: Option<Vec<String>>,
    /// The rule's own `services`, beyond which it sees nothing.
    pub limit: Option<Vec<String>>,
    /// Asks for the groups that the steps drop too, so that one which is not listed has no rows.
    pub minds_silence: bool,
    pub from: Nanos,
    /// Not included.
    pub to: Nanos,
}

/// The groups that have rows, with their first measure.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// The one that was read.
    pub snapshot: u64,
    /// The name of each field by which the search groups.
    pub keys: Vec<String>,
    /// The name of the measure.
    pub measure: String,
    /// Its values are nanoseconds.
    pub is_duration: bool,
    /// It met values, and gave no number in any group.
    pub finds_no_number: bool,
    /// What it is for a group without rows, as a count is 0.
    #[serde(with = "as_bits")]
    pub value_without_rows: Option<f64>,
    pub trend: Trend,
    pub rows: Vec<Row>,
    /// Those for which it may lack logs, the earliest first.
    pub muted: Vec<Mute>,
}

/// Logs of this service, at or below this level, were rejected in these times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "RuleMute")]
pub struct Mute {
    pub service: String,
    /// Null if all its logs were.
    pub level: Option<String>,
    pub from: String,
    pub until: String,
}

/// One group of a [`Table`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Row {
    /// As [`crate::label_value`] spells them.
    pub keys: Box<[Option<Box<str>>]>,
    #[serde(with = "as_bits")]
    pub value: Option<f64>,
    /// How many values the measure left out, since they are no numbers, or of the rarer of numbers and durations.
    pub skipped: u64,
    /// By the steps after `stats`.
    pub is_kept: bool,
    /// Those would keep it if it fell silent.
    pub is_kept_without_rows: bool,
}

impl Row {
    /// It has values, and the measure has left out every one.
    pub fn is_unreadable(&self) -> bool {
        self.value.is_none() && self.skipped > 0
    }
}

/// JSON has no infinity, and may not give the last digit back.
mod as_bits {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &Option<f64>, to: S) -> Result<S::Ok, S::Error> {
        value.map(f64::to_bits).serialize(to)
    }

    pub fn deserialize<'d, D: Deserializer<'d>>(from: D) -> Result<Option<f64>, D::Error> {
        Ok(Option::deserialize(from)?.map(f64::from_bits))
    }
}
