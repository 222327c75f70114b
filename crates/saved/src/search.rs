//! A search that has a name.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::Deserialize;

use crate::document::{Document, Invalid, Kind, SignalName, check_range, compile};

#[derive(Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SavedSearch {
    /// In the search language.
    pub query: String,
    #[serde(default)]
    pub filters: Vec<String>,
    #[serde(default)]
    pub signal: SignalName,
    /// RFC 3339, or such as `now-15m`.
    pub from: Option<String>,
    pub to: Option<String>,
    pub description: Option<String>,
    /// How the web UI shows it, as parameters of its address: `{"as": "patterns"}`.
    #[serde(default)]
    pub view: BTreeMap<String, String>,
    /// The services that it is about, as names with `*`. Whoever is limited to some sees it only if those cover these.
    pub services: Option<Vec<String>>,
}

impl Document for SavedSearch {
    const KIND: Kind = Kind::Searches;
    const EXAMPLE: &str = r#"{"query": "service:checkout level:error", "from": "now-1h"}"#;

    fn check(&self) -> Result<(), Invalid> {
        compile(self.signal, &self.query, &self.filters)?;
        check_range(&self.from, &self.to)
    }
}
