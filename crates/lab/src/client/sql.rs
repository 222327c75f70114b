//! The bodies of `POST /api/v1/sql`.

use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Query {
    pub sql: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_partial: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<u64>,
}

impl Query {
    pub fn new(sql: impl Into<String>) -> Self {
        Self {
            sql: sql.into(),
            ..Self::default()
        }
    }

    pub fn at(self, snapshot: u64) -> Self {
        Self {
            snapshot: Some(snapshot),
            ..self
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub columns: Vec<String>,
    pub types: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    pub snapshot: u64,
    pub partial: bool,
    pub stale: bool,
    pub stats: Stats,
}

impl Answer {
    /// The first value of the first row, such as a count.
    pub fn number(&self) -> Option<u64> {
        self.rows.first()?.first()?.as_u64()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stats {
    pub elapsed_ms: f64,
    pub files_total: u64,
    pub files_read: u64,
    pub bytes_total: u64,
    pub bytes_read: u64,
    pub requests: u64,
}
