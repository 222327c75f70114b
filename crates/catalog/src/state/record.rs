//! An entry with its place in the catalog's history.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_model::{Entry, Version};

/// An entry and the versions that list it: from `added` up to, but without, `removed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Tells entries apart, even two that describe one object. Counted up, never reused.
    pub id: u64,
    pub added: Version,
    pub removed: Option<Version>,
    pub entry: Arc<Entry>,
}

/// A record's place in the order. Removal moves it forward, to the version that removed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub version: Version,
    pub id: u64,
}

impl Position {
    pub const FIRST: Self = Self {
        version: Version(0),
        id: 0,
    };
    pub const LAST: Self = Self {
        version: Version(u64::MAX),
        id: u64::MAX,
    };

    /// Before every change that came after `version`.
    pub fn after(version: Version) -> Self {
        Self {
            version: Version(version.0 + 1),
            id: 0,
        }
    }
}

impl Record {
    pub fn position(&self) -> Position {
        Position {
            version: self.removed.unwrap_or(self.added),
            id: self.id,
        }
    }

    pub fn position_while_live(&self) -> Position {
        Position {
            version: self.added,
            id: self.id,
        }
    }
}
