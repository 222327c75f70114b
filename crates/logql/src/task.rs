//! What a scan is to make of each log.

use serde::{Deserialize, Serialize};

use crate::{
    error::{Error, Result},
    syntax::{Grouping, Matcher, Stage},
};

/// Nodes share scans, so whoever changes what a task gives must raise `scan::STATES_VERSION`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Task {
    /// Of the stream's labels.
    pub selector: Vec<Matcher>,
    pub stages: Vec<Stage>,
    pub wanted: Wanted,
    pub needs: Needs,
}

/// What the query around a pipeline reads of its labels. All tasks of one pipeline have the same, so that they read a
/// line alike.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Needs {
    /// The labels of its series, if a `by` fixes them. Loki's parsers then stop once they have these and those that
    /// stages read, so a fault in the rest of a line is no error.
    pub by: Option<Vec<String>>,
    /// Those that outer functions and operators name. A series has them even if they are
    /// [derived](crate::Category::Derived).
    pub named: Vec<String>,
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
