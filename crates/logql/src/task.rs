//! What a scan is to make of each log.

use serde::{Deserialize, Serialize};

use crate::{
    error::{Error, Result},
    syntax::{Grouping, Matcher, Stage},
};

/// Nodes share scans, so a change to what a task gives needs a change to its encoding that the last release refuses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Task {
    /// Of the stream's labels.
    pub selector: Vec<Matcher>,
    pub stages: Vec<Stage>,
    pub wanted: Wanted,
}

/// The text that is given for a log that passes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wanted {
    /// An empty one.
    Nothing,
    /// A JSON object of the labels that the grouping keeps, and of any error. An unwrapped label is among them only
    /// if `by` names it.
    Series(Grouping),
    /// A JSON object of its stream's labels.
    Stream,
    /// The number that `unwrap` has read.
    Unwrapped,
    /// The number of bytes in its line.
    Bytes,
}

impl Task {
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("it has no map")
    }

    /// Any text is safe to pass.
    pub fn decode(text: &str) -> Result<Self> {
        serde_json::from_str(text).map_err(Error::invalid)
    }
}
