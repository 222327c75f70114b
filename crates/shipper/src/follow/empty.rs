//! The logs that a follower has open while they have no text.
//!
//! The load state knows a file by its text, so it has none of these. They are kept beside it, so that the next
//! follower can look for one that has since been written and rotated, as it does for any other (`moved`).

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::listing::{Listed, Patterns};
use crate::file_identity::{FileObservation, name_of, original_name_of, uid::hash_of};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct EmptyLog {
    pub seen: FileObservation,
}

impl EmptyLog {
    /// `None` for a rotated file. Those are deleted in the ordinary course of rotation.
    pub fn new(seen: FileObservation) -> Option<Self> {
        (original_name_of(&seen.path()) == seen.name).then_some(Self { seen })
    }

    /// For one that is not found: whether its folder has not gone with it, and no rotated file of its log is `listed`.
    pub fn needs_a_pattern<'l>(&self, mut listed: impl Iterator<Item = &'l Listed>) -> bool {
        let name = &self.seen.name;
        Path::new(&self.seen.folder).exists()
            && !listed.any(|it| name_of(&it.path) != *name && original_name_of(&it.path) == *name)
    }
}

/// Those of one follower, as they were last saved.
pub struct EmptyLogs {
    path: PathBuf,
    pub saved: Vec<EmptyLog>,
}

impl EmptyLogs {
    pub fn read(folder: &Path, patterns: &Patterns, destination: &str) -> Self {
        let name = hash_of([&patterns.hash(), destination]).to_hex();
        let path = folder.join(format!("empty-{}", &name[..32]));
        let saved = fs::read(&path)
            .ok()
            .and_then(|it| serde_json::from_slice(&it).ok());
        Self {
            path,
            saved: saved.unwrap_or_default(),
        }
    }

    pub fn save(&mut self, mut logs: Vec<&EmptyLog>) -> io::Result<()> {
        logs.sort_by_key(|it| (it.seen.inode, &it.seen.folder));
        if !logs.iter().copied().eq(&self.saved) {
            let draft = self.path.with_extension("new");
            let mut file = fs::File::create(&draft)?;
            file.write_all(&serde_json::to_vec(&logs)?)?;
            file.sync_data()?;
            fs::rename(draft, &self.path)?;
            self.saved = logs.into_iter().cloned().collect();
        }
        Ok(())
    }
}
