//! What the file system tells of whether two files that begin alike are one.
//!
//! It matters only if the lines that they share state no time. A file that was merely renamed,
//! appended to or copied with its time is recognised by its inode or by the time of its last write.
//! For one that was overwritten, made anew or copied without its time, nothing shows whether its
//! lines are new events.

use std::{
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use super::{generations::Neighbours, rotation};

/// A file as one run found it. Times are in nanoseconds.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub folder: String,
    pub name: String,
    /// `None` once the inode was seen with other text.
    pub inode: Option<u64>,
    born: Option<u64>,
    pub written: u64,
    /// Of the text that its note covers, unpacked.
    bytes: u64,
}

/// Whether a file is the one that was sighted before, from least to most sure.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    Other,
    /// As likely a copy as new events.
    Doubtful,
    /// It is what a rotation by copying, or a backup, would have made of that file.
    Presumed,
    /// The same inode, or a mirror of it that keeps times.
    Grown,
    Unchanged,
    /// They share a line that states a time.
    SameEvents,
}

pub fn nanos(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    elapsed.as_nanos() as u64
}

/// The same for every way to name it.
pub fn folder_of(path: &Path) -> io::Result<PathBuf> {
    (Path::new(".").join(path.parent().unwrap_or(path))).canonicalize()
}

impl Sighting {
    /// To be made after `bytes` were read: a write in between must not look like a rewrite later.
    pub fn of(path: &Path, bytes: u64) -> io::Result<Self> {
        let metadata = path.metadata()?;
        let name = path.file_name().unwrap_or_default();
        Ok(Self {
            folder: folder_of(path)?.to_string_lossy().into(),
            name: name.to_string_lossy().into(),
            inode: Some(metadata.ino()),
            born: metadata.created().ok().map(nanos),
            written: nanos(metadata.modified()?),
            bytes,
        })
    }

    /// Under the name that its program writes to.
    pub fn is_live(&self) -> bool {
        rotation::original_name(Path::new(&self.name)) == self.name
    }

    /// Inodes are used again, so their births must agree too.
    pub fn has_inode_of(&self, other: &Self) -> bool {
        self.inode.is_some()
            && (self.inode, self.born) == (other.inode, other.born)
            && (self.born.is_some() || self.folder == other.folder)
    }

    /// Of this file to one that was `seen`, with which it shares `lines`. `live_written` is when
    /// the live file of this folder had last been written, when it was last loaded.
    pub fn likeness(
        &self,
        seen: &Self,
        lines: u64,
        neighbours: &Neighbours,
        live_written: Option<u64>,
    ) -> Likeness {
        let (same_inode, same_folder) = (self.has_inode_of(seen), self.folder == seen.folder);
        // A file that is younger than its last write was given that time by whatever copied it.
        let keeps_times = self.born.is_none_or(|born| born > self.written);
        if self.bytes == seen.bytes && self.has_time_of(seen) && (same_inode || keeps_times) {
            // Two machines' jobs may write the same in the same second.
            return match same_inode || same_folder {
                true => Likeness::Unchanged,
                false => Likeness::Presumed,
            };
        }
        let is_replaced = same_folder
            && seen.is_live()
            && live_written.is_some_and(|it| seen.written < it && it <= self.written);
        let has_grown = self.bytes > seen.bytes && !is_replaced;
        if same_inode && has_grown && !self.is_live() {
            return Likeness::Grown;
        }
        // As logrotate's `olddir` does.
        let is_set_aside = !self.is_live()
            && seen.is_live()
            && Path::new(&self.folder).parent() == Some(Path::new(&seen.folder));
        if !same_folder && !same_inode && !is_set_aside {
            return Likeness::Doubtful;
        }
        let is_current = |it: &Self| it.is_live() || neighbours.copies.contains(&it.name);
        if self.name != seen.name && is_current(self) && is_current(seen) && !is_replaced {
            return Likeness::Presumed;
        }
        // What was seen is the first generation that was still written to by then.
        let between = || (neighbours.earlier.iter()).filter(|it| it.written >= seen.written);
        let is_older = !self.is_live() && self.written < seen.written && self.name != seen.name;
        if between().any(|it| it.shared_lines >= lines) || is_older || self.has_other_date(seen) {
            return Likeness::Other;
        }
        if same_inode || self.name == seen.name {
            return match has_grown && (same_inode || keeps_times) {
                true => Likeness::Grown,
                false => Likeness::Doubtful,
            };
        }
        let is_packed = |it: &Self| rotation::generation_name(Path::new(&it.name)) != it.name;
        // Once it is rotated, a file gets another inode only as it is compressed.
        let may_have_moved = seen.is_live() || (is_packed(self) && !is_packed(seen));
        // The time at which it was compressed says nothing of its place among the generations.
        let is_next =
            (between().next().is_none() && !is_replaced) || (is_packed(self) && !keeps_times);
        match !self.is_live() && may_have_moved && is_next && self.bytes >= seen.bytes {
            true => Likeness::Presumed,
            false => Likeness::Doubtful,
        }
    }

    /// Some ways to copy keep only the seconds.
    fn has_time_of(&self, other: &Self) -> bool {
        let seconds = |it: &Self| it.written - it.written % 1_000_000_000;
        [other.written, seconds(other)].contains(&self.written) || seconds(self) == other.written
    }

    fn has_other_date(&self, other: &Self) -> bool {
        let dated = |it: &Self| rotation::dated_name(Path::new(&it.name));
        (dated(self).zip(dated(other))).is_some_and(|(this, other)| this != other)
    }
}
