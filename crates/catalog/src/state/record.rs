//! An entry with its place in the catalog's history.

use std::sync::Arc;

use stratum_model::{Entry, Version};
use stratum_wire::message;

/// An entry and the versions that list it: from `added` up to, but without, `removed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Tells entries apart, even two that describe one object. Counted up, never reused.
    pub id: u64,
    pub added: Version,
    pub removed: Option<Version>,
    pub entry: Arc<Entry>,
}
message!(Record { 1 id, 2 added, 3 removed, 4 entry });

/// A record's place in the order. Removal moves it forward, to the version that removed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub version: Version,
    pub id: u64,
}
message!(Position { 1 version, 2 id });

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
